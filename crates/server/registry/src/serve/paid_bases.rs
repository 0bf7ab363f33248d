//! Holds accounts, and the commits that race with them, to the rule of
//! [`paid_bases`](crate::state::rules::paid_bases).

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_proof::{Label, Publisher, Time};
use ridgeline_registry_client::Refusal;
use ridgeline_release::release_of_delta;

use super::lines::Place;
use super::requests::{Asker, Desk, Unanswered};
use crate::state::rules::paid_bases::Search;
use crate::state::{Action, Step};

/// For each publisher that sells: its account's serial, and a time of the stopwatch at which that
/// was in force.
pub(super) type AccountsSeen = Mutex<HashMap<Label, (u64, u64)>>;

impl Desk {
    /// Refuses an account under which a delta would show parts of a paid release. That holds for as
    /// long as the place that it returns.
    pub(super) async fn vet_account(
        &self,
        asker: &Asker,
        action: &Action,
    ) -> Result<Option<Place>, Unanswered> {
        let Action::SetSignedPublisher(signed) = action else { return Ok(None) };
        let account: Publisher = signed.peek_unverified().or(Err(Refusal::Malformed))?;
        asker.wait(self.vet_timing(&self.node.state.ledger(), &account)).await??;
        let ledger = self.node.state.ledger();
        let Some(search) = Search::begin(&ledger, &account)? else { return Ok(None) };
        // Anyone may send a refused account again, so a refusal must hold up none of its publisher's changes.
        self.search_deltas(search.clone()).await?;
        let place = asker.wait(self.node.publishers.alone(account.name)).await?;
        if self.node.state.ledger().catalogue.size != ledger.catalogue.size {
            self.search_deltas(search).await?;
        }
        Ok(Some(place))
    }

    /// It may take long, so other work comes between its pages.
    async fn search_deltas(&self, mut search: Search) -> Result<(), Unanswered> {
        loop {
            if let Some(verdict) = search.verdict() {
                return Ok(verdict?);
            }
            search = self.read(move |_, names| Ok(search.clone().go_on(names)?)).await?;
        }
    }

    /// A publisher looks at its account between getting a delta's receipts and committing it. So this
    /// refuses receipts that may be older than the account. The change must have its place in its line.
    pub(super) async fn vet_deltas(
        &self,
        action: &Action,
        issued_ms: Option<u64>,
    ) -> Result<(), Unanswered> {
        let Action::Dated(_, step) = action else { return Ok(()) };
        let Some(stored) = step.commit() else { return Ok(()) };
        let ledger = self.node.state.ledger();
        let Ok(account) = ledger.account(&stored.publisher) else { return Ok(()) };
        let Some(paywall) = account.paywall.clone().filter(|it| !it.folders.is_empty()) else {
            return Ok(());
        };
        let names = stored.bindings.iter().map(|binding| &binding.name);
        let deltas = Vec::from_iter(names.filter(|name| release_of_delta(name).is_some()).cloned());
        if deltas.is_empty() {
            return Ok(());
        }
        // Only a command of 0.3.1 commits like this, and that is shown no paywall.
        if matches!(action, Action::Dated(_, Step::Commit(_))) {
            return self.search_deltas(Search::among(deltas, paywall)).await;
        }
        let seen_ms = {
            let now = (account.serial, self.stopwatch.challenge(Time::now(), &ledger).issued_ms);
            let mut accounts = self.accounts_seen.lock();
            let seen = accounts.entry(account.name.clone()).or_insert(now);
            if seen.0 != account.serial {
                *seen = now;
            }
            seen.1
        };
        if issued_ms.is_none_or(|issued_ms| issued_ms > seen_ms) {
            return Ok(());
        }
        // The next challenge must be from a later millisecond.
        tokio::time::sleep(Duration::from_millis(1)).await;
        Err(Refusal::StaleReceipts.into())
    }
}
