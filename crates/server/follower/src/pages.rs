//! Keeps the catalogue on disk level with the latest bulletin, a checked page at a time.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ridgeline_catalogue::limits::PAGE_BYTES;
use ridgeline_control::{Link, LinkError, OUTGOING, Purpose, dial, patience, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::{Head, Page};
use ridgeline_proof::{Bulletin, Time};
use ridgeline_wire::follow::{PageReply, PageRequest};
use tokio::time::sleep;

use crate::follower::Shared;
use crate::limits::{
    DISK_RETRY_PAUSE, HOMING_INTERVAL, PAGE_TIME_MAX, PAGE_TIME_MIN, RETRY_PAUSE_MAX, SYNC_INTERVAL,
};
use crate::parents::{Route, leader_address};
use crate::saved::Saved;
use crate::sources::Sources;
use crate::{Observer, View};

pub(crate) async fn follow(shared: &Arc<Shared>, observer: &Arc<dyn Observer>) {
    let (shared, observer) = (shared.clone(), observer.clone());
    let mut views = shared.views.subscribe();
    let mut pages = Pages { shared, observer, route: None, sources: None, link: None };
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

pub(crate) async fn keep_saved(shared: &Arc<Shared>) {
    loop {
        sleep(SYNC_INTERVAL).await;
        let shared = shared.clone();
        blocking(move || save(&shared)).await;
    }
}

/// Syncs what has changed. A failure loses nothing that cannot be fetched again.
pub(crate) fn save(shared: &Shared) {
    let (revoked, parents, mark) = {
        let rounds = shared.rounds.lock();
        (rounds.lease.revoked().clone(), rounds.route().parents().to_vec(), rounds.lease.mark())
    };
    let saved = update_saved(shared, |saved| Saved { revoked, parents, mark, ..saved });
    if let Err(error) = saved.and_then(|()| shared.catalogue.sync()) {
        tracing::error!("cannot save the state in {}: {error}", shared.data_dir.display());
    }
}

fn update_saved(shared: &Shared, update: impl FnOnce(Saved) -> Saved) -> io::Result<()> {
    let mut saved = shared.saved.lock();
    let next = update(saved.clone());
    if next != *saved {
        next.write(&shared.data_dir)?;
        *saved = next;
    }
    Ok(())
}

struct Pages {
    shared: Arc<Shared>,
    observer: Arc<dyn Observer>,
    /// Pages come from the parent that gives rounds, unless that one has lately failed to give
    /// pages. So this holds the route, the rounds' parent that it began at, and when.
    route: Option<(Route, Option<SocketAddr>, Time)>,
    /// Chosen at the first page after a start or a rewind, and emptied once the catalogue is level.
    sources: Option<Sources>,
    link: Option<(SocketAddr, Link)>,
}

impl Pages {
    /// Does one piece of work. Returns whether the catalogue is level with `view`.
    async fn step(&mut self, view: &View) -> io::Result<bool> {
        let Bulletin { era, catalogue: head, .. } = view.bulletin;
        let ours = self.shared.catalogue.head();
        let diverged = ours.size >= head.size && ours != head;
        let restored = era != self.shared.era.load(Ordering::Acquire);
        if diverged || restored || self.shared.catalogue.is_damaged() {
            self.blocking(move |shared, observer| rewind(shared, observer, era)).await?;
            self.sources = None;
            return Ok(false);
        }
        // A bulletin of a new era may have come meanwhile, and has then set this to zero.
        if self.shared.views.borrow().as_ref().is_some_and(|view| view.bulletin.era == era) {
            self.shared.set_applied(ours.size);
        }
        if ours == head {
            self.shared.refilling.store(false, Ordering::Release);
            self.sources = Some(Sources::default());
        } else {
            self.fetch(view, ours.size).await?;
        }
        Ok(ours == head)
    }

    async fn fetch(&mut self, view: &View, from: u64) -> io::Result<()> {
        let (head, now) = (view.bulletin.catalogue, Time::now());
        let choose = || Sources::new(&self.shared.me, &view.tables, head.size - from, now);
        let mut sources = self.sources.take().unwrap_or_else(choose);
        let outcome = match sources.next(now) {
            Some(core) => self.fetch_from_core(&mut sources, core, from, head).await,
            None => self.fetch_from_parent(view, from).await,
        };
        self.sources = Some(sources);
        outcome
    }

    async fn fetch_from_core(
        &mut self,
        sources: &mut Sources,
        core: SocketAddr,
        from: u64,
        head: Head,
    ) -> io::Result<()> {
        let request = PageRequest { from, size: head.size };
        let (full, answered) = match self.ask(core, request, PAGE_TIME_MIN).await {
            Ok(Ok(page)) => (self.append(page, head).await?, false),
            reply => (false, reply.is_ok()),
        };
        if full || answered {
            sources.heard(Time::now());
        } else {
            self.shared.metrics.page_failures.inc();
        }
        if !full {
            sleep(RETRY_PAUSE_MAX).await;
        }
        Ok(())
    }

    async fn fetch_from_parent(&mut self, view: &View, from: u64) -> io::Result<()> {
        let (head, shared) = (view.bulletin.catalogue, self.shared.clone());
        let of_rounds = shared.rounds.lock().route().clone();
        let kept = self.route.take().filter(|(route, began_at, began)| {
            *began_at == of_rounds.current()
                && (route.is_failing() || Time::now() - *began < HOMING_INTERVAL)
        });
        let (mut route, began_at, began) =
            kept.unwrap_or_else(|| (of_rounds.clone(), of_rounds.current(), Time::now()));
        route.set_parents(of_rounds.parents().to_vec());
        let parent = route.current().expect("a parent gave the view");
        let limit = route.doubled(PAGE_TIME_MIN, PAGE_TIME_MAX);
        // Rounds notice a frozen parent long before a page's time is up.
        let mut views = shared.views.subscribe();
        let left = async {
            while shared.rounds.lock().route().current() == began_at {
                views.changed().await.expect("`shared` holds the sender");
            }
        };
        let asking = self.ask(parent, PageRequest { from, size: head.size }, limit);
        let reply = tokio::select! {
            biased;
            reply = asking => reply,
            () = left, if Some(parent) == began_at => return Ok(()),
        };
        let (full, leader) = match reply {
            Ok(Ok(page)) => (self.append(page, head).await?, None),
            Ok(Err(elsewhere)) => (false, leader_address(&view.tables, elsewhere.leader)),
            _ => (false, None),
        };
        if full {
            route.answered(parent);
        } else {
            self.shared.metrics.page_failures.inc();
            sleep(route.failed(parent, leader)).await;
        }
        self.route = Some((route, began_at, began));
        Ok(())
    }

    async fn append(&mut self, page: Page, head: Head) -> io::Result<bool> {
        self.blocking(move |shared, observer| append(shared, observer, &page, &head)).await
    }

    async fn ask(
        &mut self,
        to: SocketAddr,
        request: PageRequest,
        limit: Duration,
    ) -> Result<PageReply, LinkError> {
        let mut link = match self.link.take() {
            Some((parent, link)) if parent == to => link,
            _ => dial(&self.shared.identity, to, Purpose::Catalogue).await?,
        };
        let reply = within(patience(limit, link.round_trip()), link.call(&request)).await;
        let reply = reply.inspect_err(|error| {
            if matches!(error, LinkError::TimedOut) {
                OUTGOING.warn(format_args!("no page of the catalogue from {to}: {error}"));
            }
        })?;
        self.link = Some((to, link));
        Ok(reply)
    }

    async fn blocking<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&Shared, &Arc<dyn Observer>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (shared, observer) = (self.shared.clone(), self.observer.clone());
        blocking(move || work(&shared, &observer)).await
    }
}

fn rewind(shared: &Shared, observer: &Arc<dyn Observer>, era: u64) -> io::Result<()> {
    shared.set_applied(0);
    if shared.catalogue.size() > 0 {
        tracing::warn!("the catalogue is damaged or from before a restore; fetching it again");
        shared.refilling.store(true, Ordering::Release);
        shared.catalogue.truncate(0)?;
        observer.rewound();
    }
    let mark = shared.rounds.lock().lease.mark();
    update_saved(shared, |saved| Saved { era, mark, ..saved })?;
    shared.era.store(era, Ordering::Release);
    Ok(())
}

/// Appends the page if it is true. Returns whether it was also as long as an honest one, so that a
/// parent cannot hold us back with an entry at a time.
fn append(
    shared: &Shared,
    observer: &Arc<dyn Observer>,
    page: &Page,
    head: &Head,
) -> io::Result<bool> {
    let catalogue = &shared.catalogue;
    let Ok(entries) = catalogue.append_page(page, head)? else { return Ok(false) };
    observer.appended(&entries);
    shared.metrics.pages.inc();
    let bytes: usize = page.entries.iter().map(|encoded| encoded.len()).sum();
    Ok(bytes >= PAGE_BYTES || catalogue.size() == head.size)
}
