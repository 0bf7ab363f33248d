//! Where a new run goes, and what leaves to make room for it.
//!
//! Runs and pieces of any size are laid end to end in blocks, and leave a block at a time, so memory
//! never fragments. A new one is on probation. It joins the main queue only if it has been read more
//! often than the *bar*, which rises until what is above it fits. So a sweep of cold names displaces
//! only other newcomers. All counts are halved now and then, so that old favourites make way.
//!
//! Probation has a tenth of the cache, and grows to two thirds while it holds what was read ahead and
//! has yet to be sent. Otherwise slow readers' pieces would leave before their use, and be read twice.
//!
//! A piece that is being filled keeps its whole block. So debtors' pieces lie together, in blocks of
//! which only a few may be waiting at once.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, KeyId, NameId, Time, lab, payload_bytes};
use ridgeline_wire::Refusal;

use super::form::Form;
use super::history::History;
use super::index::Index;
use super::pool::{Block, Pool};
use super::run::{Extent, Run};
use crate::id::RunId;
use crate::limits::{
    AGE_TURNOVERS, BLOCK_BYTES, BLOCK_RUNS_MAX, EARLY_EVICTION_BLOCKS_MIN, EARLY_EVICTION_TRIES,
    FRAMED_PARTS, FULL_PAUSE, LARGE_BYTES_MIN, MOVED_BYTES_MAX, OWED_TIMES_MAIN, OWED_TRIES,
    PAGE_BYTES, PROBATION_PARTS, RATIONED_PARTS, READS_MAX, RUN_OVERHEAD_BYTES,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    Probation,
    Main,
}

/// On whose behalf room is sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Good,
    /// A debtor's.
    Rationed,
}

/// Which of the open blocks a run goes into.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Probation,
    Main,
    /// Debtors' pieces, which are on probation too.
    Rationed,
    /// So are those that were moved for a late reader. Among new ones, they would keep those too.
    Late,
}

impl Lane {
    fn queue(self) -> Queue {
        if self == Self::Main { Queue::Main } else { Queue::Probation }
    }
}

/// A block that is in one of the queues.
struct Queued {
    block: Arc<Block>,
    used: usize,
    lane: Lane,
    runs: Vec<Arc<Run>>,
}

/// What a run needs of a block.
#[derive(Clone, Copy)]
struct Shape {
    room: usize,
    is_large: bool,
    form: Form,
}

impl Shape {
    /// Large runs go to and from the disk where they lie, which needs whole pages.
    fn new(length: usize, is_large: bool, form: Form) -> Self {
        let room = length.max(1).next_multiple_of(if is_large { PAGE_BYTES } else { 64 });
        Self { room: room + form.lead(length), is_large, form }
    }

    fn of(run: &Run) -> Self {
        Self::new(run.length(), run.content.is_some(), run.form())
    }
}

/// The segments that are to be given room.
pub(super) struct Newcomer<'a> {
    pub id: RunId,
    pub file: &'a Arc<BoundFile>,
    pub indexes: Range<u32>,
    /// Names the run's bytes, if it is large.
    pub content: Option<u64>,
    pub standing: Standing,
    /// That of a large run, unless it shares another's memory.
    pub form: Form,
}

/// One search for room.
#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    pub now: Time,
    pub index: &'a Index,
}

pub(super) struct Blocks {
    pool: Arc<Pool>,
    bytes_max: usize,
    bytes_at_first: usize,
    /// What the runs' proofs and table entries take.
    overhead: usize,
    /// What the framed runs take.
    framed_bytes: usize,
    queued: HashMap<usize, Queued, RandomState>,
    queues: [VecDeque<usize>; 2],
    /// The blocks being filled: for each lane, one with small runs and one with large.
    open: [[Option<usize>; 2]; 4],
    /// The blocks of the rationed lane that may still be waiting for a fetch.
    rationed: Vec<usize>,
    /// By content, a large run whose bytes another name can use.
    twins: HashMap<u64, RunId, RandomState>,
    history: Arc<History>,
    revoked: HashSet<KeyId>,
    /// Names that are retired, and since when.
    pub kept_out: HashMap<NameId, Time, RandomState>,
    full_until: Time,
    /// The length of the pieces that were evicted while they were owed, since it was last taken.
    pub unsent_bytes: u64,
}

fn overhead(run: &Run) -> usize {
    let hashes = 32 * run.file().run_indexes(run.number()).len();
    RUN_OVERHEAD_BYTES + run.file().name.as_str().len() + hashes
}

impl Blocks {
    pub fn new(pool: Arc<Pool>, history: Arc<History>, bytes_max: usize) -> Self {
        Self {
            pool,
            bytes_max,
            bytes_at_first: bytes_max,
            overhead: 0,
            framed_bytes: 0,
            queued: HashMap::default(),
            queues: Default::default(),
            open: Default::default(),
            rationed: Vec::new(),
            twins: HashMap::default(),
            history,
            revoked: HashSet::new(),
            kept_out: HashMap::default(),
            full_until: Time::ZERO,
            unsent_bytes: 0,
        }
    }

    /// Gives room to the front of the newcomer's segments: as far as the next piece that is here.
    pub fn add(&mut self, search: Search, newcomer: Newcomer) -> Result<Arc<Run>, Refusal> {
        let Newcomer { id, file, mut indexes, content, standing, form } = newcomer;
        let form = if content.is_some() { form } else { Form::Plain };
        let index = search.index;
        if self.revoked.contains(&file.key) {
            return Err(Refusal::Revoked);
        }
        if self.kept_out.contains_key(&file.name_id()) {
            return Err(Refusal::NotFound);
        }
        let whole = file.run_indexes(indexes.start / RUN_SEGMENTS);
        let twin = content.and_then(|content| self.share(index, content, file, &whole));
        indexes.end = indexes.end.min(index.next_start(&id, indexes.start).unwrap_or(whole.end));
        let mut indexes = if twin.is_some() { whole.clone() } else { indexes };
        let proven = index.find(&id, |piece| piece.proof().is_some());
        let proof = proven.and_then(|piece| piece.proof().cloned());
        let reads = self.history.reads(self.history.key(&id, indexes.start));
        let extent = match twin {
            Some(extent) => extent,
            None => {
                let is_known = reads >= self.bar() || lab::switch("no-scan-resistance");
                let lane = match standing {
                    Standing::Rationed => Lane::Rationed,
                    Standing::Good if is_known => Lane::Main,
                    Standing::Good => Lane::Probation,
                };
                if form == Form::Framed {
                    indexes.end = indexes.end.min(indexes.start + self.framed_segments_max(lane));
                }
                let length = payload_bytes(file.length, indexes.start, indexes.len() as u32);
                let shape = Shape::new(length, content.is_some(), form);
                let extent = self.find_room(search, lane, shape).ok_or(Refusal::Busy)?;
                let can_be_shared = indexes == whole && form == Form::Plain;
                self.twins.extend(content.filter(|_| can_be_shared).map(|content| (content, id)));
                extent
            }
        };
        let run = Run::new(file.clone(), indexes, content, Some(extent)).knowing(proof, reads);
        let run = self.list(index, id, run);
        // Only what comes back could become a favourite, so a sweep must not wear the counts down.
        if reads > 0 {
            self.age(run.length() + overhead(&run));
        }
        Ok(run)
    }

    /// Puts a plain copy in the place of a framed piece that is verified throughout, if there is room.
    pub fn unframe(&mut self, search: Search, run: &Arc<Run>) {
        let id = RunId::of(run.file(), run.number());
        let listed = search.index.get(&id, run.room().start);
        let shape = Shape::new(run.length(), true, Form::Plain);
        if listed.is_some_and(|listed| Arc::ptr_eq(&listed, run))
            && let Some(extent) = self.find_room(search, Lane::Main, shape)
        {
            self.discard(search.index, run);
            self.list(search.index, id, run.move_to(extent));
            run.discard();
        }
    }

    pub fn discard(&mut self, index: &Index, run: &Arc<Run>) {
        let queued = run.extent.as_ref().and_then(|at| self.queued.get_mut(&at.block.number));
        let Some(Queued { runs, .. }) = queued else { return };
        if let Some(at) = runs.iter().position(|listed| Arc::ptr_eq(listed, run)) {
            runs.swap_remove(at);
            self.unlist(index, run);
            run.content.inspect(|content| _ = self.twins.remove(content));
        }
    }

    /// Forgets the reads of a run that has been framed. It stays only if others still read it unframed.
    pub fn put_on_probation(&mut self, run: &Run) {
        run.reads.store(self.bar(), Relaxed);
        let Some(number) = run.extent.as_ref().map(|at| at.block.number) else { return };
        let main = &mut self.queues[Queue::Main as usize];
        if let Some(place) = main.iter().position(|queued| *queued == number) {
            main.remove(place);
            self.queues[Queue::Probation as usize].push_back(number);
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

    /// Lowers the limit, and starts again from nothing if more than that is in use.
    pub fn shrink(&mut self, index: &Index, bytes_max: usize) {
        self.bytes_max = bytes_max;
        self.framed_bytes = 0;
        if self.pool.in_use() > self.limit() + 1 {
            self.purge(index, |_| true);
        }
        // Taking a block gives back the memory of the free ones that are over the limit.
        drop(self.pool.take(self.limit()));
    }

    /// Moves the limit, and evicts the least read of what is over it.
    pub fn fit(&mut self, search: Search, bytes_max: usize) {
        let has_moved = std::mem::replace(&mut self.bytes_max, bytes_max) != bytes_max;
        let is_over = self.pool.in_use() > self.limit() + 1;
        if is_over {
            self.make_room(search, Queue::Main);
        }
        if has_moved || is_over {
            drop(self.pool.take(self.limit()));
        }
    }

    pub fn framed_bytes(&self) -> usize {
        self.framed_bytes
    }

    pub fn framed_bytes_max(&self) -> usize {
        self.bytes_max / FRAMED_PARTS
    }

    /// Leaves `bytes` to the framed runs.
    pub fn set_framed_bytes(&mut self, search: Search, bytes: usize) {
        if std::mem::replace(&mut self.framed_bytes, bytes) < bytes {
            self.fit(search, self.bytes_max);
            drop(self.pool.take(self.limit()));
        }
    }

    /// The most blocks that new runs may use. One more is for copying out of a block that goes.
    fn limit(&self) -> usize {
        let tables = self.overhead + self.history.footprint() + self.framed_bytes;
        let blocks = |bytes: usize| (bytes.saturating_sub(tables) / BLOCK_BYTES).max(2) - 1;
        // What was lent before it shrank cannot be taken back, and must leave other readers some room.
        let own = blocks(self.bytes_max);
        own.max(self.pool.on_loan() + own.div_ceil(4)).min(blocks(self.bytes_at_first))
    }

    fn bar(&self) -> u8 {
        self.pool.bar.load(Relaxed)
    }

    fn age(&mut self, added: usize) {
        if self.history.note_missed(added) >= self.bytes_max.saturating_mul(AGE_TURNOVERS) {
            self.history.age();
            self.pool.bar.store((self.bar() / 2).max(1), Relaxed);
            for run in self.queued.values().flat_map(|queued| &queued.runs) {
                run.reads.store(run.reads.load(Relaxed) / 2, Relaxed);
            }
        }
    }

    /// The memory of a whole run with the same bytes as `whole`.
    fn share(
        &self,
        index: &Index,
        content: u64,
        file: &BoundFile,
        whole: &Range<u32>,
    ) -> Option<Extent> {
        let length = payload_bytes(file.length, whole.start, RUN_SEGMENTS);
        let is_twin = |run: &Run| run.can_be_shared() && run.length() == length;
        let extent = index.find(self.twins.get(&content)?, is_twin)?.extent.clone()?;
        let has_room = self.queued.get(&extent.block.number)?.runs.len() < BLOCK_RUNS_MAX;
        has_room.then_some(Extent { shared: true, ..extent })
    }

    /// A framed piece is a little longer than a power of two, so it ends where its block does.
    fn framed_segments_max(&self, lane: Lane) -> u32 {
        let open = self.open[lane as usize][usize::from(true)];
        let left = open.map_or(0, |number| BLOCK_BYTES - self.queued[&number].used);
        let fitting = left.saturating_sub(Form::Framed.lead(left));
        if fitting < LARGE_BYTES_MIN { RUN_SEGMENTS } else { (fitting / SEGMENT_BYTES) as u32 }
    }

    /// Room in an open block, or else in one that is freed for it.
    fn find_room(&mut self, search: Search, lane: Lane, shape: Shape) -> Option<Extent> {
        self.extent(lane, shape, 0).or_else(|| {
            if lane == Lane::Rationed && self.is_ration_used_up() {
                return None;
            }
            self.make_room(search, lane.queue());
            self.extent(lane, shape, self.limit())
        })
    }

    /// Room in an open block, or else in a new one if that leaves at most `limit` in use.
    fn extent(&mut self, lane: Lane, shape: Shape, limit: usize) -> Option<Extent> {
        let Shape { room, is_large, form } = shape;
        let open = &mut self.open[lane as usize][usize::from(is_large)];
        let fits = |at: &Queued| at.used + room <= BLOCK_BYTES && at.runs.len() < BLOCK_RUNS_MAX;
        if !open.is_some_and(|number| fits(&self.queued[&number])) {
            let block = (limit > 0).then(|| self.pool.take(limit))??;
            *open = Some(block.number);
            self.queues[lane.queue() as usize].push_back(block.number);
            if lane == Lane::Rationed {
                self.rationed.push(block.number);
            }
            self.queued.insert(block.number, Queued { block, used: 0, lane, runs: Vec::new() });
        }
        let queued = self.queued.get_mut(&(*open)?)?;
        queued.used += room;
        Some(Extent {
            block: queued.block.clone(),
            offset: queued.used - room,
            shared: false,
            form,
        })
    }

    /// Whether debtors' fetches keep as many blocks as they may.
    fn is_ration_used_up(&mut self) -> bool {
        let most = self.limit().div_ceil(RATIONED_PARTS);
        if self.rationed.len() >= most {
            self.rationed.sort_unstable();
            self.rationed.dedup();
            self.rationed.retain(|number| {
                let queued = self.queued.get(number).filter(|it| it.lane == Lane::Rationed);
                let is_open = self.open[Lane::Rationed as usize].contains(&Some(*number));
                queued.is_some_and(|queued| is_open || queued.runs.iter().any(is_held))
            });
        }
        let is_waiting = |number: &&usize| self.queued[*number].runs.iter().any(is_held);
        self.rationed.len() >= most && self.rationed.iter().filter(is_waiting).count() >= most
    }

    fn list(&mut self, index: &Index, id: RunId, run: Run) -> Arc<Run> {
        let (number, run) = (run.extent.as_ref().map(|at| at.block.number), Arc::new(run));
        let queued = number.and_then(|number| self.queued.get_mut(&number));
        queued.expect("its extent is in a queued block").runs.push(run.clone());
        self.overhead += overhead(&run);
        index.insert(id, run.clone());
        run
    }

    fn unlist(&mut self, index: &Index, run: &Arc<Run>) -> RunId {
        let id = RunId::of(run.file(), run.number());
        index.remove(&id, run);
        self.overhead -= overhead(run);
        if let Some(content) = run.content.filter(|content| self.twins.get(content) == Some(&id)) {
            self.twins.remove(&content);
        }
        id
    }

    fn len(&self, queue: Queue) -> usize {
        self.queues[queue as usize].len()
    }

    /// Evicts until a block can be taken, or nothing more can go.
    fn make_room(&mut self, search: Search, queue: Queue) {
        if queue == Queue::Probation {
            self.spare_a_touch(search);
        }
        while self.pool.in_use() >= self.limit() && search.now >= self.full_until {
            let new = self.len(Queue::Probation);
            let is_long = new * PROBATION_PARTS > self.queued.len();
            let is_spent = |_: &Queued, is_spent| is_spent;
            let evicted = (is_long
                && self.evict_if(search, Queue::Probation, new.min(OWED_TRIES), is_spent))
                || (self.newcomers_may_grow() && self.evict_from_main(search))
                || self.evict_least_owed(search)
                || (self.newcomers_may_grow() && self.evict_least_read(search, |_| true));
            if !evicted {
                self.full_until = search.now + FULL_PAUSE;
            }
        }
    }

    /// Where the first touch of memory is dear and the reserve has run out, content that was read
    /// once and is on disk gives up its memory instead.
    fn spare_a_touch(&mut self, search: Search) {
        let new = self.len(Queue::Probation);
        if new >= EARLY_EVICTION_BLOCKS_MIN && self.pool.should_not_grow() {
            let is_stored = |queued: &Queued, is_spent| {
                is_spent && queued.runs.iter().all(|run| run.is_on_disk())
            };
            self.evict_if(search, Queue::Probation, new.min(EARLY_EVICTION_TRIES), is_stored);
        }
    }

    /// What is being fetched or is owed may take two thirds of the blocks that are not on loan.
    fn newcomers_may_grow(&self) -> bool {
        let free = |queue: Queue| {
            let blocks = self.queues[queue as usize].iter();
            blocks.filter(|at| !self.queued[at].block.is_on_loan()).count()
        };
        free(Queue::Probation) <= OWED_TIMES_MAIN * free(Queue::Main)
    }

    /// Pieces that come back enter the main queue at once. There too what is owed stays, while it fits the
    /// newcomers' two thirds.
    fn evict_from_main(&mut self, search: Search) -> bool {
        let main = self.len(Queue::Main);
        if self.evict_if(search, Queue::Main, main, |_, is_spent| is_spent) {
            return true;
        }
        let blocks = self.queues[Queue::Main as usize].iter();
        let owed = blocks.filter(|at| !self.queued[at].is_spent(search.now)).count();
        let others = self.len(Queue::Main) - owed;
        let fits = self.len(Queue::Probation) + owed <= OWED_TIMES_MAIN * others;
        self.evict_least_read(search, |is_spent| is_spent || !fits)
    }

    /// Raises the bar until a block of the main queue that `may_go` falls under it. If none does even then,
    /// the oldest goes. `may_go` is told whether a block [is spent](Queued::is_spent).
    fn evict_least_read(&mut self, search: Search, may_go: impl Fn(bool) -> bool) -> bool {
        while !self.evict_if(search, Queue::Main, self.len(Queue::Main), |_, spent| may_go(spent)) {
            let is_idle = |queued: &Queued| {
                !queued.is_in_use(search.now)
                    && may_go(queued.is_spent(search.now))
                    && !queued.runs.iter().any(|run| run.is_awaited(search.now))
            };
            let mut main = self.queues[Queue::Main as usize].iter().map(|at| &self.queued[at]);
            let Some(idle) = main.find(|queued| is_idle(queued)) else { return false };
            if self.bar() + 1 < READS_MAX {
                self.pool.bar.fetch_add(1, Relaxed);
            } else {
                idle.runs.iter().for_each(|run| run.reads.store(self.bar(), Relaxed));
            }
        }
        true
    }

    /// The last resort, when more has been read ahead than fits.
    fn evict_least_owed(&mut self, search: Search) -> bool {
        let probation = &mut self.queues[Queue::Probation as usize];
        let blocks = probation.iter().map(|number| &self.queued[number]).take(OWED_TRIES);
        let idle = blocks.enumerate().filter(|(_, queued)| !queued.is_in_use(search.now));
        // By its share, or the block that has just been opened would always be the one.
        let share = |queued: &Queued| queued.owed_bytes(search.now) * 64 / queued.used.max(1);
        if let Some((at, _)) = idle.min_by_key(|(_, queued)| share(queued)) {
            probation.swap(0, at);
        }
        self.evict(search, Queue::Probation)
    }

    fn evict(&mut self, search: Search, queue: Queue) -> bool {
        self.evict_if(search, queue, self.len(queue), |_, _| true)
    }

    /// Looks at up to `tries` of the oldest blocks of a queue, and says whether one went. `may_go` is
    /// told whether a block [is spent](Queued::is_spent).
    fn evict_if(
        &mut self,
        search: Search,
        queue: Queue,
        tries: usize,
        may_go: impl Fn(&Queued, bool) -> bool,
    ) -> bool {
        for _ in 0..tries {
            let Some(number) = self.queues[queue as usize].pop_front() else { break };
            let oldest = &self.queued[&number];
            // Each copy thus frees a quarter of what the block used, so copying comes to an end.
            let is_mostly = |is_so: &dyn Fn(&Arc<Run>) -> bool| {
                let rooms =
                    oldest.runs.iter().filter(|run| is_so(run)).map(|run| Shape::of(run).room);
                rooms.sum::<usize>() > oldest.used * 3 / 4
            };
            let is_in_use = oldest.is_in_use(search.now);
            let is_spent = !is_in_use && oldest.is_spent(search.now);
            // Most blocks of a cache that is short are being filled, which is quick to see.
            if (!is_in_use || oldest.block.is_on_loan()) && is_mostly(&|run| run.is_popular()) {
                self.queues[Queue::Main as usize].push_back(number);
            } else if is_in_use
                || !may_go(oldest, is_spent)
                || is_mostly(&|run| search.place_for(run, is_spent).is_some())
            {
                self.queues[queue as usize].push_back(number);
            } else {
                self.empty(search, number);
                return true;
            }
        }
        false
    }

    /// Frees a block. The few runs in it that are to stay are copied out, so that they pin no more
    /// than their own bytes.
    fn empty(&mut self, search: Search, number: usize) {
        let index = search.index;
        let queued = self.queued.remove(&number).expect("it was in a queue");
        let is_spent = queued.is_spent(search.now);
        for open in self.open.as_flattened_mut() {
            open.take_if(|at| *at == number);
        }
        // By old offset, where a whole large run went, so that its twins follow it.
        let mut moved = HashMap::<usize, Extent>::new();
        for run in queued.runs {
            let id = self.unlist(index, &run);
            let old = run.extent.as_ref().expect("it was in a block");
            // A run that shares memory is either whole, or of no use without its twin.
            let lane = search.place_for(&run, is_spent).filter(|_| run.is_whole() || !old.shared);
            let twin = moved.get(&old.offset).map(|at| Extent { shared: true, ..at.clone() });
            let shape = Shape::of(&run);
            let place = |lane| twin.or_else(|| self.extent(lane, shape, self.limit() + 1));
            let Some(extent) = lane.and_then(place) else {
                if run.is_owed(search.now) {
                    self.unsent_bytes += run.length() as u64;
                }
                let key = self.history.key(&id, run.room().start);
                self.history.remember(key, run.reads.load(Relaxed));
                continue;
            };
            if let Some(content) = run.content.filter(|_| run.can_be_shared()) {
                moved.insert(old.offset, extent.clone());
                self.twins.insert(content, id);
            }
            self.list(index, id, run.move_to(extent));
        }
    }
}

/// The index and a block's list hold a reference each. A claim or the disk's writer holds more.
fn is_held(run: &Arc<Run>) -> bool {
    Arc::strong_count(run) > 2
}

impl Queued {
    fn owed_bytes(&self, now: Time) -> usize {
        self.runs.iter().filter(|run| run.is_owed(now)).map(|run| Shape::of(run).room).sum()
    }

    /// Whether its readers have taken all but what is quickly moved. A few of a crowd are always late.
    fn is_spent(&self, now: Time) -> bool {
        self.owed_bytes(now) <= MOVED_BYTES_MAX.min(self.used / 4)
    }

    /// Whether evicting it would free nothing, or take a long copy.
    fn is_in_use(&self, now: Time) -> bool {
        let in_use = |run: &Arc<Run>| {
            is_held(run) || (run.length() >= MOVED_BYTES_MAX && run.is_awaited(now))
        };
        self.block.is_on_loan() || self.runs.iter().any(in_use)
    }
}

impl Search<'_> {
    /// Where a run goes when its block does, if it is to stay. One that is owed stays if that block
    /// [is spent](Queued::is_spent).
    fn place_for(&self, run: &Arc<Run>, is_spent: bool) -> Option<Lane> {
        if run.is_popular() {
            return Some(Lane::Main);
        }
        (run.is_awaited(self.now) || (is_spent && run.is_owed(self.now))).then_some(Lane::Late)
    }
}
