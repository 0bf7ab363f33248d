//! Fetching for a relay that is no member of the overlay, and so has no parents.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{BoundFile, Time};
use ridgeline_wire::Refusal;
use tokio::sync::mpsc;

use crate::{Claim, RunRoots, Worker};

/// One segment, as an [`Upstream`] gives it.
pub struct Fetched {
    /// The encoded proof of its run.
    pub proof: Bytes,
    /// Its bytes.
    pub payload: Bytes,
}

/// Gets what the caches lack. The relay verifies all of it.
pub trait Upstream: Send + Sync + 'static {
    /// Begins to fetch these segments, which lie in one run, in order. Dropping the receiver cancels it.
    fn fetch(
        &self,
        file: &Arc<BoundFile>,
        indexes: Range<u32>,
    ) -> mpsc::Receiver<Result<Fetched, Refusal>>;
}

impl Worker {
    pub(crate) async fn fetch_from(
        self: Rc<Self>,
        upstream: Arc<dyn Upstream>,
        mut claim: Claim,
        roots: RunRoots,
    ) {
        match fill(&*upstream, &mut claim, &roots).await {
            Ok(()) => self.go_on(Time::now(), claim, roots),
            Err(why) => claim.fail(why),
        }
    }
}

async fn fill(upstream: &dyn Upstream, claim: &mut Claim, roots: &RunRoots) -> Result<(), Refusal> {
    let lacks_only_proof = claim.is_in_place() || claim.rest().is_empty();
    let first = claim.run().number() * RUN_SEGMENTS;
    let wanted = if lacks_only_proof { first..first + 1 } else { claim.rest() };
    let mut segments = upstream.fetch(claim.run().file(), wanted.clone());
    for _ in wanted {
        let Fetched { proof, payload } = segments.recv().await.ok_or(Refusal::Unavailable)??;
        // The name may have been signed again meanwhile.
        claim.prove(roots, proof).or(Err(Refusal::Stale))?;
        if !lacks_only_proof {
            let room = claim.room().get_mut(..payload.len()).ok_or(Refusal::Unavailable)?;
            room.copy_from_slice(&payload);
            claim.commit(Time::now(), payload.len()).or(Err(Refusal::Unavailable))?;
        }
    }
    Ok(())
}
