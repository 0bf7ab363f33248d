//! `ridgeline publish --each` and `--follow`, for files that are no release.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context as _, Result, anyhow, ensure};
use indicatif::DecimalBytes;
use ridgeline_proof::Name;
use ridgeline_publisher::live::{Followed, LiveError};
use ridgeline_publisher::{Each, Form, Item, Publisher};
use serde_json::json;

use super::publish::failed;
use super::publish_checks::CheckArgs;
use super::publish_release::ReleaseArgs;
use crate::exit::Exit;
use crate::output::{Report, excerpt};
use crate::registry;

pub async fn each(
    publisher: &Publisher,
    path: &Path,
    folder: &Name,
    checks: &CheckArgs,
    release: &ReleaseArgs,
) -> Result<Report> {
    if path.is_file() {
        return Err(Exit::Usage.because(anyhow!("--each needs a folder to publish")));
    }
    let build = checks.list_loose(path).await?;
    let mut items = Vec::new();
    let mut sources = Vec::new();
    let mut checked_folders = HashSet::new();
    for (file, length) in build.listing().files() {
        let name =
            folder.join(file).with_context(|| format!("{file:?} cannot be part of a name"))?;
        // Whether a file follows a secret one depends on its folder.
        if checked_folders.insert(Path::new(file).parent()) {
            let declared = (&release.statement(&name, Form::File)).into();
            publisher.registry().check_secrecy(&declared, false).await.map_err(registry::failed)?;
        }
        items.push(Item::path(name, path.join(file)));
        sources.push((path.join(file), length));
    }
    checks.check_no_keys(publisher, path, sources, release).await?;
    let Each { new, new_bytes, standing, retired, failures } =
        publisher.publish_each(items).await.map_err(failed)?;
    let mut text = format!("published {new} files ({}) under {folder}", DecimalBytes(new_bytes));
    if standing > 0 {
        text += &format!("\n{standing} were already published");
    }
    if retired > 0 {
        text += &format!("\n{retired} are left out, since their names are retired");
    }
    ensure!(failures.is_empty(), "{text}\n{}", excerpt("These failed:", &failures).trim_end());
    let json = json!({
        "name": folder, "new_names": new, "new_bytes": new_bytes,
        "already_published": standing, "retired": retired,
    });
    Ok(Report::new(text, json))
}

pub async fn follow(
    publisher: Publisher,
    path: &Path,
    folder: &Name,
    release: &ReleaseArgs,
) -> Result<Report> {
    if path.is_dir() {
        return Err(Exit::Usage.because(anyhow!("--follow needs the path of a playlist")));
    }
    let publisher = publisher.with_statement(release.statement(folder, Form::File));
    let Followed { channel, pieces } =
        publisher.follow(path, folder).await.map_err(|error| match error {
            LiveError::Publish(error) => failed(error),
            error => error.into(),
        })?;
    let text = format!("the stream at {channel} has ended, after {pieces} pieces");
    Ok(Report::new(text, json!({ "name": folder, "channel": channel, "pieces": pieces })))
}
