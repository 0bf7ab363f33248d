//! A switch to seats, or to the seating of a later version, cannot be undone. Witnesses first count when
//! nearly all of them run.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial};
use ridgeline_proof::{PublicKey, Seat, Seating};
use ridgeline_registry_client::RegistryClient;
use tokio::time::timeout;

use crate::registry::failed;

/// How long a node has to open a link: a handshake on the farthest path.
const DIAL_TIME_MAX: Duration = Duration::from_secs(4);

/// Fails if `seating` would be such a switch, and delivery would stop somewhere.
pub async fn check_witnesses(client: &RegistryClient, seating: &Seating) -> Result<()> {
    // Its settings may have this very seating, and replicas that are not upgraded confirm nothing.
    let client = &client.clone().with_seating(None);
    let in_force = client.seats().await.map_err(failed)?.in_force;
    if in_force.is_some_and(|in_force| in_force.is_upgraded() || !seating.is_upgraded()) {
        return Ok(());
    }
    let origins = seating.origins.iter().filter_map(|origin| origin.publish);
    let running = running_at(client, client.replicas().iter().copied().chain(origins)).await;
    let runs = |witness: &&Seat| running.contains(&witness.key);
    let (ready, absent): (Vec<_>, Vec<_>) = seating.witnesses().partition(runs);
    let ready = ready.iter().filter_map(|witness| seating.witness_place(&witness.key)).collect();
    // A replica that is down may be an old one, and could come to lead.
    let are_seats_ready = !seating.is_upgraded() || seating.seats.iter().all(|seat| runs(&seat));
    ensure!(
        are_seats_ready && seating.panel().starts_from(ready),
        "the switch would stop delivery, since these witnesses do not answer: {}. Start, upgrade or \
         expel them first",
        Vec::from_iter(absent.iter().map(|witness| witness.id.as_str())).join(", ")
    );
    Ok(())
}

/// The keys of the nodes that answer at these publish ports.
pub async fn running_at(
    client: &RegistryClient,
    addresses: impl Iterator<Item = SocketAddr>,
) -> BTreeSet<PublicKey> {
    let calls = addresses.map(async |address| {
        let link = timeout(DIAL_TIME_MAX, dial(client.identity(), address, Purpose::Revocation));
        let link = link.await.ok()?.ok()?;
        Some(link.peer().member()?.key)
    });
    join_all(calls).await.into_iter().flatten().collect()
}
