//! How a launcher finds the caches on its network: one broadcast, and one answer from each.
//!
//! Both are `"RDGC" | 1 | the anchor (32) | port (2)`. A question has the port 0, so an answer is no
//! longer than its question, and is never taken for one.

use ridgeline_proof::PublicKey;

/// The UDP port that caches listen on for questions.
pub const PORT: u16 = 7399;

const MAGIC: &[u8] = b"RDGC\x01";

/// The length of either message.
pub const MESSAGE_BYTES: usize = MAGIC.len() + 32 + 2;

/// What one datagram says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message {
    /// Is there a cache for this overlay?
    Question,
    /// There is, at the sender's address and this TCP port.
    Answer(u16),
}

impl Message {
    /// The datagram, for the overlay of `anchor`.
    pub fn encode(self, anchor: &PublicKey) -> Vec<u8> {
        let port = match self {
            Self::Question => 0,
            Self::Answer(port) => port,
        };
        [MAGIC, &anchor.0, &port.to_be_bytes()].concat()
    }

    /// `None` for anything but a message about that overlay.
    pub fn decode(datagram: &[u8], anchor: &PublicKey) -> Option<Self> {
        let port = datagram.strip_prefix(MAGIC)?.strip_prefix(&anchor.0)?;
        Some(match u16::from_be_bytes(port.try_into().ok()?) {
            0 => Self::Question,
            port => Self::Answer(port),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_message_for_our_overlay_is_read() {
        let ours = PublicKey([1; 32]);
        for message in [Message::Question, Message::Answer(7400)] {
            let datagram = message.encode(&ours);
            assert_eq!(datagram.len(), MESSAGE_BYTES);
            assert_eq!(Message::decode(&datagram, &ours), Some(message));
            assert_eq!(Message::decode(&datagram, &PublicKey([2; 32])), None);
            assert_eq!(Message::decode(&[&datagram[..], &[0]].concat(), &ours), None);
            assert!(
                (0..MESSAGE_BYTES).all(|end| Message::decode(&datagram[..end], &ours).is_none())
            );
        }
    }
}
