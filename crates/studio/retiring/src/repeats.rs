//! Leaves a trace of a retire or an undo that finds its work done by another key, which may turn out to be stolen.
//!
//! The trace is an entry in the log of a channel that does not exist, as for a repeated `channel set`.

use std::collections::HashMap;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::{Error as RegistryError, Life, Log, Refusal, RegistryClient, Span};

use crate::Error;
use crate::inventory::{Inventory, Recorded};

/// What a command asks its names to be.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wish {
    Retired,
    Live,
}

/// What a command was asked to do.
pub(crate) struct Repeat {
    pub name: Name,
    pub recursive: bool,
    pub wish: Wish,
}

/// How the name of such a log ends, after the name that was given to the command.
fn ending(wish: Wish, recursive: bool) -> &'static str {
    match (wish, recursive) {
        (Wish::Retired, false) => "/.ridgeline/retired",
        (Wish::Retired, true) => "/.ridgeline/all-retired",
        (Wish::Live, false) => "/.ridgeline/back",
        (Wish::Live, true) => "/.ridgeline/all-back",
    }
}

impl Repeat {
    /// The command that an entry of this log stands for, if any.
    pub fn of_log(log: &Name) -> Option<Self> {
        for wish in [Wish::Retired, Wish::Live] {
            for recursive in [false, true] {
                if let Some(name) = log.as_str().strip_suffix(ending(wish, recursive)) {
                    return Some(Self { name: name.parse().ok()?, recursive, wish });
                }
            }
        }
        None
    }

    /// The names that it was about.
    pub fn names<'a>(&self, inventory: &'a Inventory) -> impl Iterator<Item = &'a Recorded> {
        let is_meant = |item: &&Recorded| self.recursive || item.may_belong_to(&self.name);
        inventory.under(&self.name).filter(is_meant).chain(inventory.get(&self.name))
    }

    /// Logs it, if another key had made any of its names as it wishes. A full history stops no command.
    pub async fn log(&self, client: &RegistryClient, inventory: &Inventory) -> Result<(), Error> {
        let own = client.identity().secret().public().id();
        let keys = match self.wish {
            Wish::Retired => self.retired_by(inventory),
            Wish::Live => self.brought_back_by(client, inventory).await?,
        };
        if keys.iter().all(|key| *key == own) {
            return Ok(());
        }
        let log = format!("{}{}", self.name, ending(self.wish, self.recursive));
        let Ok(log) = log.parse() else { return Ok(()) };
        match client.keep_channel(log).await {
            Err(RegistryError::Refused(Refusal::HistoryFull { .. })) => Ok(()),
            // Such a key could not have made the change either.
            Err(RegistryError::Refused(Refusal::AddOnly(_))) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// The keys that have retired its held names.
    fn retired_by(&self, inventory: &Inventory) -> Vec<KeyId> {
        let key = |item: &Recorded| match item.life {
            Life::Held { by, .. } => by.key,
            Life::Live | Life::Gone => None,
        };
        self.names(inventory).filter_map(key).collect()
    }

    /// The keys that last brought back its live names.
    async fn brought_back_by(
        &self,
        client: &RegistryClient,
        inventory: &Inventory,
    ) -> Result<Vec<KeyId>, Error> {
        let live = Vec::from_iter(self.names(inventory).filter(|item| item.is_live()));
        let Some(since) = live.iter().map(|item| item.first).min() else { return Ok(Vec::new()) };
        let mut keys = HashMap::<_, _>::from_iter(live.iter().map(|it| (it.name().clone(), None)));
        for span in [Span::One(self.name.clone()), Span::Prefix(format!("{}/", self.name))] {
            let note = |_, entry| {
                if let Entry::Revive { name, by } = entry
                    && let Some(key) = keys.get_mut(&name)
                {
                    *key = by.key;
                }
            };
            client.log(Log::Retires, span, since, note).await?;
        }
        Ok(keys.into_values().flatten().collect())
    }
}
