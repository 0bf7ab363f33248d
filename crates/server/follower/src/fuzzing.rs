//! The decoders of what a follower stores, for fuzzing.

use std::path::Path;

use ridgeline_proof::PublicKey;

use crate::replicas::Replicas;

/// Whether the data folder tells of any replicas.
pub fn read_replicas(data_dir: &Path, anchor: &PublicKey) -> bool {
    Replicas::read(data_dir, anchor).is_ok_and(|replicas| replicas != Replicas::default())
}
