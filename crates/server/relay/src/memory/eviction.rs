//! Where a new run goes, and what leaves to make room for it.
//!
//! Runs of any size are laid end to end in blocks, and leave a block at a time, so memory never
//! fragments. The policy is S3-FIFO: a new run is on probation, and joins the main queue only if it
//! is read again. A sweep of cold names therefore displaces only other newcomers. When a block goes,
//! the few runs in it that were read again are copied out.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{BoundFile, KeyId, Time, lab, payload_bytes};
use ridgeline_wire::Refusal;

use super::Index;
use super::ghosts::Ghosts;
use super::pool::{Block, Pool};
use super::run::{Extent, Run};
use crate::id::{RunId, content_tag};
use crate::limits::{
    BLOCK_BYTES, BLOCK_RUNS_MAX, DEAR_TOUCH, EARLY_EVICTION_BLOCKS_MIN, EARLY_EVICTION_TRIES,
    FULL_PAUSE, GROWTH_TIME_PARTS, HITS_MAX, LARGE_BYTES_MIN, PAGE_BYTES, PROBATION_PARTS,
    RUN_OVERHEAD_BYTES,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    Probation,
    Main,
}

/// A block that is in one of the queues.
struct Queued {
    block: Arc<Block>,
    used: usize,
    runs: Vec<Arc<Run>>,
}

impl Queued {
    /// Whether evicting it would free nothing, or waste a fetch.
    fn is_in_use(&self, now: Time) -> bool {
        // The index and this list hold a reference each. A claim or the disk's writer holds more.
        let in_use = |run: &Arc<Run>| Arc::strong_count(run) > 2 || run.is_awaited(now);
        self.block.is_on_loan() || self.runs.iter().any(in_use)
    }
}

pub(super) struct Blocks {
    pool: Arc<Pool>,
    pub bytes_max: usize,
    /// What the runs' proofs and table entries take.
    overhead: usize,
    queued: HashMap<usize, Queued, RandomState>,
    queues: [VecDeque<usize>; 2],
    /// The blocks being filled: for each queue, one with small runs and one with large.
    open: [[Option<usize>; 2]; 2],
    /// By content, a large run whose bytes another name can use.
    twins: HashMap<u64, RunId, RandomState>,
    ghosts: Ghosts,
    revoked: HashSet<KeyId>,
    full_until: Time,
    /// Whether runs are also kept on a disk.
    pub is_backed: bool,
    next_growth: Time,
    hasher: RandomState,
}

fn overhead(run: &Run) -> usize {
    RUN_OVERHEAD_BYTES + run.file().name.as_str().len() + run.length() / 512
}

impl Blocks {
    pub fn new(pool: Arc<Pool>, bytes_max: usize) -> Self {
        Self {
            pool,
            bytes_max,
            overhead: 0,
            queued: HashMap::default(),
            queues: Default::default(),
            open: Default::default(),
            twins: HashMap::default(),
            ghosts: Ghosts::new(bytes_max),
            revoked: HashSet::new(),
            full_until: Time::ZERO,
            is_backed: false,
            next_growth: Time::ZERO,
            hasher: RandomState::default(),
        }
    }

    pub fn add(
        &mut self,
        now: Time,
        index: &Index,
        id: RunId,
        file: &Arc<BoundFile>,
        number: u32,
    ) -> Result<Arc<Run>, Refusal> {
        if self.revoked.contains(&file.key) {
            return Err(Refusal::Revoked);
        }
        let length = payload_bytes(file.length, number * RUN_SEGMENTS, RUN_SEGMENTS);
        let content = (length >= LARGE_BYTES_MIN).then(|| content_tag(file, number));
        let extent = match content.and_then(|content| self.share(index, content, length)) {
            Some(extent) => extent,
            None => {
                let is_back = self.ghosts.take(self.hasher.hash_one(id));
                let trusted = is_back || lab::switch("no-scan-resistance");
                let queue = if trusted { Queue::Main } else { Queue::Probation };
                let extent = self.extent(queue, length, 0).or_else(|| {
                    self.make_room(now, index, queue)
                        .then(|| self.extent(queue, length, self.limit()))?
                });
                let extent = extent.ok_or(Refusal::Busy)?;
                self.twins.extend(content.map(|content| (content, id)));
                extent
            }
        };
        Ok(self.list(index, id, Run::new(file.clone(), number, Some(extent))))
    }

    pub fn discard(&mut self, index: &Index, run: &Arc<Run>) {
        let queued = run.extent.as_ref().and_then(|at| self.queued.get_mut(&at.block.number));
        let Some(Queued { runs, .. }) = queued else { return };
        if let Some(at) = runs.iter().position(|listed| Arc::ptr_eq(listed, run)) {
            runs.swap_remove(at);
            self.unlist(index, run);
            self.twins.remove(&content_tag(run.file(), run.number()));
        }
    }

    pub fn revoke(&mut self, index: &Index, keys: &HashSet<KeyId>) {
        self.revoked.extend(keys);
        self.purge(index, |file| keys.contains(&file.key));
    }

    pub fn purge(&mut self, index: &Index, must_go: impl Fn(&BoundFile) -> bool) {
        let blocks = self.queued.values_mut();
        let runs = blocks.flat_map(|queued| queued.runs.extract_if(.., |run| must_go(run.file())));
        for run in runs.collect::<Vec<_>>() {
            self.unlist(index, &run);
            run.discard();
        }
        self.queued.retain(|_, queued| !queued.runs.is_empty());
        let is_queued = |number: &usize| self.queued.contains_key(number);
        self.queues.iter_mut().for_each(|queue| queue.retain(is_queued));
        self.open.as_flattened_mut().iter_mut().for_each(|open| *open = open.filter(is_queued));
    }

    /// The most blocks that new runs may use. One more is for copying out of a block that goes.
    fn limit(&self) -> usize {
        let tables = self.overhead + self.ghosts.footprint();
        (self.bytes_max.saturating_sub(tables) / BLOCK_BYTES).max(2) - 1
    }

    /// The memory of a whole run with the same bytes.
    fn share(&self, index: &Index, content: u64, length: usize) -> Option<Extent> {
        let twin = index.get(self.twins.get(&content)?)?;
        let extent = twin.extent.clone().filter(|_| twin.is_whole() && twin.length() == length)?;
        let has_room = self.queued.get(&extent.block.number)?.runs.len() < BLOCK_RUNS_MAX;
        has_room.then_some(Extent { shared: true, ..extent })
    }

    /// Room in an open block, or else in a new one if that leaves at most `limit` in use.
    fn extent(&mut self, queue: Queue, length: usize, limit: usize) -> Option<Extent> {
        let is_large = length >= LARGE_BYTES_MIN;
        // Large runs are written to disk from where they lie, which needs whole pages.
        let room = length.next_multiple_of(if is_large { PAGE_BYTES } else { 64 });
        let open = &mut self.open[queue as usize][usize::from(is_large)];
        let fits = |at: &Queued| at.used + room <= BLOCK_BYTES && at.runs.len() < BLOCK_RUNS_MAX;
        if !open.is_some_and(|number| fits(&self.queued[&number])) {
            let block = (limit > 0).then(|| self.pool.take(limit))??;
            *open = Some(block.number);
            self.queues[queue as usize].push_back(block.number);
            self.queued.insert(block.number, Queued { block, used: 0, runs: Vec::new() });
        }
        let queued = self.queued.get_mut(&(*open)?)?;
        queued.used += room;
        Some(Extent { block: queued.block.clone(), offset: queued.used - room, shared: false })
    }

    fn list(&mut self, index: &Index, id: RunId, run: Run) -> Arc<Run> {
        let (number, run) = (run.extent.as_ref().map(|at| at.block.number), Arc::new(run));
        let queued = number.and_then(|number| self.queued.get_mut(&number));
        queued.expect("its extent is in a queued block").runs.push(run.clone());
        self.overhead += overhead(&run);
        index.insert(id, run.clone());
        run
    }

    fn unlist(&mut self, index: &Index, run: &Run) {
        let id = RunId::of(run.file(), run.number());
        index.remove(&id);
        self.overhead -= overhead(run);
        if run.length() >= LARGE_BYTES_MIN {
            let content = content_tag(run.file(), run.number());
            if self.twins.get(&content) == Some(&id) {
                self.twins.remove(&content);
            }
        }
    }

    /// Where the first touch of memory is dear and the reserve has run out, content that was read
    /// once and is on disk gives up its memory instead. False if it is worth waiting for that.
    fn may_grow(&mut self, now: Time, index: &Index) -> bool {
        let (touch_time, new) =
            (self.pool.touch_time(), self.queues[Queue::Probation as usize].len());
        if !self.is_backed
            || touch_time < DEAR_TOUCH
            || new < EARLY_EVICTION_BLOCKS_MIN
            || self.pool.usage().1
        {
            return true;
        }
        let is_stored = |queued: &Queued| queued.runs.iter().all(|run| run.is_on_disk());
        if self.evict_if(now, index, Queue::Probation, new.min(EARLY_EVICTION_TRIES), is_stored) {
            return true;
        }
        let is_due = now >= self.next_growth;
        if is_due {
            self.next_growth = now + touch_time * GROWTH_TIME_PARTS;
        }
        is_due
    }

    /// Evicts until a block can be taken, or nothing more can go. False if none should be yet.
    fn make_room(&mut self, now: Time, index: &Index, queue: Queue) -> bool {
        let on_probation = |this: &Self| this.queues[Queue::Probation as usize].len();
        if queue == Queue::Probation && !self.may_grow(now, index) {
            return false;
        }
        while self.pool.usage().0 >= self.limit() && now >= self.full_until {
            let (new, all) = (on_probation(self), self.queued.len());
            // Fetches that wait for a slow parent may take half of what slow readers leave, no more.
            let takes_half = |this: &Self| {
                let free = |queue: &VecDeque<usize>| {
                    queue.iter().filter(|at| !this.queued[at].block.is_on_loan()).count()
                };
                free(&this.queues[Queue::Probation as usize])
                    > free(&this.queues[Queue::Main as usize])
            };
            let evicted = (new * PROBATION_PARTS > all
                && self.evict(now, index, Queue::Probation, new))
                || (!takes_half(self)
                    && self.evict(now, index, Queue::Main, all * (usize::from(HITS_MAX) + 2)))
                || self.evict(now, index, Queue::Probation, on_probation(self));
            if !evicted {
                self.full_until = now + FULL_PAUSE;
            }
        }
        true
    }

    /// Looks at up to `tries` of the oldest blocks of a queue, and says whether one went.
    fn evict(&mut self, now: Time, index: &Index, queue: Queue, tries: usize) -> bool {
        self.evict_if(now, index, queue, tries, |_| true)
    }

    fn evict_if(
        &mut self,
        now: Time,
        index: &Index,
        queue: Queue,
        tries: usize,
        may_go: impl Fn(&Queued) -> bool,
    ) -> bool {
        for _ in 0..tries {
            let Some(number) = self.queues[queue as usize].pop_front() else { break };
            let oldest = &self.queued[&number];
            let wanted = oldest.runs.iter().filter(|run| run.hits.load(Relaxed) > 0);
            let keep_whole = wanted.map(|run| run.length()).sum::<usize>() > BLOCK_BYTES * 3 / 4;
            if keep_whole {
                oldest.runs.iter().for_each(|run| run.hits.store(aged(run, queue), Relaxed));
                self.queues[Queue::Main as usize].push_back(number);
            } else if oldest.is_in_use(now) || !may_go(oldest) {
                self.queues[queue as usize].push_back(number);
            } else {
                self.empty(index, queue, number);
                return true;
            }
        }
        false
    }

    fn empty(&mut self, index: &Index, queue: Queue, number: usize) {
        let Queued { runs, .. } = self.queued.remove(&number).expect("it was in a queue");
        self.open
            .as_flattened_mut()
            .iter_mut()
            .for_each(|open| _ = open.take_if(|at| *at == number));
        // By old offset, where a whole large run went, so that its twins follow it.
        let mut moved = HashMap::<usize, Extent>::new();
        for run in runs {
            self.unlist(index, &run);
            let (id, length) = (RunId::of(run.file(), run.number()), run.length());
            let old = run.extent.as_ref().expect("it was in a block");
            // A run that shares memory is either whole, or of no use without its twin.
            let keep = run.hits.load(Relaxed) > 0 && (run.is_whole() || !old.shared);
            let twin = moved.get(&old.offset).map(|at| Extent { shared: true, ..at.clone() });
            let place = || twin.or_else(|| self.extent(Queue::Main, length, self.limit() + 1));
            let Some(extent) = keep.then(place).flatten() else {
                if queue == Queue::Probation {
                    self.ghosts.add(self.hasher.hash_one(id), length + overhead(&run));
                }
                continue;
            };
            if length >= LARGE_BYTES_MIN && run.is_whole() {
                moved.insert(old.offset, extent.clone());
                self.twins.insert(content_tag(run.file(), run.number()), id);
            }
            self.list(index, id, run.move_to(extent)).hits.store(aged(&run, queue), Relaxed);
        }
    }
}

/// A run's hits after it has reached the end of `queue` and stayed.
fn aged(run: &Run, queue: Queue) -> u8 {
    if queue == Queue::Main { run.hits.load(Relaxed).saturating_sub(1) } else { 0 }
}
