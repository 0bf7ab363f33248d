//! Decides which names the undo of a retire brings back, so that no release returns without a file.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use ridgeline_proof::{Name, Tables};
use ridgeline_registry_client::{Refusal, Secrecy};
use ridgeline_release::delta_name;

use crate::inventory::{Belonging, Inventory, Recorded};

/// What an undo is to do.
#[derive(Clone, Debug, Default)]
pub struct Revival {
    /// The names to bring back, or to sign again, or both.
    pub names: Vec<Recorded>,
    /// Names that stay offline: their key is revoked, and nothing vouches for them.
    pub unvouched: Vec<Name>,
    /// Releases that stay as they are.
    pub broken: Vec<Broken>,
    /// The names under the given one that are deleted. A release stands for its files.
    pub gone: Vec<Name>,
    /// Those that an earlier retire than the last had taken. They do not fail the undo.
    pub gone_earlier: Vec<Name>,
    /// How many other names under the given one could come back.
    pub others: usize,
}

/// A release that cannot come back, and the file that is the cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broken {
    /// The release.
    pub release: Name,
    /// The file.
    pub file: Name,
    /// Whether it is only unknown if the file is the release's, since no origin gave the manifest.
    pub is_in_doubt: bool,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { release, file, is_in_doubt } = self;
        if *is_in_doubt {
            write!(f, "{release}, since no origin gave its manifest, and it may need {file}")
        } else {
            write!(f, "{release}, which would lack {file}")
        }
    }
}

impl Revival {
    /// Decides on `name`, and with `recursive` on all under it. `inventory` has those names.
    /// `is_vouched` says whether one whose key is revoked may be signed again.
    pub fn plan(
        inventory: &Inventory,
        tables: &Tables,
        name: &Name,
        recursive: bool,
        is_vouched: impl Fn(&Recorded) -> bool,
    ) -> Result<Self, Refusal> {
        let is_revoked = |item: &Recorded| tables.is_revoked(item.binding.key);
        // An undo that was cut short may have left a name live, but not signed.
        let is_offline =
            |item: &&Recorded| !item.is_gone() && (!item.is_live() || is_revoked(item));
        let top = inventory.get(name);
        let mut reached = Vec::from_iter(top);
        if recursive {
            reached.extend(inventory.under(name));
        } else if let Some(release) = top.filter(|top| top.is_release() && !top.is_gone()) {
            reached.extend(inventory.under(name).filter(|file| returns_with(release, file)));
        }
        if reached.is_empty() {
            return Err(Refusal::UnknownName(name.clone()));
        }
        if reached.iter().all(|item| item.is_gone()) {
            return Err(Refusal::NotHeld(name.clone()));
        }
        let missed = reached.iter().filter(|item| recursive && is_missed(inventory, item));
        let gone = missed.map(|item| item.name().clone()).collect();

        let can_return = |item: &Recorded| !is_revoked(item) || is_vouched(item);
        let (mut chosen, mut unvouched): (Vec<_>, Vec<_>) =
            reached.into_iter().filter(is_offline).partition(|item| can_return(item));
        unvouched.retain(|item| !item.releases.iter().any(|(name, _)| item.is_optional_in(name)));
        let is_served = |item: &Recorded| item.is_live() && !is_revoked(item);
        let broken = make_whole(inventory, &mut chosen, is_served, can_return);
        let all = inventory.under(name).chain(top).filter(is_offline).count();
        Ok(Self {
            others: all.saturating_sub(chosen.len() + unvouched.len()),
            names: chosen.into_iter().cloned().collect(),
            unvouched: unvouched.into_iter().map(|item| item.name().clone()).collect(),
            broken,
            gone,
            gone_earlier: Vec::new(),
        })
    }
}

/// Whether a name is gone, and is neither a release's block or delta nor a file of one that is gone too.
fn is_missed(inventory: &Inventory, item: &Recorded) -> bool {
    let mut releases = inventory.releases_of(item).map(|(release, _)| release);
    item.is_gone() && !releases.any(|release| release.is_gone() || item.is_part_of(release.name()))
}

/// A delta that was retired before its release stays retired.
fn returns_with(release: &Recorded, file: &Recorded) -> bool {
    let name = release.name();
    let went_earlier = matches!(
        (file.held_at(), release.held_at()),
        (Some(file), Some(release)) if file < release
    );
    let is_member = file.belonging(name) == Some(Belonging::Member);
    is_member && !(went_earlier && file.is_optional_in(name))
}

/// Gives each release in `chosen` the files that it needs and that are not `in_place`. One that has
/// lost a file, or needs one that `can_return` refuses, is taken out with its files.
pub(crate) fn make_whole<'a>(
    inventory: &'a Inventory,
    chosen: &mut Vec<&'a Recorded>,
    in_place: impl Fn(&Recorded) -> bool,
    can_return: impl Fn(&Recorded) -> bool,
) -> Vec<Broken> {
    let mut broken = Vec::new();
    let mut whole = BTreeMap::new();
    for release in chosen.iter().filter(|item| item.is_release()).map(|item| item.name()) {
        let needed = needed_files(inventory, release).filter(|file| !in_place(file));
        let needed = Vec::from_iter(needed);
        let lacks = |file: &Name, is_in_doubt| Broken {
            release: release.clone(),
            file: file.clone(),
            is_in_doubt,
        };
        let is_in_doubt = |file: &Recorded| file.belonging(release) == Some(Belonging::InDoubt);
        let is_lost = |file: &Recorded| file.is_gone() || !can_return(file);
        let lost = needed.iter().filter(|file| is_lost(file) && !is_in_doubt(file));
        // The user knows its files better than its blocks.
        let lost = lost.min_by_key(|file| file.is_part_of(release));
        if let Some(file) = lost.map(|file| file.name()).or(inventory.freed_file(release)) {
            broken.push(lacks(file, false));
        } else if let Some(file) = needed.iter().find(|file| is_in_doubt(file)) {
            broken.push(lacks(file.name(), true));
        } else {
            whole.extend(needed.into_iter().map(|file| (file.name(), file)));
        }
    }
    let left: HashSet<_> = broken.iter().map(|broken| &broken.release).collect();
    for item in chosen.drain(..) {
        let mut releases = item.releases.iter().map(|(release, _)| release);
        let is_left = releases.any(|release| left.contains(release) && item.may_belong_to(release));
        if !is_left && !left.contains(item.name()) {
            whole.insert(item.name(), item);
        }
    }
    chosen.extend(whole.into_values());
    broken
}

/// The names without which players may be unable to install `release`.
pub(crate) fn needed_files<'a>(
    inventory: &'a Inventory,
    release: &Name,
) -> impl Iterator<Item = &'a Recorded> {
    let top = inventory.get(release);
    let is_public = top.is_some_and(|top| top.publish.secrecy == Secrecy::Public);
    // A release may have been deleted, and published again without this delta.
    let from_nothing = delta_name(release, None).ok().filter(|_| is_public);
    inventory.under(release).filter(move |file| {
        let was_dropped = file.is_gone() && Some(file.name()) == from_nothing.as_ref();
        let is_late = top.is_some_and(|top| file.is_late_part_of(top));
        file.may_belong_to(release) && !file.is_optional_in(release) && !was_dropped && !is_late
    })
}
