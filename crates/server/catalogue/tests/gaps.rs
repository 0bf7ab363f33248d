//! A copy with gaps answers and proves as the whole catalogue does, whatever its source sends.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use ridgeline_catalogue::{Catalogue, Fate, Scan};
use ridgeline_proof::catalogue::compaction::{Compaction, Gap, SignedCompaction, SparsePage};
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::testing::{TestKey, content, member, name, operator, secret};
use ridgeline_proof::{Binding, Name, Role, codec};

const NAMES: usize = 3000;

/// Where the rules of the catalogue's registry were raised.
const FREES_KEPT_FROM: u64 = 2000;

fn nth(number: usize) -> Name {
    name(&format!("/fern/{number}"))
}

/// Entries about names at random, so that there are more gaps than fit a page.
fn churn(seed: u64, count: usize) -> Vec<Bytes> {
    let model = TestKey::new("fern", 0).sign_file("/fern/model", b"bytes").file;
    let entry = |&[low, high, kind]: &[u8; 3]| {
        let name = nth(usize::from(u16::from_le_bytes([low, high])) % NAMES);
        match kind % 4 {
            0 if kind < 16 => Entry::Free(name),
            0 => Entry::Retire(name),
            1 => Entry::Hold { name, by: Act { key: None, unix_seconds: 0 } },
            _ => Entry::Bind(Binding { name, ..(*model).clone() }),
        }
    };
    content(seed, 3 * count)
        .as_chunks()
        .0
        .iter()
        .map(|it| codec::encode(&entry(it)).into())
        .collect()
}

type Found = Option<(u64, Vec<Gap>)>;

/// Begins a scan, and gives the function that takes its next step.
fn begin<'a>(whole: &'a Catalogue, earlier: &[Gap]) -> impl FnMut() -> Found + use<'a> {
    let mut at_start = HashMap::<Name, Fate>::new();
    let mut bindings = HashMap::new();
    for latest in 0..whole.size() {
        let entry = whole.entry(latest).unwrap();
        let (name, mut held_binding) = (entry.name().unwrap().clone(), None);
        match entry {
            Entry::Bind(_) => _ = bindings.insert(name.clone(), latest),
            Entry::Hold { .. } => held_binding = bindings.get(&name).copied(),
            _ => _ = bindings.remove(&name),
        }
        at_start.insert(name, Fate { latest, held_binding });
    }
    let mut scan = Scan::new(whole, earlier).keeping_frees_from(Some(FREES_KEPT_FROM));
    move || scan.step(whole, |name, _| Ok(at_start[name])).unwrap()
}

/// Entries keep coming while it scans.
fn finish(mut step: impl FnMut() -> Found, whole: &Catalogue) -> Compaction {
    let (size, gaps) = loop {
        whole.append(&churn(whole.size(), 3)).unwrap();
        if let Some(found) = step() {
            break found;
        }
    };
    let replica = member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into());
    let signer = (&secret("registry-0"), operator().sign(&replica));
    SignedCompaction::sign(signer, 0, size, gaps).check(&operator().public()).unwrap()
}

fn fill(copy: &Catalogue, source: &Catalogue) {
    let head = source.head();
    while copy.size() < head.size {
        let (positions, gaps) = copy.next_page(head.size);
        // True hashes in place of an entry that is wanted.
        if let Some(wider) =
            gaps.first().map(|gap| positions.start..gap.end).filter(|it| *it != gaps[0])
        {
            let lie = [&[wider], &gaps[1..]].concat();
            let SparsePage { page, subtrees } =
                source.sparse_page(positions.clone(), &lie, head.size).unwrap();
            assert!(copy.append_sparse(&page, &subtrees, &head).unwrap().is_err());
        }
        let SparsePage { page, subtrees } =
            source.sparse_page(positions, &gaps, head.size).unwrap();
        copy.append_sparse(&page, &subtrees, &head).unwrap().unwrap();
    }
}

fn assert_alike(copy: &Catalogue, whole: &Catalogue) {
    let head = whole.head();
    assert_eq!(copy.head(), head);
    for id in (0..NAMES).map(|number| nth(number).id()) {
        let ours = copy.latest(&id, true).unwrap();
        match whole.latest(&id, true).unwrap() {
            Some((position, entry @ (Entry::Bind(_) | Entry::Hold { .. }))) => {
                assert_eq!(ours, Some((position, entry)));
                copy.prove(position, head.size, true).unwrap().check_any(&id, &head).unwrap();
            }
            // An older withdrawal would let a liar's later binding beat it.
            latest => assert!(ours.is_none() || ours == latest, "{ours:?} for {latest:?}"),
        }
    }
    assert!(!copy.is_damaged());
}

#[test]
fn a_copy_stays_right_through_compactions_appends_and_restarts() {
    let scratch = tempfile::tempdir().unwrap();
    let open = |name| Catalogue::open(&scratch.path().join(name)).unwrap();
    let (whole, mut copy, mut gaps) = (open("whole"), open("copy"), Vec::new());
    for round in 0..4 {
        whole.append(&churn(round, 9000)).unwrap();
        let compaction = finish(begin(&whole, &gaps), &whole);
        gaps = compaction.gaps().to_vec();
        assert!(gaps.len() > 256, "{}", gaps.len());

        fill(&copy, &whole);
        let successor = copy.successor(Some(&compaction)).unwrap();
        fill(&successor, &copy);
        copy = copy.give_way(successor).unwrap();
        assert_alike(&copy, &whole);
        assert_eq!(copy.kept(copy.size()), copy.size() - compaction.dropped());
        assert!(copy.entry(gaps[0].start).is_err() && copy.page(0, copy.size()).is_err());

        // A crash, with a successor half made and entries that were not synced.
        whole.append(&churn(round + 100, 500)).unwrap();
        fill(&copy, &whole);
        drop(copy.successor(None).unwrap());
        copy = open("copy");
        fill(&copy, &whole);
        assert_alike(&copy, &whole);
    }
    assert!(copy.kept(copy.size()) < copy.size() / 2);
    assert_eq!(std::fs::read_dir(scratch.path()).unwrap().count(), 2);
}

/// The positions of the freeings that are in a gap after two scans.
fn dropped_frees() -> Vec<u64> {
    let scratch = tempfile::tempdir().unwrap();
    let whole = Catalogue::open(scratch.path()).unwrap();
    whole.append(&churn(0, 5000)).unwrap();
    let first = finish(begin(&whole, &[]), &whole);
    whole.append(&churn(1, 5000)).unwrap();
    let dropped = finish(begin(&whole, first.gaps()), &whole).gaps().to_vec().into_iter().flatten();
    dropped.filter(|&at| matches!(whole.entry(at).unwrap(), Entry::Free(_))).collect()
}

#[test]
fn only_a_freeing_under_earlier_rules_is_dropped() {
    assert!(dropped_frees().iter().max().unwrap() < &FREES_KEPT_FROM);
}

#[test]
#[should_panic(expected = "known issue: a freeing under earlier rules is dropped")]
fn a_name_that_was_freed_before_an_upgrade_is_known_to_have_been() {
    assert!(dropped_frees().is_empty(), "known issue: a freeing under earlier rules is dropped");
}

#[test]
fn a_parent_can_fill_a_child_by_the_later_of_two_scans_that_overlapped() {
    let scratch = tempfile::tempdir().unwrap();
    let open = |name| Catalogue::open(&scratch.path().join(name)).unwrap();
    let whole = open("whole");
    whole.append(&churn(0, 9000)).unwrap();
    let mut slow = begin(&whole, &[]);
    assert!(slow().is_none());
    whole.append(&churn(1, 500)).unwrap();
    let quick = finish(begin(&whole, &[]), &whole);
    let mut both = [finish(slow, &whole), quick];
    both.sort_by_key(Compaction::size);

    let parent = open("parent").successor(Some(&both[0])).unwrap();
    fill(&parent, &whole);
    let child = open("child").successor(Some(&both[1])).unwrap();
    fill(&child, &parent);
    assert_alike(&child, &whole);
}

#[test]
fn an_archive_reads_and_proves_as_the_plain_catalogue_does_in_a_fraction_of_the_room() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, open) = (scratch.path().join("archive"), Catalogue::open_archive);
    let (plain, mut archive) =
        (Catalogue::open(&scratch.path().join("plain")).unwrap(), open(&folder).unwrap());
    for round in 0..4 {
        plain.append(&churn(round, 5001)).unwrap();
        fill(&archive, &plain);
        archive.sync().unwrap();
        archive.pack(archive.size() - round * 100).unwrap();
        // A crash, after entries that a restart takes back.
        archive.append(&churn(round + 100, 70)).unwrap();
        archive.sync().unwrap();
        archive = open(&folder).unwrap();
        archive.truncate(plain.size()).unwrap();
        assert_eq!(archive.head(), plain.head());
    }
    for position in (0..plain.size()).step_by(37) {
        let size = (position * 3 + 1).min(plain.size());
        let proof = |of: &Catalogue| codec::encode(&of.prove(position, size, true).unwrap());
        assert_eq!(proof(&archive), proof(&plain));
    }
    let compaction = finish(begin(&plain, &[]), &plain);
    fill(&archive, &plain);
    let copy = Catalogue::open(&scratch.path().join("copy")).unwrap();
    let copy = copy.successor(Some(&compaction)).unwrap();
    fill(&copy, &archive);
    assert_alike(&copy, &plain);
    let room = |name| -> u64 {
        let files = fs::read_dir(scratch.path().join(name)).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().blocks()).sum()
    };
    assert!(room("archive") * 5 < room("plain"), "{} {}", room("archive"), room("plain"));

    let mut packs = fs::read(folder.join("packs")).unwrap();
    packs[100] ^= 1;
    fs::write(folder.join("packs"), packs).unwrap();
    archive = open(&folder).unwrap();
    assert!(archive.entry(0).is_err() && archive.is_damaged());
    archive.truncate(0).unwrap();
    fill(&archive, &plain);
    assert_eq!(archive.entry(0).unwrap(), plain.entry(0).unwrap());
}
