//! Keeps the catalogue on disk level with the latest bulletin, a checked page at a time.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ridgeline_catalogue::Catalogue;
use ridgeline_catalogue::limits::{COMPACTION_ENTRIES_MIN, PAGE_BYTES};
use ridgeline_control::{LinkError, patience, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::catalogue::compaction::{Compaction, SparsePage};
use ridgeline_proof::{Bulletin, Role, Time};
use ridgeline_wire::follow::{CatalogueRequest, SparseReply, SparseRequest};
use tokio::time::{sleep, timeout};

use crate::compactions::{self, Compactor};
use crate::follower::Shared;
use crate::limits::{
    COMPACTION_DELAY, DISK_RETRY_PAUSE, PAGE_TIME_MIN, RETRY_PAUSE_MAX, SHORTCUT_GAIN,
};
use crate::obstacle::{self, Obstacle};
use crate::parents::leader_address;
use crate::race::{Suppliers, warn_if_late};
use crate::refill::Refill;
use crate::saved::Saved;
use crate::shortlist::{Outcome, Shortlist, may_be_starting};
use crate::{Mark, Observer, View};

pub(crate) async fn follow(shared: &Arc<Shared>, observer: &Arc<dyn Observer>) {
    let (shared, observer) = (shared.clone(), observer.clone());
    let mut views = shared.published.watch();
    let mark = shared.rounds.lock().lease.mark();
    let was_lone = mark.is_some_and(|mark| mark.replicas == 1);
    let mut pages = Pages {
        shared,
        observer,
        suppliers: Suppliers::default(),
        shortlists: None,
        progress: Progress::Unasked,
        failing_since: None,
        obstacle: None,
        inquiries: 0,
        was_lone,
        compactor: Compactor::default(),
        refill: None,
    };
    loop {
        let view = views.borrow_and_update().clone();
        let level = match view {
            Some(view) => pages.step(&view).await,
            None => Ok(true),
        };
        match level {
            Ok(true) => views.changed().await.expect("`shared` holds the sender"),
            Ok(false) => {}
            Err(error) => {
                tracing::error!("cannot store the catalogue: {error}");
                sleep(DISK_RETRY_PAUSE).await;
            }
        }
    }
}

struct Pages {
    shared: Arc<Shared>,
    observer: Arc<dyn Observer>,
    suppliers: Suppliers,
    /// Chosen at the first page after a start or a rewind, and emptied once the catalogue is level.
    shortlists: Option<[Shortlist; 2]>,
    progress: Progress,
    /// Since when no request has given a full page.
    failing_since: Option<Time>,
    /// What the last step found to be the cause of that.
    obstacle: Option<Obstacle>,
    /// How often a parent has been asked for the cause.
    inquiries: usize,
    /// Whether the registry had one replica when the catalogue was last level. If that one ran from
    /// an old disk, the others' catalogue does not continue ours.
    was_lone: bool,
    compactor: Compactor,
    refill: Option<Refill>,
}

/// How far the catalogue has come since the start or the last rewind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// No parent has been asked for a compaction yet.
    Unasked,
    CatchingUp,
    /// It has been level.
    Following,
}

impl Pages {
    /// Does one piece of work. Returns whether there is no more until the next view.
    async fn step(&mut self, view: &View) -> io::Result<bool> {
        let Bulletin { era, catalogue: latest, .. } = view.bulletin;
        let catalogue = self.shared.names.catalogue.current();
        let ours = catalogue.head();
        // Some witness has the acknowledged entries, while later ones may have died with the registry.
        let head = if ours.size < view.acknowledged.size { view.acknowledged } else { latest };
        let is_ahead =
            ours.size > head.size && view.may_be_behind() && begins_with(&catalogue, head).await;
        let obstacle = self.obstacle.take();
        let is_lone = Mark::of(&view.bulletin, &view.tables).replicas == 1;
        // Otherwise it is the registry that has lost entries, and only a restore or a recovery ends that.
        let may_be_false = self.was_lone && !is_lone;
        let diverged = match ours.size >= head.size {
            true => ours != head && !is_ahead,
            false => obstacle == Some(Obstacle::OtherHistory) && may_be_false,
        };
        let restored = era != self.shared.names.era.load(Ordering::Acquire);
        if restored && obstacle.is_none() && self.cross_to_era(view, head).await? {
            return Ok(false);
        }
        let lacks_needed = catalogue.compacted_size() > self.needed_from();
        let is_useless = lacks_needed && ours.size < catalogue.compacted_size();
        if diverged || restored || is_useless || catalogue.is_damaged() {
            if ours.size > 0 {
                tracing::warn!(
                    "the catalogue is damaged, lacks entries or predates a restore; fetching it again"
                );
            }
            if diverged {
                // It may speak of the entries that are about to go.
                self.shared.names.compaction.store(None);
            }
            (self.progress, self.was_lone) = (Progress::Unasked, is_lone);
            return self.start_over(era, None).await;
        }
        if let Some(refill) = self.refill.take_if(|refill| refill.has_ended()) {
            return refill.finish(&self.shared).await.map(|()| false);
        }
        if lacks_needed && self.refill.is_none() {
            self.compactor = Compactor::default();
            self.refill = Some(Refill::begin(&self.shared));
        }
        // A bulletin of a new era may have come meanwhile, and has then set this to zero.
        if self.shared.published.view().is_some_and(|view| view.bulletin.era == era)
            && ours.size >= catalogue.compacted_size()
        {
            self.shared.names.set_applied(ours.size);
        }
        if ours.size >= view.acknowledged.size {
            self.shared.names.refilling.store(false, Ordering::Release);
        }
        if ours == head || is_ahead {
            self.shortlists = Some(Default::default());
            self.progress = Progress::Following;
            self.failing_since = None;
            self.was_lone = is_lone;
            return Ok(self.refill.is_some() || !self.compactor.step(&self.shared, view).await);
        }
        if self.progress == Progress::Unasked {
            self.progress = Progress::CatchingUp;
            if head.size - ours.size >= COMPACTION_ENTRIES_MIN {
                let asking = compactions::ask(&self.shared, &mut self.suppliers.caller);
                let _ = timeout(PAGE_TIME_MIN, asking).await;
            }
        }
        let shortcut = self.shortcut(view, &catalogue);
        let is_better = |it: &Arc<Compaction>| {
            let missing = catalogue.kept(it.size()).saturating_sub(catalogue.kept(ours.size));
            // One with names to serve meanwhile gives those up only for a large gain.
            let has_names = ours.size >= catalogue.compacted_size().max(1);
            let gain = if has_names { SHORTCUT_GAIN } else { 1 };
            let is_less = (it.size() - it.dropped()).saturating_mul(gain) < missing;
            obstacle == Some(Obstacle::Dropped) || is_less && !self.is_serving()
        };
        match shortcut.clone().filter(is_better) {
            Some(compaction) if compaction.size() > head.size => return Ok(true),
            Some(compaction) => return self.start_over(era, Some(compaction)).await,
            None => self.fetch(view, head, ours.size).await?,
        }
        // A node that is serving gives its parents time to send the entries first.
        let is_pressed = self.failing_since.is_some() && shortcut.is_some() && !self.is_serving();
        if is_pressed || self.has_long_failed() {
            self.obstacle = self.inquire(head).await;
        }
        Ok(false)
    }

    /// Works at taking the catalogue into the era of `view`, as far as that continues it. Returns false
    /// if nothing of it can be kept.
    async fn cross_to_era(&mut self, view: &View, head: Head) -> io::Result<bool> {
        let catalogue = self.shared.names.catalogue.current();
        let size = catalogue.size();
        let Some(branch) = view.branch().map(|branch| branch.catalogue) else { return Ok(false) };
        // A gap is true only of a catalogue that has every entry which its compaction saw.
        let shared_size = size.min(branch.size);
        if shared_size < catalogue.compacted_size().max(1) || catalogue.is_damaged() {
            return Ok(false);
        }
        if let Some(refill) = self.refill.take() {
            refill.abandon().await;
        }
        let mut kept = branch.size;
        if size < branch.size {
            // A page fits only the catalogue that it continues.
            self.fetch(view, head, size).await?;
            kept = catalogue.size();
            if kept == size {
                self.obstacle = self.inquire(head).await;
                return Ok(!self.has_long_failed());
            }
        } else if !begins_with(&catalogue, branch).await {
            return Ok(false);
        }
        (self.shortlists, self.compactor, self.failing_since) = Default::default();
        self.progress = Progress::Unasked;
        self.was_lone = Mark::of(&view.bulletin, &view.tables).replicas == 1;
        let observer = self.observer.clone();
        let era = view.bulletin.era;
        in_folder(&self.shared, move |shared| cut_back(shared, &observer, era, kept)).await?;
        crate::driver::publish(&self.shared, &mut self.shared.rounds.lock());
        Ok(true)
    }

    /// A compaction that it could begin again from.
    fn shortcut(&self, view: &View, ours: &Catalogue) -> Option<Arc<Compaction>> {
        let useful = ours.size().max(ours.compacted_size()) + 1..=self.needed_from();
        compactions::latest(&self.shared, view).filter(|it| useful.contains(&it.size()))
    }

    fn is_serving(&self) -> bool {
        self.progress == Progress::Following
            || self.shared.names.completeness.lock().withdrawals_as_of().is_some()
    }

    /// Asks the parent of the rounds, which is up, and every second time another, since it may lie.
    async fn inquire(&mut self, head: Head) -> Option<Obstacle> {
        let caller = &mut self.suppliers.caller;
        caller.move_on(if self.inquiries.is_multiple_of(2) { 0 } else { self.inquiries / 2 });
        self.inquiries += 1;
        let parent = caller.parent(&self.shared.upstream);
        caller.start_over();
        obstacle::find(&self.shared, caller, parent?, head).await
    }

    /// The first entry that no compaction may drop.
    fn needed_from(&self) -> u64 {
        self.shared.names.needed_from.load(Ordering::Relaxed)
    }

    fn has_long_failed(&self) -> bool {
        self.failing_since.is_some_and(|since| Time::now() - since >= COMPACTION_DELAY)
    }

    fn note_page(&mut self, is_full: bool) {
        self.failing_since = (!is_full).then(|| self.failing_since.unwrap_or_else(Time::now));
    }

    async fn start_over(&mut self, era: u64, from: Option<Arc<Compaction>>) -> io::Result<bool> {
        (self.shortlists, self.compactor, self.failing_since) = Default::default();
        if let Some(refill) = self.refill.take() {
            refill.abandon().await;
        }
        if from.is_some() {
            self.progress = Progress::CatchingUp;
        }
        let observer = self.observer.clone();
        in_folder(&self.shared, move |shared| rewind(shared, &observer, era, from.as_deref()))
            .await?;
        // If the registry has no entries, the catalogue is complete now.
        crate::driver::publish(&self.shared, &mut self.shared.rounds.lock());
        Ok(false)
    }

    async fn fetch(&mut self, view: &View, head: Head, from: u64) -> io::Result<()> {
        let now = Time::now();
        let Shared { me, upstream, .. } = &*self.shared;
        let mut shortlists = self.shortlists.take().unwrap_or_else(|| {
            let missing = head.size - from;
            [
                Shortlist::of_cores(me, &view.tables, missing, now),
                Shortlist::of_region(me, &view.tables, upstream.route().current(), missing, now),
            ]
        });
        let first = shortlists.iter_mut().find_map(|list| Some((list.next(now)?, list)));
        let outcome = match first {
            Some((parent, list)) => self.fetch_from_shortlist(list, parent, head).await,
            None => self.fetch_from_parent(view, head).await,
        };
        self.shortlists = Some(shortlists);
        outcome
    }

    async fn fetch_from_shortlist(
        &mut self,
        list: &mut Shortlist,
        parent: SocketAddr,
        head: Head,
    ) -> io::Result<()> {
        let is_edge = self.shared.me.role == Role::Edge;
        let outcome = match self.ask(parent, head.size, list.page_time()).await {
            Ok(Ok(page)) => match append(&self.shared, &self.observer, page, head).await? {
                true => Outcome::Page,
                false => Outcome::Failed,
            },
            // Only a core is worth waiting for. A replica that is behind may stay so.
            Ok(Err(_)) if is_edge || list.is_of_cores() => Outcome::NotReady,
            Err(error) if is_edge && may_be_starting(&error) => Outcome::NotReady,
            _ => Outcome::Failed,
        };
        self.note_page(outcome == Outcome::Page);
        list.note(Time::now(), outcome);
        if outcome == Outcome::Failed {
            self.shared.metrics.page_failures.inc();
        }
        if outcome == Outcome::NotReady || outcome == Outcome::Failed && list.is_of_cores() {
            sleep(RETRY_PAUSE_MAX).await;
        }
        Ok(())
    }

    async fn fetch_from_parent(&mut self, view: &View, head: Head) -> io::Result<()> {
        let shared = &self.shared;
        let of_rounds = shared.upstream.route();
        let catalogue = shared.names.catalogue.current();
        let (positions, gaps) = catalogue.next_page(head.size);
        let request = SparseRequest { positions, gaps, size: head.size };
        let mut race = self.suppliers.race(shared, &of_rounds, request);
        let mut pause = Duration::ZERO;
        while let Some((parent, reply)) = race.next().await {
            let (page, leader) = match reply {
                Some(Err(elsewhere)) => (None, leader_address(&view.tables, elsewhere.leader)),
                reply => (reply.and_then(Result::ok), None),
            };
            // Taking a short page would spoil the one that is on its way.
            if let Some(page) = page
                && (!race.is_contested() || is_full(&catalogue, &page, &head))
                && append(shared, &self.observer, page, head).await?
            {
                race.won(parent);
                self.note_page(true);
                return Ok(());
            }
            shared.metrics.page_failures.inc();
            pause = race.failed(parent, leader);
            let needed = shared.published.view().map_or(0, |view| view.acknowledged.size);
            if (catalogue.size() + 1..head.size).contains(&needed) {
                break;
            }
        }
        drop(race);
        self.note_page(false);
        sleep(pause).await;
        Ok(())
    }

    async fn ask(
        &mut self,
        to: SocketAddr,
        size: u64,
        limit: Duration,
    ) -> Result<SparseReply, LinkError> {
        let upstream = &self.shared.upstream;
        let caller = &mut self.suppliers.caller;
        // A frozen parent shows in the handshake, and is not given a page's time.
        let mut link = within(PAGE_TIME_MIN, upstream.link(to, caller.take_link(to))).await?;
        let (positions, gaps) = self.shared.names.catalogue.current().next_page(size);
        let request = CatalogueRequest::Page(SparseRequest { positions, gaps, size });
        // A parent that many are copying from may be silent for most of that time.
        let reply = within(patience(limit, link.round_trip()), link.call(&request)).await;
        let reply = reply.inspect_err(|error| warn_if_late(to, error))?;
        caller.keep_link(to, link);
        Ok(reply)
    }
}

/// Does work that writes to the data folder, on a thread that may block.
pub(crate) async fn in_folder<T: Send + 'static>(
    shared: &Arc<Shared>,
    work: impl FnOnce(&Shared) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let shared = shared.clone();
    let left = || Err(io::Error::other("the folder has been left to another process"));
    blocking(move || shared.folder.write(|| work(&shared)).unwrap_or_else(left)).await
}

async fn begins_with(catalogue: &Arc<Catalogue>, head: Head) -> bool {
    let catalogue = catalogue.clone();
    let start = blocking(move || catalogue.frontier(head.size)).await;
    start.is_ok_and(|frontier| Head::of(&frontier) == head)
}

/// Empties the catalogue. It then fills again with the gaps of `compaction`.
fn rewind(
    shared: &Shared,
    observer: &Arc<dyn Observer>,
    era: u64,
    compaction: Option<&Compaction>,
) -> io::Result<()> {
    shared.names.set_applied(0);
    let catalogue = shared.names.catalogue.current();
    if catalogue.is_damaged() {
        shared.names.damage.lock().note(Time::now());
    }
    let was_used = catalogue.size() > 0 || catalogue.is_damaged();
    if catalogue.size() > 0 {
        shared.names.refilling.store(true, Ordering::Release);
        catalogue.truncate(0)?;
        observer.rewound();
    }
    // Reads that are under way may still mark this one as damaged.
    if was_used || compaction.is_some() || catalogue.compaction().is_some() {
        shared.names.catalogue.replace(catalogue.successor(compaction)?)?;
    }
    save_era(shared, era)
}

/// Makes the catalogue's first `size` entries the beginning of this era's.
fn cut_back(shared: &Shared, observer: &Arc<dyn Observer>, era: u64, size: u64) -> io::Result<()> {
    shared.names.set_applied(0);
    let catalogue = shared.names.catalogue.current();
    let dropped = catalogue.size() - size;
    tracing::info!(
        "keeping {size} entries of the catalogue in the new era, and dropping {dropped}"
    );
    if dropped > 0 {
        catalogue.truncate(size)?;
        observer.rewound();
    }
    save_era(shared, era)
}

fn save_era(shared: &Shared, era: u64) -> io::Result<()> {
    let mark = shared.rounds.lock().lease.mark();
    shared.folder.saved.lock().update(&shared.folder.path, |saved| Saved { era, mark, ..saved })?;
    shared.names.era.store(era, Ordering::Release);
    Ok(())
}

/// Appends the page if it is true. Returns whether it was also full.
async fn append(
    shared: &Arc<Shared>,
    observer: &Arc<dyn Observer>,
    sparse: SparsePage,
    head: Head,
) -> io::Result<bool> {
    let observer = observer.clone();
    let work = move |shared: &Shared| {
        let (catalogue, SparsePage { page, subtrees }) =
            (shared.names.catalogue.current(), &sparse);
        let is_full = is_full(&catalogue, &sparse, &head);
        let Ok(entries) = catalogue.append_sparse(page, subtrees, &head)? else { return Ok(false) };
        observer.appended(&entries);
        // Its witness is about to say that it has these entries.
        if shared.me.role == Role::Origin && catalogue.size() == head.size {
            catalogue.sync()?;
        }
        shared.metrics.pages.inc();
        let hashes = size_of_val(&subtrees[..]) + size_of_val(&page.path[..]);
        shared.metrics.page_bytes.inc_by((entry_bytes(&sparse) + hashes) as u64);
        Ok(is_full)
    };
    in_folder(shared, work).await
}

/// Whether the next page is as long as an honest one, so that a parent cannot hold us back with an
/// entry at a time.
pub(crate) fn is_full(catalogue: &Catalogue, sparse: &SparsePage, head: &Head) -> bool {
    let (wanted, _) = catalogue.next_page(head.size);
    let entries = catalogue.kept(wanted.end) - catalogue.kept(wanted.start);
    sparse.page.entries.len() as u64 >= entries || entry_bytes(sparse) >= PAGE_BYTES
}

fn entry_bytes(sparse: &SparsePage) -> usize {
    sparse.page.entries.iter().map(|encoded| encoded.len()).sum()
}
