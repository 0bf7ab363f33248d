//! When to send, and how much. This module is compiled twice: into the kernel's programs, and into
//! this crate's tests. It uses only `core`, and has no loop.
//!
//! As in BBR, the pace is the highest delivery rate seen lately, and loss alone does not lower it.
//! But packets leave in bursts, and it is an acknowledgement that releases each burst, by opening
//! the window just far enough. So a steady download needs no timer. The kernel's own pacing takes
//! over whenever acknowledgements are too few or too uneven to keep time.
//!
//! A host that is short of time to receive is *frugal* with players. It sends longer bursts, never
//! uses a timer, and says which acknowledgement it awaits, so that the flood filter can drop the rest.

mod gate;
mod limits;
mod path;
mod rivals;

use self::gate::Gate;
use self::limits::*;
pub use self::path::Rate;
use self::path::{Epoch, Path, scale};
use self::rivals::Rivals;

/// Who is at the other end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Peer {
    /// Anyone.
    Player,
    /// The same, while the host is short of time to receive.
    PlayerInCrowd,
    /// A relay. A flood may overrun its receive queue, and so lose half of what it is sent.
    Child,
}

/// An acknowledgement, and the connection once it has been applied. Times are microseconds, counts
/// are packets, and totals wrap around.
#[derive(Clone, Copy, Default)]
pub struct Ack {
    pub now: u32,
    /// What it newly covers.
    pub acked: u32,
    /// Of the newest packet that it covers, or 0 if that tells none.
    pub round_trip: u32,
    /// Since that packet was sent, or 0 if that tells none.
    pub rate: Rate,
    /// Whether the sender had run out of data then.
    pub is_app_limited: bool,
    /// The total of `delivered` then.
    pub delivered_at_send: u32,
    pub in_flight: u32,
    pub sent: u32,
    pub delivered: u32,
    pub lost: u32,
}

/// What the kernel is to do until the next acknowledgement.
#[derive(Clone, Copy)]
pub struct Order {
    pub window: u32,
    pub pace: Rate,
    /// Whether the kernel has to keep to that pace with a timer.
    pub needs_timer: bool,
    /// No acknowledgement matters until only this many packets are in flight.
    pub awaited: u32,
}

impl Order {
    /// The value of [`Self::awaited`] if any acknowledgement may matter.
    pub const AWAITS_ANY: u32 = u32::MAX;
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Doubling the pace, until the delivery rate stops following.
    Starting,
    /// Emptying the queue that that built.
    Settling,
    /// Going round the cycle.
    Cruising,
    /// Half filling the path, to measure its round trip.
    Dipping,
}

/// One connection's state.
#[derive(Clone, Copy)]
pub struct Control {
    path: Path,
    rivals: Rivals,
    /// It grows by a packet for each that is delivered, up to what the path calls for.
    window: u32,
    gate: Gate,
    /// While starting, the rate when it last grew by a quarter.
    plateau: u32,
    /// The longest burst that the path's queue seems to hold.
    burst_max: u32,
    /// The gain that makes up for loss.
    boost: u32,
    phase: Phase,
    /// Epochs into the phase or the cycle. While starting, those since the rate last grew.
    epoch: u8,
    peer: Peer,
    /// The packets that a frugal sender's last acknowledgement released, up to the longest burst.
    released: u8,
}

impl Control {
    /// `ack.round_trip` is the handshake's.
    #[inline(always)]
    pub fn new(ack: &Ack, peer: Peer) -> Self {
        Self {
            path: Path::new(ack.now, ack.round_trip, ack.delivered, ack.lost),
            rivals: Rivals::NONE,
            window: WINDOW_FIRST.max(ack.in_flight),
            gate: Gate::new(ack),
            plateau: 0,
            burst_max: BURST_MAX,
            boost: 100,
            phase: Phase::Starting,
            epoch: 0,
            released: 0,
            peer,
        }
    }

    /// The packets to hand to the card at once.
    #[inline(always)]
    pub fn send_packets(&self) -> u32 {
        if self.is_frugal() { self.burst().max(self.released.into()) } else { self.burst() }
    }

    /// The packets that usually leave together.
    #[inline(always)]
    fn burst(&self) -> u32 {
        if self.is_frugal() {
            let wanted = self.path.rate().packets_in(FRUGAL_BURST_TIME).max(FRUGAL_BURST_MIN);
            return wanted.min(self.burst_max);
        }
        let least = if self.is_unpaced() { BURST_VERY_SLOW } else { BURST_SLOW };
        self.path.rate().packets_in(BURST_TIME).max(least).min(self.burst_max)
    }

    /// Nothing was acknowledged for a whole time-out. Gives the new packets that may follow the one that
    /// is sent again. A host that is short of time has probably lost only the acknowledgements, and a flooded
    /// child is as likely to lose that one packet as any other.
    #[inline(always)]
    pub fn time_out(&mut self) -> u32 {
        self.window = WINDOW_MIN.max(self.window / 2);
        match self.peer {
            Peer::Player => 0,
            Peer::PlayerInCrowd => WINDOW_MIN - 1,
            Peer::Child => CHILD_WINDOW_MIN,
        }
    }

    #[inline(always)]
    fn is_frugal(&self) -> bool {
        self.peer == Peer::PlayerInCrowd
    }

    #[inline(always)]
    pub fn acknowledge(&mut self, ack: &Ack, peer: Peer) -> Order {
        self.peer = peer;
        if self.path.expire(ack) && self.phase == Phase::Cruising {
            (self.phase, self.epoch) = (Phase::Dipping, 0);
        }
        self.path.learn(ack);
        if self.phase == Phase::Starting || self.is_unpaced() {
            self.path.note_rate(ack);
        }
        if let Some(epoch) = self.path.end_epoch(ack) {
            self.end_epoch(&epoch, ack, peer);
        }
        if self.phase == Phase::Settling && ack.in_flight <= self.path.pipe() {
            self.cruise(ack);
        }
        if self.is_frugal() {
            return self.frugal(ack);
        }
        self.window = (self.window + ack.acked).min(self.window_wanted()).max(WINDOW_MIN);
        let mut order = self.paced(ack.in_flight, peer);
        let released = self.gate.release(ack, &order, self.burst());
        let more_will_come = ack.in_flight > self.path.pipe() / 2 + BURST_MIN;
        if self.is_unpaced() && peer == Peer::Player {
            let is_low = ack.in_flight <= self.path.pipe() + QUEUE_VERY_SLOW;
            let wanted = ack.in_flight + if is_low { self.burst() } else { 0 };
            (order.window, order.needs_timer) = (wanted.max(WINDOW_MIN).min(order.window), false);
        } else if more_will_come && self.gate.keeps_time(self.path.mean) {
            (order.window, order.needs_timer) = (ack.in_flight + released, false);
        }
        order
    }

    /// A burst leaves whenever the window has room for all of it.
    #[inline(always)]
    fn frugal(&mut self, ack: &Ack) -> Order {
        let burst = self.burst();
        let fill = self.path.rate().packets_in(self.path.round_trip.max(ROUND_TRIP_MIN));
        let wanted = if self.phase == Phase::Cruising && !self.rivals.set_the_window() {
            let short_queue = self.path.rate().time_for(self.frugal_queue() / 4);
            let is_queued =
                self.path.mean > self.path.round_trip + short_queue.max(self.path.round_trip / 32);
            scale(fill, if is_queued { self.boost } else { PROBING_GAIN }) + self.frugal_queue()
        } else if self.phase == Phase::Settling {
            fill + burst
        } else if self.phase == Phase::Starting {
            scale(fill, WINDOW_GAIN) + burst
        } else {
            self.window_wanted()
        };
        // With no pace, a whole window would leave at once after a pause, and overflow the queue.
        let at_once = self.path.rate().packets_in(FRUGAL_BURST_TIME).min(3 * burst).max(burst);
        let most = wanted.min(ack.in_flight + at_once + burst / 2);
        self.window = (self.window + ack.acked).min(most).max(WINDOW_MIN);
        let order = self.paced(ack.in_flight, Peer::PlayerInCrowd);
        let burst = burst.min(order.window * 2 / 3).max(1);
        let room = order.window.saturating_sub(ack.in_flight);
        let released =
            if (burst..=BURST_MAX).contains(&room) { room } else { room / burst * burst };
        self.released = released.min(BURST_MAX) as u8;
        Order { window: (ack.in_flight + released).max(1), awaited: order.window - burst, ..order }
    }

    /// The packets that are queued just after a frugal burst.
    #[inline(always)]
    fn frugal_queue(&self) -> u32 {
        let burst = self.burst();
        burst + self.path.rate().packets_in(FRUGAL_SLACK).max(QUEUE_VERY_SLOW).min(2 * burst)
    }

    /// The order that leaves pacing to the kernel.
    #[inline(always)]
    pub fn paced(&self, in_flight: u32, peer: Peer) -> Order {
        let (gain, least) = match (self.phase, self.epoch) {
            (Phase::Starting, _) => (STARTING_GAIN, scale(WINDOW_FIRST, STARTING_GAIN)),
            (Phase::Settling, _) => (100 * 100 / STARTING_GAIN, 1),
            (Phase::Cruising, 0) => (PROBING_GAIN, 1),
            (Phase::Cruising, _) if self.rivals.set_the_window() => (PROBING_GAIN, 1),
            (Phase::Cruising, _) if self.should_drain(in_flight) => (DRAINING_GAIN, 1),
            _ => (100, 1),
        };
        let floor = if peer == Peer::Child { CHILD_WINDOW_MIN } else { 0 };
        let least = Rate::of(least.max(floor), self.path.round_trip);
        let pace = Rate(scale(self.path.rate().0, scale(gain, self.boost)).max(least.0));
        let window = self.window.min(self.rivals.window).max(floor);
        Order { window, pace, needs_timer: !self.is_frugal(), awaited: Order::AWAITS_ANY }
    }

    #[inline(always)]
    fn end_epoch(&mut self, epoch: &Epoch, ack: &Ack, peer: Peer) {
        let burst = self.burst();
        let empty = self.path.round_trip.max(ROUND_TRIP_MIN);
        let has_queue = epoch.queue > empty / 8 + self.own_queue();
        let noise = if self.rivals.are_there() { 0 } else { epoch.delivered / SHALLOW_LOSS };
        if epoch.lost > noise.max(1) {
            self.burst_max = BURST_MIN.max(burst * 3 / 4);
        } else {
            self.burst_max = BURST_MAX.min(self.burst_max + 1);
        }
        let lost = if has_queue { 0 } else { epoch.lost };
        let boost = 100 + scale(lost, 10_000).div_ceil(epoch.delivered.max(1));
        let boost_max = if peer == Peer::Child { CHILD_BOOST_MAX } else { BOOST_MAX };
        self.boost = (self.boost + boost.min(boost_max)) / 2;
        if self.phase == Phase::Starting {
            return self.end_starting_epoch(epoch, ack);
        }
        // In a long queue the window gives way already.
        let may_yield = !self.has_long_queue();
        self.rivals.end_epoch(has_queue, epoch.lost > 0, may_yield, ack.in_flight + ack.acked);
        self.epoch = (self.epoch + 1) % CYCLE_EPOCHS;
        if self.phase != Phase::Cruising && self.epoch == 3 {
            self.cruise(ack);
        }
    }

    #[inline(always)]
    fn end_starting_epoch(&mut self, epoch: &Epoch, ack: &Ack) {
        let rate = self.path.rate().0;
        if self.is_frugal() && epoch.lost > (epoch.delivered / 8).max(1) {
            // Repairing an overflow costs far more than sending.
            (self.phase, self.epoch) = (Phase::Settling, 0);
        } else if rate >= scale(self.plateau, PROBING_GAIN) {
            (self.plateau, self.epoch) = (rate, 0);
        } else if !ack.is_app_limited {
            self.epoch += 1;
            if self.epoch == FLAT_EPOCHS || epoch.queue > self.path.round_trip.max(ROUND_TRIP_MIN) {
                (self.phase, self.epoch) = (Phase::Settling, 0);
            }
        }
    }

    /// Whether acknowledgements are too few to keep time, or to measure the rate from one an epoch.
    #[inline(always)]
    fn is_very_slow(&self) -> bool {
        self.path.rate().packets_in(BURST_TIME) < BURST_SLOW
    }

    /// Alone on such a line, it sends a burst whenever the queue runs low.
    #[inline(always)]
    fn is_unpaced(&self) -> bool {
        self.is_very_slow() && self.phase == Phase::Cruising && !self.rivals.are_there()
    }

    /// The average queue that its own bursts make, and on a slow line its smallest window.
    #[inline(always)]
    fn own_queue(&self) -> u32 {
        // The few acknowledgements that it hears may all be of a burst's last packets.
        if self.is_frugal() {
            return self.path.rate().time_for(self.frugal_queue());
        }
        let spare = if self.is_very_slow() { 2 * QUEUE_VERY_SLOW } else { WINDOW_MIN };
        self.path.rate().time_for(self.burst() / 2 + spare)
    }

    /// Whether the queue is longer than flows of this kind could make it.
    #[inline(always)]
    fn has_long_queue(&self) -> bool {
        let empty = self.path.round_trip.max(ROUND_TRIP_MIN);
        self.rivals.are_there()
            && self.path.mean > scale(empty, STARTING_GAIN) + 2 * self.own_queue()
    }

    /// Whether there is a queue that may be our own: from the probe, or seen in the last epoch.
    #[inline(always)]
    fn should_drain(&self, in_flight: u32) -> bool {
        (self.epoch <= 2 || self.rivals.saw_queue())
            && !self.rivals.are_there()
            && in_flight > self.path.pipe() + self.burst()
    }

    /// Flows that share a queue join the cycle at different points, so that they probe in turn.
    #[inline(always)]
    fn cruise(&mut self, ack: &Ack) {
        let epoch = 3 + ack.now % u32::from(CYCLE_EPOCHS - 3);
        (self.phase, self.epoch) = (Phase::Cruising, epoch as u8);
    }

    #[inline(always)]
    fn window_wanted(&self) -> u32 {
        let (rate, empty) = (self.path.rate(), self.path.round_trip.max(ROUND_TRIP_MIN));
        let queued = scale(self.path.mean, FOLLOWING_GAIN);
        let time = match self.phase {
            Phase::Starting => scale(empty, STARTING_GAIN).max(queued),
            Phase::Dipping => return rate.packets_in(empty / 2),
            _ if self.rivals.fill_the_queue || self.has_long_queue() => {
                scale(empty, RIVALLED_WINDOW_GAIN).max(queued)
            }
            _ => scale(empty, WINDOW_GAIN),
        };
        let spare = if self.is_unpaced() { QUEUE_VERY_SLOW } else { BURST_MIN };
        let wanted = scale(rate.packets_in(time), self.boost) + self.burst() + spare;
        if self.phase == Phase::Starting { wanted.max(WINDOW_FIRST) } else { wanted }
    }
}
