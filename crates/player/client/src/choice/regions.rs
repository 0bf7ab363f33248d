//! Which region is nearest, and which have gone dark.
//!
//! A region's edges are all about as far away, so players who compared single edges would disagree
//! by chance and their caches would not add up. A *survey* instead times a handshake with two edges
//! of every region at the same moment, and the nearest region becomes *home*.

use std::time::Duration;

use ridgeline_proof::Time;

use crate::limits::{
    DARK_FOR, NEAR, ROUND_TRIP_MAX, SILENT_EDGES_ABROAD, SILENT_EDGES_AT_HOME, SURVEY_EVERY,
    SURVEY_PAUSE, SURVEY_WAIT_MAX,
};

/// Host names stand in a region of their own, which is never home and is tried after the real ones.
pub const HOSTS: usize = 0;

/// So do edges that are no longer listed.
pub const FORMER: usize = 1;

/// The number of the first real region.
pub const FIRST_REGION: usize = 2;

#[derive(Clone, Debug, Default)]
struct Region {
    /// The least that was measured since the last survey which it answered.
    round_trip: Option<Duration>,
    /// That is from before the latest survey.
    is_stale: bool,
    edges: Vec<usize>,
    /// The edges that have failed since one last answered, and when the latest did.
    silent: u32,
    silent_at: Time,
}

#[derive(Debug, Default)]
pub(super) struct Regions {
    all: Vec<Region>,
    home: Option<usize>,
    /// When this process last began a survey.
    surveyed: Option<Time>,
    /// When the measurements are too old.
    expiry: Time,
    /// Handshakes in a row, on an idle line, that took far longer than home's should.
    surprises: u32,
}

impl Regions {
    /// Takes the region of each edge.
    pub fn set_edges(&mut self, regions: impl Iterator<Item = usize>) {
        self.all.iter_mut().for_each(|region| region.edges.clear());
        for (edge, region) in regions.enumerate() {
            self.all.resize_with(self.all.len().max(region + 1), Region::default);
            self.all[region].edges.push(edge);
        }
        self.home = self.home.filter(|&home| !self.all[home].edges.is_empty());
        if self.real().count() == 1 {
            self.home = self.real().last();
        }
        self.reconsider();
    }

    /// Starts from a hint and from earlier measurements, which hold until `expiry`.
    pub fn recall(&mut self, hint: Option<usize>, known: &[(usize, Duration)], expiry: Time) {
        for &(region, round_trip) in known {
            self.all[region].round_trip = Some(round_trip).filter(|&it| it < ROUND_TRIP_MAX);
        }
        (self.home, self.expiry) = (hint.or(self.home), expiry);
        self.reconsider();
    }

    pub fn edges(&self, region: usize) -> &[usize] {
        &self.all[region].edges
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// How many edges all real regions have.
    pub fn real_edges(&self) -> usize {
        self.real().map(|region| self.edges(region).len()).sum()
    }

    pub fn round_trip(&self, region: usize) -> Option<Duration> {
        self.all[region].round_trip
    }

    pub fn home_round_trip(&self) -> Option<Duration> {
        self.round_trip(self.home?)
    }

    pub fn expiry(&self) -> Time {
        self.expiry
    }

    pub fn real(&self) -> impl Iterator<Item = usize> {
        (0..self.all.len()).filter(|&region| self.is_real(region))
    }

    /// The best first. A dark one goes behind all that have failed less.
    pub fn ranked(&self, now: Time) -> Vec<usize> {
        let mut ranked: Vec<_> = (0..self.all.len()).collect();
        ranked.sort_by_key(|&region| {
            let distance = self.round_trip(region).unwrap_or(Duration::MAX);
            (self.darkness(now, region), region < FIRST_REGION, Some(region) != self.home, distance)
        });
        ranked
    }

    pub fn is_real(&self, region: usize) -> bool {
        region >= FIRST_REGION && !self.edges(region).is_empty()
    }

    pub fn is_dark(&self, now: Time, region: usize) -> bool {
        self.darkness(now, region) > 0
    }

    fn darkness(&self, now: Time, region: usize) -> u32 {
        let Region { silent, silent_at, .. } = self.all[region];
        let is_home = Some(region) == self.home;
        let allowed = if is_home { SILENT_EDGES_AT_HOME } else { SILENT_EDGES_ABROAD };
        if now < silent_at + DARK_FOR { silent / allowed } else { 0 }
    }

    /// Whether the first survey has yet to find any region.
    pub fn is_searching(&self, now: Time) -> bool {
        self.home.is_none() && self.surveyed.is_some_and(|began| now < began + SURVEY_WAIT_MAX)
    }

    /// The regions that are due to be timed, which it takes as begun. One that has never answered
    /// may only have been dark, so it is tried again by each process, and after each pause.
    pub fn begin_survey(&mut self, now: Time) -> Vec<usize> {
        let is_too_soon = self.surveyed.is_some_and(|last| now < last + SURVEY_PAUSE);
        if is_too_soon || self.real().nth(1).is_none() {
            return Vec::new();
        }
        let may_be_nearer = self.home_round_trip().is_some_and(|it| it > NEAR);
        let is_dark = self.home.is_some_and(|home| self.darkness(now, home) > 0);
        let mut due = Vec::from_iter(self.real());
        if is_dark {
            due.retain(|&region| Some(region) != self.home);
        } else if self.home.is_none() || self.surprises > 1 || (may_be_nearer && now >= self.expiry)
        {
            self.all.iter_mut().for_each(|region| region.is_stale = true);
            (self.expiry, self.surprises) = (now + SURVEY_EVERY, 0);
        } else {
            due.retain(|&region| may_be_nearer && self.round_trip(region).is_none());
        }
        if !due.is_empty() {
            self.surveyed = Some(now);
        }
        due
    }

    /// A handshake is slow on a line that is in use, which says nothing about where the player is.
    pub fn measure(&mut self, now: Time, region: usize, handshake: Duration, line_is_idle: bool) {
        // The kernel has sent the SYN again, so this is the length of an outage and no distance.
        if handshake >= ROUND_TRIP_MAX {
            return;
        }
        let it = &mut self.all[region];
        let before = it.round_trip.filter(|_| !it.is_stale).unwrap_or(handshake);
        (it.round_trip, it.is_stale) = (Some(before.min(handshake)), false);
        if Some(region) == self.home && line_is_idle {
            let is_surprise = handshake > 2 * (before + NEAR);
            self.surprises = if is_surprise { self.surprises + 1 } else { 0 };
        }
        let home = self.home;
        self.reconsider();
        // Its old home may only have been under a flood.
        if home.is_some() && home != self.home {
            self.expiry = self.expiry.min(now + SURVEY_PAUSE);
        }
    }

    /// Home moves only to a region that is clearly nearer, by measurements of the same age.
    fn reconsider(&mut self) {
        let current =
            |region: usize| self.round_trip(region).filter(|_| !self.all[region].is_stale);
        let measured = self.real().filter_map(|region| Some((current(region)?, region)));
        let Some((least, nearest)) = measured.min() else { return };
        let is_farther = |home| current(home).is_some_and(|it| it > least + least / 4 + NEAR);
        if self.home.is_none_or(is_farther) {
            self.home = Some(nearest);
        }
    }

    pub fn note_answer(&mut self, region: usize) {
        self.all[region].silent = 0;
    }

    /// Once one edge has failed, the next are not waited for as long.
    pub fn note_late(&mut self, now: Time, region: usize) {
        if self.all[region].silent > 0 {
            self.note_silence(now, region);
        }
    }

    pub fn note_silence(&mut self, now: Time, region: usize) {
        let region = &mut self.all[region];
        (region.silent, region.silent_at) = (region.silent + 1, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAREST: usize = FIRST_REGION;
    const OTHER: usize = FIRST_REGION + 1;
    const MS: Duration = Duration::from_millis(1);

    /// A new process, which knows what `earlier` measured.
    fn after(earlier: &Regions) -> Regions {
        let mut regions = Regions::default();
        regions.set_edges([NEAREST, OTHER].into_iter());
        let known = earlier.real().filter_map(|region| Some((region, earlier.round_trip(region)?)));
        regions.recall(None, &Vec::from_iter(known), earlier.expiry);
        regions
    }

    #[test]
    fn a_region_that_was_dark_at_the_first_start_is_found_by_the_next() {
        let (mut first, now) = (after(&Regions::default()), Time::ZERO);
        assert_eq!(first.begin_survey(now), [NEAREST, OTHER]);
        first.measure(now, OTHER, 90 * MS, true);
        first.measure(now, NEAREST, 3100 * MS, true);
        let mut second = after(&first);
        assert_eq!((second.ranked(now)[0], second.begin_survey(now)), (OTHER, vec![NEAREST]));
        second.measure(now, NEAREST, 20 * MS, true);
        let mut third = after(&second);
        assert_eq!((third.ranked(now)[0], third.begin_survey(now)), (NEAREST, vec![]));
    }

    #[test]
    fn an_outage_is_not_remembered_as_a_distance_and_a_move_is_noticed() {
        let (mut regions, now) = (after(&Regions::default()), Time::ZERO);
        regions.recall(None, &[(NEAREST, 20 * MS), (OTHER, 90 * MS)], now + SURVEY_EVERY);
        (0..SILENT_EDGES_AT_HOME).for_each(|_| regions.note_silence(now, NEAREST));
        assert_eq!((regions.ranked(now)[0], regions.begin_survey(now)), (OTHER, vec![OTHER]));
        regions.measure(now, NEAREST, 700 * MS, true);
        let mut next = after(&regions);
        assert_eq!((next.ranked(now)[0], regions.ranked(now + DARK_FOR)[0]), (NEAREST, NEAREST));

        (0..2).for_each(|_| next.measure(now, NEAREST, 200 * MS, true));
        assert_eq!(next.begin_survey(now), [NEAREST, OTHER]);
        next.measure(now, OTHER, 30 * MS, true);
        next.measure(now, NEAREST, 200 * MS, true);
        assert_eq!(after(&next).ranked(now)[0], OTHER);
    }
}
