//! All machines' records together, and which machines were too slow to stand in for the links.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::cast::{Cast, Host, Kind};
use crate::options::Peer;
use crate::record::{Ending, Played, Record, Served, Shipping, Traffic};

/// A machine is slow if it brought more than this share of its packets late,
const LATE_SHARE_MAX: f64 = 0.05;

/// or lost more than this share,
const LOST_SHARE_MAX: f64 = 0.005;

/// or had its processors or its disk this full,
const FULL: f64 = 0.95;

/// for more than this share of the launch.
const FULL_SHARE_MAX: f64 = 0.2;

pub struct Findings<'a> {
    pub cast: &'a Cast,
    pub peer: Option<Peer>,
    /// By each machine's place in the list: its record, or why it has none.
    pub records: BTreeMap<usize, Result<Record, String>>,
    pub shipping: Option<Shipping>,
}

/// All that is known of one host.
#[derive(Clone, Copy)]
pub struct Seen<'a> {
    pub host: &'a Host,
    /// `None` if its machine was lost.
    pub machine: Option<usize>,
    pub traffic: &'a Traffic,
    pub served: Option<&'a Served>,
    pub played: Option<&'a Played>,
}

impl Findings<'_> {
    pub fn machines(&self) -> impl Iterator<Item = (usize, &Record)> {
        self.records.iter().filter_map(|(&place, record)| Some((place, record.as_ref().ok()?)))
    }

    /// In the order of the cast.
    pub fn hosts(&self) -> Vec<Seen<'_>> {
        static NONE: LazyLock<Traffic> = LazyLock::new(Traffic::default);
        let unseen =
            |host| Seen { host, machine: None, traffic: &NONE, served: None, played: None };
        let mut hosts: Vec<_> = self.cast.hosts.iter().map(unseen).collect();
        for (place, record) in self.machines() {
            for index in &record.hosts {
                let Some(seen) = hosts.get_mut(*index) else { continue };
                seen.machine = Some(place);
                seen.traffic = record.traffic.get(index).unwrap_or(&NONE);
                seen.served = record.servers.get(index);
                seen.played = record.players.get(index);
            }
        }
        hosts
    }

    /// Each slow machine, with what shows it.
    pub fn slow_machines(&self) -> BTreeMap<usize, String> {
        self.machines().filter_map(|(place, record)| Some((place, slowness(record)?))).collect()
    }
}

fn slowness(Record { usage, carrying, .. }: &Record) -> Option<String> {
    let packets = (carrying.delivered + carrying.lost).max(1) as f64;
    let seconds = usage.len().max(1) as f64;
    let full_processors = usage.iter().filter(|it| it.computing + it.stolen > FULL).count();
    let full_disk = usage.iter().filter(|it| it.disk > FULL).count();
    let signs = [
        (carrying.late as f64 / packets, LATE_SHARE_MAX, "of its packets came late"),
        (carrying.lost as f64 / packets, LOST_SHARE_MAX, "of its packets were lost, by no link"),
        (full_processors as f64 / seconds, FULL_SHARE_MAX, "of the time its processors were full"),
        (full_disk as f64 / seconds, FULL_SHARE_MAX, "of the time its disk was full of work"),
    ];
    let shown = signs.iter().filter(|(share, most, _)| share > most);
    let shown: Vec<_> =
        shown.map(|(share, _, what)| format!("{:.1}% {what}", 100.0 * share)).collect();
    (!shown.is_empty()).then(|| shown.join(", and "))
}

impl<'a> Seen<'a> {
    /// A player's part, if it ended with the right bytes.
    pub fn success(&self) -> Option<&'a Played> {
        self.played.filter(|played| played.ending == Ending::Right)
    }

    /// Infinite for a player who did not.
    pub fn finished(&self) -> f64 {
        self.success().map_or(f64::INFINITY, |played| played.ended)
    }

    /// The edges that it received from, each with its bytes.
    pub fn sources(&self, hosts: &[Seen<'a>]) -> impl Iterator<Item = (Seen<'a>, f64)> {
        let all = self.traffic.sources.iter();
        let all = all.filter_map(|(&from, &bytes)| Some((*hosts.get(from)?, bytes as f64)));
        all.filter(|(source, _)| source.host.kind == Kind::Edge)
    }

    /// The share of its bytes that came from such edges.
    pub fn share_from(&self, hosts: &[Seen<'a>], is_wanted: impl Fn(&Seen) -> bool) -> f64 {
        let wanted = self.sources(hosts).filter(|(edge, _)| is_wanted(edge));
        wanted.fold(0.0, |sum, (_, bytes)| sum + bytes) / self.traffic.received.total().max(1.0)
    }
}
