//! Decides which quick patches are made again by a slow method.
//!
//! It goes by sizes and never by time, since a rerun must make the same delta.

use crate::limits::{ALLOWANCE, FORGONE_PERCENT_MAX};

/// One slow method for one patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Offer<T> {
    pub subject: T,
    /// The bytes that it is expected to save.
    pub gain: u64,
    /// In the unit of [`ALLOWANCE`].
    pub cost: u64,
}

/// The offers to take for a delta whose quick patches have so many `bytes`. They are those that save most for their
/// cost, until the [`ALLOWANCE`] is spent and the rest would together save little.
pub(crate) fn choose<T>(mut offers: Vec<Offer<T>>, bytes: u64) -> Vec<Offer<T>> {
    let mut forgone: u64 = offers.iter().map(|offer| offer.gain).sum();
    let allowed = bytes.saturating_sub(forgone) * FORGONE_PERCENT_MAX / 100;
    let product = |a: &Offer<T>, b: &Offer<T>| u128::from(a.gain) * u128::from(b.cost.max(1));
    offers.sort_by(|a, b| product(b, a).cmp(&product(a, b)));
    let mut spent = 0;
    offers.retain(|offer| {
        let is_needed = forgone > allowed;
        forgone -= offer.gain;
        spent += offer.cost;
        is_needed || spent <= ALLOWANCE
    });
    offers
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each offer is a gain, and a cost in tenths of the allowance.
    fn chosen(bytes: u64, offers: &[(u64, u64)]) -> Vec<usize> {
        let offer =
            |(subject, &(gain, tenths))| Offer { subject, gain, cost: ALLOWANCE / 10 * tenths };
        let offers = choose(offers.iter().enumerate().map(offer).collect(), bytes);
        offers.iter().map(|offer| offer.subject).collect()
    }

    #[test]
    fn the_best_rates_are_taken_until_little_is_forgone() {
        assert_eq!(chosen(10_000, &[(100, 9), (100, 1)]), [1, 0]);
        assert_eq!(chosen(10_000, &[(100, 9), (100, 2)]), [1]);
        assert_eq!(chosen(10_000, &[(100, 11), (100, 90)]), [0; 0]);
        assert_eq!(chosen(10_000, &[(400, 90), (3000, 50), (100, 1), (100, 99)]), [2, 1, 0]);
        assert_eq!(chosen(10_000, &[(0, 11), (9990, 1000)]), [1]);
    }
}
