//! Which leaves of a tree names use, and which may be erased.
//!
//! Small files share a tree, and their names end one by one. A leaf commits to its file's name, so
//! each leaf belongs to one name at most.

use ridgeline_upload::Ranges;
use serde::{Deserialize, Serialize};

/// How long uploads that pin a tree may keep its ended leaves from being erased.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// An upload has pinned the tree since, perhaps to publish those files again.
    #[default]
    Postponed,
    /// The catalogue has ended a name.
    Soon,
    /// The operator is waiting.
    Now,
}

/// What the catalogue says of a tree's leaves. A leaf is in at most one of the sets. One that is in
/// none, such as an empty file's, stays for as long as its tree does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves {
    /// How many the tree has, or zero until a binding has said so.
    pub count: u32,
    /// Those of live names.
    pub live: Ranges,
    /// Those of held names.
    pub held: Ranges,
    /// Those whose name is known to have ended or never to have begun, or whose content the operator has purged.
    pub ended: Ranges,
    /// How soon those must go.
    pub urgency: Urgency,
    /// Those that had no name at a restore, which may have lost a later commit of one.
    pub doubted: Ranges,
}

/// What an entry of the catalogue makes of a name's leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The name is live.
    Live,
    /// It is held.
    Held,
    /// No name has them, and there is nothing to erase.
    Unbound,
    /// No name has them, but one in a later backup may.
    Doubted,
    /// They may be erased.
    Ended,
}

impl Leaves {
    /// Those that a live or held name needs.
    pub fn bound(&self) -> Ranges {
        self.live.union(&self.held)
    }

    /// Whether live and held names use every one.
    pub fn are_all_bound(&self) -> bool {
        self.bound().bytes() >= self.count
    }

    /// Follows the catalogue.
    pub fn set(&mut self, leaves: &Ranges, fate: Fate) {
        let sets = [
            (Fate::Live, &mut self.live),
            (Fate::Held, &mut self.held),
            (Fate::Ended, &mut self.ended),
            (Fate::Doubted, &mut self.doubted),
        ];
        for (of_set, set) in sets {
            *set = if of_set == fate { set.union(leaves) } else { set.without(leaves) };
        }
        if fate == Fate::Ended {
            self.urgency = self.urgency.max(Urgency::Soon);
        }
    }

    /// Those that are neither bound nor doubted.
    pub fn unclaimed(&self) -> Ranges {
        Ranges::from(0..self.count).union(&self.ended).without(&self.bound()).without(&self.doubted)
    }

    /// Keeps every leaf that no name has, since a restore may have lost a commit that bound it.
    pub fn doubt_unbound(&mut self) {
        self.set(&self.unclaimed(), Fate::Doubted);
    }

    /// Has the leaves that no name takes erased, once their uploads are abandoned. A rival's commit may have
    /// bound their names to another tree, and nothing would then lead here when those end.
    pub fn end_unclaimed(&mut self) {
        self.ended = self.unclaimed();
    }

    /// Ends those that were in doubt.
    pub fn end_doubt(&mut self) {
        self.set(&self.doubted.clone(), Fate::Ended);
    }

    /// Ends, on the operator's word, those of `leaves` that no name needs.
    pub fn purge(&mut self, leaves: &Ranges) {
        self.set(&leaves.without(&self.bound()), Fate::Ended);
        self.urgency = Urgency::Now;
    }
}
