//! The registry's four tables, which travel together with each bulletin.

use serde::{Deserialize, Serialize};

use crate::{
    ChannelRow, Invalid, KeyId, KeyRow, Label, Member, Publisher, Role, Table, TableChanges,
    TableHead,
};

/// Everything that the registry orders, apart from the catalogue. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Tables {
    /// Grants and revocations, and the row of the [`Mirrors`](crate::Mirrors).
    pub keys: Table<KeyRow>,
    /// Where each channel points.
    pub channels: Table<ChannelRow>,
    /// The nodes.
    pub members: Table<Member>,
    /// The publishers' accounts.
    pub publishers: Table<Publisher>,
}

/// The head of each of the [`Tables`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Tables`")]
pub struct TablesHead {
    pub keys: TableHead,
    pub channels: TableHead,
    pub members: TableHead,
    pub publishers: TableHead,
}

/// The changed rows of each of the [`Tables`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Tables`")]
pub struct TablesChanges {
    #[serde(deserialize_with = "changes")]
    pub keys: TableChanges<KeyRow>,
    #[serde(deserialize_with = "changes")]
    pub channels: TableChanges<ChannelRow>,
    #[serde(deserialize_with = "changes")]
    pub members: TableChanges<Member>,
    #[serde(deserialize_with = "changes")]
    pub publishers: TableChanges<Publisher>,
}

/// At most a full table, and as many deletions.
fn changes<'de, R: crate::Row, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<TableChanges<R>, D::Error> {
    crate::codec::list_of_at_most(2 * R::ROWS_MAX, from)
}

impl Tables {
    /// What a bulletin says of these tables.
    pub fn head(&self) -> TablesHead {
        TablesHead {
            keys: self.keys.head(),
            channels: self.channels.head(),
            members: self.members.head(),
            publishers: self.publishers.head(),
        }
    }

    /// Whether a copy at `have` lacks so much that sending it is no small job.
    pub fn is_far_ahead_of(&self, have: &TablesHead) -> bool {
        let rows = self.keys.count_since(have.keys.version)
            + self.channels.count_since(have.channels.version)
            + self.members.count_since(have.members.version)
            + self.publishers.count_since(have.publishers.version);
        rows > crate::limits::FEW_ROWS_MAX
    }

    /// What a copy at `have` lacks.
    pub fn changes_since(&self, have: &TablesHead) -> TablesChanges {
        TablesChanges {
            keys: self.keys.changes_since(have.keys.version),
            channels: self.channels.changes_since(have.channels.version),
            members: self.members.changes_since(have.members.version),
            publishers: self.publishers.changes_since(have.publishers.version),
        }
    }

    /// Every row, for storing the tables or sending them whole.
    pub fn all_rows(&self) -> TablesChanges {
        self.changes_since(&Self::default().head())
    }

    /// Adds or replaces rows on the caller's word, such as rows from its own disk.
    pub fn merge(&self, changes: TablesChanges) -> Result<Self, Invalid> {
        Ok(Self {
            keys: self.keys.merge(changes.keys)?,
            channels: self.channels.merge(changes.channels)?,
            members: self.members.merge(changes.members)?,
            publishers: self.publishers.merge(changes.publishers)?,
        })
    }

    /// Applies a peer's changes, and checks that the result is what `head` describes.
    pub fn apply(&self, changes: TablesChanges, head: &TablesHead) -> Result<Self, Invalid> {
        let tables = self.merge(changes)?;
        (tables.head() == *head).then_some(tables).ok_or(Invalid::BadPath)
    }

    /// Whether the key table lists `key` as revoked.
    pub fn is_revoked(&self, key: KeyId) -> bool {
        self.keys.get(&key).is_some_and(KeyRow::is_revoked)
    }

    /// Whether the valid key `new` may take a name over from `old`. A former key may not, since
    /// revoking it at the end of a rotation would then take the name offline.
    pub fn outranks(&self, new: KeyId, old: KeyId) -> bool {
        // A valid key's row has not changed since its grant.
        self.is_revoked(old) || self.keys.version_of(&new) > self.keys.version_of(&old)
    }

    /// The members of one role that are not expelled.
    pub fn serving_as(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.rows().filter(move |member| member.role == role && !member.is_expelled())
    }

    /// The origins of a group, of which a commit needs a majority.
    pub fn origins<'a>(&'a self, group: &'a Label) -> impl Iterator<Item = &'a Member> {
        self.serving_as(Role::Origin).filter(move |origin| origin.group.as_ref() == Some(group))
    }

    /// Whether any publisher's names may be stored in this group.
    pub fn uses_group(&self, group: &Label) -> bool {
        self.publishers.rows().any(|account| account.groups().contains(group))
    }

    /// Whether an operator-signed credential still stands: the node is not expelled, and no later
    /// record has given it another key. One that is newer than this copy of the table stands.
    pub fn admits(&self, credential: &Member) -> bool {
        let row = self.members.get(&credential.id).filter(|row| row.serial >= credential.serial);
        !row.unwrap_or(credential).ends(credential)
    }
}
