//! A node whose registry may be a thief's keeps asking its other parents.
//!
//! Rounds stay with a parent that answers, so they alone would never bring the news that the replica
//! which signs them was expelled.

use std::net::SocketAddr;

use ridgeline_control::{Link, LinkError, Purpose, dial, patience};
use ridgeline_proof::{Confirmed, Hash, Nonce, Tables, TablesChanges, era, random_bytes};
use ridgeline_wire::follow::{Round, RoundReply, RoundRequest};
use tokio::time::sleep;

use crate::follower::{Shared, lease_now};
use crate::limits::{FLIGHT_TIME_MAX, SECOND_OPINION_PAUSE};
use crate::{View, driver};

pub(crate) async fn seek(shared: &Shared) {
    for turn in 0_usize.. {
        sleep(SECOND_OPINION_PAUSE).await;
        let (view, route) = (shared.views.borrow().clone(), shared.rounds.lock().route().clone());
        let others = Vec::from_iter(route.in_order().skip(1));
        if let Some(view) = view.filter(|view| may_be_stolen(shared, view))
            && let Some(&parent) = others.get(turn % others.len().max(1))
            && let Err(error) = ask(shared, parent, &view).await
        {
            tracing::debug!("no second opinion from {parent}: {error}");
        }
    }
}

/// A replica's folder is enough to recover a registry, or to found one that knows only replicas.
fn may_be_stolen(shared: &Shared, view: &View) -> bool {
    era::replaces(view.bulletin.era, 0) || view.tables.members.get(&shared.me.id).is_none()
}

async fn ask(shared: &Shared, parent: SocketAddr, view: &View) -> Result<(), LinkError> {
    let mut link = dial(&shared.identity, parent, Purpose::Rounds).await?;
    let Some((first, _)) = lone_round(shared, &mut link, &view.tables, false).await? else {
        return Ok(());
    };
    let is_admitted = shared.rounds.lock().lease.replicas.admit(first.replica(), &view.tables);
    if first.bulletin().era == view.bulletin.era || !is_admitted {
        return Ok(());
    }
    // The tables of another era do not follow from ours.
    let none = Tables::default();
    let Some((confirmed, changes)) = lone_round(shared, &mut link, &none, true).await? else {
        return Ok(());
    };
    let (era, tables) =
        (confirmed.bulletin().era, none.apply(changes, &confirmed.bulletin().tables)?);
    let mut rounds = shared.rounds.lock();
    if rounds.lease.is_unmasked_by(era, &tables)
        && rounds.lease.install(lease_now(), &confirmed, &tables).is_ok()
    {
        driver::publish(shared, &mut rounds);
    }
    Ok(())
}

/// One parent's bulletin and its changes to `base`, apart from the node's rounds. `None` if it has none.
pub(crate) async fn lone_round(
    shared: &Shared,
    link: &mut Link,
    base: &Tables,
    urgent: bool,
) -> Result<Option<(Confirmed, TablesChanges)>, LinkError> {
    let nonce = Nonce { value: Hash(random_bytes()), drawn: lease_now() };
    let request = RoundRequest { nonce: nonce.value, have: base.head(), urgent };
    let (meter, stall) = (link.meter(), patience(FLIGHT_TIME_MAX, link.round_trip()));
    let reply: RoundReply = meter.while_moving(stall, link.call(&request)).await?;
    let Ok(Round { attestation, changes }) = reply else { return Ok(None) };
    Ok(Some((attestation.check(shared.identity.anchor(), &nonce)?, changes)))
}
