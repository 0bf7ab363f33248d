//! The memory cache: runs by name, in blocks of the pool.

#![expect(unsafe_code, reason = "runs are filled in place while other threads read them")]

mod eviction;
mod form;
mod framed;
mod history;
mod index;
mod passing;
mod pool;
mod run;

/// What orders the filling and reading of a run's memory. The `model` swaps it for loom's.
#[cfg(not(all(test, feature = "model")))]
mod sync {
    pub use std::sync::atomic::AtomicU64;

    pub use parking_lot::Mutex;
}
#[cfg(all(test, feature = "model"))]
use self::model as sync;
#[cfg(all(test, feature = "model"))]
mod model;

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_metrics::Gauge;
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{BoundFile, KeyId, NameId, ProvenRun, Time, payload_bytes};
use ridgeline_wire::Refusal;

pub(crate) use self::eviction::Standing;
use self::eviction::{Blocks, Newcomer, Search};
pub use self::form::Form;
pub use self::framed::FramedRun;
use self::framed::FramedRuns;
use self::history::History;
use self::index::Index;
use self::passing::Passing;
use self::pool::Pool;
pub use self::run::{Claim, Payload, Run, Speed, Wait};
use crate::id::{RunId, content_tag};
use crate::limits::{
    BLOCK_BYTES, FRAMING_TIME_PARTS, LARGE_BYTES_MIN, MEMORY_BYTES_MIN, READ_AHEAD_PARTS,
    READ_AHEAD_TIME_MAX, READS_MAX, RETIRED_WATCHED_FOR, SHRUNK_PARTS, TRUSTED_BYTES,
};
use crate::recent::Recent;

/// Runs in memory, whole or in pieces, filled or being filled. So it is also the table of pending
/// fetches.
pub struct Cache {
    index: Index,
    blocks: Mutex<Blocks>,
    framed: FramedRuns,
    pool: Arc<Pool>,
    passing: Passing,
    history: Arc<History>,
    bytes_max: AtomicUsize,
    /// The room that was lately given out.
    turnover: Mutex<Recent>,
    /// What was lately missed for readers who have not shown that they are fast.
    trusted: Mutex<Recent>,
}

impl Cache {
    /// A cache that takes at most `bytes`, its own tables included. `cached` follows the verified
    /// bytes in it.
    pub fn new(bytes: u64, cached: Gauge) -> io::Result<Self> {
        let bytes_max = usize::try_from(bytes).unwrap_or(usize::MAX).max(MEMORY_BYTES_MIN);
        let pool = Pool::new(bytes_max / BLOCK_BYTES, cached)?;
        let (index, passing, turnover, trusted) = Default::default();
        let history = Arc::new(History::new(bytes_max));
        let blocks = Blocks::new(pool.clone(), history.clone(), bytes_max).into();
        let bytes_max = bytes_max.into();
        let framed = FramedRuns::default();
        Ok(Self { index, blocks, framed, pool, passing, history, bytes_max, turnover, trusted })
    }

    /// The run or piece that has room for segment `index` of `file`, if it is here.
    pub fn get(&self, file: &BoundFile, index: u32) -> Option<Arc<Run>> {
        self.index.get(&RunId::of(file, index / RUN_SEGMENTS), index)
    }

    /// Any piece of run `number` that has its proof.
    pub fn proven(&self, file: &BoundFile, number: u32) -> Option<Arc<Run>> {
        self.index.find(&RunId::of(file, number), |run| run.proof().is_some())
    }

    /// The ready frames of run `number`, if it has them.
    pub fn framed(&self, file: &BoundFile, number: u32) -> Option<Arc<FramedRun>> {
        self.framed.get(&RunId::of(file, number))
    }

    /// Has run `number` framed soon, if it is popular and all of it is here. Says whether it will be.
    pub(crate) fn want_framed(&self, file: &Arc<BoundFile>, number: u32) -> bool {
        // Framed pieces need no copy as they are, and gain only a shorter look-up.
        let gains = |piece: Arc<Run>| match piece.form() {
            Form::Plain => piece.is_popular(),
            Form::Framed => piece.reads.load(Relaxed) >= READS_MAX,
        };
        let is_worth_it = self.framed.takes_more()
            && self.get(file, number * RUN_SEGMENTS).is_some_and(gains)
            && self.index.whole(&RunId::of(file, number), file.run_indexes(number)).is_some();
        if is_worth_it {
            self.framed.want(file, number);
        }
        is_worth_it
    }

    /// Frames the runs that are wanted, until [`Cache::close`].
    pub(crate) fn keep_framing(&self) {
        while let Some((file, number)) = self.framed.next_wanted() {
            let began = pool::processor_time();
            self.frame(Time::now(), &file, number);
            std::thread::sleep((pool::processor_time() - began) * (FRAMING_TIME_PARTS - 1));
        }
    }

    fn frame(&self, now: Time, file: &Arc<BoundFile>, number: u32) -> Option<Arc<FramedRun>> {
        let make_room = |bytes| {
            let mut blocks = self.blocks.lock();
            let fits = bytes <= blocks.framed_bytes_max();
            if fits {
                blocks.set_framed_bytes(Search { now, index: &self.index }, bytes);
            }
            fits
        };
        let framed = self.framed.frame((file, number), &self.index, make_room)?;
        let pieces = self.index.whole(&RunId::of(file, number), file.run_indexes(number));
        for piece in pieces.unwrap_or_default() {
            self.blocks.lock().put_on_probation(&piece);
        }
        Some(framed)
    }

    /// Notes that a stream has taken from `piece`. A popular one must not cost each stream a copy.
    pub(crate) fn note_streamed(&self, now: Time, piece: &Arc<Run>) {
        let room = piece.room();
        if piece.form() == Form::Framed && piece.is_popular() && piece.verified(&room) == room {
            self.blocks.lock().unframe(Search { now, index: &self.index }, piece);
        }
    }

    /// Lets go of framed runs that are no longer read, and gives the memory that the rest take.
    pub(crate) fn review_framed(&self, now: Time) -> usize {
        let bytes_max = self.blocks.lock().framed_bytes_max();
        self.framed.review(now, bytes_max, |bytes| {
            self.blocks.lock().set_framed_bytes(Search { now, index: &self.index }, bytes);
        });
        self.blocks.lock().framed_bytes()
    }

    /// The length of the pieces that have left before their readers took them, since the last call.
    pub(crate) fn take_unsent_bytes(&self) -> u64 {
        std::mem::take(&mut self.blocks.lock().unsent_bytes)
    }

    /// What has room for the first of `indexes`, which are within one run. If nothing has, a new and
    /// empty piece for as many of them as have no room yet. `Busy` means that all memory is in use.
    pub fn get_or_add(
        &self,
        now: Time,
        file: &Arc<BoundFile>,
        indexes: Range<u32>,
    ) -> Result<Arc<Run>, Refusal> {
        self.get_or_add_for(now, (file, indexes), Standing::Good, Form::Plain)
    }

    /// The same for a reader of this standing, who would like this form. `Busy` may then mean that its part
    /// is in use, and a framed piece may be shorter.
    pub(crate) fn get_or_add_for(
        &self,
        now: Time,
        (file, indexes): (&Arc<BoundFile>, Range<u32>),
        standing: Standing,
        form: Form,
    ) -> Result<Arc<Run>, Refusal> {
        let (first, number) = (indexes.start, indexes.start / RUN_SEGMENTS);
        let id = RunId::of(file, number);
        if let Some(run) = self.index.get(&id, first) {
            return Ok(run);
        }
        let length = payload_bytes(file.length, number * RUN_SEGMENTS, RUN_SEGMENTS);
        let content = (length >= LARGE_BYTES_MIN).then(|| content_tag(file, number));
        let mut blocks = self.blocks.lock();
        if let Some(run) = self.index.get(&id, first) {
            return Ok(run);
        }
        let search = Search { now, index: &self.index };
        let run = blocks.add(search, Newcomer { id, file, indexes, content, standing, form })?;
        drop(blocks);
        let mut turnover = self.turnover.lock();
        *turnover = turnover.plus(now, run.own_bytes() as f64);
        Ok(run)
    }

    /// As [`Cache::get_or_add`], for a reader who will send the piece as soon as it is here. Unless
    /// the cache has room to spare or the piece is popular, it passes by: the caller must hold it.
    /// `proof` is the run's, if the caller has that.
    pub(crate) fn get_or_pass(
        &self,
        now: Time,
        (file, mut indexes): (&Arc<BoundFile>, Range<u32>),
        standing: Standing,
        proof: Option<ProvenRun>,
    ) -> Result<Arc<Run>, Refusal> {
        let (first, id) = (indexes.start, RunId::of(file, indexes.start / RUN_SEGMENTS));
        if let Some(run) = self.index.get(&id, first) {
            return Ok(run);
        }
        let key = self.history.key(&id, first);
        let (reads, passing) = (self.history.reads(key), self.passing.get(key, &id, first));
        if passing.is_none() && self.admits(reads) {
            match self.get_or_add_for(now, (file, indexes.clone()), standing, Form::Plain) {
                Err(Refusal::Busy) => {}
                added => return added,
            }
        }
        self.history.remember(key, READS_MAX.min(reads + 1));
        Ok(passing.unwrap_or_else(|| {
            indexes.end = indexes.end.min(self.index.next_start(&id, first).unwrap_or(u32::MAX));
            let run = Arc::new(Run::passing(file.clone(), indexes).knowing(proof, 0));
            if reads > 0 {
                self.history.note_missed(run.length());
            }
            self.passing.insert(key, &run);
            run
        }))
    }

    /// Whether a piece that has lately been read this often is worth a place.
    fn admits(&self, reads: u8) -> bool {
        // With no disk, whatever passes is fetched again.
        let bar = if self.pool.is_backed.load(Relaxed) { self.pool.bar.load(Relaxed) } else { 1 };
        reads >= bar || !(self.pool.is_full() || self.pool.should_not_grow())
    }

    /// How far every reader may be read ahead of, for all of that to fit its part of the cache.
    pub(crate) fn read_ahead_time(&self, now: Time) -> Duration {
        self.time_to_turn_over(now, self.read_ahead_bytes())
    }

    /// The same for its part of the blocks alone, which framed runs and connections may have made few.
    pub(crate) fn paced_time(&self, now: Time) -> Duration {
        let bytes = (self.pool.limit() * BLOCK_BYTES).max(self.bytes_max() / SHRUNK_PARTS);
        self.time_to_turn_over(now, (bytes / READ_AHEAD_PARTS) as f64)
    }

    fn time_to_turn_over(&self, now: Time, bytes: f64) -> Duration {
        let seconds = bytes / self.turnover.lock().get(now);
        Duration::from_secs_f64(seconds.min(READ_AHEAD_TIME_MAX.as_secs_f64()))
    }

    /// Whether another new reader can be given a flying start.
    pub(crate) fn may_trust(&self, now: Time) -> bool {
        self.trusted.lock().get(now) < (self.read_ahead_bytes() / 2.0).max(TRUSTED_BYTES as f64)
    }

    pub(crate) fn note_trusted(&self, now: Time, bytes: f64) {
        let mut trusted = self.trusted.lock();
        *trusted = trusted.plus(now, bytes);
    }

    fn read_ahead_bytes(&self) -> f64 {
        (self.bytes_max() / READ_AHEAD_PARTS) as f64
    }

    /// Removes a run that cannot be filled. Its readers start again with a new one.
    pub fn discard(&self, run: &Arc<Run>) {
        self.blocks.lock().discard(&self.index, run);
        run.discard();
    }

    /// Removes all that is under these keys, and takes none of it again.
    pub fn revoke(&self, keys: &HashSet<KeyId>) {
        self.blocks.lock().revoke(&self.index, keys);
        self.framed.purge(|file| keys.contains(&file.key));
    }

    /// Removes all that is cached of these names.
    pub fn retire(&self, names: &HashSet<NameId>) {
        self.blocks.lock().purge(&self.index, |file| names.contains(&file.name_id()));
        self.framed.purge(|file| names.contains(&file.name_id()));
    }

    /// Takes nothing of these names for a while, since fetches under way would bring them back.
    pub fn keep_out(&self, now: Time, names: &HashSet<NameId>) {
        let kept_out = &mut self.blocks.lock().kept_out;
        kept_out.retain(|_, since| now - *since < RETIRED_WATCHED_FOR);
        kept_out.extend(names.iter().map(|name| (*name, now)));
    }

    /// Takes these names again, which have been bound anew.
    pub fn let_in(&self, names: &HashSet<NameId>) {
        let kept_out = &mut self.blocks.lock().kept_out;
        names.iter().for_each(|name| _ = kept_out.remove(name));
    }

    /// Removes everything, and forgets which names were retired.
    pub fn clear(&self) {
        let mut blocks = self.blocks.lock();
        blocks.kept_out.clear();
        blocks.purge(&self.index, |_| true);
        drop(blocks);
        self.framed.purge(|_| true);
    }

    /// From now on takes only a quarter of its size.
    pub(crate) fn shrink(&self) {
        let bytes_max = self.bytes_min();
        self.bytes_max.store(bytes_max, Relaxed);
        self.framed.purge(|_| true);
        self.blocks.lock().shrink(&self.index, bytes_max);
    }

    /// Until the next call takes only `bytes`, between a quarter of its size and all of it.
    pub(crate) fn fit(&self, now: Time, bytes: usize) {
        let mut blocks = self.blocks.lock();
        let bytes = bytes.max(self.bytes_min()).min(self.bytes_max());
        blocks.fit(Search { now, index: &self.index }, bytes);
    }

    fn bytes_min(&self) -> usize {
        (self.bytes_max() / SHRUNK_PARTS).max(MEMORY_BYTES_MIN)
    }

    /// The most that it takes.
    pub fn bytes_max(&self) -> usize {
        self.bytes_max.load(Relaxed)
    }

    /// Every run, for checks.
    pub fn runs(&self) -> Vec<Arc<Run>> {
        self.index.all()
    }

    /// Says that its runs are also kept on a disk, so that they are cheap to get back.
    pub(crate) fn note_backed(&self) {
        self.pool.is_backed.store(true, Relaxed);
    }

    /// Takes all of its memory now, so that no reader waits for a first touch.
    pub(crate) fn touch_all(&self) {
        self.pool.touch_all();
    }

    pub(crate) fn keep_reserve(&self) {
        self.pool.keep_reserve();
    }

    pub(crate) fn close(&self) {
        self.pool.close();
        self.framed.close();
    }
}

#[cfg(test)]
mod tests;
