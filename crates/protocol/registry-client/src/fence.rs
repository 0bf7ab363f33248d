//! Fences: a command that is cancelled or times out may leave an order on its way, which would land later
//! and undo the next command's work.
//!
//! So a command that could be undone first puts up a fence, and only then reads. The fence voids every order
//! about its names that was signed before it. An author that still waits signs its order again.

use std::time::Duration;

use ridgeline_proof::{Name, random_bytes};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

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

/// How long an author waits before it asks a restored registry again.
const REDO_PAUSE: Duration = Duration::from_millis(250);

/// How far a command can rely on what it reads behind its fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Footing {
    /// The registry has every change.
    Firm,
    /// It was restored, and `registry redo` has yet to make the lost changes again.
    AwaitsRedo,
}

impl Footing {
    /// Fails before a redo. That leaves alone only what has changed, so it would reverse a command that
    /// found nothing to do. Nor may a command go on from a state that a lost change had ended.
    pub fn check_firm(self) -> Result<(), Error> {
        if self == Self::Firm { Ok(()) } else { Err(awaits_redo(Duration::ZERO)) }
    }
}

impl RegistryClient {
    /// Whether a redo is still to come.
    pub async fn footing(&self) -> Result<Footing, Error> {
        match self.awaited_origins().await {
            Ok(awaited) if !awaited.is_empty() => Ok(Footing::AwaitsRedo),
            Ok(_) | Err(Error::Refused(Refusal::NotUpgraded)) => Ok(Footing::Firm),
            Err(error) => Err(error),
        }
    }

    /// Waits until no redo is to come. After a restore that has lost nothing, that takes seconds.
    pub async fn await_redo(&self) -> Result<(), Error> {
        let began = Instant::now();
        while self.footing().await? == Footing::AwaitsRedo {
            if began.elapsed() >= self.patience {
                return Err(awaits_redo(self.patience));
            }
            sleep(REDO_PAUSE).await;
        }
        Ok(())
    }

    /// Like [`RegistryClient::fence`], for the moves and deletions of a channel and the steps of its rollout.
    pub async fn fence_channel(&self, channel: &Name) -> Result<Footing, Error> {
        self.fence_off(Fenced::Channel, channel).await
    }

    /// Makes sure that no publish, retire, undo or change of an expiry at or under `name`, whose author has
    /// given up, takes effect after this returns. Until every replica is upgraded, it does nothing.
    pub async fn fence(&self, name: &Name) -> Result<Footing, Error> {
        self.fence_off(Fenced::Names, name).await
    }

    /// Like [`RegistryClient::fence`], for these orders.
    pub async fn fence_off(&self, orders: Fenced, name: &Name) -> Result<Footing, Error> {
        Ok(tokio::try_join!(biased; self.put_up_fence(orders, name), self.footing())?.1)
    }

    async fn put_up_fence(&self, orders: Fenced, name: &Name) -> Result<(), Error> {
        let outcome = self.change(Change::Fence(name.clone(), orders)).await;
        *self.last_moment.lock() = None;
        match outcome {
            Err(Error::Refused(Refusal::NotUpgraded)) if !self.confirms_readings() => Ok(()),
            // Such a key takes nothing back.
            Err(Error::Refused(Refusal::AddOnly(_))) => Ok(()),
            outcome => outcome,
        }
    }

    /// After a restore that has lost nothing, the wait ends by itself within seconds.
    async fn change_after_redo(&self, id: ChangeId, change: &Change) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            match self.change_once(id, change.clone()).await {
                Err(Error::Refused(Refusal::AwaitsRedo)) if change.moves_channels() => {}
                outcome => return outcome,
            }
            if began.elapsed() >= self.patience {
                return Err(awaits_redo(self.patience));
            }
            sleep(REDO_PAUSE).await;
        }
    }

    pub(crate) async fn change(&self, change: Change) -> Result<(), Error> {
        let mut first_refusal = None;
        loop {
            let id = ChangeId(random_bytes());
            match self.change_after_redo(id, &change).await {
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

fn awaits_redo(waited: Duration) -> Error {
    let cause = "it was restored, and this must wait for `ridgeline registry redo`";
    Error::Unavailable { waited, cause: cause.to_owned() }
}
