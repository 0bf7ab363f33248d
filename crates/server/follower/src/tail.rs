//! Follows the catalogue in memory, once the data folder is left to the node's next process.
//!
//! The responses that this process finishes must still end at a retire, and the requests that it has
//! accepted must still find new names.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use ridgeline_catalogue::limits::PAGE_BYTES;
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::{Entry, Head, Page, leaf};
use ridgeline_proof::codec;
use ridgeline_proof::merkle::Frontier;
use ridgeline_wire::follow::SparseRequest;
use tokio::time::sleep;

use crate::Observer;
use crate::follower::Shared;
use crate::limits::{RETRY_PAUSE_MAX, RETRY_PAUSE_MIN};
use crate::race::Suppliers;

/// Returns if it cannot go on, and the catalogue then ceases to be current.
pub(crate) async fn follow(shared: &Arc<Shared>, observer: &Arc<dyn Observer>) -> Option<()> {
    // A page may still be on its way to the disk.
    while shared.folder.write(|| ()).is_some() {
        sleep(RETRY_PAUSE_MIN).await;
    }
    let (catalogue, era) =
        (shared.names.catalogue.current(), shared.names.era.load(Ordering::Acquire));
    if catalogue.size() < catalogue.compacted_size() || catalogue.is_damaged() {
        return None;
    }
    let mut frontier = blocking(move || catalogue.frontier(catalogue.size())).await.ok()?;
    let mut views = shared.published.watch();
    let mut suppliers = Suppliers::default();
    loop {
        let view = views.borrow_and_update().clone().filter(|view| view.bulletin.era == era)?;
        let head = view.acknowledged;
        if frontier.size() == head.size && Head::of(&frontier) != head
            || frontier.size() > view.bulletin.catalogue.size && !view.may_be_behind()
        {
            return None;
        }
        shared.names.set_applied(frontier.size());
        if frontier.size() >= head.size {
            views.changed().await.expect("`shared` holds the sender");
        } else if let Some(page) = fetch(shared, &mut suppliers, &frontier, head).await {
            let observer = observer.clone();
            frontier = blocking(move || apply(&page, frontier, &*observer)).await?;
        } else {
            sleep(RETRY_PAUSE_MAX).await;
        }
    }
}

/// The entries that follow `frontier`, if a parent gives a true and full page of them.
async fn fetch(
    shared: &Arc<Shared>,
    suppliers: &mut Suppliers,
    frontier: &Frontier,
    head: Head,
) -> Option<Page> {
    let (positions, route) = (frontier.size()..head.size, shared.upstream.route());
    let is_full = |page: &Page| {
        frontier.size() + page.entries.len() as u64 == head.size || length(page) >= PAGE_BYTES
    };
    let request = SparseRequest { positions, gaps: Vec::new(), size: head.size };
    let mut race = suppliers.race(shared, &route, request);
    while let Some((parent, reply)) = race.next().await {
        let page = reply.and_then(Result::ok).map(|sparse| sparse.page);
        if let Some(page) = page.filter(|it| is_full(it) && it.check(frontier, &head).is_ok()) {
            race.won(parent);
            return Some(page);
        }
        race.failed(parent, None);
    }
    None
}

fn length(page: &Page) -> usize {
    page.entries.iter().map(|encoded| encoded.len()).sum()
}

/// Tells the observer of a page that has been checked, and gives the frontier after it.
fn apply(page: &Page, mut frontier: Frontier, observer: &dyn Observer) -> Option<Frontier> {
    let entries = page.entries.iter().map(|encoded| codec::decode::<Entry>(encoded).ok());
    let entries = entries.collect::<Option<Vec<_>>>()?;
    observer.overheard(frontier.size(), &entries);
    for encoded in &page.entries {
        frontier.push(leaf(encoded), |_, _| {});
    }
    Some(frontier)
}
