//! Finds bit rot: by reading every tree back in the background, and by checking at once the trees
//! whose segments failed a reader's check. Repair then replaces what was marked.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::Hash;
use ridgeline_upload::Ranges;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Replica;
use crate::limits::{REVIEW_BATCH, SCRUB_BYTES_MIN, SUSPECTS_MAX};
use crate::store::{Borrower, Checked, Coverage, Flaw, Incoming, Loaded, Located, Record};

/// Trees that readers have reported.
#[derive(Default)]
pub struct Suspects {
    roots: Mutex<BTreeSet<Hash>>,
    reported: Notify,
}

impl Suspects {
    pub fn report(&self, root: Hash) {
        let mut roots = self.roots.lock();
        if roots.len() < SUSPECTS_MAX && roots.insert(root) {
            self.reported.notify_one();
        }
    }
}

pub async fn check_suspects(replica: &Replica) -> Infallible {
    loop {
        let next = replica.suspects.roots.lock().pop_first();
        match next {
            Some(root) => _ = report(root, replica.blocking(move |it| it.recheck(&root)).await),
            None => replica.suspects.reported.notified().await,
        }
    }
}

pub async fn run(replica: &Replica) -> Infallible {
    let interval = Duration::from_secs(replica.settings.scrub_interval_seconds.get());
    loop {
        let (next_pass, read) = (sleep(interval), Read::default());
        // From a random root, so that frequent restarts do not leave the same trees unread.
        let start = Hash::of(&fastrand::u64(..).to_le_bytes());
        for (after, end) in [(Some(start), Hash([0xff; 32])), (None, start)] {
            if let Err(error) = scrub(replica, &read, after, end).await {
                tracing::error!(%error, "cannot list the trees to scrub");
            }
        }
        drop(read);
        next_pass.await;
    }
}

/// The bytes that this pass has found good. Trees that share them do not read them again.
type Read = Arc<Mutex<Coverage<1>>>;

async fn scrub(
    replica: &Replica,
    read: &Read,
    mut after: Option<Hash>,
    end: Hash,
) -> io::Result<()> {
    let bytes_per_second = replica.settings.scrub_mib_per_second.get() as f64 * f64::from(1 << 20);
    loop {
        let mut batch = replica.blocking(move |replica| roots_after(replica, after)).await?;
        batch.retain(|root| *root <= end);
        let Some(&last) = batch.last() else { return Ok(()) };
        after = Some(last);
        for root in batch {
            let (began, read) = (Instant::now(), read.clone());
            let checked = replica.blocking(move |it| check_unread(it, &root, &mut read.lock()));
            let bytes = report(root, checked.await).unwrap_or(0);
            replica.metrics.origin_trees_scrubbed.inc();
            replica.metrics.origin_bytes_scrubbed.inc_by(bytes);
            let share = bytes.max(SCRUB_BYTES_MIN) as f64 / bytes_per_second;
            sleep_until(began + Duration::from_secs_f64(share)).await;
        }
    }
}

fn roots_after(replica: &Replica, after: Option<Hash>) -> io::Result<Vec<Hash>> {
    let mut roots = Vec::new();
    replica.store.read(|index| index.scan(after, REVIEW_BATCH, |root, _| roots.push(root)))?;
    Ok(roots)
}

/// Returns the number of bytes that were new to this pass.
fn check_unread(replica: &Replica, root: &Hash, read: &mut Coverage<1>) -> io::Result<u64> {
    let mut bytes = 0;
    let unread = |located: &Located| {
        let ranges = located.ranges_where(read, false);
        bytes = ranges.bytes();
        ranges
    };
    if let Some(checked) = replica.check(root, unread)? {
        checked.located.placement.extents().for_each(|extent| read.include(extent));
    }
    Ok(bytes.into())
}

fn report<T>(root: Hash, checked: io::Result<T>) -> Option<T> {
    checked.inspect_err(|error| tracing::error!(%root, %error, "cannot check a tree")).ok()
}

impl Replica {
    /// Reads and checks the `wanted` bytes of a tree. A copy that fails is marked for repair, and
    /// gives `None`.
    pub fn check(
        &self,
        root: &Hash,
        wanted: impl FnOnce(&Located) -> Ranges,
    ) -> io::Result<Option<Box<Checked>>> {
        Ok(match self.store.check(root, wanted)? {
            Loaded::Good(checked) => Some(checked),
            Loaded::Absent => None,
            Loaded::Damaged(trees) => {
                tracing::warn!(%root, trees, "stored bytes are damaged");
                self.metrics.origin_trees_damaged.inc_by(trees);
                None
            }
        })
    }

    /// Like [`Replica::check`], but also gives the good bytes of a copy that is damaged elsewhere.
    /// `None` if any of them is erased.
    pub fn good_bytes(&self, root: &Hash, wanted: &Ranges) -> io::Result<Option<Checked>> {
        let checked = match self.check(root, |_| wanted.clone())? {
            Some(checked) => Some(*checked),
            None => self.store.check_part(root, wanted)?,
        };
        Ok(checked.filter(|checked| !checked.located.lacking_bytes().overlap(wanted)))
    }

    /// Marks a tree for repair if its copy is bad.
    pub fn recheck(&self, root: &Hash) -> io::Result<()> {
        // Its outline may have been cached just as a repair moved it.
        self.store.forget_outline(root);
        self.check(root, |located| Ranges::whole(located.header.sketch.bytes())).map(drop)
    }

    /// Completes and checks a tree. If that fails, the trees that lent it bytes are checked too.
    pub fn assemble(
        &self,
        incoming: Incoming,
        borrower: Borrower,
    ) -> io::Result<Result<Record, Flaw>> {
        let assembled = self.store.assemble(incoming, borrower)?;
        if let Err(Flaw::Suspect(sources)) = &assembled {
            sources.iter().for_each(|root| self.suspects.report(*root));
        }
        Ok(assembled)
    }
}
