//! The order in which a region's edges are asked.
//!
//! It is weighted rendezvous hashing. For cold content every player computes the same first two edges,
//! so their caches add up. For hot content, and after those two, each player has an order of its own,
//! so a crowd spreads. Both follow from what the operator has signed. Nothing that an edge says moves
//! it up, and an edge that comes or goes moves only its own share.

use ridgeline_proof::{Hash, NameId};
use ridgeline_wire::STRIPE_RUNS;

use crate::limits::WIDE_STRIPES;

/// What edges are ranked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stripe {
    /// One stripe of one file.
    Cold(u64),
    /// Any content that so many want that each edge may as well have it.
    Hot,
}

impl Stripe {
    /// The stripe that holds this run of the file.
    pub fn of(name: &NameId, run: u32) -> Self {
        Self::Cold(mix(number(&name.0) ^ mix((run / STRIPE_RUNS).into())))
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
    fn score(&self, seed: u64) -> f64 {
        -fraction(self.seed ^ seed).ln() / self.size
    }
}

/// The edges in the order that `seed` draws.
pub(super) fn ranked(edges: impl Iterator<Item = (usize, Candidate)>, seed: u64) -> Vec<usize> {
    let mut ranked: Vec<_> = edges.map(|(edge, it)| (it.score(seed), edge)).collect();
    ranked.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
    ranked.into_iter().map(|(_, edge)| edge).collect()
}

/// The start of that order.
pub(super) fn first_two(
    edges: impl Iterator<Item = (usize, Candidate)>,
    seed: u64,
) -> [Option<usize>; 2] {
    let ranked = ranked(edges, seed);
    [0, 1].map(|place| ranked.get(place).copied())
}

/// A number above 0 and up to 1, which `seed` draws evenly.
pub(super) fn fraction(seed: u64) -> f64 {
    ((mix(seed) >> 11) + 1) as f64 / (1_u64 << 53) as f64
}

fn number(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}

/// SplitMix64. Players of different builds must agree on it, so it comes from no library.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(sizes: &[u32], stripe: u64) -> Vec<usize> {
        let edge = |(edge, &size)| (edge, Candidate::new(&format!("edge-{edge}"), size, 0));
        ranked(sizes.iter().enumerate().map(edge), mix(stripe))
    }

    #[test]
    fn shares_follow_sizes_and_a_new_edge_takes_only_its_own() {
        let mut shares = [0_u32; 4];
        for stripe in 0..8000 {
            let (before, after) = (order(&[1, 2, 4], stripe), order(&[1, 2, 4, 1], stripe));
            assert!(after[0] == before[0] || after[0] == 3);
            shares[after[0]] += 1;
        }
        for (share, expected) in shares.into_iter().zip([1000, 2000, 4000, 1000]) {
            assert!(share.abs_diff(expected) < 150, "{shares:?}");
        }
    }
}
