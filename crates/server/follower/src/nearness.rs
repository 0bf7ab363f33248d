//! A core finds its nearest replica by measuring, since its region may have none.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_control::{Purpose, dial};
use ridgeline_proof::{Role, Time};
use tokio::time::sleep;

use crate::driver::choose_parents;
use crate::follower::Shared;
use crate::limits::{NEARNESS_INTERVAL, NEARNESS_STEP};

pub(crate) async fn measure(shared: &Shared) {
    if shared.me.role != Role::Core {
        return std::future::pending().await;
    }
    let (mut before, mut pause) = (HashMap::new(), NEARNESS_INTERVAL / 16);
    loop {
        let view = shared.published.view_since(Time::ZERO).await;
        let mut latest = HashMap::new();
        for replica in view.tables.serving_as(Role::Registry) {
            let address = replica.addresses.control_for(&shared.me.addresses);
            if let Ok(link) = dial(&shared.identity, address, Purpose::Rounds).await {
                latest.insert(address, link.round_trip());
            }
        }
        // A lost packet only ever adds, so the lesser of two is the better.
        let least = |(address, time): (&SocketAddr, &Duration)| {
            (*address, *before.get(address).map_or(time, |before| time.min(before)))
        };
        shared.upstream.set_distances(latest.iter().map(least).collect());
        let view = shared.published.view_since(Time::ZERO).await;
        choose_parents(shared, &mut shared.rounds.lock(), &view.tables);
        sleep(pause).await;
        (before, pause) = (latest, NEARNESS_INTERVAL.min(4 * pause));
    }
}

/// Sorts the parents whose distance is known among their own places, and leaves the rest.
pub(crate) fn nearest_first(
    parents: Vec<SocketAddr>,
    distances: &HashMap<SocketAddr, Duration>,
) -> Vec<SocketAddr> {
    let mut known: Vec<_> =
        parents.iter().copied().filter(|it| distances.contains_key(it)).collect();
    known.sort_by_key(|parent| distances[parent].as_millis() / NEARNESS_STEP.as_millis());
    let mut known = known.into_iter();
    let place = |parent| if distances.contains_key(&parent) { known.next() } else { Some(parent) };
    parents.into_iter().filter_map(place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_change_places_unless_they_are_as_near_and_stand_ins_keep_theirs() {
        let parent = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let distances = [(1, 230), (2, 68), (4, 62)]
            .map(|(port, ms)| (parent(port), Duration::from_millis(ms)));
        let sorted = nearest_first([1, 2, 3, 4].map(parent).into(), &distances.into());
        assert_eq!(sorted, [2, 4, 3, 1].map(parent));
    }
}
