//! Publishes many loose files, of which none depends on another.

use std::collections::{HashMap, HashSet};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use ridgeline_durable::blocking;
use ridgeline_proof::KeyId;
use ridgeline_registry_client::{NameState, Refusal};

use crate::item::Source;
use crate::limits::BATCH_NAMES_MAX;
use crate::{Error, Item, Published, Publisher};

/// What [`Publisher::publish_each`] did.
#[derive(Debug, Default)]
pub struct Each {
    /// The files that it published.
    pub new: usize,
    /// Their length.
    pub new_bytes: u64,
    /// The files that were published already, with the same bytes.
    pub standing: usize,
    /// The files that it left out, since they were published and have been retired or have expired.
    pub retired: usize,
    /// Why each of the rest could not be published. An [`Error::NoMajority`] stands for all the
    /// published files that could not be checked, since one of several origin groups is down.
    pub failures: Vec<Error>,
}

impl Publisher {
    /// Publishes each item by itself, many at a time. One that is at fault keeps no other from being
    /// published. Any other failure ends the call, and a second call then goes on from there.
    pub async fn publish_each(&self, mut items: Vec<Item>) -> Result<Each, Error> {
        let mut each = self.renewed().await.drop_retired(&mut items).await?;
        let tied = self.tied_to_a_group(items.iter().map(|it| it.name.clone()).collect()).await?;
        // The new ones come first, since the group of the others may be down.
        let (old, new) = items.into_iter().partition(|item| tied.contains(&item.name));
        self.publish_into(&mut each, new).await?;
        match self.publish_into(&mut each, old).await {
            Err(error @ Error::NoMajority { .. }) => each.failures.push(error),
            checked => checked?,
        }
        Ok(each)
    }

    async fn publish_into(&self, each: &mut Each, items: Vec<Item>) -> Result<(), Error> {
        let calls = stream::iter(by_tree(items)).map(|items| self.publish_together(items));
        let mut outcomes =
            calls.buffer_unordered(2 * BATCH_NAMES_MAX as usize).flat_map(stream::iter);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(published) => {
                    each.standing += published.bindings.len() - published.new_names;
                    each.new += published.new_names;
                    each.new_bytes += published.new_bytes;
                }
                Err(error) if is_about_one_file(&error) => each.failures.push(error),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// If one of the items is at fault, each is published by itself.
    async fn publish_together(&self, items: Vec<Item>) -> Vec<Result<Published, Error>> {
        match self.publish(items.clone()).await {
            outcome @ Err(Error::Unstored { .. }) => vec![outcome],
            Err(error) if items.len() > 1 && is_about_one_file(&error) => {
                join_all(items.into_iter().map(|item| self.publish(vec![item]))).await
            }
            outcome => vec![outcome],
        }
    }

    /// Takes out the items whose names are retired. One that had other bytes there is a failure. So is
    /// one under a revoked key, if ours can only add names.
    pub(crate) async fn drop_retired(&self, items: &mut Vec<Item>) -> Result<Each, Error> {
        let mut each = Each::default();
        let names = Vec::from_iter(items.iter().map(|item| item.name.clone()));
        let states = self.registry().look_up_to_bind(&names).await?;
        let irreplaceable = self.irreplaceable_keys(&states).await?;
        for (mut item, state) in std::mem::take(items).into_iter().zip(states) {
            if matches!(&state, NameState::Bound(old) if irreplaceable.contains(&old.key)) {
                each.failures.push(Error::NeedsSigning(item.name));
                continue;
            }
            if let NameState::Bound(old) = &state {
                item.stored_in = old.trees.first().map(|tree| tree.root);
            }
            let (NameState::Retired(old), false) = (state, self.terms.may_revive_purged) else {
                items.push(item);
                continue;
            };
            let conflict = Refusal::Conflict(old.name.clone());
            match blocking(move || Source::new(item)?.has_bytes_of(&old)).await {
                Ok(true) => each.retired += 1,
                Ok(false) => each.failures.push(conflict.into()),
                Err(error) => each.failures.push(error),
            }
        }
        Ok(each)
    }

    /// The revoked keys of these names, if ours may not sign them again.
    async fn irreplaceable_keys(&self, states: &[NameState]) -> Result<HashSet<KeyId>, Error> {
        let mut keys = HashSet::new();
        for state in states {
            if let NameState::Bound(binding) = state
                && binding.key != self.key()
            {
                keys.insert(binding.key);
            }
        }
        if !keys.is_empty() {
            let tables = self.tables().await?;
            keys.retain(|key| tables.is_revoked(*key));
        }
        if !keys.is_empty()
            && !self
                .registry()
                .restrictions(self.label())
                .await?
                .add_only_keys
                .contains(&self.key())
        {
            keys.clear();
        }
        Ok(keys)
    }
}

/// A lost tree can be made again only from all of its files, so those stay together.
fn by_tree(items: Vec<Item>) -> Vec<Vec<Item>> {
    let mut groups = Vec::<Vec<Item>>::new();
    let mut places = HashMap::new();
    for item in items {
        let place = item.stored_in.map(|root| *places.entry(root).or_insert(groups.len()));
        match place.and_then(|place| groups.get_mut(place)) {
            Some(group) => group.push(item),
            None => groups.push(vec![item]),
        }
    }
    groups
}

fn is_about_one_file(error: &Error) -> bool {
    matches!(
        error,
        Error::Read { .. }
            | Error::Changed(_)
            | Error::TooLarge { .. }
            | Error::Unstored { is_lost: true, .. }
    ) || matches!(
        error.refusal(),
        Some(
            Refusal::Conflict(_)
                | Refusal::Retired(_)
                | Refusal::Purged(_)
                | Refusal::Barred(_)
                | Refusal::AddOnly(_)
                | Refusal::AnothersRelease { .. }
                | Refusal::ChannelClash(_)
                | Refusal::ShadowsChannel { .. }
                | Refusal::ForeignPart { .. }
                | Refusal::UnderSecret { .. }
        )
    )
}
