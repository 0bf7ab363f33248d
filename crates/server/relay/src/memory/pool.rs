//! The relay's one pool of memory for content, handed out in blocks of one huge page.
//!
//! Content is received, hashed, written to disk and sent where it lies. A send can pass the pages
//! themselves to the kernel, and nothing says when the kernel is done with them: a receiver on the
//! same host acknowledges bytes that it has yet to copy out. So a block that was ever passed on
//! gets new pages before it is used again, and the old ones keep their bytes for whoever has them.
//!
//! Datagrams are the exception: the kernel reports each one that it has finished with.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};
use std::time::Duration;

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::{Condvar, Mutex};
use ridgeline_metrics::Gauge;
use rustix::time::{ClockId, clock_gettime};

use crate::limits::{
    BLOCK_BYTES, DEAR_TOUCH, PAGE_BYTES, RESERVE_BLOCKS_MAX, SLOW_LOAN_PARTS, TOUCH_TIME_PARTS,
};

pub(super) struct Pool {
    map: MmapRaw,
    /// Where in `map` block 0 starts, so that each block is one huge page.
    start: usize,
    blocks: usize,
    state: Mutex<State>,
    taken: Condvar,
    /// Blocks with a [`Loan`].
    on_loan: AtomicUsize,
    /// The latest limit, and whether it has been reached. Sends read them without the lock.
    limit: AtomicUsize,
    is_full: AtomicBool,
    /// Runs that have been read more often than this are popular.
    pub bar: AtomicU8,
    /// Whether runs are also kept on a disk.
    pub is_backed: AtomicBool,
    /// Verified bytes in the pool.
    pub cached: Gauge,
}

#[derive(Default)]
struct State {
    /// Blocks that have memory and no content.
    free: Vec<Free>,
    /// Blocks that have given their memory back. So have all from `next` on.
    absent: Vec<usize>,
    next: usize,
    in_use: usize,
    /// The most blocks that may have memory.
    limit: usize,
    /// What touching a block has lately cost.
    touch_time: Duration,
    closed: bool,
}

struct Free {
    number: usize,
    exposed: bool,
}

impl State {
    fn take_absent(&mut self) -> usize {
        self.absent.pop().unwrap_or_else(|| {
            self.next += 1;
            self.next - 1
        })
    }

    /// A small cache keeps no reserve, so an idle relay stays small.
    fn wants_reserve(&self) -> bool {
        self.free.len() < RESERVE_BLOCKS_MAX.min(self.in_use / 4)
            && self.in_use + self.free.len() < self.limit
    }
}

impl Pool {
    /// Reserves addresses for `blocks` blocks. Memory is taken only as they are used.
    pub fn new(blocks: usize, cached: Gauge) -> io::Result<Arc<Self>> {
        let length = (blocks + 1).saturating_mul(BLOCK_BYTES);
        let map = MmapRaw::from(MmapOptions::new().len(length).no_reserve_swap().map_anon()?);
        // Without huge pages all still works, at a higher cost for each byte sent.
        let _ = map.advise(Advice::HugePage);
        Ok(Arc::new(Self {
            start: map.as_ptr().align_offset(BLOCK_BYTES),
            map,
            blocks,
            state: Mutex::default(),
            taken: Condvar::new(),
            on_loan: AtomicUsize::new(0),
            limit: AtomicUsize::new(0),
            is_full: false.into(),
            bar: AtomicU8::new(1),
            is_backed: false.into(),
            cached,
        }))
    }

    /// How many blocks hold content.
    pub fn in_use(&self) -> usize {
        self.state.lock().in_use
    }

    /// How many may, as of the last one that was taken.
    pub fn limit(&self) -> usize {
        self.limit.load(Relaxed)
    }

    /// How many of them sends are using.
    pub fn on_loan(&self) -> usize {
        self.on_loan.load(Relaxed)
    }

    /// Whether the next block would be one that something has to leave.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Whether the next block would cost a first touch that is dearer than reading a disk again.
    pub fn should_not_grow(&self) -> bool {
        let state = self.state.lock();
        self.is_backed.load(Relaxed) && state.touch_time >= DEAR_TOUCH && state.free.is_empty()
    }

    /// A block, if that leaves at most `limit` in use.
    pub fn take(self: &Arc<Self>, limit: usize) -> Option<Arc<Block>> {
        let mut state = self.state.lock();
        state.limit = limit.min(self.blocks);
        self.limit.store(state.limit, Relaxed);
        self.is_full.store(state.in_use + 1 >= state.limit, Relaxed);
        while state.in_use + state.free.len() > state.limit
            && let Some(Free { number, .. }) = state.free.pop()
        {
            self.drop_pages(number);
            state.absent.push(number);
        }
        if state.in_use >= state.limit {
            return None;
        }
        let free = state.free.pop();
        let number = free.as_ref().map_or_else(|| state.take_absent(), |free| free.number);
        state.in_use += 1;
        if state.wants_reserve() {
            self.taken.notify_one();
        }
        drop(state);
        if free.is_some_and(|free| free.exposed) {
            self.drop_pages(number);
        }
        let (loans, exposed) = (AtomicUsize::new(0), AtomicBool::new(false));
        Some(Arc::new(Block { pool: self.clone(), number, loans, exposed }))
    }

    /// Touches a few blocks ahead of need, until [`Pool::close`]. In a virtual machine the first
    /// touch of a page can cost more than the fetch that fills it, so this takes only a share of
    /// the time. It keeps a worker's priority, because it takes the pool's lock.
    pub fn keep_reserve(self: &Arc<Self>) {
        loop {
            let mut state = self.state.lock();
            self.taken.wait_while(&mut state, |state| !state.wants_reserve() && !state.closed);
            if state.closed {
                return;
            }
            let (number, began) = (state.take_absent(), processor_time());
            state.in_use += 1;
            drop(state);
            self.touch(number);
            let took = processor_time() - began;
            // One block that the host happened to have ready says little of the next.
            let mut state = self.state.lock();
            state.touch_time = took.max(state.touch_time * 3 / 4);
            drop(state);
            std::thread::sleep(took * (TOUCH_TIME_PARTS - 1));
        }
    }

    /// Touches every block, with a thread for each core.
    pub fn touch_all(&self) {
        let next = || {
            let mut state = self.state.lock();
            let is_left = state.next < self.blocks;
            state.in_use += usize::from(is_left);
            is_left.then(|| state.take_absent())
        };
        std::thread::scope(|scope| {
            for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| std::iter::from_fn(next).for_each(|number| self.touch(number)));
            }
        });
    }

    /// Gives memory to a block that was taken from the absent ones, and makes it free.
    fn touch(&self, number: usize) {
        for offset in (0..BLOCK_BYTES).step_by(PAGE_BYTES) {
            // SAFETY: the block is within the map, and in no list, so nobody else has it.
            unsafe { self.address(number).add(offset).write_volatile(0) };
        }
        self.give_back(Free { number, exposed: false });
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.taken.notify_all();
    }

    fn give_back(&self, free: Free) {
        let mut state = self.state.lock();
        state.in_use -= 1;
        state.free.push(free);
        // Eviction frees a block or two just before it takes one.
        if state.in_use + 3 < state.limit {
            self.is_full.store(false, Relaxed);
        }
    }

    fn address(&self, number: usize) -> *mut u8 {
        assert!(number < self.blocks);
        self.map.as_mut_ptr().wrapping_add(self.start + number * BLOCK_BYTES)
    }

    /// Unmaps a block's pages. Its next touch gets zeroed ones.
    fn drop_pages(&self, number: usize) {
        let (advice, offset) = (UncheckedAdvice::DontNeed, self.start + number * BLOCK_BYTES);
        // SAFETY: the block has no `Block`, so no reference points into it.
        let dropped = unsafe { self.map.unchecked_advise_range(advice, offset, BLOCK_BYTES) };
        dropped.expect("a private anonymous mapping that is not locked can drop its pages");
    }
}

pub(super) fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// [`BLOCK_BYTES`] of the pool, given back when it is dropped.
pub(super) struct Block {
    pub pool: Arc<Pool>,
    pub number: usize,
    loans: AtomicUsize,
    /// The kernel has been given some of its pages.
    exposed: AtomicBool,
}

impl Block {
    pub fn address(&self) -> *mut u8 {
        self.pool.address(self.number)
    }

    /// Notes that the kernel may keep some of its pages.
    pub fn expose(&self) {
        self.exposed.store(true, Release);
    }

    pub fn is_on_loan(&self) -> bool {
        self.loans.load(Relaxed) > 0
    }

    /// Whether a slow reader may keep the whole block for one payload: nothing has to leave, or
    /// little is on loan.
    pub fn is_spare(&self) -> bool {
        let pool = &self.pool;
        !pool.is_full() || pool.on_loan.load(Relaxed) * SLOW_LOAN_PARTS < pool.limit.load(Relaxed)
    }

    /// Keeps the block for a send. Slow readers decide how long that takes, so at most three
    /// quarters of the pool are on loan, and further sends are copied.
    pub fn lend(self: &Arc<Self>) -> Option<Loan> {
        let pool = &self.pool;
        (self.is_on_loan() || pool.on_loan.load(Relaxed) < pool.limit.load(Relaxed) * 3 / 4)
            .then(|| Loan::new(self))
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.pool.give_back(Free { number: self.number, exposed: self.exposed.load(Acquire) });
    }
}

/// A block that a send is using. It is not evicted meanwhile.
pub(super) struct Loan(Arc<Block>);

impl Loan {
    fn new(block: &Arc<Block>) -> Self {
        if block.loans.fetch_add(1, AcqRel) == 0 {
            block.pool.on_loan.fetch_add(1, Relaxed);
        }
        Self(block.clone())
    }

    pub fn address(&self) -> *const u8 {
        self.0.address()
    }

    pub fn expose(&self) {
        self.0.expose();
    }
}

impl Clone for Loan {
    fn clone(&self) -> Self {
        Self::new(&self.0)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.0.loans.fetch_sub(1, AcqRel) == 1 {
            self.0.pool.on_loan.fetch_sub(1, Relaxed);
        }
    }
}
