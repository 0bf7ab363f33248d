//! Player tickets: JSON Web Tokens, so that any login service can mint them with the library and
//! the keys that it already has.
//!
//! A ticket buys priority, and opens the paid folders that it names. Edges see it, and so does the
//! network, so it must name [`AUDIENCE`]: a token that was made for something more valuable is refused.
//!
//! A launcher's ticket for paid folders comes with a key, which stays with the launcher. [`Held`] is the
//! launcher's side of that, and [`Shown`] the relay's.

mod challenge;
mod held;
mod keys;
mod shown;
pub mod upload;

use std::time::SystemTime;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ed25519_dalek::{Signer, SigningKey};
use jsonwebtoken::{Algorithm, AlgorithmFamily, crypto};
use ridgeline_proof::SecretKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use crate::challenge::Challenge;
pub use crate::held::{Held, mint_for_names, mint_for_publisher};
pub use crate::keys::{KeyError, Keys};
pub use crate::shown::Shown;

/// The longest ticket.
pub const TICKET_BYTES_MAX: usize = ridgeline_wire::frame::CREDENTIAL_BYTES_MAX;

/// How far a login service's clock may be ahead of an edge's, for the `nbf` claim.
const CLOCK_SKEW_SECONDS: f64 = 60.0;

/// What the `aud` claim of every ticket names.
pub const AUDIENCE: &str = "ridgeline";

/// Why a ticket does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    /// It is not a token with the three claims.
    #[error("a ticket is a JSON Web Token with the claims sub, aud and exp")]
    Malformed,
    /// Its header is not one that is known here.
    #[error("the ticket's header must have an alg such as RS256, ES256 or Ed25519")]
    UnknownAlgorithm,
    /// It would not fit a hello.
    #[error("a ticket has at most {TICKET_BYTES_MAX} bytes")]
    TooLong,
    /// It was made for something else.
    #[error("the ticket's aud claim does not name \"{AUDIENCE}\"")]
    WrongAudience,
    /// Its time has passed.
    #[error("the ticket has expired")]
    Expired,
    /// Its time has not come.
    #[error("the ticket's nbf claim is in the future")]
    Early,
    /// Any edge that could check it could also forge it.
    #[error("the ticket is signed with a shared secret, and edges take only public keys")]
    SharedSecret,
    /// None of the keys signed it.
    #[error("the ticket is not signed by a listed key, with an algorithm that the key allows")]
    BadSignature,
    /// Whoever saw it on its way could use it.
    #[error(
        "a launcher's ticket that has `names` must have a key: the public half in its cnf claim, and \
         the private half after a ~, as `ticket mint --names` makes it"
    )]
    NoHolder,
}

#[derive(Serialize)]
struct Minted<'a> {
    sub: &'a str,
    aud: &'a str,
    exp: u64,
}

#[derive(Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    /// Extensions that a reader must know (RFC 7515, section 4.1.11). None is known here.
    crit: Option<Value>,
}

#[derive(Deserialize)]
struct Claims {
    /// One audience, or a list.
    aud: Value,
    /// RFC 7519 wants text, but many login services number their players.
    sub: Value,
    exp: f64,
    nbf: Option<f64>,
}

/// Seconds since 1970 on this machine's clock. If that is wrong, only priority suffers.
pub fn unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// A ticket for `player` that holds until `expires`, in seconds since 1970.
pub fn mint(key: &SecretKey, player: &str, expires: u64) -> Result<String, TicketError> {
    let claims = Minted { sub: player, aud: AUDIENCE, exp: expires };
    let claims = serde_json::to_vec(&claims).expect("strings and a number");
    let ticket = sign(key, r#"{"alg":"EdDSA"}"#, &claims);
    if ticket.len() > TICKET_BYTES_MAX { Err(TicketError::TooLong) } else { Ok(ticket) }
}

fn sign(key: &SecretKey, header: &str, claims: &[u8]) -> String {
    let signed = format!("{}.{}", BASE64.encode(header), BASE64.encode(claims));
    let signature = SigningKey::from_bytes(&key.seed()).sign(signed.as_bytes());
    format!("{signed}.{}", BASE64.encode(signature.to_bytes()))
}

/// The player that `ticket` names, if one of `keys` signed it and it holds at `now`, in seconds
/// since 1970.
pub fn check(ticket: &[u8], keys: &Keys, now: u64) -> Result<String, TicketError> {
    if ticket.len() > TICKET_BYTES_MAX {
        return Err(TicketError::TooLong);
    }
    let Claims { sub, exp, nbf, .. } = verify(ticket.trim_ascii(), keys)?;
    if exp <= now as f64 {
        Err(TicketError::Expired)
    } else if nbf.is_some_and(|start| start > now as f64 + CLOCK_SKEW_SECONDS) {
        Err(TicketError::Early)
    } else {
        match sub {
            Value::String(player) => Ok(player),
            Value::Number(player) => Ok(player.to_string()),
            _ => Err(TicketError::Malformed),
        }
    }
}

/// The library does not know the name `Ed25519` (RFC 9864).
fn algorithm_named(name: &str) -> Option<Algorithm> {
    if name == "Ed25519" { Some(Algorithm::EdDSA) } else { name.parse().ok() }
}

/// Checks the signature and the audience.
fn verify(ticket: &[u8], keys: &Keys) -> Result<Claims, TicketError> {
    verify_for(AUDIENCE, ticket, keys)
}

fn verify_for(wanted: &str, ticket: &[u8], keys: &Keys) -> Result<Claims, TicketError> {
    let parts = str::from_utf8(ticket).ok().and_then(|ticket| ticket.rsplit_once('.'));
    let (signed, signature) = parts.ok_or(TicketError::Malformed)?;
    let (header, claims) = signed.split_once('.').ok_or(TicketError::Malformed)?;
    let Header { alg, kid, crit } = decode(header)?;
    if crit.is_some() {
        return Err(TicketError::Malformed);
    }
    let algorithm = algorithm_named(&alg).ok_or(TicketError::UnknownAlgorithm)?;
    if algorithm.family() == AlgorithmFamily::Hmac {
        return Err(TicketError::SharedSecret);
    }
    let has_signed = |key| crypto::verify(signature, signed.as_bytes(), key, algorithm) == Ok(true);
    if !keys.candidates(algorithm, kid.as_deref()).any(has_signed) {
        return Err(TicketError::BadSignature);
    }
    let claims: Claims = decode(claims)?;
    let is_ours = match &claims.aud {
        Value::String(audience) => audience == wanted,
        Value::Array(audiences) => audiences.iter().any(|audience| audience == wanted),
        _ => return Err(TicketError::Malformed),
    };
    is_ours.then_some(claims).ok_or(TicketError::WrongAudience)
}

fn decode<T: DeserializeOwned>(part: &str) -> Result<T, TicketError> {
    let json = BASE64.decode(part).or(Err(TicketError::Malformed))?;
    serde_json::from_slice(&json).or(Err(TicketError::Malformed))
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::secret;

    use super::*;

    #[test]
    fn only_an_unexpired_ticket_from_a_listed_key_holds() {
        let (login, thief) = (secret("login"), secret("thief"));
        let keys = Keys::ed25519(&[secret("older").public(), login.public()]);
        let ticket = mint(&login, "zoë", 100).unwrap();
        assert_eq!(check(ticket.as_bytes(), &keys, 99).unwrap(), "zoë");
        assert_eq!(check(ticket.as_bytes(), &keys, 100), Err(TicketError::Expired));
        let forged = mint(&thief, "zoë", 100).unwrap();
        assert_eq!(check(forged.as_bytes(), &keys, 99), Err(TicketError::BadSignature));
        assert_eq!(mint(&login, &"x".repeat(TICKET_BYTES_MAX), 100), Err(TicketError::TooLong));
    }

    #[test]
    fn a_player_may_be_a_number_and_an_unknown_algorithm_is_named_as_the_cause() {
        let (login, claims) = (secret("login"), br#"{"sub":17,"aud":"ridgeline","exp":100}"#);
        let keys = Keys::ed25519(&[login.public()]);
        let checked = |header| check(sign(&login, header, claims).as_bytes(), &keys, 0);
        assert_eq!(checked(r#"{"alg":"EdDSA"}"#).unwrap(), "17");
        assert_eq!(checked(r#"{"alg":"Ed25519"}"#).unwrap(), "17");
        assert_eq!(checked(r#"{"alg":"none"}"#), Err(TicketError::UnknownAlgorithm));
        assert_eq!(checked(r#"{"alg":"EdDSA","crit":["b64"]}"#), Err(TicketError::Malformed));
    }

    #[test]
    fn no_changed_or_shortened_ticket_holds() {
        let login = secret("login");
        let ticket = mint(&login, "ann", 100).unwrap().into_bytes();
        let keys = Keys::ed25519(&[login.public()]);
        for at in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[at] ^= 1;
            assert!(check(&changed, &keys, 0).is_err());
            assert!(check(&ticket[..at], &keys, 0).is_err());
        }
    }
}
