//! The last step of a call that changes the folder.

use ridgeline_client::Status;
use ridgeline_proof::KeyId;

use crate::base::error::Error;
use crate::base::threads::Ask;
use crate::call::context::Call;
use crate::call::look::Findings;
use crate::call::notice;
use crate::commit::apply::{self, Committed};
use crate::commit::prepare::Prepared;
use crate::record::preload::Log;
use crate::record::rows::Record;
use crate::survey::outcome::Outcome;
use crate::survey::running;
use crate::survey::work::Work;

impl Call {
    /// Installs the staged files, and then deletes the `spent` preloads.
    pub fn commit<'a>(
        &self,
        work: &Work,
        findings: Findings,
        prepared: Prepared,
        confirm: Ask,
        signer: Option<KeyId>,
        spent: impl Iterator<Item = &'a Log>,
    ) -> Result<Committed, Error> {
        let Findings { before, changes, game, parts, marks, is_passing, .. } = findings;
        // The game may have been started during the download.
        running::check(work, &changes)?;
        if before.record.release.as_ref() != Some(&self.release) && !changes.actions.is_empty() {
            notice::owe(&work.site.root, &self.release)?;
        }
        let signers = signer.map_or_else(|| before.record.signers.clone(), |key| vec![key]);
        let release = Some(self.release.clone());
        let is_same = before.record.release == release && before.record.signers == signers;
        if !is_same || !changes.actions.is_empty() {
            let can_wait = before.record.release == release && changes.actions.is_empty();
            match marks.write(&work.site.root) {
                Err(error) if can_wait && error.status() == Status::DiskFull => {}
                written => written?,
            }
        }
        let next = Record { release, signers, game, parts, is_passing, ..Record::default() };
        let mut committed = apply::apply(work, changes, &before, next, &prepared, confirm)?;
        committed.warnings.extend(spent.filter_map(|log| log.remove().err()));
        if is_passing {
            committed.warnings.extend(work.site.leave().err());
        }
        Ok(committed)
    }
}

impl Outcome {
    pub(crate) fn after(mut self, Committed { displaced, warnings }: Committed) -> Self {
        self.warnings.extend(warnings.iter().map(Error::to_string));
        Self { displaced, ..self }
    }
}
