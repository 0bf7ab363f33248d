//! Sketches and ranges that decode, but that no honest publisher sends.

use ridgeline_upload::limits::CHUNK_BYTES_MIN;
use ridgeline_upload::{Fingerprint, RunSketch};

use super::*;

impl File {
    /// The same file, which claims this fingerprint and these chunks.
    fn claiming(mut self, id: Fingerprint, chunks: Vec<Chunk>) -> Self {
        let run = RunSketch { id, bytes: self.bytes.len() as u32, chunks };
        self.put.sketch = vec![run].try_into().unwrap();
        self
    }

    /// Sends just these bytes, and says that `lender` has the rest.
    fn put_with(&self, store: &Store, ranges: Ranges, lender: &Self) -> Result<(), Flaw> {
        let record = self.assemble(store, Need { ranges, sources: vec![lender.put.root] })?;
        store.put(record, Arrival::Salvage).unwrap().wait().unwrap();
        self.assert_served(store);
        Ok(())
    }
}

#[test]
fn a_chunk_does_not_pass_for_a_whole_run() {
    let (folder, tail) = (tempfile::tempdir().unwrap(), Fingerprint([1; 8]));
    let head = Chunk { id: Fingerprint([2; 8]), bytes: CHUNK_BYTES_MIN as u16 };
    let chunks = vec![head, Chunk { id: tail, bytes: 32 }];
    let lender = random(1, CHUNK_BYTES_MIN + 32).claiming(Fingerprint([3; 8]), chunks);
    let borrower = file("/studio/b", lender.bytes[CHUNK_BYTES_MIN..].to_vec());
    let (store, borrower) = (open(&folder), borrower.claiming(tail, Vec::new()));
    lender.upload(&store);
    assert_eq!(borrower.put_with(&store, Ranges::default(), &lender), Err(Flaw::Gone));
    assert_eq!(borrower.upload(&store), 32);
}

#[test]
fn a_tree_that_borrows_every_other_byte_must_be_sent_whole() {
    let (folder, lender) = (tempfile::tempdir().unwrap(), random(1, 1 << 20));
    let (store, borrower) = (open(&folder), file("/studio/b", lender.bytes.clone()));
    lender.upload(&store);
    let every_other = (0..1 << 20).step_by(2).map(|at| at..at + 1).collect();
    assert_eq!(borrower.put_with(&store, every_other, &lender), Err(Flaw::Gone));
    assert_eq!(borrower.put_with(&store, Ranges::whole(1 << 20), &lender), Ok(()));
}

/// A file of zeros, so that any false match still leads to the root. Its lengths and fingerprints
/// come from so few that matches are common.
fn odd_file() -> impl Strategy<Value = File> {
    let id = || (0..2u8).prop_map(|byte| Fingerprint([byte; 8]));
    let chunk = (id(), 1..3u16).prop_map(|(id, size)| Chunk { id, bytes: size * 8192 });
    let parts = (id(), prop::collection::vec(chunk, 1..3), any::<bool>(), any::<u32>());
    parts.prop_map(|(id, chunks, is_cut, number)| {
        let length = chunks.iter().map(|chunk| usize::from(chunk.bytes)).sum();
        let chunks = if is_cut { chunks } else { Vec::new() };
        file(&format!("/studio/{number}"), vec![0; length]).claiming(id, chunks)
    })
}

impl std::fmt::Debug for File {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.put.fmt(to)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]
    #[test]
    fn whatever_trees_claim_each_is_stored_whole_or_refused(
        uploads in prop::collection::vec((odd_file(), any::<u8>()), 12),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let store = open(&folder);
        for (at, (file, sent)) in uploads.iter().enumerate() {
            let blocks = (0..file.bytes.len() as u32 / 8192).filter(|block| sent >> block & 3 == 3);
            let ranges: Ranges = blocks.map(|block| block * 8192..(block + 1) * 8192).collect();
            for (lender, _) in &uploads[..at] {
                let _ = file.put_with(&store, ranges.clone(), lender);
            }
            file.upload(&store);
            file.assert_served(&store);
        }
    }
}
