//! Work that reads the catalogue on disk. It has threads of its own, so that it holds up no worker.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use ridgeline_proof::Time;
use ridgeline_wire::Refusal;
use tokio::sync::oneshot;

use super::Lookup;
use crate::limits::{LOOKUP_TIME_MAX, LOOKUPS_WAITING_MAX};

/// Jobs that read a directory `D`.
pub struct Lookups<D> {
    queue: Mutex<Queue<D>>,
    changed: Condvar,
}

struct Queue<D> {
    waiting: VecDeque<(Time, Arc<dyn Job<D>>)>,
    /// Each with the time at which it began.
    running: Vec<(Time, Arc<dyn Job<D>>)>,
    closed: bool,
}

trait Job<D>: Send + Sync {
    fn run(&self, directory: &D);

    /// Refuses its asker, who need not wait for `run` to return.
    fn give_up(&self);
}

struct Asked<F, T> {
    work: Mutex<Option<F>>,
    deliver: Mutex<Option<oneshot::Sender<Result<T, Refusal>>>>,
}

impl<D, F: FnOnce(&D) -> Result<T, Refusal> + Send, T: Send> Job<D> for Asked<F, T> {
    fn run(&self, directory: &D) {
        let Some(work) = self.work.lock().take() else { return };
        let answer = work(directory);
        if let Some(deliver) = self.deliver.lock().take() {
            drop(deliver.send(answer));
        }
    }

    fn give_up(&self) {
        *self.deliver.lock() = None;
    }
}

impl<D> Default for Lookups<D> {
    fn default() -> Self {
        let queue = Queue { waiting: VecDeque::new(), running: Vec::new(), closed: false };
        Self { queue: Mutex::new(queue), changed: Condvar::new() }
    }
}

impl<D> Lookups<D> {
    pub fn push<T: Send + 'static>(
        &self,
        work: impl FnOnce(&D) -> Result<T, Refusal> + Send + 'static,
    ) -> Lookup<T> {
        let (mut queue, (deliver, answer)) = (self.queue.lock(), oneshot::channel());
        if queue.waiting.len() >= LOOKUPS_WAITING_MAX {
            return Err(Refusal::Busy).into();
        }
        let job = Asked { work: Mutex::new(Some(work)), deliver: Mutex::new(Some(deliver)) };
        queue.waiting.push_back((Time::now(), Arc::new(job)));
        drop(queue);
        self.changed.notify_one();
        Lookup::Later(answer)
    }

    /// Refuses the jobs that have waited or run for too long. Returns whether one of them still runs.
    pub fn give_up_late(&self, now: Time) -> bool {
        let mut queue = self.queue.lock();
        let is_late = |since: Time| now - since >= LOOKUP_TIME_MAX;
        while queue.waiting.pop_front_if(|(since, _)| is_late(*since)).is_some() {}
        let mut is_hung = false;
        for (_, job) in queue.running.iter().filter(|(since, _)| is_late(*since)) {
            job.give_up();
            is_hung = true;
        }
        is_hung
    }

    /// Runs jobs until [`Lookups::close`].
    pub fn serve(&self, directory: &D) {
        while let Some(job) = self.next() {
            job.run(directory);
            self.queue.lock().running.retain(|(_, it)| !Arc::ptr_eq(it, &job));
        }
    }

    pub fn close(&self) {
        self.queue.lock().closed = true;
        self.changed.notify_all();
    }

    fn next(&self) -> Option<Arc<dyn Job<D>>> {
        let mut queue = self.queue.lock();
        self.changed.wait_while(&mut queue, |queue| queue.waiting.is_empty() && !queue.closed);
        let (_, job) = queue.waiting.pop_front()?;
        queue.running.push((Time::now(), job.clone()));
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_read_that_hangs_is_reported_and_keeps_nobody_waiting() {
        let lookups = Arc::new(Lookups::default());
        let ((begun, has_begun), (thaw, thawed)) = (mpsc::channel(), mpsc::channel());
        let mut hung = lookups.push(move |()| {
            begun.send(()).unwrap();
            Ok(thawed.recv() == Ok(()))
        });
        let mut behind = lookups.push(|()| Ok(true));
        let (server, asked) = (lookups.clone(), Time::now());
        let thread = std::thread::spawn(move || server.serve(&()));
        has_begun.recv().unwrap();
        assert!(!lookups.give_up_late(asked));
        assert_eq!([(&mut hung).now_or_never(), (&mut behind).now_or_never()], [None; 2]);

        let late = Time::now() + LOOKUP_TIME_MAX;
        assert!(lookups.give_up_late(late));
        assert_eq!([hung, behind].map(Lookup::now_or_never), [Some(Err(Refusal::Unavailable)); 2]);

        thaw.send(()).unwrap();
        lookups.close();
        thread.join().unwrap();
        assert!(!lookups.give_up_late(late));
    }
}
