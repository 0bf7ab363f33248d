//! The catalogue keeps what it synced, proves what it holds, and notices damage.

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;
use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::{Act, Entry, Head};
use ridgeline_proof::testing::{TestKey, name};
use ridgeline_proof::{Binding, NameId, codec};

fn id(number: u64) -> NameId {
    name(&format!("/fern/{number}")).id()
}

fn entries(numbers: std::ops::Range<u64>) -> Vec<Bytes> {
    let model = TestKey::new("fern", 0).sign_file("/fern/model", b"bytes").file;
    let bind = |n| Entry::Bind(Binding { name: name(&format!("/fern/{n}")), ..(*model).clone() });
    numbers.map(|number| codec::encode(&bind(number)).into()).collect()
}

fn filled(folder: &Path, size: u64) -> Catalogue {
    let catalogue = Catalogue::open(folder).unwrap();
    catalogue.append(&entries(0..size)).unwrap();
    catalogue.sync().unwrap();
    catalogue
}

fn flip_middle_byte(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn every_entry_is_proved_against_every_later_head() {
    let folder = tempfile::tempdir().unwrap();
    let catalogue = Catalogue::open(folder.path()).unwrap();
    let mut heads = Vec::new();
    for entry in entries(0..40) {
        catalogue.append(&[entry]).unwrap();
        heads.push(catalogue.head());
    }
    for head in heads {
        assert_eq!(Head::of(&catalogue.frontier(head.size).unwrap()), head);
        for position in 0..head.size {
            let proof = catalogue.prove(position, head.size, true).unwrap();
            assert!(proof.check(&id(position), &head).is_ok());
            assert!(proof.check(&id(position + 1), &head).is_err());
        }
        assert!(catalogue.prove(head.size, head.size, true).is_err());
    }
}

#[test]
fn a_follower_copies_it_page_by_page_and_refuses_an_altered_page() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let source = filled(folders[0].path(), 20_000);
    let (copy, head) = (Catalogue::open(folders[1].path()).unwrap(), source.head());
    let mut pages = 0;
    while copy.size() < head.size {
        let frontier = copy.frontier(copy.size()).unwrap();
        let page = source.page(copy.size(), head.size).unwrap();
        let mut altered = page.clone();
        altered.entries.swap(0, 1);
        assert!(altered.check(&frontier, &head).is_err());
        assert!(copy.append_page(&altered, &head).unwrap().is_err());
        page.check(&frontier, &head).unwrap();
        assert_eq!(copy.append_page(&page, &head).unwrap().unwrap().len(), page.entries.len());
        pages += 1;
    }
    assert!(pages > 1);
    assert_eq!(copy.head(), head);
    assert!((0..20_000).all(|number| copy.may_contain(&id(number))));
    assert!((20_000..40_000).filter(|&number| copy.may_contain(&id(number))).count() < 3);
}

#[test]
fn the_latest_entry_for_a_name_holds_until_it_is_truncated_away() {
    let folder = tempfile::tempdir().unwrap();
    let retire = Entry::Retire(name("/fern/3"));
    let catalogue = filled(folder.path(), 5);
    catalogue.append(&[codec::encode(&retire).into()]).unwrap();
    catalogue.sync().unwrap();
    assert_eq!(catalogue.lookup(&id(3), true).unwrap(), None);

    let catalogue = Catalogue::open(folder.path()).unwrap();
    assert_eq!(catalogue.lookup(&id(3), true).unwrap(), None);
    catalogue.truncate(4).unwrap();
    for catalogue in [catalogue, Catalogue::open(folder.path()).unwrap()] {
        assert!(matches!(catalogue.lookup(&id(3), true).unwrap(), Some((3, Entry::Bind(_)))));
        assert_eq!(catalogue.lookup(&id(4), true).unwrap(), None);
    }
}

#[test]
fn a_proof_has_no_node_of_entries_that_were_truncated_away() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let catalogue = filled(folder.path(), 8);
    for first in [100, 200] {
        let proof = catalogue.prove(1, 8, false).unwrap();
        assert!(proof.check(&id(1), &catalogue.head()).is_ok());
        catalogue.truncate(4).unwrap();
        catalogue.append(&entries(first..first + 4)).unwrap();
    }
}

#[test]
fn a_crash_drops_only_what_was_not_synced() {
    let folder = tempfile::tempdir().unwrap();
    let catalogue = filled(folder.path(), 7);
    let synced = catalogue.head();
    catalogue.append(&entries(7..12)).unwrap();
    let whole = catalogue.head();

    let catalogue = Catalogue::open(folder.path()).unwrap();
    assert_eq!((catalogue.head(), catalogue.lookup(&id(8), true).unwrap()), (synced, None));
    catalogue.append(&entries(7..12)).unwrap();
    assert_eq!(catalogue.head(), whole);
}

#[test]
fn rot_is_an_error_and_never_a_missing_name() {
    for file in ["slots", "synced", "entries"] {
        let folder = tempfile::tempdir().unwrap();
        drop(filled(folder.path(), 9));
        flip_middle_byte(&folder.path().join(file));
        let read_all = Catalogue::open(folder.path()).and_then(|catalogue| {
            (0..9).try_for_each(|n| {
                catalogue.lookup(&id(n), true).map(|found| assert!(found.is_some()))
            })
        });
        assert_eq!(read_all.unwrap_err().kind(), ErrorKind::InvalidData, "{file}");
    }
}

/// 30,000 names, of which all but every tenth have been held, and then retired.
fn churned(folder: &Path) -> Catalogue {
    let catalogue = filled(folder, 30_000);
    let by = Act { key: None, unix_seconds: 0 };
    let gone = || (0..30_000).filter(|n| n % 10 != 0).map(|n| name(&format!("/fern/{n}")));
    let withdrawals = gone().map(|name| Entry::Hold { name, by }).chain(gone().map(Entry::Retire));
    catalogue.append(&Vec::from_iter(withdrawals.map(|it| codec::encode(&it).into()))).unwrap();
    catalogue.sync().unwrap();
    catalogue
}

#[track_caller]
fn assert_every_tenth_is_live(catalogue: &Catalogue) {
    let live = (0..30_000).filter(|&n| catalogue.lookup(&id(n), true).unwrap().is_some());
    assert!(live.eq((0..30_000).step_by(10)));
    let is_retired = |n| matches!(catalogue.latest(&id(n), true), Ok(Some((_, Entry::Retire(_)))));
    assert!((0..30_000).filter(|n| n % 10 != 0).all(is_retired));
}

#[test]
fn opening_reads_nothing_of_retired_names() {
    let folder = tempfile::tempdir().unwrap();
    let catalogue = churned(folder.path());
    let (size, late) = (catalogue.size(), entries(40_000..40_001));
    catalogue.append(&late).unwrap();
    catalogue.sync().unwrap();

    // Whatever opening read of the entries or of the earlier slots would be damage.
    let saved = ["entries", "slots"].map(|file| std::fs::read(folder.path().join(file)).unwrap());
    let mut slots = saved[1].clone();
    slots[..size as usize * 16].fill(0xff);
    std::fs::write(folder.path().join("slots"), slots).unwrap();
    std::fs::write(folder.path().join("entries"), vec![0; saved[0].len()]).unwrap();
    let catalogue = Catalogue::open(folder.path()).unwrap();
    std::fs::write(folder.path().join("entries"), &saved[0]).unwrap();
    std::fs::write(folder.path().join("slots"), &saved[1]).unwrap();
    assert_every_tenth_is_live(&catalogue);
    assert_eq!(catalogue.lookup(&id(40_000), true).unwrap().unwrap().0, size);
}

#[test]
fn a_checkpoint_that_is_damaged_or_too_late_is_not_used() {
    let folder = tempfile::tempdir().unwrap();
    drop(churned(folder.path()));
    flip_middle_byte(&folder.path().join("checkpoint"));
    let catalogue = Catalogue::open(folder.path()).unwrap();
    assert_every_tenth_is_live(&catalogue);
    catalogue.sync().unwrap();
    catalogue.truncate(30_000).unwrap();
    for catalogue in [catalogue, Catalogue::open(folder.path()).unwrap()] {
        assert!((0..30_000).all(|n| catalogue.lookup(&id(n), true).unwrap().is_some()));
    }
}

#[test]
fn rot_in_a_slot_that_a_checkpoint_had_covered_is_found_when_it_is_needed_again() {
    let folder = tempfile::tempdir().unwrap();
    drop(churned(folder.path()));
    let mut slots = std::fs::read(folder.path().join("slots")).unwrap();
    slots[8] ^= 1;
    std::fs::write(folder.path().join("slots"), slots).unwrap();
    let catalogue = Catalogue::open(folder.path()).unwrap();
    assert_eq!(catalogue.truncate(30_000).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn a_copy_that_has_packed_its_entries_repeats_the_withdrawals_of_one_that_has_not() {
    let retire = |n| codec::encode(&Entry::Retire(name(&format!("/fern/{n}")))).into();
    let mut all = entries(0..10_000);
    all.extend((0..10_000).map(retire));
    let folders = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
    let copies = folders.each_ref().map(|folder| Catalogue::open_archive(folder.path()).unwrap());
    for copy in &copies {
        copy.append(&all).unwrap();
        copy.sync().unwrap();
    }
    copies[1].pack(15_000).unwrap();
    for (issuer, other) in [(&copies[0], &copies[1]), (&copies[1], &copies[0])] {
        for from in [0, 9_000, 14_000, 19_999] {
            let issued = issuer.withdrawals(from, 20_000).unwrap();
            assert_eq!(other.withdrawals_of(issued.positions.clone(), 20_000).unwrap(), issued);
        }
    }
}
