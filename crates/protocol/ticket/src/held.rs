//! A ticket as its holder has it, and the making of one that has a key.

use std::fmt;

use base64::Engine;
use ridgeline_proof::{AgreedKey, Label, Name, PublicKey, SecretKey};
use ridgeline_wire::{Loan, TicketProof};
use serde_json::{Value, json};

use crate::shown::{Answer, KEY_MARK};
use crate::{AUDIENCE, BASE64, Challenge, Shown, TICKET_BYTES_MAX, TicketError, sign};

/// The room that a cache needs behind a token, for its loan.
const LOAN_BYTES_MAX: usize = 160;

/// Any ticket, or none.
#[derive(Clone, Default)]
pub struct Held {
    pub(crate) credential: Vec<u8>,
    /// Its claims and its key, if it opens paid folders.
    pub(crate) paid: Option<(Shown, SecretKey)>,
}

impl fmt::Debug for Held {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Held").finish_non_exhaustive()
    }
}

impl Held {
    /// Refuses a ticket that would open paid folders to whoever saw it. Other text is left for edges to
    /// judge, since it can buy only priority.
    pub fn parse(text: &[u8]) -> Result<Self, TicketError> {
        if text.len() > TICKET_BYTES_MAX {
            return Err(TicketError::TooLong);
        }
        let whole = str::from_utf8(text).unwrap_or_default().trim_start_matches('\u{feff}').trim();
        let (token, key) = whole.split_once(KEY_MARK).unwrap_or((whole, ""));
        match Shown::of_token(token) {
            Ok(shown) if !shown.folders.is_empty() => {
                let key = shown.key_in(key)?;
                Ok(Self { credential: token.into(), paid: Some((shown, key)) })
            }
            Err(TicketError::NoHolder) => Err(TicketError::NoHolder),
            // Its end may be the key of a token that was damaged.
            _ if text.contains(&(KEY_MARK as u8)) => Err(TicketError::Malformed),
            _ => {
                let bare = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).trim_ascii();
                Ok(Self { credential: bare.to_vec(), paid: None })
            }
        }
    }

    /// What to put in a hello. It never has the key.
    pub fn credential(&self) -> &[u8] {
        &self.credential
    }

    /// What it claims, if it opens paid folders.
    pub fn claims(&self) -> Option<&Shown> {
        Some(&self.paid.as_ref()?.0)
    }

    /// A loan of the narrowest of its folders that has `name`.
    pub fn loan_for(&self, name: &Name, until: u64) -> Option<Loan> {
        let folders = (0..).zip(&self.claims()?.folders);
        let covering = folders.filter(|(_, folder)| name.is_within(folder));
        Some(Loan { folder: covering.max_by_key(|(_, folder)| folder.len())?.0, until })
    }

    /// Answers a relay's challenge, if it has a key.
    pub fn prove(&self, challenge: PublicKey, loan: Option<Loan>) -> Option<TicketProof> {
        let (shown, key) = self.paid.as_ref()?;
        let signature = key.sign_detached(&Answer { token: shown.token.clone(), challenge, loan });
        Some(TicketProof { loan, signature })
    }

    /// The key for the vouchers of the session that gave `challenge`.
    pub fn voucher_key(&self, challenge: Challenge) -> Option<AgreedKey> {
        self.paid.as_ref()?.1.agree(&challenge.key)
    }

    /// Signs the path of one ordinary HTTP request. `None` if the ticket has no key. With the path of the
    /// `proof`, the seal is of no use at any other edge.
    pub fn seal(&self, proof: &str, path: &str) -> Option<String> {
        self.paid.as_ref().map(|(_, key)| crate::shown::seal(key, &format!("{proof}{path}")))
    }
}

/// A ticket that opens `folders` for `player` until `expires`, followed by a new key for its holder.
pub fn mint_for_names(
    login: &SecretKey,
    player: &str,
    folders: &[String],
    expires: u64,
) -> Result<String, TicketError> {
    with_holder(login, json!({"sub": player, "aud": AUDIENCE, "exp": expires, "names": folders}))
}

/// A ticket with which a publisher's key reads what it may sign, for as long as it is not revoked.
pub fn mint_for_publisher(key: &SecretKey, publisher: &Label) -> String {
    let claims = json!({
        "sub": publisher, "aud": AUDIENCE, "exp": 1u64 << 52, "names": [format!("/{publisher}")],
        "ridgeline_key": key.public().id(),
    });
    with_holder(key, claims).expect("it is short")
}

fn with_holder(signer: &SecretKey, mut claims: Value) -> Result<String, TicketError> {
    let holder = SecretKey::generate();
    let public = BASE64.encode(holder.public().0);
    claims["cnf"] = json!({"jwk": {"kty": "OKP", "crv": "Ed25519", "x": public}});
    let token = sign(signer, r#"{"alg":"EdDSA"}"#, claims.to_string().as_bytes());
    if token.len() + LOAN_BYTES_MAX > TICKET_BYTES_MAX {
        return Err(TicketError::TooLong);
    }
    Ok(format!("{token}{KEY_MARK}{}", BASE64.encode(holder.seed())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_for_priority_is_read_however_its_file_was_saved() {
        let ticket = crate::mint(&SecretKey::generate(), "player", 2000).unwrap();
        let held = Held::parse(format!("\u{feff}{ticket}\r\n").as_bytes()).unwrap();
        assert_eq!(held.credential(), ticket.as_bytes());
    }
}
