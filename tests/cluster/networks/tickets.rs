use std::fs;

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode};
use rcgen::KeyPair;
use ridgeline_overlay::local::Tweak;
use ridgeline_ticket::{KeyError, Keys, TicketError, check, unix_time};
use serde_json::{Value, json};

use super::{hang_up, smallest};
use crate::common::{Overlay, eventually};

/// A login service.
struct Login {
    pair: KeyPair,
    key: EncodingKey,
    header: Header,
}

impl Login {
    fn new(algorithm: Algorithm) -> Self {
        type Read = fn(&[u8]) -> jsonwebtoken::errors::Result<EncodingKey>;
        let (kind, read): (_, Read) = match algorithm {
            Algorithm::EdDSA => (&rcgen::PKCS_ED25519, EncodingKey::from_ed_pem),
            Algorithm::ES256 => (&rcgen::PKCS_ECDSA_P256_SHA256, EncodingKey::from_ec_pem),
            _ => (&rcgen::PKCS_RSA_SHA256, EncodingKey::from_rsa_pem),
        };
        let pair = KeyPair::generate_for(kind).unwrap();
        let key = read(pair.serialize_pem().as_bytes()).unwrap();
        Self { pair, key, header: Header::new(algorithm) }
    }

    fn mint(&self, changes: Value) -> String {
        let mut claims = json!({"sub": "ann", "aud": "ridgeline", "exp": unix_time() + 3600});
        claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        encode(&self.header, &claims, &self.key).unwrap()
    }

    fn jwk(&self, id: &str) -> Jwk {
        let mut jwk = Jwk::from_encoding_key(&self.key, self.header.alg).unwrap();
        jwk.common.key_id = Some(id.into());
        jwk
    }
}

fn load(text: &str) -> Result<Keys, KeyError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    Keys::load(&[], &[file.path().into()])
}

#[test]
fn the_claims_and_algorithms_of_common_login_services_are_understood() {
    use TicketError::*;
    let now = unix_time();
    for algorithm in [Algorithm::RS256, Algorithm::PS256, Algorithm::ES256, Algorithm::EdDSA] {
        let login = Login::new(algorithm);
        let keys = load(&login.pair.public_key_pem()).unwrap();
        let verdict = |ticket: String| check(ticket.as_bytes(), &keys, now).err();
        for (claims, expected) in [
            (json!({"aud": ["account", "ridgeline"], "iss": "x", "iat": now}), None),
            (json!({"exp": now as f64 + 0.25, "nbf": now as f64 + 0.5}), None),
            (json!({"roles": "r".repeat(5500)}), None),
            (json!({"roles": "r".repeat(6200)}), Some(TooLong)),
            (json!({"exp": now as f64 - 0.25}), Some(Expired)),
            (json!({"nbf": now + 61}), Some(Early)),
            (json!({"aud": "account"}), Some(WrongAudience)),
            (json!({"aud": []}), Some(WrongAudience)),
            (json!({"aud": null}), Some(Malformed)),
            (json!({"exp": null}), Some(Malformed)),
        ] {
            assert_eq!(verdict(login.mint(claims.clone())), expected, "{algorithm:?} {claims}");
        }
        assert_eq!(verdict(Login::new(algorithm).mint(json!({}))), Some(BadSignature));
        assert!(matches!(load(&login.pair.serialize_pem()), Err(KeyError::NotPublic(_))));

        let key = EncodingKey::from_secret(login.pair.public_key_pem().as_bytes()).unwrap();
        let confused = Login { key, header: Header::new(Algorithm::HS256), ..login };
        assert_eq!(verdict(confused.mint(json!({}))), Some(SharedSecret));
    }
    let shared = r#"{"keys": [{"kty": "oct", "k": "c2VjcmV0"}]}"#;
    assert!(matches!(load(shared), Err(KeyError::NotPublic(_))));
    assert!(matches!(load("a key"), Err(KeyError::NoKey(_))));
}

#[test]
fn a_key_checks_only_the_algorithm_that_its_set_gives_it() {
    let mut login = Login::new(Algorithm::PS256);
    let keys = load(&json!({"keys": [login.jwk("only")]}).to_string()).unwrap();
    for algorithm in [Algorithm::PS256, Algorithm::PS512, Algorithm::RS256] {
        login.header.alg = algorithm;
        let holds = check(login.mint(json!({})).as_bytes(), &keys, 0).is_ok();
        assert_eq!(holds, algorithm == Algorithm::PS256, "{algorithm:?}");
    }
}

#[test]
fn a_ticket_is_checked_against_one_key_of_a_set() {
    let (older, mut login) = (Login::new(Algorithm::RS256), Login::new(Algorithm::RS256));
    let keys = load(&json!({"keys": [older.jwk("older"), login.jwk("new")]}).to_string()).unwrap();
    for (id, holds) in [(Some("new"), true), (Some("older"), false), (None, false)] {
        login.header.kid = id.map(str::to_owned);
        assert_eq!(check(login.mint(json!({})).as_bytes(), &keys, 0).is_ok(), holds, "{id:?}");
    }
}

#[test]
fn an_edge_follows_its_key_file_and_serves_whatever_the_ticket() {
    let (older, login) = (Login::new(Algorithm::ES256), Login::new(Algorithm::RS256));
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, older.pair.public_key_pem()).unwrap();
    let overlay = Overlay::start_with(|plan| {
        smallest(plan);
        let files = format!("serve.ticket_key_files = [{:?}]", file.path());
        plan.tweaks.push(Tweak::settings("edge-0", &files));
    });
    overlay.publish("/studio/patch", b"patch");
    let counts = |ticket: &str| {
        let good =
            || overlay.metrics("edge-0").unwrap().sum_where("serve_tickets", "result", "good");
        let before = good();
        assert_eq!(overlay.get("/studio/patch", &["--ticket", ticket]).unwrap(), b"patch");
        good() > before
    };
    let (old, new) = (older.mint(json!({})), login.mint(json!({"roles": "r".repeat(5500)})));
    assert!(counts(&old) && !counts(&new) && !counts("junk") && !counts(&"t".repeat(8193)));

    fs::write(&file, json!({"keys": [login.jwk("new")]}).to_string()).unwrap();
    hang_up(&overlay, "edge-0");
    eventually("the new key counts", || counts(&new));
    assert!(!counts(&old));
    overlay.line(&format!("ticket check {new} --key-file {}", file.path().display())).succeeds();
}
