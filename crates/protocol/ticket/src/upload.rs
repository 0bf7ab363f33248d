//! Tokens that let a game server add names through `ridgeline ingest`. They have an audience of their
//! own, so no player's ticket can upload.

use ridgeline_proof::{Name, SecretKey};
use serde_json::json;

use crate::{CLOCK_SKEW_SECONDS, Keys, TicketError, decode, sign, verify_for};

/// What the `aud` claim of every such token names.
pub const AUDIENCE: &str = "ridgeline-upload";

/// A token that would hold for longer is refused, since none can be revoked.
pub const LIFE_SECONDS_MAX: u64 = 24 * 60 * 60;

/// Why a token allows no upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Denied {
    #[error(transparent)]
    Invalid(#[from] TicketError),
    #[error("the token's aud claim does not name \"{AUDIENCE}\"")]
    NotForUploads,
    #[error("a token for uploads must expire within a day")]
    TooLasting,
    #[error("the token's names claim has no folder that this name is under")]
    OtherFolder,
}

#[derive(serde::Deserialize)]
struct Folders {
    #[serde(default)]
    names: Vec<String>,
}

/// A token that lets `server` add names under `folder` until `expires`, in seconds since 1970.
pub fn mint(key: &SecretKey, server: &str, folder: &Name, expires: u64) -> String {
    let claims = json!({"sub": server, "aud": AUDIENCE, "exp": expires, "names": [folder]});
    sign(key, r#"{"alg":"EdDSA"}"#, claims.to_string().as_bytes())
}

/// Checks that one of `keys` signed `token`, and that it allows adding `name` at `now`.
pub fn check(token: &[u8], keys: &Keys, name: &Name, now: u64) -> Result<(), Denied> {
    let claims = verify_for(AUDIENCE, token.trim_ascii(), keys).map_err(|error| match error {
        TicketError::WrongAudience => Denied::NotForUploads,
        error => error.into(),
    })?;
    let token = String::from_utf8_lossy(token);
    let Folders { names } = decode(token.split('.').nth(1).unwrap_or_default())?;
    let latest = now as f64 + CLOCK_SKEW_SECONDS;
    let is_under =
        |folder: &str| !folder.is_empty() && name.as_str().starts_with(&format!("{folder}/"));
    if claims.exp <= now as f64 {
        Err(TicketError::Expired.into())
    } else if claims.nbf.is_some_and(|start| start > latest) {
        Err(TicketError::Early.into())
    } else if claims.exp > latest + LIFE_SECONDS_MAX as f64 {
        Err(Denied::TooLasting)
    } else if !names.iter().map(|folder| folder.trim_end_matches('/')).any(is_under) {
        Err(Denied::OtherFolder)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_holds_only_for_its_folder_its_time_and_uploads() {
        let key = SecretKey::generate();
        let keys = Keys::ed25519(&[key.public()]);
        let folder = "/studio/replays".parse().unwrap();
        let good = mint(&key, "server", &folder, 2000);
        let claims = json!({"sub": "server", "aud": AUDIENCE, "exp": 2000, "names": ["//"]});
        let for_no_folder = sign(&key, r#"{"alg":"EdDSA"}"#, claims.to_string().as_bytes());
        for (token, name, expected) in [
            (&for_no_folder, "/studio/replays/1", Err(Denied::OtherFolder)),
            (&good, "/studio/replays/a/1", Ok(())),
            (&good, "/studio/replays", Err(Denied::OtherFolder)),
            (&good, "/studio/replays-2/1", Err(Denied::OtherFolder)),
            (
                &mint(&key, "server", &folder, 1000),
                "/studio/replays/1",
                Err(TicketError::Expired.into()),
            ),
            (&mint(&key, "server", &folder, 100_000), "/studio/replays/1", Err(Denied::TooLasting)),
            (
                &mint(&SecretKey::generate(), "server", &folder, 2000),
                "/studio/replays/1",
                Err(TicketError::BadSignature.into()),
            ),
            (
                &crate::mint(&key, "player", 2000).unwrap(),
                "/studio/replays/1",
                Err(Denied::NotForUploads),
            ),
        ] {
            assert_eq!(
                check(token.as_bytes(), &keys, &name.parse().unwrap(), 1000),
                expected,
                "{name}"
            );
        }
        assert_eq!(crate::check(good.as_bytes(), &keys, 1000), Err(TicketError::WrongAudience));
    }
}
