//! A node with no lease asks its other parents before it follows a restore or a recovery.
//!
//! It may have missed the expulsion of the replica that began the new era. If the true registry is
//! running, it hears of that first.

use std::net::SocketAddr;

use ridgeline_proof::Time;

use crate::limits::NEW_ERA_WAIT_MAX;

/// A new era that has been heard of, and is not followed yet.
#[derive(Debug)]
pub(crate) struct Doubt {
    since: Time,
    /// The parents that have not failed to give a bulletin since.
    unheard: Vec<SocketAddr>,
}

impl Doubt {
    pub fn new(now: Time, parents: &[SocketAddr]) -> Self {
        Self { since: now, unheard: parents.to_vec() }
    }

    /// This parent has no word of the registry that the node knows.
    pub fn heard(&mut self, parent: SocketAddr) {
        self.unheard.retain(|it| *it != parent);
    }

    pub fn is_over(&self, now: Time) -> bool {
        self.unheard.is_empty() || now - self.since >= NEW_ERA_WAIT_MAX
    }
}
