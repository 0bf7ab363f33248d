//! Puts the staged files in place. Until this begins, the installed release is untouched.
//!
//! An error takes every change back. Once the last file is in place, and the release's key is still
//! valid, the commit has happened, and whatever fails after that is only a warning. There is nothing to
//! replay after a crash: the record says which paths may be ours, and the next survey finds out how far
//! the commit came.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use ridgeline_durable::{folder_of, if_present};
use ridgeline_release::{Entry, Manifest, Node, portable};

use crate::changes::{Action, Changes, Fate, parent};
use crate::error::{Error, at};
use crate::record::{Owner, Placed, Record, Row, Shipped, Stamp};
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

/// Takes the install from the record `before` to `next`, whose rows come from `changes`. `confirm` is
/// asked once every file is in place, and its error takes them back. An error other than
/// [`Error::Unfinished`] leaves the old release, and the record of it.
pub(crate) fn apply(
    work: &Work,
    mut changes: Changes,
    [before, next]: [Record; 2],
    _: Prepared,
    confirm: Ask,
) -> Result<Committed, Error> {
    let site = &work.site;
    let rows = std::mem::take(&mut changes.rows);
    let record = Record { rows, is_unfinished: !changes.actions.is_empty(), ..next };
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
    record.is_unfinished = false;
    let warnings = Vec::from_iter(record.write(&site.root).err());
    site.tidy();
    Ok(Committed { displaced, warnings })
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
        for action in &changes.actions {
            let path = action.path(manifest);
            let done = match action {
                Action::Remove { old, .. } => {
                    self.record.rows.remove(path);
                    self.clear(path, old, None)
                }
                Action::Place { entry, old } => {
                    let entry = &manifest.entries()[*entry];
                    self.clear(path, old, Some(&entry.node)).and_then(|()| self.put(entry))
                }
                Action::SetMode { entry } => self.set_mode(&manifest.entries()[*entry]),
            };
            done.map_err(at(&site.root.join(path)))?;
        }
        if !changes.actions.is_empty() {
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
    fn clear(&mut self, path: &str, fate: &Fate, next: Option<&Node>) -> io::Result<()> {
        let site = &self.work.site;
        check_way(site, path)?;
        let (full, volume) = (site.root.join(path), site.volume(path));
        let Some(found) = if_present(full.symlink_metadata())? else { return Ok(()) };
        if next.is_some() {
            self.short_names.check(&full)?;
        }
        // The game may have saved since the survey, while the update was downloading.
        let shipped = match fate {
            Fate::Displace => None,
            Fate::Delete(shipped) | Fate::KeepDifference(shipped) => Some(shipped),
        };
        let shipped = shipped.filter(|shipped| is_still(shipped, &full, &found));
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
        if if_present(self.undo.move_all(&full, &home))?.is_some() {
            self.displaced.push(home);
        }
        Ok(())
    }

    fn put(&mut self, Entry { path, node }: &Entry) -> io::Result<()> {
        let Work { site, manifest, .. } = self.work;
        let full = site.root.join(path);
        let volume = site.volume(path);
        let mut stamp = None;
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
                stamp = Some(Stamp::of(&staged, &staged.symlink_metadata()?));
                self.undo.rename(&staged, &full)?;
            }
        }
        let shipped = Shipped::of(node, stamp.map(|stamp| stamp.renewed(&full)));
        let row = self.record.rows.get_mut(path).expect("each action's path has a row");
        row.placed = Some(Placed { owner: Owner::Install, shipped });
        row.incoming = None;
        Ok(())
    }

    fn set_mode(&mut self, Entry { path, node }: &Entry) -> io::Result<()> {
        let full = self.work.site.root.join(path);
        check_way(&self.work.site, path)?;
        let found = full.symlink_metadata()?;
        if !found.is_file() {
            return Err(io::Error::other("it is no longer a file; update again"));
        }
        let before = Stamp::of(&full, &found);
        self.undo.set_executable(&full, matches!(node, Node::File { executable: true, .. }))?;
        if let Some(stamp) = self.record.rows.get_mut(path).and_then(Row::stamp_mut)
            && *stamp == before
        {
            *stamp = stamp.renewed(&full);
        }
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

/// Whether what was `found` at `path` is what the survey saw.
fn is_still(shipped: &Shipped, path: &Path, found: &Metadata) -> bool {
    match shipped {
        Shipped::File(_, None) => false,
        // A backup or a hard link changes a stamp too.
        Shipped::File(wanted, Some(stamp)) => {
            let has_digest = || File::open(path).and_then(digest).is_ok_and(|it| it == *wanted);
            found.is_file()
                && found.len() == stamp.length
                && (stamp.vouches_for(&Stamp::of(path, found)) || has_digest())
        }
        Shipped::Link(target) => {
            path.read_link().is_ok_and(|now| portable(&now).as_ref() == Some(target))
        }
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
