//! Keeping the disk cache within the space that there is, and saying when it cannot do its job.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_durable::space;
use ridgeline_proof::Time;

use super::Disk;
use super::record::LogId;
use crate::limits::{DISK_FAULT_KEPT, DISK_HUNG_AFTER, UPKEEP_EVERY, disk_reserve};

#[derive(Default)]
pub(super) struct Condition {
    /// What last failed, and when.
    fault: Option<(Time, String)>,
    /// When each piece of work that is under way began.
    busy_since: Vec<Time>,
    /// Files that are out of use and could not be deleted yet.
    undeleted: Vec<LogId>,
}

pub(crate) struct Work<'a>(&'a Disk, Time);

impl Drop for Work<'_> {
    fn drop(&mut self) {
        self.0.condition.lock().busy_since.retain(|since| *since != self.1);
    }
}

impl Disk {
    /// What is wrong, in words for an operator.
    pub fn fault(&self, now: Time) -> Option<String> {
        let condition = self.condition.lock();
        if condition.busy_since.iter().any(|since| now - *since > DISK_HUNG_AFTER) {
            return Some("the cache's disk does not answer".into());
        }
        let (at, fault) = condition.fault.as_ref()?;
        (now - *at < DISK_FAULT_KEPT).then(|| fault.clone())
    }

    /// Logs a failure to do `what`, unless something else has just failed.
    pub(super) fn note_fault(&self, what: &str, cause: &dyn Display) {
        let (now, fault) = (Time::now(), format!("cannot {what}: {cause}"));
        let before = self.condition.lock().fault.replace((now, fault.clone()));
        if before.is_none_or(|(at, _)| now - at >= DISK_FAULT_KEPT) {
            tracing::warn!(folder = %self.folder.display(), "{fault}");
        }
    }

    /// Notes work that only a hung disk makes long, until the result is dropped.
    pub(crate) fn begin_work(&self) -> Work<'_> {
        let began = Time::now();
        self.condition.lock().busy_since.push(began);
        Work(self, began)
    }

    pub(super) fn timed<T>(&self, work: impl FnOnce() -> T) -> T {
        let _work = self.begin_work();
        work()
    }

    /// Repeats `work` until it succeeds, or the cache is closed.
    pub(super) fn until_done<T>(&self, what: &str, work: impl Fn() -> io::Result<T>) -> Option<T> {
        loop {
            match self.timed(&work) {
                Ok(done) => return Some(done),
                Err(_) if self.is_closed() => return None,
                Err(error) => self.note_fault(what, &error),
            }
            std::thread::sleep(UPKEEP_EVERY);
        }
    }

    /// Deletes the oldest files until `bytes` more fit the limits. Says whether they do.
    pub(super) fn make_room(&self, bytes: u64) -> bool {
        let limit = self.limit();
        let Some(disk_max) = limit.disk.checked_sub(bytes) else { return false };
        while let usage = self.index.usage()
            && (usage.disk > disk_max || usage.memory > limit.memory)
        {
            self.discard_oldest();
        }
        true
    }

    pub(super) fn discard_oldest(&self) {
        self.index.oldest().into_iter().for_each(|log| self.discard(log));
    }

    /// Deletes a file now, or as soon as the disk allows it.
    pub(super) fn discard(&self, log: LogId) {
        match self.delete(log) {
            // A read-only file system refuses even to delete what is not there.
            Err(error) if self.path(log).try_exists().unwrap_or(true) => {
                self.note_fault("delete from the cache", &error);
                self.condition.lock().undeleted.push(log);
            }
            _ => {}
        }
    }

    pub(super) fn retry_deletions(&self) {
        let undeleted = std::mem::take(&mut self.condition.lock().undeleted);
        undeleted.into_iter().for_each(|log| self.discard(log));
    }

    /// Whatever fills the file system, the cache shrinks so that the catalogue can still grow.
    pub(super) fn fit_to_disk(&self) {
        let fitted = space(&self.folder).and_then(|space| {
            let room = self.index.usage().disk + space.free;
            let room = room.saturating_sub(disk_reserve(space.total));
            self.limit.store(self.quota.min(room), Relaxed);
            if room == 0 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        });
        if let Err(error) = fitted {
            self.note_fault("write to the cache", &error);
        }
    }
}
