//! How far away the other replicas are. Time-outs follow from that, and so does the leader's place.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use ridgeline_control::{OUTGOING, patience};
use ridgeline_proof::{Label, Member};
use tokio::time::sleep;

use crate::limits::{NEARBY, PROBE_PAUSE, PROBES_KEPT};
use crate::node::Node;

/// The latest round trips to each replica.
#[derive(Default)]
pub(crate) struct Distances(Mutex<BTreeMap<Label, Probes>>);

#[derive(Default)]
struct Probes {
    times: VecDeque<Duration>,
    has_failed: bool,
}

impl Probes {
    /// The least, since a lost packet or a busy peer only ever adds.
    fn round_trip(&self) -> Duration {
        self.times.iter().copied().min().unwrap_or_default()
    }
}

impl Distances {
    /// Zero until it has been measured.
    pub(crate) fn to(&self, peer: &Label) -> Duration {
        self.0.lock().get(peer).map_or(Duration::ZERO, Probes::round_trip)
    }

    /// The round trip to the furthest replica.
    pub(crate) fn longest(&self) -> Duration {
        self.0.lock().values().map(Probes::round_trip).max().unwrap_or_default()
    }

    /// How long to wait for something that takes at most `nearby` when all replicas are together.
    pub(crate) fn patience(&self, nearby: Duration) -> Duration {
        patience(nearby, self.longest())
    }

    /// The round trip within which `me` hears from a majority of `voters`, if one answers it.
    pub(crate) fn to_majority(&self, me: &Label, voters: &[Label]) -> Option<Duration> {
        let probes = self.0.lock();
        let round_trip = |voter| match voter == me {
            true => Some(Duration::ZERO),
            false => probes.get(voter).filter(|it| !it.has_failed).map(Probes::round_trip),
        };
        let mut times: Vec<_> = voters.iter().filter_map(round_trip).collect();
        times.sort();
        times.get(voters.len() / 2).copied()
    }

    /// The replicas that answered their last probe.
    pub(super) fn reached(&self) -> Vec<Label> {
        self.0.lock().iter().filter(|(_, it)| !it.has_failed).map(|(id, _)| id.clone()).collect()
    }

    fn note(&self, peer: Label, time: Option<Duration>) {
        let mut all = self.0.lock();
        let probes = all.entry(peer).or_default();
        probes.has_failed = time.is_none();
        probes.times.extend(time);
        if probes.times.len() > PROBES_KEPT {
            probes.times.pop_front();
        }
    }
}

/// Probes each replica at its own pace, so that a silent one holds up no other.
pub(crate) async fn measure(node: &Node) -> Infallible {
    let probe = async |peer: Member| {
        let time = node.peers.probe(&peer).await.inspect_err(|error| {
            OUTGOING.warn(format_args!("cannot reach {}: {error}", peer.id));
        });
        node.peers.distances.note(peer.id.clone(), time.as_ref().ok().copied());
        if time.is_ok_and(|time| time > NEARBY) {
            node.peers.stock_up(&peer).await;
        }
        sleep(PROBE_PAUSE).await;
        peer.id
    };
    let (mut probes, mut probed) = (FuturesUnordered::new(), Vec::new());
    loop {
        let others = other_replicas(node);
        node.peers.distances.0.lock().retain(|id, _| others.iter().any(|other| other.id == *id));
        for other in others {
            if !probed.contains(&other.id) {
                probed.push(other.id.clone());
                probes.push(probe(other));
            }
        }
        match probes.next().await {
            Some(done) => probed.retain(|id| *id != done),
            None => sleep(PROBE_PAUSE).await,
        }
    }
}

/// Until it has joined, a replica's own list may be empty or as old as its disk.
fn other_replicas(node: &Node) -> Vec<Member> {
    let mut replicas: Vec<_> =
        node.state.ledger().membership.nodes().map(|(_, member)| member.clone()).collect();
    if replicas.is_empty() || node.joined().is_none() {
        replicas.extend(node.directory.heard_of_replicas());
    }
    replicas.retain(|replica| replica.id != node.me.id);
    replicas
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::*;

    #[test]
    fn one_slow_probe_changes_nothing_and_a_silent_voter_is_no_part_of_a_majority() {
        let (distances, voters) = (Distances::default(), ["a", "b", "c", "d", "e"].map(label));
        let note =
            |id, millis: Option<u64>| distances.note(label(id), millis.map(Duration::from_millis));
        let majority = || distances.to_majority(&voters[0], &voters).map(|it| it.as_millis());
        for (id, millis) in [("b", 60), ("c", 140), ("d", 230), ("b", 900)] {
            note(id, Some(millis));
        }
        assert_eq!(majority(), Some(140));
        note("b", None);
        assert_eq!(majority(), Some(230));
        note("c", None);
        assert_eq!(majority(), None);
    }
}
