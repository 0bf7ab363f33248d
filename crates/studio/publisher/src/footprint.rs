//! Tells which names a release's own publish may have bound. A thief's manifest can list the owner's.
//!
//! A publish binds its files in byte order, then the release's own parts, and the manifest last, all
//! under one key. It fills each tree of small files before it begins the next. An earlier name can fit
//! this pattern by chance, so the manifest must list it too. Even that is no proof, since the catalogue
//! does not show where a commit begins. Only a tree that a name shares with the manifest is.

use std::collections::HashSet;

use ridgeline_proof::Name;
use ridgeline_proof::limits::TREE_LEAVES_MAX;
use ridgeline_registry_client::Known;
use ridgeline_release::STATE_FOLDER;

use crate::limits::SHARED_SEGMENTS_MAX;

/// How sure it must be that a name was bound with a release.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    /// It fits the pattern. That is enough for a change that can be undone.
    Pattern,
    /// It also shares the manifest's tree.
    Proof,
}

/// Those of `under`, which are all the names under `release` in any state, that have the evidence.
pub fn published_with(release: &Known, under: &[Known], evidence: Evidence) -> HashSet<Name> {
    let mut earlier: Vec<_> = under.iter().filter(|it| it.first < release.first).collect();
    earlier.push(release);
    earlier.sort_by_key(|it| it.first);
    // Each stretch has no other entry in it, so it is one commit or several.
    let mut stretches = earlier.chunk_by(|one, next| one.first + 1 == next.first).rev();
    let mut run: Vec<_> = stretches.next().into_iter().flatten().rev().collect();
    // A full commit may be a publish of its own, unless one of its trees goes on in the next.
    let root = |it: &Known| it.binding.trees.first().map(|tree| tree.root);
    let mut later: HashSet<_> = run.iter().filter_map(|it| root(it)).collect();
    for stretch in stretches {
        let own: HashSet<_> = stretch.iter().filter_map(|it| root(it)).collect();
        if own.is_disjoint(&later) {
            break;
        }
        later = own;
        run.extend(stretch.iter().rev());
    }

    let own_folder = format!("{}/{STATE_FOLDER}", release.binding.name);
    let (mut names, mut next_file, mut next_tree) = (HashSet::new(), None, None);
    for known @ Known { binding, .. } in run {
        let is_manifest = binding.name == release.binding.name;
        let is_file = !is_manifest && !binding.name.is_within(&own_folder);
        if is_file && next_file.replace(&binding.name).is_some_and(|next| *next <= binding.name) {
            break;
        }
        // Parts are passed over, since one that is a copy has a tree of its own.
        if (is_file || is_manifest) && binding.segments() <= SHARED_SEGMENTS_MAX {
            let tree = &binding.trees[0];
            let had_room = tree.leaves + SHARED_SEGMENTS_MAX <= TREE_LEAVES_MAX;
            if next_tree.replace(tree.root).is_some_and(|next| next != tree.root && had_room) {
                break;
            }
        }
        let is_shown = evidence == Evidence::Pattern || root(known) == root(release);
        if is_shown && binding.key == release.binding.key {
            names.insert(binding.name.clone());
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Kind;
    use ridgeline_proof::limits::SEGMENT_BYTES;
    use ridgeline_proof::testing::{TestKey, name};
    use ridgeline_registry_client::limits::NAMES_MAX;
    use ridgeline_registry_client::{Life, commit_batches};

    use super::*;
    use crate::Item;
    use crate::item::Source;
    use crate::plan::{self, Packing};

    const LARGE: usize = SHARED_SEGMENTS_MAX as usize * SEGMENT_BYTES + 1;

    /// Adds a publish to the catalogue, with `gap` other entries before each commit.
    fn publish(catalogue: &mut Vec<Known>, gap: u64, items: Vec<Item>) {
        let sources: Vec<_> = items.into_iter().map(|it| Source::new(it).unwrap().into()).collect();
        let key = TestKey::new("studio", 0).secret;
        let plan = plan::build(&sources, &key, Packing::Shared, &|_| {}).unwrap();
        for commit in commit_batches(&plan.bindings) {
            let start = catalogue.last().map_or(0, |it| it.first + 1) + gap;
            let known = |(binding, first)| Known { binding, first, life: Life::Live };
            catalogue.extend(commit.iter().cloned().zip(start..).map(known));
        }
    }

    #[test]
    fn every_file_is_found_and_no_neighbour_that_was_bound_just_before() {
        let file =
            |path: &str, length| Item::bytes(name(&format!("/studio/1/{path}")), vec![7; length]);
        for (neighbour, length, gap, files) in
            [("a", 1, 0, 3), ("z", LARGE, 0, 3), ("a", LARGE, 1, 3), ("a", 1, 1, 5000)]
        {
            let mut catalogue = Vec::new();
            publish(&mut catalogue, 1, vec![file(neighbour, length)]);
            let mut items: Vec<_> = (0..files).map(|at| file(&format!("f{at:04}"), 9)).collect();
            // With it, a commit ends in the middle of a tree.
            items.insert(0, file("e", SEGMENT_BYTES + 1));
            items.extend([file("large", LARGE), file(".ridgeline/part", 9)]);
            items.push(Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release));
            let expected: HashSet<_> = items.iter().map(|it| it.name.clone()).collect();
            publish(&mut catalogue, gap, items);
            let (release, under) = catalogue.split_last().unwrap();
            let found = published_with(release, under, Evidence::Pattern);
            assert!(found == expected, "{neighbour} {length} {files}");
        }
    }

    /// Whether the first of these files passes for one of a release that is published after them.
    fn is_taken(earlier: Vec<Item>, gap: u64, evidence: Evidence) -> bool {
        let (mut catalogue, first) = (Vec::new(), earlier[0].name.clone());
        publish(&mut catalogue, 1, earlier);
        let manifest = Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release);
        publish(&mut catalogue, gap, vec![Item::bytes(name("/studio/1/b"), "b"), manifest]);
        let (release, under) = catalogue.split_last().unwrap();
        let found = published_with(release, under, evidence);
        assert!(found.contains(&name("/studio/1/b")));
        found.contains(&first)
    }

    #[test]
    fn an_earlier_publish_that_fills_its_commit_and_its_trees_is_not_taken() {
        let file = |at| Item::bytes(name(&format!("/studio/1/a{at:04}")), "a");
        assert!(!is_taken((0..NAMES_MAX).map(file).collect(), 1, Evidence::Pattern));
        assert!(!is_taken((0..NAMES_MAX).map(file).collect(), 0, Evidence::Proof));
    }

    #[test]
    fn a_neighbour_under_another_key_is_not_taken() {
        let (mut catalogue, neighbour) = (Vec::new(), name("/studio/1/a"));
        publish(&mut catalogue, 1, vec![Item::bytes(neighbour.clone(), vec![7; LARGE])]);
        catalogue[0].binding.key = TestKey::new("studio", 1).secret.public().id();
        let manifest = Item::bytes(name("/studio/1"), "manifest").of_kind(Kind::Release);
        publish(&mut catalogue, 0, vec![manifest]);
        let (release, under) = catalogue.split_last().unwrap();
        assert!(!published_with(release, under, Evidence::Pattern).contains(&neighbour));
    }

    #[test]
    fn a_large_neighbour_that_sorts_first_and_is_the_entry_before_is_not_taken() {
        let neighbour = Item::bytes(name("/studio/1/a"), vec![7; LARGE]);
        assert!(!is_taken(vec![neighbour], 0, Evidence::Proof));
    }
}
