//! Signs the era that a restore or a recovery begins.
//!
//! The folder may be from a backup, and no registry is there to refuse its seating. So it is compared with
//! the latest that origins and cores have stored.

use anyhow::{Result, ensure};
use ridgeline_proof::{Era, EraPermit, EraRequest, Label, Member, Role, Seat, SignedSeating, era};

use crate::Operator;

/// Leaves room for later eras, also in a JSON number.
pub const ERA_MAX: u64 = (1 << 53) - (1 << 48);

/// What a new era must heed besides the folder.
#[derive(Clone, Debug, Default)]
pub struct EraTerms {
    /// The new era is above this one.
    pub above_era: u64,
    /// The seatings that origins have shown. Those that the root key did not sign are ignored.
    pub stored: Vec<SignedSeating>,
    /// Nodes about which the operator accepts that the folder is out of date.
    pub missed: Vec<Label>,
}

impl Operator {
    /// Answers a replica's request for an era. Fails if the folder has missed a change of a replica or a witness.
    pub fn begin_era(&self, request: &EraRequest, terms: &EraTerms) -> Result<EraPermit> {
        let _writing = self.lock_records();
        let members = self.members()?;
        let replicas = members.iter().filter(|member| member.role == Role::Registry);
        // An expulsion waits for `overlay sync`, which first looks for last copies.
        let origins = members.iter().filter(|it| it.role == Role::Origin && !it.is_expelled());
        let is_asker = |replica: &Member| {
            replica.id == request.replica.id && replica.key == request.replica.key
        };
        ensure!(
            replicas.clone().any(|replica| is_asker(replica) && !replica.is_expelled()),
            "{} is expelled or has another key, or the operator's folder lacks its record",
            request.replica.id
        );
        let latest = self.latest_seating(terms.stored.iter().chain(&request.seen))?;
        let unseen = self.if_unseen(latest.as_ref(), &members)?;
        let mut missed = Vec::from_iter(unseen.iter().flat_map(|it| differences(it, &members)));
        if let Some(latest) = &latest {
            for id in self.outdated_witnesses(latest, &members)? {
                if missed.iter().all(|(listed, _)| *listed != id) {
                    missed.push((
                        id,
                        "has lost its place, and may have been expelled, drained or given another key",
                    ));
                }
            }
        }
        missed.retain(|(id, _)| !terms.missed.contains(id));
        ensure!(
            missed.is_empty(),
            "nothing was changed, since the operator's folder is out of date: {}. Use the latest folder. \
             If that is lost, copy each such node's credential.toml to members/ID.toml, and repeat \
             each expulsion or drain. To go on without that, give `--missed ID` for each",
            Vec::from_iter(missed.iter().map(|(id, why)| format!("{id} {why}"))).join(", ")
        );

        let own = self.last_seating()?;
        let eras = own.iter().chain(&unseen).map(|seating| seating.era_number());
        let before = eras.fold(request.branch.era.max(terms.above_era), u64::max);
        ensure!(before < ERA_MAX, "era {before} is beyond any that a registry reaches");
        let era = Era {
            number: era::after(before, request.draw),
            branch: request.branch,
            replica: request.replica.key,
        };
        Ok(EraPermit {
            seating: self.sign_first_of_era(era, unseen.or(own))?,
            replicas: replicas.chain(origins).map(|member| self.sign(member)).collect(),
        })
    }

    /// The number of the latest era that this folder knows of, or zero.
    pub fn era_number(&self) -> Result<u64> {
        Ok(self.last_seating()?.map_or(0, |seating| seating.era_number()))
    }

    /// The latest seating that nodes have stored, or that the folder knows to have been in force.
    fn latest_seating<'a>(
        &self,
        stored: impl Iterator<Item = &'a SignedSeating>,
    ) -> Result<Option<SignedSeating>> {
        let in_force = self.config().seating()?;
        let true_ones = stored.filter(|it| it.check(&self.config().anchor).is_ok()).cloned();
        Ok(true_ones.chain(in_force).max_by_key(|it| it.rank()))
    }

    /// The nodes that this folder still gives a place, with a key that had lost it by the `latest` seating.
    /// That shows even if the folder has signed later ones, as for replicas on new hosts.
    fn outdated_witnesses(&self, latest: &SignedSeating, members: &[Member]) -> Result<Vec<Label>> {
        let Some(own) = self.last_signed()? else { return Ok(Vec::new()) };
        let in_force = self.config().seating()?;
        let earlier = in_force.iter().chain([&own]).filter(|it| it.rank() <= latest.rank());
        let had_place = Vec::from_iter(earlier.flat_map(nodes_of).chain(&latest.departed));
        let is_outdated = |member: &&Member| {
            let is_it = |seat: &Seat| seat.id == member.id && seat.key == member.key;
            let has_left = nodes_of(&own).any(is_it) && !nodes_of(latest).any(is_it);
            let is_drained = own.seats.iter().any(is_it) && latest.drained.iter().any(is_it);
            had_place.iter().copied().any(is_it) && (has_left || is_drained)
        };
        let present = members.iter().filter(|member| !member.is_expelled());
        Ok(present.filter(is_outdated).map(|member| member.id.clone()).collect())
    }

    /// The `latest` seating, if another folder has signed it. This one's numbers may have
    /// overtaken it since, but then it still lacks the records of nodes that were added.
    fn if_unseen(
        &self,
        latest: Option<&SignedSeating>,
        members: &[Member],
    ) -> Result<Option<SignedSeating>> {
        let Some(latest) = latest else { return Ok(None) };
        let is_unknown = |seat: &Seat| members.iter().all(|member| member.id != seat.id);
        let is_later = |own: SignedSeating| own != *latest && own.rank() <= latest.rank();
        let is_unseen =
            self.last_signed()?.is_none_or(is_later) || nodes_of(latest).any(is_unknown);
        Ok(is_unseen.then(|| latest.clone()))
    }
}

fn nodes_of(seating: &SignedSeating) -> impl Iterator<Item = &Seat> {
    seating.witnesses().chain(&seating.drained)
}

/// The nodes whose records do not fit a later seating, each with the reason.
fn differences(later: &SignedSeating, members: &[Member]) -> Vec<(Label, &'static str)> {
    let mut found = Vec::new();
    for seat in nodes_of(later) {
        match members.iter().find(|member| member.id == seat.id) {
            None => found.push((seat.id.clone(), "has been added")),
            Some(member) if member.key != seat.key && !member.is_expelled() => {
                found.push((seat.id.clone(), "has another key"));
            }
            Some(_) => {}
        }
    }
    for replica in members.iter().filter(|it| it.role == Role::Registry && !it.is_expelled()) {
        if later.replicas().all(|seat| seat.id != replica.id) {
            found.push((replica.id.clone(), "has no seat and may have been expelled"));
        }
    }
    found
}
