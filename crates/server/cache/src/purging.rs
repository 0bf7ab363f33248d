//! Erases what the cache may no longer keep.

use std::sync::Arc;

use ridgeline_durable::blocking;
use ridgeline_follower::Observer;
use ridgeline_proof::{KeyId, NameId, Time};
use ridgeline_relay::Relay;
use tokio::sync::mpsc::UnboundedReceiver;

/// What has ended.
pub(crate) enum Purge {
    Key(KeyId),
    Name(NameId),
}

pub(crate) async fn carry_out(mut purges: UnboundedReceiver<Purge>, relay: Arc<Relay>) {
    while let Some(purge) = purges.recv().await {
        match purge {
            Purge::Name(name) => relay.erase(Time::now(), name),
            Purge::Key(key) => {
                let relay = relay.clone();
                // A disk that hangs must not hold up the next purge of memory.
                tokio::spawn(async move {
                    blocking(move || relay.revoked(&[key])).await;
                    tracing::info!("key {key} is revoked, and all that it signed is erased");
                });
            }
        }
    }
}
