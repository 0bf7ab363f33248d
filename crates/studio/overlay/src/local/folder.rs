//! Tells a local cluster's folder from that of a real overlay.

use std::path::Path;

use anyhow::{Result, ensure};
use ridgeline_config::Config;

use crate::Operator;

/// Where a local cluster's nodes keep their state. It starts at each node's file, so that the
/// folder can be moved.
pub(super) const DATA_ROOT: &str = "../../data";

/// Refuses a folder whose settings no cluster made. A cluster would rewrite them and start every
/// node, which only a caller that has issued those nodes itself can want.
pub fn refuse_foreign(dir: &Path) -> Result<()> {
    let path = dir.join(Operator::CONFIG);
    if !path.exists() {
        return Ok(());
    }
    let config = Config::load(&path)?;
    // A cluster locks its folder before it makes the settings, and then drops `edge_list`.
    let has_run = config.edge_list.is_none() || dir.join("lock").exists();
    let is_local = has_run
        && config.root_key.is_some()
        && Operator::open(config)?.data_roots()?.any(|root| root == Path::new(DATA_ROOT));
    ensure!(
        is_local,
        "{} is not a local cluster's, and is left alone: name another folder with --dir",
        path.display()
    );
    Ok(())
}
