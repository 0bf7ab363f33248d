//! The questions of a relay that is behind, which need a link of level 2, and which a core may pass on.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{LinkError, patience};
use ridgeline_proof::Member;
use ridgeline_proof::limits::LEASE;
use ridgeline_wire::follow::CatalogueRequest;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::View;
use crate::follower::{Shared, lease_now};
use crate::limits::{
    ERRAND_LINKS_MAX, ERRAND_REDIAL_PAUSE, PAGE_TIME_MAX, PAGE_TIME_MIN, WITHDRAWALS_PAUSE,
};
use crate::pages::{KeptLink, link_to};

/// A core's links for its children's questions.
pub(crate) struct Errands {
    turns: Semaphore,
    idle: Mutex<Vec<KeptLink>>,
}

impl Default for Errands {
    fn default() -> Self {
        Self { turns: Semaphore::new(ERRAND_LINKS_MAX), idle: Mutex::default() }
    }
}

/// A link for one kind of question. It is open before it is needed, since a handshake may not get through
/// a line that pages fill.
#[derive(Default)]
pub(crate) struct Standby {
    link: KeptLink,
    /// To whichever other parent is tried, so that the first link is still there afterwards.
    other_link: KeptLink,
    /// How many places after the parent of the rounds the one that is asked comes.
    places: usize,
    patience: Patience,
}

/// How long a parent may be silent over a question. It doubles each time that this has not been enough,
/// since a core is silent while it fetches the answer over its own line.
#[derive(Default)]
pub(crate) struct Patience {
    silences: u32,
}

impl Patience {
    fn stall(&self) -> Duration {
        PAGE_TIME_MIN.saturating_mul(2_u32.saturating_pow(self.silences)).min(PAGE_TIME_MAX)
    }
}

impl Standby {
    /// Waits until the catalogue is behind, for `pause` at least, and gives the view that shows it.
    pub async fn wait(&mut self, shared: &Shared, pause: Duration) -> Arc<View> {
        sleep(pause).await;
        loop {
            let view = shared.views.borrow().clone();
            match view {
                Some(view) if shared.completeness.lock().is_behind(view.drawn) => return view,
                Some(view) if lease_now() < view.drawn + LEASE => self.stand_by(shared).await,
                _ => sleep(WITHDRAWALS_PAUSE).await,
            }
        }
    }

    pub async fn ask<R: DeserializeOwned + Default>(
        &mut self,
        shared: &Shared,
        request: CatalogueRequest,
    ) -> R {
        let Some(parent) = self.parent(shared) else { return R::default() };
        let is_first = self.link.as_ref().is_none_or(|(address, _)| *address == parent);
        let link = if is_first { &mut self.link } else { &mut self.other_link };
        ask(shared, link, parent, request, &mut self.patience).await
    }

    /// Has the next question go to another parent.
    pub fn move_on(&mut self) {
        self.places += 1;
    }

    async fn stand_by(&mut self, shared: &Shared) {
        (self.places, self.other_link, self.patience) = Default::default();
        if let Some(parent) = self.parent(shared)
            && let Ok(mut link) = link_to(shared, &mut self.link, parent).await
            // Nothing comes unasked but the link's end.
            && timeout(WITHDRAWALS_PAUSE, link.recv_bytes()).await.is_err()
        {
            self.link = Some((parent, link));
        } else {
            sleep(ERRAND_REDIAL_PAUSE).await;
        }
    }

    fn parent(&self, shared: &Shared) -> Option<SocketAddr> {
        let route = shared.rounds.lock().route().clone();
        route.in_order().nth(self.places % route.parents().len().max(1))
    }
}

/// Asks a core's parent for `child`, which checks the reply itself.
pub(crate) async fn pass_on<R: DeserializeOwned + Default>(
    shared: &Shared,
    child: &Member,
    request: CatalogueRequest,
) -> R {
    let _turn = shared.errands.turns.acquire().await;
    let parent = {
        let rounds = shared.rounds.lock();
        rounds.route().current().filter(|_| rounds.takes_nonce_of(lease_now(), &shared.me, child))
    };
    let Some(parent) = parent else { return R::default() };
    let mut link = shared.errands.idle.lock().pop().flatten();
    let reply = ask(shared, &mut link, parent, request, &mut Patience::default()).await;
    shared.errands.idle.lock().push(link);
    reply
}

/// The reply is empty if the parent gives none.
pub(crate) async fn ask<R: DeserializeOwned + Default>(
    shared: &Shared,
    kept: &mut KeptLink,
    parent: SocketAddr,
    request: CatalogueRequest,
    waited: &mut Patience,
) -> R {
    let asking = async {
        let mut link = link_to(shared, kept, parent).await?;
        let (meter, stall) = (link.meter(), patience(waited.stall(), link.round_trip()));
        let reply = meter.while_moving(stall, link.call(&request)).await;
        waited.silences += u32::from(matches!(reply, Err(LinkError::TimedOut)));
        let reply = reply?;
        *kept = Some((parent, link));
        Ok::<_, LinkError>(reply)
    };
    let reply = asking.await;
    reply
        .inspect_err(|error| tracing::debug!("no answer from {parent}: {error}"))
        .unwrap_or_default()
}
