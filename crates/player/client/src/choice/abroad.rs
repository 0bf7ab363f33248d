//! When a player takes help from another region.
//!
//! In a launch every region is full, and bytes from abroad only displace that region's own players. So
//! a player that its home cannot serve first sends a *scout*: a link that asks for no content. Only an
//! edge that does not say that it is full gets a trial, as the player's one *guest*.

use std::time::Duration;

use ridgeline_proof::Time;

use super::{Choice, Stripe, Want};
use crate::limits::{NEAR, SCOUT_PAUSE_FIRST, TRIAL_PAUSE_MAX};

#[derive(Debug, Default)]
pub(super) struct Scouting {
    /// The edge that is being asked, and whether the driver has been told to.
    scout: Option<(usize, bool)>,
    /// When the next may be. `None` until the player has been short.
    due: Option<Time>,
    /// The scouts since the last that found help.
    in_vain: u32,
}

impl Scouting {
    fn pause(&self) -> Duration {
        super::doubled(SCOUT_PAUSE_FIRST, self.in_vain, u16::BITS).min(TRIAL_PAUSE_MAX)
    }

    /// Takes the end of a guest's trial. One that fails has cost bytes, so the next is put off for long.
    pub fn note_verdict(&mut self, now: Time, has_helped: bool) {
        if has_helped {
            self.in_vain = 0;
        } else {
            self.due = Some(now + TRIAL_PAUSE_MAX / 2);
        }
    }
}

impl Choice {
    /// An edge to open a link to and ask any question, so that it says whether it is full.
    pub fn scout(&mut self, now: Time) -> Option<usize> {
        let (edge, is_told) = self.scouting.scout.as_mut()?;
        let edge = *edge;
        if std::mem::replace(is_told, true) {
            return None;
        }
        Some(self.engage(now, Want::RecordFrom(edge), edge))
    }

    /// The region abroad whose edge is to have a trial now. `wants_help` if home is too slow.
    pub(super) fn find_guest(&mut self, now: Time, wants_help: bool) -> Option<usize> {
        if let Some((edge, _)) = self.scouting.scout {
            let link = self.link(edge).filter(|_| self.is_prompt(edge));
            if link.is_some_and(|link| !link.is_greeted() || link.is_in_use()) {
                return None;
            }
            let has_room = link.is_some_and(|link| !link.is_full());
            self.scouting.scout = None;
            if has_room {
                return wants_help.then_some(self.region(edge));
            }
            self.edges[edge].lost = now;
        }
        if wants_help && now >= *self.scouting.due.get_or_insert(now + SCOUT_PAUSE_FIRST) {
            self.send_scout(now);
        }
        None
    }

    /// Regions take turns, from the nearest on.
    fn send_scout(&mut self, now: Time) -> Option<()> {
        let abroad = self.regions_abroad(now);
        let turn = (self.scouting.in_vain as usize).checked_rem(abroad.len())?;
        let edge = *self.hand(now, abroad[turn], Stripe::Hot, &[]).first()?;
        self.scouting.scout = Some((edge, false));
        self.scouting.due = Some(now + self.scouting.pause());
        self.scouting.in_vain += 1;
        Some(())
    }

    /// A region that is as good as home, for a player whose home has no further edge to try.
    pub(super) fn neighbour(&self, now: Time) -> Option<usize> {
        let home = *self.regions.ranked(now).first()?;
        let is_exhausted = self.regions.edges(home).len() <= self.sharing.width;
        self.regions_abroad(now).first().copied().filter(|&it| is_exhausted && self.is_near(it))
    }

    /// The nearest first.
    fn regions_abroad(&self, now: Time) -> Vec<usize> {
        let regions = self.regions.ranked(now).into_iter().skip(1);
        regions.filter(|&it| self.regions.is_real(it) && !self.regions.is_dark(now, it)).collect()
    }

    pub(super) fn is_guest(&self, edge: usize) -> bool {
        self.sharing.guest == Some(self.region(edge))
    }

    /// Whether a region is hardly farther than home, or has yet to be measured.
    pub(super) fn is_near(&self, region: usize) -> bool {
        let near = self.regions.home_round_trip().map(|home| 2 * (home + NEAR));
        self.regions.round_trip(region).zip(near).is_none_or(|(it, near)| it <= near)
    }
}
