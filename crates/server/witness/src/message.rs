//! What witnesses send each other. Each call has a number, and its reply may overtake earlier ones.

use std::sync::Arc;

use ridgeline_proof::limits::KEYS_MAX;
use ridgeline_proof::{Hash, KeyId, KeyRow, Rank, TablesChanges, TablesHead, Word, codec};
use serde::{Deserialize, Serialize};

use crate::head::{Head, Position};
use crate::rule::Rule;

/// Drawn at each start.
pub(crate) type Life = [u8; 8];

/// Changes when a witness starts, and when it first answers one that may have forgotten.
pub(crate) type Stamp = (Life, u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub news: News,
    /// Set while the asker may have forgotten something.
    pub recovering: Option<Life>,
    pub want: Want,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Want {
    /// All that the asker lacks, however long that is.
    News,
    /// A word for these nonces.
    Word(Hash),
    /// That this state is stored, and its catalogue of so many entries copied.
    State(Position, u64),
    /// That this key's revocation is stored, with a state that has the key.
    Revocation(KeyId),
    /// Like `State`, and that an origin has synced the registry's log up to that state. Since level 5.
    Logged(Position, u64),
}

impl Want {
    /// The nearest that a link of this level can carry.
    pub fn at_level(self, level: u8) -> Self {
        match self {
            Self::Logged(position, size) if level < crate::LOG_COPIES_LEVEL => {
                Self::State(position, size)
            }
            want => want,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub news: News,
    pub report: Report,
    /// It is of the state that the sender holds.
    pub word: Option<Word>,
    /// Whether it has stored what the asker wants held.
    pub holds: bool,
}

/// What the sender has, and what of that the receiver lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct News {
    pub holdings: Holdings,
    pub head: Option<Arc<Head>>,
    /// They lead to that head's tables.
    pub rows: Option<Rows>,
    #[serde(deserialize_with = "codec::at_most::<KEYS_MAX, _, _>")]
    pub revocations: Vec<KeyRow>,
    pub acknowledged: Acknowledged,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Rows {
    Changed(TablesChanges),
    All(TablesChanges),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub position: Option<Position>,
    /// `None` if it lacks that state's tables, or wants whole ones.
    pub tables: Option<TablesHead>,
    /// Over the revoked keys' ids.
    pub revocations: Option<Hash>,
}

/// The latest state that is known to be acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Acknowledged {
    pub seating: Rank,
    pub era: u64,
    pub catalogue_size: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub stamp: Stamp,
    /// The latest seating under which it has counted, if it has forgotten nothing since.
    pub counted_under: Option<Rank>,
    /// The seating of the state on its disk. `None` too if it counts, but its disk takes no more.
    pub stored_under: Option<Rank>,
}

impl Report {
    /// Whether its witness can help to acknowledge: it counts, or it has left and forgotten nothing.
    pub fn can_help(&self, rule: &Rule, place: usize) -> bool {
        match place < rule.panel.size() {
            true => self.counted_under == Some(rule.rank),
            false => self.counted_under.is_some() && rule.has_left(place, self.stored_under),
        }
    }
}
