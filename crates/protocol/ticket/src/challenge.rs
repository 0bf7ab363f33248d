//! A relay's challenge, as it is sent.
//!
//! Whoever sees a launcher's datagrams can forge the relay's answers, and so have the launcher prove the
//! challenge of the forger's own session. That gains nothing, since a session's asks need vouchers. But a
//! relay of level 2 also has sessions that need none. Their challenges begin with [`LAX`], and are never answered.

use ridgeline_proof::PublicKey;

const LAX: [u8; 8] = *b"lax-asks";

/// A challenge that is safe to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge {
    /// What the proof signs.
    pub key: PublicKey,
}

impl Challenge {
    /// The relay's answer: the key, and the byte 1.
    pub fn encode(&self) -> Vec<u8> {
        [&self.key.0[..], &[1]].concat()
    }

    /// Reads that answer. `None` if its session would need no vouchers.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (key, rest) = bytes.split_first_chunk()?;
        (!rest.is_empty() && !key.starts_with(&LAX)).then_some(Self { key: PublicKey(*key) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_challenge_of_a_session_without_vouchers_is_answered() {
        let mut challenge = Challenge { key: PublicKey([7; 32]) };
        assert_eq!(Challenge::decode(&challenge.encode()), Some(challenge));
        assert_eq!(Challenge::decode(&challenge.key.0), None);
        challenge.key.0[..LAX.len()].copy_from_slice(&LAX);
        assert_eq!(Challenge::decode(&challenge.encode()), None);
    }
}
