//! Decides what a commit does, from the record, what is on the disk and what is wanted. It touches
//! nothing, and no other module decides whether something may be deleted.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use ridgeline_release::{Entry, Manifest, Node};

use crate::found::{Disk, Standing};
use crate::record::{Owner, Placed, Row, Rows, Shipped};

/// What becomes of that which is at a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It is moved to `displaced`, if anything is there.
    Displace,
    /// It is deleted if it is still this, and otherwise displaced. A folder must also be empty.
    Delete(Shipped),
    /// The same, once the chunks that the new release lacks are kept in `replaced`.
    KeepDifference(Shipped),
}

/// One change. Entries are given by their numbers in the wanted set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Remove { path: String, old: Fate },
    Place { entry: usize, old: Fate },
    SetMode { entry: usize },
}

/// What a commit must do.
#[derive(Debug)]
pub(crate) struct Changes {
    /// In order: removals, each before its folder's, then placings, each after its folder's, then modes.
    pub actions: Vec<Action>,
    /// The rows to record before the first action. They are true wherever the commit stops.
    pub rows: Rows,
    /// Entries that are right, though no install put them there.
    pub adopted: Vec<usize>,
}

impl Changes {
    pub fn plan(recorded: &Rows, disk: &Disk, wanted: &Manifest) -> Self {
        let mut changes = Self { actions: Vec::new(), rows: Rows::new(), adopted: Vec::new() };
        let mut intact = BTreeMap::new();
        for (path, row) in recorded.iter().rev() {
            let standing = disk.found.get(path).map(|found| found.standing(row));
            let (placed, old) = match standing {
                None | Some(Standing::Foreign) => continue,
                Some(Standing::Edited(placed)) => (placed, Fate::Displace),
                Some(Standing::Intact(placed)) => {
                    let old = fate(&placed, wanted.get(path));
                    intact.insert(path.as_str(), old.clone());
                    (placed, old)
                }
            };
            let row = Row { placed: Some(placed), incoming: None, part: row.part.clone() };
            changes.rows.insert(path.clone(), row);
            if wanted.get(path).is_none() {
                changes.actions.push(Action::Remove { path: path.clone(), old });
            }
        }
        let mut modes = Vec::new();
        for (entry, listed @ Entry { path, node }) in wanted.entries().iter().enumerate() {
            let found = disk.found.get(path);
            let shipped = Shipped::of(node, found.and_then(|found| found.stamp()));
            let old = intact.remove(path.as_str());
            if old.is_none() && found.is_some_and(|found| found.is(&shipped)) {
                changes.row(path).placed = Some(Placed { owner: Owner::Player, shipped });
                changes.adopted.push(entry);
            }
            if !disk.has(listed) {
                changes.row(path).incoming = Some(Shipped::of(node, None));
                changes.actions.push(Action::Place { entry, old: old.unwrap_or(Fate::Displace) });
            } else if found.is_some_and(|found| found.has_other_mode(node)) {
                modes.push(Action::SetMode { entry });
            }
        }
        changes.actions.extend(modes);
        changes
    }

    fn row(&mut self, path: &str) -> &mut Row {
        self.rows.entry(path.to_owned()).or_default()
    }

    /// The entries that are missing or wrong, in order.
    pub fn placed(&self) -> impl Iterator<Item = usize> {
        self.actions.iter().filter_map(|action| match action {
            Action::Place { entry, .. } => Some(*entry),
            _ => None,
        })
    }

    /// Those of [`Changes::placed`] that are files, and so are staged.
    pub fn staged(&self, wanted: &Manifest) -> Vec<usize> {
        let is_file = |&entry: &usize| matches!(wanted.entries()[entry].node, Node::File { .. });
        self.placed().filter(is_file).collect()
    }

    /// Every path that is to be placed or removed, with the fate of what is there.
    pub fn fates<'a>(&'a self, wanted: &'a Manifest) -> impl Iterator<Item = (&'a str, &'a Fate)> {
        self.actions.iter().filter_map(|action| Some((action.path(wanted), action.fate()?)))
    }

    /// Every path that is to be placed or removed.
    pub fn paths<'a>(&'a self, wanted: &'a Manifest) -> impl Iterator<Item = &'a str> {
        self.fates(wanted).map(|(path, _)| path)
    }
}

impl Action {
    pub fn fate(&self) -> Option<&Fate> {
        match self {
            Self::Remove { old, .. } | Self::Place { old, .. } => Some(old),
            Self::SetMode { .. } => None,
        }
    }

    pub fn path<'a>(&'a self, wanted: &'a Manifest) -> &'a str {
        match self {
            Self::Remove { path, .. } => path,
            Self::Place { entry, .. } | Self::SetMode { entry } => &wanted.entries()[*entry].path,
        }
    }
}

/// The fate of something that is as its row says, if `next` must take its place.
fn fate(Placed { owner, shipped }: &Placed, next: Option<&Node>) -> Fate {
    match (owner, shipped, next) {
        (Owner::Install, ..) | (_, Shipped::Folder, _) => Fate::Delete(shipped.clone()),
        // Nearly all such files were shipped, and whole copies would add up to a second game.
        (Owner::Unknown, Shipped::File(..), Some(Node::File { .. })) => {
            Fate::KeepDifference(shipped.clone())
        }
        _ => Fate::Displace,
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
