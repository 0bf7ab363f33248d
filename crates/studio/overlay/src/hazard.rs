//! Judges a node's departure by the overlay that it would leave.

use ridgeline_proof::{Label, Member, Role, Seating, Standing};

use crate::Quorums;

/// What is known of a node. Each is better than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// It was not seen to do its job, with the key that its record has.
    #[default]
    Absent,
    /// It says that it does its job, but may not have heard of the latest changes.
    Answering,
    /// It does its job, but may lack content.
    Serving,
    /// It is healthy, and as an origin has every tree.
    Whole,
}

/// A change that takes a node out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// It goes on serving whoever asks.
    Drain,
    /// It is out until it runs with its new key, and counts toward majorities meanwhile.
    Rotate,
    /// It is out for good.
    Expel,
}

/// The other nodes that can do the job of `node`.
pub fn stand_ins<'a>(node: &Member, members: &'a [Member]) -> Vec<&'a Member> {
    let is_peer =
        |it: &&Member| it.id != node.id && (it.role, &it.group) == (node.role, &node.group);
    members.iter().filter(is_peer).filter(|it| is_counted(it)).collect()
}

/// A drained replica has no vote, and players leave a drained edge. Drained origins and cores
/// work on.
fn is_counted(member: &Member) -> bool {
    match member.role {
        Role::Registry | Role::Edge => member.standing == Standing::Active,
        Role::Origin | Role::Core => !member.is_expelled(),
    }
}

impl Departure {
    /// What would stop for lack of witnesses, that works under the present `seating`.
    pub fn hazard_to_witnesses(
        self,
        node: &Member,
        members: &[Member],
        seating: &Seating,
        is_up: impl Fn(&Label) -> bool,
    ) -> Option<String> {
        let stays = |id: &Label| is_up(id) && (*id != node.id || self == Self::Drain);
        let left = self.leaves(node, members, Some(seating));
        // A drained replica keeps its seat for as long as its vote is needed.
        if self == Self::Drain && !left.has_majority(stays) {
            return None;
        }
        let before = Quorums::planned(members, Some(seating)).service(&is_up);
        let after = left.service(stays);
        let what = after.lack().filter(|_| after < before)?;
        Some(format!("too few witnesses would be running, so {what} would stop"))
    }

    fn leaves(self, node: &Member, members: &[Member], last: Option<&Seating>) -> Quorums {
        let mut members = members.to_vec();
        for member in members.iter_mut().filter(|member| member.id == node.id) {
            member.standing = match self {
                Self::Drain => Standing::Draining,
                Self::Rotate => member.standing,
                Self::Expel => Standing::Expelled,
            };
        }
        Quorums::planned(&members, last)
    }

    /// What the overlay would lack afterwards, if anything. A better condition of a stand-in never
    /// adds a hazard, so a caller may stop looking once there is none.
    pub fn hazard(
        self,
        node: &Member,
        members: &[Member],
        condition: impl Fn(&Member) -> Condition,
    ) -> Option<String> {
        let others = stand_ins(node, members);
        let count = |least| others.iter().filter(|it| condition(it) >= least).count();
        let (serving, whole) = (count(Condition::Serving), count(Condition::Whole));
        let of = others.len() + usize::from(self == Self::Rotate && is_counted(node));
        let is_missed = is_counted(node) && condition(node) > Condition::Absent;
        let (role, group) = (node.role, node.group.as_ref().map_or("", |it| it.as_str()));
        match role {
            _ if node.is_expelled() => None,
            // The registry takes a drained replica's vote only once it can do without.
            Role::Registry | Role::Origin | Role::Core if self == Self::Drain => None,
            Role::Registry => {
                let votes = |id: &Label| {
                    others.iter().any(|it| it.id == *id && condition(it) >= Condition::Serving)
                };
                (!self.leaves(node, members, None).has_majority(votes)).then(|| {
                    format!("only {serving} of {of} replicas would be running with a vote, so changes or delivery would stop")
                })
            }
            // Even a dead origin may have the last copy.
            Role::Origin if whole == 0 && (is_missed || self == Self::Expel) => Some(format!(
                "no other origin of the group {group} shows in its metrics that it has every tree"
            )),
            Role::Origin if is_missed && 2 * serving <= of => Some(format!(
                "only {serving} of {of} origins of the group {group} would be running, so \
                 publishing would stop"
            )),
            Role::Origin => (is_missed && 2 * whole < of).then(|| {
                format!("only {whole} of {of} origins of the group {group} would have every tree")
            }),
            Role::Core | Role::Edge => {
                let is_last = is_counted(node) && others.is_empty();
                (is_last || (is_missed && serving == 0))
                    .then(|| format!("no other {role} is serving, so delivery would stop"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Departure::{Drain, Expel, Rotate};
    use super::*;
    use crate::NodeSpec;

    /// Judges the first of these nodes. Each letter is one: whole, serving, absent, or whole and
    /// drained.
    fn is_safe(departure: Departure, role: &str, nodes: &str) -> bool {
        let member = |(at, letter)| {
            let text =
                format!("id='{letter}{at}'\nrole='{role}'\nregion='r{at}'\nhost='192.0.2.1'");
            let standing = if letter == 'd' { Standing::Draining } else { Standing::Active };
            Member { standing, ..toml::from_str::<NodeSpec>(&text).unwrap().without_key() }
        };
        let members = Vec::from_iter(nodes.chars().enumerate().map(member));
        let condition = |it: &Member| match &it.id.as_str()[..1] {
            "a" => Condition::Absent,
            "s" => Condition::Serving,
            _ => Condition::Whole,
        };
        departure.hazard(&members[0], &members, condition).is_none()
    }

    #[test]
    fn a_majority_a_whole_copy_and_a_serving_relay_remain() {
        for (departure, role, safe, harmful) in [
            (Expel, "registry", "www aww ww wwwa dwwa", "w wwa dwa wdda"),
            (Rotate, "registry", "www aww dww", "w ww wwa dwa"),
            (Drain, "registry", "wwa", ""),
            (Expel, "origin", "www ww wws awa wdd", "w a wss ass wwa dwa wwss"),
            (Rotate, "origin", "www aww aaa", "w ww wwa"),
            (Expel, "core", "ww wd aa was", "w a wa da"),
            (Expel, "edge", "ww da aa", "w wd wa"),
            (Drain, "edge", "ww", "w wd wa"),
        ] {
            for (cases, expected) in [(safe, true), (harmful, false)] {
                for nodes in cases.split_whitespace() {
                    let outcome = is_safe(departure, role, nodes);
                    assert_eq!(outcome, expected, "{departure:?} {role} {nodes}");
                }
            }
        }
    }
}
