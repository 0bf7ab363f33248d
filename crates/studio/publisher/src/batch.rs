//! Lets small publishes that overlap share one upload and one commit.
//!
//! A small publish costs round trips and syncs, hardly bytes. So a call that finds the lanes busy
//! waits, and whichever caller gets the next free lane takes all who are waiting along. No call waits
//! for company, and the heavier the load, the more each upload carries.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::slice::from_ref;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use ridgeline_durable::blocking;
use ridgeline_registry_client::{NameState, Refusal, Terms, Usage};
use tokio::sync::{Semaphore, oneshot};

use crate::item::Source;
use crate::limits::{BATCH_BYTES_MAX, BATCH_LANES, BATCH_NAMES_MAX, SMALL_SHARE_OF_BATCH};
use crate::publisher::{Mode, Sources};
use crate::{Error, Published, Publisher};

struct Call {
    sources: Sources,
    done: oneshot::Sender<Result<Published, Error>>,
}

/// The calls that wait, and the uploads that may carry them.
pub(crate) struct Batcher {
    waiting: Mutex<VecDeque<Call>>,
    lanes: Semaphore,
}

impl Default for Batcher {
    fn default() -> Self {
        Self { waiting: Mutex::default(), lanes: Semaphore::new(BATCH_LANES) }
    }
}

const BATCH_MAX: Usage = Usage { names: BATCH_NAMES_MAX, bytes: BATCH_BYTES_MAX };

fn size(sources: &[Arc<Source>]) -> Usage {
    Usage { names: sources.len() as u64, bytes: sources.iter().map(|it| it.length).sum() }
}

/// Whether a publish gains from company.
pub(crate) fn is_small(sources: &[Arc<Source>]) -> bool {
    let Usage { names, bytes } = size(sources);
    let [names, bytes] = [names, bytes].map(|count| count.saturating_mul(SMALL_SHARE_OF_BATCH));
    Usage { names, bytes }.fits(BATCH_MAX)
}

impl Batcher {
    /// Takes the call of `own`, if it still waits, and as many others as fit one batch.
    fn take(&self, own: &Sources) -> Vec<Call> {
        let mut waiting = self.waiting.lock();
        let Some(at) = waiting.iter().position(|call| Arc::ptr_eq(&call.sources, own)) else {
            return Vec::new();
        };
        waiting.swap(0, at);
        let (mut batch, mut total, mut names) = (Vec::new(), Usage::default(), HashSet::new());
        let mut repeats = Vec::new();
        while let Some(call) = waiting.pop_front() {
            let its_names = || call.sources.iter().map(|source| source.item.name.clone());
            if call.done.is_closed() {
                continue;
            }
            // Two calls for one name are settled by the registry, one after the other.
            if its_names().any(|name| names.contains(&name)) {
                repeats.push(call);
                continue;
            }
            total = total + size(&call.sources);
            if !total.fits(BATCH_MAX) {
                waiting.push_front(call);
                break;
            }
            names.extend(its_names());
            batch.push(call);
        }
        waiting.extend(repeats);
        batch
    }
}

impl Publisher {
    /// Publishes a small call's sources, along with those of other calls that are waiting.
    pub(crate) async fn publish_in_batch(&self, sources: Sources) -> Result<Published, Error> {
        loop {
            let (done, mut outcome) = oneshot::channel();
            self.batcher.waiting.lock().push_back(Call { sources: sources.clone(), done });
            let outcome = tokio::select! {
                biased;
                outcome = &mut outcome => outcome,
                lane = self.batcher.lanes.acquire() => {
                    self.carry(self.batcher.take(&sources)).await;
                    drop(lane);
                    outcome.await
                }
            };
            // If not, the caller that took this call along was cancelled. Repeating it is safe.
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// Calls for different origin groups succeed and fail apart, so each lot gets its own outcome. The
    /// future's type is erased, or a caller's would be nested past the compiler's limit.
    fn carry(&self, calls: Vec<Call>) -> BoxFuture<'_, ()> {
        let tables = self.heard.tables.lock().clone();
        let account = self.account(&tables).ok();
        let mut lots = BTreeMap::<BTreeSet<_>, Vec<Call>>::new();
        for call in calls {
            let groups = call.sources.iter().map(|source| account?.spread_group(&source.item.name));
            lots.entry(groups.collect()).or_default().push(call);
        }
        join_all(lots.into_values().map(|calls| self.carry_together(calls))).map(drop).boxed()
    }

    /// Publishes the calls as one. After a failure that may be one call's own, it refuses those that are
    /// bound to fail, or else tries each half.
    async fn carry_together(&self, calls: Vec<Call>) {
        let mut batches = vec![calls];
        while let Some(mut calls) = batches.pop().filter(|calls| !calls.is_empty()) {
            let sources: Sources = calls.iter().flat_map(|it| it.sources.iter().cloned()).collect();
            let outcome = self.publish_sources(sources.clone(), Mode::Real).await;
            let least = calls.iter().map(|call| size(&call.sources).bytes).min().unwrap_or(0);
            let for_all = |error: &Error| error.for_each_of(sources.len() as u64, least);
            match outcome {
                _ if calls.len() == 1 => _ = calls.remove(0).done.send(outcome.map(|it| it.0)),
                Ok((published, is_new)) => share_out(published, is_new, calls),
                Err(error) if for_all(&error).is_some() => {
                    if matches!(error, Error::NoMajority { .. }) {
                        let new = self.take_new(&mut calls, &sources).await;
                        batches.extend(Some(new).filter(|calls| !calls.is_empty()));
                    }
                    let errors = std::iter::from_fn(|| for_all(&error));
                    calls
                        .into_iter()
                        .zip(errors)
                        .for_each(|(it, error)| _ = it.done.send(Err(error)));
                }
                Err(_) => {
                    let count = calls.len();
                    calls = self.refuse_hopeless(calls, &sources).await;
                    if calls.len() == count {
                        batches.push(calls.split_off(count / 2));
                    }
                    batches.extend(Some(calls).filter(|calls| !calls.is_empty()));
                }
            }
        }
    }

    /// Takes out the calls whose names are all new, if others are not. The group that stores those
    /// others may be the one that has failed.
    async fn take_new(&self, calls: &mut Vec<Call>, sources: &Sources) -> Vec<Call> {
        let names = sources.iter().map(|source| source.item.name.clone()).collect();
        let tied = self.tied_to_a_group(names).await.unwrap_or_default();
        let is_new = |call: &mut Call| call.sources.iter().all(|it| !tied.contains(&it.item.name));
        if tied.is_empty() { Vec::new() } else { calls.extract_if(.., is_new).collect() }
    }

    /// Answers the calls for a file whose name is not to be had, and gives the others. `sources` are
    /// those of all.
    async fn refuse_hopeless(&self, calls: Vec<Call>, sources: &Sources) -> Vec<Call> {
        let names = Vec::from_iter(sources.iter().map(|source| source.item.name.clone()));
        let Ok(states) = self.registry().look_up_to_bind(&names).await else { return calls };
        let terms = self.terms.clone();
        blocking(move || {
            let mut states = states.into_iter();
            let mut others = Vec::new();
            for call in calls {
                let own = Vec::from_iter(states.by_ref().take(call.sources.len()));
                let refusal = match (&call.sources[..], &own[..]) {
                    ([source], [state]) => refusal_of(source, state, &terms),
                    _ => None,
                };
                match refusal {
                    Some(refusal) => _ = call.done.send(Err(refusal.into())),
                    None => others.push(call),
                }
            }
            others
        })
        .await
    }
}

/// Blocks.
fn refusal_of(source: &Source, state: &NameState, terms: &Terms) -> Option<Refusal> {
    let (NameState::Bound(old) | NameState::Retired(old)) = state else { return None };
    if !source.has_bytes_of(old).ok()? {
        return Some(Refusal::Conflict(old.name.clone()));
    }
    let NameState::Retired(_) = state else { return None };
    terms.first_revived(from_ref(old), from_ref(&old.name)).cloned().map(Refusal::Retired)
}

/// Gives each call its own bindings, and its share of what was sent.
fn share_out(all: Published, is_new: Vec<bool>, calls: Vec<Call>) {
    let mut bindings = all.bindings.into_iter().zip(is_new);
    for call in calls {
        let own: Vec<_> = bindings.by_ref().take(call.sources.len()).collect();
        let new = || own.iter().filter(|(_, is_new)| *is_new).map(|(binding, _)| binding);
        let trees: HashSet<_> = new().flat_map(|it| &it.trees).map(|tree| tree.root).collect();
        let new_bytes: u64 = new().map(|binding| binding.length).sum();
        let share = |bytes: u64| (bytes * new_bytes).checked_div(all.new_bytes).unwrap_or(0);
        let _ = call.done.send(Ok(Published {
            new_names: new().count(),
            new_trees: trees.len(),
            new_bytes,
            bytes_to_send: share(all.bytes_to_send),
            bytes_sent: share(all.bytes_sent),
            bindings: own.into_iter().map(|(binding, _)| binding).collect(),
        }));
    }
}
