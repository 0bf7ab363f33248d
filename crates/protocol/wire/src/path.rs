//! One request as the path of an ordinary HTTP request, for networks that pass nothing else. The
//! response's body is the frames that answer it.

use std::fmt::Write;

use bytes::{Buf, Bytes, BytesMut};
use ridgeline_proof::Invalid;
use ridgeline_proof::limits::SEGMENT_BYTES;

use crate::frame::{HEADER_BYTES, Header, Kind, Request};

/// What such a path starts with. The rest is the request's encoding, in hexadecimal.
pub const ASK_PATH: &str = "/.ridgeline/ask/";

/// The header in which each such request carries its asker's ticket, since it has no hello.
pub const TICKET_HEADER: &str = "ridgeline-ticket";

/// The header in which it repeats the path of the request that proved that ticket.
pub const PROOF_HEADER: &str = "ridgeline-proof";

/// The header in which the ticket's key signs the request's own path. Without it the proof does not count,
/// and it counts only at the first address that uses it.
pub const SEAL_HEADER: &str = "ridgeline-seal";

/// The query by which such a request states its asker's level, since it has no connection of its own
/// to state it on. Without it, a relay of level 2 counts a download twice.
pub fn level_query(level: u8) -> String {
    format!("?level={level}")
}

impl Request {
    /// The path that carries it.
    pub fn to_path(&self) -> String {
        let (mut bytes, mut path) = (Vec::new(), ASK_PATH.to_owned());
        self.encode(&mut bytes);
        for byte in bytes {
            write!(path, "{byte:02x}").expect("a string takes anything");
        }
        path
    }

    /// The request that a path carries, if it is exactly one.
    pub fn from_path(path: &str) -> Option<Self> {
        let digits = path.strip_prefix(ASK_PATH)?.as_bytes();
        if digits.len() > 2 * Self::ENCODED_BYTES_MAX {
            return None;
        }
        let digit = |byte: &u8| char::from(*byte).to_digit(16);
        let byte = |pair: &[u8]| Some((digit(pair.first()?)? * 16 + digit(pair.get(1)?)?) as u8);
        let mut bytes = digits.chunks(2).map(byte).collect::<Option<BytesMut>>()?;
        Self::decode(&mut bytes).ok().flatten().filter(|_| bytes.is_empty())
    }
}

/// Cuts one such body into frames as it arrives, so that those of other bodies can pass between.
#[derive(Debug, Default)]
pub struct Splitter {
    /// The header of what remains of the current frame.
    rest: Option<Header>,
}

impl Splitter {
    /// Takes a frame off `input`, or a data frame's whole segments as a frame of their own.
    pub fn next_frame(&mut self, input: &mut BytesMut) -> Result<Option<Bytes>, Invalid> {
        if self.rest.is_none()
            && let Some(&bytes) = input.first_chunk()
        {
            self.rest = Some(Header::decode(bytes)?);
            input.advance(HEADER_BYTES);
        }
        let Some(rest) = &mut self.rest else { return Ok(None) };
        let mut part = *rest;
        if input.len() >= rest.length {
            self.rest = None;
        } else if rest.kind == Kind::Data && input.len() >= SEGMENT_BYTES {
            (part.length, part.last) = (input.len() - input.len() % SEGMENT_BYTES, false);
            rest.length -= part.length;
        } else {
            return Ok(None);
        }
        Ok(Some([&part.encode()[..], &input.split_to(part.length)].concat().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_carries_one_whole_request() {
        let path = Request::Level(1).to_path();
        assert_eq!(path, "/.ridgeline/ask/ffffff01ff");
        assert_eq!(Request::from_path(&path), Some(Request::Level(1)));
        for bad in ["", "ffffff01f", "ffffff01ff00", "ffffff01fg", "éé"] {
            assert_eq!(Request::from_path(&format!("{ASK_PATH}{bad}")), None, "{bad}");
        }
    }
}
