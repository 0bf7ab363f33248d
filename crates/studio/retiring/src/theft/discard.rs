//! Decides which of the names that nothing vouches for may be discarded as the thief's.

use std::collections::HashSet;

use crate::inventory::{Inventory, Recorded};

/// Which of the newer names that nothing vouches for the owner takes for the thief's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Discard {
    /// None.
    Nothing,
    /// All, if they are from one machine that has published nothing else. The owner's other machines
    /// have records of their own, so names from any further machine may be the owner's.
    Unknown,
    /// Those at and under these paths.
    Under(Vec<String>),
}

impl Discard {
    /// `None` if that would be a guess.
    pub(super) fn choose(
        &self,
        inventory: &Inventory,
        unknown: &[Recorded],
    ) -> Option<Vec<Recorded>> {
        match self {
            Self::Nothing => Some(Vec::new()),
            Self::Unknown => are_one_strangers(inventory, unknown).then(|| unknown.to_vec()),
            Self::Under(paths) => {
                let is_named =
                    |item: &&Recorded| paths.iter().any(|path| item.name().is_within(path));
                Some(unknown.iter().filter(is_named).cloned().collect())
            }
        }
    }
}

/// A thief can forge a mark, but only to look like one more machine or like one of the owner's.
fn are_one_strangers(inventory: &Inventory, unknown: &[Recorded]) -> bool {
    let Some(first) = unknown.first() else { return true };
    let machine = first.publish.machine;
    let names: HashSet<_> = unknown.iter().map(Recorded::name).collect();
    let is_from_it = |item: &Recorded| item.publish.machine == machine;
    machine.is_some()
        && unknown.iter().all(is_from_it)
        && inventory.all().filter(|item| is_from_it(item)).all(|item| names.contains(item.name()))
}
