//! Layouts that work, but survive less than their operator may think.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ridgeline_proof::{Label, Member, Role, Seating, Standing};

use crate::Quorums;

/// A line for each part of the overlay that cannot lose a node, or cannot be reached. The `last` seating
/// says which origins are witnesses already.
pub fn weak_points(members: &[Member], last: Option<&Seating>) -> Vec<String> {
    let quorums = Quorums::planned(members, last);
    let votes = |it: &&Member| (it.role, it.standing) == (Role::Registry, Standing::Active);
    let replicas = match Vec::from_iter(members.iter().filter(votes))[..] {
        [_] => Some(
            "the registry has one replica: losing its disk loses every name since the last backup"
                .to_owned(),
        ),
        // Origins that began to witness beside three replicas keep delivery going.
        [first, _] => quorums
            .service(|id| *id != first.id)
            .lack()
            .map(|what| format!("the registry has two replicas, and losing either stops {what}")),
        _ => None,
    };
    let mut groups = BTreeMap::new();
    for group in members.iter().filter(|it| !it.is_expelled()).flat_map(|it| &it.group) {
        *groups.entry(group).or_insert(0) += 1;
    }
    let mut group_risks = Vec::new();
    for &group in groups.keys().filter(|_| groups.len() > 1) {
        let stopped = stopped_by(&quorums, members, |it| it.group.as_ref() == Some(group));
        group_risks.extend(stopped.map(|what| {
            format!("losing the group {group} stops {what}; run `overlay sync` once all origins are healthy")
        }));
    }
    let origins = groups.into_iter().filter_map(|(group, origins)| match origins {
        1 => Some(format!(
            "the group {group} has one origin: losing its disk loses all that it stores"
        )),
        2 => Some(format!(
            "the group {group} has two origins, and publishing stops when either is down"
        )),
        _ => None,
    });
    replicas
        .into_iter()
        .chain(origins)
        .map(|weak| weak + "; use three")
        .chain(group_risks)
        .chain(regional_risks(&quorums, members))
        .chain(members.iter().filter_map(|member| cut_off(member, members)))
        .collect()
}

/// What the registry and the witnesses could no longer do without the nodes that are lost, and why.
fn stopped_by(
    quorums: &Quorums,
    members: &[Member],
    is_lost: impl Fn(&Member) -> bool,
) -> Option<String> {
    let is_up = |id: &Label| !members.iter().any(|it| it.id == *id && is_lost(it));
    let what = quorums.service(is_up).lack()?;
    Some(match quorums.has_majority(is_up) {
        true => format!("{what}, since the witnesses elsewhere are too few"),
        false => format!("{what}, since the replicas elsewhere are no majority"),
    })
}

/// A line for each thing that one region's loss would stop everywhere, and each region with no core.
fn regional_risks(quorums: &Quorums, members: &[Member]) -> Vec<String> {
    let active = Vec::from_iter(members.iter().filter(|it| it.standing == Standing::Active));
    let regions = BTreeSet::from_iter(active.iter().map(|it| &it.region));
    let groups = BTreeSet::from_iter(active.iter().flat_map(|it| &it.group));
    let mut risks = Vec::new();
    for &region in regions.iter().filter(|_| regions.len() > 1) {
        // How many of the chosen nodes are in this region, and how many elsewhere.
        let count = |is_chosen: &dyn Fn(&Member) -> bool| {
            let chosen = active.iter().filter(|it| is_chosen(it));
            let here = chosen.clone().filter(|it| it.region == *region).count();
            (here, chosen.count() - here)
        };
        let mut stops =
            |what: String| risks.push(format!("losing the region {region} stops {what}"));
        if let Some(what) = stopped_by(quorums, members, |it| it.region == *region) {
            stops(what);
        }
        for group in &groups {
            let (origins, others) = count(&|it| it.group.as_ref() == Some(group));
            if origins >= others {
                stops(format!(
                    "publishing to the group {group}, whose origins elsewhere are no majority"
                ));
            }
        }
        let (cores, other_cores) = count(&|it| it.role == Role::Core);
        if cores > 0 && other_cores == 0 {
            stops("all delivery, since no other region has a core".to_owned());
        }
        if cores == 0 && count(&|it| it.role == Role::Edge).0 > 0 {
            risks.push(format!("the region {region} has no core, so its edges fetch from afar"));
        }
    }
    risks
}

/// Says so if a node has no address of the IP version that its parents listen on.
fn cut_off(node: &Member, members: &[Member]) -> Option<String> {
    let (id, role) = (&node.id, node.role.follows());
    let parents = members.iter().filter(|it| it.role == role && !it.is_expelled());
    let mut addresses = parents.map(|parent| parent.addresses.control_for(&node.addresses));
    let can_call = |to: SocketAddr| node.addresses.sources().any(|it| it.is_ipv4() == to.is_ipv4());
    (!node.is_expelled() && !addresses.any(can_call)).then(|| {
        format!(
            "{id} shares no IP version with any {role}, and will be refused; list the address that \
             it calls them from as `outgoing`, or give them an address of each version"
        )
    })
}
