//! `ridgeline.toml`: what an operator, a publisher or a launcher knows of an overlay.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use ridgeline_proof::{Label, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::file::{self, Access, Version};
use crate::{ConfigError, Edge, Host, KeyFolder, read_secret};

/// A user's settings. Only the anchor is required; each command asks for the parts that it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default)]
    version: Version,
    /// The public half of the operator's root key: the only thing that is trusted outright.
    pub anchor: PublicKey,
    /// The registry replicas' `publish` addresses. Launchers need none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registries: Vec<SocketAddr>,
    /// The folder of publisher keys.
    #[serde(default, deserialize_with = "file::path")]
    pub keys: Option<PathBuf>,
    /// The root key's file, on the one machine that has it.
    #[serde(default, deserialize_with = "file::path")]
    pub root_key: Option<PathBuf>,
    /// On a machine with no network: the folder where signed changes wait to be carried out. Any
    /// other change is refused.
    #[serde(default, deserialize_with = "file::path")]
    pub outbox: Option<PathBuf>,
    /// The region whose edges a player tries first.
    pub region: Option<Label>,
    /// A file that holds the operator's signed list of edges.
    #[serde(default, deserialize_with = "file::path")]
    pub edge_list: Option<PathBuf>,
    /// Host names that lead to some edge, for a launcher that knows no edge that still exists.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edge_hosts: Vec<Host>,
    /// The file that learned edges are kept in, if not the default of [`Config::edge_cache`].
    pub edge_cache: Option<PathBuf>,
    /// Caches to take content from before edges, each as `HOST:PORT`.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "caches")]
    pub caches: Vec<Host>,
    /// Whether to look for caches on the local network too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub find_caches: bool,
    /// How much longer than its time-out a player waits, while edges say that they cannot serve.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outage_wait_seconds: Option<u32>,
    /// How large an edge is beside the others, by its id, if not 1.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub edge_sizes: BTreeMap<Label, NonZeroU32>,
    /// Edges to download from, besides those of `edge_list`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edges: Vec<Edge>,
    #[serde(skip)]
    path: PathBuf,
}

impl Config {
    /// Settings with nothing but the anchor.
    pub fn new(anchor: PublicKey) -> Self {
        Self {
            version: Version,
            anchor,
            registries: Vec::new(),
            keys: None,
            root_key: None,
            outbox: None,
            region: None,
            edge_list: None,
            edge_hosts: Vec::new(),
            edge_cache: None,
            caches: Vec::new(),
            find_caches: false,
            outage_wait_seconds: None,
            edge_sizes: BTreeMap::new(),
            edges: Vec::new(),
            path: PathBuf::new(),
        }
    }

    /// Reads a file. Relative paths in it are taken from its folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = file::read_toml(path)?;
        let paths = [
            &mut config.keys,
            &mut config.root_key,
            &mut config.outbox,
            &mut config.edge_list,
            &mut config.edge_cache,
        ];
        for named in paths.into_iter().flatten() {
            *named = file::beside(path, named);
        }
        Ok(config.at(path))
    }

    /// Says which file these settings belong to.
    pub fn at(self, path: &Path) -> Self {
        Self { path: path.to_owned(), ..self }
    }

    /// Writes a file, under a comment that says whose it is.
    pub fn save(&self, path: &Path, comment: &str) -> Result<(), ConfigError> {
        file::write_toml(path, comment, self, Access::Shared)
    }

    /// The file that these settings came from.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// At least one registry address.
    pub fn registries(&self) -> Result<&[SocketAddr], ConfigError> {
        let listed = Some(self.registries.as_slice()).filter(|listed| !listed.is_empty());
        listed.ok_or_else(|| self.lacks("registries", "reach the registry"))
    }

    /// The folder of publisher keys.
    pub fn key_folder(&self) -> Result<KeyFolder, ConfigError> {
        self.keys
            .clone()
            .map(KeyFolder::new)
            .ok_or_else(|| self.lacks("keys", "use a publisher's key"))
    }

    /// Reads the root key, and checks that it is this overlay's.
    pub fn root_key(&self) -> Result<SecretKey, ConfigError> {
        let lacks = || self.lacks("root_key", "sign as the operator");
        let path = self.root_key.as_ref().ok_or_else(lacks)?;
        let key = read_secret(path)?;
        let ours = key.public() == self.anchor;
        ours.then_some(key).ok_or_else(|| ConfigError::OtherRootKey(path.clone()))
    }

    pub(crate) fn lacks(&self, key: &'static str, purpose: &'static str) -> ConfigError {
        ConfigError::Lacks { path: self.path.clone(), key, purpose }
    }
}

fn caches<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Host>, D::Error> {
    let parse = |text: String| Host::with_port(&text).map_err(serde::de::Error::custom);
    Vec::<String>::deserialize(from)?.into_iter().map(parse).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> (tempfile::TempDir, Result<Config, ConfigError>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ridgeline.toml");
        let anchor = SecretKey::from_seed([1; 32]).public();
        std::fs::write(&path, format!("anchor = \"{anchor}\"\n{text}")).unwrap();
        let loaded = Config::load(&path);
        (folder, loaded)
    }

    #[test]
    fn a_mistake_names_its_line_and_cause() {
        for (text, expected) in [
            ("region\u{a0}= \"eu\"", "no-break space"),
            ("region = “eu”", "curly quotes"),
            (r#"keys = "C:\Users\me""#, "goes in 'single quotes'"),
            (r#"keys = "C:\temp\new""#, "line 2: the path holds a control character; a path with"),
            ("\nregistrys = []", "line 3: unknown field `registrys`"),
            ("registries = [\n\"10.0.0.1\"]", "line 3: invalid socket address"),
            ("region = \"a b\"", "line 2: \"a b\" must be"),
            ("edge_hosts = [\"http://a.example\"]", "line 2: \"http://a.example\" is not a host"),
            ("caches = [\"10.0.0.2\"]", "line 2: \"10.0.0.2\" is not a host and port"),
            ("version = 2", "line 2: the file has version 2"),
            ("\n[[edges]]\nid = \"e\"", "line 3: missing field `region`"),
        ] {
            let error = load(text).1.unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn paths_start_at_the_file() {
        let (folder, config) = load("keys = \"keys\"");
        assert_eq!(config.unwrap().keys.unwrap(), folder.path().join("keys"));
    }

    #[test]
    fn a_missing_part_is_named_when_it_is_needed() {
        let error = load("").1.unwrap().registries().unwrap_err().to_string();
        assert!(error.contains("has no `registries`"), "{error}");
    }

    #[test]
    fn another_overlays_root_key_is_refused() {
        let (folder, config) = load("root_key = \"root.key\"");
        crate::write_secret(&folder.path().join("root.key"), &SecretKey::generate()).unwrap();
        assert!(matches!(config.unwrap().root_key(), Err(ConfigError::OtherRootKey(_))));
    }
}
