//! A manifest as a file: `format (1) | header length (4) | header | body`.
//!
//! The header lists the body's own chunks, so an install that has another manifest fetches only the
//! parts of this one that differ. A secret release is published with each of those chunks encrypted,
//! and an install keeps it decrypted.

use std::io::Read;

use rayon::prelude::*;
use ridgeline_proof::{Hash, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::limits::{MANIFEST_BYTES_MAX, MANIFEST_CHUNKS_AT_ONCE, MANIFEST_WINDOW_BYTES};
use crate::secret::{Purpose, decrypt, encrypt};
use crate::{Chunk, Content, Layout, Manifest, ManifestError, Secret, pieces};

const FORMAT: u8 = 2;
/// The same, but the body ends with [`crate::Parts`]. Version 0.3.1 refuses it, so it is used only for those.
const FORMAT_WITH_PARTS: u8 = 3;
/// It has no [`Layout`], and its header is the list of chunks alone.
const FIRST_FORMAT: u8 = 1;
const PREFIX_BYTES: usize = 5;

/// What comes before a manifest's body.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// Where the body starts.
    #[serde(skip)]
    pub length: usize,
    /// If the body is encrypted: the empty message, encrypted with the same secret.
    check: Option<Vec<u8>>,
    /// The body's chunks.
    pub chunks: Vec<Chunk>,
}

impl Header {
    /// The length of what comes before the body of a manifest or a delta, given the first five
    /// bytes or more.
    pub fn length_of(start: &[u8]) -> Result<usize, ManifestError> {
        match start.first_chunk::<PREFIX_BYTES>().ok_or(ManifestError::Malformed)? {
            [FIRST_FORMAT | FORMAT | FORMAT_WITH_PARTS, length @ ..] => {
                Ok(PREFIX_BYTES.saturating_add(u32::from_be_bytes(*length) as usize))
            }
            [format, ..] => Err(ManifestError::Format(*format)),
        }
    }

    /// Reads the header, given the manifest's first [`Header::length_of`] bytes or more.
    pub fn decode(start: &[u8]) -> Result<Self, ManifestError> {
        let (header, _) = split_prefixed(start)?;
        let decoded = match start[0] {
            FIRST_FORMAT => {
                codec::decode(header).map(|chunks| Self { length: 0, check: None, chunks })
            }
            _ => codec::decode(header),
        };
        Ok(Self {
            length: PREFIX_BYTES + header.len(),
            ..decoded.or(Err(ManifestError::Malformed))?
        })
    }

    /// Equal for two releases if they have the same secret. `None` for a public one.
    pub fn secret_id(&self) -> Option<Hash> {
        self.check.as_deref().map(Hash::of)
    }

    /// The secret to read the body with: `secret` if it is the right one, or none if none is needed.
    pub fn admit<'a>(
        &self,
        secret: Option<&'a Secret>,
    ) -> Result<Option<&'a Secret>, ManifestError> {
        match (&self.check, secret) {
            (None, _) => Ok(None),
            (Some(_), None) => Err(ManifestError::NoSecret),
            (Some(check), _) if decrypt(secret, Purpose::Check, check).is_some() => Ok(secret),
            _ => Err(ManifestError::WrongSecret),
        }
    }
}

impl Manifest {
    /// Refuses a manifest of this many bytes if that is too many.
    pub fn check_length(length: u64) -> Result<(), ManifestError> {
        (length <= MANIFEST_BYTES_MAX).then_some(()).ok_or(ManifestError::TooLarge(length))
    }

    /// The bytes that an install keeps. Unless the release is secret, they are also those to publish.
    pub fn encode(&self) -> Result<Vec<u8>, ManifestError> {
        let body = (self.entries(), self.layout());
        let bytes = match self.parts() {
            Some(parts) => with_header(FORMAT_WITH_PARTS, &codec::encode(&(body, parts))),
            None => with_header(FORMAT, &codec::encode(&body)),
        };
        Self::check_length(bytes.len() as u64).map(|()| bytes)
    }

    /// Reads and checks a manifest that is not encrypted. Entries and blocks take far more memory
    /// than their shortest encodings, so a false one is refused before the rest are built.
    pub fn decode(bytes: &[u8]) -> Result<Self, ManifestError> {
        Self::read(bytes)
    }

    /// As [`Manifest::decode`], without ever holding all the bytes. A failure to read counts as damage.
    pub fn read(source: impl Read) -> Result<Self, ManifestError> {
        let mut window = Window { source, bytes: Vec::new(), used: 0 };
        window.read_more(PREFIX_BYTES)?;
        window.read_more(Header::length_of(&window.bytes)?)?;
        let header = Header::decode(&window.bytes)?;
        header.admit(None)?;
        let format = window.bytes[0];
        window.used = header.length;

        let mut manifest = Self::default();
        let count = window.take()?;
        Self::check_count(count)?;
        for _ in 0..count {
            manifest.push(window.take()?)?;
        }
        window.read_more(MANIFEST_BYTES_MAX as usize)?;
        let mut body = &window.bytes[..];
        let mut layout = Layout::default();
        if format != FIRST_FORMAT {
            // A layout begins with its number of blocks.
            let chunks: usize = manifest.files().map(|(_, content)| content.chunks.len()).sum();
            if take::<usize>(&mut { body })? > chunks + 1 {
                return Err(ManifestError::Malformed);
            }
            layout = take(&mut body)?;
        }
        if format == FORMAT_WITH_PARTS {
            manifest = manifest.with_parts(Some(take(&mut body)?))?;
        }
        if body.is_empty() { manifest.with_layout(layout) } else { Err(ManifestError::Malformed) }
    }

    /// Turns what [`Manifest::encode`] made into what a secret release publishes. The same input
    /// always gives the same output.
    pub fn encrypt(encoded: &[u8], secret: &Secret) -> Result<Vec<u8>, ManifestError> {
        let mut published = Vec::new();
        write_encrypted(encoded, secret, |bytes| published.extend_from_slice(bytes))?;
        Self::check_length(published.len() as u64).map(|()| published)
    }

    /// The digest of what [`Manifest::encrypt`] gives, found without the memory for that.
    pub fn encrypted_digest(encoded: &[u8], secret: &Secret) -> Result<Hash, ManifestError> {
        let mut hasher = blake3::Hasher::new();
        write_encrypted(encoded, secret, |bytes| _ = hasher.update(bytes))?;
        Ok(hasher.finalize().into())
    }

    /// Turns a published manifest, secret or not, into what [`Manifest::decode`] reads.
    pub fn decrypt(published: Vec<u8>, secret: Option<&Secret>) -> Result<Vec<u8>, ManifestError> {
        let header = Header::decode(&published)?;
        let secret @ Some(_) = header.admit(secret)? else { return Ok(published) };
        let (mut rest, mut body) = (&published[header.length..], Vec::new());
        for chunk in &header.chunks {
            let stored = rest.split_off(..chunk.length.into());
            let plain = stored.and_then(|stored| decrypt(secret, Purpose::Manifest, stored));
            body.extend_from_slice(&plain.ok_or(ManifestError::Malformed)?);
        }
        Ok(with_header(published[0], &body))
    }
}

/// The header lists the chunks as they are stored, so each is encrypted once for that and once for the body.
fn write_encrypted(
    encoded: &[u8],
    secret: &Secret,
    mut write: impl FnMut(&[u8]),
) -> Result<(), ManifestError> {
    let pieces = pieces(split_prefixed(encoded)?.1);
    let stored = |piece: &&[u8]| encrypt(Some(secret), Purpose::Manifest, *piece).into_owned();
    let chunks =
        pieces.par_iter().with_min_len(32).map(|piece| Chunk::of(&stored(piece))).collect();
    let check = Some(encrypt(Some(secret), Purpose::Check, Vec::new()).into_owned());
    write(&in_format(encoded[0], &codec::encode(&Header { length: 0, check, chunks }), &[]));
    for some in pieces.chunks(MANIFEST_CHUNKS_AT_ONCE) {
        write(&some.par_iter().with_min_len(32).map(stored).collect::<Vec<_>>().concat());
    }
    Ok(())
}

/// The part of a manifest that is being decoded.
struct Window<R> {
    source: R,
    bytes: Vec<u8>,
    used: usize,
}

impl<R: Read> Window<R> {
    /// Drops the used bytes, and adds up to so many. Says whether there were any.
    fn read_more(&mut self, count: usize) -> Result<bool, ManifestError> {
        self.bytes.drain(..std::mem::take(&mut self.used));
        let read = self.source.by_ref().take(count as u64).read_to_end(&mut self.bytes);
        Ok(read.or(Err(ManifestError::Malformed))? > 0)
    }

    /// Decodes the next value.
    fn take<T: DeserializeOwned>(&mut self) -> Result<T, ManifestError> {
        loop {
            let unused = &self.bytes[self.used..];
            let more = unused.len().max(MANIFEST_WINDOW_BYTES);
            match postcard::take_from_bytes(unused).map(|(value, rest)| (value, rest.len())) {
                Ok((value, left)) => {
                    self.used = self.bytes.len() - left;
                    return Ok(value);
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) if self.read_more(more)? => {}
                Err(_) => return Err(ManifestError::Malformed),
            }
        }
    }
}

/// Decodes the value at the start of `bytes`, and moves past it.
fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, ManifestError> {
    let (value, rest) = postcard::take_from_bytes(bytes).or(Err(ManifestError::Malformed))?;
    *bytes = rest;
    Ok(value)
}

fn with_header(format: u8, body: &[u8]) -> Vec<u8> {
    let chunks = Content::of(body).expect("a slice can be read").chunks;
    in_format(format, &codec::encode(&Header { length: 0, check: None, chunks }), body)
}

/// `format | header length | header | body`.
pub(crate) fn prefixed(header: &[u8], body: &[u8]) -> Vec<u8> {
    in_format(FORMAT, header, body)
}

fn in_format(format: u8, header: &[u8], body: &[u8]) -> Vec<u8> {
    [&[format], &(header.len() as u32).to_be_bytes()[..], header, body].concat()
}

/// The header and the body, as far as `bytes` has it.
pub(crate) fn split_prefixed(bytes: &[u8]) -> Result<(&[u8], &[u8]), ManifestError> {
    let split = bytes.split_at_checked(Header::length_of(bytes)?);
    split.map(|(head, body)| (&head[PREFIX_BYTES..], body)).ok_or(ManifestError::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, Node};

    #[test]
    fn a_manifest_of_several_windows_comes_back_whole_and_a_cut_one_does_not() {
        let entries =
            [("a", 3), ("b", 900_000_u32), ("c", 200_000), ("d", 1)].map(|(path, count)| {
                let chunks = (0..count).map(|number| Chunk::of(&number.to_le_bytes())).collect();
                let content = Content { digest: Hash::ZERO, chunks };
                Entry { path: path.into(), node: Node::File { executable: false, content } }
            });
        let manifest = Manifest::new(entries.into()).unwrap();
        let encoded = manifest.encode().unwrap();
        assert!(encoded.len() > 2 * MANIFEST_WINDOW_BYTES);
        assert!(Manifest::decode(&encoded) == Ok(manifest));
        assert!(Manifest::decode(&encoded[..encoded.len() - 100]).is_err());

        let secret = Secret::generate();
        let published = Manifest::encrypt(&encoded, &secret).unwrap();
        assert_eq!(Manifest::encrypted_digest(&encoded, &secret), Ok(Hash::of(&published)));
        assert!(Manifest::decrypt(published, Some(&secret)) == Ok(encoded));
    }
}
