//! The congestion control: how fast to request frames, and how many to have on the line.
//!
//! As in BBR, the pace is the highest delivery rate seen lately, it is probed upwards now and then, and
//! scattered loss does not lower it. A queue that stands is drained by exactly its length.

use std::time::Duration;

use ridgeline_proof::Time;

use super::Loss;
use super::limits::{
    BOOST_MAX, BURST_MAX, BURST_SLOW, BURST_TIME, BY_CHANCE_MAX, CHANCE_FRAMES,
    CROWDED_REQUEST_BURSTS, CYCLE_EPOCHS, EDGE_CLOCK_STEP, FLAT_EPOCHS, FULL_SHARE,
    POLICED_PROBE_MAX, PROBE_MAX, PROBE_MIN, QUEUE_FRAMES, QUEUE_TIME, RARE_REQUEST_TIME,
    REQUEST_FRAMES_MAX, REQUEST_TIME, STARTING_GAIN,
};
use super::path::Path;
use super::rivals::Rivals;
use super::room::Room;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Doubling the pace, until the delivery rate stops following.
    Starting,
    /// Going round the cycle, whose first epoch probes.
    Cruising,
    /// Half filling the path, to measure its round trip.
    Dipping,
}

/// What has happened in one round trip.
#[derive(Debug, Default)]
pub(super) struct Epoch {
    pub delivered: u32,
    pub lost: u32,
    /// Those of them that a full queue cut off.
    pub cut_off: u32,
    /// The shortest round trip.
    pub least: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct Control {
    pub path: Path,
    pub room: Room,
    rivals: Rivals,
    phase: Phase,
    /// Whether the pace can be set for several bursts ahead.
    pub is_steady: bool,
    /// Whether an edge has a line, and whether it is that which sets the rate.
    pub has_line: bool,
    pub is_crowded: bool,
    /// The frames a second that the player's own download from a mirror leaves free. That is no rival to give
    /// way to, so the pace is never lower. The window still follows what comes.
    pub room_kept: f64,
    epoch: Epoch,
    /// Epochs into the phase or the cycle. While starting, those since the rate last grew.
    epochs: u32,
    /// It grows by a frame for each that comes, up to what the path calls for.
    window: f64,
    /// The rate before the probe. While starting, the rate when it last grew by a quarter.
    earlier_rate: f64,
    /// The shares by which the pace is raised: to probe, and to make up for random loss.
    probe: f64,
    boost: f64,
    /// The share of frames that are lost from within bursts.
    chance: f64,
    /// The frames lost from the ends of the last bursts in a row, and those that have come since.
    ends_lost: u32,
    since_end_lost: u32,
    /// Epochs in a row in which much was cut off.
    overrun_epochs: u32,
    /// The pauses that have been made in order to drain the queue, in all, and what remains to be made.
    pub drained: Duration,
    to_drain: Duration,
    /// `drained`, when the burst that came last was requested.
    drained_by_latest: Duration,
}

impl Control {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            path: Path::new(now, round_trip),
            room: Room::default(),
            rivals: Rivals::default(),
            phase: Phase::Starting,
            is_steady: false,
            has_line: false,
            is_crowded: false,
            room_kept: 0.0,
            epoch: Epoch::default(),
            epochs: 0,
            window: BURST_SLOW.into(),
            earlier_rate: 0.0,
            probe: PROBE_MAX,
            boost: 0.0,
            chance: 0.0,
            ends_lost: 0,
            since_end_lost: 0,
            overrun_epochs: 0,
            drained: Duration::ZERO,
            to_drain: Duration::ZERO,
            drained_by_latest: Duration::ZERO,
        }
    }

    pub fn burst(&self) -> u32 {
        self.room.burst(&self.path)
    }

    /// The frames to request at once. On a line that is steady, that is several bursts.
    pub fn request_frames(&self) -> u32 {
        let burst = self.burst();
        // Behind a policer, repairs are lost too, and each would wait out a long request.
        let is_policed = self.is_held_down() && !self.room.is_unbounded() && !self.has_line;
        // An edge's clock is too coarse for a shallow queue.
        if !(self.is_steady || self.is_crowded)
            || is_policed
            || self.room.spare(&self.path) < self.path.frames_in(EDGE_CLOCK_STEP)
        {
            return burst;
        }
        let least = if self.is_crowded { CROWDED_REQUEST_BURSTS * burst } else { 0 };
        let frames = REQUEST_FRAMES_MAX.min(least.max(self.path.frames_in(REQUEST_TIME) as u32));
        burst * (frames / burst).max(1 + u32::from(frames > burst * 3 / 2))
    }

    /// Whether the line carries a burst far faster than the download goes.
    pub fn is_held_down(&self) -> bool {
        3.0 * self.path.rate() < self.path.capacity()
    }

    /// The most frames to have on the line.
    pub fn window(&mut self) -> u32 {
        let wanted = match self.phase {
            // The rate is known a round trip late, and at first not at all.
            Phase::Starting => (STARTING_GAIN * self.path.pipe()).max(f64::from(8 * BURST_SLOW)),
            Phase::Cruising => self.rivals.window(&self.path),
            Phase::Dipping => self.path.pipe() / 2.0,
        };
        self.window = self.window.min(wanted + f64::from(self.request_frames()) + QUEUE_FRAMES);
        self.window as u32
    }

    /// Frames a second, when no queue is being drained.
    pub fn pace(&self) -> f64 {
        let raise = match self.phase {
            Phase::Starting => {
                let doubling = 2.0 * self.window / self.path.round_trip().as_secs_f64();
                let pace = doubling.max(STARTING_GAIN * self.path.rate());
                return pace.min((1.0 + 2.0 * PROBE_MIN) * self.path.sure_capacity());
            }
            Phase::Cruising if self.rivals.can_be_pressed() => PROBE_MAX,
            Phase::Cruising if self.is_slow_and_clear() => {
                (self.path.capacity() / self.path.rate() - 1.0).min(PROBE_MAX)
            }
            Phase::Cruising if self.epochs == 0 => self.probe,
            Phase::Cruising | Phase::Dipping => 0.0,
        };
        let probing = self.path.rate() * (1.0 + raise);
        let boosted = (probing * (1.0 + self.boost)).min(self.path.sure_capacity());
        boosted.max(probing).min(self.rivals.pace_max(&self.path)).max(self.room_kept)
    }

    /// Whether the pace simply follows the spacing of frames. On a slow line a cycle takes seconds, and the
    /// queue has no room for a probe beside a burst.
    fn is_slow_and_clear(&self) -> bool {
        self.path.time_for(BURST_SLOW.into()) >= BURST_TIME
            && self.path.sure_capacity().is_finite()
            && self.room.is_calm(1)
            && !self.rivals.are_there()
    }

    /// The time from a burst that is requested now to the next.
    pub fn take_pause(&mut self, frames: u32) -> Duration {
        let pause = Duration::from_secs_f64(f64::from(frames) / self.pace());
        if self.phase != Phase::Cruising || self.epochs == 0 || self.rivals.own_the_queue() {
            return pause;
        }
        let draining = self.to_drain.min(pause / 2);
        self.to_drain -= draining;
        self.drained += draining;
        pause + draining
    }

    pub fn count_frame(&mut self) {
        self.epoch.delivered += 1;
        self.window += 1.0;
        self.chance = (self.chance - self.chance / CHANCE_FRAMES).max(BY_CHANCE_MAX);
        self.since_end_lost = self.since_end_lost.saturating_add(1);
    }

    /// Takes the round trip of a burst, and what [`Self::drained`] was when it was requested.
    pub fn note_round_trip(&mut self, now: Time, round_trip: Duration, drained: Duration) {
        let before = std::mem::replace(&mut self.drained_by_latest, drained);
        self.path.note_round_trip(now, round_trip, drained.saturating_sub(before));
        self.epoch.least = Some(self.epoch.least.map_or(round_trip, |least| least.min(round_trip)));
        let drained_since = self.drained.saturating_sub(drained);
        // A few round trips tell a queue from jitter, but long requests would not bring them in time.
        let is_rare = self.path.time_for(self.request_frames().into()) > RARE_REQUEST_TIME;
        let standing = if is_rare { round_trip } else { self.path.standing() };
        // However uneven the path is, a short queue must have room for the next burst.
        let tolerable = (self.room.spare(&self.path) / 2.0)
            .clamp(QUEUE_FRAMES, self.path.rate().max(QUEUE_FRAMES));
        let crowding =
            standing.saturating_sub(self.path.least + self.path.time_for(tolerable) + QUEUE_TIME);
        self.to_drain = self.path.excess(standing).max(crowding).saturating_sub(drained_since);
    }

    /// Takes any burst's delivery rate. Later only one in an epoch counts, since the highest of many
    /// would be the most distorted.
    pub fn note_rate(&mut self, rate: f64) {
        if self.phase != Phase::Starting {
            return;
        }
        self.path.note_rate(rate);
        let has_queue = self.path.excess(self.path.standing()) > self.path.round_trip() / 3;
        if has_queue && rate >= FULL_SHARE * self.path.capacity() {
            self.cruise();
        }
    }

    /// A full queue drops the ends of bursts, and more of them in a row than chance would.
    pub fn note_loss(&mut self, loss: Loss) {
        self.epoch.lost += loss.frames;
        self.chance += f64::from(loss.frames - loss.at_end) / CHANCE_FRAMES;
        if loss.at_end == 0 || (loss.before_end == 0 && self.room.is_calm(1)) {
            return;
        }
        let is_next_burst = std::mem::take(&mut self.since_end_lost) <= self.burst() * 3 / 2;
        self.ends_lost =
            loss.at_end + if is_next_burst { self.ends_lost.min(BURST_MAX) } else { 0 };
        if self.ends_lost < 2 || self.chance.powi(self.ends_lost as i32) > BY_CHANCE_MAX {
            return;
        }
        self.epoch.cut_off += loss.at_end;
        if let Some(wait) = loss.wait {
            self.room.note_overflow(&self.path, wait, loss.before_end);
        }
    }

    /// Takes the epoch's delivery rate. Unless it `is_saturated`, the player wanted too little to test the line.
    pub fn end_epoch(&mut self, now: Time, rate: f64, is_saturated: bool) {
        let epoch = std::mem::take(&mut self.epoch);
        let has_queue = epoch.least.is_some_and(|least| self.path.is_queue(least));
        let is_saturated = is_saturated || has_queue || epoch.cut_off > epoch.delivered / 16;
        self.path.note_rate(rate);
        if is_saturated {
            self.path.age(rate);
        }
        tracing::trace!(rate, ?epoch, control = ?self, "a round trip has ended");
        self.room.end_epoch();
        let is_own_fault =
            if self.rivals.are_there() { !self.rivals.take_most() } else { epoch.cut_off > 0 };
        let scattered = if is_own_fault { 0 } else { epoch.lost };
        let share_lost = f64::from(scattered) / f64::from(epoch.delivered.max(1));
        self.boost += (share_lost.min(BOOST_MAX) - self.boost) / 4.0;
        self.check_overrun(&epoch, rate);
        self.epochs += 1;
        match self.phase {
            Phase::Starting => self.end_starting_epoch(&epoch, is_saturated),
            Phase::Cruising => {
                self.rivals.end_epoch(now, &self.path, &epoch, rate);
                self.end_cruising_epoch(now);
            }
            Phase::Dipping if self.epochs == 2 => self.cruise(),
            Phase::Dipping => {}
        }
        let before = self.request_frames();
        self.is_steady = self.phase == Phase::Cruising
            && !self.rivals.fill_the_queue()
            && self.probe <= PROBE_MAX;
        self.window += f64::from(self.request_frames().saturating_sub(before));
    }

    /// A policer, or a line that has got slower, keeps cutting bursts off. What comes is then all that can.
    fn check_overrun(&mut self, epoch: &Epoch, rate: f64) {
        let is_overrun = epoch.cut_off > epoch.delivered / 16 && !self.rivals.are_there();
        self.overrun_epochs = if is_overrun { self.overrun_epochs + 1 } else { 0 };
        if self.overrun_epochs >= 3 && self.path.excess(self.path.standing()).is_zero() {
            self.path.set_rate(rate);
            self.overrun_epochs = 0;
            self.cruise();
        }
    }

    fn end_starting_epoch(&mut self, epoch: &Epoch, is_saturated: bool) {
        let rate = self.path.rate();
        if rate >= self.earlier_rate * (1.0 + PROBE_MAX) {
            self.earlier_rate = rate;
            self.epochs = 0;
        } else if !is_saturated {
            self.epochs -= 1;
        }
        let has_long_queue = epoch.least.is_some_and(|least| least > 2 * self.path.round_trip());
        let is_flat = self.epochs >= if has_long_queue { 1 } else { FLAT_EPOCHS };
        if is_flat || rate >= FULL_SHARE * self.path.sure_capacity() {
            self.cruise();
        }
    }

    fn end_cruising_epoch(&mut self, now: Time) {
        let rate = self.path.rate();
        // What a probe has gained shows an epoch after it.
        let has_gained = self.epochs == 2 && rate > self.earlier_rate * (1.0 + self.probe * 0.6);
        if self.path.expire(now) {
            self.phase = Phase::Dipping;
        } else if has_gained && self.to_drain.is_zero() {
            self.probe = (2.0 * self.probe).min(2.0 * PROBE_MAX);
        } else if self.epochs >= self.cycle_epochs() {
            self.probe = self.first_probe();
        } else {
            return;
        }
        self.epochs = 0;
        self.earlier_rate = rate;
    }

    /// The cycle is shorter while the line has room that the player should have.
    fn cycle_epochs(&self) -> u32 {
        let is_idle = self.path.is_shared() && !self.rivals.are_there() && self.room.is_calm(3);
        if is_idle || self.rivals.take_most() { CYCLE_EPOCHS / 2 } else { CYCLE_EPOCHS }
    }

    /// A probe goes as far as the line seems to have room, and where that is in doubt, as far as its queue has.
    fn first_probe(&self) -> f64 {
        let mut probe = self.path.capacity() / self.path.rate() - 1.0;
        if self.path.sure_capacity().is_infinite() {
            let frames_in_epoch = self.path.pipe() + f64::from(self.request_frames());
            probe += (self.room.spare(&self.path) - 2.0 * QUEUE_FRAMES).max(0.0) / frames_in_epoch;
        }
        let has_overflowed = !self.room.is_calm(CYCLE_EPOCHS)
            && !self.rivals.are_there()
            && !self.rivals.fill_the_queue();
        probe.clamp(PROBE_MIN, if has_overflowed { POLICED_PROBE_MAX } else { PROBE_MAX })
    }

    /// Joins the cycle as if it had just probed, so that a rate which still grows is probed at once.
    fn cruise(&mut self) {
        self.phase = Phase::Cruising;
        self.epochs = 1;
        self.earlier_rate = self.path.rate();
    }
}
