//! Keeps calls that wait in line from each sitting out the same outage in turn.

use std::collections::HashMap;
use std::time::Instant;

use ridgeline_proof::Label;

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
        let outcome = self.attempt(sources, mode).await;
        let mut outages = self.heard.outages.lock();
        match outcome.as_ref().err().and_then(copy_of_outage) {
            Some(error) => outages.insert(group, (error, Instant::now())),
            None => outages.remove(&group),
        };
        outcome
    }
}

fn copy_of_outage(error: &Error) -> Option<Error> {
    error.for_each_of(1, 0).filter(Error::is_temporary)
}
