//! Names that an edge has proved to be retired, or to be bound to other bytes than before.
//!
//! A binding stays in the catalogue for ever, so a dishonest edge can always prove one. It is beaten
//! by a later entry that withdraws the name, and that by a still later binding. Once edges have
//! dropped that entry, it is beaten by the registry's word that the binding lies in a gap.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_proof::catalogue::EntryProof;
use ridgeline_proof::catalogue::compaction::GapProof;
use ridgeline_proof::{Confirmed, Name, NameId, codec};
use ridgeline_wire::Ask;
use tokio::time::timeout;

use crate::client::Shared;
use crate::limits::{OTHER_EDGE_WITHIN, WITHDRAWALS_MAX};
use crate::link::EdgeLink;

/// An entry's era, and its position in that era's catalogue.
pub(crate) type Place = (u64, u64);

#[derive(Debug, Default)]
pub(crate) struct Withdrawals(Mutex<HashMap<NameId, Place>>);

impl Withdrawals {
    pub fn note(&self, name: NameId, place: Place) {
        let mut known = self.0.lock();
        if known.len() >= WITHDRAWALS_MAX && !known.contains_key(&name) {
            known.clear();
        }
        let latest = known.entry(name).or_insert(place);
        *latest = place.max(*latest);
    }

    pub fn contains(&self, name: &NameId) -> bool {
        self.0.lock().contains_key(name)
    }

    /// Whether the name was withdrawn after its binding at `place`.
    pub fn overtake(&self, name: &NameId, (era, position): Place) -> bool {
        self.0.lock().get(name).is_some_and(|&(at_era, at)| at_era == era && at > position)
    }
}

/// What came of [`rebut`].
#[derive(PartialEq, Eq)]
pub(crate) enum Rebuttal {
    /// If the binding was shown to be overtaken, that is noted.
    Heard,
    /// It is overtaken now, but may not have been as of the bulletin.
    NeedsLaterBulletin,
}

/// Asks an edge that has denied a name with no proof about the binding that another edge has `shown`.
pub(crate) async fn rebut(
    shared: &Shared,
    denier: &Arc<EdgeLink>,
    name: &Name,
    shown: &[u8],
    confirmed: &Confirmed,
) -> Rebuttal {
    let bulletin = confirmed.bulletin();
    let seating = confirmed.seating().map(|signed| &**signed);
    let ask = async {
        let shown = codec::decode::<EntryProof>(shown).ok()?;
        // Otherwise two edges could name any dead position, and hide the name for good.
        shown.check(&name.id(), &bulletin.catalogue).ok()?;
        let position = shown.position;
        let (ask, level) = match seating {
            Some(_) => (Ask::CertifiedGap { position }, 2),
            None => (Ask::Gap { position }, 1),
        };
        if denier.level() < level {
            return None;
        }
        let bytes = denier.ask(ask).part().await.ok()?;
        let proof: GapProof = codec::decode(&bytes).ok()?;
        Some((position, proof.check(&shared.config.anchor, seating, bulletin.era, position).ok()?))
    };
    match timeout(OTHER_EDGE_WITHIN, ask).await {
        Ok(Some((_, size))) if size > bulletin.catalogue.size => {
            return Rebuttal::NeedsLaterBulletin;
        }
        Ok(Some((position, _))) => shared.withdrawals.note(name.id(), (bulletin.era, position + 1)),
        _ => {}
    }
    Rebuttal::Heard
}
