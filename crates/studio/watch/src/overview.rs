//! What `status` and the live page show: each node's rates between two surveys, the totals over
//! time, and the verdict.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Instant;

use ridgeline_proof::{Member, Role};
use serde::Serialize;

use crate::experience::Buckets;
use crate::limits::{
    FAILURES_SHOWN_FOR, GLANCE_TIME, HARMLESS_HELD_BACK_MAX, HELD_BACK_MIN, HELD_BACK_SHARE_MIN,
    HISTORY_POINTS_MAX,
};
use crate::survey::survey;
use crate::traffic::{Junk, Traffic};
use crate::{Reading, Verdict};

/// All that is known of an overlay.
#[derive(Debug, Default, Serialize)]
pub struct Overview {
    verdict: Verdict,
    nodes: Vec<Node>,
    history: VecDeque<Point>,
    /// A second, at all nodes.
    junk: Junk,
    revocation: Spread,
    revocation_is_current: bool,
    #[serde(skip)]
    began: Option<Instant>,
    #[serde(skip)]
    first_bytes: Buckets,
    #[serde(skip)]
    download_rates: Buckets,
}

#[derive(Debug, Serialize)]
pub(crate) struct Node {
    #[serde(flatten)]
    pub reading: Reading,
    trouble: Option<String>,
    /// False if its only trouble is what its host lacks. It is then drawn by what it does.
    has_fault: bool,
    /// Counts a second.
    pub rates: Traffic,
    pub flooded: bool,
    #[serde(skip)]
    pub failed_at: Option<Instant>,
    #[serde(skip)]
    pub turned_away_at: Option<Instant>,
}

#[derive(Debug, Serialize)]
struct Point {
    seconds: f64,
    /// Bytes of content a second from edges to players.
    goodput: f64,
    /// Players' requests a second that edges could not serve.
    failed: f64,
    /// At the edges. `None` while nobody asks.
    hit_ratio: Option<f64>,
    /// Junk a second, at every node.
    attack: f64,
    /// The seconds within which 95% of recent downloads began, and half of them.
    first_byte: Option<f64>,
    first_byte_median: Option<f64>,
    /// The bytes a second of the median download, and that which the slowest 5% stay under.
    rate: Option<f64>,
    rate_slowest: Option<f64>,
}

/// How far the latest revocation has come.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Spread {
    /// The most revocations that any node has applied.
    pub revoked_keys: u64,
    /// The origins and relays that have applied that many.
    pub reached: usize,
    /// All origins and relays, silent ones included.
    pub of: usize,
    /// False if none of them hears from the registry, which may then know of a later revocation.
    #[serde(skip)]
    pub is_current: bool,
}

impl Spread {
    /// Revocations are never undone, so equal counts mean equal sets.
    fn of(readings: &[Reading]) -> Self {
        let followers = readings.iter().filter(|node| node.role != Role::Registry);
        let counts: Vec<_> = followers.map(|node| node.figures.as_ref()?.revoked_keys).collect();
        let revoked_keys = counts.iter().flatten().copied().max().unwrap_or(0);
        let reached = counts.iter().filter(|&&count| count == Some(revoked_keys)).count();
        let is_current = readings.iter().any(Reading::is_current);
        Self { revoked_keys, reached, of: counts.len(), is_current }
    }
}

impl Node {
    fn new(reading: Reading, before: Option<&Self>, counts_for_host: bool) -> Self {
        let rates = before.and_then(|Self { reading: old, .. }| {
            let seconds = (reading.at - old.at).as_secs_f64().max(1e-3);
            Some(reading.metrics.as_ref()?.rates_since(old.metrics.as_ref()?, seconds))
        });
        let metrics = rates.unwrap_or_default();
        let mut rates = Traffic::of(&metrics);
        if counts_for_host {
            rates.junk = rates.junk.kinds().chain(Junk::at_host(&metrics).kinds()).collect();
        }
        let lately = |rate: f64, earlier: fn(&Self) -> Option<Instant>| match rate > 0.0 {
            true => Some(reading.at),
            false => before.and_then(earlier).filter(|at| reading.at - *at < FAILURES_SHOWN_FOR),
        };
        Self {
            trouble: reading.trouble(),
            has_fault: reading.fault().is_some(),
            flooded: rates.is_flood() || holds_many_back(&reading),
            failed_at: lately(rates.failed, |node| node.failed_at),
            turned_away_at: lately(rates.turned_away, |node| node.turned_away_at),
            rates,
            reading,
        }
    }
}

fn holds_many_back(reading: &Reading) -> bool {
    reading.figures.as_ref().zip(reading.metrics.as_ref()).is_some_and(|(figures, metrics)| {
        let all = metrics.sum("data_connections") + metrics.sum("http_connections");
        let beyond_a_crowd = figures.held_back.saturating_sub(HARMLESS_HELD_BACK_MAX);
        let bots = beyond_a_crowd.max(metrics.sum("serve_bots") as u64);
        bots >= HELD_BACK_MIN && bots as f64 > all * HELD_BACK_SHARE_MIN
    })
}

impl Overview {
    /// Reads every node twice, half a second apart.
    pub fn glance(members: &[Member]) -> Self {
        let mut overview = Self::default();
        overview.update(Instant::now(), survey(members));
        std::thread::sleep(GLANCE_TIME);
        overview.update(Instant::now(), survey(members));
        overview
    }

    /// Whether players are being served.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// How far the latest revocation has come.
    pub fn revocation(&self) -> &Spread {
        &self.revocation
    }

    /// The latest reading of each node that is not expelled, in the order of the members.
    pub fn readings(&self) -> impl Iterator<Item = &Reading> {
        self.nodes.iter().map(|node| &node.reading)
    }

    pub(crate) fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Takes in a survey.
    pub(crate) fn update(&mut self, now: Instant, readings: Vec<Reading>) {
        let before: HashMap<_, _> =
            self.nodes.drain(..).map(|node| (node.reading.id.clone(), node)).collect();
        self.revocation = Spread::of(&readings);
        self.revocation_is_current = self.revocation.is_current;

        // A node with XDP counts its own floods. For others there are only the host's counts, which
        // go to its first edge, the likeliest target, or else to another node.
        let lacks_xdp = |node: &&Reading| node.figures.as_ref().is_some_and(|it| !it.xdp);
        let mut answering: Vec<_> = readings.iter().filter(lacks_xdp).collect();
        answering.sort_by_key(|node| Reverse(node.role == Role::Edge));
        let mut hosts = HashSet::new();
        answering.retain(|node| hosts.insert(node.addresses.admin.ip()));
        let for_hosts: HashSet<_> = answering.iter().map(|node| node.id.clone()).collect();

        self.nodes.extend(readings.into_iter().map(|reading| {
            let (before, for_host) = (before.get(&reading.id), for_hosts.contains(&reading.id));
            Node::new(reading, before, for_host)
        }));
        self.junk = self.nodes.iter().flat_map(|node| node.rates.junk.kinds()).collect();
        let edges = || self.nodes.iter().filter(|node| node.reading.role == Role::Edge);
        self.first_bytes.update(edges().map(|edge| &edge.rates.first_bytes));
        self.download_rates.update(edges().map(|edge| &edge.rates.download_rates));
        self.verdict = self.verdict.next(now, &self.nodes);
        if self.history.len() == HISTORY_POINTS_MAX {
            self.history.pop_front();
        }
        let seconds = (now - *self.began.get_or_insert(now)).as_secs_f64();
        self.history.push_back(self.point(seconds));
    }

    fn point(&self, seconds: f64) -> Point {
        let edges = || self.nodes.iter().filter(|node| node.reading.role == Role::Edge);
        let at_edges =
            |rate: fn(&Traffic) -> f64| edges().fold(0.0, |sum, node| sum + rate(&node.rates));
        let (hits, misses) = (at_edges(|rates| rates.hits), at_edges(|rates| rates.misses));
        Point {
            seconds,
            goodput: at_edges(|rates| rates.content_bytes),
            failed: at_edges(|rates| rates.failed),
            hit_ratio: (hits + misses > 0.0).then(|| hits / (hits + misses)),
            attack: self.junk.total(),
            first_byte: self.first_bytes.quantile(0.95),
            first_byte_median: self.first_bytes.quantile(0.5),
            rate: self.download_rates.quantile(0.5),
            rate_slowest: self.download_rates.quantile(0.05),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{overview_of, reading};

    #[test]
    fn goodput_counts_content_from_edges_only_and_survives_a_restart() {
        let surveys = [100, 300, 10].map(|bytes| {
            let page = format!("serve_content_bytes {bytes}\nhttp_sent_bytes {}", 9 * bytes);
            vec![reading("core-0", &page), reading("edge-0", &page)]
        });
        let goodput: Vec<_> = overview_of(surveys).history.iter().map(|it| it.goodput).collect();
        assert_eq!(goodput, [0.0, 200.0, 0.0]);
    }

    #[test]
    fn a_flood_of_syns_is_counted_once_for_a_host_with_several_nodes() {
        let overview = overview_of([7000, 8000].map(|count| {
            let page = format!("filter_host_tcp{{event=\"syn_cookie_sent\"}} {count}");
            ["core-0", "edge-0", "edge-1"].map(|id| reading(id, &page)).into()
        }));
        assert_eq!(Vec::from_iter(overview.junk.kinds()), [("SYNs", 1000.0)]);
        assert!(overview.nodes[1].flooded);
    }

    #[test]
    fn what_a_crowd_of_players_causes_is_no_flood() {
        let asks = |rate| {
            format!("relay_refusals{{reason=\"not_found\"}} {rate}\nserve_excess_asks {rate}")
        };
        for (page, is_flooded) in [
            (asks(2000), false),
            (asks(2000) + "\nserve_bot_asks 300", true),
            (asks(20_000), true),
            ("serve_debtors 200\ndata_connections 200".into(), false),
            ("serve_debtors 200\ndata_connections 200\nserve_bots 100".into(), true),
            ("serve_debtors 2000\ndata_connections 2000".into(), true),
        ] {
            let overview = overview_of(["", &page].map(|page| vec![reading("edge-0", page)]));
            assert_eq!(overview.nodes[0].flooded, is_flooded, "{page}");
        }
    }

    #[test]
    fn a_revocation_has_not_reached_a_node_that_is_behind_or_silent() {
        let nodes = [
            reading("edge-0", "follower_keys_revoked 2\nfollower_lease_age_seconds 5"),
            reading("edge-1", "follower_keys_revoked 1"),
            reading("edge-2", ""),
        ];
        let expected = Spread { revoked_keys: 2, reached: 1, of: 3, is_current: false };
        assert_eq!(Spread::of(&nodes), expected);
    }
}
