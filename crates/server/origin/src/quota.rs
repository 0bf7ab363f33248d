//! What a publisher may store.
//!
//! Each origin bounds what it takes in by itself. Uploads that race can still get more onto majorities
//! than any one origin holds, so the registry decides which of them commit. Only origins know which
//! bytes trees share, so they weigh a commit for it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;

use parking_lot::Mutex;
use ridgeline_metrics::set_quota;
use ridgeline_proof::{GrantedKey, Hash, Label, Publisher, Weight};
use ridgeline_registry_client::Quota;
use ridgeline_registry_client::limits::{FOLDER_KEY_SHARE, QUOTA_GAUGE_PAUSE};
use ridgeline_upload::limits::WEIGHED_TREES_MAX;
use ridgeline_upload::{Refused, Reply, Stored, Success};
use tokio::time::{sleep, timeout};

use crate::Replica;
use crate::limits::{
    DROPPED_QUOTAS_MAX, INDEX_PAUSE, OWN_BYTES_PER_BYTE_KEPT, REVIEW_BATCH, UNFINISHED_TREES_MAX,
    WEIGH_PATIENCE,
};
use crate::pins::read_rows;
use crate::session::invalid;
use crate::store::{Purpose, TreeRow};

/// By publisher and root, the trees that have been admitted and that the index does not count yet.
pub type Unsynced = Mutex<HashMap<Label, HashMap<Hash, Admitted>>>;

/// A tree counts once on however many links it is, since one of them may have died unheard.
#[derive(Default)]
pub struct Admitted {
    bytes: u64,
    charges: usize,
}

/// What becomes of the trees and leaves that a later backup of the registry may list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Spared {
    Keep,
    Delete,
}

/// Counts a tree against a quota until it is dropped.
pub struct Charge {
    replica: Replica,
    publisher: Label,
    root: Hash,
}

impl Charge {
    /// Ends it for every link, since the index now counts the tree.
    pub fn settle(self) {
        self.update(|tree| tree.bytes = 0);
    }

    /// Whether a tree of which `sent` bytes were admitted counts nowhere: another link has stored it, and
    /// that copy has been given up or retired since.
    pub async fn has_lapsed(&self, root: Hash, sent: u64) -> io::Result<bool> {
        if self.replica.unsynced.lock()[&self.publisher][&root].bytes >= sent {
            return Ok(false);
        }
        let rows = self.replica.blocking(move |replica| replica.store.rows(&[root])).await?;
        Ok(!rows.iter().flatten().any(is_counted))
    }

    fn update(&self, change: impl Fn(&mut Admitted)) {
        let mut all = self.replica.unsynced.lock();
        let admitted = all.entry(self.publisher.clone()).or_default();
        let Some(tree) = admitted.get_mut(&self.root) else { return };
        change(tree);
        if tree.charges == 0 {
            admitted.remove(&self.root);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.update(|tree| tree.charges -= 1);
    }
}

/// Whether all of a tree counts against the quota already, so that sending it again takes no room.
fn is_counted(row: &TreeRow) -> bool {
    row.is_whole() && matches!(row.purpose(), Purpose::Live | Purpose::Unfinished)
}

impl Replica {
    /// Checks that the publisher may add a tree for which `sent` bytes are sent, and counts it.
    pub async fn admit(
        &self,
        account: &Publisher,
        key: &GrantedKey,
        root: Hash,
        sent: u64,
    ) -> Result<Charge, Refused> {
        let charge = |sent: u64| {
            // Held throughout, so that two uploads cannot take the same room.
            let mut all = self.unsynced.lock();
            let admitted = all.entry(account.name.clone()).or_default();
            let others = admitted.iter().filter(|(other, _)| **other != root);
            self.check_quota(account, key, (1, sent), others.map(|(_, tree)| tree.bytes).sum())?;
            let tree = admitted.entry(root).or_default();
            tree.bytes = tree.bytes.max(sent);
            tree.charges += 1;
            Ok(Charge { replica: self.clone(), publisher: account.name.clone(), root })
        };
        match charge(sent) {
            Err(Refused::OverQuota { .. })
                if read_rows(self, &[root]).await?.iter().flatten().any(is_counted) =>
            {
                charge(0)
            }
            charged => charged,
        }
    }

    /// Checks that the publisher may add so many trees and bytes. Those include the `offered` ones,
    /// which need no more room if another link has brought them since, or is bringing them.
    pub async fn check_room(
        &self,
        account: &Publisher,
        key: &GrantedKey,
        (trees, bytes): (u64, u64),
        offered: &HashMap<Hash, u32>,
    ) -> Result<(), Refused> {
        let (checked, arriving) = {
            let mut all = self.unsynced.lock();
            let admitted = all.entry(account.name.clone()).or_default();
            let unsynced = admitted.values().map(|tree| tree.bytes).sum();
            let arriving = Vec::from_iter(admitted.keys().copied());
            (self.check_quota(account, key, (trees, bytes), unsynced), arriving)
        };
        let Err(Refused::OverQuota { quota, used, mut wanted }) = checked else { return checked };
        let roots = Vec::from_iter(offered.keys().copied());
        for (root, row) in roots.iter().zip(read_rows(self, &roots).await?) {
            if arriving.contains(root) || row.is_some_and(|row| is_counted(&row)) {
                wanted = wanted.saturating_sub(offered[root].into());
            }
        }
        match used.saturating_add(wanted) <= quota {
            true => Ok(()),
            false => Err(Refused::OverQuota { quota, used, wanted }),
        }
    }

    /// Checks that so many trees and bytes fit beside those that are stored, and the `unsynced` bytes.
    fn check_quota(
        &self,
        account: &Publisher,
        key: &GrantedKey,
        (trees, wanted): (u64, u64),
        unsynced: u64,
    ) -> Result<(), Refused> {
        let usage = self.store.summary().usage_of(&account.name);
        let Stored { live_bytes, unfinished_bytes, held_bytes: held } = usage.stored();
        let (limits, share) = match key.folder() {
            Some(_) => (Quota::of_folder_key(account), FOLDER_KEY_SHARE),
            None => (Quota::of(account), 1),
        };
        let quota = limits.live.bytes;
        let used = limits.counted_bytes(live_bytes + unfinished_bytes + unsynced, held);
        if used.saturating_add(wanted) > quota {
            return Err(Refused::OverQuota { quota, used, wanted });
        }
        if held > limits.held_bytes {
            return Err(Refused::HoldFull { allowance: limits.held_bytes, held });
        }
        let fits = trees.saturating_add_signed(usage.unfinished_trees)
            <= UNFINISHED_TREES_MAX / share
            && usage.bytes(Purpose::Dropped) <= quota.saturating_mul(DROPPED_QUOTAS_MAX);
        if fits { Ok(()) } else { Err(Refused::TooManyUnfinished) }
    }

    /// Checks that the disk has room for so many more of a publisher's bytes. Blocks.
    pub fn check_disk(&self, publisher: &Label, bytes: u64) -> io::Result<()> {
        self.store.check_room(bytes)?;
        let Some(view) = self.follower.view().filter(|_| bytes > 0) else { return Ok(()) };
        let summary = self.store.summary();
        let mut others_may_add = 0_u64;
        for other in view.tables.publishers.rows() {
            if other.name != *publisher && other.groups().contains(&self.group) {
                let live = summary.usage_of(&other.name).bytes(Purpose::Live);
                others_may_add =
                    others_may_add.saturating_add(other.quota_bytes.saturating_sub(live));
            }
        }
        let own = summary.usage_of(publisher).stored();
        drop(summary);
        let own = (own.live_bytes + own.unfinished_bytes + own.held_bytes).saturating_add(bytes);
        let kept = others_may_add.min(own / OWN_BYTES_PER_BYTE_KEPT);
        if kept > 0 && self.store.check_room(bytes.saturating_add(kept)).is_err() {
            let why =
                format!("no room for {bytes} bytes: the last {kept} are kept for other publishers");
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        Ok(())
    }

    /// What all that was committed before the call counts for, and what these trees would add to it.
    pub async fn weight(&self, key: &GrantedKey, roots: Vec<Hash>) -> Reply {
        if roots.len() > WEIGHED_TREES_MAX {
            return Err(invalid(format_args!("a request may weigh {WEIGHED_TREES_MAX} trees")));
        }
        self.count_commits().await?;
        let rows = read_rows(self, &roots).await?;
        let mut trees = Vec::new();
        for (root, row) in roots.iter().zip(rows) {
            let row = row.filter(|row| row.publisher == *key.publisher() && row.intact().is_some());
            trees.push(row.ok_or(Refused::Lacking(*root))?);
        }
        Ok(Success::Weight(self.weight_of(key, &trees)))
    }

    /// The number of catalogue entries whose trees are all counted here.
    pub fn counted_entries(&self) -> u64 {
        let size = self.indexed().size;
        self.store.summary().missing.whole_entries(size)
    }

    /// Waits until all that was committed before the call is counted, and gives the number of entries.
    pub async fn count_commits(&self) -> Result<u64, Refused> {
        self.catch_up().await?;
        let size = self.indexed().size;
        let repaired = async {
            while self.store.summary().missing.whole_entries(size) < size {
                sleep(INDEX_PAUSE).await;
            }
        };
        // A tree that is lost for good must not stop all publishing, so the rest are then weighed.
        // Nor must a new origin, which may have hours of copying ahead.
        if !self.is_new() {
            let _ = timeout(WEIGH_PATIENCE, repaired).await;
        }
        Ok(size)
    }

    /// What the publisher's names count for, and what these trees would add.
    pub fn weight_of<'a>(
        &self,
        key: &GrantedKey,
        trees: impl IntoIterator<Item = &'a TreeRow>,
    ) -> Weight {
        // A folder key could bring back what is held, so that counts for it too.
        let counted: &[_] = match key.folder() {
            Some(_) => &[Purpose::Live, Purpose::Held],
            None => &[Purpose::Live],
        };
        let uncounted = trees.into_iter().filter(|row| !counted.contains(&row.purpose()));
        let copies = Vec::from_iter(uncounted.filter_map(TreeRow::intact).cloned());
        let summary = self.store.summary();
        let usage = summary.usage_of(key.publisher());
        let used = counted.iter().map(|&purpose| usage.bytes(purpose)).sum();
        Weight { used, added: summary.bytes_beyond(&copies, counted) }
    }

    /// Keeps the gauges of how full the quotas are current.
    pub async fn watch_quotas(&self) -> Infallible {
        loop {
            let view = self.follower.view();
            for quota in view.iter().flat_map(|view| Quota::tightest(&view.tables)) {
                let Stored { live_bytes, unfinished_bytes, held_bytes } =
                    self.store.summary().usage_of(&quota.publisher).stored();
                let gauges = &self.metrics.origin_quota_used_percent;
                for (what, percent) in
                    quota.used_in_origins(live_bytes + unfinished_bytes, held_bytes)
                {
                    set_quota(gauges, quota.publisher.as_str(), what, percent);
                }
            }
            tokio::time::sleep(QUOTA_GAUGE_PAUSE).await;
        }
    }

    /// Gives a publisher's unfinished trees to the collector, which frees its quota at once. Returns
    /// the bytes that are still unfinished. Blocks.
    pub fn abandon(&self, publisher: &Label, spared: Spared) -> io::Result<u64> {
        let mut after = None;
        loop {
            let roots = self.store.summary().unbound_after(publisher, after, REVIEW_BATCH);
            let Some(&last) = roots.last() else { break };
            after = Some(last);
            let give_up = move |row: &mut Option<TreeRow>| {
                let Some(row) = row else { return };
                if !row.is_needed() && (!row.spared || spared == Spared::Delete) {
                    row.dropped = true;
                    row.spared = false;
                } else if spared == Spared::Delete && row.has_doubted_leaves() {
                    row.leaves.purge(&row.leaves.doubted.clone());
                }
            };
            self.store.change(move |edit| {
                roots.into_iter().try_for_each(|root| edit.update(root, give_up))
            })?;
        }
        Ok(self.store.summary().usage_of(publisher).bytes(Purpose::Unfinished))
    }
}
