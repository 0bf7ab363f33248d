//! The keys that are being replaced. Running publishers leave them, and their expiries can be handed over.

use std::sync::Arc;

use ridgeline_proof::{KeyId, Label};
use ridgeline_registry_client::{KeyStanding, Refusal};

use super::Ledger;

impl Ledger {
    pub(super) fn begin_replacing(
        &mut self,
        author: Option<KeyId>,
        publisher: &Label,
        keys: Vec<KeyId>,
    ) -> Result<(), Refusal> {
        let new = author.ok_or(Refusal::Forbidden)?;
        let may_replace = |old: &KeyId| {
            self.tables.outranks(new, *old) && self.key_standing(publisher, *old).is_some()
        };
        if !keys.iter().all(may_replace) {
            return Err(Refusal::Forbidden);
        }
        let replaced = Arc::make_mut(&mut self.sections.replaced_keys);
        replaced.retain(|(_, by)| !self.tables.is_revoked(*by));
        replaced.extend(keys.into_iter().map(|old| (old, new)));
        Ok(())
    }

    /// Returns each expiry that the `revoked` key had taken over to the latest valid key that had it before.
    pub(super) fn hand_back_expiries(&mut self, revoked: KeyId) {
        if self.level() < 3 {
            return;
        }
        Arc::make_mut(&mut self.sections.former_setters).retain(|folder, former| {
            let valid = former.iter().copied().filter(|key| !self.tables.is_revoked(*key));
            if let Some(heir) = valid.max_by_key(|key| self.tables.keys.version_of(key))
                && let Some(expiry) = Arc::make_mut(&mut self.raised.expiries).get_mut(folder)
                && expiry.key == Some(revoked)
            {
                expiry.key = Some(heir);
                former.retain(|key| *key != heir && !self.tables.is_revoked(*key));
            }
            !former.is_empty()
        });
    }

    /// `None` unless the key is that publisher's.
    pub(crate) fn key_standing(&self, publisher: &Label, key: KeyId) -> Option<KeyStanding> {
        let row = self.tables.keys.get(&key)?;
        let grant = row.grant.peek_unverified().ok().filter(|it| it.publisher == *publisher)?;
        let mut replaced = self.sections.replaced_keys.iter();
        Some(KeyStanding {
            key,
            rank: self.tables.keys.version_of(&key).filter(|_| !row.is_revoked()),
            is_limited: grant.folder.is_some(),
            is_add_only: self.sections.add_only_keys.contains(&key),
            is_replaced: replaced.any(|&(old, by)| old == key && !self.tables.is_revoked(by)),
        })
    }
}
