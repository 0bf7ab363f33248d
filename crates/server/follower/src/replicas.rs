//! The newest record of each replica that a node has heard of, in any era.
//!
//! Whoever has a replica's folder can begin a new era, whose tables predate its expulsion or its new
//! key. So a bulletin's signer is checked against these, and not against the tables of its era.
//!
//! A node that has missed such a change may follow that era. So it also keeps who has signed in
//! which era, and can leave one in which only former replicas have.

use std::io;
use std::path::Path;

use ridgeline_durable::state_file;
use ridgeline_proof::{Member, PublicKey, Role, Tables, era};

/// A file of its own, so that an earlier version can still open the folder.
const FILE: &str = "known-replicas";
const FORMAT: u8 = 1;

/// The anchor, the records and the signers.
type Stored = (PublicKey, Vec<Member>, Vec<(Member, u64)>);

#[derive(Clone, Debug, Default)]
pub(crate) struct Replicas {
    /// Only the table of members is used.
    records: Tables,
    /// A credential for each key whose bulletin the node has followed, and the era of the last.
    signers: Vec<(Member, u64)>,
}

impl Replicas {
    pub fn read(data_dir: &Path, anchor: &PublicKey) -> io::Result<Self> {
        let stored = state_file::read::<Stored>(&data_dir.join(FILE), FORMAT)?;
        let (_, records, signers) =
            stored.filter(|it| it.0 == *anchor).unwrap_or((*anchor, Vec::new(), Vec::new()));
        let mut replicas = Self { records: Tables::default(), signers };
        replicas.learn(&records);
        Ok(replicas)
    }

    pub fn write(&self, data_dir: &Path, anchor: &PublicKey) -> io::Result<()> {
        let records = self.records.members.rows().cloned().collect();
        let stored: Stored = (*anchor, records, self.signers.clone());
        state_file::write(&data_dir.join(FILE), FORMAT, &stored)
    }

    /// Notes that the node has followed this signer's bulletin.
    pub fn followed(&mut self, signer: &Member, era: u64) {
        match self.signers.iter_mut().find(|(it, _)| it.id == signer.id && it.key == signer.key) {
            Some((_, last)) => *last = era,
            None => self.signers.push((signer.clone(), era)),
        }
    }

    /// Whether `tables`, of the era `other`, admit none who has signed in the node's era `own`, and
    /// none who has signed in an era that rules out `other`.
    pub fn are_usurpers(&self, own: u64, other: u64, tables: &Tables) -> bool {
        let allows_other = |era| era != own && (era == other || era::replaces(other, era));
        own != other
            && self.signers.iter().any(|&(_, era)| era == own)
            && self.signers.iter().all(|(signer, era)| !tables.admits(signer) || allows_other(*era))
    }

    /// Takes the replicas among `members` whose records are newer than the known ones.
    pub fn learn<'a>(&mut self, members: impl IntoIterator<Item = &'a Member>) {
        let known = &self.records.members;
        // An operator's folder from a backup may give an expulsion a serial that was used before.
        let rank = |it: &Member| (it.serial, it.is_expelled());
        let is_news = |it: &&Member| known.get(&it.id).is_none_or(|old| rank(old) < rank(it));
        let news = members.into_iter().filter(|it| it.role == Role::Registry).filter(is_news);
        let news = Vec::from_iter(news.cloned());
        if !news.is_empty()
            && let Some(members) = known.with_all(news)
        {
            self.records.members = members;
        }
    }

    /// See [`Tables::admits`].
    pub fn admit(&self, signer: &Member) -> bool {
        self.records.admits(signer)
    }
}

impl PartialEq for Replicas {
    fn eq(&self, other: &Self) -> bool {
        self.records.members.head() == other.records.members.head() && self.signers == other.signers
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::Standing;
    use ridgeline_proof::testing::{member, operator};

    use super::*;

    #[test]
    fn the_first_format_is_read_and_written_as_it_was() {
        let stored = include_bytes!("../../../../tests/fixtures/known-replicas-1");
        let (folder, anchor) = (tempfile::tempdir().unwrap(), operator().public());
        let [good, stolen] = ["registry-0", "registry-1"]
            .map(|id| member(id, Role::Registry, ([192, 0, 2, 1], 7000).into()));
        let mut replicas = Replicas::default();
        replicas
            .learn([&good, &Member { standing: Standing::Expelled, serial: 2, ..stolen.clone() }]);
        replicas.followed(&good, 7);
        replicas.followed(&stolen, era::after(7, 0));
        replicas.write(folder.path(), &anchor).unwrap();
        assert_eq!(std::fs::read(folder.path().join(FILE)).unwrap(), stored);

        let read = Replicas::read(folder.path(), &anchor).unwrap();
        assert_eq!(read, replicas);
        assert!(read.admit(&good) && !read.admit(&stolen));
    }
}
