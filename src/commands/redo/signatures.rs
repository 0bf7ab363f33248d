//! Finds the lost runs of `key resign`. Only the publisher's keys can repeat those.

use std::collections::BTreeSet;

use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::{KeyId, Label, Tables};
use ridgeline_registry_client::{Error, NameState, RegistryClient};

/// The command that signs each former key's names again.
#[derive(Default)]
pub(super) struct LostSignatures {
    /// For keys that are revoked, whose names are offline.
    pub obstacles: Vec<String>,
    /// For valid keys.
    pub reminders: Vec<String>,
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
        for (publisher, key) in former_keys {
            let command = format!("`key resign {publisher} --from {key}`");
            if tables.is_revoked(key) {
                found.obstacles.push(format!(
                    "names under the revoked key {key} had been signed again, and are offline; run \
                     {command} on each machine that published them"
                ));
            } else {
                found.reminders.push(command);
            }
        }
        Ok(found)
    }
}
