//! Ranges of a file as a stream of verified bytes, with runs asked for well ahead.

mod background;
mod cached;
mod mirrored;
mod paid;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, Bytes};
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS, SEGMENT_BYTES};
use ridgeline_proof::{Invalid, ProvenRun, Stretch, Time, VerifiedSegments};
use ridgeline_wire::{Refusal, STRIPE_RUNS, Span};
use tokio::time::{Instant, Sleep, sleep};

pub(crate) use self::background::Background;
use self::cached::FromCache;
use self::paid::{Attempts, NOT_ENTITLED};
use crate::choice::{ReadAhead, Stripe, Want};
use crate::edges::Lesson;
use crate::effort::Effort;
use crate::error::Fault;
use crate::inquiry::lease_clock;
use crate::limits::{
    FLOWING_REVIEW_AFTER, HEAD_START_SEGMENTS, READ_AHEAD_MAX, READ_AHEAD_MIN, READER_ASKS_MAX,
    REVIEW_EVERY, STALL, STRIPE_ROUND_TRIPS_MIN,
};
use crate::link::{Asked, EdgeLink};
use crate::window::{Pending, Window};
use crate::{Error, File};

const SEGMENT: u64 = SEGMENT_BYTES as u64;

/// Verified bytes, at most 16 KiB and never none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// Where they are in the file.
    pub offset: u64,
    /// The bytes.
    pub bytes: Bytes,
}

/// A download under way. Dropping it cancels the rest.
#[derive(Debug)]
pub struct Reader {
    file: File,
    /// The bytes that have not been released. No range is empty.
    wanted: VecDeque<Range<u64>>,
    /// The segments that have not been asked for. No range is empty.
    unasked: VecDeque<Range<u32>>,
    /// The segments between the two, in order.
    window: Window,
    /// The cache that all of the window is asked of, if it is not asked of edges.
    cache: Option<FromCache>,
    /// A cache's refusal of the name, which edges have yet to prove wrong.
    cache_refusal: Option<(Arc<EdgeLink>, Fault)>,
    attempts: Attempts,
    /// When the window is next reviewed if nothing comes, and when it last was.
    review: Option<Pin<Box<Sleep>>>,
    reviewed: Time,
    /// How many segments the window holds, and how many it should.
    ahead: usize,
    ahead_wanted: usize,
    /// Those of them that one edge has brought before another's. As many more are asked for.
    overtaking: usize,
    /// In the background, the segments that it has counted against the shared budget.
    in_budget: Option<usize>,
    last_want: Option<Want>,
    is_hot: bool,
    /// Whether it has ever been fast enough for wide stripes.
    is_fast: bool,
    /// When it released its first bytes, and how many it has released since.
    released: Option<(Time, usize)>,
    /// It is waited for at the end, so that it delays no byte.
    lesson: Lesson,
    /// The run that was proved last.
    proof: Option<ProvenRun>,
    /// The segment that the last chunk came from, which the next range may share.
    current: Option<VerifiedSegments>,
}

impl Reader {
    pub(crate) fn new(file: File, mut wanted: VecDeque<Range<u64>>) -> Self {
        wanted.retain(|range| !range.is_empty());
        file.shared.readers.fetch_add(1, Ordering::Relaxed);
        let (unasked, window) = (segments_of(&wanted), Window::new(file.bound.clone()));
        Self {
            is_hot: file.shared.heat.is_hot(&file.bound.name),
            file,
            unasked,
            wanted,
            window,
            cache: None,
            cache_refusal: None,
            attempts: Attempts::default(),
            review: None,
            reviewed: Time::now(),
            ahead: 0,
            ahead_wanted: 1,
            overtaking: 0,
            in_budget: None,
            last_want: None,
            is_fast: false,
            released: None,
            lesson: Lesson::default(),
            proof: None,
            current: None,
        }
    }

    /// Reads all of a file whose first segments have been asked for, once its key is leased.
    pub(crate) async fn whole(
        file: File,
        early: Asked,
        effort: &mut Effort<'_>,
    ) -> Result<Self, Error> {
        let mut reader = file.read(..)?;
        early.set_file_length(file.len());
        match early.outcome() {
            // The edge may have refused only because it had yet to hear of a new name.
            Some(Err(fault)) if fault.is_answer() => {}
            Some(Err(fault)) => effort.shared.edges.blame(&early.link, fault),
            _ => {
                let first = reader.next_unasked(HEAD_START_SEGMENTS);
                let first = first.map(|(want, segments)| Pending::new(early, want, segments));
                reader.window.pending.extend(first);
            }
        }
        if !reader.unasked.is_empty() {
            reader.ask_ahead();
        }
        reader.permit(effort).await?;
        reader.lesson = effort.shared.learn_edges();
        Ok(reader)
    }

    /// Waits for a whole file's first segment, by which a second edge has had its say on the binding.
    pub(crate) async fn confirm(&mut self) -> Result<(), Error> {
        if self.file.is_empty() {
            Box::pin(self.file.witness(None)).await?;
        } else if !self.file.is_witnessed() {
            self.segment(0).await?;
        }
        Ok(())
    }

    /// The file that is read.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// The bytes that are still to come.
    pub fn remaining(&self) -> u64 {
        self.wanted.iter().map(|range| range.end - range.start).sum()
    }

    /// The next bytes, or `None` at the end. After a cancelled call or [`Error::Unavailable`], the
    /// next call carries on from the same place. But it renews a lapsed lease from the start, which
    /// takes round trips: to wait a frame at a time, keep polling the same future.
    pub async fn next(&mut self) -> Result<Option<Chunk>, Error> {
        let Some(Range { start, end }) = self.wanted.front().cloned() else {
            self.lesson.finish().await;
            return Ok(None);
        };
        let mut bytes = self.segment((start / SEGMENT) as u32).await?.clone().into_payloads();
        let stop = end.min((start / SEGMENT + 1) * SEGMENT);
        bytes.advance((start % SEGMENT) as usize);
        bytes.truncate((stop - start) as usize);
        self.released.get_or_insert_with(|| (Time::now(), 0)).1 += bytes.len();
        self.wanted[0].start = stop;
        self.wanted.pop_front_if(|range| range.is_empty());
        Ok(Some(Chunk { offset: start, bytes }))
    }

    /// All that remains, in memory.
    pub async fn to_vec(mut self) -> Result<Vec<u8>, Error> {
        let mut all = Vec::new();
        while let Some(chunk) = self.next().await? {
            all.extend_from_slice(&chunk.bytes);
        }
        Ok(all)
    }

    /// Whether nothing has been released yet, and all of the file is to come.
    pub(crate) fn is_whole(&self) -> bool {
        self.wanted.len() == 1 && self.wanted[0] == (0..self.file.len())
    }

    /// Waits for the lease. If the file has another key by then, what came under the old one goes.
    pub(crate) async fn permit(&mut self, effort: &mut Effort<'_>) -> Result<(), Error> {
        let mut file = self.file.clone();
        file.permit(effort).await?;
        self.adopt(file);
        Ok(())
    }

    /// Starts over from the first unreleased byte if `file` is bound otherwise, and says so.
    fn adopt(&mut self, file: File) -> bool {
        let changed = !Arc::ptr_eq(&file.bound, &self.file.bound) && file.bound != self.file.bound;
        if changed {
            self.file.successor.get_or_init(|| file.clone());
            let next = Self::new(file, std::mem::take(&mut self.wanted));
            *self = if self.in_budget.is_some() { next.in_background() } else { next };
        }
        changed
    }

    /// The proof of the run that the last chunk came from.
    pub(crate) fn proof(&self) -> Option<&ProvenRun> {
        self.proof.as_ref()
    }

    /// Segment `index`, which is the current one or the next, under a lease that holds now.
    async fn segment(&mut self, index: u32) -> Result<&VerifiedSegments, Error> {
        // Most segments came with the one before. A failure here is met again below.
        if !self.holds(index)
            && !self.is_running_low()
            && self.file.is_witnessed()
            && !self.window.pending[0].arrived.is_empty()
            && let Ok(now) = self.admit()
            && self.file.key.is_leased(now.counting_pauses(), &self.file.shared)
        {
            return Ok(self.current.as_ref().expect("just verified"));
        }
        let shared = self.file.shared.clone();
        let effort = &mut Effort::new(&shared);
        effort.awaits_content = true;
        let mut now = effort.called;
        loop {
            let leased = self.file.key.is_leased(now, &shared);
            if leased && self.holds(index) {
                shared.timesheet.lock().note_segment(Time::now());
                return Ok(self.current.as_ref().expect("just seen"));
            }
            if self.is_running_low() {
                if self.in_budget.is_some() {
                    Box::pin(self.wait_for_budget()).await;
                }
                self.ask_ahead();
            }
            if !leased {
                self.permit(effort).await?;
            } else if let Err(fault) = self.receive(effort).await? {
                Box::pin(self.recover(effort, fault)).await?;
            }
            now = lease_clock();
        }
    }

    fn holds(&self, index: u32) -> bool {
        self.current.as_ref().is_some_and(|current| current.indexes().start == index)
    }

    /// Takes one step towards making the first segment of the window the current one.
    async fn receive(&mut self, effort: &Effort<'_>) -> Result<Result<(), Fault>, Error> {
        if self.window.pending[0].arrived.is_empty() {
            let Some(part) = self.next_part(effort).await? else { return Ok(Ok(())) };
            let first = &mut self.window.pending[0];
            match part {
                Ok(mut part) if first.proved => {
                    let skipped = (first.skipped as usize).min(part.len() / SEGMENT_BYTES);
                    part.advance(skipped * SEGMENT_BYTES);
                    (first.arrived, first.skipped) = (part, first.skipped - skipped as u32);
                    if first.arrived.is_empty() {
                        return Ok(Ok(()));
                    }
                }
                Ok(proof) => return Ok(self.prove(&proof).map_err(Fault::Lied)),
                Err(fault) => return Ok(Err(fault)),
            }
        }
        if !self.file.is_witnessed() {
            // A cache or a mirror is no witness.
            let link = &self.window.pending[0].asked.link;
            let is_edge = self.cache.is_none() && link.mirror.is_none();
            let server = if is_edge { Some(link.edge) } else { self.file.voucher };
            self.file.witness(server).await?;
        }
        Ok(self.admit().map(drop).map_err(Fault::Lied))
    }

    /// The next part of the first ask, or `None` if it was time to review the window instead.
    async fn next_part(
        &mut self,
        effort: &Effort<'_>,
    ) -> Result<Option<Result<Bytes, Fault>>, Error> {
        let review = self.review.get_or_insert_with(|| Box::pin(sleep(REVIEW_EVERY)));
        let first = &mut self.window.pending[0];
        // While parts keep coming, a review follows on those, which spares a wake for each.
        let is_due = Time::now() - self.reviewed >= REVIEW_EVERY;
        let part = poll_fn(|context| match first.asked.poll_part(context) {
            Poll::Pending if is_due => Poll::Ready(None),
            Poll::Pending => review.as_mut().poll(context).map(|()| None),
            part => part.map(Some),
        });
        let part = part.await;
        if part.is_none() {
            let now = Time::now();
            let wait = if is_due { FLOWING_REVIEW_AFTER } else { REVIEW_EVERY };
            review.as_mut().reset(Instant::now() + wait);
            self.reviewed = now;
            effort.time_left(now)?;
            self.review(now);
        }
        Ok(part)
    }

    fn prove(&mut self, encoded: &[u8]) -> Result<(), Invalid> {
        let (File { bound, key, shared, .. }, first) = (&self.file, &mut self.window.pending[0]);
        if !self.proof.as_ref().is_some_and(|run| run.indexes().contains(&first.segments.start)) {
            let run = Span::starting(first.segments.clone()).run();
            let root = |stretch: Stretch| key.root(stretch.tree);
            let roots = bound.stretches(run).map(root).collect::<Result<Vec<_>, _>>()?;
            // A copy, so that the proof does not keep a block of payloads from being reused.
            let encoded = Bytes::copy_from_slice(encoded);
            self.proof = Some(ProvenRun::check(bound, run, &roots, encoded)?);
        }
        shared.count(encoded.len());
        first.proved = true;
        self.note_served();
        Ok(())
    }

    /// Verifies one segment, just before the caller reads it from the processor's cache. Returns
    /// the time.
    fn admit(&mut self) -> Result<Time, Invalid> {
        let (first, proof) =
            (&mut self.window.pending[0], self.proof.as_ref().expect("it comes first"));
        let payload = first.arrived.slice(..first.arrived.len().min(SEGMENT_BYTES));
        let segment = proof.admit(first.segments.start, payload)?;
        let (now, length) = (Time::now(), segment.payloads().len());
        self.file.shared.progress(now, length);
        self.file.shared.count_payload(length);
        first.arrived.advance(length);
        first.segments.start += 1;
        if self.window.pending.pop_front_if(|first| first.segments.is_empty()).is_some() {
            self.overtaking = 0;
        }
        (self.current, self.ahead) = (Some(segment), self.ahead - 1);
        self.update_budget();
        Ok(now)
    }

    /// Asks again for the first run of the window, and for all that is likely to fail alike.
    async fn recover(&mut self, effort: &mut Effort<'_>, mut fault: Fault) -> Result<(), Error> {
        if self.cache.is_some() {
            self.recover_from_cache(fault).await;
            return Ok(());
        }
        let first = &mut self.window.pending[0];
        let blamed = first.asked.link.clone();
        if blamed.mirror.is_some() {
            self.recover_from_mirror(fault);
            return Ok(());
        }
        if matches!(fault, Fault::Lied(_)) && first.asked.suspect_forgery() {
            self.window.distrust(&blamed);
            self.window.recover(Time::now(), &self.file.shared.edges);
            return Ok(());
        }
        // If this call is cancelled, the next must not take the rest of the answer for its start.
        first.asked.fail(fault);
        first.arrived.clear();
        if fault == NOT_ENTITLED {
            return self.show_ticket(effort, &blamed).await;
        }
        // An honest edge sends this too, if it and we disagree on who signed the name last.
        if fault == Fault::Lied(Invalid::OtherKey) {
            fault = Fault::Refused(Refusal::Revoked);
        }
        // So it does with these, if another edge has shown us a binding from before the name was freed.
        let may_be_freed = !self.file.is_witnessed()
            && matches!(fault, Fault::Lied(_) | Fault::Refused(Refusal::PastEnd));
        let mut is_unheard = false;
        if may_be_freed || matches!(fault.refusal(), Some(Refusal::Revoked | Refusal::NotFound)) {
            let (now, mut file) = (lease_clock(), self.file.clone());
            effort.want = Want::RecordFrom(blamed.edge);
            file.key.refresh(effort, now).await?;
            file.find_again(effort, now).await?;
            // The edge that showed the binding has only repeated it.
            is_unheard = may_be_freed
                && file.voucher == self.file.voucher
                && file.voucher != Some(blamed.edge);
            if self.adopt(file) {
                return Ok(());
            }
        }
        if matches!(fault, Fault::Lied(_)) {
            self.window.distrust(&blamed);
            if is_unheard {
                fault = Fault::Withheld;
            }
        }
        effort.setback(&blamed, fault).await?;
        self.look_for_mirrors();
        self.window.recover(Time::now(), &self.file.shared.edges);
        Ok(())
    }

    fn is_running_low(&self) -> bool {
        self.ahead < self.ahead_wanted + self.overtaking
            && self.window.pending.len() < READER_ASKS_MAX
            && !self.unasked.is_empty()
            && self.budget_allows_more()
    }

    /// Asks for this reader's share of what keeps the line busy.
    fn ask_ahead(&mut self) {
        if self.ask_cache() {
            return;
        }
        let (now, shared) = (Time::now(), self.file.shared.clone());
        let ReadAhead { bytes, asks, round_trip, .. } = self.read_ahead(now);
        self.is_fast |= self
            .released
            .is_some_and(|(since, bytes)| takes_stripes_quickly(bytes, now - since, round_trip));
        self.ahead_wanted = bytes / SEGMENT_BYTES;
        self.look_for_mirrors();
        while self.is_running_low() {
            let span = Span::starting(self.unasked[0].clone());
            let want = self.want(span.run());
            let next = (span.indexes(), self.ask_size((self.ahead_wanted / asks) as u32));
            let may_wait = !self.window.pending.is_empty();
            let source = shared.edges.source(now, want, &self.window.subject, next, may_wait);
            let Some((link, count)) = source else { break };
            let (want, segments) = self.next_unasked(count).expect("it is running low");
            self.window.push(&link, want, segments);
        }
    }

    fn read_ahead(&self, now: Time) -> ReadAhead {
        let all = self.file.shared.edges.read_ahead(now);
        let bytes = self.share_of(all.bytes);
        let asks = all.asks.min(bytes / READ_AHEAD_MIN);
        ReadAhead { bytes, asks, ..all }
    }

    /// This reader's part of what all may ask for ahead.
    fn share_of(&self, bytes: usize) -> usize {
        let readers = self.file.shared.readers.load(Ordering::Relaxed).max(1);
        (bytes / readers).max(READ_AHEAD_MIN)
    }

    fn review(&mut self, now: Time) {
        if self.cache.is_some() {
            return self.review_cache(now);
        }
        if now - self.file.shared.progressed() >= STALL {
            tracing::trace!("a reader waits for {}", self.window.describe());
        }
        let ReadAhead { bytes, asks, is_strict, .. } = self.read_ahead(now);
        let wanted = bytes / SEGMENT_BYTES;
        let most = self.share_of(READ_AHEAD_MAX).saturating_sub(bytes).min(bytes + RUN_BYTES);
        self.overtaking =
            if asks > 1 { self.window.waiting().min(most / SEGMENT_BYTES) } else { 0 };
        if is_strict && self.ahead > 2 * wanted + self.overtaking {
            while let Some(segments) = self.window.take_back(READ_AHEAD_MIN / SEGMENT_BYTES) {
                self.ahead -= segments.len();
                match self.unasked.front_mut().filter(|next| next.start == segments.end) {
                    Some(next) => next.start = segments.start,
                    None => self.unasked.push_front(segments),
                }
            }
            self.ask_ahead();
        }
        self.look_for_mirrors();
        self.window.review(now, &self.file.shared.edges);
    }

    /// Takes up to `most` segments of one run, which the caller puts in the window.
    fn next_unasked(&mut self, most: u32) -> Option<(Want, Range<u32>)> {
        let range = self.unasked.front()?;
        let span = Span::starting(range.start..range.end.min(range.start + self.ask_size(most)));
        let (want, segments) = (self.want(span.run()), span.indexes());
        self.unasked[0].start = segments.end;
        self.unasked.pop_front_if(|range| Range::is_empty(range));
        self.ahead += segments.len();
        self.update_budget();
        Some((want, segments))
    }

    /// The stripe of the next run, and how much of it this reader wants.
    fn want(&mut self, run: u32) -> Want {
        let stripe = if self.is_fast { Stripe::wide } else { Stripe::of };
        let stripe =
            if self.is_hot { Stripe::Hot } else { stripe(&self.file.bound.name_id(), run) };
        if let Some(known @ Want::Content(last, _)) = self.last_want
            && last == stripe
        {
            return known;
        }
        let start = run / STRIPE_RUNS * STRIPE_RUNS * RUN_SEGMENTS;
        let all = start..start + STRIPE_RUNS * RUN_SEGMENTS;
        let within = self.unasked.iter().take_while(|range| all.contains(&range.start));
        let segments = within.take(RUN_SEGMENTS as usize).map(|it| it.end.min(all.end) - it.start);
        *self.last_want.insert(Want::Content(stripe, u64::from(segments.sum::<u32>()) * SEGMENT))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.ahead = 0;
        self.update_budget();
        if self.in_budget.is_none() {
            self.file.shared.readers.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// The segments that cover these ranges, in order, with neighbours joined. One that ends a range and
/// starts the next is listed once.
fn segments_of(ranges: &VecDeque<Range<u64>>) -> VecDeque<Range<u32>> {
    let mut joined = VecDeque::<Range<u32>>::new();
    for range in ranges {
        let (first, last) = ((range.start / SEGMENT) as u32, ((range.end - 1) / SEGMENT) as u32);
        match joined.back_mut() {
            Some(before) if (first..=first + 1).contains(&before.end) => before.end = last + 1,
            _ => joined.push_back(first..last + 1),
        }
    }
    joined
}

/// Whether a download needs wide stripes. It goes by the bytes that the caller has really taken, since
/// a slow caller's first asks also arrive in a burst, and every wide download makes an edge fetch
/// what its region already has.
fn takes_stripes_quickly(bytes: usize, time: Duration, round_trip: Duration) -> bool {
    let stripes = bytes as f64 / (STRIPE_RUNS as usize * RUN_BYTES) as f64;
    stripes >= 0.5 && time < (round_trip * STRIPE_ROUND_TRIPS_MIN).mul_f64(stripes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_download_that_has_shown_its_speed_takes_wide_stripes() {
        let is_fast = |mib: usize, mbit: f64, millis| {
            let time = Duration::from_secs_f64(mib as f64 * 8.0 / mbit);
            takes_stripes_quickly(mib << 20, time, Duration::from_millis(millis))
        };
        assert!(is_fast(16, 300.0, 80));
        assert!(!is_fast(1, 1000.0, 80), "a first burst");
        assert!(!is_fast(64, 100.0, 20), "a near player");
    }
}
