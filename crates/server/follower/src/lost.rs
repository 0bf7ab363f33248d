//! Keeps what a restore or a recovery has lost, before an origin drops its old catalogue.
//!
//! The registry cannot know what came after its backup. Without this, withdrawn content would be
//! served again, and channels would undo their rollbacks. The operator has these changes made again.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use ridgeline_durable::state_file;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::lost::LostChanges;

use crate::View;
use crate::follower::Shared;

const FILE_PREFIX: &str = "lost-changes-";

/// The file with the changes that were lost when `era` began.
pub(crate) fn path(data_dir: &Path, era: u64) -> PathBuf {
    data_dir.join(format!("{FILE_PREFIX}{era}"))
}

/// `view` is of a new era, and the catalogue still of the one before. `before` is the last view that
/// this process had. Blocks.
pub(crate) fn keep(shared: &Shared, before: Option<&View>, view: &View) -> io::Result<()> {
    let catalogue = shared.names.catalogue.current();
    let old_era = shared.names.era.load(Ordering::Acquire);
    let path = path(&shared.folder.path, view.bulletin.era);
    let earlier = earlier_loss(shared, old_era);
    // The file exists if the last try to drop the catalogue was cut short.
    let is_due = (catalogue.size() > 0 || earlier.is_some()) && !path.exists();
    let Some(branch) = view.branch().filter(|branch| is_due && old_era >= branch.era) else {
        return Ok(());
    };
    let reached = (old_era, catalogue.size());
    let mut lost = LostChanges { reached, branch: branch.catalogue.size, ..LostChanges::default() };
    // Positions of two eras cannot be compared, so all of a later era may be news.
    let start = if old_era == branch.era { branch.catalogue.size } else { 0 };
    if let Some(earlier) = earlier {
        // The era that ends was itself behind, so its state is no news but for what it has changed.
        let began = earlier.branch;
        visit(shared, start..began, |entry| lost.note(entry))?;
        lost.take_over(earlier);
        let mut unbound: HashSet<_> = lost.names.keys().cloned().collect();
        visit(shared, 0..began, |entry| {
            if let Entry::Bind(binding) = entry {
                unbound.remove(&binding.name);
            }
        })?;
        visit(shared, began..catalogue.size(), |entry| match entry {
            // It was lost with its publish, and has been published anew. Another backup may have its end.
            Entry::Bind(binding) if unbound.remove(&binding.name) => {
                lost.names.insert(binding.name, true);
            }
            entry => lost.note(entry),
        })?;
    } else {
        visit(shared, start..catalogue.size(), |entry| lost.note(entry))?;
        // A compaction drops the moves of channels, but the tables have where they led.
        let is_later = |before: &&View| {
            let bulletin = &before.bulletin;
            bulletin.era == old_era
                && (bulletin.era, bulletin.sequence) > (branch.era, branch.sequence)
        };
        if let Some(before) = before.filter(is_later) {
            let rows = before.tables.channels.rows();
            lost.channels =
                rows.map(|row| (row.channel.clone(), Some(row.release.clone()))).collect();
            lost.has_all_channels = true;
        }
    }
    state_file::write(&path, LostChanges::FORMAT, &lost)?;
    for file in fs::read_dir(&shared.folder.path)? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with(FILE_PREFIX) && file.path() != path {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}

/// What was lost when `era` began. `None` once a compaction may have dropped what has overtaken that.
fn earlier_loss(shared: &Shared, era: u64) -> Option<LostChanges> {
    let read =
        state_file::read::<LostChanges>(&path(&shared.folder.path, era), LostChanges::FORMAT);
    let warn = |error: &_| tracing::warn!("cannot read what the last restore had lost: {error}");
    let earlier = read.inspect_err(warn).ok()??;
    let catalogue = shared.names.catalogue.current();
    (earlier.branch..catalogue.size()).all(|position| catalogue.keeps(position)).then_some(earlier)
}

/// Visits the entries at those of these positions that the catalogue has.
fn visit(shared: &Shared, positions: Range<u64>, mut each: impl FnMut(Entry)) -> io::Result<()> {
    let catalogue = shared.names.catalogue.current();
    let mut position = positions.start;
    while position < positions.end.min(catalogue.size()) {
        if catalogue.keeps(position) {
            each(catalogue.entry(position)?);
            position += 1;
        } else {
            position = catalogue.next_kept(position);
        }
    }
    Ok(())
}
