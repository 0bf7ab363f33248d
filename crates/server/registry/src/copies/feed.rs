//! The leader's side: one link to each origin that keeps a copy.
//!
//! Entries leave as they are applied, and their milestone just before the witnesses are asked to hold that state.
//! Nothing waits for a reply. So an origin syncs them while it fetches the catalogue's page.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter, Purpose, dial, within};
use ridgeline_durable::blocking;
use ridgeline_proof::{Label, Member};
use ridgeline_witness::LOG_COPIES_LEVEL;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::keeper::weight_of;
use super::keepers;
use super::message::{Base, Holdings, Offer, Request};
use crate::limits::{
    FEED_HEAD_START_MAX, FEED_LONG_PAUSE, FEED_PAUSE_MAX, FEED_RETRY_PAUSE, HEARTBEAT,
    TRANSFER_TIMEOUT, UNSIGNED_BYTES_MAX, install_timeout,
};
use crate::node::{Joined, Node};
use crate::state::ImageWriter;
use crate::transfer::send_image;

pub(crate) async fn run(node: &Node, joined: &Joined) -> Infallible {
    let mut feeds = FuturesUnordered::new();
    let mut fed = BTreeSet::new();
    loop {
        for origin in keepers(&node.state.ledger()) {
            if fed.insert(origin.id.clone()) {
                feeds.push(
                    Feed { node, joined, origin: origin.clone(), failed_images: 0.into() }.run(),
                );
            }
        }
        tokio::select! {
            biased;
            Some(id) = feeds.next() => {
                fed.remove(&id);
            }
            () = sleep(HEARTBEAT) => {}
        }
    }
}

/// The last milestone that has left on each link on which entries flow.
#[derive(Default)]
pub(crate) struct Departures {
    by_origin: Mutex<BTreeMap<Label, u64>>,
    changed: Notify,
}

impl Departures {
    /// Waits a moment for the milestone of this entry to have left for half of those origins. A node that
    /// hears of a state which no copy has holds back delivery, if every replica is lost just then.
    pub(crate) async fn until_left(&self, sequence: u64) {
        let have_left = async {
            loop {
                let changed = self.changed.notified();
                if self.has_left(sequence) {
                    return;
                }
                changed.await;
            }
        };
        let _ = timeout(FEED_HEAD_START_MAX, have_left).await;
    }

    fn has_left(&self, sequence: u64) -> bool {
        let by_origin = self.by_origin.lock();
        2 * by_origin.values().filter(|last| **last >= sequence).count() >= by_origin.len()
    }
}

/// One link's place among the [`Departures`], until it is dropped.
struct Flow<'a>(&'a Departures, &'a Label);

impl Flow<'_> {
    fn note(&self, sequence: u64) {
        self.0.by_origin.lock().insert(self.1.clone(), sequence);
        self.0.changed.notify_waiters();
    }
}

impl Drop for Flow<'_> {
    fn drop(&mut self) {
        self.0.by_origin.lock().remove(self.1);
        self.0.changed.notify_waiters();
    }
}

struct Feed<'a> {
    node: &'a Node,
    joined: &'a Joined,
    origin: Member,
    /// How many in a row have left, and not been stored.
    failed_images: AtomicU32,
}

/// Why entries have stopped flowing on a link that works.
enum Stop {
    NotLeading,
    /// The origin lacks entries that are no longer kept, or too many.
    FarBehind,
}

impl Feed<'_> {
    /// Ends when the origin's record changes, or it is to keep no copy any more.
    async fn run(self) -> Label {
        let outdated = async {
            while keepers(&self.node.state.ledger()).any(|origin| *origin == self.origin) {
                sleep(HEARTBEAT).await;
            }
        };
        tokio::select! {
            biased;
            () = outdated => self.origin.id.clone(),
            never = self.keep_feeding() => match never {},
        }
    }

    async fn keep_feeding(&self) -> Infallible {
        let mut last_stop = None;
        loop {
            let outcome = match self.open().await {
                Ok(link) if link.level() < LOG_COPIES_LEVEL => {
                    drop(link);
                    sleep(FEED_LONG_PAUSE).await;
                    continue;
                }
                Ok(link) => self.feed(link, last_stop.take()).await,
                Err(error) => Err(error),
            };
            match outcome {
                Ok(stop) => last_stop = Some(stop),
                Err(error) => {
                    tracing::debug!(%error, origin = %self.origin.id, "cannot feed its copy");
                    sleep(FEED_RETRY_PAUSE).await;
                }
            }
        }
    }

    /// An image may be gigabytes, and a disk that has no room for it stays so for long.
    fn pause(&self) -> Duration {
        let failures = self.failed_images.load(Ordering::Relaxed);
        FEED_RETRY_PAUSE.saturating_mul(2_u32.saturating_pow(failures)).min(FEED_PAUSE_MAX)
    }

    /// An origin that starts again has forgotten that it lacks room, and changes wait until it has tried once more.
    async fn pause_before_checkpoint(&self, link: &mut Link) -> Result<(), LinkError> {
        let has_failed = self.failed_images.load(Ordering::Relaxed) > 0;
        if has_failed && timeout(self.pause(), link.next_length()).await.is_ok() {
            self.failed_images.store(0, Ordering::Relaxed);
            return Err(LinkError::Closed);
        }
        Ok(())
    }

    async fn open(&self) -> Result<Link, LinkError> {
        let address = self.origin.addresses.control_for(&self.node.me.addresses);
        let link = dial(&self.node.identity, address, Purpose::Raft).await?;
        let is_it = link.peer().member().is_some_and(|peer| peer.key == self.origin.key);
        is_it.then_some(link).ok_or(LinkError::Stranger)
    }

    fn leads(&self) -> bool {
        self.joined.raft.metrics().borrow_watched().state.is_leader()
            && self.node.trusted_ledger().is_ok()
    }

    async fn feed(&self, mut link: Link, last_stop: Option<Stop>) -> Result<Stop, LinkError> {
        // Every replica has its link open, so that a new leader's first change waits for no handshake.
        while !self.leads() {
            tokio::select! {
                biased;
                unasked = link.next_length() => return Err(unasked.err().unwrap_or(LinkError::Malformed)),
                () = sleep(HEARTBEAT / 4) => {}
            }
        }
        let patience = self.node.patience(TRANSFER_TIMEOUT);
        let mut holdings: Holdings = within(patience, link.call(&Request::Holdings)).await?;
        let is_of_era = holdings.end.is_some_and(|end| end.era == self.joined.era);
        if !is_of_era || matches!(last_stop, Some(Stop::FarBehind)) {
            self.pause_before_checkpoint(&mut link).await?;
            holdings = self.send_checkpoint(&mut link).await?;
        }
        let reached = holdings.end.ok_or(LinkError::Malformed)?.sequence;
        let (reader, writer) = link.split();
        let signed = watch::Sender::new(reached);
        let holdings = watch::Sender::new(holdings);
        tokio::select! {
            biased;
            stopped = self.send_entries(writer, &signed) => stopped,
            error = hear(reader, signed.subscribe(), &holdings) => Err(error),
            never = self.shorten_tail(holdings.subscribe()) => match never {},
        }
    }

    /// `signed` has the entry of the last milestone that the origin has, or has been sent.
    async fn send_entries(
        &self,
        mut writer: LinkWriter,
        signed: &watch::Sender<u64>,
    ) -> Result<Stop, LinkError> {
        let mut reports = self.joined.raft.metrics();
        let mut milestones = self.node.certifier.milestone.subscribe();
        let mut sent = *signed.borrow();
        let mut unsigned_bytes = 0;
        // The milestone that it is working towards. A later one must not put that off for ever.
        let mut next = None;
        let flow = Flow(&self.node.certifier.departures, &self.origin.id);
        flow.note(sent);
        while self.leads() {
            if next.is_none() {
                next = milestones.borrow_and_update().clone();
                next.take_if(|milestone| milestone.sequence() <= *signed.borrow());
            }
            let wanted =
                next.as_ref().map_or(self.node.state.ledger().sequence(), |it| it.sequence());
            let request = if sent < wanted {
                let indexes = sent + 1..=wanted;
                let mut entries = self.node.log.recent_from(indexes.clone());
                if entries.is_empty() {
                    let log = self.node.log.clone();
                    entries = blocking(move || log.read_archived(indexes)).await?;
                }
                unsigned_bytes += weight_of(&entries);
                // Entries that were sent ahead of the last milestone count at the origin too.
                if entries.is_empty() || unsigned_bytes > UNSIGNED_BYTES_MAX / 2 {
                    return Ok(Stop::FarBehind);
                }
                sent += entries.len() as u64;
                Request::Entries(entries)
            } else if let Some(milestone) = next.take() {
                signed.send_replace(milestone.sequence());
                unsigned_bytes = 0;
                Request::Milestone(Box::new((*milestone).clone()))
            } else {
                tokio::select! {
                    biased;
                    Ok(()) = milestones.changed() => {}
                    Ok(()) = reports.changed() => {}
                    () = sleep(HEARTBEAT) => {}
                }
                continue;
            };
            writer.meter().while_moving(TRANSFER_TIMEOUT, writer.send(&request)).await?;
            if let Request::Milestone(milestone) = request {
                flow.note(milestone.sequence());
            }
        }
        Ok(Stop::NotLeading)
    }

    /// These checkpoints have links of their own, so that no change waits behind one.
    async fn shorten_tail(&self, mut holdings: watch::Receiver<Holdings>) -> Infallible {
        loop {
            let is_long = holdings.changed().await.is_ok() && holdings.borrow().has_long_tail;
            if !is_long {
                continue;
            }
            let sent = async { self.send_checkpoint(&mut self.open().await?).await };
            if let Err(error) = sent.await {
                tracing::debug!(%error, origin = %self.origin.id, "cannot give it a checkpoint");
            }
            // Replies from before the checkpoint may still be on their way.
            sleep(self.pause().max(FEED_LONG_PAUSE)).await;
            holdings.mark_unchanged();
        }
    }

    async fn send_checkpoint(&self, link: &mut Link) -> Result<Holdings, LinkError> {
        let patience = self.node.patience(TRANSFER_TIMEOUT);
        let base: Base = within(patience, link.call(&Request::Checkpoint(self.joined.era))).await?;
        let ledger = self.node.trusted_ledger().or(Err(LinkError::Closed))?;
        let milestone = self.node.certify_checkpoint(&ledger).await.ok_or(LinkError::TimedOut)?;
        let state = self.node.state.clone();
        let ours = ledger.clone();
        let continues = move || base.map_or(Ok(false), |base| state.continues(&ours, base));
        let is_whole = !blocking(continues).await?;
        let have = base.filter(|_| !is_whole).map_or(0, |[catalogue, _]| catalogue.size);
        let patience = install_timeout(ledger.catalogue.size - have);
        within(TRANSFER_TIMEOUT, link.send(&Offer { milestone, is_whole })).await?;
        self.failed_images.fetch_add(1, Ordering::Relaxed);
        send_image(link, &self.node.state, ImageWriter::new(ledger, have)).await?;
        let holdings = link.meter().while_moving(patience, link.recv()).await?;
        self.failed_images.store(0, Ordering::Relaxed);
        Ok(holdings)
    }
}

/// Takes the origin's replies. The link has failed if a milestone long goes without one.
async fn hear(
    mut reader: LinkReader,
    mut signed: watch::Receiver<u64>,
    holdings: &watch::Sender<Holdings>,
) -> LinkError {
    loop {
        let synced = holdings.borrow().end.map(|end| end.sequence);
        tokio::select! {
            biased;
            _ = signed.wait_for(|signed| Some(*signed) > synced).map(drop) => {}
            _ = reader.next_length() => {}
        }
        match reader.meter().while_moving(TRANSFER_TIMEOUT, reader.recv()).await {
            Ok(reply) => _ = holdings.send_replace(reply),
            Err(error) => return error,
        }
    }
}
