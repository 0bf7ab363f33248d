//! The part of a node's file that says who it is. The other sections belong to its components.

use std::net::IpAddr;
use std::path::PathBuf;

use ipnet::IpNet;
use ridgeline_proof::{Member, PublicKey, Signed};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::ConfigError;
use crate::file::{self, Version};

/// The `[node]` section. Relative paths start at the file's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSection {
    /// The file's format.
    #[serde(default)]
    pub version: Version<2>,
    /// The public half of the operator's root key.
    pub anchor: PublicKey,
    /// The node's private key.
    pub key: PathBuf,
    /// The operator's signed record of the node: its id, role, region and addresses.
    pub credential: PathBuf,
    /// Its [`Seeds`].
    pub seeds: PathBuf,
    /// Its state. It may be wiped: the node then rebuilds it from the others.
    pub data_dir: PathBuf,
    /// After SIGTERM, how long an edge lets HTTP responses run on.
    #[serde(default = "NodeSection::drain_seconds_default")]
    pub drain_seconds: u64,
    /// The address to listen on and call from, if it is not the first in the record.
    pub bind: Option<IpAddr>,
    /// The address that `/metrics` and `/healthz` listen on, if it is not the one in the record.
    pub admin_bind: Option<IpAddr>,
    /// Who may read `/metrics`, besides loopback and private addresses.
    // It lets a watcher on a public address read the counters, and has no gain to measure. Off,
    // because they would show an attacker what a flood achieves. Set it if no private network joins
    // the watcher to the nodes. journal/release-review.md records the exposure.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "networks")]
    pub metrics_readers: Vec<IpNet>,
}

/// A lone address stands for itself.
fn networks<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<IpNet>, D::Error> {
    let parse = |text: String| {
        let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map_err(|_| {
            de::Error::custom(format!("{text:?} is no IP address or network, as 192.0.2.0/24 is"))
        })
    };
    Vec::<String>::deserialize(from)?.into_iter().map(parse).collect()
}

/// The members that a node knows of before it has any state: some of its parents, or for a
/// registry replica, everyone.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seeds {
    /// Their records when the node was issued.
    pub members: Vec<Signed<Member>>,
}

impl NodeSection {
    /// The name of the file that lets one replica found the registry, once.
    pub const FOUNDING_PERMIT: &str = "founding.permit";

    /// What `drain_seconds` is unless the file says otherwise.
    pub fn drain_seconds_default() -> u64 {
        60
    }

    /// Where a replica's permit to found the registry is, if it has one: beside its seeds.
    pub fn founding_permit(&self) -> PathBuf {
        self.seeds.with_file_name(Self::FOUNDING_PERMIT)
    }

    /// Reads the seeds as they were signed.
    pub fn read_seeds(&self) -> Result<Seeds, ConfigError> {
        file::read_toml(&self.seeds)
    }

    /// Reads the seeds, and checks that the operator signed each.
    pub fn open_seeds(&self) -> Result<Vec<Member>, ConfigError> {
        let Seeds { members } = self.read_seeds()?;
        let opened: Result<_, _> = members.iter().map(|seed| seed.open(&self.anchor)).collect();
        opened.map_err(|_| ConfigError::NotIssued(self.seeds.clone()))
    }
}
