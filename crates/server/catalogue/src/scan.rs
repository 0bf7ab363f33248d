//! Finding the gaps of a whole catalogue, a page at a time and while it grows.

use std::io;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::compaction::Gap;

use crate::Catalogue;
use crate::limits::GAP_ENTRIES_MIN;

/// What a relay loses with an entry.
enum Worth {
    /// It is a name's latest binding or hold.
    Needed,
    /// Nothing, and keeping it would do no harm.
    Idle,
    /// It is a binding that is overtaken. It must go, since what overtook it may.
    Stale,
}

/// A search for gaps that is under way.
pub struct Scan {
    /// Gaps of an earlier scan, last first. What was dead stays dead, so they are not read.
    earlier: Vec<Gap>,
    next: u64,
    /// The entries from here on all stay. They may overtake ones that were already found needed.
    end: u64,
    gaps: Vec<Gap>,
    /// Where the unneeded entries before `next` begin, and whether any of them must go.
    open: Option<(u64, bool)>,
}

impl Scan {
    /// Begins a scan of `catalogue`, which has no gaps itself.
    pub fn new(catalogue: &Catalogue, earlier: &[Gap]) -> Self {
        let earlier = earlier.iter().rev().cloned().collect();
        // Unlike `size`, the head counts only entries that are in the index.
        let end = catalogue.head().size.saturating_sub(1);
        Self { earlier, next: 0, end, gaps: Vec::new(), open: None }
    }

    /// Reads a page. At the end, gives the gaps and the size from which they hold.
    pub fn step(&mut self, catalogue: &Catalogue) -> io::Result<Option<(u64, Vec<Gap>)>> {
        if let Some(gap) = self.earlier.pop_if(|gap| gap.start == self.next) {
            self.note(Worth::Stale, gap.end);
        }
        let until = self.earlier.last().map_or(self.end, |gap| gap.start);
        if self.next >= self.end {
            self.note(Worth::Needed, self.next);
            return Ok(Some((catalogue.head().size, std::mem::take(&mut self.gaps))));
        }
        for entry in catalogue.entries(self.next..until)? {
            let is_latest = entry.name().is_some_and(|it| catalogue.is_latest(&it.id(), self.next));
            let worth = match entry {
                Entry::Bind(_) | Entry::Hold { .. } if is_latest => Worth::Needed,
                Entry::Bind(_) => Worth::Stale,
                _ => Worth::Idle,
            };
            self.note(worth, self.next + 1);
        }
        Ok(None)
    }

    /// Takes the entries from `next` to `end`.
    fn note(&mut self, worth: Worth, end: u64) {
        match worth {
            Worth::Needed => {
                if let Some((start, must_go)) = self.open.take()
                    && (must_go || self.next - start >= GAP_ENTRIES_MIN)
                {
                    self.gaps.push(start..self.next);
                }
            }
            Worth::Idle => _ = self.open.get_or_insert((self.next, false)),
            Worth::Stale => self.open.get_or_insert((self.next, true)).1 = true,
        }
        self.next = end;
    }
}
