//! An origin's side: it checks what replicas send, stores it, and gives it back for a recovery.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::FutureExt;
use parking_lot::Mutex;
use ridgeline_control::{Link, LinkError, OUTGOING, within};
use ridgeline_durable::{blocking, is_out_of_room};
use ridgeline_metrics::{Counter, Gauge, metrics};
use ridgeline_proof::era::are_rivals;
use ridgeline_proof::{PublicKey, Role, lab};
use ridgeline_witness::Witness;

use super::message::{Description, Heard, Holdings, Offer, Request};
use super::pledge::{Pledge, Standing};
use super::store::{Reading, Store};
use super::tail::Batch;
use super::{Followed, Milestone, Position};
use crate::limits::{HEARTBEAT, TRANSFER_TIMEOUT, UNSIGNED_BYTES_MAX};
use crate::raft::{LogEntry, length_of};
use crate::state::ImageWriter;
use crate::transfer::{receive_file, send_end, send_piece, send_pieces};

metrics! {
    /// The counters and gauges of an origin's copy of the log.
    pub struct Metrics {
        /// The last entry of the registry's log that the copy has, or -1 if there is none.
        last_entry: Gauge,
        /// 1 while a recovery can count on the copy to have every change that this origin has witnessed.
        is_whole: Gauge,
        /// Checkpoints that it has stored.
        checkpoints: Counter,
        /// Writes of entries.
        syncs: Counter,
    }
}

/// Keeps an origin's copy of the registry's log.
pub struct Keeper {
    store: Arc<Store>,
    /// Held while the checkpoint's logs are written or read, even by work whose link has ended.
    logs: Arc<tokio::sync::Mutex<()>>,
    /// Where the copy ends.
    synced: Arc<Mutex<Option<Position>>>,
    pledge: tokio::sync::Mutex<Pledge>,
    is_filling: AtomicBool,
    is_excused: AtomicBool,
    metrics: Arc<Metrics>,
}

/// The entries that one link has brought, and the latest milestone that has come with them.
#[derive(Default)]
struct Pending {
    entries: Vec<LogEntry>,
    bytes: usize,
    milestone: Option<Milestone>,
}

impl Pending {
    fn add(&mut self, entries: Vec<LogEntry>) -> Result<(), LinkError> {
        self.bytes += weight_of(&entries);
        self.entries.extend(entries);
        (self.bytes <= UNSIGNED_BYTES_MAX).then_some(()).ok_or(LinkError::Malformed)
    }

    fn take_signed(&mut self) -> Option<Batch> {
        let milestone = self.milestone.take()?;
        let signed = self.entries.partition_point(|it| it.log_id.index <= milestone.sequence());
        let entries = Vec::from_iter(self.entries.drain(..signed));
        self.bytes -= weight_of(&entries);
        Some(Batch { entries, milestone })
    }
}

/// About the memory that these take.
pub(super) fn weight_of(entries: &[LogEntry]) -> usize {
    entries.iter().map(|entry| size_of::<LogEntry>() + length_of(entry)).sum()
}

fn warn(error: &io::Error) {
    OUTGOING.warn(format_args!("cannot add to the copy of the registry's log: {error}"));
}

/// Shows a first checkpoint as under way, until it is dropped.
struct Filling<'a>(&'a AtomicBool);

impl Drop for Filling<'_> {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

impl Keeper {
    /// The name of its folder inside an origin's.
    pub const FOLDER: &str = "registry-log";

    /// Reads what it has stored. Call it before the witness stores anything. Blocks.
    pub fn open(
        anchor: PublicKey,
        data_dir: &Path,
        witness: &Witness,
        metrics: Metrics,
    ) -> io::Result<Self> {
        let folder = data_dir.join(Self::FOLDER);
        let store = Arc::new(Store::open(folder.clone(), anchor)?);
        let end = store.end().map(|end| end.position());
        let may_be_whole = end.is_some() && !witness.follows_older_version();
        let pledge = Pledge::open(folder.with_extension("whole"), may_be_whole)?;
        metrics.last_entry.set(end.map_or(-1, |end| end.sequence as i64));
        metrics.is_whole.set((pledge.standing() == Standing::Whole).into());
        Ok(Self {
            store,
            logs: Arc::default(),
            synced: Arc::new(Mutex::new(end)),
            pledge: pledge.into(),
            is_filling: AtomicBool::new(false),
            is_excused: AtomicBool::new(false),
            metrics: Arc::new(metrics),
        })
    }

    /// Whether it has no copy, and is being sent one. Its witness helps with no change until then.
    pub fn is_filling(&self) -> bool {
        self.is_filling.load(Ordering::Relaxed)
    }

    /// Whether its disk has no room for the copy, so that its witness goes on without.
    pub fn lacks_room(&self) -> bool {
        self.is_excused.load(Ordering::Relaxed)
    }

    /// Marks a copy as whole that was complete before its witness counted.
    pub async fn run(&self, witness: &Witness) -> Infallible {
        loop {
            self.review(witness, &mut *self.pledge.lock().await).await;
            tokio::time::sleep(HEARTBEAT).await;
        }
    }

    /// Serves a replica's link until it ends.
    pub async fn serve(&self, witness: &Witness, followed: impl Fn() -> Followed, link: Link) {
        if let Err(error) = self.answer(witness, followed, link).await {
            tracing::debug!(%error, "a link to the copy of the log has ended");
        }
    }

    async fn answer(
        &self,
        witness: &Witness,
        followed: impl Fn() -> Followed,
        mut link: Link,
    ) -> Result<(), LinkError> {
        let peer = link.peer().member().filter(|peer| peer.role == Role::Registry).cloned();
        let peer = peer.ok_or(LinkError::Stranger)?;
        let mut pending = Pending::default();
        loop {
            // What has arrived already shares one sync.
            let may_wait = pending.milestone.is_some() && pending.bytes < UNSIGNED_BYTES_MAX / 4;
            let request = match may_wait.then(|| link.recv().now_or_never()).flatten() {
                Some(Ok(request)) => request,
                // The last words of a leader that has died are kept too.
                ended => {
                    self.sync(witness, &mut link, &mut pending).await?;
                    ended.transpose()?;
                    link.recv().await?
                }
            };
            if witness.latest().is_some_and(|state| !state.admits(&peer)) {
                return Err(LinkError::Stranger);
            }
            match request {
                Request::Holdings => {
                    let holdings = self.change(witness, |_| Ok(())).await?;
                    within(TRANSFER_TIMEOUT, link.send(&holdings)).await?;
                }
                Request::Entries(entries) => pending.add(entries)?,
                Request::Milestone(milestone) => pending.milestone = Some(*milestone),
                Request::Checkpoint(era) if self.is_rival(followed().heard, era) => {
                    OUTGOING.warn(format_args!("{} offers the log of a second founding", peer.id));
                    return Err(LinkError::Stranger);
                }
                Request::Checkpoint(era) => self.take_checkpoint(witness, &mut link, era).await?,
                Request::Describe => {
                    let description = self.describe(witness, followed().heard).await;
                    link.meter().while_moving(TRANSFER_TIMEOUT, link.send(&description)).await?;
                }
                Request::Later(earlier) => {
                    let followed = followed();
                    let later = blocking(move || followed.later_than(earlier)).await?;
                    link.meter().while_moving(TRANSFER_TIMEOUT, link.send(&later)).await?;
                }
                Request::Fetch => self.send_copy(&mut link).await?,
            }
        }
    }

    /// Whether `era` is that of a second founding. A witness without a seat stores nothing, so after a
    /// restart it takes the first founding that it hears of.
    fn is_rival(&self, followed: Option<Heard>, era: u64) -> bool {
        let known = [followed.map(|it| it.era), self.synced.lock().map(|end| end.era)];
        known.into_iter().flatten().any(|known| are_rivals(known, era))
    }

    async fn describe(&self, witness: &Witness, followed: Option<Heard>) -> Description {
        let pledge = self.pledge.lock().await;
        let store = self.store.clone();
        let held = witness.held_bulletin().filter(|held| !self.is_rival(followed, held.era));
        let witnessed = held.map(|held| Heard {
            era: held.era,
            sequence: held.sequence,
            catalogue_size: held.catalogue.size,
        });
        Description {
            end: blocking(move || store.end()).await,
            is_whole: pledge.standing() == Standing::Whole,
            counts: witness.counts(),
            heard: followed.into_iter().chain(witnessed).max_by_key(|it| (it.era, it.sequence)),
            seating: witness.seating_in_force(),
            revocations: witness.revocations(),
        }
    }

    async fn sync(
        &self,
        witness: &Witness,
        link: &mut Link,
        pending: &mut Pending,
    ) -> Result<(), LinkError> {
        let Some(batch) = pending.take_signed() else { return Ok(()) };
        // The planted bug shows only if the copy is behind, which in a test lasts a millisecond.
        if lab::planted("ack-before-copy") {
            return Ok(());
        }
        let goal = batch.milestone.position();
        let outcome = self.change(witness, move |store| store.append(batch)).await;
        let holdings = self.conclude(witness, goal, outcome.map_err(LinkError::Io)).await?;
        self.metrics.syncs.inc();
        match within(TRANSFER_TIMEOUT, link.send(&holdings)).await {
            // A leader that has died may have sent more, which can still be read.
            Err(LinkError::Io(_) | LinkError::Closed) => Ok(()),
            sent => sent,
        }
    }

    /// Decides by an attempt to take the copy to `goal` whether the witness is to wait for it.
    async fn conclude(
        &self,
        witness: &Witness,
        goal: Position,
        outcome: Result<Holdings, LinkError>,
    ) -> Result<Holdings, LinkError> {
        let mut pledge = self.pledge.lock().await;
        // A checkpoint that was only to shorten the tail can wait.
        let is_behind = *self.synced.lock() < Some(goal);
        match &outcome {
            Ok(_) => pledge.wait_again(witness),
            Err(LinkError::Io(error)) if is_behind && is_out_of_room(error) => {
                let _ = pledge.excuse(witness).await.inspect_err(warn);
            }
            Err(_) => {}
        }
        self.review(witness, &mut pledge).await;
        outcome
    }

    async fn review(&self, witness: &Witness, pledge: &mut Pledge) {
        let end = *self.synced.lock();
        if let Some(end) = end {
            let _ = pledge.review(witness, end).await.inspect_err(warn);
        }
        self.metrics.is_whole.set((pledge.standing() == Standing::Whole).into());
        self.is_excused.store(pledge.standing() == Standing::Excused, Ordering::Relaxed);
    }

    /// Works on the store, and tells the witness how far that then reaches.
    async fn change(
        &self,
        witness: &Witness,
        work: impl FnOnce(&Store) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Holdings> {
        let store = self.store.clone();
        let synced = self.synced.clone();
        let metrics = self.metrics.clone();
        let note = move |end: Option<Position>| {
            metrics.last_entry.set(end.map_or(-1, |end| end.sequence as i64));
            *synced.lock() = end;
        };
        let (outcome, holdings) = blocking(move || (work(&store), store.holdings(note))).await;
        let synced = self.synced.lock();
        witness.note_log(synced.map(|end| (end.era, end.sequence)));
        outcome.inspect_err(warn).map(|()| holdings)
    }

    async fn take_checkpoint(
        &self,
        witness: &Witness,
        link: &mut Link,
        era: u64,
    ) -> Result<(), LinkError> {
        let ready = async {
            // A replica's word alone begins no era.
            witness.until_in_era(era).await;
            Ok(self.logs.clone().lock_owned().await)
        };
        let logs = within(TRANSFER_TIMEOUT, ready).await?;
        let store = self.store.clone();
        let base = blocking(move || store.base()).await;
        let offer: Arc<Offer> = Arc::new(within(TRANSFER_TIMEOUT, link.call(&base)).await?);
        let goal = offer.milestone.position();
        if goal.era != era {
            return Err(LinkError::Malformed);
        }
        let vetted = offer.clone();
        let holdings = self.change(witness, move |store| store.vet(&vetted)).await?;
        self.is_filling.store(holdings.end.is_none() && !self.lacks_room(), Ordering::Relaxed);
        let _filling = Filling(&self.is_filling);
        let storing = async {
            let image = receive_file(link, self.store.scratch_folder()).await?;
            let take = move |store: &Store| {
                let _logs = logs;
                store.take_checkpoint(&offer, image)
            };
            Ok(self.change(witness, take).await?)
        };
        let outcome = storing.await;
        let holdings = self.conclude(witness, goal, outcome).await?;
        self.metrics.checkpoints.inc();
        within(TRANSFER_TIMEOUT, link.send(&holdings)).await
    }

    async fn send_copy(&self, link: &mut Link) -> Result<(), LinkError> {
        let turn = self.logs.clone().lock_owned().await;
        let store = self.store.clone();
        let Reading { checkpoint, ledger, logs, tail } = blocking(move || store.read()).await?;
        within(TRANSFER_TIMEOUT, link.send(&checkpoint)).await?;
        let mut image = ImageWriter::new(ledger, 0);
        let next = move || {
            let _turn = &turn;
            image.next(&logs)
        };
        send_pieces(link, next).await?;
        send_end(link).await?;
        send_piece(link, tail).await?;
        send_end(link).await
    }
}
