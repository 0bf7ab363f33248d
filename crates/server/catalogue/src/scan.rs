//! Finding the gaps of a whole catalogue, a page at a time and while it grows.
//!
//! The gaps depend only on the size at which the scan began. So whichever replicas made two
//! compactions, the later has all gaps of the earlier, and a relay that has dropped the earlier one's
//! entries can still fill a child that asks by the later.

use std::collections::HashSet;
use std::io;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::catalogue::compaction::Gap;
use ridgeline_proof::{Name, NameId};

use crate::Catalogue;
use crate::limits::{GAP_ENTRIES_MIN, SCAN_STEP_ENTRIES_MIN};

/// Where a name's entries that still count are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fate {
    /// Its last entry.
    pub latest: u64,
    /// Its last binding, if it is held. Origins keep that one's trees.
    pub held_binding: Option<u64>,
}

/// What a follower loses with an entry.
enum Worth {
    /// It is a live or held name's latest binding, or its hold. Or it frees a name, or is a freed name's latest.
    Needed,
    /// Nothing, and keeping it would do no harm.
    Idle,
    /// It is overtaken. It must go, since what overtook it may, and it would then pass for the latest.
    Stale,
}

/// A search for gaps that is under way.
pub struct Scan {
    /// Gaps of an earlier scan, last first. What was dead stays dead, so they are not read.
    earlier: Vec<Gap>,
    next: u64,
    /// The entries that count. The last of them stays, since an entry must follow each gap.
    size: u64,
    gaps: Vec<Gap>,
    /// Where the unneeded entries before `next` begin, and whether any of them must go.
    open: Option<(u64, bool)>,
    frees_kept_from: Option<u64>,
    /// The names whose freeing it has kept. No earlier gap hides one.
    freed: HashSet<NameId>,
}

impl Scan {
    /// Begins a scan of `catalogue`, which has no gaps itself.
    pub fn new(catalogue: &Catalogue, earlier: &[Gap]) -> Self {
        Self::up_to(catalogue.size(), earlier)
    }

    /// The same for a catalogue as it was at `size`. The `earlier` scan must not be of a greater one.
    pub fn up_to(size: u64, earlier: &[Gap]) -> Self {
        let earlier = earlier.iter().rev().cloned().collect();
        Self {
            earlier,
            next: 0,
            size,
            gaps: Vec::new(),
            open: None,
            frees_kept_from: None,
            freed: HashSet::new(),
        }
    }

    /// Keeps each [`Entry::Free`] from this position on, since nothing else shows that a name has had
    /// other content. Every scan that reaches the position must be given it.
    pub fn keeping_frees_from(self, position: Option<u64>) -> Self {
        Self { frees_kept_from: position, ..self }
    }

    /// Reads a page. At the end, gives the gaps and the size from which they hold.
    ///
    /// `fate` gives that of a name, as it was when the catalogue had a given size.
    pub fn step(
        &mut self,
        catalogue: &Catalogue,
        fate: impl Fn(&Name, u64) -> io::Result<Fate>,
    ) -> io::Result<Option<(u64, Vec<Gap>)>> {
        // Between two earlier gaps there may be a single entry.
        let began_at = self.next;
        loop {
            let found = self.read_stretch(catalogue, &fate)?;
            if found.is_some() || self.next - began_at >= SCAN_STEP_ENTRIES_MIN {
                return Ok(found);
            }
        }
    }

    /// Reads up to the next of the earlier gaps, or else a page.
    fn read_stretch(
        &mut self,
        catalogue: &Catalogue,
        fate: impl Fn(&Name, u64) -> io::Result<Fate>,
    ) -> io::Result<Option<(u64, Vec<Gap>)>> {
        let (size, end) = (self.size, self.size.saturating_sub(1));
        if let Some(gap) = self.earlier.pop_if(|gap| gap.start == self.next) {
            self.note(Worth::Stale, gap.end);
        }
        let until = self.earlier.last().map_or(end, |gap| gap.start);
        if self.next >= end {
            self.note(Worth::Needed, self.next);
            return Ok(Some((size, std::mem::take(&mut self.gaps))));
        }
        for entry in catalogue.entries(self.next..until)? {
            if let Entry::Free(name) = &entry
                && self.frees_kept_from.is_some_and(|first| self.next >= first)
            {
                self.freed.insert(name.id());
                self.note(Worth::Needed, self.next + 1);
                continue;
            }
            let is_freed = |name: &Name| !self.freed.is_empty() && self.freed.contains(&name.id());
            let worth = match entry.name().map(|name| fate(name, size)).transpose()? {
                Some(fate) if fate.held_binding == Some(self.next) => Worth::Needed,
                Some(fate) if fate.latest != self.next => Worth::Stale,
                _ if matches!(entry, Entry::Bind(_) | Entry::Hold { .. }) => Worth::Needed,
                // The freeing would otherwise pass for its name's latest entry.
                _ if entry.name().is_some_and(is_freed) => Worth::Needed,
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
