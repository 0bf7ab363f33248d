//! What a player needs to know, and may choose.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ridgeline_config::{ConfigError, Edge, Host, KnownEdges};
use ridgeline_proof::{Hash, Label, MirrorUrl, PublicKey, SignedSeating};

use crate::limits::TIMEOUT;
use crate::ticket::CurrentTicket;
use crate::{Error, Memory};

/// How content travels from an edge. Every way it is verified alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    /// The edge's data port: by datagrams where they work best, and otherwise by TCP.
    Direct,
    /// An upgraded connection to the HTTP or HTTPS port, or failing that ordinary requests.
    Http,
    /// A TCP connection to the edge's data port, and no datagrams.
    Tcp,
}

/// A client's settings.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Config {
    /// The public half of the operator's root key: the only thing that is trusted outright.
    pub anchor: PublicKey,
    /// The registry's seats. No bulletin is taken that these or later ones have not certified. Without
    /// it, one replica's signature counts until a certified bulletin has come. A file has it in
    /// `seats.toml`, beside it.
    pub seating: Option<SignedSeating>,
    /// The edges that may be used. They need not be honest. A program that changes what was loaded
    /// from a file gets exactly its own list: no others are learned.
    pub edges: Vec<Edge>,
    /// Whether to learn the current edges from the overlay. A file turns it on by naming an
    /// `edge_list` or `edge_hosts`.
    // With it a shipped launcher outlives the edges that it was shipped with; no gain in speed was
    // measured. Off, so that a program that gives its own list gets exactly those edges. Turn it on
    // in anything that players keep. See journal/leaving-an-edge.md.
    pub learn_edges: bool,
    /// Host names that lead to some edge, to learn the others from when no known edge answers.
    pub edge_hosts: Vec<Host>,
    /// Where learned edges are written, for the next [`Config::load`].
    pub edge_cache: Option<PathBuf>,
    /// Caches to take content from before edges, each with its port. They need not be honest.
    pub caches: Vec<Host>,
    /// Whether to look for more of them on the local network, by a broadcast.
    // With it, machines behind one line fetch a patch once between them. Off, because it tells the
    // network which overlay is used, and lets any host there see which files are fetched. Turn it on in
    // launchers that may run in cafés or on campuses. See journal/caches.md.
    pub find_caches: bool,
    /// Whether to ask the operator's mirrors, as its shares say and when edges are full. On by default.
    pub use_mirrors: bool,
    /// One of them to ask before edges, whatever its share is. A URL that the operator has not signed has
    /// no effect.
    pub first_mirror: Option<MirrorUrl>,
    /// An HTTP proxy's URL, in place of `HTTP_PROXY`, `HTTPS_PROXY` and `NO_PROXY`. An empty one
    /// means no proxy.
    pub proxy: Option<String>,
    /// The region whose edges are tried first, until another is measured to be clearly nearer.
    pub region: Option<Label>,
    /// How large an edge is beside the others, if not 1. Its share of content is in proportion.
    pub edge_sizes: BTreeMap<Label, NonZeroU32>,
    /// What has been measured of the regions and the line. A file keeps it beside `edge_cache`.
    pub memory: Memory,
    /// The bytes a second to take at most. No edge is added to a download that gets about as much.
    // It leaves the rest of the line to a running game; no gain was measured. Off, because it only
    // slows a download. Set it for downloads in the background. journal/a-region-is-one-cache.md
    // explains when edges are added, though not this limit.
    pub line_rate: Option<NonZeroU64>,
    /// The only transport to use. By default it is the data port, and HTTP where that is blocked.
    pub via: Option<Via>,
    /// How long a call may go without progress. While edges say "busy", it waits three times that.
    pub timeout: Duration,
    /// How much longer a call waits while edges keep saying that they cannot serve.
    // With it an update outlasts an outage of the overlay. Zero, because a call would otherwise outlast
    // its documented time-out. Set it for unattended updates. See journal/witnesses.md.
    pub outage_wait: Duration,
    /// A ticket from the game's login service, which gives priority under a flood and opens the paid
    /// folders that it names. May be empty.
    pub ticket: Vec<u8>,
    /// A file that holds the ticket instead. It is read again whenever edges refuse that, so a ticket can
    /// be renewed by replacing the file.
    pub ticket_file: Option<PathBuf>,
    /// The local address to send from, if the routing table's choice will not do.
    pub source: Option<IpAddr>,
    /// Has no effect.
    pub datagram_bytes_max: u16,
    /// Has no effect.
    pub gro: bool,
    loaded: Option<KnownEdges>,
    /// A client moves the ticket here.
    pub(crate) current_ticket: Arc<CurrentTicket>,
}

impl Config {
    /// The default settings for an overlay.
    pub fn new(anchor: PublicKey, edges: Vec<Edge>) -> Self {
        Self {
            anchor,
            seating: None,
            edges,
            learn_edges: false,
            edge_hosts: Vec::new(),
            edge_cache: None,
            caches: Vec::new(),
            find_caches: false,
            use_mirrors: true,
            first_mirror: None,
            proxy: None,
            region: None,
            edge_sizes: BTreeMap::new(),
            memory: Memory::default(),
            line_rate: None,
            via: None,
            timeout: TIMEOUT,
            outage_wait: Duration::ZERO,
            ticket: Vec::new(),
            ticket_file: None,
            source: None,
            datagram_bytes_max: u16::MAX,
            gro: true,
            loaded: None,
            current_ticket: Arc::default(),
        }
    }

    /// Reads a `ridgeline.toml`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::of(&ridgeline_config::Config::load(path)?)
    }

    /// The player's part of a `ridgeline.toml` that is already read.
    pub fn of(file: &ridgeline_config::Config) -> Result<Self, ConfigError> {
        let known = file.known_edges()?;
        let defaults = Self::new(file.anchor, known.current.clone());
        Ok(Self {
            seating: file.seating()?,
            region: file.region.clone(),
            edge_sizes: file.edge_sizes.clone(),
            memory: file.edge_cache().as_deref().map(Memory::beside).unwrap_or_default(),
            learn_edges: file.learns_edges(),
            edge_hosts: file.edge_hosts.clone(),
            edge_cache: file.edge_cache(),
            caches: file.caches.clone(),
            find_caches: file.find_caches,
            outage_wait: Duration::from_secs(file.outage_wait_seconds.unwrap_or(0).into()),
            loaded: Some(known),
            ..defaults
        })
    }

    /// Refuses a misspelt region. One whose edges a program has left out, or that has only lost its
    /// edges since the launcher was made, is no mistake.
    pub(crate) fn check_region(&self, region: &Label) -> Result<(), Error> {
        let loaded = self.loaded.iter().flat_map(|known| known.current.iter().chain(&known.older));
        let known: BTreeSet<_> = loaded.chain(&self.edges).map(|edge| &edge.region).collect();
        if known.is_empty() || known.contains(region) {
            return Ok(());
        }
        let known = known.into_iter().map(Label::to_string).collect();
        Err(Error::NoSuchRegion { region: region.to_string(), known })
    }

    pub(crate) fn learns(&self) -> bool {
        self.learn_edges && self.loaded.as_ref().is_none_or(|known| known.current == self.edges)
    }

    /// Where else to look for an edge.
    pub(crate) fn spares(&self) -> (&[Edge], &[Host]) {
        let older = self.loaded.as_ref().map_or(&[][..], |known| &known.older);
        if self.learns() { (older, &self.edge_hosts) } else { (&[], &[]) }
    }

    /// The list that edges were loaded from, which also has their second addresses.
    pub(crate) fn listed(&self) -> &[Edge] {
        self.loaded.as_ref().map_or(&[], |known| &known.listed)
    }

    /// How many of the first edges the file itself names.
    pub(crate) fn pinned(&self) -> usize {
        self.loaded.as_ref().map_or(0, |known| known.pinned)
    }

    /// The root of the table of members that the edges were learned from.
    pub(crate) fn members_known(&self) -> Option<Hash> {
        self.loaded.as_ref()?.members
    }
}
