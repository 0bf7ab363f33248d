//! A publisher's origins, as one of its keys or the operator asks them about stored names.

use std::time::Duration;

use ridgeline_control::{Identity, LinkError};
use ridgeline_proof::limits::{SEGMENT_BYTES, TREE_LEAVES_MAX};
use ridgeline_proof::{Binding, Hash, KeyId, Label, Member, Tables};
use ridgeline_upload::{Request, Success};

use crate::limits::{PATIENCE, QUESTION_TIME_MAX};
use crate::line::Lines;
use crate::stored::origins_of;
use crate::{Error, Fault, Publisher};

/// The origins of one publisher's group.
pub struct Origins {
    pub(crate) members: Vec<Member>,
    pub(crate) identity: Identity,
    /// `None` for the operator.
    pub(crate) key: Option<KeyId>,
    pub(crate) lines: Lines,
    pub(crate) patience: Duration,
}

impl Publisher {
    /// Its origins as they are now.
    pub async fn origins(&self) -> Result<Origins, Error> {
        let origins = Origins::new(&self.identity, &self.tables().await?, self.label())?;
        Ok(Origins { lines: self.lines.clone(), patience: self.patience, ..origins })
    }
}

impl Origins {
    /// `identity` is the operator's or one of that publisher's keys.
    pub fn new(identity: &Identity, tables: &Tables, publisher: &Label) -> Result<Self, Error> {
        let key = identity.secret().public();
        Ok(Self {
            members: origins_of(tables, publisher)?,
            identity: identity.clone(),
            key: (key != *identity.anchor()).then(|| key.id()),
            lines: Lines::default(),
            patience: PATIENCE,
        })
    }

    /// A release's manifest, from the first origin that has it. They keep it while it is held or
    /// under a revoked key, and for as long as any name shares its tree.
    pub async fn manifest(&self, release: &Binding) -> Result<Vec<u8>, Error> {
        let mut faults = Vec::new();
        for origin in &self.members {
            match self.manifest_from(origin, release).await {
                Ok(bytes) => return Ok(bytes),
                Err(fault) => faults.push((origin.id.clone(), fault)),
            }
        }
        Err(Error::NoMajority { needed: 1, origins: self.members.len(), faults })
    }

    async fn manifest_from(&self, origin: &Member, release: &Binding) -> Result<Vec<u8>, Fault> {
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
