//! Bindings: what a name stands for, and where in which trees its segments are.

use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};

use crate::codec::{self, hex_array};
use crate::hash::Domain;
use crate::limits::{FILE_BYTES_MAX, RUN_SEGMENTS, SEGMENT_BYTES, TREE_LEAVES_MAX};
use crate::merkle::Tree;
use crate::records::PublisherTag;
use crate::{Hash, Invalid, KeyId, Name, NameId, PayloadHash, SecretKey, Signature};

const FILE: Domain = Domain::new("ridgeline/1 file");
const LEAF: Domain = Domain::new("ridgeline/1 segment leaf");
const ROOT: Domain = Domain::new("ridgeline/1 tree root");

/// The number of segments in a file of `length` bytes. An empty file has one.
pub fn segment_count(length: u64) -> u32 {
    length.div_ceil(SEGMENT_BYTES as u64).clamp(1, u32::MAX.into()) as u32
}

/// The length of `count` payloads from segment `first` on, in a file of `length` bytes.
pub fn payload_bytes(length: u64, first: u32, count: u32) -> usize {
    let rest = length.saturating_sub(u64::from(first) * SEGMENT_BYTES as u64);
    rest.min(u64::from(count) * SEGMENT_BYTES as u64) as usize
}

/// What a name's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The user's own bytes.
    File,
    /// A manifest of files whose names extend this one.
    Release,
}

hex_array! {
    /// The hash of a file's name, kind, length and digest, which each of its leaves commits to.
    FileId, 32
}

impl FileId {
    /// Computes the id.
    pub fn new(name: &Name, kind: Kind, length: u64, digest: &Hash) -> Self {
        Self(FILE.hash(&codec::encode(&(name, kind, length, digest))).0)
    }

    /// The id of the file that `binding` describes.
    pub fn of(binding: &Binding) -> Self {
        Self::new(&binding.name, binding.kind, binding.length, &binding.digest)
    }

    /// The leaf for this file's segment `index`. It names no key, so a new key can sign old trees.
    pub fn leaf(&self, index: u32, payload: &PayloadHash) -> Hash {
        let mut input = [0; 68];
        input[..32].copy_from_slice(&self.0);
        input[32..64].copy_from_slice(&payload.0);
        input[64..].copy_from_slice(&index.to_le_bytes());
        LEAF.hash(&input)
    }
}

/// A tree's root and size, with a publisher's signature over both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRoot {
    /// The root hash.
    pub root: Hash,
    /// The number of leaves.
    pub leaves: u32,
    /// The signature of the key that the binding names.
    pub signature: Signature,
}

impl SignedRoot {
    /// Signs a root, such as an old one after a revocation.
    pub fn sign(key: &SecretKey, root: Hash, leaves: u32) -> Self {
        Self { root, leaves, signature: key.sign_hash(&root_message(&root, leaves)) }
    }

    /// Signs the root of `tree`.
    pub fn sign_tree(key: &SecretKey, tree: &Tree) -> Self {
        Self::sign(key, tree.root(), tree.leaves().len() as u32)
    }
}

pub(crate) fn root_message(root: &Hash, leaves: u32) -> Hash {
    ROOT.hash(&codec::encode(&(root, leaves)))
}

/// A name's content. Its segments are consecutive leaves that start at `first_leaf` of the first
/// tree and run on through the rest, so small files share a tree and large ones span many.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// The name.
    pub name: Name,
    /// What the bytes are.
    pub kind: Kind,
    /// The file's length in bytes.
    pub length: u64,
    /// The plain BLAKE3 hash of the file.
    pub digest: Hash,
    /// The key that signed every one of `trees`.
    pub key: KeyId,
    /// Where segment 0 is in the first tree.
    pub first_leaf: u32,
    /// The trees that hold the segments. All but the last are full.
    pub trees: Vec<SignedRoot>,
}

impl Binding {
    /// The number of segments.
    pub fn segments(&self) -> u32 {
        segment_count(self.length)
    }

    /// The number of runs.
    pub fn runs(&self) -> u32 {
        self.segments().div_ceil(RUN_SEGMENTS)
    }

    /// The indexes of the segments in run `run`: none, past the end.
    pub fn run_indexes(&self, run: u32) -> Range<u32> {
        let start = |run: u32| run.saturating_mul(RUN_SEGMENTS).min(self.segments());
        start(run)..start(run.saturating_add(1))
    }

    /// The length of segment `index`'s payload. Zero past the end.
    pub fn payload_len(&self, index: u32) -> usize {
        payload_bytes(self.length, index, 1)
    }

    /// Whether `other` binds the same name to the same bytes, under any key and in any trees.
    pub fn same_content(&self, other: &Self) -> bool {
        (&self.name, self.kind, self.length, self.digest)
            == (&other.name, other.kind, other.length, other.digest)
    }

    /// Whether `other` has its segments in the same leaves of the same trees, under any key.
    pub fn same_trees(&self, other: &Self) -> bool {
        let unsigned = |tree: &SignedRoot| (tree.root, tree.leaves);
        self.first_leaf == other.first_leaf
            && self.trees.iter().map(unsigned).eq(other.trees.iter().map(unsigned))
    }

    /// Checks that the trees hold exactly this many segments. Checks no signature.
    pub fn check_shape(&self) -> Result<(), Invalid> {
        let (last, full) = self.trees.split_last().ok_or(Invalid::Malformed)?;
        let end = u64::from(self.first_leaf) + u64::from(self.segments());
        let in_last = end.saturating_sub(full.len() as u64 * u64::from(TREE_LEAVES_MAX));
        let valid = self.length <= FILE_BYTES_MAX
            && self.first_leaf < TREE_LEAVES_MAX
            && full.iter().all(|tree| tree.leaves == TREE_LEAVES_MAX)
            && last.leaves <= TREE_LEAVES_MAX
            && (1..=u64::from(last.leaves)).contains(&in_last);
        valid.then_some(()).ok_or(Invalid::Malformed)
    }
}

/// Where a segment is.
#[derive(Clone, Copy, Debug)]
pub struct Place<'a> {
    /// Its tree.
    pub tree: &'a SignedRoot,
    /// Its leaf in that tree.
    pub leaf: u32,
}

/// The part of a run that lies in one tree.
#[derive(Clone, Debug)]
pub struct Stretch<'a> {
    /// The tree.
    pub tree: &'a SignedRoot,
    /// The run's leaves in that tree.
    pub leaves: Range<u32>,
}

/// A well-shaped [`Binding`] with the hashes that every segment check needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BoundFile {
    binding: Binding,
    name_id: NameId,
    file_id: FileId,
    pub(crate) publisher: PublisherTag,
}

impl BoundFile {
    /// Checks the binding's shape.
    pub fn new(binding: Binding) -> Result<Self, Invalid> {
        binding.check_shape()?;
        Ok(Self {
            name_id: binding.name.id(),
            file_id: FileId::of(&binding),
            publisher: PublisherTag::of(&binding.name.publisher()),
            binding,
        })
    }

    /// The hash of the name.
    pub fn name_id(&self) -> NameId {
        self.name_id
    }

    /// What the file's leaves commit to.
    pub fn file_id(&self) -> FileId {
        self.file_id
    }

    /// Finds segment `index`.
    pub fn place(&self, index: u32) -> Result<Place<'_>, Invalid> {
        if index >= self.segments() {
            return Err(Invalid::PastEnd);
        }
        let position = self.first_leaf + index;
        let tree = &self.trees[(position / TREE_LEAVES_MAX) as usize];
        Ok(Place { tree, leaf: position % TREE_LEAVES_MAX })
    }

    /// Where run `run` is: in one tree, or in two if the file starts in the middle of one.
    pub fn stretches(&self, run: u32) -> impl Iterator<Item = Stretch<'_>> {
        self.stretches_of(self.run_indexes(run))
    }

    /// Where these segments are, tree by tree.
    pub fn stretches_of(&self, mut rest: Range<u32>) -> impl Iterator<Item = Stretch<'_>> {
        std::iter::from_fn(move || {
            let Place { tree, leaf } = self.place(rest.clone().next()?).ok()?;
            let count = (rest.len() as u32).min(TREE_LEAVES_MAX - leaf);
            rest.start += count;
            Some(Stretch { tree, leaves: leaf..leaf + count })
        })
    }
}

impl Deref for BoundFile {
    type Target = Binding;

    fn deref(&self) -> &Binding {
        &self.binding
    }
}
