//! Keeps a connection to a child moving while a flood on the child loses what it is sent.
//!
//! TCP sees that a packet is lost again only when a later one arrives. With none, it waits for a time-out,
//! which doubles with each further loss, and all of the child's misses wait with it. So while a connection
//! is lossy, content that is still on its way is followed by *chasers*: signs of life, a few in each round
//! trip. And content stops short of the end of the child's window, which leaves room for them.

use std::pin::Pin;
use std::task::Context;

use ridgeline_proof::Time;
use ridgeline_relay::Nudges;
use ridgeline_tcp::Sending;
use tokio::time::{Instant, Sleep, sleep};

use crate::limits::{CHASERS_PER_ROUND_TRIP, CHASING_ROOM_BYTES, WINDOW_LOOK_EVERY};

/// What one connection does next about its losses. It has no socket or clock.
pub(super) struct Chase {
    nudges: Nudges,
    /// Where the content ends that may still be on its way, and when the last of it was written.
    content: Option<(u64, Time)>,
    /// The earliest time to look at the window again, unless the connection is lossy.
    next_look: Time,
    /// More content waits for the window, which the kernel will not report.
    is_held: bool,
}

impl Chase {
    fn new(sending: &Sending) -> Self {
        let nudges = Nudges::new(sending.round_trip / CHASERS_PER_ROUND_TRIP);
        Self { nudges, content: None, next_look: Time::ZERO, is_held: false }
    }

    /// How much more content may be written now.
    pub fn room(&mut self, now: Time, look: impl FnOnce() -> Option<Sending>) -> usize {
        self.is_held = false;
        if now < self.next_look && !self.nudges.is_lossy(now) {
            return usize::MAX;
        }
        self.next_look = now + WINDOW_LOOK_EVERY;
        let Some(Sending { outstanding, window, losses, .. }) = look() else { return usize::MAX };
        self.nudges.note_losses(now, losses);
        if !self.nudges.is_lossy(now) {
            return usize::MAX;
        }
        // However small the window is, an empty socket takes a segment.
        let least = usize::from(outstanding == 0);
        let room = window.saturating_sub(outstanding + CHASING_ROOM_BYTES).max(least);
        self.is_held = room == 0;
        room
    }

    /// Notes that content is being written, up to this place in the stream.
    pub fn note_content(&mut self, now: Time, end: u64) {
        self.content = Some((end, now));
    }

    /// Whether to send a chaser, once so much has been `written`.
    fn is_due(&mut self, now: Time, written: u64, look: impl FnOnce() -> Option<Sending>) -> bool {
        let Some((end, since)) = self.content else { return false };
        let mut sending = None;
        let losses = || look().map_or(0, |it| sending.insert(it).losses);
        let is_due = self.nudges.is_due(now, since, losses);
        if sending.is_some_and(|it| written.saturating_sub(it.outstanding as u64) >= end) {
            self.content = None;
            return false;
        }
        is_due
    }

    fn wake_at(&self, now: Time) -> Option<Time> {
        let chaser = self.content.filter(|_| self.nudges.is_lossy(now)).map(|_| self.nudges.due);
        let window = Some(self.next_look).filter(|at| self.is_held && *at > now);
        chaser.into_iter().chain(window).min()
    }
}

/// A [`Chase`] and its timer.
pub(super) struct Chasers {
    pub chase: Chase,
    timer: Pin<Box<Sleep>>,
}

impl Chasers {
    pub fn new(sending: &Sending) -> Self {
        Self { chase: Chase::new(sending), timer: Box::pin(sleep(WINDOW_LOOK_EVERY)) }
    }

    /// Says whether a chaser is due. Otherwise it has the task woken when one is, or when the window may
    /// have room.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        (now, written): (Time, u64),
        look: impl FnOnce() -> Option<Sending>,
    ) -> bool {
        let is_due = self.chase.is_due(now, written, look);
        if let Some(at) = self.chase.wake_at(now) {
            self.timer.as_mut().reset(Instant::now() + (at - now));
            if self.timer.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ridgeline_proof::limits::SEGMENT_BYTES;
    use ridgeline_relay::limits::{LOSSY_AFTER, LOSSY_FOR};

    use super::*;

    const WINDOW: usize = 1 << 20;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn socket(outstanding: usize, losses: u32) -> Sending {
        Sending { outstanding, window: WINDOW, losses, round_trip: Duration::from_millis(40) }
    }

    /// When content that is written at the start and acknowledged at 45 ms is chased.
    fn chased(losses: u32) -> Vec<u64> {
        let mut chase = Chase::new(&socket(0, 0));
        assert!(chase.room(at(0), || Some(socket(0, losses))) > 0);
        chase.note_content(at(0), 5000);
        let (mut written, mut times) = (5000, Vec::new());
        for ms in 0..1000 {
            // The latest chasers are always on their way.
            let outstanding = written - if ms < 45 { 0 } else { 5000 };
            if chase.is_due(at(ms), written as u64, || Some(socket(outstanding, losses))) {
                written += 8;
                times.push(ms);
                assert_eq!(chase.wake_at(at(ms)), Some(at(ms + 10)));
            }
        }
        assert_eq!(chase.wake_at(at(1000)), None);
        times
    }

    #[test]
    fn content_is_chased_until_it_is_acknowledged_but_only_while_packets_are_lost() {
        assert_eq!(chased(LOSSY_AFTER), [10, 20, 30, 40]);
        assert_eq!(chased(LOSSY_AFTER - 1), [0; 0]);
    }

    #[test]
    fn a_lossy_connection_keeps_room_for_chasers_and_is_never_held_without_a_timer() {
        let mut chase = Chase::new(&socket(0, 0));
        assert_eq!(chase.room(at(0), || Some(socket(WINDOW, 0))), usize::MAX);
        for outstanding in (0..2 * WINDOW).step_by(1000) {
            let room = chase.room(at(10), || Some(socket(outstanding, LOSSY_AFTER)));
            // A write may end a segment past its bound.
            assert!(room == 0 || outstanding + room + SEGMENT_BYTES < WINDOW);
            assert_eq!(room == 0, chase.wake_at(at(10)).is_some());
            assert!(room > 0 || outstanding > WINDOW * 9 / 10);
        }
        let closed = Sending { window: 0, ..socket(0, LOSSY_AFTER) };
        assert!(chase.room(at(10), || Some(closed)) > 0);
        assert_eq!(
            chase.room(at(10) + LOSSY_FOR, || Some(socket(WINDOW, LOSSY_AFTER))),
            usize::MAX
        );
    }
}
