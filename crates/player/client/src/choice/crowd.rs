//! What edges are worth in a crowd, and how many a player takes there.
//!
//! A full edge states its players' *share*. That is exact where a second's measuring is not, and costs no
//! bytes. So in a crowd a player goes by what edges say, and holds each to its word: one that brings far
//! less is worth what it brought. An edge that says nothing claims to fill the line, so a liar gets no
//! trial that it would not get by keeping quiet.
//!
//! With even shares, all finish late together. So about half of a crowd *go first*, on two edges each, and
//! the others catch up when those are done. Edges share out as evenly as ever, so a bot gains nothing.

use ridgeline_proof::Time;

use super::line::Sample;
use super::links::Watched;
use super::{Choice, doubled, order};
use crate::limits::{
    CATCH_UP_SHARES, CROWDED_FOR, FAR_OFFER_GAIN, FIRST_BY_LOT, LINE_FULL_IN_A_CROWD, RATE_PERIOD,
    SILENCE_ROUND_TRIPS, TERM, TURNS_BYTES, WORD_DOUBTED_FOR, WORD_KEPT,
};

/// What an edge brought when it broke its word.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shortfall {
    rate: f64,
    /// Until then it is worth no more.
    until: Time,
    times: u32,
}

impl Choice {
    /// Whether an edge that brought content has lately said that it is full. Beside a first mirror that
    /// does not matter.
    pub(super) fn is_crowded(&self, now: Time) -> bool {
        now < self.sharing.crowded_until && !self.mirroring.leads(now)
    }

    /// Takes a step after each sample of the line's rate.
    pub(super) fn weigh_words(&mut self, now: Time) {
        if self.serving().any(Watched::is_full) {
            self.sharing.crowded_until = now + CROWDED_FOR;
        }
        for (edge, is_wanting) in Vec::from_iter(
            self.serving()
                .filter(|it| it.is_greeted())
                .map(|it| (it.edge, self.is_wanting(now, it))),
        ) {
            self.mirroring.note_word(now, edge, is_wanting);
        }
        if self.is_crowded(now) {
            (0..self.links.len()).for_each(|place| self.hold_to_word(now, place));
            self.note_lot(now);
        } else {
            self.links.iter_mut().for_each(|link| link.term = Sample::default());
        }
    }

    /// Ends a link's term once it has kept its word, or has brought too little to be explained by a cold start and
    /// the wait for a turn.
    fn hold_to_word(&mut self, now: Time, place: usize) {
        let link = &self.links[place];
        let (edge, term) = (link.edge, link.term);
        let owed = WORD_KEPT * link.offer().min(self.line.ceiling() / self.sharing.width as f64);
        let start = RATE_PERIOD + SILENCE_ROUND_TRIPS * self.round_trip_or_guess(edge);
        let time = term.time.saturating_sub(start);
        if term.bytes + TURNS_BYTES < owed * time.as_secs_f64() {
            self.note_shortfall(now, edge, term.rate());
        } else if time < TERM || term.rate() < owed {
            return;
        } else {
            self.edges[edge].shortfall = Shortfall::default();
            if self.sharing.guests.contains(&edge) {
                self.scouting.note_guest(now, false);
            }
        }
        self.links[place].term = Sample::default();
    }

    /// Takes note that an edge has brought only `rate`.
    pub(super) fn note_shortfall(&mut self, now: Time, edge: usize, rate: f64) {
        let is_news = !self.has_fallen_short(now, edge);
        if is_news && self.sharing.guests.contains(&edge) {
            self.scouting.note_guest(now, true);
        }
        let times = self.edges[edge].shortfall.times + u32::from(is_news);
        let until = now + doubled(WORD_DOUBTED_FOR, times - 1, 3);
        self.edges[edge].shortfall = Shortfall { rate, until, times };
    }

    /// Whether an edge has lately broken its word.
    pub(super) fn has_fallen_short(&self, now: Time, edge: usize) -> bool {
        now < self.edges[edge].shortfall.until
    }

    /// The bytes a second that the link's edge can be expected to bring by itself.
    pub(super) fn expected(&self, now: Time, link: &Watched) -> f64 {
        let Shortfall { rate, until, .. } = self.edges[link.edge].shortfall;
        link.offer().min(self.line.ceiling()).min(if now < until { rate } else { f64::MAX })
    }

    /// The same, less for its distance.
    pub(super) fn worth(&self, now: Time, link: &Watched) -> f64 {
        self.expected(now, link) / if self.is_far(now, link.edge) { FAR_OFFER_GAIN } else { 1.0 }
    }

    /// That of the worst edge that brings content.
    pub(super) fn least_worth(&self, now: Time) -> Option<f64> {
        self.serving().map(|link| self.worth(now, link)).reduce(f64::min)
    }

    /// A slow line could not catch up later, so its player goes first. Of the others, some do by lot.
    pub(super) fn width_in_a_crowd(&self, now: Time) -> usize {
        let line = self.line.ceiling();
        let offered = self.serving().map(Watched::offer).fold(0.0, f64::max);
        let best = self.serving().map(|link| self.expected(now, link)).fold(0.0, f64::max);
        let goes_first =
            line < CATCH_UP_SHARES * offered || order::fraction(!self.salt) < FIRST_BY_LOT;
        if goes_first && best < LINE_FULL_IN_A_CROWD * line { 2 } else { 1 }
    }
}
