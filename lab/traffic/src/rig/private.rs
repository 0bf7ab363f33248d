//! A second link, which carries only what the server and the other nodes send each other.

use anyhow::Result;

use super::namespace::core_mask;
use super::{End, Rig, SERVER, WORLD};

impl Rig {
    /// `end` is the server's. Its one queue is served by a core that also receives the first link.
    pub(super) fn add_private_link(&self, end: &End) -> Result<()> {
        let (name, server) = (&end.name, self.server.path());
        // The rule has to come before the table of local routes, which leads to the first link.
        self.world.run(&format!(
            "ip link add private numtxqueues 1 type veth peer {name} numrxqueues 1 netns {server}
            ethtool -K private tso off tx-udp-segmentation off
            ip link set private up
            ip route add {SERVER} dev private table 7 congctl cubic
            ip rule add pref 2 lookup local
            ip rule add pref 1 from {WORLD} to {SERVER} lookup 7
            ip rule delete pref 0"
        ))?;
        self.world.configure("ipv4/conf/private/rp_filter", 0)?;
        self.server.run(&format!(
            "ip link set {name} up
            ethtool -K {name} gro on
            ip route add {WORLD} dev {name} src {SERVER} congctl cubic"
        ))?;
        self.server.set(name, "threaded", 1)?;
        // A card's queues take turns. A thread of equal priority would never get one in a flood.
        for thread in end.threads()? {
            let core = end.cores[0];
            self.home.run(&format!("taskset -pc {core} {thread}\nchrt --fifo -p 2 {thread}"))?;
        }
        Ok(())
    }

    /// Lets a send of up to 64 KiB cross that link whole. Each side's cores still do their own TCP.
    pub(super) fn join_private_frames(&self, end: &End, parents: &[usize]) -> Result<()> {
        self.server.run(&format!("ethtool -K {} gro off", end.name))?;
        self.world.run("ethtool -K private tso on")?;
        self.server.set(&end.name, "queues/rx-0/rps_cpus", core_mask(&end.cores))?;
        self.world.set("private", "queues/rx-0/rps_cpus", core_mask(parents))
    }
}
