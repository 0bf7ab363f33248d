//! A replica that starts with less of the sums of what was served than another has, copies that
//! one's. They are in no log or snapshot.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use ridgeline_control::{Link, LinkError};
use ridgeline_durable::blocking;
use ridgeline_proof::Member;
use tokio::time::sleep;

use super::network::{Call, Request};
use crate::limits::{POLL_PAUSE, SERVED_CATCH_UP, SERVED_COPY_PAUSE, TRANSFER_TIMEOUT};
use crate::node::{Joined, Node};
use crate::state::Page;

pub(crate) async fn copy_if_short(node: &Arc<Node>, joined: &Joined) -> Infallible {
    // Until then it may not know the other replicas.
    while node.health().is_err() {
        sleep(POLL_PAUSE).await;
    }
    for attempt in 0_u64.. {
        match copy_from_fullest(node, joined, attempt > 0).await {
            Ok(true) => break,
            Ok(false) => {}
            Err(error) => tracing::warn!("cannot copy what was served: {error}"),
        }
        sleep(SERVED_COPY_PAUSE).await;
    }
    std::future::pending().await
}

/// Whether the sums are now whole: copied, or no other replica has more.
///
/// A replica that was away may have missed reports, so it copies the one that has counted most.
async fn copy_from_fullest(
    node: &Arc<Node>,
    joined: &Joined,
    has_waited: bool,
) -> Result<bool, LinkError> {
    let Offers { fullest: source, all_have_answered } = Offers::ask(node, joined.era).await;
    // One that stays silent may be the replica that this one replaces.
    if !(all_have_answered || has_waited && source.is_some()) {
        return Ok(false);
    }
    let book = node.clone();
    match source {
        Some((bytes, source)) if lacks(node, bytes, has_waited).await? => {
            copy(node, joined, &source).await?;
        }
        _ => blocking(move || book.served.mark_whole()).await?,
    }
    Ok(true)
}

/// What the other replicas say of their sums.
struct Offers {
    /// Of those whose sums are whole, the one that has counted most, with its bytes.
    fullest: Option<(i64, Member)>,
    all_have_answered: bool,
}

impl Offers {
    async fn ask(node: &Node, era: u64) -> Self {
        let (ledger, ask) = (node.state.ledger(), Request::Raft(era, Call::Served));
        let others = ledger.membership.nodes().filter(|(id, _)| **id != node.me.id);
        let others = Vec::from_iter(others.map(|(_, other)| other));
        let mut calls = Vec::new();
        for other in &others {
            calls.push(node.peers.call::<Option<i64>>(other, TRANSFER_TIMEOUT, &ask));
        }
        let mut offers = Self { fullest: None, all_have_answered: true };
        for (other, answer) in others.iter().zip(join_all(calls).await) {
            match answer {
                Ok((_, Some(bytes))) if offers.fullest.as_ref().is_none_or(|it| it.0 <= bytes) => {
                    offers.fullest = Some((bytes, (*other).clone()));
                }
                Ok(_) => {}
                Err(_) => offers.all_have_answered = false,
            }
        }
        offers
    }
}

/// For a backup: a link that brings the [pages](next_page) of another replica's sums, if this one's are
/// partial and that one's are not.
pub(crate) async fn better_sums(node: &Arc<Node>) -> Option<Link> {
    let book = node.clone();
    if !blocking(move || book.served.is_partial()).await {
        return None;
    }
    let era = node.state.ledger().era;
    let Offers { fullest, all_have_answered } = Offers::ask(node, era).await;
    if let Some((_, source)) = fullest {
        return node.peers.begin(&source, &Request::Raft(era, Call::CopyServed)).await.ok();
    }
    if all_have_answered {
        let book = node.clone();
        // If this fails, the backup says that they are partial.
        let _ = blocking(move || book.served.mark_whole()).await;
    }
    None
}

pub(crate) async fn next_page(link: &mut Link) -> Result<Page, LinkError> {
    link.meter().while_moving(TRANSFER_TIMEOUT, link.recv()).await
}

/// Whether its own sums are partial, or stay below the `bytes` that another has.
async fn lacks(node: &Arc<Node>, bytes: i64, has_waited: bool) -> io::Result<bool> {
    let book = node.clone();
    // After a mere restart the cores have what it lacks. An old disk cannot wait for them, since the
    // next replica's may be put back at any moment.
    if (has_waited || node.log.sealed().is_some())
        && !blocking(move || book.served.is_partial()).await
    {
        sleep(SERVED_CATCH_UP).await;
    }
    let book = node.clone();
    Ok(blocking(move || book.served.offer()).await?.is_none_or(|own| own < bytes))
}

async fn copy(node: &Arc<Node>, joined: &Joined, from: &Member) -> Result<(), LinkError> {
    let mut link = node.peers.begin(from, &Request::Raft(joined.era, Call::CopyServed)).await?;
    let book = node.clone();
    let copy = Arc::new(blocking(move || book.served.begin_copy()).await?);
    let mut is_whole = false;
    while !is_whole {
        let page = next_page(&mut link).await?;
        is_whole = page.is_last();
        let copy = copy.clone();
        blocking(move || copy.take_page(&page)).await?;
    }
    let book = node.clone();
    blocking(move || book.served.adopt(&copy)).await?;
    node.served_changed.notify_one();
    Ok(())
}

/// The other side of [`copy`].
pub(super) async fn send_copy(node: &Arc<Node>, link: &mut Link) -> Result<(), LinkError> {
    let node = node.clone();
    let mut original = blocking(move || node.served.original()).await?;
    loop {
        let page;
        (page, original) = blocking(move || (original.next_page(), original)).await;
        let page = page?;
        link.meter().while_moving(TRANSFER_TIMEOUT, link.send(&page)).await?;
        if page.is_last() {
            return Ok(());
        }
    }
}
