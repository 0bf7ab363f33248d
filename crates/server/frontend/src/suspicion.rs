//! Telling bots from a crowd of players, for what the operator is shown. It steers nothing.
//!
//! An honest update asks for a few deltas that are not there. And players who arrive together at one
//! address put it in debt until they have taken content. So a connection's junk counts as a bot's only
//! once there is more of it than a player's start explains, or the connection leaves its content unread.

use ridgeline_proof::Time;

use crate::limits::{JUNK_ASKS_ALLOWED, UNREAD_ALLOWED_FOR};

#[derive(Default)]
pub(crate) struct Suspicion {
    /// Asks for what is not there, or made in debt, since it last took content.
    uncounted: u64,
    is_bot: bool,
    unread_since: Option<Time>,
}

impl Suspicion {
    pub fn is_bot(&self) -> bool {
        self.is_bot
    }

    pub fn note_junk(&mut self) {
        self.uncounted += 1;
        self.is_bot |= self.uncounted > JUNK_ASKS_ALLOWED;
    }

    pub fn note_taken(&mut self) {
        *self = Self::default();
    }

    pub fn note_moving(&mut self) {
        self.unread_since = None;
    }

    /// Notes that it has been handed content, and takes none of it.
    pub fn note_unread(&mut self, now: Time) {
        self.is_bot |= now - *self.unread_since.get_or_insert(now) >= UNREAD_ALLOWED_FOR;
    }

    /// Notes that it is in debt for what was fetched for it. One ask proves nothing: a player tries a
    /// second edge when the first is slow, and drops the later answer.
    pub fn note_dropped_fetch(&mut self) {
        self.is_bot |= self.uncounted > 1;
    }

    /// Notes that it has left with all its content unread.
    pub fn confirm(&mut self) {
        self.is_bot = true;
    }

    /// The asks that have turned out to be a bot's since the last call.
    pub fn take_bot_asks(&mut self) -> u64 {
        if self.is_bot { std::mem::take(&mut self.uncounted) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_junk(asks: u64) -> Suspicion {
        let mut suspicion = Suspicion::default();
        (0..asks).for_each(|_| suspicion.note_junk());
        suspicion
    }

    #[test]
    fn a_players_start_is_forgiven_and_a_bots_counts_from_its_first_ask() {
        let mut player = after_junk(JUNK_ASKS_ALLOWED);
        player.note_taken();
        player.note_junk();
        assert_eq!(player.take_bot_asks(), 0);

        let mut bot = after_junk(JUNK_ASKS_ALLOWED + 1);
        assert_eq!(bot.take_bot_asks(), JUNK_ASKS_ALLOWED + 1);
        bot.note_junk();
        assert_eq!(bot.take_bot_asks(), 1);
    }

    #[test]
    fn one_dropped_fetch_shows_no_bot() {
        for (asks, counted) in [(1, 0), (2, 2)] {
            let mut suspicion = after_junk(asks);
            suspicion.note_dropped_fetch();
            assert_eq!(suspicion.take_bot_asks(), counted);
        }
    }

    #[test]
    fn content_that_stays_unread_shows_a_bot_and_a_slow_line_does_not() {
        for is_moving in [false, true] {
            let mut suspicion = after_junk(1);
            suspicion.note_unread(Time::ZERO);
            if is_moving {
                suspicion.note_moving();
            }
            suspicion.note_unread(Time::ZERO + UNREAD_ALLOWED_FOR);
            assert_eq!(suspicion.is_bot(), !is_moving);
        }
    }
}
