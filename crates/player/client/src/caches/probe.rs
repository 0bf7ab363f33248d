//! Finds out whether edges are any faster than a cache that keeps readers waiting.
//!
//! When the origin is far or the line is full, they are not. Launchers that left the cache then would each
//! pull a copy, and make the cache slower still.

use std::sync::Arc;

use ridgeline_proof::Time;
use ridgeline_wire::Span;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::drain;
use crate::File;
use crate::choice::{Stripe, Want};
use crate::limits::CACHE_PROBE_TIME_MAX;
use crate::link::Proof;

/// An ask of an edge for one segment. It is left to finish, since edges charge for what is dropped.
#[derive(Debug)]
pub(crate) struct Probe(JoinHandle<()>);

impl Probe {
    /// The one that other readers of the client hold, or a new one for this segment.
    pub fn join(file: &File, segment: u32) -> Arc<Self> {
        let shared = &file.shared;
        let mut current = shared.caches.probe.lock();
        if let Some(probe) = current.upgrade() {
            return probe;
        }
        let name = file.bound.name_id();
        let span = Span::starting(segment..segment + 1);
        let want = Want::Record(Some(Stripe::of(&name, span.run())));
        let link = shared.edges.link(Time::now(), want, &[]);
        let asked = link.ask_for(&file.bound, span.indexes(), Proof::Wanted);
        let patience = CACHE_PROBE_TIME_MAX.min(shared.config.timeout / 4);
        let probe = Arc::new(Self(tokio::spawn(async move {
            let outcome = timeout(patience, drain(asked)).await;
            tracing::debug!("an edge was tried beside a slow cache: {outcome:?}");
        })));
        *current = Arc::downgrade(&probe);
        probe
    }

    /// Whether the edge has delivered, failed, or taken too long to be waited for.
    pub fn has_ended(&self) -> bool {
        self.0.is_finished()
    }
}
