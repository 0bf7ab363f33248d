//! Decides which names a retire or a purge takes, so that no live release ever lacks a file.

mod copies;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, HashSet};

use ridgeline_proof::{Name, Tables};
use ridgeline_registry_client::Refusal;

pub(crate) use self::copies::{delta_file_name, releases_with_content};
use crate::Error;
use crate::inventory::{Belonging, Inventory, Recorded};

/// How far names are taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// They are no longer served, and origins hold their content for a time.
    Retire,
    /// Origins and relays delete their content at once. It takes the root key.
    Purge,
    /// They can also be bound to other content. Only for names that revoked keys have signed.
    Free,
}

impl Depth {
    /// Whether a name has anything left to do.
    pub(crate) fn concerns(self, item: &Recorded) -> bool {
        match self {
            Self::Retire => item.is_live(),
            Self::Purge => !item.is_gone(),
            Self::Free => true,
        }
    }
}

/// Which names at and under the given one a request is about.
#[derive(Clone, Debug)]
pub enum Reach {
    /// A file, or a release with its files.
    Own,
    /// All of them.
    All,
    /// Those that are old enough, and that nothing needs.
    Older(Cutoff),
}

/// Tells which names have been live for some time. An expiry goes by the same ages.
#[derive(Clone, Debug, Default)]
pub struct Cutoff {
    /// Every entry before this position is old enough.
    pub position: u64,
    /// The names that were brought back or published again from there on.
    pub revived: HashSet<Name>,
}

impl Cutoff {
    fn is_older(&self, item: &Recorded) -> bool {
        item.first < self.position && !self.revived.contains(item.name())
    }
}

/// What a retire or a purge is to do.
#[derive(Clone, Debug, Default)]
pub struct Withdrawal {
    /// The names to take.
    pub names: Vec<Recorded>,
    /// The blocks and deltas that a purge takes too, since they give the content away.
    pub copies: Vec<Recorded>,
    /// What a purge would take too, had it not been deleted earlier. The bytes may still be there.
    pub gone: Vec<Recorded>,
    /// Why some names stay.
    pub spared: Vec<Refusal>,
    /// Names that stay although they may be the release's. Its manifest cannot be read, or is under
    /// a revoked key and lists names that its own publish did not bind.
    pub unsure: Vec<Name>,
    /// Whether a manifest that cannot be read is the cause, which a later try may end.
    pub lacks_manifest: bool,
    /// How many other names [`Reach::All`] would add.
    pub others: usize,
    /// The names that stay after a purge and have, or may have, some of its content.
    pub keepers: BTreeSet<Name>,
}

impl Withdrawal {
    /// Decides on a request. `inventory` has the names at and under `name` and the releases above it.
    /// For a purge it also has those releases' parts, every delta from any of these releases with the
    /// release that it leads to, and the names that have the same content as any of these.
    pub fn plan(
        inventory: &Inventory,
        tables: &Tables,
        name: &Name,
        reach: &Reach,
        depth: Depth,
    ) -> Result<Self, Error> {
        let top = inventory.get(name);
        let (reached, unsure) = reached(inventory, tables, name, reach);
        if top.is_none() && reached.is_empty() {
            return Err(Refusal::UnknownName(name.clone()).into());
        }
        let unsure = Vec::from_iter(unsure.into_iter().filter(|item| depth.concerns(item)));
        let lacks_manifest =
            unsure.iter().any(|item| item.belonging(name) == Some(Belonging::InDoubt));
        let all = inventory.under(name).chain(top).filter(|item| depth.concerns(item)).count();
        let (mut chosen, mut done): (Vec<_>, Vec<_>) =
            reached.into_iter().partition(|item| depth.concerns(item));
        let others = all - chosen.len();

        if let Reach::Older(cutoff) = reach {
            chosen.retain(|item| is_due(inventory, cutoff, item));
            done.retain(|item| is_due(inventory, cutoff, item));
        }
        let spared = spare_needed(inventory, tables, &mut chosen);
        let is_release = top.is_some_and(Recorded::is_release);
        if let Reach::Older(cutoff) = reach {
            if depth != Depth::Retire {
                spare_younger_held(inventory, cutoff, name, &mut chosen);
            }
        } else {
            // A release can go without the files that it shares, unless the point is to delete them.
            let has_release = is_release || chosen.iter().any(|item| item.is_release());
            let may_share = depth == Depth::Retire && has_release;
            let is_fatal = |why: &&Refusal| !may_share || matches!(why, Refusal::InUse { .. });
            if let Some(why) = spared.iter().find(is_fatal) {
                return Err(why.clone().into());
            }
            if depth != Depth::Retire && is_release {
                check_inner_releases(inventory, name, &chosen)?;
            }
        }
        if depth == Depth::Free {
            chosen.iter().try_for_each(|item| check_revoked(tables, item))?;
        }

        let gone = if depth == Depth::Purge { done } else { Vec::new() };
        let unsure = unsure.into_iter().map(|item| item.name().clone()).collect();
        Ok(Self {
            spared,
            unsure,
            lacks_manifest,
            others,
            ..Self::of(inventory, tables, &chosen, &gone, depth)
        })
    }

    /// Decides on names that the caller has chosen one by one. Those that are needed are spared.
    pub(crate) fn of_chosen(
        inventory: &Inventory,
        tables: &Tables,
        mut chosen: Vec<&Recorded>,
        depth: Depth,
    ) -> Self {
        let spared = spare_needed(inventory, tables, &mut chosen);
        Self { spared, ..Self::of(inventory, tables, &chosen, &[], depth) }
    }

    fn of(
        inventory: &Inventory,
        tables: &Tables,
        chosen: &[&Recorded],
        gone: &[&Recorded],
        depth: Depth,
    ) -> Self {
        let mut plan = Self {
            names: chosen.iter().copied().cloned().collect(),
            gone: gone.iter().copied().cloned().collect(),
            ..Self::default()
        };
        if depth != Depth::Retire {
            copies::add(&mut plan, inventory, tables);
        }
        plan
    }

    /// Every name that changes.
    pub fn changed(&self) -> impl Iterator<Item = &Recorded> {
        self.names.iter().chain(&self.copies)
    }

    /// After a purge, every name whose content is to be on no node.
    pub(crate) fn deleted(&self) -> impl Iterator<Item = &Recorded> {
        self.changed().chain(&self.gone)
    }
}

/// The names that a request is about, in any state, and those that it may be about.
fn reached<'a>(
    inventory: &'a Inventory,
    tables: &Tables,
    name: &Name,
    reach: &Reach,
) -> (Vec<&'a Recorded>, Vec<&'a Recorded>) {
    let top = inventory.get(name);
    let mut reached = Vec::from_iter(top);
    let mut unsure = Vec::new();
    match (reach, top) {
        (Reach::All | Reach::Older(_), _) => reached.extend(inventory.under(name)),
        (Reach::Own, Some(release)) if release.is_release() => {
            for file in inventory.under(name).filter(|file| file.may_belong_to(name)) {
                if goes_with(tables, release, file) {
                    reached.push(file);
                } else {
                    unsure.push(file);
                }
            }
        }
        (Reach::Own, _) => {}
    }
    (reached, unsure)
}

/// A thief's release may list the owner's names, so under a revoked key only what its own publish
/// has bound goes with it.
fn goes_with(tables: &Tables, release: &Recorded, file: &Recorded) -> bool {
    let is_member = file.belonging(release.name()) == Some(Belonging::Member);
    let is_believed = !tables.is_revoked(release.binding.key);
    file.is_part_of(release.name())
        || (is_member && (is_believed || file.publish.id == release.publish.id))
}

/// The later deltas of an old release go with it.
fn is_due(inventory: &Inventory, cutoff: &Cutoff, item: &Recorded) -> bool {
    let mut releases = inventory.releases_of(item).map(|(release, _)| release);
    cutoff.is_older(item)
        || releases.any(|release| item.is_part_of(release.name()) && cutoff.is_older(release))
}

/// Takes out of `chosen` what a channel points to, and the files of the releases that stay live.
/// Returns the reason for each.
fn spare_needed(
    inventory: &Inventory,
    tables: &Tables,
    chosen: &mut Vec<&Recorded>,
) -> Vec<Refusal> {
    let channels: HashMap<_, _> =
        tables.channels.rows().map(|row| (&row.release, &row.channel)).collect();
    let mut spared = Vec::new();
    chosen.retain(|item| {
        let Some(&channel) = channels.get(item.name()) else { return true };
        spared.push(Refusal::InUse { name: item.name().clone(), channel: channel.clone() });
        false
    });
    let leaving: HashSet<_> = chosen.iter().map(|item| item.name()).collect();
    chosen.retain(|file| {
        let needs_it = |(release, belonging): &(&Recorded, Belonging)| {
            !leaving.contains(release.name()) && is_needed(tables, release, file, *belonging)
        };
        let Some((release, _)) = inventory.releases_of(file).find(needs_it) else { return true };
        let release = release.name().clone();
        spared.push(Refusal::PartOfRelease { name: file.name().clone(), release });
        false
    });
    spared
}

/// Whether `file` must stay for as long as `release` does.
fn is_needed(tables: &Tables, release: &Recorded, file: &Recorded, belonging: Belonging) -> bool {
    if !release.is_live() || !file.is_live() {
        return false;
    }
    // It is offline, and may be a thief's.
    let is_suspect = tables.is_revoked(file.binding.key) && !tables.is_revoked(release.binding.key);
    let can_do_without = belonging == Belonging::Unlisted
        || file.is_optional_in(release.name())
        || file.is_late_part_of(release);
    !(is_suspect && can_do_without)
}

/// The held releases that stay, and that could not come back without `file`.
fn held_releases_of<'a>(
    inventory: &'a Inventory,
    leaving: &HashSet<&Name>,
    file: &'a Recorded,
) -> impl Iterator<Item = &'a Recorded> {
    let releases = inventory.releases_of(file).map(|(release, _)| release);
    releases.filter(|release| {
        release.held_at().is_some()
            && !leaving.contains(release.name())
            && !file.is_gone()
            && file.may_belong_to(release.name())
    })
}

/// Deleting by age ends the hold of no release that is too young, or that it was not asked about.
fn spare_younger_held(
    inventory: &Inventory,
    cutoff: &Cutoff,
    folder: &Name,
    chosen: &mut Vec<&Recorded>,
) {
    let leaving: HashSet<_> = chosen.iter().map(|item| item.name()).collect();
    let may_break =
        |release: &Recorded| folder.is_under(release.name()) && cutoff.is_older(release);
    chosen.retain(|file| held_releases_of(inventory, &leaving, file).all(may_break));
}

/// Deleting a release ends the hold of no release inside it.
fn check_inner_releases(
    inventory: &Inventory,
    outer: &Name,
    chosen: &[&Recorded],
) -> Result<(), Error> {
    let leaving: HashSet<_> = chosen.iter().map(|item| item.name()).collect();
    for file in chosen {
        let mut releases = held_releases_of(inventory, &leaving, file);
        if let Some(inner) = releases.find(|release| release.name().is_under(outer)) {
            let release = inner.name().clone();
            return Err(Error::NeededByHeld { file: file.name().clone(), release });
        }
    }
    Ok(())
}

/// The registry checks every key that has signed the name. This spares its copies if that will fail.
pub(crate) fn check_revoked(tables: &Tables, item: &Recorded) -> Result<(), Refusal> {
    match [item.binding.key, item.publish.key].into_iter().find(|key| !tables.is_revoked(*key)) {
        Some(key) => Err(Refusal::StillSigned { name: item.name().clone(), key }),
        None => Ok(()),
    }
}
