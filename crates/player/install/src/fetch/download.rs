//! Downloads ranges of many names at once, and hands them to other threads within a memory budget.

use std::ops::Range;
use std::sync::{Arc, Weak};

use futures_util::{StreamExt, TryStreamExt, future, stream};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};

use crate::base::error::Error;
use crate::base::limits::{
    ARRIVED_BYTES_MAX, DOWNLOAD_WEIGHT_BYTES, DOWNLOAD_WEIGHT_MAX, DOWNLOADS_MAX, JOBS_QUEUED_MAX,
    WORKING_BYTES_MAX, WRITERS_MAX,
};
use crate::base::progress::Meter;
use crate::base::threads::blocking;
use crate::fetch::fetcher::{Fetcher, Origin};
use crate::fetch::window::Window;

/// One range to download, and what it is for.
pub(crate) struct Job<T> {
    pub range: Range<u64>,
    /// The memory that it takes while it is written, besides its own bytes.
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

/// A job whose bytes have come.
struct Fetched<T> {
    purpose: T,
    bytes: Vec<u8>,
    working_bytes: u32,
    _memory: OwnedSemaphorePermit,
}

/// The jobs that wait for a writer, and the memory that writers share.
struct Queue<T> {
    jobs: Mutex<mpsc::Receiver<Fetched<T>>>,
    memory: Arc<Semaphore>,
}

impl<T> Queue<T> {
    fn new(jobs: mpsc::Receiver<Fetched<T>>) -> Arc<Self> {
        let memory = Arc::new(Semaphore::new(WORKING_BYTES_MAX as usize));
        Arc::new(Self { jobs: Mutex::new(jobs), memory })
    }
}

/// Gives each job's bytes to `write`, on any thread and in any order.
pub(crate) async fn run<T: Send + 'static>(
    fetcher: &Fetcher,
    sources: Vec<Source<T>>,
    meter: &Meter,
    write: impl Fn(T, Vec<u8>) -> Result<(), Error> + Send + Sync + 'static,
) -> Result<(), Error> {
    run_after(async {}, fetcher, sources, meter, write).await
}

/// The same, but nothing is written until `turn` has ended. The download begins at once.
pub(crate) async fn run_after<T: Send + 'static>(
    turn: impl Future<Output = ()>,
    fetcher: &Fetcher,
    sources: Vec<Source<T>>,
    meter: &Meter,
    write: impl Fn(T, Vec<u8>) -> Result<(), Error> + Send + Sync + 'static,
) -> Result<(), Error> {
    let (fetched, unwritten) = mpsc::channel::<Fetched<T>>(JOBS_QUEUED_MAX);
    let (turns, memory) =
        (Semaphore::new(DOWNLOADS_MAX), Arc::new(Semaphore::new(ARRIVED_BYTES_MAX as usize)));
    let window = Window::new();
    let pull_all = async {
        let fetched = fetched;
        let one = |source| pull(fetcher, source, meter, (&turns, &window, &memory), &fetched);
        stream::iter(sources).map(Ok).try_for_each_concurrent(DOWNLOADS_MAX, one).await
    };
    // Few threads: an allocator keeps each thread's freed buffers for it.
    let writers = std::thread::available_parallelism().map_or(1, usize::from).min(WRITERS_MAX);
    let (write, unwritten) = (Arc::new(write), Queue::new(unwritten));
    let write_all = async {
        turn.await;
        future::join_all((0..writers).map(|_| write_queued(&unwritten, &write))).await
    };
    // What arrived before a failure is still written, for the next attempt.
    let (pulled, written) = future::join(pull_all, write_all).await;
    written.into_iter().collect::<Result<(), _>>().and(pulled)
}

/// Takes jobs until the downloads have ended. It has a blocking thread only while there are some,
/// since the downloads of all calls need those threads too.
async fn write_queued<T: Send + 'static>(
    queue: &Arc<Queue<T>>,
    write: &Arc<impl Fn(T, Vec<u8>) -> Result<(), Error> + Send + Sync + 'static>,
) -> Result<(), Error> {
    let wait = async || queue.jobs.lock().await.recv().await;
    let mut next = wait().await;
    while let Some(first) = next {
        let memory = queue.memory.clone().acquire_many_owned(first.working_bytes).await;
        let first = (first, memory.expect("it is never closed"));
        let write = Arc::downgrade(write);
        next = match blocking(queue, move |queue| write_ready(first, queue, &write)).await {
            Ok(None) => wait().await,
            Ok(left) => left,
            Err(error) => {
                // This stops the downloads, including any that wait for the queued jobs' memory.
                queue.jobs.lock().await.close();
                while wait().await.is_some() {}
                return Err(error);
            }
        };
    }
    Ok(())
}

/// Writes jobs until there is none, or gives the first that must wait for memory. It stops when the call is
/// dropped, and then keeps no hold on `write`, which may own the folder's lock.
fn write_ready<T>(
    (mut job, mut memory): (Fetched<T>, OwnedSemaphorePermit),
    queue: &Queue<T>,
    write: &Weak<impl Fn(T, Vec<u8>) -> Result<(), Error>>,
) -> Result<Option<Fetched<T>>, Error> {
    while let Some(write) = write.upgrade() {
        write(job.purpose, job.bytes)?;
        drop((job._memory, memory));
        let next = queue.jobs.try_lock().ok().and_then(|mut jobs| jobs.try_recv().ok());
        let Some(next) = next else { break };
        let Ok(more) = queue.memory.clone().try_acquire_many_owned(next.working_bytes) else {
            return Ok(Some(next));
        };
        (job, memory) = (next, more);
    }
    Ok(None)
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
        let needed = length.min(ARRIVED_BYTES_MAX) as u32;
        let _memory = memory.clone().acquire_many_owned(needed).await.expect("it is never closed");
        // If the writers have failed, theirs is the error that is reported.
        if fetched.is_closed() {
            break;
        }
        let count = |bytes| {
            meter.count(bytes);
            place.count(if is_new { bytes } else { 0 });
        };
        let bytes = stream.take(length, count).await?;
        let working_bytes = working_bytes.min(WORKING_BYTES_MAX) as u32;
        let _ = fetched.send(Fetched { purpose, bytes, working_bytes, _memory }).await;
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
            let _memory = memory.clone().try_acquire_owned().unwrap();
            let job = Fetched { purpose: (), bytes: Vec::new(), working_bytes: 1, _memory };
            assert!(jobs.try_send(job).is_ok());
        }
        let (queue, write) = (Queue::new(queue), Arc::new(|(), _| Err(Error::Busy("game".into()))));
        assert!(write_queued(&queue, &write).await.is_err());
        assert_eq!((jobs.is_closed(), memory.available_permits()), (true, 3));
    }
}
