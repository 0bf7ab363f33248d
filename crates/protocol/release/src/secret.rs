//! The secret of a secret release, and encryption with it.
//!
//! The cipher is AES-256-SIV (RFC 5297) with no nonce. Equal input gives equal output, which is what
//! lets two builds share stored bytes, and it reveals nothing else.

use std::borrow::Cow;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, fs, io};

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use ridgeline_proof::{Hash, Name, random_bytes};

/// What encrypting adds to a message's length.
pub const TAG_BYTES: usize = 16;

/// Why a secret cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    /// The file cannot be read.
    #[error("cannot read the secret in {0}: {1}")]
    Read(PathBuf, io::Error),
    /// The text is something else.
    #[error("it is not a secret, which is 64 hex digits or a file made by `ridgeline secret new`")]
    Malformed,
}

/// What a message is. One that was encrypted as one kind does not decrypt as another.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Check = 0,
    Manifest = 1,
    Chunk = 2,
    Frame = 3,
    DeltaIndex = 4,
    Patch = 5,
    Reclaimed = 6,
    Name = 7,
}

/// So many of a new secret's bytes are random. The rest tell its edition.
const RANDOM_BYTES: usize = 28;

/// 256 bits that encrypt and decrypt releases.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret {
    bytes: [u8; 32],
    key: [u8; 64],
}

impl Secret {
    /// Draws a new secret.
    pub fn generate() -> Self {
        Self::from_bytes(in_second_edition(random_bytes()))
    }

    /// Whether its releases have a [`crate::blind_name`]. A secret from before version 0.6 has releases without.
    pub fn has_blind_names(&self) -> bool {
        self.bytes == in_second_edition(self.bytes)
    }

    /// A hash of `name` that only its holders can make.
    pub(crate) fn tag(&self, name: &Name) -> Hash {
        Hash::of(&encrypt(Some(self), Purpose::Name, name.as_str().as_bytes()))
    }

    /// The secret with these bits.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let (mut hasher, mut key) =
            (blake3::Hasher::new_derive_key("Ridgeline release format 2, AES-256-SIV"), [0; 64]);
        hasher.update(&bytes).finalize_xof().fill(&mut key);
        Self { bytes, key }
    }

    /// Reads a file that holds [`Secret::to_text`], or the hex digits alone.
    pub fn load(path: &Path) -> Result<Self, SecretError> {
        let read =
            fs::File::open(path).and_then(|file| io::read_to_string(io::Read::take(file, 4096)));
        let parse = |text: String| text.parse().map_err(io::Error::other);
        read.and_then(parse).map_err(|cause| SecretError::Read(path.into(), cause))
    }

    /// The content of a secret's file.
    pub fn to_text(&self) -> String {
        format!("secret = \"{}\"\n", self.digits())
    }

    /// Its 64 hex digits, in lower case.
    pub fn digits(&self) -> String {
        hex::encode(self.bytes)
    }

    /// As [`crate::Header::secret_id`] gives it for a release with this secret.
    pub fn id(&self) -> Hash {
        Hash::of(&encrypt(Some(self), Purpose::Check, Vec::new()))
    }

    fn cipher(&self) -> Aes256Siv {
        Aes256Siv::new(&self.key.into())
    }
}

/// The edition is in the digits themselves, since players are often given those alone.
fn in_second_edition(mut bytes: [u8; 32]) -> [u8; 32] {
    let (random, edition) = bytes.split_at_mut(RANDOM_BYTES);
    let check = blake3::derive_key("Ridgeline secret, edition 2", random);
    edition.copy_from_slice(&check[..edition.len()]);
    bytes
}

impl FromStr for Secret {
    type Err = SecretError;

    fn from_str(text: &str) -> Result<Self, SecretError> {
        let text = text.trim_start_matches('\u{feff}');
        let setting = Vec::from_iter(text.lines().filter_map(|it| it.split('#').next())).join("\n");
        let digits = match setting.split_once('=') {
            Some((key, value)) if key.trim() == "secret" => value.trim().trim_matches(['"', '\'']),
            _ => text.trim(),
        };
        hex::FromHex::from_hex(digits).map(Self::from_bytes).or(Err(SecretError::Malformed))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Encrypts `plain`, if there is a secret.
pub(crate) fn encrypt<'a>(
    secret: Option<&Secret>,
    purpose: Purpose,
    plain: impl Into<Cow<'a, [u8]>>,
) -> Cow<'a, [u8]> {
    let plain = plain.into();
    let Some(secret) = secret else { return plain };
    secret.cipher().encrypt([[purpose as u8]], &plain).expect("one header is allowed").into()
}

/// Undoes [`encrypt`]. `None` if another secret made it, or if it is damaged.
pub(crate) fn decrypt<'a>(
    secret: Option<&Secret>,
    purpose: Purpose,
    stored: &'a [u8],
) -> Option<Cow<'a, [u8]>> {
    let Some(secret) = secret else { return Some(stored.into()) };
    secret.cipher().decrypt([[purpose as u8]], stored).ok().map(Cow::Owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_secret_has_blind_names_and_its_digits_say_so() {
        assert!(Secret::generate().digits().parse::<Secret>().unwrap().has_blind_names());
        assert!(!Secret::from_bytes([7; 32]).has_blind_names());
    }

    #[test]
    fn a_secrets_file_may_have_comments() {
        let secret = Secret::generate();
        let noted = format!("# Für 1.4\r\nsecret = '{}' # a = b\r\n\r\n", secret.digits());
        assert_eq!(noted.parse::<Secret>().unwrap(), secret);
        assert!(format!("# {}", secret.to_text()).parse::<Secret>().is_err());
        assert!(secret.to_text().repeat(2).parse::<Secret>().is_err());
    }
}
