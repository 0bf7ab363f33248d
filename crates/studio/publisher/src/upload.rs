//! One upload: a task for each origin, and the wait for a majority of them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use ridgeline_proof::{Binding, Label, Member, Name, Tables, UploadId, lab, random_bytes};
use ridgeline_registry_client::{
    self as registry, Commit, NameState, Outlook, Part, Refusal, Terms, commit_batches,
};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::board::Board;
use crate::limits::{ATTEMPTS_MAX, LINGER_MIN, LINGER_SHARE, RETRY_PAUSE, ROOM_PATIENCE};
use crate::mend::releases_among;
use crate::plan::Plan;
use crate::publisher::Mode;
use crate::replica::{Event, Job, Replica, Vouch};
use crate::stored::origins_in;
use crate::{Error, Fault, Progress, Publisher, Stage};

/// What one origin took in one attempt.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    /// The payload bytes that it neither had nor could make.
    pub(crate) lacked: u64,
    /// What it was sent for those.
    pub(crate) sent: u64,
}

/// What is known of one origin.
struct Standing {
    origin: Member,
    stored_bytes: u64,
    traffic: Traffic,
    has_all: bool,
    receipt: Option<Vouch>,
    fault: Option<Fault>,
}

impl Standing {
    fn receipt_for(&self, job: &Job) -> Option<&Vouch> {
        self.receipt.as_ref().filter(|vouch| vouch.job == *job)
    }
}

/// How the batches of an upload go to the registry.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sending {
    /// Each is bound as it arrives.
    Commits,
    /// None is bound until the last has arrived.
    Staged,
}

/// An upload under way. Dropping it stops all sending.
pub(crate) struct Upload {
    publisher: Publisher,
    id: UploadId,
    group: Label,
    plan: Arc<Plan>,
    /// The bound on bytes for the claim.
    lengths_max: Option<u64>,
    /// When the registry first found too little room.
    short_of_room_since: Option<Instant>,
    total_bytes: u64,
    origins: Vec<Standing>,
    majority: usize,
    began: Instant,
    jobs: watch::Sender<Option<Job>>,
    /// Bounded by the plan: each tree and each frame gives a few events for each origin.
    events: mpsc::UnboundedReceiver<(usize, Event)>,
    _tasks: JoinSet<()>,
}

impl Upload {
    pub(crate) fn start(
        publisher: &Publisher,
        plan: Arc<Plan>,
        (tables, group): (&Tables, &Label),
        mode: Mode,
    ) -> Result<Self, Error> {
        if mode == Mode::Real {
            publisher.registry().check_may_change()?;
        }
        let serial = publisher.account(tables)?.serial;
        let mut origins = origins_in(tables, group)?;
        if lab::planted("ack-one-replica") {
            origins.truncate(1);
        }
        let id = UploadId(random_bytes());
        let (jobs, (reports, events)) = (watch::Sender::new(None), mpsc::unbounded_channel());
        let members = Arc::<[Member]>::from(&origins[..]);
        let board = watch::Sender::new(Board::new(publisher.patience, Instant::now()));
        let tasks = origins.iter().enumerate().map(|(number, origin)| {
            let reports = reports.clone();
            let replica = Replica {
                publisher: publisher.clone(),
                origin: origin.clone(),
                group: members.clone(),
                number,
                board: board.clone(),
                upload: (mode == Mode::Real).then_some(id),
                serial,
                plan: plan.clone(),
                jobs: jobs.subscribe(),
                report: Box::new(move |event| _ = reports.send((number, event))),
                headway: Default::default(),
            };
            replica.run()
        });
        let standing = |origin| Standing {
            origin,
            stored_bytes: 0,
            traffic: Traffic::default(),
            has_all: false,
            receipt: None,
            fault: None,
        };
        Ok(Self {
            _tasks: tasks.collect(),
            publisher: publisher.clone(),
            id,
            group: group.clone(),
            lengths_max: Some(publisher.quota(tables)?.live.bytes),
            short_of_room_since: None,
            total_bytes: plan.bytes(),
            plan,
            majority: origins.len() / 2 + 1,
            origins: origins.into_iter().map(standing).collect(),
            began: Instant::now(),
            jobs,
            events,
        })
    }

    pub(crate) fn id(&self) -> UploadId {
        self.id
    }

    /// What each origin took.
    pub(crate) fn sent(&self) -> impl Iterator<Item = Traffic> {
        self.origins.iter().map(|origin| origin.traffic)
    }

    /// Returns when a majority has every tree on disk.
    pub(crate) async fn store(&mut self) -> Result<(), Error> {
        self.wait_for(self.majority, |origin| origin.has_all).await
    }

    /// Commits the plan's bindings in order.
    pub(crate) async fn commit(&mut self) -> Result<(), Error> {
        let plan = self.plan.clone();
        let is_large = commit_batches(&plan.bindings).nth(1).is_some() && !plan.signs_again();
        if is_large {
            while let Err(error) = self
                .publisher
                .registry()
                .claim_within(self.id, &plan.bindings, self.lengths_max)
                .await
            {
                self.find_room(error.into()).await?;
            }
        }
        self.list_standing_files().await?;
        if is_large && self.stage().await? {
            return Ok(());
        }
        self.send_batches(Sending::Commits).await
    }

    /// Has the registry bind all the names or none, whatever becomes of this process. False if it has yet to be upgraded.
    async fn stage(&mut self) -> Result<bool, Error> {
        match self.send_batches(Sending::Staged).await {
            Err(error) if error.refusal() == Some(&Refusal::NotUpgraded) => return Ok(false),
            staged => staged?,
        }
        let lasts = commit_batches(&self.plan.bindings).filter_map(|batch| batch.last());
        let lasts = Vec::from_iter(lasts.map(|binding| binding.name.clone()));
        let Outlook { tables, states, .. } = self.publisher.outlook(Vec::new(), &lasts).await?;
        // A name that another key has bound meanwhile keeps that key.
        let is_served =
            |state: &NameState| matches!(state, NameState::Bound(it) if !tables.is_revoked(it.key));
        // It has met a refusal. Another upload will succeed, or be told why not before anything is bound.
        if states.iter().all(is_served) { Ok(true) } else { Err(Refusal::Aborted.into()) }
    }

    async fn send_batches(&mut self, sending: Sending) -> Result<(), Error> {
        let plan = self.plan.clone();
        let count = commit_batches(&plan.bindings).count() as u32;
        let mut start = 0;
        let bytes_of = |bindings: &[Binding]| bindings.iter().map(|it| it.length).sum::<u64>();
        let mut progress =
            Progress { stage: Stage::Committing, done: 0, total: bytes_of(&plan.bindings) };
        (self.publisher.listener)(progress);
        for (number, batch) in (0..).zip(commit_batches(&plan.bindings)) {
            let part = (sending == Sending::Staged).then_some(Part { number, count });
            self.commit_batch(start..start + batch.len(), part).await?;
            start += batch.len();
            progress.done += bytes_of(batch);
            (self.publisher.listener)(progress);
        }
        Ok(())
    }

    /// Lets origins that are only a little behind finish, which spares them a repair.
    pub(crate) async fn linger(&mut self) {
        let time = LINGER_MIN + self.began.elapsed().mul_f64(LINGER_SHARE);
        let all = self.wait_for(self.origins.len(), |it| it.has_all || it.fault.is_some());
        let _ = tokio::time::timeout(time, all).await;
    }

    async fn commit_batch(
        &mut self,
        bindings: Range<usize>,
        part: Option<Part>,
    ) -> Result<(), Error> {
        let mut job = Job { bindings, refused: None };
        let mut stale = 1;
        loop {
            self.jobs.send_replace(Some(job.clone()));
            self.wait_for_receipts(&job).await?;
            let receipts = self.origins.iter().filter_map(|origin| origin.receipt_for(&job));
            let receipts = receipts.map(|vouch| vouch.receipt.clone());
            let bindings = self.plan.bindings[job.bindings.clone()].to_vec();
            tokio::try_join!(
                self.check_files_live(&job.bindings, part.is_some()),
                self.publisher.check_premises(&bindings)
            )?;
            let commit = Commit { upload: self.id, bindings, receipts: receipts.collect() };
            match self.send_commit(commit, part).await.map_err(Error::from) {
                Err(error) if error.is_stale() && stale < ATTEMPTS_MAX => {
                    stale += 1;
                }
                Err(error) => self.find_room(error).await?,
                Ok(()) => return Ok(()),
            }
            job.refused = Some(Instant::now());
        }
    }

    /// Prepares for another try if the registry has found too little room, and the upload fits the
    /// quota all the same. Any other error is given back.
    async fn find_room(&mut self, error: Error) -> Result<(), Error> {
        if !error.refusal().is_some_and(Refusal::is_over_bytes) {
            return Err(error);
        }
        match self.short_of_room_since {
            None => self.short_of_room_since = Some(Instant::now()),
            Some(since) if since.elapsed() < ROOM_PATIENCE => tokio::time::sleep(RETRY_PAUSE).await,
            Some(_) => return Err(error),
        }
        self.lengths_max = self.publisher.weigh(&self.group, &self.plan.bindings).await?;
        Ok(())
    }

    async fn send_commit(
        &mut self,
        commit: Commit,
        part: Option<Part>,
    ) -> Result<(), registry::Error> {
        let client = self.publisher.registry();
        if self.plan.signs_again() {
            return client.sign_again(commit.upload, commit.bindings, commit.receipts).await;
        }
        if let Some(part) = part {
            return client.stage(commit, Terms::clone(&self.publisher.terms), part).await;
        }
        if let Some(next) = self.publisher.next_version.as_ref().filter(|next| next.is_in(&commit))
        {
            return next.commit(&self.publisher, commit, self.plan.standing.len()).await;
        }
        client.publish(commit, Terms::clone(&self.publisher.terms)).await
    }

    /// Records the files of a new release that are live already, and so are in no commit.
    async fn list_standing_files(&mut self) -> Result<(), Error> {
        let Plan { bindings, standing, .. } = &*self.plan;
        let Some(statement) = &self.publisher.terms.statement else { return Ok(()) };
        if bindings.iter().all(|binding| binding.name != statement.name) {
            return Ok(());
        }
        match self.publisher.registry().list_files(self.id, statement, standing).await {
            Err(registry::Error::Refused(Refusal::UnknownName(file))) => {
                return Err(Error::Withdrawn(file));
            }
            outcome => outcome?,
        }
        Ok(())
    }

    /// The registry guards a release's files only from the moment that the release is bound. Until
    /// then a retire or an expiry can take those that are not in the same commit. The leader
    /// refuses the receipts if one comes after them, so this look must follow them.
    async fn check_files_live(&self, commit: &Range<usize>, is_staged: bool) -> Result<(), Error> {
        let Plan { bindings, standing, .. } = &*self.plan;
        if self.plan.signs_again() {
            return Ok(());
        }
        // Far seats would take longer to confirm this than the receipts last. They confirm the look
        // that follows the commit.
        let leader = self.publisher.registry().clone().with_seating(None);
        for release in releases_among(&bindings[commit.clone()]) {
            let bound = if is_staged { 0 } else { commit.start };
            let earlier = bindings[..bound].iter().map(|it| &it.name).chain(standing);
            let files: Vec<_> = earlier.filter(|it| it.is_under(release)).cloned().collect();
            let states = leader.look_up(&files).await?;
            let is_absent = |(_, state): &(Name, NameState)| !matches!(state, NameState::Bound(_));
            if let Some((file, _)) = files.into_iter().zip(states).find(is_absent) {
                return Err(Error::Withdrawn(file));
            }
        }
        Ok(())
    }

    /// Waits until the receipts for `job` are [enough](is_quorum), or cannot become so.
    async fn wait_for_receipts(&mut self, job: &Job) -> Result<(), Error> {
        let so_far = |origin: &Standing| match origin.receipt_for(job) {
            Some(Vouch { is_new: false, .. }) => Answer::Whole,
            Some(_) => Answer::New,
            None => Answer::None,
        };
        let at_best =
            |origin: &Standing| if origin.fault.is_some() { so_far(origin) } else { Answer::Whole };
        while !is_quorum(self.origins.iter().map(so_far)) {
            let has_hope = is_quorum(self.origins.iter().map(at_best));
            let event = if has_hope { self.events.recv().await } else { None };
            let (number, event) = event.ok_or_else(|| self.no_majority())?;
            self.apply(number, event)?;
        }
        Ok(())
    }

    /// Waits until `needed` origins are done, or so many of the rest are down that they cannot be.
    async fn wait_for(
        &mut self,
        needed: usize,
        is_done: impl Fn(&Standing) -> bool,
    ) -> Result<(), Error> {
        while self.origins.iter().filter(|origin| is_done(origin)).count() < needed {
            let hopeful = self.origins.iter().filter(|it| is_done(it) || it.fault.is_none());
            let event = if hopeful.count() < needed { None } else { self.events.recv().await };
            let (number, event) = event.ok_or_else(|| self.no_majority())?;
            self.apply(number, event)?;
        }
        Ok(())
    }

    fn apply(&mut self, number: usize, event: Event) -> Result<(), Error> {
        let origin = &mut self.origins[number];
        if !matches!(event, Event::Sent(_)) {
            origin.fault = None;
        }
        match event {
            Event::Stored { bytes, all } => {
                (origin.stored_bytes, origin.has_all) = (bytes, all);
                self.report_progress();
            }
            Event::Lacked(bytes) => origin.traffic.lacked += bytes,
            Event::Sent(bytes) => origin.traffic.sent += bytes,
            Event::Receipt(vouch) => origin.receipt = Some(vouch),
            Event::Down(fault) => origin.fault = Some(fault),
            Event::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    fn report_progress(&self) {
        let mut stored: Vec<_> = self.origins.iter().map(|origin| origin.stored_bytes).collect();
        stored.sort_unstable();
        let done = stored[stored.len() - self.majority];
        (self.publisher.listener)(Progress {
            stage: Stage::Uploading,
            done,
            total: self.total_bytes,
        });
    }

    fn no_majority(&mut self) -> Error {
        let origins = self.origins.len();
        let faults =
            self.origins.iter_mut().filter_map(|it| Some((it.origin.id.clone(), it.fault.take()?)));
        Error::NoMajority { needed: self.majority, origins, faults: faults.collect() }
    }
}

/// Whether an origin has given a receipt, and as what.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    None,
    New,
    Whole,
}

/// A new origin makes its group no safer until it has copied the earlier trees, so a majority of the
/// others must have signed. With the new ones' receipts, that is also the majority that the registry wants.
fn is_quorum(group: impl Iterator<Item = Answer>) -> bool {
    let group = Vec::from_iter(group);
    let count = |wanted| group.iter().filter(|&&answer| answer == wanted).count();
    count(Answer::Whole) > count(Answer::None)
}

#[cfg(test)]
mod tests {
    use super::Answer::{New, None, Whole};
    use super::*;

    #[test]
    fn a_new_origin_counts_neither_for_a_majority_nor_against_one() {
        let cases: [(&[Answer], bool); 7] = [
            (&[Whole, Whole, None], true),
            (&[Whole, None, None], false),
            (&[Whole, New, None], false),
            (&[None, New, New], false),
            (&[Whole, New, New], true),
            (&[Whole, None, None, New, New], false),
            (&[Whole, Whole, None, New, New], true),
        ];
        for (group, expected) in cases {
            assert_eq!(is_quorum(group.iter().copied()), expected, "{group:?}");
        }
    }
}
