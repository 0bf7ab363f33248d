//! Compares the last state that an origin knows of with a restored catalogue.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::lost::{Fate, LostChanges, act_of, content_of};
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Branch, Hash, KeyId, Name, codec};

use super::kept_entries;
use super::last_state::{ChannelState, LastState, NameState};
use crate::limits::SIGNED_AGAIN_KEPT;

/// Gives what is to be made again, and the part of `last` that the `branch` lacks.
pub(super) fn between(
    mut last: LastState,
    restored: &Catalogue,
    branch: Branch,
) -> io::Result<(LostChanges, LastState)> {
    let known = last.known.get(&branch.era).copied();
    let news_start = match known {
        Some(head) if head.size < branch.catalogue.size && may_begin_with(restored, head)? => {
            head.size
        }
        // If it is longer all the same, it has entries of a leader that were never committed.
        Some(_) => branch.catalogue.size,
        None => 0,
    };
    // Whether the restored entry at `position` came after what `era` had made of its name or channel.
    let is_later =
        |position: u64, era: Option<u64>| position >= news_start && era <= Some(branch.era);
    drop_acts_in(restored, branch, &mut last.acts)?;
    let acted_on: HashSet<_> =
        last.acts.iter().filter_map(act_of).map(|(name, _)| name.id()).collect();

    let mut lost = LostChanges::default();
    let mut settled = HashSet::new();
    let mut rebound = HashSet::new();
    let mut other_keys = HashMap::new();
    for read in kept_entries(restored, 0..branch.catalogue.size) {
        let (position, entry) = read?;
        if let Entry::Channel(moved) = &entry
            && moved.from != moved.to
            && is_later(position, last.channels.get(&moved.channel).map(|state| state.era))
        {
            let state = ChannelState { target: moved.to.clone(), era: branch.era };
            last.channels.insert(moved.channel.clone(), state);
        }
        let Some((name, restored_fate)) = Fate::after(&entry) else { continue };
        last.withdrawn.remove(name);
        let id = name.id();
        let state = last.names.get(&id);
        if let Entry::Bind(binding) = &entry {
            match state.and_then(|state| state.content) {
                content @ Some(_) if content != content_of(binding) => rebound.insert(id),
                _ => rebound.remove(&id),
            };
        }
        let is_news = is_later(position, state.map(|state| state.era));
        let fate = match state {
            _ if is_news => restored_fate,
            None => Fate::Gone,
            Some(state) if state.fate == Fate::Unknown && state.era == branch.era => Fate::Gone,
            Some(_) if rebound.contains(&id) => Fate::Unknown,
            Some(state) => state.fate,
        };
        if let Entry::Bind(binding) = &entry {
            match state.and_then(|state| state.key).filter(|key| *key != binding.key) {
                Some(key) if fate == Fate::Live && !is_news => {
                    other_keys.insert(id, (binding.key, position, key))
                }
                _ => other_keys.remove(&id),
            };
        }
        if fate == restored_fate {
            settled.insert(id);
        } else {
            settled.remove(&id);
        }
        // Only a publish brings back a name that is gone.
        if restored_fate != Fate::Gone && (fate != restored_fate || acted_on.contains(&id)) {
            lost.names.insert(name.clone(), fate);
        } else {
            lost.names.remove(name);
        }
    }

    let signed_again = sample(restored, other_keys.into_values())?;
    let sampled = signed_again.values().flatten().map(|(name, _)| name);
    last.inherited = lost.names.keys().chain(sampled).map(Name::id).collect();
    last.names.retain(|id, _| !settled.contains(id) || last.inherited.contains(id));
    for (name, _) in lost.names.iter().filter(|(_, fate)| **fate == Fate::Gone) {
        let era = last.names.get(&name.id()).map_or(branch.era, |state| state.era);
        last.names.insert(name.id(), NameState::new(Fate::Gone, era));
    }
    let concerns_branch = |entry: &&Entry| match entry {
        Entry::Hold { name, .. } | Entry::Revive { name, .. } => {
            lost.names.get(name).is_some_and(|fate| *fate != Fate::Unknown)
        }
        _ => true,
    };
    let channels = last.channels.iter().map(|(name, state)| (name.clone(), state.target.clone()));
    let mut seen_size = last.reached.1;
    if branch.era == last.reached.0 && news_start < branch.catalogue.size {
        seen_size = branch.catalogue.size;
    }
    let has_followed = known.is_some() && last.first_era <= branch.era;
    let deleted_content = |name: &Name| {
        let state = last.names.get(&name.id()).filter(|state| state.fate == Fate::Gone)?;
        Some((name.clone(), state.content?))
    };
    let lost = LostChanges {
        reached: last.reached,
        branch: branch.catalogue.size,
        channels: channels.collect(),
        has_all_channels: last.has_all_channels,
        is_whole: last.has_all_channels && has_followed && seen_size >= last.attested_size,
        origins: last.origins.clone(),
        acts: last.acts.iter().filter(concerns_branch).cloned().collect(),
        withdrawn: last.withdrawn.clone(),
        deleted: last.withdrawn.iter().filter_map(deleted_content).collect(),
        signed_again,
        known_sizes: last.known.iter().map(|(era, head)| (*era, head.size)).collect(),
        names: lost.names,
    };
    Ok((lost, last))
}

/// Takes the restored key, the position of the binding and the last key of each name that was signed again.
fn sample(
    restored: &Catalogue,
    all: impl Iterator<Item = (KeyId, u64, KeyId)>,
) -> io::Result<BTreeMap<KeyId, Vec<(Name, KeyId)>>> {
    let mut all = Vec::from_iter(all);
    all.sort_unstable();
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for of_one_key in all.chunk_by(|one, next| one.0 == next.0) {
        let step = of_one_key.len().div_ceil(SIGNED_AGAIN_KEPT);
        for &(restored_key, position, last_key) in of_one_key.iter().step_by(step) {
            let name = restored.entry(position)?.name().cloned();
            samples.entry(restored_key).or_default().extend(name.map(|name| (name, last_key)));
        }
    }
    Ok(samples)
}

/// Gaps may hide the answer. But there are none until delivery has resumed.
fn may_begin_with(catalogue: &Catalogue, head: Head) -> io::Result<bool> {
    let is_hidden = head.size > 0 && !catalogue.keeps(head.size - 1);
    Ok(is_hidden || Head::of(&catalogue.frontier(head.size)?) == head)
}

/// Leaves the acts that the branch lacks. The same act may have been made twice in a second.
fn drop_acts_in(restored: &Catalogue, branch: Branch, acts: &mut Vec<Entry>) -> io::Result<()> {
    let hash = |entry: &Entry| Hash::of(&codec::encode(entry));
    let mut counts = HashMap::<_, i64>::new();
    for read in kept_entries(restored, 0..branch.catalogue.size) {
        let (_, entry) = read?;
        if act_of(&entry).is_some() {
            *counts.entry(hash(&entry)).or_default() += 1;
        }
    }
    acts.retain(|entry| {
        let left = counts.entry(hash(entry)).or_default();
        *left -= 1;
        *left < 0
    });
    Ok(())
}
