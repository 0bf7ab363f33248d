//! Asking an edge how much it has to give, before any bytes are spent on it.
//!
//! A *scout* is a link that asks for no content. One goes round the hand, and another round the regions
//! abroad. In a launch every region is full, and bytes from abroad only displace that region's own
//! players. So a far edge must offer clearly more than one at home. It then serves as a *guest*.

use std::time::Duration;

use ridgeline_proof::Time;

use super::links::Watched;
use super::{Choice, Stripe, Want, doubled, order};
use crate::limits::{
    ABROAD_AFTER, GUEST_EDGES, GUEST_FAILED_PAUSE, NEAR, OFFER_GAIN, OFFER_GAIN_BESIDE_MIRROR,
    SCOUT_PAUSE_FIRST, SCOUT_PAUSE_MAX, SHARE_CHANGE, TRIAL_PAUSE_MAX,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Beat {
    Home,
    Abroad,
}

#[derive(Debug, Default)]
struct Scout {
    /// The edge that is being asked, and whether the driver has been told to.
    asking: Option<(usize, bool)>,
    /// When the last left, how many have, and how many since the player's lot last changed.
    left: Time,
    sent: usize,
    in_vain: u32,
}

#[derive(Debug, Default)]
pub(super) struct Scouting {
    scouts: [Scout; 2],
    /// No scout goes abroad before then. `None` until the player has been short.
    abroad_after: Option<Time>,
    /// The guests in a row that have not brought what they offered.
    failed_guests: u32,
    /// What the player's worst edge was worth when its lot last changed.
    lot: f64,
    /// What the edge that was last asked at home was worth.
    home_offer: f64,
}

impl Scouting {
    /// Takes the end of a guest's trial. One that fails has cost bytes, so the next is put off for long.
    pub fn note_guest(&mut self, now: Time, has_failed: bool) {
        if has_failed {
            let pause = doubled(GUEST_FAILED_PAUSE, self.failed_guests, u16::BITS);
            self.abroad_after = Some(now + pause.min(TRIAL_PAUSE_MAX));
        }
        self.failed_guests = if has_failed { self.failed_guests + 1 } else { 0 };
    }
}

impl Choice {
    /// An edge to open a link to and ask any question, so that it gives its advice.
    pub fn scout(&mut self, now: Time) -> Option<usize> {
        let mut asking = self.scouting.scouts.iter_mut().filter_map(|it| it.asking.as_mut());
        let (edge, is_told) = asking.find(|(_, is_told)| !is_told)?;
        *is_told = true;
        let edge = *edge;
        Some(self.engage(now, Want::RecordFrom(edge), edge))
    }

    /// Hears the scouts that are back, and sends those that are due. Call it while content flows.
    pub(super) fn direct_scouts(&mut self, now: Time) {
        for beat in [Beat::Home, Beat::Abroad] {
            let asking = self.scouting.scouts[beat as usize].asking;
            match asking {
                Some((edge, true)) => self.hear_scout(now, beat, edge),
                None if self.is_scout_due(now, beat) => self.send_scout(now, beat),
                _ => {}
            }
        }
    }

    /// A crowd that grows or thins does so on other edges too, so scouts then go often again.
    pub(super) fn note_lot(&mut self, now: Time) {
        let Some(lot) = self.least_worth(now) else { return };
        let scouting = &mut self.scouting;
        if lot.max(scouting.lot) > SHARE_CHANGE * lot.min(scouting.lot) {
            scouting.lot = lot;
            scouting.scouts.iter_mut().for_each(|scout| scout.in_vain = 0);
        }
    }

    fn is_scout_due(&mut self, now: Time, beat: Beat) -> bool {
        let is_crowded = self.is_crowded(now);
        let has_guest = !self.sharing.guests.is_empty();
        let is_needed = match beat {
            Beat::Home => {
                is_crowded && (has_guest || self.line.is_short(true) || self.needs_words(now))
            }
            Beat::Abroad if is_crowded => {
                self.line.is_short(false) || self.mirroring.is_in_use(now)
            }
            Beat::Abroad => !has_guest && self.line.is_starved() && !self.mirroring.leads(now),
        };
        let is_urgent = beat == Beat::Home && self.lacks_words(now);
        if !is_needed || (self.sharing.is_on_trial() && !is_urgent) {
            return false;
        }
        if beat == Beat::Abroad
            && now < *self.scouting.abroad_after.get_or_insert(now + ABROAD_AFTER)
        {
            return false;
        }
        let Scout { left, in_vain, .. } = self.scouting.scouts[beat as usize];
        let doublings = in_vain + if is_crowded { beat as u32 } else { 2 };
        let most = if is_crowded { SCOUT_PAUSE_MAX } else { TRIAL_PAUSE_MAX };
        // From half of the pause to one and a half times it, so that a crowd does not act in step.
        let spread = 0.5 + order::fraction(self.salt ^ left.as_nanos());
        now >= left + doubled(SCOUT_PAUSE_FIRST, doublings, u16::BITS).min(most).mul_f64(spread)
    }

    fn send_scout(&mut self, now: Time, beat: Beat) {
        let edge = match beat {
            Beat::Home => self.candidates(now, self.stripe, &[]).get(self.sharing.width).copied(),
            Beat::Abroad => {
                // Regions take turns, from the nearest on.
                let abroad = self.regions_abroad(now);
                let turn = self.scouting.scouts[beat as usize].sent.checked_rem(abroad.len());
                turn.and_then(|turn| self.next_in(now, abroad[turn]))
            }
        };
        let scout = &mut self.scouting.scouts[beat as usize];
        scout.asking = edge.map(|edge| (edge, false));
        scout.left = now;
        scout.sent += 1;
        scout.in_vain += 1;
    }

    /// An edge that offers more than the player has gets a trial. Any other goes to the back of its hand.
    fn hear_scout(&mut self, now: Time, beat: Beat, edge: usize) {
        let link = self.link(edge).filter(|_| self.is_prompt(edge));
        let is_serving = link.is_some_and(|link| self.is_serving(link));
        let is_in_vain = self.sharing.is_on_trial() || is_serving;
        let is_out = link.is_some_and(|link| !link.is_greeted() || link.is_in_use());
        if is_out && !is_serving && (!is_in_vain || self.lacks_words(now)) {
            return;
        }
        let is_better = link.is_some_and(|link| match self.least_worth(now) {
            Some(own) if self.mirroring.is_in_use(now) && link.is_full() => {
                self.worth(now, link) > OFFER_GAIN_BESIDE_MIRROR * self.bar(now, beat, own)
            }
            Some(own) if self.is_crowded(now) => self.worth(now, link) > self.bar(now, beat, own),
            _ => !link.is_full() && self.line.is_starved(),
        });
        let word = link.filter(|_| !is_out).map(|link| self.is_wanting(now, link));
        if let Some(link) = link.filter(|link| beat == Beat::Home && !self.is_serving(link)) {
            self.scouting.home_offer = self.worth(now, link);
        }
        word.into_iter().for_each(|is_wanting| self.mirroring.note_word(now, edge, is_wanting));
        self.scouting.scouts[beat as usize].asking = None;
        if is_in_vain {
            return;
        }
        if is_better {
            self.scouting.scouts[beat as usize].in_vain = 0;
            self.begin_trial(now, Some(edge).filter(|_| beat == Beat::Abroad));
        } else {
            self.edges[edge].lost = now;
        }
    }

    /// What an edge must be worth to take the place of one that is worth `own`. Abroad it must also beat
    /// the others at home, and a guest is left more readily.
    fn bar(&self, now: Time, beat: Beat, own: f64) -> f64 {
        let is_guest = |link: &Watched| self.is_far(now, link.edge) && self.worth(now, link) <= own;
        match beat {
            Beat::Abroad => OFFER_GAIN * own.max(self.scouting.home_offer),
            Beat::Home if self.serving().any(is_guest) => own,
            Beat::Home => OFFER_GAIN * own,
        }
    }

    /// An edge in a region that is as good as home, for a player whose home has no further edge to try.
    pub(super) fn neighbour(&self, now: Time) -> Option<usize> {
        let home = *self.regions.ranked(now).first()?;
        let is_exhausted = self.regions.edges(home).len() <= self.sharing.width;
        let region = *self.regions_abroad(now).first()?;
        self.next_in(now, region).filter(|_| is_exhausted && self.is_near(region))
    }

    fn next_in(&self, now: Time, region: usize) -> Option<usize> {
        let seated = self.seated(now, region, Stripe::Hot).take(GUEST_EDGES);
        let free =
            seated.filter(|&it| self.is_available(now, it) && !self.sharing.guests.contains(&it));
        free.min_by_key(|&edge| self.edges[edge].lost)
    }

    /// The nearest first.
    fn regions_abroad(&self, now: Time) -> Vec<usize> {
        let regions = self.regions.ranked(now).into_iter().skip(1);
        regions.filter(|&it| self.regions.is_real(it) && !self.regions.is_dark(now, it)).collect()
    }

    /// Whether an edge is a guest, or would be, and clearly farther than home.
    pub(super) fn is_far(&self, now: Time, edge: usize) -> bool {
        let region = self.region(edge);
        !self.is_near(region) && self.regions.ranked(now).first() != Some(&region)
    }

    /// Whether a region is hardly farther than home, or has yet to be measured.
    fn is_near(&self, region: usize) -> bool {
        let near = self.regions.home_round_trip().map(|home| 2 * (home + NEAR));
        self.regions.round_trip(region).zip(near).is_none_or(|(it, near)| it <= near)
    }

    /// The round trip to the farthest guest.
    pub(super) fn reach(&self) -> Duration {
        let guests = self.sharing.guests.iter();
        guests.map(|&edge| self.round_trip_or_guess(edge)).max().unwrap_or_default()
    }
}
