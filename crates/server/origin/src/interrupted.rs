//! The uploads under way that a purge has taken a tree from. Their other trees stay for the next attempt.
//!
//! A tree goes only once its uploads are aborted, and an abort otherwise frees all of an upload's trees.
//! A publisher that is still sending would lose each one as it arrives, and hears of the abort only when it
//! commits. A restart forgets this list, which costs such a publisher another attempt.

use std::collections::HashMap;

use parking_lot::Mutex;
use ridgeline_proof::{Time, UploadId};

use crate::limits::NEXT_ATTEMPT_TIME;
use crate::store::{Pin, TreeRow};

/// Has the uploads with a link, and the interrupted ones that had one lately.
#[derive(Default)]
pub struct Interrupted(Mutex<HashMap<UploadId, Upload>>);

struct Upload {
    links: usize,
    /// When a link last left it.
    left: Time,
    is_interrupted: bool,
}

impl Upload {
    fn is_under_way(&self, now: Time) -> bool {
        self.links > 0 || now - self.left < NEXT_ATTEMPT_TIME
    }
}

/// Counts a link as an upload's, until it is dropped.
pub struct Attendance<'a> {
    list: &'a Interrupted,
    upload: UploadId,
}

impl Interrupted {
    pub fn attend(&self, upload: UploadId) -> Attendance<'_> {
        let new = Upload { links: 0, left: Time::ZERO, is_interrupted: false };
        self.0.lock().entry(upload).or_insert(new).links += 1;
        Attendance { list: self, upload }
    }

    /// Notes that a purge is about to have these uploads aborted. One that has no link loses every tree.
    pub fn note(&self, now: Time, pins: &[Pin]) {
        let mut uploads = self.0.lock();
        uploads.retain(|_, upload| upload.is_under_way(now));
        for pin in pins {
            uploads.entry(pin.upload).and_modify(|upload| upload.is_interrupted = true);
        }
    }

    /// Whether a tree stays though all of its uploads are aborted. Only the last of them counts, so a
    /// later attempt that gives up frees it.
    pub fn keeps(&self, now: Time, row: &TreeRow, is_revoked: impl Fn(&Pin) -> bool) -> bool {
        let Some(last) = row.pins.last() else { return false };
        let goes_on = |upload: &Upload| upload.is_interrupted && upload.is_under_way(now);
        !row.dropped && !is_revoked(last) && self.0.lock().get(&last.upload).is_some_and(goes_on)
    }
}

impl Drop for Attendance<'_> {
    fn drop(&mut self) {
        let mut uploads = self.list.0.lock();
        let upload = uploads.get_mut(&self.upload).expect("it stays while it has a link");
        upload.links -= 1;
        upload.left = Time::now();
        if upload.links == 0 && !upload.is_interrupted {
            uploads.remove(&self.upload);
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::*;

    fn pin(id: u8) -> Pin {
        Pin { upload: UploadId([id; 16]), key: None }
    }

    fn row(pins: &[Pin]) -> TreeRow {
        TreeRow { pins: pins.to_vec(), ..TreeRow::new(label("studio")) }
    }

    #[test]
    fn only_the_trees_of_an_upload_that_is_interrupted_while_under_way_stay() {
        let list = Interrupted::default();
        let [hit, other, dead] = [1, 2, 3].map(pin);
        let _links = [hit, other].map(|pin| list.attend(pin.upload));
        drop(list.attend(dead.upload));
        list.note(Time::now(), &[hit, dead]);
        // The row, whether the key is revoked, and whether the tree stays.
        let cases = [
            (row(&[hit]), false, true),
            (row(&[other, hit]), false, true),
            (row(&[hit, other]), false, false),
            (row(&[dead]), false, false),
            (row(&[]), false, false),
            (row(&[hit]), true, false),
            (TreeRow { dropped: true, ..row(&[hit]) }, false, false),
        ];
        for (row, is_revoked, stays) in cases {
            assert_eq!(list.keeps(Time::now(), &row, |_| is_revoked), stays, "{row:?}");
        }
    }

    #[test]
    fn they_outlast_its_last_link_only_until_the_next_attempt_is_overdue() {
        let list = Interrupted::default();
        let keeps = |now| list.keeps(now, &row(&[pin(1)]), |_| false);
        let link = list.attend(pin(1).upload);
        let began = Time::now();
        list.note(began, &[pin(1)]);
        assert!(keeps(began + 9 * NEXT_ATTEMPT_TIME));
        drop(link);
        assert!(keeps(began + NEXT_ATTEMPT_TIME / 2));
        let overdue = Time::now() + NEXT_ATTEMPT_TIME;
        assert!(!keeps(overdue));
        list.note(overdue, &[]);
        assert!(list.0.lock().is_empty());
    }
}
