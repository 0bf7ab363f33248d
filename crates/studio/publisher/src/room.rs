//! Finds out whether a whole upload fits the quota of bytes.
//!
//! The registry holds each commit to the weights in its receipts. A publisher weighs for two other
//! reasons: to claim room for all of its commits at once, and to tell a full quota from one that rivals
//! only seem to fill.

use std::collections::BTreeSet;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::LinkError;
use ridgeline_proof::{Binding, Hash, Label, Member, Weight};
use ridgeline_registry_client::{Balance, Quota, Refusal, Usage};
use ridgeline_upload::limits::WEIGHED_TREES_MAX;
use ridgeline_upload::{Request, Success};
use tokio::time::sleep;

use crate::limits::{QUESTION_TIME_MAX, RETRY_PAUSE};
use crate::plan::roots_of;
use crate::{Error, Fault, Origins, Publisher};

impl Publisher {
    /// The [bound](ridgeline_registry_client::Change::ClaimWithin) for claiming `bindings`, whose trees
    /// a majority has. Fails if they do not fit.
    pub(crate) async fn weigh(
        &self,
        group: &Label,
        bindings: &[Binding],
    ) -> Result<Option<u64>, Error> {
        // Read first, so that origins count at least the names that it does.
        let balance = self.registry().balance(self.label().clone()).await?;
        let quota = self.quota(&self.own_tables().await?)?;
        let roots = Vec::from_iter(BTreeSet::from_iter(roots_of(bindings)));
        let origins = self.origins().await?.of_group(group)?;
        let weight = origins.weight_of(&roots).await?;
        let lengths = bindings.iter().map(|binding| binding.length).sum();
        Ok(lengths_max(&quota, &balance, weight, lengths)?)
    }
}

/// The bound for names of these `lengths` and this `weight`, if they fit. They need none if they
/// add no byte.
fn lengths_max(
    quota: &Quota,
    balance: &Balance,
    weight: Weight,
    lengths: u64,
) -> Result<Option<u64>, Refusal> {
    if weight.added == 0 {
        return Ok(None);
    }
    let bytes = weight.used.saturating_add(weight.added);
    let Some(spare) = quota.live.bytes.checked_sub(bytes) else {
        let wanted = Usage { names: balance.live.names.min(quota.live.names), bytes };
        return Err(Refusal::OverQuota {
            publisher: quota.publisher.clone(),
            wanted,
            quota: quota.live,
        });
    };
    let counted = quota.counted_bytes(balance.live.bytes, balance.held.bytes);
    Ok(Some(counted.saturating_add(lengths).saturating_add(spare)))
}

impl Origins {
    /// The greatest weight that the first majority gives, since one that is behind gives too little.
    async fn weight_of(&self, roots: &[Hash]) -> Result<Weight, Error> {
        let ask = async |at: usize| {
            let began = Instant::now();
            loop {
                match self.weight_at(&self.members[at], roots).await {
                    Err(fault) if !fault.is_lasting() && began.elapsed() < self.patience => {
                        sleep(RETRY_PAUSE).await;
                    }
                    answer => return (at, answer),
                }
            }
        };
        let origins = self.members.len();
        let needed = origins / 2 + 1;
        let mut answers = FuturesUnordered::from_iter((0..origins).map(ask));
        let mut weights = Vec::new();
        let mut faults = Vec::new();
        while let Some((at, answer)) = answers.next().await {
            match answer {
                Ok(weight) => weights.push(weight),
                Err(fault) => faults.push((self.members[at].id.clone(), fault)),
            }
            if weights.len() == needed {
                let most = weights.into_iter().max_by_key(|it| it.used.saturating_add(it.added));
                return Ok(most.expect("a majority is at least one"));
            }
        }
        Err(Error::NoMajority { needed, origins, faults })
    }

    async fn weight_at(&self, origin: &Member, roots: &[Hash]) -> Result<Weight, Fault> {
        let mut line = self.lines.open(&self.identity, origin).await?;
        let mut total = Weight::default();
        for roots in roots.chunks(WEIGHED_TREES_MAX) {
            match line
                .call(&Request::Weight(roots.to_vec()), self.patience + QUESTION_TIME_MAX)
                .await
            {
                Ok(Success::Weight(Weight { used, added })) => {
                    total = Weight { used, added: total.added.saturating_add(added) };
                }
                other => {
                    line.close();
                    return Err(other.err().unwrap_or(LinkError::Malformed.into()));
                }
            }
        }
        Ok(total)
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Publisher as Account;
    use ridgeline_proof::testing::label;

    use super::*;

    #[test]
    fn rivals_may_take_only_the_room_that_is_left_beside_an_upload() {
        let account = Account {
            name: label("a"),
            group: label("main"),
            quota_bytes: 100,
            quota_names: 9,
            serial: 1,
            paywall: None,
            spread: Vec::new(),
            pool: Default::default(),
            salt: None,
        };
        let balance = Balance { live: Usage { names: 5, bytes: 400 }, ..Balance::default() };
        let bound =
            |used, added| lengths_max(&Quota::of(&account), &balance, Weight { used, added }, 80);
        assert_eq!(bound(80, 5), Ok(Some(400 + 80 + 15)));
        assert_eq!(bound(80, 20), Ok(Some(400 + 80)));
        assert!(bound(80, 21).unwrap_err().is_over_bytes());
        assert_eq!(bound(120, 0), Ok(None));
    }
}
