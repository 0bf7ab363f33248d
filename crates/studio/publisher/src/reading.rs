//! The later passes over the sources: cutting what origins do not know into chunks, and reading the
//! bytes that they lack.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use ridgeline_durable::blocking;
use ridgeline_proof::codec;
use ridgeline_upload::limits::PIECE_BYTES;
use ridgeline_upload::{Chunk, Need, Put, Request, Run, Sketch};
use tokio::sync::mpsc;

use crate::Error;
use crate::item::Source;
use crate::limits::FRAMES_AHEAD_MAX;
use crate::plan::{Plan, PlannedTree};

/// A tree of the plan that one origin does not have.
#[derive(Clone)]
pub(crate) struct Lacking {
    /// Its place in the plan.
    pub(crate) tree: usize,
    pub(crate) need: Need,
    /// The runs that the origin needs, and has not seen as chunks: it may have some of their bytes.
    pub(crate) uncut: Vec<usize>,
}

impl Lacking {
    /// The origin's answer to an offer of `sketch`.
    pub(crate) fn new(tree: usize, sketch: &Sketch, need: Need) -> Self {
        let runs = sketch.runs().iter().zip(sketch.ranges()).enumerate();
        let uncut =
            runs.filter(|(_, (run, at))| run.lacks_chunks() && need.ranges.touch(at.clone()));
        Self { tree, uncut: uncut.map(|(number, _)| number).collect(), need }
    }
}

/// Cuts the uncut runs of these trees on all cores. Each is cut once, whichever origin asks first.
pub(crate) async fn cut(plan: &Arc<Plan>, lacking: &[Lacking]) -> Result<(), Error> {
    let runs = lacking.iter().flat_map(|it| it.uncut.iter().map(|run| (it.tree, *run)));
    let (plan, runs) = (plan.clone(), runs.collect::<Vec<_>>());
    let cut_all = move || {
        let _alone = plan.cutting.lock();
        runs.into_par_iter().try_for_each(|(tree, run)| {
            let PlannedTree { layout, sources, sketch, .. } = &plan.trees[tree];
            if sketch.lock().runs()[run].lacks_chunks() {
                let chunks = cut_run(&layout.runs()[run], &sources[run])?;
                sketch.lock().set_chunks(run, chunks);
            }
            Ok(())
        })
    };
    blocking(cut_all).await
}

/// Cuts every run that has a source to read.
pub(crate) async fn cut_whole(plan: &Arc<Plan>) -> Result<(), Error> {
    let readable = plan.trees.iter().enumerate().filter(|(_, tree)| tree.original().is_none());
    let whole = |(at, tree): (usize, &PlannedTree)| {
        let sketch = tree.sketch.lock();
        Lacking::new(at, &sketch, Need::whole(sketch.bytes()))
    };
    let uncut = Vec::from_iter(readable.map(whole).filter(|tree| !tree.uncut.is_empty()));
    if uncut.is_empty() { Ok(()) } else { cut(plan, &uncut).await }
}

fn cut_run(run: &Run, source: &Source) -> Result<Vec<Chunk>, Error> {
    let (mut reader, mut left) = (source.read_from(run.offset())?, run.bytes());
    let (mut buffer, mut kept, mut chunks) = (vec![0; left.min(PIECE_BYTES)], 0, Vec::new());
    while left > 0 {
        let end = buffer.len().min(kept + left);
        reader.fill(&mut buffer[kept..end])?;
        left -= end - kept;
        let used = Chunk::cut(&buffer[..end], left == 0, &mut chunks);
        buffer.copy_within(used..end, 0);
        kept = end - used;
    }
    chunks.shrink_to_fit();
    Ok(chunks)
}

/// A frame, and whether it is the last of its request.
type Frame = (Vec<u8>, bool);

/// The frames that put these trees, read on a thread that ends when the receiver is dropped.
pub(crate) fn read_ahead(
    plan: Arc<Plan>,
    lacking: Vec<Lacking>,
) -> mpsc::Receiver<Result<Frame, Error>> {
    let (frames, receiver) = mpsc::channel(FRAMES_AHEAD_MAX);
    tokio::task::spawn_blocking(move || {
        let send = |frame| frames.blocking_send(Ok(frame)).or(Err(None));
        let put = |it: Lacking| read_tree(&plan.trees[it.tree], it.need, send);
        if let Err(Some(error)) = lacking.into_iter().try_for_each(put) {
            let _ = frames.blocking_send(Err(error));
        }
    });
    receiver
}

/// Fails with `None` if nobody wants the frames any more.
fn read_tree(
    tree: &PlannedTree,
    sent: Need,
    send: impl Fn(Frame) -> Result<(), Option<Error>>,
) -> Result<(), Option<Error>> {
    let (ranges, sketch) = (sent.ranges.clone(), tree.sketch.lock().clone());
    let places: Vec<Range<u32>> = sketch.ranges().collect();
    let (mut unsent, mut piece) = (ranges.bytes() as usize, Vec::new());
    let put = Put { root: tree.root, layout: tree.layout.clone(), sketch, sent };
    send((codec::encode(&Request::Put(put)), unsent == 0))?;
    for ((run, source), place) in tree.layout.runs().iter().zip(&tree.sources).zip(places) {
        for range in ranges.within(place.clone()) {
            let mut reader =
                source.read_from(run.offset() + u64::from(range.start - place.start))?;
            let mut left = range.len();
            while left > 0 {
                let (at, more) = (piece.len(), left.min(PIECE_BYTES - piece.len()));
                piece.resize(at + more, 0);
                reader.fill(&mut piece[at..])?;
                (left, unsent) = (left - more, unsent - more);
                if piece.len() == PIECE_BYTES || unsent == 0 {
                    send((std::mem::take(&mut piece), unsent == 0))?;
                }
            }
        }
    }
    Ok(())
}
