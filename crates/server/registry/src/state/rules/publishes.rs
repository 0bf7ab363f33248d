//! Recording when each publish began, what it bound, and what it lists.

use std::ops::Range;

use ridgeline_proof::{Binding, Name, UploadId};
use ridgeline_registry_client::{
    ChannelStart, Committed, Event, PublishId, Refusal, Statement, Terms,
};

use super::{Draft, Failure};
use crate::state::Names;
use crate::state::proposal::Stored;
use crate::state::records::merged;

impl Draft<'_> {
    /// Every commit but one that only signs names again comes through here.
    pub(super) fn publish(&mut self, stored: Stored, terms: Terms) -> Result<(), Failure> {
        if self.ledger.level() < 2 {
            return self.commit(stored, false);
        }
        let mut listed = Vec::new();
        for Binding { name, .. } in &stored.bindings {
            // Nearly every name is new, and then costs only this look-up.
            if !self.names.mentions(name)? {
                continue;
            }
            if !terms.may_revive_purged {
                check_unpurged(self.names, [name])?;
            }
            if terms.statement.as_ref().is_some_and(|statement| statement.name != *name) {
                listed.extend(self.first_binding(name)?);
            }
        }
        let upload = stored.upload;
        let publisher = stored.publisher.clone();
        let lengths_before = self.ledger.balance(&publisher).live.bytes;
        self.commit(stored, false)?;
        let balance = self.ledger.balance(&publisher);
        // An identical publish that came first has taken the room for both.
        if let Some(lengths_max) = terms.lengths_max.filter(|_| balance.live.bytes > lengths_before)
        {
            let balance = self.with_claims(&publisher, balance, None);
            balance.check_lengths(&self.quota(&publisher)?, lengths_max)?;
        }
        self.record(upload, terms, listed)
    }

    pub(super) fn begin(&mut self, name: Name, start: ChannelStart) -> Result<(), Failure> {
        let publisher = name.publisher();
        self.check_history(&publisher)?;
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
        self.record(upload, Terms { statement: Some(statement), ..Terms::default() }, listed)
    }

    fn first_binding(&self, name: &Name) -> Result<Option<Range<u64>>, Failure> {
        if self.names.find(name)?.is_none() {
            return Ok(None);
        }
        let first = self.names.first(name)?;
        Ok(Some(first..first + 1))
    }

    fn record(
        &mut self,
        upload: UploadId,
        terms: Terms,
        listed: Vec<Range<u64>>,
    ) -> Result<(), Failure> {
        let entries = self.entries.len() as u64;
        if entries == 0 && listed.is_empty() {
            return Ok(());
        }
        let publish = PublishId::new(upload, self.by.key.ok_or(Refusal::Forbidden)?);
        let Terms { statement, machine, .. } = terms;
        let publisher = statement.as_ref().map(|statement| statement.name.publisher());
        let commit = Committed { publish, statement, machine, entries, listed: merged(listed) };
        let length = self.note(Event::Committed(commit));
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
