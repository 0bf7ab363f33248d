//! A new folder with many files is staged in its final shape, as a tree, and placed by one rename.
//!
//! Files in many folders are also made faster than in one, whose lock they would all wait for.

use std::collections::BTreeMap;
use std::path::PathBuf;

use ridgeline_release::{Entry, Manifest, Node};

use crate::base::limits::TREE_PATHS_MIN;
use crate::base::volume::TREE_EXTENSION;
use crate::record::site::Site;
use crate::survey::changes::Changes;
use crate::survey::found::Disk;

/// Where each tree is staged, by the path of its top folder.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trees(BTreeMap<String, PathBuf>);

impl Trees {
    pub fn choose(site: &Site, wanted: &Manifest, disk: &Disk, changes: &Changes) -> Self {
        // The paths under each new folder that is in an old one.
        let mut tops = BTreeMap::<&str, Vec<&str>>::new();
        for Entry { path, node } in changes.placed().map(|entry| &wanted.entries()[entry]) {
            if let Some(top) = way_to(path).find(|folder| tops.contains_key(folder)) {
                tops.entry(top).or_default().push(path);
            } else if *node == Node::Folder && !disk.found.contains_key(path) {
                tops.insert(path, Vec::new());
            }
        }
        // A name like `TEXTUR~1` may be another file's short one, depending on which is made first.
        tops.retain(|_, paths| {
            paths.len() >= TREE_PATHS_MIN && !paths.iter().any(|path| path.contains('~'))
        });
        let staged = |top: &str| (top.into(), site.staged(top).with_extension(TREE_EXTENSION));
        Self(tops.into_keys().map(staged).collect())
    }

    /// Where `path` is staged, if it is in a tree or is the top of one.
    pub fn staged(&self, path: &str) -> Option<PathBuf> {
        let top = self.top_of(path)?;
        let tree = &self.0[top];
        Some(path.get(top.len() + 1..).map_or_else(|| tree.clone(), |rest| tree.join(rest)))
    }

    pub fn top_of<'a>(&self, path: &'a str) -> Option<&'a str> {
        way_to(path).find(|folder| self.0.contains_key(*folder))
    }
}

/// The folders that lead to `path`, and then `path` itself.
fn way_to(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(at, _)| &path[..at]).chain([path])
}
