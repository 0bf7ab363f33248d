//! Hands the world's packets to the server as a network card would: in bare pages.
//!
//! Sent straight into the link, they would arrive in their senders' socket buffers, and XDP would
//! copy each one out at the server's expense. So they first cross a veth within the world, whose XDP
//! program makes that copy on a player's core, and passes the page on.

use anyhow::Result;

use super::namespace::{Namespace, core_mask};
use super::{WORLD_INTERFACE, WORLD_MAC, mac};
use crate::attack::inject::Redirect;

/// The interface that the world's route to the server leads into.
pub(super) const NAME: &str = "out0";

/// Its queues. Each has a thread that copies frames, and a connection keeps to one.
pub(super) const QUEUES: usize = 16;

/// Makes the veth, with `far` as the name of its other end.
pub(super) fn add(world: &Namespace, far: &str) -> Result<()> {
    add_veth(world, NAME, far, QUEUES)?;
    // The queues make a burst wait, not overflow.
    world.run(&format!("tc qdisc add dev {NAME} root mq"))?;
    world.set(far, "threaded", 1)
}

/// Passes frames on until the result is dropped. This thread must be in the world.
pub(super) fn open(far: &str) -> Result<Redirect> {
    let mut redirect = Redirect::attach(far)?;
    redirect.discard_answers(WORLD_INTERFACE)?;
    Ok(redirect)
}

/// Opens another outlet, for players who each keep to one of `cores`. The core that sends a frame
/// also copies it, so no thread has to be woken. A sender that changed cores would be reordered.
pub(super) fn open_for_pinned(world: &Namespace, name: &str, cores: &[usize]) -> Result<Redirect> {
    let far = format!("{name}x");
    add_veth(world, name, &far, cores.len())?;
    // A device with one queue has no such file.
    if cores.len() > 1 {
        for (queue, &core) in cores.iter().enumerate() {
            world.set(name, &format!("queues/tx-{queue}/xps_cpus"), core_mask(&[core]))?;
        }
    }
    Redirect::attach(&far)
}

/// Frames leave it whole and with their checksums.
fn add_veth(world: &Namespace, name: &str, far: &str, queues: usize) -> Result<()> {
    let queues = format!("numtxqueues {queues} numrxqueues {queues}");
    // XDP sends a SYN-ACK back to the hardware address that its SYN came from.
    let address = mac(WORLD_MAC);
    world.run(&format!(
        "ip link add {name} address {address} {queues} txqueuelen 10000 type veth peer {far} {queues}
        ethtool -K {name} tx off tso off tx-udp-segmentation off
        ip link set {name} addrgenmode none
        ip link set {far} addrgenmode none
        ip link set {name} up
        ip link set {far} up
        ethtool -K {far} gro on"
    ))
}
