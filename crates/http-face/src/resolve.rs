//! From a path to a file, directly or through a channel, with only final negative answers (P6).

use std::sync::Arc;

use hyper::StatusCode;
use ridgeline_core::{BoundFile, Name, Time};
use ridgeline_wire::Refusal;

use crate::Content;
use crate::face::Shared;
use crate::limits::{CHANNEL_AGE_MAX, CHANNEL_PARTS_MAX, ROUND_WAIT_MAX};
use crate::routes::status_of;

/// The file bound to `name`, or else the one that `name` reaches through a channel.
pub(crate) async fn file(shared: &Shared, name: &Name) -> Result<Arc<BoundFile>, StatusCode> {
    let content = &*shared.content;
    settle(shared, async |caught_up| match content.lookup(name.id()).await {
        Err(Refusal::NotFound) if caught_up || channels_are_recent(content) => {
            let target = through_channel(content, name).ok_or(Refusal::NotFound)?;
            content.lookup(target.id()).await
        }
        direct => direct,
    })
    .await
}

/// Where `channel` points.
pub(crate) async fn channel(shared: &Shared, channel: &Name) -> Result<Name, StatusCode> {
    let content = &*shared.content;
    settle(shared, async |caught_up| {
        let usable = caught_up || channels_are_recent(content);
        content.channel(channel.id()).filter(|_| usable).ok_or(Refusal::NotFound)
    })
    .await
}

/// Tries `find`. A negative answer may be stale, so it then waits for a round and tries again.
async fn settle<T>(
    shared: &Shared,
    find: impl AsyncFn(bool) -> Result<T, Refusal>,
) -> Result<T, StatusCode> {
    match find(false).await {
        Err(Refusal::NotFound | Refusal::Revoked) => {}
        settled => return settled.map_err(status_of),
    }
    let Ok(_place) = shared.round_waiters.try_acquire() else {
        shared.metrics.round_waiters_refused.inc();
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    };
    let round = tokio::time::timeout(ROUND_WAIT_MAX, shared.content.catch_up()).await;
    round.map_err(|_| StatusCode::GATEWAY_TIMEOUT)?.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    find(true).await.map_err(status_of)
}

fn channels_are_recent(content: &dyn Content) -> bool {
    Time::now() < content.known_until() + CHANNEL_AGE_MAX
}

/// Replaces the longest leading part of `name` that is a channel with what it points to.
fn through_channel(content: &dyn Content, name: &Name) -> Option<Name> {
    let text = name.as_str();
    let ends = text.match_indices('/').map(|(at, _)| at).chain([text.len()]);
    let ends: Vec<usize> = ends.take(CHANNEL_PARTS_MAX + 1).collect();
    ends.into_iter().rev().find_map(|end| {
        let (channel, rest) = text.split_at(end);
        let target = content.channel(channel.parse::<Name>().ok()?.id())?;
        format!("{target}{rest}").parse().ok()
    })
}
