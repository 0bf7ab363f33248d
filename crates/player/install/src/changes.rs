//! How a folder differs from a manifest.

use std::collections::{BTreeMap, BTreeSet};

use ridgeline_release::{Manifest, Node};

use crate::record::Shipped;

/// What a commit must do.
#[derive(Debug)]
pub(crate) struct Changes {
    /// Entries that are missing or wrong, in order.
    pub place: Vec<usize>,
    /// Entries that are right, though no install put them there.
    pub adopt: Vec<usize>,
    /// Entries that are right but for their executable bit.
    pub set_mode: Vec<usize>,
    /// Our paths that the release has dropped, each before its folder.
    pub remove: Vec<String>,
    /// The paths that are ours now.
    pub ours: BTreeMap<String, Shipped>,
    /// Those of `ours` that the player had first, including those of `adopt`.
    pub adopted: BTreeSet<String>,
    /// The files of `ours` that an update is known to have written.
    pub written: BTreeSet<String>,
    /// Those of `ours` that may be the player's work. They are moved away and kept, not deleted.
    pub precious: BTreeSet<String>,
    /// Where each link led when it was surveyed.
    pub targets: BTreeMap<String, String>,
}

impl Changes {
    /// The entries of `place` that are files, and so are staged.
    pub fn staged(&self, manifest: &Manifest) -> Vec<usize> {
        let is_file = |&index: &usize| matches!(manifest.entries()[index].node, Node::File { .. });
        self.place.iter().copied().filter(is_file).collect()
    }

    /// Whether the folder is the release already.
    pub fn is_empty(&self) -> bool {
        self.place.is_empty() && self.set_mode.is_empty() && self.remove.is_empty()
    }

    /// Every path that is to be placed or removed.
    pub fn paths<'a>(&'a self, manifest: &'a Manifest) -> impl Iterator<Item = &'a str> {
        let placed = self.place.iter().map(|&at| &manifest.entries()[at].path);
        placed.chain(&self.remove).map(String::as_str)
    }
}

/// The folder that holds `path`, which is empty at the top.
pub(crate) fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// The last part of `path`.
pub(crate) fn name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

pub(crate) fn is_program(node: &Node) -> bool {
    matches!(node, Node::File { executable: true, .. })
}
