//! A copy with gaps answers and proves as the whole catalogue does, whatever its source sends.

use std::collections::HashMap;

use bytes::Bytes;
use ridgeline_catalogue::{Catalogue, Scan};
use ridgeline_proof::catalogue::compaction::{Compaction, Gap, SignedCompaction, SparsePage};
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::testing::{TestKey, content, member, name, operator, secret};
use ridgeline_proof::{Binding, Name, Role, codec};

const NAMES: usize = 3000;

fn nth(number: usize) -> Name {
    name(&format!("/fern/{number}"))
}

/// Entries about names at random, so that there are more gaps than fit a page.
fn churn(seed: u64, count: usize) -> Vec<Bytes> {
    let model = TestKey::new("fern", 0).sign_file("/fern/model", b"bytes").file;
    let entry = |&[low, high, kind]: &[u8; 3]| {
        let name = nth(usize::from(u16::from_le_bytes([low, high])) % NAMES);
        match kind % 4 {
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
    let last = |name: Name| Some((name.clone(), whole.latest(&name.id(), true).unwrap()?.0));
    let at_start: HashMap<_, _> = (0..NAMES).map(nth).filter_map(last).collect();
    let mut scan = Scan::new(whole, earlier);
    move || scan.step(whole, |name, _| Ok(at_start.get(name).copied())).unwrap()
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
