//! What a rewind would serve again, as the origins tell it. A stolen one can only add to the lists.

use std::collections::BTreeSet;
use std::io;

use ridgeline_proof::{Label, Name, Role, Tables};
use ridgeline_registry_client::Life;
use serde::Serialize;

use crate::copies::message::Later;
use crate::state::{Ledger, State};

/// What players would get that they had stopped getting.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServedAgain {
    /// Live names that had been retired or deleted.
    pub names: BTreeSet<Name>,
    /// Names that had been published and withdrawn. A plain publish would serve them again.
    pub forgotten: BTreeSet<Name>,
    /// Channels that had moved on or been deleted.
    pub channels: BTreeSet<Name>,
    /// Publishers whose paid folders or ticket keys had changed.
    pub paywalls: BTreeSet<Label>,
    /// Those of `forgotten` that had been freed, if more than one origin says so or there is only one.
    #[serde(skip)]
    pub(super) freed: BTreeSet<Name>,
    /// Whether some origin could tell all of that.
    pub is_whole: bool,
}

impl ServedAgain {
    /// `state` has the names of `ledger`.
    pub(super) fn of(state: &State, ledger: &Ledger, told: Vec<Later>) -> io::Result<Self> {
        let mut again = Self::default();
        let is_alone = ledger.tables.serving_as(Role::Origin).count() == 1 && told.len() == 1;
        let mut freed_by_others = BTreeSet::new();
        for Later { withdrawn, is_whole, tables } in told {
            let mut freed = BTreeSet::new();
            for (name, was_freed) in withdrawn {
                match state.read(|_, names| names.find(&name))? {
                    Some((_, Life::Live)) => again.names.insert(name),
                    None => {
                        freed.extend(was_freed.then(|| name.clone()));
                        again.forgotten.insert(name)
                    }
                    Some(_) => continue,
                };
            }
            let is_borne_out = |name: &&Name| is_alone || freed_by_others.contains(*name);
            again.freed.extend(freed.iter().filter(is_borne_out).cloned());
            freed_by_others.extend(freed);
            let Some(later) = tables.and_then(|rows| Tables::default().merge(rows).ok()) else {
                continue;
            };
            again.is_whole |= is_whole;
            for row in ledger.tables.channels.rows() {
                if later.channels.get(&row.channel.id()) != Some(row) {
                    again.channels.insert(row.channel.clone());
                }
            }
            for account in ledger.tables.publishers.rows() {
                let later = later.publishers.get(&account.name);
                if later.is_some_and(|later| later.paywall != account.paywall) {
                    again.paywalls.insert(account.name.clone());
                }
            }
        }
        Ok(again)
    }
}
