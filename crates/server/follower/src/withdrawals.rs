//! An edge that is behind asks which names the entries that it lacks withdraw, and serves the others.
//!
//! Only a replica's signature shows that none is left out, so a core passes each question on.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use ridgeline_control::{LinkError, patience};
use ridgeline_proof::{Member, Role};
use ridgeline_wire::follow::{CatalogueRequest, PageRequest, WithdrawalsReply};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::View;
use crate::follower::{Shared, lease_now};
use crate::limits::{
    PAGE_TIME_MIN, WITHDRAWALS_LINKS_MAX, WITHDRAWALS_PAUSE, WITHDRAWALS_REDIAL_PAUSE,
};
use crate::pages::{KeptLink, link_to};

/// Never returns.
pub(crate) async fn foresee(shared: &Shared) {
    if shared.me.role != Role::Edge {
        return std::future::pending().await;
    }
    // How many places after the parent of the rounds the one that is asked comes.
    let (mut link, mut places) = (None, 0);
    loop {
        sleep(WITHDRAWALS_PAUSE).await;
        let Some(view) = shared.views.borrow().clone() else { continue };
        let Some(from) = shared.completeness.lock().unforeseen(view.drawn) else {
            (link, places) = (None, 0);
            continue;
        };
        let route = shared.rounds.lock().route().clone();
        if from < view.bulletin.catalogue.size
            && let Some(parent) = route.in_order().nth(places % route.parents().len().max(1))
            && learn(shared, &mut link, parent, from, &view).await.is_none()
        {
            places += 1;
        }
    }
}

async fn learn(
    shared: &Shared,
    link: &mut KeptLink,
    parent: SocketAddr,
    from: u64,
    view: &View,
) -> Option<()> {
    let head = view.bulletin.catalogue;
    let signed = ask(shared, link, parent, PageRequest { from, size: head.size }).await?;
    let (withdrawals, replica) = signed.check(shared.identity.anchor(), from, &head).ok()?;
    // The lock keeps a bulletin of a new era from coming between.
    let rounds = shared.rounds.lock();
    let is_same_era = rounds.lease.view()?.bulletin.era == view.bulletin.era;
    if !is_same_era || !rounds.lease.replicas.admit(&replica) {
        return None;
    }
    let count = withdrawals.names.len() as u64;
    shared.update_completeness(|it| it.foresee(withdrawals));
    shared.withdrawals_foreseen.fetch_add(count, Ordering::AcqRel);
    Some(())
}

/// A core's links for its children's questions.
pub(crate) struct Errands {
    turns: Semaphore,
    idle: Mutex<Vec<KeptLink>>,
}

impl Default for Errands {
    fn default() -> Self {
        Self { turns: Semaphore::new(WITHDRAWALS_LINKS_MAX), idle: Mutex::default() }
    }
}

/// Asks a core's parent for `child`, which checks the reply itself.
pub(crate) async fn pass_on(
    shared: &Shared,
    child: &Member,
    request: PageRequest,
) -> WithdrawalsReply {
    let _turn = shared.errands.turns.acquire().await;
    let parent = {
        let rounds = shared.rounds.lock();
        rounds
            .route()
            .current()
            .filter(|_| rounds.takes_nonce_of(lease_now(), &shared.me, child))?
    };
    let mut link = shared.errands.idle.lock().pop().flatten();
    let reply = ask(shared, &mut link, parent, request).await;
    shared.errands.idle.lock().push(link);
    reply
}

async fn ask(
    shared: &Shared,
    kept: &mut KeptLink,
    parent: SocketAddr,
    request: PageRequest,
) -> WithdrawalsReply {
    let asking = async {
        let mut link = link_to(shared, kept, parent).await?;
        if link.level() < 2 {
            // It is not kept, since nothing on it would show that the parent has been upgraded.
            sleep(WITHDRAWALS_REDIAL_PAUSE).await;
            return Ok(None);
        }
        let (meter, stall) = (link.meter(), patience(PAGE_TIME_MIN, link.round_trip()));
        let request = CatalogueRequest::Withdrawals(request);
        let reply = meter.while_moving(stall, link.call(&request)).await?;
        *kept = Some((parent, link));
        Ok::<_, LinkError>(reply)
    };
    asking
        .await
        .inspect_err(|error| tracing::debug!("no withdrawals from {parent}: {error}"))
        .ok()?
}
