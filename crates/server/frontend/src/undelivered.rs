//! Content that a connection has been handed, and whether it may still be sent.
//!
//! It may sit in hyper, in rustls or in the kernel for as long as the reader likes. So each file is
//! remembered until the peer has acknowledged its last byte, and the connection is reset if the
//! name, its key, the lease or the right to have it ends first.

use std::sync::Arc;

use ridgeline_proof::{BoundFile, Time};
use ridgeline_relay::{Directory, Fate};
use ridgeline_wire::Refusal;

use crate::limits::{NEW_KEY_WAIT, STRETCHES_PER_RELEASE};
use crate::metrics::Cut;
use crate::session::Showing;

/// Bytes of one file that may not have reached the peer.
struct Stretch {
    file: Arc<BoundFile>,
    /// What was shown for them. The connection's next request may show something else.
    showing: Showing,
    /// Where in the stream they end. Unknown while some are still above the kernel.
    end: Option<u64>,
}

/// What a connection that is not to be cut may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Leave {
    Write,
    /// It writes nothing until the catalogue has told more.
    Wait,
}

#[derive(Default)]
pub(crate) struct Undelivered {
    stretches: Vec<Stretch>,
    /// The directory's edition in which none of them was withdrawn.
    edition: u64,
    /// Since when one's key has been seen to be revoked.
    revoked_since: Option<Time>,
}

impl Undelivered {
    /// Notes bytes of `file` that are about to be written, which was last known to be live in
    /// `edition`. `acknowledged` asks the kernel.
    pub fn add(
        &mut self,
        file: &Arc<BoundFile>,
        edition: u64,
        showing: Showing,
        acknowledged: impl FnOnce() -> u64,
    ) {
        self.edition = if self.stretches.is_empty() { edition } else { self.edition.min(edition) };
        match self.stretches.last_mut() {
            Some(last) if Arc::ptr_eq(&last.file, file) && last.showing.has_ticket_of(&showing) => {
                last.showing = showing;
                last.end = None;
            }
            _ => {
                if (self.stretches.len() + 1).is_multiple_of(STRETCHES_PER_RELEASE) {
                    self.release(acknowledged());
                }
                self.stretches.push(Stretch { file: file.clone(), showing, end: None });
            }
        }
    }

    /// Notes that all of it is within the first `written` bytes of the stream.
    pub fn note_flushed(&mut self, written: u64) {
        let unflushed = self.stretches.iter_mut().rev().take_while(|it| it.end.is_none());
        unflushed.for_each(|stretch| stretch.end = Some(written));
    }

    pub fn judge(
        &mut self,
        now: Time,
        directory: &dyn Directory,
        acknowledged: impl FnOnce() -> u64,
    ) -> Result<Leave, Cut> {
        let revoked_since = self.revoked_since.take();
        if self.stretches.is_empty() {
            return Ok(Leave::Write);
        }
        let edition = directory.edition(now);
        if edition == Ok(self.edition) && self.check_keys(now, directory).is_ok() {
            return Ok(Leave::Write);
        }
        self.release(acknowledged());
        if self.follow_names(now, directory)? {
            self.edition = edition.unwrap_or(self.edition);
        }
        match self.check_keys(now, directory) {
            Ok(()) if edition.is_ok() || self.stretches.is_empty() => Ok(Leave::Write),
            Ok(()) => Ok(Leave::Wait),
            // A revocation arrives ahead of the entries that signed its names again before it.
            Err(Refusal::Revoked) => {
                let since = *self.revoked_since.insert(revoked_since.unwrap_or(now));
                let is_awaited = |key| {
                    directory.may_use(now, key).is_ok() || directory.may_be_replaced(now, key)
                };
                let may_wait = now - since < NEW_KEY_WAIT
                    || self.stretches.iter().all(|it| is_awaited(it.file.key));
                if may_wait { Ok(Leave::Wait) } else { Err(Cut::Revoked) }
            }
            Err(why) => Err(Cut::barred(why)),
        }
    }

    /// Whether any of it `is_barred`.
    pub fn has_any(
        &mut self,
        is_barred: impl Fn(&BoundFile, &Showing) -> bool,
        acknowledged: impl FnOnce() -> u64,
    ) -> bool {
        let last = self.stretches.iter().rfind(|it| is_barred(&it.file, &it.showing));
        let Some(end) = last.map(|stretch| stretch.end) else { return false };
        let acknowledged = acknowledged();
        self.release(acknowledged);
        end.is_none_or(|end| end > acknowledged)
    }

    fn release(&mut self, acknowledged: u64) {
        self.stretches.retain(|stretch| stretch.end.is_none_or(|end| end > acknowledged));
    }

    fn check_keys(&self, now: Time, directory: &dyn Directory) -> Result<(), Refusal> {
        let mut by_key = self.stretches.chunk_by(|one, next| one.file.key == next.file.key);
        by_key.try_for_each(|alike| directory.may_use(now, alike[0].file.key))
    }

    /// Moves bytes to a key that has signed their trees again. Says whether each name's fate is known.
    fn follow_names(&mut self, now: Time, directory: &dyn Directory) -> Result<bool, Cut> {
        let mut is_known = true;
        for stretch in &mut self.stretches {
            match directory.fate(now, &stretch.file) {
                Fate::Bound(file) if file.same_trees(&stretch.file) => stretch.file = file,
                Fate::Bound(_) => {}
                Fate::Withdrawn => return Err(Cut::Retired),
                Fate::Unknown => is_known = false,
            }
        }
        Ok(is_known)
    }
}
