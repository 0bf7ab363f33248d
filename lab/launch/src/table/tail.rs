//! Why the last players were last.

use std::collections::BTreeMap;

use serde::Serialize;

use super::findings::Seen;
use super::launch::{Launch, SPELL_SECONDS};
use super::spread::{count, mean};
use crate::roofline::wire_need;
use crate::shape::REGIONS;

/// The tail is the slowest 1%, and at least so many players. As many are shown one by one.
const SHOWN: usize = 5;

/// A player has more work if it needs this many times the mean.
const MORE_WORK: f64 = 1.25;

/// Its own line held it up if that alone needed this share of its time.
const OWN_LINE: f64 = 0.8;

/// A fault touched it if this share of its bytes came from edges that had one.
const TOUCHED: f64 = 0.05;

#[derive(Debug, Serialize)]
pub struct Tail {
    pub players: usize,
    /// How many for each cause. A player has the first that fits.
    pub causes: BTreeMap<String, usize>,
    pub last: Vec<Straggler>,
}

#[derive(Debug, Serialize)]
pub struct Straggler {
    pub id: String,
    pub region: &'static str,
    pub line_mbit: f64,
    pub finished_seconds: f64,
    pub cause: &'static str,
    pub abroad_percent: f64,
    /// What it received in each ten seconds.
    pub mbit: Vec<f64>,
}

impl Tail {
    pub(super) fn of(launch: &Launch) -> Self {
        let mut players = launch.players.clone();
        players.sort_by(|a, b| b.finished().total_cmp(&a.finished()));
        players.truncate((players.len() / 100).max(SHOWN));
        let cast = launch.findings.cast;
        let mean_need = mean(launch.players.iter().map(|player| wire_need(cast, player.host)));
        let describe = |player: &Seen| {
            let until = |spell: usize| player.traffic.received.until(spell as f64 * SPELL_SECONDS);
            let spells = (player.finished().min(launch.end) / SPELL_SECONDS).ceil() as usize;
            Straggler {
                id: player.host.id(),
                region: REGIONS[player.host.region],
                line_mbit: player.host.mbit,
                finished_seconds: player.finished(),
                cause: cause(launch, player, mean_need),
                abroad_percent: 100.0 * launch.share_from_abroad(player),
                mbit: (0..spells)
                    .map(|it| (until(it + 1) - until(it)) * 8e-6 / SPELL_SECONDS)
                    .collect(),
            }
        };
        let mut last: Vec<_> = players.iter().map(describe).collect();
        let causes = count(last.iter().map(|straggler| straggler.cause.to_owned()));
        last.truncate(SHOWN);
        Self { players: players.len(), causes, last }
    }
}

fn cause(launch: &Launch, player: &Seen, mean_need: f64) -> &'static str {
    let cast = launch.findings.cast;
    let need = wire_need(cast, player.host);
    let Some(played) = player.success() else { return "failed" };
    let had_fault = |edge: &Seen| edge.served.is_some_and(|it| it.fault.is_some());
    if launch.is_slowed(player) {
        "a slow machine"
    } else if need / player.host.bytes_per_second() >= OWN_LINE * (played.ended - played.began) {
        "its own line"
    } else if player.share_from(&launch.hosts, had_fault) >= TOUCHED {
        "a fault"
    } else if need >= MORE_WORK * mean_need {
        "more work"
    } else {
        "waiting for others"
    }
}
