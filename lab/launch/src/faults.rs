//! Kills, freezes and floods nodes while the launch runs.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use ridgeline_config::{ClusterFile, ClusterNode};
use ridgeline_proof::{Role, Time};
use ridgeline_traffic::attack::{self, Flood, Plan, Stream};
use rustix::process::Signal;

use crate::cast::Kind;
use crate::child::{all_at_once, sleep_until};
use crate::nodes::{CONTROL_PORT, DATA_PORT, Node};
use crate::roofline::{Fault, Limit, fault_of};
use crate::site::Site;

/// It goes to the edge's loopback, so it costs the edge its time, and takes none of the links'.
const FLOOD: [Stream; 2] = [
    Stream { kind: attack::Kind::FalseTokens, rate: 100_000 },
    Stream { kind: attack::Kind::UdpHellos, rate: 50_000 },
];

/// How much a flood gives way to the nodes and players that share its machine.
const FLOOD_NICENESS: i32 = 10;

/// What was done to a node.
#[derive(Default)]
pub struct Blow {
    pub fault: Option<Fault>,
    /// The packets that a flood sent it in a second.
    pub flood_rate: Option<f64>,
}

/// Does what the shape holds for each node, and returns when that is over.
pub fn strike_all(site: &Site, nodes: &[Node], start: Time) -> Result<Vec<Blow>> {
    let at = Limit::of(site.cast).faults_at.map(Duration::from_secs_f64);
    all_at_once(nodes, |node| at.map_or(Ok(Blow::default()), |at| strike(site, node, start, at)))
}

/// It takes a thread of its own. A flood lasts about as long as the calm launch's limit.
fn strike(site: &Site, node: &Node, start: Time, after: Duration) -> Result<Blow> {
    sleep_until(start + after);
    let leads = node.host.kind == Kind::Registry && node.metric("registry_leader") == Some(1.0);
    let fault = if leads { Some(Fault::Killed) } else { fault_of(site.cast, node.host) };
    let mut blow = Blow { fault, flood_rate: None };
    match fault {
        None => {}
        Some(Fault::Killed) => node.process.signal(Signal::KILL)?,
        Some(Fault::Frozen) => node.process.signal(Signal::STOP)?,
        Some(Fault::Flooded) => {
            let duration = (4 * after).max(Duration::from_secs(1));
            let sent = site.net.at(node.host, || flood(site, node, duration))??;
            blow.flood_rate = Some(sent as f64 / duration.as_secs_f64());
        }
    }
    Ok(blow)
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
