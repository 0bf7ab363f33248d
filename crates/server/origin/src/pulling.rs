//! Fetches an uploaded tree from a peer that the publisher has sent it to.
//!
//! The peer is trusted with nothing. The tree is checked, charged and pinned as if the publisher had sent it, and if
//! anything goes wrong the publisher does that.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{Link, LinkError, Meter, Purpose, dial, within};
use ridgeline_proof::{Hash, Label, lab};
use ridgeline_upload::{Described, Fetch, Need, Put, Refused, Reply};
use tokio::time::{Instant, sleep, timeout};

use crate::Replica;
use crate::limits::{
    PULL_LINK_IDLE_MAX, PULL_SILENCE_MAX, PULL_TIME_MAX, PULL_TIME_MIN, WORKING_INTERVAL,
};
use crate::quota::Charge;
use crate::session::disk;
use crate::spool::Spool;
use crate::store::{Borrower, Incoming, Pin};
use crate::uploader::Uploader;

/// The idle links over which trees are fetched, by peer. Each has the time of its last use, the latest last. All uploads
/// share them, so no key can make more.
pub type Links = Mutex<HashMap<Label, Vec<(Link, Instant)>>>;

/// One fetch.
pub struct Pull {
    pub uploader: Uploader,
    pub pin: Pin,
    pub root: Hash,
    pub from: Label,
    pub time_max: Duration,
}

enum Failure {
    Peer(LinkError),
    Own(Refused),
}

impl From<LinkError> for Failure {
    fn from(error: LinkError) -> Self {
        Self::Peer(error)
    }
}

impl From<Refused> for Failure {
    fn from(refused: Refused) -> Self {
        Self::Own(refused)
    }
}

impl Pull {
    /// Returns once the tree is on disk.
    pub async fn run(self) -> Reply {
        self.uploader.authorize().await?;
        let Uploader { replica, key } = &self.uploader;
        let _in_hand = replica.in_hand.enter(key.publisher()).await;
        let fetched = timeout(self.time_max(), self.fetch()).await;
        let (put, spool, charge) = match fetched.unwrap_or(Err(LinkError::TimedOut.into())) {
            Ok(fetched) => fetched,
            Err(Failure::Own(refused)) => return Err(refused),
            Err(Failure::Peer(error)) => {
                tracing::debug!(peer = %self.from, %error, "cannot fetch an uploaded tree");
                return Err(Refused::Lacking(self.root));
            }
        };
        let replica = self.uploader.replica.clone();
        replica.metrics.origin_bytes_pulled.inc_by(spool.len() as u64);
        let room = replica.intake.admit(&self.uploader.key, put.memory_bytes()).await;
        let mut incoming = Incoming::new(put).ok_or(Refused::Lacking(self.root))?;
        let read = replica.blocking(|_| spool.read(incoming.fill()).map(|()| (incoming, room)));
        let (mut incoming, room) = read.await.map_err(disk)?;
        if lab::planted("pulls-keep-nothing") {
            incoming = incoming.lost_once_checked();
        }
        self.uploader.store_indirect((incoming, room), self.pin, charge).await
    }

    async fn fetch(&self) -> Result<(Put, Spool, Charge), Failure> {
        // Only the operator's tables say where a peer is.
        let replica = &self.uploader.replica;
        let view = replica.follower.view().ok_or(LinkError::Stranger)?;
        let peer = view.tables.origins(&replica.group).find(|peer| peer.id == self.from);
        let address = peer.ok_or(LinkError::Stranger)?.addresses.control;
        let _turn = replica.intake.fetch_from(&self.from, &self.uploader.key).await;
        let (mut link, described) = self.describe(address).await?;
        let fetched = self.read(&mut link, described).await;
        if !matches!(fetched, Err(Failure::Peer(_))) {
            replica
                .pull_links
                .lock()
                .entry(self.from.clone())
                .or_default()
                .push((link, Instant::now()));
        }
        fetched
    }

    async fn read(
        &self,
        link: &mut Link,
        described: Described,
    ) -> Result<(Put, Spool, Charge), Failure> {
        let Self { uploader, root, .. } = self;
        let (layout, sketch) = described.ok_or(Refused::Lacking(*root))?;
        // The key learns nothing of a tree that is not its own.
        uploader.check_names(&layout).await.or(Err(Refused::Lacking(*root)))?;
        let mut put = Put { root: *root, sent: Need::whole(sketch.bytes()), layout, sketch };
        let key = uploader.key.clone();
        let put = uploader.replica.blocking(move |replica| {
            put.sent = replica.store.need(Borrower::Key(&key), &put.sketch, &[])?;
            Ok(put)
        });
        let put = put.await.map_err(disk)?;
        let bytes = put.sent.ranges.bytes();
        let charge = uploader.admit(*root, bytes).await?;

        let meter = link.meter();
        let read = async {
            if !link.call::<_, bool>(&Fetch::Read(vec![(*root, put.sent.ranges.clone())])).await? {
                return Err(Failure::Own(Refused::Lacking(*root)));
            }
            Ok(Spool::receive(uploader, link.reader(), bytes as usize).await?.map_err(disk)?)
        };
        let spool = tokio::select! {
            biased;
            spool = read => spool?,
            () = until_silent(&uploader.replica, &meter, self.silence()) => {
                return Err(LinkError::TimedOut.into());
            }
        };
        Ok((put, spool, charge))
    }

    /// Asks on a spare link, or if that has died on a new one.
    async fn describe(&self, address: SocketAddr) -> Result<(Link, Described), LinkError> {
        let ask = async |mut link: Link| {
            let described = link.call(&Fetch::Describe(vec![self.root])).await?;
            Ok((link, described))
        };
        let spare = self.uploader.replica.pull_links.lock().get_mut(&self.from).and_then(|idle| {
            idle.retain(|(_, since)| since.elapsed() < PULL_LINK_IDLE_MAX);
            idle.pop().map(|(link, _)| link)
        });
        if let Some(spare) = spare {
            match within(self.silence(), ask(spare)).await {
                Err(LinkError::Closed | LinkError::Io(_)) => {}
                answered => return answered,
            }
        }
        let dialled = dial(self.uploader.replica.follower.identity(), address, Purpose::Repair);
        within(self.silence(), async { ask(dialled.await?).await }).await
    }

    fn time_max(&self) -> Duration {
        self.time_max.clamp(PULL_TIME_MIN, PULL_TIME_MAX)
    }

    fn silence(&self) -> Duration {
        PULL_SILENCE_MAX.min(self.time_max() / 2)
    }
}

/// Returns once a link has carried nothing for so long. Until then the publisher hears that we are at work.
async fn until_silent(replica: &Replica, meter: &Meter, silence: Duration) {
    let (mut bytes, mut since) = (meter.bytes(), Instant::now());
    while since.elapsed() < silence {
        sleep(WORKING_INTERVAL).await;
        if meter.bytes() != bytes {
            (bytes, since) = (meter.bytes(), Instant::now());
            replica.store.note_progress();
        }
    }
}
