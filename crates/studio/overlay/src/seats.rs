//! The registry's seats, which follow from the records of its replicas.
//!
//! The folder keeps two seatings. Replicas get the latest that was signed. Relays, origins and players
//! get the latest that is known to have been in force, since they would refuse any earlier one. It also
//! notes the latest under which a change was acknowledged, so that the next need not list older witnesses.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ridgeline_config::{NodeSection, read_seating, write_seating};
use ridgeline_proof::limits::{DEPARTED_MAX, FORMER_PANELS_MAX, SEATS_MAX};
use ridgeline_proof::{Era, Label, Member, Rank, Role, Seat, Seating, SignedSeating};

use crate::Operator;

const LATEST: &str = "seats-latest.toml";
const SETTLED: &str = "seats-settled.toml";

/// What a new seating says beyond the last one and the records.
#[derive(Default)]
struct Terms<'a> {
    signed_changes: bool,
    is_upgraded: bool,
    /// Former witnesses that will never run again.
    stopped: &'a [Seat],
    /// Whose witnessing origins it keeps, if not the last one's.
    origins_of: Option<&'a Seating>,
}

impl Operator {
    /// The seating for the present records. `None` if the overlay has not switched to seats.
    pub fn seating(&self) -> Result<Option<SignedSeating>> {
        let _writing = self.lock_records();
        self.update_seating()
    }

    /// Signs an overlay's first seating, or that every node [is upgraded](Seating::is_upgraded). There is
    /// no way back.
    pub fn switch_to_seats(&self) -> Result<SignedSeating> {
        let _writing = self.lock_records();
        let last = self.last_seating()?;
        let terms = Terms { is_upgraded: true, ..Terms::default() };
        self.sign_seating_with(last.as_ref().and_then(|last| last.era), last, terms)
    }

    /// The same, and from then on every change needs its author's signature. There is no way back.
    pub fn require_signed_changes(&self) -> Result<SignedSeating> {
        let _writing = self.lock_records();
        let last = self.last_seating()?;
        let terms = Terms { is_upgraded: true, signed_changes: true, ..Terms::default() };
        self.sign_seating_with(last.as_ref().and_then(|last| last.era), last, terms)
    }

    /// Signs a seating with the witnesses of [`Operator::spread_seating`].
    pub fn spread_witnesses(&self, spread: &Seating) -> Result<SignedSeating> {
        let _writing = self.lock_records();
        let terms = Terms { origins_of: Some(spread), ..Terms::default() };
        self.sign_seating_with(spread.era, self.last_seating()?, terms)
    }

    /// Signs the seating that an era begins with. Another folder may have signed the `last`.
    pub(crate) fn sign_first_of_era(
        &self,
        era: Era,
        last: Option<SignedSeating>,
    ) -> Result<SignedSeating> {
        let signed_changes = self.last_seating()?.is_some_and(|own| own.signed_changes);
        self.sign_seating_with(Some(era), last, Terms { signed_changes, ..Terms::default() })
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

    /// Keeps a seating under which the registry has had a change acknowledged. It has been in force.
    pub fn note_settled(&self, seating: &SignedSeating) -> Result<()> {
        self.note_in_force(seating)?;
        let _writing = self.lock_records();
        if self.lists_former_panels(seating)? {
            write_seating(&self.settled_file(), seating)?;
        }
        Ok(())
    }

    /// Whether the next seating would still list the former panels of this one.
    pub fn lists_former_panels(&self, seating: &Seating) -> Result<bool> {
        Ok(!seating.former.is_empty() && seating.rank() > self.settled()?)
    }

    /// The former witnesses that may be holding up changes, as far as this folder knows.
    pub fn awaited_witnesses(&self) -> Result<Vec<Label>> {
        let settled = self.settled()?;
        let last = self.last_seating()?.filter(|last| last.rank() > settled);
        Ok(last.iter().flat_map(|last| last.awaited()).map(|seat| seat.id.clone()).collect())
    }

    /// Signs that these former witnesses will never run again, with any key that has been ended.
    pub fn declare_stopped(&self, ids: &[Label]) -> Result<SignedSeating> {
        let _writing = self.lock_records();
        let last = self.last_seating()?.context("the overlay has no witnesses yet")?;
        if let Some(id) = self.missed_replica()? {
            bail!("this folder has missed a change of {id}: use the latest folder, or expel {id}");
        }
        let members = self.members()?;
        let mut stopped = Vec::new();
        for id in ids {
            let member = members.iter().find(|member| member.id == *id);
            let Some(member) = member else {
                // An era may have begun without a witness whose record was lost.
                let before = stopped.len();
                stopped.extend(last.departed.iter().filter(|seat| seat.id == *id).cloned());
                ensure!(stopped.len() > before, "the overlay has no node {id}");
                continue;
            };
            let has_ended =
                |seat: &&Seat| seat.id == *id && (member.is_expelled() || seat.key != member.key);
            let before = stopped.len();
            stopped.extend(last.witnesses_and_departed().filter(has_ended).cloned());
            ensure!(
                stopped.len() > before || member.is_expelled(),
                "{id} is not expelled, and no old key of its is awaited. To send an earlier statement \
                 again, run `overlay sync`"
            );
        }
        self.sign_seating_with(
            last.era,
            Some(last),
            Terms { stopped: &stopped, ..Terms::default() },
        )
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
    pub(crate) fn last_seating(&self) -> Result<Option<SignedSeating>> {
        let signed = self.last_signed()?;
        let in_force = self.config().seating()?;
        Ok(in_force.filter(|in_force| in_force.is_later_than(signed.as_ref())).or(signed))
    }

    pub(crate) fn last_signed(&self) -> Result<Option<SignedSeating>> {
        Ok(read_seating(&self.latest_file(), &self.config().anchor)?)
    }

    fn sign_seating(&self, era: Option<Era>, last: Option<SignedSeating>) -> Result<SignedSeating> {
        self.sign_seating_with(era, last, Terms::default())
    }

    fn sign_seating_with(
        &self,
        era: Option<Era>,
        last: Option<SignedSeating>,
        Terms { signed_changes, is_upgraded, stopped, origins_of }: Terms,
    ) -> Result<SignedSeating> {
        let members = self.members()?;
        let seating = Seating::of(era, last.as_ref().map_or(0, |last| last.number), &members);
        let mut seating = self.choose_witnesses(seating, &members, origins_of.or(last.as_deref()));
        seating.signed_changes =
            signed_changes || last.as_ref().is_some_and(|last| last.signed_changes);
        // A command of version 0.4 may have signed the last one, which the registry then refused.
        let in_force = self.config().seating()?;
        if is_upgraded || last.iter().chain(&in_force).any(|earlier| earlier.is_upgraded()) {
            seating = self
                .count_origins(seating, &members)
                .bearing_as_much_as(origins_of.or(last.as_deref()));
        }
        if let Some(last) = &last {
            seating.departed = last.departed.clone();
            seating.former = last.former.clone();
            if **last == seating && stopped.is_empty() {
                if last.is_later_than(self.last_signed()?.as_ref()) {
                    write_seating(&self.latest_file(), last)?;
                }
                return Ok(last.clone());
            }
        }
        ensure!(!seating.seats.is_empty(), "the overlay has no active registry replica");
        ensure!(
            seating.seats.len().max(seating.drained.len()) <= SEATS_MAX,
            "a registry has at most {SEATS_MAX} active replicas, and as many drained ones"
        );
        if let Some(last) = &last {
            seating = seating.succeeding(last, self.settled()?, stopped);
        }
        let departed = Vec::from_iter(seating.departed.iter().map(|seat| seat.id.as_str()));
        ensure!(
            departed.len() <= DEPARTED_MAX && seating.listed_panels().len() <= FORMER_PANELS_MAX,
            "too many former witnesses may still run: {}. Name those that are stopped for good with \
             `ridgeline overlay stopped`",
            departed.join(", ")
        );
        // So a folder that has missed changes of replicas signs a number that the registry refuses.
        let replicas = members.iter().filter(|member| member.role == Role::Registry);
        seating.number = (seating.number + 1).max(replicas.map(|replica| replica.serial).sum());
        let seating = SignedSeating::sign(&self.root, seating);
        write_seating(&self.latest_file(), &seating)?;
        Ok(seating)
    }

    fn settled(&self) -> Result<Rank> {
        let settled = read_seating(&self.settled_file(), &self.config().anchor)?;
        Ok(settled.map(|seating| seating.rank()).unwrap_or_default())
    }

    fn settled_file(&self) -> PathBuf {
        self.config().path().with_file_name(SETTLED)
    }

    fn latest_file(&self) -> PathBuf {
        self.config().path().with_file_name(LATEST)
    }
}
