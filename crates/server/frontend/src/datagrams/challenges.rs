//! How much a session may be sent, by what its player has shown that it receives. No socket, no clock.
//!
//! A token shows only that its owner once had the address. So notices carry a challenge that nobody can
//! guess, which stands for the bytes sent before it. Whoever has left the address, or does not read,
//! cannot return it, and the edge soon stops sending.

use std::collections::VecDeque;

use ridgeline_proof::Time;
use ridgeline_wire::datagram::{NO_CHALLENGE, UNCONFIRMED_BYTES_MIN};

use crate::limits::{
    CHALLENGE_EVERY, CHALLENGES_MAX, ESTABLISHED_AFTER_BYTES, LAP_TIME, UNCONFIRMED_BYTES_MAX,
};

#[derive(Default)]
pub(super) struct Challenges {
    sent: u64,
    confirmed: u64,
    /// The last one that came back.
    returned: u32,
    /// The last one drawn, the bytes sent before it, and when that was.
    latest: (u32, u64, Time),
    /// Those that have yet to come back, oldest first, each with the bytes sent before it.
    open: VecDeque<(u32, u64)>,
}

impl Challenges {
    pub fn sent(&self) -> u64 {
        self.sent
    }

    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// Whether the player has shown that it reads what it asks for.
    pub fn is_established(&self) -> bool {
        self.confirmed >= ESTABLISHED_AFTER_BYTES
    }

    /// Whether it has shown that it receives anything at all.
    pub fn has_returned_one(&self) -> bool {
        self.returned != NO_CHALLENGE
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// Whether another burst may be sent.
    pub fn has_room(&self) -> bool {
        self.sent - self.confirmed < self.window()
    }

    /// Whether notices should be sent for the sake of a new challenge.
    pub fn is_due(&self, now: Time) -> bool {
        let (challenge, sent, drawn_at) = self.latest;
        let period = if self.is_established() { CHALLENGE_EVERY } else { LAP_TIME };
        challenge == NO_CHALLENGE
            || self.sent - sent >= self.window() / 4
            || now - drawn_at >= period
    }

    /// The challenge for notices that are sent now. `draw` gives a secret random number.
    pub fn current(&mut self, now: Time, draw: impl FnOnce() -> u32) -> u32 {
        if self.is_due(now) {
            self.latest = (draw().max(NO_CHALLENGE + 1), self.sent, now);
            if self.open.len() == CHALLENGES_MAX {
                self.open.pop_front();
            }
            self.open.push_back((self.latest.0, self.sent));
        }
        self.latest.0
    }

    /// Takes the challenge of a player's datagram, and says whether it is a true one.
    pub fn take(&mut self, challenge: u32) -> bool {
        if challenge != self.returned
            && let Some(at) = self.open.iter().position(|(open, _)| *open == challenge)
        {
            (self.returned, self.confirmed) = self.open[at];
            self.open.drain(..=at);
        }
        challenge == self.returned && challenge != NO_CHALLENGE
    }

    /// Those of a new session at the same address. What was unconfirmed stays so, up to a new session's
    /// window, or each new id would be a way to more bytes.
    pub fn for_next_session(&self) -> Self {
        Self { sent: (self.sent - self.confirmed).min(UNCONFIRMED_BYTES_MIN), ..Self::default() }
    }

    fn window(&self) -> u64 {
        (2 * self.confirmed).clamp(UNCONFIRMED_BYTES_MIN, UNCONFIRMED_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends until there is no room, and gives the bytes and the last challenge.
    fn fill(challenges: &mut Challenges) -> (u64, u32) {
        let before = challenges.sent();
        loop {
            let next = challenges.sent() as u32 + 1;
            let challenge = challenges.current(Time::ZERO, || next);
            if !challenges.has_room() {
                return (challenges.sent() - before, challenge);
            }
            challenges.note_sent(1024);
        }
    }

    #[test]
    fn only_a_true_challenge_lets_more_be_sent_and_it_at_least_doubles_each_round_trip() {
        let mut challenges = Challenges::default();
        let (mut bytes, mut challenge) = fill(&mut challenges);
        assert_eq!(bytes, UNCONFIRMED_BYTES_MIN);
        while bytes < UNCONFIRMED_BYTES_MAX / 2 {
            for guess in [NO_CHALLENGE, challenge + 1] {
                assert!(!challenges.take(guess) && !challenges.has_room());
            }
            assert!(challenges.take(challenge));
            let before = bytes;
            (bytes, challenge) = fill(&mut challenges);
            assert!(bytes >= 2 * before, "{bytes} after {before}");
        }
    }

    #[test]
    fn a_new_session_id_brings_no_new_room_until_its_challenge_is_returned() {
        let mut challenges = Challenges::default();
        fill(&mut challenges);
        let mut next = challenges.for_next_session();
        let (bytes, challenge) = fill(&mut next);
        assert_eq!(bytes, 0);
        assert!(next.take(challenge) && next.has_room());
    }
}
