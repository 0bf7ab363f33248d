//! Why a call failed.

use ridgeline_proof::{KeyId, Name};
use ridgeline_publisher::Error as PublishError;
use ridgeline_registry_client::{Error as RegistryError, Refusal};

/// Why a call failed. A repeat of the call finishes what it has begun.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error(transparent)]
    Publisher(#[from] PublishError),
    #[error("cannot learn from the origins whether they still have the content: {0}")]
    Unchecked(PublishError),
    #[error("the names are back but not served yet; run this again: {0}")]
    Unsigned(PublishError),
    #[error(
        "{file} may also be a file of the retired release {release}, which could then not be \
         brought back; --recursive deletes both releases"
    )]
    NeededByHeld { file: Name, release: Name },
    #[error("{release} stays retired, since {file} was retired meanwhile; try again")]
    Overtaken { release: Name, file: Name },
    #[error("someone else has just moved it")]
    ChannelMoved,
    #[error("key {0} is still valid; first run `key revoke {0}`")]
    NotRevoked(KeyId),
    #[error(
        "the registry's clock went back across that time, between entries {from} and {to}; give \
         --since an entry number"
    )]
    DateWentBack { from: u64, to: u64 },
    #[error(
        "entry {entry} is dated before that time but seems younger, so the registry's clock may have \
         been behind; give --since an entry number"
    )]
    Misdated { entry: u64 },
    #[error(
        "--since is later than all that these keys have done: their entries are below {end}. Times \
         are in UTC, and a bare number is an entry. If the thief did nothing, give --since {end}"
    )]
    LateStart { end: u64 },
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Registry(refusal.into())
    }
}

impl Error {
    /// Whether the same call may succeed later with nothing changed on the caller's side.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Registry(error) => matches!(error, RegistryError::Unavailable { .. }),
            Self::Publisher(error) | Self::Unchecked(error) | Self::Unsigned(error) => {
                error.is_temporary()
            }
            _ => false,
        }
    }
}
