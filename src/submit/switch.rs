//! The switch to seats cannot be undone, and witnesses first count when nearly all of them run.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial};
use ridgeline_proof::Seating;
use ridgeline_registry_client::RegistryClient;

use crate::registry::failed;

/// Fails if `seating` would be the registry's first, and its witnesses would give no lease.
pub async fn check_witnesses(client: &RegistryClient, seating: &Seating) -> Result<()> {
    if client.seats().await.map_err(failed)?.in_force.is_some() {
        return Ok(());
    }
    let origins = seating.origins.iter().filter_map(|origin| origin.publish);
    let calls = client.replicas().iter().copied().chain(origins).map(async |address| {
        let link = dial(client.identity(), address, Purpose::Revocation).await.ok()?;
        link.peer().member().map(|node| node.key).filter(|_| link.level() >= 3)
    });
    let running = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    let absent = seating.witnesses().filter(|witness| !running.contains(&witness.key));
    let absent = Vec::from_iter(absent.map(|witness| witness.id.as_str()));
    ensure!(
        absent.len() <= seating.panel().unheard_max(),
        "the switch would stop delivery, since these witnesses do not answer or are not upgraded: {}. \
         Start, upgrade or expel them first",
        absent.join(", ")
    );
    Ok(())
}
