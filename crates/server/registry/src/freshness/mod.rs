//! How old a replica's state can be, for the local bulletins that it signs without asking. No I/O.
//!
//! A read that succeeds has everything that was acknowledged before it *began*. So the time since
//! then bounds the state's age, whatever has become of the leader. The age is signed, and the asker
//! takes it off the time of its nonce: see [`LocalBulletin::as_of`]. Nobody grants a lease or waits
//! one out, so elections and acknowledgements are as they would be without local bulletins.

#[cfg(test)]
mod model;

use std::time::Duration;

#[cfg(doc)]
use ridgeline_proof::LocalBulletin;
use ridgeline_proof::limits::LOCAL_AGE_MAX;
use ridgeline_proof::{Time, lab};

/// The clock that ages are measured on. It counts a machine's pauses.
pub(crate) fn now() -> Time {
    Time::now().counting_pauses()
}

/// When the latest of the reads that have succeeded began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Freshness(Option<Time>);

impl Freshness {
    /// Takes note of a read that has succeeded.
    pub(crate) fn confirm(&mut self, began: Time, ended: Time) {
        let as_of = if lab::planted("age-from-reply") { ended } else { began };
        self.0 = self.0.max(Some(as_of));
    }

    /// The age to sign, unless the state is too old. `now` must be read after the nonces have
    /// arrived, and the state after this call.
    pub(crate) fn age(&self, now: Time) -> Option<Duration> {
        let age = if lab::planted("never-ages") { Duration::ZERO } else { now - self.0? };
        (age <= LOCAL_AGE_MAX).then_some(age)
    }
}
