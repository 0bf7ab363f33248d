//! What a reader does when an edge wants a ticket.

use std::sync::Arc;

use ridgeline_proof::Time;
use ridgeline_wire::Refusal;

use super::Reader;
use crate::effort::Effort;
use crate::error::Fault;
use crate::link::EdgeLink;
use crate::{Error, ticket};

pub(super) const NOT_ENTITLED: Fault = Fault::Refused(Refusal::NotEntitled);

/// A refusal is only an edge's word, so it counts once it has been repeated, by another edge if there is one.
const DENIALS_MAX: u32 = 3;

/// What has been tried since the reader last got on.
#[derive(Debug, Default)]
pub(super) struct Attempts {
    /// How many bytes were still to come then.
    remaining: u64,
    proved: Vec<Arc<EdgeLink>>,
    denials: u32,
}

impl Reader {
    /// Whether the link's ticket covers the file, and has not just been proved on it in vain. From now on
    /// it counts as proved.
    pub(super) fn may_prove_on(&mut self, link: &Arc<EdgeLink>) -> bool {
        let remaining = self.remaining();
        if self.attempts.remaining != remaining {
            self.attempts = Attempts { remaining, ..Attempts::default() };
        }
        let covers =
            link.ticket.claims().is_some_and(|claims| claims.covers(&self.file.bound.name));
        if !covers || self.attempts.proved.iter().any(|proved| Arc::ptr_eq(proved, link)) {
            return false;
        }
        self.attempts.proved.push(link.clone());
        true
    }

    /// Proves or renews the ticket and asks again, or fails if that has not helped.
    pub(super) async fn show_ticket(
        &mut self,
        effort: &mut Effort<'_>,
        link: &Arc<EdgeLink>,
    ) -> Result<(), Error> {
        let shared = self.file.shared.clone();
        shared.read_ticket_again();
        if Arc::ptr_eq(&link.ticket, &shared.config.current_ticket.get()) {
            let mut proved = Err(NOT_ENTITLED);
            if self.may_prove_on(link) {
                proved = effort.bounded(ticket::prove(link, None)).await?;
            }
            if let Err(fault) = proved {
                self.attempts.denials += u32::from(fault == NOT_ENTITLED);
                if self.attempts.denials >= DENIALS_MAX {
                    return Err(shared.not_entitled(&self.file.bound.name));
                }
                // The link may become a new session, which knows of no proof.
                self.attempts.proved.retain(|proved| !Arc::ptr_eq(proved, link));
                effort.setback(link, fault).await?;
            } else {
                self.window.start_over_on(link, Time::now(), &shared.edges);
                return Ok(());
            }
        }
        self.window.recover(Time::now(), &shared.edges);
        Ok(())
    }
}
