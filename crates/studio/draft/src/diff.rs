//! Makes the shortest patch from a source to a target that it can find in reasonable time.

use std::io::Read;

use bzip2::read::BzDecoder;
use qbsdiff::{Bsdiff, ParallelScheme};
use ridgeline_release::estimate_frame;
use ridgeline_release::limits::PATCH_LEVEL;
use ridgeline_release::patch::{Step, suits_lzma, with_steps, with_zstd};

use crate::blocks::saves;
use crate::disclosure::BaseUse;
use crate::limits::{
    BSDIFF_CLEAR_WIN_PERCENT, BSDIFF_LZMA_CLEAR_WIN_PERCENT, CLEARLY_RESEMBLING_PERCENT,
    COMPRESSIBLE_PERCENT_MAX, RESEMBLING_PERCENT_MAX, TAKE_BYTES_MIN, TRIAL_LEVEL,
};

/// The patch, and whether it uses the source. `None` if no patch is worth having beside chunks
/// that `cost` this much.
pub(crate) fn best(
    source: &[u8],
    target: &[u8],
    cost: u64,
    base_use: BaseUse,
) -> Option<(Vec<u8>, bool)> {
    let trial = with_zstd(source, target, TRIAL_LEVEL);
    if !saves(trial.len() as u64, cost) {
        return None;
    }
    let is_under = |bytes: usize, percent, of: usize| bytes * 100 < of * percent;
    // A trial that is far under a quick estimate without the source needs no closer comparison.
    let estimate = estimate_frame(target);
    let alone = (!is_under(trial.len(), CLEARLY_RESEMBLING_PERCENT, estimate))
        .then(|| with_zstd(&[], target, TRIAL_LEVEL));
    let alone_bytes = alone.as_ref().map_or(estimate, Vec::len);
    let compresses = is_under(alone_bytes, COMPRESSIBLE_PERCENT_MAX, target.len());
    let (source, trial) = match alone {
        Some(alone) if !is_under(trial.len(), RESEMBLING_PERCENT_MAX, alone_bytes) => {
            (&[][..], alone)
        }
        _ => (source, trial),
    };
    let resembles = !source.is_empty();

    let steps = if resembles && base_use == BaseUse::Any { bsdiff(source, target) } else { None };
    let stepped = steps.as_ref().and_then(|steps| with_steps(source, target, steps));
    let added: usize = steps.iter().flatten().map(|step| step.add as usize).sum();
    let clear_win = match suits_lzma(added, target.len()) {
        true => BSDIFF_LZMA_CLEAR_WIN_PERCENT,
        false => BSDIFF_CLEAR_WIN_PERCENT,
    };
    let is_clear = |patch: &Vec<u8>| is_under(patch.len(), clear_win, trial.len());
    let thorough = (compresses && !stepped.as_ref().is_some_and(is_clear))
        .then(|| with_zstd(source, target, PATCH_LEVEL));
    Some(([Some(trial), stepped, thorough].into_iter().flatten().min_by_key(Vec::len)?, resembles))
}

/// A patch for noise, which can only copy what has moved. `None` if that saves too little.
pub(crate) fn of_noise(source: &[u8], target: &[u8]) -> Option<Vec<u8>> {
    Some(with_zstd(source, target, TRIAL_LEVEL))
        .filter(|patch| saves(patch.len() as u64, target.len() as u64))
}

/// The library writes only bsdiff's own file format, so the steps are read back from that: a header
/// of 32 bytes with the first section's length at 8, then that section in bzip2, three numbers a step.
fn bsdiff(source: &[u8], target: &[u8]) -> Option<Vec<Step>> {
    let (mut file, mut numbers) = (Vec::new(), Vec::new());
    let differ = Bsdiff::new(source, target).parallel_scheme(ParallelScheme::Never);
    differ.compression_level(1).compare(&mut file).ok()?;
    let number = |bytes: &[u8; 8]| {
        let sign_and_size = i64::from_le_bytes(*bytes);
        if sign_and_size < 0 { -(sign_and_size & i64::MAX) } else { sign_and_size }
    };
    let length = number(file.get(8..)?.first_chunk()?) as usize;
    BzDecoder::new(file.get(32..32 + length)?).read_to_end(&mut numbers).ok()?;
    let steps = numbers.as_chunks().0.as_chunks().0.iter().map(|step: &[_; 3]| {
        let [take, add, seek] = step.each_ref().map(number);
        Step { take: take as u32, add: add as u32, seek: seek as i32 }
    });
    without_poor(source, target, steps)
}

/// Turns each take that is too short to pay for its step and its corrections into new bytes.
fn without_poor(
    source: &[u8],
    mut target: &[u8],
    steps: impl Iterator<Item = Step>,
) -> Option<Vec<Step>> {
    let (mut kept, mut from) = (Vec::<Step>::new(), 0_usize);
    for step in steps {
        let taken = &target.split_off(..(step.take + step.add) as usize)?[..step.take as usize];
        let differing = taken.iter().zip(source.get(from..)?).filter(|(a, b)| a != b).count();
        from = (from + taken.len()).checked_add_signed(step.seek as isize)?;
        match kept.last_mut() {
            Some(last) if taken.len() < TAKE_BYTES_MIN + 2 * differing => {
                last.add += step.take + step.add;
                last.seek += step.take as i32 + step.seek;
            }
            _ => kept.push(step),
        }
    }
    Some(kept)
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::content;
    use ridgeline_release::patch::apply;

    use super::*;

    fn round_trip(source: &[u8], target: &[u8]) -> Option<usize> {
        let (patch, uses_source) = best(source, target, target.len() as u64, BaseUse::Any)?;
        let source = if uses_source { source } else { &[] };
        assert!(apply(source, &patch, target.len()).unwrap() == target);
        Some(patch.len())
    }

    #[test]
    fn shifted_addresses_cost_far_less_than_with_zstd() {
        let old = content(1, 1 << 20);
        let mut new = [&old[..5000], b"a new function", &old[5000..]].concat();
        new.iter_mut().step_by(37).for_each(|byte| *byte = byte.wrapping_add(14));
        let by_zstd = with_zstd(&old, &new, PATCH_LEVEL).len();
        assert!(round_trip(&old, &new).unwrap() < by_zstd / 20);
    }

    #[test]
    fn unrelated_noise_gets_no_patch_and_unrelated_text_is_compressed() {
        assert_eq!(round_trip(&content(1, 100_000), &content(2, 100_000)), None);
        let text: String = (0..20_000).map(|n| format!("line {n}\n")).collect();
        assert!(round_trip(&content(1, 100_000), text.as_bytes()).unwrap() < text.len() / 10);
    }

    /// Two bases that differ only in a token must give the same patch, or it tells of the token.
    #[test]
    fn a_patch_for_readers_with_another_secret_tells_nothing_of_the_bytes_that_were_replaced() {
        const TOKEN: std::ops::Range<usize> = 50_000..50_016;
        let mut new = content(1, 100_000);
        new[TOKEN].fill(0);
        let old_with = |token: u8| {
            let mut old = new.clone();
            // A build moves its addresses.
            old.iter_mut().step_by(97).for_each(|byte| *byte = byte.wrapping_add(16));
            old[TOKEN].fill(token);
            old
        };
        let patch = |token, base_use| {
            let (patch, _) = best(&old_with(token), &new, new.len() as u64, base_use).unwrap();
            assert!(apply(&old_with(token), &patch, new.len()).unwrap() == new);
            patch
        };
        assert!(patch(b'a', BaseUse::Any) != patch(b'b', BaseUse::Any));
        assert!(patch(b'a', BaseUse::CopyOnly) == patch(b'b', BaseUse::CopyOnly));
    }
}
