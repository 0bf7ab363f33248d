//! Expulsions of origins that are delivered long after they were checked.
//!
//! A restore brings expelled origins back, and one that still runs is given publishes again. So its
//! expulsion may take the last copy now, although it did not the first time.

use std::collections::HashMap;

use anyhow::{Result, anyhow};
use ridgeline_overlay::{Departure, Operator};
use ridgeline_proof::{Label, Member, Role};
use ridgeline_registry_client::RegistryClient;

use super::guard::look;
use super::storage::is_given_up;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::excerpt;
use crate::registry::failed;

/// Whether a record must be sent after the others, which may admit its successors.
pub fn is_origins_expulsion(record: &Member) -> bool {
    record.role == Role::Origin && record.is_expelled()
}

/// The rows of the origins whose expulsion must wait, each with the reason.
pub struct Held(Vec<(Member, String)>);

impl Held {
    /// Judges those of the `expulsions` that are not in force by the origins that would stay.
    pub fn among(
        expulsions: &[Member],
        client: &RegistryClient,
        context: &Context,
    ) -> Result<Self> {
        let tables =
            context.block_on(async { client.tables_for_changing_nodes().await.map_err(failed) })?;
        let is_leaving = |row: &Member| expulsions.iter().any(|it| it.id == row.id);
        let admitted = tables.members.rows().filter(|it| !it.is_expelled()).cloned();
        let (leaving, staying): (Vec<_>, Vec<_>) = admitted.partition(is_leaving);
        let (mut held, mut hazards) = (Vec::new(), HashMap::new());
        for origin in leaving {
            let is_spare =
                || origin.group.as_ref().is_some_and(|it| is_given_up(it, &tables, context));
            // One hazard holds back a whole group, so that it is waited for only once.
            if !hazards.contains_key(&origin.group) && !is_spare() {
                let found = look(Departure::Expel, &origin, &staying, context)?;
                hazards.extend(found.map(|why| (origin.group.clone(), why)));
            }
            held.extend(hazards.get(&origin.group).map(|why| (origin.clone(), why.clone())));
        }
        Ok(Self(held))
    }

    pub fn contains(&self, id: &Label) -> bool {
        self.0.iter().any(|(held, _)| held.id == *id)
    }

    /// Their last records, where the registry has lost those. It must not go on admitting a key that was replaced.
    pub fn lost_records(&self, operator: &Operator) -> Result<Vec<Member>> {
        let mut lost = Vec::new();
        for (row, _) in &self.0 {
            let last = operator.record_before_expulsion(&row.id)?;
            lost.extend(last.filter(|last| last.serial > row.serial));
        }
        Ok(lost)
    }

    /// Fails if there are any. `forced` is the command that sends one all the same.
    pub fn check_none(&self, forced: &str) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let lines = Vec::from_iter(self.0.iter().map(|(row, why)| format!("{}: {why}", row.id)));
        Err(Exit::Unavailable.because(anyhow!(
            "{}Keep them running, and run this again once the others have copied from them. If one \
             is stolen or gone for good, run `{forced}`",
            excerpt(
                "these origins are still admitted, since they may have the last copies:",
                &lines
            )
        )))
    }
}
