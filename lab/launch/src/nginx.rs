//! The same launch through nginx, as its best operator would set it up.
//!
//! That operator has a perfect patch file for each version, and a name service that knows every
//! edge's uplink and each player's region. Players verify nothing and ask for no lease.

use std::net::SocketAddr;

use anyhow::Result;
use ridgeline_bench::peers::{Daemon, Place, start_nginx};

use crate::cast::{Cast, Host, Kind};
use crate::game;
use crate::shape::ROUND_TRIP_MS;
use crate::site::Site;

const PORT: u16 = 80;

/// A patch of 50 MB has slices of 2 MB. They spread it over the cores, and an edge serves the first
/// while it lacks the rest. Smaller ones would cost more waits for the cache's lock.
const SLICES_PER_PATCH: u64 = 25;
const SLICE_BYTES_MIN: u64 = 512 << 10;

pub fn address(host: &Host) -> SocketAddr {
    (host.address(), PORT).into()
}

/// Starts one in the place of each origin and relay. They end with this thread.
pub fn start<'a>(site: &Site<'a>) -> Result<Vec<(&'a Host, Daemon)>> {
    let one = |host: &'a Host| {
        let home = site.folders.home(host);
        let settings = if host.kind == Kind::Origin {
            game::write(&home, &site.cast.game.patches(None))?;
            format!("server {{ listen {}; root {home:?}; }}", address(host))
        } else {
            cache(site.cast, host)
        };
        let place =
            Place { cores: Vec::new(), workers: 1, address: address(host), wrapper: Vec::new() };
        let started =
            site.net.at(host, || start_nginx(site.folders.scratch(), &place, &settings))?;
        Ok((host, started?.0))
    };
    let has_one = |kind| matches!(kind, Kind::Origin | Kind::Core | Kind::Edge);
    site.own(has_one).into_iter().map(one).collect()
}

/// An edge's parents are the cores of its region, and a core's is the nearest origin.
fn cache(cast: &Cast, host: &Host) -> String {
    let parents: Vec<_> = if host.kind == Kind::Edge {
        cast.in_region(Kind::Core, host.region).collect()
    } else {
        let distance = |origin: &&Host| ROUND_TRIP_MS[host.region][origin.region];
        cast.all(Kind::Origin).iter().min_by_key(distance).into_iter().collect()
    };
    let parents: String = parents.iter().map(|it| format!("server {};", address(it))).collect();
    let slice = (cast.shape.patch_bytes / SLICES_PER_PATCH).max(SLICE_BYTES_MIN);
    format!(
        r#"proxy_cache_path cache keys_zone=files:8m inactive=1h use_temp_path=off;
        upstream parents {{ hash $uri$slice_range consistent; {parents} keepalive 32; }}
        server {{
            listen {} backlog=4096;
            location = / {{ return 204; }}
            location / {{
                slice {slice};
                proxy_cache files;
                proxy_cache_key $uri$slice_range;
                proxy_cache_valid 200 206 1h;
                proxy_cache_lock on;
                proxy_cache_lock_timeout 30s;
                proxy_cache_lock_age 30s;
                proxy_buffer_size 128k;
                proxy_buffers 16 128k;
                proxy_http_version 1.1;
                proxy_set_header Range $slice_range;
                proxy_set_header Connection "";
                proxy_pass http://parents;
            }}
        }}"#,
        address(host)
    )
}

/// Each player's edge. Edges get players by their uplinks, and from abroad only those for whom
/// their own region has no share left.
pub fn assign(cast: &Cast) -> Vec<&Host> {
    let (edges, players) = (cast.all(Kind::Edge), cast.all(Kind::Player));
    let per_mbit = players.len() as f64 / edges.iter().map(|edge| edge.mbit).sum::<f64>();
    let uplinks = |region| cast.in_region(Kind::Edge, region).map(|edge| edge.mbit).sum::<f64>();
    let mut room: Vec<_> = (0..cast.shape.regions).map(|it| per_mbit * uplinks(it)).collect();
    let mut taken = vec![0.0; edges.len()];
    let mut assigned = Vec::new();
    for player in players {
        let roomiest = (0..room.len()).max_by(|&a, &b| room[a].total_cmp(&room[b]));
        let region = roomiest.filter(|_| room[player.region] < 0.5).unwrap_or(player.region);
        room[region] -= 1.0;
        let load = |edge: &Host| (taken[edge.number] + 0.5) / edge.mbit;
        let edge = cast.in_region(Kind::Edge, region).min_by(|a, b| load(a).total_cmp(&load(b)));
        let edge = edge.expect("every region has an edge");
        taken[edge.number] += 1.0;
        assigned.push(edge);
    }
    assigned
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::Shape;

    #[test]
    fn each_edge_gets_its_uplinks_share_and_players_stay_at_home_while_that_has_room() {
        for (shape, abroad) in [("even", 0), ("unequal", 0), ("one-region", 96)] {
            let cast = Cast::new(Shape::parse(&format!("--shape {shape}")));
            let assigned = assign(&cast);
            for edge in cast.all(Kind::Edge) {
                let players = assigned.iter().filter(|it| it.index == edge.index).count() as f64;
                assert!((players - edge.mbit * 6.0 / 40.0).abs() < 1.0, "{shape}: {edge:?}");
            }
            let pairs = cast.all(Kind::Player).iter().zip(assigned);
            assert_eq!(pairs.filter(|(player, edge)| player.region != edge.region).count(), abroad);
        }
    }
}
