//! A long request, compressed. Those that list thousands of names repeat their folders and their roots.

use ridgeline_proof::{Invalid, codec};
use serde::{Deserialize, Serialize};

use crate::Request;
use crate::limits::{SQUEEZE_FACTOR_MAX, SQUEEZED_BYTES_MAX, SQUEEZED_BYTES_MIN};

/// A request's encoding, as a zstd frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Squeezed {
    length: u32,
    #[serde(with = "serde_bytes")]
    frame: Vec<u8>,
}

impl Request {
    /// Its encoding, or that of a shorter [`Request::Squeezed`].
    pub fn encode_squeezed(&self) -> Vec<u8> {
        let plain = codec::encode(self);
        if !(SQUEEZED_BYTES_MIN..=SQUEEZED_BYTES_MAX).contains(&plain.len()) {
            return plain;
        }
        let frame = zstd::bulk::compress(&plain, 1).unwrap_or_default();
        if frame.len() * SQUEEZE_FACTOR_MAX < plain.len() {
            return plain;
        }
        let squeezed = Self::Squeezed(Squeezed { length: plain.len() as u32, frame });
        std::cmp::min_by_key(plain, codec::encode(&squeezed), Vec::len)
    }

    /// The request that it stands for, which is never a squeezed one.
    pub fn unsqueezed(self) -> Result<Self, Invalid> {
        let Self::Squeezed(Squeezed { length, frame }) = self else { return Ok(self) };
        if length as usize > SQUEEZED_BYTES_MAX.min(frame.len() * SQUEEZE_FACTOR_MAX) {
            return Err(Invalid::Malformed);
        }
        let plain = zstd::bulk::decompress(&frame, length as usize).or(Err(Invalid::Malformed))?;
        match codec::decode(&plain)? {
            Self::Squeezed(_) => Err(Invalid::Malformed),
            request => Ok(request),
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::{Hash, Name};

    use super::*;

    fn keeps(name: impl Fn(u32) -> String) -> Request {
        Request::Keeps(Vec::from_iter((0..500).map(|at| name(at).parse::<Name>().unwrap())))
    }

    fn squeezed(plain: &[u8]) -> Request {
        let frame = zstd::bulk::compress(plain, 1).unwrap();
        Request::Squeezed(Squeezed { length: plain.len() as u32, frame })
    }

    #[test]
    fn a_long_request_shrinks_and_comes_back() {
        let request = keeps(|at| format!("/studio/game/1.4/{:.8}", Hash::of(&at.to_le_bytes())));
        let encoded = request.encode_squeezed();
        assert!(encoded.len() * 2 < codec::encode(&request).len());
        let decoded = codec::decode::<Request>(&encoded).unwrap().unsqueezed().unwrap();
        assert_eq!(codec::encode(&decoded), codec::encode(&request));
    }

    #[test]
    fn one_that_shrinks_too_far_is_sent_as_it_is_and_refused_otherwise() {
        let request = keeps(|_| "/studio/same".into());
        let plain = codec::encode(&request);
        assert_eq!(request.encode_squeezed(), plain);
        assert!(squeezed(&plain).unsqueezed().is_err());
    }

    #[test]
    fn squeezing_does_not_nest() {
        let once = squeezed(&codec::encode(&Request::Seating));
        assert!(matches!(once.clone().unsqueezed(), Ok(Request::Seating)));
        assert!(squeezed(&codec::encode(&once)).unsqueezed().is_err());
    }
}
