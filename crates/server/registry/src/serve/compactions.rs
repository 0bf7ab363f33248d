//! Finds and signs the gaps that relays and origins may leave in the catalogue. A replica itself keeps it whole.
//!
//! A compaction states a fact about entries that are committed, so each replica makes its own, and
//! none goes through the log. The other seats sign it once they have scanned at the same size.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use ridgeline_catalogue::Scan;
use ridgeline_catalogue::limits::COMPACTION_ENTRIES_MIN;
use ridgeline_control::Credential;
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::catalogue::compaction::{Compaction, Gap, SignedCompaction, Statement};
use tokio::time::sleep;

use crate::cosign::Subject;
use crate::limits::{SCAN_GROWTH, SCAN_PAUSE, SCANS_KEPT};
use crate::node::Node;
use crate::state::Ledger;

/// The last scan's era, size and gaps. It is in the catalogue's folder, so it is set aside with that.
const FILE: &str = "catalogue/gaps";
const FORMAT: u8 = 1;

/// The latest compaction that enough seats have signed.
pub(super) type Latest = Arc<ArcSwapOption<Compaction>>;

/// What a scan has found.
#[derive(Clone)]
struct Found {
    size: u64,
    gaps: Arc<Vec<Gap>>,
    statement: Statement,
}

impl Found {
    fn new(era: u64, size: u64, gaps: Vec<Gap>) -> Self {
        Self { size, statement: Statement::new(era, size, &gaps), gaps: Arc::new(gaps) }
    }

    /// Whether a catalogue of `size` entries has grown enough since for another scan.
    fn is_outgrown(&self, size: u64) -> bool {
        let kept = self.size.saturating_sub(self.gaps.iter().map(|gap| gap.end - gap.start).sum());
        size >= self.size + COMPACTION_ENTRIES_MIN.max(kept / SCAN_GROWTH)
    }
}

struct Compactor {
    node: Arc<Node>,
    latest: Latest,
    /// The latest scans by size, for itself and for others. A new one skips the gaps of an earlier one.
    scans: BTreeMap<u64, Found>,
    /// The scan that its own compaction is made from.
    own: Option<Found>,
}

pub(super) async fn run(node: Arc<Node>, latest: Latest) {
    let mut compactor = Compactor { node: node.clone(), latest, scans: BTreeMap::new(), own: None };
    loop {
        sleep(SCAN_PAUSE).await;
        if node.health().is_ok()
            && let Err(error) = compactor.step().await
        {
            return node.fail(error);
        }
    }
}

impl Compactor {
    async fn step(&mut self) -> io::Result<()> {
        let ledger = self.node.state.ledger();
        if self.own.is_none() {
            self.own = Some(self.first_scan(&ledger).await?);
        }
        for size in self.node.cosigner.wanted_scans() {
            let found = self.scan(ledger.era, size).await?;
            self.node.cosigner.note_scan(size, found.statement);
        }
        // Moving on while the other seats still scan could leave every compaction unsigned.
        let is_settled = self.issue(&ledger).await;
        let size = ledger.catalogue.size;
        if is_settled && self.own.as_ref().is_some_and(|own| own.is_outgrown(size)) {
            // A scan that was made for another replica saves all of them a further one.
            let recent = self.scans.values().next_back().filter(|found| !found.is_outgrown(size));
            let size = recent.map_or(size, |found| found.size);
            self.own = Some(self.scan_for_itself(ledger.era, size).await?);
            self.issue(&ledger).await;
        }
        Ok(())
    }

    /// Scans at once if the catalogue had gaps before this start.
    async fn first_scan(&mut self, ledger: &Ledger) -> io::Result<Found> {
        let Some(recalled) = recall(self.path(), ledger).await else {
            return Ok(Found::new(ledger.era, 0, Vec::new()));
        };
        self.scans.insert(recalled.size, recalled);
        self.scan_for_itself(ledger.era, ledger.catalogue.size).await
    }

    async fn scan_for_itself(&mut self, era: u64, size: u64) -> io::Result<Found> {
        let found = self.scan(era, size).await?;
        let path = self.path();
        let stored = (era, size, found.gaps.clone());
        // Without it, the first scan after a start reads every entry.
        let _ = blocking(move || state_file::write(&path, FORMAT, &stored)).await;
        Ok(found)
    }

    /// Has the seats sign its own scan, unless they have. Returns false while it waits for them.
    async fn issue(&self, ledger: &Ledger) -> bool {
        let node = &self.node;
        let (Credential::Node(replica), Some(own)) = (node.identity.credential(), &self.own) else {
            return true;
        };
        let seating = ledger.seats().in_force.as_deref();
        let is_issued = self
            .latest
            .load_full()
            .is_some_and(|latest| latest.size() == own.size && latest.signers().suffice(seating));
        if is_issued || own.gaps.is_empty() || node.doubt().is_some() {
            return true;
        }
        let mut cosignatures = None;
        if let Some(seating) = seating {
            let subject = Subject::Compaction { size: own.size };
            cosignatures = node.gather_cosignatures(seating, &subject, &own.statement).await;
            if cosignatures.is_none() {
                return false;
            }
        }
        let identity = node.identity.clone();
        let replica = replica.clone();
        let own = own.clone();
        let era = ledger.era;
        // Hashing millions of gaps takes seconds.
        let signed = blocking(move || {
            let signed = SignedCompaction::sign(
                (identity.secret(), replica),
                era,
                own.size,
                own.gaps.to_vec(),
            );
            signed.with(cosignatures).check(identity.anchor())
        });
        if let Ok(compaction) = signed.await {
            self.latest.store(Some(Arc::new(compaction)));
        }
        true
    }

    async fn scan(&mut self, era: u64, size: u64) -> io::Result<Found> {
        let earlier = self.scans.range(..=size).next_back().map(|(_, found)| found);
        if let Some(same) = earlier.filter(|found| found.size == size) {
            return Ok(same.clone());
        }
        let scan = Scan::up_to(size, earlier.map_or(&[], |found| &found.gaps));
        let scan = scan.keeping_frees_from(self.node.state.ledger().sections.frees_kept_from);
        let gaps = finish(&self.node, scan).await?;
        let found = blocking(move || Found::new(era, size, gaps)).await;
        self.scans.insert(size, found.clone());
        if self.scans.len() > SCANS_KEPT {
            self.scans.pop_first();
        }
        Ok(found)
    }

    fn path(&self) -> PathBuf {
        self.node.state.folder().join(FILE)
    }
}

/// The last scan before this start, if it is of this catalogue and found gaps.
async fn recall(path: PathBuf, ledger: &Ledger) -> Option<Found> {
    let (era, size, gaps): (u64, u64, Vec<Gap>) =
        blocking(move || state_file::read(&path, FORMAT)).await.ok()??;
    let is_of_use = era == ledger.era && size <= ledger.catalogue.size && !gaps.is_empty();
    if is_of_use { Some(blocking(move || Found::new(era, size, gaps)).await) } else { None }
}

/// A page at a time, so that the replica can stop meanwhile.
async fn finish(node: &Node, mut scan: Scan) -> io::Result<Vec<Gap>> {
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
        if let Some((_, gaps)) = found? {
            return Ok(gaps);
        }
    }
}
