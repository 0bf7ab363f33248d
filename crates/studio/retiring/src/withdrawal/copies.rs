//! Finds the other names that give a purge's content away.
//!
//! A release's blocks have compressed copies of its files. A delta has the differences between two
//! releases, so with either of them it gives away the other. Those go with the purge. A file that was
//! published with the same content is someone's data, so it stays and is listed. Which files two secret
//! releases share cannot be seen, so every other secret release is listed.

use std::collections::{BTreeMap, HashSet};

use ridgeline_proof::{Name, Tables};
use ridgeline_release::{delta_name, is_delta_name};

use super::Withdrawal;
use crate::inventory::{Belonging, Inventory, Recorded};

/// The last part of the name of every delta from `base`.
pub(crate) fn delta_file_name(base: &Name) -> String {
    // The shortest name leaves room for it, however long the base's is.
    let release: Name = "/a/a".parse().expect("that is a name");
    last_part(&delta_name(&release, Some(base)).expect("the name is short")).to_owned()
}

fn last_part(name: &Name) -> &str {
    name.as_str().rsplit('/').next().unwrap_or_default()
}

/// Adds the copies and the keepers of the names that `plan` deletes.
pub(super) fn add(plan: &mut Withdrawal, inventory: &Inventory, tables: &Tables) {
    let doomed: HashSet<_> = plan.deleted().map(|item| item.name().clone()).collect();
    let mut copies = BTreeMap::new();
    let mut deltas = HashSet::new();
    for (release, belonging) in releases_with_content(plan, inventory) {
        deltas.insert(delta_file_name(&release));
        for part in inventory.under(&release).filter(|item| item.is_part_of(&release)) {
            if belonging == Belonging::Member {
                copies.insert(part.name(), part);
            } else if !part.is_gone() {
                plan.keepers.insert(part.name().clone());
            }
        }
    }
    for item in inventory.all() {
        if deltas.contains(last_part(item.name())) && is_delta_name(item.name()) {
            copies.insert(item.name(), item);
        }
    }

    let targets: HashSet<_> = tables.channels.rows().map(|row| &row.release).collect();
    for copy in copies.into_values().filter(|copy| !doomed.contains(copy.name())) {
        if copy.is_gone() {
            plan.gone.push(copy.clone());
        } else if targets.contains(copy.name()) || is_someones_file(inventory, &doomed, copy) {
            plan.keepers.insert(copy.name().clone());
        } else {
            plan.copies.push(copy.clone());
        }
    }
    let twins = twins(plan, inventory).filter(|twin| !twin.is_gone());
    let twins = Vec::from_iter(twins.map(|twin| twin.name().clone()));
    plan.keepers.extend(twins);
    if plan.deleted().any(Recorded::is_secret_release) {
        let others = inventory.all().filter(|item| item.is_secret_release() && !item.is_gone());
        plan.keepers.extend(others.map(|release| release.name().clone()));
    }
    let deleted: HashSet<_> = plan.deleted().map(|item| item.name().clone()).collect();
    plan.keepers.retain(|name| !deleted.contains(name));
}

/// The releases that are deleted, or that have or may have a file which is. So had one whose hold is
/// over and that had the same content, and the deltas from it are still there.
pub(crate) fn releases_with_content(
    plan: &Withdrawal,
    inventory: &Inventory,
) -> BTreeMap<Name, Belonging> {
    let deleted: HashSet<_> = plan.deleted().map(Recorded::name).collect();
    let twins = twins(plan, inventory).filter(|twin| !deleted.contains(twin.name()));
    let (former, kept): (Vec<_>, Vec<_>) = twins.partition(|twin| twin.is_gone());
    // Deltas give nothing away that another name still has.
    let kept: HashSet<_> = kept.iter().map(|twin| twin.binding.digest).collect();
    let former = former.into_iter().filter(|twin| !kept.contains(&twin.binding.digest));
    let mut releases = BTreeMap::new();
    for item in plan.deleted().chain(former) {
        if item.is_release() {
            releases.insert(item.name().clone(), Belonging::Member);
        }
        for (release, belonging) in inventory.releases_of(item) {
            if release.is_live() || item.is_part_of(release.name()) {
                continue;
            }
            match belonging {
                Belonging::Member => _ = releases.insert(release.name().clone(), belonging),
                Belonging::InDoubt => {
                    _ = releases.entry(release.name().clone()).or_insert(belonging)
                }
                Belonging::Unlisted => {}
            }
        }
    }
    releases
}

/// Whether a release that stays has what looks like a block or a delta among its own files, as a
/// mirror of another release does.
fn is_someones_file(inventory: &Inventory, doomed: &HashSet<Name>, copy: &Recorded) -> bool {
    inventory.releases_of(copy).any(|(release, belonging)| {
        let is_kept = match belonging {
            Belonging::Unlisted => release.is_live() && copy.is_live(),
            Belonging::Member | Belonging::InDoubt => !release.is_gone(),
        };
        is_kept && !doomed.contains(release.name()) && !copy.is_part_of(release.name())
    })
}

/// The names, in any state, with the same content as one that is deleted. Deltas and labels do not count.
fn twins<'a>(
    plan: &Withdrawal,
    inventory: &'a Inventory,
) -> impl Iterator<Item = &'a Recorded> + use<'a> {
    let is_needed =
        |item: &&Recorded| !item.releases.iter().any(|(name, _)| item.is_optional_in(name));
    let asked = plan.names.iter().chain(&plan.gone);
    let files = asked.filter(is_needed).filter(|item| item.has_content());
    let digests: HashSet<_> = files.map(|item| item.binding.digest).collect();
    inventory.all().filter(move |item| digests.contains(&item.binding.digest))
}
