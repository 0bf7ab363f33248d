//! Carries the requests of a client that can reach this replica but not the leader.

use std::pin::pin;

use ridgeline_control::{Link, LinkError, LinkWriter, Purpose, Turns, dial, within};
use ridgeline_proof::{Time, codec};
use ridgeline_registry_client::{Refusal, Reply, Request};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::intake;
use crate::limits::{CALL_TIMEOUT, TRANSFER_TIMEOUT, UNDER_WAY_PAUSE};
use crate::metrics::DropReason;
use crate::node::Node;

/// Makes the leader see the client on a link that another replica has opened for it.
pub(super) async fn arrive(node: &Node, link: &mut Link) -> Result<(), DropReason> {
    if !link.peer().member().is_some_and(|peer| node.directory.admits_replica(peer)) {
        return Err(DropReason::NotAdmitted);
    }
    Ok(within(
        node.patience(CALL_TIMEOUT),
        link.accept_proxy(node.identity.anchor(), Purpose::Registry),
    )
    .await?)
}

/// Copies frames between the client and the leader until either closes its link.
pub(super) async fn carry(node: &Node, client: Link) -> Result<(), DropReason> {
    let other = node.other_leader();
    let address = other.as_ref().unwrap_or(&node.me).addresses.publish;
    let call = dial(&node.identity, address.ok_or(DropReason::NotAdmitted)?, Purpose::Proxy);
    let leader = within(node.patience(CALL_TIMEOUT), call).await;
    if let (Err(_), Some(other)) = (&leader, &other) {
        node.callers.note_no_detour(&other.id);
    }
    let mut leader = leader?;
    if !leader.peer().member().is_some_and(|peer| node.directory.admits_replica(peer)) {
        return Err(DropReason::NotAdmitted);
    }
    within(CALL_TIMEOUT, leader.speak_for(&client)).await?;
    node.metrics.count_request("detour");
    let (peer, allowance) = (client.peer().clone(), client.allowance());
    let leaders_level = leader.level();
    let is_leader_older = leaders_level < client.level();
    let ((mut requests, to_client), (mut replies, mut to_leader)) =
        (client.split(), leader.split());
    let to_client = Mutex::new(to_client);
    let up = async {
        loop {
            let request = intake::receive(node, &peer, &mut requests).await?;
            // The client knows only the level of its link to this replica.
            let is_new = |request: Request| request.level() > leaders_level;
            if is_leader_older && codec::decode(&request.frame).is_ok_and(is_new) {
                let refusal = codec::encode(&Reply::Refused(Refusal::NotUpgraded));
                pass_on(&refusal, &mut *to_client.lock().await).await?;
                continue;
            }
            pass_on(&codec::encode(&(Time::now() - request.began)), &mut to_leader).await?;
            let mut passing = pin!(pass_on(&request.frame, &mut to_leader));
            // The client cannot see this hop move.
            while timeout(UNDER_WAY_PAUSE, &mut passing).await.ok().transpose()?.is_none() {
                pass_on(&codec::encode(&Reply::UnderWay), &mut *to_client.lock().await).await?;
            }
        }
    };
    let down = async {
        loop {
            let count = Turns::for_frame(replies.next_length().await?);
            let _turns = allowance.take_turns(count).await?;
            let reply =
                replies.meter().while_moving(TRANSFER_TIMEOUT, replies.recv_bytes()).await?;
            pass_on(&reply, &mut *to_client.lock().await).await?;
        }
    };
    let either = async {
        tokio::select! { biased; ended = up => ended, ended = down => ended }
    };
    allowance.wait(either).await?
}

async fn pass_on(frame: &[u8], to: &mut LinkWriter) -> Result<(), LinkError> {
    to.meter().while_moving(TRANSFER_TIMEOUT, to.send_encoded(frame)).await
}
