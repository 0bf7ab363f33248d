//! Questions to a publisher's origins about what they already have.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::join_all;
use ridgeline_control::{Identity, LinkError};
use ridgeline_proof::{Hash, Label, Member, PayloadHash, Publisher as Account, Tables};
use ridgeline_registry_client::limits::QUOTA_WARNING_PERCENT;
use ridgeline_registry_client::{Outlook, Refusal};
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Request, Stored, Success};
use tokio::time::timeout;

use crate::item::Source;
use crate::limits::QUESTION_TIME_MAX;
use crate::line::Lines;
use crate::{Error, Fault, Origins, Publisher};

/// What a publisher's trees take: for each figure, the sum of the most that any origin of each group reports.
/// `identity` is the operator's or one of that publisher's keys.
pub async fn stored(
    identity: &Identity,
    tables: &Tables,
    publisher: &Label,
) -> Result<Stored, Error> {
    let request = Request::Stored(publisher.clone());
    ask_each_group(identity, tables, publisher, &request, |_| 1).await.map(sum)
}

/// `needed` gives the number of answers that a group of some size must give.
async fn ask_each_group(
    identity: &Identity,
    tables: &Tables,
    publisher: &Label,
    request: &Request,
    needed: fn(usize) -> usize,
) -> Result<Vec<Stored>, Error> {
    let ask = async |group| {
        let origins = origins_in(tables, group)?;
        ask_all(identity, &origins, request.clone(), needed(origins.len())).await
    };
    join_all(account_of(tables, publisher)?.groups().into_iter().map(ask))
        .await
        .into_iter()
        .collect()
}

fn sum(groups: Vec<Stored>) -> Stored {
    Stored {
        live_bytes: groups.iter().map(|group| group.live_bytes).sum(),
        unfinished_bytes: groups.iter().map(|group| group.unfinished_bytes).sum(),
        held_bytes: groups.iter().map(|group| group.held_bytes).sum(),
    }
}

/// Aborts and deletes all of a publisher's unfinished uploads, which frees their quota at once. One
/// that is still running starts again by itself. Gives what was freed as the unfinished bytes. Only the
/// operator reaches the groups that the publisher has left.
///
/// Trees that a later backup of the registry may list stay: see [`free_spared`].
pub async fn free_unfinished(
    identity: &Identity,
    tables: &Tables,
    publisher: &Label,
) -> Result<Stored, Error> {
    free(identity, tables, publisher, Request::Abandon(publisher.clone())).await
}

/// Like [`free_unfinished`], and also deletes the trees that have had no name since a restore of the
/// registry or the loss of an origin's index. A later backup may list those. Only the operator may ask.
pub async fn free_spared(
    identity: &Identity,
    tables: &Tables,
    publisher: &Label,
) -> Result<Stored, Error> {
    free(identity, tables, publisher, Request::AbandonSpared(publisher.clone())).await
}

async fn free(
    identity: &Identity,
    tables: &Tables,
    publisher: &Label,
    request: Request,
) -> Result<Stored, Error> {
    let majority = |origins| origins / 2 + 1;
    let mut before = sum(ask_each_group(identity, tables, publisher, &request, majority).await?);
    let Origins { members: mut others, key, account, .. } =
        Origins::ever_of(identity, tables, publisher)?;
    let groups = account.groups();
    others
        .retain(|origin| key.is_none() && !origin.group.iter().any(|group| groups.contains(group)));
    before.unfinished_bytes += ask_all(identity, &others, request, 0).await?.unfinished_bytes;
    Ok(before)
}

/// About how many trees a majority of the `heir` has yet to copy, before the group that a publisher's
/// names pass `from` can be removed. Only the operator may ask.
pub async fn uncopied(
    identity: &Identity,
    tables: &Tables,
    publisher: &Label,
    (from, heir): (&Label, &Label),
) -> Result<u64, Error> {
    let origins = origins_in(tables, heir)?;
    let request = Request::Inherited { publisher: publisher.clone(), from: from.clone() };
    let ask = async |origin: &Member| {
        let mut line = Lines::default().open(identity, origin).await?;
        match line.call(&request, 2 * QUESTION_TIME_MAX).await? {
            Success::Uncopied(trees) => Ok(trees),
            _ => Err(Fault::Link(LinkError::Malformed)),
        }
    };
    let mut counts = Vec::new();
    let mut faults = Vec::new();
    for (origin, answer) in origins.iter().zip(join_all(origins.iter().map(ask)).await) {
        match answer {
            Ok(trees) => counts.push(trees),
            Err(fault) => faults.push((origin.id.clone(), fault)),
        }
    }
    counts.sort_unstable();
    let needed = origins.len() / 2 + 1;
    counts.get(needed - 1).copied().ok_or(Error::NoMajority {
        needed,
        origins: origins.len(),
        faults,
    })
}

/// The origins of a group: at least one.
pub(crate) fn origins_in(tables: &Tables, group: &Label) -> Result<Vec<Member>, Error> {
    let origins: Vec<_> = tables.origins(group).cloned().collect();
    if origins.is_empty() { Err(Error::NoOrigins(group.clone())) } else { Ok(origins) }
}

pub(crate) fn account_of<'a>(
    tables: &'a Tables,
    publisher: &Label,
) -> Result<&'a Account, Refusal> {
    tables.publishers.get(publisher).ok_or_else(|| Refusal::UnknownPublisher(publisher.clone()))
}

/// If no answer is `needed`, it warns of each that is missing.
async fn ask_all(
    identity: &Identity,
    origins: &[Member],
    request: Request,
    needed: usize,
) -> Result<Stored, Error> {
    let ask = async |origin: &Member| {
        let mut line = Lines::default().open(identity, origin).await?;
        match line.call(&request, QUESTION_TIME_MAX).await? {
            Success::Stored(stored) => Ok(stored),
            _ => Err(Fault::Link(LinkError::Malformed)),
        }
    };
    let answers = join_all(origins.iter().map(|origin| timeout(QUESTION_TIME_MAX, ask(origin))));
    let (mut most, mut faults) = (Stored::default(), Vec::new());
    for (origin, answer) in origins.iter().zip(answers.await) {
        match answer.unwrap_or(Err(Fault::Stalled(QUESTION_TIME_MAX))) {
            Ok(stored) => {
                most.live_bytes = most.live_bytes.max(stored.live_bytes);
                most.unfinished_bytes = most.unfinished_bytes.max(stored.unfinished_bytes);
                most.held_bytes = most.held_bytes.max(stored.held_bytes);
            }
            Err(fault) => faults.push((origin.id.clone(), fault)),
        }
    }
    if needed == 0 {
        faults.iter().for_each(|(origin, fault)| tracing::warn!("{origin} {fault}"));
    }
    match origins.len() - faults.len() >= needed {
        true => Ok(most),
        false => Err(Error::NoMajority { needed, origins: origins.len(), faults }),
    }
}

impl Publisher {
    /// The quotas of which this key has nearly used all that it may, each with the percentage.
    pub async fn quotas_nearly_full(
        &self,
        outlook: &Outlook,
    ) -> Result<Vec<(&'static str, u64)>, Error> {
        let Outlook { tables, balance, channels, .. } = outlook;
        let quota = self.quota(tables)?;
        let is_high = |(_, percent): &(&str, u64)| *percent >= QUOTA_WARNING_PERCENT;
        let mut used = quota.used_in_registry(balance, *channels).to_vec();
        // Origins store shared bytes once, so the names' lengths say only whether to ask them.
        if quota.used_in_origins(balance.live.bytes, balance.held.bytes).iter().any(is_high) {
            let request = Request::Stored(self.label().clone());
            let groups =
                ask_each_group(&self.identity, tables, self.label(), &request, |_| 1).await?;
            let stored = groups.iter().map(|group| group.live_bytes + group.unfinished_bytes).max();
            let held = groups.iter().map(|group| group.held_bytes).max();
            used.extend(quota.used_in_origins(stored.unwrap_or(0), held.unwrap_or(0)));
        }
        Ok(used.into_iter().filter(is_high).collect())
    }

    /// Gives each copy of a stored file that file's payload hashes. They need no trust, since they
    /// must add up to its digest. Gives the one group that stores the originals, if there are any.
    pub(crate) async fn learn_hashes(
        &self,
        sources: &[Arc<Source>],
    ) -> Result<Option<Label>, Error> {
        let copies = || sources.iter().filter_map(|source| Some((source, source.original()?)));
        let mut roots: Vec<_> = copies().flat_map(|it| &it.1.trees).map(|it| it.root).collect();
        roots.dedup();
        let Some(first) = copies().next().map(|(_, original)| original.name.clone()) else {
            return Ok(None);
        };
        let (mut origins, _) =
            self.origins().await?.locate(vec![first], |name| name).await?.remove(0);
        let mut trees = HashMap::new();
        for roots in roots.chunks(REQUEST_TREES_MAX) {
            trees.extend(roots.iter().zip(self.hashes_of(&mut origins.members, roots).await?));
        }
        for (source, original) in copies() {
            let leaves = original.trees.iter().flat_map(|tree| &trees[&tree.root]);
            let own = leaves.skip(original.first_leaf as usize).take(original.segments() as usize);
            source.learn(own.copied().collect())?;
        }
        Ok(origins.group())
    }

    /// Asks the origins in turn, and leaves the one that answered at the front.
    async fn hashes_of(
        &self,
        origins: &mut [Member],
        roots: &[Hash],
    ) -> Result<Vec<Vec<PayloadHash>>, Error> {
        let mut faults = Vec::new();
        for _ in 0..origins.len() {
            let ask = async {
                let mut line = Lines::default().open(&self.identity, &origins[0]).await?;
                match line.call(&Request::Hashes(roots.to_vec()), self.patience).await? {
                    Success::Hashes(hashes) if hashes.len() == roots.len() => Ok(hashes),
                    _ => Err(Fault::Link(LinkError::Malformed)),
                }
            };
            match ask.await {
                Ok(hashes) => return Ok(hashes),
                Err(fault) => faults.push((origins[0].id.clone(), fault)),
            }
            origins.rotate_left(1);
        }
        Err(Error::NoMajority { needed: 1, origins: origins.len(), faults })
    }
}
