//! Sorts a node's counters into content, failed requests and each kind of junk.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::Metrics;
use crate::experience::Buckets;
use crate::limits::{FLOOD_RATE_MIN, HARMLESS_RATE_MAX};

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
    /// The part of the junk that players who are starting can account for.
    #[serde(skip)]
    pub harmless_junk: f64,
    #[serde(skip)]
    pub first_bytes: Buckets,
    #[serde(skip)]
    pub download_rates: Buckets,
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
    pub fn of(metrics: &Metrics) -> Self {
        let by_reason = |name, reasons: &[&str]| sum_of(metrics, name, "reason", reasons);
        let drops = |reasons: &[&str]| by_reason("filter_drops", reasons);
        let refusals = |reasons: &[&str]| by_reason("relay_refusals", reasons);
        let cuts = |why: &[&str]| by_reason("data_cuts", why) + by_reason("http_cuts", why);
        let responses = |statuses: &[&str]| sum_of(metrics, "http_responses", "status", statuses);

        let (turned_away, to_debtors) =
            (metrics.sum("serve_turned_away"), metrics.sum("serve_debtor_refusals"));
        // "Busy" alone is no failure: it sends a player to the next edge.
        let unserved = refusals(&["unavailable"]) + responses(&["503", "504"]);
        let silent = metrics.sum("data_silent") + metrics.sum("http_silent");
        let unopened = drops(&["no_request", "too_many_connections"]);
        let false_names = refusals(&["not_found", "past_end"]);
        let false_urls = responses(&["404", "405", "416", "426"]);
        let excess_asks = metrics.sum("serve_excess_asks") + refusals(&["unknown_ask"]);
        let asks = false_names + false_urls + excess_asks;
        let junk = [
            ("datagrams", drops(&["datagram", "fragment", "hello", "too_many_requests"])),
            (FORGED, drops(&["malformed", "no_connection", "out_of_window", "forged_icmp"])),
            (SYNS, drops(&["syn"]) + metrics.sum_where("filter_passed", "kind", "flood_syn")),
            ("connections", unopened + silent + cuts(&["rationed", "not_admitted"])),
            ("false names", false_names),
            ("false URLs", false_urls),
            ("excess asks", excess_asks),
        ];
        Self {
            content_bytes: metrics.sum("serve_content_bytes"),
            hits: metrics.sum("relay_hits"),
            misses: metrics.sum("relay_misses"),
            failed: (unserved - to_debtors).max(turned_away)
                + cuts(&["no_content", "no_lease", "no_room"]),
            turned_away,
            first_bytes: Buckets::of(metrics, "serve_first_byte_seconds_bucket"),
            download_rates: Buckets::of(metrics, "serve_rate_bytes_per_second_bucket"),
            junk: junk.into_iter().collect(),
            harmless_junk: (asks - metrics.sum("serve_bot_asks")).max(0.0),
        }
    }

    /// Whether these rates are a flood's.
    pub fn is_flood(&self) -> bool {
        self.junk.total() - self.harmless_junk.min(HARMLESS_RATE_MAX) > FLOOD_RATE_MIN
    }
}

impl Junk {
    /// Floods of TCP packets that no XDP program stopped. The kernel counts them for the whole
    /// host, so they must be added to only one of its nodes. Every host sees a few, so low
    /// rates are left out.
    pub fn at_host(rates: &Metrics) -> Self {
        let events = |events: &[&str]| sum_of(rates, "filter_host_tcp", "event", events);
        let syns = events(&["syn_cookie_sent"]).max(events(&["listener_drop"]));
        let forged = events(&["out_of_window", "forged_icmp"]);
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
