//! Leads a registry of five to commit on an acknowledgement that its sender has forgotten.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgeline_config::{ClusterNode, Config};
use ridgeline_control::{Identity, LinkError, Purpose, dial, within};
use ridgeline_proof::{Grant, Name, Role, SecretKey, random_bytes};
use ridgeline_registry_client::{Change, ChangeId, FullGrant, RegistryClient, Reply};
use ridgeline_watch::probe::{self, Health};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::gate::{Cut, NARROW_BYTES};
use super::network::Network;
use crate::limits::{COMMAND_PATIENCE, RECOVERY_PATIENCE};
use crate::scene::persist;

/// Time for a follower to sync an entry and answer, or to get the next if another client's came first.
const REPLICATION: Duration = Duration::from_millis(400);

/// Grants a key so that the leader and one follower store it, and has `wipe` restart that follower
/// with nothing. The follower then helps to elect another leader, while a third replica gives the
/// first one its majority. Returns whether the grant was acknowledged and then lost.
///
/// A revocation would not show this, since the witnesses would keep it.
pub async fn forget_an_acknowledgement(
    network: &Network,
    (config, nodes): (&Config, &[ClusterNode]),
    wipe: impl AsyncFnOnce(&str) -> Result<()>,
) -> Result<bool> {
    let replicas = leader_first(nodes).await?;
    let ids: Vec<_> = replicas.iter().map(|replica| replica.id.as_str()).collect();
    let [leader, forgetful, late, c, d] = ids[..].try_into().context("it takes five replicas")?;
    let (root, address) = (config.root_key()?, replicas[0].publish.context("no publish port")?);
    let operator = Identity::operator(root.clone());
    let tables = RegistryClient::new(operator.clone(), vec![address]).tables().await?;
    let publisher = tables.publishers.rows().next().map(|account| account.name.clone());
    let call = || dial(&operator, address, Purpose::Registry);
    let links = tokio::try_join!(call(), call());
    let (mut bulky, mut link) =
        links.with_context(|| format!("cannot reach the leader, {leader}"))?;

    // Heartbeats still pass, so the leader takes requests. Its entries queue behind a large one.
    let narrow = network.part(leader, &[late], Cut::Large);
    let also_narrow = network.part(leader, &[c, d], Cut::Large);
    let names = (0..NARROW_BYTES / 100).map(|at| format!("/nobody/{at:0200}").parse());
    let names: Vec<Name> = names.collect::<Result<_, _>>()?;
    // It is refused, but only once it has been through the log.
    let signer = RegistryClient::new(operator.clone(), vec![address]);
    let retire = signer.request(ChangeId(random_bytes()), Change::Retire(names)).await?;
    let key = SecretKey::generate().public();
    let publisher = publisher.context("there is no publisher")?;
    let grant = FullGrant(root.sign(&Grant { key, publisher, folder: None }));
    let grant =
        signer.request(ChangeId(random_bytes()), Change::GrantFull(root.sign(&grant))).await?;
    until_logged(replicas[1], bulky.send(&retire)).await?;
    until_logged(replicas[1], link.send(&grant)).await?;

    let apart =
        [network.part(leader, &[forgetful, c, d], Cut::All), network.part(late, &[c, d], Cut::All)];
    wipe(forgetful).await?;
    let rejoined = || std::future::ready(is_healthy(replicas[1]));
    persist(Instant::now() + COMMAND_PATIENCE, rejoined).await;
    drop(narrow);
    // A leader that has committed it waits for the witnesses that it cannot reach, before it says so.
    let reply = within(2 * COMMAND_PATIENCE, Reply::receive(&mut link)).await;

    let others = replicas[3..].iter().filter_map(|replica| replica.publish).collect();
    if !matches!(reply, Ok(Reply::Answered(_))) {
        return Ok(false);
    }
    let others = RegistryClient::new(operator, others);
    let tables = match others.clone().with_patience(COMMAND_PATIENCE).tables().await {
        Ok(tables) => tables,
        // If a true majority stored it after all, the others rightly elect nobody until this heals.
        Err(_) => {
            drop((apart, also_narrow));
            others.with_patience(RECOVERY_PATIENCE).tables().await?
        }
    };
    Ok(tables.keys.get(&key.id()).is_none())
}

/// Sends a change, and waits until the log of `follower` has grown.
async fn until_logged(
    follower: &ClusterNode,
    send: impl Future<Output = Result<(), LinkError>>,
) -> Result<()> {
    let logged = || {
        let page = block_in_place(|| probe::metrics(follower.admin));
        page.map(|page| page.sum("registry_log_entries")).ok()
    };
    let before = logged();
    send.await?;
    persist(Instant::now() + COMMAND_PATIENCE, || std::future::ready(logged() > before)).await;
    sleep(REPLICATION).await;
    Ok(())
}

/// The replicas, once all are healthy and one leads.
pub(super) async fn leader_first(nodes: &[ClusterNode]) -> Result<Vec<&ClusterNode>> {
    let mut replicas: Vec<_> = nodes.iter().filter(|node| node.role == Role::Registry).collect();
    let has_leader = persist(Instant::now() + RECOVERY_PATIENCE, || {
        replicas.sort_by_cached_key(|replica| !leads(replica));
        std::future::ready(leads(replicas[0]) && replicas.iter().all(|it| is_healthy(it)))
    });
    ensure!(has_leader.await, "the registry is not healthy");
    Ok(replicas)
}

pub fn leads(replica: &ClusterNode) -> bool {
    let page = block_in_place(|| probe::metrics(replica.admin));
    page.is_ok_and(|page| page.sum("registry_leader") == 1.0)
}

pub fn is_healthy(node: &ClusterNode) -> bool {
    block_in_place(|| probe::health(node.admin)) == Health::Healthy
}
