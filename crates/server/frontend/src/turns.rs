//! Runs one worker's [`Scheduler`]: keeps the clock and the uplink's pace, and wakes the connections
//! whose turn has come.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::card::{Card, Queue};
use crate::limits::{
    BURST, CONNECTION_COST, DEBT_FORGIVEN_IN, FULL_UPLINK_PERCENT, HELD_UP_KEPT, LAP_TIME,
    TIMETABLE_CATCH_UP, TURN_BYTES_MAX, TURN_BYTES_MIN, UPLINK_LEAD_BYTES_MAX, UPLINK_LEAD_MAX,
    UPLINK_PAYLOAD_PERCENT,
};
use crate::scheduler::{FlowId, Load, Scheduler, Terms};
use crate::shares::Shares;

/// Keeps what all workers send just under the uplink's rate, so that the queue forms here, where
/// payers count, and not in the network.
pub(crate) struct Uplink {
    /// Its rate, or zero if that is not known.
    megabits: AtomicU32,
    /// The bytes a second that then stand in for it, or zero, and what they are learned from.
    learned: AtomicU64,
    card: Mutex<Card>,
    sent: AtomicU64,
    /// When all that has been sent will have left, in nanoseconds.
    clear_at: AtomicU64,
    /// How long sending has taken so far, in nanoseconds.
    busy: AtomicU64,
    /// The longest that a worker has lately been held up, and until when that counts, in nanoseconds.
    held_up: [AtomicU64; 2],
}

impl Uplink {
    pub fn new(megabits: Option<NonZeroU32>) -> Self {
        Self {
            megabits: megabits.map_or(0, u32::from).into(),
            learned: 0.into(),
            card: Mutex::default(),
            sent: 0.into(),
            clear_at: 0.into(),
            busy: 0.into(),
            held_up: Default::default(),
        }
    }

    pub fn set(&self, megabits: Option<NonZeroU32>) {
        self.megabits.store(megabits.map_or(0, u32::from), Relaxed);
    }

    pub fn bytes_per_second(&self) -> Option<f64> {
        let rate = match self.megabits.load(Relaxed) {
            0 => self.learned.load(Relaxed),
            megabits => u64::from(megabits) * 1250 * u64::from(UPLINK_PAYLOAD_PERCENT),
        };
        (rate > 0).then_some(rate as f64)
    }

    /// Whether its rate follows from [`Self::note_queue`].
    pub fn is_learned(&self) -> bool {
        self.megabits.load(Relaxed) == 0
    }

    /// Takes what has waited for the card in one worker's socket since its last sweep.
    pub fn note_queue(&self, now: Time, worker: usize, queue: Queue) {
        let mut card = self.card.lock();
        let rate = card.note(now, worker, queue, self.sent.load(Relaxed));
        self.learned.store(rate.unwrap_or(0.0) as u64, Relaxed);
    }

    pub fn note_sent(&self, now: Time, bytes: usize) {
        if self.is_learned() {
            self.sent.fetch_add(bytes as u64, Relaxed);
        }
        if let Some(rate) = self.bytes_per_second() {
            // On a small uplink one turn outlasts a burst, and a worker that is late must make up for it.
            let turns = Duration::from_secs_f64(2.0 * TURN_BYTES_MIN as f64 / rate);
            let slack = turns.clamp(BURST, TIMETABLE_CATCH_UP).max(self.lead(now, rate));
            let idle_since = now.as_nanos().saturating_sub(slack.as_nanos() as u64);
            self.clear_at.fetch_max(idle_since, Relaxed);
            let nanos = (bytes as f64 * 1e9 / rate) as u64;
            self.clear_at.fetch_add(nanos, Relaxed);
            self.busy.fetch_add(nanos, Relaxed);
        }
    }

    /// Notes that a worker could give no turn for so long.
    fn note_held_up(&self, now: Time, time: Duration) {
        if time > BURST && time > self.held_up(now) / 2 {
            let [longest, until] = &self.held_up;
            longest.store(time.max(self.held_up(now)).as_nanos() as u64, Relaxed);
            until.store((now + HELD_UP_KEPT).as_nanos(), Relaxed);
        }
    }

    fn held_up(&self, now: Time) -> Duration {
        let [longest, until] = self.held_up.each_ref().map(|it| it.load(Relaxed));
        Duration::from_nanos(if now.as_nanos() < until { longest } else { 0 })
    }

    /// How far sending may get ahead of the uplink by making up for lost time. That much then stands in the
    /// kernel's queue, and keeps the uplink busy while the workers are next held up.
    fn lead(&self, now: Time, rate: f64) -> Duration {
        // A rate that is learned would be lowered for that queue.
        if self.is_learned() {
            return Duration::ZERO;
        }
        let most = Duration::from_secs_f64(UPLINK_LEAD_BYTES_MAX as f64 / rate);
        (2 * self.held_up(now)).min(UPLINK_LEAD_MAX).min(most)
    }

    fn backlog(&self, now: Time) -> Duration {
        Time::from_nanos(self.clear_at.load(Relaxed)) - now
    }

    fn cycle_bytes(&self) -> usize {
        let burst = |rate: f64| TURN_BYTES_MAX.min((rate * BURST.as_secs_f64()) as usize);
        self.bytes_per_second().map_or(TURN_BYTES_MAX, burst).max(TURN_BYTES_MIN)
    }
}

/// What is left of one connection's turn.
#[derive(Default)]
pub(crate) struct Credit {
    bytes: Cell<isize>,
    /// The most that it has spent at once since its turn began.
    largest: Cell<usize>,
    /// What is left is rounded up to a multiple of this, so that a turn ends in no tiny write.
    step: Cell<usize>,
    /// The content that its turn still has room for, whatever else has used that up.
    promised: Cell<usize>,
    waiting: Cell<Option<Waker>>,
}

impl Credit {
    pub fn is_spent(&self) -> bool {
        self.bytes.get() <= 0
    }

    /// A turn's last write may overdraw it by the shortest turn. As much again is left for asking.
    pub fn is_overdrawn(&self) -> bool {
        self.bytes.get() <= -2 * TURN_BYTES_MIN as isize
    }

    /// What it has spent beyond its last turn.
    pub fn overdraft(&self) -> usize {
        self.bytes.get().min(0).unsigned_abs()
    }

    pub fn spend(&self, bytes: usize) {
        self.bytes.update(|left| left - bytes as isize);
        self.largest.update(|largest| largest.max(bytes));
    }

    pub fn spend_on_content(&self, bytes: usize) {
        self.spend(bytes);
        self.promised.update(|left| left.saturating_sub(bytes));
    }

    /// The content that may still be sent in a turn that is spent. A player can use only whole segments, so
    /// a turn lasts for one, however dear its requests and bursts are.
    pub fn rest_of_segment(&self) -> Option<usize> {
        Some(self.promised.get()).filter(|bytes| *bytes > 0 && self.is_spent())
    }

    fn begin_turn(&self, bytes: usize) {
        // What it overdrew has been charged to its payer, who waited the longer for it.
        self.bytes.set(bytes as isize);
        self.step.set(bytes.min(TURN_BYTES_MIN));
        self.promised.set(SEGMENT_BYTES);
        self.waiting.take().into_iter().for_each(Waker::wake);
    }

    /// Whether its connection is in line for more.
    pub fn is_awaited(&self) -> bool {
        let waiting = self.waiting.take();
        let is_awaited = waiting.is_some();
        self.waiting.set(waiting);
        is_awaited
    }

    /// Adds bytes that no turn has given.
    pub fn lend(&self, bytes: usize) {
        self.bytes.update(|left| left + bytes as isize);
        self.step.set(TURN_BYTES_MIN);
    }

    /// Takes back as many of the `lent` bytes as are left, and gives how many were spent.
    pub fn take_back(&self, lent: usize) -> usize {
        let left = self.bytes.get().clamp(0, lent as isize);
        self.bytes.update(|bytes| bytes - left);
        lent - left as usize
    }

    pub fn forfeit(&self) {
        self.bytes.update(|left| left.min(0));
        self.promised.set(0);
    }

    /// Others wait for credit that is given, so one that fetches small files is given little: it
    /// would take many round trips to use a long turn.
    fn wanted(&self) -> usize {
        (8 * self.largest.take()).max(2 * TURN_BYTES_MIN)
    }
}

pub(crate) struct Turns {
    scheduler: RefCell<Scheduler<Rc<Credit>>>,
    /// The bytes that may still be given before the worker looks at its sockets again.
    room: Cell<isize>,
    load: Cell<Load>,
    /// Until when the uplink counts as having been full lately.
    uplink_full_until: Cell<Time>,
    /// When it last took stock, and how long the uplink had been busy by then.
    ticked: Cell<(Time, Duration)>,
    /// The share of the uplink that was used in the time before that.
    uplink_use: Cell<f64>,
    /// Until when players are told that the edge is full.
    full_until: Cell<Time>,
    /// Tells the dealer that someone waits.
    stirred: Notify,
    pub shares: RefCell<Shares>,
    pub uplink: Arc<Uplink>,
}

impl Turns {
    pub fn new(uplink: Arc<Uplink>) -> Self {
        let scheduler = Scheduler::new(Time::now(), uplink.bytes_per_second()).into();
        Self {
            scheduler,
            room: Cell::new(0),
            load: Load::Idle.into(),
            uplink_full_until: Cell::default(),
            ticked: Cell::new((Time::now(), Duration::ZERO)),
            uplink_use: Cell::default(),
            full_until: Cell::default(),
            stirred: Notify::new(),
            shares: Shares::new(Time::now()).into(),
            uplink,
        }
    }

    pub fn scheduler(&self) -> Ref<'_, Scheduler<Rc<Credit>>> {
        self.scheduler.borrow()
    }

    pub fn scheduler_mut(&self) -> RefMut<'_, Scheduler<Rc<Credit>>> {
        self.scheduler.borrow_mut()
    }

    pub fn set_terms(&self, now: Time, flow: FlowId, terms: Terms) {
        self.scheduler_mut().set_terms(now, flow, terms);
        self.stirred.notify_one();
    }

    /// The bytes that a connection may send. With none, it waits for a turn.
    pub fn poll_credit(
        &self,
        cx: &Context,
        now: Time,
        flow: FlowId,
        credit: &Credit,
    ) -> Poll<usize> {
        if credit.is_spent() && credit.waiting.take().is_none() {
            let wanted = credit.wanted().min(self.uplink.cycle_bytes());
            self.scheduler_mut().wait(now, flow, wanted);
            self.give_turns(now);
            if credit.is_spent() {
                self.stirred.notify_one();
            }
        }
        if credit.is_spent() {
            credit.waiting.set(Some(cx.waker().clone()));
            return Poll::Pending;
        }
        Poll::Ready((credit.bytes.get() as usize).next_multiple_of(credit.step.get()))
    }

    /// Takes stock. `has_backlog` says that misses queue for a parent, the disk or memory.
    pub fn tick(&self, now: Time, has_backlog: bool) {
        let mut scheduler = self.scheduler_mut();
        scheduler.set_uplink(self.uplink.bytes_per_second());
        // Telling a crowd takes a send for each, which would prolong a queue that was about to end.
        let had_stood = scheduler.has_stood();
        scheduler.tick(now, has_backlog);
        let busy = Duration::from_nanos(self.uplink.busy.load(Relaxed));
        let (since, before) = self.ticked.replace((now, busy));
        self.uplink_use.set((busy - before).div_duration_f64(now - since).min(1.0));
        let is_full = (had_stood && scheduler.has_stood())
            || busy - before > (now - since) * FULL_UPLINK_PERCENT / 100;
        if is_full {
            self.full_until.set(now + LAP_TIME);
        }
        self.shares.borrow_mut().tick(now, busy - before, is_full);
    }

    /// Whether the worker or the uplink has been the limit within about a lap.
    pub fn is_full(&self) -> bool {
        self.ticked.get().0 < self.full_until.get()
    }

    /// The bytes a second of the uplink that have lately been unused, if its rate is known.
    pub fn spare_uplink(&self) -> Option<f64> {
        Some(self.uplink.bytes_per_second()? * (1.0 - self.uplink_use.get()))
    }

    /// Whether turns have lately had to wait for the uplink.
    pub fn is_uplink_full(&self, now: Time) -> bool {
        now < self.uplink_full_until.get()
    }

    /// Whether anyone but a debtor would get a turn at once.
    pub fn is_line_empty(&self, now: Time) -> bool {
        !self.scheduler().has_waiting() && self.uplink.backlog(now).is_zero()
    }

    /// Deals out turns for ever.
    pub async fn deal(&self) {
        loop {
            let now = Time::now();
            let backlog = self.uplink.backlog(now);
            if !backlog.is_zero() {
                self.room.update(|room| room.min(0));
                self.uplink_full_until.set(now + DEBT_FORGIVEN_IN);
                sleep(backlog).await;
                self.note_lateness(now + backlog);
                continue;
            }
            self.room.update(|room| room.min(0) + self.uplink.cycle_bytes() as isize);
            self.give_turns(now);
            // Those who were given a turn take it, and sockets are polled, before the next cycle.
            yield_now().await;
            self.note_lateness(now);
            let has_had_work = Time::now() - now > 2 * CONNECTION_COST;
            self.load.set(if has_had_work { Load::Busy } else { Load::Idle });
            let wake_at = self.scheduler_mut().wake_at();
            match wake_at {
                _ if self.room.get() <= 0 || self.scheduler().has_waiting() => {}
                Some(at) => _ = timeout(at - Time::now(), self.stirred.notified()).await,
                None => self.stirred.notified().await,
            }
        }
    }

    fn note_lateness(&self, due: Time) {
        let now = Time::now();
        self.uplink.note_held_up(now, now - due);
    }

    fn give_turns(&self, now: Time) {
        let mut scheduler = self.scheduler_mut();
        while self.room.get() > 0
            && let Some((credit, bytes)) = scheduler.next_turn(now, self.load.get())
        {
            self.room.update(|room| room - bytes as isize);
            credit.begin_turn(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of 10 s for which a link of 40 Mbit/s is busy, and its longest queue in milliseconds,
    /// if the worker stands still for so many milliseconds in each 200.
    fn uplink_use(still: u64) -> (u64, u64) {
        let uplink = Uplink::new(NonZeroU32::new(40));
        let bytes_per_ms = uplink.bytes_per_second().unwrap() as usize / 1000;
        let (mut queue, mut longest, mut busy) = (0, 0, 0);
        for ms in 0..10_000 {
            let now = Time::ZERO + Duration::from_millis(1000 + ms);
            if ms % 200 == still {
                uplink.note_held_up(now, Duration::from_millis(still));
            }
            while ms % 200 >= still && uplink.backlog(now).is_zero() {
                uplink.note_sent(now, bytes_per_ms);
                queue += 1;
            }
            longest = longest.max(queue);
            busy += queue.min(1);
            queue -= queue.min(1);
        }
        (busy / 100, longest)
    }

    #[test]
    fn a_worker_that_is_often_held_up_keeps_its_uplink_busy_with_a_queue_that_others_do_not_get() {
        for (still, busy_min, queue_max) in [(0, 99, 30), (20, 99, 45), (60, 99, 80), (100, 85, 80)]
        {
            let (busy, queue) = uplink_use(still);
            assert!(busy >= busy_min && queue <= queue_max, "{still} ms: {busy}%, {queue} ms");
        }
    }

    #[test]
    fn players_are_told_of_a_queue_only_once_it_has_stood_for_two_sweeps() {
        let turns = Turns::new(Uplink::new(None).into());
        let mut now = Time::now();
        for host in 0..9 {
            let payer = crate::scheduler::Payer::at([10, 0, host, 1].into());
            let mut scheduler = turns.scheduler_mut();
            let flow = scheduler.open(Terms { payer, is_debtor: false, workers: 1 }, Rc::default());
            scheduler.wait(now, flow, TURN_BYTES_MIN);
        }
        let told = [(); 2].map(|()| {
            assert!(turns.scheduler_mut().next_turn(now, Load::Idle).is_some());
            now += crate::limits::SWEEP_EVERY;
            turns.tick(now, false);
            (turns.scheduler().has_stood(), turns.is_full())
        });
        assert_eq!(told, [(true, false), (true, true)]);
    }

    #[test]
    fn a_turn_that_one_short_burst_has_spent_lasts_for_the_rest_of_a_segment() {
        let credit = Credit::default();
        assert_eq!(credit.rest_of_segment(), None);
        credit.begin_turn(SEGMENT_BYTES);
        credit.spend_on_content(1000);
        credit.spend(TURN_BYTES_MIN);
        assert_eq!(credit.rest_of_segment(), Some(SEGMENT_BYTES - 1000));
        credit.spend_on_content(SEGMENT_BYTES);
        assert_eq!(credit.rest_of_segment(), None);
    }
}
