//! Tickets, and the files of keys that they are checked against.
//!
//! PyJWT made the RSA and ECDSA samples in `login/`. Their private keys were not kept.

use std::sync::LazyLock;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ed25519_dalek::{Signer, SigningKey};
use ridgeline_proof::SecretKey;
use ridgeline_proof::testing::secret;
use ridgeline_ticket::{AUDIENCE, KeyError, Keys, check, mint};

use super::{Decoder, in_file};

pub const ALL: &[Decoder] = &[
    Decoder { name: "ticket", samples: || TICKETS.clone(), feed: ticket },
    Decoder { name: "ticket-claims", samples: || vec![CLAIMS.into()], feed: claims },
    Decoder { name: "ticket-keys", samples: || vec![KEY_SET.into(), PEM.into()], feed: key_file },
];

const NOW: u64 = 1000;
const CLAIMS: &str = r#"{"sub":"player","aud":["account","ridgeline"],"exp":2000.5,"nbf":900}"#;
const KEY_SET: &[u8] = include_bytes!("login/keys.json");
const PEM: &[u8] = include_bytes!("login/key.pem");

static LOGIN: LazyLock<SecretKey> = LazyLock::new(|| secret("login"));
static KEYS: LazyLock<Keys> = LazyLock::new(|| load(KEY_SET).expect("a true key set"));

/// One for each kind of signature.
static TICKETS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let own = mint(&LOGIN, "player", 2 * NOW).expect("it is short");
    [&own[..]].into_iter().chain(include_str!("login/tickets.txt").lines()).map(Vec::from).collect()
});

fn load(file: &[u8]) -> Result<Keys, KeyError> {
    in_file(file, |path| Keys::load(&[LOGIN.public()], &[path.into()]))
}

fn ticket(bytes: &[u8]) -> bool {
    let accepted = check(bytes, &KEYS, NOW).is_ok();
    assert!(!accepted || TICKETS.iter().any(|signed| signed == bytes.trim_ascii()));
    accepted
}

/// Claims are read only after the signature, and a fuzzer cannot sign. So this signs its input.
fn claims(bytes: &[u8]) -> bool {
    let signed = format!("{}.{}", BASE64.encode(r#"{"alg":"EdDSA"}"#), BASE64.encode(bytes));
    let signature = SigningKey::from_bytes(&LOGIN.seed()).sign(signed.as_bytes());
    let ticket = format!("{signed}.{}", BASE64.encode(signature.to_bytes()));
    let Ok(player) = check(ticket.as_bytes(), &KEYS, NOW) else { return false };
    // Nothing looks inside claims that are ignored, so this stricter reading may fail.
    if let Ok(serde_json::Value::Object(claims)) = serde_json::from_slice(bytes) {
        let audience = &claims["aud"];
        let audiences = audience.as_array().map_or(std::slice::from_ref(audience), Vec::as_slice);
        assert!(audiences.iter().any(|it| it == AUDIENCE));
        let named = claims["sub"].as_str().map_or_else(|| claims["sub"].to_string(), String::from);
        assert_eq!(named, player);
        assert!(claims["exp"].as_f64().is_some_and(|end| end > NOW as f64));
    }
    true
}

/// A key is first used when a ticket names it, so each sample ticket is checked too.
fn key_file(bytes: &[u8]) -> bool {
    let Ok(keys) = load(bytes) else { return false };
    for player in TICKETS.iter().filter_map(|ticket| check(ticket, &keys, NOW).ok()) {
        assert_eq!(player, "player");
    }
    true
}
