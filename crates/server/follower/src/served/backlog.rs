//! Keeps on disk what a relay cannot report, so that it outlasts a restart during an outage.
//!
//! Each process has a file of its own, and takes over those that others have left. So one that has
//! handed over to its successor can still leave its last figures.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use ridgeline_control::OUTGOING;
use ridgeline_durable::{if_present, state_file, sync_folder};
use ridgeline_proof::random_bytes;
use ridgeline_wire::served::Served;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::history::StoredHistory;
use crate::follower::Shared;

const FILE_PREFIX: &str = "unreported-";
const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Backlog {
    saved_at: SystemTime,
    for_parent: Vec<Served>,
    for_replicas: Vec<StoredHistory>,
}

/// This process's file, while it has one.
pub(super) type OwnFile = Option<PathBuf>;

/// Writes all that is unreported, or removes the file if nothing is. Blocks.
pub(super) fn save(shared: &Shared) {
    let unreported = &shared.unreported;
    let mut file = unreported.file.lock();
    let backlog = Backlog {
        saved_at: SystemTime::now(),
        for_parent: unreported.tally.lock().rows().collect(),
        for_replicas: unreported.runs.lock().store(Instant::now()),
    };
    if backlog.for_parent.is_empty() && backlog.for_replicas.is_empty() {
        return warn_of(remove(shared, &mut file));
    }
    let name = || format!("{FILE_PREFIX}{:016x}", u64::from_le_bytes(random_bytes()));
    let path = file.get_or_insert_with(|| shared.folder.path.join(name()));
    warn_of(state_file::write(path, FORMAT, &backlog));
}

/// Removes the file, since no later process may report its figures again. Blocks.
pub(crate) fn forget(shared: &Shared) {
    warn_of(remove(shared, &mut shared.unreported.file.lock()));
}

fn remove(shared: &Shared, file: &mut OwnFile) -> io::Result<()> {
    if let Some(path) = file {
        if_present(fs::remove_file(path))?;
        *file = None;
        sync_folder(&shared.folder.path)?;
    }
    Ok(())
}

/// Takes the figures that other processes have left. Blocks.
pub(super) fn take_over(shared: &Shared) {
    for entry in fs::read_dir(&shared.folder.path).into_iter().flatten().flatten() {
        let is_own = shared.unreported.file.lock().as_ref() == Some(&entry.path());
        if !is_own && entry.file_name().to_string_lossy().starts_with(FILE_PREFIX) {
            warn_of(take_file(shared, entry.path()));
        }
    }
}

fn take_file(shared: &Shared, path: PathBuf) -> io::Result<()> {
    let read = state_file::read::<Backlog>(&path, FORMAT);
    remove(shared, &mut Some(path))?;
    let Some(backlog) = read? else { return Ok(()) };
    let since_saved = backlog.saved_at.elapsed().unwrap_or_default();
    shared.unreported.tally.lock().extend(backlog.for_parent);
    shared.unreported.runs.lock().take_over(backlog.for_replicas, Instant::now(), since_saved);
    save(shared);
    Ok(())
}

fn warn_of(outcome: io::Result<()>) {
    if let Err(error) = outcome {
        OUTGOING.warn(format_args!("cannot keep what was served across a restart: {error}"));
    }
}
