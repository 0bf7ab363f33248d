//! An origin's store, fed from a real state.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::PathBuf;

use openraft::EntryPayload;
use ridgeline_proof::catalogue::Cosignature;
use ridgeline_proof::testing::{operator, replica, seating, secret};
use ridgeline_proof::{Hash, UploadId, random_bytes};
use ridgeline_registry_client::ChangeId;
use tempfile::TempDir;

use super::message::Offer;
use super::store::Store;
use super::tail::Batch;
use super::{Digest, Milestone, Statement};
use crate::raft::founding::first_ledger;
use crate::raft::{LogEntry, LogId};
use crate::recovery::{Fetched, replay};
use crate::state::{Action, Encoded, ImageWriter, Ledger, Proposal, State, Step, frame};

struct Scene {
    folder: TempDir,
    state: State,
    store: Store,
}

impl Scene {
    /// The store has a first checkpoint.
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let state = State::open(&folder.path().join("replica"), operator().public()).unwrap();
        // Without signed changes, so that a bare abort grows the catalogue.
        let mut seats = ridgeline_proof::Seating::clone(&seating(0, 1, &[0, 1, 2]));
        seats.signed_changes = false;
        let seats = ridgeline_proof::SignedSeating::sign(&operator(), seats);
        let ledger = first_ledger(&replica(0), &[0, 1, 2].map(replica), Some(seats));
        state.replace(ledger.unwrap()).unwrap();
        let store = Store::open(folder.path().join("copy"), operator().public()).unwrap();
        let scene = Self { folder, state, store };
        let (offer, image) = scene.checkpoint();
        scene.store.take_checkpoint(&offer, image).unwrap();
        scene
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn reopen(&mut self) {
        self.store = Store::open(self.path("copy"), operator().public()).unwrap();
    }

    fn end(&self) -> Option<u64> {
        self.store.end().map(|end| end.sequence())
    }

    fn sign(&self, digest: Digest, seats: &[usize]) -> Milestone {
        let ledger = self.state.ledger();
        let seating = ledger.seats().in_force.clone().unwrap();
        let statement = Statement::of(&seating, &ledger.bulletin(Hash::ZERO), digest);
        let by = |seat: &usize| Cosignature::sign(&secret(replica(*seat).id.as_str()), &statement);
        Milestone::new(seating, statement, seats.iter().map(by).collect())
    }

    /// Applies so many entries, each of which adds one to the catalogue.
    fn grow(&self, count: usize) -> Batch {
        let apply = |_| {
            let last = self.state.ledger().applied.clone().unwrap();
            let action = Action::Dated(0, Step::Abort(None, vec![UploadId(random_bytes())]));
            let id = ChangeId(random_bytes());
            let change = Encoded::new(&Proposal { id, key: None, action, lengths_max: None });
            let log_id = LogId::new(last.leader_id, last.index + 1);
            let entry = LogEntry { log_id, payload: EntryPayload::Normal(change) };
            self.state.apply(entry.clone()).unwrap().unwrap();
            entry
        };
        let entries = (0..count).map(apply).collect();
        Batch {
            entries,
            milestone: self.sign(Digest::Log(self.state.ledger().log_hash()), &[0, 2]),
        }
    }

    /// Of the present state, with what the store lacks.
    fn checkpoint(&self) -> (Offer, File) {
        let ledger = self.state.ledger();
        let base = self.store.base();
        let milestone = self.sign(Digest::State(ledger.fingerprint()), &[1, 2]);
        let mut writer = ImageWriter::new(ledger, base.map_or(0, |[catalogue, _]| catalogue.size));
        let image = file_of(std::iter::from_fn(|| self.state.image_piece(&mut writer).unwrap()));
        (Offer { milestone, is_whole: base.is_none() }, image)
    }

    /// The copy as a recovery gets it.
    fn fetched(&self) -> Fetched {
        let reading = self.store.read().unwrap();
        let mut writer = ImageWriter::new(reading.ledger.clone(), 0);
        let image = file_of(std::iter::from_fn(|| writer.next(&reading.logs).unwrap()));
        Fetched { checkpoint: reading.checkpoint, image, tail: reading.tail.to_vec() }
    }

    /// The fingerprint of what a recovery makes of a copy that is said to reach `claimed`.
    fn replay(&self, copy: Fetched, claimed: &Milestone) -> io::Result<Hash> {
        let replayed =
            replay(copy, claimed.position(), &self.path("replayed"), &operator().public());
        Ok(replayed?.ledger().fingerprint())
    }

    /// A replay of the copy must lead to the state, in all that a replica stores.
    fn assert_replays(&self) {
        let replayed = self.replay(self.fetched(), &self.store.end().unwrap());
        assert_eq!(replayed.unwrap(), self.state.ledger().fingerprint());
    }
}

fn file_of(pieces: impl Iterator<Item = Vec<u8>>) -> File {
    let mut file = tempfile::tempfile().unwrap();
    pieces.for_each(|piece| file.write_all(&piece).unwrap());
    file.rewind().unwrap();
    file
}

#[test]
fn a_copy_replays_to_the_state_after_any_order_of_entries_checkpoints_and_restarts() {
    for seed in 0..8 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut scene = Scene::new();
        // A checkpoint that is still on its way, while entries pass it.
        let mut under_way = None;
        for _ in 0..24 {
            match (random.u8(..5), under_way.take()) {
                (0, None) => under_way = Some(scene.checkpoint()),
                (0 | 1, Some((offer, image))) => {
                    scene.store.take_checkpoint(&offer, image).unwrap()
                }
                (2, _) => scene.reopen(),
                (_, waiting) => {
                    scene.store.append(scene.grow(random.usize(1..4))).unwrap();
                    under_way = waiting;
                }
            }
            assert_eq!(scene.end(), Some(scene.state.ledger().sequence()), "seed {seed}");
        }
        assert!(scene.state.ledger().catalogue.size > 0);
        scene.assert_replays();
    }
}

#[test]
fn one_replica_can_add_nothing_to_a_copy() {
    let scene = Scene::new();
    let Batch { entries, milestone } = scene.grow(3);
    let by_one = |seats| scene.sign(milestone.digest(), seats);
    let mut reordered = entries.clone();
    reordered.swap(0, 1);
    for (entries, milestone) in [
        (entries.clone(), by_one(&[0])),
        (entries.clone(), by_one(&[0, 0])),
        (entries.clone(), by_one(&[0, 3])),
        (entries[1..].to_vec(), milestone.clone()),
        (reordered, milestone.clone()),
    ] {
        scene.store.append(Batch { entries, milestone }).unwrap_err();
        assert_eq!(scene.end(), Some(0));
    }
    scene.store.append(Batch { entries, milestone }).unwrap();
    scene.assert_replays();
}

#[test]
fn nor_can_it_take_anything_from_one() {
    let scene = Scene::new();
    let (first, first_image) = scene.checkpoint();
    scene.store.append(scene.grow(2)).unwrap();
    let (offer, image) = scene.checkpoint();
    scene.store.take_checkpoint(&offer, image).unwrap();
    scene.store.append(scene.grow(2)).unwrap();

    let whole = Offer { is_whole: true, ..first };
    scene.store.vet(&whole).unwrap_err();
    scene.store.take_checkpoint(&whole, first_image.try_clone().unwrap()).unwrap_err();
    for is_whole in [false, true] {
        let (offer, cut_short) = scene.checkpoint();
        let offer = Offer { is_whole, ..offer };
        (&first_image).rewind().unwrap();
        scene.store.take_checkpoint(&offer, first_image.try_clone().unwrap()).unwrap_err();
        cut_short.set_len(cut_short.metadata().unwrap().len() - 1).unwrap();
        scene.store.take_checkpoint(&offer, cut_short).unwrap_err();
        scene.assert_replays();
    }
}

/// Each is well formed, with right checksums, and the thief also has one replica's key.
#[test]
fn a_stolen_origin_gets_no_false_copy_replayed() {
    let scene = Scene::new();
    let start = scene.fetched();
    let Batch { entries, milestone } = scene.grow(3);
    let with_tail = |entries: &[LogEntry], milestone: &Milestone| Fetched {
        checkpoint: start.checkpoint.clone(),
        image: scene.fetched().image,
        tail: frame(&Batch { entries: entries.to_vec(), milestone: milestone.clone() }),
    };
    let truth = scene.state.ledger().fingerprint();
    assert_eq!(scene.replay(with_tail(&entries, &milestone), &milestone).unwrap(), truth);

    let swapped = LogEntry { payload: EntryPayload::Blank, ..entries[1].clone() };
    let altered = [entries[0].clone(), swapped, entries[2].clone()];
    let (whole, image) = scene.checkpoint();
    let mut richer = Ledger::clone(&scene.state.ledger());
    richer.set_member(replica(7)).unwrap();
    let false_image = || {
        let mut writer = ImageWriter::new(richer.clone().into(), 0);
        file_of(std::iter::from_fn(|| scene.state.image_piece(&mut writer).unwrap()))
    };
    let by_thief = scene.sign(Digest::State(richer.fingerprint()), &[0, 0, 3]);
    let mut copies = vec![
        ("an altered entry", with_tail(&altered, &milestone)),
        ("a dropped entry", with_tail(&[&entries[..1], &entries[2..]].concat(), &milestone)),
        ("a hidden end", with_tail(&entries[..2], &milestone)),
        ("no tail", Fetched { tail: Vec::new(), ..with_tail(&entries, &milestone) }),
        (
            "another state",
            Fetched { checkpoint: whole.milestone, image: false_image(), tail: Vec::new() },
        ),
        ("its own state", Fetched { checkpoint: by_thief, image: false_image(), tail: Vec::new() }),
        ("a later image", Fetched { image, ..with_tail(&entries, &milestone) }),
    ];
    let added = [entries.clone(), scene.grow(1).entries].concat();
    let by_thief = scene.sign(Digest::Log(scene.state.ledger().log_hash()), &[0, 0, 3]);
    copies.push(("an added entry", with_tail(&added, &by_thief)));
    copies.push(("an added entry under the last signatures", with_tail(&added, &milestone)));
    for (fault, copy) in copies {
        assert!(scene.replay(copy, &milestone).is_err(), "{fault}");
    }
}

#[test]
fn a_torn_write_loses_only_itself_and_other_damage_the_whole_copy() {
    let mut scene = Scene::new();
    scene.store.append(scene.grow(1)).unwrap();
    let synced = fs::read(scene.path("copy/tail")).unwrap();
    let note = fs::read(scene.path("copy/synced")).unwrap();
    let last = scene.grow(1);
    let again = || Batch { entries: last.entries.clone(), milestone: last.milestone.clone() };
    scene.store.append(again()).unwrap();
    let whole = fs::read(scene.path("copy/tail")).unwrap();

    let zeroed = [&synced[..], &vec![0; whole.len() - synced.len()]].concat();
    for torn in [&whole[..synced.len() + 5], &whole[..whole.len() - 1], &zeroed] {
        fs::write(scene.path("copy/tail"), torn).unwrap();
        fs::write(scene.path("copy/synced"), &note).unwrap();
        scene.reopen();
        assert_eq!(scene.end(), Some(1));
        scene.store.append(again()).unwrap();
        scene.reopen();
        scene.assert_replays();
    }

    // In a length, a checksum, a body, the last frame, and by a lost end.
    let flipped = [0, 20, synced.len() / 2, whole.len() - 1].map(|at| {
        let mut rotten = whole.clone();
        rotten[at] ^= 1;
        rotten
    });
    for rotten in flipped.into_iter().chain([zeroed, synced]) {
        fs::write(scene.path("copy/tail"), rotten).unwrap();
        scene.reopen();
        assert_eq!(scene.end(), None);
    }
    let (offer, image) = scene.checkpoint();
    scene.store.take_checkpoint(&offer, image).unwrap();
    scene.assert_replays();
}

#[test]
fn a_crash_between_two_folders_leaves_the_old_copy() {
    let mut scene = Scene::new();
    scene.store.append(scene.grow(2)).unwrap();
    fs::rename(scene.path("copy"), scene.path("copy.old")).unwrap();
    scene.reopen();
    scene.assert_replays();
}
