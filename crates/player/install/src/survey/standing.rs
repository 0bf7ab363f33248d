//! Asks the overlay what decides the lot of files that were shipped [once](crate::survey::once): whose keys are
//! revoked, and what the wanted release reclaims.

use std::collections::{BTreeMap, BTreeSet};

use ridgeline_proof::{Hash, Name};
use ridgeline_release::{Manifest, Secret, ancestors, reclaimed, reclaimed_name, voucher_name};

use crate::base::error::Error;
use crate::fetch::deltas;
use crate::fetch::fetcher::{Absence, Fetcher, optional};
use crate::record::kept::Kept;
use crate::record::marks::{Marks, Source};

/// The answers.
pub(crate) struct Standing {
    pub wanted: Source,
    pub installed: Option<Source>,
    /// The releases that may be a thief's: their keys are revoked, they are not served under another, and
    /// neither the wanted release nor a voucher says that they are the studio's.
    pub disowned: BTreeSet<Source>,
    /// The paths that the wanted release takes back even from players who have changed them.
    pub reclaimed: BTreeSet<String>,
}

impl Standing {
    /// For the installed `release`, when that is retired. Nothing changes hands then.
    pub fn of_retired(release: Name, installed: Option<Source>) -> Self {
        let wanted = installed.clone().unwrap_or(Source { release, digest: None, key: None });
        Self { wanted, installed, disowned: BTreeSet::new(), reclaimed: BTreeSet::new() }
    }

    /// Also brings the keys in `marks` up to date.
    pub async fn ask(
        fetcher: &Fetcher,
        marks: &mut Marks,
        mut installed: Option<Source>,
        wanted: Source,
    ) -> Result<Self, Error> {
        let mut answers = BTreeMap::new();
        let mut disowned = BTreeSet::new();
        for source in marks.sources_mut().chain(&mut installed).collect::<Vec<_>>() {
            if !answers.contains_key(source) {
                answers.insert(source.clone(), under_valid_key(fetcher, source, &wanted).await?);
            }
            match &answers[source] {
                Some(now) => source.clone_from(now),
                None => _ = disowned.insert(source.clone()),
            }
        }
        Ok(Self { wanted, installed, disowned, reclaimed: BTreeSet::new() })
    }

    /// Reads [`Standing::reclaimed`] from the list of the wanted release, which has this `manifest`.
    pub async fn read_reclaimed(
        &mut self,
        fetcher: &Fetcher,
        manifest: &Manifest,
        secret: Option<&Secret>,
    ) -> Result<(), Error> {
        // Only a file of parts can say so.
        let digest = self.wanted.digest.filter(|_| manifest.parts().is_some());
        let (Ok(name), Some(digest)) = (reclaimed_name(&self.wanted.release), digest) else {
            return Ok(());
        };
        let file = fetcher.open_shortcut(&name).await?;
        let Some(file) = file.filter(|it| it.len() <= reclaimed::BYTES_MAX) else { return Ok(()) };
        let bytes = optional(fetcher.read(&file, 0..file.len()).await)?.unwrap_or_default();
        let secret = secret.filter(|_| manifest.layout().secret);
        for number in reclaimed::decode(&bytes, digest, secret).unwrap_or_default() {
            self.reclaimed
                .extend(manifest.entries().get(number as usize).map(|it| it.path.clone()));
        }
        Ok(())
    }
}

/// The installed release. Blocks.
pub(crate) fn installed(kept: &Kept) -> Option<Source> {
    let base = kept.installed.as_ref()?;
    // A secret release is bound by the digest of its encrypted manifest.
    let is_as_bound =
        !kept.record.is_unfinished && base.manifest().is_some_and(|it| !it.layout().secret);
    let digest = is_as_bound.then(|| Hash::of(&base.kept.encoded()));
    Some(Source { release: base.name.clone(), digest, key: kept.record.signers.last().copied() })
}

/// The key of the `wanted` release is known to be valid, so usually nothing is asked.
async fn under_valid_key(
    fetcher: &Fetcher,
    source: &Source,
    wanted: &Source,
) -> Result<Option<Source>, Error> {
    use ridgeline_client::Error::{NotEntitled, NotFound, Revoked};
    let client = fetcher.client();
    match source.key {
        Some(key) if source.key != wanted.key && client.is_revoked(key).await? => {}
        _ => return Ok(Some(source.clone())),
    }
    let own = deltas::own_ancestors(fetcher, &wanted.release, Absence::Decisive).await?;
    if source.digest.is_some_and(|digest| own.contains(&ancestors::mark(digest))) {
        return Ok(Some(Source { key: wanted.key, ..source.clone() }));
    }
    let open = async |name: &Name| match client.open(name).await {
        Ok(file) => Ok(Some(Source::of(file.binding()))),
        Err(NotFound(_) | Revoked(_) | NotEntitled { .. }) => Ok(None),
        Err(error) => Err(error),
    };
    let now = open(&source.release).await?;
    if let Some(now) = now.filter(|now| source.digest.is_none() || source.digest == now.digest) {
        return Ok(Some(now));
    }
    let Some(mark) = source.digest.map(ancestors::mark) else { return Ok(None) };
    let Ok(voucher) = voucher_name(&source.release.publisher(), &mark) else { return Ok(None) };
    Ok(open(&voucher).await?.map(|voucher| Source { key: voucher.key, ..source.clone() }))
}
