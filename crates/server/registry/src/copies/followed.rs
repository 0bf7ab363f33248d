//! What an origin knows apart from its copy, as any follower does.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ridgeline_catalogue::Catalogue;
use ridgeline_proof::Tables;
use ridgeline_proof::catalogue::{Entry, Head};

use super::message::{Heard, Later};
use crate::limits::LATER_NAMES_MAX;

/// An origin's follower at one moment.
pub struct Followed {
    /// `None` if it has never heard from the registry.
    pub heard: Option<Heard>,
    /// Its catalogue, which may have gaps.
    pub catalogue: Arc<Catalogue>,
    /// The latest that it knows.
    pub tables: Option<Tables>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Withdrawal {
    Hold,
    End,
    Free,
}

impl Followed {
    /// Reads the entries after `earlier`, or all of them if that is of another history. Blocks.
    pub(super) fn later_than(&self, earlier: Head) -> io::Result<Later> {
        let catalogue = &self.catalogue;
        let shares_it = catalogue.frontier(earlier.size).is_ok_and(|it| Head::of(&it) == earlier);
        let first = if shares_it { earlier.size } else { 0 };
        let mut is_whole = catalogue.compacted_size() <= first;
        let mut withdrawn = BTreeMap::new();
        let mut position = catalogue.next_kept(first);
        while position < catalogue.size() {
            let entry = catalogue.entry(position)?;
            if let Entry::Bind(binding) = &entry {
                // What comes back from a purge has other trees, or even other content.
                if withdrawn.get(&binding.name) == Some(&Withdrawal::Hold) {
                    withdrawn.remove(&binding.name);
                }
            } else if let Some(name) = entry.withdrawn() {
                if withdrawn.len() < LATER_NAMES_MAX {
                    let how = match entry {
                        Entry::Hold { .. } => Withdrawal::Hold,
                        Entry::Free(_) => Withdrawal::Free,
                        _ => Withdrawal::End,
                    };
                    let worst = withdrawn.entry(name.clone()).or_insert(how);
                    *worst = how.max(*worst);
                } else {
                    is_whole = false;
                }
            }
            position = catalogue.next_kept(position + 1);
        }
        let tables = self.tables.as_ref().map(Tables::all_rows);
        let withdrawn = withdrawn.into_iter().map(|(name, how)| (name, how == Withdrawal::Free));
        Ok(Later { withdrawn: withdrawn.collect(), is_whole, tables })
    }
}
