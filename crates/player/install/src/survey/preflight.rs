//! Finds what would stop a commit, before anything is downloaded or changed.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use rayon::prelude::*;
use ridgeline_release::{Entry, Node};

use crate::base::error::{Error, at, of_trial};
use crate::base::files::make_link;
use crate::base::inode::mount_of;
use crate::base::ownership;
use crate::record::rows::{Row, Shipped};
use crate::survey::changes::{Changes, parent};
use crate::survey::found::{Disk, Found};
use crate::survey::running;
use crate::survey::spelling::{self, ShortNames};
use crate::survey::work::Work;

/// Fails if the commit of `changes` can be seen to fail.
pub(crate) fn check(work: &Work, disk: &Disk, changes: &Changes) -> Result<(), Error> {
    let Work { site, manifest, .. } = work;
    running::check(work, changes)?;
    // A killed commit leaves the files that it replaced, and their space may be needed.
    site.tidy();
    for folder in changes.paths(manifest).map(parent).collect::<BTreeSet<_>>() {
        let above = folder.rmatch_indices('/').map(|(at, _)| &folder[..at]);
        let is_there = |path: &&str| disk.found.get(*path) == Some(&Found::Folder);
        if let Some(entered) = [folder].into_iter().chain(above).find(is_there) {
            ownership::check(&site.root.join(entered))?;
        }
        // Where something else has the path, the commit makes the folder.
        if folder.is_empty()
            || changes.rows.get(folder).and_then(Row::shipped) == Some(&Shipped::Folder)
        {
            let full = site.root.join(folder);
            check_writable(&full).map_err(at(&full))?;
        }
    }
    spelling::check(work, changes)?;
    let (mut links_tried, mut short_names) = (BTreeSet::new(), ShortNames::default());
    for Entry { path, .. } in manifest.entries() {
        if path.contains('~') && disk.found.contains_key(path) && !disk.aliases.contains(path) {
            let full = site.root.join(path);
            short_names.check(&full).map_err(|cause| Error::NameRefused { path: full, cause })?;
        }
    }
    let placed = Vec::from_iter(changes.placed().map(|entry| &manifest.entries()[entry]));
    for Entry { path, node } in &placed {
        let (full, volume) = (site.root.join(path), site.volume(path));
        if matches!(node, Node::Link(_)) && links_tried.insert(volume.own()) {
            let made = volume.scratch().and_then(|it| make_link("none", &it.join("link"), false));
            made.map_err(|cause| {
                of_trial(full, cause, |path, cause| Error::NoLinks { path, cause })
            })?;
        }
    }
    let placed = placed.par_iter().filter(|entry| disk.found.contains_key(&entry.path));
    let placed = placed.map(|entry| site.root.join(&entry.path));
    placed.find_first(|full| is_mount_point(full)).map_or(Ok(()), |full| {
        Err(at(&full)(io::Error::other("it is a mount point, and must be replaced")))
    })
}

fn check_writable(folder: &Path) -> io::Result<()> {
    #[cfg(unix)]
    {
        use rustix::fs::{Access, access};
        Ok(access(folder, Access::WRITE_OK | Access::EXEC_OK)?)
    }
    #[cfg(not(unix))]
    tempfile::tempfile_in(folder).map(drop)
}

/// A file on an overlay file system has its layer's device, so only mounts are compared.
fn is_mount_point(path: &Path) -> bool {
    let mount = |path: &Path| mount_of(path).map(|(_, mount)| mount);
    path.symlink_metadata().is_ok_and(|found| !found.is_symlink())
        && mount(path) != path.parent().and_then(mount)
}
