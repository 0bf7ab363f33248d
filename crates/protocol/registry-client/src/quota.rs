//! What counts against a publisher's quota, and when there is no room for more.

use std::collections::{HashMap, HashSet};
use std::ops::{Add, Sub};

use ridgeline_proof::{Binding, Label, Publisher, Tables};
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::limits::{
    CHANNELS_PER_PUBLISHER_MAX, FOLDER_KEY_HISTORY_SHARE, FOLDER_KEY_SHARE, HISTORY_BYTES_MIN,
    HISTORY_BYTES_PER_NAME, HISTORY_SHARE_OF_BYTES,
};

/// A count of names and of their bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The number of names.
    pub names: u64,
    /// The sum of their lengths.
    pub bytes: u64,
}

impl Usage {
    /// What one name counts for.
    pub fn of(binding: &Binding) -> Self {
        Self { names: 1, bytes: binding.length }
    }

    /// Whether both counts are within `quota`.
    pub fn fits(self, quota: Self) -> bool {
        self.names <= quota.names && self.bytes <= quota.bytes
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        let bytes = self.bytes.saturating_add(more.bytes);
        Self { names: self.names.saturating_add(more.names), bytes }
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, less: Self) -> Self {
        let bytes = self.bytes.saturating_sub(less.bytes);
        Self { names: self.names.saturating_sub(less.names), bytes }
    }
}

/// All that the registry counts for one publisher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// Its live names.
    pub live: Usage,
    /// Its retired names whose trees origins still hold.
    pub held: Usage,
    /// What it has added to the catalogue, but for the entries of names that are gone.
    pub history_bytes: u64,
}

/// How far one key may fill its publisher's account.
#[derive(Clone, Debug)]
pub struct Quota {
    /// Whose account it is.
    pub publisher: Label,
    /// Its live names and their bytes.
    pub live: Usage,
    /// The held bytes past which no new name can be published.
    pub held_bytes: u64,
    /// The history past which no more can be added.
    pub history_bytes: u64,
    /// Its channels.
    pub channels: usize,
    /// Whether it is a folder key's share.
    pub is_share: bool,
}

impl Quota {
    /// The whole of an account. The history is enough for a quota's worth of names to be published,
    /// signed again and retired.
    pub fn of(account: &Publisher) -> Self {
        let for_names = account.quota_names.saturating_mul(HISTORY_BYTES_PER_NAME);
        let history = for_names.saturating_add(account.quota_bytes / HISTORY_SHARE_OF_BYTES);
        Self {
            publisher: account.name.clone(),
            live: Usage { names: account.quota_names, bytes: account.quota_bytes },
            held_bytes: account.quota_bytes,
            history_bytes: history.min(account.quota_bytes).max(HISTORY_BYTES_MIN),
            channels: CHANNELS_PER_PUBLISHER_MAX,
            is_share: false,
        }
    }

    /// For a key that is limited to a folder, which leaves the rest to the other keys.
    pub fn of_folder_key(account: &Publisher) -> Self {
        let whole = Self::of(account);
        Self {
            live: Usage {
                names: whole.live.names / FOLDER_KEY_SHARE,
                bytes: whole.live.bytes / FOLDER_KEY_SHARE,
            },
            held_bytes: whole.held_bytes / FOLDER_KEY_SHARE,
            history_bytes: whole.history_bytes / FOLDER_KEY_HISTORY_SHARE,
            channels: whole.channels / FOLDER_KEY_SHARE as usize,
            is_share: true,
            ..whole
        }
    }

    /// For each account, the least that any of its valid keys has, which is the first to fill up.
    pub fn tightest(tables: &Tables) -> impl Iterator<Item = Self> {
        let valid = tables.keys.rows().filter(|row| !row.is_revoked());
        let grants = valid.filter_map(|row| row.grant.peek_unverified().ok());
        let with_folder_key: HashSet<_> =
            grants.filter(|grant| grant.folder.is_some()).map(|grant| grant.publisher).collect();
        tables.publishers.rows().map(move |account| match with_folder_key.contains(&account.name) {
            true => Self::of_folder_key(account),
            false => Self::of(account),
        })
    }

    /// The number of channels of each publisher that has any.
    pub fn count_channels(tables: &Tables) -> HashMap<Label, usize> {
        let mut counts = HashMap::new();
        for row in tables.channels.rows() {
            *counts.entry(row.channel.publisher()).or_default() += 1;
        }
        counts
    }

    /// The percentage that is used of each limit that the registry enforces.
    pub fn used_in_registry(&self, balance: &Balance, channels: usize) -> [(&'static str, u64); 3] {
        [
            ("names", percent(balance.live.names, self.live.names)),
            ("history", percent(balance.history_bytes, self.history_bytes)),
            ("channels", percent(channels as u64, self.channels as u64)),
        ]
    }

    /// The same for the limits that origins enforce. `stored` counts live and unfinished trees.
    pub fn used_in_origins(&self, stored: u64, held: u64) -> [(&'static str, u64); 2] {
        let bytes = percent(self.counted_bytes(stored, held), self.live.bytes);
        [("bytes", bytes), ("held", percent(held, self.held_bytes))]
    }

    /// What counts against the quota of bytes. A folder key could bring back what is held, and so
    /// pass its share.
    pub fn counted_bytes(&self, stored: u64, held: u64) -> u64 {
        if self.is_share { stored.saturating_add(held) } else { stored }
    }
}

fn percent(used: u64, most: u64) -> u64 {
    (u128::from(used) * 100).checked_div(most.into()).map_or(100, |it| it.min(1000) as u64)
}

impl Refusal {
    /// Whether it is for the quota of bytes, and not for that of names.
    pub fn is_over_bytes(&self) -> bool {
        matches!(self, Self::OverQuota { wanted, quota, .. } if wanted.names <= quota.names)
    }
}

impl Balance {
    /// Whether names that are not live now may be published. A publisher that is over a lowered
    /// quota can still sign its live names again.
    pub fn check_room(&self, quota: &Quota, added: Usage) -> Result<(), Refusal> {
        if added.names == 0 {
            return Ok(());
        }
        self.check_names(quota, added)?;
        self.check_history(quota)
    }

    /// Whether the lengths of its names count for at most `lengths_max`.
    pub fn check_lengths(&self, quota: &Quota, lengths_max: u64) -> Result<(), Refusal> {
        let bytes = quota.counted_bytes(self.live.bytes, self.held.bytes);
        if bytes <= lengths_max {
            return Ok(());
        }
        Err(Refusal::OverQuota {
            publisher: quota.publisher.clone(),
            wanted: Usage { bytes, ..self.live },
            quota: Usage { bytes: lengths_max, ..quota.live },
        })
    }

    /// Whether the number of live names would fit the quota with `added`. Bytes are another matter,
    /// since only origins know which of them names share.
    pub fn check_names(&self, quota: &Quota, added: Usage) -> Result<(), Refusal> {
        let (wanted, publisher) = (self.live + added, quota.publisher.clone());
        let over = || Refusal::OverQuota { publisher, wanted, quota: quota.live };
        (wanted.names <= quota.live.names).then_some(()).ok_or_else(over)
    }

    /// Whether more may be added to the catalogue.
    pub fn check_history(&self, quota: &Quota) -> Result<(), Refusal> {
        let allowance = quota.history_bytes;
        let full = || Refusal::HistoryFull { publisher: quota.publisher.clone(), allowance };
        (self.history_bytes < allowance).then_some(()).ok_or_else(full)
    }
}
