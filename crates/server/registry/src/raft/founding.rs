//! A registry is founded once.
//!
//! An empty disk looks the same at the first start as after its loss, and old seeds may not name
//! the replicas that know better. So founding takes a *permit*: a file that `overlay create` gives
//! to one replica, and that the replica deletes first.

use std::path::PathBuf;
use std::{fs, io};

use ridgeline_durable::{folder_of, if_present, sync_folder};
use ridgeline_proof::{Member, Role, SignedSeating, Standing, Tables, TablesChanges, era};

use super::seat;
use crate::node::Node;
use crate::state::{LEVEL, Ledger};

/// What a replica with no state starts from.
#[derive(Clone, Debug)]
pub(crate) struct Beginning {
    pub(crate) seeds: Vec<Member>,
    /// Where its permit is, if it has one.
    pub(crate) permit: Option<PathBuf>,
    pub(crate) seating: Option<SignedSeating>,
}

impl Beginning {
    /// Tells a replica that is about to listen whom it knows.
    pub(crate) fn introduce(&self, node: &Node) -> io::Result<()> {
        node.directory.learn(&self.seeds);
        let learned = node.directory.learn_signed_seating(self.seating.as_ref());
        learned.map_err(|_| {
            io::Error::other("its seating was not signed by this overlay's operator")
        })?;
        if let Some(seating) = &self.seating {
            node.witness.expect(seating);
        }
        Ok(())
    }

    /// Whether `me` had a permit. It has none afterwards.
    pub(super) fn use_permit(&self, me: &Member) -> io::Result<bool> {
        if era::is_planted_away() {
            return Ok(self.seeds.iter().filter(|seed| votes(seed)).all(|seed| seed.id >= me.id));
        }
        let Some(permit) = self.permit.as_ref().filter(|permit| permit.exists()) else {
            return Ok(false);
        };
        let removed = if_present(fs::remove_file(permit));
        removed.and_then(|_| sync_folder(folder_of(permit))).map(|()| true).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot delete {}: {error}", permit.display()))
        })
    }
}

pub(crate) fn votes(member: &Member) -> bool {
    (member.role, member.standing) == (Role::Registry, Standing::Active)
}

/// The state of a new registry whose members are `seeds`.
pub(crate) fn first_ledger(
    me: &Member,
    seeds: &[Member],
    seating: Option<SignedSeating>,
) -> io::Result<Ledger> {
    if seating.as_ref().is_some_and(|seating| seating.era.is_some()) {
        return Err(io::Error::other(
            "this overlay's registry has been restored before, so it cannot be founded; use \
             `ridgeline registry restore`",
        ));
    }
    let listed = seeds.iter().find(|seed| seed.id == me.id && seed.serial >= me.serial);
    let me = listed.unwrap_or(me);
    let others = seeds.iter().filter(|seed| seed.id != me.id);
    let members = (1..).zip(others.clone().chain([me]).cloned()).collect();
    let mut ledger = Ledger::default();
    ledger.era = if era::is_planted_away() { 0 } else { fastrand::u64(era::FOUNDINGS) };
    ledger.raised.level = LEVEL;
    ledger.sections.seats.in_force = seating;
    ledger.tables = Tables::default()
        .merge(TablesChanges { members, ..TablesChanges::default() })
        .map_err(|_| io::Error::other("there are more founders than the member table holds"))?;
    seat(&mut ledger, &me.id, others.filter(|seed| votes(seed)).chain([me]).cloned());
    Ok(ledger)
}
