//! Holds changes to the rule of [`parts`].

use std::sync::Arc;

use ridgeline_proof::{KeyId, Kind, Name};
use ridgeline_registry_client::PublishId;
use ridgeline_registry_client::limits::name_batches;

use super::requests::{Desk, Unanswered};
use super::secrecy::names_of;
use crate::state::rules::add_only;
use crate::state::rules::parts::{self, Arriving};
use crate::state::{Action, Proposal, Step, Stored};

impl Desk {
    /// The change must have its place in its publisher's line.
    pub(super) async fn vet_parts(&self, proposal: &Proposal) -> Result<(), Unanswered> {
        let Some(key) = proposal.key else { return Ok(()) };
        match &proposal.action {
            Action::Dated(_, Step::Restore(wanted)) => self.vet_additions(key, wanted).await,
            Action::Dated(_, step) => {
                let Some(stored) = step.commit() else { return Ok(()) };
                self.vet_additions(key, &names_of(stored)).await?;
                self.vet_added_files(key, stored).await?;
                self.vet_adoptions(key, stored).await
            }
            _ => Ok(()),
        }
    }

    async fn vet_additions(&self, key: KeyId, wanted: &[Name]) -> Result<(), Unanswered> {
        if !parts::may_intrude(&self.node.state.ledger(), Some(key), wanted) {
            return Ok(());
        }
        for batch in name_batches(wanted) {
            let batch = batch.to_vec();
            self.read(move |ledger, names| parts::vet_additions(ledger, names, Some(key), &batch))
                .await?;
        }
        Ok(())
    }

    async fn vet_added_files(&self, key: KeyId, stored: &Stored) -> Result<(), Unanswered> {
        if !add_only::is_limited(&self.node.state.ledger(), key) {
            return Ok(());
        }
        for batch in name_batches(&names_of(stored)) {
            let batch = batch.to_vec();
            self.read(move |ledger, names| add_only::vet_files(ledger, names, key, &batch)).await?;
        }
        Ok(())
    }

    async fn vet_adoptions(&self, key: KeyId, stored: &Stored) -> Result<(), Unanswered> {
        let releases = stored.bindings.iter().filter(|binding| binding.kind == Kind::Release);
        let releases = Vec::from_iter(releases.map(|binding| binding.name.clone()));
        if releases.is_empty() {
            return Ok(());
        }
        let publish = PublishId::new(stored.upload, key);
        let names = names_of(stored).into_iter().collect();
        let is_open = add_only::is_open(&self.node.state.ledger(), &stored.bindings);
        let commit = Arc::new(Arriving { key, publish, names, is_open });
        for release in releases {
            let mut next = Some(None);
            while let Some(after) = next {
                let commit = commit.clone();
                let release = release.clone();
                let page = self.read(move |ledger, names| {
                    parts::vet_adoptions(ledger, names, &commit, &release, after.as_ref())
                });
                next = page.await?.map(Some);
            }
        }
        Ok(())
    }
}
