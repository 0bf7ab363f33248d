//! No folder becomes paid while a delta would show parts of it. The leader applies this as it does
//! [`super::vetting`].

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use ridgeline_proof::{Name, Paywall, Publisher};
use ridgeline_registry_client::limits::NAMES_MAX;
use ridgeline_registry_client::{Life, Refusal, Span};
use ridgeline_release::{delta_name, release_of_delta};

use crate::limits::REFUSED_DELTAS_MAX;
use crate::state::{Ledger, Names};

/// A search for the live and held deltas that a change of an account would make unsafe.
#[derive(Clone)]
pub(crate) struct Search {
    old: Arc<Paywall>,
    new: Arc<Paywall>,
    /// The new paid folders that are left. The last is being read, past `after`.
    folders: Vec<String>,
    after: Option<Name>,
    /// The deltas to look among, by the last parts of their names, if not those of the catalogue.
    offered: Option<HashMap<String, Name>>,
    found: BTreeSet<Name>,
}

impl Search {
    /// `None` if the account makes no folder paid.
    pub(crate) fn begin(ledger: &Ledger, account: &Publisher) -> Result<Option<Self>, Refusal> {
        let old = ledger.tables.publishers.get(&account.name);
        let old = old.and_then(|old| old.paywall.clone()).unwrap_or_default();
        let new = account.paywall.clone().unwrap_or_default();
        let mut folders = new.folders.clone();
        folders.retain(|folder| !old.folders.contains(folder));
        if folders.is_empty() {
            return Ok(None);
        }
        // Nobody should delete deltas for an account that is refused anyway.
        ledger.clone().set_publisher(account.clone())?;
        Ok(Some(Self { old, new, folders, after: None, offered: None, found: BTreeSet::new() }))
    }

    /// A search among deltas whose maker took every release for free.
    pub(crate) fn among(offered: Vec<Name>, paywall: Arc<Paywall>) -> Self {
        let folders = paywall.folders.clone();
        let offered =
            offered.into_iter().map(|delta| (last_part(&delta).to_owned(), delta)).collect();
        Self {
            old: Arc::default(),
            new: paywall,
            folders,
            after: None,
            offered: Some(offered),
            found: BTreeSet::new(),
        }
    }

    /// `None` until it is over.
    pub(crate) fn verdict(&self) -> Option<Result<(), Refusal>> {
        if !self.folders.is_empty() && self.found.len() < REFUSED_DELTAS_MAX {
            return None;
        }
        if self.found.is_empty() {
            return Some(Ok(()));
        }
        let deltas = self.found.iter().take(REFUSED_DELTAS_MAX).cloned().collect();
        Some(Err(Refusal::DeltasShowPaid(deltas)))
    }

    /// Reads one more page. Names that are gone count too, since the deltas from them can stay.
    pub(crate) fn go_on(mut self, names: &Names) -> io::Result<Self> {
        let Some(folder) = self.folders.last() else { return Ok(self) };
        let under = Span::Prefix(format!("{folder}/"));
        let (mut bases, is_last) = names.rows.names((&under, 0), self.after.as_ref(), NAMES_MAX)?;
        self.after = bases.last().filter(|_| !is_last).cloned();
        if is_last {
            // The folder may be a release, or inside one.
            if let Ok(folder) = folder.parse::<Name>() {
                bases.extend(folder.folders());
                bases.push(folder);
            }
            self.folders.pop();
        }
        for base in &bases {
            self.add_deltas_from(names, base)?;
        }
        Ok(self)
    }

    fn add_deltas_from(&mut self, names: &Names, base: &Name) -> io::Result<()> {
        if let Some(offered) = &self.offered {
            // The last part of a delta's name depends only on its base.
            let Ok(sample) = format!("/{}/r", base.publisher())
                .parse()
                .and_then(|release| delta_name(&release, Some(base)))
            else {
                return Ok(());
            };
            self.found.extend(offered.get(last_part(&sample)).cloned());
            return Ok(());
        }
        let mut after = None;
        while self.found.len() < REFUSED_DELTAS_MAX {
            let page = names.deltas_from(base, after)?;
            let Some(&(last, _)) = page.last() else { break };
            after = Some(last);
            for (_, delta) in page {
                if let Some(release) = release_of_delta(&delta)
                    && self.new.outdates_delta(&self.old, base, &release)
                    && names.find(&delta)?.is_some_and(|(_, life)| life != Life::Gone)
                {
                    self.found.insert(delta);
                }
            }
        }
        Ok(())
    }
}

fn last_part(name: &Name) -> &str {
    name.as_str().rsplit('/').next().unwrap_or_default()
}
