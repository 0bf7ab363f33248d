//! Decides what to do about the expiries that stolen keys have set or changed.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use ridgeline_proof::Name;
use ridgeline_registry_client::{Expiry, Life};

use super::trail::{Trail, Trails};
use super::{Damage, Evidence, ExpiryChange, Original, Since, Theft};
use crate::inventory::Recorded;

/// A folder's expiry. Two are equal if their spans are, whoever has set them.
struct Setting(Option<Expiry>);

impl Setting {
    fn seconds(&self) -> Option<u64> {
        self.0.map(|expiry| expiry.seconds)
    }
}

impl PartialEq for Setting {
    fn eq(&self, other: &Self) -> bool {
        self.seconds() == other.seconds()
    }
}

impl From<Setting> for Original {
    fn from(setting: Setting) -> Self {
        Self::Expiry(setting.seconds())
    }
}

/// A thief's expiry that ran on under another key.
pub(super) struct Inherited<'a> {
    folder: &'a Name,
    /// The entries that were made while it was in force.
    entries: Range<u64>,
}

impl Inherited<'_> {
    /// Its retires count as that other key's, and so look like those that were made by hand.
    pub(super) fn may_have_retired(&self, item: &Recorded) -> bool {
        let Life::Held { position, by } = item.life else { return false };
        by.key.is_some() && self.entries.contains(&position) && item.name().is_under(self.folder)
    }
}

impl Theft {
    /// Whether a change of an expiry came since the theft began.
    pub(super) fn covers(&self, change: &ExpiryChange) -> bool {
        match self.since {
            Since::Entry(start) => change.position >= start,
            Since::Time(moment) => change.by.unix_seconds >= moment,
        }
    }

    pub(super) fn assess_expiries(&self, evidence: &Evidence, damage: &mut Damage) {
        let mut trails = Trails::new(&evidence.tables, &self.keys);
        let mut last_changes = BTreeMap::new();
        for change in evidence.expiry_log.iter().filter(|change| self.covers(change)) {
            trails.follow(change.folder.clone(), Setting(change.was), change.by);
            last_changes.insert(&change.folder, change);
        }
        // An undo that began too late restarts the thief's last expiry under the root key.
        for (folder, change) in last_changes {
            if let Some(Trail::Overruled { was, between, .. }) = trails.by_name.get_mut(folder)
                && change.by.key.is_none()
                && change.was.is_some_and(|stopped| self.has(stopped.key))
                && *was != Setting(change.was)
            {
                between.push(Setting(change.was));
            }
        }
        // Those of the stolen keys have stopped, even if the thief left them alone.
        let mut wanted = BTreeMap::new();
        for (folder, expiry) in &evidence.expiries {
            if self.has(expiry.key) && !evidence.paused_expiries.contains(folder) {
                wanted.insert(folder.clone(), Some(*expiry));
            }
        }
        for (folder, trail) in trails.by_name {
            let now = evidence.expiries.get(&folder).copied();
            if let Some(Setting(was)) = damage.judge(&folder, trail, &Setting(now))
                && was != now
            {
                wanted.insert(folder, was);
            }
        }
        for (folder, was) in wanted {
            // It would retire names again, and may be the thief's from before a start that is too late.
            match was.filter(|was| self.has(was.key) && !self.trusts_older) {
                Some(was) => _ = damage.unvouched_expiries.insert(folder, was.seconds),
                None => _ = damage.expiries.insert(folder, Setting(was).seconds()),
            }
        }
    }

    /// The thief's expiries that another key took over, as it does when it replaces the stolen one.
    pub(super) fn inherited_expiries<'a>(&self, evidence: &'a Evidence) -> Vec<Inherited<'a>> {
        let is_taken_over = |expiry: Option<&Expiry>| {
            expiry.is_some_and(|expiry| expiry.key.is_some() && !self.has(expiry.key))
        };
        let mut inherited = Vec::new();
        let mut thiefs_since = HashMap::new();
        for change in evidence.expiry_log.iter().filter(|change| self.covers(change)) {
            let folder = &change.folder;
            if let Some(start) = thiefs_since.remove(folder)
                && is_taken_over(change.was.as_ref())
            {
                inherited.push(Inherited { folder, entries: start..change.position });
            }
            if self.has(change.by.key) {
                thiefs_since.insert(folder, change.position);
            }
        }
        for (folder, start) in thiefs_since {
            if is_taken_over(evidence.expiries.get(folder)) {
                inherited.push(Inherited { folder, entries: start..u64::MAX });
            }
        }
        inherited
    }
}
