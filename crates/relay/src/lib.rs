//! The engine behind every face: it answers asks from its caches, and fetches what they lack.

mod settings;
mod source;

use std::sync::Arc;

use ridgeline_core::{BoundFile, KeyId, Name, Time, VerifiedSegment};
use ridgeline_wire::{Answer, Ask, Asker, Refusal, Service, Waiter};

pub use settings::Settings;
pub use source::{SegmentBuffer, Source};

/// A running relay. Clones share it.
#[derive(Clone)]
pub struct Relay(());

impl Relay {
    /// The binding of `name`. `NotFound` and `Revoked` are final.
    pub async fn resolve(&self, _name: &Name) -> Result<Arc<BoundFile>, Refusal> {
        Err(Refusal::Unavailable)
    }

    /// Where `channel` points. `NotFound` is final.
    pub async fn channel(&self, _channel: &Name) -> Result<Name, Refusal> {
        Err(Refusal::Unavailable)
    }

    /// One segment. A hit is ready at the first poll.
    pub async fn segment(
        &self,
        _file: &BoundFile,
        _index: u32,
        _asker: Asker,
    ) -> Result<VerifiedSegment, Refusal> {
        Err(Refusal::Unavailable)
    }
}

impl Service for Relay {
    fn ask(&self, _: Time, _: &Ask, _: Asker, _: &mut dyn FnMut() -> Waiter) -> Option<Answer> {
        Some(Answer::Refused(Refusal::Unavailable))
    }

    fn may_send(&self, _: Time, _: KeyId) -> Result<(), Refusal> {
        Err(Refusal::Unavailable)
    }
}
