//! Asks the disk whether it can hold a release's names, each apart from the others.
//!
//! Disks ignore case, the composition of accents, invisible characters or a final dot, and some give
//! every file a second, short name. No list of such rules is complete, so the names are tried.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ridgeline_durable::folder_of;
use ridgeline_release::{
    LOCAL_FOLDER, Manifest, ManifestError, STATE_FOLDER, folded, windows_objection,
};

use crate::base::error::{Error, at, of_trial};
use crate::base::inode::identity;
use crate::base::limits::PLAIN_NAME_BYTES_MAX;
use crate::survey::changes::{Changes, name, parent};
use crate::survey::work::Work;

/// Tries all the names of each folder that gains one, unless every disk takes such names.
pub(crate) fn check(work: &Work, changes: &Changes) -> Result<(), Error> {
    let entries = work.manifest.entries();
    let gained = changes.placed().chain(changes.adopted.iter().copied());
    let gained = gained.map(|entry| parent(&entries[entry].path));
    let mut folders: BTreeMap<_, _> = gained.map(|folder| (folder, Vec::new())).collect();
    for beside in entries.chunk_by(|a, b| parent(&a.path) == parent(&b.path)) {
        if let Some(paths) = folders.get_mut(parent(&beside[0].path)) {
            paths.extend(beside.iter().map(|entry| entry.path.as_str()));
        }
    }
    let doubtful: Vec<_> = folders.par_iter().filter(|(_, paths)| !are_plain(paths)).collect();
    for (_, paths) in doubtful {
        let volume = work.site.volume(paths[0]);
        let trial = volume.scratch().map_err(at(volume.own()))?;
        let tried = try_names(&work.site.root, &trial, paths);
        let _ = fs::remove_dir_all(trial);
        tried?;
    }
    Ok(())
}

fn are_plain(paths: &[&str]) -> bool {
    let mut seen = HashSet::new();
    paths.iter().map(|path| name(path)).all(|name| {
        name.is_ascii()
            && name.len() <= PLAIN_NAME_BYTES_MAX
            && !name.contains('~')
            && windows_objection(name).is_none()
            && seen.insert(name.to_ascii_lowercase())
    })
}

/// Makes empty files in `trial`: with our own folders' names, and then with those of `paths`, which
/// are in one folder.
fn try_names(root: &Path, trial: &Path, paths: &[&str]) -> Result<(), Error> {
    let own: &[_] = match parent(paths[0]) {
        "" => &[STATE_FOLDER, LOCAL_FOLDER],
        _ => &[LOCAL_FOLDER],
    };
    let refused = |path: &str, cause| {
        of_trial(root.join(path), cause, |path, cause| Error::NameRefused { path, cause })
    };
    let all = || own.iter().chain(paths).copied();
    for path in all() {
        if let Some(why) = windows_objection(name(path)).filter(|_| cfg!(windows)) {
            return Err(refused(path, io::Error::other(why)));
        }
        let Err(cause) = File::create_new(trial.join(name(path))) else { continue };
        let is_same = |earlier: &&str| {
            let [a, b] = [earlier, path].map(|it| identity(&trial.join(name(it))));
            (a.is_some() && a == b) || folded(earlier) == folded(path)
        };
        return Err(match all().take_while(|earlier| *earlier != path).find(is_same) {
            Some(earlier) if cause.kind() == ErrorKind::AlreadyExists => {
                ManifestError::Collision(earlier.into(), path.into()).into()
            }
            _ => refused(path, cause),
        });
    }
    // Some disks store accents in another form, and still find the file by ours.
    let listed = list(trial).map_err(at(trial))?;
    let is_altered = |path: &&&str| name(path).is_ascii() && !listed.contains(&folded(name(path)));
    paths.iter().find(is_altered).map_or(Ok(()), |path| {
        Err(refused(path, io::Error::other("it stores another name in its place")))
    })
}

/// Fails if two different things of `manifest` have become one under `root`. A single folder can
/// ignore case where the rest of its disk does not, and a trial elsewhere does not show that.
pub(crate) fn check_apart(root: &Path, manifest: &Manifest) -> Result<(), ManifestError> {
    let mut seen = HashMap::with_capacity(manifest.entries().len());
    for entry in manifest.entries() {
        // Equal files may be hard links of one another.
        if let Some(other) = seen.insert(folded(&entry.path), entry)
            && other.node != entry.node
            && let Some(found) = identity(&root.join(&entry.path))
            && identity(&root.join(&other.path)) == Some(found)
        {
            return Err(ManifestError::Collision(other.path.clone(), entry.path.clone()));
        }
    }
    Ok(())
}

/// Tells a file's own name from its short one. Which short name a file has depends on what else its
/// folder held when it was made, so no trial can say.
#[derive(Default)]
pub(crate) struct ShortNames {
    listed: HashMap<PathBuf, HashSet<String>>,
}

impl ShortNames {
    /// Fails if what is at `path` has another name of its own.
    pub fn check(&mut self, path: &Path) -> io::Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if !name.contains('~') {
            return Ok(());
        }
        let (name, folder) = (folded(&name), folder_of(path));
        let listed = self.listed.entry(folder.into()).or_default();
        if !listed.contains(&name) {
            *listed = list(folder)?;
        }
        let why = "on this disk it is the short name of another file";
        listed.contains(&name).then_some(()).ok_or_else(|| io::Error::other(why))
    }
}

/// The names in a folder, folded.
fn list(folder: &Path) -> io::Result<HashSet<String>> {
    fs::read_dir(folder)?.map(|it| Ok(folded(&it?.file_name().to_string_lossy()))).collect()
}
