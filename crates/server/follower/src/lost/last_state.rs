//! The latest state of names and channels that an origin knows of, over all the eras that it has followed.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::lost::{Fate, LostChanges, act_of, content_of};
use ridgeline_proof::catalogue::{Entry, Head};
use ridgeline_proof::{Branch, KeyId, Label, Name, NameId};
use ridgeline_registry_client::chosen_channel;
use ridgeline_release::rollout::{channel_of, rows_below};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, kept_entries};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LastState {
    /// The last era, and the size of its catalogue.
    pub reached: (u64, u64),
    /// The first era that this disk has followed. Of earlier ones it knows only what a backup had.
    pub first_era: u64,
    /// How far each era is known. A name that was bound there, and is not among `names`, is gone.
    pub known: BTreeMap<u64, Head>,
    pub names: BTreeMap<NameId, NameState>,
    pub channels: BTreeMap<Name, ChannelState>,
    /// Whether a channel that is not among those is known not to exist.
    pub has_all_channels: bool,
    pub origins: Vec<Label>,
    /// See [`LostChanges::acts`].
    pub acts: Vec<Entry>,
    /// Those of `names` that are not live.
    pub withdrawn: BTreeSet<Name>,
    /// The size that the last era's catalogue is known to have had, which the origin may not have reached.
    pub attested_size: u64,
    /// Once it has been compared: those of `names` that the next era began with, live or held.
    pub inherited: BTreeSet<NameId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct NameState {
    /// [`Fate::Unknown`] if `era` may have published it again and deleted it.
    pub fate: Fate,
    /// See [`content_of`].
    pub content: Option<[u8; 6]>,
    /// The key that signed it last.
    pub key: Option<KeyId>,
    /// The era that made it so.
    pub era: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChannelState {
    pub target: Option<Name>,
    /// The era that made it so.
    pub era: u64,
}

impl NameState {
    pub fn new(fate: Fate, era: u64) -> Self {
        Self { fate, content: None, key: None, era }
    }
}

impl LastState {
    pub const FORMAT: u8 = 1;

    /// Sums up the catalogue of `era`, and the `earlier` state that this began without.
    pub fn of(
        catalogue: &Catalogue,
        era: u64,
        checkpoint: Option<Checkpoint>,
        mut earlier: Option<Self>,
    ) -> io::Result<Self> {
        let size = catalogue.size();
        let branch = checkpoint.as_ref().and_then(|checkpoint| checkpoint.branch);
        let era_of = |position| match branch {
            Some(branch) if position < branch.catalogue.size => branch.era,
            _ => era,
        };
        let mut state = Self { reached: (era, size), first_era: era, ..Self::default() };
        state.known.extend(branch.map(|branch| (branch.era, branch.catalogue)));
        state.known.insert(era, catalogue.head());

        let mut acts = BTreeMap::new();
        let mut chosen = Vec::new();
        for read in kept_entries(catalogue, 0..size) {
            let (position, entry) = read?;
            state.note_name(&entry, era_of(position));
            // A lost signature is no news once the name has been signed anew.
            if let (Some(earlier), Entry::Bind(binding)) = (&mut earlier, &entry)
                && era_of(position) == era
                && let Some(lost) = earlier.names.get_mut(&binding.name.id())
            {
                lost.key = Some(binding.key);
            }
            if act_of(&entry).is_some() {
                acts.insert(position, entry);
            } else if let Entry::Channel(kept) = &entry
                && era_of(position) == era
                && earlier.is_some()
            {
                chosen.extend(chosen_channel(&kept.channel));
            }
        }
        for (position, moved) in checkpoint.iter().flat_map(Checkpoint::moves) {
            acts.insert(position, Entry::Channel(moved));
        }
        state.has_all_channels =
            checkpoint.as_ref().is_some_and(|it| it.size >= catalogue.compacted_size());
        state.withdrawn.extend(checkpoint.iter().flat_map(|it| it.deleted_names.clone()));
        state.note_channels(&acts, checkpoint, era_of);
        if let Some((earlier, branch)) = earlier.as_ref().zip(branch)
            && catalogue.compaction().is_none()
        {
            state.discount_replays(&mut acts, earlier, branch);
        }
        chosen.into_iter().for_each(|channel| state.note_choice(channel));
        state.acts = acts.into_values().collect();
        if let Some(earlier) = earlier {
            state.take_over(earlier, catalogue.compaction().is_some());
        }
        let is_live =
            |name: &Name| state.names.get(&name.id()).is_some_and(|it| it.fate == Fate::Live);
        state.withdrawn.retain(|name| !is_live(name));
        Ok(state)
    }

    fn note_name(&mut self, entry: &Entry, era: u64) {
        let Some((name, fate)) = Fate::after(entry) else { return };
        let state = self.names.entry(name.id()).or_insert(NameState::new(fate, era));
        // A name that is only signed again stays as it was.
        if state.fate != fate {
            *state = NameState { fate, era, ..*state };
        }
        if let Entry::Bind(binding) = entry {
            state.content = content_of(binding);
            state.key = Some(binding.key);
        } else {
            self.withdrawn.insert(name.clone());
        }
    }

    /// The checkpoint says where channels were. Moves before it may be missing.
    fn note_channels(
        &mut self,
        acts: &BTreeMap<u64, Entry>,
        checkpoint: Option<Checkpoint>,
        era_of: impl Fn(u64) -> u64,
    ) {
        let mut checked_size = 0;
        if let Some(checkpoint) = checkpoint {
            checked_size = checkpoint.size;
            self.origins = checkpoint.origins;
            for (name, channel) in checkpoint.channels {
                let state = ChannelState { target: Some(channel.target), era: era_of(0) };
                self.channels.insert(name, state);
            }
        }
        for (&position, entry) in acts {
            let Entry::Channel(moved) = entry else { continue };
            let absent = ChannelState { target: None, era: 0 };
            let state = self.channels.entry(moved.channel.clone()).or_insert(absent);
            state.era = era_of(position);
            if position >= checked_size {
                state.target.clone_from(&moved.to);
            }
        }
    }

    /// To set a channel to its present target overrules earlier eras as a move does.
    fn note_choice(&mut self, channel: Name) {
        let era = self.reached.0;
        for row in rows_below(&channel).into_iter().chain([channel]) {
            self.channels.entry(row).or_insert(ChannelState { target: None, era }).era = era;
        }
    }

    /// A redo that fails or is killed leaves some of the `earlier` acts made again. Those are no news, and
    /// must not stand for the ones that followed them.
    fn discount_replays(
        &mut self,
        acts: &mut BTreeMap<u64, Entry>,
        earlier: &Self,
        branch: Branch,
    ) {
        let mark = |(name, by)| (channel_of(name), by);
        let lost: HashSet<_> = earlier.acts.iter().filter_map(act_of).map(mark).collect();
        let since = acts.split_off(&branch.catalogue.size);
        let mut replayed_last = HashSet::new();
        for (position, entry) in &since {
            let Some((name, by)) = act_of(entry) else { continue };
            if lost.contains(&(channel_of(name), by)) {
                replayed_last.insert(name);
            } else {
                replayed_last.remove(name);
                acts.insert(*position, entry.clone());
            }
        }
        for name in replayed_last {
            if let Some(state) = self.channels.get_mut(name) {
                state.era = branch.era;
            }
            if let Some(state) = self.names.get_mut(&name.id()).filter(|it| it.fate != Fate::Gone) {
                state.era = branch.era;
            }
        }
    }

    /// The last era was itself behind, so its state is no news but for what it has changed. One that
    /// `is_compacted` has delivered, so the operator has accepted what it has.
    fn take_over(&mut self, earlier: Self, is_compacted: bool) {
        let era = self.reached.0;
        self.first_era = earlier.first_era;
        for (other_era, head) in earlier.known {
            let known = self.known.entry(other_era).or_insert(head);
            if head.size > known.size {
                *known = head;
            }
        }
        for (name, mut state) in earlier.names {
            match self.names.get(&name) {
                Some(own) if own.era == era || is_compacted => continue,
                None if is_compacted && earlier.inherited.contains(&name) => continue,
                None if is_compacted && state.fate != Fate::Gone => {
                    state = NameState::new(Fate::Unknown, era);
                }
                _ => {}
            }
            self.names.insert(name, state);
        }
        if is_compacted {
            return;
        }
        self.withdrawn.extend(earlier.withdrawn);
        if earlier.has_all_channels {
            self.channels.retain(|_, own| own.era == era);
        }
        for (channel, state) in earlier.channels {
            if self.channels.get(&channel).is_none_or(|own| own.era != era) {
                self.channels.insert(channel, state);
            }
        }
        let own: HashSet<_> = self.acts.iter().filter_map(act_of).collect();
        let mut acts = earlier.acts;
        acts.retain(|entry| act_of(entry).is_some_and(|act| !own.contains(&act)));
        self.acts.append(&mut acts);
        self.acts.sort_by_key(|entry| act_of(entry).map(|(_, by)| by.unix_seconds));
    }
}

/// Version 0.4 kept only the changes.
impl From<LostChanges> for LastState {
    fn from(lost: LostChanges) -> Self {
        let era = lost.reached.0;
        let name = |(name, fate): (Name, _)| (name.id(), NameState::new(fate, era));
        let channel = |(channel, target)| (channel, ChannelState { target, era });
        Self {
            names: lost.names.into_iter().map(name).collect(),
            channels: lost.channels.into_iter().map(channel).collect(),
            has_all_channels: lost.has_all_channels,
            ..Self::default()
        }
    }
}
