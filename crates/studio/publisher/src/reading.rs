//! The later passes over the sources: cutting what origins do not know into chunks, and reading the
//! bytes that they lack.

use std::sync::Arc;

use rayon::prelude::*;
use ridgeline_durable::blocking;
use ridgeline_recipe::{Effort, Parcel};
use ridgeline_upload::limits::PIECE_BYTES;
use ridgeline_upload::{Chunk, Need, Put, Ranges, Request, Run, Sketch};
use tokio::sync::mpsc;

use crate::Error;
use crate::derivations::{Derivation, Using};
use crate::item::Source;
use crate::limits::{CUT_SHARE, FRAMES_AHEAD_MAX, SAMPLE_BYTES, SAMPLES};
use crate::line::Part;
use crate::plan::{Plan, PlannedTree};

/// How a tree's bytes are brought to an origin. After a failure the next one is tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Means {
    /// Packed, or through a peer, and without what these relations make.
    Parcel(Using),
    /// As they are, from the publisher.
    Raw,
}

/// A tree of the plan that one origin does not have.
#[derive(Clone)]
pub(crate) struct Lacking {
    /// Its place in the plan.
    pub(crate) tree: usize,
    pub(crate) need: Need,
    /// The runs that the origin needs, and has not seen as chunks: it may have some of their bytes.
    pub(crate) uncut: Vec<usize>,
    pub(crate) means: Means,
}

impl Lacking {
    /// The origin's answer to an offer of `sketch`.
    pub(crate) fn new(tree: usize, sketch: &Sketch, need: Need, means: Means) -> Self {
        let runs = sketch.runs().iter().zip(sketch.ranges()).enumerate();
        let uncut =
            runs.filter(|(_, (run, at))| run.lacks_chunks() && need.ranges.touch(at.clone()));
        Self { tree, uncut: uncut.map(|(number, _)| number).collect(), need, means }
    }
}

/// A lacking tree that is ready to go.
#[derive(Clone)]
pub(crate) struct Task {
    pub(crate) lacking: Lacking,
    pub(crate) derivation: Arc<Derivation>,
    /// How often fetching it from a peer has failed.
    pub(crate) pulls: usize,
}

impl Task {
    /// Blocks.
    fn new(plan: &Plan, lacking: Lacking) -> Self {
        let Lacking { tree, ref need, means, .. } = lacking;
        let using = if let Means::Parcel(using) = means { using } else { Using::None };
        let derivation = plan.derivations.derive((tree, &plan.trees[tree]), &need.ranges, using);
        Self { lacking, derivation: Arc::new(derivation), pulls: 0 }
    }

    /// Whether so much would be sent that the origin should first see the tree as chunks.
    pub(crate) fn is_worth_cutting(&self) -> bool {
        let [sent, needed] = [&self.derivation.sent, &self.lacking.need.ranges].map(Ranges::bytes);
        !self.lacking.uncut.is_empty() && u64::from(sent) * CUT_SHARE >= needed.into()
    }

    /// Whether there is more to try if the origin cannot make the tree. A copy has no bytes to send.
    pub(crate) fn has_plainer_means(&self, plan: &Plan) -> bool {
        let Lacking { tree, need, means, .. } = &self.lacking;
        let tree = &plan.trees[*tree];
        let is_last = *means == Means::Raw && *need == Need::whole(tree.layout.bytes() as u32);
        !is_last && tree.original().is_none()
    }

    /// The same with its next means.
    pub(crate) fn failed(mut self, plan: &Plan) -> Self {
        let (recipe, lacking) = (&self.derivation.recipe, &mut self.lacking);
        lacking.means = match lacking.means {
            Means::Parcel(Using::All) if recipe.packs() => Means::Parcel(Using::Unpacking),
            Means::Parcel(_) if !recipe.steps.is_empty() => Means::Parcel(Using::None),
            _ => {
                lacking.need = Need::whole(plan.trees[lacking.tree].layout.bytes() as u32);
                lacking.uncut.clear();
                Means::Raw
            }
        };
        self
    }
}

/// Works out on all cores how these trees are to go.
pub(crate) async fn prepare(plan: &Arc<Plan>, lacking: Vec<Lacking>) -> Vec<Task> {
    if !plan.derivations.exist() {
        return lacking.into_iter().map(|it| Task::new(plan, it)).collect();
    }
    let plan = plan.clone();
    blocking(move || lacking.into_par_iter().map(|it| Task::new(&plan, it)).collect()).await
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
        Lacking::new(at, &sketch, Need::whole(sketch.bytes()), Means::Raw)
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
type Frame = (Part, bool);

/// The frames that bring a tree, read on a thread that ends when the receiver is dropped.
pub(crate) fn frames_of(plan: Arc<Plan>, task: Task) -> mpsc::Receiver<Result<Frame, Error>> {
    let (frames, receiver) = mpsc::channel(FRAMES_AHEAD_MAX);
    tokio::task::spawn_blocking(move || {
        let send = |frame| frames.blocking_send(Ok(frame)).or(Err(None));
        if let Err(Some(error)) = send_tree(&plan, task, send) {
            let _ = frames.blocking_send(Err(error));
        }
    });
    receiver
}

/// Fails with `None` if nobody wants the frames any more.
fn send_tree(
    plan: &Plan,
    Task { lacking, derivation, .. }: Task,
    send: impl Fn(Frame) -> Result<(), Option<Error>>,
) -> Result<(), Option<Error>> {
    let (tree, Derivation { recipe, sent, .. }) = (&plan.trees[lacking.tree], &*derivation);
    let sketch = tree.sketch.lock().clone();
    let put = Put { root: tree.root, layout: tree.layout.clone(), sketch, sent: lacking.need };
    let mut effort = Effort::None;
    if lacking.means != Means::Raw && !sent.is_empty() {
        effort = if plan.has_release() { Effort::Thorough } else { Effort::Quick };
        effort = effort.unless_wasted_on(&read_all(tree, &sample_of(sent))?);
    }
    if effort == Effort::None && recipe.steps.is_empty() {
        send((Part::of(&Request::Put(put)), sent.is_empty()))?;
        return read_pieces(tree, sent, |piece, last| send((Part::Bytes(piece), last)));
    }
    let parcel = Parcel::encode(recipe, &read_all(tree, sent)?, effort);
    send((Part::of(&Request::Build { put, parcel_bytes: parcel.len() as u32 }), false))?;
    let mut pieces = parcel.chunks(PIECE_BYTES).peekable();
    while let Some(piece) = pieces.next() {
        send((Part::Bytes(piece.to_vec()), pieces.peek().is_none()))?;
    }
    Ok(())
}

/// Some of `ranges`, evenly spread over their bytes.
fn sample_of(ranges: &Ranges) -> Ranges {
    let spacing = (ranges.bytes() / SAMPLES).max(SAMPLE_BYTES);
    let (mut sample, mut before) = (Vec::new(), 0);
    for range in ranges.iter() {
        let after = before + (range.end - range.start);
        for start in (before / spacing * spacing..after).step_by(spacing as usize) {
            let [from, to] =
                [start, start + SAMPLE_BYTES].map(|at| at.clamp(before, after) - before);
            sample.push(range.start + from..range.start + to);
        }
        before = after;
    }
    sample.into_iter().collect()
}

fn read_all(tree: &PlannedTree, ranges: &Ranges) -> Result<Vec<u8>, Option<Error>> {
    let mut bytes = Vec::with_capacity(ranges.bytes() as usize);
    let add = |piece: Vec<u8>, _| {
        bytes.extend(piece);
        Ok(())
    };
    read_pieces(tree, ranges, add).map(|()| bytes)
}

/// Hands `take` these bytes of a tree in pieces, each with whether it is the last.
fn read_pieces(
    tree: &PlannedTree,
    ranges: &Ranges,
    mut take: impl FnMut(Vec<u8>, bool) -> Result<(), Option<Error>>,
) -> Result<(), Option<Error>> {
    let (mut unsent, mut piece, mut start) = (ranges.bytes() as usize, Vec::new(), 0);
    for (run, source) in tree.layout.runs().iter().zip(&tree.sources) {
        let end = start + run.bytes() as u32;
        for range in ranges.within(start..end) {
            let mut reader = source.read_from(run.offset() + u64::from(range.start - start))?;
            let mut left = range.len();
            while left > 0 {
                let (at, more) = (piece.len(), left.min(PIECE_BYTES - piece.len()));
                piece.resize(at + more, 0);
                reader.fill(&mut piece[at..])?;
                (left, unsent) = (left - more, unsent - more);
                if piece.len() == PIECE_BYTES || unsent == 0 {
                    take(std::mem::take(&mut piece), unsent == 0)?;
                }
            }
        }
        start = end;
    }
    Ok(())
}
