//! The methods that make a patch from a source to a target: a quick one, and two slow ones.

use ridgeline_release::estimate_frame;
use ridgeline_release::limits::PATCH_LEVEL;
use ridgeline_release::patch::{Step, quickly, with_steps, with_zstd};

use crate::blocks::saves;
use crate::disclosure::BaseUse;
use crate::limits::{
    CLEARLY_RESEMBLING_PERCENT, COMPRESSIBLE_PERCENT_MAX, DEEP_COST, NOISE_LEVEL, PACKING_COST,
    RESEMBLING_PERCENT_MAX, STEPS_CLEAR_WIN_PERCENT, TAKE_BYTES_MIN,
};
use crate::matching;

/// A slow method.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    /// Takes the source's bytes with corrections, which suits programs.
    Steps,
    /// zstd's slow level, which suits text and new bytes.
    Deep,
}

impl Method {
    pub fn patch(self, source: &[u8], target: &[u8]) -> Option<Vec<u8>> {
        match self {
            Self::Steps => {
                let steps = without_poor(source, target, matching::steps(source, target))?;
                with_steps(source, target, &steps)
            }
            Self::Deep => Some(with_zstd(source, target, PATCH_LEVEL)),
        }
    }

    /// About how long it takes, given the lengths of the source, the target and the quick patch.
    pub fn cost(self, [source, target, quick]: [u64; 3]) -> u64 {
        match self {
            Self::Steps => source + target + PACKING_COST * quick,
            Self::Deep => DEEP_COST * (source + target),
        }
    }
}

/// How much time a delta is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Care {
    /// It is short, so everything is tried.
    Thorough,
    /// Samples decide whether a source is used, and the [budget](crate::budget) which slow methods are.
    Thrifty,
}

/// A quick patch, and what making it has shown.
pub(crate) struct Quick {
    pub patch: Vec<u8>,
    pub uses_source: bool,
    /// The slow methods that may do better.
    pub methods: Vec<Method>,
}

/// `None` if no patch is worth having beside chunks that `cost` this much.
pub(crate) fn quick(
    source: &[u8],
    target: &[u8],
    cost: u64,
    base_use: BaseUse,
    care: Care,
) -> Option<Quick> {
    let trial = quickly(source, target);
    if !saves(trial.len() as u64, cost) {
        return None;
    }
    let estimate = if source.is_empty() { trial.len() } else { estimate_frame(target) };
    // A trial that is far under a quick estimate without the source needs no closer comparison.
    let is_unclear =
        !source.is_empty() && !is_under(trial.len(), CLEARLY_RESEMBLING_PERCENT, estimate);
    let alone = (is_unclear && care == Care::Thorough).then(|| quickly(&[], target));
    let alone_bytes = alone.as_ref().map_or(estimate, Vec::len);
    let (patch, uses_source) = match alone {
        Some(alone) if !is_under(trial.len(), RESEMBLING_PERCENT_MAX, alone_bytes) => {
            (alone, false)
        }
        _ => (trial, !source.is_empty()),
    };
    let mut methods = Vec::new();
    if uses_source && base_use == BaseUse::Any {
        methods.push(Method::Steps);
    }
    if is_under(alone_bytes, COMPRESSIBLE_PERCENT_MAX, target.len()) {
        methods.push(Method::Deep);
    }
    Some(Quick { patch, uses_source, methods })
}

/// The patches of `methods`, in turn, until one is clearly shorter than the `quick` one's length.
pub(crate) fn slow(
    source: &[u8],
    target: &[u8],
    methods: &[Method],
    quick: usize,
) -> Vec<(Method, Vec<u8>)> {
    let mut patches = Vec::new();
    for &method in methods {
        let Some(patch) = method.patch(source, target) else { continue };
        let is_clear = is_under(patch.len(), STEPS_CLEAR_WIN_PERCENT, quick);
        patches.push((method, patch));
        if is_clear {
            break;
        }
    }
    patches
}

fn is_under(bytes: usize, percent: usize, of: usize) -> bool {
    bytes * 100 < of * percent
}

/// A patch for noise, which can only copy what has moved. `None` if that saves too little.
pub(crate) fn of_noise(source: &[u8], target: &[u8]) -> Option<Vec<u8>> {
    Some(with_zstd(source, target, NOISE_LEVEL))
        .filter(|patch| saves(patch.len() as u64, target.len() as u64))
}

/// Turns each take that is too short to pay for its step and its corrections into new bytes.
fn without_poor(source: &[u8], mut target: &[u8], steps: Vec<Step>) -> Option<Vec<Step>> {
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

    fn best(source: &[u8], target: &[u8], cost: u64, base_use: BaseUse) -> Option<(Vec<u8>, bool)> {
        let Quick { patch, uses_source, methods } =
            quick(source, target, cost, base_use, Care::Thorough)?;
        let source = if uses_source { source } else { &[] };
        let others = slow(source, target, &methods, patch.len()).into_iter().map(|(_, it)| it);
        Some((others.chain([patch]).min_by_key(Vec::len)?, uses_source))
    }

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
