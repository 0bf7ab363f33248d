//! Copies from peers the trees that live or held names need and this replica lacks.
//!
//! Downtime, an empty disk, an old disk and bit rot all end in the same state, a row with names and
//! no good copy, so this one loop heals them all. It fetches only the bytes that the replica has in
//! no other tree, so trees share here what they share on the peer. A tree that no peer has whole is
//! pieced together from the copies that are damaged or partly erased.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use ridgeline_control::{Link, LinkError, Purpose, dial, within};
use ridgeline_proof::{Hash, Label, Member, Time};
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Described, Fetch, Fingerprint, Need, Put, Ranges};
use tokio::time::{Instant, sleep};

use crate::limits::{
    FAR_ROUND_TRIP, FAR_STRIPES_MAX, PEER_TIME_MAX, REPAIR_LINKS, REPAIR_PAUSE, REPAIR_PAUSE_MAX,
    STRIPE_BYTES_MIN, TWIN_BYTES_MIN, TWIN_PAUSE,
};
use crate::store::{Arrival, Borrower, Commit, Flaw, Incoming, TreeRow, hooks, span};
use crate::stripes::{self, Stripes};
use crate::{Replica, handovers, piecing};

pub async fn run(replica: &Replica) -> Infallible {
    let (mut pause, damaged) = (REPAIR_PAUSE, Damaged::default());
    loop {
        sleep(pause).await;
        damaged.lock().retain(|_, tried| Time::now() - *tried < REPAIR_PAUSE_MAX);
        pause = next_pause(pause, pass(replica, &damaged).await);
    }
}

/// A full disk must not make the peers send the same trees every second.
fn next_pause(pause: Duration, disk_failed: bool) -> Duration {
    if disk_failed { (2 * pause).min(REPAIR_PAUSE_MAX) } else { REPAIR_PAUSE }
}

/// The hooks of the trees that are on their way.
type Arriving = Arc<Mutex<HashSet<Fingerprint>>>;

/// The copies that peers lately could not send, and when. Each try makes the peer read its copy.
type Damaged = Mutex<HashMap<(Label, Hash), Time>>;

/// What one peer could not give.
#[derive(Default)]
struct Shortfall {
    /// The trees that it is sure to have nothing of that we lack.
    absent: Vec<Hash>,
    /// Those of which it has a copy that it cannot even describe.
    unreadable: Vec<Hash>,
    /// Those that it described, and then could not send.
    partial: Partial,
}

type Partial = HashMap<Hash, Put>;

/// One sweep over the missing trees.
struct Pass<'a> {
    replica: &'a Replica,
    peers: Vec<Member>,
    /// Peers that are not tried again in this pass. Our own id here means that our disk failed.
    failed: Mutex<HashSet<Label>>,
    arriving: Arriving,
    damaged: &'a Damaged,
}

/// Returns whether our own disk failed.
async fn pass(replica: &Replica, damaged: &Damaged) -> bool {
    let generation = replica.store.summary().generation;
    let view = replica.follower.view().filter(|_| !replica.store.awaits_salvage());
    let Some(view) = view else { return false };
    let peers = view.tables.origins(&replica.group).filter(|peer| peer.id != replica.me.id);
    let peers = peers.chain(handovers::predecessors(&view.tables, &replica.group));
    let (peers, (failed, arriving)) = (peers.cloned().collect(), Default::default());
    let pass = Pass { replica, peers, failed, arriving, damaged };
    let had_compared = replica.has_compared();
    let mut after = None;
    let batches = std::iter::from_fn(|| {
        let summary = replica.store.summary();
        // An index that has inherited names since lacks trees that none of these peers has.
        if summary.generation != generation {
            return None;
        }
        // Even shares, so that a few large trees come from all peers at once.
        let count = summary.missing.wanted().div_ceil(REPAIR_LINKS).clamp(1, REQUEST_TREES_MAX);
        let batch = summary.missing.after(after, count);
        after = Some(*batch.last()?);
        Some(batch)
    });
    let may_more_come = AtomicBool::new(false);
    let mend = async |turn, roots: Vec<Hash>| {
        replica.fetching.lock().extend(&roots);
        let left = pass.mend(turn, roots.clone()).await;
        replica.fetching.lock().retain(|root| !roots.contains(root));
        if roots.iter().any(|root| replica.store.summary().missing.may_come(root)) {
            may_more_come.store(true, Ordering::Relaxed);
        }
        left
    };
    let mended = stream::iter(batches.enumerate()).map(|(turn, roots)| mend(turn, roots));
    let left = mended.buffer_unordered(REPAIR_LINKS).fold(0, async |sum, left| sum + left).await;
    let disk_failed = pass.has_failed(&replica.me);
    // What every peer has denied is lost, and must not keep a new origin out for good.
    let is_same_index = replica.store.summary().generation == generation;
    if had_compared && is_same_index && !may_more_come.into_inner() {
        replica.note_whole().await;
    }
    replica.metrics.origin_trees_unobtainable.set(if disk_failed { 0 } else { left as i64 });
    disk_failed
}

enum Failure {
    Peer(LinkError),
    Disk(io::Error),
}

impl From<LinkError> for Failure {
    fn from(error: LinkError) -> Self {
        Self::Peer(error)
    }
}

impl Pass<'_> {
    /// Returns how many of `roots` are still lacking after every peer has been tried.
    async fn mend(&self, turn: usize, mut roots: Vec<Hash>) -> usize {
        let (me, mut partial) = (&self.replica.me, Partial::new());
        let is_missing = |root: &Hash| self.replica.store.summary().missing.is_wanted(root);
        let mut denials = HashMap::<Hash, usize>::new();
        // The trees of which some peer has good parts that have not been tried with all the others.
        let mut unpieced = HashSet::new();
        // The peers that have said what they have of each tree.
        let mut answers = HashMap::<Hash, usize>::new();
        for peer in self.peers.iter().cycle().skip(turn).take(self.peers.len()) {
            roots.retain(is_missing);
            let is_due = |root: &Hash| !self.damaged.lock().contains_key(&(peer.id.clone(), *root));
            let (due, damaged): (Vec<_>, Vec<_>) = roots.iter().copied().partition(is_due);
            damaged.iter().for_each(|root| *answers.entry(*root).or_default() += 1);
            unpieced.extend(damaged);
            if due.is_empty() || self.has_failed(me) || self.has_failed(peer) {
                continue;
            }
            let mut shortfall = Shortfall::default();
            match self.fetch(peer, &due, &mut shortfall).await {
                Ok(()) => {}
                Err(Failure::Peer(error)) => {
                    tracing::debug!(peer = %peer.id, %error, "cannot repair from a peer");
                    self.failed.lock().insert(peer.id.clone());
                }
                Err(Failure::Disk(error)) => self.give_up(&error),
            }
            let tried =
                shortfall.partial.keys().map(|root| ((peer.id.clone(), *root), Time::now()));
            self.damaged.lock().extend(tried);
            for root in
                shortfall.partial.keys().chain(&shortfall.absent).chain(&shortfall.unreadable)
            {
                *answers.entry(*root).or_default() += 1;
            }
            unpieced.extend(shortfall.partial.keys().copied());
            partial.extend(shortfall.partial);
            shortfall.absent.into_iter().for_each(|root| *denials.entry(root).or_default() += 1);
        }
        for put in roots.iter().filter_map(|root| partial.remove(root)) {
            let root = put.root;
            if is_missing(&root) && !self.has_failed(me) {
                match self.piece_together(put).await {
                    Ok(true) => _ = unpieced.remove(&root),
                    Ok(false) => {}
                    Err(error) => self.give_up(&error),
                }
            }
        }
        for &root in &roots {
            let has_all = |counts: &HashMap<Hash, usize>| {
                counts.get(&root).copied().unwrap_or(0) == self.peers.len()
            };
            if has_all(&denials) {
                if self.replica.store.summary().missing.note_peers(root, true) {
                    tracing::warn!(%root, "no origin has this tree, so its retired names cannot come back");
                }
            } else if has_all(&answers) && !unpieced.contains(&root) {
                self.replica.store.summary().missing.note_beyond_repair(root);
            }
        }
        roots.iter().filter(|root| self.replica.store.summary().missing.is_lacking(root)).count()
    }

    fn give_up(&self, error: &io::Error) {
        tracing::error!(%error, "cannot store a repaired tree");
        self.failed.lock().insert(self.replica.me.id.clone());
    }

    async fn dial(&self, peer: &Member) -> Result<Link, LinkError> {
        dial(self.replica.follower.identity(), peer.addresses.control, Purpose::Repair).await
    }

    /// Waits until some of `wanted` may be fetched, and takes those out of it.
    async fn next_wave(&self, wanted: &mut Vec<Wanted>) -> io::Result<Wave> {
        loop {
            let (arriving, all) = (self.arriving.clone(), std::mem::take(wanted));
            let (wave, later) = self.replica.blocking(|it| Wave::plan(it, arriving, all)).await?;
            *wanted = later;
            if !wave.puts.is_empty() {
                return Ok(wave);
            }
            sleep(TWIN_PAUSE).await;
        }
    }

    /// Returns whether every peer took part to the end.
    async fn piece_together(&self, put: Put) -> io::Result<bool> {
        // Trees that shared the rot are pieced one after another, so that they share again.
        let mut wave = self.next_wave(&mut vec![Wanted { put, may_borrow: true }]).await?;
        let mut put = wave.puts.remove(0);
        let peers = self.peers.iter().filter(|peer| !self.has_failed(peer));
        let links = join_all(peers.map(|peer| self.dial(peer))).await.into_iter().flatten();
        let links = Vec::from_iter(links);
        let mut has_heard_all = links.len() == self.peers.len();
        let gathered =
            piecing::gather(self.replica, links, put.root, &put.layout, &mut has_heard_all).await?;
        let Some((payloads, gaps)) = gathered else {
            tracing::error!(root = %put.root, "part of a tree is good on no origin in reach");
            return Ok(has_heard_all);
        };
        let store = move |replica: &Replica| {
            for sent in [put.sent.clone(), Need::whole(put.sketch.bytes())] {
                put.sent = sent;
                let Some(incoming) = Incoming::new(put.clone()) else { break };
                let mut incoming = incoming.with_gaps(gaps.clone());
                put.sent.ranges.iter().for_each(|range| incoming.push(&payloads[span(range)]));
                let borrower = Borrower::Origin(&put.layout.publisher());
                if let Ok(record) = replica.assemble(incoming, borrower)? {
                    return replica.store.put(record, Arrival::Repair).map(Some);
                }
            }
            Ok(None)
        };
        if let Some(commit) = self.replica.blocking(store).await? {
            commit.done().await?;
            self.replica.metrics.origin_trees_repaired.inc();
        }
        Ok(has_heard_all)
    }

    fn has_failed(&self, node: &Member) -> bool {
        self.failed.lock().contains(&node.id)
    }

    async fn fetch(
        &self,
        peer: &Member,
        roots: &[Hash],
        Shortfall { absent, unreadable, partial }: &mut Shortfall,
    ) -> Result<(), Failure> {
        let mut link = self.dial(peer).await?;
        absent.extend(self.erased_there_too(&mut link, roots).await?);
        let roots = Vec::from_iter(roots.iter().copied().filter(|root| !absent.contains(root)));
        link.send(&Fetch::Describe(roots.clone())).await?;
        let (mut wanted, mut undescribed) = (Vec::new(), Vec::new());
        for root in roots {
            let described = within(PEER_TIME_MAX, link.recv::<Described>()).await?;
            let Some((layout, sketch)) = described else {
                undescribed.push(root);
                continue;
            };
            self.replica.store.summary().missing.note_peers(root, false);
            let sent = Need::whole(sketch.bytes());
            wanted.push(Wanted { put: Put { root, layout, sketch, sent }, may_borrow: true });
        }
        if !undescribed.is_empty() {
            let request = Fetch::Absent(undescribed.clone());
            let sure: Vec<Hash> = within(PEER_TIME_MAX, link.call(&request)).await?;
            absent.extend(undescribed.extract_if(.., |root| sure.contains(root)));
            *unreadable = unreadable_among(&mut link, undescribed).await?;
        }
        let mut links_max = FAR_STRIPES_MAX;
        let mut after_first = Vec::new();
        if link.round_trip() < FAR_ROUND_TRIP {
            links_max = 1;
            after_first = wanted.split_off(wanted.len().min(1));
        }
        let mut links = Stripes::new(link);
        while !wanted.is_empty() {
            let mut wave = self.next_wave(&mut wanted).await.map_err(Failure::Disk)?;
            let bytes: u64 = wave.puts.iter().map(|put| u64::from(put.sent.ranges.bytes())).sum();
            let count = links_max.min(bytes.div_ceil(STRIPE_BYTES_MIN.into()) as usize);
            let more = (links.count()..count).map(|_| self.dial(peer));
            // It goes on with those that open.
            links.add(join_all(more).await.into_iter().flatten());
            let began = Instant::now();
            links.ask(&wave.puts).await?;
            wanted.extend(self.take(&mut links, std::mem::take(&mut wave.puts), partial).await?);
            if !after_first.is_empty() {
                links_max = stripes::needed(bytes, began.elapsed());
                wanted.append(&mut after_first);
            }
        }
        Ok(())
    }

    /// Those of `roots` of which we lack only leaves that the peer lacks too.
    async fn erased_there_too(
        &self,
        link: &mut Link,
        roots: &[Hash],
    ) -> Result<Vec<Hash>, Failure> {
        let asked = roots.to_vec();
        let rows = self.replica.blocking(move |replica| replica.store.rows(&asked));
        let rows = rows.await.map_err(Failure::Disk)?;
        let lacking = |(root, row): (&Hash, Option<TreeRow>)| {
            let row = row?;
            Some((*root, row.intact()?.gaps.intersection(&row.leaves.bound())))
        };
        let ours = Vec::from_iter(roots.iter().zip(rows).filter_map(lacking));
        if ours.is_empty() {
            return Ok(Vec::new());
        }
        let request = Fetch::Gaps(ours.iter().map(|(root, _)| *root).collect());
        let theirs: Vec<Ranges> = within(PEER_TIME_MAX, link.call(&request)).await?;
        let both = ours.into_iter().zip(theirs).filter(|((_, ours), theirs)| theirs.cover(ours));
        Ok(both.map(|((root, _), _)| root).collect())
    }

    /// Receives and stores trees. Gives back those that could not be made with the bytes here.
    async fn take(
        &self,
        links: &mut Stripes,
        puts: Vec<Put>,
        partial: &mut Partial,
    ) -> Result<Vec<Wanted>, Failure> {
        let (mut writing, mut outcomes) = (None, Vec::new());
        for put in puts {
            let Some(incoming) = links.receive(&put).await? else {
                partial.insert(put.root, put);
                continue;
            };
            self.replica.metrics.origin_bytes_repaired.inc_by(put.sent.ranges.bytes().into());
            if let Some(earlier) = writing.take() {
                outcomes.push(earlier.await?);
            }
            writing = Some(self.replica.blocking(|replica| store(replica, incoming, put)));
        }
        if let Some(last) = writing {
            outcomes.push(last.await?);
        }
        let mut again = Vec::new();
        for outcome in outcomes {
            match outcome {
                Ok(commit) => {
                    commit.done().await.map_err(Failure::Disk)?;
                    self.replica.metrics.origin_trees_repaired.inc();
                    // A peer is back, and the pass that counts again may be long.
                    self.replica.metrics.origin_trees_unobtainable.set(0);
                }
                Err(wanted) => again.push(*wanted),
            }
        }
        Ok(again)
    }
}

/// Of the trees that a peer has neither described nor denied, those that it never will describe. One that
/// is still searching its disk denies nothing, not even a root that no tree has.
async fn unreadable_among(link: &mut Link, roots: Vec<Hash>) -> Result<Vec<Hash>, LinkError> {
    let mut unreadable = Vec::new();
    if roots.is_empty() {
        return Ok(unreadable);
    }
    let denied: Vec<Hash> =
        within(PEER_TIME_MAX, link.call(&Fetch::Absent(vec![Hash::ZERO]))).await?;
    if denied.is_empty() {
        return Ok(unreadable);
    }
    // Its search may have ended only just now.
    link.send(&Fetch::Describe(roots.clone())).await?;
    for root in roots {
        if within(PEER_TIME_MAX, link.recv::<Described>()).await?.is_none() {
            unreadable.push(root);
        }
    }
    Ok(unreadable)
}

/// A tree that a peer has described.
struct Wanted {
    put: Put,
    may_borrow: bool,
}

/// Trees that are fetched together. None has content that another tree on its way has too: such a
/// twin waits until it can borrow that content.
struct Wave {
    puts: Vec<Put>,
    hooks: Vec<Fingerprint>,
    arriving: Arriving,
}

impl Wave {
    /// Takes the trees that need not wait, and gives back the rest. Blocks.
    fn plan(
        replica: &Replica,
        arriving: Arriving,
        wanted: Vec<Wanted>,
    ) -> io::Result<(Self, Vec<Wanted>)> {
        let (mut wave, mut later) = (Self { puts: vec![], hooks: vec![], arriving }, Vec::new());
        for Wanted { mut put, may_borrow } in wanted {
            // Held across the search, so that a twin is either found by it or still on its way.
            let (mut arriving, hooks) = (wave.arriving.lock(), hooks(&put.sketch));
            if hooks.iter().any(|hook| arriving.contains(hook)) {
                later.push(Wanted { put, may_borrow });
                continue;
            }
            let borrower = Borrower::Origin(&put.layout.publisher());
            put.sent = match may_borrow {
                true => replica.store.need(borrower, &put.sketch, &[])?,
                false => Need::whole(put.sketch.bytes()),
            };
            if put.sent.ranges.bytes() >= TWIN_BYTES_MIN {
                arriving.extend(&hooks);
                wave.hooks.extend(hooks);
            }
            wave.puts.push(put);
        }
        Ok((wave, later))
    }
}

impl Drop for Wave {
    fn drop(&mut self) {
        let mut arriving = self.arriving.lock();
        self.hooks.iter().for_each(|hook| _ = arriving.remove(hook));
    }
}

fn store(
    replica: &Replica,
    incoming: Incoming,
    put: Put,
) -> Result<Result<Commit, Box<Wanted>>, Failure> {
    let borrower = Borrower::Origin(&put.layout.publisher());
    match replica.assemble(incoming, borrower).map_err(Failure::Disk)? {
        Ok(record) => replica.store.put(record, Arrival::Repair).map(Ok).map_err(Failure::Disk),
        Err(Flaw::Mismatch) => Err(LinkError::Malformed.into()),
        Err(Flaw::Gone | Flaw::Suspect(_)) => Ok(Err(Box::new(Wanted { put, may_borrow: false }))),
    }
}
