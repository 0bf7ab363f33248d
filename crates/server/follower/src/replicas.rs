//! What each replica that a node has followed, in any era, has said of the replicas.
//!
//! Whoever has a replica's folder can begin a new era, whose tables predate its expulsion or its new
//! key. So a bulletin's signer is checked against the newest of those records, and not against the
//! tables of its era.
//!
//! A node that has missed such a change may follow that era. So it also keeps who has signed in
//! which era, and can leave one in which only former replicas have.
//!
//! A thief may list honest replicas as expelled. So a replica's word is *overruled* once the operator's
//! [signature](crate::expulsions) has ended its key, by the tables of any bulletin that say so too.

use std::io;
use std::path::Path;

use ridgeline_durable::state_file;
use ridgeline_proof::{Hash, Member, PublicKey, Role, Signed, SignedReplicas, Tables, era};

/// A file of its own, so that an earlier version can still open the folder.
const FILE: &str = "known-replicas";
const FORMAT: u8 = 1;

/// The anchor, the operator's records, and each witness with its era and its records.
type Stored = (PublicKey, Vec<Signed<Member>>, Vec<(Member, u64, Vec<Member>)>);

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Replicas {
    pub signed: SignedReplicas,
    witnesses: Vec<Witness>,
}

/// A key whose bulletin the node has followed.
#[derive(Clone, Debug)]
struct Witness {
    credential: Member,
    /// That of its last bulletin.
    era: u64,
    /// The newest record of each replica that it has listed. Only the table of members is used.
    records: Tables,
    /// The root of the last table that those were taken from.
    read: Option<Hash>,
}

impl Replicas {
    pub fn read(data_dir: &Path, anchor: &PublicKey) -> io::Result<Self> {
        let stored = state_file::read::<Stored>(&data_dir.join(FILE), FORMAT)?;
        let mut replicas = Self::default();
        if let Some((_, signed, witnesses)) = stored.filter(|it| it.0 == *anchor) {
            replicas.signed.learn(anchor, signed);
            for (credential, era, records) in witnesses {
                replicas.witness(&credential, era).learn(&records);
            }
        }
        Ok(replicas)
    }

    pub fn write(&self, data_dir: &Path, anchor: &PublicKey) -> io::Result<()> {
        let stored = |it: &Witness| {
            (it.credential.clone(), it.era, it.records.members.rows().cloned().collect())
        };
        let stored: Stored =
            (*anchor, self.signed.all(), self.witnesses.iter().map(stored).collect());
        state_file::write(&data_dir.join(FILE), FORMAT, &stored)
    }

    /// Notes that the node has followed this signer's bulletin, which has these tables.
    pub fn followed(&mut self, signer: &Member, era: u64, tables: &Tables) {
        let (witness, root) = (self.witness(signer, era), tables.members.head().root);
        if witness.read.replace(root) != Some(root) {
            witness.learn(tables.members.rows());
        }
    }

    /// Whether `signer` still stands, by the operator's word and by all that `tables` do not overrule.
    pub fn admit(&self, signer: &Member, tables: &Tables) -> bool {
        let objects =
            |it: &Witness| !it.records.admits(signer) && !it.is_overruled(&self.signed, tables);
        !self.signed.ends(signer) && !self.witnesses.iter().any(objects)
    }

    /// Whether `tables` overrule one who has signed in this era, and who has shut out every other of their
    /// replicas that it knew, with no signature to show for it. Less is not enough: an honest replica may be
    /// expelled from a registry that has lost state, such as another replica's rotation.
    pub fn show_a_liar(&self, era: u64, tables: &Tables) -> bool {
        let has_lied = |Witness { credential, records, .. }: &Witness| {
            let is_known =
                |it: &&Member| it.id != credential.id && records.members.get(&it.id).is_some();
            let mut others = tables.serving_as(Role::Registry).filter(is_known).peekable();
            others.peek().is_some() && others.all(|it| !records.admits(it) && !self.signed.ends(it))
        };
        let mut of_the_era = self.witnesses.iter().filter(|it| it.era == era);
        of_the_era.any(|it| it.is_overruled(&self.signed, tables) && has_lied(it))
    }

    /// Drops all that `tables` overrule. Call it once nothing else that the node has rests on their word.
    pub fn forget_overruled(&mut self, tables: &Tables) {
        self.witnesses.retain(|it| !it.is_overruled(&self.signed, tables));
    }

    /// Whether `tables`, of the era `other`, admit none who has signed in the node's era `own`, and
    /// none who has signed in an era that rules out `other`.
    pub fn are_usurpers(&self, own: u64, other: u64, tables: &Tables) -> bool {
        let allows_other = |era| era != own && (era == other || era::replaces(other, era));
        own != other
            && self.witnesses.iter().any(|it| it.era == own)
            && self
                .witnesses
                .iter()
                .all(|it| !tables.admits(&it.credential) || allows_other(it.era))
    }

    fn witness(&mut self, signer: &Member, era: u64) -> &mut Witness {
        let is_it = |it: &Witness| it.credential.id == signer.id && it.credential.key == signer.key;
        let at = self.witnesses.iter().position(is_it).unwrap_or_else(|| {
            let (credential, records) = (signer.clone(), Tables::default());
            self.witnesses.push(Witness { credential, era, records, read: None });
            self.witnesses.len() - 1
        });
        self.witnesses[at].era = era;
        &mut self.witnesses[at]
    }
}

impl Witness {
    /// Takes the replicas among `members` whose records are newer than the known ones.
    fn learn<'a>(&mut self, members: impl IntoIterator<Item = &'a Member>) {
        let known = &self.records.members;
        let is_news = |it: &&Member| known.get(&it.id).is_none_or(|old| it.is_later_than(old));
        let news = members.into_iter().filter(|it| it.role == Role::Registry).filter(is_news);
        let news = Vec::from_iter(news.cloned());
        if !news.is_empty()
            && let Some(members) = known.with_all(news)
        {
            self.records.members = members;
        }
    }

    fn is_overruled(&self, signed: &SignedReplicas, tables: &Tables) -> bool {
        signed.ends(&self.credential) && !tables.admits(&self.credential)
    }
}

impl PartialEq for Witness {
    fn eq(&self, other: &Self) -> bool {
        (&self.credential, self.era, self.records.members.head().root)
            == (&other.credential, other.era, other.records.members.head().root)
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
        let expelled =
            |it: &Member| Member { standing: Standing::Expelled, serial: 2, ..it.clone() };
        let listing = |rows: [Member; 2]| {
            let none = Tables::default();
            Tables { members: none.members.with_all(rows).unwrap(), ..none }
        };
        let truth = listing([good.clone(), expelled(&stolen)]);
        let lie = listing([expelled(&good), stolen.clone()]);
        let mut replicas = Replicas::default();
        replicas.followed(&good, 7, &truth);
        replicas.followed(&stolen, era::after(7, 0), &lie);
        replicas.signed.learn(&anchor, [operator().sign(&expelled(&stolen))]);
        replicas.write(folder.path(), &anchor).unwrap();
        assert_eq!(std::fs::read(folder.path().join(FILE)).unwrap(), stored);

        let read = Replicas::read(folder.path(), &anchor).unwrap();
        assert_eq!(read, replicas);
        assert!(read.admit(&good, &truth) && !read.admit(&stolen, &lie));
    }
}
