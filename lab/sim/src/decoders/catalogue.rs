//! A relay's copy of the catalogue, with gaps, as a failing disk might leave it.

use std::fs;
use std::sync::LazyLock;

use bytes::Bytes;
use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::compaction::{SignedCompaction, SparsePage};
use ridgeline_proof::testing::{member, name, operator, secret};
use ridgeline_proof::{Name, Role, codec};

use super::{Decoder, message};

pub const ALL: &[Decoder] = &[Decoder {
    name: "catalogue-folder",
    samples: || vec![codec::encode(&STORED.1)],
    feed: folder,
}];

const ENTRIES: u64 = 12;

/// The names of the folder's files, and their bytes.
static STORED: LazyLock<(Vec<String>, Vec<Vec<u8>>)> = LazyLock::new(|| store().expect("a folder"));

fn nth(position: u64) -> Name {
    name(&format!("/studio/{position}"))
}

fn encoded(position: u64) -> Bytes {
    codec::encode(&Entry::Retire(nth(position))).into()
}

fn store() -> std::io::Result<(Vec<String>, Vec<Vec<u8>>)> {
    let scratch = tempfile::tempdir()?;
    let (whole, folder) =
        (Catalogue::open(&scratch.path().join("whole"))?, scratch.path().join("copy"));
    whole.append(&Vec::from_iter((0..ENTRIES).map(encoded)))?;
    let replica = member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into());
    let signer = (&secret("registry-0"), operator().sign(&replica));
    let signed = SignedCompaction::sign(signer, 0, ENTRIES, vec![1..4, 6..9]);
    let empty = Catalogue::open(&folder)?;
    let copy = empty.successor(Some(&signed.check(&operator().public()).expect("just signed")))?;
    while copy.size() < ENTRIES {
        let (positions, gaps) = copy.next_page(ENTRIES);
        let SparsePage { page, subtrees } = whole.sparse_page(positions, &gaps, ENTRIES)?;
        copy.append_sparse(&page, &subtrees, &whole.head())?.expect("a true page");
    }
    empty.give_way(copy)?.sync()?;
    let mut files = Vec::new();
    for entry in fs::read_dir(&folder)? {
        let entry = entry?;
        files.push((entry.file_name().to_string_lossy().into_owned(), fs::read(entry.path())?));
    }
    files.sort();
    Ok(files.into_iter().unzip())
}

/// Damage may lose entries, but never changes one.
fn folder(bytes: &[u8]) -> bool {
    let Some(files) = message::<Vec<Vec<u8>>>(bytes) else { return false };
    // Opening may sync, which only a file system in memory does quickly.
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let scratch = scratch.expect("a temporary folder");
    for (name, bytes) in STORED.0.iter().zip(files) {
        fs::write(scratch.path().join(name), bytes).expect("room for it");
    }
    let Ok(catalogue) = Catalogue::open(scratch.path()) else { return false };
    for position in 0..catalogue.size() {
        assert!(catalogue.encoded(position).ok().is_none_or(|it| it == encoded(position)));
        let found = catalogue.latest(&nth(position).id(), true).ok().flatten();
        assert!(found.is_none_or(|(at, _)| at == position));
        _ = catalogue.prove(position, catalogue.size(), true);
    }
    catalogue.size() == ENTRIES
}
