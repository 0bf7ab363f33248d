//! What the operator decides about a node, and the layout file that lists the founding ones.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use ridgeline_config::ConfigError;
use ridgeline_config::file::{self, Version};
use ridgeline_proof::limits::OUTGOING_ADDRESSES_MAX;
use ridgeline_proof::{Addresses, Label, Member, PublicKey, Role, SecretKey, Standing};
use serde::Deserialize;
use toml::Spanned;

use crate::{Hosts, Ports};

/// By default a node has a run of this many ports: control, publish, data, http, https and admin.
pub const PORTS_PER_NODE: u16 = 6;

/// The first port of the run, unless the operator chooses another.
pub const FIRST_PORT_DEFAULT: u16 = 7400;

/// The origin group that origins and publishers are in unless the operator chooses another.
const GROUP_DEFAULT: &str = "main";

/// A node that has no key yet.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    /// Such as `edge-0`.
    pub id: Label,
    /// Its job.
    pub role: Role,
    /// An edge's parents are the cores of its region.
    pub region: Label,
    /// Where others reach it.
    pub host: Hosts,
    /// Further addresses that it calls other nodes from.
    #[serde(default)]
    pub outgoing: Vec<IpAddr>,
    /// The first of its [`PORTS_PER_NODE`] ports.
    #[serde(default = "first_port_default")]
    pub port: u16,
    /// The ports that lie outside that run.
    #[serde(default)]
    pub ports: Ports,
    /// An origin's group.
    pub group: Option<Label>,
    /// Whether an edge also serves HTTPS.
    // It hides what players fetch, and lets HTTPS pages use the edge; it gains no speed, as
    // encryption sets the pace. Off, because it needs a certificate for the edge's host name. Turn
    // it on for browsers, and for networks that pass only TLS. See journal/benchmarks.md.
    #[serde(default)]
    pub https: bool,
    /// An address on a private network for `/metrics` and `/healthz`.
    pub admin_host: Option<IpAddr>,
}

fn first_port_default() -> u16 {
    FIRST_PORT_DEFAULT
}

impl NodeSpec {
    /// The node's first record.
    pub(crate) fn member(&self, key: PublicKey) -> Member {
        let Self { id, role, region, group, .. } = self.clone();
        let main = || GROUP_DEFAULT.parse().expect("it is a label");
        let group = (role == Role::Origin).then(|| group.unwrap_or_else(main));
        let (addresses, standing) = (self.addresses(), Standing::Active);
        Member { id, role, key, region, group, addresses, standing, serial: 1 }
    }

    /// That record with a key that nobody holds, for planning.
    pub(crate) fn without_key(&self) -> Member {
        self.member(SecretKey::generate().public())
    }

    /// Checks that the node can join these members.
    pub(crate) fn check_among(&self, members: &[Member]) -> anyhow::Result<()> {
        let in_use = |known: &Member| (!known.is_expelled()).then(|| known.addresses.clone());
        let others = members.iter().map(|known| (&known.id, in_use(known)));
        self.check(others).map_err(anyhow::Error::msg)
    }

    fn addresses(&self) -> Addresses {
        let Ports { control, publish, data, http, https, admin } = self.ports;
        let port = |chosen: Option<u16>, offset| chosen.unwrap_or(self.port + offset);
        let at = |chosen, offset| SocketAddr::new(self.host.first, port(chosen, offset));
        Addresses {
            control: at(control, 0),
            publish: matches!(self.role, Role::Registry | Role::Origin).then(|| at(publish, 1)),
            udp: (self.role != Role::Registry).then(|| at(data, 2)),
            http: (self.role == Role::Edge).then(|| at(http, 3)),
            https: (self.https || https.is_some()).then(|| at(https, 4)),
            admin: SocketAddr::new(self.admin_host.unwrap_or(self.host.first), port(admin, 5)),
            ipv6: self.host.second,
            outgoing: self.outgoing.clone(),
        }
    }

    /// Checks the node in itself, and against the id and addresses of each of `others`.
    pub(crate) fn check<'a>(
        &self,
        others: impl IntoIterator<Item = (&'a Label, Option<Addresses>)>,
    ) -> Result<(), String> {
        let Self { id, port, ports, .. } = self;
        let last_port = u16::MAX - PORTS_PER_NODE;
        if !(1..=last_port).contains(port) {
            return Err(format!("the port of {id} must be from 1 to {last_port}"));
        }
        let ours = self.addresses();
        if self.group.is_some() && self.role != Role::Origin {
            return Err(format!("{id} has a group, and only origins are in groups"));
        } else if ours.https.is_some() && self.role != Role::Edge {
            return Err(format!("{id} has https, and only edges serve it"));
        }
        for (name, chosen, given) in [
            ("publish", ports.publish, ours.publish),
            ("data", ports.data, ours.udp),
            ("http", ports.http, ours.http),
        ] {
            if chosen.is_some() && given.is_none() {
                return Err(format!("{id} has no {name} port, since its role is {}", self.role));
            }
        }
        let others: Vec<_> = others.into_iter().collect();
        if others.iter().any(|(other, _)| *other == id) {
            return Err(format!("the id {id} is already taken"));
        }
        let others = others.iter().filter_map(|(other, theirs)| Some((*other, theirs.as_ref()?)));
        check_addresses(id, &ours, others)
    }
}

/// Checks that a node can be reached at `ours`, and shares no port with `others`.
pub(crate) fn check_addresses<'a>(
    id: &Label,
    ours: &Addresses,
    others: impl IntoIterator<Item = (&'a Label, &'a Addresses)>,
) -> Result<(), String> {
    if let Some(host) = ours.sources().find(|host| host.is_unspecified() || host.is_multicast()) {
        return Err(format!("the host of {id} must be where others reach it, not {host}"));
    } else if ours.outgoing.len() > OUTGOING_ADDRESSES_MAX {
        return Err(format!("{id} may have at most {OUTGOING_ADDRESSES_MAX} outgoing addresses"));
    }
    let used = sockets(ours);
    for (at, socket) in used.iter().enumerate() {
        if socket.port() == 0 {
            return Err(format!("the ports of {id} must be from 1 to {}", u16::MAX));
        } else if used[..at].contains(socket) {
            return Err(format!("{id} has two uses for {socket}"));
        }
    }
    others.into_iter().try_for_each(|(other, theirs)| {
        match sockets(theirs).into_iter().find(|socket| used.contains(socket)) {
            Some(socket) => Err(format!(
                "{id} and {other} share {socket}. Nodes on one host need values of `port` that \
                 are {PORTS_PER_NODE} or more apart, and different `ports`"
            )),
            None => Ok(()),
        }
    })
}

fn sockets(addresses: &Addresses) -> Vec<SocketAddr> {
    let Addresses { control, publish, udp, http, https, admin, .. } = *addresses;
    let ports = [Some(control), publish, udp, http, https].into_iter().flatten();
    let on_each = |at: SocketAddr| addresses.hosts().map(move |host| (host, at.port()).into());
    ports.flat_map(on_each).chain([admin]).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Layout {
    #[serde(default, rename = "version")]
    _version: Version,
    nodes: Spanned<Vec<Spanned<NodeSpec>>>,
}

/// Reads the nodes that an overlay starts with.
pub fn read_layout(path: &Path) -> Result<Vec<NodeSpec>, ConfigError> {
    file::read_checked(path, |Layout { nodes, .. }| {
        let (start, mut specs) = (nodes.span().start, Vec::<NodeSpec>::new());
        for node in nodes.into_inner() {
            let earlier = specs.iter().map(|spec| (&spec.id, Some(spec.addresses())));
            node.get_ref().check(earlier).map_err(|cause| (node.span().start, cause))?;
            specs.push(node.into_inner());
        }
        let roles = [Role::Registry, Role::Origin, Role::Core, Role::Edge];
        match roles.into_iter().find(|&role| specs.iter().all(|spec| spec.role != role)) {
            Some(role) => Err((start, format!("the layout has no {role}, and needs every role"))),
            None => Ok(specs),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistake_in_a_layout_names_its_line_and_cause() {
        let first = r#"{ id = "a", role = "registry", region = "eu", host = "10.0.0.1" }"#;
        for (second, expected) in [
            (r#"id = "a", host = "10.0.0.2""#, "line 3: the id a is already taken"),
            (r#"id = "b", host = "10.0.0.1", port = 7405"#, "line 3: b and a share 10.0.0.1"),
            (r#"id = "b", host = "10.0.0.2:80""#, "line 3: \"10.0.0.2:80\" is not an IP address"),
            (r#"id = "b", host = ["10.0.0.2", "10.0.0.3"]"#, "line 3: a node has one IPv4"),
            (r#"id = "b", host = "::1", ports = { data = 7400 }"#, "line 3: b has two uses"),
            (r#"id = "b", host = "::1", ports = { http = 80 }"#, "line 3: b has no http port"),
            (r#"id = "b", host = "0.0.0.0""#, "line 3: the host of b must be where others"),
            (r#"id = "b", host = "::1", port = 65533"#, "line 3: the port of b must be"),
            (r#"id = "b", host = "::1", group = "g""#, "line 3: b has a group"),
            (r#"id = "b", host = "::1""#, "line 1: the layout has no origin"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let second = format!(r#"{{ role = "core", region = "eu", {second} }}"#);
            std::fs::write(&file, format!("nodes = [\n{first},\n{second},\n]")).unwrap();
            let error = read_layout(file.path()).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
