//! From a path to a file, directly or through a channel, with only final negative answers (P6).

use std::cell::Cell;
use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::select;
use hyper::StatusCode;
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::{KeyId, Kind, Name, Time};
use ridgeline_relay::{Directory, Listed};
use ridgeline_wire::Refusal;
use tokio::time::{sleep, timeout};

use super::routes::status_of;
use crate::connection::Connection;
use crate::limits::{CHANNEL_PARTS_MAX, LAP_TIME, SWEEP_EVERY};

/// What is known of all that was acknowledged before a request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Heard {
    Little,
    /// Channels, keys and withdrawals, as at an edge that is behind.
    AllButBindings,
    All,
}

/// The file bound to `name`, or else the one that `name` reaches through a channel.
pub(crate) async fn file(connection: &Connection, name: &Name) -> Result<Listed, StatusCode> {
    let (directory, earlier_target) = (connection.directory(), Cell::new(None));
    let revoked = Cell::new(None);
    let usable = async |name: &Name| {
        let listed = directory.binding(Time::now(), name.id()).await?;
        let allowed = directory.may_use(Time::now(), listed.file.key);
        if allowed == Err(Refusal::Revoked) {
            revoked.set(Some(listed.file.key));
        }
        allowed.map(|()| listed)
    };
    settle(connection, &revoked, async |heard| match usable(name).await {
        Err(Refusal::NotFound) if heard == Heard::AllButBindings => {
            through_closed_channel(directory, name).await
        }
        Err(Refusal::NotFound) => {
            let caught_up = heard == Heard::All;
            let target = through_channel(directory, name).ok_or(Refusal::NotFound)?;
            let is_old = earlier_target.replace(Some(target.id())) == Some(target.id());
            let reached = usable(&target).await;
            let stood_still = is_old && through_channel(directory, name) == Some(target);
            match reached {
                // The name itself may just have been published, and would then win.
                Ok(_) if !caught_up => Err(Refusal::Stale),
                Ok(_) if leads_under_a_file(directory, name).await? => Err(Refusal::NotFound),
                // A channel that moves can be ahead of the catalogue, or have left a retired name.
                Err(Refusal::NotFound | Refusal::Revoked) if caught_up && !stood_still => {
                    Err(Refusal::Stale)
                }
                reached => reached,
            }
        }
        direct => direct,
    })
    .await
}

/// Whether `name` is a path under a channel that points to a single file. What is published under that
/// file's name is no part of it, and may be from a key that cannot move the channel.
async fn leads_under_a_file(directory: &dyn Directory, name: &Name) -> Result<bool, Refusal> {
    let Some((_, target)) = channel_of(directory, name).filter(|(channel, _)| channel != name)
    else {
        return Ok(false);
    };
    match directory.binding(Time::now(), target.id()).await {
        Ok(listed) => Ok(listed.file.kind == Kind::File),
        Err(Refusal::NotFound | Refusal::Revoked) => Ok(false),
        Err(refusal) => Err(refusal),
    }
}

/// Where `channel` points.
pub(crate) async fn channel(connection: &Connection, channel: &Name) -> Result<Name, StatusCode> {
    let directory = connection.directory();
    settle(connection, &Cell::default(), async |heard| {
        let release = directory.channel(channel.id()).ok_or(Refusal::NotFound)?;
        (heard != Heard::Little).then_some(release).ok_or(Refusal::Stale)
    })
    .await
}

/// Tries `find`. A negative answer may be stale, so it then waits for a round and tries again. So
/// does [`Refusal::Stale`], which stands for a likely answer, and which false names cannot crowd out.
/// When `find` says that a key is revoked, it puts that key in `revoked`.
async fn settle<T>(
    connection: &Connection,
    revoked: &Cell<Option<KeyId>>,
    find: impl AsyncFn(Heard) -> Result<T, Refusal>,
) -> Result<T, StatusCode> {
    let first = find(Heard::Little).await;
    // It is then the edge that is late, and not the registry.
    let is_behind = matches!(first, Err(Refusal::Busy));
    let _place = match first {
        // A name is `Busy` while its entry is being applied, just after its publish, and while the
        // catalogue catches up.
        Err(Refusal::NotFound | Refusal::Revoked | Refusal::Busy) => {
            let shared = connection.shared();
            Some(shared.round_waiters.take(connection.asker.payer()).ok_or_else(|| {
                shared.metrics.http.round_waiters_refused.inc();
                StatusCode::SERVICE_UNAVAILABLE
            })?)
        }
        Err(Refusal::Stale) => None,
        settled => return settled.map_err(status_of),
    };
    let rounds = async {
        loop {
            let revoked_before = revoked.get();
            connection.directory().catch_up().await;
            match find(Heard::All).await {
                Err(Refusal::Stale) => {}
                // The keys may be from a later round, whose entries sign the name again.
                Err(Refusal::Revoked) if revoked.get() != revoked_before => {}
                settled => return settled.map_err(status_of),
            }
        }
    };
    // Catching up may take minutes, and only a negative answer needs it.
    let meanwhile = async {
        sleep(LAP_TIME).await;
        connection.directory().foresee().await;
        loop {
            if let Ok(found) = find(Heard::AllButBindings).await {
                return Ok(found);
            }
            sleep(SWEEP_EVERY).await;
        }
    };
    let late =
        if is_behind { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::GATEWAY_TIMEOUT };
    // With no round in that time, the edge has no lease either.
    let first =
        timeout(LEASE, select(pin!(rounds), pin!(meanwhile)).map(|it| it.factor_first().0)).await;
    first.unwrap_or(Err(late))
}

/// The file that `name` reaches through a channel, if the registry lets nobody publish `name` itself.
async fn through_closed_channel(directory: &dyn Directory, name: &Name) -> Result<Listed, Refusal> {
    let (channel, release) = channel_of(directory, name).ok_or(Refusal::NotFound)?;
    let target = directory.file(Time::now(), release.id()).await?;
    if channel == *name {
        return Ok(target);
    }
    let is_closed = target.file.kind == Kind::Release && !release.is_under(&channel);
    let file = moved(name, &channel, &release).filter(|_| is_closed).ok_or(Refusal::NotFound)?;
    directory.file(Time::now(), file.id()).await
}

/// Replaces the longest leading part of `name` that is a channel with what it points to.
fn through_channel(directory: &dyn Directory, name: &Name) -> Option<Name> {
    let (channel, target) = channel_of(directory, name)?;
    moved(name, &channel, &target)
}

fn moved(name: &Name, channel: &Name, target: &Name) -> Option<Name> {
    format!("{target}{}", name.as_str().strip_prefix(channel.as_str())?).parse().ok()
}

/// That part, and what it points to.
fn channel_of(directory: &dyn Directory, name: &Name) -> Option<(Name, Name)> {
    let text = name.as_str();
    let ends = text.match_indices('/').map(|(at, _)| at).chain([text.len()]);
    let ends: Vec<usize> = ends.take(CHANNEL_PARTS_MAX + 1).collect();
    ends.into_iter().rev().find_map(|end| {
        let channel: Name = text[..end].parse().ok()?;
        directory.channel(channel.id()).map(|target| (channel, target))
    })
}
