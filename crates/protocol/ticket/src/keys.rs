//! The public keys of login services.

use std::path::{Path, PathBuf};
use std::{fs, io};

use base64::Engine;
use jsonwebtoken::jwk::{JwkSet, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use ridgeline_proof::PublicKey;
use serde_json::{Value, json};

use crate::BASE64;

/// Why a file of keys cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// It is missing, or may not be read.
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    /// Whoever stole it from an edge could make login tokens.
    #[error("{0} holds a private key or a shared secret, and an edge may have only public keys")]
    NotPublic(PathBuf),
    /// It has nothing to check a signature with.
    #[error("{0} holds no RSA, ECDSA or Ed25519 signing key, as PEM or as a JSON Web Key Set")]
    NoKey(PathBuf),
}

#[derive(Clone, Debug)]
struct Key {
    /// The `kid` that a key set gives it.
    id: Option<String>,
    key: DecodingKey,
}

/// The keys whose tickets are accepted. None is a shared secret.
#[derive(Clone, Debug)]
pub struct Keys(Vec<Key>);

impl Keys {
    /// Ed25519 keys, such as `ridgeline ticket key` makes.
    pub fn ed25519(keys: &[PublicKey]) -> Self {
        let key = |key: &PublicKey| Key { id: None, key: DecodingKey::from_ed_der(&key.0) };
        Self(keys.iter().map(key).collect())
    }

    /// Those keys, and the ones in `files`. Each file is public keys in PEM or a JSON Web Key Set.
    pub fn load(ed25519: &[PublicKey], files: &[PathBuf]) -> Result<Self, KeyError> {
        let mut keys = Self::ed25519(ed25519);
        for path in files {
            keys.0.extend(read(path)?);
        }
        Ok(keys)
    }

    /// The keys that may have signed a ticket which names the key `id`. A false ticket costs one check for
    /// each, so a ticket that names no key is tried against only one of those that have names.
    pub(crate) fn candidates(
        &self,
        family: AlgorithmFamily,
        id: Option<&str>,
    ) -> impl Iterator<Item = &DecodingKey> {
        let fitting = move || self.0.iter().filter(move |it| it.key.family() == family);
        let named =
            fitting().find(|it| it.id.is_some() && (id.is_none() || it.id.as_deref() == id));
        named.into_iter().chain(fitting().filter(|it| it.id.is_none())).map(|it| &it.key)
    }
}

fn read(path: &Path) -> Result<Vec<Key>, KeyError> {
    let text = fs::read_to_string(path).map_err(|e| KeyError::Unreadable(path.into(), e))?;
    let text = text.trim_start_matches('\u{feff}');
    let mut json: Value = serde_json::from_str(text).unwrap_or_default();
    if json.get("kty").is_some() {
        json = json!({"keys": [json]});
    }
    json.get_mut("keys").and_then(Value::as_array_mut).into_iter().flatten().for_each(trim_modulus);
    // `d` is the private part of every kind of key pair, and `k` a shared secret (RFC 7518).
    let is_secret = |key: &Value| key.get("d").or(key.get("k")).is_some();
    let listed = json["keys"].as_array();
    if text.contains("PRIVATE KEY-----") || listed.is_some_and(|keys| keys.iter().any(is_secret)) {
        return Err(KeyError::NotPublic(path.into()));
    }
    let mut keys = match serde_json::from_value::<JwkSet>(json) {
        Ok(set) => from_set(set),
        Err(_) => {
            let blocks = text.match_indices("-----BEGIN ").map(|(start, _)| &text[start..]);
            blocks.filter_map(from_pem).collect()
        }
    };
    keys.retain(|it| it.key.family() != AlgorithmFamily::Hmac);
    if keys.is_empty() { Err(KeyError::NoKey(path.into())) } else { Ok(keys) }
}

/// RFC 7518 forbids a leading zero byte and base64's padding, but some login services write them.
fn trim_modulus(jwk: &mut Value) {
    let written = jwk["n"].as_str().map(|text| text.trim_end_matches('='));
    if let Some(Ok(bytes)) = written.map(|text| BASE64.decode(text)) {
        let zeros = bytes.iter().take_while(|byte| **byte == 0).count();
        jwk["n"] = BASE64.encode(&bytes[zeros..]).into();
    }
}

/// A service's set may also hold keys for encryption, and kinds that are newer than this code.
fn from_set(set: JwkSet) -> Vec<Key> {
    let signing =
        set.keys.iter().filter(|jwk| jwk.common.public_key_use != Some(PublicKeyUse::Encryption));
    let key = |jwk| Some((jwk, DecodingKey::from_jwk(jwk).ok()?));
    signing.filter_map(key).map(|(jwk, key)| Key { id: jwk.common.key_id.clone(), key }).collect()
}

/// The key in the first block, if that holds one.
fn from_pem(pem: &str) -> Option<Key> {
    let readers = [DecodingKey::from_rsa_pem, DecodingKey::from_ec_pem, DecodingKey::from_ed_pem];
    readers.iter().find_map(|read| read(pem.as_bytes()).ok()).map(|key| Key { id: None, key })
}

#[cfg(test)]
mod tests {
    use base64::prelude::BASE64_STANDARD;
    use ridgeline_proof::SecretKey;

    use super::*;

    fn read_text(text: &str) -> Result<Vec<Key>, KeyError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        read(file.path())
    }

    #[test]
    fn a_key_set_is_read_however_it_was_saved() {
        let rsa = |modulus: String| json!({"kty": "RSA", "e": "AQAB", "n": modulus});
        let clean = rsa(BASE64.encode([0xc1; 256]));
        let mut padded = rsa(BASE64.encode([&[0][..], &[0xc1; 256]].concat()) + "=");
        for text in [format!("\u{feff}{}", json!({"keys": [padded]})), clean.to_string()] {
            assert_eq!(read_text(&text).unwrap().len(), 1, "{text}");
        }
        trim_modulus(&mut padded);
        assert_eq!(padded, clean);
        let named =
            json!({"kty": "OKP", "crv": "Ed25519", "alg": "Ed25519", "x": BASE64.encode([9; 32])});
        assert_eq!(read_text(&named.to_string()).unwrap().len(), 1);
        let private = json!({"kty": "OKP", "crv": "Ed25519", "x": "AA", "d": "AA"});
        assert!(matches!(read_text(&private.to_string()), Err(KeyError::NotPublic(_))));
    }

    #[test]
    fn every_key_in_a_pem_file_is_read() {
        /// What comes before an Ed25519 key in its `SubjectPublicKeyInfo` (RFC 8410).
        const PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
        let keys = [SecretKey::generate().public(), SecretKey::generate().public()];
        let blocks = keys.map(|key| {
            let body = BASE64_STANDARD.encode([PREFIX, &key.0].concat());
            format!("-----BEGIN PUBLIC KEY-----\n{body}\n-----END PUBLIC KEY-----\n")
        });
        let read = read_text(&blocks.join("# The next key\n")).unwrap();
        let bytes = read.iter().map(|it| it.key.try_get_as_bytes().unwrap());
        assert!(bytes.eq(keys.iter().map(|key| &key.0[..])));
    }
}
