//! Keys that can only add names, such as those of game servers, and the files that limited keys may add.

use std::collections::HashSet;

use ridgeline_proof::{Binding, KeyId, Kind, Name};
use ridgeline_registry_client::{Fenced, Life, Refusal};

use super::{Draft, Failure, is_folder_key};
use crate::state::proposal::Step;
use crate::state::records::is_part;
use crate::state::{Ledger, Names};

impl Draft<'_> {
    /// Refuses such a key whatever could take a name offline, bring one back or move a channel.
    pub(super) fn check_only_adds(&self, step: &Step) -> Result<(), Failure> {
        let is_add_only = |key: &_| self.ledger.sections.add_only_keys.contains(key);
        let Some(key) = self.by.key.filter(is_add_only) else { return Ok(()) };
        let stored = match step {
            Step::Commit(stored) | Step::Publish(stored, _) => stored,
            // Each commit comes here as a step of its own.
            Step::Stage(..) | Step::BindStaged(..) => return Ok(()),
            Step::Claim(..) | Step::ClaimWithin(..) | Step::ListFiles { .. } | Step::Abort(..) => {
                return Ok(());
            }
            Step::Fence(_, Fenced::Withdrawals) => return Ok(()),
            _ => return Err(Refusal::AddOnly(key).into()),
        };
        // A key that has signed another's name again takes it offline by revoking itself.
        for binding in &stored.bindings {
            let known = self.names.find(&binding.name)?;
            if known.is_some_and(|(old, life)| old.key != key || life != Life::Live) {
                return Err(Refusal::AddOnly(key).into());
            }
        }
        Ok(())
    }
}

/// Whether `key` can only add names, or is for one folder.
pub(crate) fn is_limited(ledger: &Ledger, key: KeyId) -> bool {
    ledger.sections.add_only_keys.contains(&key) || is_folder_key(ledger, Some(key))
}

/// Whether `key` is limited, and `release` lies where it may add. A key whose own folder lies under a
/// release was put there on purpose.
pub(super) fn reaches(ledger: &Ledger, key: KeyId, release: &Name) -> bool {
    let row = ledger.tables.keys.get(&key).filter(|row| !row.is_revoked());
    let row = row.filter(|_| is_limited(ledger, key));
    row.and_then(|row| row.grant.peek_unverified().ok()).is_some_and(|grant| {
        grant.publisher == release.publisher()
            && grant.folder.is_none_or(|folder| release.is_under(&folder))
    })
}

/// Whether such a key could put a name under a release of this commit. No other may be vetted beside it.
pub(crate) fn is_open(ledger: &Ledger, commit: &[Binding]) -> bool {
    let releases = Vec::from_iter(commit.iter().filter(|binding| binding.kind == Kind::Release));
    match releases[..] {
        [] => false,
        [release] => ledger.tables.keys.rows().any(|row| reaches(ledger, row.id, &release.name)),
        // Going through every key for each would take too long.
        _ => true,
    }
}

/// Refuses such a key a new name under another key's release, and one that can only add also under its own.
/// Over HTTP that would be a file of every channel that points there.
///
/// The leader applies this, and [`super::parts`] covers a release's parts.
pub(crate) fn vet_files(
    ledger: &Ledger,
    names: &Names,
    key: KeyId,
    wanted: &[Name],
) -> Result<(), Failure> {
    let mut plain = HashSet::new();
    for name in wanted {
        for folder in name.folders() {
            if plain.contains(&folder) {
                continue;
            }
            let Some((release, _)) =
                names.find(&folder)?.filter(|(it, _)| it.kind == Kind::Release)
            else {
                plain.insert(folder);
                continue;
            };
            if is_part(&folder, name)
                || !reaches(ledger, key, &folder)
                || names.find(name)?.is_some()
            {
                continue;
            }
            if release.key != key {
                return Err(Refusal::AnothersRelease { part: name.clone(), release: folder }.into());
            }
            if ledger.sections.add_only_keys.contains(&key) {
                return Err(Refusal::Conflict(folder).into());
            }
        }
    }
    Ok(())
}
