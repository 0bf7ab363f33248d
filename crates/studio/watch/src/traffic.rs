//! Sorts a node's counters into content, failed requests and each kind of junk.

use std::collections::BTreeMap;

use ridgeline_proof::Role;
use serde::Serialize;

use crate::Metrics;
use crate::limits::FLOOD_RATE_MIN;

/// Counts since a node started, or rates, as the metrics that they were read from are.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Traffic {
    /// Verified content only, with no headers, proofs or error pages.
    pub content_bytes: f64,
    pub hits: f64,
    pub misses: f64,
    /// Requests that were refused or cut short through no fault of the asker.
    pub failed: f64,
    /// Those of them that were refused because the node was past its capacity.
    pub turned_away: f64,
    pub junk: Junk,
}

/// What floods are made of, by the name that an operator is shown. Absent kinds are left out.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Junk(BTreeMap<&'static str, f64>);

const FORGED: &str = "forged segments";
const SYNS: &str = "SYNs";

fn sum_of(metrics: &Metrics, name: &str, key: &str, values: &[&str]) -> f64 {
    values.iter().map(|value| metrics.sum_where(name, key, value)).sum()
}

impl Traffic {
    pub fn of(role: Role, metrics: &Metrics) -> Self {
        let by_reason = |name, reasons: &[&str]| sum_of(metrics, name, "reason", reasons);
        let drops = |reasons: &[&str]| by_reason("filter_drops", reasons);
        let refusals = |reasons: &[&str]| by_reason("relay_refusals", reasons);
        let cuts = |why: &[&str]| by_reason("data_cuts", why) + by_reason("http_cuts", why);
        let responses = |statuses: &[&str]| sum_of(metrics, "http_responses", "status", statuses);
        let excess = |all, used| (metrics.sum(all) - metrics.sum(used)).max(0.0);

        // `busy` is also the answer to a bot that asks for bulletins without a pause.
        let (busy, turned_away) = (refusals(&["busy"]), metrics.sum("serve_turned_away"));
        // A child relay keeps idle connections open, and a player has no reason to. Players' many
        // asks hide the connections that make none, until those time out.
        let unused = match role {
            Role::Edge => {
                excess("data_accepted", "serve_asks").max(by_reason("data_cuts", &["timed_out"]))
                    + excess("http_accepted", "http_responses")
            }
            _ => 0.0,
        };
        // A connection that was cut for junk has usually asked for nothing, too.
        let cut = cuts(&["malformed", "handshake", "not_admitted", "rationed", "evicted"]);
        let junk = [
            ("datagrams", drops(&["datagram", "fragment"])),
            (FORGED, drops(&["malformed", "no_connection", "out_of_window", "forged_icmp"])),
            (SYNS, drops(&["syn"])),
            ("connections", drops(&["blocked", "too_many_connections"]) + unused.max(cut)),
            ("false names", refusals(&["not_found", "past_end"])),
            ("false URLs", responses(&["404", "405", "416", "426"])),
            ("excess asks", (busy - turned_away).max(0.0)),
        ];
        Self {
            content_bytes: metrics.sum("serve_content_bytes"),
            hits: metrics.sum("relay_hits"),
            misses: metrics.sum("relay_misses"),
            failed: refusals(&["unavailable"])
                + busy.min(turned_away)
                + responses(&["503", "504"])
                + cuts(&["no_content", "no_lease", "no_room"]),
            turned_away,
            junk: junk.into_iter().collect(),
        }
    }
}

impl Junk {
    /// Floods of TCP packets that no XDP program stopped. The kernel counts them for the whole
    /// host, so they must be added to only one of its nodes. Every host resets a few connections,
    /// so low rates are left out.
    pub fn at_host(rates: &Metrics) -> Self {
        let events = |events: &[&str]| sum_of(rates, "filter_host_tcp", "event", events);
        let syns = events(&["syn_cookie_sent"]).max(events(&["listener_drop"]));
        let forged = events(&["reset_sent", "out_of_window", "forged_icmp"]);
        [(FORGED, forged), (SYNS, syns)]
            .into_iter()
            .filter(|(_, rate)| *rate > FLOOD_RATE_MIN)
            .collect()
    }

    pub fn total(&self) -> f64 {
        self.0.values().fold(0.0, |total, count| total + count)
    }

    pub fn kinds(&self) -> impl Iterator<Item = (&'static str, f64)> {
        self.0.iter().map(|(kind, count)| (*kind, *count))
    }
}

impl FromIterator<(&'static str, f64)> for Junk {
    fn from_iter<I: IntoIterator<Item = (&'static str, f64)>>(counts: I) -> Self {
        let mut kinds = BTreeMap::new();
        for (kind, count) in counts.into_iter().filter(|(_, count)| *count > 0.0) {
            *kinds.entry(kind).or_default() += count;
        }
        Self(kinds)
    }
}
