//! Finds the steps of a patch: stretches of the target that the source has, give or take a few bytes.
//!
//! It follows one alignment of the two for as long as no other is clearly better, as bsdiff does. Others are
//! found by hashes and not by sorting suffixes, which is many times quicker and misses only very short matches.

use ridgeline_release::patch::Step;

/// The bytes that are hashed.
const KEY_BYTES: usize = 8;

/// The source is indexed at one place in this many. At 4, patches of programs were up to 3% longer.
const STRIDE: usize = 2;

/// The most places with one hash that are compared.
const DEPTH: usize = 16;

/// Another alignment is taken if it matches this many bytes more.
const MARGIN_BYTES: usize = 8;

/// After each so many places with no match, the search takes longer strides, up to [`SKIP_MAX`].
const MISSES_PER_SKIP: usize = 128;
const SKIP_MAX: usize = 4;

/// Where in the source each key is.
struct Index<'a> {
    source: &'a [u8],
    /// By hash, the number of the last place with it. Numbers begin at 1.
    last: Vec<u32>,
    /// By number, that of the place before with the same hash.
    earlier: Vec<u32>,
    shift: u32,
}

impl<'a> Index<'a> {
    fn of(source: &'a [u8]) -> Self {
        let places = source.len() / STRIDE;
        let buckets = places.next_power_of_two().max(4) / 2;
        let (last, shift) = (vec![0; buckets], u64::BITS - buckets.ilog2());
        let mut index = Self { source, last, earlier: Vec::with_capacity(places + 2), shift };
        index.earlier.push(0);
        for key in source.windows(KEY_BYTES).step_by(STRIDE) {
            let (bucket, number) = (index.bucket(key), index.earlier.len() as u32);
            index.earlier.push(std::mem::replace(&mut index.last[bucket], number));
        }
        index
    }

    fn bucket(&self, key: &[u8]) -> usize {
        let key = u64::from_le_bytes(*key.first_chunk().expect("it is a whole key"));
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize
    }

    /// The place and length of the longest start of `wanted` that is found.
    fn longest(&self, wanted: &[u8]) -> (usize, usize) {
        let mut best = (0, 0);
        let mut number = self.last[self.bucket(wanted)];
        for _ in 0..DEPTH {
            let Some(place) = (number as usize).checked_sub(1).map(|it| it * STRIDE) else { break };
            let length = common_length(&self.source[place..], wanted);
            if length > best.1 {
                best = (place, length);
            }
            number = self.earlier[number as usize];
        }
        best
    }
}

/// Steps that lead from `source` to `target`.
pub(crate) fn steps(source: &[u8], target: &[u8]) -> Vec<Step> {
    let index = Index::of(source);
    let mut steps = Vec::new();
    // The alignment in use began at these places in the target and the source.
    let (mut start, mut from) = (0, 0);
    let (mut at, mut misses) = (0, 0_usize);
    while at + KEY_BYTES <= target.len() {
        let aligned = source.get(from + at - start..).unwrap_or_default();
        let run = common_length(aligned, &target[at..]);
        if run >= KEY_BYTES {
            at += run;
            misses = 0;
            continue;
        }
        let (place, length) = index.longest(&target[at..]);
        if length <= MARGIN_BYTES + count_equal(aligned, &target[at..at + length]) {
            misses += 1;
            // One more than a multiple, so that it meets the places that are indexed.
            at += 1 + STRIDE * (misses / MISSES_PER_SKIP).min(SKIP_MAX);
            continue;
        }
        let between = &target[start..at];
        let (take, lead) = divide(between, &source[from..], &source[..place]);
        let seek = (place - lead) as i32 - (from + take) as i32;
        steps.push(Step { take: take as u32, add: (between.len() - take - lead) as u32, seek });
        (start, from) = (at - lead, place - lead);
        at += length;
        misses = 0;
    }
    let (take, _) = divide(&target[start..], &source[from..], &[]);
    steps.push(Step { take: take as u32, add: (target.len() - start - take) as u32, seek: 0 });
    steps
}

/// How much of the start of `bytes` to take from the start of `before`, and how much of their end from the end of `after`.
fn divide(bytes: &[u8], before: &[u8], after: &[u8]) -> (usize, usize) {
    let take = worth_taking(bytes.iter().zip(before).map(|(a, b)| score(a == b)));
    let lead = worth_taking(bytes.iter().rev().zip(after.iter().rev()).map(|(a, b)| score(a == b)));
    let Some(overlap) = (take + lead).checked_sub(bytes.len()) else { return (take, lead) };
    let first = take - overlap;
    let rivals = before[first..].iter().zip(&after[after.len() - lead..]);
    let gains = bytes[first..take].iter().zip(rivals);
    let kept =
        worth_taking(gains.map(|(byte, (a, b))| i64::from(byte == a) - i64::from(byte == b)));
    (first + kept, lead - kept)
}

fn score(is_equal: bool) -> i64 {
    if is_equal { 1 } else { -1 }
}

/// How many of the first `scores` have the highest sum.
fn worth_taking(scores: impl Iterator<Item = i64>) -> usize {
    let (mut sum, mut best, mut count) = (0, 0, 0);
    for (number, score) in (1..).zip(scores) {
        sum += score;
        if sum > best {
            (best, count) = (sum, number);
        }
    }
    count
}

fn common_length(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

fn count_equal(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).filter(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::content;
    use ridgeline_release::patch::{apply, with_steps};

    use super::*;

    /// Stretches of `source`, some of them with bytes changed, between new ones. Also gives how many bytes are new.
    fn edited(source: &[u8], random: &mut fastrand::Rng) -> (Vec<u8>, usize) {
        let (mut target, mut new) = (content(random.u64(..), 100), 100);
        for _ in 0..random.usize(..20) {
            let start = random.usize(..=source.len());
            let mut stretch = source[start..source.len().min(start + 3000)].to_vec();
            stretch.iter_mut().step_by(random.usize(30..5000)).for_each(|byte| *byte ^= 1);
            let added = random.usize(..200);
            target.extend(stretch.into_iter().chain(content(random.u64(..), added)));
            new += added;
        }
        (target, new)
    }

    #[test]
    fn steps_make_the_target_and_add_little_more_than_what_is_new() {
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut source = content(seed, [0, 5, 40, 20_000, 20_000][seed as usize % 5]);
            if seed % 2 == 0 {
                // Few values make many false matches.
                source.iter_mut().for_each(|byte| *byte %= 3);
            }
            let (target, new) = edited(&source, &mut random);
            let steps = steps(&source, &target);
            let patch = with_steps(&source, &target, &steps).unwrap();
            assert!(apply(&source, &patch, target.len()) == Some(target), "seed {seed}");
            let added: usize = steps.iter().map(|step| step.add as usize).sum();
            assert!(added <= new + 20 * 40, "seed {seed}: {added} for {new}");
        }
    }

    #[test]
    fn long_runs_of_one_byte_take_few_steps() {
        let source = vec![0; 4 << 20];
        let mut target = source.clone();
        target.iter_mut().step_by(100_000).for_each(|byte| *byte = 1);
        assert!(steps(&source, &target).len() < 100);
    }
}
