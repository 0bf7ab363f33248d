//! The table of where a launch's time went. It is worked out from the records alone.
//!
//! A time is in seconds since the first player could start. A player who failed never finishes, so
//! a figure that depends on one is infinite, which JSON shows as `null`.

mod findings;
mod spread;
mod tail;
#[cfg(test)]
mod tests;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

pub use self::findings::Findings;
use self::findings::Seen;
use self::spread::{Spread, mean, percent};
use self::tail::Tail;
use crate::cast::Kind;
use crate::limit::{Fault, Limit, on_wire, wire_need};
use crate::options::Peer;
use crate::record::{Ending, Played, Record, Shipping, Usage};
use crate::shape::{REGIONS, Shape};

/// A launch is not valid if slow machines touched more than this share of its players.
const SLOWED_SHARE_MAX: f64 = 0.1;

/// A relay is filled when it has this share of all that it will fetch.
const FILLED: f64 = 0.95;

/// A player's download has begun when it has this share of its need, and an edge has served it that
/// has sent as much.
const BEGUN: f64 = 0.01;

/// It has ended when all but this many bytes have come. Acknowledgements and goodbyes follow it.
const AFTER_THE_END_BYTES: f64 = 10_000.0;

/// The time over which the use of each region's uplinks is given.
const SPELL_SECONDS: f64 = 10.0;

/// Named figures, in the order in which they are shown.
type Rows<T> = Vec<(String, T)>;

/// What `ridgeline lab launch` prints.
#[derive(Debug, Serialize)]
pub struct Table {
    /// Whether the figures are those of the links, and not of the machines that stood in for them.
    valid: bool,
    invalid_because: Vec<String>,
    peer: Option<Peer>,
    shape: Shape,
    players: usize,
    /// Players who did not end with the right bytes, and how many for each cause.
    failed: usize,
    failures: BTreeMap<String, usize>,
    limit_seconds: f64,
    limit: Limit,
    finished_seconds: Spread,
    last_over_limit: f64,
    abroad_percent: f64,
    /// By what launchers say they received, with proofs and without the network's headers.
    beyond_need_percent: f64,
    /// By what crossed their lines, against full frames of TCP.
    beyond_need_on_lines_percent: f64,
    /// Packets that found a line's queue full.
    overflowed_percent: f64,
    shipping: Option<Shipping>,
    #[serde(serialize_with = "as_object")]
    phases_seconds: Rows<Spread>,
    #[serde(serialize_with = "as_object")]
    finished_seconds_by_group: Rows<Spread>,
    #[serde(serialize_with = "as_object")]
    one_player: Rows<Spread>,
    #[serde(serialize_with = "as_object")]
    relays: Rows<f64>,
    /// These two are until 90% of the players had finished.
    #[serde(serialize_with = "as_object")]
    time_spent_percent: Rows<f64>,
    #[serde(serialize_with = "as_object")]
    machines: Rows<Machines>,
    /// For each region, in each ten seconds.
    #[serde(serialize_with = "as_object")]
    uplinks_used_percent: Rows<Vec<f64>>,
    tail: Tail,
    slow_machines: BTreeMap<usize, String>,
    /// Players on those, or with most of their bytes from edges on those.
    slowed_players: usize,
    processors: BTreeSet<String>,
    /// Faults and nodes that ended by themselves, and how many of each.
    mishaps: BTreeMap<String, usize>,
}

/// The machines that mostly have one kind of host.
#[derive(Debug, Serialize)]
struct Machines {
    count: usize,
    computing_percent: f64,
    busiest_computing_percent: f64,
    stolen_percent: f64,
    disk_percent: f64,
    late_percent: f64,
    lost_percent: f64,
}

fn as_object<T: Serialize, S: serde::Serializer>(rows: &Rows<T>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(rows.iter().map(|(name, value)| (name, value)))
}

fn rows<T>(rows: impl IntoIterator<Item = (&'static str, T)>) -> Rows<T> {
    rows.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

fn count(names: impl IntoIterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for name in names {
        *counts.entry(name).or_default() += 1;
    }
    counts
}

impl Table {
    pub(crate) fn of(findings: &Findings) -> Self {
        let launch = Launch::new(findings);
        let Launch { players, .. } = &launch;
        let limit = Limit::of(findings.cast);
        let finished_seconds = Spread::of(players.iter().map(Seen::finished));
        let failures = count(players.iter().filter_map(|player| match player.played {
            None => Some("its machine was lost".to_owned()),
            Some(Played { ending: Ending::Right, .. }) => None,
            Some(Played { ending: Ending::Wrong, .. }) => Some("wrong bytes".to_owned()),
            Some(Played { ending: Ending::Failed(why), .. }) => Some(why.clone()),
        }));
        let succeeded = || launch.succeeded();
        let need: f64 =
            succeeded().map(|(it, _)| findings.cast.game.need(it.host.holds) as f64).sum();
        let on_lines: f64 = succeeded().map(|(it, _)| wire_need(findings.cast, it.host)).sum();
        let received = |player: &Seen| player.traffic.received.total();
        let abroad = |player: &Seen| received(player) * launch.share_from_abroad(player);
        let invalid_because = launch.invalid_because();
        Self {
            valid: invalid_because.is_empty(),
            invalid_because,
            peer: findings.peer,
            shape: findings.cast.shape.clone(),
            players: players.len(),
            failed: failures.values().sum(),
            failures,
            limit_seconds: limit.seconds(),
            limit,
            finished_seconds,
            last_over_limit: finished_seconds.last / limit.seconds(),
            abroad_percent: percent(
                players.iter().map(abroad).sum(),
                players.iter().map(received).sum(),
            ),
            beyond_need_percent: percent(
                succeeded().map(|it| it.1.bytes).sum::<f64>() - need,
                need,
            ),
            beyond_need_on_lines_percent: percent(
                succeeded().map(|it| received(it.0)).sum::<f64>() - on_lines,
                on_lines,
            ),
            overflowed_percent: percent(
                players.iter().map(|it| it.traffic.overflowed as f64).sum(),
                players.iter().map(|it| it.traffic.offered as f64).sum(),
            ),
            shipping: findings.shipping,
            phases_seconds: launch.phases(),
            finished_seconds_by_group: launch.groups(),
            one_player: launch.one_player(),
            relays: launch.relays(),
            time_spent_percent: launch.time_spent(),
            machines: launch.machines(),
            uplinks_used_percent: launch.uplinks_by_region(),
            tail: Tail::of(&launch),
            slowed_players: launch.slowed(),
            processors: findings.machines().map(|(_, record)| record.processor.clone()).collect(),
            mishaps: launch.mishaps(),
            slow_machines: launch.slow,
        }
    }
}

/// The records, as the table's parts ask for them.
struct Launch<'a> {
    findings: &'a Findings<'a>,
    hosts: Vec<Seen<'a>>,
    players: Vec<Seen<'a>>,
    slow: BTreeMap<usize, String>,
    /// When the last player ended, well or not.
    end: f64,
    /// When 90% had finished, or that end if they never did.
    most: f64,
}

impl<'a> Launch<'a> {
    fn new(findings: &'a Findings<'a>) -> Self {
        let hosts = findings.hosts();
        let players: Vec<_> =
            hosts.iter().copied().filter(|it| it.host.kind == Kind::Player).collect();
        let end = players.iter().filter_map(|it| Some(it.played?.ended)).fold(0.0, f64::max);
        let most = Spread::of(players.iter().map(Seen::finished)).p90.min(end);
        Self { findings, hosts, players, slow: findings.slow_machines(), end, most }
    }

    fn all(&self, kind: Kind) -> impl Iterator<Item = &Seen<'a>> {
        self.hosts.iter().filter(move |seen| seen.host.kind == kind)
    }

    fn succeeded(&self) -> impl Iterator<Item = (&Seen<'a>, &'a Played)> {
        self.players.iter().filter_map(|player| Some((player, player.success()?)))
    }

    fn share_from_abroad(&self, player: &Seen<'a>) -> f64 {
        player.share_from(&self.hosts, |edge| edge.host.region != player.host.region)
    }

    fn is_slowed(&self, player: &Seen<'a>) -> bool {
        let is_on_one = |seen: &Seen| seen.machine.is_some_and(|it| self.slow.contains_key(&it));
        is_on_one(player) || player.share_from(&self.hosts, is_on_one) > 0.5
    }

    fn slowed(&self) -> usize {
        self.players.iter().filter(|player| self.is_slowed(player)).count()
    }

    fn invalid_because(&self) -> Vec<String> {
        let lost = self.findings.records.iter().filter_map(|(place, record)| {
            Some(format!("machine {place} has no results: {}", record.as_ref().err()?))
        });
        let mut reasons: Vec<_> = lost.collect();
        if self.players.iter().any(|it| it.played.is_some_and(|it| it.ending == Ending::Wrong)) {
            reasons.push("a player reported success, and has wrong bytes".to_owned());
        }
        if self.slowed() as f64 > SLOWED_SHARE_MAX * self.players.len() as f64 {
            reasons.extend(
                self.slow.iter().map(|(place, why)| format!("machine {place} was slow: {why}")),
            );
        }
        reasons
    }

    /// When a player's download had begun, and when it had ended.
    fn download(&self, player: &Seen, played: &Played) -> (f64, f64) {
        let received = &player.traffic.received;
        let within = |at: f64| at.clamp(played.began, played.ended);
        let begun = received.reached(BEGUN * wire_need(self.findings.cast, player.host));
        (within(begun), within(received.reached(received.total() - AFTER_THE_END_BYTES).max(begun)))
    }

    fn phases(&self) -> Rows<Spread> {
        let relays = self.all(Kind::Core).chain(self.all(Kind::Edge));
        let heard = Spread::of(relays.filter_map(|relay| relay.served?.heard_of_move));
        let patch = self.findings.cast.shape.patch_bytes as f64;
        let filled = |kind| {
            let fetched = self.all(kind).map(|relay| &relay.traffic.fetched);
            let fetched = fetched.filter(|bytes| bytes.total() > BEGUN * patch);
            Spread::of(fetched.map(|bytes| bytes.reached(FILLED * bytes.total())))
        };
        let downloads = || self.succeeded().map(|(player, played)| self.download(player, played));
        rows([
            ("the_move_reaches_relays", heard),
            ("cores_are_filled", filled(Kind::Core)),
            ("edges_are_filled", filled(Kind::Edge)),
            ("downloads_have_begun", Spread::of(downloads().map(|it| it.0))),
            ("downloads_have_ended", Spread::of(downloads().map(|it| it.1))),
            ("players_have_finished", Spread::of(self.players.iter().map(Seen::finished))),
        ])
    }

    fn groups(&self) -> Rows<Spread> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let newest = self.findings.cast.game.newest();
        for player in &self.players {
            let holds = match player.host.holds {
                None => "new_installs".to_owned(),
                Some(version) => format!("{}_behind", newest - version),
            };
            let machine =
                if self.is_slowed(player) { "slowed_by_machines" } else { "on_sound_machines" };
            let names = [
                format!("in_{}", REGIONS[player.host.region]),
                format!("on_{}_mbit", player.host.mbit),
                holds,
                format!("launcher_{}", player.played.map_or(0, |played| played.launcher)),
                machine.to_owned(),
            ];
            for key in names.into_iter().enumerate() {
                groups.entry(key).or_default().push(player.finished());
            }
        }
        groups.retain(|_, times| times.len() < self.players.len());
        groups.into_iter().map(|((_, name), times)| (name, Spread::of(times))).collect()
    }

    /// The edges that a player sent anything to, and whether each is in its region.
    fn contacts(&self, player: &Seen) -> impl Iterator<Item = (usize, bool)> {
        let hosts = player.traffic.contacted.iter().filter_map(|&index| self.hosts.get(index));
        let edges = hosts.map(|seen| seen.host).filter(|host| host.kind == Kind::Edge);
        edges.map(|edge| (edge.number, edge.region == player.host.region))
    }

    fn one_player(&self) -> Rows<Spread> {
        let each = |figure: &dyn Fn(&Seen<'a>, &Played) -> f64| {
            Spread::of(self.succeeded().map(|(player, played)| figure(player, played)))
        };
        let need = |player: &Seen| wire_need(self.findings.cast, player.host);
        let contacted =
            |player: &Seen, at_home| self.contacts(player).filter(|it| it.1 == at_home).count();
        let senders = |it: &Seen<'a>| {
            it.sources(&self.hosts).filter(|from| from.1 >= BEGUN * need(it)).count()
        };
        rows([
            ("seconds_in_all", each(&|_, played| played.ended - played.began)),
            ("seconds_to_begin", each(&|it, played| self.download(it, played).0 - played.began)),
            (
                "seconds_downloading",
                each(&|it, played| {
                    let (begun, ended) = self.download(it, played);
                    ended - begun
                }),
            ),
            ("seconds_stalled_in_that", each(&|_, played| played.stalled_seconds)),
            ("seconds_to_install", each(&|it, played| played.ended - self.download(it, played).1)),
            (
                "times_its_lines_least",
                each(&|it, played| {
                    (played.ended - played.began) * it.host.bytes_per_second() / need(it)
                }),
            ),
            ("processor_seconds", each(&|_, played| played.processor_seconds)),
            ("edges_contacted_at_home", each(&|it, _| contacted(it, true) as f64)),
            ("edges_contacted_abroad", each(&|it, _| contacted(it, false) as f64)),
            ("edges_that_served_it", each(&|it, _| senders(it) as f64)),
        ])
    }

    fn relays(&self) -> Rows<f64> {
        let mut sessions = vec![0.0; self.findings.cast.shape.edges()];
        for (edge, _) in self.players.iter().flat_map(|player| self.contacts(player)) {
            sessions[edge] += 1.0;
        }
        let sessions = Spread::of(sessions);
        let used: Vec<_> =
            self.all(Kind::Edge).map(|edge| uplinks_used([edge], 0.0, self.most)).collect();
        let patch = on_wire(self.findings.cast.shape.patch_bytes);
        let copies =
            |kind| self.all(kind).map(|relay| relay.traffic.fetched.total()).sum::<f64>() / patch;
        let edges = || self.all(Kind::Edge).filter_map(|edge| edge.served);
        let mut figures = rows([
            ("sessions_on_the_median_edge", sessions.half),
            ("sessions_on_the_busiest_edge", sessions.last),
            ("busiest_over_median_sessions", sessions.last / sessions.half),
            ("fullest_over_mean_uplink", Spread::of(used.clone()).last / mean(used)),
            ("copies_fetched_by_cores", copies(Kind::Core)),
            ("copies_fetched_by_edges", copies(Kind::Edge)),
            ("refusals_as_busy", edges().fold(0.0, |sum, it| sum + it.turned_away)),
            (
                "an_edges_processor_percent",
                percent(mean(edges().map(|it| it.processor_seconds)), self.end),
            ),
        ]);
        let is_flooded =
            |edge: &&Seen| edge.served.is_some_and(|it| it.fault == Some(Fault::Flooded));
        let flooded: Vec<_> = self.all(Kind::Edge).filter(is_flooded).collect();
        if let Some(from) = Limit::of(self.findings.cast).faults_at.filter(|_| !flooded.is_empty())
        {
            figures.extend(rows([
                ("flood_packets_a_second", mean(edges().filter_map(|it| it.flood_rate))),
                ("flooded_uplinks_used_percent", uplinks_used(flooded, from, self.most)),
            ]));
        }
        figures
    }

    /// A player's time counts from its start. While it downloads, it is receiving for as long as its
    /// bytes fill its line, and waits for edges otherwise.
    fn time_spent(&self) -> Rows<f64> {
        let [mut beginning, mut receiving, mut waiting, mut installing] = [0.0; 4];
        for (player, played) in self.succeeded() {
            let (begun, ended) = self.download(player, played);
            let [began, begun, ended, finished] =
                [played.began, begun, ended, played.ended].map(|at| at.min(self.most));
            let bytes = player.traffic.received.until(ended) - player.traffic.received.until(begun);
            let busy = (bytes / player.host.bytes_per_second()).min(ended - begun);
            beginning += begun - began;
            receiving += busy;
            waiting += ended - begun - busy;
            installing += finished - ended;
        }
        let whole = beginning + receiving + waiting + installing;
        let sending = uplinks_used(self.all(Kind::Edge), 0.0, self.most);
        rows([
            ("uplinks_sending", sending),
            ("uplinks_idle", 100.0 - sending),
            ("players_beginning", percent(beginning, whole)),
            ("players_receiving", percent(receiving, whole)),
            ("players_waiting_for_edges", percent(waiting, whole)),
            ("players_installing", percent(installing, whole)),
        ])
    }

    fn machines(&self) -> Rows<Machines> {
        let mut kinds = BTreeMap::<_, Vec<&Record>>::new();
        for (_, record) in self.findings.machines() {
            let middle =
                record.hosts.get(record.hosts.len() / 2).and_then(|&it| self.hosts.get(it));
            let name = match middle.map(|seen| seen.host.kind) {
                _ if self.findings.records.len() == 1 => "all",
                Some(Kind::Player) => "players",
                Some(Kind::Edge) => "edges",
                Some(Kind::Core) => "cores",
                _ => "others",
            };
            kinds.entry(name).or_default().push(record);
        }
        let sum_up = |records: Vec<&Record>| {
            let each = |share: fn(&Usage) -> f64| {
                let until_most =
                    |it: &&Record| mean(it.usage.iter().take(self.most.ceil() as usize).map(share));
                records.iter().map(until_most).map(|share| 100.0 * share).collect::<Vec<_>>()
            };
            let packets =
                |count: fn(&Record) -> u64| records.iter().map(|it| count(it) as f64).sum();
            let all = packets(|it| it.carrying.delivered + it.carrying.lost);
            Machines {
                count: records.len(),
                computing_percent: mean(each(|it| it.computing)),
                busiest_computing_percent: Spread::of(each(|it| it.computing)).last,
                stolen_percent: mean(each(|it| it.stolen)),
                disk_percent: mean(each(|it| it.disk)),
                late_percent: percent(packets(|it| it.carrying.late), all),
                lost_percent: percent(packets(|it| it.carrying.lost), all),
            }
        };
        rows(kinds.into_iter().map(|(name, records)| (name, sum_up(records))))
    }

    fn uplinks_by_region(&self) -> Rows<Vec<f64>> {
        let spell = |region, number: usize| {
            let edges = self.all(Kind::Edge).filter(|edge| edge.host.region == region);
            let from = number as f64 * SPELL_SECONDS;
            uplinks_used(edges, from, from + SPELL_SECONDS)
        };
        let spells = (self.end / SPELL_SECONDS).ceil() as usize;
        let regions = 0..self.findings.cast.shape.regions;
        rows(regions.map(|it| (REGIONS[it], (0..spells).map(|number| spell(it, number)).collect())))
    }

    fn mishaps(&self) -> BTreeMap<String, usize> {
        count(self.hosts.iter().filter_map(|seen| {
            let served = seen.served?;
            match (served.fault, &served.died) {
                (None | Some(Fault::Flooded), Some(words)) => {
                    Some(format!("{} ended by itself: {words}", seen.host.id()))
                }
                (fault, _) => Some(format!("{} {}", seen.host.kind, fault?)),
            }
        }))
    }
}

/// What some edges sent between two times, as a percentage of what their uplinks could have.
fn uplinks_used<'a>(edges: impl IntoIterator<Item = &'a Seen<'a>>, from: f64, to: f64) -> f64 {
    let [mut sent, mut possible] = [0.0; 2];
    for edge in edges {
        sent += edge.traffic.sent.until(to) - edge.traffic.sent.until(from);
        possible += edge.host.bytes_per_second() * (to - from);
    }
    percent(sent, possible)
}
