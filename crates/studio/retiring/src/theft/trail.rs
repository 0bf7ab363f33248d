//! Follows the acts on names, channels or expiries, to find those in which a thief had the last word.

use std::collections::BTreeMap;

use ridgeline_proof::catalogue::Act;
use ridgeline_proof::{KeyId, Name, Tables};

/// The acts on one name since the theft began. `T` is its state.
pub(super) enum Trail<T> {
    /// The last act is by a revoked key that is not said to be stolen.
    Suspect(KeyId),
    /// The thief found it so, and no valid key has acted since.
    /// `between` has the states that the thief made and then changed again.
    Stolen { was: T, between: Vec<T>, after_suspect: Option<KeyId> },
    /// The thief found it so, and a valid key has acted since. `between` is emptied once such a key has
    /// chosen a state that is not in it.
    Overruled { was: T, between: Vec<T>, by: Act },
}

/// How the thief found something.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Original {
    /// A name that was live.
    Live,
    /// A name that was retired.
    Retired,
    /// A channel's target, if it existed.
    Target(Option<Name>),
    /// An expiry's seconds, if it existed.
    Expiry(Option<u64>),
}

impl From<bool> for Original {
    fn from(is_live: bool) -> Self {
        if is_live { Self::Live } else { Self::Retired }
    }
}

impl From<Option<Name>> for Original {
    fn from(target: Option<Name>) -> Self {
        Self::Target(target)
    }
}

/// A trail for each name that a revoked key has acted on.
pub(super) struct Trails<'a, T> {
    tables: &'a Tables,
    stolen: &'a [KeyId],
    pub(super) by_name: BTreeMap<Name, Trail<T>>,
}

impl<'a, T: PartialEq> Trails<'a, T> {
    pub(super) fn new(tables: &'a Tables, stolen: &'a [KeyId]) -> Self {
        Self { tables, stolen, by_name: BTreeMap::new() }
    }

    /// Takes a name's next act, and the state before it. A valid key's act settles a name, so a second
    /// run finds nothing to do. Another revoked key's does not, since the thief may have had it too.
    pub(super) fn follow(&mut self, name: Name, was: T, by: Act) {
        let revoked = by.key.filter(|key| self.tables.is_revoked(*key));
        let trail = match (self.by_name.remove(&name), revoked) {
            (Some(Trail::Stolen { was: first, mut between, after_suspect }), Some(_)) => {
                if was != first {
                    between.push(was);
                }
                Trail::Stolen { was: first, between, after_suspect }
            }
            (Some(Trail::Suspect(suspect)), Some(key)) if self.stolen.contains(&key) => {
                Trail::Stolen { was, between: Vec::new(), after_suspect: Some(suspect) }
            }
            (_, Some(key)) if self.stolen.contains(&key) => {
                Trail::Stolen { was, between: Vec::new(), after_suspect: None }
            }
            (_, Some(key)) => Trail::Suspect(key),
            (Some(Trail::Stolen { was, between, .. }), None) => {
                Trail::Overruled { was, between, by }
            }
            (Some(Trail::Overruled { was: first, mut between, .. }), None) => {
                if !between.contains(&was) {
                    between.clear();
                }
                Trail::Overruled { was: first, between, by }
            }
            (_, None) => return,
        };
        self.by_name.insert(name, trail);
    }
}
