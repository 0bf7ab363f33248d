//! The leader's refusals of a commit that a retire has overtaken.
//!
//! A publisher looks a release up before it commits, and could not put right what a retire has done
//! in between if it died. The verdict holds only while no retire of the publisher is under way.

use std::collections::BTreeSet;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Kind, Name, UploadId};
use ridgeline_registry_client::{Known, Life, Refusal, Span};

use super::Failure;
use crate::limits::OVERTAKING_ENTRIES_MAX;
use crate::state::{Ledger, Names, Stored};

/// What a retire could spoil in a commit.
pub(crate) enum Stake {
    /// It binds these releases, whose files were looked up after the entry at this position.
    Files(BTreeSet<Name>, u64),
    /// It only adds deltas and the like to this release.
    Parts(Name, UploadId),
}

impl Stake {
    pub(crate) fn of(Stored { bindings, upload, .. }: &Stored, since: u64) -> Option<Self> {
        let releases = bindings.iter().filter(|it| it.kind == Kind::Release);
        let releases = BTreeSet::from_iter(releases.map(|it| it.name.clone()));
        if !releases.is_empty() {
            return Some(Self::Files(releases, since));
        }
        let has_all = |folder: &Name| {
            let parts = folder.join(Name::PARTS_FOLDER);
            parts.is_ok_and(|parts| bindings.iter().all(|it| it.name.is_under(&parts)))
        };
        bindings.first()?.name.folders().find(has_all).map(|release| Self::Parts(release, *upload))
    }

    /// Reads a page of entries, and gives what is left to vet.
    pub(crate) fn vet(&self, ledger: &Ledger, names: &Names) -> Result<Option<Self>, Failure> {
        match self {
            // With new receipts the publisher looks again.
            Self::Files(releases, since) => {
                let end = ledger.catalogue.size.min(since.saturating_add(OVERTAKING_ENTRIES_MAX));
                for position in *since..end {
                    if let Entry::Hold { name, .. } | Entry::Retire(name) =
                        names.catalogue.entry(position)?
                        && name.folders().any(|folder| releases.contains(&folder))
                    {
                        return Err(Refusal::StaleReceipts.into());
                    }
                }
                Ok((end < ledger.catalogue.size).then(|| Self::Files(releases.clone(), end)))
            }
            // An upload with a claim has more commits, and the release comes back in its last.
            Self::Parts(release, upload) => {
                if let Some((binding, Life::Held { .. } | Life::Gone)) = names.find(release)?
                    && binding.kind == Kind::Release
                    && !ledger.claims.contains_key(upload)
                {
                    return Err(Refusal::UnknownName(binding.name).into());
                }
                Ok(None)
            }
        }
    }
}

/// Refuses a release if one of a page of the names under it has gone `since`, and gives the name to
/// go on from. Unlike a search of the entries, this costs no more if the sender lies about `since`.
pub(crate) fn vet_files(
    names: &Names,
    release: &Name,
    since: u64,
    after: Option<&Name>,
) -> Result<Option<Name>, Failure> {
    let page = names.survey(&Span::Prefix(format!("{release}/")), since..u64::MAX, after)?;
    let has_gone = |it: &Known| match it.life {
        Life::Live => false,
        Life::Held { position, .. } => position >= since,
        Life::Gone => true,
    };
    if page.names.iter().any(has_gone) { Err(Refusal::StaleReceipts.into()) } else { Ok(page.next) }
}
