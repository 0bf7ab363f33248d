//! Each part of the table.

use std::collections::BTreeMap;

use serde::Serialize;

use super::findings::{Findings, Seen};
use super::spread::{Rows, Spread, count, mean, percent, rows};
use crate::cast::Kind;
use crate::record::{Carrying, Ending, Played, Record, Usage};
use crate::roofline::{Fault, Limit, on_wire, wire_need};
use crate::shape::REGIONS;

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
pub const SPELL_SECONDS: f64 = 10.0;

/// The machines that mostly have one kind of host.
#[derive(Debug, Serialize)]
pub struct Machines {
    pub count: usize,
    pub computing_percent: f64,
    pub busiest_computing_percent: f64,
    pub stolen_percent: f64,
    /// How long their programs waited for a processor, over the whole launch.
    pub queued_percent: f64,
    pub disk_percent: f64,
    /// These two are of players' packets.
    pub late_percent: f64,
    pub lost_percent: f64,
}

/// The records, as the table's parts ask for them.
pub struct Launch<'a> {
    pub findings: &'a Findings<'a>,
    pub hosts: Vec<Seen<'a>>,
    pub players: Vec<Seen<'a>>,
    pub slow: BTreeMap<usize, String>,
    /// When the last player ended, well or not.
    pub end: f64,
    /// When 90% had finished, or that end if they never did.
    pub most: f64,
}

impl<'a> Launch<'a> {
    pub fn new(findings: &'a Findings<'a>) -> Self {
        let hosts = findings.hosts();
        let players: Vec<_> =
            hosts.iter().copied().filter(|it| it.host.kind == Kind::Player).collect();
        let end = players.iter().filter_map(|it| Some(it.played?.ended)).fold(0.0, f64::max);
        let most = Spread::of(players.iter().map(Seen::finished)).p90.min(end);
        Self { findings, hosts, players, slow: findings.slow_machines(), end, most }
    }

    pub fn all(&self, kind: Kind) -> impl Iterator<Item = &Seen<'a>> {
        self.hosts.iter().filter(move |seen| seen.host.kind == kind)
    }

    pub fn succeeded(&self) -> impl Iterator<Item = (&Seen<'a>, &'a Played)> {
        self.players.iter().filter_map(|player| Some((player, player.success()?)))
    }

    pub fn share_from_abroad(&self, player: &Seen<'a>) -> f64 {
        player.share_from(&self.hosts, |edge| edge.host.region != player.host.region)
    }

    pub fn is_slowed(&self, player: &Seen<'a>) -> bool {
        let is_on_one = |seen: &Seen| seen.machine.is_some_and(|it| self.slow.contains_key(&it));
        is_on_one(player) || player.share_from(&self.hosts, is_on_one) > 0.5
    }

    pub fn slowed(&self) -> usize {
        self.players.iter().filter(|player| self.is_slowed(player)).count()
    }

    pub fn invalid_because(&self) -> Vec<String> {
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
    pub fn download(&self, player: &Seen, played: &Played) -> (f64, f64) {
        let received = &player.traffic.received;
        let within = |at: f64| at.clamp(played.began, played.ended);
        let begun = received.reached(BEGUN * wire_need(self.findings.cast, player.host));
        (within(begun), within(received.reached(received.total() - AFTER_THE_END_BYTES).max(begun)))
    }

    pub fn phases(&self) -> Rows<Spread> {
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

    pub fn groups(&self) -> Rows<Spread> {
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
            // Shorter names come first, which puts numbers in order.
            for (order, name) in names.into_iter().enumerate() {
                groups.entry((order, name.len(), name)).or_default().push(player.finished());
            }
        }
        groups.retain(|_, times| times.len() < self.players.len());
        groups.into_iter().map(|((.., name), times)| (name, Spread::of(times))).collect()
    }

    /// The edges that a player sent anything to, and whether each is in its region.
    pub fn contacts(&self, player: &Seen) -> impl Iterator<Item = (usize, bool)> {
        let hosts = player.traffic.contacted.iter().filter_map(|&index| self.hosts.get(index));
        let edges = hosts.map(|seen| seen.host).filter(|host| host.kind == Kind::Edge);
        edges.map(|edge| (edge.number, edge.region == player.host.region))
    }

    pub fn one_player(&self) -> Rows<Spread> {
        let each = |figure: &dyn Fn(&Seen<'a>, &Played) -> f64| {
            Spread::of(self.succeeded().map(|(player, played)| figure(player, played)))
        };
        let need = |player: &Seen| wire_need(self.findings.cast, player.host);
        let contacted =
            |player: &Seen, at_home| self.contacts(player).filter(|it| it.1 == at_home).count();
        let senders = |it: &Seen<'a>| {
            let edges = it.sources(&self.hosts).filter(|from| from.0.host.kind == Kind::Edge);
            edges.filter(|from| from.1 >= BEGUN * need(it)).count()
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
                "over_the_least_of_its_line",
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

    pub fn relays(&self) -> Rows<f64> {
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
                "processor_percent_of_an_edge",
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

    /// Empty if there is none.
    pub fn mirror(&self) -> Rows<f64> {
        let Some(shield) = self.all(Kind::Shield).next() else { return Rows::new() };
        let part =
            |player: &Seen<'a>| player.share_from(&self.hosts, |it| it.host.kind == Kind::Mirror);
        let received = |player: &Seen| player.traffic.received.total();
        let carried = self.players.iter().map(|player| part(player) * received(player)).sum();
        let players_over = |least| {
            let count = self.players.iter().filter(|player| part(player) > least).count();
            percent(count as f64, self.players.len() as f64)
        };
        let line_used = |(player, played): (&Seen<'a>, &Played)| {
            let time = self.download(player, played).1 - played.began;
            percent(
                wire_need(self.findings.cast, player.host),
                time * player.host.bytes_per_second(),
            )
        };
        let mut figures = rows([
            ("carried_percent", percent(carried, self.players.iter().map(received).sum())),
            ("players_who_used_it_percent", players_over(BEGUN)),
            ("players_who_used_it_alone_percent", players_over(0.9)),
            (
                "copies_fetched",
                shield.traffic.fetched.total() / on_wire(self.findings.cast.game.need(None)),
            ),
            ("uplinks_used_while_short_percent", self.uplinks_used_while_short()),
            ("median_line_used_percent", Spread::of(self.succeeded().map(line_used)).half),
        ]);
        figures.retain(|(_, figure)| !figure.is_nan());
        figures
    }

    /// How full the edges' uplinks were in the seconds in which the lines of the players who were downloading
    /// throughout came to more.
    fn uplinks_used_while_short(&self) -> f64 {
        let uplinks: f64 = self.all(Kind::Edge).map(|edge| edge.host.mbit).sum();
        let spans = self.succeeded().map(|(it, played)| (it.host.mbit, self.download(it, played)));
        let spans = Vec::from_iter(spans);
        let is_short = |from: &f64| {
            let under_way =
                spans.iter().filter(|(_, (begun, ended))| begun <= from && from + 1.0 <= *ended);
            under_way.map(|(mbit, _)| mbit).sum::<f64>() > uplinks
        };
        let seconds = (0..self.end as u32).map(f64::from).filter(is_short);
        mean(seconds.map(|from| uplinks_used(self.all(Kind::Edge), from, from + 1.0)))
    }

    /// A player's time counts from its start. While it downloads, it is receiving for as long as its
    /// bytes fill its line, and waits for edges otherwise.
    pub fn time_spent(&self) -> Rows<f64> {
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

    pub fn machines(&self) -> Rows<Machines> {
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
            let mut carrying = Carrying::default();
            for record in &records {
                carrying.absorb(record.carrying.players);
            }
            Machines {
                count: records.len(),
                computing_percent: mean(each(|it| it.computing)),
                busiest_computing_percent: Spread::of(each(|it| it.computing)).last,
                stolen_percent: mean(each(|it| it.stolen)),
                queued_percent: 100.0 * mean(records.iter().map(|it| it.queued_share())),
                disk_percent: mean(each(|it| it.disk)),
                late_percent: 100.0 * carrying.late_share(),
                lost_percent: 100.0 * carrying.lost_share(),
            }
        };
        rows(kinds.into_iter().map(|(name, records)| (name, sum_up(records))))
    }

    pub fn uplinks_by_region(&self) -> Rows<Vec<f64>> {
        let spell = |region, number: usize| {
            let edges = self.all(Kind::Edge).filter(|edge| edge.host.region == region);
            let from = number as f64 * SPELL_SECONDS;
            uplinks_used(edges, from, from + SPELL_SECONDS)
        };
        let spells = (self.end / SPELL_SECONDS).ceil() as usize;
        let regions = 0..self.findings.cast.shape.regions;
        rows(regions.map(|it| (REGIONS[it], (0..spells).map(|number| spell(it, number)).collect())))
    }

    pub fn mishaps(&self) -> BTreeMap<String, usize> {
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
