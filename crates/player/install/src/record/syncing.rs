//! Puts an install's files on the disk, and believes no bytes that may not have got there.
//!
//! Linux reports a failed write once. It then keeps the bytes in its cache as if they were stored, so
//! they pass every check, and a second sync succeeds without writing them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;

use rayon::prelude::*;
use ridgeline_durable::{forget_cached, if_present, sync_folder_if_able};

use crate::base::error::{Error, at};
use crate::base::files::{begin_sync, check_written, sync_one};
use crate::record::site::Site;

/// Syncs the install's disks whole, if they can be, and that is the quickest way for so many files.
/// Says whether it has.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn sync_disks_for(site: &Site, files: usize) -> Result<bool, Error> {
    #[cfg(target_os = "linux")]
    if files > crate::base::limits::SEPARATE_SYNCS_MAX {
        use ridgeline_durable::{FileSystem, folder_of};
        let tops = site.volumes().map(|volume| folder_of(volume.own()));
        for top in tops.filter(|top| top.is_dir()) {
            let opened = File::open(top).map_err(at(top))?;
            if FileSystem::of(&opened) != FileSystem::Local {
                return Ok(false);
            }
            rustix::fs::syncfs(opened).map_err(|cause| at(top)(cause.into()))?;
        }
        return Ok(true);
    }
    Ok(false)
}

/// Syncs staged files, and deletes each for which that fails. Gives one such failure. It fails itself
/// if a file is left whose bytes are in doubt.
fn sync_or_delete(site: &Site, files: &[&PathBuf]) -> Result<Option<Error>, Error> {
    let whole = sync_disks_for(site, files.len());
    let are_synced = matches!(whole, Ok(true));
    if cfg!(target_os = "linux") && !are_synced {
        // If all begin first, they share the writes to the disk's journal.
        files.par_iter().filter_map(|path| File::open(path).ok()).for_each(|it| begin_sync(&it));
    }
    let failures = files.par_iter().filter_map(|path| {
        let synced = if are_synced { check_written(path) } else { sync_one(path) };
        Some((path, synced.err()?))
    });
    let mut failure = whole.err();
    for (path, cause) in failures.collect::<Vec<_>>() {
        if_present(fs::remove_file(path)).map_err(at(path))?;
        failure = Some(at(path)(cause));
    }
    Ok(failure)
}

/// Syncs staged files. One for which that fails is deleted, so that the next call writes it again.
pub(crate) fn sync_staged(site: &Site, files: &[&PathBuf]) -> Result<(), Error> {
    sync_or_delete(site, files)?.map_or(Ok(()), Err)
}

/// Makes what earlier calls have staged read as the disk has it.
pub(crate) fn settle_stage(site: &Site) -> Result<(), Error> {
    let staged = site.all_staged()?.into_iter().filter(|found| found.file_type().is_file());
    let files = Vec::from_iter(staged.map(walkdir::DirEntry::into_path));
    sync_or_delete(site, &Vec::from_iter(&files))?;
    files.par_iter().filter_map(|path| File::open(path).ok()).for_each(|it| forget_cached(&it));
    Ok(())
}

/// Makes the names in these folders of the install durable.
pub(crate) fn sync_folders(site: &Site, folders: &BTreeSet<PathBuf>) -> Result<(), Error> {
    if sync_disks_for(site, folders.len())? {
        return Ok(());
    }
    folders.par_iter().try_for_each(|folder| sync_folder_if_able(folder).map_err(at(folder)))
}
