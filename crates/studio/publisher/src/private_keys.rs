//! Finds Ridgeline's own private keys by what is in a file, whatever it is called.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use rayon::prelude::*;
use ridgeline_config::KEY_LINE_PREFIX;
use ridgeline_release::Secret;

use crate::item::unreadable;
use crate::limits::KEY_FILE_BYTES_MAX;
use crate::{Error, Publisher};

/// How `ticket key` begins: an Ed25519 key as PKCS #8, in PEM with the white space removed.
const TICKET_KEY: &str = "-----BEGINPRIVATEKEY-----MC4CAQAwBQYDK2VwBCIEI";

impl Publisher {
    /// Fails if one of these files, given with their lengths, cannot be opened or holds a private
    /// key: the operator's, a node's, a publisher's, a ticket key, a secret's file, or the digits of
    /// one of `secrets`. Gives those that hold only 64 hex digits, which may be another secret. Blocks.
    pub fn check_no_keys(
        &self,
        files: Vec<(PathBuf, u64)>,
        secrets: &[Secret],
    ) -> Result<Vec<PathBuf>, Error> {
        let own = hex::encode(self.identity.secret().seed());
        let known: Vec<_> = secrets.iter().map(Secret::digits).chain([own]).collect();
        let check = |(path, length): (PathBuf, u64)| {
            let wanted = if length > KEY_FILE_BYTES_MAX { 0 } else { length };
            let mut bytes = Vec::with_capacity(wanted as usize);
            File::open(&path)
                .and_then(|file| file.take(wanted).read_to_end(&mut bytes))
                .map_err(unreadable(&path))?;
            let text = visible(&bytes);
            if holds_key(&text, &known) {
                return Err(Error::PrivateKey(path));
            }
            Ok(is_key_digits(text.trim()).then_some(path))
        };
        let found: Vec<_> =
            files.into_par_iter().map(check).filter_map(Result::transpose).collect();
        found.into_iter().collect()
    }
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
    let lower = text.to_ascii_lowercase();
    known.iter().any(|digits| lower.contains(digits))
        || text.split(KEY_LINE_PREFIX).skip(1).any(is_key_line)
        || is_key_file(text)
        || text.chars().filter(|it| *it != '\n').take(TICKET_KEY.len()).eq(TICKET_KEY.chars())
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
