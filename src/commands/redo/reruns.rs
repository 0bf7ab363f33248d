//! Keeps a job that is run again from taking a channel back to a lost release that another had followed.

use std::collections::BTreeMap;

use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_registry_client::{ChannelStart, Error, RegistryClient};
use ridgeline_release::rollout::channel_of;

/// Stands for the position of a move that the catalogue has lost. No channel is ever found there.
const LOST_MOVE: u64 = u64::MAX;

/// Records that the publishes of those releases had begun, for the channels that are back where they were
/// last. A rerun then finds itself overtaken, as it would have without the restore.
pub(super) async fn record_overtaken(
    operator: &RegistryClient,
    lost: &LostChanges,
) -> Result<(), Error> {
    let tables = operator.tables().await?;
    let mut starts = BTreeMap::new();
    for entry in &lost.acts {
        if let Entry::Channel(ChannelMove { channel, from, to: Some(release), .. }) = entry
            && *channel == channel_of(channel)
            && let Some(Some(last)) = lost.channels.get(channel)
            && last != release
            && tables.channels.get(&channel.id()).is_some_and(|row| row.release == *last)
        {
            starts.entry((release, channel)).or_insert(from);
        }
    }
    for ((release, channel), from) in starts {
        let start = ChannelStart {
            channel: channel.clone(),
            target: from.clone(),
            last_move: Some(LOST_MOVE),
        };
        if operator.known(release).await?.is_none()
            && !operator
                .earlier_runs(release)
                .await?
                .iter()
                .any(|it| it.start == Some(start.clone()))
        {
            operator.begin(release, start).await?;
        }
    }
    Ok(())
}
