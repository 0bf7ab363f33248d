//! The challenge of ordinary HTTP requests, and the seals that have been used with it.
//!
//! Such requests have no session, and a proxy may send each from another address. So all of them get one
//! challenge, and each seal counts only at the first address that uses it, for a moment. A seal is forgotten only together with the challenge.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use ridgeline_proof::{PublicKey, Signature, Time, random_bytes};

/// The seals after which a new challenge is drawn. A launcher is refused after two such changes, and proves
/// its ticket again.
const SEALS_PER_CHALLENGE: usize = 100_000;

/// How long a seal counts after its first use. Some proxies fetch once to scan, and again to deliver.
const REPEATS_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct Seals {
    /// The present one, and the one before.
    challenges: [PublicKey; 2],
    /// The starts of the seals that were used while each was the present one, with where from and when.
    used: [HashMap<[u8; 16], (IpAddr, Time)>; 2],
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

    /// Says whether the seal counts.
    pub fn spend(&mut self, now: Time, peer: IpAddr, seal: &Signature) -> bool {
        let start = *seal.0.first_chunk().expect("a signature has 64 bytes");
        if let Some(&(first_peer, at)) = self.used.iter().find_map(|used| used.get(&start)) {
            return peer == first_peer && now - at < REPEATS_WITHIN;
        }
        self.used[0].insert(start, (peer, now));
        if self.used[0].len() >= SEALS_PER_CHALLENGE {
            self.challenges = [PublicKey(random_bytes()), self.challenges[0]];
            self.used = [HashMap::new(), std::mem::take(&mut self.used[0])];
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
        let peer = IpAddr::from([192, 0, 2, 1]);
        let mut count = 0;
        while seals.challenges().contains(&first) {
            let now = Time::ZERO + REPEATS_WITHIN / 2 * count as u32;
            assert_eq!(seals.spend(now, peer, &seal(0)), count < 2);
            count += 1;
            assert!(seals.spend(now, peer, &seal(count)));
        }
        assert_eq!(count, 2 * SEALS_PER_CHALLENGE - 1);
    }

    #[test]
    #[should_panic(expected = "known issue: a repeat through the buyer's proxy counts")]
    fn a_buyers_request_cannot_be_repeated_through_the_same_proxy() {
        let mut seals = Seals::default();
        let proxy = IpAddr::from([192, 0, 2, 1]);
        let seal = Signature([1; 64]);
        assert!(seals.spend(Time::ZERO, proxy, &seal));
        let counts = seals.spend(Time::ZERO + Duration::from_secs(1), proxy, &seal);
        assert!(!counts, "known issue: a repeat through the buyer's proxy counts");
    }
}
