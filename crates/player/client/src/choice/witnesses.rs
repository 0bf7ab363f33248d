//! Whom to ask for a record that one edge has been asked for already.

use std::time::Duration;

use ridgeline_proof::Time;

use super::links::Watched;
use super::{Choice, FIRST_REGION, Stripe, Traffic, Want};
use crate::limits::{
    ALARMS_FADE_EVERY, DENIAL_WAIT, OTHER_EDGE_WITHIN, ROUND_TRIP_MAX, SILENCE,
    SILENCE_ROUND_TRIPS, TARDY_FOR,
};

/// What one edge has said that no signature shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    /// A name is absent or revoked. Any edge may speak to that, and one that is at work is waited for.
    Denial,
    /// The same of a name that the caller can do without, which is not worth a long wait.
    HarmlessDenial,
    /// A binding is the name's latest entry. Only the edge's own region is asked, or the best other
    /// one if it is alone there.
    Binding,
}

impl Choice {
    /// An edge to test a claim of `claimant`, and how long it may take. It may be resting, since a
    /// liar must not be believed just because an honest edge was busy a moment ago.
    pub(crate) fn witness(
        &mut self,
        now: Time,
        claim: Claim,
        claimant: usize,
        skipped: &[usize],
    ) -> Option<(usize, Duration)> {
        let mut regions = self.regions.ranked(now);
        if claim == Claim::Binding {
            let own = self.region(claimant);
            let has_other = |region: &usize| self.regions.edges(*region) != [claimant];
            let real = regions.into_iter().filter(|it| self.regions.real().any(|real| real == *it));
            regions = Vec::from_iter([own].into_iter().chain(real).find(has_other));
        }
        // A host name may lead to the claimant itself, and a former edge may have been stolen.
        if self.regions.real().next().is_some() {
            regions.retain(|&region| region >= FIRST_REGION);
        }
        let edges = regions.iter().enumerate().flat_map(|(rank, &region)| {
            self.own_orders[region].iter().map(move |&edge| (rank, edge))
        });
        let (_, edge) = edges
            .filter(|(_, edge)| *edge != claimant && !skipped.contains(edge))
            .filter(|&(_, edge)| claim == Claim::Denial || !self.is_tardy(now, edge))
            .filter(|&(_, edge)| {
                let is_neighbour = self.region(edge) == self.region(claimant);
                claim != Claim::Binding || is_neighbour || self.is_available(now, edge)
            })
            .min_by_key(|&(rank, edge)| {
                let is_troubled = !self.is_available(now, edge) || self.is_tardy(now, edge);
                (is_troubled, rank, !self.is_prompt(edge))
            })?;
        let wait = match claim {
            Claim::Denial if self.is_tardy(now, edge) => SILENCE,
            Claim::Denial => DENIAL_WAIT,
            Claim::HarmlessDenial | Claim::Binding => OTHER_EDGE_WITHIN,
        };
        let wait = wait + SILENCE_ROUND_TRIPS * self.round_trip_or_guess(edge);
        Some((self.engage(now, Want::RecordFrom(edge), edge), wait))
    }

    /// An edge to open a link to, if only one of the hand has one.
    pub(crate) fn ready_a_witness(&mut self, now: Time) -> Option<usize> {
        let hand = self.nearest_hand(now, Stripe::Hot, &[]).into_iter();
        let (linked, unlinked): (Vec<_>, Vec<_>) = hand.partition(|&it| self.link(it).is_some());
        let edge = *unlinked.first().filter(|_| linked.len() == 1)?;
        self.links.push(Watched::new(edge));
        Some(edge)
    }

    /// Another edge to ask as well, if `edge` has had a question for too long, whatever it has sent.
    pub(crate) fn overtake(
        &mut self,
        now: Time,
        want: Want,
        (edge, link): (usize, Traffic),
        waited: Duration,
    ) -> Option<usize> {
        let round_trip = link.handshake.filter(|_| link.is_greeted)?.min(ROUND_TRIP_MAX);
        if waited < self.patience(now, OTHER_EDGE_WITHIN + SILENCE_ROUND_TRIPS * round_trip) {
            return None;
        }
        self.note_tardy(now, edge);
        let other = self.choose(now, want, &[edge])?;
        if self.link(other).is_none() {
            self.alarms_fade = self.alarms_fade.max(now) + ALARMS_FADE_EVERY;
        }
        Some(self.engage(now, want, other))
    }

    /// Takes note that an edge has not given a record in time. It may still be good for content.
    pub(crate) fn note_tardy(&mut self, now: Time, edge: usize) {
        self.edges[edge].tardy_until = now + TARDY_FOR;
    }

    pub(super) fn is_tardy(&self, now: Time, edge: usize) -> bool {
        now < self.edges[edge].tardy_until
    }
}
