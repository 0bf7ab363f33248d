//! Copying a catalogue in pages, whole or without the entries in some gaps.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use ridgeline_proof::catalogue::compaction::{Gap, SparsePage, are_ordered, subtrees};
use ridgeline_proof::catalogue::withdrawals::{ShortId, Withdrawals};
use ridgeline_proof::catalogue::{Entry, EntryProof, Head, Page, leaf};
use ridgeline_proof::{Hash, Invalid, NameId, merkle};

use super::{Catalogue, Growth, decode};
use crate::limits::{
    BINDINGS_BYTES, PAGE_BYTES, PAGE_GAPS_MAX, SLOTS_PER_READ, WITHDRAWALS_NAMES,
    WITHDRAWALS_READS_MAX,
};

impl Catalogue {
    /// The entries from `from` on, to [`PAGE_BYTES`], proved against the head of the first `size`.
    pub fn page(&self, from: u64, size: u64) -> io::Result<Page> {
        Ok(self.sparse_page(from..size, &[], size)?.page)
    }

    /// The same for some `positions`, with hashes in place of the entries in `gaps`. It fails with
    /// [`ErrorKind::NotFound`] if any other entry is in a gap of this catalogue.
    pub fn sparse_page(
        &self,
        positions: Range<u64>,
        gaps: &[Gap],
        size: u64,
    ) -> io::Result<SparsePage> {
        self.check_within(positions.start.saturating_add(1)..positions.end)?;
        self.check_within(positions.end..size)?;
        if gaps.len() > PAGE_GAPS_MAX || !are_ordered(gaps, positions.clone()) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "the gaps are out of order"));
        }
        let (mut entries, mut hashes, mut gaps) = (Vec::new(), Vec::new(), gaps.iter().peekable());
        let (mut next, mut room) = (positions.start, PAGE_BYTES);
        while next < positions.end && room > 0 {
            if let Some(gap) = gaps.next_if(|gap| gap.start == next) {
                for (level, first) in subtrees(gap) {
                    hashes.push(self.node(level, first >> level, true)?);
                }
                next = gap.end;
            }
            let end = gaps.peek().map_or(positions.end, |gap| gap.start);
            for entry in self.read(next..end.min(next + SLOTS_PER_READ), room, true)? {
                room = room.saturating_sub(entry.len());
                entries.push(entry);
                next += 1;
            }
        }
        let node = |level, index| self.node(level, index, true);
        let page = Page { entries, path: merkle::stored_path(next - 1, size, node)? };
        Ok(SparsePage { page, subtrees: hashes })
    }

    /// What the first entries from `from` on withdraw, in a whole catalogue of `size` entries.
    pub fn withdrawals(&self, from: u64, size: u64) -> io::Result<Withdrawals> {
        self.read_withdrawals(from..size, size, |reads, names| {
            reads == WITHDRAWALS_READS_MAX || names >= WITHDRAWALS_NAMES
        })
    }

    /// The same for exactly the `positions` of another copy's answer. That one may have packed other
    /// entries, so its reads end elsewhere.
    pub fn withdrawals_of(&self, positions: Range<u64>, size: u64) -> io::Result<Withdrawals> {
        let most = WITHDRAWALS_READS_MAX as u64 * SLOTS_PER_READ;
        if positions.end.saturating_sub(positions.start) > most {
            return Err(io::Error::new(
                ErrorKind::InvalidInput,
                "no answer covers so many entries",
            ));
        }
        self.read_withdrawals(positions, size, |_, _| false)
    }

    /// Stops early once so many reads and names are enough.
    fn read_withdrawals(
        &self,
        positions: Range<u64>,
        size: u64,
        is_enough: impl Fn(usize, usize) -> bool,
    ) -> io::Result<Withdrawals> {
        let Range { start: from, end: until } = positions;
        self.check_within(from.saturating_add(1)..until)?;
        self.check_within(until..size)?;
        let (head, mut names, mut end) = (Head::of(&self.frontier(size)?), Vec::new(), from);
        for reads in 1.. {
            let entries = self.entries(end..until)?;
            let withdrawn = entries.iter().filter_map(|entry| match entry {
                // It could hide a file of a channel.
                Entry::Revive { name, .. } => Some(name),
                _ => entry.withdrawn(),
            });
            names.extend(withdrawn.map(|name| ShortId::from(name.id())));
            end += entries.len() as u64;
            if end == until || is_enough(reads, names.len()) {
                break;
            }
        }
        let root_before = self.frontier(from)?.root();
        Ok(Withdrawals { head, positions: from..end, root_before, names })
    }

    /// For each of the first of `names`, proves its latest entry against the head of the first `size`,
    /// if that is a binding among those, and otherwise the entry that comes with the name.
    pub fn prove_bindings(&self, names: &[(NameId, u64)], size: u64) -> Vec<Option<EntryProof>> {
        let latest = |name| Some(self.lookup(name, true).ok()??.0).filter(|at| *at < size);
        let positions = names.iter().map(|(name, known)| latest(name).unwrap_or(*known));
        self.prove_some(positions, size)
    }

    /// Proves the entries at the first of `positions`, as many as make a short answer.
    pub fn prove_some(
        &self,
        positions: impl Iterator<Item = u64>,
        size: u64,
    ) -> Vec<Option<EntryProof>> {
        let (mut proofs, mut bytes) = (Vec::new(), 0);
        for position in positions {
            let proof = self.prove(position, size, true).ok();
            bytes += proof.as_ref().map_or(0, |it| it.entry.len() + size_of_val(&it.path[..]));
            proofs.push(proof);
            if bytes >= BINDINGS_BYTES {
                break;
            }
        }
        proofs
    }

    /// The positions and the gaps to ask for next, on the way to `size` entries.
    pub fn next_page(&self, size: u64) -> (Range<u64>, Vec<Gap>) {
        let from = self.size();
        let mut gaps = self.layout.gaps_from(from).take_while(|gap| gap.start < size).cloned();
        let first = gaps.by_ref().take(PAGE_GAPS_MAX).collect();
        (from..gaps.next().map_or(size, |gap| gap.start), first)
    }

    /// Appends a page if its entries are the next ones of the catalogue at `head`, and returns them
    /// decoded. Each is hashed once, for both the check and the tree.
    pub fn append_page(&self, page: &Page, head: &Head) -> io::Result<Result<Vec<Entry>, Invalid>> {
        self.append_sparse(page, &[], head)
    }

    /// The same for a [`SparsePage`]. Where the gaps are is not for the page to say.
    pub fn append_sparse(
        &self,
        page: &Page,
        subtrees: &[Hash],
        head: &Head,
    ) -> io::Result<Result<Vec<Entry>, Invalid>> {
        let mut tail = self.tail.lock();
        let mut growth = Growth::of(&tail.frontier, &[]);
        if let Err(invalid) = self.grow(&mut growth, page, subtrees, head) {
            return Ok(Err(invalid));
        }
        self.store(&mut tail, &page.entries, growth).map(Ok)
    }

    fn grow(
        &self,
        growth: &mut Growth,
        page: &Page,
        hashes: &[Hash],
        head: &Head,
    ) -> Result<(), Invalid> {
        let last = page.entries.len().checked_sub(1).ok_or(Invalid::Malformed)?;
        let mut gaps = self.layout.gaps_from(growth.frontier.size()).peekable();
        let mut hashes = hashes.iter();
        for (number, entry) in page.entries.iter().enumerate() {
            if let Some(gap) = gaps.next_if(|gap| gap.start == growth.frontier.size()) {
                for (level, _) in subtrees(gap) {
                    growth.push(level, *hashes.next().ok_or(Invalid::Malformed)?);
                }
            }
            let leaf = leaf(entry);
            if number == last {
                growth.frontier.check_next(leaf, head.size, &page.path, &head.root)?;
            }
            growth.push(0, leaf);
        }
        Ok(())
    }

    /// The first of these entries: at most a page, and at least one.
    pub(crate) fn entries(&self, positions: Range<u64>) -> io::Result<Vec<Entry>> {
        self.check_within(positions.clone())?;
        let positions = positions.start..positions.end.min(positions.start + SLOTS_PER_READ);
        let encoded: Vec<Bytes> = self.read(positions, PAGE_BYTES, true)?;
        encoded.iter().map(|bytes| decode(bytes)).collect()
    }
}
