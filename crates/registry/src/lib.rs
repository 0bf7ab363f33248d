//! A replica of the registry.

use std::io;
use std::path::Path;

use prometheus_client::registry::Registry;
use ridgeline_control::Identity;
use ridgeline_core::{Member, Signed};

/// What a replica needs beside its identity.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The members that the replica knows of before it has any state.
    pub members: Vec<Signed<Member>>,
}

/// A running replica. It has threads of its own, and stops when dropped.
pub struct Replica;

impl Replica {
    /// Opens the data folder and listens on the credential's `control` and `publish` addresses.
    /// Blocks while the disk is read.
    pub fn start(
        _identity: Identity,
        _data_dir: &Path,
        _settings: Settings,
        _metrics: &mut Registry,
    ) -> io::Result<Self> {
        Err(io::Error::other("the registry is not built yet"))
    }

    /// Why the replica cannot do its job, if it cannot.
    pub fn health(&self) -> Result<(), String> {
        Ok(())
    }

    /// Why the replica has stopped for good, such as a failed disk. The process should then exit.
    pub fn failure(&self) -> Option<String> {
        None
    }

    /// Hands over the leadership, if it has it, and stops. Blocks for up to two seconds.
    pub fn stop(&self) {}
}
