//! Carries the requests of a client that can reach this replica but not the leader.

use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter, Peer, Purpose, dial, within};

use crate::limits::{CALL_TIMEOUT, TRANSFER_TIMEOUT};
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
pub(super) async fn carry(node: &Node, mut client: Link) -> Result<(), DropReason> {
    let address = node.other_leader().unwrap_or_else(|| node.me.clone()).addresses.publish;
    let address = address.ok_or(DropReason::NotAdmitted)?;
    let mut leader =
        within(node.patience(CALL_TIMEOUT), dial(&node.identity, address, Purpose::Proxy)).await?;
    if !leader.peer().member().is_some_and(|peer| node.directory.admits_replica(peer)) {
        return Err(DropReason::NotAdmitted);
    }
    within(CALL_TIMEOUT, leader.speak_for(&client)).await?;
    node.metrics.count_request("detour");
    if let Peer::Publisher(key) = client.peer()
        && node.state.ledger().tables.is_revoked(key.id())
    {
        client.take_only_short_frames();
    }
    let ((requests, to_client), (replies, to_leader)) = (client.split(), leader.split());
    tokio::try_join!(copy(requests, to_leader), copy(replies, to_client))?;
    Ok(())
}

async fn copy(mut from: LinkReader, mut to: LinkWriter) -> Result<(), LinkError> {
    loop {
        let frame = from.recv_bytes().await?;
        within(TRANSFER_TIMEOUT, to.send_bytes(&frame)).await?;
    }
}
