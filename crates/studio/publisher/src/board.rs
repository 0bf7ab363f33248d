//! What the origins of one upload know of each other, so that each tree leaves the publisher once.
//!
//! There is no first origin. Whichever link is free claims the next tree and sends it, and the others fetch it from
//! there. So a slow origin claims few, and a dead one's claims are free again. It has no socket and no clock.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::limits::{
    BREAK_MIN, BUSY_BYTES_MIN, PACE_BYTES_MIN, PROBE_AFTER, PROBE_BYTES, SLOWDOWN_FACTOR,
};

/// An origin's place in its group.
pub(crate) type Origin = usize;

/// How an origin gets a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// From the publisher.
    Send,
    /// From this other origin.
    Pull(Origin),
    /// From another origin, to which it is on its way.
    Wait,
}

#[derive(Default)]
struct Entry {
    holders: Vec<Origin>,
    /// The origins that it is being sent to, and since when.
    claims: Vec<(Origin, Instant)>,
}

/// The trees of one upload, by their places in the plan.
pub(crate) struct Board {
    trees: HashMap<usize, Entry>,
    /// How long anyone waits before suspecting a claim, and how long a failed fetch counts.
    patience: Duration,
    /// Nobody waits for the claims of these origins.
    slow: Vec<Origin>,
    /// When a fetch last failed, by the origin that asked and the one that it asked.
    failures: HashMap<(Origin, Origin), Instant>,
    /// The bytes that have crossed all links since then.
    moved: (u64, Instant),
    /// The most bytes a second that they have carried.
    best_pace: f64,
    busy: Option<Busy>,
}

/// The time for which the links have carried bytes without a break.
struct Busy {
    since: Instant,
    until: Instant,
    bytes: u64,
    /// How long it must have lasted for the next probe.
    probe_after: Duration,
}

impl Busy {
    fn new(now: Instant) -> Self {
        Self { since: now, until: now, bytes: 0, probe_after: PROBE_AFTER }
    }
}

/// A test of whether an idle link is faster than the busy ones together. If so, the publisher's line is not their limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Probe {
    /// How many bytes to send.
    pub(crate) bytes: usize,
    /// The link is clearly faster if they are answered before this.
    deadline: Instant,
}

impl Board {
    pub(crate) fn new(patience: Duration, now: Instant) -> Self {
        Self {
            trees: HashMap::new(),
            patience,
            slow: Vec::new(),
            failures: HashMap::new(),
            moved: (0, now),
            best_pace: 0.0,
            busy: None,
        }
    }

    /// How `origin` should get a tree that it lacks, if it is worth fetching only from those that are `helpers`.
    pub(crate) fn way_among(
        &self,
        origin: Origin,
        helpers: impl Fn(Origin) -> bool,
        tree: usize,
        now: Instant,
    ) -> Way {
        let Some(Entry { holders, claims }) = self.trees.get(&tree) else { return Way::Send };
        let is_in_reach = |other: &Origin| {
            let failed = self.failures.get(&(origin, *other));
            *other != origin
                && helpers(*other)
                && failed.is_none_or(|failed| now >= *failed + self.patience)
        };
        // The latest holder, so that the first does not pass it to all.
        if let Some(holder) = holders.iter().copied().rfind(is_in_reach) {
            return Way::Pull(holder);
        }
        let is_coming = |(other, _): &(Origin, _)| is_in_reach(other) && !self.slow.contains(other);
        if claims.iter().any(is_coming) { Way::Wait } else { Way::Send }
    }

    /// Notes that a tree is being sent to `origin`.
    pub(crate) fn claim(&mut self, origin: Origin, tree: usize, now: Instant) {
        self.trees.entry(tree).or_default().claims.push((origin, now));
    }

    /// Notes that `origin` has answered for a tree.
    pub(crate) fn settle(&mut self, origin: Origin, tree: usize, is_stored: bool) {
        let entry = self.trees.entry(tree).or_default();
        entry.claims.retain(|(other, _)| *other != origin);
        if is_stored && !entry.holders.contains(&origin) {
            entry.holders.push(origin);
            self.slow.retain(|other| *other != origin);
        }
    }

    /// Notes that `origin` could not fetch a tree from `holder`.
    pub(crate) fn note_failure(&mut self, origin: Origin, holder: Origin, now: Instant) {
        self.failures.insert((origin, holder), now);
    }

    /// Forgets what an origin has and awaits, since its link has ended.
    pub(crate) fn forget(&mut self, origin: Origin) {
        for Entry { holders, claims } in self.trees.values_mut() {
            holders.retain(|other| *other != origin);
            claims.retain(|(other, _)| *other != origin);
        }
    }

    /// Counts bytes that have crossed a link. If the line has been mostly idle, whoever has old claims is why.
    pub(crate) fn note_moved(&mut self, bytes: u64, now: Instant) {
        if bytes >= BUSY_BYTES_MIN {
            match self.busy.as_mut().filter(|busy| now <= busy.until + BREAK_MIN) {
                Some(busy) => {
                    busy.until = now;
                    busy.bytes += bytes;
                }
                None => self.busy = Some(Busy::new(now)),
            }
        }
        self.moved.0 += bytes;
        let (bytes, took) = (self.moved.0, now.saturating_duration_since(self.moved.1));
        if took < self.patience / 8 {
            return;
        }
        let pace = bytes as f64 / took.as_secs_f64();
        if bytes < PACE_BYTES_MIN || pace * SLOWDOWN_FACTOR < self.best_pace {
            self.pass_over_claims(self.patience / 4, now);
        }
        self.best_pace = self.best_pace.max(pace);
        self.moved = (0, now);
    }

    /// A probe for an origin that only waits, if one is due. Together they add about a sixth to what they wait for at most.
    pub(crate) fn begin_probe(&mut self, now: Instant) -> Option<Probe> {
        let Busy { since, until, bytes, probe_after } = self.busy.as_mut()?;
        let lasted = *until - *since;
        if lasted < *probe_after || now > *until + BREAK_MIN {
            return None;
        }
        *probe_after = 4 * lasted;
        let ballast = (*bytes / 8).clamp(*PROBE_BYTES.start(), *PROBE_BYTES.end());
        let at_their_pace = lasted.mul_f64(ballast as f64 / *bytes as f64);
        Some(Probe { bytes: ballast as usize, deadline: now + at_their_pace / 2 })
    }

    /// Notes that the probe of `origin` has been answered.
    pub(crate) fn end_probe(&mut self, origin: Origin, probe: Probe, now: Instant) {
        if now < probe.deadline {
            self.slow.retain(|other| *other != origin);
            self.pass_over_claims(PROBE_AFTER, now);
        }
    }

    fn pass_over_claims(&mut self, age: Duration, now: Instant) {
        for &(origin, since) in self.trees.values().flat_map(|entry| &entry.claims) {
            if now >= since + age && !self.slow.contains(&origin) {
                tracing::debug!(origin, "an origin is too slow to wait for");
                self.slow.push(origin);
            }
        }
    }

    /// How long fetching so many bytes from a peer may take, before sending them is the better way.
    pub(crate) fn time_to_pull(&self, bytes: u64) -> Duration {
        let sending = Duration::try_from_secs_f64(bytes as f64 / self.best_pace);
        (self.patience / 2).saturating_add(sending.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    impl Board {
        fn way(&self, origin: Origin, tree: usize, now: Instant) -> Way {
            self.way_among(origin, |_| true, tree, now)
        }
    }

    /// A board on which origin 0 has claimed tree 7 at the time that is given.
    fn claimed() -> (Board, Instant) {
        let start = Instant::now();
        let mut board = Board::new(20 * SECOND, start);
        assert_eq!(board.way(0, 7, start), Way::Send);
        board.claim(0, 7, start);
        (board, start)
    }

    /// The second at which origin 1 stops waiting, if the links carry so many bytes in each.
    fn waits_until(paces: &[u64]) -> Option<u32> {
        let (mut board, start) = claimed();
        (1..).zip(paces).find_map(|(second, bytes)| {
            let now = start + second * SECOND;
            board.note_moved(*bytes, now);
            (board.way(1, 7, now) == Way::Send).then_some(second)
        })
    }

    #[test]
    fn a_tree_is_sent_once_and_then_passed_on() {
        let (mut board, now) = claimed();
        assert_eq!([1, 2].map(|origin| board.way(origin, 7, now)), [Way::Wait; 2]);
        assert_eq!(board.way(1, 8, now), Way::Send);
        board.settle(0, 7, true);
        assert_eq!(board.way(1, 7, now), Way::Pull(0));
        board.settle(1, 7, true);
        assert_eq!(board.way(2, 7, now), Way::Pull(1));
    }

    #[test]
    fn an_origin_neither_waits_for_nor_fetches_from_one_that_is_no_help() {
        let (mut board, now) = claimed();
        let ways =
            |board: &Board| [0, 2].map(|helper| board.way_among(1, |it| it == helper, 7, now));
        assert_eq!(ways(&board), [Way::Wait, Way::Send]);
        board.settle(0, 7, true);
        assert_eq!(ways(&board), [Way::Pull(0), Way::Send]);
    }

    #[test]
    fn nobody_waits_for_an_origin_that_has_failed_or_refused() {
        let (mut board, now) = claimed();
        board.settle(0, 7, false);
        assert_eq!(board.way(1, 7, now), Way::Send);
        board.claim(1, 7, now);
        board.settle(0, 7, true);
        board.forget(0);
        assert_eq!(board.way(2, 7, now), Way::Wait);
        board.forget(1);
        assert_eq!(board.way(2, 7, now), Way::Send);
    }

    #[test]
    fn a_holder_that_gave_nothing_is_left_alone_for_a_while() {
        let (mut board, now) = claimed();
        board.settle(0, 7, true);
        board.claim(0, 8, now);
        board.note_failure(1, 0, now);
        assert_eq!([7, 8].map(|tree| board.way(1, tree, now)), [Way::Send; 2]);
        assert_eq!(board.way(2, 7, now), Way::Pull(0));
        assert_eq!(board.way(1, 7, now + 20 * SECOND), Way::Pull(0));
    }

    #[test]
    fn a_probe_tells_a_slow_path_to_one_origin_from_a_slow_line() {
        // Origin 0 takes 125 kB a second for half a minute, and origin 1 would take so many.
        let waits_for = |pace: u32| {
            let ((mut board, start), mut ballast) = (claimed(), 0);
            for tenths in 1..300 {
                let now = start + tenths * SECOND / 10;
                board.note_moved(12_500, now);
                if let Some(probe) = board.begin_probe(now) {
                    ballast += probe.bytes;
                    board.end_probe(1, probe, now + SECOND * probe.bytes as u32 / pace);
                }
                if board.way(1, 7, now) == Way::Send {
                    return Err(tenths);
                }
            }
            Ok(ballast)
        };
        assert_eq!(waits_for(1_000_000), Err(11));
        assert!(waits_for(125_000).is_ok_and(|ballast| ballast < 30 * 125_000 / 6));
    }

    #[test]
    fn an_origin_that_has_its_bytes_and_is_storing_them_is_not_probed() {
        let (mut board, start) = claimed();
        for tenths in 1..40 {
            let now = start + tenths * SECOND / 10;
            board.note_moved(if tenths < 7 { 1 << 20 } else { 20 }, now);
            assert!(board.begin_probe(now).is_none());
        }
    }

    #[test]
    fn a_slow_line_is_waited_for_but_not_a_slow_origin() {
        assert_eq!(waits_until(&[20_000; 600]), None);
        assert_eq!(waits_until(&[0; 600]), Some(6));
        let others_are_done = [[9_000_000; 3], [500_000; 3], [500_000; 3]].concat();
        assert_eq!(waits_until(&others_are_done), Some(6));
    }
}
