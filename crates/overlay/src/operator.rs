//! The operator's folder: the root key, the latest record of each member, and each node's files.
//!
//! ```text
//! ridgeline.toml       the operator's settings
//! root.key
//! members/ID.toml      the latest signed record of each node
//! nodes/ID/            what is copied to that node's host
//! ```

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ridgeline_config::file::{self, Access};
use ridgeline_config::{Config, Founders, NodeSection, write_secret};
use ridgeline_core::{Label, Member, Role, SecretKey, Signed, Standing};
use toml::{Table, Value};

use crate::NodeSpec;

/// Seeds in a node's file. It needs only one that is alive, and then learns the rest.
const SEEDS_MAX: usize = 16;

/// The holder of the root key.
pub struct Operator {
    config: Config,
    root: SecretKey,
}

impl Operator {
    /// The name of the operator's settings within the folder.
    pub const CONFIG: &str = "ridgeline.toml";

    /// Draws a root key and issues every founding node. `data_dir` is written into each node's file.
    pub fn create(
        folder: &Path,
        specs: &[NodeSpec],
        data_dir: impl Fn(&Label) -> PathBuf,
    ) -> Result<Self> {
        let path = folder.join(Self::CONFIG);
        ensure!(!path.exists(), "{} already holds an overlay", folder.display());
        let root = SecretKey::generate();
        write_secret(&folder.join("root.key"), &root)?;
        let mut config = Config::new(root.public());
        config.root_key = Some("root.key".into());
        config.keys = Some("keys".into());
        let replicas = specs.iter().filter(|spec| spec.role == Role::Registry);
        config.registries = replicas.filter_map(|spec| spec.addresses.publish).collect();

        let operator = Self { config: config.at(&path), root };
        let members: Vec<_> =
            specs.iter().map(|spec| operator.enrol(spec)).collect::<Result<_>>()?;
        for member in &members {
            operator.write_node_file(member, &members, data_dir(&member.id))?;
        }
        // Last, so that a folder without it is known to be unfinished and can be made again.
        operator.config.save(&path, "The operator's settings.")?;
        Self::open(Config::load(&path)?)
    }

    /// Opens the folder that `config` lies in.
    pub fn open(config: Config) -> Result<Self> {
        Ok(Self { root: config.root_key()?, config })
    }

    /// The operator's settings.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The latest record of every node, expelled ones included.
    pub fn members(&self) -> Result<Vec<Member>> {
        Ok(self.config.members()?)
    }

    /// The folder to copy to a node's host.
    pub fn node_folder(&self, id: &Label) -> PathBuf {
        file::beside(self.config.path(), &Path::new("nodes").join(id.as_str()))
    }

    /// The file that `ridgeline node` takes.
    pub fn node_file(&self, id: &Label) -> PathBuf {
        self.node_folder(id).join("node.toml")
    }

    /// Issues one more node. It joins once the returned record has reached the registry.
    pub fn add(&self, spec: &NodeSpec, data_dir: PathBuf) -> Result<Signed<Member>> {
        let mut members = self.members()?;
        ensure!(members.iter().all(|known| known.id != spec.id), "{} is already taken", spec.id);
        let member = self.enrol(spec)?;
        members.push(member.clone());
        self.write_node_file(&member, &members, data_dir)?;
        Ok(self.root.sign(&member))
    }

    /// Lays TOML over a node's file: tables are merged, and other values replaced.
    pub fn configure(&self, id: &Label, settings: &str) -> Result<()> {
        let path = self.node_file(id);
        let before: Table = file::read_toml(&path)?;
        let mut after = before.clone();
        merge(&mut after, settings.parse().with_context(|| format!("bad settings for {id}"))?);
        if after != before {
            file::write_toml(&path, &format!("The settings of {id}."), &after, Access::Shared)?;
        }
        Ok(())
    }

    fn enrol(&self, spec: &NodeSpec) -> Result<Member> {
        let NodeSpec { id, role, region, group, addresses } = spec.clone();
        let key = SecretKey::generate();
        let standing = Standing::Active;
        let member =
            Member { id, role, key: key.public(), region, group, addresses, standing, serial: 1 };
        self.issue(&member, &key)?;
        Ok(member)
    }

    /// Writes a node's key and credential into its folder, and the record into ours.
    fn issue(&self, member: &Member, key: &SecretKey) -> Result<Signed<Member>> {
        let (folder, signed) = (self.node_folder(&member.id), self.root.sign(member));
        write_secret(&folder.join("node.key"), key)?;
        let comment = format!("The operator's record of {}. It is not secret.", member.id);
        file::write_toml(&folder.join("credential.toml"), &comment, &signed, Access::Shared)?;
        self.config.save_member(&member.id, &signed)?;
        Ok(signed)
    }

    fn write_node_file(&self, member: &Member, all: &[Member], data_dir: PathBuf) -> Result<()> {
        let founders = (member.role == Role::Registry).then(|| PathBuf::from("founders.toml"));
        if let Some(name) = &founders {
            let members = all.iter().map(|member| self.root.sign(member)).collect();
            let comment = "The members that a registry with an empty disk starts from.";
            let path = self.node_folder(&member.id).join(name);
            file::write_toml(&path, comment, &Founders { members }, Access::Shared)?;
        }
        let section = NodeSection {
            version: file::Version,
            anchor: self.config.anchor,
            key: "node.key".into(),
            credential: "credential.toml".into(),
            data_dir,
            founders,
            seeds: seeds(member, all),
        };
        let table = Table::from_iter([("node".to_owned(), Value::try_from(section)?)]);
        let comment = format!("The settings of {}.", member.id);
        Ok(file::write_toml(&self.node_file(&member.id), &comment, &table, Access::Shared)?)
    }
}

/// An edge starts from cores, those of its region first. Cores and origins start from the registry.
fn seeds(member: &Member, all: &[Member]) -> Vec<SocketAddr> {
    let parents = match member.role {
        Role::Registry => return Vec::new(),
        Role::Origin | Role::Core => Role::Registry,
        Role::Edge => Role::Core,
    };
    let mut seeds: Vec<_> = all
        .iter()
        .filter(|node| node.role == parents && node.standing == Standing::Active)
        .collect();
    // Shuffled, so that a region's first start does not land on one core.
    fastrand::shuffle(&mut seeds);
    seeds.sort_by_key(|node| node.region != member.region);
    seeds.iter().take(SEEDS_MAX).map(|node| node.addresses.control).collect()
}

fn merge(base: &mut Table, over: Table) {
    for (key, value) in over {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(over)) => merge(base, over),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
