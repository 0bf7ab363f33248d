//! `ridgeline publish --each` and `--follow`, for files that are no release.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use indicatif::DecimalBytes;
use ridgeline_durable::{blocking, if_present};
use ridgeline_proof::Name;
use ridgeline_publisher::live::{Followed, LiveError};
use ridgeline_publisher::{Each, Error, Form, Item, Publisher};
use serde_json::json;

use super::publish::failed;
use super::publish_checks::CheckArgs;
use super::publish_release::ReleaseArgs;
use crate::exit::Exit;
use crate::output::{Report, excerpt};
use crate::registry;

/// The least pause between two looks at a folder that is followed.
const FOLLOW_PAUSE: Duration = Duration::from_millis(500);

/// The files at `path`, each of which gets a name under `folder`.
pub struct Loose<'a> {
    pub publisher: &'a Publisher,
    pub path: &'a Path,
    pub folder: &'a Name,
    pub checks: &'a CheckArgs,
    pub release: &'a ReleaseArgs,
}

impl Loose<'_> {
    /// Publishes those that are there.
    pub async fn publish(&self) -> Result<Report> {
        let mut files = self.list().await?;
        let unfinished = self.take_unfinished(&mut files).await;
        let Each { new, new_bytes, standing, retired, failures } = self.send(&files).await?;
        let folder = self.folder;
        let mut text =
            format!("published {new} files ({}) under {folder}", DecimalBytes(new_bytes));
        if standing > 0 {
            text += &format!("\n{standing} were already published");
        }
        if retired > 0 {
            text += &format!("\n{retired} are left out, since their names are retired");
        }
        if unfinished > 0 {
            text +=
                &format!("\n{unfinished} are left for the next run, since they are being written");
        }
        ensure!(failures.is_empty(), "{text}\n{}", excerpt("These failed:", &failures).trim_end());
        let json = json!({
            "name": folder, "new_names": new, "new_bytes": new_bytes,
            "already_published": standing, "retired": retired, "being_written": unfinished,
        });
        Ok(Report::new(text, json))
    }

    /// Publishes them as they appear. It outlasts outages, and ends only if it cannot go on.
    pub async fn follow(&self) -> Result<Report> {
        let mut files = self.list().await?;
        let mut tried = HashSet::new();
        loop {
            files.retain(|file| !tried.contains(file));
            self.take_unfinished(&mut files).await;
            match self.send(&files).await {
                Ok(Each { new, failures, .. }) => {
                    tracing::debug!("published {new} files");
                    failures.iter().for_each(|error| tracing::warn!("{error}"));
                    // A file that was busy or unreadable may yet be published.
                    if failures
                        .iter()
                        .all(|error| !matches!(error, Error::Changed(_) | Error::Read { .. }))
                    {
                        tried.extend(files);
                    }
                }
                Err(error) if Exit::of(&error) == Exit::Unavailable => tracing::warn!("{error:#}"),
                Err(error) => return Err(error),
            }
            // A large folder is listed less often.
            tokio::time::sleep(FOLLOW_PAUSE * (1 + tried.len() as u32 / 20_000)).await;
            files = match self.list().await {
                Ok(files) => {
                    tried.retain(|file| files.contains(file));
                    files
                }
                Err(error) => {
                    tracing::warn!("{error:#}");
                    BTreeSet::new()
                }
            };
        }
    }

    async fn list(&self) -> Result<BTreeSet<String>> {
        if self.path.is_file() {
            return Err(Exit::Usage.because(anyhow!("--each needs a folder to publish")));
        }
        let build = self.checks.list_loose(self.path).await?;
        Ok(build.listing().files().map(|(file, _)| file.to_owned()).collect())
    }

    /// Says how many it took out.
    async fn take_unfinished(&self, files: &mut BTreeSet<String>) -> usize {
        let paths = Vec::from_iter(files.iter().map(|file| self.path.join(file)));
        let unfinished = blocking(move || super::writers::unfinished(&paths)).await;
        files.retain(|file| !unfinished.contains(&self.path.join(file)));
        unfinished.len()
    }

    async fn send(&self, files: &BTreeSet<String>) -> Result<Each> {
        let Self { publisher, path, folder, checks, release } = *self;
        let mut items = Vec::new();
        let mut sources = Vec::new();
        let mut checked_folders = HashSet::new();
        for file in files {
            let name =
                folder.join(file).with_context(|| format!("{file:?} cannot be part of a name"))?;
            // Whether a file follows a secret one depends on its folder.
            if checked_folders.insert(Path::new(file).parent()) {
                let declared = (&release.statement(&name, Form::File)).into();
                publisher
                    .registry()
                    .check_secrecy(&declared, false)
                    .await
                    .map_err(registry::failed)?;
            }
            let source = path.join(file);
            let found =
                if_present(source.metadata()).with_context(|| format!("cannot read {file:?}"))?;
            if let Some(metadata) = found {
                items.push(Item::path(name, &source));
                sources.push((source, metadata.len()));
            }
        }
        checks.check_no_keys(publisher, path, sources, release).await?;
        publisher.publish_each(items).await.map_err(failed)
    }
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
