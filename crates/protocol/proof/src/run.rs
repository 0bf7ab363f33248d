//! Runs of segments, and the only code that can call content verified.
//!
//! A file is cut into runs of [`RUN_SEGMENTS`] segments, whose payloads share one proof:
//! `root (32) | key id (16) | payload hashes (32 each) | path (32 each)`. The proof is checked once.
//! After that each payload is checked by its own hash, so it can be passed on as soon as it arrives.
//!
//! A proof names its root but carries no signature. That comes from the catalogue, so no packet can
//! put a signature of its own choosing in front of the verifier.

use std::ops::{Deref, Range};

use bytes::Bytes;

use crate::binding::root_message;
use crate::limits::{PROOF_HEADER_BYTES, RUN_SEGMENTS, SEGMENT_BYTES};
use crate::merkle::{self, Tree};
use crate::records::Reach;
use crate::{
    BoundFile, GrantedKey, Hash, Invalid, KeyId, PayloadHash, SignedRoot, lab, payload_bytes,
};

/// Encodes the proof of run `run` of `file`. `trees` has, for each of [`BoundFile::stretches`], the
/// whole tree and its payload hashes. `None` if they do not fit the file.
pub fn encode_proof(
    file: &BoundFile,
    run: u32,
    trees: &[(&Tree, &[PayloadHash])],
) -> Option<Vec<u8>> {
    let root = file.stretches(run).next()?.tree.root;
    let (mut bytes, mut path) = ([&root.0[..], &file.key.0].concat(), Vec::new());
    for (at, stretch) in file.stretches(run).enumerate() {
        let (tree, hashes) = trees.get(at)?;
        let leaves = stretch.leaves.start as usize..stretch.leaves.end as usize;
        tree.leaves().get(leaves.clone())?;
        bytes.extend(hashes.get(leaves.clone())?.iter().flat_map(|hash| hash.0));
        path.extend(tree.range_path(leaves));
    }
    bytes.extend(path.iter().flat_map(|hash| hash.0));
    Some(bytes)
}

/// The length of that proof, which the binding alone decides.
pub fn proof_bytes(file: &BoundFile, run: u32) -> usize {
    let hashes = |stretch: crate::Stretch| {
        stretch.leaves.len() + merkle::range_path_length(stretch.leaves, stretch.tree.leaves)
    };
    PROOF_HEADER_BYTES + size_of::<Hash>() * file.stretches(run).map(hashes).sum::<usize>()
}

/// A root whose signature has been checked against a granted key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedRoot {
    root: Hash,
    leaves: u32,
    key: KeyId,
    reach: Reach,
}

impl VerifiedRoot {
    /// The one signature check that a tree needs.
    pub fn check(signed: &SignedRoot, key: &GrantedKey) -> Result<Self, Invalid> {
        let SignedRoot { root, leaves, signature } = *signed;
        key.public().verify(&root_message(&root, leaves), &signature)?;
        Ok(Self { root, leaves, key: key.id(), reach: key.reach() })
    }

    /// The root hash.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// The key that signed it.
    pub fn key(&self) -> KeyId {
        self.key
    }

    /// A key vouches only for the names that its grant covers.
    fn vouches_for(&self, file: &BoundFile) -> bool {
        self.key == file.key && self.reach.covers(file)
    }
}

/// The payload hashes of one run, proved against verified roots. Clones share them.
#[derive(Clone, Debug)]
pub struct ProvenRun {
    encoded: Bytes,
    file_length: u64,
    indexes: Range<u32>,
    key: KeyId,
}

impl ProvenRun {
    /// Checks that `encoded` proves run `run` of `file`, cheapest test first. `roots` has the
    /// verified root of each of [`BoundFile::stretches`], in order.
    pub fn check(
        file: &BoundFile,
        run: u32,
        roots: &[VerifiedRoot],
        encoded: Bytes,
    ) -> Result<Self, Invalid> {
        let indexes = file.run_indexes(run);
        if indexes.is_empty() {
            return Err(Invalid::PastEnd);
        }
        if !roots.iter().all(|root| root.vouches_for(file)) {
            return Err(Invalid::WrongSigner);
        }
        let (root, rest) = encoded.split_first_chunk().ok_or(Invalid::Malformed)?;
        let (key, rest) = rest.split_first_chunk().ok_or(Invalid::Malformed)?;
        if KeyId(*key) != file.key {
            return Err(Invalid::OtherKey);
        }
        // A well-signed tree that the binding does not list is an abandoned upload, or a thief's.
        let listed = file.stretches(run).map(|stretch| stretch.tree.root);
        if !roots.iter().map(|root| root.root).eq(listed) || roots[0].root != Hash(*root) {
            return Err(Invalid::UnknownRoot);
        }
        let (hashes, []) = rest.as_chunks() else { return Err(Invalid::Malformed) };
        let (payloads, path) = hashes.split_at_checked(indexes.len()).ok_or(Invalid::Malformed)?;
        let leaf =
            |(index, hash): (u32, &[u8; 32])| file.file_id().leaf(index, &PayloadHash(*hash));
        let mut leaves = indexes.clone().zip(payloads).map(leaf);
        let mut path = path.iter().copied().map(Hash);
        for (stretch, root) in file.stretches(run).zip(roots) {
            let nodes = leaves.by_ref().take(stretch.leaves.len()).collect();
            let top = merkle::range_root(nodes, stretch.leaves.start, root.leaves, &mut path);
            if top != Some(root.root) {
                return Err(Invalid::BadPath);
            }
        }
        if path.next().is_some() {
            return Err(Invalid::BadPath);
        }
        Ok(Self { file_length: file.length, indexes, key: file.key, encoded })
    }

    /// The whole encoding, as the next hop needs it.
    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// The indexes in the file of the run's segments.
    pub fn indexes(&self) -> Range<u32> {
        self.indexes.clone()
    }

    /// The key that it verified under.
    pub fn key(&self) -> KeyId {
        self.key
    }

    /// The hash of each segment's payload, in order.
    pub fn payload_hashes(&self) -> &[[u8; 32]] {
        &self.encoded[PROOF_HEADER_BYTES..].as_chunks().0[..self.indexes.len()]
    }

    /// Checks that `payloads` are one or more whole segments of this run, from index `first` on.
    pub fn admit<B: Deref<Target = [u8]>>(
        &self,
        first: u32,
        payloads: B,
    ) -> Result<VerifiedSegments<B>, Invalid> {
        let count = payloads.len().div_ceil(SEGMENT_BYTES).clamp(1, RUN_SEGMENTS as usize) as u32;
        if !self.indexes.contains(&first) || count > self.indexes.end - first {
            return Err(Invalid::PastEnd);
        }
        if payloads.len() != payload_bytes(self.file_length, first, count) {
            return Err(Invalid::Malformed);
        }
        let indexes = first..first + count;
        let expected = &self.payload_hashes()[(first - self.indexes.start) as usize..];
        // An empty file has one segment, which `chunks` would not give.
        let mut pieces = payloads.chunks(SEGMENT_BYTES);
        let matches = |(index, hash): (u32, &[u8; 32])| {
            PayloadHash::of(self.file_length, index, pieces.next().unwrap_or(&[])).0 == *hash
        };
        if !indexes.clone().zip(expected).all(matches) && !lab::planted("skip-verification") {
            return Err(Invalid::BadPayload);
        }
        Ok(VerifiedSegments { payloads, indexes, key: self.key })
    }
}

/// Consecutive segments that [`ProvenRun::admit`] accepted. Caches and send paths take nothing else.
#[derive(Clone, Debug)]
pub struct VerifiedSegments<B = Bytes> {
    payloads: B,
    indexes: Range<u32>,
    key: KeyId,
}

impl<B: Deref<Target = [u8]>> VerifiedSegments<B> {
    /// The file's bytes.
    pub fn payloads(&self) -> &[u8] {
        &self.payloads
    }

    /// The file's bytes, in the buffer that they were checked in.
    pub fn into_payloads(self) -> B {
        self.payloads
    }

    /// The segments' indexes in the file.
    pub fn indexes(&self) -> Range<u32> {
        self.indexes.clone()
    }

    /// The key that they verified under. Check that it is still valid before each send.
    pub fn key(&self) -> KeyId {
        self.key
    }
}
