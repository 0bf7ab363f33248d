//! The origins that were added, and are not known to have run.
//!
//! As a witness, such an origin counts as one that is down. The registry lets a seating wait for it, but
//! not one that ends a key. So no seating names more than one. Each has an empty file in `unstarted/`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use ridgeline_config::file::{self, Access};
use ridgeline_proof::{Label, Member, Seating};

use crate::Operator;

impl Operator {
    /// Those that are not expelled.
    pub fn unstarted_origins(&self) -> Result<Vec<Label>> {
        let present = self.members()?.into_iter().filter(|member| !member.is_expelled());
        Ok(present.map(|member| member.id).filter(|id| self.is_unstarted(id)).collect())
    }

    /// Lets the next seating name these origins as witnesses.
    pub fn note_started(&self, origins: &[Label]) -> Result<()> {
        let _writing = self.lock_records();
        for id in origins.iter().filter(|id| self.is_unstarted(id)) {
            let path = self.unstarted_file(id);
            fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        Ok(())
    }

    /// Whether the latest seating would have more witnesses if every origin had run.
    pub fn has_witnesses_to_come(&self) -> Result<bool> {
        let Some(latest) = self.seating()? else { return Ok(false) };
        let full = Seating::clone(&latest).with_witnesses(&self.members()?, Some(&latest));
        Ok(full.origins.len() > latest.origins.len())
    }

    /// The latest seating with its witnesses [spread over the groups](Seating::spread_over_groups), if
    /// that differs. Only origins that have run are chosen, and all are counted anew.
    pub fn spread_seating(&self) -> Result<Option<Seating>> {
        let Some(latest) = self.seating()? else { return Ok(None) };
        let spread = Seating::clone(&latest)
            .spread_over_groups(&self.proven(&self.members()?, Some(&latest)));
        let spread = if latest.is_upgraded() {
            self.count_origins(spread, &self.members()?)
        } else {
            spread
        };
        let may_sign = self.missed_replica()?.is_none();
        Ok(Some(spread).filter(|spread| may_sign && *spread != *latest))
    }

    /// States how many witnessing origins may fail. While places are free, origins that have never run are
    /// counted only by the seating that can name them.
    pub(crate) fn count_origins(&self, seating: Seating, members: &[Member]) -> Seating {
        if seating.origins.len() == ridgeline_proof::limits::WITNESS_ORIGINS_MAX {
            return seating.counting_origins(members);
        }
        let proven = self.proven(members, Some(&seating));
        seating.counting_origins(&proven)
    }

    /// All but the origins that have never run, and that the `last` seating does not name.
    fn proven(&self, members: &[Member], last: Option<&Seating>) -> Vec<Member> {
        let is_named =
            |id: &Label| last.is_some_and(|last| last.witnesses().any(|it| it.id == *id));
        let mut proven = members.to_vec();
        proven.retain(|member| is_named(&member.id) || !self.is_unstarted(&member.id));
        proven
    }

    pub(crate) fn note_unstarted(&self, origin: &Label) -> Result<()> {
        Ok(file::write(&self.unstarted_file(origin), &[], Access::Shared)?)
    }

    /// Like [`Seating::with_witnesses`], but origins that have run come first, and one other at most.
    pub(crate) fn choose_witnesses(
        &self,
        seating: Seating,
        members: &[Member],
        last: Option<&Seating>,
    ) -> Seating {
        let seating = seating.with_witnesses(&self.proven(members, last), last);
        if seating.origins.iter().any(|origin| self.is_unstarted(&origin.seat.id)) {
            return seating;
        }
        let mut with_one_more = seating.clone().with_witnesses(members, Some(&seating));
        with_one_more.origins.truncate(seating.origins.len() + 1);
        with_one_more
    }

    fn is_unstarted(&self, id: &Label) -> bool {
        self.unstarted_file(id).exists()
    }

    fn unstarted_file(&self, id: &Label) -> PathBuf {
        self.config().path().with_file_name("unstarted").join(id.as_str())
    }
}
