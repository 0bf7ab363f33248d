//! Tells bytes that are compressed or encrypted already, which the slow ways to make a patch cannot shorten.

use crate::limits::NOISE_UNEVENNESS_MAX;

/// Whether all values of a byte are about equally common. Zeros are left out, since packs are padded with them.
pub(crate) fn is_noise(bytes: &[u8]) -> bool {
    let mut counts = [0_u64; 256];
    for byte in bytes {
        counts[usize::from(*byte)] += 1;
    }
    let counts = &counts[1..];
    let total: u64 = counts.iter().sum();
    let squares: u64 = counts.iter().map(|count| count * count).sum();
    // Pearson's chi-squared, times the total.
    let unevenness = squares * counts.len() as u64 - total * total;
    // Zeros that are scattered among other bytes are no padding, but a table of numbers.
    let zero_runs = bytes.windows(2).filter(|pair| pair[0] != 0 && pair[1] == 0).count();
    unevenness <= NOISE_UNEVENNESS_MAX * total && zero_runs <= bytes.len() / 64
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::content;

    use super::*;

    #[test]
    fn padded_noise_is_noise_but_text_and_tables_are_not() {
        assert!((0..100).all(|seed| is_noise(&content(seed, 2048 + 300 * seed as usize))));
        assert!(is_noise(&[content(1, 5000), vec![0; 3000]].concat()));
        let text: String = (0..300).map(|n| format!("line {n}\n")).collect();
        assert!(!is_noise(&[content(1, 7000), text.into()].concat()));
        let table = content(1, 4000)
            .chunks(4)
            .flat_map(|number| [number, &[0; 4]].concat())
            .collect::<Vec<_>>();
        assert!(!is_noise(&table));
    }
}
