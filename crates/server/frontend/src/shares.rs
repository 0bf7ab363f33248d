//! What a full worker has for each of its players, which it tells them. It has no socket and no clock.

use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;

/// A player counts for so many sweeps after it was last sent content. A paced one is served three times
/// a second.
const PERIODS: u64 = 4;

/// It counts anew each time that it has been sent this much. Otherwise bots that take a frame now and then
/// could make the share seem small.
const COUNTED_BYTES: usize = 2 * SEGMENT_BYTES;

/// The period in which one asker was last counted, and the content that it has been sent since.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LastServed(u64, usize);

#[derive(Debug)]
pub(crate) struct Shares {
    period: u64,
    /// The players that were last served in each recent period.
    players: [u32; PERIODS as usize],
    /// When this period began, and the content that it has sent.
    began: Time,
    bytes: usize,
    /// The bytes a second that it sent while it was last full, and whether it still is.
    capacity: f64,
    was_full: bool,
}

impl Shares {
    pub fn new(now: Time) -> Self {
        let players = Default::default();
        Self { period: PERIODS, players, began: now, bytes: 0, capacity: 0.0, was_full: false }
    }

    #[must_use]
    pub fn note_content(&mut self, last: LastServed, bytes: usize) -> LastServed {
        self.bytes += bytes;
        if last.1 + bytes < COUNTED_BYTES {
            return LastServed(last.0, last.1 + bytes);
        }
        if last.0 != self.period {
            self.leave(last);
            self.players[place(self.period)] += 1;
        }
        LastServed(self.period, 0)
    }

    pub fn leave(&mut self, last: LastServed) {
        self.players[place(last.0)] -= u32::from(self.counts(last));
    }

    /// Ends a period, in which the worker or the uplink was the limit or was not. What was sent in it keeps
    /// the uplink `busy`, perhaps for longer.
    pub fn tick(&mut self, now: Time, busy: Duration, is_full: bool) {
        let time = busy.max(now - std::mem::replace(&mut self.began, now));
        let rate = std::mem::take(&mut self.bytes) as f64 / time.as_secs_f64().max(1e-3);
        if is_full {
            let is_known = self.was_full || rate < self.capacity;
            self.capacity += (rate - self.capacity) * if is_known { 0.2 } else { 1.0 };
        }
        self.was_full = is_full;
        self.period += 1;
        self.players[place(self.period)] = 0;
    }

    /// The bytes a second for each player, with this asker among them.
    pub fn of(&self, last: LastServed) -> f64 {
        let players = self.players.iter().sum::<u32>() + u32::from(!self.counts(last));
        self.capacity / f64::from(players)
    }

    fn counts(&self, last: LastServed) -> bool {
        self.period - last.0 < PERIODS
    }
}

fn place(period: u64) -> usize {
    (period % PERIODS) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_counts_itself_and_those_who_have_gone_or_stopped_do_not_count() {
        let (mut shares, mut now) = (Shares::new(Time::ZERO), Time::ZERO);
        let mut players = [LastServed::default(); 3];
        let mut serve = |shares: &mut Shares, players: &mut [LastServed], is_full| {
            let each = 1_200_000 / players.len();
            players.iter_mut().for_each(|last| *last = shares.note_content(*last, each));
            now += Duration::from_secs(1);
            shares.tick(now, Duration::ZERO, is_full);
        };
        serve(&mut shares, &mut players, true);
        assert_eq!([shares.of(players[0]), shares.of(LastServed::default())], [4e5, 3e5]);
        shares.leave(players[2]);
        assert_eq!(shares.of(players[0]), 6e5);
        (0..PERIODS).for_each(|_| serve(&mut shares, &mut players[..1], false));
        assert_eq!([shares.of(players[0]), shares.of(players[1])], [12e5, 6e5]);
        let _ = shares.note_content(LastServed::default(), 1400);
        assert_eq!(shares.of(players[0]), 12e5);
    }
}
