//! Finds out why pages fail, since beginning again cures only some of the causes.

use std::net::SocketAddr;
use std::sync::Arc;

use ridgeline_control::{patience, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::{Head, Page, leaf};
use ridgeline_proof::merkle;
use ridgeline_wire::follow::{CatalogueRequest, SparseReply, SparseRequest};

use crate::follower::Shared;
use crate::limits::PAGE_TIME_MIN;
use crate::upstream::Caller;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// The catalogue of the bulletin does not begin with ours.
    OtherHistory,
    /// The parent has that catalogue, but not the entries that come next.
    Dropped,
}

/// `None` if `parent` is silent, is behind too, or gives the page after all.
pub(crate) async fn find(
    shared: &Arc<Shared>,
    caller: &mut Caller,
    parent: SocketAddr,
    head: Head,
) -> Option<Obstacle> {
    let catalogue = shared.names.catalogue.current();
    let ((positions, gaps), size) = (catalogue.next_page(head.size), head.size);
    let one = |at: u64| SparseRequest { positions: at..at + 1, gaps: Vec::new(), size };
    // No compaction drops the last entry.
    let last = ask(shared, caller, parent, one(size - 1)).await?.ok()?.page;
    is_proof(&last, size - 1, head).then_some(())?;

    let next = positions.start;
    if let Ok(sparse) = ask(shared, caller, parent, one(next)).await?
        && is_proof(&sparse.page, next, head)
        && sparse
            .page
            .check(&blocking(move || catalogue.frontier(next)).await.ok()?, &head)
            .is_err()
    {
        return Some(Obstacle::OtherHistory);
    }
    let page = ask(shared, caller, parent, SparseRequest { positions, gaps, size }).await?;
    page.is_err().then_some(Obstacle::Dropped)
}

/// Whether this is the entry at `position` with its path, which then has the true hashes of all before it.
fn is_proof(page: &Page, position: u64, head: Head) -> bool {
    let [entry] = &page.entries[..] else { return false };
    let path = page.path.iter().copied();
    merkle::check_path(leaf(entry), position, head.size, path, &head.root).is_ok()
}

async fn ask(
    shared: &Shared,
    caller: &mut Caller,
    parent: SocketAddr,
    request: SparseRequest,
) -> Option<SparseReply> {
    let request = CatalogueRequest::Page(request);
    caller.open(&shared.upstream, parent).await.ok()?;
    let limit = patience(PAGE_TIME_MIN, caller.round_trip());
    within(limit, caller.ask_at(&shared.upstream, parent, &request)).await.ok()
}
