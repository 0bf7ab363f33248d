//! Puts the staged files in place. Until this begins, the installed release is untouched.
//!
//! An error takes every change back. Once the last file is in place, and the release's key is still
//! valid, the commit has happened, and whatever fails after that is only a warning. After a crash, the
//! record says which paths may be ours, and the next survey finds out how far the commit came. Only a
//! file that was being patched [in place](crate::commit::in_place) can be neither old nor new, and that is taken back.

use std::collections::BTreeSet;
use std::fs::{self};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use ridgeline_client::Status;
use ridgeline_durable::other_users::LINKS_FOLLOWED_MAX;
use ridgeline_durable::{folder_of, if_present};
use ridgeline_release::{Entry, Manifest, Node};

use crate::base::error::{Error, at};
use crate::base::exclusive::Exclusive;
use crate::base::files::{make_link, sync_one};
use crate::base::limits::CLOCK_TICK;
use crate::base::ownership;
use crate::base::progress::Meter;
use crate::base::threads::Ask;
use crate::commit::checks::{check_way, is_still};
use crate::commit::prepare::{Prepared, build_whole};
use crate::commit::undo::Undo;
use crate::commit::way_back::Done;
use crate::record::rows::{Owner, Placed, Record, Row, Shipped, Stamp};
use crate::record::syncing::sync_folders;
use crate::stage::Sound;
use crate::survey::changes::{Action, Changes, Fate, parent};
use crate::survey::method::Method;
use crate::survey::spelling::{self, ShortNames};
use crate::survey::work::Work;

/// The new release is installed.
pub(crate) struct Committed {
    /// Where the player's files, and the shipped files that they had changed, have gone.
    pub displaced: Vec<PathBuf>,
    /// What failed afterwards. The next call makes up for it.
    pub warnings: Vec<Error>,
}

/// The install as the call found it.
pub(crate) struct Before {
    pub record: Arc<Record>,
    /// If so, the release's own manifest has been stored beside that.
    pub has_other_manifest: bool,
}

/// Takes the install from `before` to the record `next`, whose rows come from `changes`. `confirm` is
/// asked once every file is in place, and its error takes them back. An error other than
/// [`Error::Unfinished`] leaves the old release, and the record of it.
pub(crate) fn apply(
    work: &Work,
    mut changes: Changes,
    before: &Before,
    next: Record,
    prepared: &Prepared,
    confirm: Ask,
) -> Result<Committed, Error> {
    let site = &work.site;
    let mut rows = std::mem::take(&mut changes.rows);
    // A power cut can leave a patched file with new bytes and its old times.
    for log in prepared.logs() {
        if let Some(stamp) = rows.get_mut(log.path()).and_then(Row::stamp_mut) {
            stamp.distrust();
        }
    }
    let is_unfinished = before.record.is_unfinished || !changes.actions.is_empty();
    let record = Record { rows, is_unfinished, ..next };
    let mut begun = record.write_unless(&before.record, &site.root);
    let mut warnings = Vec::new();
    // New stamps and a new signer can wait for room.
    let is_as_before = !is_unfinished
        && !before.has_other_manifest
        && (&record.release, &record.parts) == (&before.record.release, &before.record.parts);
    if is_as_before && begun.as_ref().is_err_and(|error| error.status() == Status::DiskFull) {
        warnings.extend(std::mem::replace(&mut begun, Ok(())).err());
    }

    let (undo, displaced, short_names) = Default::default();
    let mut commit = Commit {
        work,
        prepared,
        record,
        undo,
        displaced,
        short_names,
        placed_trees: BTreeSet::new(),
    };
    if let Err(cause) = begun.and_then(|()| commit.carry_out(before, &changes, confirm)) {
        let restore_record = || match Record::read(&site.root) {
            Ok(record) if record == *before.record => Ok(()),
            _ => before.record.write(&site.root),
        };
        return Err(match commit.undo.take_back(site).and_then(|()| restore_record()) {
            Ok(()) => cause,
            Err(_) => Error::Unfinished(Box::new(cause)),
        });
    }
    let Commit { mut record, displaced, .. } = commit;
    if std::mem::take(&mut record.is_unfinished) {
        for path in &changes.given {
            record.rows.remove(path);
        }
        // Stamps from the tick in which the record is written are not believed.
        std::thread::sleep(CLOCK_TICK);
        warnings.extend(record.write(&site.root).err());
    }
    site.tidy();
    prepared.clear_away();
    Ok(Committed { displaced, warnings })
}

struct Commit<'a> {
    work: &'a Work,
    prepared: &'a Prepared,
    record: Record,
    undo: Undo<'a>,
    displaced: Vec<PathBuf>,
    short_names: ShortNames,
    /// The tops of the trees that are in place.
    placed_trees: BTreeSet<&'a str>,
}

impl Commit<'_> {
    fn carry_out(&mut self, before: &Before, changes: &Changes, confirm: Ask) -> Result<(), Error> {
        let Work { site, manifest, .. } = self.work;
        for action in &changes.actions {
            let path = action.path(manifest);
            let done = match action {
                Action::Remove { old, .. } => {
                    self.record.rows.remove(path);
                    self.clear(path, old, None)
                }
                Action::Place { entry, old } => {
                    self.place(*entry, old)?;
                    continue;
                }
                Action::SetMode { entry } => self.set_mode(&manifest.entries()[*entry]),
            };
            done.map_err(at(&site.root.join(path)))?;
        }
        if !changes.actions.is_empty() {
            let are_apart = || spelling::check_apart(&site.root, manifest);
            let (apart, there) = rayon::join(are_apart, || self.check_all_are_there(changes));
            apart?;
            there?;
        }

        let mut changed = BTreeSet::from_iter(changes.paths(manifest).map(parent));
        if before.record.is_unfinished {
            // Nothing says which folders the earlier commit changed, or whether it synced them.
            changed.extend(before.record.rows.keys().map(|path| parent(path)));
        }
        changed.retain(|path| path.is_empty() || manifest.get(path) == Some(&Node::Folder));
        let homes = self.displaced.iter().map(|path| folder_of(path).to_owned());
        let folders = changed.iter().map(|path| site.root.join(path)).chain(homes);
        sync_folders(site, &folders.collect())?;
        confirm.ask()?;
        if !before.has_other_manifest {
            // An update to another release may have left one.
            let _ = fs::remove_file(site.new_manifest());
            return Ok(());
        }
        fs::rename(site.new_manifest(), site.old_manifest()).map_err(at(&site.new_manifest()))
    }

    fn place(&mut self, number: usize, fate: &Fate) -> Result<(), Error> {
        let entry = &self.work.manifest.entries()[number];
        if self.place_with_tree(number)? {
            return Ok(());
        }
        let full = self.work.site.root.join(&entry.path);
        if *fate == Fate::Stay && full.symlink_metadata().is_ok() {
            self.record.rows.remove(&entry.path);
            // The next call would delete it too.
            let _ = self.prepared.file(number).map(|staged| fs::remove_file(&staged.path));
            return Ok(());
        }
        let staged = match self.prepared.file(number) {
            Some(part) if part.method != Method::Whole => return self.place_part(part, fate),
            whole => whole.map(|whole| (whole.path.as_path(), whole.stamp)),
        };
        self.clear(&entry.path, fate, Some(&entry.node)).map_err(at(&full))?;
        self.put(entry, staged)
    }

    /// Says whether the entry has come with its tree. If something has taken the tree's path meanwhile, or
    /// Windows refuses the rename since a scanner has a file open, its entries are placed one by one.
    fn place_with_tree(&mut self, number: usize) -> Result<bool, Error> {
        let Self { work, prepared, .. } = *self;
        let entry @ Entry { path, node } = &work.manifest.entries()[number];
        let Some(top) = prepared.trees.top_of(path) else { return Ok(false) };
        if top == path
            && let Some(tree) = prepared.trees.staged(top)
        {
            let full = work.site.root.join(top);
            check_way(&work.site, top).map_err(at(&full))?;
            if full.symlink_metadata().is_err() && fs::rename(&tree, &full).is_ok() {
                self.note_tree(number);
                self.placed_trees.insert(top);
            }
        }
        if !self.placed_trees.contains(top) || matches!(node, Node::Link(_)) {
            return Ok(false);
        }
        self.note_placed(entry, prepared.file(number).map(|file| file.stamp));
        Ok(true)
    }

    /// The way back takes a tree apart, since the game may save into it.
    fn note_tree(&mut self, top: usize) {
        let Self { work, prepared, .. } = *self;
        let entries = work.manifest.entries();
        let prefix = format!("{}/", entries[top].path);
        let first = entries.partition_point(|entry| entry.path < prefix);
        let count = entries[first..].partition_point(|entry| entry.path.starts_with(&prefix));
        for number in [top].into_iter().chain(first..first + count) {
            let Entry { path, node } = &entries[number];
            let full = work.site.root.join(path);
            if let Some(file) = prepared.file(number) {
                let shipped = Shipped::of(node, Some(file.stamp));
                self.undo.note(&full, Done::Placed { from: file.path.clone(), shipped });
            } else if *node == Node::Folder {
                self.undo.note(&full, Done::MadeFolder);
            }
        }
    }

    /// Places a file of which only a part is staged. If the old one has been opened, linked or changed
    /// meanwhile, the new one is built beside it, and placed like any other.
    fn place_part(&mut self, part: &Sound, fate: &Fate) -> Result<(), Error> {
        let Self { work, prepared, .. } = *self;
        let entry = &work.manifest.entries()[part.entry];
        let (path, new) = work.file(part.entry);
        let full = work.site.root.join(path);
        check_way(&work.site, path).map_err(at(&full))?;
        if let Some(log) = prepared.log(part.entry)
            && let Some(mut file) = open_unchanged(&full, fate)
        {
            self.undo.patch(&full, log, &mut file).map_err(|cause| match cause.kind() {
                io::ErrorKind::InvalidData => Error::Changed { path: full.clone(), cause },
                _ => at(&full)(cause),
            })?;
            let found = full.symlink_metadata().map_err(at(&full))?;
            self.note_placed(entry, Some(Stamp::of(&full, &found)));
            return Ok(());
        }
        let old = prepared.old_content(path);
        let (built, stamp) = build_whole(work, part, old, &Meter::unheard())?;
        sync_one(&built).map_err(at(&built))?;
        let cleared = if open_unchanged(&full, fate).is_some() {
            self.undo.will_rebuild(&full, [old, new], work.site.volume(path))
        } else {
            self.clear(path, fate, Some(&entry.node))
        };
        cleared.map_err(at(&full))?;
        self.put(entry, Some((&built, stamp)))
    }

    /// On a disk that takes two names for one, placing or removing a path can take another away.
    /// This is also the first look at the files of a tree since their check.
    fn check_all_are_there(&self, changes: &Changes) -> Result<(), Error> {
        let Work { site, manifest, .. } = self.work;
        let entries = manifest.entries().par_iter().enumerate().with_min_len(512);
        entries.try_for_each_init(ShortNames::default, |short_names, (number, entry)| {
            let full = site.root.join(&entry.path);
            let found = full.symlink_metadata().map_err(at(&full))?;
            if let Some(file) = self.prepared.file(number)
                && let Some(top) = self.prepared.trees.top_of(&entry.path)
                && self.placed_trees.contains(top)
                && changes.given.binary_search(&entry.path).is_err()
                && !is_still(&Shipped::of(&entry.node, Some(file.stamp)), &full, &found)
            {
                return Err(Error::changed(&full));
            }
            short_names.check(&full).map_err(at(&full))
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
        let shipped = fate.deleted().filter(|shipped| is_still(shipped, &full, &found));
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
        self.displace(path)
    }

    fn displace(&mut self, path: &str) -> io::Result<()> {
        let site = &self.work.site;
        let full = site.root.join(path);
        self.displaced.extend(site.vacate(path, &full, |home| self.undo.move_all(&full, home))?);
        Ok(())
    }

    /// Renames a file or link of ours to `path`. The game may have saved there since it was cleared.
    fn rename_to(&mut self, path: &str, from: &Path, shipped: Shipped) -> io::Result<()> {
        if !self.undo.is_replacing() {
            self.displace(path)?;
        }
        self.undo.place(from, &self.work.site.root.join(path), shipped)
    }

    /// A file comes from `staged`, which had that stamp when it was checked.
    fn put(&mut self, entry: &Entry, staged: Option<(&Path, Stamp)>) -> Result<(), Error> {
        let Entry { path, node } = entry;
        let Work { site, manifest, .. } = self.work;
        let full = site.root.join(path);
        let mut stamp = None;
        match node {
            Node::Folder if full.is_dir() => {}
            Node::Folder => self.undo.make_folder(&full).map_err(at(&full))?,
            Node::Link(target) => {
                let link = self.undo.spare_name(site.volume(path)).map_err(at(&full))?;
                make_link(target, &link, leads_to_folder(manifest, path))
                    .and_then(|()| self.rename_to(path, &link, Shipped::of(node, None)))
                    .map_err(at(&full))?;
            }
            Node::File { .. } => {
                let (staged, checked) = staged.expect("each file that is placed is staged");
                stamp = Some(self.put_file(entry, staged, checked, &full)?);
            }
        }
        self.note_placed(entry, stamp);
        Ok(())
    }

    /// Gives the file's stamp at `full`. Fails if it has been written to since it was `checked`.
    fn put_file(
        &mut self,
        Entry { path, node }: &Entry,
        staged: &Path,
        checked: Stamp,
        full: &Path,
    ) -> Result<Stamp, Error> {
        let gone = |cause| Error::Changed { path: staged.into(), cause };
        let found = staged.symlink_metadata().map_err(gone)?;
        let before = Stamp::of(staged, &found);
        if !is_still(&Shipped::of(node, Some(checked)), staged, &found) {
            return Err(Error::changed(staged));
        }
        self.rename_to(path, staged, Shipped::of(node, Some(before))).map_err(at(full))?;
        let after = Stamp::of(full, &full.symlink_metadata().map_err(at(full))?);
        if !before.shows_no_write_until(&after) {
            return Err(Error::changed(full));
        }
        Ok(after)
    }

    fn note_placed(&mut self, Entry { path, node }: &Entry, stamp: Option<Stamp>) {
        let shipped = Shipped::of(node, stamp);
        let row = self.record.rows.get_mut(path).expect("each action's path has a row");
        row.placed = Some(Placed { owner: Owner::Install, shipped });
        row.incoming = None;
    }

    fn set_mode(&mut self, Entry { path, node }: &Entry) -> io::Result<()> {
        let full = self.work.site.root.join(path);
        check_way(&self.work.site, path)?;
        let found = full.symlink_metadata()?;
        if !found.is_file() {
            return Err(io::Error::other("it is no longer a file; update again"));
        }
        ownership::check_file(&full, &found).map_err(io::Error::other)?;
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

/// The file at `path`, if it may be deleted, is what the survey saw, and is in nobody else's use.
fn open_unchanged(path: &Path, fate: &Fate) -> Option<Exclusive> {
    let stamp_now = || Some(Stamp::of(path, &path.symlink_metadata().ok()?));
    let before = stamp_now()?;
    if !is_still(fate.deleted()?, path, &path.symlink_metadata().ok()?) {
        return None;
    }
    Exclusive::open(path).filter(|_| stamp_now() == Some(before))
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
                    Some(Node::Link(target)) if links < LINKS_FOLLOWED_MAX => {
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
