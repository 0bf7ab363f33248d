//! Asking the cores what they have heard, where the origins' copies alone prove too little.

use std::io;

use futures_util::{StreamExt, stream};
use ridgeline_control::{Identity, LinkError, Purpose, dial, within};
use ridgeline_proof::{Label, Member, Role};

use super::origins::run;
use crate::copies::Hearsay;
use crate::limits::{CORES_ASKED_AT_ONCE, TRANSFER_TIMEOUT};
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
            (core.id.clone(), hear(identity, ledger, core).await.inspect_err(warn).ok())
        });
    }
    run(stream::iter(asking).buffered(CORES_ASKED_AT_ONCE).collect())
}

async fn hear(identity: &Identity, ledger: &Ledger, core: &Member) -> Result<Hearsay, LinkError> {
    let me = identity.member().ok_or(LinkError::Stranger)?;
    let mut link = dial(identity, core.addresses.control_for(&me.addresses), Purpose::Raft).await?;
    // The state may be from before it got a new key.
    if link.peer().member().is_none_or(|peer| peer.id != core.id || !ledger.tables.admits(peer)) {
        return Err(LinkError::Stranger);
    }
    within(TRANSFER_TIMEOUT, link.recv()).await
}
