//! Passing on what edges have served: an edge to its core, and a core to every replica.
//!
//! Figures thus leave an edge within a second, and outlive it. A report that gets no answer is sent
//! again, so a link that breaks at the wrong moment can count one twice.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_control::limits::REPORT_TURNS;
use ridgeline_control::{Link, LinkError, Purpose, dial, patience, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{BoundFile, Kind, Name, Role, codec};
use ridgeline_wire::served::{AGED_LEVEL, Amount, DOWNLOAD_PARTS, Item, Report, Served, Tally};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::CatalogueCopy;
use crate::follower::Shared;
use crate::limits::{COUNTED_FILES_MAX, REPORT_EVERY, REPORT_RETRY_PAUSE, REPORT_STALL_MAX};

/// What has yet to be reported.
#[derive(Default)]
pub(crate) struct Unreported {
    /// From an edge's workers. Finding their releases may need the disk.
    files: Mutex<Vec<(Arc<BoundFile>, i64)>>,
    /// By where it goes. An edge has one tally, for whichever core is its parent.
    tallies: Mutex<HashMap<Option<SocketAddr>, Kept>>,
}

#[derive(Default)]
struct Kept {
    tally: Tally,
    /// When its oldest row came.
    since: Option<Instant>,
}

impl Unreported {
    /// Takes bytes that were served. Past the bound they count only for their publishers.
    pub(crate) fn add_files(&self, served: Vec<(Arc<BoundFile>, i64)>) {
        let mut files = self.files.lock();
        if files.len() < COUNTED_FILES_MAX {
            return files.extend(served);
        }
        drop(files);
        let other = |(file, bytes): (Arc<BoundFile>, _)| {
            (file.name.publisher(), Item::Other, Amount { bytes, downloads: 0 })
        };
        self.add(None, served.into_iter().map(other));
    }

    fn add(&self, to: Option<SocketAddr>, rows: impl IntoIterator<Item = Served>) {
        self.keep(to, rows, Instant::now());
    }

    fn keep(&self, to: Option<SocketAddr>, rows: impl IntoIterator<Item = Served>, came: Instant) {
        let mut tallies = self.tallies.lock();
        let kept = tallies.entry(to).or_default();
        kept.tally.extend(rows);
        kept.since = Some(kept.since.map_or(came, |since| since.min(came)));
    }

    /// The rows for `to`, if there are any, and when the oldest came.
    fn take(&self, to: Option<SocketAddr>) -> Option<(Vec<Served>, Instant)> {
        let Kept { mut tally, since } = std::mem::take(self.tallies.lock().get_mut(&to)?);
        Some(tally.take()).filter(|rows| !rows.is_empty()).zip(since)
    }
}

/// Reports for as long as the node runs.
pub(crate) async fn report(shared: &Arc<Shared>) {
    let (mut tasks, mut running) = (JoinSet::new(), HashMap::new());
    loop {
        sleep(REPORT_EVERY).await;
        sort_files(shared).await;
        while tasks.try_join_next().is_some() {}
        running.retain(|_, task: &mut tokio::task::AbortHandle| !task.is_finished());
        for &to in shared.unreported.tallies.lock().keys() {
            running.entry(to).or_insert_with(|| tasks.spawn(keep_sending(shared.clone(), to)));
        }
    }
}

/// The last report of a node that is stopping.
pub(crate) async fn finish(shared: &Arc<Shared>) {
    sort_files(shared).await;
    let mut tasks = JoinSet::new();
    for &to in shared.unreported.tallies.lock().keys() {
        let shared = shared.clone();
        tasks.spawn(async move { send(&shared, to, &mut None).await });
    }
    let _ = timeout(2 * REPORT_EVERY, tasks.join_all()).await;
}

/// A core's side of an edge's link. `turn` checks that the edge may send another report. All the
/// links of one edge carry one report at a time.
pub(crate) async fn relay<Turn: Future<Output = Result<(), LinkError>>>(
    shared: &Arc<Shared>,
    mut link: Link,
    turn: impl Fn() -> Turn,
) -> Result<(), LinkError> {
    loop {
        link.next_length().await?;
        let alone = link.allowance().take_turns(REPORT_TURNS).await?;
        turn().await?;
        let frame = link.meter().while_moving(REPORT_STALL_MAX, link.recv_bytes()).await?;
        let shared = shared.clone();
        blocking(move || pass_on(&shared, codec::decode(&frame)?)).await?;
        drop(alone);
        within(REPORT_STALL_MAX, link.send(&())).await?;
    }
}

fn pass_on(shared: &Shared, Report(mut rows): Report) -> Result<(), LinkError> {
    let view = shared.views.borrow().clone().ok_or(LinkError::Closed)?;
    rows.retain(|(publisher, ..)| view.tables.publishers.get(publisher).is_some());
    let replicas = view.tables.serving_as(Role::Registry);
    let replicas: Vec<_> =
        replicas.map(|it| Some(it.addresses.control_for(&shared.me.addresses))).collect();
    shared.unreported.tallies.lock().retain(|to, _| replicas.contains(to));
    replicas.into_iter().for_each(|to| shared.unreported.add(to, rows.iter().cloned()));
    Ok(())
}

async fn keep_sending(shared: Arc<Shared>, to: Option<SocketAddr>) {
    let mut link = None;
    while shared.unreported.tallies.lock().contains_key(&to) {
        let is_sent = send(&shared, to, &mut link).await;
        sleep(if is_sent { REPORT_EVERY } else { REPORT_RETRY_PAUSE }).await;
    }
}

async fn send(
    shared: &Shared,
    to: Option<SocketAddr>,
    kept: &mut Option<(SocketAddr, Link)>,
) -> bool {
    let Some(address) = to.or_else(|| shared.rounds.lock().route().current()) else { return false };
    let Some((rows, since)) = shared.unreported.take(to) else { return true };
    let call = async {
        let mut link = match kept.take() {
            Some((old, link)) if old == address => link,
            _ => dial(&shared.identity, address, Purpose::Served).await?,
        };
        if link.level() == 0 {
            return Err(LinkError::Closed);
        }
        let stall = patience(2 * REPORT_STALL_MAX, link.round_trip());
        if to.is_some() && link.level() >= AGED_LEVEL {
            let aged = (&rows, since.elapsed().as_millis() as u64);
            link.meter().while_moving(stall, link.call::<_, ()>(&aged)).await?;
        } else {
            link.meter().while_moving(stall, link.call::<_, ()>(&rows)).await?;
        }
        Ok::<_, LinkError>(link)
    };
    *kept = call.await.ok().map(|link| (address, link));
    if kept.is_none() {
        shared.unreported.keep(to, rows, since);
    }
    kept.is_some()
}

async fn sort_files(shared: &Arc<Shared>) {
    let files = std::mem::take(&mut *shared.unreported.files.lock());
    if files.is_empty() {
        return;
    }
    let shared = shared.clone();
    blocking(move || {
        let (mut releases, mut tally) = (Releases::new(), Tally::default());
        tally.extend(
            files.iter().map(|(it, bytes)| row(&shared.catalogue, &mut releases, it, *bytes)),
        );
        shared.unreported.add(None, tally.take());
    })
    .await;
}

/// Whether each folder is a release. One that has just been retired and compacted away is not.
type Releases = HashMap<Name, bool>;

/// Whoever installs or updates a release fetches either its manifest or one delta, so those count as
/// its downloads.
fn row(catalogue: &CatalogueCopy, releases: &mut Releases, file: &BoundFile, bytes: i64) -> Served {
    let mut is_release = |folder: &Name| {
        let look = || match catalogue.latest(&folder.id(), true) {
            Ok(Some((_, Entry::Bind(binding)))) => binding.kind == Kind::Release,
            // Its last bytes may be counted after its retire.
            Ok(Some(_)) => true,
            _ => false,
        };
        *releases.entry(folder.clone()).or_insert_with(look)
    };
    let (item, is_whole) = match file.kind {
        Kind::Release => (Item::Release(file.name.clone()), true),
        Kind::File => match file.name.folders().find(|folder| is_release(folder)) {
            Some(release) => {
                let path = &file.name.as_str()[release.as_str().len()..];
                (Item::Release(release), path.starts_with("/.ridgeline/delta-"))
            }
            None => (Item::File(file.name.clone()), true),
        },
    };
    let parts = i128::from(bytes) * i128::from(DOWNLOAD_PARTS) / i128::from(file.length.max(1));
    (
        file.name.publisher(),
        item,
        Amount { bytes, downloads: if is_whole { parts as i64 } else { 0 } },
    )
}
