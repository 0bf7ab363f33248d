//! Carries out a plan, into the staged files.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::sync::Arc;

use futures_util::TryStreamExt;
use futures_util::future::{try_join, try_join3};
use futures_util::stream::FuturesOrdered;
use ridgeline_durable::if_present;
use ridgeline_release::{Chunk, Packing, Places, Run, placed, route, total_length};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::base::error::{Error, at};
use crate::base::files::create_anew;
use crate::base::limits::{ARRIVED_BYTES_MAX, WRITE_BACK_PAUSE};
use crate::base::progress::{Meter, Step};
use crate::base::threads::blocking;
use crate::fetch::download::{self, Source};
use crate::fetch::fetcher::optional;
use crate::fetch::piece::Piece;
use crate::fetch::release::Release;
use crate::fetch::wanted::Wanted;
use crate::plan::cheapest::{Application, Plan};
use crate::stage::{Gaps, Sink, Sound, Stage};
use crate::survey::work::Work;

/// Fills the staged files, from the install and by downloading at the same time.
///
/// It follows the plan, and then fetches what a delta, a frame or the preload failed to give, chunk by
/// chunk from the edge.
pub(crate) async fn fill(
    release: &Release,
    work: &Arc<Work>,
    (plan, gaps): (Plan, Gaps),
    stage: &Arc<Stage>,
) -> Result<(), Error> {
    let fetched = (plan.bytes() as f64 * gaps.fetched_per_missing) as u64;
    let meter =
        work.watcher.resume(work.site.bookmark("update", &work.release), fetched, plan.bytes());
    let target = Arc::new(Target { stage: stage.clone(), wanted: gaps.wanted, work: work.clone() });
    let copying = stage.begin_copying(work);
    let copy = async {
        blocking(&target, |target| target.stage.copy(&target.work, copying)).await?;
        meter.show();
        Ok(())
    };
    let downloaded = CancellationToken::new();
    let download = async {
        let _at_the_end = downloaded.drop_guard_ref();
        follow(release, plan, &target, &meter).await
    };
    try_join3(copy, download, write_back_until(&downloaded, &target)).await?;
    if !target.wanted.is_complete() {
        let release = release.direct();
        let sources =
            release.sources(release.route(&target.wanted, Packing::Chunks, Vec::new()))?;
        meter.extend(sources.iter().map(Source::bytes).sum());
        release.download(sources, &meter, move |chunks, bytes| target.write(chunks, bytes)).await?;
    }
    meter.finish();
    Ok(())
}

/// Where downloaded chunks go. It holds the folder's lock until the last write, even if the call is dropped.
struct Target {
    stage: Arc<Stage>,
    wanted: Wanted,
    work: Arc<Work>,
}

impl Target {
    fn write(&self, chunks: &[Chunk], bytes: &[u8]) -> Result<bool, Error> {
        self.stage.receive(&self.wanted, chunks, bytes)
    }

    /// Writes what a piece makes of its `stored` bytes. One that is unsound is left out.
    fn apply(&self, application: Application, stored: &[u8], local: &Places) -> Result<(), Error> {
        let Application { piece, secret, keep } = application;
        let make = |source: Option<Vec<u8>>| piece.make(&source?, stored, secret.as_ref());
        // The source is hashed only if the target comes out wrong, or is kept for another delta.
        if keep.is_none()
            && let Some(made) = make(local.gather_unchecked(piece.source()))
            && self.write(piece.target(), &made)?
        {
            return Ok(());
        }
        let Some(made) = make(local.gather(piece.source())) else { return Ok(()) };
        self.write(piece.target(), &made)?;
        let Some(path) = keep else { return Ok(()) };
        create_anew(&path).and_then(|mut file| file.write_all(&made)).map_err(at(&path))
    }
}

/// Keeps the disk busy during the download. The system would wait until the last sync.
/// A sync that has begun is seen to its end, since Linux reports a failed write only once.
async fn write_back_until(
    downloaded: &CancellationToken,
    target: &Arc<Target>,
) -> Result<(), Error> {
    while timeout(WRITE_BACK_PAUSE, downloaded.cancelled()).await.is_err() {
        blocking(target, |target| target.stage.write_back(&target.work)).await?;
    }
    Ok(())
}

async fn follow(
    release: &Release,
    plan: Plan,
    target: &Arc<Target>,
    meter: &Meter,
) -> Result<(), Error> {
    let work = &target.work;
    let mut local = plan.local;
    if !plan.kept.is_empty() {
        let unkept = plan.kept.iter().filter(|(path, _)| !path.exists());
        work.site.make_room(
            &work.site.chain_folder(),
            unkept.map(|(_, chunks)| total_length(chunks)).sum(),
        )?;
        local.extend(plan.kept.iter().map(|(path, chunks)| (path.clone(), placed(chunks))));
    }
    let local = Arc::new(local);
    // Short stages are downloaded side by side, since each would otherwise wait for its own round trips.
    let ahead = Semaphore::new(ARRIVED_BYTES_MAX as usize);
    let admit = |bytes: u64| ahead.acquire_many(bytes.min(ARRIVED_BYTES_MAX) as u32);
    let mut stages = FuturesOrdered::new();
    let mut last = Milestones::passed();
    for sources in in_stages(plan.pieces) {
        let (local, target) = (local.clone(), target.clone());
        let apply = move |application, stored: Vec<u8>| target.apply(application, &stored, &local);
        let own = Milestones::default();
        let earlier = std::mem::replace(&mut last, own.clone());
        stages.push_back(async move {
            // A stage that took its place out of turn could keep out one that it waits for.
            earlier.admitted.cancelled().await;
            let _place = admit(sources.iter().map(Source::bytes).sum()).await;
            own.admitted.cancel();
            let turn = earlier.ended.cancelled();
            optional(download::run_after(turn, &release.fetcher, sources, meter, apply).await)?;
            own.ended.cancel();
            Ok::<_, Error>(())
        });
    }
    let patches = async {
        stages.try_collect::<()>().await?;
        let remove = |work: &Work| if_present(fs::remove_dir_all(work.site.chain_folder()));
        blocking(work, remove).await.map_err(at(&work.site.chain_folder()))
    };
    let runs = async {
        last.admitted.cancelled().await;
        let _place = admit(plan.runs.iter().map(Source::bytes).sum()).await;
        let target = target.clone();
        let write = move |chunks: &[Chunk], bytes: &[u8]| target.write(chunks, bytes);
        // If this fails, the patches that have come are still applied.
        Ok(release.download(plan.runs, meter, write).await)
    };
    try_join(patches, runs).await?.1
}

/// How far a stage has come. Each token is cancelled as the stage gets there.
#[derive(Clone, Default)]
struct Milestones {
    admitted: CancellationToken,
    ended: CancellationToken,
}

impl Milestones {
    fn passed() -> Self {
        let all = Self::default();
        all.admitted.cancel();
        all.ended.cancel();
        all
    }
}

/// A patch may need what came before it, so each delta has a stage to itself. Runs need nothing.
fn in_stages(sources: Vec<Source<Application>>) -> Vec<Vec<Source<Application>>> {
    let is_runs = |it: &Source<Application>| matches!(it.jobs[0].purpose.piece, Piece::Run(_));
    let mut stages: Vec<Vec<_>> = Vec::new();
    for source in sources {
        match stages.last_mut() {
            Some(stage) if is_runs(&stage[0]) && is_runs(&source) => stage.push(source),
            _ => stages.push(vec![source]),
        }
    }
    stages
}

/// Fetches the files of `entries`, which are in order and have failed their check. It does not even
/// trust the chunks' short hashes, and takes each chunk from its own place.
pub(crate) async fn fetch_whole(
    release: &Release,
    work: &Arc<Work>,
    failed: Arc<Stage>,
    entries: Vec<usize>,
) -> Result<Vec<Sound>, Error> {
    let release = release.direct();
    // The release's manifest also has the parts that are not installed, and so other numbers.
    let in_release =
        |entry: &usize| Some((release.manifest().position(work.file(*entry).0)?, *entry));
    let staged_as = BTreeMap::from_iter(entries.iter().filter_map(in_release));
    let wanted = |slot: &ridgeline_release::Slot| staged_as.contains_key(&slot.entry);
    let sources = release.sources(route(release.manifest(), Packing::Plain, wanted, &|_| false))?;
    let stage = Arc::new(blocking(work, move |work| failed.afresh(work, &entries)).await?);
    let meter = work.watcher.begin(Step::Downloading, sources.iter().map(Source::bytes).sum());
    let target =
        Target { stage: stage.clone(), wanted: Wanted::new(Places::default()), work: work.clone() };
    let target = Arc::new(target);
    let secret = release.secret().cloned();
    let write = move |run: Run, stored| {
        let bytes = run.unpack(stored, secret.as_ref()).unwrap_or_default();
        let mut sink = Sink::default();
        sink.write(target.stage.file(staged_as[&run.start.0]), run.start.1, &bytes)?;
        sink.flush()
    };
    download::run(&release.fetcher, sources, &meter, write).await?;
    meter.finish();
    let (sound, wrong) = blocking(work, move |work| stage.check(work)).await?;
    match wrong.first() {
        Some(entry) => Err(Error::Inconsistent(work.name_of(work.file(*entry).0)?)),
        None => Ok(sound),
    }
}
