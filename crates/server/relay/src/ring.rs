//! Direct reads that a worker hands to the kernel and collects later, by io_uring.
//!
//! A thread that waits for one read costs two switches and two wake-ups, which is more than a short read
//! does. Here all the reads of one pass over the worker's tasks take one system call.

#![expect(unsafe_code, reason = "the kernel writes to a claim's room after the call has returned")]

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::rc::Rc;
use std::sync::{Arc, Once};
use std::task::{Context, Poll, Waker};

use io_uring::{IoUring, opcode, types};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::spawn_local;

use crate::Claim;
use crate::limits::RING_READS_MAX;

/// Whole pages of a file that is open for direct I/O.
pub(crate) struct Pages {
    pub file: Arc<File>,
    pub offset: u64,
    pub bytes: usize,
}

/// The right to have one read under way.
pub(crate) struct Turn(#[expect(dead_code, reason = "it is only held")] OwnedSemaphorePermit);

/// A claim, and whether the front of its room has all of the pages.
type Outcome = (Claim, bool);

/// What must last until the kernel has finished a read.
struct Read {
    claim: Claim,
    pages: Pages,
    outcome: oneshot::Sender<Outcome>,
    _turn: Turn,
}

/// One worker's ring.
pub(crate) struct Ring {
    /// It must leave the runtime's poller before `uring` is closed.
    readiness: AsyncFd<RawFd>,
    uring: RefCell<IoUring>,
    /// By the number that the kernel gives back.
    reads: RefCell<[Option<Read>; RING_READS_MAX]>,
    turns: Arc<Semaphore>,
    driver: Cell<Option<Waker>>,
}

impl Ring {
    /// Starts one on this thread's `LocalSet`. Linux before 5.19 refuses, and so do most containers.
    pub fn start() -> Option<Rc<Self>> {
        static NOTICE: Once = Once::new();
        let note = |error: &_| {
            NOTICE.call_once(|| tracing::info!("without io_uring, threads read the disk: {error}"));
        };
        Self::try_start().inspect_err(note).ok()
    }

    fn try_start() -> io::Result<Rc<Self>> {
        // A worker that is running comes by soon enough, and need not be interrupted.
        let uring = IoUring::builder().setup_coop_taskrun().build(RING_READS_MAX as u32)?;
        // A policy may allow a ring to be made, and not to be used.
        uring.submit()?;
        // SAFETY: the descriptor is `uring`'s, which is dropped after this.
        let readiness =
            unsafe { AsyncFd::register_with_interest(uring.as_raw_fd(), Interest::READABLE)? };
        let ring = Rc::new(Self {
            readiness,
            uring: uring.into(),
            reads: RefCell::new([const { None }; _]),
            turns: Semaphore::new(RING_READS_MAX).into(),
            driver: Cell::default(),
        });
        let driven = ring.clone();
        spawn_local(poll_fn(move |cx| driven.drive(cx)));
        Ok(ring)
    }

    pub async fn turn(&self) -> Turn {
        Turn(self.turns.clone().acquire_owned().await.expect("it is never closed"))
    }

    /// Reads `pages` to the front of the claim's room. The ring keeps the claim until the kernel has
    /// finished, whatever becomes of the receiver.
    pub fn read(&self, turn: Turn, mut claim: Claim, pages: Pages) -> oneshot::Receiver<Outcome> {
        let mut reads = self.reads.borrow_mut();
        let number = reads.iter().position(Option::is_none).expect("there is one for each turn");
        let into = claim.room()[..pages.bytes].as_mut_ptr();
        let entry = opcode::Read::new(types::Fd(pages.file.as_raw_fd()), into, pages.bytes as u32);
        let entry = entry.offset(pages.offset).build().user_data(number as u64);
        let (outcome, receiver) = oneshot::channel();
        reads[number] = Some(Read { claim, pages, outcome, _turn: turn });
        // SAFETY: `reads` keeps the file and the room, which only the claim's holder may touch.
        let pushed = unsafe { self.uring.borrow_mut().submission().push(&entry) };
        pushed.expect("the queue has room for each turn");
        self.driver.take().into_iter().for_each(Waker::wake);
        receiver
    }

    /// Submits and collects, until the runtime ends.
    fn drive(&self, cx: &mut Context) -> Poll<()> {
        self.driver.set(Some(cx.waker().clone()));
        while let Poll::Ready(readiness) = self.readiness.poll_read_ready(cx) {
            let Ok(mut readiness) = readiness else { return Poll::Ready(()) };
            readiness.clear_ready();
        }
        let mut uring = self.uring.borrow_mut();
        if !uring.submission().is_empty() {
            // The kernel may be short of memory for a moment. What it has not taken is tried again.
            let _ = uring.submit();
            if !uring.submission().is_empty() {
                cx.waker().wake_by_ref();
            }
        }
        for done in uring.completion() {
            let read = self.reads.borrow_mut()[done.user_data() as usize].take();
            let Read { claim, pages, outcome, .. } = read.expect("each read ends once");
            let _ = outcome.send((claim, usize::try_from(done.result()) == Ok(pages.bytes)));
        }
        Poll::Pending
    }
}

impl Drop for Ring {
    /// Closing a ring does not wait for its reads, so their memory must never be used again.
    fn drop(&mut self) {
        self.reads.get_mut().iter_mut().filter_map(Option::take).for_each(std::mem::forget);
    }
}
