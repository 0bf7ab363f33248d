//! Which of a session's numbers have been seen, so that each ask is taken once however often it is sent.

use ridgeline_wire::datagram::NUMBERS_REMEMBERED;

const WORDS: usize = NUMBERS_REMEMBERED as usize / 64;

/// A sliding window of bits, as IPsec keeps against replays. Numbers may wrap around.
#[derive(Default)]
pub(super) struct SeenNumbers {
    highest: Option<u32>,
    bits: [u64; WORDS],
}

impl SeenNumbers {
    /// Says whether `number` is new.
    pub fn insert(&mut self, number: u32) -> bool {
        let highest = *self.highest.get_or_insert(number);
        let ahead = number.wrapping_sub(highest) as i32;
        if ahead > 0 {
            for back in 0..(ahead as u32).min(NUMBERS_REMEMBERED) {
                let (word, bit) = place(number.wrapping_sub(back));
                self.bits[word] &= !bit;
            }
            self.highest = Some(number);
        } else if ahead.unsigned_abs() >= NUMBERS_REMEMBERED {
            return false;
        }
        let (word, bit) = place(number);
        let is_new = self.bits[word] & bit == 0;
        self.bits[word] |= bit;
        is_new
    }
}

fn place(number: u32) -> (usize, u64) {
    (number as usize / 64 % WORDS, 1 << (number % 64))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn each_number_is_taken_once_and_none_within_the_window_is_lost() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut seen = SeenNumbers::default();
        let mut model = HashSet::new();
        let mut highest = u64::from(u32::MAX) - 100_000;
        assert!(seen.insert(highest as u32) && model.insert(highest));
        for _ in 0..100_000 {
            let reach = if random.u8(..) == 0 { 3000 } else { 20 };
            let number = highest + random.u64(..reach) - random.u64(..1100) * random.u64(..2);
            let is_new = number + u64::from(NUMBERS_REMEMBERED) > highest && model.insert(number);
            assert_eq!(seen.insert(number as u32), is_new, "{number} after {highest}");
            highest = highest.max(number);
        }
        assert!(highest > u32::MAX.into());
    }
}
