//! Every decoder of bytes from a peer, a disk or a user. The fuzz target and the property tests
//! both run this one list.
//!
//! No input may cause a panic. Beyond that, what parses must survive encoding and parsing again,
//! and what a verifier accepts must say what was signed.

mod catalogue;
mod control;
mod datagrams;
mod edges;
mod files;
mod mirrors;
mod packets;
mod paid;
mod proofs;
mod records;
mod releases;
mod state_files;
mod tickets;
mod uploads;
mod witnesses;

use std::io::Write;
use std::path::Path;

use ridgeline_proof::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// One decoder, and the checks that follow it.
#[derive(Clone, Copy, Debug)]
pub struct Decoder {
    /// For choosing it.
    pub name: &'static str,
    /// Inputs that it accepts, to start mutations from.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Whether it accepts the input. Panics if a property fails.
    pub feed: fn(&[u8]) -> bool,
}

/// The list.
pub fn all() -> impl Iterator<Item = Decoder> {
    let of_peers = [packets::ALL, proofs::ALL, control::ALL, releases::ALL, tickets::ALL];
    let of_disks = [files::ALL, state_files::ALL, edges::ALL, catalogue::ALL, records::ALL];
    of_peers
        .into_iter()
        .chain([datagrams::ALL, paid::ALL, witnesses::ALL])
        .chain(of_disks)
        .chain([uploads::ALL, mirrors::ALL])
        .flatten()
        .copied()
}

/// Decodes a message, and checks that its encoding is then stable.
fn message<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = codec::decode(bytes).ok()?;
    let encoded = codec::encode(&value);
    let again: T = codec::decode(&encoded).expect("what was encoded decodes");
    assert_eq!(codec::encode(&again), encoded);
    Some(value)
}

fn encode_each<T: Serialize>(values: impl IntoIterator<Item = T>) -> Vec<Vec<u8>> {
    values.into_iter().map(|value| codec::encode(&value)).collect()
}

/// For a decoder that reads its input from a path.
fn in_file<T>(bytes: &[u8], read: impl FnOnce(&Path) -> T) -> T {
    let mut file = tempfile::NamedTempFile::new().expect("a temporary file");
    file.write_all(bytes).expect("room for it");
    read(file.path())
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use fastrand::Rng;

    use super::*;

    fn mutate(mut bytes: Vec<u8>, random: &mut Rng) -> Vec<u8> {
        for _ in 0..random.u8(1..4) {
            // Most formats keep their lengths and kinds near the front.
            let reach = if random.bool() { bytes.len().min(64) } else { bytes.len() };
            let at = random.usize(..=reach);
            let end = bytes.len().min(at + random.usize(..10));
            match random.u8(..6) {
                0 => bytes.truncate(at),
                1 => _ = bytes.drain(at..end),
                2 => bytes.insert(at, random.u8(..)),
                3 => bytes[at..end].fill(if random.bool() { 0 } else { 0xff }),
                4 => random.fill(&mut bytes[at..end]),
                _ => {
                    bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << random.u8(..8))
                }
            }
        }
        bytes
    }

    #[test]
    fn every_decoder_accepts_its_samples() {
        for Decoder { name, samples, feed } in all() {
            assert!(!samples().is_empty(), "{name} has no sample");
            samples().iter().for_each(|sample| assert!(feed(sample), "{name} refuses {sample:?}"));
        }
    }

    #[test]
    fn every_decoder_survives_damaged_samples_and_refuses_some() {
        for Decoder { name, samples, feed } in all() {
            let (samples, mut refused) = (samples(), 0);
            for seed in 0..5000 {
                let random = &mut Rng::with_seed(seed);
                let input = mutate(samples[random.usize(..samples.len())].clone(), random);
                let accepted = catch_unwind(|| feed(&input));
                refused += u32::from(!accepted.unwrap_or_else(|_| panic!("{name}, seed {seed}")));
            }
            assert!(refused > 0, "{name} accepts anything");
        }
    }
}
