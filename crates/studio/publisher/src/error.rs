//! Why a publish was not acknowledged.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use ridgeline_config::ConfigError;
use ridgeline_control::{IdentityError, LinkError};
use ridgeline_proof::limits::FILE_BYTES_MAX;
use ridgeline_proof::{KeyId, Label, Name};
use ridgeline_registry_client::{Error as RegistryError, Refusal};
use ridgeline_upload::Refused;

/// Why a call failed. Repeating the call is always safe.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Identity(#[from] IdentityError),
    #[error("key {0} is revoked; add another with `ridgeline key add`")]
    Revoked(KeyId),
    #[error("key {0} was replaced during the publish; run this again")]
    Replaced(KeyId),
    #[error(
        "{name} is published, but under key {key}, which is being replaced; run `key resign` again \
         before that is revoked. The new key could not sign it: {cause}"
    )]
    LeftBehind { name: Name, key: KeyId, cause: Box<Self> },
    #[error(
        "a key that is now revoked has moved {channel} away from the game {earlier}, and may have \
         been a thief's; give --game to say which game this release is"
    )]
    GameInDoubt { channel: Name, earlier: Label },
    #[error(
        "key {0} is revoked, so it cannot be trusted; publish its names again from their sources"
    )]
    Untrusted(KeyId),
    #[error(
        "{0} is offline, since its key is revoked, and this key can only add names; publish it \
         with one that can sign it again"
    )]
    NeedsSigning(Name),
    #[error("{name} is not a name of the publisher {publisher}")]
    OtherPublisher { name: Name, publisher: Label },
    #[error("{0} is given twice")]
    Repeated(Name),
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Record { path: PathBuf, cause: io::Error },
    #[error(
        "{0} retired names could never be brought back once their key is revoked, since this \
         machine keeps no record; give its config a `keys` folder"
    )]
    NoRecord(usize),
    #[error("{0} holds a Ridgeline private key, which anyone could then download")]
    PrivateKey(PathBuf),
    #[error("{0} holds only 64 hex digits, as a secret's file may")]
    HexDigits(PathBuf),
    #[error("cannot keep hashes in a temporary file: {0}")]
    Spill(io::Error),
    #[error("{name} has {length} bytes, and a file may have at most {FILE_BYTES_MAX}")]
    TooLarge { name: Name, length: u64 },
    #[error("the source of {0} changed while it was being published")]
    Changed(Name),
    #[error("the origin group {0} has no origins")]
    NoOrigins(Label),
    #[error("{needed} of the group's {origins} origins are needed, but {}", list(.faults))]
    NoMajority { needed: usize, origins: usize, faults: Vec<(Label, Fault)> },
    #[error(
        "{} a good copy of {}",
        if *.is_lost { "no origin has" } else { "too few origins have" },
        first_few(.names)
    )]
    Unstored { names: Vec<Name>, is_lost: bool },
    #[error("{0} was retired during the publish")]
    Withdrawn(Name),
    #[error("{0} has become paid since the delta from it was made; run this again")]
    BecamePaid(Name),
    #[error(transparent)]
    Registry(RegistryError),
}

impl Error {
    /// Whether the same call may succeed later with nothing changed on the caller's side.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::NoMajority { faults, .. } => faults.iter().all(|(_, fault)| !fault.is_ours()),
            Self::Registry(RegistryError::Unavailable { .. }) => true,
            Self::Unstored { is_lost, .. } => !is_lost,
            _ => {
                self.is_stale()
                    || matches!(self.refusal(), Some(Refusal::Aborted | Refusal::Claimed(_)))
            }
        }
    }

    /// Whether a change only took too long to reach the log, as on a slow path to a busy registry.
    pub(crate) fn is_stale(&self) -> bool {
        matches!(self.refusal(), Some(Refusal::StaleReceipts | Refusal::StaleOrder))
    }

    /// Whether origins lack bytes that were stored once, and that the call had no source for.
    pub fn is_for_lack_of_bytes(&self) -> bool {
        match self {
            Self::NoMajority { faults, .. } => {
                faults.iter().any(|(_, fault)| matches!(fault, Fault::Refused(Refused::Lacking(_))))
            }
            other => matches!(other, Self::Unstored { .. }),
        }
    }

    /// Whether a source is not there, as when it has just been renamed or deleted.
    pub fn is_for_absent_file(&self) -> bool {
        matches!(self, Self::Read { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// A copy for each call of a batch that failed with it, unless some might succeed alone. The
    /// batch had so many `names`, and its smallest call `least_bytes`.
    pub(crate) fn for_each_of(&self, names: u64, least_bytes: u64) -> Option<Self> {
        let might_fit = |fault: &Fault| match fault {
            Fault::Refused(Refused::OverQuota { quota, used, .. }) => used + least_bytes <= *quota,
            Fault::Refused(Refused::Invalid(_) | Refused::NotAllowed | Refused::Lacking(_)) => true,
            _ => false,
        };
        Some(match self {
            Self::Revoked(key) => Self::Revoked(*key),
            Self::Replaced(key) => Self::Replaced(*key),
            Self::NoOrigins(group) => Self::NoOrigins(group.clone()),
            Self::NoMajority { needed, origins, faults }
                if !faults.iter().any(|it| might_fit(&it.1)) =>
            {
                let faults = faults.iter().map(|(id, fault)| (id.clone(), fault.copy())).collect();
                Self::NoMajority { needed: *needed, origins: *origins, faults }
            }
            Self::Registry(RegistryError::Unavailable { waited, cause }) => {
                RegistryError::Unavailable { waited: *waited, cause: cause.clone() }.into()
            }
            _ => match self.refusal()? {
                Refusal::OverQuota { wanted, quota, .. } if wanted.names < quota.names + names => {
                    return None;
                }
                full @ (Refusal::OverQuota { .. } | Refusal::HistoryFull { .. }) => {
                    full.clone().into()
                }
                _ => return None,
            },
        })
    }

    /// What the registry refused, if that is the cause.
    pub fn refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Registry(RegistryError::Refused(refusal)) => Some(refusal),
            _ => None,
        }
    }
}

impl From<RegistryError> for Error {
    fn from(error: RegistryError) -> Self {
        match error {
            RegistryError::Refused(Refusal::KeyRevoked(key)) => Self::Revoked(key),
            other => Self::Registry(other),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        RegistryError::Refused(refusal).into()
    }
}

/// Why one origin gave no receipt.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Fault {
    #[error("cannot be reached: {0}")]
    Link(#[from] LinkError),
    #[error("made no progress in {0:.0?}")]
    Stalled(Duration),
    #[error("refused: {0}")]
    Refused(#[from] Refused),
    #[error("is not the node at its address")]
    Impostor,
    #[error("is new, and does not count until it has copied what its group stores")]
    NotWhole,
}

impl Fault {
    /// Whether the cause is the request itself, and not the origin's state.
    fn is_ours(&self) -> bool {
        use Refused::{HoldFull, Invalid, NotAllowed, OverQuota};
        matches!(self, Self::Refused(Invalid(_) | NotAllowed | OverQuota { .. } | HoldFull { .. }))
    }

    fn copy(&self) -> Self {
        match self {
            Self::Link(error) => Self::Link(io::Error::other(error.to_string()).into()),
            Self::Stalled(patience) => Self::Stalled(*patience),
            Self::Refused(refused) => Self::Refused(refused.clone()),
            Self::Impostor => Self::Impostor,
            Self::NotWhole => Self::NotWhole,
        }
    }

    /// Whether trying this origin again within the same publish is pointless.
    pub(crate) fn is_lasting(&self) -> bool {
        self.is_ours() || matches!(self, Self::Refused(Refused::Disk(_)))
    }
}

fn first_few(names: &[Name]) -> String {
    const SHOWN_MAX: usize = 5;
    let shown = Vec::from_iter(names.iter().take(SHOWN_MAX).map(Name::as_str)).join(", ");
    match names.len().saturating_sub(SHOWN_MAX) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

fn list(faults: &[(Label, Fault)]) -> String {
    let each: Vec<_> = faults.iter().map(|(origin, fault)| format!("{origin} {fault}")).collect();
    each.join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_was_only_late_is_worth_another_attempt() {
        for (refusal, expected) in [
            (Refusal::StaleReceipts, true),
            (Refusal::StaleOrder, true),
            (Refusal::Unsigned, false),
        ] {
            let error = Error::from(RegistryError::Refused(refusal));
            assert_eq!([error.is_stale(), error.is_temporary()], [expected; 2], "{error}");
        }
    }
}
