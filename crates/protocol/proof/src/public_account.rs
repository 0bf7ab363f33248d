//! The part of an account that a cache needs. A cache has no credential, so anyone can read this.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::hash::Domain;
use crate::limits::{PAYWALL_BYTES_MAX, PUBLISHERS_MAX};
use crate::{Hash, Label, Name, Publisher, Row, SecretKey, codec};

const SALT: Domain = Domain::new("ridgeline/1 account salt");
const HIDDEN: Domain = Domain::new("ridgeline/1 hidden account");
const FOLDER: Domain = Domain::new("ridgeline/1 paid folder");

type FolderHash = [u8; 8];

/// Tells whether a given name needs a ticket, and whose tickets count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicAccount {
    name: Label,
    /// As in [`Paywall::keys`](crate::Paywall::keys).
    pub ticket_keys: String,
    /// The paid folders, and those with the parts of any release that they may be in.
    paid: BTreeSet<FolderHash>,
    /// The hash of the whole account.
    hidden: Hash,
}

impl PublicAccount {
    /// It is true wherever [`Paywall::covers`](crate::Paywall::covers) is, and hardly anywhere else.
    pub fn covers(&self, name: &Name) -> bool {
        let path = name.as_str();
        let is_paid = |folder| self.paid.contains(&hash_of(self.hidden, folder));
        !self.paid.is_empty() && folders_above(path).chain([path]).any(is_paid)
    }
}

impl Row for PublicAccount {
    type Key = Label;
    const DOMAIN: &'static str = "ridgeline/1 public account row";
    const ROWS_MAX: usize = PUBLISHERS_MAX;

    fn key(&self) -> Label {
        self.name.clone()
    }
}

impl Publisher {
    /// The [salt](Self::salt) of an account. It is the same each time, so that a command can be repeated.
    pub fn salt_for(root: &SecretKey, name: &Label) -> Hash {
        SALT.hash(&codec::encode(&(root.seed(), name)))
    }

    /// What a cache is shown.
    pub fn public(&self) -> PublicAccount {
        let hidden = HIDDEN.hash(&codec::encode(self));
        let paywall = self.paywall.clone().unwrap_or_default();
        let mut paid = BTreeSet::new();
        for folder in &paywall.folders {
            paid.insert(hash_of(hidden, folder));
            for release in folders_above(folder).skip(1) {
                paid.insert(hash_of(hidden, &format!("{release}/{}", Name::PARTS_FOLDER)));
            }
            // It must fit a record. Launchers then get from edges what their tickets do not cover.
            if paywall.keys.len() + paid.len() * size_of::<FolderHash>() > PAYWALL_BYTES_MAX {
                paid = [hash_of(hidden, &format!("/{}", self.name))].into();
                break;
            }
        }
        PublicAccount { name: self.name.clone(), ticket_keys: paywall.keys.clone(), paid, hidden }
    }
}

/// From `/publisher` down.
fn folders_above(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').skip(1).map(|(at, _)| &path[..at])
}

fn hash_of(hidden: Hash, folder: &str) -> FolderHash {
    *FOLDER.hash(&codec::encode(&(hidden, folder))).0.first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Paywall, Table};

    fn selling(folders: Vec<String>) -> Publisher {
        let free = codec::decode(&codec::encode(&("s", "main", 1u64, 2u64, 3u64))).unwrap();
        let paywall = Some(Paywall { folders, ..Paywall::default() }.into());
        Publisher { paywall, salt: Some(Hash::ZERO), ..free }
    }

    #[test]
    fn it_covers_the_names_that_the_paywall_does() {
        let names =
            "a ab a/b a/b/c a/c a/.ridgeline/block a/b/.ridgeline/block ab/.ridgeline/block";
        for folder in ["/s", "/s/a", "/s/a/b", "/s/a/b/c", "/s/z"] {
            let account = selling(vec![folder.into(), "/s/other".into()]);
            for name in names.split(' ').map(|path| format!("/s/{path}").parse().unwrap()) {
                let is_paid = account.paywall.as_ref().unwrap().covers(&name);
                assert_eq!(account.public().covers(&name), is_paid, "{name} under {folder}");
            }
        }
    }

    #[test]
    fn folders_whose_hashes_would_not_fit_stay_paid() {
        let folders =
            Vec::from_iter((0..200).map(|number| format!("/s/{number}{}", "/a".repeat(20))));
        let public = selling(folders.clone()).public();
        assert!(codec::encode(&public).len() < PAYWALL_BYTES_MAX);
        assert!(folders.iter().all(|folder| public.covers(&folder.parse().unwrap())));
    }

    #[test]
    fn the_root_proves_the_public_part_and_still_depends_on_the_rest() {
        let account = selling(vec!["/s/a".into()]);
        assert_eq!(codec::decode(&codec::encode(&account)).as_ref(), Ok(&account));
        let table = |quota_names| {
            Table::default().with(Publisher { quota_names, ..account.clone() }).unwrap()
        };
        let proof = table(2).prove(&account.name).unwrap().of_view(|it| Some(it.public())).unwrap();
        assert_eq!(proof.clone().check(&account.name, &table(2).head()), Ok(account.public()));
        assert!(proof.check(&account.name, &table(3).head()).is_err());
    }
}
