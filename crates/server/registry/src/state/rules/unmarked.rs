//! Noticing a secret release that has no mark, as version 0.2.0 publishes them.
//!
//! `publish` searches a large folder for those only once, so the leader logs that one has come since.

use std::io;

use ridgeline_proof::{Kind, Name};
use ridgeline_registry_client::unmarked_log;

use super::holds::PARTS_FOLDER;
use crate::state::{Names, Stored};

/// A release that may be one.
#[derive(Clone)]
pub(crate) struct Suspect {
    release: Name,
    has_delta_from_nothing: bool,
}

impl Suspect {
    /// The release that a commit ends with, unless the commit shows that it is public or marked.
    pub(crate) fn of(Stored { bindings, .. }: &Stored) -> Option<Self> {
        let release = bindings.last().filter(|it| it.kind == Kind::Release)?.name.clone();
        let mut suspect = Self { release, has_delta_from_nothing: false };
        bindings.iter().all(|it| suspect.survives(&it.name)).then_some(suspect)
    }

    /// Such a release has a delta from nothing, and no file outside its folder of parts.
    fn survives(&mut self, name: &Name) -> bool {
        let under = name.as_str().strip_prefix(self.release.as_str());
        let Some(path) = under.and_then(|it| it.strip_prefix('/')) else { return true };
        let part = path.strip_prefix(PARTS_FOLDER).and_then(|it| it.strip_prefix('/'));
        self.has_delta_from_nothing |= part == Some("delta-none");
        part.is_some_and(|it| it != "secret")
    }

    /// The log that needs an entry before the commit, if any. One page of names must do, and a
    /// mistake costs only a search.
    pub(crate) fn log_due(mut self, names: &Names) -> io::Result<Option<Name>> {
        let Some(log) = unmarked_log(&self.release) else { return Ok(None) };
        let (under, next) = names.under(&self.release, None)?;
        let is_due = under.iter().all(|name| self.survives(name))
            && (self.has_delta_from_nothing || next.is_some())
            && names.last_moves(&log, 1)?.is_empty();
        Ok(is_due.then_some(log))
    }
}
