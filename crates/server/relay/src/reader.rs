//! One asker's reading as a whole: how fast it takes content, how far to read ahead of it, and what
//! it has cost.
//!
//! Every reader is read ahead of by the same *time*, at its own rate. That time is shorter the
//! faster the cache turns over, so all that is open ahead fits a fixed part of the memory, however
//! many read. A slow reader gets nothing ahead: what its socket holds lasts longer than a miss.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use ridgeline_proof::limits::RUN_BYTES;
use ridgeline_proof::{ProvenRun, Time};
use tokio::task::{AbortHandle, spawn_local};

use crate::id::RunId;
use crate::limits::{
    NEW_AGAIN_AFTER, PIECE_TIME, READ_AHEAD_BYTES_MAX, READ_AHEAD_BYTES_MIN, READ_AHEAD_GROWTH,
    READ_AHEAD_TIME_MAX, SLOW_PAYLOAD_BYTES, TRUSTED_BYTES, TRUSTED_TIME,
};
use crate::recent::Recent;
use crate::{Form, Speed, Worker};

/// How much may be missed for a reader at the moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allowance {
    /// The bytes that may be open ahead of it. With none, read only what its socket takes now.
    pub ahead: usize,
    /// The most that one miss should be.
    pub piece: usize,
    /// Whether it has yet to show that it takes so much.
    pub is_on_trust: bool,
}

/// One asker. Dropping it ends the fetches that were begun for it on a guess.
pub struct Reader {
    pub(crate) worker: Rc<Worker>,
    /// The work that was started for it, whether or not it was delivered.
    pub(crate) missed_bytes: Cell<u64>,
    /// Whether it was a debtor at its latest miss.
    pub(crate) is_rationed: Cell<bool>,
    /// The form in which it sends.
    pub(crate) form: Cell<Form>,
    /// The proof of its latest passing piece, which will also do for the next.
    pub(crate) proof: Cell<Option<(RunId, ProvenRun)>>,
    guesses: RefCell<Vec<AbortHandle>>,
    pace: Cell<Pace>,
    /// What was missed for it on trust, until it has shown that it is fast.
    trusted: Cell<usize>,
    /// The bytes a second that it has asked to be sent at most.
    stated_rate: Cell<f64>,
}

impl Reader {
    /// One that has read nothing.
    pub fn new(worker: Rc<Worker>) -> Rc<Self> {
        let (missed_bytes, proof, guesses, pace, trusted) = Default::default();
        Rc::new(Self {
            worker,
            missed_bytes,
            is_rationed: false.into(),
            form: Form::Plain.into(),
            proof,
            guesses,
            pace,
            trusted,
            stated_rate: f64::INFINITY.into(),
        })
    }

    /// The bytes that were asked of a parent or the disk for it since the last call. They have taken
    /// as much memory.
    pub fn take_missed_bytes(&self) -> u64 {
        self.missed_bytes.take()
    }

    /// Notes that `bytes` have left for it.
    pub fn note_taken(&self, now: Time, bytes: usize) {
        self.pace.update(|pace| pace.after(now, bytes));
        if self.trusted.get() > 0 && self.pace.get().taken.get(now) >= RUN_BYTES as f64 {
            self.worker.relay.cache.note_trusted(now, -(self.trusted.take() as f64));
        }
    }

    /// Notes that it has asked to be sent no more than this many bytes a second.
    pub fn note_stated_rate(&self, rate: f64) {
        self.stated_rate.set(rate);
    }

    /// The least that is read ahead of a reader with no socket to hold its next bytes, and the least
    /// that one of its misses should be. Both shrink with the memory, so that they are sent before they
    /// are evicted.
    pub fn paced_least(&self, now: Time) -> Allowance {
        // A piece stays for both, and a player states about one and a half times what it takes.
        let piece = self.stated_bytes_in(self.worker.relay.cache.paced_time(now) * 3 / 2);
        Allowance {
            ahead: (piece / 2).min(SLOW_PAYLOAD_BYTES),
            piece: piece.min(SLOW_PAYLOAD_BYTES),
            is_on_trust: false,
        }
    }

    fn stated_bytes_in(&self, time: Duration) -> usize {
        (self.stated_rate.get() * time.as_secs_f64().max(f64::EPSILON)) as usize
    }

    /// What may be missed for it. A new reader's rate is not known, so it gets a flying start, for as
    /// long as few others have lately had one and not used it.
    pub fn allowance(&self, now: Time) -> Allowance {
        let (cache, pace) = (&self.worker.relay.cache, self.pace.get());
        let earned = pace.allowance(now, cache.read_ahead_time(now).as_secs_f64());
        let ahead = self.stated_bytes_in(TRUSTED_TIME).min(TRUSTED_BYTES);
        if earned.ahead < ahead
            && pace.is_new(now)
            && self.worker.backlog().is_zero()
            && cache.may_trust(now)
        {
            return Allowance { ahead, piece: RUN_BYTES.min(ahead / 2), is_on_trust: true };
        }
        earned
    }

    /// Whether the cache turns over so fast that what is here now may be gone within a second.
    pub fn is_memory_short(&self, now: Time) -> bool {
        self.worker.relay.cache.read_ahead_time(now) < READ_AHEAD_TIME_MAX
    }

    /// The most that it should be handed at once, which is pinned until it has left, and its speed.
    pub fn appetite(&self, now: Time) -> (usize, Speed) {
        match self.pace.get().allowance(now, 0.0).piece {
            ..SLOW_PAYLOAD_BYTES => (SLOW_PAYLOAD_BYTES, Speed::Slow),
            bytes => (bytes, Speed::Fast),
        }
    }

    /// Notes a miss that an allowance on trust has paid for.
    pub(crate) fn note_trusted(&self, now: Time, bytes: usize) {
        self.trusted.update(|trusted| trusted + bytes);
        self.worker.relay.cache.note_trusted(now, bytes as f64);
    }

    /// Runs `guess` for as long as the reader is there.
    pub(crate) fn guess(&self, guess: impl Future<Output: 'static> + 'static) {
        let mut guesses = self.guesses.borrow_mut();
        guesses.retain(|guess| !guess.is_finished());
        guesses.push(spawn_local(guess).abort_handle());
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.guesses.get_mut().iter().for_each(AbortHandle::abort);
    }
}

/// What a reader has taken since it began, or went on after a pause.
#[derive(Clone, Copy, Default)]
struct Pace {
    taken: Recent,
    /// When it first took some, and when it last did.
    times: Option<(Time, Time)>,
}

impl Pace {
    fn began(self, now: Time) -> Option<Time> {
        self.times.filter(|(_, last)| now - *last < NEW_AGAIN_AFTER).map(|(first, _)| first)
    }

    fn is_new(self, now: Time) -> bool {
        self.began(now).is_none_or(|began| now - began < READ_AHEAD_TIME_MAX)
    }

    fn after(self, now: Time, bytes: usize) -> Self {
        let times = Some((self.began(now).unwrap_or(now), now));
        Self { taken: self.taken.plus(now, bytes as f64), times }
    }

    fn allowance(self, now: Time, seconds: f64) -> Allowance {
        let (taken, age) = (self.taken.get(now), now - self.began(now).unwrap_or(now));
        // In its first second a reader has not had the time to take a second's worth.
        let rate = taken / (1.0 - (-age.as_secs_f64()).exp()).max(f64::EPSILON);
        let bytes_in = |seconds: f64| (rate * seconds).min(taken * READ_AHEAD_GROWTH) as usize;
        let ahead = bytes_in(seconds).min(READ_AHEAD_BYTES_MAX);
        Allowance {
            ahead: if ahead < READ_AHEAD_BYTES_MIN { 0 } else { ahead },
            piece: bytes_in(PIECE_TIME.as_secs_f64()).max(ahead / 2).min(RUN_BYTES),
            is_on_trust: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allowance for a quarter of a second, after `tenths` of a second at `rate`.
    fn after(tenths: u64, rate: usize) -> Allowance {
        let at = |step| Time::ZERO + Duration::from_millis(10 * step);
        let steps = 1..=10 * tenths;
        let pace = steps.fold(Pace::default(), |pace, step| pace.after(at(step), rate / 100));
        pace.allowance(at(10 * tenths), 0.25)
    }

    #[test]
    fn a_reader_is_read_ahead_of_by_time_at_its_own_rate() {
        for (tenths, rate) in [(2, 8_000_000), (50, 8_000_000), (50, 80_000_000)] {
            let ahead = after(tenths, rate).ahead;
            assert!((rate / 4..rate / 4 * 11 / 10).contains(&ahead), "{ahead} at {rate}");
        }
        assert_eq!(after(50, 8_000_000_000).ahead, READ_AHEAD_BYTES_MAX);
    }

    #[test]
    fn a_slow_reader_gets_nothing_ahead_and_a_first_burst_earns_little() {
        assert_eq!(after(50, 125_000).ahead, 0);
        let burst = Pace::default().after(Time::ZERO, 100_000).allowance(Time::ZERO, 1.0);
        assert_eq!(burst.ahead, 400_000);
    }
}
