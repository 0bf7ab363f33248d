//! The changes that a restore or a recovery of the registry has lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Entry;
use crate::{Name, Publisher, Tables};

/// What one origin had heard beyond the state that the present era began from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostChanges {
    /// How far it had got: the era before this one, and the size of its catalogue.
    pub reached: (u64, u64),
    /// The first entry that was made in the present era.
    pub branch: u64,
    /// The names that were retired or brought back, and whether each was live in the end.
    pub names: BTreeMap<Name, bool>,
    /// Where channels pointed in the end, if they existed.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// Whether every channel that existed is among those. Otherwise only some that moved are.
    pub has_all_channels: bool,
}

impl LostChanges {
    /// The format of the state file that an origin keeps this in, and sends as it is.
    pub const FORMAT: u8 = 1;

    /// Takes what an earlier restore had lost, which came after all that has been noted so far.
    pub fn take_over(&mut self, earlier: Self) {
        self.names.extend(earlier.names);
        if earlier.has_all_channels {
            self.channels.clear();
            self.has_all_channels = true;
        }
        self.channels.extend(earlier.channels);
    }

    /// Whether a registry with these tables may give players something that had been withdrawn.
    pub fn withdraws_from(&self, tables: &Tables) -> bool {
        let has_moved = tables.channels.rows().any(|row| match self.channels.get(&row.channel) {
            Some(target) => target.as_ref() != Some(&row.release),
            None => self.has_all_channels,
        });
        has_moved || self.names.values().any(|is_live| !is_live)
    }

    /// Takes the next of the lost entries.
    pub fn note(&mut self, entry: Entry) {
        match entry {
            Entry::Hold { name, .. } | Entry::Retire(name) | Entry::Free(name) => {
                self.names.insert(name, false);
            }
            Entry::Revive { name, .. } => _ = self.names.insert(name, true),
            Entry::Channel(moved) if moved.from != moved.to => {
                self.channels.insert(moved.channel, moved.to);
            }
            _ => {}
        }
    }
}

/// The accounts as one origin last saw them while relays were served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownAccounts {
    /// The era and the sequence of the state that they are of.
    pub as_of: (u64, u64),
    /// All of them.
    pub accounts: Vec<Publisher>,
}

impl KnownAccounts {
    /// The format of the state file that an origin keeps this in, and sends as it is.
    pub const FORMAT: u8 = 1;

    /// The records that give back what the accounts in `tables` have lost, if those were restored to
    /// the era and sequence `restored_to`. None makes a folder free or raises a quota.
    pub fn to_redo(&self, tables: &Tables, restored_to: (u64, u64)) -> Vec<Publisher> {
        if self.as_of <= restored_to {
            return Vec::new();
        }
        let redo = |known: &Publisher| mended(tables.publishers.get(&known.name), known);
        self.accounts.iter().filter_map(redo).collect()
    }
}

/// `None` if the `present` account has lost nothing.
fn mended(present: Option<&Publisher>, known: &Publisher) -> Option<Publisher> {
    let Some(present) = present else {
        // Its builds will be published again, and must not be free then.
        return known.paywall.is_some().then(|| known.clone());
    };
    let mut mended = present.clone();
    mended.quota_bytes = present.quota_bytes.min(known.quota_bytes);
    mended.quota_names = present.quota_names.min(known.quota_names);
    if let Some(known) = &known.paywall {
        let mut paywall = present.paywall.as_deref().cloned().unwrap_or_default();
        paywall.keys = known.keys.clone();
        for folder in &known.folders {
            if !paywall.folders.contains(folder) {
                paywall.folders.push(folder.clone());
            }
        }
        mended.paywall = Some(paywall.into());
    }
    // A group that was emptied no longer has the names that the backup gives it.
    if handover_steps(known) > handover_steps(present) && known.pool.continues(&present.pool) {
        mended.pool = known.pool.clone();
    }
    if mended == *present {
        return None;
    }
    Some(Publisher { serial: present.serial + 1, ..mended })
}

/// Each handover is begun, and later done.
fn handover_steps(account: &Publisher) -> usize {
    account.pool.handovers.iter().map(|handover| 1 + usize::from(handover.is_done)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::label;
    use crate::{Handover, Paywall, codec};

    /// Each letter of `folders` is one.
    fn account(keys: &str, folders: &str) -> Publisher {
        let folders = folders.chars().map(String::from).collect();
        let paywall = Paywall { keys: keys.into(), folders, opened: Vec::new() };
        Publisher {
            paywall: Some(paywall.into()).filter(|_| !keys.is_empty()),
            ..codec::decode(&codec::encode(&("studio", "main", 1u64, 2u64, 3u64))).unwrap()
        }
    }

    #[test]
    fn an_account_gets_its_keys_and_paid_folders_back_and_opens_none() {
        for (present, known, expected) in [
            (Some(account("", "")), account("k", "a"), Some(account("k", "a"))),
            (Some(account("leaked", "a")), account("k", "a"), Some(account("k", "a"))),
            (Some(account("k", "a")), account("k", "b"), Some(account("k", "ab"))),
            (Some(account("k", "ab")), account("k", "b"), None),
            (Some(account("k", "a")), account("", ""), None),
            (None, account("k", "a"), Some(account("k", "a"))),
        ] {
            let paywall = mended(present.as_ref(), &known).map(|account| account.paywall);
            assert_eq!(paywall, expected.map(|account| account.paywall));
        }
    }

    #[test]
    fn a_group_that_was_removed_stays_removed() {
        let with = |is_done| {
            let mut account = account("", "");
            account.pool.handovers.push(Handover {
                from: label("main"),
                to: label("new"),
                is_done,
            });
            account
        };
        assert_eq!(mended(Some(&with(false)), &with(true)).unwrap().pool, with(true).pool);
        assert_eq!(mended(Some(&with(true)), &with(false)), None);
    }
}
