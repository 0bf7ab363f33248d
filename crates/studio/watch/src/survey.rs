//! Reads every node at once, and boils each down to the figures that an operator looks at.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Instant;

use ridgeline_proof::{Addresses, Label, Member, Role, Standing};
use serde::Serialize;

use crate::Metrics;
use crate::limits::{FRESH_LEASE_SECONDS_MAX, HOST_LACKS_MAX, PROBES_AT_ONCE_MAX};
use crate::probe::{self, Health};
use crate::traffic::Traffic;

/// One node at one moment.
#[derive(Clone, Debug, Serialize)]
pub struct Reading {
    /// Such as `edge-0`.
    pub id: Label,
    /// Its job.
    pub role: Role,
    /// Its region.
    pub region: Label,
    /// An origin's group.
    pub group: Option<Label>,
    /// Whether it is draining.
    pub standing: Standing,
    /// What `/healthz` said.
    #[serde(flatten)]
    pub health: Health,
    /// From `/metrics`, if it answered.
    pub figures: Option<Figures>,
    /// Why there are no figures, though the node is up.
    pub unread: Option<String>,
    /// When it answered.
    #[serde(skip)]
    pub at: Instant,
    #[serde(skip)]
    pub(crate) addresses: Addresses,
    #[serde(skip)]
    pub(crate) metrics: Option<Metrics>,
}

/// What a node says of itself. Counts run from its start.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// The program's version.
    pub version: String,
    /// Whether it is the registry's leader.
    pub leader: bool,
    /// Since the drawing of the nonce that its lease rests on. Registries have none.
    pub lease_age_seconds: Option<f64>,
    /// The revocations that it has applied. Registries do not say.
    pub revoked_keys: Option<u64>,
    /// Bytes sent to players or children, of any kind.
    pub sent_bytes: u64,
    /// Segments delivered that were not fetched for their reader.
    pub hits: u64,
    /// Segments delivered that were.
    pub misses: u64,
    /// Bytes of verified content among those sent.
    pub content_bytes: u64,
    /// Requests that it could not serve.
    pub failed: u64,
    /// Packets, connections and requests that were junk, forged or for false names.
    pub rejected: u64,
    /// Open connections that have wasted more than they may, and are served last.
    pub held_back: u64,
    /// How long it has been degraded or unhealthy.
    pub unwell_seconds: f64,
    /// Whether it reaches no core, or no origin of some group.
    pub cut_off: bool,
    /// Whether it filters floods with XDP, and not only with a socket filter.
    pub xdp: bool,
    /// What it would work better with.
    pub host_lacks: Vec<String>,
    /// Parents that it shuns for a forgery.
    pub shunned_parents: u64,
    /// Live trees that an origin lacks.
    pub missing_trees: u64,
    /// Those of them that no peer could give it.
    pub unobtainable_trees: u64,
    /// Its memory.
    pub resident_bytes: u64,
}

impl Figures {
    pub(crate) fn of(metrics: &Metrics) -> Self {
        let count = |name| metrics.sum(name) as u64;
        let traffic = Traffic::of(metrics);
        let version = metrics.by_label("build_info", "version").next().map(|(version, _)| version);
        let host_lacks =
            metrics.by_label("host_lacks", "what").map(|(what, _)| probe::printable(what, 60));
        Self {
            version: probe::printable(version.unwrap_or_default(), 20),
            leader: count("registry_leader") > 0,
            lease_age_seconds: metrics.get("follower_lease_age_seconds"),
            revoked_keys: metrics.get("follower_keys_revoked").map(|keys| keys as u64),
            sent_bytes: (metrics.sum("data_sent_bytes") + metrics.sum("http_sent_bytes")) as u64,
            hits: count("relay_hits"),
            misses: count("relay_misses"),
            content_bytes: traffic.content_bytes as u64,
            failed: traffic.failed as u64,
            rejected: traffic.junk.total() as u64,
            held_back: count("serve_debtors"),
            unwell_seconds: metrics.sum("unhealthy_seconds").max(metrics.sum("degraded_seconds")),
            cut_off: count("relay_lost_groups") > 0,
            xdp: count("filter_xdp") > 0,
            host_lacks: host_lacks.take(HOST_LACKS_MAX).collect(),
            shunned_parents: count("relay_shunned_parents"),
            missing_trees: count("under_replicated_trees"),
            unobtainable_trees: count("origin_trees_unobtainable"),
            resident_bytes: count("resident_bytes"),
        }
    }
}

impl Reading {
    /// Its `/metrics`, if it gave them.
    pub fn metrics(&self) -> Option<&Metrics> {
        self.metrics.as_ref()
    }

    /// Reads one node.
    pub fn of(member: &Member) -> Self {
        let Member { id, role, region, group, standing, addresses, .. } = member.clone();
        let health = probe::health(addresses.admin);
        let is_up = !matches!(health, Health::Down(_));
        let (metrics, unread) = match is_up.then(|| probe::metrics(addresses.admin)) {
            Some(Ok(metrics)) => (Some(metrics), None),
            Some(Err(error)) => (None, Some(error.to_string())),
            None => (None, None),
        };
        let figures = metrics.as_ref().map(Figures::of);
        let at = Instant::now();
        Self { id, role, region, group, standing, health, figures, unread, at, addresses, metrics }
    }

    /// Whether a player who asks it is served.
    pub fn serves(&self) -> bool {
        matches!(self.health, Health::Healthy | Health::Degraded(_))
    }

    /// Whether a replica votes, and how many do, if it says.
    pub fn vote(&self) -> Option<(bool, usize)> {
        let metrics = self.metrics.as_ref()?;
        Some((metrics.get("registry_votes")? > 0.0, metrics.get("registry_voters")? as usize))
    }

    /// Whether it says that its word counts towards a lease, and that it can store a change.
    pub fn counts_as_witness(&self) -> bool {
        self.metrics.as_ref().is_some_and(|metrics| {
            metrics.sum("witness_counts") > 0.0 && metrics.sum("witness_cannot_store") == 0.0
        })
    }

    /// How long the catalogue is, by its latest bulletin.
    pub fn known_entries(&self) -> Option<u64> {
        self.metrics.as_ref()?.known_entries()
    }

    /// Whether it is healthy, and as an origin [has its trees](Metrics::has_trees).
    pub fn is_whole(&self, entries: Option<u64>) -> bool {
        let has_all = self.metrics.as_ref().is_some_and(|it| it.has_trees(entries));
        self.health == Health::Healthy && (self.role != Role::Origin || has_all)
    }

    /// Whether its latest bulletin is recent, so that it knows what the registry knows.
    pub(crate) fn is_current(&self) -> bool {
        let age = self.figures.as_ref().and_then(|figures| figures.lease_age_seconds);
        age.is_some_and(|age| age <= FRESH_LEASE_SECONDS_MAX)
    }

    /// Whether it is a replica that knows of live names whose group has no origin left.
    pub fn sees_stranded_names(&self) -> bool {
        let sees = |it: &Metrics| it.sum("registry_stranded_publishers") > 0.0;
        self.role == Role::Registry && self.serves() && self.metrics.as_ref().is_some_and(sees)
    }

    /// Whether it is a replica that knows of no publisher in this origin group.
    pub(crate) fn sees_no_use_for(&self, group: &Label) -> bool {
        let says = |it: &Metrics| it.sum_where("registry_group_is_unused", "group", group.as_str());
        self.metrics.as_ref().is_some_and(|metrics| says(metrics) > 0.0)
    }

    /// Whether it is an origin that has found some held content on no origin.
    pub fn has_lost_held_content(&self) -> bool {
        self.metrics.as_ref().is_some_and(|metrics| metrics.sum("origin_held_trees_lost") > 0.0)
    }

    /// Whether it is a replica of a registry that has ever been restored or recovered.
    pub fn is_restored(&self) -> bool {
        let era = self.metrics.as_ref().map_or(0.0, |metrics| metrics.sum("registry_era"));
        era as u64 >= ridgeline_proof::era::FOUNDINGS.end
    }

    /// Whether it is a replica that holds delivery back after a restore.
    pub fn awaits_resume(&self) -> bool {
        self.metrics.as_ref().is_some_and(|metrics| metrics.sum("registry_awaits_redo") > 0.0)
    }

    /// What an operator should know of, if anything.
    pub fn trouble(&self) -> Option<String> {
        let lacks = self.figures.as_ref().map(|figures| figures.host_lacks.join(", "));
        let lacks = lacks.filter(|lacks| !lacks.is_empty());
        self.fault()
            .or(lacks.map(|lacks| format!("its host lacks {lacks}; the node's log says more")))
    }

    /// What is wrong with the node itself, if anything.
    pub(crate) fn fault(&self) -> Option<String> {
        match (&self.health, &self.figures) {
            (Health::Down(why), _) => Some(format!("down: {why}")),
            (Health::Unhealthy(why) | Health::Degraded(why), _) => Some(why.clone()),
            (_, Some(Figures { shunned_parents: count @ 1.., .. })) => {
                Some(format!("parents shunned for forgeries: {count}"))
            }
            (_, Some(Figures { missing_trees: count @ 1.., .. })) => {
                Some(format!("trees still to copy: {count}"))
            }
            _ => self.unread.as_ref().map(|why| format!("no metrics: {why}")),
        }
    }
}

/// Reads each node that is not expelled. The readings keep the order of `members`.
pub(crate) fn survey(members: &[Member]) -> Vec<Reading> {
    let members: Vec<_> = members.iter().filter(|node| !node.is_expelled()).collect();
    in_parallel(&members, |member| Reading::of(member))
}

/// Maps a function that waits on the network over many nodes, keeping their order.
pub fn in_parallel<Node: Sync, T: Send>(
    nodes: &[Node],
    probe: impl Fn(&Node) -> T + Sync,
) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let work = || {
        let indexes = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        indexes.map_while(|index| Some((index, probe(nodes.get(index)?)))).collect::<Vec<_>>()
    };
    let mut results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            (0..nodes.len().min(PROBES_AT_ONCE_MAX)).map(|_| scope.spawn(work)).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a probe does not panic"))
            .collect()
    });
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
