//! Asking the cores what they have heard, where the origins' copies alone prove too little.
//!
//! If delivery waits only for cores that were silent, the new era's leader goes on calling those.

use std::convert::Infallible;
use std::io;

use futures_util::{StreamExt, stream};
use ridgeline_control::{Identity, Link, LinkError, Purpose, dial, within};
use ridgeline_proof::{Label, Member, Role};

use super::origins::run;
use crate::copies::Hearsay;
use crate::copies::message::IsAwaited;
use crate::limits::{CORES_ASKED_AT_ONCE, FEED_LONG_PAUSE, TRANSFER_TIMEOUT};
use crate::node::Node;
use crate::state::Ledger;

/// Each core with its answer, if it has given one. No signature in that has been checked.
pub(super) type Cores = Vec<(Label, Option<Hearsay>)>;

/// Asks those that `ledger` names. Blocks.
pub(super) fn ask(
    identity: &Identity,
    ledger: &Ledger,
    passed_over: &[Label],
) -> io::Result<Cores> {
    let mut asking = Vec::new();
    for core in ledger.tables.serving_as(Role::Core).filter(|it| !passed_over.contains(&it.id)) {
        asking.push(async move {
            let warn = |error: &_| tracing::warn!("{} has not answered: {error}", core.id);
            (
                core.id.clone(),
                hear(identity, ledger, core).await.inspect_err(warn).ok().map(|(told, _)| told),
            )
        });
    }
    run(stream::iter(asking).buffered(CORES_ASKED_AT_ONCE).collect())
}

async fn hear(
    identity: &Identity,
    ledger: &Ledger,
    core: &Member,
) -> Result<(Hearsay, Link), LinkError> {
    let me = identity.member().ok_or(LinkError::Stranger)?;
    let mut link = dial(identity, core.addresses.control_for(&me.addresses), Purpose::Raft).await?;
    // The state may be from before it got a new key.
    if link.peer().member().is_none_or(|peer| peer.id != core.id || !ledger.tables.admits(peer)) {
        return Err(LinkError::Stranger);
    }
    Ok((within(TRANSFER_TIMEOUT, link.recv()).await?, link))
}

/// Has each awaited core answer for this era once it is back. Only the core itself can end the wait for it.
pub(crate) async fn call_awaited(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(FEED_LONG_PAUSE).await;
        let Some(ledger) = node.trusted_ledger().ok().filter(|_| node.leads()) else { continue };
        let ledger = &*ledger;
        let mut calls = Vec::new();
        for core in ledger.tables.serving_as(Role::Core) {
            if ledger.awaited_origins().contains(&core.id) {
                calls.push(async move {
                    let (_, mut link) = hear(&node.identity, ledger, core).await?;
                    within(TRANSFER_TIMEOUT, link.send(&IsAwaited(ledger.era))).await?;
                    within(TRANSFER_TIMEOUT, link.next_length()).await
                });
            }
        }
        stream::iter(calls).buffer_unordered(CORES_ASKED_AT_ONCE).count().await;
    }
}
