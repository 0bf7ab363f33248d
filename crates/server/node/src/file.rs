//! A node's TOML file.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ridgeline_config::{ConfigError, NodeSection, file, read_node_file, read_secret};
use ridgeline_control::{Credential, Identity};
use ridgeline_proof::{Member, PublicKey, Role, Signed, SignedSeating};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::fitness::Fitted;
use crate::host::Host;

/// Only `[node]` is required. A role ignores the sections that it has no use for, so that one
/// template can serve every host.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub(crate) node: NodeSection,
    #[serde(default)]
    pub(crate) relay: ridgeline_relay::Settings,
    #[serde(default)]
    pub(crate) serve: ridgeline_frontend::ServeSettings,
    #[serde(default)]
    pub(crate) http: ridgeline_frontend::HttpSettings,
    #[serde(default)]
    pub(crate) filter: ridgeline_filter::Settings,
    #[serde(default)]
    pub(crate) origin: ridgeline_origin::Settings,
    #[serde(skip)]
    chosen: Chosen,
}

/// The settings whose defaults come from the host, where the file has them.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
struct Chosen {
    relay: Keys,
    serve: Keys,
}

type Keys = HashMap<String, IgnoredAny>;

impl NodeFile {
    /// Reads a file. Relative paths in it are taken from its folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut loaded: Self = read_node_file(path)?;
        loaded.chosen = read_node_file(path)?;
        let Self { node, http, serve, .. } = &mut loaded;
        let own = [&mut node.key, &mut node.credential, &mut node.seeds, &mut node.data_dir];
        let optional = [&mut http.certificate, &mut http.private_key, &mut serve.access_log];
        for named in
            own.into_iter().chain(optional.into_iter().flatten()).chain(&mut serve.ticket_key_files)
        {
            *named = file::beside(path, named);
        }
        Ok(loaded)
    }

    /// Fits what the file leaves out to `host`, and logs the result.
    pub(crate) fn fitted_to(&self, host: &Host, member: &Member) -> Self {
        let role = member.role;
        let mut fitted = self.clone();
        let Self { relay, serve, origin, chosen, .. } = &mut fitted;
        origin.host_memory_bytes = Some(host.memory_bytes);
        if !chosen.relay.contains_key("memory_mib") {
            relay.memory_mib = host.memory_mib(role);
        }
        if !chosen.relay.contains_key("disk_mib") {
            relay.disk_mib = host.disk_mib();
        }
        if !chosen.serve.contains_key("workers") {
            serve.workers = host.workers();
        }
        // Those of other roles are children's, which are few and read through the cache.
        if role == Role::Edge && !chosen.serve.contains_key("connections_max") {
            serve.connections_max = host.connections(relay.memory_mib);
        }
        fitted.serve.uplink_mbit = Fitted::new(&fitted, *host, member).uplink_mbit(host);
        let Self { relay, serve, .. } = &fitted;
        tracing::info!(
            serve.workers,
            serve.connections_max,
            relay.memory_mib,
            relay.disk_mib = (role != Role::Origin).then_some(relay.disk_mib),
            serve.uplink_mbit = serve.uplink_mbit.map(u32::from),
            "on {} cores, {} MiB of memory and {} MiB of disk:",
            host.cores,
            host.memory_bytes >> 20,
            host.disk_bytes >> 20,
        );
        fitted
    }

    /// Reads all that the file names as a start would, and returns the node's record.
    pub fn check(&self) -> Result<Member> {
        let identity = self.identity()?;
        self.node.open_seeds()?;
        self.node.seating()?;
        let member = identity.member().expect("a node's identity has a record");
        if let Some(bind) = self.node.bind {
            let listed = member.addresses.control.ip();
            ensure!(
                bind.is_ipv4() == listed.is_ipv4() || (bind.is_ipv6() && bind.is_unspecified()),
                "node.bind stands in for {listed}, and {bind} is of the other IP version"
            );
        }
        if member.role != Role::Registry {
            self.serve.read_ticket_keys()?;
        }
        if member.addresses.https.is_some() {
            self.http.check_certificate()?;
        }
        Ok(member.clone())
    }

    /// Whether the file gives `relay.memory_mib`.
    pub(crate) fn sets_memory(&self) -> bool {
        self.chosen.relay.contains_key("memory_mib")
    }

    /// Whether it gives `serve.uplink_mbit`.
    pub(crate) fn sets_uplink(&self) -> bool {
        self.chosen.serve.contains_key("uplink_mbit")
    }

    /// Where the node keeps its state.
    pub fn data_dir(&self) -> &Path {
        &self.node.data_dir
    }

    /// Reads the members that the node knows of before it has any state.
    pub fn seeds(&self) -> Result<Vec<Signed<Member>>> {
        Ok(self.node.read_seeds()?.members)
    }

    /// See [`NodeSection::seating`].
    pub fn seating(&self) -> Result<Option<SignedSeating>> {
        Ok(self.node.seating()?)
    }

    /// The operator's public key.
    pub fn anchor(&self) -> PublicKey {
        self.node.anchor
    }

    /// See [`NodeSection::founding_permit`].
    pub fn founding_permit(&self) -> PathBuf {
        self.node.founding_permit()
    }

    /// Reads the node's key and credential, and checks that they belong together.
    pub fn identity(&self) -> Result<Identity> {
        let NodeSection { anchor, key, credential, bind, .. } = &self.node;
        let record = Credential::Node(file::read_toml(credential)?);
        Identity::new(*anchor, read_secret(key)?, record)
            .map(|identity| identity.bound_to(*bind))
            .with_context(|| format!("cannot use {}", credential.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_version_1_gives_the_same_settings_as_its_version_2() {
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/fixtures");
        let [old, new] = ["node-1.toml", "node-2.toml"].map(|name| {
            let file = NodeFile::load(&fixtures.join(name)).unwrap();
            assert!(file.chosen.serve.contains_key("workers"));
            NodeFile { chosen: Chosen::default(), ..file }
        });
        assert_eq!((old.serve.workers, old.serve.connections_max), (3, 9000));
        assert_eq!(format!("{old:#?}"), format!("{new:#?}"));
    }
}
