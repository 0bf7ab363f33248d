//! Finds what would stop a commit, before anything is downloaded or changed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use rayon::prelude::*;
use ridgeline_release::{Entry, Node, windows_objection};

use crate::changes::{Changes, parent};
use crate::commit::make_link;
use crate::error::{Error, at};
use crate::limits::PLAIN_NAME_BYTES_MAX;
use crate::running;
use crate::site::Shipped;
use crate::volume::{Volume, mount_of};
use crate::work::Work;

/// Fails if the commit of `changes` can be seen to fail.
pub(crate) fn check(work: &Work, changes: &Changes) -> Result<(), Error> {
    let Work { site, manifest, .. } = work;
    running::check(work, changes)?;
    // A killed commit leaves the files that it replaced, and their space may be needed.
    site.tidy();
    for folder in changes.paths(manifest).map(parent).collect::<BTreeSet<_>>() {
        // Where something else has the path, the commit makes the folder.
        if folder.is_empty() || changes.ours.get(folder) == Some(&Shipped::Folder) {
            let full = site.root.join(folder);
            check_writable(&full).map_err(at(&full))?;
        }
    }
    if site.volumes().count() > 1
        && let Err(collision) = manifest.check_folded()
        && site.volumes().any(Volume::ignores_case)
    {
        return Err(collision.into());
    }
    let mut links_tried = BTreeSet::new();
    for Entry { path, node } in changes.place.iter().map(|&at| &manifest.entries()[at]) {
        let (full, volume) = (site.root.join(path), site.volume(path));
        let name = path.rsplit('/').next().unwrap_or(path);
        if !changes.ours.contains_key(path) {
            try_name(volume, name)
                .map_err(|cause| Error::NameRefused { path: full.clone(), cause })?;
        }
        if matches!(node, Node::Link(_)) && links_tried.insert(volume.own()) {
            let made = volume.scratch().and_then(|it| make_link("none", &it.join("link"), false));
            made.map_err(|cause| Error::NoLinks { path: full.clone(), cause })?;
        }
    }
    let placed = changes.place.par_iter().map(|&at| site.root.join(&manifest.entries()[at].path));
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

/// Makes an empty file of that name out of the way, unless every disk takes such names.
fn try_name(volume: &Volume, name: &str) -> io::Result<()> {
    match windows_objection(name) {
        Some(why) if cfg!(windows) => Err(io::Error::other(why)),
        None if name.is_ascii() && name.len() <= PLAIN_NAME_BYTES_MAX => Ok(()),
        _ => {
            let folder = volume.scratch()?;
            File::create_new(folder.join(name))?;
            let listed = fs::read_dir(&folder)?.next().transpose()?.map(|it| it.file_name());
            // Some disks store accents in another form, and still find the file by ours.
            let kept = listed.is_some_and(|listed| listed == name || !name.is_ascii());
            let _ = fs::remove_dir_all(folder);
            kept.then_some(()).ok_or(io::Error::other("it stores another name in its place"))
        }
    }
}

/// A file on an overlay file system has its layer's device, so only mounts are compared.
fn is_mount_point(path: &Path) -> bool {
    let mount = |path: &Path| mount_of(path).map(|(_, mount)| mount);
    path.symlink_metadata().is_ok_and(|found| !found.is_symlink())
        && mount(path) != path.parent().and_then(mount)
}
