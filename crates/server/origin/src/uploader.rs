//! What a publisher's key may store here, and the last step of every way in which a tree arrives.

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use ridgeline_proof::{GrantedKey, Hash, Publisher, Time};
use ridgeline_upload::{Layout, Refused, Reply, Success};
use ridgeline_wire::Refusal;

use crate::Replica;
use crate::quota::Charge;
use crate::session::disk;
use crate::store::{Arrival, Borrower, Flaw, Incoming, Pin};

/// A reply that is on its way.
pub type Pending = BoxFuture<'static, Reply>;

/// A reply that is known.
pub fn at_once(reply: Reply) -> Pending {
    std::future::ready(reply).boxed()
}

/// Does `work` in a task of its own, so that a tree is stored even if its link ends first.
pub fn detached(work: impl Future<Output = Reply> + Send + 'static) -> Pending {
    let task = tokio::spawn(work);
    async { task.await.unwrap_or(Err(Refused::Unavailable)) }.boxed()
}

/// A key at an origin.
#[derive(Clone)]
pub struct Uploader {
    pub replica: Replica,
    pub key: GrantedKey,
}

impl Uploader {
    /// The publisher's account, if the key is valid and this group stores its names.
    pub async fn authorize(&self) -> Result<Publisher, Refused> {
        match self.account() {
            // The key or the account may be newer than our last round.
            Err(Refused::NotAllowed) => {
                self.replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
                self.account()
            }
            known => known,
        }
    }

    /// Whether the key is known to be revoked.
    pub fn is_revoked(&self) -> bool {
        self.replica.follower.may_use(Time::now(), self.key.id()) == Err(Refusal::Revoked)
    }

    fn account(&self) -> Result<Publisher, Refused> {
        let follower = &self.replica.follower;
        follower.may_use(Time::now(), self.key.id()).map_err(|refusal| match refusal {
            Refusal::Revoked => Refused::Revoked,
            Refusal::Busy => Refused::NotAllowed,
            _ => Refused::Unavailable,
        })?;
        let view = follower.view().ok_or(Refused::Unavailable)?;
        let account = view.tables.publishers.get(self.key.publisher());
        account
            .filter(|it| it.groups().contains(&self.replica.group))
            .cloned()
            .ok_or(Refused::NotAllowed)
    }

    /// Checks that all of a tree's names are the key's to sign, and this group's to store.
    pub async fn check_names(&self, layout: &Layout) -> Result<(), Refused> {
        let account = self.authorize().await?;
        let belongs_here = |name| {
            self.key.may_sign(name) && account.groups_of(name, None).contains(&&self.replica.group)
        };
        let all_do = layout.runs().iter().all(|run| belongs_here(&run.name));
        all_do.then_some(()).ok_or(Refused::NotAllowed)
    }

    /// Counts so many bytes of a tree against the quota.
    pub async fn admit(&self, root: Hash, bytes: u32) -> Result<Charge, Refused> {
        let admit =
            async |account| self.replica.admit(&account, &self.key, root, bytes.into()).await;
        self.by_the_latest_quota(admit).await
    }

    /// Repeats a check that fails, since the quota may just have been raised, or names retired.
    pub async fn by_the_latest_quota<T, F>(
        &self,
        check: impl Fn(Publisher) -> F,
    ) -> Result<T, Refused>
    where
        F: Future<Output = Result<T, Refused>>,
    {
        if let Ok(passed) = check(self.authorize().await?).await {
            return Ok(passed);
        }
        self.replica.catch_up().await?;
        check(self.authorize().await?).await
    }

    /// Checks a tree that has arrived, and stores it for an upload. `charge` may be for fewer bytes than it has.
    /// What comes with it holds its memory, and is dropped once it is written.
    pub async fn store(
        self,
        (incoming, room): (Incoming, impl Send + 'static),
        pin: Pin,
        charge: Charge,
    ) -> Reply {
        let put = incoming.put();
        let (root, own, all) = (put.root, put.sent.ranges.bytes(), put.sketch.bytes());
        let charge = match charge.has_lapsed(root, own.into()).await.map_err(disk)? {
            true => self.admit(root, own).await?,
            false => charge,
        };
        let Self { replica, key } = self;
        let written = replica.blocking(move |replica| {
            let _room = room;
            replica.check_disk(key.publisher(), own.into()).map_err(disk)?;
            let assembled = replica.assemble(incoming, Borrower::Key(&key)).map_err(disk)?;
            let record = assembled.map_err(|flaw| match flaw {
                Flaw::Mismatch => Refused::Mismatch(root),
                Flaw::Gone | Flaw::Suspect(_) => Refused::Lacking(root),
            })?;
            replica.metrics.origin_bytes_shared.inc_by((all - own).into());
            replica.store.put(record, Arrival::Upload(pin)).map_err(disk)
        });
        written.await?.done().await.map_err(disk)?;
        charge.settle();
        Ok(Success::Done)
    }

    /// The same for bytes that the publisher did not send as they are. If they are wrong, that is not its fault.
    pub async fn store_indirect(
        self,
        arrived: (Incoming, impl Send + 'static),
        pin: Pin,
        charge: Charge,
    ) -> Reply {
        match self.store(arrived, pin, charge).await {
            Err(Refused::Mismatch(root)) => Err(Refused::Lacking(root)),
            reply => reply,
        }
    }
}
