//! All that a publish needs from the registry before it uploads, in one request.

use ridgeline_proof::{Challenge, Name, Tables};
use serde::{Deserialize, Serialize};

use crate::limits::NAMES_MAX;
use crate::{Answer, Balance, Error, Moment, NameState, Query, RegistryClient, Request};

/// One publisher's part of the registry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outlook<Rows = Tables> {
    /// At least its account and its origins, the asking key, and the keys of `states`.
    pub tables: Rows,
    /// What counts against its quota.
    pub balance: Balance,
    /// The number of its channels.
    pub channels: usize,
    /// The states of the names that were asked for. One answer has as many as fit.
    pub states: Vec<NameState>,
    /// For origins to repeat in their receipts.
    pub challenge: Challenge,
    /// For the commit's order. `None` until every replica is upgraded.
    pub moment: Option<Moment>,
}

impl RegistryClient {
    /// Reads the outlook of this client's own publisher, for any number of names. It first makes up
    /// to four `checks`, and fails with the first refusal.
    pub async fn outlook(&self, mut checks: Vec<Query>, names: &[Name]) -> Result<Outlook, Error> {
        let mut tables = Tables::default();
        let mut states = Vec::with_capacity(names.len());
        loop {
            let batch = names[states.len()..].chunks(NAMES_MAX).next().unwrap_or_default();
            let request =
                Request::Checked(std::mem::take(&mut checks), Query::Outlook(batch.to_vec()));
            let expected = batch.len().min(1)..=batch.len();
            let attempt = || async {
                match self.ask(&request).await? {
                    Answer::Outlook(page) if expected.contains(&page.states.len()) => {
                        Ok(self.confirms_states(batch, &page.states).await?.then_some(page))
                    }
                    _ => Err(Error::Unexpected),
                }
            };
            let page = self.until_confirmed(attempt).await?;
            tables = tables.merge(page.tables).or(Err(Error::Unexpected))?;
            states.extend(page.states);
            if states.len() == names.len() {
                let Outlook { balance, channels, challenge, moment, .. } = page;
                if let Some(moment) = moment {
                    self.note_moment(moment);
                }
                return Ok(Outlook { tables, balance, channels, states, challenge, moment });
            }
        }
    }
}
