//! Answers the commonest call, an update with nothing to do, from the record and the files' stamps alone.
//!
//! It may miss such a case. The full plan then comes to the same answer, in about four times as long.

use std::fs;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ridgeline_client::File;
use ridgeline_durable::state_file;
use ridgeline_proof::Name;

use crate::call::options::Options;
use crate::fetch::bound::Checked;
use crate::record::marks::Marks;
use crate::record::rows::{self, Record, Row, Shipped};
use crate::record::site::Site;
use crate::survey::disk::inspect;
use crate::survey::found::Found;
use crate::survey::outcome::Outcome;

/// The outcome, if the last commit installed `release` for the same call, and nothing has happened since.
pub(crate) fn outcome(
    site: &Site,
    options: &Options,
    channel: Option<&Name>,
    release: &File,
) -> Option<Outcome> {
    if !site.has_nothing_pending() {
        return None;
    }
    let name = &release.binding().name;
    let manifest = fs::read(site.old_manifest()).ok()?;
    Checked::kept(release, manifest.into(), options.secrets.first())?;
    let bytes = fs::read(site.record_path()).ok()?;
    let mut record: Record<Vec<(&str, Row)>> = state_file::decode(&bytes, rows::FORMAT).ok()?;
    let is_same_call = record.release.as_ref() == Some(name)
        && record.signers == [release.binding().key]
        && record.game.channels.first() == channel;
    // Only the manifest says which parts are due, and which files that are shipped once are missing.
    let has_parts = record.parts.installed.is_some() || !options.parts.choices.is_empty();
    let has_parts = has_parts || Marks::exist(&site.root);
    if !is_same_call || has_parts || record.is_unfinished || record.is_passing {
        return None;
    }
    rows::forget_times_of(&site.record_path(), record.rows.iter_mut().map(|(_, row)| row));
    let rows = record.rows.par_iter().with_min_len(512);
    let check = |full: &mut PathBuf, (path, row): &(&str, Row)| {
        // A path that grew for each file would have the threads wait for the allocator.
        full.clone_from(&site.root);
        full.push(path);
        is_untouched(full, row)
    };
    if !rows.map_init(PathBuf::new, check).all(|is_untouched| is_untouched) {
        return None;
    }
    let mut outcome = Outcome::empty(name.clone());
    for (_, row) in &record.rows {
        if let Some(Shipped::File(_, Some(stamp))) = row.shipped() {
            outcome.files += 1;
            outcome.bytes += stamp.length;
        }
    }
    Some(outcome)
}

fn is_untouched(path: &Path, row: &Row) -> bool {
    match (inspect(path), row.shipped()) {
        (Ok(Found::File { stamp, .. }), Some(Shipped::File(_, Some(recorded)))) => {
            recorded.vouches_for(&stamp)
        }
        (Ok(found), Some(shipped)) => found.is(shipped),
        _ => false,
    }
}
