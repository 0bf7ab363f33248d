//! How a player learns where the edges are.

use std::collections::{BTreeMap, HashSet};
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{env, fmt, io};

use ridgeline_durable::{Syncing, replace_cached};
use ridgeline_proof::{Hash, Label, Member, PublicKey, Record, Signed, Standing, Table};
use serde::{Deserialize, Serialize};

use crate::file::Version;
use crate::{Config, ConfigError, file};

/// Where a player reaches one edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edge {
    /// Such as `edge-0`.
    pub id: Label,
    /// Its region.
    pub region: Label,
    /// Its data port, which takes TCP connections.
    pub udp: SocketAddr,
    /// Its HTTP port.
    pub http: SocketAddr,
    /// Its HTTPS port, if it has one.
    pub https: Option<SocketAddr>,
}

impl Edge {
    /// The player's side of a member, if it has one.
    pub fn of(member: &Member) -> Option<Self> {
        Some(Self {
            id: member.id.clone(),
            region: member.region.clone(),
            udp: member.addresses.udp?,
            http: member.addresses.http?,
            https: member.addresses.https,
        })
    }

    /// The same edge at its IPv6 address.
    fn at(mut self, host: Ipv6Addr) -> Self {
        for port in [&mut self.udp, &mut self.http].into_iter().chain(&mut self.https) {
            port.set_ip(host.into());
        }
        self
    }

    /// One entry for each edge in a list. Of an edge that has both kinds of address, it is the IPv6
    /// one if this machine has a route only to that.
    pub fn one_each(listed: &[Self]) -> Vec<Self> {
        let choose = |entries: &[Self]| match entries {
            [first, second] if !has_route(first.udp) && has_route(second.udp) => second.clone(),
            _ => entries[0].clone(),
        };
        listed.chunk_by(|one, next| one.id == next.id).map(choose).collect()
    }

    /// Its other entry in a list that has this one, if this machine has a route to that.
    pub fn other_entry<'a>(&self, listed: &'a [Self]) -> Option<&'a Self> {
        let other = listed.iter().find(|other| other.id == self.id && *other != self)?;
        (listed.contains(self) && has_route(other.udp)).then_some(other)
    }
}

/// Connecting a UDP socket looks up a route, and sends nothing.
fn has_route(to: SocketAddr) -> bool {
    let any = if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
    UdpSocket::bind(any).and_then(|socket| socket.connect(to)).is_ok()
}

/// The edges in use. The operator signs it, so a launcher can fetch it from anywhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeList {
    /// Grows with each change to a node, so a launcher can tell the newer of two lists.
    pub serial: u64,
    /// The edges that are neither draining nor expelled. One with two addresses has two entries in
    /// a row: see [`Edge::one_each`].
    pub edges: Vec<Edge>,
}

impl EdgeList {
    /// The list for an overlay with these members.
    pub fn of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        let mut list = Self { serial: 0, edges: Vec::new() };
        for member in members {
            list.serial = list.serial.saturating_add(member.serial);
            let edge = Edge::of(member).filter(|_| member.standing == Standing::Active);
            let second = edge.clone().zip(member.addresses.ipv6).map(|(edge, host)| edge.at(host));
            list.edges.extend(edge.into_iter().chain(second));
        }
        list
    }
}

impl Record for EdgeList {
    const DOMAIN: &'static str = "ridgeline/1 edge list";
}

/// A host name or address that leads to some edge, with the edge's HTTP port if that is not 80.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Host {
    name: String,
    port: Option<u16>,
}

impl Host {
    /// Parses text that must have a port.
    pub fn with_port(text: &str) -> Result<Self, String> {
        let host = text.parse::<Self>().ok().filter(|host| host.port.is_some_and(|port| port > 0));
        host.ok_or_else(|| format!("{text:?} is not a host and port, such as 192.168.1.2:7400"))
    }

    /// The `host:port` for HTTP.
    pub fn http(&self) -> String {
        format!("{}:{}", self.name, self.port.unwrap_or(80))
    }

    /// The `host:port` for HTTPS, which is tried only if no port was given.
    pub fn https(&self) -> Option<String> {
        self.port.is_none().then(|| format!("{}:443", self.name))
    }
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let with_port =
            text.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
        let (name, port) = with_port.map_or((text, None), |(name, port)| (name, Some(port)));
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let valid = match name.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(address) => address.parse::<Ipv6Addr>().is_ok(),
            None => (1..=253).contains(&name.len()) && name.bytes().all(plain),
        };
        let mistake =
            || format!("{text:?} is not a host such as edges.example.com or 192.0.2.1:8080");
        valid.then(|| Self { name: name.to_owned(), port }).ok_or_else(mistake)
    }
}

impl TryFrom<String> for Host {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Host> for String {
    fn from(host: Host) -> Self {
        host.to_string()
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)?;
        self.port.map_or(Ok(()), |port| write!(f, ":{port}"))
    }
}

/// The edges that a player learned from the overlay, as it keeps them on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LearnedEdges {
    version: Version,
    anchor: PublicKey,
    /// The root of the table of members that they were taken from.
    pub members: Hash,
    /// What [`EdgeList::serial`] was then.
    serial: u64,
    /// Those that were neither draining nor expelled.
    pub edges: Vec<Edge>,
}

impl LearnedEdges {
    /// The edges in a table of members that is known to be the overlay's under `anchor`.
    pub fn new(anchor: PublicKey, table: &Table<Member>) -> Self {
        let EdgeList { serial, edges } = EdgeList::of(table.rows());
        Self { version: Version, anchor, members: table.head().root, serial, edges }
    }

    /// Replaces the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let comment = "The edges that Ridgeline last heard of. It is safe to delete this file.";
        save_cached(path, &format!("# {comment}\n"), self, Syncing::Wait)
    }
}

/// What a player has measured, as it keeps it on disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    version: Version,
    /// When the regions are to be measured again.
    pub expiry_unix_seconds: u64,
    /// The most that the player's line was seen to carry.
    pub line_bytes_per_second: Option<u64>,
    /// By region.
    pub round_trip_micros: BTreeMap<Label, u64>,
}

impl Measurements {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        file::read_toml(path)
    }

    /// Replaces it, without waiting for the disk. A crash may leave a file that does not load.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        save_cached(path, "", self, Syncing::Skip)
    }
}

fn save_cached(
    path: &Path,
    heading: &str,
    value: &impl Serialize,
    syncing: Syncing,
) -> Result<(), ConfigError> {
    let replace = || {
        let text = toml::to_string(value).map_err(io::Error::other)?;
        replace_cached(path, format!("{heading}{text}").as_bytes(), syncing)
    };
    replace().map_err(file::failed("write", path))
}

/// All the edges that a player knows of when it starts.
#[derive(Clone, Debug)]
pub struct KnownEdges {
    /// Those that the config file names, then those of the newer of the signed and learned lists.
    pub current: Vec<Edge>,
    /// How many of them the config file names.
    pub pinned: usize,
    /// That newer list, with both entries of an edge that has two addresses.
    pub listed: Vec<Edge>,
    /// The others of the older list.
    pub older: Vec<Edge>,
    /// See [`LearnedEdges::members`].
    pub members: Option<Hash>,
}

impl Config {
    /// Whether a player keeps up with the overlay's edges. A file that names each one by hand
    /// gets those and no others.
    pub fn learns_edges(&self) -> bool {
        self.edge_list.is_some() || !self.edge_hosts.is_empty()
    }

    /// Where learned edges are kept: by default in the user's cache folder, since a launcher's own
    /// is often read-only.
    pub fn edge_cache(&self) -> Option<PathBuf> {
        let folder = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let default = || {
            let named = folder(if cfg!(windows) { "LOCALAPPDATA" } else { "XDG_CACHE_HOME" });
            let caches = named.or_else(|| Some(folder("HOME")?.join(".cache")))?;
            Some(caches.join("ridgeline").join(format!("edges-{}.toml", self.anchor.id())))
        };
        self.edge_cache.clone().or_else(default).filter(|_| self.learns_edges())
    }

    /// Reads the signed list and the learned one. There is at least one edge or host.
    pub fn known_edges(&self) -> Result<KnownEdges, ConfigError> {
        let mut signed = EdgeList::of([]);
        if let Some(path) = &self.edge_list {
            let list: Signed<EdgeList> = file::read_toml(path)?;
            signed = list.open(&self.anchor).or(Err(ConfigError::NotIssued(path.clone())))?;
        }
        // A cache that is missing or damaged is learned again.
        let learned = self.edge_cache().and_then(|path| file::read_toml(&path).ok());
        let learned =
            learned.filter(|it: &LearnedEdges| it.anchor == self.anchor && !it.edges.is_empty());
        let (listed, older, members) = match learned {
            Some(learned) if learned.serial >= signed.serial => {
                (learned.edges, signed.edges, Some(learned.members))
            }
            other => (signed.edges, other.map_or_else(Vec::new, |learned| learned.edges), None),
        };
        let mut older = Edge::one_each(&older);
        let mut current = self.edges.clone();
        let is_new = |listed: &Edge| self.edges.iter().all(|named| named.id != listed.id);
        current.extend(Edge::one_each(&listed).into_iter().filter(is_new));
        let ports: HashSet<_> = current.iter().map(|edge| edge.udp).collect();
        older.retain(|edge| is_new(edge) && !ports.contains(&edge.udp));
        if current.is_empty() && self.edge_hosts.is_empty() {
            return Err(self.lacks("edges", "download"));
        }
        Ok(KnownEdges { current, pinned: self.edges.len(), listed, older, members })
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::SecretKey;

    use super::*;
    use crate::file::Access;

    #[test]
    fn a_host_has_default_ports_unless_it_names_one() {
        let ports = |text: &str| text.parse::<Host>().map(|host| (host.http(), host.https()));
        assert_eq!(ports("a.example"), Ok(("a.example:80".into(), Some("a.example:443".into()))));
        assert_eq!(ports("[::1]:81"), Ok(("[::1]:81".into(), None)));
        assert_eq!(ports("[::1]").unwrap().0, "[::1]:80");
        for bad in ["", "a:99999", "::1", "a/b", "a b", "a\r\nb: c"] {
            assert!(ports(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_stored_list_is_used_until_a_newer_one_is_shipped() {
        let (folder, root) = (tempfile::tempdir().unwrap(), SecretKey::from_seed([1; 32]));
        let mut config = Config::new(root.public());
        let stored = "../../../tests/fixtures/learned-edges-1.toml";
        config.edge_cache = Some(Path::new(env!("CARGO_MANIFEST_DIR")).join(stored));
        let path = config.edge_list.insert(folder.path().join("edges.toml")).clone();
        let (id, address) = ("shipped".parse::<Label>().unwrap(), "192.0.2.9:1".parse().unwrap());
        let edge = Edge { id: id.clone(), region: id, udp: address, http: address, https: None };
        for (serial, expected) in [(12, ["edge-0", "shipped"]), (13, ["shipped", "edge-0"])] {
            let list = root.sign(&EdgeList { serial, edges: vec![edge.clone()] });
            file::write_toml(&path, "", &list, Access::Shared).unwrap();
            let known = config.known_edges().unwrap();
            assert_eq!([&known.current[0], &known.older[0]].map(|it| it.id.as_str()), expected);
        }
    }

    #[test]
    fn only_the_operators_list_is_believed() {
        let (folder, root) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let (id, address) = ("edge-0".parse::<Label>().unwrap(), "127.0.0.1:1".parse().unwrap());
        let edges =
            vec![Edge { id: id.clone(), region: id, udp: address, http: address, https: None }];
        let (list, path) = (EdgeList { serial: 1, edges }, folder.path().join("edges.toml"));
        let mut config = Config::new(root.public());
        config.edge_list = Some(path.clone());
        let read_signed_by = |key: &SecretKey| {
            file::write_toml(&path, "", &key.sign(&list), file::Access::Shared).unwrap();
            config.known_edges().map(|known| known.current)
        };
        assert_eq!(read_signed_by(&root).unwrap(), list.edges);
        assert!(matches!(read_signed_by(&SecretKey::generate()), Err(ConfigError::NotIssued(_))));
    }
}
