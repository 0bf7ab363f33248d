//! A relay's copy of the catalogue and a replica's, as a failing disk might leave them.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::testing::name;
use ridgeline_proof::{Name, codec};
use tempfile::TempDir;

use super::{Decoder, message};

pub const ALL: &[Decoder] = &[
    Decoder { name: "catalogue-folder", samples: || vec![STORED.into()], feed: folder },
    Decoder { name: "catalogue-packs", samples: pack_files, feed: packs },
];

/// The bytes of each of [`FILES`], as 0.3.0 wrote them. Entry `n` of twelve retires `/studio/n`,
/// and the gaps are `1..4` and `6..9`.
const STORED: &[u8] = include_bytes!("../../../../tests/fixtures/catalogue-with-gaps-2");
const FILES: [&str; 5] = ["compaction", "entries", "nodes", "slots", "synced"];
const NODES: usize = 2;
const FOLDER: &str = "catalogue";

/// Damage may lose entries. It changes none, unless their hashes are forged with them.
fn folder(bytes: &[u8]) -> bool {
    let Some(files) = message::<Vec<Vec<u8>>>(bytes) else { return false };
    let scratch = scratch_with(FILES.into_iter().zip(&files));
    let Ok(catalogue) = Catalogue::open(&scratch.path().join(FOLDER)) else { return false };
    let stored: Vec<Vec<u8>> = codec::decode(STORED).expect("a list of files");
    let has_true_hashes = files.get(NODES) == stored.get(NODES);
    let is_proved = |position: &u64| {
        let name = nth(*position);
        let found = catalogue.latest(&name.id(), true).ok().flatten();
        assert!(found.is_none_or(|(at, _)| at == *position));
        if let Ok(entry) = catalogue.entry(*position) {
            assert!(entry == Entry::Retire(name.clone()) || !has_true_hashes);
        }
        let proof = catalogue.prove(*position, catalogue.size(), true);
        proof.is_ok_and(|proof| proof.check_any(&name.id(), &catalogue.head()).is_ok())
    };
    (0..catalogue.size()).filter(is_proved).count() == 6
}

const PACKED_ENTRIES: u64 = 1024;
const PACK_FILES: [&str; 4] = ["packed", "pack-places", "pack-nodes", "packs"];
const OTHER_FILES: [&str; 4] = ["entries", "nodes", "slots", "synced"];

/// The bytes of [`PACK_FILES`] and of [`OTHER_FILES`], in an archive whose entries are all packed.
static ARCHIVE: LazyLock<[Vec<Vec<u8>>; 2]> = LazyLock::new(|| {
    let store = |folder: &Path| {
        let archive = Catalogue::open_archive(folder)?;
        let entry = |position| codec::encode(&Entry::Retire(nth(position))).into();
        archive.append(&Vec::from_iter((0..PACKED_ENTRIES).map(entry)))?;
        archive.sync().and_then(|()| archive.pack(PACKED_ENTRIES))
    };
    let folder = tempfile::tempdir().expect("a temporary folder");
    store(folder.path()).expect("room for it");
    let read = |name| fs::read(folder.path().join(name)).expect("it was written");
    [PACK_FILES, OTHER_FILES].map(|names| names.map(read).into())
});

fn pack_files() -> Vec<Vec<u8>> {
    vec![codec::encode(&ARCHIVE[0])]
}

fn packs(bytes: &[u8]) -> bool {
    let Some(files) = message::<Vec<Vec<u8>>>(bytes) else { return false };
    let others = OTHER_FILES.into_iter().zip(&ARCHIVE[1]);
    let scratch = scratch_with(PACK_FILES.into_iter().zip(&files).chain(others));
    let Ok(archive) = Catalogue::open_archive(&scratch.path().join(FOLDER)) else { return false };
    [0, 700, PACKED_ENTRIES - 1].into_iter().all(|position| {
        let proof = archive.prove(position, PACKED_ENTRIES, true);
        proof.is_ok_and(|proof| proof.check_any(&nth(position).id(), &archive.head()).is_ok())
    })
}

fn nth(position: u64) -> Name {
    name(&format!("/studio/{position}"))
}

/// Puts these files in its [`FOLDER`]. Opening may sync, which is quick only in memory.
fn scratch_with<'a>(files: impl Iterator<Item = (&'a str, &'a Vec<u8>)>) -> TempDir {
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let scratch = scratch.expect("a temporary folder");
    let folder = scratch.path().join(FOLDER);
    fs::create_dir(&folder).expect("room for it");
    files.for_each(|(name, bytes)| fs::write(folder.join(name), bytes).expect("room for it"));
    scratch
}
