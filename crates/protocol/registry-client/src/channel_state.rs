//! Reads and sets a channel together with its rollout.

use ridgeline_proof::{Name, Tables};
use ridgeline_release::rollout::{ChannelState, Channels, Rows};
use serde::{Deserialize, Serialize};

use crate::{Answer, Change, Error, Query, RegistryClient};

/// A channel and its rollout, as they were at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateSighting {
    /// The channel.
    pub channel: Name,
    /// Its rows.
    pub rows: Rows,
    /// The last entry in the logs of those rows.
    pub last_entry: Option<u64>,
}

impl StateSighting {
    /// What the tables alone show. They have no logs.
    pub fn in_tables(tables: &Tables, channel: &Name) -> Self {
        let target = |row: &Name| tables.channels.get(&row.id()).map(|row| row.release.clone());
        let rows = match Channels::of(channel) {
            Ok(names) => names.rows().map(target),
            Err(_) => [target(channel), None, None],
        };
        Self { channel: channel.clone(), rows, last_entry: None }
    }

    /// `None` if there was no channel.
    pub fn state(&self) -> Option<ChannelState> {
        ChannelState::of_rows(self.rows.clone())
    }
}

/// A change of a channel's whole state. It is refused if another has come first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateChange {
    /// The channel, which is made if it is new.
    pub channel: Name,
    /// Its next state.
    pub state: ChannelState,
    /// Whether a new target or rollout may be one that the channel's players cannot use.
    pub allow_kind_change: bool,
    /// The asker's [`StateSighting::last_entry`].
    pub last_entry: Option<u64>,
}

impl RegistryClient {
    /// Reads a channel and its rollout in one answer.
    pub async fn see_channel_state(&self, channel: &Name) -> Result<StateSighting, Error> {
        match self.query(Query::ChannelState(channel.clone())).await? {
            Answer::ChannelState(seen) => Ok(seen),
            _ => Err(Error::Unexpected),
        }
    }

    /// Gives a channel this state, or fails with [`crate::Refusal::ChannelMoved`] if it has changed since it
    /// was `seen`. No quota stops the halt or the end of a rollout.
    pub async fn set_channel_state(
        &self,
        seen: &StateSighting,
        state: ChannelState,
        allow_kind_change: bool,
    ) -> Result<(), Error> {
        let channel = seen.channel.clone();
        let change = StateChange { channel, state, allow_kind_change, last_entry: seen.last_entry };
        self.change(Change::SetChannelState(change)).await
    }
}
