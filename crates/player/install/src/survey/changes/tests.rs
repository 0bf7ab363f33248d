//! A model of a folder that knows who wrote each thing in it, under a player, updates and kills.

use std::borrow::Cow;
use std::collections::BTreeMap;

use fastrand::Rng;
use ridgeline_release::{Content, Entry};

use super::*;
use crate::record::rows::Stamp;
use crate::survey::found::Found;

const PATHS: [&str; 5] = ["a", "a/x", "a/y", "b", "c"];

#[derive(Clone, Debug, PartialEq)]
struct Thing {
    node: Node,
    is_linked: bool,
    is_players: bool,
}

#[derive(Default)]
struct Model {
    things: BTreeMap<String, Thing>,
    rows: Rows,
    /// What the player wrote that an action has taken away with a copy.
    kept: usize,
    deleted: usize,
}

fn file(text: &str) -> Node {
    Node::File { executable: false, content: Content::of(text.as_bytes()).unwrap() }
}

/// There are so few that the player and a release often pick the same.
fn any_node(random: &mut Rng) -> Node {
    let text = ["1", "2", "3"][random.usize(..3)];
    match random.u8(..5) {
        0 => Node::Folder,
        1 => Node::Link(text.into()),
        _ => {
            Node::File { executable: random.bool(), content: Content::of(text.as_bytes()).unwrap() }
        }
    }
}

fn any_release(random: &mut Rng) -> Manifest {
    let mut entries: Vec<Entry> = Vec::new();
    for path in PATHS {
        let is_parent = |entry: &Entry| entry.path == parent(path) && entry.node == Node::Folder;
        if random.u8(..4) > 0 && (parent(path).is_empty() || entries.iter().any(is_parent)) {
            let node = if path == "a" && random.bool() { Node::Folder } else { any_node(random) };
            entries.push(Entry { path: path.into(), node });
        }
    }
    Manifest::new(entries).unwrap()
}

impl Model {
    fn disk(&self) -> Disk<'_> {
        let mut disk = Disk::default();
        for (path, Thing { node, is_linked, .. }) in &self.things {
            let found = match node {
                Node::Folder => Found::Folder,
                Node::Link(target) => Found::Link(Some(target.clone())),
                Node::File { executable, content } => Found::File {
                    stamp: Stamp::default(),
                    executable: Some(*executable),
                    is_linked: *is_linked,
                    content: Some(Cow::Borrowed(content)),
                },
            };
            disk.found.insert(path.clone(), found);
        }
        disk
    }

    /// Takes away what is at `path` and under it, and counts what of that the player wrote.
    fn take(&mut self, path: &str) -> usize {
        let taken = self.things.extract_if(.., |other, _| other == path || parent(other) == path);
        taken.filter(|(_, thing)| thing.is_players && thing.node != Node::Folder).count()
    }

    /// The player writes, deletes or links something. Writing the very bytes that the row has
    /// changes nothing, so those are left out.
    fn play(&mut self, random: &mut Rng) {
        let path = PATHS[random.usize(..PATHS.len())];
        let node = any_node(random);
        let is_recorded = |shipped: &Shipped| match (shipped, Shipped::of(&node, None)) {
            (Shipped::File(recorded, _), Shipped::File(digest, _)) => *recorded == digest,
            (recorded, shipped) => *recorded == shipped,
        };
        let row = self.rows.get(path).cloned().unwrap_or_default();
        let has_folder = parent(path).is_empty()
            || self.things.get(parent(path)).is_some_and(|thing| thing.node == Node::Folder);
        if random.u8(..4) == 0 {
            self.take(path);
        } else if has_folder
            && !row.shipped().into_iter().chain(row.incoming.as_deref()).any(is_recorded)
        {
            self.take(path);
            let thing = Thing { node, is_linked: random.bool(), is_players: true };
            self.things.insert(path.into(), thing);
        }
    }

    /// As a record of 0.3.0 does, or one that was rebuilt from the manifest.
    fn forget_owners(&mut self) {
        for placed in self.rows.values_mut().filter_map(|row| row.placed.as_mut()) {
            placed.owner = Owner::Unknown;
        }
    }

    fn clear(&mut self, path: &str, old: &Fate, is_needed: bool) {
        let is_empty = !self.things.keys().any(|other| parent(other) == path);
        match old {
            Fate::Delete(Shipped::Folder) if !is_empty && !is_needed => {}
            Fate::Delete(shipped) if is_empty => {
                assert!(self.disk().found[path].is(shipped));
                assert_eq!(self.take(path), 0, "the player's {path} was deleted with no copy");
                self.deleted += 1;
            }
            _ => self.kept += self.take(path),
        }
    }

    /// Each placing takes two steps. A commit that has too few `steps` is killed.
    fn update(&mut self, wanted: &Manifest, mut steps: usize) -> bool {
        let Changes { actions, mut rows, .. } = Changes::plan(&self.rows, &self.disk(), wanted);
        self.rows = rows.clone();
        let mut is_killed = || {
            steps = steps.saturating_sub(1);
            steps == 0
        };
        for action in &actions {
            let path = action.path(wanted);
            if is_killed() {
                return false;
            }
            match action {
                Action::Remove { old, .. } => {
                    self.clear(path, old, false);
                    rows.remove(path);
                }
                Action::Place { entry, old } => {
                    self.clear(path, old, true);
                    if is_killed() {
                        return false;
                    }
                    let node = wanted.entries()[*entry].node.clone();
                    rows.insert(path.into(), Row::placed(Owner::Install, Shipped::of(&node, None)));
                    self.things
                        .insert(path.into(), Thing { node, is_linked: false, is_players: false });
                }
                Action::SetMode { entry } => {
                    let thing = self.things.get_mut(path).unwrap();
                    assert!(!thing.is_linked, "another name's mode would change");
                    thing.node = wanted.entries()[*entry].node.clone();
                }
            }
        }
        if is_killed() {
            return false;
        }
        self.rows = rows;
        true
    }

    fn assert_is(&self, wanted: &Manifest) {
        for Entry { path, node } in wanted.entries() {
            assert_eq!(self.things.get(path).map(|thing| &thing.node), Some(node), "{path}");
        }
        for (path, thing) in &self.things {
            let may_stay = thing.is_players || thing.node == Node::Folder;
            assert!(may_stay || wanted.get(path).is_some(), "{path} was left behind");
        }
        assert_eq!(Changes::plan(&self.rows, &self.disk(), wanted).actions, []);
    }
}

#[test]
fn no_action_removes_bytes_that_we_did_not_write_unless_it_keeps_a_copy() {
    let mut kept = 0;
    let mut deleted = 0;
    for seed in 0..500 {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let mut model = Model::default();
        for _ in 0..30 {
            match random.u8(..12) {
                0 => model.forget_owners(),
                1..6 => model.play(&mut random),
                _ => {
                    let wanted = any_release(&mut random);
                    let steps = if random.bool() { random.usize(1..10) } else { usize::MAX };
                    if model.update(&wanted, steps) {
                        model.assert_is(&wanted);
                    }
                }
            }
        }
        kept += model.kept;
        deleted += model.deleted;
    }
    assert!(kept > 1000 && deleted > 1000, "{kept} were kept and {deleted} deleted");
}

#[test]
fn only_what_an_update_wrote_and_nobody_changed_is_deleted() {
    let old = Shipped::of(&file("old"), Some(Stamp::default()));
    let cases = [
        (Owner::Install, "old", Some(file("new")), Fate::Delete(old.clone())),
        (Owner::Install, "old", None, Fate::Delete(old.clone())),
        (Owner::Install, "edited", Some(file("new")), Fate::Displace),
        (Owner::Install, "edited", None, Fate::Displace),
        (Owner::Player, "old", Some(file("new")), Fate::Displace),
        (Owner::Player, "old", None, Fate::Displace),
        (Owner::Unknown, "old", Some(file("new")), Fate::Displace),
        (Owner::Unknown, "old", None, Fate::Displace),
        (Owner::EarlierGame, "old", Some(file("new")), Fate::KeepDifference(old.clone())),
        (Owner::EarlierGame, "old", Some(Node::Folder), Fate::Displace),
        (Owner::EarlierGame, "old", None, Fate::Displace),
        (Owner::EarlierGame, "edited", Some(file("new")), Fate::Displace),
    ];
    for (owner, text, next, expected) in cases {
        let mut model = Model::default();
        model.rows.insert("a".into(), Row::placed(owner, old.clone()));
        let thing = Thing { node: file(text), is_linked: false, is_players: false };
        model.things.insert("a".into(), thing);
        let entries = next.into_iter().map(|node| Entry { path: "a".into(), node });
        let wanted = Manifest::new(entries.collect()).unwrap();
        let changes = Changes::plan(&model.rows, &model.disk(), &wanted);
        assert_eq!(Vec::from_iter(changes.fates(&wanted)), [("a", &expected)], "{owner:?}, {text}");
    }
}
