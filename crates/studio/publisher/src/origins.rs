//! A publisher's origins, as one of its keys or the operator asks them about stored names.

use std::collections::HashSet;
use std::time::Duration;

use ridgeline_control::{Identity, LinkError};
use ridgeline_proof::limits::{SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::{
    Binding, Hash, KeyId, Label, Member, Name, Publisher as Account, Role, Tables,
};
use ridgeline_registry_client::{Error as RegistryError, RegistryClient};
use ridgeline_release::Manifest;
use ridgeline_upload::{Request, Success};
use tokio::time::timeout;

use crate::limits::{ATTEMPTS_MAX, PATIENCE, QUESTION_TIME_MAX};
use crate::line::Lines;
use crate::stored::account_of;
use crate::{Error, Fault, Publisher};

/// The origins of one publisher's groups.
#[derive(Clone)]
pub struct Origins {
    pub(crate) account: Account,
    pub(crate) members: Vec<Member>,
    /// For [one group](Self::of_group), the origins of those that it drains into or inherits from.
    pub(crate) partners: Vec<Member>,
    pub(crate) identity: Identity,
    /// `None` for the operator.
    pub(crate) key: Option<KeyId>,
    pub(crate) lines: Lines,
    pub(crate) patience: Duration,
}

impl Publisher {
    /// Its origins as they are now.
    pub async fn origins(&self) -> Result<Origins, Error> {
        let origins = Origins::new(&self.identity, &self.own_tables().await?, self.label())?;
        Ok(Origins { lines: self.lines.clone(), patience: self.patience, ..origins })
    }
}

impl Origins {
    /// `identity` is the operator's or one of that publisher's keys.
    pub fn new(identity: &Identity, tables: &Tables, publisher: &Label) -> Result<Self, Error> {
        let key = identity.secret().public();
        let account = account_of(tables, publisher)?;
        let members = account.groups().into_iter().flat_map(|group| tables.origins(group));
        let members = Vec::from_iter(members.cloned());
        if members.is_empty() {
            return Err(Error::NoOrigins(account.group.clone()));
        }
        Ok(Self {
            account: account.clone(),
            members,
            partners: Vec::new(),
            identity: identity.clone(),
            key: (key != *identity.anchor()).then(|| key.id()),
            lines: Lines::default(),
            patience: PATIENCE,
        })
    }

    /// Like [`Origins::new`], with those of every other group. The tables do not show which it had
    /// earlier, and after a restore not even whether it had any.
    pub fn ever_of(identity: &Identity, tables: &Tables, publisher: &Label) -> Result<Self, Error> {
        let mut origins = Self::new(identity, tables, publisher)?;
        let is_origin = |it: &&Member| it.role == Role::Origin && !it.is_expelled();
        origins.members = tables.members.rows().filter(is_origin).cloned().collect();
        Ok(origins)
    }

    /// Does `work` at these origins. If it fails and the publisher's groups have changed, it is done again
    /// at the new ones: a group that has been removed meanwhile has left its names to its heir.
    pub(crate) async fn despite_removals<F: Future<Output = Result<(), Error>>>(
        mut self,
        registry: &RegistryClient,
        work: impl Fn(Self) -> F,
    ) -> Result<(), Error> {
        for _ in 1..ATTEMPTS_MAX {
            let outcome = work(self.clone()).await;
            if matches!(outcome, Ok(()) | Err(Error::Registry(RegistryError::Unavailable { .. }))) {
                return outcome;
            }
            let asked = timeout(QUESTION_TIME_MAX.min(self.patience), registry.tables());
            let Ok(Ok(tables)) = asked.await else {
                return outcome;
            };
            match Self::new(&self.identity, &tables, &self.account.name) {
                Ok(now) if now.account.groups() != self.account.groups() => {
                    self = Self { lines: self.lines, patience: self.patience, ..now };
                }
                _ => return outcome,
            }
        }
        work(self).await
    }

    /// Those of one group: at least one.
    pub(crate) fn of_group(&self, group: &Label) -> Result<Self, Error> {
        let passes = |from, to| self.account.pool.heirs(from).any(|heir| heir == to);
        let mut origins = self.of_groups(&[group])?;
        for origin in &self.members {
            if origin.group.iter().any(|other| passes(group, other) || passes(other, group)) {
                origins.partners.push(origin.clone());
            }
        }
        Ok(origins)
    }

    fn of_groups(&self, groups: &[&Label]) -> Result<Self, Error> {
        let mut origins = self.clone();
        origins.members.retain(|origin| origin.group.iter().any(|group| groups.contains(&group)));
        if origins.members.is_empty() {
            Err(Error::NoOrigins(groups[0].clone()))
        } else {
            Ok(origins)
        }
    }

    /// The group that they are [of](Self::of_group).
    pub(crate) fn group(&self) -> Option<Label> {
        self.members[0].group.clone()
    }

    /// A release's manifest, from the first origin to give it. They keep it while it is held or
    /// under a revoked key.
    pub async fn manifest(&self, release: &Binding) -> Result<Vec<u8>, Error> {
        let origins = self.of_groups(&self.account.groups_of(&release.name, None))?;
        origins.first_answer(|at| self.manifest_from(&origins.members[at], release)).await
    }

    /// The names of the files in that manifest.
    pub async fn files_of(&self, release: &Binding) -> Result<HashSet<Name>, Error> {
        Ok(files_in(&release.name, &self.manifest(release).await?))
    }

    async fn manifest_from(&self, origin: &Member, release: &Binding) -> Result<Vec<u8>, Fault> {
        Manifest::check_length(release.length).or(Err(LinkError::Malformed))?;
        let (mut line, mut bytes) = (self.lines.open(&self.identity, origin).await?, Vec::new());
        while (bytes.len() as u64) < release.length {
            let leaf = release.first_leaf as usize + bytes.len() / SEGMENT_BYTES;
            let tree = release.trees.get(leaf / TREE_LEAVES_MAX as usize);
            let (name, root) = (release.name.clone(), tree.ok_or(LinkError::Malformed)?.root);
            let request = Request::Manifest { name, root, offset: bytes.len() as u64 };
            match line.call(&request, QUESTION_TIME_MAX).await? {
                Success::Bytes(piece) if !piece.is_empty() => bytes.extend(piece),
                _ => return Err(LinkError::Malformed.into()),
            }
        }
        (Hash::of(&bytes) == release.digest).then_some(bytes).ok_or(LinkError::Malformed.into())
    }
}

/// The names of the files that the `manifest` of `release` lists.
pub fn files_in(release: &Name, manifest: &[u8]) -> HashSet<Name> {
    // A manifest that cannot be read is secret, and then its files have no names of their own.
    let manifest = Manifest::decode(manifest);
    let paths = manifest.iter().flat_map(|manifest| manifest.files()).map(|(path, _)| path);
    paths.filter_map(|path| release.join(path).ok()).collect()
}
