//! How a follower learns of compactions, and rewrites its catalogue by one.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ridgeline_catalogue::Catalogue;
use ridgeline_catalogue::limits::COMPACTION_ENTRIES_MIN;
use ridgeline_control::{LinkError, Purpose, dial, patience};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::compaction::{Compaction, Gap, REPLY_GAPS_MAX, SparsePage};
use ridgeline_proof::{Bulletin, Hash, Nonce, Time, random_bytes};
use ridgeline_wire::follow::{CatalogueRequest, CompactionReply, Round, RoundReply, RoundRequest};
use tokio::time::sleep;

use crate::View;
use crate::follower::{Shared, lease_now};
use crate::limits::{
    COMPACTION_DELAY, COMPACTION_GAIN, COMPACTION_POLL, COMPACTION_POLL_OTHERS,
    COMPACTION_SYNC_PAGES, FLIGHT_TIME_MAX,
};
use crate::saved::Saved;
use crate::upstream::Caller;

/// Gives a stored catalogue's compaction, or an empty catalogue if that does not fit the saved era.
pub(crate) fn reopen(
    catalogue: Catalogue,
    saved: &Saved,
) -> io::Result<(Catalogue, Option<Compaction>)> {
    let era = saved.seats.in_force.as_ref().and_then(|seating| seating.era);
    let branch = era.filter(|era| era.number == saved.era).map(|era| era.branch);
    let is_inherited = |compaction: &Compaction| {
        branch
            .is_some_and(|it| it.era == compaction.era() && it.catalogue.size >= compaction.size())
    };
    match catalogue.compaction().map(|it| it.clone().check(&saved.anchor)) {
        None => Ok((catalogue, None)),
        Some(Ok(compaction)) if compaction.era() == saved.era => Ok((catalogue, Some(compaction))),
        Some(Ok(compaction)) if is_inherited(&compaction) => Ok((catalogue, None)),
        Some(_) => Ok((catalogue.give_way(catalogue.successor(None)?)?, None)),
    }
}

/// Keeps `shared.names.compaction` current.
pub(crate) async fn listen(shared: &Arc<Shared>) {
    let own = async {
        let mut caller = Caller::patient();
        loop {
            sleep(COMPACTION_POLL).await;
            ask(shared, &mut caller).await;
        }
    };
    // A parent that lies can withhold a compaction, so the others are asked too.
    let others = async {
        for places in 1.. {
            sleep(COMPACTION_POLL_OTHERS).await;
            let mut caller = Caller::patient();
            caller.move_on(places);
            ask(shared, &mut caller).await;
        }
    };
    tokio::join!(biased; own, others);
}

/// Asks for a later compaction.
pub(crate) async fn ask(shared: &Arc<Shared>, caller: &mut Caller) {
    let Some(view) = shared.published.view() else { return };
    let Some(parent) = caller.parent(&shared.upstream) else { return };
    if view.bulletin.catalogue.size < COMPACTION_ENTRIES_MIN {
        return;
    }
    let after = latest(shared, &view).map_or(0, |it| it.size());
    let request = CatalogueRequest::Compaction { after };
    let mut signed =
        match caller.ask_at::<CompactionReply>(&shared.upstream, parent, &request).await {
            Ok(Some(signed)) => signed,
            Ok(None) => return,
            Err(error) => return tracing::debug!("no compaction from {parent}: {error}"),
        };
    let anchor = *shared.identity.anchor();
    // Only signers who are believed can make this node hold more than one reply.
    let count = signed.gap_count(&anchor).ok().filter(|(_, signers)| view.believes(signers));
    let count = count.map_or(0, |(count, _)| count.min(view.bulletin.catalogue.size));
    while let (size, gaps) = signed.peek_unverified()
        && (gaps.len() as u64) < count
    {
        let request = CatalogueRequest::Gaps { size, skipped: gaps.len() };
        let expected = (count as usize - gaps.len()).min(REPLY_GAPS_MAX);
        match caller.ask_at::<Vec<Gap>>(&shared.upstream, parent, &request).await {
            Ok(page) if page.len() == expected => signed.add_page(&page),
            Ok(_) => return tracing::debug!("{parent} has replaced its compaction"),
            Err(error) => return tracing::debug!("no further gaps from {parent}: {error}"),
        }
    }
    let checked = blocking(move || signed.check(&anchor)).await;
    if let Ok(new) = checked
        && is_valid(&new, &view)
        && new.size() > after
        && matches!(vouches(shared, parent, &new).await, Ok(true))
    {
        // Another parent may have answered meanwhile.
        if latest(shared, &view).is_none_or(|known| known.size() < new.size()) {
            shared.names.compaction.store(Some(Arc::new(new)));
        }
    } else {
        shared.metrics.compactions_refused.inc();
    }
}

/// Whether `parent` gives a bulletin that this node would follow, and that covers its compaction.
/// A compaction names no root, so one of a replica that runs from an old disk looks like any other.
async fn vouches(
    shared: &Shared,
    parent: SocketAddr,
    compaction: &Compaction,
) -> Result<bool, LinkError> {
    let mut link = dial(&shared.identity, parent, Purpose::Rounds).await?;
    // Only what was known before the nonce must be in the bulletin.
    let lease = shared.rounds.lock().lease.clone();
    let base = lease.view().map(|view| view.tables.clone()).unwrap_or_default();
    let nonce = Nonce { value: Hash(random_bytes()), drawn: lease_now() };
    let request = RoundRequest { nonce: nonce.value, have: base.head(), urgent: true };
    let stall = patience(FLIGHT_TIME_MAX, link.round_trip());
    let reply: RoundReply = link.meter().while_moving(stall, link.call(&request)).await?;
    let Ok(Round { attestation, changes }) = reply else { return Ok(false) };
    let confirmed = attestation.check(shared.identity.anchor(), &nonce)?;
    let Bulletin { era, catalogue, tables, .. } = *confirmed.bulletin();
    let is_followed = lease.judge(&confirmed, &base.apply(changes, &tables)?) == Ok(true);
    Ok(is_followed && era == compaction.era() && catalogue.size >= compaction.size())
}

/// The latest compaction that is known, unless a restore or its signers' removal has voided it.
pub(crate) fn latest(shared: &Shared, view: &View) -> Option<Arc<Compaction>> {
    shared.names.compaction.load_full().filter(|it| is_valid(it, view))
}

fn is_valid(compaction: &Compaction, view: &View) -> bool {
    compaction.era() == view.bulletin.era && view.believes(compaction.signers())
}

/// When a follower takes up a compaction.
#[derive(Default)]
pub(crate) struct Compactor {
    /// The next to be weighed, and when it was first seen. Later ones wait for their turn.
    waiting: Option<(Arc<Compaction>, Time)>,
    /// The size of the last that was weighed.
    weighed: u64,
    rewrite: Option<Rewrite>,
}

impl Compactor {
    /// A compaction that has been known for [`COMPACTION_DELAY`].
    fn ripe(&mut self, shared: &Shared, view: &View) -> Option<Arc<Compaction>> {
        let now = Time::now();
        self.waiting.take_if(|(it, _)| !is_valid(it, view));
        if self.waiting.is_none() {
            let least = self.weighed.max(shared.names.catalogue.current().compacted_size());
            self.waiting = latest(shared, view).filter(|it| it.size() > least).zip(Some(now));
        }
        let (compaction, seen) = self.waiting.as_ref()?;
        (now - *seen >= COMPACTION_DELAY).then(|| compaction.clone())
    }

    /// Does one piece of work on a catalogue that is level with `view`. Returns whether there is more.
    pub(crate) async fn step(&mut self, shared: &Arc<Shared>, view: &View) -> bool {
        let (shared, catalogue) = (shared.clone(), shared.names.catalogue.current());
        let work: Box<dyn FnOnce(&Shared) -> _ + Send> = match self.rewrite.take() {
            Some(rewrite) => Box::new(move |shared| rewrite.step(shared)),
            None => {
                let read = catalogue.size().min(shared.names.needed_from.load(Ordering::Relaxed));
                let ripe = self.ripe(&shared, view).filter(|it| it.size() <= read);
                let Some(compaction) = ripe else { return false };
                (self.waiting, self.weighed) = (None, compaction.size());
                if !is_worthwhile(&compaction, &catalogue) {
                    return false;
                }
                Box::new(move |shared| Rewrite::begin(shared, &compaction).map(Some))
            }
        };
        let work = |shared: &Shared| work(shared).unwrap_or_else(|it| give_up(shared, &it));
        self.rewrite = blocking(move || shared.folder.write(|| work(&shared)).flatten()).await;
        self.rewrite.is_some()
    }
}

/// The catalogue stays as it is, and the next compaction is tried.
fn give_up(shared: &Shared, error: &io::Error) -> Option<Rewrite> {
    tracing::warn!("cannot compact the catalogue: {error}");
    let _ = shared.names.catalogue.current().drop_successor();
    None
}

fn is_worthwhile(compaction: &Compaction, catalogue: &Catalogue) -> bool {
    let kept = catalogue.size() - compaction.dropped();
    let gain = catalogue.kept(catalogue.size()).saturating_sub(kept);
    compaction.size() > catalogue.compacted_size()
        && gain >= COMPACTION_ENTRIES_MIN.max(kept / COMPACTION_GAIN)
}

/// A successor that is being filled from the catalogue itself, between that one's appends.
struct Rewrite {
    successor: Catalogue,
    pages: u64,
}

impl Rewrite {
    fn begin(shared: &Shared, compaction: &Compaction) -> io::Result<Self> {
        Ok(Self {
            successor: shared.names.catalogue.current().successor(Some(compaction))?,
            pages: 0,
        })
    }

    /// Copies a page, and after the last one puts the successor in place.
    fn step(self, shared: &Shared) -> io::Result<Option<Self>> {
        let (Self { successor, pages }, catalogue) = (self, shared.names.catalogue.current());
        let head = catalogue.head();
        copy_page(&catalogue, &successor)?;
        if successor.size() < head.size {
            // Otherwise one long sync at the end would hold up new entries.
            if (pages + 1).is_multiple_of(COMPACTION_SYNC_PAGES) {
                successor.sync()?;
            }
            return Ok(Some(Self { successor, pages: pages + 1 }));
        }
        let (before, after) = (catalogue.kept(head.size), successor.kept(head.size));
        shared.names.catalogue.replace(successor)?;
        shared.metrics.compactions.inc();
        tracing::info!("compacted the catalogue from {before} entries to {after}");
        Ok(None)
    }
}

/// Gives a successor that is shorter than `catalogue` its next page.
pub(crate) fn copy_page(catalogue: &Catalogue, successor: &Catalogue) -> io::Result<()> {
    let head = catalogue.head();
    let (positions, gaps) = successor.next_page(head.size);
    let SparsePage { page, subtrees } = catalogue.sparse_page(positions, &gaps, head.size)?;
    successor.append_sparse(&page, &subtrees, &head)?.map(drop).map_err(io::Error::other)
}
