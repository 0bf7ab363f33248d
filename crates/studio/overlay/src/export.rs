//! Folders for the people who use an overlay. Each holds only what its user needs.

use std::collections::HashSet;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use ridgeline_config::file::{self, Access};
use ridgeline_config::{Config, KeyFolder, PublisherKey, is_operator_or_node_key};
use ridgeline_proof::{Label, Role, Standing};
use ridgeline_watch::prometheus_targets;

use crate::Operator;
use crate::operator::EDGE_LIST;

const KEYS: &str = "keys";

/// Far more than a key takes. The records of what was signed, which lie beside keys, can be large.
const KEY_FILE_BYTES_MAX: u64 = 64 << 10;

/// Each method writes a `ridgeline.toml` in `folder`, and returns its path. Exporting again brings
/// the folder up to date, and keeps what was added to its settings by hand. A folder that holds a
/// private key which is not for its user is refused.
impl Operator {
    /// The anchor, the seats and the edge list. Nothing in it is secret.
    pub fn export_launcher(&self, folder: &Path, region: Option<Label>) -> Result<PathBuf> {
        let mut config = self.begin_keyless_export(folder)?;
        config.region = region.or(config.region);
        if let Some(region) = &config.region {
            const ADVICE: &str = "give another --region, or none in the folder's settings";
            let mut members = self.members()?;
            members.retain(|member| member.region == *region);
            ensure!(!members.is_empty(), "the overlay has no region {region}; {ADVICE}");
            ensure!(
                members.iter().any(|it| (it.role, it.standing) == (Role::Edge, Standing::Active)),
                "the region {region} has no edge in use; {ADVICE}"
            );
        }
        self.finish_export(config, "A launcher's settings.")
    }

    /// A launcher's settings, the registry's addresses and one publisher's private keys.
    pub fn export_publisher(&self, folder: &Path, publisher: &Label) -> Result<PathBuf> {
        let ours = self.config().key_folder()?;
        ours.newest(publisher)?;
        let is_theirs = |key: &PublisherKey| {
            key.grant.peek_unverified().is_ok_and(|grant| grant.publisher == *publisher)
        };
        self.add_keys(self.begin_export(folder, is_theirs)?, publisher, &ours.keys(publisher)?)
    }

    /// Like [`Operator::export_publisher`], but with only these keys, best first.
    pub fn export_keys(
        &self,
        folder: &Path,
        publisher: &Label,
        keys: &[PublisherKey],
    ) -> Result<PathBuf> {
        let is_named = |key: &PublisherKey| keys.iter().any(|named| named.id() == key.id());
        self.add_keys(self.begin_export(folder, is_named)?, publisher, keys)
    }

    fn add_keys(
        &self,
        mut config: Config,
        publisher: &Label,
        keys: &[PublisherKey],
    ) -> Result<PathBuf> {
        let named = config.keys.get_or_insert(KEYS.into()).clone();
        config.registries = self.config().registries()?.to_vec();
        let comment = format!("The settings of the publisher {publisher}.");
        if keys.is_empty() {
            return self.finish_export(config, &comment);
        }
        // Such a path may be meant for another machine, and the record of what was signed lies there.
        ensure!(
            is_inside(
                &file::beside(config.path(), Path::new(".")),
                &named.join(publisher.as_str())
            ),
            "{} sets keys to {}, which is outside its folder: export to a new folder, and copy \
             the keys from there",
            config.path().display(),
            named.display()
        );
        let theirs = KeyFolder::new(file::beside(config.path(), &named));
        let is_wide =
            |key: &PublisherKey| key.grant.peek_unverified().is_ok_and(|it| it.folder.is_none());
        let mut in_place = theirs.keys(publisher)?;
        for key in keys.iter().rev() {
            if in_place.iter().all(|it| it.id() != key.id()) {
                theirs.save(publisher, key)?;
                // It is now their newest, so each newer one of its kind must be saved after it.
                in_place.retain(|it| is_wide(it) != is_wide(key));
            }
        }
        self.finish_export(config, &comment)
    }

    /// A launcher's settings and every node's record, which is what `status` reads, and the same
    /// nodes as targets for Prometheus.
    pub fn export_watcher(&self, folder: &Path) -> Result<PathBuf> {
        let config = self.begin_keyless_export(folder)?;
        let members = self.members()?;
        for member in &members {
            config.save_member(&member.id, &self.sign(member))?;
        }
        let targets = serde_json::to_vec_pretty(&prometheus_targets(&members))?;
        file::write(&folder.join("targets.json"), &targets, Access::Shared)?;
        self.finish_export(config, "Settings for watching an overlay.")
    }

    fn begin_keyless_export(&self, folder: &Path) -> Result<Config> {
        let mut config = self.begin_export(folder, |_| false)?;
        config.keys = None;
        Ok(config)
    }

    /// Writes nothing. A key that may not stay is not deleted, since it may be the only copy.
    fn begin_export(
        &self,
        folder: &Path,
        may_stay: impl Fn(&PublisherKey) -> bool,
    ) -> Result<Config> {
        let (path, anchor) = (folder.join(Self::CONFIG), self.config().anchor);
        let mut config = if path.exists() { file::read_toml(&path)? } else { Config::new(anchor) };
        let replaceable = config.anchor == anchor && config.root_key.is_none();
        ensure!(replaceable, "{} is an operator's, or another overlay's", path.display());
        if let Some(stray) = find_key(folder, &may_stay, &mut HashSet::new())? {
            bail!(
                "{} is a private key that this export must not include: export to a new folder, \
                 or move that key out",
                stray.display()
            );
        }
        config.registries.clear();
        Ok(config.at(&path))
    }

    fn finish_export(&self, mut config: Config, comment: &str) -> Result<PathBuf> {
        let list_beside = |config: &Config| file::beside(config.path(), Path::new(EDGE_LIST));
        let list = std::fs::read(list_beside(self.config()))?;
        file::write(&list_beside(&config), &list, Access::Shared)?;
        if let Some(seating) = self.config().seating()? {
            ridgeline_config::write_seating(&config.seats_file(), &seating)?;
        }
        config.edge_list = Some(EDGE_LIST.into());
        config.save(config.path(), comment)?;
        Ok(config.path().to_owned())
    }
}

/// Whether a path in the settings of `folder` leads to somewhere in it, through any links.
fn is_inside(folder: &Path, path: &Path) -> bool {
    let is_plain =
        path.components().all(|it| matches!(it, Component::Normal(_) | Component::CurDir));
    let Ok(top) = folder.canonicalize() else { return is_plain };
    let reached = top.join(path).ancestors().find_map(|existing| existing.canonicalize().ok());
    is_plain && reached.is_some_and(|reached| reached.starts_with(&top))
}

/// Searches a folder and those in it for the key of an operator or a node, or one of a publisher that may
/// not stay, whatever its file is called.
fn find_key(
    folder: &Path,
    may_stay: &dyn Fn(&PublisherKey) -> bool,
    searched: &mut HashSet<PathBuf>,
) -> Result<Option<PathBuf>> {
    // Links are followed, as they are by most who copy a folder, and may lead in a circle.
    if folder.canonicalize().is_ok_and(|real| !searched.insert(real)) {
        return Ok(None);
    }
    for path in file::list(folder)? {
        if path.is_dir() {
            if let Some(found) = find_key(&path, may_stay, searched)? {
                return Ok(Some(found));
            }
        } else if path.metadata().is_ok_and(|it| it.is_file() && it.len() <= KEY_FILE_BYTES_MAX) {
            let bytes =
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            // This drops a byte order mark, and what UTF-16 adds.
            let text = bytes.into_iter().filter(|byte| (1..128).contains(byte)).map(char::from);
            let text = String::from_iter(text);
            if is_operator_or_node_key(&text)
                || PublisherKey::parse(&text).is_some_and(|it| !may_stay(&it))
            {
                return Ok(Some(path));
            }
        }
    }
    Ok(None)
}
