//! What a publisher may store. Only origins know which bytes trees share, so they enforce it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;

use parking_lot::Mutex;
use ridgeline_metrics::set_quota;
use ridgeline_proof::{GrantedKey, Label, Publisher};
use ridgeline_registry_client::Quota;
use ridgeline_registry_client::limits::{FOLDER_KEY_SHARE, QUOTA_GAUGE_PAUSE};
use ridgeline_upload::{Refused, Stored};

use crate::Replica;
use crate::limits::{DROPPED_QUOTAS_MAX, REVIEW_BATCH, UNFINISHED_TREES_MAX};
use crate::store::{Purpose, TreeRow};

/// By publisher, the bytes that have been admitted and that the index does not count yet.
pub type Unsynced = Mutex<HashMap<Label, u64>>;

/// Counts bytes against a quota until it is dropped.
pub struct Charge {
    replica: Replica,
    publisher: Label,
    bytes: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        *self.replica.unsynced.lock().entry(self.publisher.clone()).or_default() -= self.bytes;
    }
}

impl Replica {
    /// Checks that the publisher may add so many trees, with so many bytes that are not here yet. Of those,
    /// `sent` are on their way, and count from now on.
    pub fn check_quota(
        &self,
        account: &Publisher,
        key: &GrantedKey,
        trees: u64,
        (wanted, sent): (u64, u64),
    ) -> Result<Charge, Refused> {
        // Held throughout, so that two uploads cannot take the same room.
        let mut all = self.unsynced.lock();
        let unsynced = all.entry(account.name.clone()).or_default();
        let usage = self.store.summary().usage_of(&account.name);
        let Stored { live_bytes, unfinished_bytes, held_bytes: held } = usage.stored();
        let (limits, share) = match key.folder() {
            Some(_) => (Quota::of_folder_key(account), FOLDER_KEY_SHARE),
            None => (Quota::of(account), 1),
        };
        let quota = limits.live.bytes;
        let used = limits.counted_bytes(live_bytes + unfinished_bytes + *unsynced, held);
        if used.saturating_add(wanted) > quota {
            return Err(Refused::OverQuota { quota, used, wanted });
        }
        if held > limits.held_bytes {
            return Err(Refused::HoldFull { allowance: limits.held_bytes, held });
        }
        let fits = trees.saturating_add_signed(usage.unfinished_trees)
            <= UNFINISHED_TREES_MAX / share
            && usage.bytes(Purpose::Dropped) <= quota.saturating_mul(DROPPED_QUOTAS_MAX);
        fits.then_some(()).ok_or(Refused::TooManyUnfinished)?;
        *unsynced += sent;
        Ok(Charge { replica: self.clone(), publisher: account.name.clone(), bytes: sent })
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

    /// Gives a publisher's unfinished trees to the collector, which frees its quota at once. Blocks.
    pub fn abandon(&self, publisher: &Label) -> io::Result<()> {
        let mut after = None;
        loop {
            let batch = self.store.summary().review_after(after, REVIEW_BATCH);
            let Some(&(last, _)) = batch.last() else { return Ok(()) };
            after = Some(last);
            let publisher = publisher.clone();
            let give_up = move |row: &mut Option<TreeRow>| {
                let theirs = row.as_mut().filter(|row| row.publisher == publisher);
                theirs.into_iter().for_each(|row| row.dropped = !row.is_needed());
            };
            let mut roots = batch.into_iter().map(|(root, _)| root);
            self.store
                .change(move |edit| roots.try_for_each(|root| edit.update(root, &give_up)))?;
        }
    }
}
