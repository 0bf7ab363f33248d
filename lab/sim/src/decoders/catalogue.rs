//! A relay's copy of the catalogue, as a failing disk might leave it.

use std::fs;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::codec;
use ridgeline_proof::testing::name;

use super::{Decoder, message};

pub const ALL: &[Decoder] =
    &[Decoder { name: "catalogue-folder", samples: || vec![STORED.into()], feed: folder }];

/// The bytes of each of [`FILES`], as 0.3.0 wrote them. Entry `n` of twelve retires `/studio/n`,
/// and the gaps are `1..4` and `6..9`.
const STORED: &[u8] = include_bytes!("../../../../tests/fixtures/catalogue-with-gaps-2");
const FILES: [&str; 5] = ["compaction", "entries", "nodes", "slots", "synced"];
const NODES: usize = 2;

/// Damage may lose entries. It changes none, unless their hashes are forged with them.
fn folder(bytes: &[u8]) -> bool {
    let Some(files) = message::<Vec<Vec<u8>>>(bytes) else { return false };
    // Opening may sync, which only a file system in memory does quickly.
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let scratch = scratch.expect("a temporary folder");
    let folder = scratch.path().join("catalogue");
    fs::create_dir(&folder).expect("room for it");
    for (name, bytes) in FILES.iter().zip(&files) {
        fs::write(folder.join(name), bytes).expect("room for it");
    }
    let Ok(catalogue) = Catalogue::open(&folder) else { return false };
    let stored: Vec<Vec<u8>> = codec::decode(STORED).expect("a list of files");
    let has_true_hashes = files.get(NODES) == stored.get(NODES);
    let is_proved = |position: &u64| {
        let name = name(&format!("/studio/{position}"));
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
