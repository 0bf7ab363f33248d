//! Finds and signs the gaps that relays may leave in the catalogue. A replica itself keeps it whole.
//!
//! A compaction states a fact about entries that are committed, so each replica makes its own, and
//! none goes through the log.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use ridgeline_catalogue::Scan;
use ridgeline_catalogue::limits::COMPACTION_ENTRIES_MIN;
use ridgeline_control::Credential;
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::compaction::{GAPS_MAX, Gap, SignedCompaction};
use tokio::time::sleep;

use crate::limits::{SCAN_GROWTH, SCAN_PAUSE};
use crate::node::Node;

/// The latest compaction, and its size.
pub(super) type Latest = Arc<ArcSwapOption<(u64, SignedCompaction)>>;

pub(super) async fn run(node: Arc<Node>, latest: Latest) {
    let Credential::Node(replica) = node.identity.credential() else { return };
    let (mut scanned, mut gaps) = (0, Vec::new());
    loop {
        sleep(SCAN_PAUSE).await;
        let ledger = node.state.ledger();
        let kept = scanned - gaps.iter().map(|gap: &Gap| gap.end - gap.start).sum::<u64>();
        let is_due =
            ledger.catalogue.size >= scanned + COMPACTION_ENTRIES_MIN.max(kept / SCAN_GROWTH);
        if !is_due || node.joined().is_none() || node.doubt().is_some() {
            continue;
        }
        (scanned, gaps) = match scan(&node, &gaps).await {
            Ok(found) => found,
            Err(error) => return node.fail(error),
        };
        if gaps.len() > GAPS_MAX {
            tracing::warn!("the catalogue's live entries are too scattered to compact it further");
        } else if !gaps.is_empty() && node.doubt().is_none() {
            let signer = (node.identity.secret(), replica.clone());
            let signed = SignedCompaction::sign(signer, ledger.era, scanned, gaps.clone());
            latest.store(Some(Arc::new((scanned, signed))));
        }
    }
}

/// A page at a time, so that the replica can stop meanwhile.
async fn scan(node: &Node, earlier: &[Gap]) -> io::Result<(u64, Vec<Gap>)> {
    let (state, earlier) = (node.state.clone(), earlier.to_vec());
    let mut scan = blocking(move || Scan::new(state.catalogue(), &earlier)).await;
    loop {
        let state = node.state.clone();
        let found;
        let step = move || {
            let last_before = |name: &_, end| state.read(|_, names| names.last_before(name, end));
            (scan.step(state.catalogue(), last_before), scan)
        };
        (found, scan) = blocking(step).await;
        if let Some(found) = found? {
            return Ok(found);
        }
    }
}
