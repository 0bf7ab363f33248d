//! A local cluster's addresses, laid out so that any link between two nodes can be cut.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use ridgeline_config::file::{self, Access};
use ridgeline_overlay::local::Plan;
use ridgeline_overlay::{NodeSpec, Operator};
use ridgeline_proof::{Member, Role};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::gate::{Cut, Cuts, Gate};

/// Stands for publishers and the operator, which call from 127.0.0.1, at one end of a cut.
pub const USERS: &str = "users";

/// Below the ports that other local clusters draw on.
const FIRST_PORT: u16 = 6200;

/// From an advertised port to the one behind it.
const BEHIND: u16 = 100;

/// The ports behind gates and impostors. A network with distances must put none before them, or a
/// link would cross it twice.
pub const NEAR_PORTS: RangeInclusive<u16> = FIRST_PORT + BEHIND / 2..=FIRST_PORT + 2 * BEHIND;

/// Where users call from in such a network.
const FAR_USERS: [u8; 4] = [198, 18, 0, 254];

/// Gives each node a loopback address of its own, and a gate in front of its ports. The member
/// table advertises the gates, and each node's own credential names the ports behind them.
pub struct Network {
    hosts: HashMap<String, IpAddr>,
    /// Nodes whose data port is left for someone else to stand in front of.
    fronted: &'static [&'static str],
    cuts: watch::Sender<Cuts>,
    gates: Option<Runtime>,
}

impl Network {
    /// Issues the nodes of `plan` in its folder, where a cluster can then be started.
    pub fn lay(plan: &Plan) -> Result<Self> {
        Self::lay_with(plan, &[], false).map(|(network, _)| network)
    }

    pub(super) fn lay_with(
        plan: &Plan,
        fronted: &'static [&str],
        is_far: bool,
    ) -> Result<(Self, Operator)> {
        let [b, c] = claim_subnet()?;
        let counts = [
            (Role::Registry, plan.registries),
            (Role::Origin, plan.origins),
            (Role::Core, plan.cores),
            (Role::Edge, plan.edges),
        ];
        let nodes = counts.into_iter().flat_map(|(role, count)| (0..count).map(move |n| (role, n)));
        let spec = |((role, number), host)| {
            let region = number % plan.regions;
            let address = if is_far { [198, 18, region as u8, host] } else { [127, b, c, host] };
            Ok(NodeSpec {
                id: format!("{role}-{number}").parse()?,
                role,
                region: format!("region-{region}").parse()?,
                host: IpAddr::from(address).into(),
                outgoing: Vec::new(),
                ports: Default::default(),
                port: FIRST_PORT,
                group: None,
                https: false,
                admin_host: is_far.then(|| IpAddr::from([127, b, c, host])),
            })
        };
        let specs = nodes.zip(1..).map(spec).collect::<Result<Vec<_>>>()?;
        let operator = Operator::create(&plan.dir, &specs, &plan.dir.join("data"))?;
        let hosts = specs.iter().map(|spec| (spec.id.to_string(), spec.host.first));
        let users = if is_far { FAR_USERS.into() } else { Ipv4Addr::LOCALHOST.into() };
        let hosts = hosts.chain([(USERS.to_owned(), users)]).collect();
        let mut gates = tokio::runtime::Builder::new_multi_thread();
        let gates = Some(gates.worker_threads(1).enable_io().build()?);
        let network = Self { hosts, fronted, cuts: watch::Sender::default(), gates };
        for member in operator.members()? {
            let behind = network.behind(&member);
            network.open(member.addresses.control, behind.addresses.control, true)?;
            if let Some((front, back)) = member.addresses.publish.zip(behind.addresses.publish) {
                network.open(front, back, false)?;
            }
            // Only players call an edge, and a gate's buffers would blur what they were sent when.
            let data = member.addresses.udp.filter(|_| member.role != Role::Edge);
            if let Some((front, back)) = data.zip(network.front(&member).or(behind.addresses.udp)) {
                network.open(front, back, false)?;
            }
            let path = operator.node_folder(&member.id).join("credential.toml");
            let comment = "Ports behind the checker's.";
            file::write_toml(&path, comment, &operator.sign(&behind), Access::Shared)?;
        }
        Ok((network, operator))
    }

    /// Holds back what `from` sends to `to`, until [`Network::mend`] is called with the same words.
    pub fn cut(&self, from: &str, to: &str, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.push((self.hosts[from], self.hosts[to], cut)));
    }

    /// Ends one cut, and delivers what it held.
    pub fn mend(&self, from: &str, to: &str, cut: Cut) {
        let entry = (self.hosts[from], self.hosts[to], cut);
        self.cuts.send_modify(|cuts| {
            if let Some(at) = cuts.iter().position(|&other| other == entry) {
                cuts.swap_remove(at);
            }
        });
    }

    /// Cuts the links between `one` and each of `others` both ways, until the result is dropped.
    #[must_use]
    pub fn part(&self, one: &str, others: &[&str], cut: Cut) -> Parted<'_> {
        let both_ways = others.iter().flat_map(|&other| [[one, other], [other, one]]);
        let links: Vec<_> = both_ways.map(|ends| ends.map(str::to_owned)).collect();
        links.iter().for_each(|[from, to]| self.cut(from, to, cut));
        Parted { network: self, links, cut }
    }

    pub(super) fn host(&self, id: &str) -> IpAddr {
        self.hosts[id]
    }

    /// Where someone else must listen, to stand in front of this member's data port.
    pub(super) fn front(&self, member: &Member) -> Option<SocketAddr> {
        let mut front =
            member.addresses.udp.filter(|_| self.fronted.contains(&member.id.as_str()))?;
        if member.role != Role::Edge {
            front.set_port(front.port() + BEHIND / 2);
        }
        Some(front)
    }

    /// The member with the addresses that its process listens on.
    pub(super) fn behind(&self, member: &Member) -> Member {
        let mut member = member.clone();
        let is_fronted = member.role != Role::Edge || self.front(&member).is_some();
        let addresses = &mut member.addresses;
        let data = addresses.udp.as_mut().filter(|_| is_fronted);
        for address in
            data.into_iter().chain(&mut addresses.publish).chain([&mut addresses.control])
        {
            address.set_port(address.port() + BEHIND);
        }
        member
    }

    fn open(&self, advertised: SocketAddr, behind: SocketAddr, is_control: bool) -> Result<()> {
        let gates = self.gates.as_ref().expect("it is taken only when dropped");
        let _entered = gates.enter();
        let listener = TcpListener::bind(advertised)?;
        listener.set_nonblocking(true)?;
        let gate = Gate { behind, is_control, cuts: self.cuts.subscribe() };
        gates.spawn(gate.serve(listener.try_into()?));
        Ok(())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.gates.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Links that are cut for as long as this lives.
pub struct Parted<'a> {
    network: &'a Network,
    links: Vec<[String; 2]>,
    cut: Cut,
}

impl Drop for Parted<'_> {
    fn drop(&mut self) {
        self.links.iter().for_each(|[from, to]| self.network.mend(from, to, self.cut));
    }
}

/// A loopback /24 that no other run uses, held by listening on its last address.
///
/// It is held until the process ends, since a cluster's nodes can outlive their [`Network`].
fn claim_subnet() -> Result<[u8; 2]> {
    let claim = |_| {
        let [b, c] = [fastrand::u8(200..250), fastrand::u8(..)];
        let lock = TcpListener::bind((Ipv4Addr::new(127, b, c, 254), FIRST_PORT)).ok()?;
        std::mem::forget(lock);
        Some([b, c])
    };
    (0..100).find_map(claim).context("cannot listen on loopback addresses beyond 127.0.0.1")
}
