//! The part of a node's file that says who it is. The other sections belong to its components.

use std::net::SocketAddr;
use std::path::PathBuf;

use ridgeline_core::{Member, PublicKey, Signed};
use serde::{Deserialize, Serialize};

use crate::file::Version;

/// The `[node]` section. Relative paths start at the file's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSection {
    /// The file's format.
    #[serde(default)]
    pub version: Version,
    /// The public half of the operator's root key.
    pub anchor: PublicKey,
    /// The node's private key.
    pub key: PathBuf,
    /// The operator's signed record of the node: its id, role, region and addresses.
    pub credential: PathBuf,
    /// Its state. It may be wiped: the node then rebuilds it from the others.
    pub data_dir: PathBuf,
    /// A registry replica's [`Founders`].
    pub founders: Option<PathBuf>,
    /// Control addresses to ask first, until the node has learned the member table.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<SocketAddr>,
}

/// The members that a registry replica knows of before it has any state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founders {
    /// Every node that existed when the replica was issued.
    pub members: Vec<Signed<Member>>,
}
