//! Logs the lost acts under their own authors and dates, so that `key undo` can still tell a thief's.
//!
//! Whatever this leaves undone, the redo then makes in one step for each name and channel.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::{Discriminant, discriminant};

use ridgeline_proof::catalogue::lost::{LostChanges, act_of};
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{Label, Name, Tables};
use ridgeline_registry_client::{
    Error as RegistryError, Log, NO_ROLLOUT_LOG_ENDING, RegistryClient, Span, chosen_channel,
};
use ridgeline_release::rollout::{channel_of, rows_below};

use super::authors::Authors;
use super::{Mode, Redo};
use crate::Error;
use crate::channel_states::rows_of;

/// The same for a lost entry and for the one that replays it.
type Mark = (Discriminant<Entry>, Name, Act);

fn mark(entry: &Entry) -> Option<Mark> {
    act_of(entry).map(|(name, by)| (discriminant(entry), name.clone(), by))
}

/// Where a move led. The way back from a refused move has that one's [`Mark`], and another target.
fn target(entry: &Entry) -> Option<Name> {
    if let Entry::Channel(moved) = entry { moved.to.clone() } else { None }
}

/// What has become of one publisher's names and channels since the restore.
#[derive(Default)]
pub(super) struct SinceRestore {
    /// Those that somebody has retired, brought back or moved anew, or has set to where they were.
    pub decided: HashSet<Name>,
    /// The names among them that were brought back.
    pub revived: HashSet<Name>,
    replayed: HashSet<(Mark, Option<Name>)>,
}

impl SinceRestore {
    pub async fn read(
        operator: &RegistryClient,
        publisher: &Label,
        lost: &LostChanges,
    ) -> Result<Self, Error> {
        // The way back from a refused step may touch other rows of its channel than the step had.
        let widen = |(kind, name, by): Mark| (kind, channel_of(&name), by);
        let lost_marks: HashSet<_> = acts_of(publisher, lost).filter_map(mark).map(widen).collect();
        let mut since = Self::default();
        for log in [Log::Retires, Log::Channels] {
            let note = |position, entry| match mark(&entry).filter(|_| position >= lost.branch) {
                None => {
                    if let Entry::Channel(kept) = &entry
                        && let Some(channel) = chosen_channel(&kept.channel)
                        && position >= lost.branch
                    {
                        since.decided.extend(rows_of(&channel));
                    }
                    // An abort that finds no rollout still means that there should be none.
                    if let Entry::Channel(kept) = &entry
                        && position >= lost.branch
                        && let Some(channel) =
                            kept.channel.as_str().strip_suffix(NO_ROLLOUT_LOG_ENDING)
                        && let Ok(channel) = channel.parse()
                    {
                        since.decided.extend(rows_below(&channel));
                    }
                }
                Some(mark) if lost_marks.contains(&widen(mark.clone())) => {
                    _ = since.replayed.insert((mark, target(&entry)))
                }
                Some((_, name, _)) => {
                    if matches!(entry, Entry::Revive { .. }) {
                        since.revived.insert(name.clone());
                    }
                    // Any change of a channel settles its whole rollout too.
                    if let Entry::Channel(moved) = &entry {
                        let channel = channel_of(&name);
                        since.decided.extend(rows_below(&channel));
                        // An abort overrules a lost finish.
                        if moved.from.is_some() && lost.channels.get(&channel) == Some(&moved.from)
                        {
                            since.decided.insert(channel);
                        }
                    }
                    since.decided.insert(name);
                }
            };
            operator.log(log, Span::Prefix(format!("/{publisher}/")), lost.branch, note).await?;
        }
        Ok(since)
    }

    /// Goes on from each name's last act that has been replayed. It passes through states that were overtaken,
    /// so delivery must be waiting. Returns whether there was any to do.
    pub async fn replay(
        &self,
        operator: &RegistryClient,
        publisher: &Label,
        lost: &LostChanges,
        before: &Tables,
    ) -> Result<bool, Error> {
        let mut due = Vec::new();
        let mut change_number = 0;
        let mut rows_of_change = HashSet::new();
        for entry in acts_of(publisher, lost) {
            let Some(mark) = mark(entry) else { continue };
            let (kind, name, by) = mark.clone();
            // A key may make several changes in a second. Each has a row once, and a channel's own first.
            if matches!(entry, Entry::Channel(_)) {
                if rows_of_change.contains(&(name.clone(), by)) || name == channel_of(&name) {
                    change_number += 1;
                    rows_of_change.clear();
                }
                rows_of_change.insert((name.clone(), by));
            }
            if self.replayed.contains(&(mark, target(entry))) {
                let channel = channel_of(&name);
                due.retain(|(_, other, _)| channel_of(other) != channel);
            } else if !self.decided.contains(&name) {
                due.push(((kind, change_number, by), name, entry));
            }
        }
        let mut moves_left = HashMap::<_, usize>::new();
        for (_, row, _) in due.iter().filter(|(.., entry)| matches!(entry, Entry::Channel(_))) {
            *moves_left.entry(channel_of(row)).or_default() += 1;
        }
        for change in due.chunk_by(|one, next| one.0 == next.0) {
            let ((.., by), _, first) = change[0];
            let author = operator.clone().redoing(by);
            let names = Vec::from_iter(change.iter().map(|(_, name, _)| name.clone()));
            let outcome = match first {
                Entry::Hold { .. } => author.retire(&names).await.map_err(Error::from),
                Entry::Revive { .. } => author.restore(&names).await.map_err(Error::from),
                _ => {
                    let mut rows = BTreeMap::new();
                    for (_, row, entry) in change {
                        if let Entry::Channel(moved) = entry {
                            rows.insert(row.clone(), moved.to.clone());
                            moves_left.entry(channel_of(row)).and_modify(|left| *left -= 1);
                        }
                    }
                    replay_moves(&author, rows, before, |channel| moves_left[channel] == 0).await
                }
            };
            match outcome {
                Err(Error::Registry(RegistryError::Refused(why))) => {
                    tracing::debug!("a lost change cannot be replayed: {why}");
                }
                outcome => outcome?,
            }
        }
        Ok(!due.is_empty())
    }
}

/// A channel whose last move is refused goes back to where it was `before` the replay, since it must
/// not stay in a state that was overtaken.
async fn replay_moves(
    author: &RegistryClient,
    rows: BTreeMap<Name, Option<Name>>,
    before: &Tables,
    is_last_move: impl Fn(&Name) -> bool,
) -> Result<(), Error> {
    let mut made = Redo { channels: rows.clone(), ..Redo::default() };
    made.move_channels(author, &Authors::default(), Mode::Make).await?;
    let refused = rows.keys().filter(|row| !made.channels.contains_key(row)).map(channel_of);
    let mut back = Redo::default();
    for row in refused.filter(is_last_move).flat_map(|channel| rows_of(&channel)) {
        let target = before.channels.get(&row.id()).map(|it| it.release.clone());
        back.channels.insert(row, target);
    }
    back.move_channels(author, &Authors::default(), Mode::Make).await
}

/// Those of the publisher's acts whose outcome the redo goes on to check.
pub(super) fn acts_of<'a>(
    publisher: &Label,
    lost: &'a LostChanges,
) -> impl Iterator<Item = &'a Entry> {
    lost.acts.iter().filter(move |entry| {
        let is_checked = |name| match entry {
            Entry::Channel(_) => lost.channels.contains_key(name),
            _ => lost.names.contains_key(name),
        };
        act_of(entry).is_some_and(|(name, _)| name.publisher() == *publisher && is_checked(name))
    })
}
