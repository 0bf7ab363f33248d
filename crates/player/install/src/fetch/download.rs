//! Downloads ranges of many names at once, and hands them to other threads within a memory budget.

use std::ops::Range;
use std::sync::{Arc, Weak};

use futures_util::{StreamExt, TryStreamExt, future, stream};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};

use crate::base::error::Error;
use crate::base::limits::{
    DOWNLOAD_WEIGHT_BYTES, DOWNLOAD_WEIGHT_MAX, DOWNLOADS_MAX, JOBS_QUEUED_MAX, WORKING_BYTES_MAX,
    WRITERS_MAX,
};
use crate::base::progress::Meter;
use crate::base::threads::blocking;
use crate::fetch::fetcher::{Fetcher, Origin};
use crate::fetch::window::Window;

/// One range to download, and what it is for.
pub(crate) struct Job<T> {
    pub range: Range<u64>,
    /// The memory that it takes until it is written, besides its own bytes.
    pub working_bytes: u64,
    pub purpose: T,
}

/// The jobs in one published file, in ascending order.
pub(crate) struct Source<T> {
    pub origin: Origin,
    pub jobs: Vec<Job<T>>,
}

impl<T> Source<T> {
    pub fn bytes(&self) -> u64 {
        self.jobs.iter().map(|job| job.range.end - job.range.start).sum()
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.jobs.iter().map(|job| job.range.clone())
    }
}

type Fetched<T> = (T, Vec<u8>, OwnedSemaphorePermit);

/// Gives each job's bytes to `write`, on any thread and in any order.
pub(crate) async fn run<T: Send + 'static>(
    fetcher: &Fetcher,
    sources: Vec<Source<T>>,
    meter: &Meter,
    write: impl Fn(T, Vec<u8>) -> Result<(), Error> + Send + Sync + 'static,
) -> Result<(), Error> {
    let (fetched, unwritten) = mpsc::channel::<Fetched<T>>(JOBS_QUEUED_MAX);
    let (turns, memory) =
        (Semaphore::new(DOWNLOADS_MAX), Arc::new(Semaphore::new(WORKING_BYTES_MAX as usize)));
    let window = Window::new();
    let pull_all = async {
        let fetched = fetched;
        let one = |source| pull(fetcher, source, meter, (&turns, &window, &memory), &fetched);
        stream::iter(sources).map(Ok).try_for_each_concurrent(DOWNLOADS_MAX, one).await
    };
    // Few threads: an allocator keeps each thread's freed buffers for it.
    let writers = std::thread::available_parallelism().map_or(1, usize::from).min(WRITERS_MAX);
    let (write, unwritten) = (Arc::new(write), Arc::new(Mutex::new(unwritten)));
    let write_all = future::join_all((0..writers).map(|_| write_queued(&unwritten, &write)));
    // What arrived before a failure is still written, for the next attempt.
    let (pulled, written) = future::join(pull_all, write_all).await;
    written.into_iter().collect::<Result<(), _>>().and(pulled)
}

/// Takes jobs until the downloads have ended. It has a blocking thread only while there are some,
/// since the downloads of all calls need those threads too.
async fn write_queued<T: Send + 'static>(
    queue: &Arc<Mutex<mpsc::Receiver<Fetched<T>>>>,
    write: &Arc<impl Fn(T, Vec<u8>) -> Result<(), Error> + Send + Sync + 'static>,
) -> Result<(), Error> {
    let wait = async || queue.lock().await.recv().await;
    while let Some(first) = wait().await {
        let write = Arc::downgrade(write);
        if let Err(error) = blocking(queue, move |queue| write_ready(first, queue, &write)).await {
            // This stops the downloads, including any that wait for the queued jobs' memory.
            queue.lock().await.close();
            while wait().await.is_some() {}
            return Err(error);
        }
    }
    Ok(())
}

/// It stops when the call is dropped, and then keeps no hold on `write`, which may own the folder's lock.
fn write_ready<T>(
    first: Fetched<T>,
    queue: &Mutex<mpsc::Receiver<Fetched<T>>>,
    write: &Weak<impl Fn(T, Vec<u8>) -> Result<(), Error>>,
) -> Result<(), Error> {
    let mut next = Some(first);
    while let Some((purpose, bytes, _memory)) = next
        && let Some(write) = write.upgrade()
    {
        write(purpose, bytes)?;
        next = queue.try_lock().ok().and_then(|mut queue| queue.try_recv().ok());
    }
    Ok(())
}

async fn pull<T>(
    fetcher: &Fetcher,
    source: Source<T>,
    meter: &Meter,
    (turns, window, memory): (&Semaphore, &Window, &Arc<Semaphore>),
    fetched: &mpsc::Sender<Fetched<T>>,
) -> Result<(), Error> {
    let weight = source.bytes().div_ceil(DOWNLOAD_WEIGHT_BYTES).min(DOWNLOAD_WEIGHT_MAX);
    let _turn = turns.acquire_many(weight as u32).await;
    let ranges = source.ranges().collect();
    let mut stream = fetcher.stream(source.origin.clone(), ranges);
    let is_new = |range: &Range<u64>| !fetcher.holds(&source.origin, range.clone());
    let awaited = source.ranges().filter(is_new).map(|range| range.end - range.start).sum();
    if awaited > 0 {
        stream.open().await?;
    }
    let mut place = window.enter(awaited).await;
    for Job { range, working_bytes, purpose } in source.jobs {
        let length = range.end - range.start;
        let is_new = is_new(&range);
        let needed = (length + working_bytes).min(WORKING_BYTES_MAX) as u32;
        let memory = memory.clone().acquire_many_owned(needed).await.expect("it is never closed");
        // If the writers have failed, theirs is the error that is reported.
        if fetched.is_closed() {
            break;
        }
        let count = |bytes| {
            meter.count(bytes);
            place.count(if is_new { bytes } else { 0 });
        };
        let bytes = stream.take(length, count).await?;
        let _ = fetched.send((purpose, bytes, memory)).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failed_write_closes_the_queue_and_frees_the_memory_of_the_jobs_in_it() {
        let ((jobs, queue), memory) = (mpsc::channel(3), Arc::new(Semaphore::new(3)));
        for _ in 0..3 {
            jobs.try_send(((), Vec::new(), memory.clone().try_acquire_owned().unwrap())).unwrap();
        }
        let (queue, write) =
            (Arc::new(Mutex::new(queue)), Arc::new(|(), _| Err(Error::Busy("game".into()))));
        assert!(write_queued(&queue, &write).await.is_err());
        assert_eq!((jobs.is_closed(), memory.available_permits()), (true, 3));
    }
}
