//! The least time in which the links could serve the last player, and the faults that bear on it.

use serde::{Deserialize, Serialize};

use crate::cast::{Cast, Host, Kind};

/// A full frame, without its preamble and checksum.
pub const FRAME_BYTES: f64 = 1514.0;

/// The content in one, after Ethernet, IPv4, TCP and its timestamps.
const CONTENT_BYTES: f64 = 1448.0;

/// What happens to a node in a launch with faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    Killed,
    Frozen,
    Flooded,
}

/// The limit is the longer of two times.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Limit {
    /// All that players need, over the uplinks of all edges that live, and those of any mirror.
    pub by_uplinks: f64,
    /// The slowest player's start, and then its need over its own line.
    pub by_lines: f64,
    /// When the faults come.
    pub faults_at: Option<f64>,
}

impl Limit {
    pub fn of(cast: &Cast) -> Self {
        let (edges, players) = (cast.all(Kind::Edge), cast.all(Kind::Player));
        let bytes: f64 = players.iter().map(|player| wire_need(cast, player)).sum();
        let finish = |it: &Host| it.start_seconds + wire_need(cast, it) / it.bytes_per_second();
        let by_lines = players.iter().map(finish).fold(0.0, f64::max);
        let servers = edges.iter().chain(cast.all(Kind::Mirror));
        let rate: f64 = servers.map(Host::bytes_per_second).sum();
        let calm = Self { by_uplinks: bytes / rate, by_lines, faults_at: None };
        if !cast.shape.has_faults {
            return calm;
        }
        let at = (calm.seconds() / 4.0).floor();
        let is_lost =
            |it: &&Host| matches!(fault_of(cast, it), Some(Fault::Killed | Fault::Frozen));
        let lost: f64 = edges.iter().filter(is_lost).map(Host::bytes_per_second).sum();
        let by_uplinks = calm.by_uplinks.max((bytes - lost * at) / (rate - lost));
        Self { by_uplinks, by_lines, faults_at: Some(at) }
    }

    pub fn seconds(&self) -> f64 {
        self.by_uplinks.max(self.by_lines)
    }
}

/// So much content, with the headers of full frames.
pub fn on_wire(bytes: u64) -> f64 {
    bytes as f64 * FRAME_BYTES / CONTENT_BYTES
}

/// What a player needs, counted so.
pub fn wire_need(cast: &Cast, player: &Host) -> f64 {
    on_wire(cast.game.need(player.holds))
}

/// What the faults hold for a host. A replica is also killed if it leads when they come.
pub fn fault_of(cast: &Cast, host: &Host) -> Option<Fault> {
    let stopped = |turn: usize| Some([Fault::Killed, Fault::Frozen][turn % 2]);
    match (host.kind, host.number) {
        (Kind::Origin, 0) => Some(Fault::Killed),
        (Kind::Core, number) if number % cast.shape.cores_per_region() == 0 => stopped(host.region),
        (Kind::Edge, number) if number % 10 == 7 => stopped(number / 10),
        (Kind::Edge, number) if number % 22 == 2 => Some(Fault::Flooded),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::Shape;

    fn limit(options: &str) -> Limit {
        Limit::of(&Cast::new(Shape::parse(options)))
    }

    #[test]
    fn the_limit_is_the_longer_of_the_uplinks_time_and_the_slowest_lines() {
        for (options, least, most) in [
            // 3,300 patches and 300 first releases, over 550 uplinks.
            ("--regions 5 --edges 110", 62.9, 63.0),
            ("", 62.9, 63.0),
            ("--shrink 4", 62.9, 63.0),
            ("--shape dense", 62.9, 63.0),
            ("--shape unequal", 62.9, 63.0),
            ("--shape one-region", 62.9, 63.0),
            // With the mirror's uplinks, the slowest line is the limit.
            ("--shape overflow", 46.0, 48.5),
            ("--shape overflow --regions 5 --edges 110", 47.5, 48.5),
            // A tenth of them is lost at 15 s.
            ("--regions 5 --edges 110 --faults", 68.2, 68.4),
            // 52 MB at 10 Mbit/s take 43.5 s, from a start within 5 s.
            ("--regions 5 --edges 110 --players-per-edge 1", 47.5, 48.5),
        ] {
            let seconds = limit(options).seconds();
            assert!((least..most).contains(&seconds), "{options}: {seconds}");
        }
    }

    #[test]
    fn the_faults_stop_55_edges_and_five_cores_and_flood_25_edges() {
        let cast = Cast::new(Shape::parse("--regions 5 --edges 110 --faults"));
        let count = |kind, fault| {
            cast.all(kind).iter().filter(|host| fault_of(&cast, host) == Some(fault)).count()
        };
        let faults = [Fault::Killed, Fault::Frozen, Fault::Flooded];
        assert_eq!(faults.map(|fault| count(Kind::Edge, fault)), [28, 27, 25]);
        assert_eq!(faults.map(|fault| count(Kind::Core, fault)), [3, 2, 0]);
        assert_eq!(Limit::of(&cast).faults_at, Some(15.0));
    }
}
