//! Group commit: one thread syncs the packs and writes the index for all who are waiting.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ridgeline_proof::Time;
use tokio::sync::{mpsc, oneshot};

use super::Shared;
use super::coverage::Extent;
use super::index::{Changes, Edit, Indexed};
use super::packs::{Retainer, Written};
use super::row::{Placement, TreeRow};
use crate::limits::COMMIT_JOBS_MAX;

/// A change to the index.
pub type Change = Box<dyn FnOnce(&mut Edit) -> Indexed<()> + Send>;

/// A change, and who waits for it.
pub struct Job {
    /// A pack that must be on disk first.
    pub pack: Option<Arc<Written>>,
    /// Bytes that the change may list. If it does not, and nothing else uses them, they are freed.
    pub retainers: Vec<Retainer>,
    /// The change.
    pub change: Change,
    /// Hears once the change is on disk.
    pub done: oneshot::Sender<io::Result<()>>,
}

/// Commits jobs until the store is dropped.
pub fn run(shared: &Shared, mut queue: mpsc::Receiver<Job>) {
    let mut jobs = Vec::new();
    while queue.blocking_recv_many(&mut jobs, COMMIT_JOBS_MAX) > 0 {
        sync_and_commit(shared, std::mem::take(&mut jobs));
    }
}

/// Commits these jobs together, on the calling thread.
pub fn sync_and_commit(shared: &Shared, jobs: Vec<Job>) {
    shared.timed(|| commit(shared, sync_packs(jobs)));
}

/// Syncs each pack once, and fails the jobs whose pack would not sync.
fn sync_packs(mut jobs: Vec<Job>) -> Vec<Job> {
    let mut packs: Vec<_> = jobs.iter().flat_map(|job| job.pack.clone()).collect();
    packs.sort_by_key(|pack| pack.number);
    packs.dedup_by_key(|pack| pack.number);
    for pack in packs {
        let Err(error) = pack.sync() else { continue };
        tracing::error!(pack = pack.number, %error, "a sync failed");
        let is_lost = |job: &mut Job| job.pack.as_ref().is_some_and(|it| it.number == pack.number);
        for job in jobs.extract_if(.., is_lost) {
            let _ = job.done.send(Err(copy_of(&error)));
        }
    }
    jobs
}

fn commit(shared: &Shared, mut jobs: Vec<Job>) {
    let retainers: Vec<_> =
        jobs.iter_mut().flat_map(|job| std::mem::take(&mut job.retainers)).collect();
    let (changes, waiters): (Vec<_>, Vec<_>) =
        jobs.into_iter().map(|job| (job.change, job.done)).unzip();
    match shared.index.write(|edit| changes.into_iter().try_for_each(|it| it(edit))) {
        Ok(changes) => {
            let unlisted = publish(shared, changes);
            shared.progress.fetch_add(retainers.len() as u64, Ordering::Relaxed);
            waiters.into_iter().for_each(|waiter| _ = waiter.send(Ok(())));
            shared.packs.unlist(&unlisted);
        }
        Err(error) => {
            tracing::error!(%error, "the tree index failed");
            // The commit may have reached the disk, so its records stay until salvage has looked.
            shared.unlisted.lock().extend(retainers.into_iter().flat_map(Retainer::keep));
            if let Err(error) = shared.recover(&error) {
                tracing::error!(%error, "cannot open the tree index again");
            }
            waiters.into_iter().for_each(|waiter| _ = waiter.send(Err(copy_of(&error))));
        }
    }
}

/// Brings what is in memory up to a commit, and returns the extents of the copies that it removed.
fn publish(shared: &Shared, changes: Changes) -> Vec<Extent> {
    let (mut listed, mut unlisted) = (Vec::new(), Vec::new());
    let (mut summary, now) = (shared.summary.lock(), Time::now());
    let indexed = summary.cursor.size;
    summary.cursor = changes.cursor.unwrap_or(summary.cursor);
    summary.generation += u64::from(changes.is_rewound);
    summary.handovers += u64::from(changes.is_handover);
    changes.marks.into_iter().for_each(|(mark, is_set)| summary.set_mark(mark, is_set));
    for (root, before, after) in changes.rows {
        summary.missing.change(root, (before.as_ref(), after.as_ref()), indexed);
        before.iter().for_each(|row| summary.remove(root, row));
        after.iter().for_each(|row| summary.add(root, row, now));
        let extents = |row: Option<TreeRow>| -> Vec<_> {
            row.and_then(|row| row.stored).iter().flat_map(Placement::extents).collect()
        };
        let (before, after) = (extents(before), extents(after));
        if before != after {
            shared.outlines.remove(&root);
            listed.extend(after);
            unlisted.extend(before);
        }
    }
    // The packs are locked while the name of a new one is synced.
    drop(summary);
    shared.packs.list(&listed);
    unlisted
}

/// The same error, for one more listener.
pub fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}
