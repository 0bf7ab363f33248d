//! The fingerprints of the files that were erased last, by which a purge finds their bytes in uploads.

use std::collections::HashSet;

use redb::{ReadableTable, TableDefinition};
use ridgeline_proof::Hash;
use ridgeline_upload::Fingerprint;

use super::{Bytes32, Edit, Indexed, Snapshot};

/// By a file's digest and a trace's number, the fingerprints of some of its chunks, end to end.
pub(super) const TRACES: TableDefinition<(Bytes32, u64), &[u8]> = TableDefinition::new("traces/1");

/// By its number, the digest of each trace. A number is the length of all traces up to that one.
pub(super) const TRACE_ORDER: TableDefinition<u64, Bytes32> = TableDefinition::new("trace-order/1");

/// What a trace takes in both tables beside its fingerprints.
const KEY_BYTES: u64 = 80;

/// What a trace of so many chunks takes.
pub fn trace_bytes(chunks: usize) -> u64 {
    KEY_BYTES + (chunks * size_of::<Fingerprint>()) as u64
}

impl Snapshot {
    /// The chunks that files with these digests are known to have had.
    pub fn traces_of(&self, digests: &HashSet<Hash>) -> Indexed<HashSet<Fingerprint>> {
        let traces = self.0.open_table(TRACES)?;
        let mut chunks = HashSet::new();
        for digest in digests {
            for entry in traces.range((&digest.0, 0)..=(&digest.0, u64::MAX))? {
                chunks.extend(entry?.1.value().as_chunks().0.iter().copied().map(Fingerprint));
            }
        }
        Ok(chunks)
    }
}

impl Edit<'_> {
    /// Notes chunks of a file that is erased, and forgets the oldest beyond `bytes_max`.
    pub fn trace(&mut self, digest: Hash, chunks: &[Fingerprint], bytes_max: u64) -> Indexed<()> {
        let last = self.trace_order.last()?.map_or(0, |(number, _)| number.value());
        let number = last + trace_bytes(chunks.len());
        let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.0));
        self.traces.insert((&digest.0, number), &chunks[..])?;
        self.trace_order.insert(number, &digest.0)?;
        let oldest = ..=number.saturating_sub(bytes_max);
        for entry in self.trace_order.range(oldest)? {
            let (number, digest) = entry?;
            self.traces.remove((digest.value(), number.value()))?;
        }
        self.trace_order.retain_in(oldest, |_, _| false)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::Index;
    use super::*;

    /// Erases five files with room for the traces of three. Says whether each is still known.
    fn known_of_five() -> [bool; 5] {
        let folder = tempfile::tempdir().unwrap();
        let index = Index::closed(&folder.path().join("index.redb"));
        index.reopen(None, |_| Ok(())).unwrap();
        let digests = [0, 1, 2, 3, 4].map(|number| Hash::of(&[number]));
        for digest in digests {
            let chunks = [Fingerprint::of(&digest.0)];
            index.write(|edit| edit.trace(digest, &chunks, 3 * trace_bytes(1))).unwrap();
        }
        digests.map(|digest| {
            let found = index.read(|index| index.traces_of(&[digest].into())).unwrap();
            found == [Fingerprint::of(&digest.0)].into()
        })
    }

    #[test]
    fn the_oldest_traces_make_room_for_new_ones() {
        assert_eq!(known_of_five(), [false, false, true, true, true]);
    }

    #[test]
    #[should_panic(expected = "known issue: a file that was erased long ago leaves no trace")]
    fn the_chunks_of_an_erased_file_are_known_after_any_number_of_others() {
        assert!(known_of_five()[0], "known issue: a file that was erased long ago leaves no trace");
    }
}
