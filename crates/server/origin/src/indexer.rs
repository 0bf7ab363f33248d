//! Follows the catalogue into the index: which trees live and held names need, and which uploads
//! are over.
//!
//! The index reads every entry, and never skips a compaction's gaps. Those would hide the end of a
//! name whose bytes must go, and a false one would make a live tree look like an upload.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::time::Duration;

use ridgeline_follower::{Catalogue, View};
use ridgeline_proof::catalogue::{self, Entry, Head};
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::{Binding, Hash, Label, Name, UploadId, codec, era, lab};
use ridgeline_upload::{Refused, leaves_of};
use tokio::time::{sleep, timeout};

use crate::disputes::Ends;
use crate::limits::{
    CATCH_UP_TIME_MAX, INDEX_BATCH_BYTES, INDEX_LAG_ENTRIES_MAX, INDEX_PAUSE,
    INDEX_SHORT_BATCH_BYTES, RETRY_PAUSE,
};
use crate::store::{Edit, Era, Fate, Handovers, Indexed, Mark, NamePlace, Snapshot, TreeRow};
use crate::{Replica, handovers, upgrade};

#[cfg(test)]
mod tests;

pub async fn run(replica: &Replica) -> Infallible {
    if lab::planted("origin-healthy-early") {
        take_as_long_as_a_large_catalogue(replica).await;
    }
    let mut era = None;
    // The generation of the index that has noted the seats.
    let mut seated = None;
    // The accounts whose handovers it has followed.
    let mut followed = None;
    loop {
        if replica.store.awaits_salvage() {
            salvage(replica).await;
        }
        let view = replica.follower.view();
        let generation = replica.store.summary().generation;
        let stepped = match view {
            Some(view) if era != Some((view.bulletin.era, generation)) => {
                let entered = replica.blocking(move |replica| replica.follow_era(&view)).await;
                entered.inspect(|new| era = Some((new.number, generation))).map(|_| true)
            }
            Some(view) if view.seating.is_some() && seated != Some(generation) => {
                let note = move |edit: &mut Edit| edit.note_seats(view.bulletin.catalogue.size);
                let noted = replica.blocking(move |replica| replica.store.change(note)).await;
                noted.inspect(|()| seated = Some(generation)).map(|()| true)
            }
            Some(view) if followed != Some(view.tables.publishers.head()) => {
                let accounts = view.tables.publishers.head();
                let outcome = replica.blocking(move |replica| handovers::follow(replica, &view));
                outcome.await.inspect(|_| followed = Some(accounts)).map(|_| true)
            }
            Some(view)
                if view.bulletin.catalogue != replica.indexed() || !replica.knows_leaves() =>
            {
                let catalogue = replica.follower.catalogue().current();
                replica.blocking(move |replica| step(replica, &view, &catalogue)).await
            }
            _ => Ok(false),
        };
        replica.follower.keep_entries_from(replica.indexed().size);
        replica.update_gauges();
        match stepped {
            Ok(true) => {}
            Ok(false) => sleep(INDEX_PAUSE).await,
            Err(error) => {
                tracing::error!(%error, "cannot index the catalogue");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// The planted bug shows only until the catalogue is indexed, which in a test takes milliseconds.
async fn take_as_long_as_a_large_catalogue(replica: &Replica) {
    if replica.follower.first_view().await.bulletin.catalogue.size > 0 {
        sleep(Duration::from_secs(5)).await;
    }
}

async fn salvage(replica: &Replica) {
    match replica.blocking(|replica| replica.store.salvage()).await {
        Ok(0) => {}
        Ok(trees) => tracing::info!(trees, "found trees that the index did not list"),
        Err(error) => {
            tracing::error!(%error, "cannot look for trees that the index lacks");
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl Replica {
    /// The part of the catalogue that the index reflects.
    pub fn indexed(&self) -> Head {
        self.store.summary().cursor
    }

    /// Has the index follow the view's era. Blocks.
    pub fn follow_era(&self, view: &View) -> io::Result<Era> {
        let (number, branch) = (view.bulletin.era, view.branch());
        // A restore by 0.3.1 left no record of its beginning, so only the entries that are yet to come are known to be its own.
        let began_at = branch.map_or(view.bulletin.catalogue.size, |branch| branch.catalogue.size);
        loop {
            if let Some(era) = self.store.read(Snapshot::era)?.filter(|era| era.number == number) {
                return Ok(era);
            }
            if self.follower.view().is_some_and(|latest| latest.bulletin.era != number) {
                return Err(io::Error::other("the registry has been restored meanwhile"));
            }
            let parent = branch.map(|branch| branch.era);
            self.store
                .change(move |edit| edit.enter_era(Era { number, began_at }, parent).map(drop))?;
        }
    }

    /// Whether the rows say which leaves their names use. Those of an earlier version do not at first.
    pub fn knows_leaves(&self) -> bool {
        !self.store.summary().has_mark(Mark::LeavesUnknown)
    }

    /// Waits until the view and the index hold all that was acknowledged before the call.
    pub async fn catch_up(&self) -> Result<(), Refused> {
        let view = self.follower.fresh().await.or(Err(Refused::Unavailable))?;
        let indexed = self.until_indexed(view.bulletin.catalogue.size);
        timeout(CATCH_UP_TIME_MAX, indexed).await.or(Err(Refused::Unavailable))
    }

    /// Waits until the index has this many entries, or all that a restored registry still has.
    pub async fn until_indexed(&self, size: u64) {
        loop {
            let latest = self.follower.view().map(|view| view.bulletin.catalogue);
            let indexed = self.indexed();
            // An index that is longer than the catalogue is of another history, and is rewound.
            let has_all = |it: Head| it == indexed || (size..it.size).contains(&indexed.size);
            if latest.is_some_and(has_all) && !self.store.awaits_salvage() && self.knows_leaves() {
                return;
            }
            sleep(INDEX_PAUSE / 10).await;
        }
    }
}

/// Indexes one batch of entries. Returns whether it did anything.
fn step(replica: &Replica, view: &View, catalogue: &Catalogue) -> io::Result<bool> {
    let Some(handovers) = handovers::follow(replica, view)? else { return Ok(true) };
    let era = replica.follow_era(view)?;
    let (from, size) = (replica.indexed(), view.bulletin.catalogue.size);
    // Never past the view, whose tables say which group stores each name.
    let end = replica.follower.applied().min(size).min(catalogue.size());
    // The follower fetches a catalogue again that has gaps ahead of the index.
    let is_ready = (catalogue.compacted_size()..=end).contains(&from.size.min(size));
    // After a restart with the registry down, the witnesses may lack changes that were never acknowledged.
    let is_ready = is_ready && !(size + 1..=replica.follower.applied()).contains(&from.size);
    // A tree that salvage found after its retire had been indexed would pass for an upload.
    if !is_ready || replica.store.awaits_salvage() {
        return Ok(false);
    }
    let mut frontier = catalogue.frontier(from.size.min(size))?;
    if Head::of(&frontier) != from {
        tracing::warn!("the registry was restored from a backup; indexing the catalogue again");
        return replica.store.change(|edit| edit.rewind()).map(|()| true);
    }
    let is_same_era =
        || replica.follower.view().is_some_and(|now| now.bulletin.era == view.bulletin.era);
    if !replica.knows_leaves() {
        return upgrade::learn_leaves(&replica.store, catalogue, is_same_era).map(|()| true);
    }
    let mut batch = Batch { handovers, ..Batch::default() };
    let mut bytes = 0;
    let end = if from.size < era.began_at { end.min(era.began_at) } else { end };
    let is_far_behind = size - from.size > INDEX_LAG_ENTRIES_MAX;
    let bytes_max = if is_far_behind { INDEX_BATCH_BYTES } else { INDEX_SHORT_BATCH_BYTES };
    while frontier.size() < end && (bytes < bytes_max || batch.needs(frontier.size())) {
        let position = frontier.size();
        let encoded = catalogue.encoded(position)?;
        let entry = codec::decode(&encoded).map_err(io::Error::other)?;
        if matches!(entry, Entry::Placed { entries, .. } if position + u64::from(entries) >= end) {
            break;
        }
        let Some(earlier_bytes) = batch.take((replica, catalogue), view, position, entry)? else {
            tracing::warn!("the index disagrees with the catalogue; indexing it again");
            return replica.store.change(|edit| edit.rewind()).map(|()| true);
        };
        bytes += encoded.len() + earlier_bytes;
        frontier.push(catalogue::leaf(&encoded), |_, _| {});
    }
    // After a restore meanwhile, the entries may be another era's.
    if bytes > 0 && is_same_era() {
        let now = replica.store.running_time();
        // Until an overlay has seats, its operator may have a command that signs no orders.
        if view.seating.is_some() {
            batch.hold = Duration::from_secs(replica.settings.hold_seconds);
        }
        replica.store.change(move |edit| batch.apply(edit, era, from, &frontier, now))?;
    }
    Ok(bytes > 0)
}

/// How one tree's counts of names change.
struct Tally {
    publisher: Label,
    names: i32,
    holds: i32,
    /// Whether any of its bindings is known to be of this group.
    is_own: bool,
    /// The number of its leaves.
    leaf_count: u32,
    /// What became of some leaves, in order, each with the place of the entry.
    fates: Vec<(Range<u32>, Fate, u64)>,
}

/// The sum of consecutive entries.
#[derive(Default)]
struct Batch {
    /// Where each name's entries now are, if it needs trees.
    names: HashMap<Name, Option<NamePlace>>,
    trees: HashMap<Hash, Tally>,
    aborted: Vec<UploadId>,
    ends: Ends,
    /// How long a name must have been held before its end is believed.
    hold: Duration,
    handovers: Handovers,
    /// The group in the last [`Entry::Placed`], and the place after the entries that it covers.
    placed: Option<(Option<Label>, u64)>,
}

impl Batch {
    /// Adds an entry. Returns the length of the earlier entry that it had to read, or `None` if that
    /// is not where the index says.
    fn take(
        &mut self,
        sources @ (replica, _): (&Replica, &Catalogue),
        view: &View,
        position: u64,
        entry: Entry,
    ) -> io::Result<Option<usize>> {
        match entry {
            Entry::Bind(binding) => {
                let place = NamePlace { binding: position, hold: None };
                let publisher = binding.name.publisher();
                let account = view.tables.publishers.get(&publisher);
                let uploaded_to = match &self.placed {
                    Some((group, end)) if position < *end => group.as_ref(),
                    _ => account.map(|account| account.default_group(&binding.name)),
                };
                let is_own = match uploaded_to {
                    Some(group) => {
                        self.handovers.is_own(&replica.group, (&publisher, group), position)
                    }
                    None => self.place_of(replica, &binding.name)?.is_some(),
                };
                if !is_own {
                    // A copy that is here all the same is left from an upload, or from an earlier account.
                    self.count(position, &binding, place, 0);
                    if account.is_none_or(|account| account.pool.is_empty()) {
                        return Ok(Some(0));
                    }
                    return self.move_name(sources, position, binding.name, |_| None);
                }
                let earlier_bytes =
                    self.move_name(sources, position, binding.name.clone(), |_| Some(place));
                self.count(position, &binding, place, 1);
                self.ends.replace(position, &binding, view, replica.follower.identity().anchor());
                earlier_bytes
            }
            Entry::Hold { name, .. } => self.move_name(sources, position, name, |earlier| {
                earlier.map(|place| NamePlace { hold: Some(position), ..place })
            }),
            Entry::Retire(name) => self.move_name(sources, position, name, |_| None),
            Entry::Abort(upload) => {
                self.aborted.push(upload);
                Ok(Some(0))
            }
            Entry::Placed { group, entries } => {
                self.placed = Some((group, position + 1 + u64::from(entries)));
                Ok(Some(0))
            }
            Entry::Free(_) | Entry::Channel(_) | Entry::Revive { .. } => Ok(Some(0)),
        }
    }

    fn place_of(&self, replica: &Replica, name: &Name) -> io::Result<Option<NamePlace>> {
        match self.names.get(name) {
            Some(in_this_batch) => Ok(*in_this_batch),
            None => replica.store.read(|index| index.name(name)),
        }
    }

    /// Whether it must go on to `position`, since the index does not keep an [`Entry::Placed`].
    fn needs(&self, position: u64) -> bool {
        self.placed.as_ref().is_some_and(|(_, end)| position < *end)
    }

    /// Moves a name, and the counts of the binding that it had.
    fn move_name(
        &mut self,
        (replica, catalogue): (&Replica, &Catalogue),
        position: u64,
        name: Name,
        to: impl FnOnce(Option<NamePlace>) -> Option<NamePlace>,
    ) -> io::Result<Option<usize>> {
        let earlier = self.place_of(replica, &name)?;
        let now = to(earlier);
        self.names.insert(name.clone(), now);
        let Some(earlier) = earlier else { return Ok(Some(0)) };
        if earlier.binding >= catalogue.size() || !catalogue.keeps(earlier.binding) {
            return Ok(None);
        }
        let encoded = catalogue.encoded(earlier.binding)?;
        let Ok(Entry::Bind(binding)) = codec::decode(&encoded) else { return Ok(None) };
        self.count(position, &binding, earlier, -1);
        if let Some(now) = now.filter(|now| now.binding == earlier.binding) {
            self.count(position, &binding, now, 1);
        } else {
            self.ends.add(position, earlier, binding.clone());
        }
        Ok((binding.name == name).then_some(encoded.len()))
    }

    /// A `change` of zero is for a binding that begins and ends here.
    fn count(&mut self, position: u64, binding: &Binding, place: NamePlace, change: i32) {
        let fate = match place.hold {
            // An empty file has nothing to erase.
            _ if change < 0 && binding.length == 0 => Fate::Unbound,
            _ if change < 0 => Fate::Ended,
            Some(_) => Fate::Held,
            None => Fate::Live,
        };
        for (tree, leaves) in leaves_of(binding) {
            let new = || Tally {
                publisher: binding.name.publisher(),
                names: 0,
                holds: 0,
                is_own: false,
                leaf_count: tree.leaves,
                fates: Vec::new(),
            };
            let tally = self.trees.entry(tree.root).or_insert_with(new);
            *if place.hold.is_some() { &mut tally.holds } else { &mut tally.names } += change;
            if change != 0 {
                tally.is_own = true;
                // A name that only moves, to its hold or to a new key, has not ended.
                tally.fates.pop_if(|(earlier, _, at)| *at == position && *earlier == leaves);
                tally.fates.push((leaves, fate, position));
            }
        }
    }

    fn apply(
        self,
        edit: &mut Edit,
        era: Era,
        from: Head,
        to: &Frontier,
        now: Duration,
    ) -> Indexed<()> {
        // The index may have been rebuilt since the batch was begun.
        if edit.cursor()? != from || edit.handovers()? != self.handovers || edit.era()? != Some(era)
        {
            return Ok(());
        }
        self.ends.dispute(edit, now, self.hold)?;
        self.names.iter().try_for_each(|(name, place)| edit.place_name(name, *place, now))?;
        self.aborted.iter().try_for_each(|upload| edit.abort(upload))?;
        for (root, Tally { publisher, names, holds, is_own, leaf_count, fates }) in self.trees {
            edit.update(root, |slot| {
                // Another backup may list a tree that a restore has spared, though it is live elsewhere now.
                let may_be_spared = era::replaces(era.number, 0)
                    && !slot.as_ref().is_some_and(TreeRow::is_only_an_upload);
                if !is_own && may_be_spared {
                    return;
                }
                let mut row = slot.take().unwrap_or_else(|| TreeRow::new(publisher));
                row.names = row.names.saturating_add_signed(names);
                row.holds = row.holds.saturating_add_signed(holds);
                let is_first = std::mem::replace(&mut row.leaves.count, leaf_count) == 0;
                if is_first && is_own && !(row.spared && may_be_spared) {
                    row.leaves.end_unclaimed();
                }
                fates
                    .into_iter()
                    .for_each(|(leaves, fate, _)| row.leaves.set(&leaves.into(), fate));
                // The end of one name says nothing of a neighbour that is in doubt.
                row.spared = !row.is_needed() && row.has_doubted_leaves();
                row.dropped = !row.is_needed() && !row.spared;
                *slot = (row.is_needed() || row.stored.is_some()).then_some(row);
            })?;
        }
        if from.size < era.began_at && to.size() >= era.began_at {
            edit.doubt_unbound()?;
        }
        edit.set_running_time(now)?;
        edit.set_cursor(Head::of(to))
    }
}
