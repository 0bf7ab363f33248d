//! The edges that a client knows, and the ways to each.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_config::{Edge, Host};
use ridgeline_proof::{Label, Time};

use crate::choice::{Candidate, FIRST_REGION, FORMER, HOSTS};
use crate::error::Fault;
use crate::limits::{
    AROUND_PROXY_AFTER, DETOUR_FOR, FALL_BACK_AFTER, REDIAL_FIRST, STRIKES_CLEARED_BY_BYTES,
    TLS_AFTER,
};
use crate::link::{Proxies, Tally, Transport, Way, rest_from_datagrams};
use crate::{Config, Error, Report, Via};

/// An entry keeps its place for the life of the client, and is named by that. So does a region.
#[derive(Debug)]
pub(super) struct Roster {
    entries: Vec<Entry>,
    /// The latest list, in which an edge may have a second address. It is still one edge.
    listed: Vec<Edge>,
    regions: Vec<Label>,
    via: Option<Via>,
    pub proxies: Proxies,
    /// The transport that last got through where the usual one did not, and until when it goes first.
    detour: Option<(Transport, Time)>,
}

#[derive(Debug)]
struct Entry {
    place: Place,
    /// Whether it is among the current edges, as far as we know.
    current: bool,
    /// Links that opened and then died, as those to the data port do behind some firewalls.
    deaths: u32,
    /// What datagrams had brought by the latest of them.
    datagram_bytes_at_death: u64,
    /// Whether one was for false bytes, as on a path that damages datagrams.
    has_lied: bool,
    tally: Arc<Tally>,
}

#[derive(Debug)]
enum Place {
    Edge(Edge),
    Host(Host),
}

impl Entry {
    fn new(place: Place, current: bool) -> Self {
        Self {
            place,
            current,
            deaths: 0,
            datagram_bytes_at_death: 0,
            has_lied: false,
            tally: Arc::default(),
        }
    }

    /// Its deaths, unless datagrams have worked since.
    fn deaths(&self) -> u32 {
        let since = self.tally.payload_by(Transport::Datagrams) - self.datagram_bytes_at_death;
        if since >= STRIKES_CLEARED_BY_BYTES && !self.has_lied { 0 } else { self.deaths }
    }

    /// After two deaths, the next link tries the other ports first.
    fn shuns_data_port(&self) -> bool {
        self.deaths() % 3 == 2
    }
}

impl Roster {
    pub fn new(config: &Config) -> Result<Self, Error> {
        let (former, hosts) = config.spares();
        let edges = config.edges.iter().map(|edge| Entry::new(Place::Edge(edge.clone()), true));
        let spares = former.iter().cloned().map(Place::Edge);
        let spares = spares.chain(hosts.iter().cloned().map(Place::Host));
        let entries = edges.chain(spares.map(|place| Entry::new(place, false))).collect();
        let (via, proxies) = (config.via, Proxies::new(config.proxy.as_deref())?);
        Ok(Self {
            entries,
            listed: config.listed().to_vec(),
            regions: Vec::new(),
            via,
            proxies,
            detour: None,
        })
    }

    /// Takes a list of the current edges. The first `pinned` entries are the user's own, and stay.
    pub fn update(&mut self, pinned: usize, listed: &[Edge]) {
        let edges = Edge::one_each(listed);
        self.listed = listed.to_vec();
        let mut fresh: HashMap<_, _> = edges.iter().map(|edge| (&edge.id, edge)).collect();
        for (index, entry) in self.entries.iter_mut().enumerate() {
            let Place::Edge(known) = &mut entry.place else { continue };
            let listed = fresh.remove(&known.id);
            if index >= pinned {
                entry.current = listed.is_some();
                listed.into_iter().for_each(|edge| known.clone_from(edge));
            }
        }
        let entry = |edge: &Edge| Entry::new(Place::Edge(edge.clone()), true);
        self.entries.extend(fresh.into_values().map(entry));
    }

    /// Every entry, for choosing among them. It numbers any new regions.
    pub fn candidates(&mut self, config: &Config) -> Vec<Candidate> {
        let mut candidates = Vec::with_capacity(self.entries.len());
        for entry in &self.entries {
            candidates.push(match &entry.place {
                Place::Host(host) => Candidate::new(&host.to_string(), 1, HOSTS),
                Place::Edge(edge) if !entry.current => Candidate::new(edge.id.as_str(), 1, FORMER),
                Place::Edge(edge) => {
                    let region = self.region(&edge.region).unwrap_or_else(|| {
                        self.regions.push(edge.region.clone());
                        FIRST_REGION + self.regions.len() - 1
                    });
                    let size = config.edge_sizes.get(&edge.id).map_or(1, |size| size.get());
                    Candidate::new(edge.id.as_str(), size, region)
                }
            });
        }
        candidates
    }

    pub fn region(&self, name: &Label) -> Option<usize> {
        Some(FIRST_REGION + self.regions.iter().position(|region| region == name)?)
    }

    pub fn region_name(&self, region: usize) -> &Label {
        &self.regions[region - FIRST_REGION]
    }

    pub fn name(&self, edge: usize) -> String {
        match &self.entries[edge].place {
            Place::Edge(edge) => edge.id.to_string(),
            Place::Host(host) => host.to_string(),
        }
    }

    pub fn tally(&self, edge: usize) -> Arc<Tally> {
        self.entries[edge].tally.clone()
    }

    /// The payload bytes from each edge that has sent any.
    pub fn tallies(&self) -> Vec<(String, u64)> {
        let tallies = self.entries.iter().map(|entry| entry.tally.payload());
        let sent = tallies.enumerate().filter(|&(_, bytes)| bytes > 0);
        sent.map(|(edge, bytes)| (self.name(edge), bytes)).collect()
    }

    /// Adds what each edge has sent to a report.
    pub fn add_to(&self, report: &mut Report) {
        for (edge, entry) in self.entries.iter().enumerate() {
            report.add(|| self.name(edge), &entry.tally);
        }
    }

    pub fn note_death(&mut self, edge: usize, fault: Fault) {
        let entry = &mut self.entries[edge];
        entry.deaths = entry.deaths() + 1;
        entry.datagram_bytes_at_death = entry.tally.payload_by(Transport::Datagrams);
        entry.has_lied |= matches!(fault, Fault::Lied(_));
    }

    /// How long a new link is to keep off datagrams. An edge that stands still kills links too, so the
    /// data port is not shunned for good.
    pub fn datagrams_after(&self, edge: usize) -> Option<Duration> {
        let entry = &self.entries[edge];
        entry.shuns_data_port().then(|| rest_from_datagrams(entry.deaths() / 3))
    }

    /// Takes note that `transport` got through, though another was tried first.
    pub fn note_detour(&mut self, now: Time, transport: Transport) {
        self.detour = Some((transport, now + DETOUR_FOR));
    }

    /// Where one edge may be sent datagrams, the best first. They never go around a proxy.
    pub fn datagram_ports(&self, edge: usize) -> Vec<SocketAddr> {
        let Place::Edge(known) = &self.entries[edge].place else { return Vec::new() };
        let has_proxy = |port: SocketAddr, is_https| {
            self.proxies.find(edge, &port.to_string(), is_https).is_some()
        };
        let are_damaged = self.entries[edge].shuns_data_port() && self.entries[edge].has_lied;
        let is_allowed = |entry: &&Edge| {
            matches!(self.via, None | Some(Via::Direct))
                && !are_damaged
                && !has_proxy(entry.http, false)
                && !entry.https.is_some_and(|port| has_proxy(port, true))
        };
        let entries = [known].into_iter().chain(known.other_entry(&self.listed));
        entries.filter(is_allowed).map(|entry| entry.udp).collect()
    }

    /// The ways to one edge that may be used, the best first.
    pub fn ways(&self, now: Time, edge: usize) -> Vec<Way> {
        let at = |known: &Edge| {
            let https = known.https.map(|port| port.to_string());
            self.ways_at(now, edge, Some(known.udp.to_string()), known.http.to_string(), https)
        };
        let known = match &self.entries[edge].place {
            Place::Edge(known) => known,
            Place::Host(host) => return self.ways_at(now, edge, None, host.http(), host.https()),
        };
        let Some(other) = known.other_entry(&self.listed) else { return at(known) };
        // A route may drop everything, so the two addresses take turns (RFC 8305).
        let mut others = at(other).into_iter().map(|way| Way { after: REDIAL_FIRST, ..way });
        at(known).into_iter().flat_map(|way| [Some(way), others.next()]).flatten().collect()
    }

    /// The same for one of its addresses.
    fn ways_at(
        &self,
        now: Time,
        edge: usize,
        direct: Option<String>,
        http: String,
        https: Option<String>,
    ) -> Vec<Way> {
        let web_way = |transport, target: String, after| {
            let proxy = self.proxies.find(edge, &target, transport == Transport::Https);
            Way { transport, target, proxy, after }
        };
        let mut ways = Vec::new();
        if !matches!(self.via, Some(Via::Direct | Via::Tcp)) || direct.is_none() {
            ways.push(web_way(Transport::Http, http.clone(), FALL_BACK_AFTER));
            ways.extend(https.map(|https| web_way(Transport::Https, https, TLS_AFTER)));
            ways.push(web_way(Transport::Plain, http, FALL_BACK_AFTER));
        }
        if let Some(target) = direct.filter(|_| self.via != Some(Via::Http)) {
            let is_proxied = ways.first().is_some_and(|way| way.proxy.is_some());
            let after = if is_proxied { AROUND_PROXY_AFTER } else { FALL_BACK_AFTER };
            let goes_last = is_proxied || self.entries[edge].shuns_data_port();
            let way = Way { transport: Transport::Direct, target, proxy: None, after };
            ways.insert(if goes_last { ways.len() } else { 0 }, way);
        }
        if let Some((detour, _)) = self.detour.filter(|&(_, until)| now < until) {
            ways.sort_by_key(|way| way.transport != detour);
        }
        ways
    }
}
