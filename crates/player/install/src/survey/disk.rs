//! Finds out what is in the folder now. It changes none of the install's paths, and follows no link
//! that a release could have made.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use ridgeline_durable::if_present;
use ridgeline_release::{
    Content, Entry, Manifest, ManifestError, Node, Places, STATE_FOLDER, folded, is_executable,
    placed, portable,
};

use crate::base::error::{Error, at};
use crate::base::files::digest;
use crate::base::inode::mount_of;
use crate::base::inode::{self, identity};
use crate::base::limits::LONG_FILE_BYTES;
use crate::base::progress::{Step, Watcher};
use crate::base::sections;
use crate::record::rows::{Record, Row, Shipped, Stamp};
use crate::record::site::Site;
use crate::record::sorted::{Cursor, paths_of_either};
use crate::survey::changes::parent;
use crate::survey::found::{Disk, Found, Standing};
use crate::survey::links::Links;

impl<'a> Disk<'a> {
    /// Finds what kind of thing is at each path, and the install's volumes. It reads no file.
    pub fn list(
        site: &Site,
        record: &Record,
        new: &Manifest,
        links: &Links,
    ) -> Result<Self, Error> {
        let paths = paths_of_either(&record.rows, new);
        let beside = paths.chunk_by(|(a, _), (b, _)| parent(a) == parent(b));
        let mut folders: HashSet<_> = beside.map(|paths| parent(paths[0].0)).collect();
        let recorded =
            record.rows.iter().filter(|(_, row)| row.shipped() == Some(&Shipped::Folder));
        folders.extend(recorded.map(|(path, _)| path).chain(&links.followed).map(String::as_str));
        let (folders, others): (Vec<_>, Vec<_>) =
            paths.iter().map(|(path, _)| *path).partition(|path| folders.contains(path.as_str()));
        let mut disk = Self::default();
        for path in folders {
            disk.look(&site.root, path.clone())?;
            if links.followed.contains(path) {
                disk.found.insert(path.clone(), Found::Folder);
            }
        }
        disk.look_at_all(&site.root, &others)?;
        let mount = |path: &str| mount_of(&site.root.join(path));
        let folders = disk.found.iter().filter(|(_, found)| matches!(found, Found::Folder));
        let tops = folders.map(|(path, _)| path);
        let tops =
            tops.filter(|top| links.followed.contains(*top) || mount(top) != mount(parent(top)));
        let top = (mount("") != mount(STATE_FOLDER)).then(String::new);
        site.set_volumes(tops.cloned().chain(top))?;
        disk.forget_own_folders(site, new)?;
        site.clear_other_volumes()?;
        // A copy of the game that we did not install may hold wanted chunks under other names.
        if record.release.is_none() && new.files().any(|(path, _)| disk.found.contains_key(path)) {
            disk.look_around(&site.root)?;
        }
        Ok(disk)
    }

    /// Lists a path again that has just been changed.
    pub fn look_again(&mut self, root: &Path, path: &str) -> Result<(), Error> {
        self.found.remove(path);
        self.look(root, path.into())
    }

    /// Finds what is in the listed files. With `trust_stamps`, one that looks untouched is not read if
    /// it is to stay, or if it is long and gets a new version. Staging reads those.
    pub fn survey(
        &mut self,
        site: &Site,
        record: &Record,
        [new, old]: [&'a Manifest; 2],
        trust_stamps: bool,
        watcher: &Watcher,
    ) {
        if trust_stamps {
            self.recall(record, [new, old]);
        }
        self.read(&site.root, [new, old], watcher);
        self.forget_false_modes(site, new);
        self.find_aliases(site, record, new);
    }

    /// Where the chunks of the files that were read are, in the install at `root`.
    pub fn places(&self, root: &Path) -> Places {
        Places::new(
            self.found.iter().filter_map(|(path, found)| {
                Some((root.join(path), placed(&found.content()?.chunks)))
            }),
        )
    }

    fn look(&mut self, root: &Path, path: String) -> Result<(), Error> {
        if !self.found.contains_key(&path)
            && let Some(found) = self.find(root, &path)?
        {
            self.found.insert(path, found);
        }
        Ok(())
    }

    /// Lists paths on every core. Their folders must have been listed.
    fn look_at_all(&mut self, root: &Path, paths: &[&String]) -> Result<(), Error> {
        let find_some = |paths: &[&String]| {
            let mut all = Vec::with_capacity(paths.len());
            for path in paths {
                all.extend(self.find(root, path)?.map(|found| (String::clone(path), found)));
            }
            Ok(all)
        };
        let found: Vec<_> = paths.par_chunks(512).map(find_some).collect::<Result<_, Error>>()?;
        self.found = std::mem::take(&mut self.found)
            .into_iter()
            .chain(found.into_iter().flatten())
            .collect();
        Ok(())
    }

    /// What is at `path`, if that is in a folder which has been listed.
    fn find(&self, root: &Path, path: &str) -> Result<Option<Found<'a>>, Error> {
        if !parent(path).is_empty() && !matches!(self.found.get(parent(path)), Some(Found::Folder))
        {
            return Ok(None);
        }
        let full = root.join(path);
        if_present(inspect(&full)).map_err(at(&full))
    }

    /// Leaves out our own folders, however they are spelt. Fails if `new` has one.
    fn forget_own_folders(&mut self, site: &Site, new: &Manifest) -> Result<(), ManifestError> {
        let own: HashMap<_, _> =
            site.volumes().filter_map(|it| Some((identity(it.own())?, it.own()))).collect();
        let mut forgotten = HashSet::default();
        for (path, found) in &self.found {
            if forgotten.contains(parent(path)) {
                forgotten.insert(path.clone());
            } else if !matches!(found, Found::File { .. })
                && let Some(own) = identity(&site.root.join(path)).and_then(|it| own.get(&it))
            {
                if new.get(path).is_some() {
                    return Err(ManifestError::Collision(own.display().to_string(), path.clone()));
                }
                forgotten.insert(path.clone());
            }
        }
        self.found.retain(|path, _| !forgotten.contains(path));
        Ok(())
    }

    fn look_around(&mut self, root: &Path) -> Result<(), Error> {
        let folders = self.found.iter().filter(|(_, found)| matches!(found, Found::Folder));
        let prefixes: Vec<_> =
            folders.map(|(path, _)| format!("{path}/")).chain([String::new()]).collect();
        for prefix in prefixes {
            for entry in fs::read_dir(root.join(&prefix)).into_iter().flatten().flatten() {
                if let Some(name) = entry.file_name().to_str() {
                    self.look(root, format!("{prefix}{name}"))?;
                }
            }
        }
        Ok(())
    }

    fn recall(&mut self, record: &Record, [new, old]: [&'a Manifest; 2]) {
        let mut recorded_at = Cursor::new(&record.rows);
        let mut wanted_at =
            Cursor::new(new.entries().iter().map(|entry| (&entry.path, &entry.node)));
        for (path, found) in &mut self.found {
            let long = || old.get(path)?.content().filter(|old| old.length() >= LONG_FILE_BYTES);
            if let Found::File { stamp, content, .. } = found
                && let Some(Shipped::File(digest, stamped)) =
                    recorded_at.get(path).and_then(Row::shipped)
                && stamped.is_some_and(|stamped| stamped.vouches_for(stamp))
                && let Some(next) = wanted_at.get(path).and_then(Node::content)
                && let Some(known) = Some(next).filter(|next| next.digest == *digest).or_else(long)
                && known.digest == *digest
            {
                *content = Some(Cow::Borrowed(known));
            }
        }
    }

    /// Cutting a file into chunks takes several times as long as hashing it. So one that has the
    /// length that a manifest gives its path is hashed first, in the hope that its chunks are known.
    fn read(&mut self, root: &Path, manifests: [&'a Manifest; 2], watcher: &Watcher) {
        let unread = self.found.iter_mut().filter_map(|(path, found)| match found {
            Found::File { stamp, content: content @ None, .. } => {
                Some((path, stamp.length, content))
            }
            _ => None,
        });
        let unread: Vec<_> = unread.collect();
        let meter = watcher.begin(Step::Scanning, unread.iter().map(|(_, length, _)| length).sum());
        let hashes = unread.into_par_iter().filter_map(|(path, length, content)| {
            let open = || File::open(root.join(path)).map(|file| meter.reading(file));
            let [wanted, old] = manifests.map(|manifest| manifest.get(path)?.content());
            let listed = wanted.into_iter().chain(old);
            let listed = Vec::from_iter(listed.filter(|listed| listed.length() == length));
            let mut hashes = None;
            let mut hashed = None;
            if !listed.is_empty() {
                if length >= LONG_FILE_BYTES {
                    hashes = sections::hash_file(&root.join(path), length, &meter).ok();
                    hashed = hashes.as_deref().map(sections::digest);
                } else {
                    hashed = open().and_then(digest).ok();
                }
                let known = listed.into_iter().find(|listed| Some(listed.digest) == hashed);
                *content = known.map(Cow::Borrowed);
                if known.is_none() {
                    meter.extend(length);
                }
            }
            if content.is_none() {
                *content = open().and_then(Content::of).ok().map(Cow::Owned);
            }
            let found = content.as_ref()?.digest;
            let may_be_patched = hashed == Some(found) && wanted?.digest != found;
            Some((path.clone(), hashes.filter(|_| may_be_patched)?))
        });
        self.hashes = hashes.collect();
        if !watcher.cancelled.is_cancelled() {
            meter.finish();
        }
    }

    /// NTFS and FAT show an executable bit that cannot be changed.
    fn forget_false_modes(&mut self, site: &Site, new: &Manifest) {
        let mut found_at = Cursor::new(&mut self.found);
        for Entry { path, node } in new.entries() {
            if let Some(found) = found_at.get(path)
                && found.has_other_mode(node)
                && !site.volume(path).holds_modes()
                && let Found::File { executable, .. } = found
            {
                *executable = None;
            }
        }
    }

    fn find_aliases(&mut self, site: &Site, record: &Record, new: &Manifest) {
        let mut wanted_at = Cursor::new(new.entries().iter().map(|entry| (&entry.path, ())));
        let is_dropped = |(path, row): &(&String, &Row)| {
            let standing = || self.found.get(*path).map(|found| found.standing(row));
            wanted_at.get(path).is_none() && !matches!(standing(), None | Some(Standing::Foreign))
        };
        let dropped = Vec::from_iter(record.rows.iter().filter(is_dropped).map(|(path, _)| path));
        if dropped.is_empty() {
            return;
        }
        let identity = |path: &str| identity(&site.root.join(path));
        let identities: HashSet<_> = dropped.iter().filter_map(|path| identity(path)).collect();
        // Some disks that are reached through FUSE or a network number each spelling anew.
        let spelt: HashSet<_> = dropped.iter().map(|path| folded(path)).collect();
        let is_alias = |path: &str| {
            (spelt.contains(&folded(path)) && site.volume(path).ignores_case())
                || identity(path).is_some_and(|identity| identities.contains(&identity))
        };
        let wanted = self.found.keys().filter(|path| new.get(path).is_some());
        self.aliases = wanted.filter(|path| is_alias(path)).cloned().collect();
    }
}

pub(crate) fn inspect<'a>(path: &Path) -> io::Result<Found<'a>> {
    let metadata = path.symlink_metadata()?;
    Ok(if metadata.is_dir() {
        Found::Folder
    } else if metadata.is_symlink() {
        Found::Link(portable(&path.read_link()?))
    } else if metadata.is_file() {
        Found::File {
            stamp: Stamp::of(path, &metadata),
            executable: is_executable(&metadata),
            is_linked: inode::is_linked(&metadata),
            content: None,
        }
    } else {
        Found::Special
    })
}
