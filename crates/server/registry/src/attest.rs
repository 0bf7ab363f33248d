//! The state that a replica puts in a bulletin.
//!
//! With seats, the witnesses say which state that is, and Raft plays no part. Before the switch to
//! seats, the leader confirms it.

use std::time::Duration;

use ridgeline_control::OUTGOING;
use ridgeline_proof::{Bulletin, Certificate, Hash, Tables};
use ridgeline_witness::Attested;

use crate::freshness;
use crate::node::Node;

/// A state that has all that was acknowledged before its bulletin's nonces arrived.
#[derive(Clone)]
pub(crate) struct Fresh {
    pub(crate) bulletin: Bulletin,
    pub(crate) tables: Tables,
    /// `None` if the overlay has no seats yet.
    pub(crate) certificate: Option<Certificate>,
}

impl Node {
    pub(crate) async fn attest(&self, nonces: Hash) -> Option<Fresh> {
        let began = freshness::now();
        let fresh = self.find_fresh(nonces).await?;
        let mut freshness = self.freshness.lock();
        let before = *freshness;
        freshness.confirm(began, freshness::now());
        if *freshness != before {
            *self.last_fresh.lock() = Some(fresh.clone());
        }
        Some(fresh)
    }

    async fn find_fresh(&self, nonces: Hash) -> Option<Fresh> {
        if !self.witness.has_head() && self.state.ledger().seats().in_force.is_none() {
            let ledger = self.read_current().await.ok()?;
            if ledger.seats().in_force.is_none() {
                let bulletin = ledger.bulletin(nonces);
                return Some(Fresh { bulletin, tables: ledger.tables.clone(), certificate: None });
            }
        }
        let Some(Attested { bulletin, tables, certificate }) = self.witness.attest(nonces).await
        else {
            if self.last_fresh.lock().is_some() {
                OUTGOING.warn(format_args!("too few witnesses answer for a bulletin"));
            }
            return None;
        };
        Some(Fresh { bulletin, tables, certificate: Some(certificate) })
    }

    /// The state of the full bulletin that it began last, and a bound on its age, if this replica may
    /// sign a local bulletin of it.
    pub(crate) fn read_local(&self) -> Option<(Fresh, Duration)> {
        let age = self.freshness.lock().age(freshness::now())?;
        self.trusted_ledger().ok()?;
        let fresh = self.last_fresh.lock().clone()?;
        let needs_a_full_one = |full: &Certificate| {
            full.adds_revocations() || full.endorsements.seating.seat_of(&self.me).is_none()
        };
        if fresh.certificate.as_ref().is_some_and(needs_a_full_one) {
            return None;
        }
        Some((fresh, age))
    }
}
