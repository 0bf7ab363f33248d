//! A patch turns one buffer, its source, into another, its target.
//!
//! There are two methods. zstd with the source as its prefix suits text and moved data. bsdiff's
//! steps suit compiled code, where moved functions differ from their old selves in a few addresses.

use ridgeline_proof::codec;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::CParameter;

use crate::compress::{lzma, tuned_zstd, unlzma, unzstd, zstd};
use crate::limits::PATCH_LEVEL;

/// One of bsdiff's steps: take bytes from the source and correct some, then add new ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Bytes taken from the source.
    pub take: u32,
    /// New bytes after them.
    pub add: u32,
    /// How far the place in the source then moves.
    pub seek: i32,
}

#[derive(Serialize, Deserialize)]
enum Patch<'a> {
    Zstd(&'a [u8]),
    Steps {
        /// The [`Step`]s.
        steps: Stream<'a>,
        /// For each taken byte that differs: how many equal ones came before, and the difference.
        corrections: Stream<'a>,
        /// The new bytes.
        additions: Stream<'a>,
    },
}

#[derive(Serialize, Deserialize)]
struct Stream<'a> {
    length: u32,
    is_lzma: bool,
    packed: &'a [u8],
}

impl Stream<'_> {
    /// No honest stream is longer than the target, or bsdiff would not have been chosen.
    fn unpack(&self, target_length: usize) -> Option<Vec<u8>> {
        let length = Some(self.length as usize).filter(|length| *length <= target_length)?;
        if self.is_lzma { unlzma(self.packed, length) } else { unzstd(&[], self.packed, length) }
    }
}

/// A patch made by zstd at this level.
pub fn with_zstd(source: &[u8], target: &[u8], level: i32) -> Vec<u8> {
    codec::encode(&Patch::Zstd(&zstd(source, target, level)))
}

/// A patch by zstd's level 9, but with matches from four bytes on and half the search. That is a little quicker, and
/// textures and meshes come out 3% shorter. See journal/a-budget-for-the-diff.md.
pub fn quickly(source: &[u8], target: &[u8]) -> Vec<u8> {
    let tuning = [CParameter::MinMatch(4), CParameter::SearchLog(3)];
    codec::encode(&Patch::Zstd(&tuned_zstd(source, target, 9, &tuning)))
}

/// A patch made of `steps`, which must lead from `source` to `target`. `None` if they would take
/// more memory to apply than the format allows.
pub fn with_steps(source: &[u8], target: &[u8], steps: &[Step]) -> Option<Vec<u8>> {
    let (mut corrections, mut additions) = (Vec::new(), Vec::new());
    let (mut rest, mut from, mut equal) = (target, 0_usize, 0_u32);
    for step in steps {
        let taken = rest.split_off(..step.take as usize)?;
        for (new, old) in taken.iter().zip(source.get(from..)?) {
            if new == old {
                equal += 1;
            } else {
                let correction = (std::mem::take(&mut equal), new.wrapping_sub(*old));
                corrections = postcard::to_extend(&correction, corrections).ok()?;
            }
        }
        additions.extend_from_slice(rest.split_off(..step.add as usize)?);
        from = (from + taken.len()).checked_add_signed(step.seek as isize)?;
    }
    let steps = steps.iter().try_fold(Vec::new(), |bytes, step| postcard::to_extend(step, bytes));
    let plain = [steps.ok()?, corrections, additions];
    if plain.iter().any(|stream| stream.len() > target.len()) {
        return None;
    }
    let packed = plain.each_ref().map(|plain| match suits_lzma(plain.len(), target.len()) {
        true => (true, lzma(plain)),
        false => (false, zstd(&[], plain, PATCH_LEVEL)),
    });
    let [steps, corrections, additions] = std::array::from_fn(|at| Stream {
        length: plain[at].len() as u32,
        is_lzma: packed[at].0,
        packed: &packed[at].1,
    });
    Some(codec::encode(&Patch::Steps { steps, corrections, additions }))
}

/// LZMA makes a stream a tenth shorter, but unpacks too slowly for most of a target to go through it.
pub fn suits_lzma(stream_length: usize, target_length: usize) -> bool {
    stream_length <= target_length / 3
}

/// The target, if the patch makes exactly `length` bytes. Whatever the patch says, this allocates
/// at most four times `length`, and takes time in proportion.
pub fn apply(source: &[u8], patch: &[u8], length: usize) -> Option<Vec<u8>> {
    let (steps, corrections, additions) = match codec::decode(patch).ok()? {
        Patch::Zstd(frame) => return unzstd(source, frame, length),
        Patch::Steps { steps, corrections, additions } => (steps, corrections, additions),
    };
    let (steps, corrections) = (steps.unpack(length)?, corrections.unpack(length)?);
    let additions = additions.unpack(length)?;
    let (mut steps, mut additions, mut corrections) =
        (&steps[..], &additions[..], &corrections[..]);
    let (mut target, mut from) = (Vec::with_capacity(length), 0_usize);
    let mut pending: Option<(u32, u8)> = next(&mut corrections);
    while !steps.is_empty() {
        let Step { take, add, seek } = next(&mut steps)?;
        if u64::from(take) + u64::from(add) > (length - target.len()) as u64 {
            return None;
        }
        let start = target.len();
        target.extend_from_slice(source.get(from..)?.get(..take as usize)?);
        let mut taken = &mut target[start..];
        while let Some((equal, difference)) = pending {
            if equal as usize >= taken.len() {
                pending = Some((equal - taken.len() as u32, difference));
                break;
            }
            let byte = taken.split_off_mut(..=equal as usize)?.last_mut()?;
            *byte = byte.wrapping_add(difference);
            pending = next(&mut corrections);
        }
        target.extend_from_slice(additions.split_off(..add as usize)?);
        from = (from + take as usize).checked_add_signed(seek as isize)?;
    }
    (target.len() == length).then_some(target)
}

fn next<'a, T: Deserialize<'a>>(stream: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(stream).ok()?;
    *stream = rest;
    Some(value)
}
