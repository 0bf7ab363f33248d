//! How many times each request is sent. A flood can displace most packets on their way into an edge,
//! while the way out is clear.

use ridgeline_wire::datagram::Header;

use super::limits::{COPIES_FADE_AFTER, COPIES_MAX, FIRST_LOSSES_MAX, WARY_COPIES, WARY_SENDS};

#[derive(Debug)]
pub(super) struct Copies {
    /// What its own losses call for, and what the edge's word did. Both fade.
    count: u32,
    advised: u32,
    answered: u32,
    has_lost: bool,
    /// How many more times requests are sent with at least [`WARY_COPIES`].
    wary_sends: u32,
}

impl Copies {
    pub fn new(count: u32) -> Self {
        Self {
            count,
            advised: 1,
            answered: COPIES_FADE_AFTER * 3 / 4,
            has_lost: false,
            wary_sends: 0,
        }
    }

    /// Those of a session whose welcome has come after so many `lost` hellos.
    pub fn after(welcome: &Header, lost: usize) -> Self {
        let loss = f64::from(welcome.lost_percent()) / 100.0;
        let is_enough = |&count: &u32| loss.powi(count as i32) <= FIRST_LOSSES_MAX;
        let advised = (1..COPIES_MAX).find(is_enough).unwrap_or(COPIES_MAX);
        Self { advised, ..Self::new(Self::of_hello(lost)) }
    }

    /// The copies of the hello in this round, counted from 0.
    pub fn of_hello(round: usize) -> u32 {
        COPIES_MAX.min(2 + 2 * round as u32)
    }

    pub fn count(&self) -> u32 {
        self.count.max(self.advised)
    }

    /// Whether more are sent than a bad line would explain.
    pub fn are_needed(&self) -> bool {
        self.count() > COPIES_MAX / 2
    }

    /// Whether its own losses have shown that.
    pub fn have_proved_needed(&self) -> bool {
        self.count > COPIES_MAX / 2
    }

    /// The copies of requests that a caller is waiting for.
    pub fn count_if_urgent(&self) -> u32 {
        self.count().max(1 + u32::from(self.has_lost))
    }

    pub fn note_answer(&mut self) {
        self.answered += 1;
        if self.answered >= COPIES_FADE_AFTER {
            self.answered = 0;
            self.count = 1.max(self.count - 1);
            self.advised = 1.max(self.advised - 1);
        }
    }

    /// Takes note that a request or its answer was lost.
    pub fn note_silence(&mut self) {
        self.has_lost = true;
        self.wary_sends = WARY_SENDS;
    }

    /// The fewest copies of the requests that are being sent. Behind a queue no loss is sure enough to
    /// raise the count, so this is all that keeps one loss from following another.
    pub fn take_least(&mut self) -> u32 {
        let least = if self.wary_sends > 0 { WARY_COPIES } else { 1 };
        self.wary_sends = self.wary_sends.saturating_sub(1);
        least
    }

    /// Takes note that a request was lost. One that closely follows another doubles the copies.
    pub fn note_loss(&mut self) {
        self.count = self.count();
        let step = if self.answered < COPIES_FADE_AFTER / 8 { self.count.max(2) } else { 1 };
        self.count = COPIES_MAX.min(self.count + step);
        self.answered = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_begins_with_the_copies_that_its_welcome_or_its_lost_hellos_call_for() {
        for (lost_percent, lost_hellos, count) in [
            (0, 0, 2),
            (0, 1, 4),
            (4, 0, 2),
            (10, 0, 3),
            (10, 2, 6),
            (25, 0, 5),
            (70, 0, 8),
            (255, 9, 8),
        ] {
            let copies = Copies::after(&Header::welcome(1, 2, lost_percent), lost_hellos);
            assert_eq!(copies.count(), count, "{lost_percent}%, {lost_hellos} hellos");
        }
    }
}
