//! The leader's refusals of accounts that were signed without a look at the overlay, as with an offline
//! root key, or that arrive long after that look.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_control::{LinkError, Purpose, dial, within};
use ridgeline_proof::{Label, Member, Publisher, Tables, lab};
use ridgeline_registry_client::Refusal;
use ridgeline_upload::{Reply, Request, Success};

use super::requests::Desk;
use crate::limits::HEIR_PATIENCE;
use crate::state::Ledger;

impl Desk {
    /// Refuses an account that removes a group too early.
    pub(super) async fn vet_timing(&self, ledger: &Ledger, new: &Publisher) -> Result<(), Refusal> {
        let Some(old) = ledger.account(&new.name).ok().filter(|old| old.serial < new.serial) else {
            return Ok(());
        };
        let balance = ledger.balance(&new.name);
        if (balance.live + balance.held).names == 0 || lab::switch("heir-is-not-asked") {
            return Ok(());
        }
        for (group, heir) in new.pool.removals().filter(|(group, _)| !old.pool.is_removed(group)) {
            if !self.has_copied(&ledger.tables, &new.name, group, heir).await {
                return Err(Refusal::GroupNotCopied { group: group.clone(), heir: heir.clone() });
            }
        }
        Ok(())
    }

    /// Whether most origins of `heir` have all that the publisher has in `group`.
    async fn has_copied(
        &self,
        tables: &Tables,
        publisher: &Label,
        group: &Label,
        heir: &Label,
    ) -> bool {
        let request = Request::Inherited { publisher: publisher.clone(), from: group.clone() };
        let mut answers = FuturesUnordered::new();
        for origin in tables.origins(heir) {
            answers.push(within(HEIR_PATIENCE, self.ask_origin(origin, &request)));
        }
        let mut needed = answers.len() / 2 + 1;
        while needed > 0
            && let Some(answer) = answers.next().await
        {
            needed -= usize::from(matches!(answer, Ok(Ok(Success::Uncopied(0)))));
        }
        needed == 0
    }

    async fn ask_origin(&self, origin: &Member, request: &Request) -> Result<Reply, LinkError> {
        let address = origin.addresses.publish.ok_or(LinkError::Closed)?;
        let mut link = dial(&self.node.identity, address, Purpose::Upload).await?;
        if link.peer().member().is_none_or(|peer| peer.key != origin.key) {
            return Err(LinkError::Stranger);
        }
        link.call(request).await
    }
}
