//! Asks how the releases that have shipped files [once](crate::once) stand today.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgeline_proof::{Binding, Hash, KeyId, Name};
use ridgeline_release::{Manifest, Secret, ancestors};
use serde::{Deserialize, Serialize};

use crate::deltas;
use crate::error::Error;
use crate::fetch::Fetcher;
use crate::kept::{Base, Kept};
use crate::once::Origins;
use crate::record::read_manifest;
use crate::release::Release;
use crate::threads::blocking;

/// A release, and the key that it was last seen to be signed or vouched for by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Source {
    release: Name,
    /// It tells the release from a later one under the same name, which may have been freed.
    digest: Option<Hash>,
    key: Option<KeyId>,
}

impl Source {
    pub fn of(binding: &Binding) -> Self {
        Self { release: binding.name.clone(), digest: Some(binding.digest), key: Some(binding.key) }
    }

    /// Blocks.
    pub fn installed(kept: &Kept) -> Option<Self> {
        let base = kept.installed.as_ref()?;
        // A secret release is bound by the digest of its encrypted manifest.
        let is_as_bound =
            !kept.record.is_unfinished && base.manifest().is_some_and(|it| !it.layout().secret);
        let digest = is_as_bound.then(|| Hash::of(&base.kept.encoded()));
        Some(Self { release: base.name.clone(), digest, key: kept.record.signers.last().copied() })
    }

    /// The same release under a valid key. `None` if its key is revoked, it is not served under another, and
    /// the `wanted` release does not vouch for it. That one's key is known to be valid, so usually nothing is asked.
    async fn vouched_for(&self, fetcher: &Fetcher, wanted: &Self) -> Result<Option<Self>, Error> {
        use ridgeline_client::Error::{NotEntitled, NotFound, Revoked};
        let client = fetcher.client();
        match self.key {
            Some(key) if self.key != wanted.key && client.is_revoked(key).await? => {}
            _ => return Ok(Some(self.clone())),
        }
        let own = deltas::own_ancestors(fetcher, &wanted.release).await?;
        if self.digest.is_some_and(|digest| own.contains(&ancestors::mark(digest))) {
            return Ok(Some(Self { key: wanted.key, ..self.clone() }));
        }
        let now = match client.open(&self.release).await {
            Ok(file) => Self::of(file.binding()),
            Err(NotFound(_) | Revoked(_) | NotEntitled { .. }) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        Ok(Some(now).filter(|now| self.digest.is_none() || self.digest == now.digest))
    }
}

/// The latest release that an install with such files has had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    pub source: Source,
    /// The releases before it, the latest first. They are kept, since a release that is rolled back is often retired too.
    ancestors: Vec<Name>,
}

impl Marker {
    async fn of(fetcher: &Fetcher, source: &Source) -> Result<Self, Error> {
        Ok(Self {
            source: source.clone(),
            ancestors: deltas::ancestors(fetcher, &source.release).await?,
        })
    }

    fn covers(&self, other: &Source) -> bool {
        self.source.release == other.release || self.ancestors.contains(&other.release)
    }

    /// The ancestors that it lists as earlier than this one.
    fn before(&self, release: &Name) -> &[Name] {
        match self.ancestors.iter().position(|it| it == release) {
            Some(at) => &self.ancestors[at + 1..],
            None => &[],
        }
    }
}

/// The answers.
pub(crate) struct Provenance {
    pub wanted: Source,
    pub installed: Option<Source>,
    /// The releases that may be a thief's.
    pub disowned: BTreeSet<Source>,
    /// The wanted release is older than the marks, which so still protect the player's changes.
    pub is_rollback: bool,
    /// Yet it is later than the installed one, whose own marks so protect nothing.
    pub goes_forward: bool,
    /// A launcher of 0.4.0 has updated the install since the notes were made, and may have written any file anew.
    pub has_stale_notes: bool,
    /// What other releases have shipped at the paths that a rollback [cannot trace](Origins::untraced).
    pub defaults: BTreeSet<Hash>,
}

impl Provenance {
    /// For the installed `release`, when that is retired. Nothing changes hands then.
    pub fn of_retired(release: Name, installed: Option<Source>) -> Self {
        let wanted = Source { release, digest: None, key: None };
        Self {
            wanted,
            installed,
            disowned: BTreeSet::new(),
            is_rollback: true,
            goes_forward: false,
            has_stale_notes: false,
            defaults: BTreeSet::new(),
        }
    }

    /// Also brings the keys in `origins` up to date. `came_before` says whether the install had the `wanted`
    /// release just before the installed one.
    pub async fn ask(
        fetcher: &Fetcher,
        origins: &mut Origins,
        mut installed: Option<Source>,
        wanted: Source,
        came_before: impl Future<Output = bool>,
    ) -> Result<Self, Error> {
        let mut has_stale_notes = false;
        // A launcher of 0.4.0 notes none.
        if let Some(installed) = installed.as_ref().filter(|it| it.release != wanted.release)
            && !origins.marker.as_ref().is_some_and(|marker| marker.covers(installed))
        {
            let mut marker = Marker::of(fetcher, installed).await?;
            // The list is retired with its release.
            if marker.ancestors.is_empty() && came_before.await {
                marker.ancestors.push(wanted.release.clone());
            }
            has_stale_notes = origins.marker.replace(marker).is_some();
        }
        let mut answers = BTreeMap::new();
        let mut disowned = BTreeSet::new();
        for source in origins.sources_mut().chain(&mut installed).collect::<Vec<_>>() {
            if !answers.contains_key(source) {
                answers.insert(source.clone(), source.vouched_for(fetcher, &wanted).await?);
            }
            match &answers[source] {
                Some(now) => source.clone_from(now),
                None => _ = disowned.insert(source.clone()),
            }
        }
        origins.marker.take_if(|it| disowned.contains(&it.source) || !it.covers(&wanted));
        let later = origins.marker.as_ref().filter(|it| it.source.release != wanted.release);
        let goes_forward = later.zip(installed.as_ref()).is_some_and(|(marker, installed)| {
            marker.before(&wanted.release).contains(&installed.release)
        });
        Ok(Self {
            is_rollback: later.is_some(),
            goes_forward,
            has_stale_notes,
            wanted,
            installed,
            disowned,
            defaults: BTreeSet::new(),
        })
    }

    /// Finds the [`Provenance::defaults`] at these `paths`, in the manifests that the install has kept and in
    /// the releases that can still be read.
    pub async fn read_defaults(
        &mut self,
        fetcher: &Fetcher,
        marker: &Marker,
        paths: &BTreeSet<String>,
        secret: Option<&Secret>,
        kept: &Arc<Kept>,
    ) -> Result<(), Error> {
        let untraced = paths.clone();
        let read_kept = move |kept: &Kept| {
            let mut defaults = Vec::new();
            if let Some(installed) = kept.installed.as_ref().and_then(Base::manifest) {
                defaults.extend(digests_at(installed, &untraced));
            }
            for file in &kept.others {
                defaults.extend(digests_at(&read_manifest(file), &untraced));
            }
            defaults
        };
        self.defaults.extend(blocking(kept, read_kept).await);
        let mut releases = BTreeSet::from_iter(marker.ancestors.iter().cloned());
        releases.insert(marker.source.release.clone());
        releases.remove(&self.wanted.release);
        for name in releases {
            let release = match Release::fetch_if_able(fetcher, &name, secret, kept).await {
                Ok(Some(release)) => release,
                Ok(None) => continue,
                // Edges may have all of the wanted release while origins are down.
                Err(Error::Download(ridgeline_client::Error::Unavailable { .. })) => break,
                Err(error) => return Err(error),
            };
            self.defaults.extend(digests_at(release.manifest(), paths));
        }
        Ok(())
    }

    /// Notes that the wanted release ships files once, unless a later one has. The release that it `replaces`
    /// counts as an ancestor, since that of a rollout or a beta may name none. That is a guess, so it is not
    /// handed on to the next release.
    pub async fn mark(
        &self,
        fetcher: &Fetcher,
        origins: &mut Origins,
        replaces: Option<&Name>,
    ) -> Result<(), Error> {
        if origins.marker.is_none() {
            let mut marker = Marker::of(fetcher, &self.wanted).await?;
            if let Some(last) = replaces.filter(|it| !marker.ancestors.contains(it)) {
                marker.ancestors.insert(0, last.clone());
            }
            origins.marker = Some(marker);
        }
        Ok(())
    }
}

fn digests_at(manifest: &Manifest, paths: &BTreeSet<String>) -> impl Iterator<Item = Hash> {
    paths.iter().filter_map(|path| Some(manifest.get(path)?.content()?.digest))
}
