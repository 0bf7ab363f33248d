//! A switch to seats, or to the seating of a later version, cannot be undone. Every node must be upgraded
//! first, and witnesses first count when nearly all of them run.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial};
use ridgeline_proof::{Member, PublicKey, Role, Seat, Seating};
use ridgeline_registry_client::RegistryClient;
use ridgeline_watch::{Reading, in_parallel};
use tokio::time::timeout;

use crate::registry::failed;

/// How long a node has to open a link: a handshake on the farthest path.
const DIAL_TIME_MAX: Duration = Duration::from_secs(4);

/// The level of control links from which a node knows an [upgraded](Seating::is_upgraded) seating.
const UPGRADED_LEVEL: u8 = 4;

/// The same for any seating.
const SEATS_LEVEL: u8 = 3;

/// Fails if `seating` would be such a switch, and delivery would stop somewhere.
pub async fn check_witnesses(client: &RegistryClient, seating: &Seating) -> Result<()> {
    // Its settings may have this very seating, and replicas that are not upgraded confirm nothing.
    let client = &client.clone().with_seating(None);
    let in_force = client.seats().await.map_err(failed)?.in_force;
    if in_force.is_some_and(|in_force| in_force.is_upgraded() || !seating.is_upgraded()) {
        return Ok(());
    }
    let needed = if seating.is_upgraded() { UPGRADED_LEVEL } else { SEATS_LEVEL };
    let origins = seating.origins.iter().filter_map(|origin| origin.publish);
    let levels = link_levels(client, client.replicas().iter().copied().chain(origins)).await;
    let is_ready = |witness: &&Seat| levels.get(&witness.key) >= Some(&needed);
    let (ready, absent): (Vec<_>, Vec<_>) = seating.witnesses().partition(is_ready);
    let ready = ready.iter().filter_map(|witness| seating.witness_place(&witness.key)).collect();
    // One of an earlier version is no witness at all, and so only counts as down.
    let has_earlier_rules = |witness: &&Seat| levels.get(&witness.key) == Some(&SEATS_LEVEL);
    // A replica that is down may be an old one, and could come to lead.
    let are_seats_ready =
        !seating.is_upgraded() || seating.seats.iter().all(|seat| is_ready(&seat));
    ensure!(
        are_seats_ready
            && seating.panel().starts_from(ready)
            && !absent.iter().any(has_earlier_rules),
        "the switch would stop delivery, since these witnesses do not answer or are not upgraded: {}. \
         Start, upgrade or expel them first",
        Vec::from_iter(absent.iter().map(|witness| witness.id.as_str())).join(", ")
    );
    if seating.is_upgraded() {
        let tables = client.tables().await.map_err(failed)?;
        // Any origin may be made a witness later.
        let is_origin = |node: &&Member| node.role == Role::Origin && !node.is_expelled();
        let origins = Vec::from_iter(tables.members.rows().filter(is_origin));
        check_origins(client, &origins).await?;
        let is_relay =
            |node: &&Member| matches!(node.role, Role::Core | Role::Edge) && !node.is_expelled();
        check_versions(&Vec::from_iter(tables.members.rows().filter(is_relay)))?;
    }
    Ok(())
}

async fn check_origins(client: &RegistryClient, origins: &[&Member]) -> Result<()> {
    let addresses = Vec::from_iter(origins.iter().filter_map(|origin| origin.addresses.publish));
    let levels = link_levels(client, addresses.into_iter()).await;
    let is_old = |origin: &Member| levels.get(&origin.key).is_some_and(|it| *it < UPGRADED_LEVEL);
    let old = Vec::from_iter(origins.iter().filter(|it| is_old(it)).map(|it| it.id.as_str()));
    ensure!(
        old.is_empty(),
        "these origins are not upgraded, and could become witnesses: {}. Upgrade or expel them first",
        old.join(", ")
    );
    Ok(())
}

/// Relays take no link from the operator, so it goes by their metrics.
fn check_versions(nodes: &[&Member]) -> Result<()> {
    let readings = in_parallel(nodes, |node| Reading::of(node));
    let those = |is_wanted: fn(Option<u8>) -> bool| {
        let wanted = readings.iter().filter(|node| is_wanted(node.link_level()));
        Vec::from_iter(wanted.map(|node| node.id.as_str())).join(", ")
    };
    let old = those(|level| level.is_some_and(|level| level < UPGRADED_LEVEL));
    ensure!(
        old.is_empty(),
        "the switch would stop delivery through these nodes, which are not upgraded: {old}. Upgrade or \
         expel them first"
    );
    let unread = those(|level| level.is_none());
    if !unread.is_empty() {
        tracing::warn!(
            "the versions of these nodes cannot be read, so see that they are upgraded: {unread}"
        );
    }
    Ok(())
}

/// The keys of the nodes that answer at these publish ports, each with the level of its links.
pub async fn link_levels(
    client: &RegistryClient,
    addresses: impl Iterator<Item = SocketAddr>,
) -> BTreeMap<PublicKey, u8> {
    let calls = addresses.map(async |address| {
        let link = timeout(DIAL_TIME_MAX, dial(client.identity(), address, Purpose::Revocation));
        let link = link.await.ok()?.ok()?;
        Some((link.peer().member()?.key, link.level()))
    });
    join_all(calls).await.into_iter().flatten().collect()
}
