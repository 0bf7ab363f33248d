//! Fetches again the entries that a compaction has dropped, for an origin that must read them.
//!
//! The whole catalogue is made beside the compacted one, which goes on being followed and served from.

use std::io;
use std::sync::Arc;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::catalogue::compaction::SparsePage;
use ridgeline_wire::follow::SparseRequest;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::compactions::copy_page;
use crate::follower::Shared;
use crate::limits::{COMPACTION_SYNC_PAGES, RETRY_PAUSE_MAX};
use crate::pages::{in_folder, is_full};
use crate::race::Suppliers;

/// A task that fills the catalogue's successor. There is one place for that, so end it before making another.
pub(crate) struct Refill {
    task: JoinHandle<io::Result<Arc<Catalogue>>>,
    stop: DropGuard,
}

impl Refill {
    pub fn begin(shared: &Arc<Shared>) -> Self {
        tracing::info!("fetching the entries that a compaction has dropped");
        let stop = CancellationToken::new();
        Self { task: tokio::spawn(fill(shared.clone(), stop.clone())), stop: stop.drop_guard() }
    }

    pub fn has_ended(&self) -> bool {
        self.task.is_finished()
    }

    /// Returns once it writes no more.
    pub async fn abandon(self) {
        drop(self.stop);
        let _ = self.task.await;
    }

    /// Adds the entries that have come meanwhile, and puts the successor in place.
    pub async fn finish(self, shared: &Arc<Shared>) -> io::Result<()> {
        let filled = self.task.await?;
        let replace = |shared: &Shared, catalogue: &Catalogue| {
            let whole = Arc::into_inner(filled?).expect("its task has ended");
            while whole.size() < catalogue.size() {
                copy_page(catalogue, &whole)?;
            }
            shared.names.catalogue.replace(whole)
        };
        in_folder(shared, |shared| {
            let catalogue = shared.names.catalogue.current();
            replace(shared, &catalogue).inspect_err(|_| _ = catalogue.drop_successor())
        })
        .await
    }
}

async fn fill(shared: Arc<Shared>, stop: CancellationToken) -> io::Result<Arc<Catalogue>> {
    let head = shared.names.catalogue.current().head();
    let whole = in_folder(&shared, |shared| shared.names.catalogue.current().successor(None));
    let whole = Arc::new(whole.await?);
    let mut suppliers = Suppliers::default();
    let mut tries = 0_u64;
    while whole.size() < head.size && !stop.is_cancelled() {
        fetch(&shared, &mut suppliers, &whole, head, &stop).await?;
        tries += 1;
        if tries.is_multiple_of(COMPACTION_SYNC_PAGES) {
            let whole = whole.clone();
            in_folder(&shared, move |_| whole.sync()).await?;
        }
    }
    Ok(whole)
}

/// One try for the next page. `stop` cuts only its waits short, and never a write.
async fn fetch(
    shared: &Arc<Shared>,
    suppliers: &mut Suppliers,
    whole: &Arc<Catalogue>,
    head: Head,
    stop: &CancellationToken,
) -> io::Result<()> {
    let (positions, gaps) = whole.next_page(head.size);
    let request = SparseRequest { positions, gaps, size: head.size };
    let mut race = suppliers.race(shared, &shared.upstream.route(), request);
    let mut pause = RETRY_PAUSE_MAX;
    while let Some(Some((parent, reply))) = stop.run_until_cancelled(race.next()).await {
        if let Some(Ok(sparse)) = reply
            && is_full(whole, &sparse, &head)
        {
            let SparsePage { page, subtrees } = sparse;
            let whole = whole.clone();
            let append = move |_: &Shared| whole.append_sparse(&page, &subtrees, &head);
            if in_folder(shared, append).await?.is_ok() {
                race.won(parent);
                return Ok(());
            }
        }
        shared.metrics.page_failures.inc();
        pause = race.failed(parent, None);
    }
    stop.run_until_cancelled(sleep(pause)).await;
    Ok(())
}
