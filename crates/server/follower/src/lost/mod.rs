//! Finds what a restore or a recovery has lost. Only origins do this.
//!
//! The registry cannot know what came after its backup. So an origin sums up its old catalogue before
//! it drops that, and compares the sum with the restored one once it has fetched it. It compares states,
//! since a compaction may have dropped the changes themselves. The operator has the difference made good.

mod checkpoint;
mod difference;
mod last_state;
#[cfg(test)]
mod tests;

use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use ridgeline_catalogue::Catalogue;
use ridgeline_durable::{if_present, state_file};
use ridgeline_proof::Branch;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::lost::{FirstFormat, LostChanges};

pub(crate) use self::checkpoint::{Checkpoint, Occasion};
use self::last_state::LastState;

/// Holds a [`LastState`] from the end of an era until it has been compared.
const LAST_STATE: &str = "last-state";
/// With an era's number: the part of that state which the era began without.
const UNAPPLIED: &str = "unapplied-state-";
/// With an era's number: its [`LostChanges`].
const LOST_CHANGES: &str = "lost-changes-";

/// The file with the changes that were lost when `era` began.
pub(crate) fn path(folder: &Path, era: u64) -> PathBuf {
    folder.join(format!("{LOST_CHANGES}{era}"))
}

fn unapplied_path(folder: &Path, era: u64) -> PathBuf {
    folder.join(format!("{UNAPPLIED}{era}"))
}

/// Reads a [file of lost changes](crate::Follower::lost_changes_file) of any format. Blocks.
pub fn read_lost_changes(path: &Path) -> io::Result<Option<LostChanges>> {
    let Some(bytes) = if_present(fs::read(path))? else { return Ok(None) };
    state_file::decode_or_migrate::<_, FirstFormat>(&bytes, LostChanges::FORMAT).map(Some)
}

/// Sums up the catalogue of an `era` that has ended, of which so many entries were acknowledged. Blocks.
pub(crate) fn keep(
    folder: &Path,
    catalogue: &Catalogue,
    era: u64,
    attested_size: u64,
) -> io::Result<()> {
    let checkpoint = unless_unreadable(Checkpoint::read(folder));
    let checkpoint = checkpoint.filter(|it| it.era == era && it.size <= catalogue.size());
    let knows_nothing = catalogue.size() < catalogue.compacted_size()
        || catalogue.size() == 0 && checkpoint.is_none();
    // The file exists if the last try to drop the catalogue was cut short, or this era was never fetched.
    if knows_nothing || folder.join(LAST_STATE).exists() {
        return Ok(());
    }
    let earlier = match state_file::read(&unapplied_path(folder, era), LastState::FORMAT)? {
        None => read_lost_changes(&path(folder, era))?.map(LastState::from),
        unapplied => unapplied,
    };
    let state = LastState { attested_size, ..LastState::of(catalogue, era, checkpoint, earlier)? };
    state_file::write(&folder.join(LAST_STATE), LastState::FORMAT, &state)
}

/// Compares what was kept, if anything, with the `branch` that `era` began from. Blocks.
pub(crate) fn compare(
    folder: &Path,
    catalogue: &Catalogue,
    era: u64,
    branch: Branch,
) -> io::Result<()> {
    let kept = state_file::read::<LastState>(&folder.join(LAST_STATE), LastState::FORMAT);
    let own_files = [unapplied_path(folder, era), path(folder, era)];
    // An origin that has missed the backup's whole era has nothing to say of it.
    if let Some(last) = unless_unreadable(kept).filter(|last| last.reached.0 >= branch.era) {
        let (lost, unapplied) = difference::between(last, catalogue, branch)?;
        state_file::write(&own_files[0], LastState::FORMAT, &unapplied)?;
        state_file::write(&own_files[1], LostChanges::FORMAT, &lost)?;
    }
    for file in fs::read_dir(folder)? {
        let file = file?;
        let is_of_kind = |prefix| file.file_name().to_string_lossy().starts_with(prefix);
        if [LAST_STATE, UNAPPLIED, LOST_CHANGES].into_iter().any(is_of_kind)
            && !own_files.contains(&file.path())
        {
            fs::remove_file(file.path())?;
        }
    }
    ridgeline_durable::sync_folder(folder)
}

/// Takes the state that `era` began from for the right one, also at later restores. Blocks.
pub(crate) fn discard(folder: &Path, era: u64) -> io::Result<()> {
    let Some(LostChanges { reached, branch, .. }) = read_lost_changes(&path(folder, era))? else {
        return Ok(());
    };
    if_present(fs::remove_file(unapplied_path(folder, era)))?;
    let nothing = LostChanges { reached, branch, is_whole: true, ..LostChanges::default() };
    state_file::write(&path(folder, era), LostChanges::FORMAT, &nothing)
}

/// Without such a file the origin tells less, and says so.
fn unless_unreadable<T>(read: io::Result<Option<T>>) -> Option<T> {
    read.inspect_err(|error| tracing::warn!("cannot tell all that a restore loses: {error}"))
        .ok()?
}

/// The entries at those of these positions that the catalogue has.
fn kept_entries(
    catalogue: &Catalogue,
    positions: Range<u64>,
) -> impl Iterator<Item = io::Result<(u64, Entry)>> {
    let first = catalogue.next_kept(positions.start);
    let kept = std::iter::successors(Some(first), |last| Some(catalogue.next_kept(last + 1)));
    kept.take_while(move |position| *position < positions.end)
        .map(|position| Ok((position, catalogue.entry(position)?)))
}
