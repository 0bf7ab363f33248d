//! The public keys of login services.

use std::path::{Path, PathBuf};
use std::{fs, io};

use base64::Engine;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey};
use ridgeline_proof::PublicKey;
use serde_json::{Value, json};

use crate::{BASE64, algorithm_named};

/// The signing library checks nothing with a shorter RSA modulus.
const MODULUS_BYTES_MIN: usize = 256;

/// An RSA key of that size as PKCS #1 has it, with an exponent of one byte.
const RSA_DER_BYTES_MIN: usize = MODULUS_BYTES_MIN + 12;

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
    /// It begins as JSON, and has a slip.
    #[error("{0} is not valid JSON: {1}")]
    Syntax(PathBuf, serde_json::Error),
    /// It has keys, and none of them can check a ticket. This says why.
    #[error("no key in {0} can check a ticket: {1}")]
    Unusable(PathBuf, String),
}

#[derive(Clone, Debug)]
struct Key {
    /// The `kid` that a key set gives it.
    id: Option<String>,
    /// The only algorithm that it may check, if its set names one (RFC 8725, section 3.1).
    algorithm: Option<Algorithm>,
    key: DecodingKey,
    /// The file that it was loaded from.
    file: Option<PathBuf>,
}

impl Key {
    fn bare(key: DecodingKey) -> Self {
        Self { id: None, algorithm: None, key, file: None }
    }

    fn checks(&self, algorithm: Algorithm) -> bool {
        self.key.family() == algorithm.family() && self.algorithm.is_none_or(|own| own == algorithm)
    }
}

/// The keys whose tickets are accepted. None is a shared secret.
#[derive(Clone, Debug)]
pub struct Keys(Vec<Key>);

impl Keys {
    /// Ed25519 keys, such as `ridgeline ticket key` makes.
    pub fn ed25519(keys: &[PublicKey]) -> Self {
        let key = |key: &PublicKey| Key::bare(DecodingKey::from_ed_der(&key.0));
        Self(keys.iter().map(key).collect())
    }

    /// Those keys, and the ones in `files`. Each file is public keys in PEM or a JSON Web Key Set.
    pub fn load(ed25519: &[PublicKey], files: &[PathBuf]) -> Result<Self, KeyError> {
        let (keys, errors) = Self::ed25519(ed25519).reloaded(files);
        errors.into_iter().next().map_or(Ok(keys), Err)
    }

    /// With the keys that `files` have now. One that cannot be used keeps its earlier keys, since it may
    /// be half written, and gives an error.
    pub fn reloaded(&self, files: &[PathBuf]) -> (Self, Vec<KeyError>) {
        let from = |file| self.0.iter().filter(move |key| key.file.as_ref() == file).cloned();
        let (mut keys, mut errors) = (Vec::from_iter(from(None)), Vec::new());
        for (_, path) in files.iter().enumerate().filter(|(at, path)| !files[..*at].contains(path))
        {
            match read(path) {
                Ok(found) => {
                    keys.extend(
                        found.into_iter().map(|key| Key { file: Some(path.clone()), ..key }),
                    );
                }
                Err(error) => {
                    keys.extend(from(Some(path)));
                    errors.push(error);
                }
            }
        }
        (Self(keys), errors)
    }

    /// The keys in a publisher's account. Text that has none gives none.
    pub fn of_account(text: &str) -> Self {
        Self(parse(text, Path::new("the account")).unwrap_or_default())
    }

    /// The keys of a file as a key set, for a publisher's account. Anyone can read that, so it is made
    /// from the parsed keys, and has none of the file's own text.
    pub fn text_for_account(path: &Path) -> Result<String, KeyError> {
        let mut keys = Vec::new();
        for Key { id, algorithm, key, .. } in read(path)? {
            let mut jwk = Jwk::from_decoding_key(&key, algorithm)
                .map_err(|cause| KeyError::Unusable(path.into(), cause.to_string()))?;
            jwk.common.key_id = id;
            keys.push(jwk);
        }
        Ok(json!({ "keys": keys }).to_string())
    }

    /// The keys that may have signed a ticket which names the key `id`. A false ticket costs one check for
    /// each, so a ticket that names no key is tried against only one of those that have names.
    pub(crate) fn candidates(
        &self,
        algorithm: Algorithm,
        id: Option<&str>,
    ) -> impl Iterator<Item = &DecodingKey> {
        let fitting = move || self.0.iter().filter(move |key| key.checks(algorithm));
        let named =
            fitting().find(|it| it.id.is_some() && (id.is_none() || it.id.as_deref() == id));
        named.into_iter().chain(fitting().filter(|it| it.id.is_none())).map(|it| &it.key)
    }
}

fn read(path: &Path) -> Result<Vec<Key>, KeyError> {
    parse(&read_text(path)?, path)
}

fn read_text(path: &Path) -> Result<String, KeyError> {
    let text = fs::read_to_string(path).map_err(|e| KeyError::Unreadable(path.into(), e))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// `path` is for messages.
fn parse(text: &str, path: &Path) -> Result<Vec<Key>, KeyError> {
    if text.contains("PRIVATE KEY-----") {
        return Err(KeyError::NotPublic(path.into()));
    }
    let found: Vec<_> = if text.trim_start().starts_with('{') {
        let json = serde_json::from_str(text).map_err(|e| KeyError::Syntax(path.into(), e))?;
        let listed = listed_keys(json);
        // `d` is the private part of every kind of key pair, and `k` a shared secret (RFC 7518).
        if listed.iter().any(|jwk| !jwk["d"].is_null() || !jwk["k"].is_null()) {
            return Err(KeyError::NotPublic(path.into()));
        }
        listed.into_iter().map(from_jwk).collect()
    } else {
        text.match_indices("-----BEGIN ").map(|(start, _)| from_pem(&text[start..])).collect()
    };

    // A service's set may also hold keys for encryption, and kinds that are newer than this code.
    let mut keys = Vec::new();
    let mut faults = Vec::new();
    for (number, key) in (1..).zip(found) {
        match key.and_then(with_usable_size) {
            Ok(key) => keys.push(key),
            Err(Unfit::OtherUse(why)) => faults.push(format!("key {number} {why}")),
            Err(Unfit::Faulty(why)) => {
                tracing::warn!("key {number} of {} is left out: it {why}", path.display());
                faults.push(format!("key {number} {why}"));
            }
        }
    }
    match (keys.is_empty(), faults.is_empty()) {
        (false, _) => Ok(keys),
        (true, true) => Err(KeyError::NoKey(path.into())),
        (true, false) => Err(KeyError::Unusable(path.into(), faults.join("; "))),
    }
}

/// Why one key of a file checks no tickets, as the rest of a sentence.
enum Unfit {
    /// It is not meant to.
    OtherUse(String),
    /// It may be meant to, so the operator should know.
    Faulty(String),
}

/// The members of a key set, or a lone key.
fn listed_keys(mut json: Value) -> Vec<Value> {
    match json.get_mut("keys").map(Value::take) {
        Some(Value::Array(keys)) => keys,
        _ if json.get("kty").is_some() => vec![json],
        _ => Vec::new(),
    }
}

/// RFC 7518 forbids a leading zero byte and base64's padding, but some login services write them.
fn trim_modulus(jwk: &mut Value) {
    let written = jwk["n"].as_str().map(|text| text.trim_end_matches('='));
    if let Some(Ok(bytes)) = written.map(|text| BASE64.decode(text)) {
        let zeros = bytes.iter().take_while(|byte| **byte == 0).count();
        jwk["n"] = BASE64.encode(&bytes[zeros..]).into();
    }
}

/// Heeds all three fields that say what a key is for (RFC 7517, section 4).
fn from_jwk(mut jwk: Value) -> Result<Key, Unfit> {
    if !jwk["use"].is_null() && jwk["use"] != "sig" {
        return Err(Unfit::OtherUse(format!("has the use {}, not \"sig\"", jwk["use"])));
    }
    if jwk["key_ops"].as_array().is_some_and(|operations| !operations.contains(&json!("verify"))) {
        return Err(Unfit::OtherUse("lacks \"verify\" in its key_ops".into()));
    }
    let unknown = || Unfit::OtherUse(format!("is for the algorithm {}", jwk["alg"]));
    let algorithm = jwk["alg"].as_str().map(|name| algorithm_named(name).ok_or_else(unknown));
    let algorithm = algorithm.transpose()?;
    trim_modulus(&mut jwk);
    let modulus = jwk["n"].as_str().and_then(|text| BASE64.decode(text).ok());
    if modulus.is_some_and(|modulus| modulus.len() < MODULUS_BYTES_MIN) {
        return Err(short_modulus());
    }
    let unreadable = |cause: &dyn std::fmt::Display| {
        Unfit::Faulty(format!("is no whole RSA, P-256, P-384 or Ed25519 key ({cause})"))
    };
    let jwk: Jwk = serde_json::from_value(jwk).map_err(|cause| unreadable(&cause))?;
    let key = DecodingKey::from_jwk(&jwk).map_err(|cause| unreadable(&cause))?;
    match algorithm {
        Some(algorithm) if algorithm.family() != key.family() => {
            Err(Unfit::Faulty(format!("is of another type than its alg, {algorithm:?}, needs")))
        }
        _ => Ok(Key { id: jwk.common.key_id, algorithm, key, file: None }),
    }
}

/// The key in the first block.
fn from_pem(pem: &str) -> Result<Key, Unfit> {
    let readers = [DecodingKey::from_rsa_pem, DecodingKey::from_ec_pem, DecodingKey::from_ed_pem];
    let key = readers.iter().find_map(|read| read(pem.as_bytes()).ok()).map(Key::bare);
    key.ok_or_else(|| Unfit::Faulty("is no whole RSA, ECDSA or Ed25519 public key in PEM".into()))
}

/// The library reads keys of any size, and then fails every signature.
fn with_usable_size(key: Key) -> Result<Key, Unfit> {
    let Ok(bytes) = key.key.try_get_as_bytes() else { return Ok(key) };
    match (key.key.family(), bytes.len()) {
        (AlgorithmFamily::Rsa, ..RSA_DER_BYTES_MIN) => Err(short_modulus()),
        // The points of P-256 and P-384, uncompressed.
        (AlgorithmFamily::Rsa, _) | (AlgorithmFamily::Ec, 65 | 97) | (AlgorithmFamily::Ed, 32) => {
            Ok(key)
        }
        _ => Err(Unfit::Faulty("is no whole key on P-256, P-384 or Ed25519".into())),
    }
}

fn short_modulus() -> Unfit {
    Unfit::Faulty("has fewer than 2,048 bits".into())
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
    fn a_key_that_can_check_nothing_is_refused_with_the_cause() {
        let rsa = |changes: Value| {
            let mut jwk = json!({"kty": "RSA", "e": "AQAB", "n": BASE64.encode([0xc1; 256])});
            jwk.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
            json!({"keys": [jwk]}).to_string()
        };
        for (text, cause) in [
            (rsa(json!({"use": "enc"})), "has the use \"enc\""),
            (rsa(json!({"key_ops": ["encrypt"]})), "key_ops"),
            (rsa(json!({"alg": "RSA-OAEP"})), "RSA-OAEP"),
            (rsa(json!({"alg": "ES256"})), "another type"),
            (rsa(json!({"n": BASE64.encode([0xc1; 128])})), "2,048 bits"),
            (rsa(json!({"n": "not base64!"})), "key 1 is no whole"),
            (rsa(json!({"kty": "OKP", "crv": "Ed25519", "x": "AAAA"})), "key 1 is no whole"),
            (rsa(json!({})).replace("}]", "},]"), "trailing comma at line 1"),
            (r#"{"keys": [7]}"#.into(), "key 1 is no whole"),
            ("-----BEGIN PUBLIC KEY-----\nAAAA\n".into(), "key 1 is no whole"),
        ] {
            let error = read_text(&text).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
        assert!(
            read_text(&rsa(json!({"use": "sig", "key_ops": ["verify"], "alg": "PS256"}))).is_ok()
        );
    }

    #[test]
    fn an_account_gets_only_what_was_parsed_of_a_key() {
        let x = BASE64.encode([9; 32]);
        let block = pem(&[9; 32]);
        let jwk = json!({"kty": "OKP", "crv": "Ed25519", "x": x, "kid": "one", "alg": "EdDSA"});
        let mut noted = jwk.clone();
        noted["seed"] = "private".into();
        noted["d"] = Value::Null;
        for (text, expected) in [
            (
                format!("priv:\n  5e:c2\n{block}more"),
                json!({"kty": "OKP", "crv": "Ed25519", "x": x}),
            ),
            (json!({"keys": [noted]}).to_string(), jwk),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, text).unwrap();
            let stored = Keys::text_for_account(file.path()).unwrap();
            assert_eq!(stored, json!({"keys": [expected]}).to_string());
            assert_eq!(Keys::of_account(&stored).candidates(Algorithm::EdDSA, None).count(), 1);
        }
    }

    fn pem(key: &[u8; 32]) -> String {
        /// What comes before an Ed25519 key in its `SubjectPublicKeyInfo` (RFC 8410).
        const PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
        let body = BASE64_STANDARD.encode([PREFIX, key].concat());
        format!("-----BEGIN PUBLIC KEY-----\n{body}\n-----END PUBLIC KEY-----\n")
    }

    #[test]
    fn every_key_in_a_pem_file_is_read() {
        let keys = [SecretKey::generate().public(), SecretKey::generate().public()];
        let blocks = keys.map(|key| pem(&key.0));
        let read = read_text(&blocks.join("# The next key\n")).unwrap();
        let bytes = read.iter().map(|it| it.key.try_get_as_bytes().unwrap());
        assert!(bytes.eq(keys.iter().map(|key| &key.0[..])));
    }
}
