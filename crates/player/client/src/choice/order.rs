//! The order in which a region's edges are asked for one stripe of a file.
//!
//! It is weighted rendezvous hashing. Every player computes the same order from what the operator
//! has signed, so nothing that an edge says moves it up or another edge down, and an edge that comes
//! or goes moves only its own share.

use ridgeline_proof::{Hash, NameId};
use ridgeline_wire::STRIPE_RUNS;

use crate::limits::WIDE_STRIPES;

/// What edges are ranked for: one stripe of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stripe(pub(super) u64);

impl Stripe {
    /// The stripe that holds this run of the file.
    pub fn of(name: &NameId, run: u32) -> Self {
        Self(mix(number(&name.0) ^ mix((run / STRIPE_RUNS).into())))
    }

    /// The first of the [`WIDE_STRIPES`] around this run. A fast player takes them all from its edge,
    /// since a new connection would end before TCP had reached the line's rate.
    pub fn wide(name: &NameId, run: u32) -> Self {
        Self::of(name, run - run % (WIDE_STRIPES * STRIPE_RUNS))
    }
}

/// An edge, as far as its rank goes.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    seed: u64,
    size: f64,
    pub(super) region: usize,
}

impl Candidate {
    /// Its share of its region's content is in proportion to `size`.
    pub fn new(id: &str, size: u32, region: usize) -> Self {
        Self { seed: number(&Hash::of(id.as_bytes()).0), size: size.max(1).into(), region }
    }

    /// The lowest comes first. It is exponentially distributed, with the size as its rate.
    fn score(&self, stripe: Stripe) -> f64 {
        let uniform = ((mix(self.seed ^ stripe.0) >> 11) + 1) as f64 / (1_u64 << 53) as f64;
        -uniform.ln() / self.size
    }
}

/// All players try the same two edges first. Then each tries one of the next two, one of the next
/// four and so on, drawn by its own `salt`, so content that needs n edges finds them in log n tries.
/// The others follow in an order of its own.
pub(super) fn walk(
    edges: impl Iterator<Item = (usize, Candidate)>,
    stripe: Stripe,
    salt: u64,
) -> Vec<usize> {
    let mut ranked: Vec<_> = edges.map(|(edge, it)| (it.score(stripe), edge)).collect();
    ranked.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
    let (mut place, mut tier) = (2, 2);
    while tier < ranked.len() {
        let drawn = tier + mix(salt ^ tier as u64) as usize % tier.min(ranked.len() - tier);
        ranked[place..=drawn].rotate_right(1);
        (place, tier) = (place + 1, 2 * tier);
    }
    let rest = place.min(ranked.len());
    ranked[rest..].sort_unstable_by_key(|&(_, edge)| mix(salt ^ mix(edge as u64)));
    ranked.into_iter().map(|(_, edge)| edge).collect()
}

fn number(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}

/// SplitMix64. Players of different builds must agree on it, so it comes from no library.
pub(super) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn order(sizes: &[u32], stripe: u64, salt: u64) -> Vec<usize> {
        let edge = |(edge, &size)| (edge, Candidate::new(&format!("edge-{edge}"), size, 0));
        walk(sizes.iter().enumerate().map(edge), Stripe(mix(stripe)), salt)
    }

    #[test]
    fn shares_follow_sizes_and_a_new_edge_takes_only_its_own() {
        let mut shares = [0_u32; 4];
        for stripe in 0..8000 {
            let (before, after) = (order(&[1, 2, 4], stripe, 0), order(&[1, 2, 4, 1], stripe, 0));
            assert!(after[0] == before[0] || after[0] == 3);
            shares[after[0]] += 1;
        }
        for (share, expected) in shares.into_iter().zip([1000, 2000, 4000, 1000]) {
            assert!(share.abs_diff(expected) < 150, "{shares:?}");
        }
    }

    #[test]
    fn players_agree_on_two_edges_and_then_fan_out() {
        let orders: Vec<_> = (0..1000).map(|salt| order(&[1; 110], 7, salt)).collect();
        let tried = |place| BTreeSet::from_iter(orders.iter().map(|it: &Vec<_>| it[place])).len();
        assert_eq!([0, 1, 2, 3, 4, 5].map(tried), [1, 1, 2, 4, 8, 16]);
        assert!(orders.iter().all(|order| BTreeSet::from_iter(order).len() == 110));
    }
}
