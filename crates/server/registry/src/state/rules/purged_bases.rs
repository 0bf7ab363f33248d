//! Keeps a delta from a purged release from being bound, since it would give that release away.
//!
//! A publish may have read its base before the purge, and commit after it. A delta's name has only a
//! hash of its base's, so each purge of a release is logged under that hash.

use ridgeline_proof::Name;
use ridgeline_registry_client::{Event, Life, Refusal, Topic};
use ridgeline_release::{STATE_FOLDER, delta_name, is_delta_name};

use super::{Draft, Failure};
use crate::state::proposal::Step;

impl Draft<'_> {
    pub(super) fn note_purge(&mut self, release: &Name) {
        if self.ledger.level() >= 2
            && let Ok(delta) = delta_name(&any_release(release), Some(release))
        {
            self.note(Event::Purged { release: release.clone(), delta });
        }
    }

    /// A base that has been published again is no secret any more.
    pub(super) fn check_bases(&self, step: &Step) -> Result<(), Failure> {
        let (Step::Commit(stored) | Step::Publish(stored, _)) = step else { return Ok(()) };
        for name in
            stored.bindings.iter().map(|binding| &binding.name).filter(|name| is_delta_name(name))
        {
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
                && self.names.find(&base)?.is_none_or(|(_, life)| life == Life::Gone)
            {
                return Err(Refusal::UnknownName(base).into());
            }
        }
        Ok(())
    }
}

/// Stands for every release of the publisher of `name`.
fn any_release(name: &Name) -> Name {
    format!("/{}/r", name.publisher()).parse().expect("a label can begin a name")
}
