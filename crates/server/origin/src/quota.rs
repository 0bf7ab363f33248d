//! What a publisher may store. Only origins know which bytes trees share, so they enforce it.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io;

use parking_lot::Mutex;
use ridgeline_metrics::set_quota;
use ridgeline_proof::{GrantedKey, Hash, Label, Publisher};
use ridgeline_registry_client::Quota;
use ridgeline_registry_client::limits::{FOLDER_KEY_SHARE, QUOTA_GAUGE_PAUSE};
use ridgeline_upload::{Refused, Stored};

use crate::Replica;
use crate::limits::{DROPPED_QUOTAS_MAX, REVIEW_BATCH, UNFINISHED_TREES_MAX};
use crate::store::{Purpose, TreeRow};

/// By publisher and root, the trees that have been admitted and that the index does not count yet.
pub type Unsynced = Mutex<HashMap<Label, HashMap<Hash, Admitted>>>;

/// A tree counts once on however many links it is, since one of them may have died unheard.
#[derive(Default)]
pub struct Admitted {
    bytes: u64,
    charges: usize,
}

/// Counts trees against a quota until it is dropped.
pub struct Charge {
    replica: Replica,
    publisher: Label,
    roots: HashSet<Hash>,
}

impl Charge {
    /// Ends it for every link, since the index now counts the trees.
    pub fn settle(self) {
        self.update(|tree| tree.bytes = 0);
    }

    /// Whether a tree of which `sent` bytes were admitted counts nowhere: another link has stored it, and
    /// that copy has been given up or retired since.
    pub async fn has_lapsed(&self, root: Hash, sent: u64) -> io::Result<bool> {
        if self.replica.unsynced.lock()[&self.publisher][&root].bytes >= sent {
            return Ok(false);
        }
        let rows = self.replica.blocking(move |it| it.store.rows(&[root])).await?;
        let counts = |row: &TreeRow| matches!(row.purpose(), Purpose::Live | Purpose::Unfinished);
        Ok(!rows.iter().flatten().any(counts))
    }

    fn update(&self, change: impl Fn(&mut Admitted)) {
        let mut all = self.replica.unsynced.lock();
        let admitted = all.entry(self.publisher.clone()).or_default();
        for root in &self.roots {
            let Some(tree) = admitted.get_mut(root) else { continue };
            change(tree);
            if tree.charges == 0 {
                admitted.remove(root);
            }
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.update(|tree| tree.charges -= 1);
    }
}

impl Replica {
    /// Leaves of `roots` those that some link of the publisher is bringing.
    pub fn retain_admitted(&self, publisher: &Label, roots: &mut HashSet<Hash>) {
        let all = self.unsynced.lock();
        roots.retain(|root| all.get(publisher).is_some_and(|it| it.contains_key(root)));
    }

    /// Checks that the publisher may add so many trees, with so many bytes that are not here yet. Those
    /// include the bytes of `roots`, each of which counts from now on with at least `sent`.
    pub fn check_quota(
        &self,
        account: &Publisher,
        key: &GrantedKey,
        trees: u64,
        (wanted, sent): (u64, u64),
        roots: &HashSet<Hash>,
    ) -> Result<Charge, Refused> {
        // Held throughout, so that two uploads cannot take the same room.
        let mut all = self.unsynced.lock();
        let admitted = all.entry(account.name.clone()).or_default();
        let own: u64 = roots.iter().filter_map(|it| admitted.get(it)).map(|it| it.bytes).sum();
        let unsynced = admitted.values().map(|it| it.bytes).sum::<u64>() - own;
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
        fits.then_some(()).ok_or(Refused::TooManyUnfinished)?;
        for &root in roots {
            let tree = admitted.entry(root).or_default();
            (tree.bytes, tree.charges) = (tree.bytes.max(sent), tree.charges + 1);
        }
        Ok(Charge { replica: self.clone(), publisher: account.name.clone(), roots: roots.clone() })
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
