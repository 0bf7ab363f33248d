//! Where in the catalogue `--since` falls.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::{Known, RegistryClient};

use crate::registry::failed;

/// How long before its channel's move a publish has bound its last name, and its first.
const MOVE_SECONDS_MAX: u64 = 30;
const COMMITS_SECONDS_MAX: u64 = 300;

/// When the thief began.
#[derive(Clone, Copy)]
pub enum Since {
    UnixSeconds(u64),
    Entry(u64),
}

/// The entries from `start` on came since then, and those below `older` did not. Between the two
/// lie only names that version 0.2 published, which have no date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boundary {
    pub older: u64,
    pub start: u64,
}

impl Since {
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        if let Ok(entry) = text.parse() {
            return Ok(Self::Entry(entry));
        }
        let time = crate::listing::parse_time(text).ok_or(
            "expected a time such as 2027-01-05T03:00:00Z, a span such as 36h, or an entry number",
        )?;
        Ok(Self::UnixSeconds(
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs(),
        ))
    }

    /// A position below which everything is older, by the publisher's channel logs.
    pub fn earliest(self, moves: &[(u64, Entry)]) -> u64 {
        let moment = match self {
            Self::Entry(start) => return start,
            Self::UnixSeconds(moment) => moment,
        };
        let is_older =
            |entry: &Entry| matches!(entry, Entry::Channel(it) if it.by.unix_seconds < moment);
        moves.iter().filter(|(_, entry)| is_older(entry)).map(|(at, _)| *at).max().unwrap_or(0)
    }

    /// `logs` are the publisher's entries that have a date, from [`Since::earliest`] on or earlier.
    pub fn place(self, logs: &[(u64, Entry)]) -> Result<Boundary> {
        let moment = match self {
            Self::Entry(start) => return Ok(Boundary { older: start, start }),
            Self::UnixSeconds(moment) => moment,
        };
        let (mut older, mut start, mut has_dates) = (0, u64::MAX, false);
        for (position, entry) in logs {
            let (by, is_date) = match entry {
                Entry::Channel(moved) => (moved.by, moved.from == moved.to),
                Entry::Hold { by, .. } | Entry::Revive { by, .. } => (*by, false),
                _ => continue,
            };
            if by.unix_seconds < moment {
                (older, has_dates) = (older.max(position + 1), has_dates || is_date);
            } else {
                start = start.min(*position);
            }
        }
        ensure!(
            older <= start,
            "the registry's clock went back across that time, between entries {start} and {older}; \
             give --since an entry number"
        );
        Ok(Boundary { older: if has_dates { start } else { older }, start })
    }
}

/// A thief's first trace is often the move that ended a publish, and `--since` is then read off that
/// move. The publish itself is a moment older, and must not be signed again as the owner's.
pub struct OpeningPublish {
    release: Name,
    /// None of its entries is older.
    start: u64,
    /// Whether `--since` gave the very entry, and the binding has a date.
    pub is_certain: bool,
}

impl OpeningPublish {
    /// Finds it, if `since` is a move by one of `keys` to a name that had only just been bound.
    pub async fn find(
        client: &RegistryClient,
        since: Since,
        keys: &[KeyId],
        logs: &[(u64, Entry)],
    ) -> Result<Option<Self>> {
        let moves = logs.iter().filter_map(|(at, entry)| match entry {
            Entry::Channel(moved) => Some((*at, moved)),
            _ => None,
        });
        let (dates, moves): (Vec<_>, Vec<_>) = moves.partition(|(_, it)| it.from == it.to);
        let is_named = |(at, moved): &&(u64, &ChannelMove)| {
            moved.by.key.is_some_and(|key| keys.contains(&key))
                && match since {
                    Since::Entry(entry) => *at == entry,
                    Since::UnixSeconds(time) => moved.by.unix_seconds == time,
                }
        };
        let first = moves.iter().filter(is_named).min_by_key(|(at, _)| *at);
        let Some(&(entry, ChannelMove { to: Some(release), by, .. })) = first else {
            return Ok(None);
        };
        let Some(known) = client.known(release).await.map_err(failed)? else { return Ok(None) };
        let earlier = || moves.iter().filter(|(at, _)| *at < entry);
        let date = dates.iter().filter(|(at, _)| *at < known.first).max_by_key(|(at, _)| *at);
        let age = |it: &ChannelMove| by.unix_seconds.abs_diff(it.by.unix_seconds);
        if earlier().any(|(_, it)| [&it.from, &it.to].contains(&&Some(release.clone())))
            || date.is_some_and(|(_, it)| age(it) > MOVE_SECONDS_MAX)
        {
            return Ok(None);
        }
        let recent = dates.iter().filter(|(_, it)| age(it) <= COMMITS_SECONDS_MAX);
        let start = recent.map(|(at, _)| *at).min().filter(|_| date.is_some()).unwrap_or(0);
        let last_move = earlier().map(|(at, _)| *at).filter(|at| *at < known.first).max();
        let is_certain = date.is_some() && matches!(since, Since::Entry(_));
        Ok(Some(Self {
            release: release.clone(),
            start: start.max(last_move.unwrap_or(0)),
            is_certain,
        }))
    }

    /// Whether it bound this name.
    pub fn covers(&self, known: &Known) -> bool {
        known.first >= self.start && known.binding.name.is_within(self.release.as_str())
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::catalogue::Act;

    use super::*;

    #[test]
    fn only_dated_bindings_are_placed_and_a_clock_that_went_back_is_refused() {
        let name: Name = "/studio/a".parse().unwrap();
        let by = |unix_seconds| Act { key: None, unix_seconds };
        let hold = |time| Entry::Hold { name: name.clone(), by: by(time) };
        let date = |time| {
            Entry::Channel(ChannelMove {
                channel: name.clone(),
                from: None,
                to: None,
                by: by(time),
            })
        };
        let place = |logs: &[_]| Since::UnixSeconds(100).place(logs).ok();
        let between = |older, start| Some(Boundary { older, start });
        assert_eq!(place(&[(3, date(99)), (9, date(100))]), between(9, 9));
        assert_eq!(place(&[(3, hold(99)), (9, date(100))]), between(4, 9));
        assert_eq!(place(&[]), between(0, u64::MAX));
        assert_eq!(place(&[(3, date(100)), (9, date(99))]), None);
    }
}
