//! The filter's counters. The kernel keeps them, so they are read when the metrics are.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::{fmt, fs};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::Shared;
use crate::rules::Verdict;

/// The kernel's own counters that show a flood of TCP, under the names that they are given here.
const HOST_EVENTS: [(&str, &[&str]); 5] = [
    ("segment", &["Tcp:InSegs"]),
    ("syn_cookie_sent", &["TcpExt:SyncookiesSent"]),
    ("listener_drop", &["TcpExt:ListenDrops"]),
    (
        "out_of_window",
        &[
            "TcpExt:TCPChallengeACK",
            "TcpExt:TCPACKSkippedChallenge",
            "TcpExt:TCPACKSkippedSeq",
            "TcpExt:TCPACKSkippedPAWS",
        ],
    ),
    ("forged_icmp", &["TcpExt:OutOfWindowIcmps"]),
];

pub(crate) fn register(shared: &Arc<Shared>, registry: &mut Registry) {
    let reader = Box::new(Reader(Arc::downgrade(shared)));
    registry.sub_registry_with_prefix("filter").register_collector(reader);
}

#[derive(Debug)]
struct Reader(Weak<Shared>);

impl Collector for Reader {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(shared) = self.0.upgrade() else { return Ok(()) };
        let tenants = shared.tenants.read().clone();
        let counted = |verdict| tenants.iter().map(|tenant| tenant.counted(verdict)).sum::<u64>();

        let help = "Whether the XDP program filters all of the node's ports.";
        let in_use = i64::from(shared.uses_xdp());
        encoder.encode_descriptor("xdp", help, None, MetricType::Gauge)?.encode_gauge(&in_use)?;

        let help =
            "Whether the cores that receive are short of time, so that the node sends frugally.";
        let is_short = i64::from(shared.is_receiving_short.load(Relaxed));
        let gauge = encoder.encode_descriptor("receiving_short", help, None, MetricType::Gauge);
        gauge?.encode_gauge(&is_short)?;

        let help =
            "The share of packets that were lately lost while those cores were short of time.";
        let lost = i64::from(shared.lost_percent.load(Relaxed));
        let gauge = encoder.encode_descriptor("lost_percent", help, None, MetricType::Gauge);
        gauge?.encode_gauge(&lost)?;

        let at_socket = shared.sink.as_ref().map_or(0, |sink| sink.dropped())
            + shared.dropped_by_edge.load(Relaxed);
        let drops = [
            ("datagram", counted(Verdict::Datagram) + at_socket),
            ("hello", counted(Verdict::Welcome)),
            ("copy", counted(Verdict::Copy)),
            ("too_many_requests", counted(Verdict::TooManyRequests)),
            ("fragment", counted(Verdict::Fragment)),
            ("malformed", counted(Verdict::Malformed)),
            ("syn", counted(Verdict::Cookie)),
            ("no_connection", counted(Verdict::NoConnection) + counted(Verdict::Stray)),
            ("out_of_window", counted(Verdict::OutOfWindow)),
            ("forged_icmp", counted(Verdict::ForgedIcmp)),
            ("closed", counted(Verdict::Closed)),
            ("no_request", counted(Verdict::Deferred)),
            ("too_many_connections", counted(Verdict::Rationed)),
        ];
        family(
            &mut encoder,
            "drops",
            "Packets that the filter kept from the node.",
            "reason",
            drops,
        )?;
        let passed = [
            ("segment", counted(Verdict::Fits)),
            ("handed_over", counted(Verdict::HandedOver)),
            ("syn", counted(Verdict::Syn)),
            ("flood_syn", counted(Verdict::FloodSyn)),
            ("hello", counted(Verdict::Hello)),
            ("requests", counted(Verdict::Requests)),
            ("handshake", counted(Verdict::Handshake)),
        ];
        family(
            &mut encoder,
            "passed",
            "Packets that the XDP program let through.",
            "kind",
            passed,
        )?;

        let help = "Honest acknowledgements that were dropped because a later one repeats them.";
        let thinned = encoder.encode_descriptor("thinned_acks", help, None, MetricType::Counter);
        thinned?.encode_counter::<NoLabelSet, _, u64>(&counted(Verdict::Thinned), None)?;

        let host = host_counters();
        let total = |names: &[&str]| names.iter().filter_map(|&name| host.get(name)).sum();
        let events = HOST_EVENTS.map(|(event, names)| (event, total(names)));
        family(
            &mut encoder,
            "host_tcp",
            "The kernel's counts, for all programs on the host.",
            "event",
            events,
        )
    }
}

fn family<const N: usize>(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    label: &str,
    counts: [(&str, u64); N],
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    counts.into_iter().try_for_each(|(value, count)| {
        family.encode_family(&[(label, value)])?.encode_counter::<NoLabelSet, _, u64>(&count, None)
    })
}

/// Each group of counters is a line of names and a line of values, both led by the group's name.
fn host_counters() -> HashMap<String, u64> {
    let read =
        |file| fs::read_to_string(format!("/proc/thread-self/net/{file}")).unwrap_or_default();
    let (text, mut counters) = (read("snmp") + &read("netstat"), HashMap::new());
    let mut lines = text.lines().map(str::split_whitespace);
    while let (Some(mut names), Some(values)) = (lines.next(), lines.next()) {
        let group = names.next().unwrap_or_default();
        let named = |(name, value): (&str, &str)| {
            Some((format!("{group}{name}"), value.parse::<u64>().ok()?))
        };
        counters.extend(names.zip(values.skip(1)).filter_map(named));
    }
    counters
}
