//! An origin's witness, and the rounds that it gives when no replica does.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use ridgeline_control::Credential;
use ridgeline_proof::{Attestation, Bulletin, Hash, NoncePath};
use ridgeline_wire::follow::{Elsewhere, Round, RoundReply, RoundRequest};
use ridgeline_witness::{Attested, Head, State};

use crate::follower::{Joined, Shared, lease_now};
use crate::{Finished, driver};

/// Never returns.
pub(crate) async fn run(shared: &Shared) {
    let Some(witness) = &shared.witness else { return std::future::pending().await };
    // A change waits for the witness to have its entries, so the pages must not wait for the next round.
    let pass_on_states = async {
        let mut known = None;
        loop {
            let state = witness.later_than(known.as_ref()).await;
            known = Some(state.clone());
            let mut rounds = shared.rounds.lock();
            let view = rounds.lease.view();
            if view.is_none_or(|view| view.seating.as_ref() != Some(state.head.seating())) {
                rounds.hurry(crate::Scope::Full);
                shared.poke.notify_one();
            } else if rounds.lease.hear(lease_now(), state) {
                driver::publish(shared, &mut rounds);
            }
        }
    };
    let pass_on_entries = async {
        loop {
            let changed = shared.names.applied_changed();
            // In this order, since the era changes only while nothing is applied.
            let era = shared.names.era.load(Ordering::Acquire);
            witness.note_entries(era, shared.names.applied());
            changed.await;
        }
    };
    tokio::select! {
        biased;
        never = witness.run() => match never {},
        () = pass_on_states => {}
        () = pass_on_entries => {}
    }
}

/// Answers a round of this origin's own.
pub(crate) async fn round(shared: &Shared, request: RoundRequest) -> RoundReply {
    let (Some(witness), Credential::Node(me)) = (&shared.witness, shared.identity.credential())
    else {
        return Err(Elsewhere::default());
    };
    let attested = witness.attest(request.nonce).await;
    let Attested { bulletin, tables, certificate } = attested.ok_or_else(Elsewhere::default)?;
    let attestation = Attestation {
        bulletin: bulletin.sign(shared.identity.secret(), Some(&certificate)),
        replica: me.clone(),
        path: NoncePath::default(),
        certificate: Some(Arc::new(certificate)),
    };
    Ok(Round { attestation, changes: tables.changes_since(&request.have) })
}

/// Tells the witness of a round's state. One that no seating names hears of none otherwise.
pub(crate) fn learn(shared: &Shared, finished: &Finished<Joined>) {
    if let Some(witness) = &shared.witness
        && let Some((attestation, view)) = &finished.outcome
        && let Some(certificate) = &attestation.certificate
    {
        let bulletin = Bulletin { nonces: Hash::ZERO, ..view.bulletin };
        let head = Head { bulletin, endorsements: certificate.endorsements.clone() };
        witness.learn(State { head: Arc::new(head), tables: view.tables.clone() });
    }
}
