//! Takes in a client's frames, within what all the links of its key may use.

use std::time::Duration;

use bytes::Bytes;
use ridgeline_control::limits::SHORT_FRAME_BYTES_MAX;
use ridgeline_control::{LinkError, LinkReader, Peer, Turns, within};
use ridgeline_proof::{Role, Time};

use crate::limits::{IDLE_TIMEOUT, TRANSFER_TIMEOUT};
use crate::node::Node;

pub(super) struct Received {
    pub(super) frame: Bytes,
    /// When its first byte came, to this replica or to the one that carried it.
    pub(super) began: Time,
    /// Those of a long frame. A short one, such as a revocation, waits for nothing.
    pub(super) turns: Option<Turns>,
}

pub(super) async fn receive(
    node: &Node,
    peer: &Peer,
    from: &mut LinkReader,
) -> Result<Received, LinkError> {
    let delay = match from.has_delays() {
        true => within(IDLE_TIMEOUT, from.recv()).await?,
        false => Duration::ZERO,
    };
    let length = within(IDLE_TIMEOUT, from.next_length()).await?;
    let (began, mut turns) = (Time::now().checked_sub(delay).unwrap_or(Time::ZERO), None);
    if length > SHORT_FRAME_BYTES_MAX {
        turns = Some(from.allowance().take_turns(Turns::for_frame(length)).await?);
        if !may_send_long_frames(node, peer) {
            return Err(LinkError::Stranger);
        }
    }
    let frame = from.meter().while_moving(TRANSFER_TIMEOUT, from.recv_bytes()).await?;
    Ok(Received { frame, began, turns })
}

fn may_send_long_frames(node: &Node, peer: &Peer) -> bool {
    let tables = &node.state.ledger().tables;
    match peer {
        Peer::Operator => true,
        Peer::Publisher(key) => !tables.is_revoked(key.id()),
        Peer::Node(member) => member.role == Role::Origin && tables.admits(member),
    }
}
