//! What the earlier publishes of a name have left: their starts, a purge, and history.

use std::io;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{KeyId, Name, codec};
use ridgeline_registry_client::{Event, Log, Refusal, Run, Span, Topic, starts_log};

use super::index::Reference;
use super::rules::Failure;
use super::sheets::{Effect, Mention};
use super::{Ledger, Names};
use crate::limits::RUNS_MAX;

/// The topics under which a publish's facts are filed by its name. Those facts count as history.
const TOPICS: [Topic; 2] = [Topic::Starts, Topic::Commits];

impl Names<'_> {
    /// The oldest trace of each start. A later one with the same start tells nothing more.
    pub(crate) fn earlier_runs(&self, ledger: &Ledger, name: &Name) -> Result<Vec<Run>, Failure> {
        let freed = self.last(name, Effect::Frees)?;
        let mut runs = Vec::<Run>::new();
        let mut add = |key: Option<KeyId>, run: Run| {
            let is_thiefs = key.is_some_and(|key| ledger.tables.is_revoked(key))
                && freed.is_some_and(|freed| run.catalogue_size <= freed);
            if is_thiefs || runs.len() > RUNS_MAX {
                return;
            }
            match runs.iter_mut().find(|kept| kept.start == run.start) {
                Some(kept) => kept.catalogue_size = kept.catalogue_size.min(run.catalogue_size),
                None => runs.push(run),
            }
        };
        for topic in TOPICS {
            self.visit_facts(topic, name, |fact| {
                let start = match fact.event {
                    Event::Begun(_, start) => Some(start),
                    Event::Committed(commit) => commit.statement.and_then(|stated| stated.channel),
                    _ => None,
                };
                add(fact.by.key, Run { catalogue_size: fact.catalogue_size, start });
            })?;
        }
        if let Some(log) = starts_log(name) {
            for (position, entry) in self.log(Log::Channels, (&Span::One(log), 0), None)? {
                if let Entry::Channel(begun) = entry {
                    add(begun.by.key, Run { catalogue_size: position, start: None });
                }
            }
        }
        if self.find(name)?.is_some() {
            add(None, Run { catalogue_size: self.first(name)?, start: None });
        }
        if runs.len() > RUNS_MAX {
            return Err(Refusal::TooManyRuns(name.clone()).into());
        }
        Ok(runs)
    }

    /// Whether the operator has deleted a name. Before level 2 the end of a hold looked the same, so
    /// it counts too.
    pub(super) fn is_purged(&self, name: &Name) -> io::Result<bool> {
        match self.rows.history(name, u64::MAX, |_| true)?[..] {
            [Mention { position, effect: Effect::Retires }] => {
                let cause = self.cause(position)?.map(|fact| fact.event);
                Ok(!matches!(cause, Some(Event::HoldsEnded(_))))
            }
            _ => Ok(false),
        }
    }

    /// The length of the facts of a name's publishes and of the moves to it, since it was last gone.
    pub(super) fn history_bytes_about(&self, name: &Name) -> io::Result<u64> {
        let since = self.last(name, Effect::Retires)?.map_or(0, |position| position + 1);
        let mut bytes = 0;
        for topic in TOPICS {
            self.visit_facts(topic, name, |fact| {
                if fact.catalogue_size >= since {
                    bytes += codec::encode(&fact).len();
                }
            })?;
        }
        for position in self.rows.referring(&Reference::Target(name), since, usize::MAX)? {
            bytes += self.catalogue.encoded(position)?.len();
        }
        Ok(bytes as u64)
    }

    /// The position of the last entry that had this effect on a name.
    fn last(&self, name: &Name, effect: Effect) -> io::Result<Option<u64>> {
        let oldest = self.rows.history(name, u64::MAX, |mention| mention.effect == effect)?.pop();
        Ok(oldest.filter(|mention| mention.effect == effect).map(|mention| mention.position))
    }
}
