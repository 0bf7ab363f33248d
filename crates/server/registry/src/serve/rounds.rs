//! One read and one certificate for all the nonces that are waiting.

use std::sync::Arc;
use std::time::Duration;

use ridgeline_control::Credential;
use ridgeline_proof::{
    Attestation, Bulletin, Certificate, Hash, LocalBulletin, NoncePath, NonceTree, Tables, Time,
};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::attest::Fresh;
use crate::limits::{LOCAL_READ_INTERVAL, NEARBY, READ_PAUSE, READS_MAX, ROUND_NONCES_MAX};
use crate::node::Node;

/// A nonce's attestation, and exactly the tables that its bulletin describes.
pub(super) type Attested = (Attestation, Tables);

/// A nonce, and where its attestation goes. It is dropped if this replica cannot reach enough
/// witnesses.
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

/// Answers nonces at once where it can, and passes the rest on to `full`.
pub(super) async fn run_local(
    node: Arc<Node>,
    mut waiting: mpsc::Receiver<Waiter>,
    full: mpsc::Sender<Waiter>,
) {
    let mut read_at = Time::ZERO;
    loop {
        let mut batch = Vec::new();
        if waiting.recv_many(&mut batch, ROUND_NONCES_MAX).await == 0 {
            return;
        }
        // Both promises rest on this order: the age is taken after every nonce has arrived.
        match node.read_local().filter(|_| node.peers.distances.longest() > NEARBY) {
            Some((fresh, age)) => {
                let (nonces, waiters) = batch.into_iter().unzip();
                sign(&node, &NonceTree::new(nonces), waiters, fresh, Some(age));
                if age > LOCAL_READ_INTERVAL && node.now() >= read_at {
                    read_at = node.now() + LOCAL_READ_INTERVAL;
                    let node = node.clone();
                    tokio::spawn(async move { node.attest(Hash::ZERO).await.is_some() });
                }
            }
            None => {
                for waiter in batch {
                    // The replica may be stopping.
                    let _ = full.send(waiter).await;
                }
            }
        }
    }
}

/// Returns how long it took.
async fn attest(node: Arc<Node>, batch: Vec<Waiter>) -> Duration {
    let began = node.now();
    // Promise P4 rests on this order: the read begins after every nonce has arrived.
    let (nonces, waiters) = batch.into_iter().unzip();
    let tree = NonceTree::new(nonces);
    if let Some(fresh) = node.attest(tree.root()).await {
        sign(&node, &tree, waiters, fresh, None);
    }
    node.now() - began
}

/// With an `age`, the bulletin is a local one.
fn sign(
    node: &Node,
    tree: &NonceTree,
    waiters: Vec<oneshot::Sender<Attested>>,
    fresh: Fresh,
    age: Option<Duration>,
) {
    let Credential::Node(replica) = node.identity.credential() else { return };
    let Fresh { bulletin, tables, certificate } = fresh;
    let earlier_nonces = age.map(|_| bulletin.nonces);
    let certificate = certificate.map(|full| Arc::new(Certificate { earlier_nonces, ..full }));
    let secret = node.identity.secret();
    let bulletin = Bulletin { nonces: tree.root(), ..bulletin };
    let bulletin = match age {
        Some(age) => LocalBulletin { bulletin, age }.sign(secret),
        None => bulletin.sign(secret, certificate.as_deref()),
    };
    node.metrics.bulletins.inc();
    node.metrics.local_bulletins.inc_by(age.is_some().into());
    let of_root =
        Attestation { bulletin, replica: replica.clone(), path: NoncePath::default(), certificate };
    for (index, waiter) in waiters.into_iter().enumerate() {
        // Its link may have closed meanwhile.
        let _ = waiter.send((tree.attest(index, &of_root), tables.clone()));
    }
}
