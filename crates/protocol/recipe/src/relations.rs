//! Which bytes of a publish follow from which others. These are never sent: recipes are made from them.

use ridgeline_proof::Name;

use crate::Operation;

/// When a file is best stored. A recipe reads only trees that come before its own, so none waits for itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// It is the shortest form of some content, so it is sent, and others are made from it.
    First,
    /// A plain file.
    #[default]
    Second,
    /// It is made from plain files.
    Last,
}

/// Some bytes of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// Its place in [`Relations::files`].
    pub file: u32,
    /// Where they begin.
    pub offset: u64,
    /// How many they are.
    pub bytes: u32,
}

impl Stretch {
    /// Whether `next` begins where this ends.
    pub fn precedes(&self, next: &Self) -> bool {
        self.file == next.file && self.offset + u64::from(self.bytes) == next.offset
    }
}

/// Says that some stretches are parts of what `operations` make of others.
#[derive(Clone, Debug, Default)]
pub struct Relation {
    /// End to end.
    pub inputs: Vec<Stretch>,
    /// With none, the outputs are copies.
    pub operations: Vec<Operation>,
    /// Each with its place in the result.
    pub outputs: Vec<(u32, Stretch)>,
}

impl Relation {
    /// One with no stretches yet.
    pub fn new(operations: Vec<Operation>) -> Self {
        Self { operations, ..Self::default() }
    }

    /// Adds the next input.
    pub fn read(&mut self, input: Stretch) {
        match self.inputs.last_mut() {
            Some(last) if last.precedes(&input) => last.bytes += input.bytes,
            _ => self.inputs.push(input),
        }
    }

    /// Says that `output` is in the result from this place on.
    pub fn give(&mut self, from: u32, output: Stretch) {
        match self.outputs.last_mut() {
            Some((start, last)) if *start + last.bytes == from && last.precedes(&output) => {
                last.bytes += output.bytes;
            }
            _ => self.outputs.push((from, output)),
        }
    }
}

/// What is known of the files of one publish. A false relation costs only time.
#[derive(Clone, Debug, Default)]
pub struct Relations {
    /// Names of the publish, and published ones.
    pub files: Vec<(Name, Turn)>,
    /// Of two that give the same bytes, the earlier is preferred.
    pub list: Vec<Relation>,
}
