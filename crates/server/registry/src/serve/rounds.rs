//! One read and one signature for all the nonces that are waiting.

use std::sync::Arc;
use std::time::Duration;

use ridgeline_control::Credential;
use ridgeline_proof::{Attestation, Hash, NoncePath, NonceTree};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::limits::{READ_PAUSE, READS_MAX, ROUND_NONCES_MAX};
use crate::node::Node;
use crate::state::Ledger;

/// A nonce's attestation, and exactly the state that its bulletin describes.
pub(super) type Attested = (Attestation, Arc<Ledger>);

/// A nonce, and where its attestation goes. It is dropped if this replica cannot reach a
/// leader.
pub(super) type Waiter = (Hash, oneshot::Sender<Attested>);

/// Reads overlap, so that a nonce does not first wait for one that is crossing an ocean.
pub(super) async fn run(node: Arc<Node>, mut waiting: mpsc::Receiver<Waiter>) {
    let (mut reads, mut pause) = (JoinSet::new(), *READ_PAUSE.start());
    loop {
        if reads.len() == READS_MAX {
            reads.join_next().await;
        }
        let mut batch = Vec::new();
        if waiting.recv_many(&mut batch, ROUND_NONCES_MAX).await == 0 {
            return;
        }
        while let Some(Ok(took)) = reads.try_join_next() {
            pause = Ord::clamp(took / READS_MAX as u32, *READ_PAUSE.start(), *READ_PAUSE.end());
        }
        reads.spawn(attest(node.clone(), batch));
        tokio::time::sleep(pause).await;
    }
}

/// Returns how long it took.
async fn attest(node: Arc<Node>, batch: Vec<Waiter>) -> Duration {
    let began = node.now();
    // Promise P4 rests on this order: the read begins after every nonce has arrived.
    if let (Ok(ledger), Credential::Node(replica)) =
        (node.read_current().await, node.identity.credential())
    {
        let (nonces, waiters): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let tree = NonceTree::new(nonces);
        let bulletin = node.identity.secret().sign(&ledger.bulletin(tree.root()));
        node.metrics.bulletins.inc();
        let of_root =
            Attestation { bulletin, replica: replica.clone(), path: NoncePath::default() };
        for (index, waiter) in waiters.into_iter().enumerate() {
            // Its link may have closed meanwhile.
            let _ = waiter.send((tree.attest(index, &of_root), ledger.clone()));
        }
    }
    node.now() - began
}
