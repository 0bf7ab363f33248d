//! Finds out why pages fail, since beginning again cures only some of the causes.

use std::net::SocketAddr;
use std::sync::Arc;

use ridgeline_control::{patience, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::{Head, Page, leaf};
use ridgeline_proof::merkle;
use ridgeline_wire::follow::{SparseReply, SparseRequest};

use crate::follower::Shared;
use crate::limits::PAGE_TIME_MIN;
use crate::pages::{KeptLink, call, link_to};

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
    link: &mut KeptLink,
    parent: SocketAddr,
    head: Head,
) -> Option<Obstacle> {
    let catalogue = shared.catalogue.current();
    let ((positions, gaps), size) = (catalogue.next_page(head.size), head.size);
    let one = |at: u64| SparseRequest { positions: at..at + 1, gaps: Vec::new(), size };
    // No compaction drops the last entry.
    let last = ask(shared, link, parent, one(size - 1)).await?.ok()?.page;
    is_proof(&last, size - 1, head).then_some(())?;

    let next = positions.start;
    if let Ok(sparse) = ask(shared, link, parent, one(next)).await?
        && is_proof(&sparse.page, next, head)
        && sparse
            .page
            .check(&blocking(move || catalogue.frontier(next)).await.ok()?, &head)
            .is_err()
    {
        return Some(Obstacle::OtherHistory);
    }
    let page = ask(shared, link, parent, SparseRequest { positions, gaps, size }).await?;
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
    kept: &mut KeptLink,
    parent: SocketAddr,
    request: SparseRequest,
) -> Option<SparseReply> {
    let mut link = link_to(shared, kept, parent).await.ok()?;
    let limit = patience(PAGE_TIME_MIN, link.round_trip());
    let reply = within(limit, call(&mut link, request)).await.ok()?;
    *kept = Some((parent, link));
    Some(reply)
}
