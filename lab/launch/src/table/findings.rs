//! All machines' records together, and which machines were too slow to stand in for the links.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::cast::{Cast, Host};
use crate::options::Peer;
use crate::record::{ByPath, Ending, Played, Record, Served, Shipping, Traffic};

/// A machine is slow if it brought more than this share of packets late. Between servers, TCP sends
/// until the machines' own network is full, so some lateness and loss there limit nothing.
const LATE_SHARE_MAX: ByPath<f64> = ByPath { players: 0.05, backbone: 0.5 };

/// Or if it lost more than this share.
const LOST_SHARE_MAX: ByPath<f64> = ByPath { players: 0.005, backbone: 0.2 };

/// Or if it held a player's packet up for this many seconds.
const STALL_SECONDS_MAX: f64 = 2.0;

/// Or if its players or servers waited for a processor for more than this share of the time.
const QUEUED_SHARE_MAX: f64 = 0.25;

/// Or if its disk was this busy for more than that share of the time.
const FULL: f64 = 0.95;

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

fn slowness(record: &Record) -> Option<String> {
    let Record { usage, carrying, .. } = record;
    let ByPath { players, backbone } = carrying;
    let seconds = usage.len().max(1) as f64;
    let full_disk = usage.iter().filter(|it| it.disk > FULL).count();
    let signs = [
        (players.late_share(), LATE_SHARE_MAX.players, "of players' packets came late"),
        (players.lost_share(), LOST_SHARE_MAX.players, "of players' packets were lost, by no link"),
        (backbone.late_share(), LATE_SHARE_MAX.backbone, "of packets between servers came late"),
        (backbone.lost_share(), LOST_SHARE_MAX.backbone, "of packets between servers were lost"),
        (
            record.queued_share(),
            QUEUED_SHARE_MAX,
            "of the time its programs waited for a processor",
        ),
        (full_disk as f64 / seconds, QUEUED_SHARE_MAX, "of the time its disk was busy"),
    ];
    let shown = signs.iter().filter(|(share, most, _)| share > most);
    let mut shown: Vec<_> =
        shown.map(|(share, _, what)| format!("{:.1}% {what}", 100.0 * share)).collect();
    if players.latest_seconds > STALL_SECONDS_MAX {
        shown.push(format!("a link stood still for {:.1} s", players.latest_seconds));
    }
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

    /// The edges and mirrors that it received from, each with its bytes.
    pub fn sources(&self, hosts: &[Seen<'a>]) -> impl Iterator<Item = (Seen<'a>, f64)> {
        let all = self.traffic.sources.iter();
        let all = all.filter_map(|(&from, &bytes)| Some((*hosts.get(from)?, bytes as f64)));
        all.filter(|(source, _)| source.host.kind.serves_players())
    }

    /// The share of its bytes that came from such edges.
    pub fn share_from(&self, hosts: &[Seen<'a>], is_wanted: impl Fn(&Seen) -> bool) -> f64 {
        let wanted = self.sources(hosts).filter(|(edge, _)| is_wanted(edge));
        wanted.fold(0.0, |sum, (_, bytes)| sum + bytes) / self.traffic.received.total().max(1.0)
    }
}
