//! A restored replica shows itself to the origins. They call only the addresses that they know, and it may
//! be on a new host.

use std::convert::Infallible;

use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial, within};
use ridgeline_proof::Role;
use tokio::time::sleep;

use crate::limits::{INTRODUCTION_PAUSE, TRANSFER_TIMEOUT};
use crate::node::Node;

/// The handshake is all that it takes. Only an origin's publish port admits an address that it does not know.
pub(crate) async fn run(node: &Node) -> Infallible {
    // A restore is made while the replica is stopped, so it shows from the start.
    let era = node.state.ledger().seats().in_force.as_ref().and_then(|seating| seating.era);
    while era.is_some_and(|era| era.replica == node.me.key) {
        sleep(INTRODUCTION_PAUSE).await;
        let ledger = node.state.ledger();
        let mut calls = Vec::new();
        for origin in ledger.tables.serving_as(Role::Origin) {
            if let Some(address) = origin.addresses.publish
                && !node.directory.has_heard(&origin.id)
            {
                calls
                    .push(within(TRANSFER_TIMEOUT, dial(&node.identity, address, Purpose::Upload)));
            }
        }
        drop(ledger);
        if calls.is_empty() {
            break;
        }
        join_all(calls).await;
    }
    std::future::pending().await
}
