//! The operator's folder: the root key, the latest record of each member, and each node's files.
//!
//! ```text
//! ridgeline.toml       the operator's settings
//! root.key
//! edges.toml           the signed list of edges, for launchers
//! seats.toml           the latest seating that is known to have been in force
//! seats-latest.toml    the latest seating that was signed
//! seats-settled.toml   the latest under which a change is known to have been acknowledged
//! members/ID.toml      the latest signed record of each node
//! expelled/ID.toml     the record that each origin had before its expulsion
//! unstarted/ID         each origin that was added, and is not known to have run
//! members.lock         held by the command that is changing a node
//! records.lock         held while records, and the files that follow from them, are written
//! outbox.last          the number of the outbox's latest file
//! nodes/ID/            what is copied to that node's host
//! ```

use std::fs::{File, TryLockError};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use ridgeline_config::file::{self, Access};
use ridgeline_config::{Config, EdgeList, NodeSection, Seeds, write_secret};
use ridgeline_proof::{Label, Member, Role, SecretKey, Signed, Standing};
use toml::{Table, Value};
use toml_edit::{Array, DocumentMut};

use crate::NodeSpec;
use crate::spec::check_addresses;

/// Parents in a relay's seeds. It needs only one that is alive, and then learns the rest.
const SEEDS_MAX: usize = 16;

/// How many changes of one node a folder from a backup may have missed. Serials add up to the edge
/// list's, which a stolen replica must not be able to exhaust.
const SERIAL_LEAD_MAX: u64 = 1 << 20;

/// How far an expulsion's serial is ahead of the node's last known record. So it outranks the records
/// that its signer has not seen: another command's of the same moment, and those of a later or an
/// earlier copy of the folder.
const EXPULSION_LEAD: u64 = 1 << 10;

/// How long a command waits for another to finish writing records. That one may be suspended.
const RECORDS_WAIT_MAX: Duration = Duration::from_secs(5);

pub(crate) const EDGE_LIST: &str = "edges.toml";

/// The holder of the root key.
pub struct Operator {
    config: Config,
    pub(crate) root: SecretKey,
}

impl Operator {
    /// The name of the operator's settings within the folder.
    pub const CONFIG: &str = "ridgeline.toml";

    /// Draws a root key and issues every founding node. Each keeps its state in `data_root/ID`.
    pub fn create(folder: &Path, specs: &[NodeSpec], data_root: &Path) -> Result<Self> {
        let operator = Self::create_without_seats(folder, specs, data_root)?;
        if specs.iter().any(|spec| spec.role == Role::Registry) {
            operator.note_in_force(&operator.require_signed_changes()?)?;
        }
        Ok(operator)
    }

    /// The same as version 0.3 did it.
    pub(crate) fn create_without_seats(
        folder: &Path,
        specs: &[NodeSpec],
        data_root: &Path,
    ) -> Result<Self> {
        let path = folder.join(Self::CONFIG);
        std::fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        let _turn = take_turn(&path)?;
        ensure!(!path.exists(), "{} already holds an overlay", folder.display());
        let root = SecretKey::generate();
        let mut config = Config::new(root.public()).at(&path);
        // Records without settings are from a run that was cut short, or settings that were lost.
        ensure!(
            !folder.join("root.key").exists(),
            "{} already holds a root key: delete the folder if that overlay is not in use",
            folder.display()
        );
        write_secret(&folder.join("root.key"), &root)?;
        config.root_key = Some("root.key".into());
        config.keys = Some("keys".into());
        config.edge_list = Some(EDGE_LIST.into());

        let operator = Self { config, root };
        let keys: Vec<_> = specs.iter().map(|_| SecretKey::generate()).collect();
        let members: Vec<_> =
            specs.iter().zip(&keys).map(|(spec, key)| spec.member(key.public())).collect();
        for (member, key) in members.iter().zip(&keys) {
            operator.issue(member, key)?;
            operator.write_seeds(member, &members)?;
            operator.write_node_file(&member.id, data_root)?;
        }
        let replicas = members.iter().filter(|member| member.role == Role::Registry);
        if let Some(founder) = replicas.map(|replica| &replica.id).min() {
            let permit = operator.node_folder(founder).join(NodeSection::FOUNDING_PERMIT);
            let text =
                "This replica founds the registry at its first start, and deletes this file.\n";
            file::write(&permit, text.as_bytes(), Access::Shared)?;
        }
        operator.config.save(&path, "The operator's settings.")?;
        operator.update_lists()?;
        Self::open(Config::load(&path)?)
    }

    /// Opens the folder that `config` lies in.
    pub fn open(config: Config) -> Result<Self> {
        Ok(Self { root: config.root_key()?, config })
    }

    /// Waits for the other commands that change this folder, and keeps them out until it is dropped.
    pub fn take_turn(&self) -> Result<File> {
        take_turn(self.config.path())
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

    /// Signs a record. The same record always gives the same bytes, so it can be sent again.
    pub fn sign(&self, member: &Member) -> Signed<Member> {
        self.root.sign(member)
    }

    /// Where the nodes keep their state, going by the first whose file is still in the folder.
    pub fn data_root(&self) -> Result<Option<PathBuf>> {
        Ok(self.data_roots()?.next())
    }

    pub(crate) fn data_roots(&self) -> Result<impl Iterator<Item = PathBuf>> {
        Ok(self.members()?.into_iter().filter_map(|member| {
            let settings: Table =
                ridgeline_config::read_node_file(&self.node_file(&member.id)).ok()?;
            let section: NodeSection = settings.get("node")?.clone().try_into().ok()?;
            section.data_dir.parent().map(Path::to_owned)
        }))
    }

    /// Issues one more node. It joins once its record has reached the registry.
    pub fn add(&self, spec: &NodeSpec, data_root: &Path) -> Result<Member> {
        let _writing = self.lock_records();
        let mut members = self.members()?;
        ensure!(
            members.iter().all(|it| it.id != spec.id || it.is_expelled()),
            "the id {} is already taken; if adding it was cut short, `overlay sync` finishes that",
            spec.id
        );
        spec.check_among(&members)?;
        let key = SecretKey::generate();
        let member = spec.member(key.public());
        members.push(member.clone());
        if member.role == Role::Origin {
            self.note_unstarted(&member.id)?;
        }
        self.write_node_file(&member.id, data_root)?;
        self.write_seeds(&member, &members)?;
        self.issue(&member, &key)?;
        self.follow_change(member.role)?;
        Ok(member)
    }

    /// Gives a node a new key. The old one opens no link once the record has reached the registry.
    pub fn rotate(&self, member: &Member) -> Result<Member> {
        let key = SecretKey::generate();
        let member = Member { key: key.public(), ..successor(member)? };
        let _writing = self.lock_records();
        self.check_latest(&member)?;
        self.issue(&member, &key)?;
        self.follow_change(member.role)?;
        Ok(member)
    }

    /// The record that drains, resumes or expels a node, for [`Operator::keep`]. Asking for the
    /// standing that it has gives the record that it has.
    pub fn with_standing(&self, member: &Member, standing: Standing) -> Result<Member> {
        if member.standing == standing {
            return Ok(member.clone());
        }
        // The registry would refuse this too, but a machine with no network never hears of that.
        let stands_in = |other: &Member| {
            other.id != member.id && other.role == member.role && other.standing == Standing::Active
        };
        let is_last = member.role == Role::Registry && !self.members()?.iter().any(stands_in);
        ensure!(
            !is_last || standing == Standing::Active,
            "{} is the last active registry replica",
            member.id
        );
        match standing {
            Standing::Expelled => Ok(expulsion(member)),
            _ => Ok(Member { standing, ..successor(member)? }),
        }
    }

    /// The record that expels a node whose `row` in the registry is ahead of our `record`. The row
    /// is not signed, so the key that it names is never vouched for.
    pub fn expulsion_past(&self, row: &Member, record: Option<&Member>) -> Result<Member> {
        let (id, known) = (&row.id, record.map_or(0, |record| record.serial));
        ensure!(
            row.serial.saturating_sub(known) <= SERIAL_LEAD_MAX,
            "a replica claims that {id} has changed {} times: stop that replica, and try again",
            row.serial
        );
        let key = record.map_or_else(|| SecretKey::generate().public(), |record| record.key);
        Ok(Member { key, ..expulsion(row) })
    }

    /// The record that replaces a node's outgoing addresses, for [`Operator::reissue`].
    pub fn with_outgoing(&self, member: &Member, outgoing: Vec<IpAddr>) -> Result<Member> {
        let mut member = successor(member)?;
        member.addresses.outgoing = outgoing;
        check_addresses(&member.id, &member.addresses, []).map_err(|e| anyhow!(e))?;
        Ok(member)
    }

    /// Writes a node's latest record into its own folder, and into the seeds of its children.
    pub fn reissue(&self, member: &Member) -> Result<()> {
        let _writing = self.lock_records();
        self.check_latest(member)?;
        self.write_credential(member)?;
        self.follow_change(member.role)
    }

    /// Makes this a node's latest record in the folder.
    pub fn keep(&self, member: &Member) -> Result<()> {
        self.note(member)?;
        self.follow(member)
    }

    /// Writes what follows from a node's new standing.
    pub fn follow(&self, member: &Member) -> Result<()> {
        let _writing = self.lock_records();
        match member.standing {
            Standing::Expelled => self.follow_change(member.role),
            // A draining node is still a seed.
            Standing::Active | Standing::Draining => self.update_lists(),
        }
    }

    /// Like [`Operator::keep`], but writes only the record, and returns the one before. It comes before
    /// a record is sent, since that may take effect however the command ends.
    pub fn note(&self, member: &Member) -> Result<Option<Member>> {
        let _writing = self.lock_records();
        let before = self.check_latest(member)?;
        if let Some(last) = before.as_ref().filter(|last| !last.is_expelled())
            && member.role == Role::Origin
            && member.is_expelled()
        {
            let comment = format!("The record of {} before its expulsion.", last.id);
            file::write_toml(
                &self.expelled_file(&last.id),
                &comment,
                &self.sign(last),
                Access::Shared,
            )?;
        }
        self.config.save_member(&member.id, &self.sign(member))?;
        Ok(before)
    }

    /// The record that an origin's expulsion replaced, if this folder has kept it.
    pub fn record_before_expulsion(&self, id: &Label) -> Result<Option<Member>> {
        let path = self.expelled_file(id);
        if !path.try_exists()? {
            return Ok(None);
        }
        let signed: Signed<Member> = file::read_toml(&path)?;
        let record = signed.open(&self.config.anchor);
        Ok(Some(record.with_context(|| format!("the root key did not sign {}", path.display()))?))
    }

    fn expelled_file(&self, id: &Label) -> PathBuf {
        self.config.path().with_file_name("expelled").join(format!("{id}.toml"))
    }

    /// Undoes [`Operator::note`] of a record that the registry has refused.
    pub fn take_back(&self, refused: &Member, before: Option<Member>) -> Result<()> {
        let _writing = self.lock_records();
        match before {
            _ if !self.members()?.contains(refused) => Ok(()),
            Some(before) => Ok(self.config.save_member(&before.id, &self.sign(&before))?),
            None => Ok(self.config.remove_member(&refused.id)?),
        }
    }

    /// A forced expulsion takes no turn, so this keeps it from falling between another command's
    /// reading and writing. A lock that cannot be had must not stop it.
    pub(crate) fn lock_records(&self) -> Option<File> {
        let file = File::create(self.config.path().with_file_name("records.lock")).ok()?;
        let began = Instant::now();
        while matches!(file.try_lock(), Err(TryLockError::WouldBlock))
            && began.elapsed() < RECORDS_WAIT_MAX
        {
            std::thread::sleep(Duration::from_millis(10));
        }
        Some(file)
    }

    /// Returns the record that `member` would replace. Nothing but an expulsion may replace one that
    /// another command has written since `member` was made.
    fn check_latest(&self, member: &Member) -> Result<Option<Member>> {
        let before = self.members()?.into_iter().find(|it| it.id == member.id);
        let is_next = before.as_ref().is_none_or(|it| it == member || it.serial < member.serial);
        ensure!(is_next || member.is_expelled(), "another command has just changed {}", member.id);
        Ok(before)
    }

    /// Writes again all that follows from the records, which a change that was cut short leaves
    /// out of date: the seeds, the edge list and the registry's addresses.
    pub fn refresh(&self) -> Result<()> {
        let _writing = self.lock_records();
        let members = self.members()?;
        let mut present = members.iter().filter(|member| !member.is_expelled());
        present.try_for_each(|member| self.write_seeds(member, &members))?;
        self.update_lists()
    }

    /// Writes a node's key and credential into its folder, and the record into ours.
    fn issue(&self, member: &Member, key: &SecretKey) -> Result<()> {
        write_secret(&self.node_folder(&member.id).join("node.key"), key)?;
        self.write_credential(member)
    }

    fn write_credential(&self, member: &Member) -> Result<()> {
        let (folder, signed) = (self.node_folder(&member.id), self.sign(member));
        let comment = format!("The operator's record of {}. It is not secret.", member.id);
        file::write_toml(&folder.join("credential.toml"), &comment, &signed, Access::Shared)?;
        Ok(self.config.save_member(&member.id, &signed)?)
    }

    fn write_seeds(&self, member: &Member, all: &[Member]) -> Result<()> {
        let members = seeds(member, all).into_iter().map(|seed| self.sign(seed)).collect();
        let path = self.node_folder(&member.id).join("seeds.toml");
        let comment = "The members that this node starts from when its disk is empty.";
        file::write_toml(&path, comment, &Seeds { members }, Access::Shared)?;
        self.write_seats(member)
    }

    /// Rewrites the files that list nodes of this role.
    fn follow_change(&self, role: Role) -> Result<()> {
        let members = self.members()?;
        // After a power cut, replicas wait for most of the origins that they know of.
        let lists_it = |member: &&Member| {
            member.role.follows() == role || (member.role, role) == (Role::Registry, Role::Origin)
        };
        members.iter().filter(lists_it).try_for_each(|node| self.write_seeds(node, &members))?;
        self.update_lists()
    }

    fn write_node_file(&self, id: &Label, data_root: &Path) -> Result<()> {
        let section = NodeSection {
            version: file::Version,
            anchor: self.config.anchor,
            key: "node.key".into(),
            credential: "credential.toml".into(),
            seeds: "seeds.toml".into(),
            data_dir: data_root.join(id.as_str()),
            drain_seconds: NodeSection::drain_seconds_default(),
            bind: None,
            admin_bind: None,
            metrics_readers: Vec::new(),
        };
        let table = Table::from_iter([("node".to_owned(), Value::try_from(section)?)]);
        let comment = format!("The settings of {id}.");
        Ok(file::write_toml(&self.node_file(id), &comment, &table, Access::Shared)?)
    }

    /// Brings the edge list, and the registry addresses in our settings, in line with the records.
    fn update_lists(&self) -> Result<()> {
        let (members, path) = (self.members()?, self.config.path());
        let list = EdgeList::of(&members);
        let comment = format!("The operator's list of edges, number {}.", list.serial);
        let list_path = file::beside(path, Path::new(EDGE_LIST));
        file::write_toml(&list_path, &comment, &self.root.sign(&list), Access::Shared)?;

        let replicas = members.iter().filter(|member| is_present(member, Role::Registry));
        let addresses = replicas.filter_map(|member| Some(member.addresses.publish?.to_string()));
        // Edited in place, so that the operator's own comments stay.
        let mut settings: DocumentMut = std::fs::read_to_string(path)?.parse()?;
        settings["registries"] = toml_edit::value(Array::from_iter(addresses));
        Ok(file::write(path, settings.to_string().as_bytes(), Access::Shared)?)
    }
}

fn take_turn(config: &Path) -> Result<File> {
    let path = config.with_file_name("members.lock");
    let locked = File::create(&path).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", path.display()))
}

/// The next record of a node, before the change.
fn successor(member: &Member) -> Result<Member> {
    let id = &member.id;
    ensure!(!member.is_expelled(), "{id} is expelled: add a node with a new id");
    Ok(Member { serial: member.serial + 1, ..member.clone() })
}

fn expulsion(member: &Member) -> Member {
    Member {
        standing: Standing::Expelled,
        serial: member.serial + EXPULSION_LEAD,
        ..member.clone()
    }
}

fn is_present(member: &Member, role: Role) -> bool {
    member.role == role && !member.is_expelled()
}

/// Parents in the node's own region come first. A replica gets every member, since it may be the
/// one that founds the registry.
fn seeds<'a>(member: &Member, all: &'a [Member]) -> Vec<&'a Member> {
    if member.role == Role::Registry {
        return all.iter().collect();
    }
    let mut seeds: Vec<_> =
        all.iter().filter(|node| is_present(node, member.role.follows())).collect();
    // Shuffled, so that a region's first start does not land on one core.
    fastrand::shuffle(&mut seeds);
    seeds.sort_by_key(|node| node.region != member.region);
    // The last is of another region if there is one, for when the node's own is down.
    let last = seeds.pop();
    seeds.truncate(SEEDS_MAX - 1);
    seeds.extend(last);
    seeds
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spec(id: &str, role: &str, host: u8) -> NodeSpec {
        let text = format!("id='{id}'\nrole='{role}'\nregion='r'\nhost='192.0.2.{host}'");
        toml::from_str(&text).unwrap()
    }

    #[test]
    fn a_forced_expulsion_outlasts_a_rotation_at_the_same_moment() {
        let folder = tempfile::tempdir().unwrap();
        let edges = Vec::from_iter((1..=12).map(|it| spec(&format!("edge-{it}"), "edge", it)));
        let operator = Operator::create(folder.path(), &edges, Path::new("data")).unwrap();
        for edge in operator.members().unwrap() {
            let expelled = operator.with_standing(&edge, Standing::Expelled).unwrap();
            let rotated = std::thread::scope(|scope| {
                let rotation = scope.spawn(|| operator.rotate(&edge));
                operator.keep(&expelled).unwrap();
                rotation.join().unwrap()
            });
            let members = operator.members().unwrap();
            assert!(members.contains(&expelled), "the folder has {} again", edge.id);
            let list = file::read_toml::<Signed<EdgeList>>(&folder.path().join(EDGE_LIST));
            assert_eq!(list.unwrap(), operator.root.sign(&EdgeList::of(&members)));
            // The registry keeps the first of two records with one serial.
            assert!(rotated.ok().is_none_or(|it| it.serial < expelled.serial));
        }
    }

    #[test]
    fn an_expulsion_does_not_wait_for_ever_for_a_suspended_command() {
        let (folder, edge) = (tempfile::tempdir().unwrap(), spec("edge", "edge", 1));
        let operator = Operator::create(folder.path(), &[edge], Path::new("data")).unwrap();
        let (_suspended, (done, outcome)) = (operator.lock_records(), std::sync::mpsc::channel());
        let expelled = expulsion(&operator.members().unwrap()[0]);
        std::thread::spawn(move || done.send(operator.note(&expelled).is_ok()));
        assert_eq!(outcome.recv_timeout(Duration::from_mins(1)), Ok(true));
    }

    #[test]
    fn a_new_replica_becomes_a_seed_and_lets_the_first_go() {
        let (folder, data) = (tempfile::tempdir().unwrap(), Path::new("data"));
        let founders = [spec("first", "registry", 1), spec("core", "core", 2)];
        let operator = Operator::create(folder.path(), &founders, data).unwrap();
        let first = operator.members().unwrap().remove(0);
        assert!(operator.with_standing(&first, Standing::Expelled).is_err());
        let second = operator.add(&spec("second", "registry", 3), data).unwrap();
        for NodeSpec { id, .. } in &founders {
            let seeds: Seeds =
                file::read_toml(&operator.node_folder(id).join("seeds.toml")).unwrap();
            assert!(seeds.members.contains(&operator.sign(&second)), "{id}");
        }
        assert_eq!(Config::load(operator.config().path()).unwrap().registries.len(), 2);
        let expelled = operator.with_standing(&first, Standing::Expelled).unwrap();

        // A forced expulsion waits for no command that has already read the folder.
        operator.keep(&expelled).unwrap();
        assert!(operator.rotate(&first).is_err());
        assert!(
            operator.keep(&operator.with_standing(&first, Standing::Draining).unwrap()).is_err()
        );
        assert!(operator.members().unwrap().contains(&expelled));
    }
}
