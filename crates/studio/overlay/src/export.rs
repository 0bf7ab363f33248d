//! Folders for the people who use an overlay. Each holds only what its user needs.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use ridgeline_config::file::{self, Access};
use ridgeline_config::{Config, KeyFolder, PublisherKey};
use ridgeline_proof::Label;
use ridgeline_watch::prometheus_targets;

use crate::Operator;
use crate::operator::EDGE_LIST;

/// Each method writes a `ridgeline.toml` in `folder`, and returns its path. Exporting again brings
/// the folder up to date.
impl Operator {
    /// The anchor and the edge list. Nothing in it is secret.
    pub fn export_launcher(&self, folder: &Path, region: Option<Label>) -> Result<PathBuf> {
        let mut config = self.begin_export(folder)?;
        if let Some(region) = &region {
            let known = self.members()?.iter().any(|member| member.region == *region);
            ensure!(known, "the overlay has no region {region}");
        }
        config.region = region;
        self.finish_export(config, "A launcher's settings.")
    }

    /// A launcher's settings, the registry's addresses and one publisher's private keys.
    pub fn export_publisher(&self, folder: &Path, publisher: &Label) -> Result<PathBuf> {
        let ours = self.config().key_folder()?;
        ours.newest(publisher)?;
        self.export_keys(folder, publisher, &ours.keys(publisher)?)
    }

    /// Like [`Operator::export_publisher`], but with only these keys, best first.
    pub fn export_keys(
        &self,
        folder: &Path,
        publisher: &Label,
        keys: &[PublisherKey],
    ) -> Result<PathBuf> {
        let (mut config, theirs) =
            (self.begin_export(folder)?, KeyFolder::new(folder.join("keys")));
        for key in keys.iter().rev() {
            if theirs.find(key.id())?.is_none() {
                theirs.save(publisher, key)?;
            }
        }
        config.registries = self.config().registries()?.to_vec();
        config.keys = Some("keys".into());
        self.finish_export(config, &format!("The settings of the publisher {publisher}."))
    }

    /// A launcher's settings and every node's record, which is what `status` reads, and the same
    /// nodes as targets for Prometheus.
    pub fn export_watcher(&self, folder: &Path) -> Result<PathBuf> {
        let config = self.begin_export(folder)?;
        let members = self.members()?;
        for member in &members {
            config.save_member(&member.id, &self.sign(member))?;
        }
        let targets = serde_json::to_vec_pretty(&prometheus_targets(&members))?;
        file::write(&folder.join("targets.json"), &targets, Access::Shared)?;
        self.finish_export(config, "Settings for watching an overlay.")
    }

    fn begin_export(&self, folder: &Path) -> Result<Config> {
        let (path, anchor) = (folder.join(Self::CONFIG), self.config().anchor);
        if path.exists() {
            let old = Config::load(&path)?;
            let replaceable = old.anchor == anchor && old.root_key.is_none();
            ensure!(replaceable, "{} is an operator's, or another overlay's", path.display());
        }
        Ok(Config::new(anchor).at(&path))
    }

    fn finish_export(&self, mut config: Config, comment: &str) -> Result<PathBuf> {
        let list_beside = |config: &Config| file::beside(config.path(), Path::new(EDGE_LIST));
        let list = std::fs::read(list_beside(self.config()))?;
        file::write(&list_beside(&config), &list, Access::Shared)?;
        config.edge_list = Some(EDGE_LIST.into());
        config.save(config.path(), comment)?;
        Ok(config.path().to_owned())
    }
}
