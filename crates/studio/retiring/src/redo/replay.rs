//! Logs the lost acts under their own authors and dates, so that `key undo` can still tell a thief's.
//!
//! Only the log depends on this. Whatever it leaves undone, the redo then does as the root key.

use std::collections::HashSet;
use std::mem::{Discriminant, discriminant};

use ridgeline_proof::catalogue::lost::{LostChanges, act_of};
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{Label, Name};
use ridgeline_registry_client::{Error as RegistryError, Log, RegistryClient, Span};
use ridgeline_release::rollout::{channel_of, rows_below};

use super::Redo;
use crate::Error;

/// The same for a lost entry and for the one that replays it.
type Mark = (Discriminant<Entry>, Name, Act);

fn mark(entry: &Entry) -> Option<Mark> {
    act_of(entry).map(|(name, by)| (discriminant(entry), name.clone(), by))
}

/// What has become of one publisher's names and channels since the restore.
#[derive(Default)]
pub(super) struct SinceRestore {
    /// Those that somebody has retired, brought back or moved anew.
    pub decided: HashSet<Name>,
    /// The names among them that were brought back.
    pub revived: HashSet<Name>,
    replayed: HashSet<Mark>,
}

impl SinceRestore {
    pub async fn read(
        operator: &RegistryClient,
        publisher: &Label,
        lost: &LostChanges,
    ) -> Result<Self, Error> {
        let lost_marks: HashSet<_> = acts_of(publisher, lost).filter_map(mark).collect();
        let mut since = Self::default();
        for log in [Log::Retires, Log::Channels] {
            let note = |position, entry| match mark(&entry).filter(|_| position >= lost.branch) {
                None => {}
                Some(mark) if lost_marks.contains(&mark) => _ = since.replayed.insert(mark),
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

    /// Goes on from the last act that has been replayed. It passes through states that were overtaken,
    /// so delivery must be waiting. Returns whether there was any to do.
    pub async fn replay(
        &self,
        operator: &RegistryClient,
        publisher: &Label,
        lost: &LostChanges,
    ) -> Result<bool, Error> {
        let mut due = Vec::new();
        for entry in acts_of(publisher, lost) {
            match mark(entry) {
                Some(mark) if self.replayed.contains(&mark) => due.clear(),
                Some((kind, name, by)) if !self.decided.contains(&name) => {
                    due.push(((kind, by), name, entry));
                }
                _ => {}
            }
        }
        for change in due.chunk_by(|one, next| one.0 == next.0) {
            let ((_, by), _, first) = change[0];
            let author = operator.clone().redoing(by);
            let names = Vec::from_iter(change.iter().map(|(_, name, _)| name.clone()));
            let outcome = match first {
                Entry::Hold { .. } => author.retire(&names).await.map_err(Error::from),
                Entry::Revive { .. } => author.restore(&names).await.map_err(Error::from),
                _ => {
                    let mut moves = Redo::default();
                    for (.., entry) in change {
                        if let Entry::Channel(moved) = entry {
                            moves.channels.insert(moved.channel.clone(), moved.to.clone());
                        }
                    }
                    moves.move_channels(&author).await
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

/// Those of the publisher's acts whose outcome the redo goes on to check.
fn acts_of<'a>(publisher: &Label, lost: &'a LostChanges) -> impl Iterator<Item = &'a Entry> {
    lost.acts.iter().filter(move |entry| {
        let is_checked = |name| match entry {
            Entry::Channel(_) => lost.channels.contains_key(name),
            _ => lost.names.contains_key(name),
        };
        act_of(entry).is_some_and(|(name, _)| name.publisher() == *publisher && is_checked(name))
    })
}
