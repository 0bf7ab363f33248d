//! The replicas that can reboot now.

use ridgeline_overlay::Quorums;
use ridgeline_proof::{Label, Member, Role, Seating, Standing};
use ridgeline_watch::probe::Health;
use ridgeline_watch::{Reading, Witnesses};

/// The `known` seating may have been replaced since by the one that follows from `members`, so a replica
/// must be spare under each that fits what the witnesses say.
pub fn safe<'a>(nodes: &'a [Reading], members: &[Member], known: Option<&Seating>) -> Vec<&'a str> {
    let witnesses = Witnesses::of(nodes);
    let mut seatings = vec![known.cloned()];
    if let Some(witnesses) = witnesses {
        seatings.push(Quorums::planned(members, known).seating);
        seatings.retain(|it| it.as_ref().is_some_and(|it| it.panel().size() == witnesses.total));
        if seatings.is_empty() || !witnesses.can_acknowledge {
            return Vec::new();
        }
    }
    let is_up = |id: &Label| nodes.iter().any(|node| node.id == *id && does_its_part(node));
    let voters = voters(nodes);
    let mut replicas = Vec::from_iter(nodes.iter().filter(|node| is_active_replica(node)));
    for seating in seatings {
        let quorums = Quorums { seating, voters: voters.clone() };
        replicas.retain(|replica| quorums.can_spare(&replica.id, is_up));
    }
    replicas.into_iter().map(|replica| replica.id.as_str()).collect()
}

fn is_active_replica(node: &Reading) -> bool {
    (node.role, node.standing) == (Role::Registry, Standing::Active)
}

fn does_its_part(node: &Reading) -> bool {
    match node.role {
        Role::Origin if node.figures.is_some() => node.counts_as_witness(),
        _ => node.health == Health::Healthy,
    }
}

/// A replica that does not say is taken to vote if it is active, or if the others count more voters.
fn voters(nodes: &[Reading]) -> Vec<Label> {
    let taking = |may_vote: fn(&Reading) -> bool| {
        let votes = |node: &&Reading| node.vote().map_or(may_vote(node), |(votes, _)| votes);
        Vec::from_iter(nodes.iter().filter(votes).map(|node| node.id.clone()))
    };
    let voters = taking(is_active_replica);
    if nodes.iter().filter_map(Reading::vote).any(|(_, all)| all > voters.len()) {
        return taking(|node| node.role == Role::Registry);
    }
    voters
}
