//! Passing on what edges have served: an edge to its core, and a core to every replica.
//!
//! Figures thus leave an edge within a second, and outlive it.

pub(crate) mod backlog;
mod history;
mod runs;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_control::limits::REPORT_TURNS;
use ridgeline_control::{Link, LinkError, Purpose, dial, patience, within};
use ridgeline_durable::blocking;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{BoundFile, FileId, Kind, Name, Role, codec};
use ridgeline_wire::served::{Amount, DOWNLOAD_PARTS, FileCount, Item, Report, Served, Tally};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::runs::Runs;
use crate::CatalogueCopy;
use crate::follower::Shared;
use crate::limits::{COUNTED_FILES_MAX, REPORT_EVERY, REPORT_RETRY_PAUSE, REPORT_STALL_MAX};

/// What has yet to be reported.
#[derive(Default)]
pub(crate) struct Unreported {
    /// From an edge's workers. Finding their releases may need the disk.
    files: Mutex<HashMap<FileId, (Arc<BoundFile>, FileCount)>>,
    /// An edge's, for whichever core is its parent.
    tally: Mutex<Tally>,
    /// A core's, for every replica.
    runs: Mutex<Runs>,
    /// How the last report to each has fared.
    was_answered: Mutex<HashMap<Receiver, bool>>,
    /// Its lock is held across a sync.
    file: Mutex<backlog::OwnFile>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Receiver {
    Parent,
    Replica(SocketAddr),
}

impl Unreported {
    /// Takes what was served. Past the bound, further files count only for their publishers.
    pub(crate) fn add_files(&self, served: Vec<(Arc<BoundFile>, FileCount)>) {
        let mut files = self.files.lock();
        for (file, count) in served {
            if files.len() < COUNTED_FILES_MAX || files.contains_key(&file.file_id()) {
                files.entry(file.file_id()).or_insert((file, FileCount::default())).1 += count;
            } else {
                let amount =
                    Amount { bytes: count.bytes, downloads: count.notices * DOWNLOAD_PARTS };
                self.tally.lock().extend([(file.name.publisher(), Item::Other, amount)]);
            }
        }
    }

    fn receivers(&self) -> Vec<Receiver> {
        let parent = self.has_news_for(Receiver::Parent).then_some(Receiver::Parent);
        self.runs.lock().replicas().into_iter().map(Receiver::Replica).chain(parent).collect()
    }

    fn has_news_for(&self, to: Receiver) -> bool {
        match to {
            Receiver::Parent => self.tally.lock().rows().len() > 0,
            Receiver::Replica(address) => self.runs.lock().has_news_for(address),
        }
    }
}

/// Reports for as long as the node runs.
pub(crate) async fn report(shared: &Arc<Shared>) {
    tokio::join!(biased; start_senders(shared), keep_backlog(shared));
}

/// Has a file of what is unreported from when every report fails until one is answered.
async fn keep_backlog(shared: &Arc<Shared>) {
    let work = |shared: &Shared| {
        let unreported = &shared.unreported;
        let mut last_reports = unreported.was_answered.lock().clone();
        last_reports.retain(|to, _| *to == Receiver::Parent || unreported.receivers().contains(to));
        if last_reports.values().any(|was_answered| *was_answered) {
            backlog::forget(shared);
        } else if !last_reports.is_empty() {
            backlog::save(shared);
        }
        backlog::take_over(shared);
    };
    loop {
        let shared = shared.clone();
        blocking(move || shared.folder.write(|| work(&shared))).await;
        sleep(2 * REPORT_EVERY).await;
    }
}

async fn start_senders(shared: &Arc<Shared>) {
    let (mut tasks, mut running) = (JoinSet::new(), HashMap::new());
    loop {
        sleep(REPORT_EVERY).await;
        sort_files(shared).await;
        while tasks.try_join_next().is_some() {}
        running.retain(|_, task: &mut tokio::task::AbortHandle| !task.is_finished());
        for to in shared.unreported.receivers() {
            running.entry(to).or_insert_with(|| tasks.spawn(keep_sending(shared.clone(), to)));
        }
    }
}

/// The last report of a node that is stopping.
pub(crate) async fn finish(shared: &Arc<Shared>) {
    sort_files(shared).await;
    let mut tasks = JoinSet::new();
    for to in shared.unreported.receivers() {
        let (shared, mut link) = (shared.clone(), None);
        tasks.spawn(async move {
            while shared.unreported.has_news_for(to) && send(&shared, to, &mut link).await {}
        });
    }
    let _ = timeout(2 * REPORT_EVERY, tasks.join_all()).await;
    backlog::save(shared);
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
    let view = shared.published.view().ok_or(LinkError::Closed)?;
    rows.retain(|(publisher, ..)| view.tables.publishers.get(publisher).is_some());
    let replicas = view.tables.serving_as(Role::Registry);
    let replicas =
        Vec::from_iter(replicas.map(|it| it.addresses.control_for(&shared.me.addresses)));
    if !rows.is_empty() {
        shared.unreported.runs.lock().add(Instant::now(), rows, &replicas);
    }
    Ok(())
}

async fn keep_sending(shared: Arc<Shared>, to: Receiver) {
    let (unreported, mut link, mut asked) = (&shared.unreported, None, Instant::now());
    while to == Receiver::Parent || unreported.receivers().contains(&to) {
        let is_check_due = to != Receiver::Parent && asked.elapsed() >= REPORT_RETRY_PAUSE;
        let mut pause = REPORT_EVERY;
        if unreported.has_news_for(to) || is_check_due {
            asked = Instant::now();
            if !send(&shared, to, &mut link).await {
                pause = REPORT_RETRY_PAUSE;
            }
        }
        sleep(pause).await;
    }
}

async fn send(shared: &Arc<Shared>, to: Receiver, kept: &mut Option<(SocketAddr, Link)>) -> bool {
    let address = match to {
        Receiver::Parent => shared.upstream.route().current(),
        Receiver::Replica(address) => Some(address),
    };
    let Some(address) = address else { return false };
    let call = async {
        let mut link = match kept.take() {
            Some((old, link)) if old == address => link,
            _ => dial(&shared.identity, address, Purpose::Served).await?,
        };
        send_on(&mut link, shared, to).await.map(|()| link)
    };
    *kept = call.await.ok().map(|link| (address, link));
    shared.unreported.was_answered.lock().insert(to, kept.is_some());
    kept.is_some()
}

async fn send_on(link: &mut Link, shared: &Arc<Shared>, to: Receiver) -> Result<(), LinkError> {
    let from = &shared.unreported;
    let (meter, now) = (link.meter(), Instant::now());
    let stall = patience(2 * REPORT_STALL_MAX, link.round_trip());
    match to {
        Receiver::Parent => {
            let rows = from.tally.lock().take();
            if from.file.try_lock().is_none_or(|file| file.is_some()) {
                let shared = shared.clone();
                // A disk that hangs must not stop reports.
                let _ = timeout(REPORT_EVERY, blocking(move || backlog::forget(&shared))).await;
            }
            let sent = meter.while_moving(stall, link.call(&rows)).await;
            // A core that is only frozen will still read the report, so no other may be told it.
            if sent.as_ref().is_err_and(|error| !matches!(error, LinkError::TimedOut)) {
                from.tally.lock().extend(rows);
            }
            sent
        }
        Receiver::Replica(replica) => {
            let report = from.runs.lock().report(now, replica).ok_or(LinkError::Closed)?;
            let counted = meter.while_moving(stall, link.call(&report)).await?;
            from.runs.lock().answered(replica, report.1.run, counted);
            Ok(())
        }
    }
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
            files
                .values()
                .map(|(file, count)| row(&shared.names.catalogue, &mut releases, file, *count)),
        );
        shared.unreported.tally.lock().extend(tally.take());
    })
    .await;
}

/// Whether each folder is a release. One that has just been retired and compacted away is not.
type Releases = HashMap<Name, bool>;

fn row(
    catalogue: &CatalogueCopy,
    releases: &mut Releases,
    file: &BoundFile,
    count: FileCount,
) -> Served {
    let mut is_release = |folder: &Name| {
        let look = || match catalogue.latest(&folder.id(), true) {
            Ok(Some((_, Entry::Bind(binding)))) => binding.kind == Kind::Release,
            // Its last bytes may be counted after its retire.
            Ok(Some(_)) => true,
            _ => false,
        };
        *releases.entry(folder.clone()).or_insert_with(look)
    };
    let item = match file.kind {
        Kind::Release => Item::Release(file.name.clone()),
        Kind::File => match file.name.folders().find(|folder| is_release(folder)) {
            Some(release) => Item::Release(release),
            None => Item::File(file.name.clone()),
        },
    };
    let amount = Amount { bytes: count.bytes, downloads: downloads(file, &item, count) };
    (file.name.publisher(), item, amount)
}

/// How many downloads of `item`, in [`DOWNLOAD_PARTS`], this count of one of its files stands for.
///
/// A lone file's are its bytes over its size. A release's are players' notices. An asker that sends
/// none fetches either the manifest or one delta for each download, so those are counted in its place.
fn downloads(file: &BoundFile, item: &Item, count: FileCount) -> i64 {
    let copies = |bytes: i64| {
        (i128::from(bytes) * i128::from(DOWNLOAD_PARTS) / i128::from(file.length.max(1))) as i64
    };
    let Item::Release(release) = item else { return copies(count.bytes) };
    match &file.name.as_str()[release.as_str().len()..] {
        "" => count.notices * DOWNLOAD_PARTS + copies(count.bytes_without_notice),
        path if path.starts_with("/.ridgeline/delta-") => copies(count.bytes_without_notice),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::{TestKey, name};

    use super::*;

    #[test]
    fn a_release_is_counted_by_notices_and_by_what_was_read_without_one() {
        let count = FileCount { bytes: 700, bytes_without_notice: 200, notices: 10 };
        let release = Item::Release(name("/studio/1"));
        let cases = [
            ("/studio/1", &release, 12),
            ("/studio/1/.ridgeline/delta-00", &release, 2),
            ("/studio/1/game.pak", &release, 0),
            ("/studio/replay", &Item::File(name("/studio/replay")), 7),
        ];
        for (path, item, expected) in cases {
            let file = TestKey::new("studio", 0).sign_file(path, &[0; 100]).file;
            assert_eq!(downloads(&file, item, count), expected * DOWNLOAD_PARTS, "{path}");
        }
    }
}
