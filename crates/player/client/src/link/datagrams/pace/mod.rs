//! When the player's line has room for another burst. One pace serves all of a client's edges, so
//! they never take each other for rivals, and each still sends long bursts.
//!
//! The path is measured by the first frame of each burst. That frame waits in the queue that others
//! have left, and not behind the rest of its burst.

mod control;
mod limits;
mod path;
mod rivals;
mod room;

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_wire::datagram::{FRAME_PAYLOAD_BYTES, Pacing};

use self::control::Control;
pub(super) use self::limits::BURST_MAX;
use self::limits::{
    BURST_SLOW, DOZE_FRAMES, DOZE_MAX, FULL_SHARE, IDLE_PAUSE_MAX, LINE_KNOWN_FOR, ROUND_TRIP_MIN,
    TIMER_LATENESS_MAX, TURN_KEPT_FOR,
};
use crate::limits::TRICKLE_RATE;
use crate::link::doubt::Flow;

#[derive(Debug)]
pub(crate) struct Pace {
    control: Control,
    /// [`crate::Config::line_rate`], in frames a second.
    limit: f64,
    /// Frames, of all sessions.
    in_flight: u32,
    delivered: u64,
    lost: u64,
    /// An epoch lasts a round trip: it ends when a burst comes that was requested after this time.
    epoch_began: Time,
    /// When a frame last came. `None` while nothing is known of the line.
    flowed: Option<Time>,
    mark: Mark,
    /// Until `delivered` passes this, the rate shows what was wanted, and not what the line carries.
    unsaturated_until: Option<u64>,
    /// When the next burst may be requested, and the sessions that wait for that, in turn.
    due: Time,
    waiting: VecDeque<u32>,
    /// When it may at the latest, if nothing is on the line. Heavy loss can make the rate seem near zero.
    due_if_idle: Time,
    /// Until when an edge is known to have a line.
    crowded_until: Time,
    reference: Reference,
    sessions: u32,
    /// The frames of the files that were lately asked for before their length was known, on average.
    file_frames: f32,
}

/// One session's part in the pace.
#[derive(Debug)]
pub(super) struct Share {
    session: u32,
    in_flight: u32,
    /// The shortest round trip to its edge.
    pub least: Duration,
}

/// The first frame of a burst.
#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    /// When it would have come through an empty queue.
    due: Time,
    arrived: Time,
    /// The total, with that frame.
    delivered: u64,
}

/// How things stood when a burst was requested.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stamp {
    requested: Time,
    drained: Duration,
    mark: Mark,
    is_unsaturated: bool,
}

/// The session whose round trips the control has. Another's count only by how far they exceed its least.
#[derive(Clone, Copy, Debug, Default)]
struct Reference {
    session: u32,
    least: Duration,
    measured: Time,
}

/// When a session may request its next burst.
#[derive(Clone, Copy, Debug)]
pub(super) enum Turn {
    /// At once, and of up to so many frames.
    Now(u32),
    At(Time),
    /// Once some of its own frames have come, or are lost.
    AfterArrivals,
}

/// The frames that one request did not bring.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    pub frames: u32,
    /// How many of them were its last, and how many frames were before those.
    pub at_end: u32,
    pub before_end: u32,
    /// How much longer than the shortest round trip its first frame took, if that is known.
    pub wait: Option<Duration>,
}

impl Default for Pace {
    fn default() -> Self {
        Self::new(None)
    }
}

impl Pace {
    /// `limit` is in bytes a second.
    pub fn new(limit: Option<NonZeroU64>) -> Self {
        let bytes_per_second = limit.map_or(f64::INFINITY, |limit| limit.get() as f64);
        Self {
            control: Control::new(Time::ZERO, Duration::ZERO),
            limit: bytes_per_second / FRAME_PAYLOAD_BYTES as f64,
            in_flight: 0,
            delivered: 0,
            lost: 0,
            epoch_began: Time::ZERO,
            flowed: None,
            mark: Mark::default(),
            unsaturated_until: None,
            due: Time::ZERO,
            due_if_idle: Time::ZERO,
            waiting: VecDeque::new(),
            crowded_until: Time::ZERO,
            reference: Reference::default(),
            sessions: 0,
            file_frames: BURST_SLOW as f32,
        }
    }

    /// See [`Control::room_kept`]. This is in bytes a second.
    pub(in crate::link) fn keep_room(&mut self, rate: f64) {
        self.control.room_kept = rate / FRAME_PAYLOAD_BYTES as f64;
    }

    pub(super) fn join(&mut self, least: Duration) -> Share {
        self.sessions = self.sessions.wrapping_add(1);
        Share { session: self.sessions, in_flight: 0, least }
    }

    pub(super) fn leave(&mut self, share: &mut Share) {
        self.set_load(share, 0);
        self.waiting.retain(|&session| session != share.session);
    }

    /// Takes the number of frames that a session has on the line.
    pub(super) fn set_load(&mut self, share: &mut Share, frames: u32) {
        // Those from a farther edge are longer on their way, and take no more of the queue.
        let usual = self.control.path.standing().max(ROUND_TRIP_MIN);
        let own = (usual + share.least).saturating_sub(self.reference.least).max(ROUND_TRIP_MIN);
        let frames = (f64::from(frames) * usual.div_duration_f64(own)).ceil() as u32;
        self.in_flight = self.in_flight - share.in_flight + frames;
        share.in_flight = frames;
    }

    /// `in_line` frames wait at the session's edge.
    pub(super) fn turn(&mut self, now: Time, share: &Share, in_line: u32) -> Turn {
        if self.flowed.is_none_or(|flowed| now - flowed > LINE_KNOWN_FOR) {
            self.start(now, share);
        }
        self.control.has_line = self.is_crowded(now);
        self.control.is_crowded = self.control.has_line
            && self.control.path.sure_capacity().is_finite()
            && !self.is_overflowing();
        let window = self.control.window();
        let frames = self.control.request_frames();
        // No edge can keep another waiting for good by holding the whole window.
        if share.in_flight + in_line > 0 && self.in_flight + in_line + frames > window {
            self.waiting.retain(|&session| session != share.session);
            return if now < self.due { Turn::At(self.due) } else { Turn::AfterArrivals };
        }
        if self.in_flight + in_line == 0 {
            self.due = self.due.min(self.due_if_idle);
        }
        if now >= self.due + TURN_KEPT_FOR {
            self.waiting.retain(|&session| session == share.session);
        }
        let is_first = self.waiting.front().is_none_or(|&first| first == share.session);
        if is_first && now >= self.due {
            return Turn::Now(frames);
        }
        if !self.waiting.contains(&share.session) {
            self.waiting.push_back(share.session);
        }
        Turn::At(if is_first { self.due } else { self.due + TURN_KEPT_FOR })
    }

    fn start(&mut self, now: Time, share: &Share) {
        let least = share.least;
        self.control = Control::new(now, least);
        self.reference = Reference { session: share.session, least, measured: now };
        self.mark = Mark { due: now, arrived: now, delivered: self.delivered };
        self.flowed = Some(now);
    }

    /// How an edge is to space the bursts of a request for so many frames. Even single ones are spaced,
    /// so that those which the edge was late for do not overflow the queue together.
    pub(super) fn pacing(&self, frames: u32) -> Pacing {
        let burst = self.control.burst();
        let pace = self.control.pace().max(self.control.path.rate());
        let most = if frames > burst { 1.05 * pace } else { 2.0 * pace };
        let pace = self.control.path.sure_capacity().clamp(pace, most);
        let pace = if self.control.is_crowded { self.control.path.capacity() } else { pace };
        Pacing { burst: burst as u8, micros_per_frame: (1e6 / pace) as u16 }
    }

    /// How long frames may wait to be read, if the download is so steady that they can.
    pub(super) fn doze(&self) -> Option<Duration> {
        let time = self.control.path.time_for(DOZE_FRAMES).min(DOZE_MAX);
        Some(time).filter(|_| self.control.is_steady)
    }

    pub(super) fn bytes_per_second(&self) -> f64 {
        self.control.path.rate() * FRAME_PAYLOAD_BYTES as f64
    }

    /// Whether the program has set a rate.
    pub(super) fn is_limited(&self) -> bool {
        self.limit.is_finite()
    }

    /// Whether about that much comes.
    pub(in crate::link) fn has_reached_limit(&self) -> bool {
        self.control.path.rate() >= FULL_SHARE * self.limit
    }

    /// Whether the program's rate alone could explain a trickle.
    pub(super) fn is_limited_to_a_trickle(&self) -> bool {
        self.limit < 2.0 * TRICKLE_RATE / FRAME_PAYLOAD_BYTES as f64
    }

    pub(in crate::link) fn flow(&self, now: Time) -> Flow {
        Flow {
            at: now,
            bytes: self.delivered * FRAME_PAYLOAD_BYTES as u64,
            lost_bytes: self.lost * FRAME_PAYLOAD_BYTES as u64,
            is_held_down: self.control.is_held_down(),
            queue: self.control.path.longest_recent().saturating_sub(self.reference.least),
            is_crowded: self.is_crowded(now),
        }
    }

    /// How much of a frame's wait in the socket is taken off its round trip. On a fast line the socket is the
    /// queue that matters, so that is only what a timer's step explains.
    pub(super) fn wait_excused(&self) -> Duration {
        let is_fast = self.control.path.frames_in(TURN_KEPT_FOR) > DOZE_FRAMES;
        if is_fast { TURN_KEPT_FOR } else { LINE_KNOWN_FOR }
    }

    /// For the burst that is about to be requested.
    pub(super) fn stamp(&mut self, now: Time) -> Stamp {
        self.unsaturated_until.take_if(|until| self.delivered > *until);
        let is_unsaturated = self.unsaturated_until.is_some();
        if is_unsaturated && self.in_flight == 0 {
            self.mark = Mark { due: now, arrived: now, delivered: self.delivered };
        }
        Stamp { requested: now, drained: self.control.drained, mark: self.mark, is_unsaturated }
    }

    /// Ends a session's turn.
    pub(super) fn note_request(&mut self, now: Time, frames: u32) {
        let has_waited = self.waiting.pop_front().is_some();
        let credit = if has_waited { TIMER_LATENESS_MAX } else { TURN_KEPT_FOR };
        let start = self.due.max(now.checked_sub(credit).unwrap_or(Time::ZERO));
        let least = Duration::from_secs_f64(f64::from(frames) / self.limit);
        self.due = start + self.control.take_pause(frames).max(least);
        self.due_if_idle = start + IDLE_PAUSE_MAX.max(least);
    }

    /// Gives back the time that was kept for the answer to a request, which has left the line idle.
    pub(super) fn note_lost_request(&mut self, now: Time) {
        self.due = self.due.min(now);
    }

    /// Takes note of a request that has room for so many frames, and may bring far fewer. If that counted as
    /// the line's rate, each such request would lower the pace further.
    pub(super) fn note_slack(&mut self, frames: u32) {
        self.unsaturated_until = Some(self.delivered + u64::from(self.in_flight + frames));
    }

    pub(super) fn note_nothing_to_ask(&mut self, share: &Share) {
        self.waiting.retain(|&session| session != share.session);
        let has_room = self.in_flight + self.control.request_frames() <= self.control.window();
        if self.waiting.is_empty() && (self.in_flight == 0 || has_room) {
            self.unsaturated_until = Some(self.delivered + u64::from(self.in_flight));
        }
    }

    /// `after` is the time since the frame before it in its request, if that came last.
    pub(super) fn count_frame(&mut self, now: Time, after: Option<Duration>) {
        self.delivered += 1;
        self.control.count_frame();
        if let Some(after) = after {
            self.control.path.note_follower(after);
        }
        if self.flowed.is_some_and(|flowed| now - flowed <= LINE_KNOWN_FOR) {
            self.flowed = Some(now);
        }
    }

    /// Takes the first frame of a burst, once that is counted.
    pub(super) fn note_burst(
        &mut self,
        now: Time,
        share: &Share,
        stamp: Stamp,
        round_trip: Option<Duration>,
    ) {
        let due = stamp.requested + share.least;
        self.mark = Mark { due, arrived: now, delivered: self.delivered };
        self.follow(now, share);
        if let Some(round_trip) = round_trip {
            let as_reference = round_trip.saturating_sub(share.least) + self.reference.least;
            self.control.note_round_trip(now, as_reference, stamp.drained);
        }
        // Frames that were held up come together, but no faster than they were requested.
        let time = (now - stamp.mark.arrived).max(due - stamp.mark.due);
        let rate = (self.delivered - stamp.mark.delivered) as f64 / time.as_secs_f64().max(1e-6);
        self.control.note_rate(rate);
        if stamp.requested >= self.epoch_began {
            self.epoch_began = now;
            self.control.end_epoch(now, rate, !stamp.is_unsaturated);
        }
    }

    /// Makes a session the reference, once the one before has stopped delivering.
    fn follow(&mut self, now: Time, share: &Share) {
        let least = share.least;
        if self.reference.session != share.session {
            let path = &self.control.path;
            let usual = path.standing() + path.time_for(self.control.request_frames().into());
            if now - self.reference.measured < usual * 4 {
                return;
            }
            self.control.path.change_edge(self.reference.least, least);
        }
        self.reference = Reference { session: share.session, least, measured: now };
    }

    pub(super) fn note_crowd(&mut self, until: Time) {
        self.crowded_until = until;
    }

    pub(super) fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until
    }

    pub(super) fn note_loss(&mut self, loss: Loss) {
        self.lost += u64::from(loss.frames);
        self.control.note_loss(loss);
    }

    /// Whether a burst of which nothing came may have met a full queue.
    pub(super) fn is_overflowing(&self) -> bool {
        !self.control.room.is_calm(1)
    }

    /// Forgets the line if no edge has been heard `since`. The player may be on another by now.
    pub(super) fn note_silence(&mut self, since: Time) {
        self.flowed.take_if(|flowed| *flowed <= since);
    }

    /// Takes the frames of a file's first run, which was asked for before they were known.
    pub(super) fn note_file(&mut self, frames: u16) {
        self.file_frames += (f32::from(frames) - self.file_frames) / 8.0;
    }

    pub(super) fn usual_file_frames(&self) -> u16 {
        self.file_frames.round() as u16
    }
}
