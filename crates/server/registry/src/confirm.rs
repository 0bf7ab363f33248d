//! Gathers the seats' word on what the leader tells a client, and gives this seat's own.
//!
//! The calls are made by the replica's own task and not by the publish port's, so that they can use the
//! links that are kept open between replicas.

use std::convert::Infallible;
use std::io;

use futures_util::future::join_all;
use ridgeline_durable::blocking;
use ridgeline_proof::KeyId;
use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_registry_client::limits::CONFIRMED_CHANGES_MAX;
use ridgeline_registry_client::{ChangeId, Confirmation, Finding, Life, Question, Reading};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use crate::cosign::Subject;
use crate::limits::{
    CALL_TIMEOUT, CONFIRMATIONS_MAX, CONFIRMED_LAG_MAX, CONFIRMED_PAGES_MAX, READINGS_MAX,
    TRANSFER_TIMEOUT,
};
use crate::node::Node;
use crate::state::{Names, State};

/// What a seat is asked to confirm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Matter {
    Done(
        #[serde(
            deserialize_with = "ridgeline_proof::codec::at_most::<CONFIRMED_CHANGES_MAX, _, _>"
        )]
        Vec<ChangeId>,
    ),
    Question(Question),
    /// In the state after this entry of the log.
    Reading(u64, Reading),
}

/// A matter, with what this replica has found if it has looked already.
type Case = (Matter, Option<Finding>);

type Waiting<T> = (T, oneshot::Sender<Confirmation>);

/// Each link has one request at a time, which bounds this.
struct Queue<T> {
    sender: mpsc::UnboundedSender<Waiting<T>>,
    receiver: Mutex<mpsc::UnboundedReceiver<Waiting<T>>>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { sender, receiver: Mutex::new(receiver) }
    }
}

impl<T> Queue<T> {
    async fn ask(&self, about: T) -> Option<Confirmation> {
        let (reply, replied) = oneshot::channel();
        self.sender.send((about, reply)).ok()?;
        // Nothing takes from the queue once the replica has failed.
        timeout(2 * TRANSFER_TIMEOUT, replied).await.ok()?.ok()
    }

    /// Each worker takes up to `most` requests at a time, and confirms them as one matter.
    async fn serve(
        &self,
        node: &Node,
        workers: usize,
        most: usize,
        case: fn(Vec<T>) -> Case,
    ) -> Infallible {
        let worker = |_| async {
            loop {
                let mut batch = Vec::new();
                self.receiver.lock().await.recv_many(&mut batch, most).await;
                let (subjects, replies): (Vec<_>, Vec<_>) =
                    batch.into_iter().filter(|(_, reply)| !reply.is_closed()).unzip();
                if !replies.is_empty()
                    && let Some(said) = node.gather_confirmation(case(subjects)).await
                {
                    for reply in replies {
                        let _ = reply.send(said.clone());
                    }
                }
            }
        };
        join_all((0..workers).map(worker)).await.remove(0)
    }
}

/// The clients that wait for the seats' word.
#[derive(Default)]
pub(crate) struct Confirmer {
    changes: Queue<ChangeId>,
    questions: Queue<Question>,
    readings: Queue<Case>,
}

impl Confirmer {
    /// The word on a change that this replica has applied.
    pub(crate) async fn change(&self, mark: ChangeId) -> Option<Confirmation> {
        self.changes.ask(mark).await
    }

    pub(crate) async fn question(&self, question: Question) -> Option<Confirmation> {
        self.questions.ask(question).await
    }

    /// The word on what this replica has found in the state after the entry at `sequence`.
    pub(crate) async fn reading(
        &self,
        sequence: u64,
        reading: Reading,
        found: Finding,
    ) -> Option<Confirmation> {
        self.readings.ask((Matter::Reading(sequence, reading), Some(found))).await
    }
}

pub(crate) async fn run(node: &Node) -> Infallible {
    let Confirmer { changes, questions, readings } = &node.confirmer;
    let done = |marks| (Matter::Done(marks), None);
    let question = |mut one: Vec<_>| (Matter::Question(one.remove(0)), None);
    tokio::select! {
        biased;
        never = changes.serve(node, CONFIRMATIONS_MAX, CONFIRMED_CHANGES_MAX, done) => never,
        never = questions.serve(node, CONFIRMATIONS_MAX, 1, question) => never,
        never = readings.serve(node, READINGS_MAX, 1, |mut one| one.remove(0)) => never,
    }
}

impl Node {
    async fn gather_confirmation(&self, (matter, found): Case) -> Option<Confirmation> {
        let limit = match matter {
            Matter::Done(_) => self.patience(CALL_TIMEOUT),
            Matter::Question(_) | Matter::Reading(..) => TRANSFER_TIMEOUT,
        };
        let finding = match found {
            Some(finding) => finding,
            None => self.find(matter.clone()).await?,
        };
        let ledger = self.state.ledger();
        let seating = ledger.seats().in_force.clone()?;
        let subject = Subject::Finding { sequence: ledger.sequence(), matter };
        let others = timeout(limit, self.gather_cosignatures(&seating, &subject, &finding)).await;
        let mut signatures = others.ok().flatten().unwrap_or(Cosignatures(Vec::new()));
        signatures.0.push(Cosignature::sign(self.identity.secret(), &finding));
        Some(Confirmation { finding, seating, signatures })
    }

    /// This seat's signature on what it finds, once it has applied the entry at `sequence`.
    pub(crate) async fn sign_finding(&self, sequence: u64, matter: Matter) -> Option<Cosignature> {
        let wait = self.joined()?.raft.wait(Some(self.patience(CALL_TIMEOUT)));
        wait.applied_index_at_least(Some(sequence), "a confirmation").await.ok()?;
        Some(Cosignature::sign(self.identity.secret(), &self.find(matter).await?))
    }

    async fn find(&self, matter: Matter) -> Option<Finding> {
        let ledger = self.trusted_ledger().ok()?;
        match matter {
            Matter::Done(mut marks) => {
                // See `ChangeId::of_revocation`.
                marks.retain(|mark| {
                    ledger.has_done(*mark) || ledger.tables.is_revoked(KeyId(mark.0))
                });
                Some(Finding::Done(marks))
            }
            Matter::Reading(sequence, reading) => self.find_reading(sequence, reading).await,
            Matter::Question(question) => {
                let state = self.state.clone();
                blocking(move || state.read(|_, names| answer(&state, names, &question)))
                    .await
                    .ok()?
            }
        }
    }
}

fn answer(state: &State, names: &Names, question: &Question) -> io::Result<Option<Finding>> {
    match question {
        Question::States(wanted) => Ok(Some(Finding::of(question, &names.look_up(wanted)?))),
        Question::Life(name) => Ok(Some(Finding::of(question, &names.find(name)?))),
        Question::Page { size, .. } if *size < state.catalogue_size_ago(CONFIRMED_LAG_MAX) => {
            Ok(None)
        }
        Question::Page { size, span, after, until } => {
            let is_covered = |name: &_| until.as_ref().is_none_or(|until| name <= until);
            let mut after = after.clone();
            let mut kept = Vec::new();
            for _ in 0..CONFIRMED_PAGES_MAX {
                let mut page = names.survey(span, 0..*size, after.as_ref())?;
                page.names.retain(|it| it.life != Life::Gone && is_covered(&it.binding.name));
                kept.extend(page.names);
                match page.next {
                    Some(next) if is_covered(&next) && Some(&next) != until.as_ref() => {
                        after = Some(next)
                    }
                    _ => return Ok(Some(Finding::of(question, &kept))),
                }
            }
            Ok(None)
        }
    }
}
