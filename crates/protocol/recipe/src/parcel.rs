//! What follows a request to build a tree: a recipe, and the needed bytes that it does not make.

use std::borrow::Cow;

use ridgeline_proof::codec;
use ridgeline_release::limits::FRAME_LEVEL;
use ridgeline_release::{Filter, estimate_frame, filtered_frame, plain_of_frame};
use ridgeline_upload::Ranges;
use serde::{Deserialize, Serialize};

use crate::limits::RECIPE_BYTES_MAX;
use crate::{Pantry, Recipe};

/// zstd's default, which packs a few hundred megabytes a second.
const QUICK_LEVEL: i32 = 3;

/// Bytes are packed only if a sample of them shrinks by this much.
const SAVING_PERCENT_MIN: usize = 3;

/// How hard the sent bytes are packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Not at all.
    None,
    /// Faster than most lines carry them.
    Quick,
    /// As a release's frames are.
    Thorough,
}

impl Effort {
    /// This effort, or none if it would gain little on bytes of which this is a sample.
    pub fn unless_wasted_on(self, sample: &[u8]) -> Self {
        let shrinks = estimate_frame(sample) * 100 <= sample.len() * (100 - SAVING_PERCENT_MIN);
        if shrinks { self } else { Self::None }
    }
}

/// Bytes as they are, or as a frame if that is shorter.
#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    length: u32,
    #[serde(borrow, with = "serde_bytes")]
    stored: Cow<'a, [u8]>,
}

impl<'a> Packed<'a> {
    fn new(plain: &'a [u8], effort: Effort) -> Self {
        let frame = match effort {
            Effort::None => None,
            Effort::Quick => Some(filtered_frame(plain, Filter::None, QUICK_LEVEL)),
            Effort::Thorough => Some(filtered_frame(plain, Filter::best_for(plain), FRAME_LEVEL)),
        };
        let shorter = frame.filter(|frame| frame.len() < plain.len());
        Self { length: plain.len() as u32, stored: shorter.map_or(plain.into(), Cow::Owned) }
    }

    fn unpack(self, bytes_max: usize) -> Option<Cow<'a, [u8]>> {
        match self.length as usize {
            length if length > bytes_max => None,
            length if length == self.stored.len() => Some(self.stored),
            length => plain_of_frame(&self.stored, length).map(Cow::Owned),
        }
    }
}

/// A recipe, and the bytes that go with it.
pub struct Parcel<'a> {
    /// It is within the limits.
    recipe: Recipe,
    sent: Packed<'a>,
}

impl<'a> Parcel<'a> {
    /// `sent` are the needed bytes that `recipe` does not make, end to end.
    pub fn encode(recipe: &Recipe, sent: &[u8], effort: Effort) -> Vec<u8> {
        let recipe = codec::encode(recipe);
        codec::encode(&(Packed::new(&recipe, Effort::Quick), Packed::new(sent, effort)))
    }

    /// `None` if it is malformed, or its recipe is beyond the limits.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (recipe, sent): (Packed, Packed) = codec::decode(bytes).ok()?;
        let recipe: Recipe = codec::decode(&recipe.unpack(RECIPE_BYTES_MAX)?).ok()?;
        recipe.is_within_limits().then_some(Self { recipe, sent })
    }

    /// Its recipe.
    pub fn recipe(&self) -> &Recipe {
        &self.recipe
    }

    /// Fills the `needed` bytes of a tree's `payloads`, whose others are there already. The caller must
    /// still check the result. `None` if a step fails, or `goes_on` says no before one.
    pub fn fill(
        self,
        needed: &Ranges,
        payloads: &mut [u8],
        pantry: &mut impl Pantry,
        goes_on: impl Fn() -> bool,
    ) -> Option<()> {
        let sent = self.sent.unpack(payloads.len())?;
        let mut rest = &sent[..];
        for range in needed.without(&self.recipe.made()).iter() {
            let into = payloads.get_mut(range.start as usize..range.end as usize)?;
            into.copy_from_slice(rest.split_off(..into.len())?);
        }
        drop(sent);
        self.recipe.follow(payloads, pantry, goes_on)
    }
}

#[cfg(test)]
mod tests;
