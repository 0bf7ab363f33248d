//! What every step of one call needs.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_proof::Name;
use ridgeline_release::{Content, Entry, Manifest, ManifestError, Node};

use crate::base::progress::Watcher;
use crate::record::parts::Selection;
use crate::record::site::Site;
use crate::survey::changes::{Action, Changes, Fate};
use crate::survey::outcome::Outcome;

pub(crate) struct Work {
    pub site: Arc<Site>,
    pub release: Name,
    pub manifest: Arc<Manifest>,
    pub watcher: Watcher,
    /// Paths that may be in use while they are replaced.
    pub launcher: Vec<PathBuf>,
}

impl Work {
    /// The path and content of an entry that is a file.
    pub fn file(&self, entry: usize) -> (&str, &Content) {
        match &self.manifest.entries()[entry] {
            Entry { path, node: Node::File { content, .. } } => (path, content),
            _ => unreachable!("only files are staged"),
        }
    }

    pub fn name_of(&self, path: &str) -> Result<Name, ManifestError> {
        self.release.join(path).or(Err(ManifestError::Path(path.into(), "its name is too long")))
    }

    pub fn outcome(&self, changes: &Changes, parts: &Selection) -> Outcome {
        let mut outcome = Outcome {
            files: self.manifest.files().count(),
            bytes: self.manifest.files().map(|(_, content)| content.length()).sum(),
            parts: parts.installed.iter().flatten().cloned().collect(),
            ..Outcome::empty(self.release.clone())
        };
        for action in &changes.actions {
            let path = action.path(&self.manifest).to_owned();
            if let Action::Place { old: Fate::KeepDifference(_), .. } = action {
                outcome.restorable.push(path.clone());
            }
            match action {
                Action::Remove { .. } => outcome.removed.push(path),
                Action::Place { .. } | Action::SetMode { .. } => outcome.changed.push(path),
            }
        }
        outcome
    }
}
