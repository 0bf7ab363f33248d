//! Keeps a delta from being bound if its base, or a file of that, is purged. It would give that away.
//!
//! A publish may have read its base before the purge, and commit after it. A delta's name has only a
//! hash of its base's, so each such purge is logged under that hash.

use std::collections::{HashMap, hash_map};

use ridgeline_proof::{Binding, Kind, Name};
use ridgeline_registry_client::{Event, Life, Refusal, Terms, Topic};
use ridgeline_release::{STATE_FOLDER, delta_name, is_delta_name, is_short_cut};

use super::{Draft, Failure};
use crate::limits::PLAIN_FOLDERS_KEPT;
use crate::state::proposal::Step;
use crate::state::records::Release;

/// The folders that one purge has looked at. Each that is a retired release has its record, until the
/// purge has been logged for it.
pub(super) type Bases = HashMap<Name, Option<Release>>;

impl Draft<'_> {
    /// Logs the purge of a name for the releases whose content it was.
    pub(super) fn note_purge(
        &mut self,
        purged: &Binding,
        bases: &mut Bases,
    ) -> Result<(), Failure> {
        let name = &purged.name;
        if self.ledger.level() < 2 {
            return Ok(());
        }
        if purged.kind == Kind::Release {
            self.bar_deltas_from(name);
            bases.insert(name.clone(), None);
            return Ok(());
        }
        if bases.len() > PLAIN_FOLDERS_KEPT {
            bases.clear();
        }
        for folder in name.folders().filter(|folder| !is_short_cut(folder, name)) {
            let base = match bases.entry(folder.clone()) {
                hash_map::Entry::Occupied(seen) => seen.into_mut(),
                hash_map::Entry::Vacant(new) => new.insert(match self.names.find(&folder)? {
                    Some((Binding { kind: Kind::Release, .. }, Life::Held { .. } | Life::Gone)) => {
                        Some(self.names.release(&folder)?)
                    }
                    _ => None,
                }),
            };
            let Some(record) = base else { continue };
            let membership = record.membership(self.names, name, self.names.first(name)?)?;
            if membership.may_be_needed() {
                self.bar_deltas_from(&folder);
                *base = None;
            }
        }
        Ok(())
    }

    fn bar_deltas_from(&mut self, release: &Name) {
        if let Ok(delta) = delta_name(&any_release(release), Some(release)) {
            self.note(Event::Purged { release: release.clone(), delta });
        }
    }

    /// A base that has been published again is no secret any more.
    pub(super) fn check_bases(&self, step: &Step) -> Result<(), Failure> {
        let (Step::Commit(stored) | Step::Publish(stored, _)) = step else { return Ok(()) };
        for name in
            stored.bindings.iter().map(|binding| &binding.name).filter(|name| is_delta_name(name))
        {
            if let Step::Publish(_, terms) = step {
                self.check_stated_base(name, terms)?;
            }
            let file = name.as_str().rsplit('/').next().unwrap_or_default();
            let Ok(delta) = any_release(name).join(&format!("{STATE_FOLDER}/{file}")) else {
                continue;
            };
            let mut base = None;
            self.names.visit_facts(Topic::PurgedBases, &delta, |fact| {
                if let Event::Purged { release, .. } = fact.event {
                    base = Some(release);
                }
            })?;
            if let Some(base) = base
                && self.names.find(&base)?.is_none_or(|(_, life)| life != Life::Live)
            {
                return Err(Refusal::UnknownName(base).into());
            }
        }
        Ok(())
    }

    /// The purge of a release whose hold has ended changes nothing here, so it is not logged.
    fn check_stated_base(&self, delta: &Name, terms: &Terms) -> Result<(), Failure> {
        let Some(statement) = &terms.statement else { return Ok(()) };
        for base in &statement.delta_bases {
            if delta_name(&statement.name, Some(base)).is_ok_and(|name| name == *delta)
                && self.names.find(base)?.is_some_and(|(_, life)| life == Life::Gone)
            {
                return Err(Refusal::UnknownName(base.clone()).into());
            }
        }
        Ok(())
    }
}

/// Stands for every release of the publisher of `name`.
fn any_release(name: &Name) -> Name {
    format!("/{}/r", name.publisher()).parse().expect("a label can begin a name")
}
