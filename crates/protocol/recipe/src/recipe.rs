//! A recipe's steps, and following them.

use std::ops::Range;

use ridgeline_proof::Hash;
use ridgeline_upload::Ranges;
use serde::{Deserialize, Serialize};

use crate::Operation;
use crate::limits::{INPUT_BYTES_MAX, OPERATIONS_MAX, READ_WORK, STEP_WORK, TREES_MAX, WORK_MAX};

/// How to make some of one tree's payloads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// The stored trees that it reads.
    pub trees: Vec<Hash>,
    /// In order.
    pub steps: Vec<Step>,
}

/// Joins its inputs, passes them through its operations, and puts parts of the result in the tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// End to end.
    pub inputs: Vec<Input>,
    /// With none, the step copies.
    pub operations: Vec<Operation>,
    /// Where the result goes.
    pub outputs: Vec<Output>,
}

/// Bytes that a step reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// Of the tree that is being made: bytes that were sent, are borrowed, or that an earlier step made.
    Own {
        /// Where among its payloads.
        offset: u32,
        /// How many.
        bytes: u32,
    },
    /// Of a stored tree. A binding tells where a file's leaves are, but not how long those before them are.
    Stored {
        /// Its place in [`Recipe::trees`].
        tree: u16,
        /// The leaf that has the first byte.
        leaf: u16,
        /// Where in that leaf's payload.
        offset: u16,
        /// How many.
        bytes: u32,
    },
}

impl Input {
    fn bytes(&self) -> usize {
        let (Self::Own { bytes, .. } | Self::Stored { bytes, .. }) = self;
        *bytes as usize
    }
}

/// A part of a step's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// Where it is in the result.
    pub from: u32,
    /// Where it goes among the tree's payloads.
    pub to: u32,
    /// Its length.
    pub bytes: u32,
}

impl Output {
    /// The payload bytes that it fills.
    pub fn range(&self) -> Range<u32> {
        self.to..self.to.saturating_add(self.bytes)
    }
}

/// The stored trees that a recipe may read.
pub trait Pantry {
    /// Fills `into` from `offset` of a leaf's payload on. `None` unless all those bytes are there, and
    /// are the sender's to read.
    fn read(&mut self, root: &Hash, leaf: u16, offset: u16, into: &mut [u8]) -> Option<()>;
}

impl Step {
    /// Its work. `None` if it is beyond the limits.
    pub fn work(&self) -> Option<u64> {
        let mut bytes: usize = self.inputs.iter().map(Input::bytes).sum();
        if bytes > INPUT_BYTES_MAX || self.operations.len() > OPERATIONS_MAX {
            return None;
        }
        let copied: u64 = self.outputs.iter().map(|output| u64::from(output.bytes)).sum();
        let mut work = STEP_WORK + READ_WORK * self.inputs.len() as u64 + bytes as u64 + copied;
        for operation in &self.operations {
            let (more, made) = operation.weigh(bytes)?;
            work += more;
            bytes = made;
        }
        Some(work)
    }

    /// Whether its result depends on the compressor's version.
    pub fn packs(&self) -> bool {
        self.operations.iter().any(Operation::packs)
    }

    fn follow(&self, trees: &[Hash], payloads: &mut [u8], pantry: &mut impl Pantry) -> Option<()> {
        let mut result = vec![0; self.inputs.iter().map(Input::bytes).sum()];
        let mut rest = &mut result[..];
        for input in &self.inputs {
            let into = rest.split_off_mut(..input.bytes())?;
            match *input {
                Input::Own { offset, .. } => {
                    into.copy_from_slice(payloads.get(offset as usize..)?.get(..into.len())?);
                }
                Input::Stored { tree, leaf, offset, .. } => {
                    pantry.read(trees.get(usize::from(tree))?, leaf, offset, into)?;
                }
            }
        }
        for operation in &self.operations {
            result = operation.apply(&result)?;
        }
        for &Output { from, to, bytes } in &self.outputs {
            let part = result.get(from as usize..)?.get(..bytes as usize)?;
            payloads.get_mut(to as usize..)?.get_mut(..part.len())?.copy_from_slice(part);
        }
        Some(())
    }
}

impl Recipe {
    /// The payload bytes that its steps fill.
    pub fn made(&self) -> Ranges {
        let outputs = self.steps.iter().flat_map(|step| &step.outputs);
        let mut made = Vec::from_iter(outputs.map(Output::range));
        made.sort_unstable_by_key(|range| range.start);
        made.into_iter().collect()
    }

    /// Whether any of its results depends on the compressor's version.
    pub fn packs(&self) -> bool {
        self.steps.iter().any(Step::packs)
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        let work: Option<u64> = self.steps.iter().map(Step::work).sum();
        self.trees.len() <= TREES_MAX && work.is_some_and(|work| work <= WORK_MAX)
    }

    /// The caller has checked that it is within the limits.
    pub(crate) fn follow(
        &self,
        payloads: &mut [u8],
        pantry: &mut impl Pantry,
        goes_on: impl Fn() -> bool,
    ) -> Option<()> {
        for step in &self.steps {
            goes_on().then_some(())?;
            step.follow(&self.trees, payloads, pantry)?;
        }
        Some(())
    }
}
