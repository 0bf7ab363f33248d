use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use proptest::prelude::*;
use proptest::sample::Index;
use ridgeline_proof::testing::{content, label, name};
use ridgeline_proof::{Kind, codec, segment_count};
use ridgeline_upload::{Chunk, Layout, Need, Put, Ranges, Run, Sketch};

use super::*;

mod erasing;
mod migration;
mod odd_uploads;

/// A file that fits one tree.
#[derive(Clone)]
struct File {
    put: Put,
    bytes: Vec<u8>,
}

fn file(name_text: &str, bytes: Vec<u8>) -> File {
    let (length, digest) = (bytes.len() as u64, Hash::of(&bytes));
    let count = segment_count(length);
    let run = Run { name: name(name_text), kind: Kind::File, length, digest, first: 0, count };
    let layout = Layout::try_from(vec![run]).unwrap();
    let hashes = layout.hash_payloads(&bytes);
    let (root, mut sketch) = (layout.tree(&hashes).root(), Sketch::new(&layout, &hashes));
    if sketch.runs()[0].lacks_chunks() {
        let mut chunks = Vec::new();
        Chunk::cut(&bytes, true, &mut chunks);
        sketch.set_chunks(0, chunks);
    }
    File { put: Put { root, layout, sketch, sent: Need::whole(length as u32) }, bytes }
}

fn random(seed: u64, length: usize) -> File {
    file(&format!("/studio/{seed}"), content(seed, length))
}

impl File {
    fn edited(&self, name_text: &str, at: usize, inserted: &[u8]) -> Self {
        file(name_text, [&self.bytes[..at], inserted, &self.bytes[at..]].concat())
    }

    fn need(&self, store: &Store) -> Need {
        store.need(Borrower::Origin(&self.put.layout.publisher()), &self.put.sketch, &[]).unwrap()
    }

    fn assemble(&self, store: &Store, sent: Need) -> Result<Record, Flaw> {
        let mut incoming = Incoming::new(Put { sent: sent.clone(), ..self.put.clone() }).unwrap();
        sent.ranges.iter().for_each(|range| incoming.push(&self.bytes[span(range)]));
        store.assemble(incoming, Borrower::Origin(&self.put.layout.publisher())).unwrap()
    }

    /// Sends what the store lacks, and returns how much that was.
    fn upload(&self, store: &Store) -> u32 {
        let need = self.need(store);
        let record = self.assemble(store, need.clone()).unwrap();
        store.put(record, Arrival::Salvage).unwrap().wait().unwrap();
        need.ranges.bytes()
    }

    fn update(&self, store: &Store, change: fn(&mut Option<TreeRow>)) {
        let root = self.put.root;
        store.change(move |edit| edit.update(root, change)).unwrap();
        // Space is freed after the waiters hear, so another commit marks that it has been.
        store.change(|_| Ok(())).unwrap();
    }

    fn delete(&self, store: &Store) {
        self.update(store, |row| *row = None);
    }

    fn check(&self, store: &Store) -> Loaded {
        store.check(&self.put.root, |_| Ranges::whole(self.bytes.len() as u32)).unwrap()
    }

    #[track_caller]
    fn assert_served(&self, store: &Store) {
        let (root, leaves) = (&self.put.root, self.put.layout.leaves() as u32);
        assert_eq!(store.outline(root, true).unwrap().unwrap().tree.root(), *root);
        let (mut read, mut at) = (vec![0; self.bytes.len()], 0);
        for run in [0..leaves / 2, leaves / 2..leaves] {
            at += store.read_leaves(root, run, &mut read[at..], true).unwrap().unwrap();
        }
        assert!(read == self.bytes && matches!(self.check(store), Loaded::Good(_)));
    }
}

fn open(folder: &tempfile::TempDir) -> Store {
    Store::open(folder.path(), 0).unwrap()
}

fn first_pack(folder: &Path) -> PathBuf {
    folder.join("packs/00000000.pack")
}

fn disk_bytes(folder: &Path) -> u64 {
    let packs = fs::read_dir(folder.join("packs")).unwrap();
    packs.map(|pack| pack.unwrap().metadata().unwrap().blocks() * 512).sum()
}

fn overwrite(path: &Path, offset: u64) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"\xffrot", offset).unwrap();
}

#[test]
fn trees_of_any_size_are_served_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let files = [0, 1, 16_384, 100_000, 3 << 20].map(|length| random(length as u64, length));
    let store = open(&folder);
    files.iter().for_each(|file| _ = file.upload(&store));
    drop(store);
    let store = open(&folder);
    let unread = store.outline(&files[3].put.root, false).map(drop);
    assert_eq!(unread.unwrap_err().kind(), io::ErrorKind::WouldBlock);
    files.iter().for_each(|file| file.assert_served(&store));
    assert_eq!((store.salvage().unwrap(), store.summary().trees), (0, 5));
}

#[test]
fn rot_anywhere_in_a_record_is_found_and_a_new_copy_replaces_it() {
    // The magic, the lengths, the checksum, the root, the layout, a hash, the sketch and a payload.
    for offset in [0, 9, 17, 30, 60, 150, 350, 50_000] {
        let (folder, file) = (tempfile::tempdir().unwrap(), random(1, 100_000));
        let store = open(&folder);
        file.upload(&store);
        overwrite(&first_pack(folder.path()), offset);
        assert!(matches!(file.check(&store), Loaded::Damaged(1)), "at {offset}");
        assert_eq!(store.summary().trees, 0);
        file.upload(&store);
        file.assert_served(&store);
    }
}

#[test]
fn a_damaged_copy_keeps_its_bytes_through_a_restart_until_it_is_replaced() {
    let (folder, file) = (tempfile::tempdir().unwrap(), random(1, 100_000));
    let store = open(&folder);
    file.upload(&store);
    overwrite(&first_pack(folder.path()), 50_000);
    assert!(matches!(file.check(&store), Loaded::Damaged(1)));
    drop(store);

    let store = open(&folder);
    store.salvage().unwrap();
    assert!(disk_bytes(folder.path()) >= 100_000);
    file.upload(&store);
    file.assert_served(&store);
    file.delete(&store);
}

#[test]
fn salvage_finds_whole_trees_around_a_torn_one_when_the_index_is_gone() {
    let (folder, files) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|it| random(it, 100_000)));
    let store = open(&folder);
    files.iter().for_each(|file| _ = file.upload(&store));
    drop(store);
    overwrite(&first_pack(folder.path()), 150_000);
    fs::remove_file(folder.path().join("index.redb")).unwrap();
    let store = open(&folder);
    assert_eq!(store.salvage().unwrap(), 2);
    files[0].assert_served(&store);
    files[2].assert_served(&store);
}

#[test]
fn salvage_keeps_the_good_segments_of_a_rotten_tree_until_it_is_repaired() {
    let (folder, file) = (tempfile::tempdir().unwrap(), random(1, 100_000));
    file.upload(&open(&folder));
    overwrite(&first_pack(folder.path()), 90_000);
    fs::remove_file(folder.path().join("index.redb")).unwrap();
    let store = open(&folder);
    store.salvage().unwrap();
    assert_eq!(store.summary().trees, 0);
    let good = store.check_part(&file.put.root, &(0..50_000).into()).unwrap().expect("it is gone");
    assert!(good.payloads[..50_000] == file.bytes[..50_000]);
    file.upload(&store);
    file.assert_served(&store);
}

#[test]
fn only_the_repair_of_a_damaged_copy_may_use_the_reserve() {
    let (folder, [rotten, new]) =
        (tempfile::tempdir().unwrap(), [1, 2].map(|it| random(it, 100_000)));
    let mut store = open(&folder);
    rotten.upload(&store);
    overwrite(&first_pack(folder.path()), 90_000);
    assert!(matches!(rotten.check(&store), Loaded::Damaged(1)));
    store.reserve_bytes = u64::MAX;
    let repair = |file: &File| {
        let record = file.assemble(&store, Need::whole(100_000)).unwrap();
        store.put(record, Arrival::Repair)?.wait()
    };
    assert_eq!(repair(&new).unwrap_err().kind(), io::ErrorKind::StorageFull);
    repair(&rotten).unwrap();
    rotten.assert_served(&store);
}

#[test]
fn a_pack_that_is_cut_short_loses_only_the_trees_that_use_its_end() {
    let (folder, files) = (tempfile::tempdir().unwrap(), [1, 2].map(|it| random(it, 100_000)));
    let store = open(&folder);
    files.iter().for_each(|file| _ = file.upload(&store));
    drop(store);
    file("/studio/copy", files[1].bytes.clone()).upload(&open(&folder));
    let pack = fs::File::options().write(true).open(first_pack(folder.path())).unwrap();
    pack.set_len(150_000).unwrap();
    let store = open(&folder);
    assert_eq!(store.summary().trees, 1);
    files[0].assert_served(&store);
}

#[test]
fn a_second_copy_takes_no_space_and_the_last_deletion_removes_the_pack() {
    let (folder, file) = (tempfile::tempdir().unwrap(), random(1, 1 << 20));
    let store = open(&folder);
    for _ in 0..2 {
        let record = file.assemble(&store, file.put.sent.clone()).unwrap();
        store.put(record, Arrival::Salvage).unwrap().wait().unwrap();
    }
    file.update(&store, |_| {});
    assert!(disk_bytes(folder.path()) < 3 << 19);
    file.assert_served(&store);
    file.delete(&store);
    assert!(!first_pack(folder.path()).exists());
}

#[test]
fn a_tree_that_would_eat_the_reserve_is_refused() {
    let (folder, file) = (tempfile::tempdir().unwrap(), random(1, 10));
    let store = Store::open(folder.path(), u64::MAX).unwrap();
    let record = file.assemble(&store, file.need(&store)).unwrap();
    let refused = store.put(record, Arrival::Salvage).err().unwrap();
    assert_eq!((refused.kind(), store.summary().trees), (io::ErrorKind::StorageFull, 0));
}

#[test]
fn a_repair_that_ends_after_its_name_has_gone_leaves_nothing() {
    let (folder, file) = (tempfile::tempdir().unwrap(), random(1, 100_000));
    let store = open(&folder);
    let record = file.assemble(&store, file.need(&store)).unwrap();
    store.put(record, Arrival::Repair).unwrap().wait().unwrap();
    file.update(&store, |row| assert!(row.is_none()));
    assert_eq!(disk_bytes(folder.path()), 0);
}

#[test]
fn the_store_carries_on_after_a_failed_commit_and_keeps_none_of_it() {
    let (folder, files) = (tempfile::tempdir().unwrap(), [1, 2].map(|seed| random(seed, 1000)));
    let (store, first) = (open(&folder), files[0].put.root);
    files[0].upload(&store);
    let failed = store.change(move |edit| {
        edit.update(first, |row| *row = None)?;
        Err(redb::Error::Io(io::ErrorKind::StorageFull.into()))
    });
    assert_eq!(failed.unwrap_err().kind(), io::ErrorKind::StorageFull);
    files[1].upload(&store);
    files.iter().for_each(|file| file.assert_served(&store));
    let summary = store.summary();
    assert_eq!((summary.trees, summary.generation), (2, 0));
}

#[test]
fn an_index_that_breaks_while_it_is_open_is_rebuilt_from_the_packs() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 1 << 20));
    let (store, new) = (open(&folder), old.edited("/studio/new", 99, b"new"));
    [&old, &new].iter().for_each(|file| _ = file.upload(&store));
    old.delete(&store);
    assert!(store.change(|_| panic!("as redb does on a damaged page")).is_err());
    assert_eq!(store.summary().generation, 1);
    assert_eq!(store.salvage().unwrap(), 1);
    new.assert_served(&store);
    assert_eq!(file("/studio/copy", new.bytes).upload(&store), 0);
}

#[test]
fn a_row_with_any_bit_flipped_does_not_decode() {
    let (root, row) = (Hash::of(b""), TreeRow { names: 1, ..TreeRow::new(label("studio")) });
    let bytes = row.encode(&root);
    assert_eq!(
        (TreeRow::decode(&root, &bytes), TreeRow::decode(&Hash::ZERO, &bytes)),
        (Some(row), None)
    );
    for bit in 0..8 * bytes.len() {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(TreeRow::decode(&root, &flipped), None);
    }
}

#[test]
fn bytes_are_shared_within_a_publisher_and_never_between_two() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 4 << 20));
    let store = open(&folder);
    old.upload(&store);
    assert_eq!(file("/studio/copy", old.bytes.clone()).upload(&store), 0);
    assert!(old.edited("/studio/new", 99, b"new").upload(&store) < 100_000);

    let rival = file("/rival/copy", old.bytes.clone());
    let by_name = Need { ranges: Ranges::default(), sources: vec![old.put.root] };
    assert_eq!(rival.assemble(&store, by_name).err(), Some(Flaw::Gone));
    assert_eq!(rival.upload(&store), 4 << 20);
}

#[test]
fn bytes_that_go_between_the_offer_and_the_commit_are_missed_or_kept_but_never_half() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 1 << 20));
    let (store, new) = (open(&folder), old.edited("/studio/new", 99, b"new"));
    old.upload(&store);
    let need = new.need(&store);
    let record = new.assemble(&store, need.clone()).unwrap();
    old.delete(&store);
    assert_eq!(new.assemble(&store, need).err(), Some(Flaw::Gone));
    store.put(record, Arrival::Salvage).unwrap().wait().unwrap();
    new.assert_served(&store);
}

#[test]
fn a_false_sketch_makes_no_tree() {
    let (folder, old, mut new) =
        (tempfile::tempdir().unwrap(), random(1, 99_000), random(2, 99_000));
    let store = open(&folder);
    old.upload(&store);
    new.put.sketch = old.put.sketch.clone();
    let refused = new.assemble(&store, new.need(&store)).err();
    assert_eq!(refused, Some(Flaw::Suspect(vec![old.put.root])));
}

#[test]
fn stored_hashes_do_not_vouch_for_the_same_bytes_at_another_place_in_a_file() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 32 << 10));
    let (store, mut moved) = (open(&folder), old.clone());
    old.upload(&store);
    let run = Run { length: 64 << 10, first: 2, ..old.put.layout.runs()[0].clone() };
    moved.put.layout = vec![run].try_into().unwrap();
    moved.put.root = moved.put.layout.tree(&old.put.layout.hash_payloads(&old.bytes)).root();
    assert!(matches!(moved.assemble(&store, moved.need(&store)), Err(Flaw::Suspect(_))));
}

#[test]
fn rot_in_shared_bytes_marks_all_their_users_and_no_others() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 1 << 20));
    let (copy, tail) = (file("/studio/copy", old.bytes.clone()), old.bytes[500_000..].to_vec());
    let (store, tail) = (open(&folder), file("/studio/tail", tail));
    [&old, &copy, &tail].iter().for_each(|file| _ = file.upload(&store));
    overwrite(&first_pack(folder.path()), 100_000);
    assert!(matches!(copy.check(&store), Loaded::Damaged(2)));
    assert!(old.upload(&store) < 600_000);
    assert_eq!(copy.upload(&store), 0);
    [old, copy, tail].iter().for_each(|file| file.assert_served(&store));
}

#[test]
fn a_shared_byte_counts_once_and_for_its_most_important_user() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 1_000_000));
    let (store, half) = (open(&folder), file("/studio/half", old.bytes[..500_000].to_vec()));
    let about = |bytes: u64| (bytes + 50_000) / 100_000;
    let usage = || {
        let usage = store.summary().usage_of(&label("studio"));
        [Purpose::Live, Purpose::Unfinished, Purpose::Held].map(|it| about(usage.bytes(it)))
    };
    [&old, &half].iter().for_each(|file| _ = file.upload(&store));
    assert_eq!(usage(), [0, 10, 0]);
    old.update(&store, |row| row.as_mut().unwrap().holds = 1);
    assert_eq!(usage(), [0, 5, 5]);
    half.update(&store, |row| row.as_mut().unwrap().names = 1);
    assert_eq!(usage(), [5, 0, 5]);
    [old, half].iter().for_each(|file| file.delete(&store));
    assert_eq!(store.summary().usage_of(&label("studio")), Default::default());
}

#[test]
fn a_record_of_the_first_format_is_served_and_then_upgraded_in_place() {
    let (folder, old) = (tempfile::tempdir().unwrap(), random(1, 1 << 20));
    let Put { root, layout, .. } = old.put.clone();
    let header = codec::encode(&(root, &layout, layout.hash_payloads(&old.bytes)));
    let lengths = [header.len(), old.bytes.len()].map(|it| (it as u32).to_le_bytes());
    let mut record = [b"RLtree\x00\x01", lengths.as_flattened(), &header, &old.bytes].concat();
    record.resize(record.len().next_multiple_of(4096), 0);
    fs::create_dir(folder.path().join("packs")).unwrap();
    fs::write(first_pack(folder.path()), record).unwrap();
    let store = open(&folder);
    assert_eq!((store.salvage().unwrap(), store.summary().old.len()), (1, 1));
    old.assert_served(&store);

    let usage = store.summary().usage_of(&label("studio"));
    let mut uncut = old.clone();
    uncut.put.sketch = store.describe(&root).unwrap().unwrap().header.sketch;
    let record = uncut.assemble(&store, Need { ranges: Ranges::default(), sources: vec![root] });
    store.put(record.unwrap(), Arrival::Upgrade).unwrap().wait().unwrap();
    assert_eq!(store.summary().usage_of(&label("studio")), usage);
    assert!(old.edited("/studio/new", 99, b"new").upload(&store) < 100_000);
    old.assert_served(&store);
    assert!(store.summary().old.is_empty() && disk_bytes(folder.path()) < 1_200_000);
}

#[derive(Clone, Debug)]
enum Step {
    Edit { of: Index, at: Index, inserted: usize },
    Delete(Index),
    Restart { loses_index: bool },
}

fn step() -> impl Strategy<Value = Step> {
    let edit = (any::<Index>(), any::<Index>(), prop_oneof![Just(0), 1..40_000usize]);
    prop_oneof![
        3 => edit.prop_map(|(of, at, inserted)| Step::Edit { of, at, inserted }),
        2 => any::<Index>().prop_map(Step::Delete),
        1 => any::<bool>().prop_map(|loses_index| Step::Restart { loses_index }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn no_order_of_edits_deletions_and_restarts_harms_a_tree_or_leaves_a_byte(
        steps in prop::collection::vec(step(), 1..16),
    ) {
        let (folder, mut versions) = (tempfile::tempdir().unwrap(), vec![random(99, 300_000)]);
        let (mut store, mut live) = (open(&folder), Vec::new());
        for (number, step) in steps.into_iter().enumerate() {
            match step {
                Step::Edit { of, at, inserted } => {
                    let (old, new) = (of.get(&versions), content(number as u64, inserted));
                    let new = old.edited(&format!("/studio/v{number}"), at.index(300_000), &new);
                    new.upload(&store);
                    live.push(new.clone());
                    versions.push(new);
                }
                Step::Delete(_) if live.is_empty() => {}
                Step::Delete(which) => live.swap_remove(which.index(live.len())).delete(&store),
                Step::Restart { loses_index } => {
                    drop(store);
                    if loses_index {
                        fs::remove_file(folder.path().join("index.redb")).unwrap();
                    }
                    store = open(&folder);
                    store.salvage().unwrap();
                }
            }
            prop_assert_eq!(store.summary().trees, live.len() as i64);
            live.iter().for_each(|file| file.assert_served(&store));
        }
        live.iter().for_each(|file| file.delete(&store));
        prop_assert_eq!(fs::read_dir(folder.path().join("packs")).unwrap().count(), 0);
    }
}

/// `make.sh` there says what each archive holds.
fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/fixtures/origin")
}

fn unpack(archive: &Path) -> tempfile::TempDir {
    let (folder, mut tar) = (tempfile::tempdir().unwrap(), std::process::Command::new("tar"));
    assert!(tar.arg("-xzf").arg(archive).current_dir(&folder).status().unwrap().success());
    folder
}

#[test]
fn every_stored_fixture_opens_whole_with_its_index_and_without() {
    let files = fs::read_dir(fixtures()).unwrap().map(|file| file.unwrap().path());
    let archives: Vec<_> = files.filter(|path| path.extension().unwrap() == "gz").collect();
    assert!(!archives.is_empty());
    let numbers: String = (1..=40_000).map(|n| format!("{n}\n")).collect();
    let old = file("/studio/old", numbers.into());
    let files = [file("/studio/copy", old.bytes.clone()), old.edited("/studio/new", 0, b"0\n")];
    for (archive, has_index) in archives.iter().flat_map(|it| [(it, true), (it, false)]) {
        let folder = unpack(archive);
        if !has_index {
            fs::remove_file(folder.path().join("index.redb")).unwrap();
        }
        let store = open(&folder);
        assert_eq!(store.salvage().unwrap(), if has_index { 0 } else { 2 });
        files.iter().for_each(|file| file.assert_served(&store));
        assert_eq!(file("/studio/again", old.bytes.clone()).upload(&store), 0);
        let mut holds = 0;
        store.read(|index| index.holds(|_, _| holds += 1)).unwrap();
        assert_eq!(holds, u32::from(has_index));
    }
}

#[test]
fn a_stored_era_is_kept_and_the_pins_of_its_index_are_not_relied_on() {
    for (archive, has_era) in [("era-1", true), ("format-2", false)] {
        let folder = unpack(&fixtures().join(format!("{archive}.tar.gz")));
        let store = open(&folder);
        assert_eq!(store.read(Snapshot::era).unwrap().is_some(), has_era, "{archive}");
        assert!(store.summary().has_mark(Mark::PinsUnknown), "{archive}");
    }
}
