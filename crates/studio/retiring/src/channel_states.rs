//! Puts channels back after a theft or a restore, each with its rollout in one change.

use std::collections::BTreeMap;

use ridgeline_proof::{Name, Tables};
use ridgeline_registry_client::{Error as RegistryError, RegistryClient, StateSighting};
use ridgeline_release::rollout::{ChannelState, channel_of, rows_below};

use crate::Error;

/// The names of all of a channel's rows, from the top.
pub(crate) fn rows_of(channel: &Name) -> Vec<Name> {
    [vec![channel.clone()], rows_below(channel)].concat()
}

/// The change of one channel.
pub(crate) struct Return {
    /// The channel as it was when this was decided.
    found: StateSighting,
    /// `None` deletes it.
    pub(crate) wanted: Option<ChannelState>,
}

impl Return {
    /// Gathers `rows` of the table of channels, which are to point elsewhere or to go, by their channel.
    pub(crate) fn all(
        tables: &Tables,
        rows: &BTreeMap<Name, Option<Name>>,
    ) -> BTreeMap<Name, Self> {
        let of = |channel: Name| {
            let found = StateSighting::in_tables(tables, &channel);
            let mut wanted = found.rows.clone();
            for (name, target) in rows_of(&channel).into_iter().zip(&mut wanted) {
                if let Some(changed) = rows.get(&name) {
                    target.clone_from(changed);
                }
            }
            (channel, Self { found, wanted: ChannelState::of_rows(wanted) })
        };
        rows.keys().map(channel_of).map(of).collect()
    }

    /// Whether it opens a rollout.
    pub(crate) fn opens_rollout(&self) -> bool {
        let staged = self.wanted.as_ref().and_then(|wanted| wanted.rollout.as_ref());
        staged.is_some_and(|staged| Some(&staged.release) != self.found.rows[1].as_ref())
    }

    /// Makes the change. If the registry refuses it, this still ends a rollout that should not be there,
    /// and moves the channel if it can. It fails all the same.
    pub(crate) async fn make(&self, client: &RegistryClient) -> Result<(), Error> {
        let channel = &self.found.channel;
        let Some(wanted) = &self.wanted else {
            return Ok(client.delete_channels(&rows_of(channel)).await?);
        };
        // This needs no upgraded registry, and no room in the name for a rollout's rows.
        if let ([target, None, None], None) = (&self.found.rows, &wanted.rollout) {
            let seen = client.see_channel(channel).await?;
            if seen.release != *target {
                return Err(Error::ChannelMoved);
            }
            return Ok(client.move_channel_from(&seen, &wanted.target, true).await?);
        }
        let seen = client.see_channel_state(channel).await?;
        if seen.rows != self.found.rows {
            return Err(Error::ChannelMoved);
        }
        let refusal = match client.set_channel_state(&seen, wanted.clone(), true).await {
            Err(RegistryError::Refused(refusal)) => refusal,
            made => return Ok(made?),
        };
        for state in self.lesser_states(wanted) {
            match client.set_channel_state(&seen, state, true).await {
                Err(RegistryError::Refused(_)) => {}
                made => {
                    made?;
                    break;
                }
            }
        }
        Err(refusal.into())
    }

    /// What to settle for, the best first.
    fn lesser_states(&self, wanted: &ChannelState) -> Vec<ChannelState> {
        let mut states = vec![wanted.without_rollout()];
        if let Some(found) = self.found.state().filter(|found| found.rollout != wanted.rollout) {
            states.push(found.without_rollout());
        }
        states.retain(|state| Some(state) != self.found.state().as_ref());
        states
    }
}
