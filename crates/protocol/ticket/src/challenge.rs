//! A relay's challenge, as it is sent.
//!
//! Whoever sees a launcher's datagrams can forge the relay's answers, and so have the launcher prove the
//! challenge of the forger's own session. That gains nothing in a strict session, whose asks need vouchers.
//! So an edge's other challenges begin with [`LAX`], and a holder that can vouch never answers those.

use ridgeline_proof::PublicKey;

const LAX: [u8; 8] = *b"lax-asks";

/// A challenge that is safe to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge {
    /// What the proof signs.
    pub key: PublicKey,
    /// Whether the relay takes vouchers. One of 0.4.0 does not.
    pub is_strict: bool,
}

impl Challenge {
    /// What an edge gives a session that will not vouch for its asks. `random` is of that session alone.
    pub fn lax(mut random: PublicKey) -> Self {
        random.0[..LAX.len()].copy_from_slice(&LAX);
        Self { key: random, is_strict: false }
    }

    /// The relay's answer.
    pub fn encode(&self) -> Vec<u8> {
        [&self.key.0[..], if self.is_strict { &[1] } else { &[] }].concat()
    }

    /// Reads the answer to an ask for a strict challenge. `None` if no honest relay gives that.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (key, rest) = bytes.split_first_chunk().filter(|(key, _)| !key.starts_with(&LAX))?;
        Some(Self { key: PublicKey(*key), is_strict: !rest.is_empty() })
    }
}
