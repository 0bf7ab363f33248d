//! The decoders of what a follower stores, for fuzzing.

use std::path::Path;

use ridgeline_proof::PublicKey;

/// Whether the data folder tells of any seats.
pub fn read_seats(data_dir: &Path, anchor: &PublicKey) -> bool {
    crate::seatings::read(data_dir, anchor).is_ok_and(|seats| seats.latest().is_some())
}

/// Whether the data folder has any replica's row.
pub fn read_replicas(data_dir: &Path, anchor: &PublicKey) -> bool {
    crate::unseated::read(data_dir, anchor).is_ok_and(|tables| tables.members.rows().count() > 0)
}
