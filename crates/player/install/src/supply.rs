//! Carries out a plan, into the staged files.

use std::fs;
use std::io::Write;
use std::sync::Arc;

use ridgeline_durable::if_present;
use ridgeline_release::{Chunk, Packing, Places, Run, placed, route, total_length};

use crate::download::{self, Source};
use crate::error::{Error, at};
use crate::fetch::optional;
use crate::piece::Piece;
use crate::plan::{Application, Plan};
use crate::progress::{Meter, Step};
use crate::release::Release;
use crate::site::create_anew;
use crate::stage::{self, Gaps, Sound};
use crate::threads::blocking;
use crate::wanted::{Sink, Wanted};
use crate::work::Work;

/// Fills the gaps in the staged files of `entries`, and checks each against its digest.
///
/// Each attempt relies on less than the one before. The first follows the plan. The second fetches
/// what a delta, a frame or the preload failed to give, chunk by chunk from the edge. The third does
/// not even trust the chunks' short hashes, and fetches whole files.
pub(crate) async fn complete(
    release: &Release,
    work: &Arc<Work>,
    (plan, gaps): (Plan, Gaps),
    entries: Vec<usize>,
) -> Result<Sound, Error> {
    let wanted = Arc::new(gaps.wanted);
    let fetched = (plan.bytes() as f64 * gaps.fetched_per_missing) as u64;
    let meter =
        work.watcher.resume(work.site.bookmark("update", &work.release), fetched, plan.bytes());
    follow(release, work, plan, gaps.local, &wanted, &meter).await?;
    let release = &release.direct();
    if !wanted.is_complete() {
        let sources = release.sources(release.route(&wanted, Packing::Chunks, Vec::new()))?;
        meter.extend(sources.iter().map(Source::bytes).sum());
        release.download(sources, &meter, writer(&wanted, work)).await?;
    }
    meter.finish();
    drop(wanted);
    let wrong = match blocking(work, move |work| stage::check(work, &entries)).await? {
        Ok(sound) => return Ok(sound),
        Err(wrong) => wrong,
    };
    fetch_whole(release, work, &wrong).await?;
    match blocking(work, move |work| stage::check(work, &wrong)).await? {
        Ok(sound) => Ok(sound),
        Err(wrong) => Err(Error::Inconsistent(work.name_of(work.file(wrong[0]).0)?)),
    }
}

async fn follow(
    release: &Release,
    work: &Arc<Work>,
    plan: Plan,
    mut local: Places,
    wanted: &Arc<Wanted>,
    meter: &Meter,
) -> Result<(), Error> {
    if !plan.kept.is_empty() {
        let unkept = plan.kept.iter().filter(|(path, _)| !path.exists());
        work.site.make_room(unkept.map(|(path, chunks)| (path.as_path(), total_length(chunks))))?;
        local.extend(plan.kept.iter().map(|(path, chunks)| (path.clone(), placed(chunks))));
    }
    let local = Arc::new(local);
    for sources in in_stages(plan.pieces) {
        let (local, wanted, lock) = (local.clone(), wanted.clone(), work.clone());
        let apply = move |Application { piece, secret, keep }, stored: Vec<u8>| {
            let _held = &lock;
            let make = |source: Option<Vec<u8>>| piece.make(&source?, &stored, secret.as_ref());
            // The source is hashed only if the target comes out wrong, or is kept for another delta.
            if keep.is_none()
                && let Some(target) = make(local.gather_unchecked(piece.source()))
                && wanted.write(piece.target(), &target)?
            {
                return Ok(());
            }
            let Some(target) = make(local.gather(piece.source())) else { return Ok(()) };
            wanted.write(piece.target(), &target)?;
            let Some(path) = keep else { return Ok(()) };
            create_anew(&path).and_then(|mut file| file.write_all(&target)).map_err(at(&path))
        };
        optional(download::run(&release.fetcher, sources, meter, apply).await)?;
    }
    let scratch =
        blocking(work, |work| if_present(fs::remove_dir_all(work.site.chain_folder()))).await;
    scratch.map_err(at(&work.site.chain_folder()))?;
    release.download(plan.runs, meter, writer(wanted, work)).await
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

/// Writes wanted chunks. It holds the folder's lock until the last write, even if the call is dropped.
fn writer(
    wanted: &Arc<Wanted>,
    work: &Arc<Work>,
) -> impl Fn(&[Chunk], &[u8]) -> Result<bool, Error> + use<> {
    let (wanted, lock) = (wanted.clone(), work.clone());
    move |chunks, bytes| {
        let _held = &lock;
        wanted.write(chunks, bytes)
    }
}

/// Fetches the files of `entries`, which are in order, each chunk from its own place.
async fn fetch_whole(release: &Release, work: &Arc<Work>, entries: &[usize]) -> Result<(), Error> {
    let wanted = |slot: &ridgeline_release::Slot| entries.binary_search(&slot.entry).is_ok();
    let sources = release.sources(route(&work.manifest, Packing::Plain, wanted, &|_| false))?;
    let meter = work.watcher.begin(Step::Downloading, sources.iter().map(Source::bytes).sum());
    let (work, secret) = (work.clone(), release.secret().cloned());
    let write = move |run: Run, stored| {
        let (staged, mut sink) = (work.site.staged(work.file(run.start.0).0), Sink::default());
        sink.write(&staged, run.start.1, &run.unpack(stored, secret.as_ref()).unwrap_or_default())?;
        sink.flush()
    };
    download::run(&release.fetcher, sources, &meter, write).await?;
    meter.finish();
    Ok(())
}
