//! `ridgeline publish --each` and `--follow`, for files that are no release.

mod sender;

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use indicatif::DecimalBytes;
use ridgeline_proof::Name;
use ridgeline_publisher::live::{Followed, LiveError};
use ridgeline_publisher::{Form, LooseFiles, Publisher};
use ridgeline_registry_client::Fenced;
use serde_json::json;
use tokio::sync::OnceCell;

use self::sender::{Sender, Tally};
use super::publish::failed;
use super::publish_checks::CheckArgs;
use super::publish_release::ReleaseArgs;
use super::writers::STILL_TIME;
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
    /// How long a file must have been unchanged.
    pub unchanged_for: Duration,
}

impl Loose<'_> {
    /// Publishes those that are there.
    pub async fn publish(&self) -> Result<Report> {
        self.fence_off(self.publisher).await?;
        let LooseFiles { paths, faults } = self.checks.list_loose(self.path).await?;
        let mut sender = Sender::new(self)?;
        let mut tally = Tally { faults, ..Tally::default() };
        let mut files = Vec::from_iter(paths.into_keys());
        loop {
            let waiting = sender.send(&files, &mut tally).await?;
            let Some(longest) = waiting.iter().map(|(_, left)| *left).max() else { break };
            tokio::time::sleep(longest.min(STILL_TIME)).await;
            files = waiting.into_iter().map(|(file, _)| file).collect();
        }
        self.report(tally)
    }

    /// A file that is found published logs nothing that would stop a cancelled retire of it.
    async fn fence_off(&self, publisher: &Publisher) -> Result<()> {
        let fence = publisher.registry().fence_off(Fenced::Withdrawals, self.folder);
        fence.await.map_err(registry::failed)
    }

    fn report(&self, tally: Tally) -> Result<Report> {
        let Tally { new, new_bytes, standing, retired, unfinished, faults, outage } = tally;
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
        if let Some(error) = outage {
            return Err(failed(error).context(format!(
                "{text}
Older files could not be checked"
            )));
        }
        let json = json!({
            "name": folder, "new_names": new, "new_bytes": new_bytes,
            "already_published": standing, "retired": retired, "being_written": unfinished,
        });
        Ok(Report::new(text, json))
    }

    /// Publishes them as they appear. It outlasts outages, and ends only if it cannot go on.
    pub async fn follow(&self) -> Result<Report> {
        let mut listed = self.checks.list_loose(self.path).await?;
        let mut sender = Sender::new(self)?;
        let mut reported = HashSet::new();
        let mut era = self.publisher.era();
        let fence = OnceCell::new();
        loop {
            if std::mem::replace(&mut era, self.publisher.era()) != era {
                tracing::warn!("the registry has been restored, so each file is published again");
                sender = Sender::new(self)?;
            }
            let LooseFiles { paths, faults } = listed;
            let mut tally = Tally { faults, ..Tally::default() };
            let files = sender.unsettled(&paths);
            let put_up = || async { self.fence_off(&self.publisher.renewed().await).await };
            let sent = match fence.get_or_try_init(put_up).await {
                Ok(()) => sender.send(&files, &mut tally).await,
                Err(error) => Err(error),
            };
            for fault in tally.faults.iter().filter(|fault| !reported.contains(*fault)) {
                tracing::warn!("{fault}");
            }
            reported = HashSet::from_iter(tally.faults);
            if let Some(error) = tally.outage {
                tracing::warn!("older files could not be checked: {error}");
            }
            match sent {
                Ok(_) => tracing::debug!("published {} files", tally.new),
                Err(error) if Exit::of(&error) == Exit::Unavailable => tracing::warn!("{error:#}"),
                Err(error) => return Err(error),
            }
            listed = loop {
                // A large folder is listed less often.
                tokio::time::sleep(FOLLOW_PAUSE * (1 + paths.len() as u32 / 20_000)).await;
                match self.checks.list_loose(self.path).await {
                    Ok(listed) => break listed,
                    Err(error) => tracing::warn!("{error:#}"),
                }
            };
        }
    }
}

pub async fn follow(
    publisher: Publisher,
    path: &Path,
    folder: &Name,
    release: &ReleaseArgs,
    is_as_found: bool,
) -> Result<Report> {
    if path.is_dir() {
        return Err(Exit::Usage.because(anyhow!("--follow needs the path of a playlist")));
    }
    let publisher = publisher.with_statement(release.statement(folder, Form::File));
    let followed = match is_as_found {
        true => publisher.follow_as_found(path, folder).await,
        false => publisher.follow(path, folder).await,
    };
    let Followed { channel, pieces } = followed.map_err(|error| match error {
        LiveError::Publish(error) => failed(error),
        error @ LiveError::Leftover(_) => {
            anyhow!("{error} If it is the stream that you mean, give --as-found")
        }
        error => error.into(),
    })?;
    let text = format!("the stream at {channel} has ended, after {pieces} pieces");
    Ok(Report::new(text, json!({ "name": folder, "channel": channel, "pieces": pieces })))
}
