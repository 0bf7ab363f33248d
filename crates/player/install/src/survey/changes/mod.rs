//! Decides what a commit does, from the record, what is on the disk and what is wanted. It touches
//! nothing, and no other module decides whether something may be deleted.

#[cfg(test)]
mod tests;

use ridgeline_release::{Manifest, Node};

use crate::record::rows::{Owner, Placed, Row, Rows, Shipped};
use crate::record::sorted::{Cursor, paths_of_either};
use crate::survey::found::{Disk, Standing};
use crate::survey::method::{Method, is_data};
use crate::survey::once::Once;

/// What becomes of that which is at a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It is moved to `displaced`, if anything is there.
    Displace,
    /// It is deleted if it is still this, and otherwise displaced. A folder must also be empty.
    Delete(Shipped),
    /// The same, once the chunks that the new release lacks are kept in `replaced`.
    KeepDifference(Shipped),
    /// If anything is there by then, it stays and nothing is placed.
    Stay,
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
    /// Paths that are the player's after the last action, and so lose their rows.
    pub given: Vec<String>,
}

impl Changes {
    pub fn plan(recorded: &Rows, disk: &Disk, wanted: &Manifest) -> Self {
        let [mut removals, mut placings, mut modes] = [const { Vec::new() }; 3];
        let mut rows = Vec::with_capacity(wanted.entries().len());
        let mut adopted = Vec::new();
        let mut recorded_at = Cursor::new(recorded);
        let mut found_at = Cursor::new(&disk.found);
        for (path, entry) in paths_of_either(recorded, wanted) {
            let found = found_at.get(path);
            let node = entry.map(|entry| &wanted.entries()[entry].node);
            let mut row = Row::default();
            // The fate of what is there, if that is as its row says.
            let mut intact = None;
            if let Some((found, before)) = found.zip(recorded_at.get(path)) {
                row.placed = match found.standing(before) {
                    Standing::Foreign => None,
                    Standing::Edited(placed) => Some(placed),
                    Standing::Intact(placed) => {
                        intact = Some(fate(&placed, node));
                        Some(placed)
                    }
                };
            }
            if let Some((entry, node)) = entry.zip(node) {
                let shipped = Shipped::of(node, found.and_then(|found| found.stamp()));
                if intact.is_none() && found.is_some_and(|found| found.is(&shipped)) {
                    row.placed = Some(Placed { owner: Owner::Player, shipped });
                    adopted.push(entry);
                }
                if !found.is_some_and(|found| found.will_do_for(node))
                    || disk.aliases.contains(path)
                {
                    row.incoming = Some(Box::new(Shipped::of(node, None)));
                    placings.push(Action::Place { entry, old: intact.unwrap_or(Fate::Displace) });
                } else if found.is_some_and(|found| found.has_other_mode(node)) {
                    modes.push(Action::SetMode { entry });
                }
            } else if row.placed.is_some() {
                removals.push(Action::Remove {
                    path: path.clone(),
                    old: intact.unwrap_or(Fate::Displace),
                });
            } else {
                continue;
            }
            rows.push((path.clone(), row));
        }
        let actions = removals.into_iter().rev().chain(placings).chain(modes).collect();
        Self { actions, rows: rows.into_iter().collect(), adopted, given: Vec::new() }
    }

    /// Makes the entries that were right already the install's own.
    pub fn own_adopted(&mut self, wanted: &Manifest) {
        for entry in &self.adopted {
            let row = self.rows.get_mut(&wanted.entries()[*entry].path);
            if let Some(placed) = row.and_then(|row| row.placed.as_mut()) {
                placed.owner = Owner::Install;
            }
        }
    }

    /// Has the files that are shipped once written only where nothing is, and then given to the player.
    pub fn ship_once(&mut self, once: &Once, wanted: &Manifest) {
        for action in &mut self.actions {
            if let Action::Place { entry, old } = action
                && once.missing.contains(&wanted.entries()[*entry].path)
            {
                *old = Fate::Stay;
            }
        }
        self.given = once.shipped.iter().cloned().collect();
    }

    /// Has each rotten file that can be mended in place kept as a difference, and not displaced whole.
    /// One that the player has edited is kept whole, since a difference is useless once the install is gone.
    pub fn mend_rot_in_place(&mut self, recorded: &Rows, disk: &Disk, wanted: &Manifest) {
        for action in &mut self.actions {
            if let Action::Place { entry, old: fate @ Fate::Displace } = action
                && let listed = &wanted.entries()[*entry]
                && let Some(found) = disk.found.get(&listed.path)
                && let Some((old, new)) = found.content().zip(listed.node.content())
                && is_data(listed)
                && recorded.get(&listed.path).is_some_and(|row| found.has_rotted(row))
                && Method::in_place(old, new).is_some()
            {
                *fate = Fate::KeepDifference(Shipped::File(old.digest, found.stamp()));
            }
        }
    }

    /// The entries that are missing or wrong, in order.
    pub fn placed(&self) -> impl Iterator<Item = usize> {
        self.actions.iter().filter_map(|action| match action {
            Action::Place { entry, .. } => Some(*entry),
            _ => None,
        })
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

impl Fate {
    /// What may be deleted.
    pub fn deleted(&self) -> Option<&Shipped> {
        match self {
            Self::Displace | Self::Stay => None,
            Self::Delete(shipped) | Self::KeepDifference(shipped) => Some(shipped),
        }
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
        // A difference is lost with the file that it leans on, so it is never all that is kept of what may
        // be the player's. These were shipped, and whole copies would double the game at each switch to a beta.
        (Owner::EarlierGame, Shipped::File(..), Some(Node::File { .. })) => {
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
