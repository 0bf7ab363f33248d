//! Finds the lost releases that had been rolled back. No log shows that to a job which is run again.

use std::collections::{BTreeSet, HashMap, HashSet};

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_registry_client::{Error, NameState, RegistryClient};
use ridgeline_release::rollout::{Channels, channel_of};

/// Those that the registry lacks, that a rollback or an abort had ended, and that no channel had in the end.
pub(super) async fn lost_releases(
    operator: &RegistryClient,
    lost: &LostChanges,
) -> Result<BTreeSet<Name>, Error> {
    let mut targets = HashMap::new();
    let mut left = HashSet::new();
    // With the release that followed, unless that is known to be an earlier one.
    let mut ended = HashMap::new();
    for entry in &lost.acts {
        let Entry::Channel(ChannelMove { channel: row, from, to, .. }) = entry else { continue };
        let channel = channel_of(row);
        if *row == channel {
            if let Some((from, to)) = from.as_ref().zip(to.as_ref()) {
                ended.remove(to);
                let goes_back = left.remove(&(row, to));
                ended.insert(from, Some(to).filter(|_| !goes_back));
                if !goes_back {
                    left.insert((row, from));
                }
            }
            targets.insert(channel, to);
        } else if to.is_none()
            && targets.get(&channel) != Some(&from)
            && Channels::of(&channel).is_ok_and(|rows| rows.release == *row)
        {
            ended.extend(from.iter().map(|aborted| (aborted, None)));
        }
    }
    for target in lost.channels.values().flatten() {
        ended.remove(target);
    }

    let names = ended.keys().chain(ended.values().flatten());
    let names = Vec::from_iter(names.copied().cloned());
    let mut present = HashSet::new();
    for (name, state) in names.iter().zip(operator.look_up(&names).await?) {
        if matches!(state, NameState::Bound(_) | NameState::Retired(_)) {
            present.insert(name);
        }
    }
    let mut rolled_back = BTreeSet::new();
    for (release, next) in ended.into_iter().filter(|(release, _)| !present.contains(release)) {
        let goes_back = match next {
            Some(next) if present.contains(next) => {
                operator.known(next).await?.is_some_and(|known| known.first < lost.branch)
            }
            next => next.is_none(),
        };
        if goes_back {
            rolled_back.insert(release.clone());
        }
    }
    Ok(rolled_back)
}
