//! A small sorted table under a Merkle root: relays copy it by changes, players ask for one row.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::{Arc, OnceLock};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::hash::Domain;
use crate::limits::DELETIONS_KEPT;
use crate::merkle::{self, Tree};
use crate::{Hash, Invalid, codec};

/// A row of a [`Table`].
pub trait Row: Clone + Debug + Serialize + DeserializeOwned {
    /// What the table is sorted by.
    type Key: Ord + Clone + Debug;
    /// Unique to the type and its format version. At most 32 bytes.
    const DOMAIN: &'static str;
    /// The most rows that the table may hold.
    const ROWS_MAX: usize;

    /// This row's key.
    fn key(&self) -> Self::Key;

    /// What stands for this row, as of `version`, under the table's root.
    fn leaf(&self, version: u64) -> Hash {
        whole_leaf(version, self)
    }

    /// Whether this row only says that its key has no row any more. A table keeps the latest
    /// [`DELETIONS_KEPT`] of these, so that copies learn of them, and shows them to no reader.
    fn is_deletion(&self) -> bool {
        false
    }

    /// Whether this row is of another kind than the rest. It is copied and proved like them, and only
    /// [`Table::aside`] shows it.
    fn is_aside(&self) -> bool {
        false
    }
}

/// What a bulletin says of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableHead {
    /// Grows with each change.
    pub version: u64,
    /// The number of rows, deletions included.
    pub rows: u32,
    /// The root over the rows, in key order.
    pub root: Hash,
}

/// Rows, each with the version that last changed it.
pub type TableChanges<R> = Vec<(u64, R)>;

#[derive(Debug)]
struct Slot<R: Row> {
    key: R::Key,
    version: u64,
    leaf: Hash,
    row: R,
}

pub(crate) fn whole_leaf<R: Row>(version: u64, row: &R) -> Hash {
    const { Domain::new(R::DOMAIN) }.hash(&codec::encode(&(version, row)))
}

/// An immutable table. A clone shares the rows.
#[derive(Clone, Debug)]
pub struct Table<R: Row> {
    version: u64,
    slots: Arc<[Arc<Slot<R>>]>,
    tree: Arc<Tree>,
    /// The slots' places, the latest changes first, once a page has been asked for.
    newest: Arc<OnceLock<Vec<usize>>>,
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        Self {
            version: 0,
            slots: Arc::new([]),
            tree: Arc::new(Tree::new(Vec::new())),
            newest: Arc::default(),
        }
    }
}

impl<R: Row> Table<R> {
    /// What a bulletin says of this table.
    pub fn head(&self) -> TableHead {
        TableHead { version: self.version, rows: self.slots.len() as u32, root: self.tree.root() }
    }

    /// Finds a row.
    pub fn get(&self, key: &R::Key) -> Option<&R> {
        self.position(key).map(|at| &self.slots[at].row).filter(|row| !row.is_aside())
    }

    /// Finds a row that [is aside](Row::is_aside).
    pub fn aside(&self, key: &R::Key) -> Option<&R> {
        self.position(key).map(|at| &self.slots[at].row).filter(|row| row.is_aside())
    }

    /// The rows, in key order.
    pub fn rows(&self) -> impl Iterator<Item = &R> {
        self.slots.iter().map(|slot| &slot.row).filter(|row| !row.is_deletion() && !row.is_aside())
    }

    /// The next version, with `row` added or replaced. `None` if the table is full.
    pub fn with(&self, row: R) -> Option<Self> {
        self.with_all([row])
    }

    /// Like [`Table::with`] for each row in turn.
    pub fn with_all(&self, rows: impl IntoIterator<Item = R>) -> Option<Self> {
        self.merge((self.version + 1..).zip(rows).collect()).ok()
    }

    /// The version that last changed a row.
    pub fn version_of(&self, key: &R::Key) -> Option<u64> {
        self.position(key).map(|at| self.slots[at].version)
    }

    /// What a copy at `version` lacks. One that is more than [`DELETIONS_KEPT`] deletions behind
    /// finds that the result does not match the head, and must start from an empty table.
    pub fn changes_since(&self, version: u64) -> TableChanges<R> {
        if version >= self.version {
            return Vec::new();
        }
        let changed = self.slots.iter().filter(|slot| slot.version > version);
        changed.map(|slot| (slot.version, slot.row.clone())).collect()
    }

    /// How many rows [`Table::changes_since`] would give.
    pub fn count_since(&self, version: u64) -> usize {
        if version >= self.version {
            return 0;
        }
        self.slots.iter().filter(|slot| slot.version > version).count()
    }

    /// Page number `page` of the rows, the latest changes first. All pages together
    /// [`Table::merge`] into a copy, and the first few bring a recent copy up to date.
    pub fn page(&self, page: usize, rows_per_page: usize) -> TableChanges<R> {
        let newest = self.newest.get_or_init(|| {
            let mut places = Vec::from_iter(0..self.slots.len());
            places.sort_by_key(|&at| Reverse(self.slots[at].version));
            places
        });
        let places = newest.chunks(rows_per_page).nth(page).unwrap_or_default();
        places.iter().map(|&at| (self.slots[at].version, self.slots[at].row.clone())).collect()
    }

    /// Adds or replaces rows on the caller's word, such as rows from its own disk.
    pub fn merge(&self, changes: TableChanges<R>) -> Result<Self, Invalid> {
        if changes.is_empty() {
            return Ok(self.clone());
        }
        // A peer could repeat one row a million times, and each would cost a hash.
        let rows = changes.iter().filter(|(_, row)| !row.is_deletion()).count();
        if rows.max(changes.len() - rows) > R::ROWS_MAX {
            return Err(Invalid::Malformed);
        }
        let mut slots: BTreeMap<_, _> =
            self.slots.iter().map(|slot| (slot.key.clone(), slot.clone())).collect();
        for (version, row) in changes {
            let slot = Slot { key: row.key(), version, leaf: row.leaf(version), row };
            slots.insert(slot.key.clone(), Arc::new(slot));
        }
        let deletions = slots.values().filter(|slot| slot.row.is_deletion());
        let mut deletions: Vec<_> =
            deletions.map(|slot| (slot.version, slot.key.clone())).collect();
        if slots.len() - deletions.len() > R::ROWS_MAX {
            return Err(Invalid::Malformed);
        }
        deletions.sort_unstable();
        for (_, key) in deletions.iter().rev().skip(DELETIONS_KEPT) {
            slots.remove(key);
        }
        Ok(Self {
            version: slots.values().map(|slot| slot.version).max().unwrap_or(0),
            tree: Arc::new(Tree::new(slots.values().map(|slot| slot.leaf).collect())),
            slots: slots.into_values().collect(),
            newest: Arc::default(),
        })
    }

    /// Proves one row to someone who holds only the head.
    pub fn prove(&self, key: &R::Key) -> Option<RowProof<R>> {
        let at = self.position(key)?;
        let Slot { version, row, .. } = &*self.slots[at];
        let path = self.tree.path(at).collect();
        Some(RowProof { index: at as u32, version: *version, row: row.clone(), path })
    }

    fn position(&self, key: &R::Key) -> Option<usize> {
        let found = self.slots.binary_search_by(|slot| slot.key.cmp(key)).ok();
        found.filter(|&at| !self.slots[at].row.is_deletion())
    }
}

/// One row and its hash path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowProof<R> {
    index: u32,
    version: u64,
    row: R,
    path: Vec<Hash>,
}

impl<R: Row> RowProof<R> {
    /// The same proof for what `view` makes of the row, which must have the same leaf.
    pub fn of_view<V>(&self, view: impl FnOnce(&R) -> Option<V>) -> Option<RowProof<V>> {
        let Self { index, version, ref row, ref path } = *self;
        Some(RowProof { index, version, row: view(row)?, path: path.clone() })
    }

    /// Checks that this is the row for `key` in the table that `head` describes.
    pub fn check(self, key: &R::Key, head: &TableHead) -> Result<R, Invalid> {
        let leaf = self.row.leaf(self.version);
        merkle::check_path(leaf, self.index.into(), head.rows.into(), self.path, &head.root)?;
        (self.row.key() == *key && !self.row.is_deletion())
            .then_some(self.row)
            .ok_or(Invalid::BadPath)
    }
}
