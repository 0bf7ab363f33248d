//! `ridgeline publish --each` and `--follow`, for files that are no release.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use indicatif::DecimalBytes;
use ridgeline_durable::{blocking, if_present};
use ridgeline_proof::Name;
use ridgeline_publisher::live::{Followed, LiveError};
use ridgeline_publisher::{Each, Error, Form, Item, LooseFiles, Publisher};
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
    /// How long a file whose writers cannot be seen must have been unchanged.
    pub unchanged_for: Duration,
}

impl Loose<'_> {
    /// Publishes those that are there.
    pub async fn publish(&self) -> Result<Report> {
        let LooseFiles { paths: mut files, mut faults } = self.checks.list_loose(self.path).await?;
        let unfinished = self.take_unfinished(&mut files).await;
        let Each { new, new_bytes, standing, retired, failures } =
            self.send(&mut files, &mut faults).await?;
        faults.extend(failures.iter().map(Error::to_string));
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
            text += &format!(
                "\n{unfinished} are left for the next run, since they may still be written; see --unchanged-for"
            );
        }
        ensure!(faults.is_empty(), "{text}\n{}", excerpt("These failed:", &faults).trim_end());
        let json = json!({
            "name": folder, "new_names": new, "new_bytes": new_bytes,
            "already_published": standing, "retired": retired, "being_written": unfinished,
        });
        Ok(Report::new(text, json))
    }

    /// Publishes them as they appear. It outlasts outages, and ends only if it cannot go on.
    pub async fn follow(&self) -> Result<Report> {
        let mut listed = self.checks.list_loose(self.path).await?;
        let mut tried = HashSet::new();
        let mut reported = HashSet::new();
        loop {
            let LooseFiles { paths: mut files, mut faults } = listed;
            files.retain(|file| !tried.contains(file));
            self.take_unfinished(&mut files).await;
            let sent = self.send(&mut files, &mut faults).await;
            for fault in faults.iter().filter(|fault| !reported.contains(*fault)) {
                tracing::warn!("{fault}");
            }
            reported = HashSet::from_iter(faults);
            match sent {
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
            listed = match self.checks.list_loose(self.path).await {
                Ok(listed) => {
                    tried.retain(|file| listed.paths.contains(file));
                    listed
                }
                Err(error) => {
                    tracing::warn!("{error:#}");
                    LooseFiles::default()
                }
            };
        }
    }

    /// Says how many it took out.
    async fn take_unfinished(&self, files: &mut BTreeSet<String>) -> usize {
        let paths = Vec::from_iter(files.iter().map(|file| self.path.join(file)));
        let unchanged_for = self.unchanged_for;
        let unfinished = blocking(move || super::writers::unfinished(&paths, unchanged_for)).await;
        files.retain(|file| !unfinished.contains(&self.path.join(file)));
        unfinished.len()
    }

    /// Takes out the files that it cannot name or open, and adds why to `faults`.
    async fn send(&self, files: &mut BTreeSet<String>, faults: &mut Vec<String>) -> Result<Each> {
        let Self { publisher, path, folder, checks, release, .. } = *self;
        let mut items = Vec::new();
        let mut sources = Vec::new();
        let mut checked_folders = HashSet::new();
        for file in std::mem::take(files) {
            let name = match folder.join(&file) {
                Ok(name) => name,
                Err(why) => {
                    faults.push(format!("{file:?} cannot be part of a name: {why}"));
                    continue;
                }
            };
            let source = path.join(&file);
            let length = match if_present(File::open(&source).and_then(|it| it.metadata())) {
                Ok(Some(metadata)) => metadata.len(),
                Ok(None) => continue,
                Err(why) => {
                    faults.push(format!("cannot read {file:?}: {why}"));
                    continue;
                }
            };
            // Whether a file follows a secret one depends on its folder.
            if checked_folders.insert(source.parent().map(Path::to_owned)) {
                let declared = (&release.statement(&name, Form::File)).into();
                publisher
                    .registry()
                    .check_secrecy(&declared, false)
                    .await
                    .map_err(registry::failed)?;
            }
            items.push(Item::path(name, &source));
            sources.push((source, length));
            files.insert(file);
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
