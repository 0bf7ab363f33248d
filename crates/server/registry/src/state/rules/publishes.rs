//! Recording when each publish began, what it bound, and what it lists.

use std::ops::Range;

use ridgeline_proof::{Binding, Name, UploadId};
use ridgeline_registry_client::{
    ChannelStart, Committed, Event, Life, PublishId, Refusal, Span, Statement, Terms, Topic,
};

use super::commits::Intent;
use super::{Draft, Failure};
use crate::limits::{COMMITS_PER_NAME_MAX, STARTS_PER_NAME_MAX};
use crate::state::Names;
use crate::state::proposal::Stored;
use crate::state::records::merged;

impl Draft<'_> {
    /// Every commit but one that only signs names again comes through here.
    pub(super) fn publish(&mut self, stored: Stored, terms: Terms) -> Result<(), Failure> {
        if self.ledger.level() < 2 {
            return self.commit(stored, Intent::Publish);
        }
        let start = self.entries.len();
        let mut known = Vec::new();
        for Binding { name, .. } in &stored.bindings {
            // Nearly every name is new, and then costs only this look-up.
            if self.names.mentions(name)? {
                known.push(name.clone());
            }
        }
        let revival = self.check_revival(&stored.bindings, &known, &terms);
        let upload = stored.upload;
        let has_claim = self.ledger.claims.contains_key(&upload);
        let publisher = stored.publisher.clone();
        let lengths_before = self.ledger.balance(&publisher).live.bytes;
        let intent = if terms.may_revive_purged { Intent::Revive } else { Intent::Publish };
        self.commit(stored, intent)?;
        // After the commit's own refusals, since no revival would help with other content.
        revival?;
        let mut listed = Vec::new();
        if let Some(statement) = &terms.statement {
            for name in known.iter().filter(|name| **name != statement.name) {
                listed.extend(self.first_binding(name)?);
            }
        }
        let balance = self.ledger.balance(&publisher);
        // An identical publish that came first has taken the room for both.
        if let Some(lengths_max) = self.lengths_max.filter(|_| balance.live.bytes > lengths_before)
        {
            // Later claims have left room for an earlier one.
            let balance =
                if has_claim { balance } else { self.with_claims(&publisher, balance, None) };
            balance.check_lengths(&self.quota(&publisher)?, lengths_max)?;
        }
        self.record(upload, terms, listed, start)
    }

    pub(super) fn begin(&mut self, name: Name, start: ChannelStart) -> Result<(), Failure> {
        let publisher = name.publisher();
        self.check_history(&publisher)?;
        self.check_room_under(&name, Topic::Starts, STARTS_PER_NAME_MAX)?;
        let length = self.note(Event::Begun(name, start));
        self.ledger.balance_mut(&publisher).history_bytes += length;
        Ok(())
    }

    pub(super) fn list_files(
        &mut self,
        upload: UploadId,
        statement: Statement,
        names: &[Name],
    ) -> Result<(), Failure> {
        let mut listed = Vec::new();
        for name in names {
            let unknown = || Refusal::UnknownName(name.clone());
            listed.push(self.first_binding(name)?.ok_or_else(unknown)?);
        }
        self.record(upload, Terms { statement: Some(statement), ..Terms::default() }, listed, 0)
    }

    /// A job that is run again must undo no retire. `known` are the names that were bound before.
    fn check_revival(
        &self,
        bindings: &[Binding],
        known: &[Name],
        terms: &Terms,
    ) -> Result<(), Failure> {
        if terms.may_revive_purged {
            return Ok(());
        }
        check_unpurged(self.names, known)?;
        let release = terms.statement.as_ref().map(|statement| &statement.name);
        for name in bindings.iter().map(|binding| &binding.name).chain(release) {
            if self.ledger.is_barred(name) && !self.names.mentions(name)? {
                return Err(Refusal::Barred(name.clone()).into());
            }
        }
        let mut retired = Vec::new();
        for name in known.iter().chain(terms.statement.as_ref().map(|statement| &statement.name)) {
            if self.names.find(name)?.is_some_and(|(_, life)| life != Life::Live) {
                retired.push(name.clone());
            }
        }
        match terms.first_revived(bindings, &retired) {
            Some(name) => Err(Refusal::Retired(name.clone()).into()),
            None => Ok(()),
        }
    }

    /// Bounds the facts under a name, which a retire reads while no other change can be applied. A
    /// thief cannot use a name up: the facts of a revoked key do not count.
    fn check_room_under(&self, name: &Name, topic: Topic, max: usize) -> Result<(), Failure> {
        let filed = self.names.rows.facts(topic, &Span::One(name.clone()), None, usize::MAX)?;
        if filed.len() < max {
            return Ok(());
        }
        let mut counted = 0;
        for position in filed {
            let key = self.names.logs.fact(position)?.by.key;
            counted += usize::from(!key.is_some_and(|key| self.ledger.tables.is_revoked(key)));
        }
        if counted >= max {
            return Err(Refusal::TooManyRuns(name.clone()).into());
        }
        Ok(())
    }

    fn first_binding(&self, name: &Name) -> Result<Option<Range<u64>>, Failure> {
        if self.names.find(name)?.is_none() {
            return Ok(None);
        }
        let first = self.names.first(name)?;
        Ok(Some(first..first + 1))
    }

    /// The commit has made the entries from `start` on.
    fn record(
        &mut self,
        upload: UploadId,
        terms: Terms,
        listed: Vec<Range<u64>>,
        start: usize,
    ) -> Result<(), Failure> {
        let entries = (self.entries.len() - start) as u64;
        if entries == 0 && listed.is_empty() {
            return Ok(());
        }
        let publish = PublishId::new(upload, self.by.key.ok_or(Refusal::Forbidden)?);
        let Terms { statement, machine, .. } = terms;
        if let Some(statement) = &statement {
            self.check_room_under(&statement.name, Topic::Commits, COMMITS_PER_NAME_MAX)?;
        }
        let publisher = statement.as_ref().map(|statement| statement.name.publisher());
        let commit = Committed { publish, statement, machine, entries, listed: merged(listed) };
        let length = self.note_from(start, Event::Committed(commit));
        // A fact with no statement is shorter than any binding, and those are counted.
        if let Some(publisher) = publisher {
            if entries == 0 {
                self.check_history(&publisher)?;
            }
            self.ledger.balance_mut(&publisher).history_bytes += length;
        }
        Ok(())
    }
}

/// A rerun of a publish must not serve again what the operator has deleted.
pub(crate) fn check_unpurged<'a>(
    names: &Names,
    wanted: impl IntoIterator<Item = &'a Name>,
) -> Result<(), Failure> {
    for name in wanted {
        if names.is_purged(name)? {
            return Err(Refusal::Purged(name.clone()).into());
        }
    }
    Ok(())
}
