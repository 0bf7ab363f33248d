//! What must change for an overlay to match a layout file, and how much of that is safe at once.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

use anyhow::{Result, bail, ensure};
use ridgeline_proof::{Addresses, Label, Member, Role, Standing};

use crate::{Condition, NodeSpec};

/// One change of membership.
#[derive(Clone, Debug)]
pub enum Step {
    /// The layout has a node that the overlay lacks.
    Add(NodeSpec),
    /// A node's outgoing addresses have changed.
    Readdress(Member, Vec<IpAddr>),
    /// The layout no longer has this node.
    Expel(Member),
}

/// Nodes that stand in for each other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Team {
    Registry,
    Origins(Option<Label>),
    Relays(Role, Label),
}

impl Team {
    fn of(member: &Member) -> Self {
        match member.role {
            Role::Registry => Self::Registry,
            Role::Origin => Self::Origins(member.group.clone()),
            role => Self::Relays(role, member.region.clone()),
        }
    }

    /// Whether it keeps data by majority.
    fn is_quorum(&self) -> bool {
        !matches!(self, Self::Relays(..))
    }
}

/// The steps from `members` to `layout`, additions first. A node that is draining stays so.
pub fn difference(members: &[Member], layout: &[NodeSpec]) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    for spec in layout {
        let Some(member) = members.iter().find(|member| member.id == spec.id) else {
            spec.check_among(members)?;
            steps.push(Step::Add(spec.clone()));
            continue;
        };
        let (id, wanted) = (&spec.id, spec.without_key());
        ensure!(!member.is_expelled(), "{id} was expelled for good: give the node a new id");
        let fixed = |it: &Member| Addresses { outgoing: Vec::new(), ..it.addresses.clone() };
        for (what, is_same) in [
            ("role", wanted.role == member.role),
            ("region", wanted.region == member.region),
            ("group", wanted.group == member.group),
            ("host or ports", fixed(&wanted) == fixed(member)),
        ] {
            if !is_same {
                bail!("the {what} of {id} cannot change: give the node a new id");
            }
        }
        if spec.outgoing != member.addresses.outgoing {
            steps.push(Step::Readdress(member.clone(), spec.outgoing.clone()));
        }
    }
    let is_listed = |member: &Member| layout.iter().any(|spec| spec.id == member.id);
    let gone = members.iter().filter(|member| !member.is_expelled() && !is_listed(member));
    steps.extend(gone.cloned().map(Step::Expel));
    Ok(steps)
}

/// Gives each step with the reason why it must wait for a later run, if it must.
///
/// A new replica or origin counts toward majorities before it has any data. So each quorum changes
/// by one node at a time, and only while the nodes that stay in it are whole. Nor does a relay go
/// before those that stay in its region are serving, or if none stays there, those elsewhere.
///
/// The last origins of a group go only if it is among the `unneeded`, which store nothing.
pub fn pace(
    mut steps: Vec<Step>,
    members: &[Member],
    unneeded: &BTreeSet<Label>,
    condition: impl Fn(&Member) -> Condition,
) -> Vec<(Step, Option<String>)> {
    let is_whole = |member: &Member| condition(member) == Condition::Whole;
    // A node that is unwell goes before one that a majority may still need.
    steps.sort_by_key(|step| match step {
        Step::Expel(member) => Some(condition(member)),
        _ => None,
    });
    let leaves = |member: &Member| {
        steps.iter().any(|step| matches!(step, Step::Expel(gone) if gone.id == member.id))
    };
    let mut changed = BTreeSet::new();
    let mut obstacle = |step: &Step| {
        let (team, is_new) = match step {
            Step::Add(spec) => (Team::of(&spec.without_key()), true),
            Step::Expel(member) => (Team::of(member), false),
            Step::Readdress(..) => return None,
        };
        let present = members.iter().filter(|it| !it.is_expelled() && Team::of(it) == team);
        let stays = |it: &&Member| it.standing == Standing::Active && !leaves(it);
        let mut staying = present.clone().filter(stays);
        if is_new && (!team.is_quorum() || present.count() == 0) {
            changed.insert(team.clone());
            return None;
        } else if changed.contains(&team) {
            return Some("an earlier step must take effect first".to_owned());
        } else if team.is_quorum() {
            changed.insert(team.clone());
            let is_needed = !matches!(&team, Team::Origins(Some(it)) if unneeded.contains(it));
            if !is_new && is_needed && staying.clone().count() == 0 {
                return Some(
                    "no other node would have its data; `overlay expel --force` allows that".into(),
                );
            }
        } else if let Team::Relays(role, _) = team
            && staying.clone().count() == 0
        {
            let is_added = |step: &Step| matches!(step, Step::Add(spec) if spec.role == role);
            let mut elsewhere = members.iter().filter(stays).filter(|it| it.role == role);
            let is_replaced = !steps.iter().any(is_added) && elsewhere.any(is_whole);
            return (!is_replaced).then(|| format!("another {role} must be serving first"));
        }
        staying.find(|peer| !is_whole(peer)).map(|peer| match (peer.role, condition(peer)) {
            (Role::Registry, Condition::Answering) => {
                format!("{} must have its vote, for which every origin must run", peer.id)
            }
            _ => format!("{} must be healthy", peer.id),
        })
    };
    steps.iter().map(|step| (step.clone(), obstacle(step))).collect()
}

impl Step {
    /// The role of the node that it changes.
    pub fn role(&self) -> Role {
        match self {
            Self::Add(spec) => spec.role,
            Self::Readdress(member, _) | Self::Expel(member) => member.role,
        }
    }

    /// Makes `members` what they will be after it, but for a new node's key.
    pub fn foresee(&self, members: &mut Vec<Member>) {
        match self {
            Self::Add(spec) => members.push(spec.without_key()),
            Self::Expel(gone) => {
                let member = members.iter_mut().filter(|member| member.id == gone.id);
                member.for_each(|member| member.standing = Standing::Expelled);
            }
            Self::Readdress(changed, outgoing) => {
                let member = members.iter_mut().filter(|member| member.id == changed.id);
                member.for_each(|member| member.addresses.outgoing = outgoing.clone());
            }
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Add(NodeSpec { id, role, region, host, .. }) => {
                write!(f, "add {id}: {role} in {region}, at {}", host.first)
            }
            Self::Readdress(member, _) => {
                write!(f, "change the outgoing addresses of {}", member.id)
            }
            Self::Expel(member) => write!(f, "expel {}, for good", member.id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each id begins with its role, and ends in a digit of its own. `@REGION` may follow.
    fn specs(ids: &str) -> Vec<NodeSpec> {
        let spec = |id: &str| {
            let (id, region) = id.split_once('@').unwrap_or((id, "r"));
            let (role, host) = id.split_once('-').unwrap();
            let text =
                format!("id='{id}'\nrole='{role}'\nregion='{region}'\nhost='192.0.2.{host}'");
            toml::from_str(&text).unwrap()
        };
        ids.split(' ').map(spec).collect()
    }

    /// The steps that need not wait.
    fn due(members: &str, layout: &str, unwell: &str) -> Vec<String> {
        let members = Vec::from_iter(specs(members).iter().map(NodeSpec::without_key));
        let steps = difference(&members, &specs(layout)).unwrap();
        let condition = |member: &Member| match member.id.as_str() == unwell {
            true => Condition::Absent,
            false => Condition::Whole,
        };
        let plan = pace(steps, &members, &BTreeSet::new(), condition);
        let due = plan.into_iter().filter(|(_, obstacle)| obstacle.is_none());
        due.map(|(step, _)| step.to_string().split([':', ',']).next().unwrap().to_owned()).collect()
    }

    #[test]
    fn the_only_copy_is_never_expelled() {
        assert_eq!(due("origin-1", "origin-2 origin-3", ""), ["add origin-2"]);
        assert_eq!(due("origin-1 origin-2", "origin-2", "origin-2"), [""; 0]);
        assert_eq!(due("origin-1 origin-2", "origin-2", ""), ["expel origin-1"]);
        assert_eq!(due("origin-1 edge-2", "edge-2", ""), [""; 0]);
    }

    #[test]
    fn only_a_group_that_is_not_needed_loses_its_last_origins_and_one_at_a_time() {
        let mut members =
            Vec::from_iter(specs("origin-1 origin-2 origin-3").iter().map(NodeSpec::without_key));
        let east: Label = "east".parse().unwrap();
        members[1..].iter_mut().for_each(|member| member.group = Some(east.clone()));
        let steps = difference(&members, &[]).unwrap();
        let plan = pace(steps, &members, &[east].into(), |_| Condition::Whole);
        let is_due = Vec::from_iter(plan.iter().map(|(_, obstacle)| obstacle.is_none()));
        assert_eq!(is_due, [false, true, false]);
    }

    #[test]
    fn a_dead_replica_can_be_replaced_and_a_new_group_comes_at_once() {
        let three = "registry-1 registry-2 registry-3";
        assert_eq!(
            due(three, "registry-1 registry-2 registry-4", "registry-3"),
            ["add registry-4"]
        );
        assert_eq!(due("edge-1", "edge-1 origin-2 origin-3 origin-4", "").len(), 3);
    }

    #[test]
    fn a_dead_replica_goes_before_a_live_one() {
        let three = "registry-1 registry-2 registry-3";
        assert_eq!(due(three, "registry-1", "registry-3"), ["expel registry-3"]);
    }

    #[test]
    fn a_region_is_given_up_only_once_another_serves() {
        let (old, new) = ("core-1 edge-2", "core-3@new edge-4@new");
        assert_eq!(due(old, new, ""), ["add core-3", "add edge-4"]);
        assert_eq!(due(&format!("{old} {new}"), new, "edge-4"), ["expel core-1"]);
        assert_eq!(due(&format!("{old} {new}"), new, ""), ["expel core-1", "expel edge-2"]);
    }

    #[test]
    fn relays_change_together_but_none_goes_before_its_successors_serve() {
        assert_eq!(due("edge-1", "edge-2 edge-3", ""), ["add edge-2", "add edge-3"]);
        assert_eq!(due("edge-1 edge-2 edge-3", "edge-3", "edge-3"), [""; 0]);
        assert_eq!(due("edge-1 edge-2 edge-3", "edge-3", "").len(), 2);
    }
}
