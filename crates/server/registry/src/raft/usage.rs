//! A new replica copies the sums of what was served from another. They are in no log or snapshot.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use ridgeline_durable::blocking;
use ridgeline_proof::Member;
use tokio::time::sleep;

use super::network::{Call, Request};
use crate::limits::{
    POLL_PAUSE, SERVED_COPY_PAUSE, SERVED_TOP_UP_PAUSE, SERVED_TOP_UPS, TRANSFER_TIMEOUT,
};
use crate::node::{Joined, Node};
use crate::state::{Place, Rows};

/// The first level of a link that knows [`Call::Served`].
const LINK_LEVEL: u8 = 2;

/// How the reading of one replica's sums ended.
enum Read {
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
        for attempt in 0_u64.. {
            match copy_from_fullest(node, joined, attempt > 0).await {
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
///
/// A replica that was away may have missed reports, so it copies the one that has counted most.
/// Mixing their rows would count some twice, since each files a report under the time when it came.
async fn copy_from_fullest(
    node: &Arc<Node>,
    joined: &Joined,
    has_waited: bool,
) -> io::Result<bool> {
    let (ledger, book) = (node.state.ledger(), node.clone());
    let (mut offers, mut all_have_answered) = (Vec::new(), true);
    for (_, other) in ledger.membership.nodes().filter(|(id, _)| **id != node.me.id) {
        let mut sum = 0;
        let add = |_, rows: Rows| {
            sum += rows.iter().map(|(_, (bytes, _))| i128::from(*bytes)).sum::<i128>();
            std::future::ready(Ok(()))
        };
        match read(node, joined, other, Place::first(), add).await? {
            Read::Done => offers.push((sum, other)),
            Read::NothingOffered => {}
            Read::NoAnswer => all_have_answered = false,
        }
    }
    let source = offers.into_iter().max_by_key(|(sum, _)| *sum).map(|(_, source)| source);
    // One that stays silent may be the replica that this one replaces.
    if !(all_have_answered || has_waited && source.is_some()) {
        return Ok(false);
    }
    let began = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    if let Some(source) = source
        && !copy(node, joined, source, Place::first()).await?
    {
        return Ok(false);
    }
    blocking(move || book.served.mark_whole()).await?;
    let Some(source) = source else { return Ok(true) };
    // The reports that were on their way are missing here, and have since reached the source.
    for _ in 0..SERVED_TOP_UPS {
        sleep(SERVED_TOP_UP_PAUSE).await;
        if copy(node, joined, source, Place::minute_of(began)).await? {
            sleep(SERVED_TOP_UP_PAUSE).await;
            if !node.served.has_left_out() {
                break;
            }
        }
    }
    Ok(true)
}

/// Whether it got to the end.
async fn copy(node: &Arc<Node>, joined: &Joined, from: &Member, start: Place) -> io::Result<bool> {
    let take = |place, rows| {
        let node = node.clone();
        blocking(move || node.served.take_page(&place, &rows))
    };
    let read = read(node, joined, from, start, take).await?;
    node.served_changed.notify_one();
    Ok(matches!(read, Read::Done))
}

async fn read<Visit: Future<Output = io::Result<()>>>(
    node: &Node,
    joined: &Joined,
    from: &Member,
    start: Place,
    mut visit: impl FnMut(Place, Rows) -> Visit,
) -> io::Result<Read> {
    if node.peers.level(&from.id) < LINK_LEVEL {
        return Ok(Read::NoAnswer);
    }
    let mut next = Some(start);
    while let Some(place) = next {
        let request = Request::Raft(joined.era, Call::Served(place.clone()));
        let rows: Rows = match node.peers.call(from, TRANSFER_TIMEOUT, &request).await {
            Ok((_, Some(rows))) => rows,
            Ok((_, None)) => return Ok(Read::NothingOffered),
            Err(_) => return Ok(Read::NoAnswer),
        };
        next = place.next(&rows);
        visit(place, rows).await?;
    }
    Ok(Read::Done)
}
