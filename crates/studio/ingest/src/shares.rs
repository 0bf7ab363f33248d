//! Keeps one token from taking all connections, or all of the temporary folder.
//!
//! Past its first upload, a token may hold no more of either than is left for the others.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::limits::CONNECTIONS_MAX;

#[derive(Default)]
struct Held {
    /// Their numbers, oldest first.
    uploads: Vec<u64>,
    bytes: u64,
}

/// What each token's uploads hold.
#[derive(Default)]
pub(crate) struct Shares(Mutex<HashMap<String, Held>>);

/// One upload's part, which is given back when it is dropped.
pub(crate) struct Share<'a> {
    all: &'a Shares,
    token: String,
    number: u64,
    bytes: u64,
}

impl Shares {
    /// `None` if the token has too many uploads under way.
    pub(crate) fn begin(&self, token: &str) -> Option<Share<'_>> {
        let mut all = self.0.lock();
        let left =
            CONNECTIONS_MAX.saturating_sub(all.values().map(|held| held.uploads.len()).sum());
        let held = all.entry(token.to_owned()).or_default();
        if !held.uploads.is_empty() && held.uploads.len() >= left {
            return None;
        }
        let number = held.uploads.last().map_or(0, |last| last + 1);
        held.uploads.push(number);
        Some(Share { all: self, token: token.to_owned(), number, bytes: 0 })
    }
}

impl Share<'_> {
    /// Says whether it may write `more` bytes to a disk that has so much `room`.
    pub(crate) fn grow(&mut self, more: u64, room: u64) -> bool {
        let mut all = self.all.0.lock();
        let held = all.get_mut(&self.token).expect("this share is counted");
        held.bytes += more;
        self.bytes += more;
        held.uploads[0] == self.number || held.bytes <= room
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        let held = all.get_mut(&self.token).expect("this share is counted");
        held.uploads.retain(|number| *number != self.number);
        held.bytes -= self.bytes;
        if held.uploads.is_empty() {
            all.remove(&self.token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_of_the_uploads_that_meet_the_limit_together_goes_on() {
        let shares = Shares::default();
        let mut uploads = ["a"; 3].map(|token| shares.begin(token).unwrap());
        assert_eq!(uploads.each_mut().map(|it| it.grow(10, 40)), [true; 3]);
        assert_eq!(uploads.each_mut().map(|it| it.grow(10, 30)), [true, false, false]);
    }

    #[test]
    fn a_token_leaves_the_others_as_much_of_the_disk_as_it_holds() {
        let shares = Shares::default();
        let [mut first, mut second, mut other] =
            ["a", "a", "b"].map(|token| shares.begin(token).unwrap());
        assert!(first.grow(60, 50));
        assert!(!second.grow(1, 40));
        assert!(other.grow(30, 40));
        drop(first);
        assert!(second.grow(1, 70));
        drop((second, other));
        assert!(shares.0.lock().is_empty());
    }
}
