//! No hash leaves the catalogue unchecked, and only damage counts as damage.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::codec;
use ridgeline_proof::testing::name;

type Open = fn(&Path) -> io::Result<Catalogue>;

fn fill(catalogue: &Catalogue, size: u64) {
    let entry = |number| codec::encode(&Entry::Retire(name(&format!("/fern/{number}")))).into();
    catalogue.append(&Vec::<Bytes>::from_iter((0..size).map(entry))).unwrap();
    catalogue.sync().unwrap();
}

/// All that a catalogue says which holds hashes, at its own size and at an earlier one.
fn answers(catalogue: &Catalogue) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let sizes = [catalogue.size(), catalogue.size() * 2 / 3].into_iter();
    let step = catalogue.size().div_ceil(50) as usize;
    let places = sizes.flat_map(move |size| (2..size).step_by(step).map(move |at| (at, size)));
    places.flat_map(|(at, size)| {
        let gap = Vec::from_iter(std::iter::once(1..at));
        [
            catalogue.prove(at, size, true).map(|it| codec::encode(&it)),
            catalogue.sparse_page(0..at + 1, &gap, size).map(|it| codec::encode(&it)),
            catalogue.frontier(at).map(|it| codec::encode(&it)),
        ]
    })
}

/// Flips a bit of each hash in `file` in turn, and then of them all. No answer may be false. Gives
/// how many single flips counted as damage.
fn rot_each_hash(folder: &Path, open: Open, file: &str) -> usize {
    let truths = Vec::from_iter(answers(&open(folder).unwrap()).map(Result::unwrap));
    let file = File::options().read(true).write(true).open(folder.join(file)).unwrap();
    let is_damage = |hashes: Range<u64>| {
        let flip = |hash| {
            let mut byte = [0];
            file.read_exact_at(&mut byte, 32 * hash).unwrap();
            file.write_all_at(&[byte[0] ^ 1], 32 * hash).unwrap();
        };
        let catalogue = open(folder).unwrap();
        hashes.clone().for_each(flip);
        for (answer, truth) in answers(&catalogue).zip(&truths) {
            match answer {
                Ok(answer) => assert!(answer == *truth, "hashes {hashes:?} rot unnoticed"),
                Err(_) => assert!(catalogue.is_damaged()),
            }
        }
        hashes.for_each(flip);
        catalogue.is_damaged()
    };
    let all = 0..file.metadata().unwrap().len() / 32;
    let damaging = all.clone().filter(|&hash| is_damage(hash..hash + 1)).count();
    assert!(is_damage(all));
    damaging
}

#[test]
fn a_rotten_inner_node_is_worked_out_again_and_a_rotten_leaf_is_damage() {
    let folder = tempfile::tempdir().unwrap();
    fill(&Catalogue::open(folder.path()).unwrap(), 45);
    assert_eq!(rot_each_hash(folder.path(), Catalogue::open, "nodes"), 45);
}

#[test]
fn a_rotten_node_of_an_archives_packs_is_worked_out_again() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Catalogue::open_archive(folder.path()).unwrap();
    fill(&archive, 1100);
    archive.pack(1100).unwrap();
    assert_eq!(rot_each_hash(folder.path(), Catalogue::open_archive, "pack-nodes"), 0);
}

#[test]
fn a_read_that_the_disk_fails_is_damage() {
    let folder = tempfile::tempdir().unwrap();
    fill(&Catalogue::open(folder.path()).unwrap(), 2);
    // Nothing is mapped at the lowest addresses, so reading there gives EIO, as bad sectors do.
    std::fs::remove_file(folder.path().join("nodes")).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", folder.path().join("nodes")).unwrap();
    let error = Catalogue::open(folder.path()).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::InvalidData);
    assert!(error.to_string().contains("os error 5"), "{error}");
}

#[test]
fn a_bad_request_is_no_damage() {
    let folder = tempfile::tempdir().unwrap();
    let catalogue = Catalogue::open_archive(folder.path()).unwrap();
    fill(&catalogue, 9);
    let places = || (0..12).chain([u64::MAX - 1, u64::MAX]);
    for (first, second) in places().flat_map(|first| places().map(move |it| (first, it))) {
        for third in places() {
            let gap = Vec::from_iter(std::iter::once(first..second));
            let outcomes = [
                catalogue.prove(first, third, true).map(drop),
                catalogue.frontier(third).map(drop),
                catalogue.sparse_page(first..second, &[], third).map(drop),
                catalogue.sparse_page(0..third, &gap, third).map(drop),
            ];
            let mut errors = outcomes.into_iter().filter_map(Result::err);
            assert!(errors.all(|error| error.kind() == ErrorKind::InvalidInput));
        }
    }
    assert!(!catalogue.is_damaged());
}
