//! Kills, freezes and floods nodes while the launch runs.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use ridgeline_config::{ClusterFile, ClusterNode};
use ridgeline_proof::{Role, Time};
use ridgeline_traffic::attack::{self, Flood, Plan, Stream};
use rustix::process::Signal;

use crate::cast::Kind;
use crate::child::sleep_until;
use crate::limit::{Fault, fault_of};
use crate::nodes::{CONTROL_PORT, DATA_PORT, Node};
use crate::site::Site;

/// It goes to the edge's loopback, so it costs the edge its time, and takes none of the links'.
const FLOOD: [Stream; 2] = [
    Stream { kind: attack::Kind::FalseTokens, rate: 100_000 },
    Stream { kind: attack::Kind::UdpHellos, rate: 50_000 },
];

/// How much a flood gives way to the nodes and players that share its machine.
const FLOOD_NICENESS: i32 = 10;

/// What was done to a node.
pub struct Blow {
    pub fault: Fault,
    /// The packets that a flood sent it in a second.
    pub flood_rate: Option<f64>,
}

/// Does what the faults hold for a node `at` that time, and returns when that is over. It takes a
/// thread of its own.
pub fn strike(site: &Site, node: &Node, at: Time, flood_for: Duration) -> Result<Option<Blow>> {
    let mut fault = fault_of(site.cast, node.host);
    if fault.is_none() && node.host.kind != Kind::Registry {
        return Ok(None);
    }
    sleep_until(at);
    if node.host.kind == Kind::Registry && node.metric("registry_leader") == Some(1.0) {
        fault = Some(Fault::Killed);
    }
    let Some(fault) = fault else { return Ok(None) };
    let mut flood_rate = None;
    match fault {
        Fault::Killed => node.process.signal(Signal::KILL)?,
        Fault::Frozen => node.process.signal(Signal::STOP)?,
        Fault::Flooded => {
            let sent = site.net.at(node.host, || flood(site, node, flood_for))??;
            flood_rate = Some(sent as f64 / flood_for.as_secs_f64());
        }
    }
    Ok(Some(Blow { fault, flood_rate }))
}

fn flood(site: &Site, node: &Node, duration: Duration) -> Result<u64> {
    let home = site.folders.home(node.host);
    let on_loopback = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let config = home.join("ridgeline.toml");
    let listed = ClusterNode {
        id: node.host.id().parse()?,
        role: Role::Edge,
        pid: node.process.id(),
        data_dir: home,
        command: Vec::new(),
        admin: node.admin(),
        control: on_loopback(CONTROL_PORT),
        publish: None,
        udp: Some(on_loopback(DATA_PORT)),
        http: None,
        https: None,
    };
    ClusterFile { nodes: vec![listed] }.save_beside(&config)?;
    rustix::process::nice(FLOOD_NICENESS)?;
    let plan = Plan {
        config,
        target: node.host.id(),
        streams: FLOOD.to_vec(),
        names: Vec::new(),
        unserved: Vec::new(),
        threads: 1,
        duration,
    };
    Flood::start(&plan)?.wait()
}
