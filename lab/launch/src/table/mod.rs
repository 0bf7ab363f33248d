//! The table of where a launch's time went. It is worked out from the records alone.
//!
//! A time is in seconds since the first player could start. A player who failed never finishes, so
//! a figure that depends on one is infinite, which JSON shows as `null`.

mod findings;
mod launch;
mod spread;
mod tail;
#[cfg(test)]
mod tests;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

pub use self::findings::Findings;
use self::findings::Seen;
use self::launch::{Launch, Machines};
use self::spread::{Rows, Spread, count, percent};
use self::tail::Tail;
use crate::options::Peer;
use crate::record::{Ending, Played, Shipping};
use crate::roofline::{Limit, wire_need};
use crate::shape::Shape;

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
    #[serde(serialize_with = "as_object")]
    mirror: Rows<f64>,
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

fn as_object<T: Serialize, S: serde::Serializer>(rows: &Rows<T>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(rows.iter().map(|(name, value)| (name, value)))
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
            mirror: launch.mirror(),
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
