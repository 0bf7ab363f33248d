//! One origin's side of an upload: sends it what it lacks, then gets a receipt for each commit.
//!
//! Each origin has its own link and its own reader. They meet only on the [`Board`].

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use ridgeline_control::LinkError;
use ridgeline_proof::{Hash, Member, Receipt, Signed, UploadId};
use ridgeline_registry_client::limits::back_off;
use ridgeline_upload::limits::{BUILDING_LEVEL, REQUEST_TREES_MAX, TREE_BYTES_MAX};
use ridgeline_upload::{Offered, Refused, Request, Success};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::board::Board;
use crate::derivations::Using;
use crate::limits::{
    CENSUS_PAUSE, EAGER_BYTES_MAX, PATIENCE, RETRY_PAUSE, SEAL_TIME_PER_TREE, SEND_WINDOW_BYTES,
    SEND_WINDOW_TREES,
};
use crate::line::Line;
use crate::plan::{Plan, PlannedTree};
use crate::reading::{Lacking, Means, Task, cut, cut_whole, prepare};
use crate::{Error, Fault, Publisher};

/// A commit that needs receipts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Job {
    /// Which of the plan's bindings.
    pub(crate) bindings: Range<usize>,
    /// When the registry last refused their receipts.
    pub(crate) refused: Option<Instant>,
}

/// An origin's receipt for a job.
pub(crate) struct Vouch {
    pub(crate) job: Job,
    pub(crate) receipt: Signed<Receipt>,
    /// Whether the origin has yet to copy its group's earlier trees.
    pub(crate) is_new: bool,
}

/// What an origin's task tells the upload.
pub(crate) enum Event {
    /// It has this many of the plan's bytes on disk.
    Stored {
        bytes: u64,
        all: bool,
    },
    /// It lacked this many more bytes that it could not make itself.
    Lacked(u64),
    /// This many more were sent to it.
    Sent(u64),
    Receipt(Vouch),
    /// It refuses, or has been failing for too long. A later event of another kind ends this.
    Down(Fault),
    /// No origin could do better.
    Fatal(Error),
}

/// An origin's answers to offers.
struct Surveyed {
    lacking: Vec<Lacking>,
    /// Whether it has said that the whole plan would fit.
    has_room: bool,
}

pub(crate) enum Failure {
    Origin(Fault),
    Fatal(Error),
}

impl<T: Into<Fault>> From<T> for Failure {
    fn from(fault: T) -> Self {
        Self::Origin(fault.into())
    }
}

/// The task for one origin.
pub(crate) struct Replica {
    pub(crate) publisher: Publisher,
    pub(crate) origin: Member,
    /// All origins of the upload, and this one's place among them.
    pub(crate) group: Arc<[Member]>,
    pub(crate) number: usize,
    pub(crate) board: watch::Sender<Board>,
    /// `None` for a dry run.
    pub(crate) upload: Option<UploadId>,
    /// That of the account.
    pub(crate) serial: u64,
    pub(crate) plan: Arc<Plan>,
    pub(crate) jobs: watch::Receiver<Option<Job>>,
    pub(crate) report: Box<dyn Fn(Event) + Send + Sync>,
    pub(crate) headway: Mutex<Headway>,
}

/// How far an origin has come.
#[derive(Default)]
pub(crate) struct Headway {
    /// The most trees that it is known to have had. Sending lost ones again is not progress.
    most_held: Option<usize>,
    failing_since: Option<Instant>,
    /// The trees that it has on this link, and their length.
    held: (usize, u64),
}

impl Replica {
    /// Keeps trying until the upload ends or the origin has refused for good.
    pub(crate) async fn run(mut self) {
        while let Err(failure) = self.session().await {
            self.board.send_modify(|board| board.forget(self.number));
            let fault = match self.blame(failure) {
                Failure::Fatal(error) => return (self.report)(Event::Fatal(error)),
                Failure::Origin(fault) => fault,
            };
            tracing::debug!(origin = %self.origin.id, %fault, "an upload link failed");
            let failing_for =
                self.headway.get_mut().failing_since.get_or_insert_with(Instant::now).elapsed();
            let is_overdue = failing_for >= self.publisher.patience;
            // Sending lost trees yet again would end the fault, perhaps each time before another origin's
            // begins. The upload would then never fail, and so never start anew.
            let is_futile = failing_for >= self.publisher.patience.min(PATIENCE)
                && self.plan.is_lost_tree(&fault);
            if fault.is_lasting() || is_futile {
                return (self.report)(Event::Down(fault));
            }
            if matches!(fault, Fault::Stalled(_)) || is_overdue {
                (self.report)(Event::Down(fault));
            }
            tokio::time::sleep(back_off(RETRY_PAUSE, failing_for)).await;
        }
    }

    /// Some refusals are not the origin's fault.
    fn blame(&self, failure: Failure) -> Failure {
        match failure {
            Failure::Origin(Fault::Refused(Refused::Revoked)) => {
                Failure::Fatal(Error::Revoked(self.publisher.key()))
            }
            Failure::Origin(Fault::Refused(Refused::Mismatch(root))) => {
                let tree = self.plan.trees.iter().find(|tree| tree.root == root);
                tree.map_or(LinkError::Malformed.into(), |tree| Failure::Fatal(culprit(tree)))
            }
            other => other,
        }
    }

    async fn session(&mut self) -> Result<(), Failure> {
        let Publisher { lines, identity, .. } = &self.publisher;
        let mut line = lines.open(identity, &self.origin).await?;
        let Err(failure) = self.converse(&mut line).await else { return Ok(()) };
        if !matches!(failure, Failure::Origin(Fault::Refused(_))) {
            line.close();
        }
        Err(failure)
    }

    async fn converse(&mut self, line: &mut Line) -> Result<(), Failure> {
        let mut lacking = self.survey(line).await?;
        lacking.sort_by_key(|it| self.plan.derivations.rank(it.tree));
        let is_brief = self.plan.bytes() <= EAGER_BYTES_MAX && !self.plan.has_release();
        if is_brief || line.halves().0.level() < BUILDING_LEVEL {
            lacking.iter_mut().for_each(|it| it.means = Means::Raw);
        }
        if self.upload.is_none() {
            let tasks = self.prepare(line, lacking).await?;
            (self.report)(Event::Lacked(sent_for(&tasks)));
            self.note_stored(tasks.iter().map(|task| task.lacking.tree));
            return Ok(());
        }
        while !lacking.is_empty() {
            let mut tasks = self.prepare_window(line, &mut lacking).await?;
            while !tasks.is_empty() {
                let left = self.transfer(line, tasks).await?;
                tasks =
                    self.prepare(line, left.into_iter().map(|task| task.lacking).collect()).await?;
            }
        }
        self.jobs.mark_changed();
        while self.jobs.changed().await.is_ok() {
            let Some(job) = self.jobs.borrow_and_update().clone() else { continue };
            self.vouch(line, job).await?;
        }
        Ok(())
    }

    /// Gets a receipt. A new origin is asked again until it is whole, or the job is over.
    async fn vouch(&mut self, line: &mut Line, job: Job) -> Result<(), Failure> {
        let began = Instant::now();
        loop {
            let vouch = self.get_receipt(line, &job).await?;
            let is_new = vouch.is_new;
            self.headway.get_mut().failing_since = None;
            (self.report)(Event::Receipt(vouch));
            if !is_new {
                return Ok(());
            }
            if began.elapsed() >= self.publisher.patience {
                (self.report)(Event::Down(Fault::NotWhole));
                return Ok(());
            }
            if timeout(CENSUS_PAUSE, self.jobs.changed()).await.is_ok() {
                self.jobs.mark_changed();
                return Ok(());
            }
        }
    }

    /// Finds what the origin lacks, and makes sure that it has room before any of that is sent.
    async fn survey(&mut self, line: &mut Line) -> Result<Vec<Lacking>, Failure> {
        self.headway.get_mut().held = (0, 0);
        if self.headway.get_mut().failing_since.is_some() {
            // An origin drops a revoked key's long requests unread, and explains only a short one.
            self.offer(line, Vec::new(), None).await?;
        }
        let mut weigh = None;
        if self.plan.bytes() <= EAGER_BYTES_MAX {
            cut_whole(&self.plan).await.map_err(Failure::Fatal)?;
            weigh = Some(Request::Weigh {
                trees: self.plan.trees.len() as u64,
                bytes: self.plan.bytes(),
            });
        }
        let trees = self.plan.trees.iter().map(|tree| Vec::from_iter(tree.original()));
        let trees = trees.enumerate().map(|(at, sources)| (at, sources, Means::Parcel(Using::All)));
        let Surveyed { lacking, has_room } = self.offer(line, trees.collect(), weigh).await?;
        match if has_room { Ok(()) } else { self.weigh(line, &lacking).await } {
            // It may fit once the bytes that the origin already has are left out.
            Err(Fault::Refused(Refused::OverQuota { .. } | Refused::Disk(_))) => {}
            weighed => return Ok(weighed.map(|()| lacking)?),
        }
        let lacking = self.look_closer(line, lacking).await?;
        self.weigh(line, &lacking).await?;
        Ok(lacking)
    }

    /// Offers trees of the plan, each with the stored trees that are known to have some of it. A
    /// request to `weigh` goes along with the first offer.
    async fn offer(
        &mut self,
        line: &mut Line,
        trees: Vec<(usize, Vec<Hash>, Means)>,
        mut weigh: Option<Request>,
    ) -> Result<Surveyed, Fault> {
        let plan = self.plan.clone();
        let mut lacking = Vec::new();
        let mut has_room = false;
        // An upload with no trees still begins with an offer.
        for start in (0..trees.len().max(1)).step_by(REQUEST_TREES_MAX) {
            let batch = &trees[start..trees.len().min(start + REQUEST_TREES_MAX)];
            let offered = batch.iter().map(|(at, sources, _)| {
                let PlannedTree { root, sketch, .. } = &plan.trees[*at];
                Offered { root: *root, sketch: sketch.lock().clone(), sources: sources.clone() }
            });
            let offered: Vec<_> = offered.collect();
            let offer =
                Request::Offer { upload: self.upload, serial: self.serial, trees: offered.clone() };
            let weigh = weigh.take();
            let requests = Vec::from_iter([&offer].into_iter().chain(&weigh));
            let mut replies = line.call_each(&requests, self.publisher.patience).await?;
            has_room |= replies.get(1).is_some_and(Result::is_ok);
            let needs = match replies.remove(0)? {
                Success::Lacking(needs) if needs.len() == batch.len() => needs,
                _ => return Err(LinkError::Malformed.into()),
            };
            let mut here = Vec::new();
            for ((&(at, _, means), Offered { root, sketch, .. }), need) in
                batch.iter().zip(offered).zip(needs)
            {
                match need {
                    None => here.push(at),
                    Some(need) if need.ranges.end() > sketch.bytes() => {
                        return Err(LinkError::Malformed.into());
                    }
                    // There are no bytes to send for a copy. The origin may yet repair its original.
                    Some(need) if need.ranges.end() > 0 && plan.trees[at].original().is_some() => {
                        return Err(Refused::Lacking(root).into());
                    }
                    Some(need) => lacking.push(Lacking::new(at, &sketch, need, means)),
                }
            }
            self.board.send_modify(|board| {
                here.iter().for_each(|&tree| board.settle(self.number, tree, true));
            });
            self.note_stored(here);
        }
        Ok(Surveyed { lacking, has_room })
    }

    /// Offers again, as chunks, the runs that the origin did not know whole.
    async fn look_closer(
        &mut self,
        line: &mut Line,
        lacking: Vec<Lacking>,
    ) -> Result<Vec<Lacking>, Failure> {
        let (mut lacking, uncut): (Vec<_>, Vec<_>) =
            lacking.into_iter().partition(|it| it.uncut.is_empty());
        if !uncut.is_empty() {
            cut(&self.plan, &uncut).await.map_err(Failure::Fatal)?;
            let again = uncut.into_iter().map(|it| (it.tree, it.need.sources, it.means)).collect();
            lacking.extend(self.offer(line, again, None).await?.lacking);
        }
        Ok(lacking)
    }

    async fn weigh(&self, line: &mut Line, lacking: &[Lacking]) -> Result<(), Fault> {
        if lacking.is_empty() {
            return Ok(());
        }
        let weigh = Request::Weigh { trees: lacking.len() as u64, bytes: bytes_of(lacking) };
        line.call(&weigh, self.publisher.patience).await.map(drop)
    }

    /// Takes the first of the `lacking` trees, until enough is to be sent for them.
    async fn prepare_window(
        &mut self,
        line: &mut Line,
        lacking: &mut Vec<Lacking>,
    ) -> Result<Vec<Task>, Failure> {
        let mut tasks = Vec::new();
        while !lacking.is_empty()
            && tasks.len() < SEND_WINDOW_TREES
            && sent_for(&tasks) + (TREE_BYTES_MAX as u64) < SEND_WINDOW_BYTES
        {
            let mut bytes = 0;
            let fits = |it: &&Lacking| {
                bytes += u64::from(it.need.ranges.bytes());
                bytes <= SEND_WINDOW_BYTES
            };
            let next = Vec::from_iter(lacking.drain(..lacking.iter().take_while(fits).count()));
            tasks.extend(self.prepare(line, next).await?);
        }
        Ok(tasks)
    }

    /// Works out how these trees are to go, and in which order.
    async fn prepare(
        &mut self,
        line: &mut Line,
        lacking: Vec<Lacking>,
    ) -> Result<Vec<Task>, Failure> {
        let mut tasks = prepare(&self.plan, lacking).await;
        let uncut = tasks.extract_if(.., |task| task.is_worth_cutting());
        let uncut = Vec::from_iter(uncut.map(|task| task.lacking));
        if !uncut.is_empty() {
            let cut = self.look_closer(line, uncut).await?;
            tasks.extend(prepare(&self.plan, cut).await);
        }
        tasks.sort_by_key(|task| self.plan.derivations.rank(task.lacking.tree));
        Ok(tasks)
    }

    pub(crate) fn note_stored(&self, trees: impl IntoIterator<Item = usize>) {
        let Headway { most_held, failing_since, held: (held, bytes) } = &mut *self.headway.lock();
        for tree in trees {
            *held += 1;
            *bytes += self.plan.trees[tree].layout.bytes() as u64;
        }
        if Some(*held) > *most_held {
            *most_held = Some(*held);
            *failing_since = None;
            (self.report)(Event::Stored { bytes: *bytes, all: *held == self.plan.trees.len() });
        }
    }

    async fn get_receipt(&self, line: &mut Line, job: &Job) -> Result<Vouch, Failure> {
        let bindings = &self.plan.bindings[job.bindings.clone()];
        let trees: u32 = bindings.iter().map(|binding| binding.trees.len() as u32 - 1).sum();
        let patience = self.publisher.patience + SEAL_TIME_PER_TREE * trees;
        let seal = Request::Seal(bindings.to_vec());
        let mut requests = vec![&seal];
        // A long seal could outlast the challenge.
        if self.plan.trees.is_empty()
            || self.plan.bytes() > EAGER_BYTES_MAX
            || job.refused.is_some()
        {
            line.call(requests.remove(0), patience).await?;
        }
        let sign =
            Request::Sign(self.publisher.challenge(job.refused).await.map_err(Failure::Fatal)?);
        requests.push(&sign);
        let mut last = Success::Done;
        for reply in line.call_each(&requests, patience).await? {
            last = reply?;
        }
        match last {
            Success::Receipt(receipt) => Ok(Vouch { job: job.clone(), receipt, is_new: false }),
            Success::ReceiptOfNewOrigin(receipt) => {
                Ok(Vouch { job: job.clone(), receipt, is_new: true })
            }
            _ => Err(LinkError::Malformed.into()),
        }
    }
}

fn sent_for(tasks: &[Task]) -> u64 {
    tasks.iter().map(|task| u64::from(task.derivation.sent.bytes())).sum()
}

fn bytes_of(lacking: &[Lacking]) -> u64 {
    lacking.iter().map(|it| u64::from(it.need.ranges.bytes())).sum()
}

/// Names the file that made a tree's bytes differ from its root, as far as can be told.
fn culprit(tree: &PlannedTree) -> Error {
    let known = tree.sources.iter().find_map(|source| source.check_unchanged().err());
    known.unwrap_or_else(|| Error::Changed(tree.sources[0].item.name.clone()))
}
