//! The changes that a restore or a recovery of the registry has lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Act, Entry};
use crate::{Binding, KeyId, Label, Name, Publisher, Tables};

/// What had become of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It was served.
    Live,
    /// It was retired, and could be brought back.
    Held,
    /// It was deleted, or its publish never took effect.
    Gone,
    /// It stood for other content, or may have been deleted.
    Unknown,
}

impl Fate {
    /// The name whose state an entry sets, and that state.
    pub fn after(entry: &Entry) -> Option<(&Name, Self)> {
        let fate = match entry {
            Entry::Bind(_) => Self::Live,
            Entry::Hold { .. } => Self::Held,
            _ => Self::Gone,
        };
        Some((entry.name()?, fate))
    }
}

/// For a retire, its undo or a channel's move: the name or channel, and who changed it.
pub fn act_of(entry: &Entry) -> Option<(&Name, Act)> {
    match entry {
        Entry::Hold { name, by } | Entry::Revive { name, by } => Some((name, *by)),
        Entry::Channel(moved) if moved.from != moved.to => Some((&moved.channel, moved.by)),
        _ => None,
    }
}

/// Enough of a digest to notice that two histories have given one name different content.
pub fn content_of(binding: &Binding) -> Option<[u8; 6]> {
    binding.digest.0.first_chunk().copied()
}

/// How the last state that one origin knew differs from the one that the present era began from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostChanges {
    /// How far it had got: the era before this one, and the size of its catalogue.
    pub reached: (u64, u64),
    /// The first entry that was made in the present era.
    pub branch: u64,
    /// The live and held names of the restored state that had changed since.
    pub names: BTreeMap<Name, Fate>,
    /// Where channels pointed in the end, if they existed.
    pub channels: BTreeMap<Name, Option<Name>>,
    /// Whether every channel that existed is among those. Otherwise only some that moved are.
    pub has_all_channels: bool,
    /// Whether it could compare every name and channel. Otherwise more may have been lost.
    pub is_whole: bool,
    /// The origins that there were. Any of them may know of more.
    pub origins: Vec<Label>,
    /// Those lost entries that have [an author](act_of) and are still known, oldest first.
    pub acts: Vec<Entry>,
    /// Names that the restored state lacks, and that had been retired or deleted. A compaction drops the deleted ones.
    pub withdrawn: BTreeSet<Name>,
    /// The [content](content_of) of those among them that had been deleted, where it is still known.
    pub deleted: BTreeMap<Name, [u8; 6]>,
    /// For each key of the restored state, some of its names that were live under another in the end.
    pub signed_again: BTreeMap<KeyId, Vec<(Name, KeyId)>>,
    /// How many entries it knows of each era, also of those before the one that it `reached`.
    pub known_sizes: BTreeMap<u64, u64>,
}

/// [`LostChanges`] in the file of version 0.4, which could miss some.
#[derive(Serialize, Deserialize)]
pub struct FirstFormat {
    reached: (u64, u64),
    branch: u64,
    are_live: BTreeMap<Name, bool>,
    channels: BTreeMap<Name, Option<Name>>,
    has_all_channels: bool,
}

impl From<FirstFormat> for LostChanges {
    fn from(first: FirstFormat) -> Self {
        let FirstFormat { reached, branch, are_live, channels, has_all_channels } = first;
        let fate = |(name, is_live)| (name, if is_live { Fate::Live } else { Fate::Held });
        let names = are_live.into_iter().map(fate).collect();
        Self { reached, branch, names, channels, has_all_channels, ..Self::default() }
    }
}

impl LostChanges {
    /// The format of the state file that an origin keeps this in, and sends as it is.
    pub const FORMAT: u8 = 2;

    /// Whether a registry with these tables is known to have lost nothing but publishes.
    pub fn is_harmless(&self, tables: &Tables) -> bool {
        let has_moved = tables.channels.rows().any(|row| match self.channels.get(&row.channel) {
            Some(target) => target.as_ref() != Some(&row.release),
            None => self.has_all_channels,
        });
        let mut existing = self.channels.iter().filter(|(_, target)| target.is_some());
        self.is_whole
            && !has_moved
            && existing.all(|(channel, _)| tables.channels.get(&channel.id()).is_some())
            && self.acts.is_empty()
            && self.names.is_empty()
            && self.withdrawn.is_empty()
            && self.forgotten_origins(tables).next().is_none()
    }

    /// The origins of which these tables have no record.
    pub fn forgotten_origins(&self, tables: &Tables) -> impl Iterator<Item = &Label> {
        self.origins.iter().filter(|origin| tables.members.get(origin).is_none())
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
        let redo = |known: &Publisher| {
            let present = tables.publishers.get(&known.name);
            // Sequences alone would not do, since a former leader's log may be longer and still lack a
            // change. Nor is a later era later in this, unless delivery had resumed in it.
            let is_outdated = self.as_of.0 == restored_to.0
                && self.as_of <= restored_to
                && present.is_some_and(|present| present.serial > known.serial);
            mended(present, known).filter(|_| !is_outdated)
        };
        self.accounts.iter().filter_map(redo).collect()
    }

    /// The folders that a redo would spread differently, which it can only while they have no names.
    pub fn folders_to_spread(&self, tables: &Tables, restored_to: (u64, u64)) -> Vec<Name> {
        let mut folders = Vec::new();
        for mended in self.to_redo(tables, restored_to) {
            let Some(present) = tables.publishers.get(&mended.name) else { continue };
            for spread in present.spread.iter().chain(&mended.spread) {
                if present.spread.contains(spread) != mended.spread.contains(spread) {
                    folders.push(spread.folder.clone());
                }
            }
        }
        folders
    }
}

impl Publisher {
    /// Whether a redo could take back what this changes of the restored account.
    pub fn must_follow_redo(&self, restored: &Self) -> bool {
        self.paywall != restored.paywall
            || self.quota_bytes > restored.quota_bytes
            || self.quota_names > restored.quota_names
            || self.spread != restored.spread
    }
}

/// `None` if the `present` account has lost nothing.
fn mended(present: Option<&Publisher>, known: &Publisher) -> Option<Publisher> {
    let Some(present) = present else {
        // Its builds will be published again, and must not be free then.
        return known.paywall.is_some().then(|| known.clone());
    };
    let mut mended = present.clone();
    mended.salt = present.salt.or(known.salt);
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
    mended.spread.clone_from(&known.spread);
    // A group that was emptied no longer has the names that the backup gives it.
    if handover_steps(known) > handover_steps(present) && known.pool.continues(&present.pool) {
        mended.pool = known.pool.clone();
    }
    // Anyone may submit a signed record again. Of those that were lost, only the last may still count.
    let replaced_serial = known.serial.saturating_sub(1);
    if mended == *present && replaced_serial <= present.serial {
        return None;
    }
    Some(Publisher { serial: replaced_serial.max(present.serial + 1), ..mended })
}

/// Each handover is begun, and later done.
fn handover_steps(account: &Publisher) -> usize {
    account.pool.handovers.iter().map(|handover| 1 + usize::from(handover.is_done)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{label, name};
    use crate::{Handover, Paywall, SpreadFolder, codec};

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
    fn no_record_that_had_been_replaced_can_follow_the_mended_one() {
        let present = account("k", "a");
        for keys in ["k", "new"] {
            let known = Publisher { serial: 1000, ..account(keys, "a") };
            assert_eq!(mended(Some(&present), &known).map(|account| account.serial), Some(999));
        }
    }

    #[test]
    fn a_longer_log_that_lacks_a_paid_folder_gets_it_back() {
        let mut tables = Tables::default();
        tables.publishers = tables.publishers.with(account("", "")).unwrap();
        let paid = Publisher { serial: 4, ..account("k", "a") };
        let known = KnownAccounts { as_of: (1, 10), accounts: vec![paid.clone()] };
        assert_eq!(known.to_redo(&tables, (1, 20)), [paid]);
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

    #[test]
    fn a_folder_whose_spread_was_made_changed_or_ended_is_spread_as_it_was_last() {
        let with = |groups: &[(&str, &str)]| {
            let spread = |&(folder, group): &(&str, &str)| SpreadFolder {
                folder: name(&format!("/studio/{folder}")),
                groups: vec![label(group)],
            };
            Publisher { spread: groups.iter().map(spread).collect(), ..account("", "") }
        };
        let present = with(&[("same", "a"), ("changed", "a"), ("ended", "a")]);
        let last = with(&[("same", "a"), ("changed", "b"), ("made", "b")]);
        let mut tables = Tables::default();
        tables.publishers = tables.publishers.with(present).unwrap();
        let known = KnownAccounts { as_of: (1, 30), accounts: vec![last.clone()] };
        assert_eq!(known.to_redo(&tables, (1, 20))[0].spread, last.spread);
        let folders = BTreeSet::from_iter(known.folders_to_spread(&tables, (1, 20)));
        let expected = ["changed", "ended", "made"].map(|it| name(&format!("/studio/{it}")));
        assert_eq!(folders, expected.into());
    }

    #[test]
    fn an_account_that_was_hidden_stays_so() {
        let hidden = Publisher { salt: Some(crate::Hash::ZERO), ..account("k", "a") };
        assert_eq!(mended(Some(&account("k", "b")), &hidden).unwrap().salt, hidden.salt);
    }
}
