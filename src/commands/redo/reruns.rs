//! Keeps a job that is run again from taking a channel back to a release whose move or rollout the log has lost.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_publisher::rollout::Rollout;
use ridgeline_registry_client::{ChannelStart, Error, Log, RegistryClient, Span};
use ridgeline_release::rollout::{Channels, channel_of};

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
    let mut logged = HashSet::new();
    for channel in BTreeSet::from_iter(starts.keys().map(|(_, channel)| *channel)) {
        let note = |_, entry| {
            if let Entry::Channel(ChannelMove { to: Some(release), .. }) = entry {
                logged.insert((release, channel));
            }
        };
        operator.log(Log::Channels, Span::One(channel.clone()), lost.branch, note).await?;
    }
    for ((release, channel), from) in starts {
        let start = ChannelStart {
            channel: channel.clone(),
            target: from.clone(),
            last_move: Some(LOST_MOVE),
        };
        if !logged.contains(&(release.clone(), channel))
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

/// Records the rollouts that had ended, and that the redo has not logged again. Call it once no more will be.
pub(super) async fn record_rollouts(
    operator: &RegistryClient,
    lost: &LostChanges,
    era: u64,
) -> Result<(), Error> {
    let tables = operator.tables().await?;
    let mut ended = BTreeMap::<_, Vec<_>>::new();
    for entry in &lost.acts {
        let Entry::Channel(ChannelMove { channel: row, from: Some(release), to: None, .. }) = entry
        else {
            continue;
        };
        let channel = channel_of(row);
        let last = lost.channels.get(&channel).and_then(Option::as_ref);
        let now = tables.channels.get(&channel.id()).map(|row| &row.release);
        // Then the job's rerun puts the channel where it belongs.
        let is_still_due = last == Some(release) && now != last;
        if !is_still_due
            && tables.publishers.get(&channel.publisher()).is_some()
            && Channels::of(&channel).is_ok_and(|rows| rows.release == *row)
        {
            ended.entry(channel).or_default().push(release.clone());
        }
    }
    for (channel, releases) in ended {
        if let Ok(rollout) = Rollout::of(operator, &channel) {
            rollout.note_lost(releases, era, lost.branch).await?;
        }
    }
    Ok(())
}
