//! Keeping the disk cache within the space that there is, and saying when it cannot do its job.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_durable::space;
use ridgeline_proof::Time;

use super::writer::Writer;
use super::{Disk, Names};
use crate::limits::{DISK_FAULT_KEPT, DISK_HUNG_AFTER, UPKEEP_EVERY, disk_reserve};

#[derive(Default)]
pub(super) struct Condition {
    /// What last failed, and when.
    fault: Option<(Time, String)>,
    /// When each piece of work that is under way began.
    busy_since: Vec<Time>,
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
                Err(_) if self.queue.lock().closed => return None,
                Err(error) => self.note_fault(what, &error),
            }
            std::thread::sleep(UPKEEP_EVERY);
        }
    }
}

impl Writer<'_> {
    /// Does all that is due about once a second.
    pub(super) fn keep_up(&mut self, names: &dyn Names) {
        self.erase_retired(Time::now(), names);
        self.disk.timed(|| {
            std::mem::take(&mut self.undeleted).into_iter().for_each(|log| self.delete(log));
            if let Err(error) = self.fit_to_disk() {
                self.disk.note_fault("write to the cache", &error);
            }
            self.make_room(0);
        });
    }

    /// Whatever fills the file system, the cache shrinks so that the catalogue can still grow.
    fn fit_to_disk(&self) -> io::Result<()> {
        let (disk, space) = (self.disk, space(&self.disk.folder)?);
        let room =
            (disk.index.read().charge() + space.free).saturating_sub(disk_reserve(space.total));
        disk.limit.store(disk.quota.min(room), Relaxed);
        if room == 0 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}
