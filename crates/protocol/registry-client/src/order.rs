//! Orders: changes that carry their author's signature, so that every replica can check who asked.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ridgeline_control::{Credential, Identity, Peer};
use ridgeline_proof::catalogue::Act;
use ridgeline_proof::{Invalid, PublicKey, Record, Signed, codec, lab};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::limits::MOMENT_AGE_MAX;
use crate::{Answer, Backing, Change, ChangeId, Error, Query, RegistryClient, Request};

/// For [`keeps_moment`] alone.
static HAS_SIGNED: AtomicBool = AtomicBool::new(false);

/// Whether the first moment that this process has learnt stays new, which it does until its first order.
/// A test can so put a fence between the two, however long that takes.
fn keeps_moment() -> bool {
    lab::switch("keep-moment") && !HAS_SIGNED.load(Relaxed)
}

/// How far the registry has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The era.
    pub era: u64,
    /// The last entry of the log that was applied.
    pub sequence: u64,
    /// The size of the catalogue.
    pub catalogue_size: u64,
}

/// What an author signs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// Whose key signs.
    pub author: Credential,
    /// The id of the request that carries it.
    pub id: ChangeId,
    /// It holds from here on, for as many entries as the registry remembers ids. So it is done once at most.
    pub from: Moment,
    /// What is to be done.
    pub change: Change,
    /// Who had made that change before a restore lost it. Only logs that version 0.5 wrote have this.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "codec::tail")]
    pub redoes: Option<Act>,
}

impl Record for Order {
    const DOMAIN: &'static str = "ridgeline/1 order";
}

/// An [`Order`] and its author's signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedOrder(Signed<Order>);

impl SignedOrder {
    /// Signs a change.
    pub fn sign(author: &Identity, id: ChangeId, from: Moment, change: Change) -> Self {
        let order = Order { author: author.credential().clone(), id, from, change, redoes: None };
        Self(author.secret().sign(&order))
    }

    /// Checks the author's credential and signature, but not the author's rights.
    pub fn open(&self, anchor: &PublicKey) -> Result<(Peer, Order), Invalid> {
        let order = self.0.peek_unverified()?;
        let (author, key) = order.author.open(anchor)?;
        self.0.check(&key)?;
        Ok((author, order))
    }

    /// That of its change. Every level refuses an order that is unreadable, or that holds another.
    pub(crate) fn level(&self) -> u8 {
        match self.0.peek_unverified().map(|order| order.change) {
            Ok(Change::Ordered(_)) | Err(_) => 0,
            Ok(change) => change.level(),
        }
    }
}

impl PartialEq for SignedOrder {
    fn eq(&self, other: &Self) -> bool {
        codec::encode(self) == codec::encode(other)
    }
}

impl Eq for SignedOrder {}

impl Change {
    /// Whether it shuts out a thief, and so goes to every replica and not only to the leader.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Revoke(_) | Self::OfferSeating(_) => true,
            Self::SetMember(signed) => {
                signed.peek_unverified().is_ok_and(|member| member.is_expelled())
            }
            _ => false,
        }
    }

    /// Whose word it takes to show that it is done.
    pub(crate) fn backing(&self) -> Backing {
        match self {
            Self::SetMember(_) | Self::OfferSeating(_) => Backing::QuorumOrErasReplica,
            _ => Backing::Quorum,
        }
    }

    /// Whether it is sent in an order. The others are records whose signature every replica checks.
    pub fn needs_order(&self) -> bool {
        !matches!(
            self,
            Self::SetPublisher(_)
                | Self::Grant(_)
                | Self::Revoke(_)
                | Self::SetMember(_)
                | Self::OfferSeating(_)
        )
    }
}

impl RegistryClient {
    /// The request for a change. It is signed if it needs that.
    pub async fn request(&self, id: ChangeId, change: Change) -> Result<Request, Error> {
        let from = match change {
            // Origins take these as a word on earlier bindings only.
            Change::Purge(_) | Change::Free(_) => self.moment().await?,
            _ if change.needs_order() => self.recent_moment().await?,
            _ => return Ok(Request::Change(id, change)),
        };
        let order = SignedOrder::sign(self.identity(), id, from, change);
        Ok(Request::Change(id, Change::Ordered(order)))
    }

    /// The order to purge or free that the registry gives as the cause of this catalogue entry, and the
    /// position before which it gives the same. Origins only.
    pub async fn purge_order(&self, position: u64) -> Result<(Option<SignedOrder>, u64), Error> {
        match self.query(Query::PurgeOrder(position)).await? {
            Answer::PurgeOrder(order, end) => Ok((order, end)),
            _ => Err(Error::Unexpected),
        }
    }

    async fn recent_moment(&self) -> Result<Moment, Error> {
        if keeps_moment() {
            HAS_SIGNED.store(true, Relaxed);
            self.last_moment.lock().iter_mut().for_each(|(at, _)| *at = Instant::now());
        }
        let last = *self.last_moment.lock();
        match last {
            Some((at, moment)) if at.elapsed() < MOMENT_AGE_MAX => Ok(moment),
            _ => self.moment().await,
        }
    }

    /// Keeps a moment to sign the next orders from.
    pub(crate) fn note_moment(&self, moment: Moment) {
        let mut last = self.last_moment.lock();
        if last.is_none() || !keeps_moment() {
            *last = Some((Instant::now(), moment));
        }
    }

    pub(crate) async fn moment(&self) -> Result<Moment, Error> {
        let Answer::Moment(moment) = self.query(Query::Moment).await? else {
            return Err(Error::Unexpected);
        };
        self.note_moment(moment);
        Ok(moment)
    }
}
