//! A ticket for paid folders, as a relay is shown it.
//!
//! | Form | Who shows it | What else it takes |
//! |---|---|---|
//! | `TOKEN`, with no `cnf` claim | A browser | Nothing |
//! | `TOKEN~KEY` | A browser that was given a launcher's ticket whole | Nothing |
//! | `TOKEN`, with a `cnf` claim | A launcher | A proof by the key of that claim |
//! | `TOKEN+LOAN` | A cache | A proof by the key that the loan is to |

use base64::Engine;
use ridgeline_proof::{
    AgreedKey, KeyId, Label, Name, PublicKey, Record, SecretKey, Signature, codec,
};
use ridgeline_wire::{Loan, TicketProof};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{BASE64, Held, Keys, TICKET_BYTES_MAX, TicketError, check, decode};

pub(crate) const KEY_MARK: char = '~';
const LOAN_MARK: char = '+';

/// What a proof signs. It has the token, so that a key which two tickets share lends only one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    pub token: String,
    pub challenge: PublicKey,
    pub loan: Option<Loan>,
}

impl Record for Answer {
    const DOMAIN: &'static str = "ridgeline/1 ticket proof";
}

/// What a ticket claims. Only [`Shown::check`] says whether a login service signed it. It has no `Debug`,
/// so that it cannot slip into a log.
#[derive(Clone)]
pub struct Shown {
    pub(crate) token: String,
    /// Each is a name or `/publisher`. A loan leaves only one.
    pub(crate) folders: Vec<String>,
    /// The key that must answer a challenge.
    pub(crate) holder: Option<PublicKey>,
    expires: u64,
    signer: Option<KeyId>,
    is_lent: bool,
}

pub(crate) fn key_bytes(text: &str) -> Option<[u8; 32]> {
    BASE64.decode(text.trim_end_matches('=')).ok()?.try_into().ok()
}

/// All ordinary requests get the same challenge, so a proof alone would serve any of them.
#[derive(Serialize, Deserialize)]
struct Sealed(String);

impl Record for Sealed {
    const DOMAIN: &'static str = "ridgeline/1 sealed request";
}

pub(crate) fn seal(holder: &SecretKey, path: &str) -> String {
    BASE64.encode(codec::encode(&holder.sign_detached(&Sealed(path.to_owned()))))
}

impl Shown {
    /// Reads any of the forms, and checks a key or a loan that comes with the token.
    pub fn parse(text: &[u8]) -> Result<Self, TicketError> {
        if text.len() > TICKET_BYTES_MAX {
            return Err(TicketError::TooLong);
        }
        let text = str::from_utf8(text.trim_ascii()).or(Err(TicketError::Malformed))?;
        if let Some((token, key)) = text.split_once(KEY_MARK) {
            let shown = Self::of_token(token)?;
            shown.key_in(key)?;
            return Ok(Self { holder: None, ..shown });
        }
        match text.split_once(LOAN_MARK) {
            Some((token, loan)) => Self::of_token(token)?.lent(loan).ok_or(TicketError::Malformed),
            None => Self::of_token(text),
        }
    }

    pub(crate) fn of_token(token: &str) -> Result<Self, TicketError> {
        let claims: Value = decode(token.split('.').nth(1).ok_or(TicketError::Malformed)?)?;
        let names = match &claims["names"] {
            Value::Array(names) => names.as_slice(),
            one => std::slice::from_ref(one),
        };
        let folders = names.iter().filter_map(Value::as_str).map(|name| name.trim_end_matches('/'));
        let folders =
            Vec::from_iter(folders.filter(|name| name.starts_with('/')).map(String::from));
        let mut holder = None;
        if !folders.is_empty() && !claims["cnf"].is_null() {
            // RFC 7800, section 3.2.
            let key = claims["cnf"]["jwk"]["x"].as_str().and_then(key_bytes);
            holder = Some(PublicKey(key.ok_or(TicketError::NoHolder)?));
        }
        Ok(Self {
            token: token.to_owned(),
            folders,
            holder,
            expires: claims["exp"].as_f64().ok_or(TicketError::Malformed)? as u64,
            signer: claims["ridgeline_key"].as_str().and_then(|id| id.parse().ok()),
            is_lent: false,
        })
    }

    /// The holder's key, if `text` is its private half.
    pub(crate) fn key_in(&self, text: &str) -> Result<SecretKey, TicketError> {
        let key = key_bytes(text).map(SecretKey::from_seed);
        key.filter(|key| self.holder == Some(key.public())).ok_or(TicketError::NoHolder)
    }

    fn lent(self, encoded: &str) -> Option<Self> {
        let (cache, loan, signature): (PublicKey, Loan, Signature) =
            codec::decode(&BASE64.decode(encoded).ok()?).ok()?;
        if !self.is_proved_by(&cache, &TicketProof { loan: Some(loan), signature }) {
            return None;
        }
        Some(Self {
            folders: vec![self.folders.get(usize::from(loan.folder))?.clone()],
            holder: Some(cache),
            expires: self.expires.min(loan.until),
            is_lent: true,
            ..self
        })
    }

    /// The player, if one of `keys` signed the ticket and it holds at `now`, in seconds since 1970.
    pub fn check(&self, keys: &Keys, now: u64) -> Result<String, TicketError> {
        let player = check(self.token.as_bytes(), keys, now)?;
        if now < self.expires { Ok(player) } else { Err(TicketError::Expired) }
    }

    /// When it ends, in seconds since 1970.
    pub fn expires(&self) -> u64 {
        self.expires
    }

    /// The folders that it opens.
    pub fn folders(&self) -> &[String] {
        &self.folders
    }

    /// Whether `name` is in one of them.
    pub fn covers(&self, name: &Name) -> bool {
        self.folders.iter().any(|folder| name.is_within(folder))
    }

    /// Whose the first of them is.
    pub fn publisher(&self) -> Option<Label> {
        self.folders.first()?.split('/').nth(1)?.parse().ok()
    }

    /// The publisher's key that it says it is signed by, in place of a login service's.
    pub fn signer(&self) -> Option<KeyId> {
        self.signer
    }

    /// Whether it counts only with a proof.
    pub fn needs_proof(&self) -> bool {
        self.holder.is_some()
    }

    /// Whether its holder has given this answer to `challenge`. What is lent cannot be lent on.
    pub fn is_proved_by(&self, challenge: &PublicKey, proof: &TicketProof) -> bool {
        let answer = Answer { token: self.token.clone(), challenge: *challenge, loan: proof.loan };
        let has_signed = |key: PublicKey| key.verify_detached(&answer, &proof.signature).is_ok();
        !(self.is_lent && proof.loan.is_some()) && self.holder.is_some_and(has_signed)
    }

    /// The signature in `seal`, if its holder made that for a request with this proof and path.
    pub fn unseal(&self, proof: &str, path: &str, seal: &[u8]) -> Option<Signature> {
        let signature = codec::decode(&BASE64.decode(seal).ok()?).ok()?;
        let key = self.holder?;
        key.verify_detached(&Sealed(format!("{proof}{path}")), &signature).ok().map(|()| signature)
    }

    /// The key for its holder's vouchers, in the session that drew `challenge`.
    pub fn voucher_key(&self, challenge: &SecretKey) -> Option<AgreedKey> {
        challenge.agree(&self.holder?)
    }

    /// The ticket that a proof with a loan gives the cache that drew `challenge`.
    pub fn borrow(&self, challenge: &SecretKey, proof: &TicketProof) -> Option<Held> {
        if self.is_lent {
            return None;
        }
        let loan =
            BASE64.encode(codec::encode(&(challenge.public(), proof.loan?, proof.signature)));
        Some(Held {
            credential: format!("{}{LOAN_MARK}{loan}", self.token).into_bytes(),
            paid: Some((self.clone().lent(&loan)?, challenge.clone())),
        })
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{name, secret};

    use super::*;
    use crate::mint_for_names;

    fn minted() -> (String, Held, Keys) {
        let folders = ["/studio/dlc/".to_owned(), "/studio/maps".to_owned()];
        let whole = mint_for_names(&secret("login"), "ann", &folders, 1000).unwrap();
        let held = Held::parse(whole.as_bytes()).unwrap();
        (whole, held, Keys::ed25519(&[secret("login").public()]))
    }

    #[test]
    fn a_ticket_covers_its_folders_and_nothing_beside_them() {
        let shown = Shown::parse(minted().0.as_bytes()).unwrap();
        for (asked, is_covered) in [
            ("/studio/dlc", true),
            ("/studio/dlc/1/a", true),
            ("/studio/maps/b", true),
            ("/studio/dlc2", false),
            ("/studio2/dlc", false),
        ] {
            assert_eq!(shown.covers(&name(asked)), is_covered, "{asked}");
        }
    }

    #[test]
    fn what_a_launcher_sends_counts_only_with_an_answer_to_this_very_challenge() {
        let (whole, held, keys) = minted();
        assert!(!Shown::parse(whole.as_bytes()).unwrap().needs_proof());
        let sent = str::from_utf8(held.credential()).unwrap();
        assert_eq!(whole.split_once('~').unwrap().0, sent);
        let shown = Shown::parse(sent.as_bytes()).unwrap();
        assert!(shown.needs_proof());
        assert_eq!(shown.check(&keys, 999).unwrap(), "ann");

        let proof = held.prove(secret("one").public(), None).unwrap();
        assert!(shown.is_proved_by(&secret("one").public(), &proof));
        assert!(!shown.is_proved_by(&secret("two").public(), &proof));
        assert!(shown.borrow(&secret("one"), &proof).is_none());
        let guessed = format!("{sent}~{}", BASE64.encode(secret("thief").seed()));
        assert_eq!(Shown::parse(guessed.as_bytes()).err(), Some(TicketError::NoHolder));
        assert_eq!(Held::parse(sent.as_bytes()).err(), Some(TicketError::NoHolder));
    }

    #[test]
    fn a_loan_is_for_one_folder_for_a_while_and_cannot_be_widened_or_passed_on() {
        let (_, held, keys) = minted();
        let shown = Shown::parse(held.credential()).unwrap();
        let cache = secret("cache");
        let loan = held.loan_for(&name("/studio/maps/b"), 300);
        let proof = held.prove(cache.public(), loan).unwrap();
        let borrowed = shown.borrow(&cache, &proof).unwrap();

        let at_edge = Shown::parse(borrowed.credential()).unwrap();
        assert_eq!(at_edge.folders(), ["/studio/maps"]);
        assert_eq!(at_edge.check(&keys, 299).unwrap(), "ann");
        assert_eq!(at_edge.check(&keys, 300), Err(TicketError::Expired));
        let edge = secret("edge").public();
        assert!(at_edge.is_proved_by(&edge, &borrowed.prove(edge, None).unwrap()));
        assert!(!at_edge.is_proved_by(&edge, &borrowed.prove(edge, loan).unwrap()));

        for wider in [Loan { folder: 0, until: 300 }, Loan { folder: 1, until: 301 }] {
            assert!(shown.borrow(&cache, &TicketProof { loan: Some(wider), ..proof }).is_none());
        }
        assert!(!shown.is_proved_by(&cache.public(), &TicketProof { loan: None, ..proof }));
    }
}
