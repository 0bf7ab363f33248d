//! One run in memory, or a piece of one, which readers share while it is being filled.
//!
//! Each segment is missing, claimed or verified. Only the holder of a [`Claim`] writes, and only to
//! its own segments. Readers see only verified ones, which never change again.
//!
//! A [framed](Form::Framed) piece is filled from front to back, by one claim at a time.

use std::borrow::Cow;
use std::ops::{Deref, Range};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use ridgeline_proof::limits::{RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{BoundFile, Invalid, KeyId, ProvenRun, Time, VerifiedRoot, payload_bytes};
use ridgeline_wire::Refusal;
use ridgeline_wire::datagram::{FRAME_BYTES, Label, PROOF_FRAMES, SEGMENT_FRAMES};

use super::form::{FRAMED_SEGMENT_BYTES, Form, frame_in_place, framed_length, unframe};
use super::passing::Buffer;
use super::pool::{Block, Loan};
use super::sync::{AtomicU64, Mutex};
use crate::Macs;
use crate::limits::{COPY_BYTES_MAX, KEEP_FOR_READER, OWED_FOR, READS_MAX};
use crate::macs::Checked;

/// Where a run's payloads are.
#[derive(Clone)]
pub(super) struct Extent {
    pub block: Arc<Block>,
    pub offset: usize,
    /// It belongs to a whole run of another name with the same digest, and is never written.
    pub shared: bool,
    pub form: Form,
}

/// A run of a catalogued file, or a piece of one, as far as it has been verified.
pub struct Run {
    file: Arc<BoundFile>,
    /// The segments that it has room for.
    room: Range<u32>,
    /// Their length. A search for room looks at thousands of runs, and should not visit their files too.
    length: usize,
    /// Names the whole run's bytes, if it is large.
    pub(super) content: Option<u64>,
    /// `None` if it is in no cache.
    pub(super) extent: Option<Extent>,
    /// Its memory, if it passes by the cache.
    buffer: Option<Arc<Buffer>>,
    proof: OnceLock<ProvenRun>,
    /// A bit for each segment, as are `read`, `fetched` and `Claims::claimed`.
    verified: AtomicU64,
    read: AtomicU64,
    /// What came from a parent, and nobody has taken yet.
    fetched: AtomicU64,
    /// How often it has lately been read, up to [`READS_MAX`].
    pub(super) reads: AtomicU8,
    /// Counts the wake-ups, so that a reader knows whether its waker is still listed.
    changes: AtomicU64,
    filled_at: AtomicU64,
    /// Whether it was filled for a reader, and nobody has taken its last segment yet.
    owed: AtomicBool,
    on_disk: AtomicBool,
    discarded: AtomicBool,
    claims: Mutex<Claims>,
}

#[derive(Default)]
struct Claims {
    claimed: u64,
    count: u32,
    /// Why the last claim ended early.
    failure: Option<Refusal>,
    readers: Vec<Waker>,
}

/// How soon a reader is done with a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Speed {
    /// Soon enough to be lent the payload's whole block.
    Fast,
    /// It gets a copy of large content that will soon leave the cache, or if much is on loan.
    Slow,
}

/// What became of a wish to wait.
pub enum Wait {
    /// The waker is listed until [`Run::changes`] differs from this.
    Listed(u64),
    /// The run has changed meanwhile, or nobody is filling it: look again, and claim.
    Retry,
    /// It could not be had.
    Failed(Refusal),
}

/// The bits of `indexes`, which lie within one run.
fn bits(indexes: &Range<u32>) -> u64 {
    let ones = u64::MAX.checked_shr(RUN_SEGMENTS - indexes.len() as u32).unwrap_or(0);
    ones << (indexes.start % RUN_SEGMENTS)
}

/// The index in its run of a segment's first frame.
fn first_frame(segment: u32) -> u16 {
    PROOF_FRAMES + (segment % RUN_SEGMENTS) as u16 * SEGMENT_FRAMES
}

impl Run {
    pub(super) fn new(
        file: Arc<BoundFile>,
        room: Range<u32>,
        content: Option<u64>,
        extent: Option<Extent>,
    ) -> Self {
        Self {
            length: payload_bytes(file.length, room.start, room.len() as u32),
            file,
            room,
            content,
            extent,
            buffer: None,
            proof: OnceLock::new(),
            verified: 0.into(),
            read: 0.into(),
            fetched: 0.into(),
            reads: 0.into(),
            changes: 0.into(),
            filled_at: 0.into(),
            owed: false.into(),
            on_disk: false.into(),
            discarded: false.into(),
            claims: Mutex::default(),
        }
    }

    /// With the proof of another piece of the same run, and the reads of an earlier stay.
    pub(super) fn knowing(mut self, proof: Option<ProvenRun>, reads: u8) -> Self {
        (self.proof, self.reads) = (proof.map(OnceLock::from).unwrap_or_default(), reads.into());
        self
    }

    /// A run that is in no cache and has no room for payloads, for someone who wants only its proof.
    pub fn for_proof(file: Arc<BoundFile>, number: u32) -> Arc<Self> {
        let first = number * RUN_SEGMENTS;
        Arc::new(Self::new(file, first..first, None, None))
    }

    /// A piece with memory of its own.
    pub(super) fn passing(file: Arc<BoundFile>, room: Range<u32>) -> Self {
        let mut run = Self::new(file, room, None, None);
        run.buffer = Some(Arc::new(Buffer::new(run.length())));
        run
    }

    /// Whether it has memory of its own, and lasts only while it is held.
    pub(crate) fn is_passing(&self) -> bool {
        self.buffer.is_some()
    }

    /// The file.
    pub fn file(&self) -> &Arc<BoundFile> {
        &self.file
    }

    /// Its number in the file.
    pub fn number(&self) -> u32 {
        self.room.start / RUN_SEGMENTS
    }

    /// The segments that it has room for.
    pub fn room(&self) -> Range<u32> {
        self.room.clone()
    }

    /// Its proof, once that has verified.
    pub fn proof(&self) -> Option<&ProvenRun> {
        self.proof.get()
    }

    /// The first segments of `indexes` that are verified.
    pub fn verified(&self, indexes: &Range<u32>) -> Range<u32> {
        let from_first = self.verified.load(Acquire) >> (indexes.start % RUN_SEGMENTS);
        indexes.start..indexes.end.min(indexes.start + from_first.trailing_ones())
    }

    /// How its verified segments lie.
    pub fn form(&self) -> Form {
        self.extent.as_ref().map_or(Form::Plain, |extent| extent.form)
    }

    /// The bytes of segments that must be [`Run::verified`]. Those of a framed piece are a copy.
    pub fn bytes(&self, indexes: &Range<u32>) -> Cow<'_, [u8]> {
        match self.form() {
            Form::Plain => self.as_it_lies(indexes).into(),
            Form::Framed => unframe(self.as_it_lies(indexes)).into(),
        }
    }

    /// Those of these frames of the run that a framed piece has verified. Whoever passes their pages to
    /// the kernel must hold the piece until the kernel has let go of them, or else [expose](Run::expose) it.
    pub fn frames(&self, frames: &Range<u16>) -> &[u8] {
        assert_eq!(self.form(), Form::Framed);
        let all = self.as_it_lies(&self.verified(&self.room));
        let before = |frame: u16| usize::from(frame.saturating_sub(first_frame(self.room.start)));
        let offset = |frame| all.len().min(before(frame) * FRAME_BYTES);
        &all[offset(frames.start)..offset(frames.end)]
    }

    /// Makes sure that its pages are never written again.
    pub fn expose(&self) {
        self.extent.iter().for_each(|extent| extent.block.expose());
    }

    fn as_it_lies(&self, indexes: &Range<u32>) -> &[u8] {
        assert_eq!(&self.verified(indexes), indexes);
        let Some((memory, at)) = self.locate_verified(indexes) else { return &[] };
        // SAFETY: the run keeps its memory, and verified segments are never written again.
        unsafe { std::slice::from_raw_parts(memory.add(at.start), at.len()) }
    }

    /// Takes the verified segments at the front of `indexes`, as many as fit `bytes_max` but at
    /// least one. `None` if the first is not verified.
    pub fn take(
        &self,
        indexes: &mut Range<u32>,
        bytes_max: usize,
        speed: Speed,
    ) -> Option<Payload> {
        let mut taken = self.verified(indexes);
        if taken.is_empty() {
            return None;
        }
        let may_pin = |block: &&Arc<Block>| {
            speed == Speed::Fast
                || self.content.is_none()
                || (self.is_popular() && block.is_spare())
        };
        let plain = self.extent.as_ref().filter(|at| at.form == Form::Plain);
        let loan = plain.map(|at| &at.block).filter(may_pin).and_then(Block::lend);
        let is_copied = loan.is_none() && !self.is_passing();
        let bytes_max = if is_copied { bytes_max.min(COPY_BYTES_MAX) } else { bytes_max };
        taken.end = taken.start + taken.len().min((bytes_max / SEGMENT_BYTES).max(1)) as u32;
        indexes.start = taken.end;
        let bytes = match (loan, &self.buffer) {
            (Some(loan), _) => Backing::Pool(loan, self.locate(&taken)?.1),
            (None, Some(buffer)) => Backing::Passing(buffer.clone(), self.locate(&taken)?.1),
            (None, None) => Backing::Copy(self.bytes(&taken).into_owned().into()),
        };
        Some(Payload { bytes, file: self.file.clone(), is_popular: self.is_popular() })
    }

    /// Notes that someone asked for these segments, and says whether anyone had before. Asks for
    /// different segments count as one reading.
    pub fn note_read(&self, indexes: &Range<u32>) -> bool {
        let before = self.read.load(Relaxed);
        let again = before & bits(indexes) != 0;
        if !again {
            self.read.fetch_or(bits(indexes), Relaxed);
        }
        if (again || before == 0) && self.reads.load(Relaxed) < READS_MAX {
            self.reads.fetch_add(1, Relaxed);
        }
        again
    }

    /// Notes that these segments have been taken, and says how many were fetched for that: those
    /// that came from a parent, and that nobody had taken before.
    pub(crate) fn note_taken(&self, indexes: &Range<u32>) -> u32 {
        if indexes.end == self.room.end && self.owed.load(Relaxed) {
            self.owed.store(false, Relaxed);
        }
        if self.fetched.load(Relaxed) & bits(indexes) == 0 {
            return 0;
        }
        (self.fetched.fetch_and(!bits(indexes), Relaxed) & bits(indexes)).count_ones()
    }

    /// Claims the first stretch of `indexes` that nobody has or is getting. With no indexes, claims
    /// the proof if that is so of it. A claim on a framed piece is of all that it lacks.
    pub fn claim(self: &Arc<Self>, indexes: &Range<u32>) -> Option<Claim> {
        let mut claims = self.claims.lock();
        let lacking = bits(&self.room) & !claims.claimed & !self.verified.load(Acquire);
        let wanted = bits(indexes) & lacking;
        let open = if wanted != 0 && self.form() == Form::Framed { lacking } else { wanted };
        let rest = if open != 0 {
            let first = self.number() * RUN_SEGMENTS + open.trailing_zeros();
            first..first + (open >> open.trailing_zeros()).trailing_ones()
        } else if self.proof().is_none() && claims.count == 0 {
            indexes.start..indexes.start
        } else {
            return None;
        };
        claims.claimed |= bits(&rest);
        claims.count += 1;
        claims.failure = None;
        let in_place = self.is_shared();
        Some(Claim { run: self.clone(), first: rest.start, rest, in_place, failure: None })
    }

    /// Lists `waker` until the first of `indexes` is verified, or with no indexes the proof.
    pub fn wait(&self, indexes: &Range<u32>, waker: &Waker) -> Wait {
        let mut claims = self.claims.lock();
        let (arrived, coming) = match indexes.is_empty() {
            true => (self.proof().is_some(), claims.count > 0),
            false => (
                !self.verified(indexes).is_empty(),
                claims.claimed >> (indexes.start % RUN_SEGMENTS) & 1 == 1,
            ),
        };
        match claims.failure {
            _ if arrived || self.is_discarded() => Wait::Retry,
            _ if coming => {
                claims.readers.push(waker.clone());
                Wait::Listed(self.changes())
            }
            Some(refusal) => Wait::Failed(refusal),
            None => Wait::Retry,
        }
    }

    /// Differs after each wake-up of its readers.
    pub fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }

    /// Whether it has left the cache for good, so that its readers must look it up again.
    pub fn is_discarded(&self) -> bool {
        self.discarded.load(Acquire)
    }

    /// Notes that it is being filled for a reader who will take it in its own time.
    pub(crate) fn note_owed(&self) {
        self.owed.store(true, Relaxed);
    }

    /// Whether that reader can still be expected.
    pub(super) fn is_owed(&self, now: Time) -> bool {
        self.owed.load(Relaxed) && self.age(now) < OWED_FOR
    }

    /// The time since it was last filled.
    fn age(&self, now: Time) -> Duration {
        now - Time::from_nanos(self.filled_at.load(Relaxed))
    }

    pub(crate) fn note_on_disk(&self) {
        self.on_disk.store(true, Relaxed);
    }

    pub(super) fn is_on_disk(&self) -> bool {
        self.on_disk.load(Relaxed)
    }

    pub(super) fn discard(&self) {
        self.discarded.store(true, Release);
        self.change(|_| {});
    }

    pub(super) fn is_whole(&self) -> bool {
        self.verified.load(Acquire) == bits(&self.file.run_indexes(self.number()))
    }

    /// Whether another name for the same bytes could use its memory. Frames have their name's label.
    pub(super) fn can_be_shared(&self) -> bool {
        self.is_whole() && self.form() == Form::Plain
    }

    pub(super) fn is_popular(&self) -> bool {
        let bar = self.extent.as_ref().map(|extent| extent.block.pool.bar.load(Relaxed));
        bar.is_some_and(|bar| self.reads.load(Relaxed) > bar)
    }

    pub(super) fn length(&self) -> usize {
        self.length
    }

    /// The memory that it has for itself.
    pub(crate) fn own_bytes(&self) -> usize {
        self.extent.as_ref().filter(|extent| !extent.shared).map_or(0, |_| self.length())
    }

    /// Readers hold weak references. They keep a run only for a while, so that those who stall
    /// cannot hold the cache.
    pub(super) fn is_awaited(self: &Arc<Self>, now: Time) -> bool {
        Arc::weak_count(self) > 0 && self.age(now) < KEEP_FOR_READER
    }

    /// The same run in `extent`. The caller has made that for it alone, or has copied its twin there.
    /// It must be plain, or have the run's own form.
    pub(super) fn move_to(&self, extent: Extent) -> Self {
        let moved = Self::new(self.file.clone(), self.room(), self.content, Some(extent));
        let mut moved = moved.knowing(self.proof().cloned(), self.reads.load(Relaxed));
        let verified = self.verified.load(Acquire);
        let indexes = self.room().map(|index| index..index + 1);
        for segment in indexes.filter(|segment| verified & bits(segment) != 0) {
            let (memory, at) = moved.locate_verified(&segment).expect("it was given one");
            if !moved.is_shared() {
                let from = match moved.form() {
                    Form::Plain => self.bytes(&segment),
                    Form::Framed => self.as_it_lies(&segment).into(),
                };
                assert_eq!(from.len(), at.len());
                // SAFETY: that place is within the extent, and nobody else knows of it yet.
                unsafe { memory.add(at.start).copy_from(from.as_ptr(), from.len()) };
                moved.count_cached(self.file.payload_len(segment.start) as i64);
            }
        }
        (moved.verified, moved.fetched) = (verified.into(), self.fetched.load(Relaxed).into());
        moved.filled_at = self.filled_at.load(Relaxed).into();
        moved.owed = self.owed.load(Relaxed).into();
        (moved.read, moved.on_disk) = (self.read.load(Relaxed).into(), self.is_on_disk().into());
        moved
    }

    fn is_shared(&self) -> bool {
        self.extent.as_ref().is_some_and(|extent| extent.shared)
    }

    fn count_cached(&self, bytes: i64) {
        if let Some(extent) = self.extent.as_ref().filter(|extent| !extent.shared) {
            extent.block.pool.cached.inc_by(bytes);
        }
    }

    /// The start of the run's block or buffer, and where in it these segments are filled.
    fn locate(&self, indexes: &Range<u32>) -> Option<(*mut u8, Range<usize>)> {
        let (memory, offset) = match &self.extent {
            _ if indexes.is_empty() => return None,
            Some(extent) => {
                (extent.block.address(), extent.offset + extent.form.lead(self.length()))
            }
            None => (self.buffer.as_ref()?.address(), 0),
        };
        let own = &self.room;
        assert!(own.start <= indexes.start && indexes.end <= own.end);
        let start = offset + (indexes.start - own.start) as usize * SEGMENT_BYTES;
        let length = payload_bytes(self.file.length, indexes.start, indexes.len() as u32);
        Some((memory, start..start + length))
    }

    /// The same once they have verified.
    fn locate_verified(&self, indexes: &Range<u32>) -> Option<(*mut u8, Range<usize>)> {
        let (memory, filled) = self.locate(indexes)?;
        let Some(Extent { offset, form: Form::Framed, .. }) = self.extent else {
            return Some((memory, filled));
        };
        let start = offset + (indexes.start - self.room.start) as usize * FRAMED_SEGMENT_BYTES;
        Some((memory, start..start + framed_length(filled.len())))
    }

    fn change(&self, change: impl FnOnce(&mut Claims)) {
        let mut claims = self.claims.lock();
        change(&mut claims);
        self.changes.fetch_add(1, AcqRel);
        let readers = std::mem::take(&mut claims.readers);
        drop(claims);
        readers.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let (verified, indexes) = (self.verified.load(Relaxed), self.room());
        let held = indexes.filter(|index| verified >> (index % RUN_SEGMENTS) & 1 == 1);
        let bytes: usize = held.map(|index| self.file.payload_len(index)).sum();
        self.count_cached(-(bytes as i64));
    }
}

/// The right and the duty to fill some segments of a run, in order. Dropping it gives up the rest.
pub struct Claim {
    run: Arc<Run>,
    first: u32,
    rest: Range<u32>,
    in_place: bool,
    failure: Option<Refusal>,
}

impl Claim {
    /// The run.
    pub fn run(&self) -> &Arc<Run> {
        &self.run
    }

    /// The segments that have yet to verify.
    pub fn rest(&self) -> Range<u32> {
        self.rest.clone()
    }

    /// The segments that it has verified.
    pub fn filled(&self) -> Range<u32> {
        self.first..self.rest.start
    }

    /// The length of [`Claim::rest`].
    pub fn bytes_left(&self) -> usize {
        payload_bytes(self.run.file.length, self.rest.start, self.rest.len() as u32)
    }

    /// Whether the proof and every segment have verified.
    pub fn is_done(&self) -> bool {
        self.rest.is_empty() && self.run.proof().is_some()
    }

    /// Whether anyone still waits for it.
    pub fn is_wanted(&self) -> bool {
        let readers = match self.run.is_passing() {
            true => Arc::strong_count(&self.run) - 1,
            false => Arc::weak_count(&self.run),
        };
        readers > 0 && !self.run.is_discarded()
    }

    /// Whether the payloads are where they belong already, so that only the proof is lacking.
    pub fn is_in_place(&self) -> bool {
        self.in_place
    }

    /// Notes that the rest is to come from a parent.
    pub(crate) fn note_fetched(&self) {
        if !self.in_place {
            self.run.fetched.fetch_or(bits(&self.rest), Relaxed);
        }
    }

    /// Says whether [`Claim::room`] has been filled ahead of the proof.
    pub fn set_in_place(&mut self, in_place: bool) {
        self.in_place = in_place || self.is_shared();
    }

    /// Whether the payloads are another name's, and so cannot be fetched again into this run.
    pub fn is_shared(&self) -> bool {
        self.run.is_shared()
    }

    /// Checks a proof against the run's verified roots, and keeps it.
    pub fn prove(&self, roots: &[VerifiedRoot], encoded: Bytes) -> Result<(), Invalid> {
        let run = &*self.run;
        if run.proof().is_none_or(|known| *known.encoded() != encoded) {
            let proof = ProvenRun::check(&run.file, run.number(), roots, encoded)?;
            run.change(|_| _ = run.proof.set(proof));
        }
        Ok(())
    }

    /// Where the payloads of [`Claim::rest`] go.
    pub fn room(&mut self) -> &mut [u8] {
        match self.run.locate(&self.rest) {
            // SAFETY: the run keeps its memory, and nobody else reads or writes claimed segments.
            Some((memory, at)) if !self.is_shared() => unsafe {
                std::slice::from_raw_parts_mut(memory.add(at.start), at.len())
            },
            _ => &mut [],
        }
    }

    /// Verifies the whole segments among the first `bytes` of the room, and hands them to readers.
    /// Gives their length.
    pub fn commit(&mut self, now: Time, bytes: usize) -> Result<usize, Invalid> {
        self.commit_if(now, bytes, |proof, indexes, arrived| {
            proof.admit(indexes.start, arrived).map(drop)
        })
    }

    /// The same for bytes from this node's own disk. Gives how many segments needed no hashing.
    pub(crate) fn commit_stored(
        &mut self,
        now: Time,
        bytes: usize,
        macs: &Macs,
    ) -> Result<u64, Invalid> {
        let (file_length, mut by_mac) = (self.run.file.length, 0);
        self.commit_if(now, bytes, |proof, indexes, arrived| {
            let mut payloads = arrived.chunks(SEGMENT_BYTES);
            for index in indexes {
                // An empty file has one segment, which `chunks` does not give.
                let payload = payloads.next().unwrap_or_default();
                let checked = macs.check(proof, (file_length, index), payload)?;
                by_mac += u64::from(checked == Checked::ByMac);
            }
            Ok(())
        })?;
        Ok(by_mac)
    }

    fn commit_if(
        &mut self,
        now: Time,
        bytes: usize,
        check: impl FnOnce(&ProvenRun, Range<u32>, &[u8]) -> Result<(), Invalid>,
    ) -> Result<usize, Invalid> {
        let (run, first) = (&*self.run, self.rest.start);
        let count = if bytes < self.bytes_left() { bytes / SEGMENT_BYTES } else { self.rest.len() };
        let verified = first..first + count as u32;
        let Some((memory, at)) = run.locate(&verified) else { return Ok(0) };
        let proof = run.proof().ok_or(Invalid::Malformed)?;
        // SAFETY: as in `room`, which `&mut self` rules out meanwhile. A shared extent is constant.
        let arrived = unsafe { std::slice::from_raw_parts(memory.add(at.start), at.len()) };
        check(proof, verified.clone(), arrived)?;
        if run.form() == Form::Framed {
            let start = run.locate_verified(&verified).expect("they have a place").1.start;
            // SAFETY: before these segments all is verified, and its frames end at `start`.
            let room = unsafe { std::slice::from_raw_parts_mut(memory.add(start), at.end - start) };
            let label = Label::common(run.file.name_id(), run.number());
            frame_in_place(room, at.start - start..room.len(), label, first_frame(first));
        }
        run.count_cached(at.len() as i64);
        run.filled_at.store(now.as_nanos(), Relaxed);
        run.change(|claims| {
            run.verified.fetch_or(bits(&verified), AcqRel);
            claims.claimed &= !bits(&verified);
        });
        self.rest.start = verified.end;
        Ok(at.len())
    }

    /// Gives up, and tells the readers why.
    pub fn fail(mut self, why: Refusal) {
        self.failure = Some(why);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.run.change(|claims| {
            claims.claimed &= !bits(&self.rest);
            claims.count -= 1;
            claims.failure = self.failure.or(claims.failure);
        });
    }
}

/// Verified bytes of a file, on their way to a socket. Only a [`Run`] makes one.
#[derive(Clone)]
pub struct Payload {
    bytes: Backing,
    file: Arc<BoundFile>,
    is_popular: bool,
}

#[derive(Clone)]
enum Backing {
    Pool(Loan, Range<usize>),
    Passing(Arc<Buffer>, Range<usize>),
    Copy(Bytes),
}

impl Payload {
    /// The key that it verified under. Check that it is still valid before each send.
    pub fn key(&self) -> KeyId {
        self.file.key
    }

    /// The binding that it verified under.
    pub fn file(&self) -> &Arc<BoundFile> {
        &self.file
    }

    /// Whether passing its pages to the kernel would pay. Content that will soon leave the cache is
    /// better copied, since its pages can then be used again as they are.
    pub fn is_worth_exposing(&self) -> bool {
        self.is_popular && !self.is_copy()
    }

    /// Whether it has memory of its own, outside the cache's size. Hold only one such at a time.
    pub fn is_copy(&self) -> bool {
        !matches!(self.bytes, Backing::Pool(..))
    }

    /// Says whether its pages may be passed to the kernel in place of a copy, and if so makes sure
    /// that they are never written again. Keep the payload until the peer has acknowledged it, so
    /// that the pages count against the cache's size.
    pub fn expose(&self) -> bool {
        let Backing::Pool(loan, _) = &self.bytes else { return false };
        loan.expose();
        true
    }
}

impl AsRef<[u8]> for Payload {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Deref for Payload {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.bytes {
            // SAFETY: the loan keeps the block, and verified segments are never written again.
            Backing::Pool(loan, at) => unsafe {
                std::slice::from_raw_parts(loan.address().add(at.start), at.len())
            },
            // SAFETY: the same, with the buffer.
            Backing::Passing(buffer, at) => unsafe {
                std::slice::from_raw_parts(buffer.address().add(at.start), at.len())
            },
            Backing::Copy(bytes) => bytes,
        }
    }
}
