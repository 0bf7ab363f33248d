//! Eras: which registry a state or a bulletin belongs to.
//!
//! A founding draws its era at random, and that is the registry's identity. A restore or a recovery
//! takes a higher number, which the operator signs in a [`Seating`](crate::Seating). So one founding
//! never replaces another, and only the root key replaces either.
//!
//! Versions up to 0.2 founded every registry with era 0. Versions up to 0.3 gave a restore the date
//! in milliseconds, unsigned.

use std::ops::Range;

use crate::lab;

/// The eras of foundings. Those of restores lie above.
pub const FOUNDINGS: Range<u64> = 1..1 << 40;

/// The eras from here on count only with the operator's signature. No earlier version reached it,
/// and it leaves room in a JSON number.
pub const SIGNED_START: u64 = 3 << 51;

/// The low part of a signed era is drawn at random.
pub const DRAWS: u64 = 1 << 24;

/// The era that follows `era`. The `draw` keeps two restores apart if the operator's folder has
/// lost count of them.
pub fn after(era: u64, draw: u64) -> u64 {
    (era.max(SIGNED_START) / DRAWS + 1) * DRAWS + draw % DRAWS
}

/// Whether the operator has put a registry of era `new` in the place of one of era `old`.
pub fn replaces(new: u64, old: u64) -> bool {
    new > old && new >= FOUNDINGS.end
}

/// Whether these are the eras of two foundings, of which neither may believe the other.
pub fn are_rivals(one: u64, other: u64) -> bool {
    one != other && one.max(other) < FOUNDINGS.end
}

/// Whether the lab has brought back the fault that this module prevents: any replica with an empty
/// disk founds a registry, and nothing tells it from the first.
pub fn is_planted_away() -> bool {
    lab::planted("found-again")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_restore_replaces_a_founding_whatever_is_drawn() {
        let foundings = [0, FOUNDINGS.start, FOUNDINGS.end - 1];
        for (one, other) in foundings.into_iter().flat_map(|one| foundings.map(|it| (one, it))) {
            assert!(!replaces(one, other) && are_rivals(one, other) == (one != other));
            for draw in [0, 1_800_000_000_000] {
                let restored = after(one, draw);
                assert!(replaces(restored, other) && !are_rivals(restored, other));
                assert!(replaces(after(restored, 0), restored) && !replaces(other, restored));
            }
        }
    }
}
