//! The one rule for what an overlay can do while some of its replicas and origins are down.

use ridgeline_proof::{Label, Member, Places, Seat, Seating};

use crate::NodeSpec;

/// What the registry and the witnesses can do. Each is more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    /// Relays get no lease.
    Nothing,
    /// Players are served, but names and channels cannot be changed.
    Delivery,
    /// Changes are acknowledged too.
    Changes,
}

impl Service {
    /// What has stopped, if anything.
    pub fn lack(self) -> Option<&'static str> {
        match self {
            Self::Nothing => Some("all delivery"),
            Self::Delivery => Some("all changes"),
            Self::Changes => None,
        }
    }
}

/// The nodes that delivery and changes rest on.
#[derive(Clone, Debug)]
pub struct Quorums {
    /// `None` in an overlay that has not switched to seats.
    pub seating: Option<Seating>,
    /// The replicas that vote.
    pub voters: Vec<Label>,
}

impl Quorums {
    /// Those of `members` once each has run and votes, after the `last` seating.
    pub fn planned(members: &[Member], last: Option<&Seating>) -> Self {
        let mut seating = Seating::of(None, 0, members).with_witnesses(members, last);
        if last.is_none_or(Seating::is_upgraded) {
            seating = seating.counting_origins(members).bearing_as_much_as(last);
        }
        let voters = seating.seats.iter().map(|seat| seat.id.clone()).collect();
        Self { seating: Some(seating), voters }
    }

    /// What the nodes that are up can do.
    pub fn service(&self, is_up: impl Fn(&Label) -> bool) -> Service {
        let has_leader = self.has_majority(&is_up);
        let Some(seating) = &self.seating else {
            return if has_leader { Service::Changes } else { Service::Nothing };
        };
        let up = seating.witnesses().enumerate().filter(|(_, witness)| is_up(&witness.id));
        let up = Places::from_iter(up.map(|(place, _)| place));
        let signers = seating.seats.iter().filter(|seat| is_up(&seat.id)).count();
        if !seating.panel().gives_lease(up) {
            Service::Nothing
        } else if has_leader && signers >= seating.quorum() && seating.panel().acknowledges(up) {
            Service::Changes
        } else {
            Service::Delivery
        }
    }

    /// Says so if adding `node` would stop changes until some witnesses of the `present` seating are back.
    pub fn hazard_of_adding(
        node: &NodeSpec,
        members: &[Member],
        present: &Seating,
        is_up: impl Fn(&Label) -> bool,
    ) -> Option<String> {
        let grown = Self::planned(&[members, &[node.without_key()]].concat(), Some(present));
        let next = grown.seating?.succeeding(present, present.rank(), &[]);
        let is_down = |(_, seat): &(usize, &Seat)| seat.id != node.id && !is_up(&seat.id);
        let down = Vec::from_iter(next.witnesses_and_departed().enumerate().filter(is_down));
        let unaware = down.iter().map(|(place, _)| *place).collect();
        if !next.former.iter().any(|former| former.can_be_revived_by(unaware, next.panel())) {
            return None;
        }
        let ids = Vec::from_iter(down.iter().map(|(_, seat)| seat.id.as_str())).join(", ");
        Some(format!(
            "all changes would stop until these witnesses hear of it, so start or expel them first: {ids}"
        ))
    }

    /// Whether most voters are up.
    pub fn has_majority(&self, is_up: impl Fn(&Label) -> bool) -> bool {
        2 * self.voters.iter().filter(|voter| is_up(voter)).count() > self.voters.len()
    }

    /// Whether all goes on without this node. It then also hears from enough others to count again.
    pub fn can_spare(&self, id: &Label, is_up: impl Fn(&Label) -> bool) -> bool {
        self.service(|other| other != id && is_up(other)) == Service::Changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::weak_points;

    /// Three replicas, and groups of these sizes. Each kind is dealt out over three regions.
    fn layout(groups: &[usize]) -> Vec<Member> {
        let node = |id: String, rest: String, at: usize| {
            let text = format!("id='{id}'\nregion='r{}'\nhost='192.0.2.1'\n{rest}", at % 3);
            toml::from_str::<NodeSpec>(&text).unwrap().without_key()
        };
        let mut members =
            Vec::from_iter((0..3).map(|at| node(format!("r{at}"), "role='registry'".into(), at)));
        for (group, size) in ('a'..).zip(groups) {
            let rest = format!("role='origin'\ngroup='{group}'");
            members.extend((0..*size).map(|at| node(format!("{group}{at}"), rest.clone(), at)));
        }
        members
    }

    #[test]
    fn witnesses_and_votes_both_count() {
        for (groups, down, expected) in [
            (&[3][..], "r0 a0", Service::Changes),
            (&[3], "r0 a0 a1", Service::Delivery),
            (&[3], "r0 r1", Service::Delivery),
            (&[3], "r0 a0 a1 a2", Service::Nothing),
            (&[7], "a0 a1 a2", Service::Delivery),
            (&[7], "r0 a0 a1 a2", Service::Nothing),
            (&[9], "a0 a1 a2 a3", Service::Delivery),
            (&[3, 3], "a0 a1 a2", Service::Changes),
            (&[3, 3], "b0 b1 b2", Service::Changes),
        ] {
            let service =
                Quorums::planned(&layout(groups), None).service(|id| !down.contains(id.as_str()));
            assert_eq!(service, expected, "{groups:?} without {down}");
        }
    }

    #[test]
    fn a_replica_without_a_vote_stands_in_for_none() {
        let mut quorums = Quorums::planned(&layout(&[3]), None);
        let newcomer = quorums.voters.pop().unwrap();
        assert!(quorums.can_spare(&newcomer, |_| true));
        assert!(!quorums.can_spare(&quorums.voters[0], |_| true));
    }

    #[test]
    fn a_first_group_gives_up_places_to_a_later_one() {
        let first = Quorums::planned(&layout(&[5]), None).seating.unwrap();
        assert_eq!(first.clone().spread_over_groups(&layout(&[5])).origins, first.origins);
        let spread = first.spread_over_groups(&layout(&[5, 3]));
        let groups = spread.origins.iter().map(|origin| &origin.seat.id.as_str()[..1]);
        assert_eq!(String::from_iter(groups), "aabb");
    }

    #[test]
    fn two_replicas_stop_delivery_only_if_no_origin_witnesses() {
        let three = layout(&[3]);
        let before = Quorums::planned(&three, None).seating;
        for (last, what) in [(None, "all delivery"), (before.as_ref(), "all changes")] {
            let warning = &weak_points(&three[1..], last)[0];
            assert!(warning.contains(&format!("losing either stops {what}")), "{warning}");
        }
    }

    #[test]
    fn a_plan_names_the_region_that_has_too_many_witnesses() {
        let risks = |groups: &[usize]| {
            let mut all = weak_points(&layout(groups), None);
            all.retain(|line| line.starts_with("losing"));
            all
        };
        assert_eq!(risks(&[3]), [""; 0]);
        let [risk] = &risks(&[3, 3])[..] else { panic!("one region has two of the four") };
        assert!(risk.starts_with("losing the region r0 stops all changes"), "{risk}");
    }
}
