//! The files that a release takes back from players, after earlier releases have shipped them once.
//!
//! The list is a file of its own, since launchers refuse a manifest with anything that they do not know.

use ridgeline_proof::{Hash, codec};

use crate::Secret;
use crate::limits::ENTRIES_MAX;
use crate::secret::{Purpose, decrypt, encrypt};

const FORMAT: u8 = 1;

/// No list is longer.
pub const BYTES_MAX: u64 = 128 + 5 * ENTRIES_MAX as u64;

/// The list of these `entries` of the release that is bound with `digest`, and has this `secret`.
pub fn encode(digest: Hash, entries: &[u32], secret: Option<&Secret>) -> Vec<u8> {
    [&[FORMAT], &*encrypt(secret, Purpose::Reclaimed, codec::encode(&(digest, entries)))].concat()
}

/// `None` if it is malformed, or was left by a publish of other content that died.
pub fn decode(bytes: &[u8], digest: Hash, secret: Option<&Secret>) -> Option<Vec<u32>> {
    let plain = decrypt(secret, Purpose::Reclaimed, bytes.strip_prefix(&[FORMAT])?)?;
    let (subject, entries): (Hash, Vec<u32>) = codec::decode(&plain).ok()?;
    (subject == digest).then_some(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_counts_only_for_its_own_release_and_secret() {
        let digest = Hash::of(b"manifest");
        let secret = Secret::generate();
        let bytes = encode(digest, &[3, 70_000], Some(&secret));
        assert_eq!(decode(&bytes, digest, Some(&secret)), Some(vec![3, 70_000]));
        assert_eq!(decode(&bytes, Hash::of(b"another"), Some(&secret)), None);
        assert_eq!(decode(&bytes, digest, None), None);
    }
}
