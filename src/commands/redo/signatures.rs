//! Finds the lost runs of `key resign`. Only the publisher's keys can repeat those.

use std::collections::BTreeSet;

use ridgeline_proof::catalogue::lost::{Fate, LostChanges};
use ridgeline_proof::{KeyId, Label, Tables};
use ridgeline_registry_client::{Error, NameState, Refusal, RegistryClient};

/// The command that signs each former key's names again.
#[derive(Default)]
pub(super) struct LostSignatures {
    /// For keys that are revoked, whose names are offline.
    pub obstacles: Vec<String>,
    /// For valid keys.
    pub reminders: Vec<String>,
    /// Whether a name is back under one of those that counts as replaced, and so may be revoked at any time.
    pub has_left_behind: bool,
}

impl LostSignatures {
    pub async fn find(
        operator: &RegistryClient,
        tables: &Tables,
        lost: &LostChanges,
    ) -> Result<Self, Error> {
        let mut former_keys = BTreeSet::<(Label, KeyId)>::new();
        for (former, signed) in &lost.signed_again {
            // Those that a revoked key had taken over were offline anyway.
            let served = signed.iter().filter(|(_, last)| !tables.is_revoked(*last));
            let names = Vec::from_iter(served.map(|(name, _)| name.clone()));
            for state in operator.look_up(&names).await? {
                if let NameState::Bound(binding) = state
                    && binding.key == *former
                {
                    former_keys.insert((binding.name.publisher(), binding.key));
                }
            }
        }
        let mut found = Self::default();
        let brought_back = keys_of_revived(operator, lost, &former_keys).await?;
        for (publisher, key) in former_keys {
            let command = format!("`key resign {publisher} --from {key}`");
            if tables.is_revoked(key) {
                found.obstacles.push(format!(
                    "names under the revoked key {key} had been signed again, and are offline; run \
                     {command} on each machine that published them"
                ));
            } else {
                found.reminders.push(command);
                if brought_back.contains(&key) {
                    found.has_left_behind |= is_replaced(operator, &publisher, key).await?;
                }
            }
        }
        Ok(found)
    }
}

/// The keys of the live names whose return from a retire was lost, for the publishers of the `former_keys`.
async fn keys_of_revived(
    operator: &RegistryClient,
    lost: &LostChanges,
    former_keys: &BTreeSet<(Label, KeyId)>,
) -> Result<BTreeSet<KeyId>, Error> {
    let mut names = Vec::new();
    for (name, fate) in &lost.names {
        if *fate == Fate::Live && former_keys.iter().any(|(label, _)| *label == name.publisher()) {
            names.push(name.clone());
        }
    }
    let key_of = |state| if let NameState::Bound(it) = state { Some(it.key) } else { None };
    Ok(operator.look_up(&names).await?.into_iter().filter_map(key_of).collect())
}

async fn is_replaced(
    operator: &RegistryClient,
    publisher: &Label,
    key: KeyId,
) -> Result<bool, Error> {
    match operator.key_standings(publisher, vec![key]).await {
        // Such a registry knows of no replacements.
        Err(Error::Refused(Refusal::NotUpgraded)) => Ok(false),
        standings => Ok(standings?.iter().any(|standing| standing.is_replaced)),
    }
}
