use ridgeline_proof::testing::TestKey;
use tempfile::TempDir;

use super::*;
use crate::store::{Pin, Placement, Store, Wants};

const FOUNDED: u64 = 1;
const RESTORED: u64 = era::FOUNDINGS.end;

/// An index with one tree of two files, `first` and `second`.
struct Story {
    store: Store,
    files: [Binding; 2],
    era: Era,
    catalogue: Frontier,
    _folder: TempDir,
}

impl Story {
    /// Tells it in words, and gives the tree's row.
    fn told(words: &str) -> TreeRow {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), 0).unwrap();
        let key = TestKey::new("studio", 0);
        let second = Binding::clone(&key.sign_file_at("/studio/second", b"second", 1).file);
        let first =
            Binding { name: "/studio/first".parse().unwrap(), first_leaf: 0, ..second.clone() };
        let root = second.trees[0].root;
        let row =
            TreeRow { stored: Some(Placement::sample()), ..TreeRow::new(first.name.publisher()) };
        store.change(move |edit| edit.update(root, |slot| *slot = Some(row))).unwrap();
        let era = Era { number: FOUNDED, began_at: 0 };
        let catalogue = Frontier::default();
        let mut story = Self { store, files: [first, second], era, catalogue, _folder: folder };
        story.enter(era, None);
        for word in ["compared"].into_iter().chain(words.split(' ')) {
            story.go_on(word);
        }
        story.store.rows(&[root]).unwrap().remove(0).unwrap()
    }

    /// A restore is followed by the number of entries from before it that are unread.
    fn go_on(&mut self, word: &str) {
        let (verb, number) = word.split_once(':').unwrap_or((word, "0"));
        let number: u8 = number.parse().unwrap();
        let upload = UploadId([number; 16]);
        let began_at = self.catalogue.size() + u64::from(number);
        let next = self.era.number.max(RESTORED) + 2;
        match verb {
            "upload" => {
                let roots = vec![self.files[0].trees[0].root];
                self.store.pin(roots, Pin { upload, key: None }, Wants::AllLeaves).unwrap();
            }
            "bind" | "end" => {
                let mut batch = Batch::default();
                let (file, place) =
                    (&self.files[usize::from(number)], NamePlace { binding: 0, hold: None });
                batch.count(
                    self.catalogue.size(),
                    file,
                    place,
                    if verb == "bind" { 1 } else { -1 },
                );
                self.read(batch);
            }
            "abort" => self.read(Batch { aborted: vec![upload], ..Batch::default() }),
            "restore" => self.enter(Era { number: next, began_at }, Some(self.era.number)),
            "two-restores" => self.enter(Era { number: next, began_at }, Some(next - 1)),
            "rewind" => {
                self.store.change(|edit| edit.rewind()).unwrap();
                self.catalogue = Frontier::default();
            }
            "compared" => {
                self.store.change(|edit| edit.set_mark(Mark::PinsUnknown, false)).unwrap()
            }
            _ => panic!("{word}"),
        }
    }

    fn enter(&mut self, era: Era, parent: Option<u64>) {
        self.era = era;
        self.store.change(move |edit| edit.enter_era(era, parent).map(drop)).unwrap();
    }

    fn read(&mut self, batch: Batch) {
        let (era, from) = (self.era, Head::of(&self.catalogue));
        self.catalogue.push(catalogue::leaf(b"an entry"), |_, _| {});
        let to = self.catalogue.clone();
        self.store.change(move |edit| batch.apply(edit, era, from, &to, Duration::ZERO)).unwrap();
    }
}

#[test]
fn a_file_that_ended_before_a_restore_is_erased_beside_a_live_neighbour() {
    for story in [
        "upload bind:0 bind:1 restore:2 end:1 abort",
        "upload bind:0 bind:1 end:1 restore:1 abort",
        "upload bind:0 bind:1 end:1 abort restore",
        "upload restore:4 bind:0 bind:1 end:1 abort",
        // Repair brought it, so no receipt rests on it.
        "bind:0 bind:1 restore:1 end:1",
        "upload bind:0 bind:1 two-restores:2 end:1 abort",
        "restore upload bind:0 bind:1 restore:2 end:1 abort",
        "upload bind:0 bind:1 restore end:1",
    ] {
        let row = Story::told(story);
        assert_eq!((&row.leaves.live, row.to_erase()), (&(0..1).into(), (1..2).into()), "{story}");
    }
}

#[test]
fn a_file_that_a_lost_commit_may_have_bound_again_is_kept() {
    for story in [
        "upload bind:0 bind:1 upload:1 restore:2 end:1 abort",
        "upload bind:0 bind:1 end:1 abort upload:1 restore",
        // The one upload that it knows may be the second.
        "upload restore:3 bind:0 bind:1 end:1",
        // An abort in the new era says nothing of the last.
        "upload bind:0 bind:1 restore:1 end:1 abort",
        "upload bind:0 bind:1 end:1 abort upload:1 two-restores:1 abort:1",
        // It has read the lost commit, or lost its index.
        "upload bind:0 bind:1 end:1 abort upload:1 bind:1 rewind restore:4 bind:0 bind:1 end:1 abort",
        // What it has read in one restored era may be no part of another.
        "restore bind:0 bind:1 two-restores:1 end:1",
        "upload bind:0 bind:1 restore:3 end:1 restore:1 abort",
    ] {
        let row = Story::told(story);
        assert!(row.to_erase().is_empty() && row.leaves.doubted == (1..2).into(), "{story}");
    }
}

#[test]
fn a_tree_with_no_name_goes_by_the_same_rule() {
    for (story, is_spared) in [
        ("upload restore", true),
        ("upload abort restore", false),
        ("upload two-restores:1 abort", true),
        ("upload restore:5 bind:0 bind:1 end:0 end:1 abort", false),
        ("upload bind:0 bind:1 upload:1 end:0 end:1 abort restore", true),
        ("upload bind:0 bind:1 upload:1 restore:3 end:0 end:1 abort", true),
    ] {
        let row = Story::told(story);
        assert!(row.spared == is_spared && !(is_spared && row.dropped), "{story}");
    }
}

#[test]
fn a_purge_after_a_restore_spares_the_neighbours_whose_commit_was_lost() {
    assert!(Story::told("upload bind:1 end:1").dropped);
    // An origin that had read the lost commit indexes the binding again. One that had not does not.
    for story in ["upload rewind restore:1 bind:1 end:1", "upload bind:1 restore end:1"] {
        let row = Story::told(story);
        assert!(row.spared && !row.dropped, "{story}");
        assert_eq!(row.to_erase(), (1..2).into());
    }
}
