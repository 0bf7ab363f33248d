//! What earlier runs of `key undo` took for the start of the theft.
//!
//! Each run logs its start for each key, under a channel that never exists. So a run on any machine
//! can tell when it would contradict one.

use std::collections::HashSet;

use anyhow::{Result, bail};
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{GrantedKey, KeyId, Name, Tables};
use ridgeline_registry_client::{Error, Known, Life, RegistryClient, Span};
use ridgeline_release::STATE_FOLDER;

use crate::registry::failed;

/// One run, for one key.
#[derive(Clone, Copy)]
struct Run {
    key: KeyId,
    /// Where it is in the catalogue.
    position: u64,
    /// It took the names below this entry for the owner's.
    older: u64,
}

/// The earlier runs for some keys, oldest first.
#[derive(Default)]
pub struct Runs(Vec<Run>);

/// What the names of a key's logs start with. Each ends with a run's start.
fn logs_of(key: &GrantedKey) -> String {
    format!("{}{STATE_FOLDER}/undone/{}/", key.prefix(), key.id())
}

impl Runs {
    /// Finds them in the publisher's channel `logs`. A thief can write there too.
    pub fn among(logs: &[(u64, Entry)], keys: &[GrantedKey], tables: &Tables) -> Self {
        let mut runs = Vec::new();
        for (key, prefix) in keys.iter().map(|key| (key.id(), logs_of(key))) {
            for (position, entry) in logs {
                if let Entry::Channel(it) = entry
                    && let Some(Ok(older)) =
                        it.channel.as_str().strip_prefix(&prefix).map(str::parse)
                    && it.by.key.is_none_or(|by| !tables.is_revoked(by))
                {
                    runs.push(Run { key, position: *position, older });
                }
            }
        }
        runs.sort_by_key(|it| it.position);
        Self(runs)
    }

    /// Adds a run, unless the last had the same start.
    pub async fn log(
        &self,
        client: &RegistryClient,
        keys: &[GrantedKey],
        older: u64,
    ) -> Result<()> {
        for key in keys {
            let last = self.0.iter().rfind(|it| it.key == key.id());
            if last.is_none_or(|it| it.older != older)
                && let Ok(log) = format!("{}{older}", logs_of(key)).parse()
            {
                match client.keep_channel(log).await {
                    // A full history must not stop a repair.
                    Err(Error::Refused(why)) => {
                        tracing::warn!("cannot log this run, so repeat it with no span: {why}");
                    }
                    logged => logged.map_err(failed)?,
                }
            }
        }
        Ok(())
    }

    /// A span ends now, so the same words mean a later start each time.
    pub fn check_span(&self, older: u64) -> Result<()> {
        match self.0.last() {
            Some(last) if last.older < older => bail!(
                "that span begins later than the last run did, so what that left offline would be \
                 signed as yours; give --since {} to repeat it, or else a time or another entry",
                last.older
            ),
            _ => Ok(()),
        }
    }

    /// The names in `span` that were taken for the owner's by runs with a later start than `older`.
    pub async fn misjudged(
        &self,
        client: &RegistryClient,
        span: &Span,
        older: u64,
    ) -> Result<HashSet<Name>> {
        let mut names = HashSet::new();
        for run in self.0.iter().filter(|it| it.older > older) {
            let note = |Known { binding, first, life }| {
                if binding.key == run.key && first < run.older && life != Life::Gone {
                    names.insert(binding.name);
                }
            };
            let then = client.survey_between(older..run.position, span.clone(), note);
            then.await.map_err(failed)?;
        }
        Ok(names)
    }
}
