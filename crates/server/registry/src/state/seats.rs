//! When a seating that the operator has offered takes over.
//!
//! The seats follow the voters, so that a change of replicas never leaves a registry that can commit
//! and cannot certify. This is a rule of the log: every replica decides it at the same entry.

use ridgeline_proof::{Label, Role, Seat, Seating, Seats, SignedSeating};
use ridgeline_registry_client::Refusal;

use super::Ledger;

impl Ledger {
    pub(crate) fn seats(&self) -> &Seats {
        &self.sections.seats
    }

    /// How many of the catalogue's entries were made while there were no seats.
    pub(crate) fn entries_before_seats(&self) -> u64 {
        match self.seats().in_force {
            Some(_) => self.sections.entries_before_seats,
            None => self.catalogue.size,
        }
    }

    pub(crate) fn put_in_force(&mut self, seating: SignedSeating) {
        self.sections.entries_before_seats = self.entries_before_seats();
        self.sections.seats = Seats { in_force: Some(seating), offered: None };
    }

    pub(crate) fn offer_seating(&mut self, seating: SignedSeating) -> Result<(), Refusal> {
        let latest = self.seats().latest();
        if latest == Some(&seating) {
            return Ok(());
        }
        let outranks = |latest: &&SignedSeating| {
            !seating.is_later_than(Some(latest))
                || latest.signed_changes && !seating.signed_changes
                || self.level() >= 3 && latest.is_upgraded() && !seating.is_upgraded()
        };
        if let Some(latest) = latest.filter(outranks) {
            return Err(Refusal::OldSeating(latest.number));
        }
        if !seating.covers(self.era) {
            return Err(Refusal::UnusedEra);
        }
        if let Some(missed) = self.witness_missed_by(&seating) {
            return Err(Refusal::WitnessMissed(missed.id.clone()));
        }
        self.sections.seats.offered = Some(seating);
        Ok(())
    }

    /// A witness that `seating` knows nothing of, or an expelled replica that it seats. An operator's
    /// folder from a backup signs such a seating if it has nobody to ask.
    fn witness_missed_by<'a>(&'a self, seating: &'a Seating) -> Option<&'a Seat> {
        let row = |seat: &Seat| self.tables.members.get(&seat.id);
        let is_missed = |seat: &&Seat| {
            row(seat).is_some_and(|row| row.key == seat.key && !row.is_expelled())
                && !seating.drained.contains(seat)
                && seating.witnesses_and_departed().all(|named| named.key != seat.key)
        };
        let is_expelled = |seat: &&Seat| row(seat).is_some_and(|row| row.is_expelled());
        let missed = self.seats().latest()?.witnesses().find(is_missed);
        missed.or_else(|| seating.seats.iter().find(is_expelled))
    }

    /// The origins that have started at least once.
    pub(crate) fn started_origins(&self) -> Vec<Label> {
        let origins = self.tables.serving_as(Role::Origin).map(|origin| origin.id.clone());
        origins.filter(|id| self.incarnation(id) > 0).collect()
    }

    /// Call this after each entry.
    pub(super) fn settle_seats(&mut self) {
        let Seats { in_force, offered: Some(offered) } = self.seats() else { return };
        let votes = |seat: &Seat| self.membership.voter_ids().any(|id| id == seat.id);
        let can_sign = |seat: &Seat| {
            let row = self.tables.members.get(&seat.id);
            votes(seat) && row.is_some_and(|row| row.key == seat.key && !row.is_expelled())
        };
        let are_voters_settled = self.membership.get_joint_config().len() == 1;
        // A new witness that has never run would only count as one that is down.
        let awaits_an_origin = in_force.as_ref().is_some_and(|in_force| {
            let is_new = |seat: &Seat| in_force.witness_place(&seat.key).is_none();
            let only_adds = in_force.seats == offered.seats
                && in_force.witnesses().all(|seat| offered.witness_place(&seat.key).is_some());
            let has_never_run = |seat: &Seat| is_new(seat) && self.incarnation(&seat.id) == 0;
            let is_ready = |(place, seat): &(usize, &Seat)| match *place < offered.seats.len() {
                true => can_sign(seat),
                false => !has_never_run(seat),
            };
            let ready = offered.witnesses().enumerate().filter(is_ready).map(|(place, _)| place);
            let ready = ready.collect();
            let staying = in_force.witnesses().filter_map(|seat| offered.witness_place(&seat.key));
            let panel = offered.panel();
            // A newcomer counts once it has copied from enough for a lease, or from nearly all.
            let can_count = panel.gives_lease(staying.collect()) || panel.starts_from(ready);
            let are_too_few = !can_count || !panel.acknowledges(ready);
            // An expulsion or a new key must not wait.
            let ends_a_key = in_force.witnesses().any(|seat| {
                offered.witness_place(&seat.key).is_none() && !offered.drained.contains(seat)
            });
            (only_adds || are_too_few && !ends_a_key)
                && offered.origins.iter().any(|origin| has_never_run(&origin.seat))
        });
        if are_voters_settled
            && !awaits_an_origin
            && takes_over(offered, in_force.as_deref(), votes, can_sign)
        {
            self.put_in_force(offered.clone());
        }
    }
}

fn takes_over(
    offered: &Seating,
    in_force: Option<&Seating>,
    votes: impl Fn(&Seat) -> bool,
    can_sign: impl Fn(&Seat) -> bool,
) -> bool {
    // How many seats could fail. `None` if there is no quorum.
    let spare = |seating: &Seating| {
        let signers = seating.seats.iter().filter(|seat| can_sign(seat)).count();
        signers.checked_sub(seating.quorum())
    };
    let Some(in_force) = in_force.filter(|in_force| spare(in_force).is_some()) else {
        return spare(offered).is_some();
    };
    let stays = |seat: &Seat| offered.seats.iter().any(|next| next.id == seat.id);
    let drops_a_voter = in_force.seats.iter().any(|seat| votes(seat) && !stays(seat));
    let is_ready = offered.seats.iter().all(&can_sign) || spare(offered) >= spare(in_force);
    spare(offered).is_some() && is_ready && !drops_a_voter
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{replica, seating};

    use super::*;

    #[test]
    fn new_seats_wait_until_they_can_bear_as_many_failures() {
        let places =
            |digits: &str| Vec::from_iter(digits.bytes().map(|digit| usize::from(digit - b'0')));
        for (in_force, offered, voters, expected) in [
            ("", "012", "012", true),
            ("", "012", "0", false),
            ("0", "01", "0", false),
            ("0", "01", "01", true),
            ("012", "0123", "012", false),
            ("012", "0123", "0123", true),
            ("012", "01234", "0123", true),
            // Raft keeps a voter that it cannot do without.
            ("012", "01", "012", false),
            ("012", "01", "01", true),
            // A replica that was never installed does not keep an expelled one in its seat.
            ("012", "013", "01", true),
            // After a recovery, the others are gone for good.
            ("012", "0", "0", true),
            ("012", "345", "034", true),
        ] {
            let votes =
                |seat: &Seat| places(voters).into_iter().any(|at| replica(at).id == seat.id);
            let before = Some(seating(0, 1, &places(in_force))).filter(|_| !in_force.is_empty());
            let next = seating(0, 2, &places(offered));
            let outcome = takes_over(&next, before.as_deref(), votes, votes);
            assert_eq!(outcome, expected, "{in_force} to {offered}, with the voters {voters}");
        }
    }
}
