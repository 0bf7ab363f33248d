//! Leaves a trace of a retire that finds its work done by another key, which may turn out to be stolen.
//!
//! The trace is an entry in the log of a channel that does not exist, as for a repeated `channel set`.

use ridgeline_proof::Name;
use ridgeline_registry_client::{Error as RegistryError, Life, Refusal, RegistryClient};

use crate::Error;
use crate::inventory::{Inventory, Recorded};

/// How the name of such a log ends, after the name that was given to the retire.
const ENDING: &str = "/.ridgeline/retired";
const RECURSIVE_ENDING: &str = "/.ridgeline/all-retired";

/// What a retire was asked to take.
pub(crate) struct Repeat {
    pub name: Name,
    pub recursive: bool,
}

impl Repeat {
    /// The retire that an entry of this log stands for, if any.
    pub fn of_log(log: &Name) -> Option<Self> {
        [(ENDING, false), (RECURSIVE_ENDING, true)].into_iter().find_map(|(ending, recursive)| {
            Some(Self { name: log.as_str().strip_suffix(ending)?.parse().ok()?, recursive })
        })
    }

    /// The names that it was about.
    pub fn names<'a>(&self, inventory: &'a Inventory) -> impl Iterator<Item = &'a Recorded> {
        let is_meant = |item: &&Recorded| self.recursive || item.may_belong_to(&self.name);
        inventory.under(&self.name).filter(is_meant).chain(inventory.get(&self.name))
    }

    /// Logs it, if another key had retired any of its names. A full history stops no retire.
    pub async fn log(&self, client: &RegistryClient, inventory: &Inventory) -> Result<(), Error> {
        let own = client.identity().secret().public().id();
        let is_anothers = |item: &Recorded| match item.life {
            Life::Held { by, .. } => by.key.is_some_and(|key| key != own),
            Life::Live | Life::Gone => false,
        };
        if !self.names(inventory).any(is_anothers) {
            return Ok(());
        }
        let ending = if self.recursive { RECURSIVE_ENDING } else { ENDING };
        let Ok(log) = format!("{}{ending}", self.name).parse() else { return Ok(()) };
        match client.keep_channel(log).await {
            Err(RegistryError::Refused(Refusal::HistoryFull { .. })) => Ok(()),
            outcome => Ok(outcome?),
        }
    }
}
