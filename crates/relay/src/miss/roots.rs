//! The verified-root cache, and the ration of signature checks that fills it.

use std::collections::HashSet;
use std::time::Duration;

use quick_cache::unsync::Cache;
use ridgeline_core::{GrantedKey, Invalid, KeyId, SignedRoot, Time, VerifiedRoot, lab};

use crate::limits::SIGNATURE_BURST;
use crate::{Metrics, Settings};

pub(super) struct Roots {
    /// Resists scans, and allocates as it fills. The short key only saves memory: a hit is
    /// believed after comparing the whole root and key id.
    verified: Cache<u64, VerifiedRoot>,
    /// The time it takes to earn one check.
    interval: Duration,
    /// Checks have been spent up to this time.
    spent_until: Time,
    metrics: Metrics,
}

fn short_key(tree: &SignedRoot, key: KeyId) -> u64 {
    let head = |bytes: &[u8]| u64::from_le_bytes(*bytes.first_chunk().expect("16 bytes or more"));
    head(&tree.root.0) ^ head(&key.0)
}

impl Roots {
    pub fn new(settings: &Settings, metrics: Metrics) -> Self {
        Self {
            verified: Cache::new(settings.verified_roots),
            interval: Duration::from_secs(1) / settings.signature_checks_per_second.get(),
            spent_until: Time::ZERO,
            metrics,
        }
    }

    pub fn get(&self, tree: &SignedRoot, key: KeyId) -> Option<VerifiedRoot> {
        let found = self.verified.get(&short_key(tree, key)).copied();
        found.filter(|root| root.root() == tree.root && root.key() == key)
    }

    /// When the ration next allows a check.
    pub fn next_check(&self) -> Time {
        Time::ZERO + (self.spent_until - (Time::ZERO + SIGNATURE_BURST))
    }

    /// Spends one check of the ration. The caller has waited for [`Roots::next_check`].
    pub fn check(
        &mut self,
        now: Time,
        tree: &SignedRoot,
        key: &GrantedKey,
    ) -> Result<VerifiedRoot, Invalid> {
        if !lab::switch("no-signature-ration") {
            self.spent_until = self.spent_until.max(now) + self.interval;
        }
        self.metrics.signature_checks.inc();
        let root = VerifiedRoot::check(tree, key)?;
        if !lab::switch("no-root-cache") {
            self.verified.insert(short_key(tree, key.id()), root);
            self.metrics.verified_roots.set(self.verified.len() as i64);
        }
        Ok(root)
    }

    pub fn purge(&mut self, revoked: &HashSet<KeyId>) {
        self.verified.retain(|_, root| !revoked.contains(&root.key()));
        self.metrics.verified_roots.set(self.verified.len() as i64);
    }
}
