//! Whose the names under `RELEASE/.ridgeline/` are. The leader applies this as it does [`super::vetting`].
//!
//! Players take every such name for a part of the release. So a key for one folder has parts only in a
//! release that it signs itself, or whose publish has the same parts, whichever comes first.

use std::collections::{HashMap, HashSet};

use ridgeline_proof::{KeyId, Kind, Name};
use ridgeline_registry_client::{Life, PublishId, Refusal};
use ridgeline_release::STATE_FOLDER;

use super::{Failure, add_only, is_folder_key};
use crate::state::records::{covers, is_part};
use crate::state::{Ledger, Names};

/// Whether `key` might add a part to another's release. No commit may be vetted beside such a change.
pub(crate) fn may_intrude(ledger: &Ledger, key: Option<KeyId>, wanted: &[Name]) -> bool {
    is_folder_key(ledger, key) && wanted.iter().any(|name| releases_of(name).next().is_some())
}

/// The names of which `name` would be a part, if they were releases.
fn releases_of(name: &Name) -> impl Iterator<Item = Name> {
    let text = name.as_str();
    let is_folder = |(at, _): &(usize, &str)| text[at + STATE_FOLDER.len()..].starts_with('/');
    let folders = text.match_indices(STATE_FOLDER).filter(is_folder);
    folders.filter_map(|(at, _)| text[..at].strip_suffix('/')?.parse().ok())
}

/// Refuses to let a folder key publish, or bring back, a part of another key's release.
pub(crate) fn vet_additions(
    ledger: &Ledger,
    names: &Names,
    key: Option<KeyId>,
    wanted: &[Name],
) -> Result<(), Failure> {
    let Some(key) = key.filter(|key| is_folder_key(ledger, Some(*key))) else { return Ok(()) };
    let mut tops = HashMap::new();
    for part in wanted {
        for release in releases_of(part) {
            if !tops.contains_key(&release) {
                tops.insert(release.clone(), names.find(&release)?);
            }
            let Some((top, life_of_release)) = &tops[&release] else { continue };
            if top.kind != Kind::Release || top.key == key {
                continue;
            }
            let is_addition = match names.find(part)? {
                None => true,
                Some((_, Life::Live)) => false,
                // A retired release comes back with the parts that it had.
                Some((old, _)) => *life_of_release == Life::Live && old.key == key,
            };
            if is_addition {
                return Err(Refusal::AnothersRelease { part: part.clone(), release }.into());
            }
        }
    }
    Ok(())
}

/// A commit that binds a release's manifest.
pub(crate) struct Arriving {
    pub(crate) key: KeyId,
    pub(crate) publish: PublishId,
    /// All the names of the commit.
    pub(crate) names: HashSet<Name>,
    /// See [`add_only::is_open`].
    pub(crate) is_open: bool,
}

/// Refuses a new `release` above a part that a folder key has left, or any name of a limited key's,
/// unless its own publish has that too. It reads the page past `after`, and returns the name to go on from.
pub(crate) fn vet_adoptions(
    ledger: &Ledger,
    names: &Names,
    commit: &Arriving,
    release: &Name,
    after: Option<&Name>,
) -> Result<Option<Name>, Failure> {
    if names.find(release)?.is_some() {
        return Ok(None);
    }
    let mut prefix = format!("{release}/");
    if !commit.is_open {
        prefix += &format!("{STATE_FOLDER}/");
    }
    let mut page = names.list(&prefix, after)?;
    page.bindings.retain(|part| {
        part.key != commit.key
            && !commit.names.contains(&part.name)
            && !ledger.tables.is_revoked(part.key)
            && (add_only::reaches(ledger, part.key, release)
                || is_part(release, &part.name) && is_folder_key(ledger, Some(part.key)))
    });
    if page.bindings.is_empty() {
        return Ok(page.next);
    }
    let listed = names.listed_by(commit.publish, release, u64::MAX)?;
    for part in page.bindings {
        if !covers(&listed, names.first(&part.name)?) {
            return Err(Refusal::ForeignPart { part: part.name, key: part.key }.into());
        }
    }
    Ok(page.next)
}
