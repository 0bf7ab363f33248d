//! Pieces of runs that wait to be written, by their content.
//!
//! Memory shares only whole runs between names. So until a piece is on disk, another name for the same
//! bytes reads it from here.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use foldhash::fast::RandomState;

use super::Unwritten;
use crate::Run;

type Piece = (Arc<Run>, Range<u32>);

#[derive(Default)]
pub(super) struct Pieces(HashMap<u64, Vec<Piece>, RandomState>);

impl Pieces {
    pub fn add(&mut self, Unwritten { run, tags, indexes }: &Unwritten) {
        if !indexes.is_empty() && *indexes != run.file().run_indexes(run.number()) {
            self.0.entry(tags.1).or_default().push((run.clone(), indexes.clone()));
        }
    }

    pub fn remove(&mut self, Unwritten { run, tags, indexes }: &Unwritten) {
        let Some(pieces) = self.0.get_mut(&tags.1) else { return };
        pieces.retain(|(other, held)| !Arc::ptr_eq(other, run) || held != indexes);
        if pieces.is_empty() {
            self.0.remove(&tags.1);
        }
    }

    /// The piece with the first of `indexes`, and those of them that it has.
    pub fn find(&self, content: u64, indexes: &Range<u32>) -> Option<Piece> {
        let mut pieces = self.0.get(&content)?.iter();
        let (run, held) = pieces.find(|(_, held)| held.contains(&indexes.start))?;
        Some((run.clone(), indexes.start..indexes.end.min(held.end)))
    }
}
