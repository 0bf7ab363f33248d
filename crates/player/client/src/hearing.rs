//! Testing one edge's unsigned word against other edges.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ridgeline_proof::Time;
use ridgeline_wire::Refusal;
use tokio::time::timeout;

use crate::Error;
use crate::choice::{Claim, Condition};
use crate::effort::{Effort, Pause};
use crate::error::Fault;
use crate::limits::{LINKS_MAX, NEXT_WITNESS_AFTER, OTHER_EDGE_WITHIN, REVIEW_EVERY};
use crate::link::EdgeLink;

/// A claim that stands only if no other edge can answer.
#[derive(Debug)]
pub(crate) struct Hearing<T> {
    claim: Claim,
    claimant: usize,
    /// What the call returns if it stands.
    pub verdict: Result<T, Error>,
    began: Time,
    /// How long after that it stands.
    patience: Duration,
    pause: Pause,
    /// The edges that were asked, those that have failed once, and those that are asked no more.
    asked: Vec<usize>,
    failed: Vec<usize>,
    dismissed: Vec<usize>,
}

impl<T> Hearing<T> {
    pub fn new(claim: Claim, claimant: usize, verdict: Result<T, Error>) -> Self {
        let (began, patience, pause) = (Time::now(), Duration::ZERO, Pause::default());
        let (asked, failed, dismissed) = Default::default();
        Self { claim, claimant, verdict, began, patience, pause, asked, failed, dismissed }
    }

    /// Does not hold this time against the witnesses, who did not cause the delay.
    pub fn excuse(&mut self, time: Duration) {
        self.began += time;
    }

    /// Does `work` on other edges until one answers. `None` if the claim stands.
    pub async fn next<A, Work: Future<Output = Result<A, Fault>>>(
        &mut self,
        effort: &Effort<'_>,
        mut work: impl FnMut(Arc<EdgeLink>) -> Work,
    ) -> Result<Option<(Arc<EdgeLink>, Result<A, Fault>)>, Error> {
        let edges = &effort.shared.edges;
        let patience_max = (effort.shared.config.timeout / 2).max(OTHER_EDGE_WITHIN);
        let (mut answers, mut links) = (FuturesUnordered::new(), Vec::<Arc<EdgeLink>>::new());
        let mut next_witness = Time::ZERO;
        loop {
            let now = Time::now();
            if !self.asked.is_empty() && now - self.began >= self.patience {
                let silent = self.asked.iter().filter(|edge| !self.dismissed.contains(edge));
                silent.for_each(|&edge| edges.note_tardy(now, edge));
                return Ok(None);
            }
            if now >= next_witness && links.len() < LINKS_MAX {
                let skipped = links.iter().map(|link| link.edge).chain(self.dismissed.clone());
                match edges.witness(now, self.claim, self.claimant, &Vec::from_iter(skipped)) {
                    Some((link, wait)) => {
                        self.patience = self.patience.max(wait.min(patience_max));
                        self.asked.push(link.edge);
                        links.push(link.clone());
                        answers.push(work(link.clone()).map(|answer| (link, answer)));
                    }
                    None if links.is_empty() => return Ok(None),
                    None => {}
                }
                next_witness = now + NEXT_WITNESS_AFTER;
            }
            let answer = async {
                match answers.next().await {
                    Some(answer) => answer,
                    None => std::future::pending().await,
                }
            };
            let wait = if links.is_empty() { next_witness - now } else { REVIEW_EVERY };
            let heard = timeout(wait, answer).await;
            // While the player was paused or starved, no witness could be heard.
            self.excuse((Time::now() - now).saturating_sub(wait + REVIEW_EVERY));
            if let Ok((link, answer)) = heard {
                let fault = answer.as_ref().err().copied().filter(|fault| !fault.is_answer());
                let Some(fault) = fault else { return Ok(Some((link, answer))) };
                links.retain(|other| other.edge != link.edge);
                edges.blame(&link, fault);
                self.note(&link, fault);
                if fault == Fault::Broken(ErrorKind::ConnectionRefused) {
                    edges.note_tardy(Time::now(), link.edge);
                }
                next_witness = Time::now() + self.pause.take();
            }
            let now = Time::now();
            let is_at_work = |link: &Arc<EdgeLink>| {
                !self.failed.contains(&link.edge)
                    && link.traffic(now).is_greeted
                    && edges.condition(now, link) != Condition::Silent
            };
            if links.iter().any(is_at_work) {
                self.extend();
            }
            let left = effort.time_left(now);
            if self.claim == Claim::Denial {
                left?;
                effort.outlasts_a_crowd(now - self.began)?;
            }
        }
    }

    /// Whether a denial has been heard.
    pub fn is_of_denial(&self) -> bool {
        self.claim != Claim::Binding
    }

    /// Takes a witness's denial, and fails with it if that settles the matter. Where one edge says
    /// "not found" and another "revoked", only a third can.
    pub fn join(&mut self, link: &EdgeLink, denial: Error) -> Result<(), Error> {
        let is_disputed = matches!(
            (&self.verdict, &denial),
            (Err(Error::NotFound(_)), Error::Revoked(_))
                | (Err(Error::Revoked(_)), Error::NotFound(_))
        );
        if !is_disputed || self.claim != Claim::Denial {
            return Err(denial);
        }
        let cause = "edges disagree on whether the name is absent or revoked".to_owned();
        self.verdict = Err(Error::Unavailable { waited: Time::now() - self.began, cause });
        self.dismissed.push(link.edge);
        self.extend();
        Ok(())
    }

    /// Takes note of what a witness gave in place of an answer.
    pub fn note(&mut self, link: &EdgeLink, fault: Fault) {
        let is_passing = fault.is_busy() || fault.refusal() == Some(Refusal::Stale);
        let is_hopeless = match fault {
            Fault::Broken(kind) => kind == ErrorKind::ConnectionRefused,
            Fault::Lied(_) | Fault::Superseded => true,
            Fault::Refused(_) | Fault::TurnedAway(_) => {
                self.claim != Claim::Denial || fault.is_answer()
            }
            _ => false,
        };
        if is_passing {
            self.extend();
        } else if is_hopeless {
            self.dismissed.push(link.edge);
        } else {
            self.failed.push(link.edge);
        }
    }

    /// A denial does not stand while a witness may yet answer.
    fn extend(&mut self) {
        if self.claim == Claim::Denial {
            self.patience = self.patience.max(Time::now() - self.began + OTHER_EDGE_WITHIN);
        }
    }
}
