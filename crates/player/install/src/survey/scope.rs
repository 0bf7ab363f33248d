//! What an install is to have of a release: its chosen parts, less the files that are the player's.

use std::path::Path;
use std::sync::Arc;

use ridgeline_release::{Entry, Manifest};

use crate::base::error::Error;
use crate::record::kept::Kept;
use crate::record::marks::Marks;
use crate::record::parts::Selection;
use crate::record::rows::{Owner, Record, Row, Shipped};
use crate::survey::links::Links;
use crate::survey::once::{Facts, Once};
use crate::survey::standing::Standing;

pub(crate) struct Scope {
    pub manifest: Arc<Manifest>,
    pub parts: Selection,
    pub links: Links,
    pub once: Once,
}

/// What is known of the files that were shipped once.
pub(crate) struct History {
    pub marks: Marks,
    pub standing: Standing,
    /// The release replaces another game, whose settings are not its own.
    pub is_other_game: bool,
}

impl Scope {
    /// Blocks.
    pub fn of(
        root: &Path,
        kept: &Kept,
        whole: &Arc<Manifest>,
        parts: Selection,
        History { marks, standing, is_other_game }: History,
    ) -> Result<Self, Error> {
        let mut manifest = whole.clone();
        if whole.parts().is_some() {
            let chosen = parts.installed.clone().unwrap_or_default();
            manifest = Arc::new(whole.select(&chosen, |_| false)?);
        }
        let marks = if is_other_game { Marks::default() } else { marks };
        let links = Links::find(root, &kept.record.rows, &manifest, &marks)?;
        let facts = Facts {
            root,
            links: &links,
            record: &kept.record,
            old: kept.manifest_with_parts().filter(|_| !is_other_game),
            whole,
            wanted: &manifest,
            others: &kept.others,
            standing: &standing,
        };
        let once = facts.decide(marks);
        let stays =
            |entry: &Entry| entry.node.content().is_some() && once.staying.contains(&entry.path);
        if manifest.entries().iter().any(stays) {
            let mut entries = Arc::unwrap_or_clone(manifest).into_entries();
            entries.retain(|entry| !stays(entry));
            manifest = Arc::new(Manifest::new(entries)?);
        }
        Ok(Self { manifest, parts, links, once })
    }

    /// The `stored` record, with rows for just the paths that are the install's.
    pub fn record(&self, stored: &Arc<Record>) -> Arc<Record> {
        let mut record = stored.clone();
        for path in self.once.staying.iter().filter(|path| stored.rows.contains_key(*path)) {
            Arc::make_mut(&mut record).rows.remove(path);
        }
        for (path, row) in &self.once.reclaimed {
            let rows = &mut Arc::make_mut(&mut record).rows;
            rows.insert(path.clone(), row.clone());
            // A release in between may have dropped its folders.
            for (at, _) in path.match_indices('/') {
                rows.entry(path[..at].into())
                    .or_insert(Row::placed(Owner::Player, Shipped::Folder));
            }
        }
        record
    }
}
