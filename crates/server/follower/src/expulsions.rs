//! Passes on the operator's signed records of replicas, which free a node from a stolen one's lies.
//!
//! A node that is locked out has no bulletin to go by, and one that follows a thief hears nothing
//! amiss. So every node asks, always, and checks the signatures itself.

use ridgeline_proof::Time;
use ridgeline_wire::follow::{CatalogueRequest, ReplicasReply};
use tokio::time::{sleep, timeout};

use crate::errands;
use crate::follower::{Shared, lease_now};
use crate::limits::{EXPULSIONS_PAUSE, EXPULSIONS_PAUSE_UNLEASED, EXPULSIONS_TIME_MAX};

pub(crate) async fn listen(shared: &Shared) {
    for turn in 0_usize.. {
        pause(shared).await;
        // A thief chooses the other parents, so every second question goes to a seed.
        let parents = match turn % 2 {
            0 => Vec::from_iter(shared.rounds.lock().route().in_order()),
            _ => shared.seeds.clone(),
        };
        let Some(&parent) = parents.get(turn / 2 % parents.len().max(1)) else { continue };
        let (link, patience) = (&mut None, &mut Default::default());
        let asking = errands::ask(shared, link, parent, CatalogueRequest::Replicas, patience);
        let ReplicasReply(records) = timeout(EXPULSIONS_TIME_MAX, asking).await.unwrap_or_default();
        let mut signed = shared.rounds.lock().lease.replicas.signed.clone();
        signed.learn(shared.identity.anchor(), records);
        shared.rounds.lock().lease.replicas.signed = signed;
    }
}

async fn pause(shared: &Shared) {
    let end = Time::now() + EXPULSIONS_PAUSE;
    sleep(EXPULSIONS_PAUSE_UNLEASED).await;
    while Time::now() < end && shared.permits.load().leased(lease_now()) {
        sleep(EXPULSIONS_PAUSE_UNLEASED).await;
    }
}

/// A core's answer.
pub(crate) fn tell(shared: &Shared) -> ReplicasReply {
    let lease = &shared.rounds.lock().lease;
    let listed = lease.view().map(|view| lease.replicas.signed.listed_in(&view.tables));
    ReplicasReply(listed.unwrap_or_default())
}
