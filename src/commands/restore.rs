//! `ridgeline restore`.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::DecimalBytes;
use ridgeline_install::{replaced_files, restore};
use serde_json::json;

use super::update::failed;
use crate::context::Context;
use crate::identity;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The install's folder
    dir: PathBuf,
    /// A file's path in DIR. With none, those that can be restored are listed
    path: Option<String>,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    identity::become_owner_of(&args.dir)?;
    let Some(path) = args.path else {
        let files = replaced_files(&args.dir).map_err(failed)?;
        let lines =
            files.iter().map(|file| format!("{} ({})", file.path, DecimalBytes(file.length)));
        let mut text = Vec::from_iter(lines).join("\n");
        if files.is_empty() {
            text = "there is nothing to restore".into();
        }
        return Ok(Report::new(text, json!({ "restorable": files })));
    };
    let restored = context.block_on(async { restore(&args.dir, &path).await.map_err(failed) })?;
    let restored = Vec::from_iter(restored.iter().map(|to| to.to_string_lossy()));
    let text = format!("the earlier {path} is now {}", restored.join(" and "));
    Ok(Report::new(text, json!({ "displaced": restored })))
}
