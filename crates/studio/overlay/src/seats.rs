//! The registry's seats, which follow from the records of its replicas.
//!
//! The folder keeps two seatings. Replicas get the latest that was signed. Relays, origins and players
//! get the latest that is known to have been in force, since they would refuse any earlier one.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use ridgeline_config::{NodeSection, read_seating, write_seating};
use ridgeline_proof::limits::SEATS_MAX;
use ridgeline_proof::{
    Era, EraPermit, EraRequest, Label, Member, Role, Seat, Seating, SignedSeating, era,
};

use crate::Operator;

const LATEST: &str = "seats-latest.toml";

/// Leaves room for later eras, also in a JSON number.
pub const ERA_MAX: u64 = (1 << 53) - (1 << 48);

impl Operator {
    /// The seating for the present records. `None` if the overlay has not switched to seats.
    pub fn seating(&self) -> Result<Option<SignedSeating>> {
        let _writing = self.lock_records();
        self.update_seating()
    }

    /// Signs an overlay's first seating, unless it has one. There is no way back.
    pub fn switch_to_seats(&self) -> Result<SignedSeating> {
        let _writing = self.lock_records();
        let last = self.last_seating()?;
        self.sign_seating(last.as_ref().and_then(|last| last.era), last)
    }

    /// The same, and from then on every change needs its author's signature. There is no way back.
    pub fn require_signed_changes(&self) -> Result<SignedSeating> {
        let _writing = self.lock_records();
        let last = self.last_seating()?;
        self.sign_seating_with(last.as_ref().and_then(|last| last.era), last, true)
    }

    /// Answers a replica's request for an era, which is also above `above_era`.
    pub fn begin_era(&self, request: &EraRequest, above_era: u64) -> Result<EraPermit> {
        let _writing = self.lock_records();
        let mut replicas = self.members()?;
        replicas.retain(|member| member.role == Role::Registry);
        let is_asker = |replica: &Member| {
            replica.id == request.replica.id && replica.key == request.replica.key
        };
        ensure!(
            replicas.iter().any(|replica| is_asker(replica) && !replica.is_expelled()),
            "{} is expelled or has another key, or the operator's folder lacks its record",
            request.replica.id
        );
        let last = self.last_seating()?;
        let before = last.as_ref().map_or(0, |last| last.era_number());
        let before = before.max(request.branch.era).max(above_era);
        ensure!(before < ERA_MAX, "era {before} is beyond any that a registry reaches");
        let era = Era { number: era::after(before, request.draw), branch: request.branch };
        let seating = self.sign_seating(Some(era), last)?;
        Ok(EraPermit {
            seating,
            replicas: replicas.iter().map(|replica| self.sign(replica)).collect(),
        })
    }

    /// Keeps a seating that the registry has in force, for nodes that are issued and folders that are
    /// exported from now on.
    pub fn note_in_force(&self, seating: &SignedSeating) -> Result<()> {
        ensure!(
            seating.check(&self.config().anchor).is_ok(),
            "a replica has shown a seating that the root key did not sign"
        );
        let _writing = self.lock_records();
        if seating.is_later_than(self.config().seating()?.as_ref()) {
            write_seating(&self.config().seats_file(), seating)?;
            for member in self.members()?.iter().filter(|member| !member.is_expelled()) {
                self.write_seats(member)?;
            }
        }
        Ok(())
    }

    /// Puts the seating that a node starts from beside its seeds.
    pub(crate) fn write_seats(&self, member: &Member) -> Result<()> {
        let seating = match member.role {
            Role::Registry => self.update_seating()?,
            _ => self.config().seating()?,
        };
        if let Some(seating) = seating {
            write_seating(&self.node_folder(&member.id).join(NodeSection::SEATS), &seating)?;
        }
        Ok(())
    }

    fn update_seating(&self) -> Result<Option<SignedSeating>> {
        let Some(last) = self.last_seating()? else { return Ok(None) };
        if self.missed_replica()?.is_some() {
            return Ok(Some(last));
        }
        self.sign_seating(last.era, Some(last)).map(Some)
    }

    /// A replica whose addition, new key or expulsion this folder has missed, as one from a backup may
    /// have. It then signs no seating, which would leave out a voter or seat a thief again.
    pub fn missed_replica(&self) -> Result<Option<Label>> {
        let signed = self.last_signed()?;
        let in_force = self.config().seating()?;
        let Some(in_force) = in_force.filter(|in_force| in_force.is_later_than(signed.as_ref()))
        else {
            return Ok(None);
        };
        let members = self.members()?;
        let is_unknown = |seat: &&Seat| members.iter().all(|member| member.id != seat.id);
        if let Some(seat) = in_force.replicas().find(is_unknown) {
            return Ok(Some(seat.id.clone()));
        }
        // With no seating of its own to compare, a replica that has no seat may be a new one.
        let has_lost_its_seat = |member: &Member| {
            let is_present = member.role == Role::Registry && !member.is_expelled();
            signed.is_some() && is_present && !in_force.lists(member)
        };
        Ok(members.into_iter().find(has_lost_its_seat).map(|member| member.id))
    }

    /// The latest that is known. A folder from a backup takes the era and the number from the registry.
    fn last_seating(&self) -> Result<Option<SignedSeating>> {
        let signed = self.last_signed()?;
        let in_force = self.config().seating()?;
        Ok(in_force.filter(|in_force| in_force.is_later_than(signed.as_ref())).or(signed))
    }

    fn last_signed(&self) -> Result<Option<SignedSeating>> {
        Ok(read_seating(&self.latest_file(), &self.config().anchor)?)
    }

    fn sign_seating(&self, era: Option<Era>, last: Option<SignedSeating>) -> Result<SignedSeating> {
        let signed_changes = last.as_ref().is_some_and(|last| last.signed_changes);
        self.sign_seating_with(era, last, signed_changes)
    }

    fn sign_seating_with(
        &self,
        era: Option<Era>,
        last: Option<SignedSeating>,
        signed_changes: bool,
    ) -> Result<SignedSeating> {
        let members = self.members()?;
        let seating = Seating::of(era, last.as_ref().map_or(0, |last| last.number), &members);
        let mut seating = seating.with_witnesses(&members, last.as_deref());
        seating.signed_changes = signed_changes;
        if let Some(last) = last.filter(|last| **last == seating) {
            if last.is_later_than(self.last_signed()?.as_ref()) {
                write_seating(&self.latest_file(), &last)?;
            }
            return Ok(last);
        }
        ensure!(!seating.seats.is_empty(), "the overlay has no active registry replica");
        ensure!(
            seating.seats.len().max(seating.drained.len()) <= SEATS_MAX,
            "a registry has at most {SEATS_MAX} active replicas, and as many drained ones"
        );
        // So a folder that has missed changes of replicas signs a number that the registry refuses.
        let replicas = members.iter().filter(|member| member.role == Role::Registry);
        seating.number = (seating.number + 1).max(replicas.map(|replica| replica.serial).sum());
        let seating = SignedSeating::sign(&self.root, seating);
        write_seating(&self.latest_file(), &seating)?;
        Ok(seating)
    }

    fn latest_file(&self) -> PathBuf {
        self.config().path().with_file_name(LATEST)
    }
}
