//! Follows the acts on names, channels or expiries, to find those in which a thief had the last word.

use std::collections::BTreeMap;

use ridgeline_proof::catalogue::Act;
use ridgeline_proof::{KeyId, Name, Tables};

/// The acts on one name since the theft began. `T` is its state.
pub(super) enum Trail<T> {
    /// The last act is by a revoked key that is not said to be stolen.
    Suspect(KeyId),
    /// The thief found it so, and no valid key has acted since.
    Stolen { was: T, after_suspect: Option<KeyId> },
    /// The thief found it so, and a valid key has acted since.
    Overruled { was: T, by: Act },
}

/// A trail for each name that a revoked key has acted on.
pub(super) struct Trails<'a, T> {
    tables: &'a Tables,
    stolen: &'a [KeyId],
    pub(super) by_name: BTreeMap<Name, Trail<T>>,
}

impl<'a, T> Trails<'a, T> {
    pub(super) fn new(tables: &'a Tables, stolen: &'a [KeyId]) -> Self {
        Self { tables, stolen, by_name: BTreeMap::new() }
    }

    /// Takes a name's next act, and the state before it. A valid key's act settles a name, so a second
    /// run finds nothing to do. Another revoked key's does not, since the thief may have had it too.
    pub(super) fn follow(&mut self, name: Name, was: T, by: Act) {
        let revoked = by.key.filter(|key| self.tables.is_revoked(*key));
        let trail = match (self.by_name.remove(&name), revoked) {
            (Some(stolen @ Trail::Stolen { .. }), Some(_)) => stolen,
            (Some(Trail::Suspect(suspect)), Some(key)) if self.stolen.contains(&key) => {
                Trail::Stolen { was, after_suspect: Some(suspect) }
            }
            (_, Some(key)) if self.stolen.contains(&key) => {
                Trail::Stolen { was, after_suspect: None }
            }
            (_, Some(key)) => Trail::Suspect(key),
            (Some(Trail::Stolen { was, .. } | Trail::Overruled { was, .. }), None) => {
                Trail::Overruled { was, by }
            }
            (_, None) => return,
        };
        self.by_name.insert(name, trail);
    }
}
