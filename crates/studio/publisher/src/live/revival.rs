//! Gives streams that are brought back the channels which their expiry deleted.

use std::collections::{BTreeMap, HashSet};

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::ChannelMove;
use ridgeline_registry_client::{RegistryClient, Sighting, Span};

use crate::channel::{MoveError, move_channel};

/// Makes each deleted channel under `folder` again whose last playlist is among the `revived` names.
pub async fn restore_channels(
    registry: &RegistryClient,
    folder: &Name,
    revived: &HashSet<&Name>,
) -> Result<Vec<Name>, MoveError> {
    let mut last_moves = BTreeMap::new();
    let note = |_, moved: ChannelMove| _ = last_moves.insert(moved.channel.clone(), moved);
    registry.channel_log(Span::Prefix(format!("{folder}/")), note).await?;
    let mut restored = Vec::new();
    for ChannelMove { channel, from, to, .. } in last_moves.into_values() {
        let Some(playlist) = from.filter(|from| to.is_none() && revived.contains(from)) else {
            continue;
        };
        let statement = registry.record(&playlist).await?.and_then(|record| record.statement);
        if statement.is_some_and(|statement| statement.is_live) {
            let is_absent = |seen: &Sighting| match seen.release {
                None => Ok(()),
                Some(_) => Err(MoveError::Diverted(seen.clone().into())),
            };
            move_channel(registry, &channel, &playlist, false, is_absent).await?;
            restored.push(channel);
        }
    }
    Ok(restored)
}
