//! What the operator signs, and the rows of the registry's tables.

use serde::{Deserialize, Serialize};

use crate::hash::Domain;
use crate::limits::{CHANNELS_MAX, KEYS_MAX, MEMBERS_MAX};
use crate::{
    Addresses, BoundFile, Invalid, KeyId, Label, Name, NameId, PublicKey, Record, Row, Signed,
};

/// The operator's word that a key may sign names under `/publisher/`, or in one folder of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The key.
    pub key: PublicKey,
    /// Whose names it may sign.
    pub publisher: Label,
    /// If present, it may sign only names under this one. A grant with no folder simply ends
    /// before this field, so a program that knows nothing of folders refuses one that has it.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::codec::tail")]
    pub folder: Option<Name>,
}

impl Record for Grant {
    const DOMAIN: &'static str = "ridgeline/1 grant";
}

/// The end of a key, signed by the operator or by that key. Never undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The key.
    pub key: KeyId,
}

impl Record for Revocation {
    const DOMAIN: &'static str = "ridgeline/1 revocation";
}

/// A key whose grant has been checked against the anchor. It may have been revoked since.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantedKey {
    id: KeyId,
    grant: Grant,
}

impl GrantedKey {
    /// Checks the operator's signature.
    pub fn check(grant: &Signed<Grant>, anchor: &PublicKey) -> Result<Self, Invalid> {
        grant.open(anchor).map(|grant| Self { id: grant.key.id(), grant })
    }

    /// The key's id.
    pub fn id(&self) -> KeyId {
        self.id
    }

    /// The key.
    pub fn public(&self) -> &PublicKey {
        &self.grant.key
    }

    /// Whose names it may sign.
    pub fn publisher(&self) -> &Label {
        &self.grant.publisher
    }

    /// The folder that it is limited to, if any.
    pub fn folder(&self) -> Option<&Name> {
        self.grant.folder.as_ref()
    }

    /// What every name that it may sign starts with, up to and including a slash.
    pub fn prefix(&self) -> String {
        self.folder().map_or_else(|| format!("/{}/", self.publisher()), |it| format!("{it}/"))
    }

    /// Whether it may publish or retire this name, or move a channel of this name.
    pub fn may_sign(&self, name: &Name) -> bool {
        name.publisher() == *self.publisher() && self.folder().is_none_or(|it| name.is_under(it))
    }

    pub(crate) fn reach(&self) -> Reach {
        let folder = self.folder().map(|_| self.prefix());
        Reach {
            publisher: PublisherTag::of(self.publisher()),
            folder_bytes: folder.as_ref().map_or(0, |prefix| prefix.len() as u16),
            folder: folder.map_or([0; 16], |prefix| folder_tag(prefix.as_bytes())),
        }
    }
}

/// [`GrantedKey::may_sign`] in a fixed size, for verified roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reach {
    publisher: PublisherTag,
    /// The length of the folder and its slash, or zero if the key is not limited to one.
    folder_bytes: u16,
    folder: [u8; 16],
}

impl Reach {
    pub(crate) fn covers(&self, file: &BoundFile) -> bool {
        let start = file.name.as_str().as_bytes().get(..self.folder_bytes.into());
        self.publisher == file.publisher
            && start.is_some_and(|start| start.is_empty() || folder_tag(start) == self.folder)
    }
}

fn folder_tag(prefix: &[u8]) -> [u8; 16] {
    const TAG: Domain = Domain::new("ridgeline/1 folder tag");
    TAG.hash(prefix).short()
}

/// A publisher's name in a fixed size, so that millions of verified roots need no allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PublisherTag([u8; 16]);

impl PublisherTag {
    pub(crate) fn of(publisher: &Label) -> Self {
        const TAG: Domain = Domain::new("ridgeline/1 publisher tag");
        Self(TAG.hash(publisher.as_str().as_bytes()).short())
    }
}

/// A row of the key table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRow {
    /// The id of the granted key.
    pub id: KeyId,
    /// The operator's grant.
    pub grant: Signed<Grant>,
    /// Present once the key is revoked.
    pub revocation: Option<Signed<Revocation>>,
}

impl KeyRow {
    /// Whether the key has ended.
    pub fn is_revoked(&self) -> bool {
        self.revocation.is_some()
    }

    /// Whether the operator, or the key itself, has signed this as the end of this key.
    pub fn is_ended_by(&self, revocation: &Signed<Revocation>, anchor: &PublicKey) -> bool {
        let own = || revocation.open(self.open(anchor)?.public());
        revocation.open(anchor).or_else(|_| own()).is_ok_and(|it| it.key == self.id)
    }

    /// Its revocation, if that holds without the word of the replica that listed it.
    pub fn proved_revocation(&self, anchor: &PublicKey) -> Option<&Signed<Revocation>> {
        self.revocation.as_ref().filter(|it| self.is_ended_by(it, anchor))
    }

    /// Checks the grant, and that it is for this row's id. Says nothing of revocation.
    pub fn open(&self, anchor: &PublicKey) -> Result<GrantedKey, Invalid> {
        let key = GrantedKey::check(&self.grant, anchor)?;
        (key.id == self.id).then_some(key).ok_or(Invalid::WrongSigner)
    }
}

impl Row for KeyRow {
    type Key = KeyId;
    const DOMAIN: &'static str = "ridgeline/1 key row";
    const ROWS_MAX: usize = KEYS_MAX;

    fn key(&self) -> KeyId {
        self.id
    }

    fn is_aside(&self) -> bool {
        self.id == crate::Mirrors::ROW
    }
}

/// A row of the channel table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelRow {
    /// The channel's own name.
    pub channel: Name,
    /// What it points to: a release, or a single file such as a live playlist.
    pub release: Name,
}

impl ChannelRow {
    /// The row that deletes a channel. It points to itself, which no real channel can.
    pub fn deletion(channel: Name) -> Self {
        Self { release: channel.clone(), channel }
    }
}

impl Row for ChannelRow {
    type Key = NameId;
    const DOMAIN: &'static str = "ridgeline/1 channel row";
    const ROWS_MAX: usize = CHANNELS_MAX;

    fn key(&self) -> NameId {
        self.channel.id()
    }

    fn is_deletion(&self) -> bool {
        self.channel == self.release
    }
}

/// A node's job.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// A replica of the registry.
    Registry,
    /// A replica in an origin group.
    Origin,
    /// A relay whose parents are origins.
    Core,
    /// A relay that faces players.
    Edge,
}

impl Role {
    /// Whom a node of this role gets its bulletins from.
    pub fn follows(self) -> Self {
        if self == Self::Edge { Self::Core } else { Self::Registry }
    }
}

/// Whether a node is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Standing {
    /// In use.
    Active,
    /// Still trusted, but chosen only when no active node answers.
    Draining,
    /// Removed: its credential opens no link.
    Expelled,
}

/// A node, as the operator signs it. The signed form is the node's credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Such as `edge-0`.
    pub id: Label,
    /// Its job.
    pub role: Role,
    /// The key that it opens control links with, and signs receipts or bulletins with.
    pub key: PublicKey,
    /// An edge's parents are the cores of its region.
    pub region: Label,
    /// An origin's group.
    pub group: Option<Label>,
    /// Where it listens.
    pub addresses: Addresses,
    /// Whether it is in use.
    pub standing: Standing,
    /// Grows with each change, so that an old record cannot be replayed.
    pub serial: u64,
}

impl Member {
    /// Whether its credential has ended. A draining node is not expelled.
    pub fn is_expelled(&self) -> bool {
        self.standing == Standing::Expelled
    }

    /// Whether it replaces `old`, a record of the same node. An operator's folder from a backup may
    /// give an expulsion a serial that was used before.
    pub fn is_later_than(&self, old: &Self) -> bool {
        (self.serial, self.is_expelled()) > (old.serial, old.is_expelled())
    }

    /// Whether it expels the node of this credential, or gives it another key. No record ends a later one.
    pub fn ends(&self, credential: &Self) -> bool {
        self.serial >= credential.serial && (self.is_expelled() || self.key != credential.key)
    }
}

impl Record for Member {
    const DOMAIN: &'static str = "ridgeline/1 member";
}

impl Row for Member {
    type Key = Label;
    const DOMAIN: &'static str = "ridgeline/1 member row";
    const ROWS_MAX: usize = MEMBERS_MAX;

    fn key(&self) -> Label {
        self.id.clone()
    }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;
    use crate::codec;
    use crate::testing::TestKey;

    #[test]
    fn a_limited_keys_signature_counts_only_under_its_folder() {
        let key = TestKey::limited("/studio/replays", 0);
        for (name, is_allowed) in [
            ("/studio/replays/1", true),
            ("/studio/replays/a/b", true),
            ("/studio/replays", false),
            ("/studio/replays2/1", false),
            ("/studio/replayz/1", false),
            ("/studio/a", false),
            ("/studiO/replays/1", false),
        ] {
            let file = key.sign_file(name, b"x").file;
            let verdicts = (key.granted.may_sign(&file.name), key.granted.reach().covers(&file));
            assert_eq!(verdicts, (is_allowed, is_allowed), "{name}");
        }
    }

    #[test]
    fn a_limit_that_is_cut_short_or_unknown_is_not_read_as_none() {
        let limited = TestKey::limited("/studio/replays", 0).granted.grant;
        let plain = codec::encode(&(limited.key, &limited.publisher));
        assert_eq!(codec::decode(&plain), Ok(Grant { folder: None, ..limited.clone() }));
        let whole = codec::encode(&limited);
        assert!(
            (plain.len() + 1..whole.len())
                .all(|end| codec::decode::<Grant>(&whole[..end]).is_err())
        );
        assert!(codec::decode::<Grant>(&[&plain[..], &[2]].concat()).is_err());
        assert_eq!(codec::decode(&whole), Ok(limited));
    }
}
