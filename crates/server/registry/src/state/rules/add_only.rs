//! Keys that can only add names, such as those of game servers.

use ridgeline_registry_client::{Life, Refusal};

use super::{Draft, Failure};
use crate::state::proposal::Step;

impl Draft<'_> {
    /// Refuses such a key whatever could take a name offline, bring one back or move a channel.
    pub(super) fn check_only_adds(&self, step: &Step) -> Result<(), Failure> {
        let is_add_only = |key: &_| self.ledger.sections.add_only_keys.contains(key);
        let Some(key) = self.by.key.filter(is_add_only) else { return Ok(()) };
        let stored = match step {
            Step::Commit(stored) | Step::Publish(stored, _) => stored,
            Step::Claim(..) | Step::ClaimWithin(..) | Step::ListFiles { .. } | Step::Abort(..) => {
                return Ok(());
            }
            _ => return Err(Refusal::AddOnly(key).into()),
        };
        // A key that has signed another's name again takes it offline by revoking itself.
        for binding in &stored.bindings {
            let known = self.names.find(&binding.name)?;
            if known.is_some_and(|(old, life)| old.key != key || life != Life::Live) {
                return Err(Refusal::AddOnly(key).into());
            }
        }
        Ok(())
    }
}
