//! A new replica copies the sums of what was served from another. They are in no log or snapshot.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use ridgeline_durable::blocking;
use ridgeline_proof::Member;
use tokio::time::sleep;

use super::network::{Call, Request};
use crate::limits::{POLL_PAUSE, SERVED_COPY_PAUSE, TRANSFER_TIMEOUT};
use crate::node::{Joined, Node};
use crate::state::{Place, Rows};

/// The first level of a link that knows [`Call::Served`].
const LINK_LEVEL: u8 = 2;

/// How a copy from one replica ended.
enum Copied {
    Done,
    NothingOffered,
    NoAnswer,
}

pub(crate) async fn copy_if_new(node: &Arc<Node>, joined: &Joined) -> Infallible {
    let book = node.clone();
    if blocking(move || book.served.is_partial()).await {
        // Until then it may not know the other replicas.
        while node.health().is_err() {
            sleep(POLL_PAUSE).await;
        }
        loop {
            match copy_from_any(node, joined).await {
                Ok(true) => break,
                Ok(false) => {}
                Err(error) => tracing::warn!("cannot copy what was served: {error}"),
            }
            sleep(SERVED_COPY_PAUSE).await;
        }
    }
    std::future::pending().await
}

/// Whether the sums are now whole: copied, or no other replica has any.
async fn copy_from_any(node: &Arc<Node>, joined: &Joined) -> io::Result<bool> {
    let (ledger, book) = (node.state.ledger(), node.clone());
    let began = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (mut source, mut all_have_answered) = (None, true);
    for (_, other) in ledger.membership.nodes().filter(|(id, _)| **id != node.me.id) {
        match copy(node, joined, other, Place::first()).await? {
            Copied::Done => {
                source = Some(other);
                break;
            }
            Copied::NothingOffered => {}
            Copied::NoAnswer => all_have_answered = false,
        }
    }
    if source.is_none() && !all_have_answered {
        return Ok(false);
    }
    blocking(move || book.served.mark_whole()).await?;
    if let Some(source) = source {
        // Cores now deliver what they kept while this replica was away, which the copy has too.
        sleep(SERVED_COPY_PAUSE).await;
        copy(node, joined, source, Place::minute_of(began)).await?;
    }
    Ok(true)
}

async fn copy(
    node: &Arc<Node>,
    joined: &Joined,
    from: &Member,
    start: Place,
) -> io::Result<Copied> {
    if node.peers.level(&from.id) < LINK_LEVEL {
        return Ok(Copied::NoAnswer);
    }
    let mut next = Some(start);
    while let Some(place) = next {
        let request = Request::Raft(joined.era, Call::Served(place.clone()));
        let rows: Rows = match node.peers.call(from, TRANSFER_TIMEOUT, &request).await {
            Ok((_, Some(rows))) => rows,
            Ok((_, None)) => return Ok(Copied::NothingOffered),
            Err(_) => return Ok(Copied::NoAnswer),
        };
        next = place.next(&rows);
        let node = node.clone();
        blocking(move || node.served.take_page(&place, &rows)).await?;
    }
    node.served_changed.notify_one();
    Ok(Copied::Done)
}
