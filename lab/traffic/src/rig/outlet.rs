//! Hands the world's packets to the server as a network card would: in bare pages.
//!
//! Sent straight into the link, they would arrive in their senders' socket buffers, and XDP would
//! copy each one out at the server's expense. So they first cross a veth within the world, whose XDP
//! program makes that copy on a player's core, and passes the page on.

use anyhow::Result;

use super::namespace::Namespace;
use super::{WORLD_INTERFACE, WORLD_MAC, mac};
use crate::attack::inject::Redirect;

/// The interface that the world's route to the server leads into.
pub(super) const NAME: &str = "out0";

/// Its queues. Each has a thread that copies frames, and a connection keeps to one.
pub(super) const QUEUES: usize = 16;

/// Makes the veth, with `far` as the name of its other end.
pub(super) fn add(world: &Namespace, far: &str) -> Result<()> {
    // Frames leave whole and with their checksums. The queues make a burst wait, not overflow.
    let queues = format!("numtxqueues {QUEUES} numrxqueues {QUEUES}");
    // XDP sends a SYN-ACK back to the hardware address that its SYN came from.
    let address = mac(WORLD_MAC);
    world.run(&format!(
        "ip link add {NAME} address {address} {queues} txqueuelen 10000 type veth peer {far} {queues}
        ethtool -K {NAME} tx off tso off tx-udp-segmentation off
        ip link set {NAME} addrgenmode none
        ip link set {far} addrgenmode none
        ip link set {NAME} up
        ip link set {far} up
        tc qdisc add dev {NAME} root mq
        ethtool -K {far} gro on"
    ))?;
    world.set(far, "threaded", 1)
}

/// Passes frames on until the result is dropped. This thread must be in the world.
pub(super) fn open(far: &str) -> Result<Redirect> {
    let mut redirect = Redirect::attach(far, WORLD_INTERFACE)?;
    redirect.discard_answers(WORLD_INTERFACE)?;
    Ok(redirect)
}
