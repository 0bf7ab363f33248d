//! Finding a publisher's secret and public names without reading all that it has published.

use std::collections::BTreeSet;
use std::io;

use ridgeline_proof::{Label, Name};
use ridgeline_registry_client::{Log, Secrecy, Span};
use ridgeline_release::{STATE_FOLDER, secret_mark_name};

use super::decisions::Past;
use crate::limits::PUBLIC_SEARCH_NAMES_MAX;
use crate::state::Names;

/// A publisher's secret releases from version 0.2.0, which bound no mark for the index to file. Each
/// has a delta from nothing, so a leader goes through those once.
#[derive(Clone, Default)]
pub(crate) struct Unmarked {
    releases: BTreeSet<Name>,
    /// The position of the last such delta that was looked at.
    after: Option<u64>,
}

impl Unmarked {
    /// Looks at one more page of deltas. `None` if there are no more.
    pub(crate) fn go_on(&self, names: &Names, publisher: &Label) -> io::Result<Option<Self>> {
        let page = names.deltas_from_nothing(publisher, self.after)?;
        let Some(&(last, _)) = page.last() else { return Ok(None) };
        let mut releases = self.releases.clone();
        for release in page.iter().filter_map(|(_, delta)| release_of(delta)) {
            let record = names.record(&release)?;
            if record.is_some_and(|found| found.secrecy == Secrecy::Secret)
                && !names.mentions(&secret_mark_name(&release).map_err(io::Error::other)?)?
            {
                releases.insert(release);
            }
        }
        Ok(Some(Self { releases, after: Some(last) }))
    }
}

/// The registry's [`Past`].
pub(super) struct Indexed<'a> {
    pub(super) names: &'a Names<'a>,
    pub(super) unmarked: &'a Unmarked,
}

impl Past for Indexed<'_> {
    fn secrets_under(&self, folder: &str) -> io::Result<Vec<Name>> {
        let mut marks = Vec::new();
        for mark in self.names.rows.filed_in(Log::Secrets, &Span::Prefix(folder.to_owned()))? {
            // A name that has been freed was a thief's, and says nothing of the publisher.
            if self.names.find(&mark)?.is_some() {
                marks.push(mark);
            }
        }
        let all = marks.iter().filter_map(release_of).chain(self.unmarked.releases.iter().cloned());
        Ok(all.filter(|release| release.as_str().starts_with(folder)).collect())
    }

    /// A miss errs towards secrecy.
    fn has_public_under(&self, folder: &str) -> io::Result<bool> {
        let span = Span::Prefix(folder.to_owned());
        let parts = format!("/{STATE_FOLDER}/");
        let mut after = None;
        for _ in 0..PUBLIC_SEARCH_NAMES_MAX {
            let (mut next, _) = self.names.rows.names((&span, 0), after.as_ref(), 1)?;
            let Some(name) = next.pop() else { break };
            if let Some((release, _)) = name.as_str().split_once(&parts) {
                // A release can have many thousands of parts.
                after = format!("{release}{parts}~").parse().ok().max(Some(name));
                continue;
            }
            if self.names.record(&name)?.is_some_and(|record| record.secrecy == Secrecy::Public) {
                return Ok(true);
            }
            after = Some(name);
        }
        Ok(false)
    }
}

/// For a name such as `RELEASE/.ridgeline/secret`.
fn release_of(part: &Name) -> Option<Name> {
    part.folders().nth(1)
}
