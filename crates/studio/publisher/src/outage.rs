//! Keeps calls that wait in line from each sitting out the same outage in turn.

use std::collections::HashMap;
use std::time::Instant;

use ridgeline_proof::{Label, Name};

use crate::limits::GROUP_PASSED_OVER;
use crate::publisher::{Mode, Sources};
use crate::{Error, Published, Publisher};

/// Why and when the last attempt failed, if it did: by its group for spread names, and else under `None`.
pub(crate) type Outages = HashMap<Option<Label>, (Error, Instant)>;

impl Publisher {
    /// Publishes sources that may share an upload. If they have waited in line for all of their patience,
    /// and the attempt before theirs has met an outage meanwhile, they fail as that did.
    pub(crate) async fn publish_in_one_group(
        &self,
        sources: Sources,
        mode: Mode,
    ) -> Result<(Published, Vec<bool>), Error> {
        let Some(latest) = sources.iter().max_by_key(|source| source.since) else {
            return self.attempt(sources, mode).await;
        };
        let tables = self.heard.tables.lock().clone();
        let group = self.account(&tables)?.spread_group(&latest.item.name).cloned();
        if latest.since.elapsed() >= self.patience
            && let Some((error, ended)) = self.heard.outages.lock().get(&group)
            && *ended > latest.since
            && let Some(error) = copy_of_outage(error)
        {
            return Err(error);
        }
        let name = latest.item.name.clone();
        let outcome = self.attempt(sources, mode).await;
        let failure = outcome.as_ref().err();
        let failure = failure.filter(|error| !self.leaves_a_group(error, &name));
        let mut outages = self.heard.outages.lock();
        match failure.and_then(copy_of_outage) {
            Some(error) => outages.insert(group, (error, Instant::now())),
            None => outages.remove(&group),
        };
        outcome
    }

    /// Whether the failure is one origin group's, and another that would take `name` has not failed lately.
    fn leaves_a_group(&self, error: &Error, name: &Name) -> bool {
        let tables = self.heard.tables.lock().clone();
        let Error::NoMajority { faults, .. } = error else { return false };
        let Ok(account) = self.account(&tables) else { return false };
        let failed = self.heard.failed_groups.lock();
        account.open_groups(name, None).into_iter().any(|group| {
            tables.origins(group).all(|origin| faults.iter().all(|(id, _)| *id != origin.id))
                && failed.get(group).is_none_or(|at| at.elapsed() >= GROUP_PASSED_OVER)
        })
    }
}

fn copy_of_outage(error: &Error) -> Option<Error> {
    error.for_each_of(1, 0).filter(Error::is_temporary)
}
