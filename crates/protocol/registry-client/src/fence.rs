//! Fences: a command that is cancelled or times out may leave an order on its way, which would land later
//! and undo the next command's work.
//!
//! So a command that could be undone first puts up a fence, and only then reads. The fence voids every order
//! about its names that was signed before it. An author that still waits signs its order again.

use ridgeline_proof::{Name, random_bytes};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Change, ChangeId, Error, Query, Refusal, RegistryClient};

/// Which orders a fence voids. It spares those that could not undo its command, since each must be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fenced {
    /// Publishes, retires, their undoing and changes of expiries.
    Names,
    /// The moves and deletions of a channel, and the steps of its rollout.
    Channel,
    /// Like [`Fenced::Names`], but of publishes only those that may revive a name.
    Retention,
    /// Only retires and purges. Even a key that can only add names may put this up.
    Withdrawals,
}

impl RegistryClient {
    /// Like [`RegistryClient::fence`], for the moves and deletions of a channel and the steps of its rollout.
    pub async fn fence_channel(&self, channel: &Name) -> Result<(), Error> {
        self.fence_off(Fenced::Channel, channel).await
    }

    /// Makes sure that no publish, retire, undo or change of an expiry at or under `name`, whose author has
    /// given up, takes effect after this returns.
    pub async fn fence(&self, name: &Name) -> Result<(), Error> {
        self.fence_off(Fenced::Names, name).await
    }

    /// Like [`RegistryClient::fence`], for these orders.
    pub async fn fence_off(&self, orders: Fenced, name: &Name) -> Result<(), Error> {
        let outcome = self.change(Change::Fence(name.clone(), orders)).await;
        *self.last_moment.lock() = None;
        match outcome {
            // Such a key takes nothing back.
            Err(Error::Refused(Refusal::AddOnly(_))) => Ok(()),
            outcome => outcome,
        }
    }

    pub(crate) async fn change(&self, change: Change) -> Result<(), Error> {
        let mut first_refusal = None;
        loop {
            let id = ChangeId(random_bytes());
            match self.change_once(id, change.clone()).await {
                Err(Error::Refused(Refusal::Overtaken)) => {}
                outcome => return outcome,
            }
            // A stolen leader could otherwise have it done twice.
            self.query(Query::CheckVoid { id, mark: id.mark(&change) }).await?;
            *self.last_moment.lock() = None;
            let waited = first_refusal.get_or_insert_with(Instant::now).elapsed();
            if waited >= self.patience {
                return Err(Error::Unavailable { waited, cause: Refusal::Overtaken.to_string() });
            }
        }
    }
}
