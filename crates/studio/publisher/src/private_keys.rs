//! Finds Ridgeline's own private keys by what is in a file, whatever it is called.

use std::collections::HashMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ridgeline_config::KEY_LINE_PREFIX;
use ridgeline_proof::{Hash, Name};
use ridgeline_release::{Manifest, Secret};

use crate::item::unreadable;
use crate::limits::KEY_FILE_BYTES_MAX;
use crate::{Error, Item, Opened, Publisher};

/// The first line of a private key in PEM, with the white space removed.
const PEM_START: &str = "-----BEGINPRIVATEKEY-----";

/// How the key of `ticket key` goes on: Ed25519 as PKCS #8.
const TICKET_KEY: &str = "MC4CAQAwBQYDK2VwBCIEI";

/// A file of 64 hex digits that has one of these extensions is a checksum, and not a secret.
const CHECKSUM_EXTENSIONS: [&str; 14] = [
    "sha",
    "sha2",
    "sha3",
    "sha256",
    "sha256sum",
    "sha256sums",
    "b3",
    "b3sum",
    "blake2",
    "blake3",
    "hash",
    "sum",
    "checksum",
    "digest",
];

/// What a search for private keys looks for, besides Ridgeline's key files.
#[derive(Clone, Default)]
pub struct KeySearch {
    /// Their digits are found anywhere in a file.
    pub secrets: Vec<Secret>,
    /// Lets a file through that holds only 64 hex digits, though that may be another secret.
    pub allow_hex_files: bool,
}

/// The bytes that a search has let through.
struct Harmless {
    digest: Hash,
    is_hex_file: bool,
}

/// Files in which a search has found no private key.
#[derive(Debug, Default)]
pub struct Searched {
    /// Those that hold only 64 hex digits, and are no checksums.
    pub hex_files: Vec<PathBuf>,
    digests: HashMap<PathBuf, Hash>,
}

impl Searched {
    /// The first file that a release has with other bytes than were searched, unless it is too long to be
    /// searched. `source_of` says where a path of the manifest was read from.
    pub fn first_swapped<'a>(
        &self,
        made: &'a Manifest,
        source_of: impl Fn(&str) -> PathBuf,
    ) -> Option<&'a str> {
        let mut short = made.files().filter(|(_, content)| content.length() <= KEY_FILE_BYTES_MAX);
        let swapped =
            short.find(|(path, it)| self.digests.get(&source_of(path)) != Some(&it.digest));
        swapped.map(|(path, _)| path)
    }
}

impl Publisher {
    /// Makes an item of `file`, unless it holds a private key: the operator's, a node's, a publisher's, a
    /// ticket key or a secret. The item can be published only with the bytes that were searched. Blocks.
    pub fn check(&self, name: Name, file: Opened, search: &KeySearch) -> Result<Item, Error> {
        if file.stamp().length > KEY_FILE_BYTES_MAX {
            return Ok(Item::open(name, file));
        }
        let digest = self.search_for_keys(&file, search)?.digest;
        Ok(Item::open(name, file).expecting(digest))
    }

    /// Fails if one of these files, given with their lengths, cannot be opened or holds a private key, as
    /// [`Publisher::check`] does. Gives those that hold only 64 hex digits, and are no checksums. Blocks.
    pub fn check_no_keys(
        &self,
        files: Vec<(PathBuf, u64)>,
        secrets: &[Secret],
    ) -> Result<Vec<PathBuf>, Error> {
        Ok(self.search_files(files, secrets)?.hex_files)
    }

    /// Like [`Publisher::check_no_keys`], and remembers what was searched. Blocks.
    pub fn search_files(
        &self,
        files: Vec<(PathBuf, u64)>,
        secrets: &[Secret],
    ) -> Result<Searched, Error> {
        let search = KeySearch { secrets: secrets.to_vec(), allow_hex_files: true };
        let check = |(path, length): (PathBuf, u64)| -> Result<_, Error> {
            let file = Opened::at(&path)?;
            if length.min(file.stamp().length) > KEY_FILE_BYTES_MAX {
                return Ok(None);
            }
            Ok(Some((path, self.search_for_keys(&file, &search)?)))
        };
        let found: Vec<_> =
            files.into_par_iter().map(check).filter_map(Result::transpose).collect();
        let mut searched = Searched::default();
        for file in found {
            let (path, Harmless { digest, is_hex_file }) = file?;
            if is_hex_file {
                searched.hex_files.push(path.clone());
            }
            searched.digests.insert(path, digest);
        }
        Ok(searched)
    }

    fn search_for_keys(&self, file: &Opened, search: &KeySearch) -> Result<Harmless, Error> {
        let path = file.path();
        let length = file.stamp().length.min(KEY_FILE_BYTES_MAX);
        let mut bytes = Vec::with_capacity(length as usize);
        file.read_from(0).take(length).read_to_end(&mut bytes).map_err(unreadable(path))?;
        let own = hex::encode(self.identity.secret().seed());
        let known = Vec::from_iter(search.secrets.iter().map(Secret::digits).chain([own]));
        let text = visible(&bytes);
        if holds_key(&text, &known) {
            return Err(Error::PrivateKey(path.into()));
        }
        let is_hex_file = is_key_digits(text.trim()) && !is_checksum(path);
        if is_hex_file && !search.allow_hex_files {
            return Err(Error::HexDigits(path.into()));
        }
        Ok(Harmless { digest: Hash::of(&bytes), is_hex_file })
    }
}

fn is_checksum(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    CHECKSUM_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known))
}

/// Only visible ASCII and line ends are looked at, so a key is found after an editor or a shell has
/// given it other line ends, a byte order mark or UTF-16.
fn visible(bytes: &[u8]) -> String {
    let mut visible = vec![0; bytes.len()];
    let mut count = 0;
    // Without a branch, which on a game's assets would go either way at random.
    for &byte in bytes {
        visible[count] = byte;
        count += usize::from(byte.is_ascii_graphic() | (byte == b'\n'));
    }
    visible.truncate(count);
    String::from_utf8(visible).expect("it is ASCII")
}

/// `known` are keys in lower-case hex.
fn holds_key(text: &str, known: &[String]) -> bool {
    let is_key_line = |rest: &str| rest.starts_with(|digit: char| digit.is_ascii_hexdigit());
    // In a setting or in JSON, a line's end is written `\n`.
    let is_ticket_key =
        |rest: &str| rest.trim_start_matches(['\n', '\\', 'r', 'n']).starts_with(TICKET_KEY);
    let lower = text.to_ascii_lowercase();
    known.iter().any(|digits| lower.contains(digits))
        || text.split(KEY_LINE_PREFIX).skip(1).any(is_key_line)
        || is_key_file(text)
        || text.split(PEM_START).skip(1).any(is_ticket_key)
}

fn is_key_digits(text: &str) -> bool {
    text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// A game's own settings may have a `secret` too. Ours say whose they are, or have no other field.
fn is_key_file(text: &str) -> bool {
    let is_secret = |line: &str| {
        let value = line.strip_prefix("secret=").and_then(|it| it.split('#').next());
        value.is_some_and(|it| is_key_digits(it.trim_matches(['"', '\''])))
    };
    let is_ours = |line: &str| {
        let starts = ["#", "version=", "secret=", "grant", "[grant", "body=", "signature="];
        line.is_empty() || starts.iter().any(|start| line.starts_with(start))
    };
    text.lines().any(is_secret) && (text.contains("#ARidgeline") || text.lines().all(is_ours))
}

#[cfg(test)]
mod tests {
    use ridgeline_config::{KeyFolder, PublisherKey};
    use ridgeline_proof::SecretKey;

    use super::*;

    #[test]
    fn a_key_is_found_however_it_was_saved_and_a_games_own_secret_is_not() {
        let (folder, studio) = (tempfile::tempdir().unwrap(), "studio".parse().unwrap());
        let key = PublisherKey::issue(&SecretKey::generate(), &studio);
        let path = KeyFolder::new(folder.path().into()).save(&studio, &key).unwrap();
        let (text, own) = (std::fs::read_to_string(path).unwrap(), "ab".repeat(32));
        let utf16 = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        for saved in [
            text.replace('\n', "\r\n").into_bytes(),
            text.split_once('\n').unwrap().1.into(),
            format!("my notes\n{text}more notes").into(),
            format!("KEY={own}").into(),
            format!("# The beta\nsecret = \"{}\" # until May\n", "ef".repeat(32)).into(),
            format!("RIDGELINE_KEY={}", key.to_line()).into(),
            format!("# Logins\n-----BEGIN PRIVATE KEY-----\r\n{TICKET_KEY}AAAA").into(),
            format!(r#"{{"key": "-----BEGIN PRIVATE KEY-----\n{TICKET_KEY}AAAA"}}"#).into(),
            utf16,
        ] {
            assert!(
                holds_key(&visible(&saved), std::slice::from_ref(&own)),
                "{}",
                String::from_utf8_lossy(&saved)
            );
        }
        let settings = format!("version = 1\nserver = \"a\"\nsecret = \"{}\"\n", "cd".repeat(32));
        assert!(!holds_key(&visible(settings.as_bytes()), &[own]));
    }
}
