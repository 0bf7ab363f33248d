//! A player's *hand*: the few edges that it may ask for some content, the best first.
//!
//! The hand is the start of a region's [order](super::order). Edges that have failed are replaced
//! only once too few are left, and one that is only busy or slow keeps its seat. So a crowd that finds every
//! edge full does not go on to greet them all. An edge that has lost a [trial](super::trial) goes to the back.

use ridgeline_proof::Time;

use super::Choice;
use super::order::{self, Stripe};
use crate::limits::{HAND_EDGES, HAND_EDGES_MIN, LOSS_KEPT_FOR};

impl Choice {
    /// The edges to ask for content. The first [`Sharing::width`](super::trial::Sharing) share it.
    pub(super) fn candidates(&self, now: Time, stripe: Stripe, skipped: &[usize]) -> Vec<usize> {
        let mut edges = self.nearest_hand(now, stripe, skipped);
        for &guest in &self.sharing.guests {
            if self.is_available(now, guest) && !skipped.contains(&guest) && !edges.contains(&guest)
            {
                edges.insert(self.sharing.place_of(guest).min(edges.len()), guest);
            }
        }
        edges.sort_by_key(|&edge| self.is_late(edge));
        edges
    }

    /// The hand in the best region in which it is not empty.
    pub(super) fn nearest_hand(&self, now: Time, stripe: Stripe, skipped: &[usize]) -> Vec<usize> {
        let mut seats = usize::MAX;
        for region in self.regions.ranked(now) {
            let mut hand = self.hand(now, region, stripe, skipped);
            hand.truncate(seats);
            if !hand.is_empty() {
                return hand;
            }
            // While a whole hand is only busy, each further region gets one ask.
            if self.seated(now, region, stripe).filter(|it| !skipped.contains(it)).count()
                >= HAND_EDGES_MIN
            {
                seats = 1;
            }
        }
        Vec::new()
    }

    pub(super) fn hand(
        &self,
        now: Time,
        region: usize,
        stripe: Stripe,
        skipped: &[usize],
    ) -> Vec<usize> {
        let is_free = |edge: &usize| self.is_available(now, *edge) && !skipped.contains(edge);
        let mut hand = Vec::from_iter(self.seated(now, region, stripe).filter(is_free));
        let shared = self.first_edges(region, stripe);
        hand.sort_by_key(|&edge| {
            let lost = self.edges[edge].lost;
            let is_forgiven = shared.contains(&Some(edge)) && now >= lost + LOSS_KEPT_FOR;
            if is_forgiven { Time::ZERO } else { lost }
        });
        hand
    }

    /// The edges of a region's hand, whether they are free or busy. One whose greeting is overdue is
    /// among them but fills no seat, so that a search among dead edges goes straight on.
    pub(super) fn seated(
        &self,
        now: Time,
        region: usize,
        stripe: Stripe,
    ) -> impl Iterator<Item = usize> {
        let has_seat =
            move |edge: usize| now >= self.edges[edge].unseated_until && !self.falters(edge);
        let mut filled = 0;
        let drawn = self.walk(region, stripe).enumerate().take_while(move |&(place, edge)| {
            let is_left = place < HAND_EDGES || filled < HAND_EDGES_MIN;
            filled += usize::from(has_seat(edge) && !self.is_late(edge));
            is_left
        });
        drawn.map(|(_, edge)| edge).filter(move |&edge| has_seat(edge))
    }

    /// All of a region's edges: the two that every player asks first for this stripe, and then the
    /// others in this player's own order.
    pub(super) fn walk(&self, region: usize, stripe: Stripe) -> impl Iterator<Item = usize> {
        let shared = self.first_edges(region, stripe);
        let own = self.own_orders[region].iter().copied();
        shared.into_iter().flatten().chain(own.filter(move |&edge| !shared.contains(&Some(edge))))
    }

    fn first_edges(&self, region: usize, stripe: Stripe) -> [Option<usize>; 2] {
        let Stripe::Cold(seed) = stripe else { return [None; 2] };
        let mut known = self.first_edges.borrow_mut();
        if let Some(&(_, edges)) = known.iter().find(|(key, _)| *key == (region, seed)) {
            return edges;
        }
        let edges = self.regions.edges(region).iter().map(|&it| (it, self.edges[it].candidate));
        let edges = order::first_two(edges, seed);
        known.truncate(HAND_EDGES);
        known.push_front(((region, seed), edges));
        edges
    }
}
