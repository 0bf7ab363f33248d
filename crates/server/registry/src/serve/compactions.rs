//! Finds and signs the gaps that relays and origins may leave in the catalogue. A replica itself keeps it whole.
//!
//! A compaction states a fact about entries that are committed, so each replica makes its own, and
//! none goes through the log.

use std::cell::RefCell;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use ridgeline_catalogue::Scan;
use ridgeline_catalogue::limits::COMPACTION_ENTRIES_MIN;
use ridgeline_control::Credential;
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::catalogue::compaction::{GAPS_MAX, Gap, SignedCompaction};
use tokio::time::sleep;

use crate::limits::{SCAN_GROWTH, SCAN_PAUSE};
use crate::node::Node;
use crate::state::Ledger;

/// The last scan's era, size and gaps. It is in the catalogue's folder, so it is set aside with that.
const FILE: &str = "catalogue/gaps";
const FORMAT: u8 = 1;

/// The latest compaction, and its size.
pub(super) type Latest = Arc<ArcSwapOption<(u64, SignedCompaction)>>;

pub(super) async fn run(node: Arc<Node>, latest: Latest) {
    let Credential::Node(replica) = node.identity.credential() else { return };
    let (mut scanned, mut gaps, mut is_first) = (0_u64, Vec::<Gap>::new(), true);
    let path = node.state.folder().join(FILE);
    loop {
        sleep(SCAN_PAUSE).await;
        let ledger = node.state.ledger();
        if node.health().is_err() {
            continue;
        }
        let mut is_due = std::mem::take(&mut is_first);
        if is_due {
            gaps = recall(path.clone(), &ledger).await.unwrap_or_default();
            is_due = !gaps.is_empty();
        }
        let kept = scanned.saturating_sub(gaps.iter().map(|gap| gap.end - gap.start).sum());
        is_due |= ledger.catalogue.size >= scanned + COMPACTION_ENTRIES_MIN.max(kept / SCAN_GROWTH);
        if !is_due {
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
        let (path, found) = (path.clone(), (ledger.era, scanned, gaps.clone()));
        // Without it, the first scan after a start reads every entry.
        let _ = blocking(move || state_file::write(&path, FORMAT, &found)).await;
    }
}

/// The gaps of the last scan before this start, if they are of this catalogue.
async fn recall(path: PathBuf, ledger: &Ledger) -> Option<Vec<Gap>> {
    let (era, size, gaps): (u64, u64, _) =
        blocking(move || state_file::read(&path, FORMAT)).await.ok()??;
    (era == ledger.era && size <= ledger.catalogue.size).then_some(gaps)
}

/// A page at a time, so that the replica can stop meanwhile.
async fn scan(node: &Node, earlier: &[Gap]) -> io::Result<(u64, Vec<Gap>)> {
    let (state, earlier) = (node.state.clone(), earlier.to_vec());
    let mut scan = blocking(move || Scan::new(state.catalogue(), &earlier)).await;
    loop {
        let state = node.state.clone();
        let found;
        let step = move || {
            // A read that finds the index damaged is tried again, from where it got to.
            let scan = RefCell::new(scan);
            let found = state.read(|_, names| {
                scan.borrow_mut().step(state.catalogue(), |name, end| names.fate(name, end))
            });
            (found, scan.into_inner())
        };
        (found, scan) = blocking(step).await;
        if let Some(found) = found? {
            return Ok(found);
        }
    }
}
