//! The files that users keep: `ridgeline.toml`, key files and a local cluster's `cluster.json`.
//!
//! This crate depends on no server code, so a launcher can link it. It trusts the files that it is
//! pointed at, and reports a mistake in one with its line and its cause.

mod cluster;
mod edges;
pub mod file;
mod keys;
mod members;
mod node;
mod node_versions;
mod seats;
mod user;

use std::io;
use std::path::PathBuf;

pub use cluster::{ClusterFile, ClusterNode};
pub use edges::{Edge, EdgeList, Host, KnownEdges, LearnedEdges, Measurements};
pub use keys::{
    KEY_LINE_PREFIX, KEY_VARIABLE, KeyFolder, PublisherKey, is_operator_or_node_key, read_secret,
    write_secret,
};
pub use members::listing_order;
pub use node::{NodeSection, Seeds};
pub use node_versions::read_node_file;
use ridgeline_proof::Label;
pub use seats::{read_seating, write_seating};
pub use user::Config;

/// Why a file could not be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The operating system refused.
    #[error("cannot {action} {path}: {cause}")]
    Io {
        /// `read` or `write`.
        action: &'static str,
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The file's text is wrong.
    #[error("{path}, line {line}: {cause}")]
    Mistake {
        /// The file.
        path: PathBuf,
        /// Counted from 1.
        line: usize,
        /// What is wrong there.
        cause: String,
    },
    /// The file lacks an optional part that this command needs.
    #[error("{path} has no `{key}`, which is needed to {purpose}")]
    Lacks {
        /// The file.
        path: PathBuf,
        /// The missing setting.
        key: &'static str,
        /// What it is for.
        purpose: &'static str,
    },
    /// The root key belongs to another overlay.
    #[error("the root key in {0} does not match the config file's `anchor`")]
    OtherRootKey(PathBuf),
    /// A signed record does not open under the anchor.
    #[error("{0} was not signed by this overlay's operator")]
    NotIssued(PathBuf),
    /// The key in the environment cannot be used.
    #[error("{KEY_VARIABLE} {0}")]
    KeyVariable(String),
    /// The key folder holds no key for a publisher.
    #[error(
        "{folder} holds no key for {}{hint}",
        publisher.as_ref().map_or("any publisher".to_owned(), |it| format!("the publisher {it}"))
    )]
    NoKey {
        /// The key folder.
        folder: PathBuf,
        /// The publisher, unless any would do.
        publisher: Option<Label>,
        /// The likely cause, if one is seen.
        hint: String,
    },
}
