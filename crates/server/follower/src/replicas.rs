//! The newest record of each replica that a node has heard of, in any era.
//!
//! Whoever has a replica's folder can begin a new era, whose tables predate its expulsion or its new
//! key. So a bulletin's signer is checked against these, and not against the tables of its era.

use std::io;
use std::path::Path;

use ridgeline_durable::state_file;
use ridgeline_proof::{Member, PublicKey, Role, Tables};

/// A file of its own, so that an earlier version can still open the folder.
const FILE: &str = "known-replicas";
const FORMAT: u8 = 1;

/// Only the table of members is used. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Replicas(Tables);

impl Replicas {
    pub fn read(data_dir: &Path, anchor: &PublicKey) -> io::Result<Self> {
        let stored = state_file::read::<(PublicKey, Vec<Member>)>(&data_dir.join(FILE), FORMAT)?;
        let mut replicas = Self::default();
        replicas.learn(stored.iter().filter(|it| it.0 == *anchor).flat_map(|it| &it.1));
        Ok(replicas)
    }

    pub fn write(&self, data_dir: &Path, anchor: &PublicKey) -> io::Result<()> {
        let records = Vec::from_iter(self.0.members.rows());
        state_file::write(&data_dir.join(FILE), FORMAT, &(anchor, records))
    }

    /// Takes the replicas among `members` whose records are newer than the known ones.
    pub fn learn<'a>(&mut self, members: impl IntoIterator<Item = &'a Member>) {
        let known = &self.0.members;
        // An operator's folder from a backup may give an expulsion a serial that was used before.
        let rank = |it: &Member| (it.serial, it.is_expelled());
        let is_news = |it: &&Member| known.get(&it.id).is_none_or(|old| rank(old) < rank(it));
        let news = members.into_iter().filter(|it| it.role == Role::Registry).filter(is_news);
        let news = Vec::from_iter(news.cloned());
        if !news.is_empty()
            && let Some(members) = known.with_all(news)
        {
            self.0.members = members;
        }
    }

    /// See [`Tables::admits`].
    pub fn admit(&self, signer: &Member) -> bool {
        self.0.admits(signer)
    }
}

impl PartialEq for Replicas {
    fn eq(&self, other: &Self) -> bool {
        self.0.members.head() == other.0.members.head()
    }
}
