//! Where in the catalogue `--since` falls.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use ridgeline_proof::catalogue::{Act, ChannelMove, Entry};
use ridgeline_proof::{KeyId, Name};
use ridgeline_publisher::Evidence;
use ridgeline_registry_client::{Known, RegistryClient, Span, starts_log};

use crate::listing::{self, Zone};
use crate::registry::failed;
use crate::retiring::{Part, Parts};

/// How long before its channel's move a publish has bound its last name, and its first.
const MOVE_SECONDS_MAX: u64 = 30;
const COMMITS_SECONDS_MAX: u64 = 300;

/// When the thief began.
#[derive(Clone, Copy)]
pub enum Since {
    UnixSeconds(u64),
    /// The same, but it was given as a span before now.
    Ago(u64),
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
        // A local time would have the thief's names signed, or the owner's discarded.
        let time = listing::parse_time(text, Zone::Required).ok_or(
            "expected a time in UTC that ends in Z, such as 2027-01-05T03:00:00Z, a span such as \
             36h, or an entry number",
        )?;
        let moment = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let is_span = humantime::parse_duration(text).is_ok();
        Ok(if is_span { Self::Ago(moment) } else { Self::UnixSeconds(moment) })
    }

    /// A position below which everything is older, by the publisher's channel logs.
    pub fn earliest(self, moves: &[(u64, Entry)]) -> u64 {
        let moment = match self {
            Self::Entry(start) => return start,
            Self::UnixSeconds(moment) | Self::Ago(moment) => moment,
        };
        let is_older =
            |entry: &Entry| matches!(entry, Entry::Channel(it) if it.by.unix_seconds < moment);
        moves.iter().filter(|(_, entry)| is_older(entry)).map(|(at, _)| *at).max().unwrap_or(0)
    }

    /// Refuses a start that is later than all that the stolen `keys` have done, since the thief's
    /// names would then pass for older. No clock is asked: this machine's may be the wrong one.
    pub async fn check_not_late(
        self,
        client: &RegistryClient,
        (all, keys): (Span, &[KeyId]),
        logs: &[(u64, Entry)],
        boundary: Boundary,
    ) -> Result<()> {
        let acts = logs.iter().filter_map(|(at, entry)| Some((*at, act_of(entry)?)));
        let stolen = acts.filter(|(_, act)| act.key.is_some_and(|key| keys.contains(&key)));
        let last = stolen.max_by_key(|(at, _)| *at);
        let logged = last.map_or(0, |(at, _)| at + 1);
        if boundary.older == 0 || boundary.start < logged {
            return Ok(());
        }
        // The second look finds names that an earlier run has freed or signed again.
        let mut end = logged;
        for before in [u64::MAX, boundary.start.saturating_add(1)] {
            let note = |known: Known| {
                if keys.contains(&known.binding.key) {
                    end = end.max(known.first + 1);
                }
            };
            client.survey_between(logged..before, all.clone(), note).await.map_err(failed)?;
        }
        let is_in_time = match self {
            Self::Entry(start) => start <= end,
            Self::UnixSeconds(_) | Self::Ago(_) => {
                boundary.older < end && boundary.start != u64::MAX
            }
        };
        let dated = last.map(|(_, act)| format!(", and the last date is {}", listing::date(act)));
        ensure!(
            is_in_time,
            "--since is later than all that these keys have done: their entries are below {end}{}. \
             Times are in UTC, and a bare number is an entry. If the thief did nothing, so that every \
             name is to be signed as yours, give --since {end}",
            dated.unwrap_or_default()
        );
        Ok(())
    }

    /// `logs` are the publisher's entries that have a date, from [`Since::earliest`] on or earlier.
    pub fn place(self, logs: &[(u64, Entry)]) -> Result<Boundary> {
        let moment = match self {
            Self::Entry(start) => return Ok(Boundary { older: start, start }),
            Self::UnixSeconds(moment) | Self::Ago(moment) => moment,
        };
        let (mut older, mut start, mut has_dates) = (0, u64::MAX, false);
        for (position, entry) in logs {
            let Some(by) = act_of(entry) else { continue };
            let is_date = matches!(entry, Entry::Channel(moved) if moved.from == moved.to);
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

fn act_of(entry: &Entry) -> Option<Act> {
    match entry {
        Entry::Channel(ChannelMove { by, .. })
        | Entry::Hold { by, .. }
        | Entry::Revive { by, .. } => Some(*by),
        _ => None,
    }
}

/// A thief's first trace is often the move that ended a publish, and `--since` is then read off that
/// move. The publish itself is a moment older, and must not be signed again as the owner's.
pub struct OpeningPublish {
    release: Name,
    parts: Parts,
    /// Of its entries, only those of an earlier run are older.
    start: u64,
    /// Whether `--since` gave the very entry, the binding has a date, and no name is in doubt.
    is_certain: bool,
}

impl OpeningPublish {
    /// Finds it, if `since` is a move by one of `keys` to a name that had only just been bound.
    pub async fn find(
        client: &RegistryClient,
        since: Since,
        keys: &[KeyId],
        logs: &[(u64, Entry)],
        evidence: Evidence,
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
                    Since::UnixSeconds(time) | Since::Ago(time) => moved.by.unix_seconds == time,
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
        let is_slow = date.is_some_and(|(_, it)| age(it) > MOVE_SECONDS_MAX);
        // A publish that was to end in a move may have waited for an origin, or been run again.
        let log = starts_log(release);
        let runs = client.earlier_runs(release).await.map_err(failed)?;
        let was_to_move = runs.iter().any(|run| run.start.is_some())
            || dates.iter().any(|(_, it)| Some(&it.channel) == log.as_ref());
        if earlier().any(|(_, it)| [&it.from, &it.to].contains(&&Some(release.clone())))
            || (is_slow && !was_to_move)
        {
            return Ok(None);
        }
        let recent = dates.iter().filter(|(_, it)| age(it) <= COMMITS_SECONDS_MAX);
        let start = recent.map(|(at, _)| *at).min().filter(|_| date.is_some()).unwrap_or(0);
        let last_move = earlier().map(|(at, _)| *at).filter(|at| *at < known.first).max();
        let start = start.max(last_move.unwrap_or(0));
        let parts = Parts::by_origins(client, &known, evidence).await?;
        let mut opening = Self { release: release.clone(), parts, start, is_certain: false };
        // Once the release is freed nothing marks the names beside it as unsure, so it waits too.
        let is_alone = !opening.parts.unsure.iter().any(|(name, at)| opening.may_cover(name, *at));
        opening.is_certain =
            is_alone && !is_slow && date.is_some() && matches!(since, Since::Entry(_));
        Ok(Some(opening))
    }

    /// Whether the thief bound this name with it. The owner may have just used the same folder.
    pub fn covers(&self, known: &Known) -> Part {
        match self.parts.judge(known) {
            Part::Yes if self.is_certain => Part::Yes,
            Part::Yes => Part::Unsure,
            _ if self.may_cover(&known.binding.name, known.first) => Part::Unsure,
            _ => Part::No,
        }
    }

    /// A publish may be slow or resumed, so a name that its manifest lists may be of any age.
    fn may_cover(&self, name: &Name, first: u64) -> bool {
        let is_listed = self.parts.unsure.contains_key(name) && self.parts.may_list(name);
        is_listed || (first >= self.start && name.is_under(&self.release))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_may_be_local_is_refused() {
        for utc in ["2027-01-05T03:00:00Z", "2027-01-05 03:00:00Z", "2027-01-05T03:00:00.5+00:00"] {
            assert!(matches!(Since::parse(utc), Ok(Since::UnixSeconds(1_799_118_000))), "{utc}");
        }
        for local in ["2027-01-05 03:00:00", "2027-01-05T03:00:00.000+02:00"] {
            assert!(Since::parse(local).is_err(), "{local}");
        }
        assert!(Since::parse("36h").is_ok());
    }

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
