//! Every host of a launch: what it is, where, behind which link, and on which machine.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::game::Game;
use crate::shape::Shape;

/// The uplink of a core, an origin and the studio. No shape needs half of it. With none at all, one
/// transfer would take all the time of the thread that carries it.
const BACKBONE_MBIT: f64 = 1000.0;

/// The uplink of each of the mirror's caches, which is more than its players' lines.
const MIRROR_MBIT: f64 = 2000.0;

/// The address that they all have, as a CDN's do. It leads each player to one in its region.
pub const MIRROR_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 255, 255, 2);

/// In the order of the cast.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    Studio,
    Registry,
    Origin,
    Core,
    Edge,
    /// A cache through which the mirror's others fetch. Only the first fetches from edges.
    Shield,
    Mirror,
    Player,
}

impl Kind {
    pub fn is_node(self) -> bool {
        matches!(self, Self::Registry | Self::Origin | Self::Core | Self::Edge)
    }

    pub fn serves_players(self) -> bool {
        matches!(self, Self::Edge | Self::Mirror)
    }
}

#[derive(Clone, Debug)]
pub struct Host {
    /// Its place in the cast.
    pub index: usize,
    pub kind: Kind,
    /// Its place among those of its kind.
    pub number: usize,
    pub region: usize,
    /// What a player can receive, and any other host send.
    pub mbit: f64,
    /// When a player starts.
    pub start_seconds: f64,
    /// The version that a player has installed.
    pub holds: Option<usize>,
}

impl Host {
    /// Such as `edge-0`.
    pub fn id(&self) -> String {
        format!("{}-{}", self.kind, self.number)
    }

    /// Each is in a /24 of its own, as players are on the internet.
    pub fn address(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(10 << 24 | (self.index as u32) << 8 | 2)
    }

    /// The index that an address stands for.
    pub fn index_of(address: u32) -> Option<usize> {
        (address >> 24 == 10).then_some((address >> 8 & 0xffff) as usize)
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.mbit * 1e6 / 8.0
    }
}

/// A launch before it is run.
#[derive(Debug)]
pub struct Cast {
    pub shape: Shape,
    pub game: Game,
    /// By kind, and then mostly by region.
    pub hosts: Vec<Host>,
}

impl Cast {
    pub fn new(shape: Shape) -> Self {
        let game = Game::new(&shape);
        let mut random = fastrand::Rng::with_seed(!shape.seed);
        let mut hosts = Vec::new();
        for (kind, count) in [
            (Kind::Studio, 1),
            (Kind::Registry, if shape.regions < 5 { 3 } else { 5 }),
            (Kind::Origin, 3),
            (Kind::Core, shape.regions * shape.cores_per_region()),
            (Kind::Edge, shape.edges()),
            (Kind::Shield, shape.shields()),
            (Kind::Mirror, shape.crowded_regions * shape.mirrors_per_region()),
            (Kind::Player, shape.players()),
        ] {
            for number in 0..count {
                let mut host = Host {
                    index: hosts.len(),
                    kind,
                    number,
                    region: number * shape.regions / count,
                    mbit: BACKBONE_MBIT,
                    start_seconds: 0.0,
                    holds: None,
                };
                if kind == Kind::Edge {
                    host.mbit = shape.uplinks[number % shape.uplinks.len()].into();
                } else if kind == Kind::Shield {
                    host.region = number.saturating_sub(1);
                } else if kind == Kind::Mirror {
                    host.region = number * shape.crowded_regions / count;
                    host.mbit = MIRROR_MBIT;
                } else if kind == Kind::Player {
                    host.region = number * shape.crowded_regions / count;
                    host.mbit = shape.lines[number / 7 % shape.lines.len()];
                    host.start_seconds = random.f64() * shape.start_within_seconds;
                    host.holds = version_held(number, game.newest());
                }
                hosts.push(host);
            }
        }
        Self { shape, game, hosts }
    }

    pub fn all(&self, kind: Kind) -> &[Host] {
        let first = self.hosts.partition_point(|host| host.kind < kind);
        &self.hosts[first..self.hosts.partition_point(|host| host.kind <= kind)]
    }

    pub fn in_region(&self, kind: Kind, region: usize) -> impl Iterator<Item = &Host> {
        self.all(kind).iter().filter(move |host| host.region == region)
    }

    /// The cache that [`MIRROR_ADDRESS`] leads a host to.
    pub fn mirror_of(&self, host: &Host) -> Option<&Host> {
        let count = self.shape.mirrors_per_region();
        self.all(Kind::Mirror).get(host.region * count + host.number.checked_rem(count)?)
    }

    /// The cache that one of the mirror's fetches from, unless it fetches from edges.
    pub fn shield_of(&self, host: &Host) -> Option<&Host> {
        let shields = self.all(Kind::Shield);
        match host.kind {
            Kind::Mirror => shields.get(1 + host.region).or(shields.first()),
            _ => shields.first().filter(|_| host.number > 0),
        }
    }

    /// Each host's machine, given how many processors each machine has. Neighbours in the cast stay
    /// together, so most machines have one kind of host and talk to few others.
    pub fn place(&self, processors: &[usize]) -> Vec<usize> {
        let whole: f64 = self.hosts.iter().map(|host| self.weight(host)).sum();
        let per_processor = whole / processors.iter().sum::<usize>() as f64;
        let room = |machine: usize| processors[machine] as f64 * per_processor;
        let mut machine = 0;
        let mut left = room(0);
        let mut places = Vec::new();
        for host in &self.hosts {
            let weight = self.weight(host);
            while host.kind != Kind::Studio && left < weight / 2.0 && machine + 1 < processors.len()
            {
                machine += 1;
                left += room(machine);
            }
            left -= weight;
            places.push(machine);
        }
        places
    }

    /// The room that it takes on a machine, where a player takes 1. At full size a machine gets 30
    /// players, ten edges or two cores.
    fn weight(&self, host: &Host) -> f64 {
        let Shape { edges_per_region, players_per_edge, .. } = self.shape;
        let edge = (players_per_edge as f64 / 2.0).max(1.5);
        let edges_per_core = edges_per_region as f64 / self.shape.cores_per_region() as f64;
        match host.kind {
            Kind::Player => 1.0,
            Kind::Edge => edge,
            // Each sends what twenty edges do, or more.
            Kind::Mirror | Kind::Shield => {
                self.shape.players() as f64 / self.all(Kind::Mirror).len() as f64
            }
            Kind::Core => 0.47 * edge * edges_per_core,
            _ => (self.shape.edges() as f64 / 30.0).clamp(2.0, 15.0),
        }
    }
}

/// One player in eleven is new. Where there are earlier patches, one in four has missed some.
fn version_held(player: usize, newest: usize) -> Option<usize> {
    if player.is_multiple_of(11) {
        None
    } else if newest > 1 && player % 4 == 1 {
        Some(player / 4 % (newest - 1))
    } else {
        Some(newest - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn full_size() -> Cast {
        Cast::new(Shape::parse("--regions 5 --edges 110"))
    }

    #[test]
    fn five_regions_of_110_edges_are_the_full_size() {
        let cast = full_size();
        let kinds = [Kind::Registry, Kind::Origin, Kind::Core, Kind::Edge, Kind::Player];
        assert_eq!(kinds.map(|kind| cast.all(kind).len()), [5, 3, 50, 550, 3300]);
        for region in 0..5 {
            let count = |kind| cast.in_region(kind, region).count();
            assert_eq!([Kind::Core, Kind::Edge, Kind::Player].map(count), [10, 110, 660]);
        }
        let players = cast.all(Kind::Player);
        let on = |mbit| players.iter().filter(|player| player.mbit == mbit).count();
        assert_eq!([10.0, 20.0, 40.0].map(on), [1323, 1319, 658]);
        assert_eq!(players.iter().filter(|player| player.holds.is_none()).count(), 300);
        for host in &cast.hosts {
            assert_eq!(Host::index_of(host.address().to_bits()), Some(host.index));
        }
    }

    #[test]
    fn a_player_reaches_a_mirror_in_its_region_and_that_reaches_edges_through_one_shield() {
        for (options, tiers) in [("", 2), ("--regions 5 --edges 110", 3)] {
            let cast = Cast::new(Shape::parse(&format!("--shape overflow {options}")));
            for player in cast.all(Kind::Player) {
                let way = std::iter::successors(cast.mirror_of(player), |it| cast.shield_of(it));
                let way = Vec::from_iter(way);
                assert!(way[..tiers - 1].iter().all(|cache| cache.region == player.region));
                assert_eq!((way.len(), way[tiers - 1].id()), (tiers, "shield-0".to_owned()));
            }
        }
    }

    #[test]
    fn machines_get_hosts_by_their_processors() {
        let cast = full_size();
        let processors: Vec<_> = (0..195).map(|machine| 2 + machine % 2).collect();
        let places = cast.place(&processors);
        assert_eq!((places[0], places[places.len() - 1]), (0, 194));
        for (machine, processors) in processors.into_iter().enumerate() {
            let count =
                |kind| cast.all(kind).iter().filter(|it| places[it.index] == machine).count();
            let share = (3 * count(Kind::Edge) + count(Kind::Player)) as f64 / processors as f64;
            let has_others = machine < 32;
            assert!(has_others || (10.0..14.0).contains(&share), "{machine} has {share}");
        }
    }

    #[test]
    fn the_first_machine_has_the_studio_however_many_there_are() {
        let cast = Cast::new(Shape::parse("--edges 1"));
        assert_eq!(cast.place(&[1; 500])[0], 0);
    }

    #[test]
    fn a_real_patch_has_players_at_every_version() {
        let cast = Cast::new(Shape::parse("--shape real-patch"));
        for holds in [None, Some(0), Some(1), Some(2), Some(3)] {
            assert!(cast.all(Kind::Player).iter().any(|player| player.holds == holds), "{holds:?}");
        }
    }
}
