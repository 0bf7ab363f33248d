//! Works out the [`Summary`] of a whole index, as each start must.
//!
//! Rows are in the order of their roots, and so their bytes in none. Counting those one by one would
//! cut the packs into millions of pieces, so they are sorted and joined first.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::panic::resume_unwind;

use parking_lot::Mutex;
use ridgeline_durable::is_single_threaded;
use ridgeline_proof::{Label, Time};

use super::coverage::Extent;
use super::{Indexed, Mark, Purpose, Snapshot, Summary};

/// The first bytes of the roots that one thread reads.
const SHARE: u8 = 32;

/// Copies of one publisher and purpose.
#[derive(Default)]
struct Copies {
    count: i64,
    uncharged: i64,
    extents: Vec<Extent>,
}

/// Damaged copies are under `None`. They count for nobody, but their rows still list their bytes.
type Sorted = BTreeMap<Option<(Label, Purpose)>, Copies>;

/// Reads every row. Also gives the extents that they list.
pub(super) fn summarize(index: &Snapshot) -> Indexed<(Summary, Vec<Extent>)> {
    let mut summary = Summary::new(index.cursor()?);
    for mark in [Mark::LeavesUnknown, Mark::HasBeenWhole, Mark::PinsUnknown] {
        summary.set_mark(mark, index.has_mark(mark)?);
    }
    let mut all = Sorted::new();
    for (kind, copies) in read_all(index, &Mutex::new(&mut summary))?.into_iter().flatten() {
        let sum = all.entry(kind).or_default();
        sum.count += copies.count;
        sum.uncharged += copies.uncharged;
        sum.extents.extend(copies.extents);
    }
    let mut listed = Vec::new();
    for (kind, Copies { count, uncharged, mut extents }) in all {
        join_neighbours(&mut extents);
        if let Some((publisher, purpose)) = kind {
            summary.count_bytes(&publisher, purpose, &extents, 1);
            summary.count_trees(&publisher, purpose, count, uncharged);
        }
        listed.extend(extents);
    }
    Ok((summary, listed))
}

fn read_all(index: &Snapshot, summary: &Mutex<&mut Summary>) -> Indexed<Vec<Sorted>> {
    let now = Time::now();
    if is_single_threaded() {
        return Ok(vec![read(index, 0..=u8::MAX, summary, now)?]);
    }
    std::thread::scope(|scope| {
        let start =
            |first| scope.spawn(move || read(index, first..=first + (SHARE - 1), summary, now));
        let threads = Vec::from_iter((0..=u8::MAX).step_by(SHARE.into()).map(start));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

fn read(
    index: &Snapshot,
    first_bytes: RangeInclusive<u8>,
    summary: &Mutex<&mut Summary>,
    now: Time,
) -> Indexed<Sorted> {
    let mut sorted = Sorted::new();
    index.scan_share(first_bytes, |root, row| {
        if row.needs_attention() {
            let mut summary = summary.lock();
            summary.list(root, &row, now);
            summary.missing.change(root, (None, Some(&row)), 0);
        }
        if let Some(copy) = &row.stored {
            let kind = row.intact().map(|_| (row.publisher.clone(), row.purpose()));
            let copies = sorted.entry(kind).or_default();
            copies.count += 1;
            copies.uncharged += i64::from(copy.uncharged);
            copies.extents.extend(copy.extents());
        }
    })?;
    Ok(sorted)
}

/// Each byte stays in as many extents as it was.
fn join_neighbours(extents: &mut Vec<Extent>) {
    extents.sort_unstable_by_key(|extent| extent.address());
    extents.dedup_by(|next, last| {
        let is_neighbour = (last.pack, last.end()) == (next.pack, next.offset);
        if is_neighbour {
            last.len += next.len;
        }
        is_neighbour
    });
}

#[cfg(test)]
mod tests {
    use super::super::Coverage;
    use super::*;

    #[test]
    fn joining_changes_the_users_of_no_byte() {
        let users = |extents: &[Extent]| {
            let mut coverage = Coverage::<1>::default();
            extents.iter().for_each(|extent| coverage.add(*extent, 0));
            Vec::from_iter(coverage.iter())
        };
        let mut random = fastrand::Rng::with_seed(1);
        let draw =
            |_| Extent { pack: random.u32(..3), offset: random.u32(..200), len: random.u32(1..4) };
        let mut extents = Vec::from_iter((0..400).map(draw));
        let before = users(&extents);
        join_neighbours(&mut extents);
        assert!(extents.len() < 400);
        assert_eq!(users(&extents), before);
    }
}
