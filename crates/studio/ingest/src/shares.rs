//! Keeps one token from taking all connections, or all of the temporary folder.
//!
//! Past its first upload, a token may hold no more of either than is left for the others.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::limits::CONNECTIONS_MAX;

#[derive(Default)]
struct Held {
    uploads: usize,
    bytes: u64,
}

/// What each token's uploads hold.
#[derive(Default)]
pub(crate) struct Shares(Mutex<HashMap<String, Held>>);

/// One upload's part, which is given back when it is dropped.
pub(crate) struct Share<'a> {
    all: &'a Shares,
    token: String,
    bytes: u64,
}

impl Shares {
    /// `None` if the token has too many uploads under way.
    pub(crate) fn begin(&self, token: &str) -> Option<Share<'_>> {
        let mut all = self.0.lock();
        let left = CONNECTIONS_MAX.saturating_sub(all.values().map(|held| held.uploads).sum());
        let held = all.entry(token.to_owned()).or_default();
        if held.uploads > 0 && held.uploads >= left {
            return None;
        }
        held.uploads += 1;
        Some(Share { all: self, token: token.to_owned(), bytes: 0 })
    }
}

impl Share<'_> {
    /// Says whether it may write `more` bytes to a disk that has so much `room`.
    pub(crate) fn grow(&mut self, more: u64, room: u64) -> bool {
        let mut all = self.all.0.lock();
        let held = all.get_mut(&self.token).expect("this share is counted");
        held.bytes += more;
        self.bytes += more;
        held.bytes == self.bytes || held.bytes <= room
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        let held = all.get_mut(&self.token).expect("this share is counted");
        held.uploads -= 1;
        held.bytes -= self.bytes;
        if held.uploads == 0 {
            all.remove(&self.token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
