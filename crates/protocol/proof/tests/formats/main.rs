//! The formats, checked against slow and obvious twins, with the damaged case beside the good one.

mod bulletins;
mod runs;
mod seats;
mod tables;
mod trees;

use ridgeline_proof::Hash;

/// `count` distinct hashes.
fn hashes(count: usize) -> Vec<Hash> {
    (0..count).map(|i| Hash::of(&i.to_le_bytes())).collect()
}

/// A copy of `bytes` with one bit changed.
fn flipped(bytes: &[u8], bit: proptest::sample::Index) -> Vec<u8> {
    let (mut bytes, bit) = (bytes.to_vec(), bit.index(bytes.len() * 8));
    bytes[bit / 8] ^= 1 << (bit % 8);
    bytes
}
