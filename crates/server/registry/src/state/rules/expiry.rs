//! Folders whose names are retired once they have been live for a time.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::limits::{EXPIRIES_PER_PUBLISHER_MAX, FOLDER_KEY_SHARE};
use ridgeline_registry_client::{Event, Expiry, Refusal};

use super::holds::{Folders, Withdrawal};
use super::{Draft, Failure, is_folder_key};

impl Draft<'_> {
    pub(super) fn set_expiry(&mut self, folder: Name, seconds: Option<u64>) -> Result<(), Failure> {
        let publisher = folder.publisher();
        self.ledger.account(&publisher)?;
        if self.ledger.level() >= 2 {
            self.check_within_others(&folder, seconds)?;
            self.log_change(&folder, seconds)?;
            self.note_former_setters(&folder, seconds);
            Arc::make_mut(&mut self.ledger.sections.paused_expiries).remove(&folder);
        }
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

    /// A key for one folder can neither change another key's expiry, nor undercut it with a shorter
    /// one further in. It can take over from a revoked key of its own kind.
    fn check_within_others(&self, folder: &Name, seconds: Option<u64>) -> Result<(), Refusal> {
        if !self.is_folder_key() || self.is_handover(folder, seconds) {
            return Ok(());
        }
        let anothers = |folder: &Name| {
            let expiry = self.ledger.raised.expiries.get(folder);
            expiry.filter(|_| !self.other_owners(folder).is_empty())
        };
        let above = folder.folders().find_map(|above| anothers(&above));
        let undercuts = above.zip(seconds).is_some_and(|(above, seconds)| seconds < above.seconds);
        let wanted = seconds.map(|seconds| Expiry { seconds, key: self.by.key });
        let is_paused = self.ledger.sections.paused_expiries.contains(folder);
        let is_repeat =
            wanted.is_some() && self.ledger.raised.expiries.get(folder) == wanted.as_ref();
        let changes_nothing = is_repeat && !is_paused && self.ledger.level() >= 3;
        if (undercuts && !changes_nothing) || (anothers(folder).is_some() && !is_repeat) {
            return Err(Refusal::Forbidden);
        }
        Ok(())
    }

    /// Those besides this change's author that the folder's expiry belongs to. `None` is the root key.
    fn other_owners(&self, folder: &Name) -> Vec<Option<KeyId>> {
        let present = self.ledger.raised.expiries.get(folder).map(|expiry| expiry.key);
        let former = self.ledger.sections.former_setters.get(folder).into_iter().flatten();
        let has_left_it = |key: Option<KeyId>| {
            let is_revoked = key.is_some_and(|key| self.ledger.tables.is_revoked(key));
            is_revoked && is_folder_key(&self.ledger, key)
        };
        let owners = present.into_iter().chain(former.copied().map(Some));
        owners.filter(|key| *key != self.by.key && !has_left_it(*key)).collect()
    }

    /// A handover only keeps an expiry running. It stays the earlier key's too, until that is revoked.
    fn note_former_setters(&mut self, folder: &Name, seconds: Option<u64>) {
        let mut former = BTreeSet::new();
        if self.is_folder_key() || self.keeps_running(folder, seconds) {
            former.extend(self.other_owners(folder).into_iter().flatten());
        }
        let all = Arc::make_mut(&mut self.ledger.sections.former_setters);
        match former.is_empty() {
            true => all.remove(folder),
            false => all.insert(folder.clone(), former),
        };
    }

    /// Whether a key sets a running expiry as it is, which is its own or an earlier valid key's.
    fn keeps_running(&self, folder: &Name, seconds: Option<u64>) -> bool {
        let Some(was) = self.ledger.raised.expiries.get(folder) else { return false };
        self.ledger.level() >= 3
            && self.by.key.is_some()
            && seconds == Some(was.seconds)
            && !self.ledger.sections.paused_expiries.contains(folder)
            && self.may_succeed(was.key)
            && was.key.is_some_and(|key| !self.ledger.tables.is_revoked(key))
    }

    /// Whether a key for one folder takes over a running expiry as it is, from an earlier key that
    /// is being replaced, and reaches no further.
    fn is_handover(&self, folder: &Name, seconds: Option<u64>) -> bool {
        let Some(was) = self.ledger.raised.expiries.get(folder) else { return false };
        let folder_of = |key: Option<KeyId>| {
            self.ledger.tables.keys.get(&key?)?.grant.peek_unverified().ok()?.folder
        };
        let is_leaving = |key| {
            self.ledger.tables.is_revoked(key)
                || self
                    .by
                    .key
                    .is_some_and(|by| self.ledger.sections.replaced_keys.contains(&(key, by)))
        };
        let folders = folder_of(was.key).zip(folder_of(self.by.key));
        self.ledger.level() >= 3
            && seconds == Some(was.seconds)
            && !self.ledger.sections.paused_expiries.contains(folder)
            && self.may_succeed(was.key)
            && was.key.is_some_and(is_leaving)
            && folders.is_some_and(|(old, new)| old.is_within(new.as_str()))
    }

    /// Whether this change's author could be replacing the key `former`. Nobody replaces the root key.
    fn may_succeed(&self, former: Option<KeyId>) -> bool {
        let Some(key) = self.by.key else { return true };
        former.is_some_and(|former| former == key || self.ledger.tables.outranks(key, former))
    }

    /// Logs the folder's expiry as it was, so that a stolen key's change can be undone.
    fn log_change(&mut self, folder: &Name, seconds: Option<u64>) -> Result<(), Refusal> {
        let was = self.ledger.raised.expiries.get(folder).copied();
        let was_stopped =
            was.and_then(|was| was.key).is_some_and(|key| self.ledger.tables.is_revoked(key));
        // A key that takes over a running expiry from the one before it changes nothing, and so overrules
        // no thief. Any other key may be a thief's, whose revocation would stop the expiry.
        let is_seized =
            self.ledger.level() >= 3 && was.is_some_and(|was| !self.may_succeed(was.key));
        if !was_stopped && !is_seized && was.map(|was| was.seconds) == seconds {
            return Ok(());
        }
        let publisher = folder.publisher();
        // A full history stops neither the repair of a theft, nor a removal or a doubling, which keep
        // names and cannot be repeated for long.
        let is_longer = was.is_some_and(|was| seconds.is_none_or(|new| new / 2 >= was.seconds));
        if !was_stopped && !is_longer {
            self.check_history(&publisher)?;
        }
        let length = self.note(Event::ExpiryChanged { folder: folder.clone(), was });
        self.ledger.balance_mut(&publisher).history_bytes += length;
        Ok(())
    }

    /// Retires those of `names` that have been live since before the entry at `before`, and that
    /// nothing live needs. It does nothing if the folder's expiry is paused, or has changed meanwhile.
    pub(super) fn expire(
        &mut self,
        (folder, expiry): (Name, Expiry),
        before: u64,
        names: Vec<Name>,
    ) -> Result<(), Failure> {
        let is_paused = self.ledger.sections.paused_expiries.contains(&folder);
        if is_paused || self.ledger.raised.expiries.get(&folder) != Some(&expiry) {
            return Ok(());
        }
        let channels = self.ledger.tables.channels.clone();
        let mut pointers = HashMap::<_, Vec<_>>::new();
        for row in channels.rows() {
            pointers.entry(&row.release).or_default().push(&row.channel);
        }
        let mut folders = Folders::new();
        let mut ended = Vec::new();
        for name in &names {
            let pointers = pointers.get(name).map_or(&[][..], Vec::as_slice);
            if self.names.live_since(name)?.is_some_and(|since| since < before)
                && (pointers.is_empty() || self.is_last_playlist(name, pointers, &folder)?)
                && let Some(binding) = self.names.live(name)?
                && Failure::split(self.check_unneeded(&binding, Withdrawal::Hold, &mut folders))?
                    .is_ok()
            {
                self.hold(&binding);
                ended.extend(pointers.iter().copied().cloned());
            }
        }
        self.delete_channels(ended)
    }

    /// Whether the only channel at `name` is that of its own live stream, under the expiring `folder`.
    fn is_last_playlist(
        &self,
        name: &Name,
        channels: &[&Name],
        folder: &Name,
    ) -> Result<bool, Failure> {
        let statement = self.names.record(name)?.and_then(|record| record.statement);
        let start = statement.filter(|statement| statement.is_live).and_then(|live| live.channel);
        Ok(start
            .is_some_and(|start| channels == [&start.channel] && start.channel.is_under(folder)))
    }
}
