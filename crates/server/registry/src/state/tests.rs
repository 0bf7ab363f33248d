//! Stored logs must replay to the state that was saved from them, whatever version wrote them.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use openraft::LogIdOptionExt;
use ridgeline_catalogue::Fate;
use ridgeline_proof::catalogue::Entry;
use ridgeline_registry_client::Span;

use super::State;
use crate::raft::Log;

#[test]
fn every_stored_log_replays_to_its_saved_state() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/fixtures/registry");
    let files = fs::read_dir(fixtures).unwrap().map(|file| file.unwrap().path());
    let archives: Vec<_> =
        files.filter(|path| path.extension().is_some_and(|it| it == "gz")).collect();
    assert!(archives.len() >= 2);
    archives.iter().for_each(|archive| replay(archive));
}

fn replay(archive: &Path) {
    let folder = tempfile::tempdir().unwrap();
    let unpacked =
        Command::new("tar").arg("-xzf").arg(archive).arg("-C").arg(folder.path()).status();
    assert!(unpacked.unwrap().success());
    let open = |name| State::open(&folder.path().join(name)).unwrap();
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
