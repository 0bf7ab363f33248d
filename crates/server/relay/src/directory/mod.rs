//! What a relay knows from the registry: names, keys, channels and members.

mod followed;
mod freed;
mod later;
mod lookups;
mod names;
mod progress;
mod withdrawn;

use std::net::IpAddr;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ridgeline_proof::{
    BoundFile, GrantedKey, KeyId, Label, Mirrors, Name, NameId, Paywall, Tables, Time,
};
use ridgeline_ticket::Held;
use ridgeline_wire::served::FileCount;
use ridgeline_wire::{Ask, Priority, Refusal};
use tokio::sync::oneshot;

pub(crate) use self::followed::Followed;
pub use self::progress::Lag;

/// A name's current binding.
#[derive(Clone, Debug)]
pub struct Listed {
    /// Where its entry is in the catalogue.
    pub position: u64,
    /// The binding.
    pub file: Arc<BoundFile>,
    /// The [edition](Directory::edition) that it was found in.
    pub edition: u64,
}

/// What has become of a binding since it was looked up.
pub enum Fate {
    /// The name has the same content, under this binding.
    Bound(Arc<BoundFile>),
    /// The name is retired, or has been freed for other content.
    Withdrawn,
    /// That cannot be told at once. Ask again.
    Unknown,
}

impl Fate {
    /// Judges `begun` by a later look-up of its name.
    pub fn of(begun: &BoundFile, found: &Result<Listed, Refusal>) -> Self {
        match found {
            Ok(Listed { file, .. }) if file.same_content(begun) => Self::Bound(file.clone()),
            Ok(_) | Err(Refusal::NotFound) => Self::Withdrawn,
            Err(_) => Self::Unknown,
        }
    }
}

/// The registry's state, as far as this node has followed it. No method blocks.
pub trait Directory: Send + Sync + 'static {
    /// Whether the lease holds and it is known which names are live, so that askers can be served.
    fn is_ready(&self, now: Time) -> bool;

    /// Whether the lease holds and `key` is valid. Check it, with a fresh reading of the clock,
    /// before each bounded send of content.
    fn may_use(&self, now: Time, key: KeyId) -> Result<(), Refusal>;

    /// The key, on the same conditions.
    fn granted(&self, now: Time, key: KeyId) -> Result<GrantedKey, Refusal>;

    /// The newest tables known, however old.
    fn tables(&self) -> Option<Tables>;

    /// Which of a publisher's names need a ticket, if any do.
    fn paywall(&self, publisher: &Label) -> Option<Arc<Paywall>> {
        self.tables()?.publishers.get(publisher)?.paywall.clone()
    }

    /// The same, if `name` needs a ticket. A cache can tell that, but its rules list no folders.
    fn paywall_over(&self, name: &Name) -> Option<Arc<Paywall>> {
        self.paywall(&name.publisher()).filter(|rules| rules.covers(name))
    }

    /// The mirrors that were in force at the last round.
    fn mirrors(&self) -> Mirrors {
        Mirrors::default()
    }

    /// Whether the name is known to have had other content.
    fn was_freed(&self, _name: NameId) -> bool {
        false
    }

    /// Whether this relay needs a player's ticket in order to fetch paid names, as a cache does.
    fn borrows_tickets(&self) -> bool {
        false
    }

    /// Takes such a ticket, which has been checked.
    fn borrow(&self, _: &Held) {}

    /// A name's binding, if it may be served. A refusal may be out of date.
    fn file(&self, now: Time, name: NameId) -> Lookup<Listed>;

    /// The same for an asker, for a directory that must ration the names that it does not know.
    fn file_for(&self, now: Time, name: NameId, _asker: IpAddr) -> Lookup<Listed> {
        self.file(now, name)
    }

    /// The same, but a binding under a revoked key is given too. The keys can be newer than the
    /// catalogue, so the name is surely revoked only if that key was before the last
    /// [`Directory::catch_up`].
    fn binding(&self, now: Time, name: NameId) -> Lookup<Listed>;

    /// A count that rises whenever a name may have been withdrawn. `Busy` at an edge whose catalogue
    /// is too old to tell, which then sends no content.
    fn edition(&self, now: Time) -> Result<u64, Refusal>;

    /// Whether an entry that this node has yet to copy withdraws the name.
    fn will_withdraw(&self, _: NameId) -> bool {
        false
    }

    /// Whether a revoked key's bytes may still be held, since entries that are on their way may sign
    /// them again.
    fn may_be_replaced(&self, _: Time, _: KeyId) -> bool {
        false
    }

    /// Says that a parent or a child has another binding of the name, so that its entry is needed soon.
    fn note_disputed(&self, _: NameId) {}

    /// What has become of a binding that is being served. Ask whenever the edition has changed.
    fn fate(&self, now: Time, begun: &BoundFile) -> Fate {
        match self.file(now, begun.name_id()) {
            _ if self.will_withdraw(begun.name_id()) => Fate::Withdrawn,
            Lookup::Ready(Some(found)) => Fate::of(begun, &found),
            _ => Fate::Unknown,
        }
    }

    /// The bindings that are current among these entries of the catalogue.
    fn files_at(&self, positions: Range<u64>) -> Lookup<Vec<Arc<BoundFile>>>;

    /// Answers any ask but one for a run.
    fn record(&self, now: Time, ask: Ask, priority: Priority) -> Lookup<Bytes>;

    /// Where the channel pointed at the last round.
    fn channel(&self, channel: NameId) -> Option<Name>;

    /// Takes what an edge has served of each file, to be reported.
    fn count_served(&self, _: Vec<(Arc<BoundFile>, FileCount)>) {}

    /// Waits until everything acknowledged before this call is known, however long that takes.
    fn catch_up(&self) -> BoxFuture<'_, ()>;

    /// The same, but for the names that have been bound for the first time, or signed again.
    fn foresee(&self) -> BoxFuture<'_, ()> {
        self.catch_up()
    }
}

/// An answer that is usually at hand, and otherwise comes from another thread.
pub enum Lookup<T> {
    /// It is at hand. `None` once it has been taken.
    Ready(Option<Result<T, Refusal>>),
    /// It is on its way.
    Later(oneshot::Receiver<Result<T, Refusal>>),
}

impl<T> From<Result<T, Refusal>> for Lookup<T> {
    fn from(answer: Result<T, Refusal>) -> Self {
        Self::Ready(Some(answer))
    }
}

impl<T: Unpin> Future for Lookup<T> {
    type Output = Result<T, Refusal>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let answer = match self.get_mut() {
            Self::Ready(answer) => Poll::Ready(answer.take()),
            Self::Later(answer) => answer.poll_unpin(cx).map(Result::ok),
        };
        answer.map(|answer| answer.unwrap_or(Err(Refusal::Unavailable)))
    }
}
