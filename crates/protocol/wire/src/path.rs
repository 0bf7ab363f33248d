//! One request as the path of an ordinary HTTP request, for networks that pass nothing else. The
//! response's body is the frames that answer it.

use std::fmt::Write;

use bytes::BytesMut;

use crate::frame::Request;

/// What such a path starts with. The rest is the request's encoding, in hexadecimal.
pub const ASK_PATH: &str = "/.ridgeline/ask/";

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
