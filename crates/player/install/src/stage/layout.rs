//! Picks a method for each changed file, by the room on its disk and by what an earlier call has staged.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Instant;

use rayon::prelude::*;
use ridgeline_durable::folder_of;
use ridgeline_release::{Content, Entry, Node};
use walkdir::DirEntry;

use super::trees::Trees;
use crate::base::error::{Error, at};
use crate::base::exclusive::{Exclusive, are_openers_seen};
use crate::base::files::free_space;
use crate::base::files::is_layered;
use crate::base::inode;
use crate::base::limits::{CLOSING_WAIT_MAX, LONG_FILE_BYTES, OPENERS_CHECKED_EVERY};
use crate::survey::changes::{Action, Changes, Fate};
use crate::survey::found::{Disk, Found};
use crate::survey::method::{Method, Room, is_data};
use crate::survey::running;
use crate::survey::work::Work;

/// A file to stage.
#[derive(Clone)]
pub(crate) struct Job<'a> {
    pub entry: usize,
    pub new: &'a Content,
    /// What is at its path now.
    pub old: Option<&'a Content>,
    pub method: Method,
    pub staged: PathBuf,
    /// An earlier call left the staged file.
    pub is_resumed: bool,
    /// The room that it has yet to take.
    room: Room,
    /// The old file is long, and is deleted, which frees its room.
    frees_room: bool,
    /// It would, if it were not in another program's use.
    is_in_use: bool,
}

/// The files to stage.
pub(crate) struct Layout<'a> {
    pub jobs: Vec<Job<'a>>,
    pub trees: Trees,
    /// The folders of those, each before what it holds.
    folders: Vec<PathBuf>,
    /// What earlier calls have staged, each folder after what it holds.
    left: Vec<DirEntry>,
    /// The files among that.
    found: HashSet<PathBuf>,
}

impl<'a> Layout<'a> {
    /// Changes nothing.
    pub fn choose(work: &'a Work, disk: &'a Disk, changes: &Changes) -> Result<Self, Error> {
        let trees = Trees::choose(&work.site, &work.manifest, disk, changes);
        let placed = changes.placed().map(|entry| &work.manifest.entries()[entry]);
        let folders = placed.filter(|entry| entry.node == Node::Folder);
        let folders = folders.filter_map(|entry| trees.staged(&entry.path)).collect();
        let left = work.site.all_staged()?;
        let files = left.iter().filter(|found| found.file_type().is_file());
        let found = files.map(|found| found.path().to_owned()).collect();
        let mut layout = Self { jobs: Vec::new(), trees, folders, left, found };
        let jobs =
            changes.actions.par_iter().filter_map(|action| layout.quickest(work, disk, action));
        layout.jobs = jobs.collect();
        for (stage, room) in rooms(work, &layout.jobs) {
            // Files that take turns keep the game from starting for longer, so they do only where room is short.
            if room.bytes() > free_space(&stage) / 2 {
                layout.jobs = layout.tightest(work, |job| {
                    work.site.volume(work.file(job.entry).0).stage() == stage
                });
            }
        }
        Ok(layout)
    }

    /// As [`Layout::choose`]. While room is lacking, it waits a little for long files that are in use.
    pub fn choose_to_fit(work: &'a Work, disk: &'a Disk, changes: &Changes) -> Result<Self, Error> {
        let began = Instant::now();
        let mut layout = Self::choose(work, disk, changes)?;
        let is_closed =
            |job: &Job| Exclusive::open(&work.site.root.join(work.file(job.entry).0)).is_some();
        while layout.jobs.iter().any(|job| job.is_in_use)
            && rooms(work, &layout.jobs)
                .iter()
                .any(|(stage, room)| room.bytes() > free_space(stage))
            && began.elapsed() < CLOSING_WAIT_MAX
        {
            std::thread::sleep(OPENERS_CHECKED_EVERY);
            work.watcher.check().map_err(at(&work.site.root))?;
            if layout.jobs.iter().any(|job| job.is_in_use && is_closed(job)) {
                layout = Self::choose(work, disk, changes)?;
            }
        }
        Ok(layout)
    }

    /// The room that the files have yet to take.
    pub fn room(&self, work: &Work) -> u64 {
        total_room(work, &self.jobs)
    }

    /// The least room that they could do with.
    pub fn least_room(&self, work: &Work) -> u64 {
        if self.jobs.iter().filter(|job| job.frees_room).count() < 2 {
            return self.room(work);
        }
        total_room(work, &self.tightest(work, |_| true))
    }

    /// Deletes the staged files that nobody wants. Fails if the wanted ones have no room even so,
    /// beside `other_bytes` in the install's own folder. Then makes the trees' folders.
    pub fn make_room(&mut self, work: &Work, other_bytes: u64) -> Result<(), Error> {
        let resumed = self.jobs.iter().filter(|job| job.is_resumed);
        let resumed: HashSet<_> = resumed.map(|job| job.staged.as_path()).collect();
        let folders: HashSet<_> = self.folders.iter().map(PathBuf::as_path).collect();
        for found in self.left.drain(..) {
            let path = found.path();
            match found.file_type().is_dir() {
                true if !folders.contains(path) => fs::remove_dir(path).map_err(at(path))?,
                false if !resumed.contains(path) => fs::remove_file(path).map_err(at(path))?,
                _ => {}
            }
        }
        let mut rooms = rooms(work, &self.jobs);
        rooms.entry(work.site.first_volume().stage()).or_default().lasting += other_bytes;
        rooms.iter().try_for_each(|(stage, room)| work.site.make_room(stage, room.bytes()))?;
        self.folders.iter().try_for_each(|folder| fs::create_dir_all(folder).map_err(at(folder)))
    }

    /// The job that writes least, unless an earlier call has begun another.
    fn quickest(&self, work: &'a Work, disk: &'a Disk, action: &Action) -> Option<Job<'a>> {
        let Action::Place { entry, old: fate } = action else { return None };
        let listed @ Entry { path, node } = &work.manifest.entries()[*entry];
        let new = node.content()?;
        let found = disk.found.get(path);
        let old = found.and_then(Found::content);
        let whole = self.job(work, *entry, old, Method::Whole);
        let Some(old) = old.filter(|old| old.length() >= LONG_FILE_BYTES) else {
            return Some(whole);
        };
        // A container's file system copies a file that is opened for writing.
        if *fate == Fate::Displace || is_layered(folder_of(&work.site.root.join(path))) {
            return Some(whole);
        }
        let full = work.site.root.join(path);
        if !are_openers_seen(&full, work.site.volume(path)) {
            return Some(whole);
        }
        let is_ours_alone = Exclusive::open(&full).is_some();
        let frees_room = is_ours_alone && !may_share_blocks(&full);
        let is_in_use =
            !is_ours_alone && matches!(found, Some(Found::File { is_linked: false, .. }));
        let whole = Job { frees_room, is_in_use, ..whole };
        if whole.is_resumed {
            return Some(whole);
        }
        let partly =
            |method| Job { frees_room, is_in_use, ..self.job(work, *entry, Some(old), method) };
        let keeps_mode = found.is_some_and(|found| !found.has_other_mode(node));
        let mut job = None;
        if keeps_mode && is_data(listed) && !running::is_launchers(work, path) {
            job = Method::in_place(old, new)
                .map(partly)
                .filter(|job| is_ours_alone || job.is_resumed);
        }
        if job.is_none()
            && self.found.contains(&staged_path(
                work,
                *entry,
                Some(old),
                &Method::InTurn(Vec::new()),
            ))
        {
            job = Method::in_turn(old, new).map(partly);
        }
        let needs_room_for_whole = |job: &Job| match job.method {
            Method::InPlace(_) => !is_ours_alone,
            _ => !frees_room,
        };
        if let Some(job) = job.as_mut().filter(|job| needs_room_for_whole(job)) {
            job.room = Room { lasting: job.room.lasting + whole.room.lasting, passing: 0 };
        }
        job.or(Some(whole))
    }

    /// The jobs, with the picked ones taking turns if that saves room.
    fn tightest(&self, work: &Work, is_picked: impl Fn(&Job) -> bool) -> Vec<Job<'a>> {
        let in_turn = |job: &Job<'a>| {
            let old = job
                .old
                .filter(|_| job.frees_room && job.method == Method::Whole && is_picked(job))?;
            let Job { method, staged, is_resumed, room, .. } =
                self.job(work, job.entry, job.old, Method::in_turn(old, job.new)?);
            Some(Job { method, staged, is_resumed, room, ..job.clone() })
        };
        let jobs =
            Vec::from_iter(self.jobs.iter().map(|job| in_turn(job).unwrap_or_else(|| job.clone())));
        if total_room(work, &jobs) < self.room(work) { jobs } else { self.jobs.clone() }
    }

    fn job<'b>(
        &self,
        work: &'b Work,
        entry: usize,
        old: Option<&'b Content>,
        method: Method,
    ) -> Job<'b> {
        let (path, new) = work.file(entry);
        let staged =
            self.trees.staged(path).unwrap_or_else(|| staged_path(work, entry, old, &method));
        // Writing to a staged file would change the file that it is a hard link to.
        let is_resumed = self.found.contains(&staged)
            && staged.metadata().is_ok_and(|found| !inode::is_linked(&found));
        let mut room = method.room(old, new);
        if is_resumed {
            room.lasting = room.lasting.saturating_sub(allocated(&staged).unwrap_or(0));
        }
        Job {
            entry,
            new,
            old,
            method,
            staged,
            is_resumed,
            room,
            frees_room: false,
            is_in_use: false,
        }
    }
}

/// Which sections are staged depends on the method and on both contents, so the name does too.
fn staged_path(work: &Work, entry: usize, old: Option<&Content>, method: &Method) -> PathBuf {
    let (path, new) = work.file(entry);
    let whole = work.site.staged(path);
    let (kind, old) = match (method, old) {
        (Method::InPlace(_), Some(old)) => ("place", old),
        (Method::InTurn(_), Some(old)) => ("turn", old),
        _ => return whole,
    };
    whole.with_extension(format!(
        "{kind}-{:.16}-{:.16}",
        old.digest.to_string(),
        new.digest.to_string()
    ))
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn may_share_blocks(path: &Path) -> bool {
    #[cfg(target_os = "linux")]
    return super::snapshots::may_hold(path);
    #[cfg(not(target_os = "linux"))]
    false
}

fn allocated(path: &Path) -> Option<u64> {
    fs4::FileExt::allocated_size(&File::open(path).ok()?).ok()
}

/// The room that the jobs need, by the folder that they are staged in.
fn rooms(work: &Work, jobs: &[Job]) -> HashMap<PathBuf, Room> {
    let mut rooms = HashMap::<PathBuf, Room>::new();
    let volume = |job: &Job| work.site.volume(work.file(job.entry).0);
    for jobs in jobs.chunk_by(|a, b| std::ptr::eq(volume(a), volume(b))) {
        let room = rooms.entry(volume(&jobs[0]).stage()).or_default();
        *room = jobs.iter().fold(*room, |room, job| room.and(job.room));
    }
    rooms
}

fn total_room(work: &Work, jobs: &[Job]) -> u64 {
    rooms(work, jobs).values().map(|room| room.bytes()).sum()
}
