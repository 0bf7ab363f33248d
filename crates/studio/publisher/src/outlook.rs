//! What a publisher has lately heard from the registry. It saves round trips, and nothing rests on it.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;
use ridgeline_proof::{Challenge, Label, Name, Tables};
use ridgeline_registry_client::{Outlook, Query};

use crate::limits::CHALLENGE_AGE_MAX;
use crate::outage::Outages;
use crate::{Error, Publisher};

#[derive(Default)]
pub(crate) struct Heard {
    pub(crate) tables: Mutex<Tables>,
    /// When each origin group last failed to take an upload.
    pub(crate) failed_groups: Mutex<HashMap<Label, Instant>>,
    pub(crate) outages: Mutex<Outages>,
    /// With the time at which it was asked for. Locked while a newer one is fetched.
    challenge: tokio::sync::Mutex<Option<(Challenge, Instant)>>,
}

impl Publisher {
    /// See [`RegistryClient::outlook`](ridgeline_registry_client::RegistryClient::outlook).
    pub(crate) async fn outlook(
        &self,
        checks: Vec<Query>,
        names: &[Name],
    ) -> Result<Outlook, Error> {
        let asked = Instant::now();
        let outlook = self.registry().outlook(checks, names).await?;
        *self.heard.tables.lock() = outlook.tables.clone();
        *self.era.lock() = outlook.moment.map(|moment| moment.era);
        if let Ok(mut last) = self.heard.challenge.try_lock() {
            *last = Some((outlook.challenge, asked));
        }
        Ok(outlook)
    }

    /// The registry's era, as last heard. Once that changes, a restore may have lost earlier publishes.
    pub fn era(&self) -> Option<u64> {
        *self.era.lock()
    }

    /// The rows of its account, its origins and its own key.
    pub(crate) async fn own_tables(&self) -> Result<Tables, Error> {
        Ok(self.outlook(Vec::new(), &[]).await?.tables)
    }

    /// Begins to open links to the origins of `name`, for an upload that is about to start.
    pub(crate) fn call_ahead(&self, name: &Name) {
        let tables = self.heard.tables.lock().clone();
        let Ok(account) = self.account(&tables) else { return };
        // Among several, the content decides, and it has yet to be hashed.
        let [group] = account.open_groups(name, None)[..] else { return };
        for origin in tables.origins(group) {
            self.lines.call_ahead(&self.identity, origin);
        }
    }

    /// A recent challenge. If an earlier one was `refused` at some time, it is from after that.
    pub(crate) async fn challenge(&self, refused: Option<Instant>) -> Result<Challenge, Error> {
        let mut last = self.heard.challenge.lock().await;
        if let Some((challenge, asked)) = *last
            && asked.elapsed() < CHALLENGE_AGE_MAX
            && refused.is_none_or(|refused| asked >= refused)
        {
            return Ok(challenge);
        }
        let asked = Instant::now();
        let challenge = self.registry().challenge().await?;
        *last = Some((challenge, asked));
        Ok(challenge)
    }
}
