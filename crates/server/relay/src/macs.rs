//! MACs of payloads that this process has verified, by which it checks them again when they come back
//! from its own disk. GMAC takes a third of BLAKE3's time.
//!
//! The key and the MACs never leave this process's memory, so whoever can write the disk can neither
//! make one nor learn from one. A MAC covers the payload's bytes, and through its nonce the hash, index
//! and file length that they were verified against. The proof that gives that hash is still checked.
//!
//! The table may forget any MAC. A payload that matches none is checked by its hash.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ridgeline_proof::{Hash, Invalid, ProvenRun, random_bytes};

/// The MACs that share one line of the processor's cache.
const WAYS: usize = 4;

/// Its halves are not written together. One that is torn matches nothing.
type Slot = [AtomicU64; 2];

/// The MACs of the payloads that were lately read from the disk.
pub struct Macs {
    key: LessSafeKey,
    nonce_key: [u8; 32],
    /// Zero is an empty slot.
    buckets: Box<[[Slot; WAYS]]>,
}

/// How a payload was found to be sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Checked {
    ByMac,
    ByHash,
}

impl Macs {
    /// A table of `bytes`, which remembers payloads of a thousand times as many. Its memory is taken as
    /// it fills.
    pub fn new(bytes: usize) -> io::Result<Self> {
        let key = UnboundKey::new(&AES_256_GCM, &random_bytes::<32>()).map_err(io::Error::other)?;
        let count = (bytes / size_of::<[Slot; WAYS]>()).max(1);
        #[expect(unsafe_code, reason = "only zeroed memory is left untouched")]
        // SAFETY: zero is a valid `AtomicU64`.
        let buckets = unsafe { Box::new_zeroed_slice(count).assume_init() };
        Ok(Self { key: LessSafeKey::new(key), nonce_key: random_bytes(), buckets })
    }

    /// Checks that `payload` is segment `index` of a file of this length, which `proof` must cover.
    pub(crate) fn check(
        &self,
        proof: &ProvenRun,
        (file_length, index): (u64, u32),
        payload: &[u8],
    ) -> Result<Checked, Invalid> {
        let at = index.checked_sub(proof.indexes().start).ok_or(Invalid::PastEnd)?;
        let hash = proof.payload_hashes().get(at as usize).ok_or(Invalid::PastEnd)?;
        let Some((bucket, mac)) = self.mac(hash, (file_length, index), payload) else {
            return proof.admit(index, payload).map(|_| Checked::ByHash);
        };
        let load = |slot: &Slot| [slot[0].load(Relaxed), slot[1].load(Relaxed)];
        let known = bucket.each_ref().map(load);
        if known.contains(&mac) {
            return Ok(Checked::ByMac);
        }
        proof.admit(index, payload)?;
        let way = known.iter().position(|known| *known == [0; 2]).unwrap_or(mac[0] as usize % WAYS);
        bucket[way][0].store(mac[0], Relaxed);
        bucket[way][1].store(mac[1], Relaxed);
        Ok(Checked::ByHash)
    }

    /// A payload's bucket, and its MAC unless that cannot be stored.
    fn mac(
        &self,
        hash: &[u8; 32],
        (file_length, index): (u64, u32),
        payload: &[u8],
    ) -> Option<(&[Slot; WAYS], [u64; 2])> {
        // The secret keeps a publisher from choosing two payloads with the same nonce.
        let named = [&self.nonce_key[..], hash, &file_length.to_le_bytes(), &index.to_le_bytes()];
        let drawn = Hash::of(&named.concat()).0;
        let (nonce, rest) = drawn.split_first_chunk::<NONCE_LEN>()?;
        let bucket = u64::from_le_bytes(*rest.first_chunk()?) % self.buckets.len() as u64;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(payload), &mut []).ok()?;
        let mac = u128::from_le_bytes(tag.as_ref().try_into().ok()?);
        (mac != 0).then_some((&self.buckets[bucket as usize], [mac as u64, (mac >> 64) as u64]))
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::limits::SEGMENT_BYTES;

    use super::*;
    use crate::testing::{MIB, Sample};

    fn check(macs: &Macs, sample: &Sample, index: u32, payload: &[u8]) -> Result<Checked, Invalid> {
        let encoded = sample.signed.proofs[0].clone();
        let proof = ProvenRun::check(&sample.file, 0, &sample.signed.roots(0), encoded).unwrap();
        macs.check(&proof, (sample.file.length, index), payload)
    }

    fn check_own(macs: &Macs, sample: &Sample, index: u32) -> Checked {
        check(macs, sample, index, &sample.signed.payloads(index..index + 1)).unwrap()
    }

    #[test]
    fn a_payload_is_hashed_once_in_each_process() {
        for length in [0, 1, SEGMENT_BYTES + 1] {
            let (sample, macs) = (Sample::new(0, 0, length), Macs::new(4096).unwrap());
            for index in 0..sample.file.segments() {
                let checks = [(); 3].map(|()| check_own(&macs, &sample, index));
                assert_eq!(checks, [Checked::ByHash, Checked::ByMac, Checked::ByMac]);
                assert_eq!(check_own(&Macs::new(4096).unwrap(), &sample, index), Checked::ByHash);
            }
        }
    }

    /// All of these share the one bucket.
    #[test]
    fn a_known_mac_vouches_for_no_other_bytes_and_no_other_place() {
        let samples = [0, 1].map(|number| Sample::new(0, number, 2 * SEGMENT_BYTES));
        let macs = Macs::new(0).unwrap();
        let places = [(&samples[0], 0), (&samples[0], 1), (&samples[1], 0), (&samples[1], 1)];
        places.iter().for_each(|&(sample, index)| _ = check_own(&macs, sample, index));
        let payloads = places.map(|(sample, index)| sample.signed.payloads(index..index + 1));
        for (at, &(sample, index)) in places.iter().enumerate() {
            let mut forgeries = Vec::from_iter(payloads.iter().map(|payload| payload.to_vec()));
            let own = forgeries.remove(at);
            forgeries.extend([own[1..].to_vec(), [&own[..], &[0]].concat(), Vec::new()]);
            for byte in [0, 15, 16, 8000, SEGMENT_BYTES - 1] {
                forgeries.push(own.clone());
                forgeries.last_mut().unwrap()[byte] ^= 1;
            }
            // A forgery that has been refused leaves no MAC for its second try.
            for forgery in forgeries.iter().chain(&forgeries) {
                assert!(check(&macs, sample, index, forgery).is_err());
            }
            assert_eq!(check_own(&macs, sample, index), Checked::ByMac);
        }
    }

    #[test]
    fn a_table_that_is_half_full_remembers_nearly_all() {
        let samples = Vec::from_iter((0..8).map(|number| Sample::new(0, number, MIB)));
        let macs = Macs::new(16 * 1024).unwrap();
        let pass = |()| {
            let all = samples.iter().flat_map(|sample| (0..64).map(move |index| (sample, index)));
            all.filter(|&(sample, index)| check_own(&macs, sample, index) == Checked::ByMac).count()
        };
        let [first, second] = [(); 2].map(pass);
        assert!(first == 0 && second > 512 * 3 / 4, "{first} and {second} of 512");
    }
}
