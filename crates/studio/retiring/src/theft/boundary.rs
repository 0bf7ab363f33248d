//! Where in the catalogue a theft began.

use crate::Error;

/// When the thief began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    /// By the registry's dates, in seconds since 1970.
    Time(u64),
    /// The position of the first entry that may be the thief's.
    Entry(u64),
}

/// An entry that has a date.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Dated {
    pub(crate) position: u64,
    pub(crate) unix_seconds: u64,
}

/// The entries from `start` on came since the theft began, and those below `older` did not. Of the
/// names between the two, only those that have a date are known to be older.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Boundary {
    pub(crate) older: u64,
    pub(crate) start: u64,
}

impl Since {
    /// Places it among a publisher's dated entries.
    pub(crate) fn place(self, entries: impl Iterator<Item = Dated>) -> Result<Boundary, Error> {
        let moment = match self {
            Self::Entry(start) => return Ok(Boundary { older: start, start }),
            Self::Time(moment) => moment,
        };
        let mut boundary = Boundary { older: 0, start: u64::MAX };
        for Dated { position, unix_seconds } in entries {
            if unix_seconds < moment {
                boundary.older = boundary.older.max(position + 1);
            } else {
                boundary.start = boundary.start.min(position);
            }
        }
        if boundary.older > boundary.start {
            return Err(Error::DateWentBack { from: boundary.start, to: boundary.older });
        }
        Ok(boundary)
    }

    /// Refuses a time if the last change that is dated before it was dated by a clock that had gone
    /// back. That change may be of any later time. One that a steady date follows is no later than that.
    pub(crate) fn check_steady(self, changes: &[Dated]) -> Result<(), Error> {
        let Self::Time(moment) = self else { return Ok(()) };
        let older = changes.iter().filter(|change| change.unix_seconds < moment);
        let last = older.clone().max_by_key(|change| (change.position, change.unix_seconds));
        let latest = older.max_by_key(|change| (change.unix_seconds, change.position));
        match last.zip(latest) {
            Some((last, latest)) if last.unix_seconds < latest.unix_seconds => {
                Err(Error::DateWentBack { from: latest.position, to: last.position + 1 })
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_placed_between_dates_and_a_clock_that_went_back_is_refused() {
        let place = |entries: &[(u64, u64)]| {
            let dated = |&(position, unix_seconds): &_| Dated { position, unix_seconds };
            Since::Time(100).place(entries.iter().map(dated)).ok()
        };
        let between = |older, start| Some(Boundary { older, start });
        assert_eq!(place(&[(3, 99), (9, 100)]), between(4, 9));
        assert_eq!(place(&[]), between(0, u64::MAX));
        assert_eq!(place(&[(3, 100), (9, 99)]), None);
    }
}
