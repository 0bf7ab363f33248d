//! No reply tells a client of a change before the witnesses hold it.
//!
//! That goes for refusals and queries too: a command that finds its work done says that it is.

use ridgeline_proof::KeyId;
use ridgeline_registry_client::{Answer, Change, NameState, Outlook};
use ridgeline_witness::Spread;

use crate::announce::Unwitnessed;
use crate::node::Node;

/// What the reply to a change waits for.
pub(super) enum Duty {
    /// The whole state, with its entries.
    State,
    /// The same, while enough witnesses run. The operator must be able to replace those that do not.
    StateIfPossible,
    /// Only the revocation, which must not wait for a long commit to be copied.
    Revocation(KeyId),
    /// Nothing that a relay serves depends on it.
    Nothing,
}

impl Duty {
    pub(super) fn of(change: &Change) -> Self {
        match change {
            // An edge that missed this would serve a paid folder to all.
            Change::SetPublisher(signed)
                if signed.peek_unverified().is_ok_and(|account| account.paywall.is_some()) =>
            {
                Self::State
            }
            Change::SetMember(_)
            | Change::OfferSeating(_)
            | Change::SetPublisher(_)
            | Change::Grant(_)
            | Change::GrantFull(_)
            | Change::GrantAddOnly(_) => Self::StateIfPossible,
            Change::Revoke(signed) => match signed.peek_unverified() {
                Ok(revocation) => Self::Revocation(revocation.key),
                Err(_) => Self::StateIfPossible,
            },
            Change::Fence(..) => Self::Nothing,
            Change::Stage(_, _, part) if part.number.saturating_add(1) < part.count => {
                Self::Nothing
            }
            _ => Self::State,
        }
    }

    pub(super) async fn fulfil(self, node: &Node) -> Result<(), Unwitnessed> {
        match self {
            Self::Nothing => Ok(()),
            Self::State => node.until_witnessed().await,
            Self::StateIfPossible => node.until_witnessed().await.or(Ok(())),
            Self::Revocation(key) => {
                let ledger = node.state.ledger();
                let row = ledger.tables.keys.get(&key).filter(|row| row.is_revoked());
                let Some(row) = row.filter(|_| ledger.seats().in_force.is_some()) else {
                    return Ok(());
                };
                match node.witness.spread_revocation(row).await {
                    Spread::Acknowledged => Ok(()),
                    Spread::UnderWay | Spread::TooFew => Err(Unwitnessed),
                }
            }
        }
    }
}

/// Whether a client could conclude from this answer that a change of names or channels is done.
pub(super) fn shows_changes(answer: &Answer) -> bool {
    match answer {
        Answer::Done => false,
        Answer::Names(names) | Answer::Outlook(Outlook { states: names, .. }) => {
            names.iter().any(|name| !matches!(name, NameState::Unknown))
        }
        _ => true,
    }
}
