//! Finds the names that an expiry may retire, at a cost that does not grow with those that are still young.
//!
//! A name comes of age when its binding does. So a pass reads only the entries that have become old enough since
//! the last, and looks again at the old names which that had to leave, such as a channel's target. If those entries are
//! many, as for a new leader, it first walks the folder for about as long as they would take. This only proposes names: the log's rule decides.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use ridgeline_proof::catalogue::Entry;
use ridgeline_registry_client::limits::NAMES_MAX;

use crate::limits::{EXPIRY_ENTRIES_PER_NAME, EXPIRY_LEFT_NAMES_MAX};
use crate::state::{Ledger, Names, State};

/// What one pass leaves to the next. By default nothing is known.
#[derive(Default)]
pub(super) struct Search {
    /// The folders further in that have an expiry of their own.
    inner: Vec<Name>,
    /// Of the names that were bound before this entry, only those in `left` are live.
    searched: u64,
    left: BTreeSet<Name>,
}

enum Source {
    /// Those that were left, and these entries.
    Entries(BTreeSet<Name>, Range<u64>),
    /// The folder's names past this one, for so many more pages, and then the other source.
    Folder(Option<Name>, u64, Box<Source>),
    Exhausted,
}

impl Source {
    fn folder_or(after: Option<Name>, pages: u64, other: Box<Self>) -> Self {
        if pages > 0 { Self::Folder(after, pages, other) } else { *other }
    }
}

pub(super) struct Pass {
    folder: Name,
    source: Source,
    next: Search,
    /// The entries and names that it has read.
    pub(super) reads: u64,
}

impl Search {
    /// For the names that have been live since before the entry at `before`.
    pub(super) fn begin(self, ledger: &Ledger, folder: &Name, before: u64) -> Pass {
        let inner = ledger.raised.expiries.keys().filter(|other| other.is_under(folder));
        let inner = Vec::from_iter(inner.cloned());
        let last =
            if inner == self.inner && self.searched <= before { self } else { Self::default() };
        let pages = (before - last.searched) / (EXPIRY_ENTRIES_PER_NAME * NAMES_MAX as u64);
        let entries = Source::Entries(last.left, last.searched..before);
        let source = Source::folder_or(None, pages, Box::new(entries));
        let next = Self { inner, searched: before, left: BTreeSet::new() };
        Pass { folder: folder.clone(), source, next, reads: 0 }
    }
}

impl Pass {
    /// Some more old names, in order, so that a release comes before its files.
    pub(super) async fn next(&mut self, state: &Arc<State>) -> io::Result<Option<Vec<Name>>> {
        let (folder, reading) = (self.folder.clone(), state.clone());
        let found = match std::mem::replace(&mut self.source, Source::Exhausted) {
            Source::Exhausted => return Ok(None),
            Source::Folder(after, pages, other) => {
                let page = move || reading.read(|_, names| names.under(&folder, after.as_ref()));
                let (found, next) = blocking(page).await?;
                if next.is_some() {
                    self.source = Source::folder_or(next, pages - 1, other);
                }
                found
            }
            Source::Entries(left, entries) => {
                let start = entries.start;
                let (found, rest) =
                    blocking(move || gather(&reading, &folder, left, entries)).await?;
                self.reads += rest.start - start;
                if !rest.is_empty() {
                    self.source = Source::Entries(BTreeSet::new(), rest);
                }
                Vec::from_iter(found)
            }
        };
        self.reads += found.len() as u64;
        self.still_old(state, found).await.map(Some)
    }

    /// Call it once those of `names` that could be retired are.
    pub(super) async fn note_left(
        &mut self,
        state: &Arc<State>,
        names: Vec<Name>,
    ) -> io::Result<()> {
        if self.next.left.len() <= EXPIRY_LEFT_NAMES_MAX {
            let left = self.still_old(state, names).await?;
            self.next.left.extend(left);
        }
        Ok(())
    }

    pub(super) fn end(self) -> Search {
        if self.next.left.len() <= EXPIRY_LEFT_NAMES_MAX { self.next } else { Search::default() }
    }

    /// Changes wait during a read, so each has few names.
    async fn still_old(&self, state: &Arc<State>, mut wanted: Vec<Name>) -> io::Result<Vec<Name>> {
        wanted.retain(|name| !self.next.inner.iter().any(|inner| name.is_within(inner.as_str())));
        let (state, before) = (state.clone(), self.next.searched);
        blocking(move || {
            let mut old = Vec::new();
            for page in wanted.chunks(NAMES_MAX) {
                old.extend(state.read(|_, names| old_among(names, page, before))?);
            }
            Ok(old)
        })
        .await
    }
}

fn old_among(names: &Names, wanted: &[Name], before: u64) -> io::Result<Vec<Name>> {
    let mut old = Vec::new();
    for name in wanted {
        if names.live_since(name)?.is_some_and(|since| since < before) {
            old.push(name.clone());
        }
    }
    Ok(old)
}

/// Adds the names under `folder` that these entries bind, until there are many. Gives the entries that are left.
fn gather(
    state: &State,
    folder: &Name,
    mut found: BTreeSet<Name>,
    mut entries: Range<u64>,
) -> io::Result<(BTreeSet<Name>, Range<u64>)> {
    let most = found.len() + EXPIRY_LEFT_NAMES_MAX / 2;
    while found.len() < most
        && let Some(position) = entries.next()
    {
        if let Entry::Bind(binding) = state.catalogue().entry(position)?
            && binding.name.is_under(folder)
        {
            found.insert(binding.name);
        }
    }
    Ok((found, entries))
}
