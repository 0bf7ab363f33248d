//! The durable store of immutable trees, addressed by root.
//!
//! A tree is written to a pack, the pack is synced, and only then does the index list the tree.
//! Space is freed in the opposite order. So after any crash the index lists only whole trees, and
//! what it does not list is found again by [`Store::salvage`].
//!
//! A tree may borrow bytes that earlier trees of its publisher brought. It points at the bytes and
//! not at those trees, and a byte is freed only with its last user, so trees can go in any order.
//!
//! Methods block unless they are `async`.

mod assembly;
mod blocks;
mod check;
mod committer;
mod coverage;
#[cfg(feature = "testing")]
pub mod fuzzing;
mod index;
mod leaves;
mod lending;
mod missing;
mod packs;
mod record;
mod row;
mod salvage;
mod sharing;
mod summary;
mod summing;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io};

use parking_lot::{Mutex, MutexGuard};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use ridgeline_durable::{is_single_threaded, sync_folder};
use ridgeline_proof::{Hash, Time, lab};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

pub use self::assembly::{Flaw, Gaps, Incoming, Record};
pub use self::check::{Checked, Loaded};
use self::committer::{Change, Job};
pub use self::coverage::{Coverage, Extent};
use self::index::Index;
pub use self::index::{
    Dispute, Edit, Era, Handovers, Indexed, Mark, NamePlace, Snapshot, trace_bytes,
};
pub use self::leaves::{Fate, Urgency};
use self::packs::{Packs, Retainer, Written};
use self::record::Header;
pub use self::record::{Located, Outline, bounds, span};
pub use self::row::{Pin, Placement, Purpose, TreeRow, Wants};
pub use self::sharing::{Borrower, hooks};
pub use self::summary::Summary;
use self::summing::summarize;
use crate::limits::{COMMIT_JOBS_MAX, OUTLINE_CACHE_BYTES, SIMULATED_COMMIT_TIME};

#[derive(Clone)]
struct ByMemory;

impl Weighter<Hash, Arc<Outline>> for ByMemory {
    fn weight(&self, _: &Hash, outline: &Arc<Outline>) -> u64 {
        outline.memory_bytes()
    }
}

/// What the store shares with its committer.
struct Shared {
    packs: Arc<Packs>,
    index: Index,
    /// Never held while the disk works, nor while waiting for a lock that is.
    summary: Mutex<Summary>,
    outlines: Cache<Hash, Arc<Outline>, ByMemory>,
    /// Retained ranges that await salvage.
    unlisted: Mutex<Vec<Extent>>,
    /// See [`Store::progress`].
    progress: AtomicU64,
    /// When each piece of [timed](Shared::timed) work began that is under way, the oldest first.
    busy_since: Mutex<Vec<Time>>,
}

impl Shared {
    /// Does work that only a hung disk makes long.
    fn timed<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Time::now();
        self.busy_since.lock().push(began);
        let outcome = work();
        let mut busy_since = self.busy_since.lock();
        let own = busy_since.iter().position(|&since| since == began);
        busy_since.remove(own.expect("only this call takes it out"));
        outcome
    }

    /// Opens the index again after `failure`, or starts a new one if it is damaged.
    fn recover(&self, failure: &io::Error) -> io::Result<()> {
        let (anew, listed) = self.index.reopen(Some(failure), summarize)?;
        self.unlisted.lock().extend(self.packs.relist(&listed));
        let mut summary = self.summary.lock();
        *summary = Summary::succeeding(&summary, anew);
        self.outlines.clear();
        Ok(())
    }
}

/// A change that is on its way to the disk.
#[must_use]
pub struct Commit {
    outcome: oneshot::Receiver<io::Result<()>>,
    /// A simulation has no committer, so there whoever waits does the job.
    undone: Option<(Arc<Shared>, Job)>,
}

impl Commit {
    /// Blocks until the change is on disk.
    pub fn wait(mut self) -> io::Result<()> {
        let Some((shared, job)) = self.undone else {
            return self.outcome.blocking_recv().map_err(io::Error::other)?;
        };
        committer::sync_and_commit(&shared, vec![job]);
        self.outcome.try_recv().map_err(io::Error::other)?
    }

    /// Waits until the change is on disk.
    pub async fn done(self) -> io::Result<()> {
        if self.undone.is_none() {
            return self.outcome.await.map_err(io::Error::other)?;
        }
        sleep(SIMULATED_COMMIT_TIME).await;
        self.wait()
    }
}

/// Why a tree is being stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    /// This upload brought it, and pins it.
    Upload(Pin),
    /// It was found in a pack.
    Salvage,
    /// A name needs it. If that name has gone meanwhile, the tree is not stored.
    Repair,
    /// It replaces a record of the first format, at no cost to the quota.
    Upgrade,
}

/// The store.
pub struct Store {
    shared: Arc<Shared>,
    committer: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
    reserve_bytes: u64,
    /// The running time that earlier runs had saved, and when this one began.
    opened: (Duration, Instant),
}

impl Store {
    /// Opens or creates the store in `folder`. It takes no tree that would leave the disk with
    /// less than `reserve_bytes`.
    pub fn open(folder: &Path, reserve_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(folder.join("packs"))?;
        let index = Index::closed(&folder.join("index.redb"));
        let (summary, listed) = index.reopen(None, summarize)?;
        // A receipt is worthless if a power cut can still lose the name of a folder above it.
        folder.canonicalize()?.ancestors().take(3).try_for_each(sync_folder)?;
        let (packs, survey) = Packs::open(&folder.join("packs"), &listed)?;
        let opened = (index.read(Snapshot::running_time)?, Instant::now());
        let shared = Arc::new(Shared {
            packs,
            index,
            summary: Mutex::new(summary),
            outlines: Cache::with_weighter(4096, OUTLINE_CACHE_BYTES, ByMemory),
            unlisted: Mutex::new(survey.unlisted),
            progress: AtomicU64::new(0),
            busy_since: Mutex::default(),
        });
        let start = || {
            let ((jobs, queue), shared) = (mpsc::channel(COMMIT_JOBS_MAX), shared.clone());
            let thread = std::thread::Builder::new().name("committer".into());
            thread.spawn(move || committer::run(&shared, queue)).map(|thread| (jobs, thread))
        };
        let committer = (!is_single_threaded()).then(start).transpose()?;
        let store = Self { shared, committer, reserve_bytes, opened };
        store.mark_users_of(&survey.absent).map(|()| store)
    }

    /// Marks every tree that uses any of these lost bytes.
    fn mark_users_of(&self, lost: &Coverage<1>) -> io::Result<()> {
        if lost.iter().next().is_none() {
            return Ok(());
        }
        let users = self.read(|index| index.users_of(lost))?;
        let mark =
            |edit: &mut Edit| users.into_iter().try_for_each(|it| check::mark_damaged(edit, it));
        // On a thread of its own, since a runtime's thread may open the store and may not block.
        let marked = std::thread::scope(|scope| scope.spawn(|| self.change(mark)).join());
        marked.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// The totals and work lists. Hold this only briefly.
    pub fn summary(&self) -> MutexGuard<'_, Summary> {
        self.shared.summary.lock()
    }

    /// Counts work for an upload that has yet to store anything.
    pub fn note_progress(&self) {
        self.shared.progress.fetch_add(1, Ordering::Relaxed);
    }

    /// A number that rises whenever trees are stored, or are read back, made or fetched for an upload.
    pub fn progress(&self) -> u64 {
        self.shared.progress.load(Ordering::Relaxed)
    }

    /// When the oldest write, commit or look at the free space began that is under way. Does not block.
    pub fn busy_since(&self) -> Option<Time> {
        self.shared.busy_since.lock().first().copied()
    }

    /// How long origins have run on this index. No change of the date moves it, and a crash or an
    /// old disk can only set it back.
    pub fn running_time(&self) -> Duration {
        self.opened.0 + self.opened.1.elapsed()
    }

    /// Reads the index.
    pub fn read<T>(&self, read: impl FnOnce(&Snapshot) -> Indexed<T>) -> io::Result<T> {
        self.shared.index.read(read).inspect_err(|error| self.reopen_index(error))
    }

    /// A change that fails makes the committer check the index and open it again.
    fn reopen_index(&self, cause: &io::Error) {
        let (cause, seen) = (committer::copy_of(cause), self.shared.index.openings());
        let shared = self.shared.clone();
        // Many readers meet the same damage, and only the first report may discard the index.
        let change = move |_: &mut Edit| match shared.index.openings() == seen {
            true => Err(redb::Error::Io(cause)),
            false => Ok(()),
        };
        let (change, done) = (Box::new(change), oneshot::channel().0);
        let job = Job { pack: None, retainers: Vec::new(), change, done };
        let _ = self.committer.as_ref().map(|(jobs, _)| jobs.try_send(job));
    }

    /// The rows of these trees.
    pub fn rows(&self, roots: &[Hash]) -> io::Result<Vec<Option<TreeRow>>> {
        self.read(|index| roots.iter().map(|root| index.tree(root)).collect())
    }

    /// Pins those of these trees that have a row.
    pub fn pin(&self, roots: Vec<Hash>, pin: Pin, wants: Wants) -> io::Result<()> {
        let pin =
            move |row: &mut Option<TreeRow>| row.iter_mut().for_each(|row| row.pin(pin, wants));
        self.change(move |edit| roots.into_iter().try_for_each(|root| edit.update(root, pin)))
    }

    /// The space that is left on the disk.
    pub fn free_bytes(&self) -> io::Result<u64> {
        self.shared.timed(|| self.shared.packs.free_bytes())
    }

    /// A file with no name on the disk of the packs.
    pub fn temporary_file(&self) -> io::Result<fs::File> {
        self.shared.packs.temporary_file()
    }

    /// Changes the index, along with whatever else is waiting.
    pub fn change(
        &self,
        change: impl FnOnce(&mut Edit) -> Indexed<()> + Send + 'static,
    ) -> io::Result<()> {
        self.begin_change(change).wait()
    }

    /// Like [`Store::change`], but does not wait for the disk.
    pub fn begin_change(
        &self,
        change: impl FnOnce(&mut Edit) -> Indexed<()> + Send + 'static,
    ) -> Commit {
        self.submit(None, Vec::new(), Box::new(change))
    }

    /// Checks that the disk has room for this many more bytes.
    pub fn check_room(&self, bytes: u64) -> io::Result<()> {
        let (free, reserve) = (self.free_bytes()?, self.reserve_bytes);
        if bytes == 0 || free.saturating_sub(reserve) >= bytes {
            return Ok(());
        }
        let why = format!("no room for {bytes} bytes: {free} are free and {reserve} must stay so");
        Err(io::Error::new(io::ErrorKind::StorageFull, why))
    }

    /// Stores a tree. A good copy is replaced only by [a better one](Placement::improves_on).
    pub fn put(&self, record: Record, arrival: Arrival) -> io::Result<Commit> {
        let Record { header, own, borrowed, gaps } = record;
        let front = header.encode();
        let old = || self.read(|index| Ok(index.tree(&header.root)?.and_then(|row| row.stored)));
        // The damaged copy then gives back as much.
        let replaces_damage = arrival == Arrival::Repair && old()?.is_some_and(|copy| copy.damaged);
        if !replaces_damage {
            self.check_room((front.len() + own.len()) as u64)?;
        }
        let (pack, at, retainer) =
            self.shared.timed(|| self.shared.packs.append([&front, &own]))?;
        let unreadable = || io::Error::other("a tree's header would not read back");
        let mut placement =
            Located::parse(&front, at).ok_or_else(unreadable)?.without(&gaps).placement;
        if arrival == Arrival::Upgrade {
            placement.uncharged = placement.record.len;
        }
        Ok(self.list(&header, placement, arrival, pack, vec![retainer, borrowed]))
    }

    fn list(
        &self,
        header: &Header,
        placement: Placement,
        arrival: Arrival,
        pack: Arc<Written>,
        retainers: Vec<Retainer>,
    ) -> Commit {
        let (root, publisher) = (header.root, header.layout.publisher());
        let hooks =
            if placement.is_old || placement.damaged { Vec::new() } else { hooks(&header.sketch) };
        let change = move |edit: &mut Edit| {
            let (record, mut is_new) = (placement.record, false);
            // A tree that an index in use does not list was deleted, or never got a receipt.
            let dropped = arrival == Arrival::Salvage && edit.cursor()?.size > 0;
            edit.update(root, |slot| {
                if matches!(arrival, Arrival::Upload(_) | Arrival::Salvage) {
                    slot.get_or_insert_with(|| TreeRow {
                        dropped,
                        spared: arrival == Arrival::Salvage && !dropped,
                        ..TreeRow::new(publisher.clone())
                    });
                }
                let Some(row) = slot else { return };
                is_new = if placement.damaged {
                    row.stored.is_none()
                } else {
                    row.intact().is_none_or(|copy| placement.improves_on(copy))
                };
                if is_new {
                    row.stored = Some(placement);
                }
                if let Arrival::Upload(pin) = arrival {
                    row.pin(pin, Wants::AllLeaves);
                }
            })?;
            if is_new { edit.hook(&publisher, record, root, &hooks) } else { Ok(()) }
        };
        self.submit(Some(pack), retainers, Box::new(change))
    }

    fn submit(
        &self,
        pack: Option<Arc<Written>>,
        retainers: Vec<Retainer>,
        change: Change,
    ) -> Commit {
        let (done, outcome) = oneshot::channel();
        let job = Job { pack, retainers, change, done };
        let Some((jobs, _)) = &self.committer else {
            return Commit { outcome, undone: Some((self.shared.clone(), job)) };
        };
        // If the committer is gone, `done` is dropped and the wait fails.
        let _ = jobs.blocking_send(job);
        Commit { outcome, undone: None }
    }

    /// See [`crate::Origin::outline`].
    pub fn outline(&self, root: &Hash, wait: bool) -> io::Result<Option<Arc<Outline>>> {
        if !wait {
            let cached = self.shared.outlines.get(root);
            return cached.map(Some).ok_or_else(|| io::ErrorKind::WouldBlock.into());
        }
        let load = || {
            let row = self.read(|index| index.tree(root)).map_err(Some)?;
            let copy = row.and_then(|row| row.stored).ok_or(None)?;
            let located = self.locate(&copy).map_err(Some)?;
            located.and_then(|it| Outline::check(it, root)).map(Arc::new).ok_or(None)
        };
        self.shared.outlines.get_or_insert_with(root, load).map(Some).or_else(|error| match error {
            Some(error) => Err(error),
            None => Ok(None),
        })
    }

    /// See [`crate::Origin::read_leaves`].
    pub fn read_leaves(
        &self,
        root: &Hash,
        leaves: Range<u32>,
        into: &mut [u8],
        wait: bool,
    ) -> io::Result<Option<usize>> {
        let Some(outline) = self.outline(root, wait)? else { return Ok(None) };
        if outline.gaps.touch(leaves.clone()) {
            return Ok(None);
        }
        let range = outline.payloads(leaves).ok_or(io::ErrorKind::InvalidInput)?;
        let mut rest = into.get_mut(..range.len()).ok_or(io::ErrorKind::InvalidInput)?;
        for (part, extent) in outline.map.locate(range.clone()) {
            let into = rest.split_off_mut(..part.len()).expect("the parts add up to the range");
            self.shared.packs.read(extent, into, wait)?;
        }
        Ok(Some(range.len()))
    }

    /// The header of a good copy.
    pub fn describe(&self, root: &Hash) -> io::Result<Option<Located>> {
        let Some(copy) = self.intact_copy(root)? else { return Ok(None) };
        self.header_of(root, &copy)
    }

    /// The header of a copy, which may be damaged elsewhere.
    pub fn header_of(&self, root: &Hash, copy: &Placement) -> io::Result<Option<Located>> {
        Ok(self.locate(copy)?.filter(|located| located.header.root == *root))
    }

    /// What a row becomes once its ended leaves are erased. Writing it to the index frees their
    /// bytes, unless another tree uses those too. `None` if the header does not read.
    pub fn erased(&self, root: &Hash, row: &TreeRow) -> io::Result<Option<TreeRow>> {
        let Some(copy) = &row.stored else { return Ok(None) };
        let Some(located) = self.header_of(root, copy)? else { return Ok(None) };
        let mut leaves = row.to_erase();
        if lab::planted("erase-a-neighbour") {
            leaves = leaves.iter().map(|range| range.start.saturating_sub(1)..range.end).collect();
        }
        let copy = Placement { damaged: copy.damaged, ..located.without(&leaves).placement };
        Ok(Some(TreeRow { stored: Some(copy), ..row.clone() }))
    }

    /// Waits until the bytes that earlier changes freed are off the disk. Returns whether that has
    /// worked for all bytes since the store was opened.
    pub fn finish_freeing(&self) -> io::Result<bool> {
        self.change(|_| Ok(()))?;
        Ok(!self.shared.packs.has_failed_to_free())
    }

    /// Makes the next read of a tree look it up again.
    pub fn forget_outline(&self, root: &Hash) {
        self.shared.outlines.remove(root);
    }

    fn locate(&self, copy: &Placement) -> io::Result<Option<Located>> {
        let read = |extent, into: &mut [u8]| self.shared.packs.read(extent, into, true);
        Ok(Located::read(copy.record, read)?.map(|located| located.without(&copy.gaps)))
    }

    fn intact_copy(&self, root: &Hash) -> io::Result<Option<Placement>> {
        let row = self.read(|index| index.tree(root))?;
        Ok(row.and_then(|row| row.stored).filter(|copy| !copy.damaged))
    }
}

impl Drop for Store {
    /// Waits for the committer, so that the folder can be opened again at once.
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.committer.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}
