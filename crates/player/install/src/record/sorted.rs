//! Walks an install's sorted lists of paths side by side, which spares a search in each for every path.

use std::iter::Peekable;

use ridgeline_release::{Entry, Manifest};

use crate::record::rows::Rows;

/// Looks up paths that are asked for in ascending order.
pub(crate) struct Cursor<I: Iterator>(Peekable<I>);

impl<'a, V, I: Iterator<Item = (&'a String, V)>> Cursor<I> {
    pub fn new(sorted: impl IntoIterator<IntoIter = I>) -> Self {
        Self(sorted.into_iter().peekable())
    }

    pub fn get(&mut self, path: &str) -> Option<V> {
        while let Some((next, value)) = self.0.next_if(|(next, _)| next.as_str() <= path) {
            if next == path {
                return Some(value);
            }
        }
        None
    }
}

/// Each path that has a row or an entry, in order, with the number of its entry.
pub(crate) fn paths_of_either<'a>(
    rows: &'a Rows,
    manifest: &'a Manifest,
) -> Vec<(&'a String, Option<usize>)> {
    let mut recorded = rows.keys().peekable();
    let mut paths = Vec::with_capacity(manifest.entries().len());
    for (number, Entry { path, .. }) in manifest.entries().iter().enumerate() {
        while let Some(earlier) = recorded.next_if(|next| *next <= path) {
            if earlier != path {
                paths.push((earlier, None));
            }
        }
        paths.push((path, Some(number)));
    }
    paths.extend(recorded.map(|path| (path, None)));
    paths
}
