//! Holds changes, and publishes that are about to begin, to the rules of [`secrecy`].

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::{Kind, Label, Name};
use ridgeline_registry_client::limits::name_batches;
use ridgeline_registry_client::{Declaration, Secrecy, Statement};
use ridgeline_release::secret_mark_name;

use super::requests::{Desk, Unanswered};
use crate::state::rules::games;
use crate::state::rules::secrecy::{self, Arrival, Unmarked};
use crate::state::{Action, Step, Stored};

/// What has been found of each publisher's unmarked secrets since this replica started.
pub(super) type UnmarkedSecrets = Mutex<HashMap<Label, Arc<Unmarked>>>;

/// Whether a step may bind a secret release's manifest. No other commit of its publisher may be vetted
/// beside that one, since it could put a name under the release.
pub(super) fn may_bind_secret(step: &Step) -> bool {
    match (step.commit(), statement_of(step)) {
        (Some(stored), None) => stored.bindings.iter().any(|binding| binding.kind == Kind::Release),
        _ => secret_bound_by(step).is_some(),
    }
}

fn statement_of(step: &Step) -> Option<&Statement> {
    step.commit_with_terms()?.1.statement.as_ref()
}

/// The release whose manifest a step binds, if it states that this is secret.
fn secret_bound_by(step: &Step) -> Option<&Name> {
    let (stored, statement) = step.commit().zip(statement_of(step))?;
    let binds_it = stored.bindings.iter().any(|binding| binding.name == statement.name);
    if binds_it && statement.secrecy == Secrecy::Secret { Some(&statement.name) } else { None }
}

impl Desk {
    /// The change must have its place in its publisher's line.
    pub(super) async fn vet_secrecy(&self, action: &Action) -> Result<(), Unanswered> {
        let Action::Dated(_, step) = action else { return Ok(()) };
        if let Some(stored) = step.commit() {
            let Some(statement) = statement_of(step) else {
                return self.vet_unstated(stored).await;
            };
            self.vet_names(names_of(stored)).await?;
            if let Some(release) = secret_bound_by(step) {
                self.vet_folder(release, Arrival::New).await?;
            }
            return self.vet_disclosure(statement.into()).await;
        }
        match step {
            Step::Restore(wanted) => self.vet_restore(wanted).await,
            Step::MoveChannel { row, allow_kind_change: false } => {
                self.vet_kind(row.channel.clone(), row.release.clone()).await
            }
            Step::MoveChannelFrom(wanted) if !wanted.allow_kind_change => {
                self.vet_kind(wanted.channel.clone(), wanted.release.clone()).await
            }
            Step::SetChannelState(wanted) if !wanted.allow_kind_change => {
                if let Some(staged) = &wanted.state.rollout {
                    self.vet_kind(wanted.channel.clone(), staged.release.clone()).await?;
                }
                self.vet_kind(wanted.channel.clone(), wanted.state.target.clone()).await
            }
            _ => Ok(()),
        }
    }

    /// Answers `Query::CheckSecrecy`.
    pub(super) async fn foresee_secrecy(
        &self,
        declared: Declaration,
        allow_kind_change: bool,
    ) -> Result<(), Unanswered> {
        self.vet_disclosure(declared.clone()).await?;
        self.vet_names(vec![declared.name.clone()]).await?;
        if declared.secrecy == Secrecy::Secret {
            self.vet_folder(&declared.name, Arrival::New).await?;
        }
        if allow_kind_change {
            return Ok(());
        }
        self.read(move |ledger, names| secrecy::foresee_move(ledger, names, &declared)).await
    }

    async fn vet_kind(&self, channel: Name, to: Name) -> Result<(), Unanswered> {
        self.read(move |ledger, names| {
            games::vet_move(ledger, names, &channel, &to)?;
            secrecy::vet_move(ledger, names, &channel, &to)
        })
        .await
    }

    async fn vet_names(&self, wanted: Vec<Name>) -> Result<(), Unanswered> {
        // Every folder of a name is looked up, so very deep names are read a few at a time.
        for batch in name_batches(&wanted) {
            let batch = batch.to_vec();
            self.read(move |ledger, names| secrecy::vet_names(ledger, names, &batch, Arrival::New))
                .await?;
        }
        Ok(())
    }

    /// A commit with no statement shows by a release's mark that this is secret.
    async fn vet_unstated(&self, stored: &Stored) -> Result<(), Unanswered> {
        let wanted = names_of(stored);
        self.vet_names(wanted.clone()).await?;
        for release in stored.bindings.iter().filter(|binding| binding.kind == Kind::Release) {
            let Ok(mark) = secret_mark_name(&release.name) else { continue };
            let is_marked = wanted.contains(&mark)
                || self.read(move |_, names| Ok(secrecy::is_live(names, &mark)?)).await?;
            if is_marked {
                self.vet_folder(&release.name, Arrival::New).await?;
            }
        }
        Ok(())
    }

    async fn vet_restore(&self, wanted: &[Name]) -> Result<(), Unanswered> {
        let wanted = wanted.to_vec();
        let secrets = self.read(move |ledger, names| {
            secrecy::vet_names(ledger, names, &wanted, Arrival::Restored)?;
            Ok(secrecy::secrets_among(names, &wanted)?)
        });
        for release in secrets.await? {
            self.vet_folder(&release, Arrival::Restored).await?;
        }
        Ok(())
    }

    async fn vet_folder(&self, release: &Name, arrival: Arrival) -> Result<(), Unanswered> {
        let mut after = None;
        loop {
            let release = release.clone();
            let page = self.read(move |ledger, names| {
                secrecy::vet_folder(ledger, names, &release, after.as_ref(), arrival)
            });
            after = page.await?;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    async fn vet_disclosure(&self, declared: Declaration) -> Result<(), Unanswered> {
        if !declared.is_public_by_default() {
            return Ok(());
        }
        let unmarked = self.find_unmarked(declared.name.publisher()).await?;
        self.read(move |ledger, names| secrecy::vet_disclosure(ledger, names, &unmarked, &declared))
            .await
    }

    /// The first search may take long, so other work comes between its pages.
    async fn find_unmarked(&self, publisher: Label) -> Result<Arc<Unmarked>, Unanswered> {
        loop {
            let known = self.unmarked.lock().get(&publisher).cloned().unwrap_or_default();
            let start = known.clone();
            let label = publisher.clone();
            match self.read(move |_, names| Ok(start.go_on(names, &label)?)).await? {
                Some(more) => self.unmarked.lock().insert(publisher.clone(), Arc::new(more)),
                None => return Ok(known),
            };
        }
    }
}

pub(super) fn names_of(stored: &Stored) -> Vec<Name> {
    stored.bindings.iter().map(|binding| binding.name.clone()).collect()
}
