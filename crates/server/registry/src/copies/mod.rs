//! The origins' copies of the registry's log, from which it is recovered when the replicas' disks are lost.
//!
//! A copy is a *checkpoint*, which is a whole state, and the *tail* of committed entries after it. A quorum of
//! seats has signed both. So an origin applies no rules, and neither it nor one replica can invent history.
//!
//! | Module | Runs on | Job |
//! |---|---|---|
//! | `milestone`, `tail`, `message` | Both | What the seats sign, how entries are checked against that, and the protocol |
//! | `feed` | The leader | Sends entries as it applies them, their signatures once it has those, and checkpoints |
//! | `store` | An origin | The copy's folder |
//! | `pledge` | An origin | Whether its witness waits for the copy, and a recovery may count on that |
//! | `followed` | An origin | What it can tell of changes that the registry is about to lose |
//! | `keeper` | An origin | Serves the replicas' links, and tells the witness how far the copy is synced |

pub(crate) mod feed;
mod followed;
mod keeper;
pub(crate) mod message;
mod milestone;
mod pledge;
mod store;
pub(crate) mod tail;
#[cfg(test)]
mod tests;

pub use followed::Followed;
pub use keeper::{Keeper, Metrics};
pub use message::{Heard, Hearsay};
pub(crate) use milestone::{Digest, Milestone, Position, Statement};
use ridgeline_proof::{Member, Role};

use crate::state::Ledger;

/// The origins that are to keep a copy: those that are witnesses or about to be, or all if none is.
pub(crate) fn keepers(ledger: &Ledger) -> impl Iterator<Item = &Member> {
    let seats = ledger.seats();
    let seatings = || seats.in_force.iter().chain(&seats.offered);
    let is_copied = ledger.hashes_log() && seats.in_force.is_some();
    let has_no_witness = seats.in_force.iter().all(|seating| seating.origins.is_empty());
    ledger.tables.serving_as(Role::Origin).filter(move |origin| {
        let is_witness = seatings().flat_map(|it| &it.origins).any(|it| it.seat.id == origin.id);
        is_copied && (is_witness || has_no_witness)
    })
}
