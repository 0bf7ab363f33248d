//! A state of the registry, with the proof that it is one.

use std::sync::Arc;

use ridgeline_proof::{Bulletin, Endorsements, Member, Rank, SignedSeating, Tables};
use serde::{Deserialize, Serialize};

/// A bulletin that a quorum of seats has endorsed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Its nonces are zero.
    pub bulletin: Bulletin,
    /// The seats' signatures.
    pub endorsements: Endorsements,
}

/// Orders the states of one registry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub rank: Rank,
    pub era: u64,
    pub sequence: u64,
}

impl Head {
    /// The seating that was in force.
    pub fn seating(&self) -> &SignedSeating {
        &self.endorsements.seating
    }

    pub(crate) fn position(&self) -> Position {
        let Bulletin { era, sequence, .. } = self.bulletin;
        Position { rank: self.seating().rank(), era, sequence }
    }

    /// Whether it is `earlier` or has come of that. A registry that was founded anew or has lost state
    /// can endorse others.
    pub(crate) fn continues(&self, earlier: &Self) -> bool {
        let ours = &self.bulletin;
        let theirs = &earlier.bulletin;
        if self.position() == earlier.position() {
            return ours == theirs;
        }
        let has_grown = ours.era == theirs.era
            && ours.sequence >= theirs.sequence
            && ours.catalogue.size >= theirs.catalogue.size
            && ours.tables.keys.version >= theirs.tables.keys.version;
        let is_restored = ridgeline_proof::era::replaces(ours.era, theirs.era);
        self.position() > earlier.position() && (has_grown || is_restored)
    }
}

/// A head with exactly its tables.
#[derive(Clone, Debug)]
pub struct State {
    /// The head.
    pub head: Arc<Head>,
    /// The tables.
    pub tables: Tables,
}

impl State {
    /// Whether this node may call a witness. One that is expelled stays a witness until the next seating.
    pub fn admits(&self, node: &Member) -> bool {
        self.tables.admits(node) || self.head.seating().witness_place(&node.key).is_some()
    }
}
