//! Folders whose names are retired once they have been live for a time.

use std::collections::HashSet;
use std::sync::Arc;

use ridgeline_proof::Name;
use ridgeline_registry_client::limits::{EXPIRIES_PER_PUBLISHER_MAX, FOLDER_KEY_SHARE};
use ridgeline_registry_client::{Expiry, Refusal};

use super::holds::Folders;
use super::{Draft, Failure};

impl Draft<'_> {
    pub(super) fn set_expiry(&mut self, folder: Name, seconds: Option<u64>) -> Result<(), Failure> {
        let publisher = folder.publisher();
        self.ledger.account(&publisher)?;
        let share = if self.is_folder_key() { FOLDER_KEY_SHARE as usize } else { 1 };
        let (expiries, key) = (Arc::make_mut(&mut self.ledger.raised.expiries), self.by.key);
        let is_new = expiries.remove(&folder).is_none();
        let Some(seconds) = seconds else { return Ok(()) };
        let own = expiries.keys().filter(|other| other.publisher() == publisher);
        if is_new && own.count() >= EXPIRIES_PER_PUBLISHER_MAX / share {
            return Err(Refusal::TooManyExpiries(publisher).into());
        }
        expiries.insert(folder, Expiry { seconds, key });
        Ok(())
    }

    /// Retires those of `names` that have been live since before the entry at `before`, and that
    /// nothing live needs. It does nothing if the folder's expiry has changed meanwhile.
    pub(super) fn expire(
        &mut self,
        (folder, expiry): (Name, Expiry),
        before: u64,
        names: Vec<Name>,
    ) -> Result<(), Failure> {
        if self.ledger.raised.expiries.get(&folder) != Some(&expiry) {
            return Ok(());
        }
        let channels = self.ledger.tables.channels.clone();
        let targets: HashSet<_> = channels.rows().map(|row| &row.release).collect();
        let mut folders = Folders::new();
        for name in names.iter().filter(|name| !targets.contains(name)) {
            if self.names.live_since(name)?.is_some_and(|since| since < before)
                && let Some(binding) = self.names.live(name)?
                && Failure::split(self.check_unneeded(&binding, &mut folders))?.is_ok()
            {
                self.hold(&binding);
            }
        }
        Ok(())
    }
}
