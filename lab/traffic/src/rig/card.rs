//! What `--rig card` adds: a second receive queue on each receiving core, for the frames that match a rule.
//!
//! A veth chooses its queue by the sending core, so those queues are a second link's. The program that
//! hands frames to the server chooses the link. All other frames go just as they do on `--rig nic`.

use anyhow::Result;

use super::{End, Rig, SERVER, SERVER_MAC, STEERED_INTERFACE, mac};

impl Rig {
    /// `end` is the server's. Nothing is sent that way.
    pub(super) fn add_steered_queues(&self, end: &End, interrupt_interval: usize) -> Result<()> {
        let name = &end.name;
        let queues = format!("numtxqueues {0} numrxqueues {0}", end.cores.len());
        self.world.run(&format!(
            "ip link add {STEERED_INTERFACE} {queues} type veth peer {name} {queues} netns {}
            ethtool -K {STEERED_INTERFACE} tso off tx-udp-segmentation off
            ip link set {STEERED_INTERFACE} addrgenmode none
            ip link set {STEERED_INTERFACE} up",
            self.server.path()
        ))?;
        self.server.run(&format!(
            "ip link set {name} address {} addrgenmode none
            ip address add {SERVER}/32 dev {name} noprefixroute
            ip link set {name} up",
            mac(SERVER_MAC)
        ))?;
        for interface in ["all", name] {
            self.server.configure(&format!("ipv4/conf/{interface}/rp_filter"), 0)?;
        }
        // As docs/guides/floods.md has it for the parents of a relay that marks its links.
        self.world.configure("ipv4/tcp_reflect_tos", 1)?;
        end.receive_in_threads(&self.server, interrupt_interval)
    }
}
