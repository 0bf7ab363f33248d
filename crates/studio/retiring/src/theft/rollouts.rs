//! Makes the rows that an undo puts back fit together. Each has its own trail, but a rollout belongs to
//! one target of its channel, and a share to one rollout.

use std::collections::{BTreeSet, HashMap};

use ridgeline_proof::Name;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_registry_client::CHOICE_LOG_ENDING;
use ridgeline_release::rollout::{Channels, channel_of};

use super::{Damage, Evidence};

/// Each row's moves with their positions, oldest first.
type Moves<'a> = HashMap<&'a Name, Vec<(u64, &'a ChannelMove)>>;

impl Damage {
    pub(super) fn keep_rollouts_whole(&mut self, evidence: &Evidence) {
        let of_rollouts = self.channels.keys().filter(|row| channel_of(row) != **row);
        let channels = BTreeSet::from_iter(of_rollouts.map(channel_of));
        let mut moves = Moves::new();
        for (position, entry) in &evidence.log {
            if let Entry::Channel(moved) = entry
                && (moved.from != moved.to || is_repeated_abort(moved))
                && channels.contains(&channel_of(&moved.channel))
            {
                moves.entry(&moved.channel).or_default().push((*position, moved));
            }
        }
        for rows in channels.iter().filter_map(|channel| Channels::of(channel).ok()) {
            self.drop_superseded_rollout(evidence, &moves, &rows);
            self.drop_foreign_share(evidence, &moves, &rows);
        }
    }

    /// A rollout does not come back over a release to which the owner has moved the channel since, nor
    /// after the owner's own abort.
    fn drop_superseded_rollout(&mut self, evidence: &Evidence, moves: &Moves, rows: &Channels) {
        let Some(Some(release)) = self.channels.get(&rows.release) else { return };
        let ended = last(moves, &rows.release, |_, moved| moved.from.as_ref() == Some(release));
        let Some((ended, _)) = ended else { return };
        let is_owners = |position, moved: &_| position > ended && is_by_valid_key(evidence, moved);
        let moved = last(moves, &rows.channel, is_owners);
        let aborted = last(moves, &rows.release, is_owners);
        if let Some((_, later)) = moved.or(aborted) {
            self.overruled.push((rows.release.clone(), later.by));
            self.remove_row(evidence, &rows.release);
        }
    }

    /// A share holds only for the release that it was given to. Without one, a rollout is halted.
    fn drop_foreign_share(&mut self, evidence: &Evidence, moves: &Moves, rows: &Channels) {
        let wanted = |row| self.wanted_target(evidence, row);
        let Some(marker) = wanted(&rows.share) else { return };
        let given = last(moves, &rows.share, |position, moved| {
            let is_owners = position < self.start || is_by_valid_key(evidence, moved);
            is_owners && moved.to.as_ref() == Some(marker)
        });
        let opened = given.and_then(|(given, _)| last(moves, &rows.release, |at, _| at < given));
        let given_to = opened.and_then(|(_, opened)| opened.to.as_ref());
        if given_to.is_none() || given_to != wanted(&rows.release) {
            self.remove_row(evidence, &rows.share);
        }
    }

    fn remove_row(&mut self, evidence: &Evidence, row: &Name) {
        match evidence.target(row) {
            Some(_) => self.channels.insert(row.clone(), None),
            None => self.channels.remove(row),
        };
    }
}

/// The row that an entry has set. A valid key also decides one by asking for what it already is.
pub(super) fn row_decided_by(evidence: &Evidence, moved: &ChannelMove) -> Option<Name> {
    let row = &moved.channel;
    if moved.from != moved.to {
        return Some(row.clone());
    }
    if !is_by_valid_key(evidence, moved) {
        return None;
    }
    match row.as_str().strip_suffix(CHOICE_LOG_ENDING) {
        Some(channel) => channel.parse().ok(),
        None => {
            Channels::of(&channel_of(row)).ok().map(|rows| rows.share).filter(|share| share == row)
        }
    }
}

fn is_repeated_abort(moved: &ChannelMove) -> bool {
    let rows = Channels::of(&channel_of(&moved.channel));
    moved.to.is_none() && rows.is_ok_and(|rows| rows.release == moved.channel)
}

pub(super) fn is_by_valid_key(evidence: &Evidence, moved: &ChannelMove) -> bool {
    moved.by.key.is_none_or(|key| !evidence.tables.is_revoked(key))
}

fn last<'a>(
    moves: &Moves<'a>,
    row: &Name,
    is_wanted: impl Fn(u64, &ChannelMove) -> bool,
) -> Option<(u64, &'a ChannelMove)> {
    moves.get(row)?.iter().copied().rfind(|(position, moved)| is_wanted(*position, moved))
}
