//! Accounts with paid folders, the tickets for those, and the search for caches.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ridgeline_proof::testing::{label, secret};
use ridgeline_proof::{Paywall, Publisher};
use ridgeline_ticket::{Held, Shown};
use ridgeline_wire::Loan;
use ridgeline_wire::discovery::Message;

use super::{Decoder, encode_each, message};
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[
    Decoder {
        name: "account",
        samples: accounts,
        feed: |bytes| message::<Publisher>(bytes).is_some(),
    },
    Decoder { name: "paid-ticket", samples: tickets, feed: ticket },
    Decoder {
        name: "cache-search",
        samples: searches,
        feed: |bytes| Message::decode(bytes, &CAST.anchor).is_some(),
    },
];

fn accounts() -> Vec<Vec<u8>> {
    let paywall =
        Paywall { keys: "{}".into(), folders: vec!["/a/b".into()], opened: vec!["/a/c".into()] };
    let account = |paywall| Publisher {
        name: label("a"),
        group: label("main"),
        quota_bytes: 9,
        quota_names: 8,
        serial: 7,
        paywall,
        spread: Vec::new(),
        pool: Default::default(),
        salt: None,
    };
    let plain = account(None);
    let folder = "/studio/replays".parse().expect("that is a name");
    let spread =
        vec![ridgeline_proof::SpreadFolder { folder, groups: vec![plain.group.clone(); 2] }];
    let handover = ridgeline_proof::Handover { from: label("main"), to: label("b"), is_done: true };
    let pool = ridgeline_proof::Pool { added: vec![label("b")], handovers: vec![handover] };
    let salted = Publisher { salt: Some(ridgeline_proof::Hash::ZERO), ..plain.clone() };
    encode_each([
        plain.clone(),
        salted,
        account(Some(paywall.into())),
        Publisher { spread, pool, ..plain },
    ])
}

/// As a launcher sends it, whole, and as a cache has it on loan. No signature is checked this early.
fn tickets() -> Vec<Vec<u8>> {
    let holder = secret("holder");
    let public = BASE64.encode(holder.public().0);
    let claims = format!(r#"{{"exp":9,"names":["/a/b"],"cnf":{{"jwk":{{"x":"{public}"}}}}}}"#);
    let token = format!("e30.{}.", BASE64.encode(claims));
    let whole = format!("{token}~{}", BASE64.encode(holder.seed()));
    let lend = || {
        let cache = secret("cache");
        let loan = Loan { folder: 0, until: 5 };
        let proof = Held::parse(whole.as_bytes()).ok()?.prove(cache.public(), Some(loan))?;
        Shown::parse(token.as_bytes()).ok()?.borrow(&cache, &proof)
    };
    let lent = lend().expect("it has its key").credential().to_vec();
    vec![token.into(), whole.into(), lent]
}

fn ticket(bytes: &[u8]) -> bool {
    // What a launcher would send must never open a folder by itself.
    if let Ok(held) = Held::parse(bytes)
        && let Ok(sent) = Shown::parse(held.credential())
    {
        assert!(sent.folders().is_empty() || sent.needs_proof());
    }
    Shown::parse(bytes).is_ok()
}

fn searches() -> Vec<Vec<u8>> {
    [Message::Question, Message::Answer(7400)].map(|message| message.encode(&CAST.anchor)).into()
}
