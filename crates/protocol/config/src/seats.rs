//! `seats.toml`: the operator's signed seating, beside a user's settings or a node's seeds.

use std::path::{Path, PathBuf};

use ridgeline_proof::{PublicKey, SignedSeating};

use crate::file::{self, Access};
use crate::{Config, ConfigError, NodeSection};

const SEATS: &str = "seats.toml";

/// Reads a seating, and checks the operator's signature. `None` if there is no such file.
pub fn read_seating(path: &Path, anchor: &PublicKey) -> Result<Option<SignedSeating>, ConfigError> {
    if !path.try_exists().map_err(file::failed("read", path))? {
        return Ok(None);
    }
    let seating: SignedSeating = file::read_toml(path)?;
    match seating.check(anchor) {
        Ok(()) => Ok(Some(seating)),
        Err(_) => Err(ConfigError::NotIssued(path.to_owned())),
    }
}

/// Writes a seating in one step.
pub fn write_seating(path: &Path, seating: &SignedSeating) -> Result<(), ConfigError> {
    let seats = Vec::from_iter(seating.seats.iter().map(|seat| seat.id.as_str())).join(", ");
    let comment = format!("Seating {} of the registry: {seats}. It is not secret.", seating.number);
    file::write_toml(path, &comment, seating, Access::Shared)
}

impl Config {
    /// Where the seating is that players and relays start from.
    pub fn seats_file(&self) -> PathBuf {
        file::beside(self.path(), Path::new(SEATS))
    }

    /// That seating. `None` if the overlay had no seats when these settings were made.
    pub fn seating(&self) -> Result<Option<SignedSeating>, ConfigError> {
        read_seating(&self.seats_file(), &self.anchor)
    }
}

impl NodeSection {
    /// The name of the file beside a node's seeds that has its seating.
    pub const SEATS: &str = SEATS;

    /// That seating. `None` if the overlay had no seats when the node's folder was copied.
    pub fn seating(&self) -> Result<Option<SignedSeating>, ConfigError> {
        read_seating(&self.seeds.with_file_name(SEATS), &self.anchor)
    }
}
