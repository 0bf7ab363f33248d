//! An edge that is behind asks which names the entries that it lacks withdraw, and serves the others.
//!
//! Only the seats' signatures show that none is left out, so a core passes each question on.

use std::sync::atomic::Ordering;

use ridgeline_proof::Role;
use ridgeline_wire::follow::{CatalogueRequest, PageRequest, WithdrawalsReply};

use crate::View;
use crate::follower::Shared;
use crate::limits::WITHDRAWALS_PAUSE;
use crate::upstream::Caller;

/// Never returns.
pub(crate) async fn foresee(shared: &Shared) {
    if shared.me.role != Role::Edge {
        return std::future::pending().await;
    }
    let mut caller = Caller::default();
    loop {
        let view = shared.until_behind(&mut caller, WITHDRAWALS_PAUSE).await;
        let from = shared.names.completeness.lock().unforeseen(view.drawn);
        if let Some(from) = from.filter(|from| *from < view.bulletin.catalogue.size)
            && learn(shared, &mut caller, from, &view).await.is_none()
        {
            caller.move_on(1);
        }
    }
}

async fn learn(shared: &Shared, caller: &mut Caller, from: u64, view: &View) -> Option<()> {
    let (head, ours) = (view.bulletin.catalogue, shared.names.catalogue.current().head());
    let request = CatalogueRequest::Withdrawals(PageRequest { from, size: head.size });
    let signed = caller.ask::<WithdrawalsReply>(&shared.upstream, &request).await??;
    let (withdrawals, signers) = signed.check(shared.identity.anchor(), from, &head).ok()?;
    // The lock keeps a bulletin of a new era from coming between.
    let rounds = shared.rounds.lock();
    let is_same_era = rounds.lease.view()?.bulletin.era == view.bulletin.era;
    if !is_same_era || !view.believes(&signers) {
        return None;
    }
    let (count, mut is_taken) = (withdrawals.names.len() as u64, false);
    shared.names.update_completeness(|it| is_taken = it.foresee(withdrawals, ours));
    shared.names.withdrawals_foreseen.fetch_add(count, Ordering::AcqRel);
    is_taken.then_some(())
}
