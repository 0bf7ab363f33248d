//! Puts the staged files in place. Until this begins, the installed release is untouched.
//!
//! An error takes every change back. Once the last file is in place, and the release's key is still
//! valid, the commit has happened, and whatever fails after that is only a warning. There is nothing to
//! replay after a crash: the record says which paths may be ours, and the next survey finds out how far
//! the commit came.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use ridgeline_durable::{folder_of, if_present};
use ridgeline_release::{Entry, Manifest, Node, portable};

use crate::changes::{Changes, is_program, parent};
use crate::error::{Error, at};
use crate::record::{Record, Shipped, Stamp};
use crate::site::Site;
use crate::spelling::{self, ShortNames};
use crate::stage::Sound;
use crate::survey::digest;
use crate::threads::Ask;
use crate::undo::Undo;
use crate::volume::set_executable;
use crate::work::Work;

/// The new release is installed.
pub(crate) struct Committed {
    /// Where the player's files, and the shipped files that they had changed, have gone.
    pub displaced: Vec<PathBuf>,
    /// What failed afterwards. The next call makes up for it.
    pub warnings: Vec<Error>,
}

/// Says that the staged files are sound, and on the disk. A commit needs one.
pub(crate) struct Prepared(());

/// Does the slow part ahead, so that the release's key can be checked just before the first change.
pub(crate) fn prepare(work: &Work, staged: &[usize], _: Sound) -> Result<Prepared, Error> {
    let staged = staged.iter().map(|&entry| work.site.staged(work.file(entry).0));
    sync(&work.site, staged.collect()).map(Prepared)
}

/// `confirm` is asked once every file is in place, and its error takes them back.
/// An error other than [`Error::Unfinished`] leaves the old release, and the record of it.
pub(crate) fn apply(
    work: &Work,
    changes: Changes,
    _: Prepared,
    confirm: Ask,
) -> Result<Committed, Error> {
    let Work { site, manifest, release, .. } = work;
    let before = Record::read(&site.root)?;
    let record = Record {
        release: Some(release.clone()),
        placed: changes.ours.clone(),
        incoming: incoming(&changes, manifest),
        adopted: changes.adopted.clone(),
        written: changes.written.clone(),
        lacks_details: false,
    };
    let begun = record.write(&site.root);

    let (undo, displaced, short_names) = Default::default();
    let mut commit = Commit { work, record, undo, displaced, short_names };
    if let Err(cause) = begun.and_then(|()| commit.carry_out(&changes, confirm)) {
        let restore_record = || match Record::read(&site.root) {
            Ok(record) if record == before => Ok(()),
            _ => before.write(&site.root),
        };
        return Err(match commit.undo.take_back().and_then(|()| restore_record()) {
            Ok(()) => cause,
            Err(_) => Error::Unfinished(Box::new(cause)),
        });
    }
    let Commit { mut record, displaced, .. } = commit;
    record.incoming.clear();
    let warnings = Vec::from_iter(record.write(&site.root).err());
    site.tidy();
    Ok(Committed { displaced, warnings })
}

/// Every path that is to change, so that a kill at any of them is seen.
fn incoming(changes: &Changes, manifest: &Manifest) -> BTreeMap<String, Shipped> {
    let entry = |&at: &usize| &manifest.entries()[at];
    let to_place = changes.place.iter().map(entry).map(Shipped::unstamped);
    let to_set = changes.set_mode.iter().map(|at| (entry(at).path.clone(), Shipped::NOTHING));
    let to_remove = changes.remove.iter().map(|path| match changes.ours[path] {
        // Version 0.3.0 would delete any link that is listed as one, whatever its target.
        ours if ours == Shipped::Link || changes.precious.contains(path) => {
            (path.clone(), Shipped::NOTHING)
        }
        ours => (path.clone(), ours),
    });
    to_place.chain(to_set).chain(to_remove).collect()
}

struct Commit<'a> {
    work: &'a Work,
    record: Record,
    undo: Undo,
    displaced: Vec<PathBuf>,
    short_names: ShortNames,
}

impl Commit<'_> {
    fn carry_out(&mut self, changes: &Changes, confirm: Ask) -> Result<(), Error> {
        let Work { site, manifest, .. } = self.work;
        for path in &changes.remove {
            let cleared = self.clear(path, changes, None);
            cleared.map_err(at(&site.root.join(path)))?;
        }
        for entry in changes.place.iter().map(|&at| &manifest.entries()[at]) {
            self.clear(&entry.path, changes, Some(&entry.node))
                .and_then(|()| self.put(entry))
                .map_err(at(&site.root.join(&entry.path)))?;
        }
        for Entry { path, node } in changes.set_mode.iter().map(|&at| &manifest.entries()[at]) {
            let (full, run) = (site.root.join(path), is_program(node));
            let found = check_way(site, path).and_then(|()| full.symlink_metadata());
            let found = found.and_then(|found| match found.is_file() {
                true => Ok(found),
                false => Err(io::Error::other("it is no longer a file; update again")),
            });
            let before = Stamp::of(&full, &found.map_err(at(&full))?);
            self.undo.set_executable(&full, run).map_err(at(&full))?;
            if let Some(Shipped::File(_, Some(stamp))) = self.record.placed.get_mut(path)
                && *stamp == before
            {
                *stamp = stamp.renewed(&full);
            }
        }
        if !changes.is_empty() {
            self.check_all_are_there()?;
        }

        if cfg!(unix) {
            let kept = changes.paths(manifest).map(parent);
            let kept = kept.filter(|it| it.is_empty() || manifest.get(it) == Some(&Node::Folder));
            let homes = self.displaced.iter().map(|path| folder_of(path).to_owned());
            sync(site, kept.map(|path| site.root.join(path)).chain(homes).collect())?;
        }
        confirm.ask()?;
        fs::rename(site.new_manifest(), site.old_manifest()).map_err(at(&site.new_manifest()))
    }

    /// On a disk that takes two names for one, placing or removing a path can take another away.
    fn check_all_are_there(&self) -> Result<(), Error> {
        let Work { site, manifest, .. } = self.work;
        spelling::check_apart(&site.root, manifest)?;
        let mut short_names = ShortNames::default();
        manifest.entries().iter().try_for_each(|Entry { path, .. }| {
            let full = site.root.join(path);
            full.symlink_metadata().and_then(|_| short_names.check(&full)).map_err(at(&full))
        })
    }

    /// Frees `path` for `next`. With no `next`, a folder that holds the player's files stays.
    fn clear(&mut self, path: &str, changes: &Changes, next: Option<&Node>) -> io::Result<()> {
        let site = &self.work.site;
        check_way(site, path)?;
        let (full, volume) = (site.root.join(path), site.volume(path));
        let shipped = self.record.placed.remove(path);
        self.record.adopted.remove(path);
        self.record.written.remove(path);
        let Some(found) = if_present(full.symlink_metadata())? else { return Ok(()) };
        if next.is_some() {
            self.short_names.check(&full)?;
        }
        // The game may have saved since the survey, while the update was downloading.
        let (precious, target) = (changes.precious.contains(path), changes.targets.get(path));
        let shipped = shipped.filter(|it| !precious && is_still(it, target, &full, &found));
        match (shipped, next) {
            (_, Some(Node::Folder)) if found.is_dir() => return Ok(()),
            (Some(Shipped::Folder), _) => {
                // Where it is no folder, it is the player's link to where they moved ours.
                let gone = found.is_dir() && self.undo.remove_folder(&full)?;
                if gone || next.is_none() {
                    return Ok(());
                }
            }
            (Some(Shipped::File(..)), Some(Node::File { .. })) => {
                return self.undo.will_replace(&full, volume);
            }
            (Some(_), _) => return self.undo.remove(&full, volume),
            (None, _) => {}
        }
        let home = site.home_for(path)?;
        // With FUSE, a file that has gone under one spelling may still be found under another.
        if if_present(self.undo.rename(&full, &home))?.is_some() {
            self.displaced.push(home);
        }
        Ok(())
    }

    fn put(&mut self, Entry { path, node }: &Entry) -> io::Result<()> {
        let Work { site, manifest, .. } = self.work;
        let (full, volume, mut stamp) = (site.root.join(path), site.volume(path), None);
        match node {
            Node::Folder if full.is_dir() => {}
            Node::Folder => self.undo.make_folder(&full)?,
            Node::Link(target) => {
                let link = self.undo.spare_name(volume)?;
                make_link(target, &link, leads_to_folder(manifest, path))?;
                self.undo.rename(&link, &full)?;
            }
            Node::File { executable, .. } => {
                let staged = site.staged(path);
                if volume.holds_modes() {
                    set_executable(&staged, *executable)?;
                }
                let before = Stamp::of(&staged, &staged.symlink_metadata()?);
                self.undo.rename(&staged, &full)?;
                stamp = Some(before.renewed(&full));
                self.record.written.insert(path.clone());
            }
        }
        self.record.placed.insert(path.clone(), Shipped::of(node, stamp));
        Ok(())
    }
}

/// Fails if `path` would be reached through a link that is not the player's.
fn check_way(site: &Site, path: &str) -> io::Result<()> {
    let mut folders = path.match_indices('/').map(|(at, _)| &path[..at]);
    match folders.find(|it| site.root.join(it).is_symlink() && !site.is_players_link(it)) {
        Some(link) => Err(io::Error::other(format!("{link} is a link, and should be a folder"))),
        None => Ok(()),
    }
}

/// Whether what was `found` at `path` is what the survey saw. A link had this `target`.
fn is_still(shipped: &Shipped, target: Option<&String>, path: &Path, found: &Metadata) -> bool {
    match shipped {
        Shipped::File(_, None) => false,
        // A backup or a hard link changes a stamp too.
        Shipped::File(wanted, Some(stamp)) => {
            let has_digest = || File::open(path).and_then(digest).is_ok_and(|it| it == *wanted);
            found.is_file()
                && found.len() == stamp.length
                && (stamp.vouches_for(&Stamp::of(path, found)) || has_digest())
        }
        Shipped::Link => path
            .read_link()
            .is_ok_and(|now| target.is_some_and(|it| portable(&now).as_ref() == Some(it))),
        Shipped::Folder => true,
    }
}

/// Makes a symbolic link and reads it back, since Wine reports success and makes none.
#[cfg_attr(unix, expect(unused_variables))]
pub(crate) fn make_link(target: &str, path: &Path, to_folder: bool) -> io::Result<()> {
    #[cfg(unix)]
    std::os::unix::fs::symlink(target, path)?;
    #[cfg(windows)]
    match to_folder {
        true => std::os::windows::fs::symlink_dir(target.replace('/', "\\"), path)?,
        false => std::os::windows::fs::symlink_file(target.replace('/', "\\"), path)?,
    }
    path.read_link()
        .map(drop)
        .map_err(|cause| io::Error::other(format!("the system made no link: {cause}")))
}

/// Whether the link at `path` ends at a folder, which Windows must be told.
fn leads_to_folder(manifest: &Manifest, path: &str) -> bool {
    let (mut reached, mut rest) = (Vec::new(), path.rsplit('/').collect::<Vec<_>>());
    let mut links = 0;
    while let Some(part) = rest.pop() {
        match part {
            "" | "." => {}
            ".." => _ = reached.pop(),
            name => {
                reached.push(name);
                match manifest.get(&reached.join("/")) {
                    Some(Node::Folder) => {}
                    Some(Node::Link(target)) if links < crate::limits::LINKS_FOLLOWED_MAX => {
                        links += 1;
                        reached.pop();
                        rest.extend(target.rsplit('/'));
                    }
                    _ => return false,
                }
            }
        }
    }
    true
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn sync(site: &Site, paths: BTreeSet<PathBuf>) -> Result<(), Error> {
    #[cfg(target_os = "linux")]
    if paths.len() > crate::limits::SEPARATE_SYNCS_MAX {
        let sync = |top: &Path| File::open(top).and_then(|top| Ok(rustix::fs::syncfs(top)?));
        let tops = site.volumes().map(|volume| folder_of(volume.own()));
        return tops.filter(|top| top.is_dir()).try_for_each(|top| sync(top).map_err(at(top)));
    }
    // Windows syncs only what is open for writing, and Unix opens a folder only for reading.
    let sync = |path: &Path| File::options().read(true).write(cfg!(windows)).open(path)?.sync_all();
    paths.iter().try_for_each(|path| sync(path).map_err(at(path)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_followed_through_other_links_but_not_round_a_loop() {
        let link = |target: &str| Node::Link(target.into());
        let entries = [
            ("a", Node::Folder),
            ("a/b", Node::Folder),
            ("a/up", link("../chain/b")),
            ("chain", link("a")),
            ("dangling", link("a/none")),
            ("loop", link("loop")),
        ];
        let entries = entries.map(|(path, node)| Entry { path: path.into(), node });
        let manifest = Manifest::new(entries.into()).unwrap();
        let found = ["a/up", "chain", "dangling", "loop"].map(|it| leads_to_folder(&manifest, it));
        assert_eq!(found, [true, true, false, false]);
    }
}
