//! The challenge of ordinary HTTP requests, and the seals that have been used with it.
//!
//! Such requests have no session, and a proxy may send each from another address. So all of them get one
//! challenge, and each seal counts only once. A seal is forgotten only together with the challenge.

use std::collections::HashSet;

use ridgeline_proof::{PublicKey, Signature, random_bytes};

/// The seals after which a new challenge is drawn. A launcher is refused after two such changes, and proves
/// its ticket again.
const SEALS_PER_CHALLENGE: usize = 100_000;

pub(crate) struct Seals {
    /// The present one, and the one before.
    challenges: [PublicKey; 2],
    /// The starts of the seals that were used while each was the present one.
    used: [HashSet<[u8; 16]>; 2],
}

impl Default for Seals {
    fn default() -> Self {
        Self {
            challenges: std::array::from_fn(|_| PublicKey(random_bytes())),
            used: Default::default(),
        }
    }
}

impl Seals {
    /// Those whose proofs count. The first is the one to give out.
    pub fn challenges(&self) -> [PublicKey; 2] {
        self.challenges
    }

    /// Says whether the seal was unused.
    pub fn spend(&mut self, seal: &Signature) -> bool {
        let start = *seal.0.first_chunk().expect("a signature has 64 bytes");
        if self.used[1].contains(&start) || !self.used[0].insert(start) {
            return false;
        }
        if self.used[0].len() >= SEALS_PER_CHALLENGE {
            self.challenges = [PublicKey(random_bytes()), self.challenges[0]];
            self.used = [HashSet::new(), std::mem::take(&mut self.used[0])];
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_is_remembered_for_as_long_as_its_challenge_counts() {
        let seal =
            |number: usize| Signature(std::array::from_fn(|at| (number >> (at % 4 * 8)) as u8));
        let mut seals = Seals::default();
        let first = seals.challenges()[0];
        let mut count = 0;
        while seals.challenges().contains(&first) {
            assert_eq!(seals.spend(&seal(0)), count == 0);
            count += 1;
            assert!(seals.spend(&seal(count)));
        }
        assert_eq!(count, 2 * SEALS_PER_CHALLENGE - 1);
    }
}
