//! Stored logs must replay to the state that was saved from them, whatever version wrote them.

use std::collections::HashMap;
use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::Command;

use openraft::LogIdOptionExt;
use ridgeline_catalogue::Fate;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::testing::{name, operator};
use ridgeline_registry_client::Membership::{InDoubt, Neighbour, Own, Part};
use ridgeline_registry_client::{Secrecy, Span};

use super::{ImageWriter, LEVEL, State};
use crate::raft::Log;

#[test]
fn every_stored_log_replays_to_its_saved_state() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/fixtures/registry");
    let files = fs::read_dir(fixtures).unwrap().map(|file| file.unwrap().path());
    let archives: Vec<_> =
        files.filter(|path| path.extension().is_some_and(|it| it == "gz")).collect();
    assert!(archives.len() >= 4);
    archives.iter().for_each(|archive| replay(archive));
}

fn replay(archive: &Path) {
    let folder = tempfile::tempdir().unwrap();
    let unpacked =
        Command::new("tar").arg("-xzf").arg(archive).arg("-C").arg(folder.path()).status();
    assert!(unpacked.unwrap().success());
    // A change in the log counts only if it leads back to the overlay's own root key.
    let owner = fs::read_to_string(folder.path().join("saved/owner")).unwrap();
    let anchor = owner.split_whitespace().last().unwrap().parse().unwrap();
    let open = |name| State::open(&folder.path().join(name), anchor).unwrap();
    let (saved, crashed) = (open("saved"), open("crashed"));
    assert!(crashed.ledger().catalogue.size == 0 && saved.ledger().catalogue.size > 20);

    assert_eq!(saved.rebuilds(), 0, "an upgrade is not damage");

    let log = Log::open(&folder.path().join("crashed")).unwrap();
    for entry in log.entries(crashed.ledger().applied.next_index()..=saved.ledger().sequence()) {
        // A refusal is an outcome like any other.
        let _ = crashed.apply(entry).unwrap();
    }
    let summary = |state: &State| {
        let (ledger, all) = (state.ledger(), Span::Prefix("/".to_owned()));
        let names = state.read(|_, names| names.survey(&all, 0..u64::MAX, None)).unwrap().names;
        (ledger.applied.clone(), ledger.tables.head(), ledger.catalogue, ledger.digest(), names)
    };
    assert_eq!(summary(&crashed), summary(&saved), "{}", archive.display());
    assert_history_is_known(&crashed);
    let is_derived = ["0.1.0", "0.2.0", "0.3.0", "0.3.1"]
        .iter()
        .any(|version| archive.ends_with(format!("{version}.tar.gz")));
    assert_every_name_has_a_record(&saved, is_derived);
}

/// A record that a migration has derived holds no statement of the publisher.
fn assert_every_name_has_a_record(state: &State, is_derived: bool) {
    let all = Span::Prefix("/".to_owned());
    for known in state.read(|_, names| names.survey(&all, 0..u64::MAX, None)).unwrap().names {
        let record = state.read(|_, names| names.record(&known.binding.name)).unwrap().unwrap();
        let Entry::Bind(first) = state.catalogue().entry(known.first).unwrap() else { panic!() };
        assert_eq!((record.key, record.position), (first.key, known.first));
        assert_eq!(record.statement.is_none(), is_derived, "{}", known.binding.name);
    }
}

/// Restores an image, and puts this version's rules in force.
fn restored(folder: &Path, image: impl Read) -> State {
    let state = State::open(folder, operator().public()).unwrap();
    let mut ledger = state.load_image(image).unwrap();
    ledger.raised.level = LEVEL;
    state.replace(ledger).unwrap();
    state
}

/// `tests/fixtures/backups/make.sh` says what the backups hold.
#[test]
fn the_records_of_earlier_versions_are_derived_and_outlast_a_new_backup() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/fixtures/backups");
    for version in ["0.2.0", "0.3.0", "0.3.1"] {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let backup = fs::File::open(fixtures.join(format!("{version}.backup"))).unwrap();
        let upgraded = restored(folders[0].path(), backup);
        let mut writer = ImageWriter::new(upgraded.ledger(), 0);
        let image = std::iter::from_fn(|| upgraded.image_piece(&mut writer).unwrap()).flatten();
        drop(restored(folders[1].path(), &Vec::from_iter(image)[..]));
        let state = State::open(folders[1].path(), operator().public()).unwrap();
        assert_eq!(state.ledger().digest(), upgraded.ledger().digest());
        assert_every_name_has_a_record(&state, true);

        let members = state.read(|_, names| names.members(&name("/studio/1"), None)).unwrap();
        let files = members.names.iter().filter(|(_, membership)| *membership != Part);
        let files = files.map(|(known, membership)| (known.binding.name.as_str(), *membership));
        let expected = [
            ("/studio/1/before", InDoubt),
            ("/studio/1/large", InDoubt),
            ("/studio/1/later", Neighbour),
            ("/studio/1/small", Own),
        ];
        assert_eq!(Vec::from_iter(files), expected, "{version}");

        let record = |text| state.read(|_, names| names.record(&name(text))).unwrap().unwrap();
        assert_eq!(record("/studio/secret").secrecy, Secrecy::Secret, "{version}");
        assert_eq!(record("/studio/2").secrecy, Secrecy::Public, "{version}");
        assert_eq!(record("/studio/2").unix_seconds.is_some(), version != "0.2.0");
        let deltas = state.read(|_, names| names.deltas_from(&name("/studio/1"), None)).unwrap();
        assert!(deltas[0].1.is_under(&name("/studio/2")), "{version}");
        assert!(state.read(|_, names| names.is_purged(&name("/studio/purged"))).unwrap());
    }
}

#[test]
fn a_backup_of_the_last_release_has_the_records_of_its_publishes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/fixtures/backups/0.5.0.backup");
    let folder = tempfile::tempdir().unwrap();
    let state = restored(folder.path(), fs::File::open(path).unwrap());
    assert_every_name_has_a_record(&state, false);
    assert!(state.read(|_, names| names.is_purged(&name("/studio/purged"))).unwrap());
}

/// A scan for gaps relies on it.
fn assert_history_is_known(state: &State) {
    let mut last = HashMap::new();
    for latest in 0..state.catalogue().size() {
        let entry = state.catalogue().entry(latest).unwrap();
        let Some(name) = entry.name() else { continue };
        let held_binding =
            last.insert(name.clone(), latest).filter(|_| matches!(entry, Entry::Hold { .. }));
        let found = state.read(|_, names| names.fate(name, latest + 1)).unwrap();
        assert_eq!(found, Fate { latest, held_binding });
    }
}
