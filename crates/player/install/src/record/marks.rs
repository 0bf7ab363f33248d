//! For each file that was shipped once: which releases' bytes it may still have, and which release marked it.
//!
//! The former is in `.ridgeline/once`, in the format of version 0.5.0, since a rollback can bring that launcher back.
//! The latter is in `.ridgeline/marks`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use ridgeline_durable::{if_present, state_file};
use ridgeline_proof::{Binding, Hash, KeyId, Name};
use ridgeline_release::{Content, STATE_FOLDER};
use serde::{Deserialize, Serialize};

use crate::base::error::{Error, at};
use crate::base::files::replace_file;
use crate::base::names::{MARKS, ONCE};
use crate::record::rows::{Owner, read_or_default, stays_inside};

const FORMAT: u8 = 1;

/// A release, and the key that it was last seen to be signed by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Source {
    pub release: Name,
    /// It tells the release from a later one under the same name, which may have been freed.
    pub digest: Option<Hash>,
    pub key: Option<KeyId>,
}

impl Source {
    pub fn of(binding: &Binding) -> Self {
        Self { release: binding.name.clone(), digest: Some(binding.digest), key: Some(binding.key) }
    }
}

/// Bytes that a release has had at a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shipment {
    pub source: Source,
    pub digest: Hash,
    pub length: u64,
    pub owner: Owner,
}

impl Shipment {
    pub fn new(source: &Source, content: &Content, owner: Owner) -> Self {
        Self { source: source.clone(), digest: content.digest, length: content.length(), owner }
    }
}

/// What is known of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mark {
    /// The last release that the install has had which shipped it once.
    pub by: Option<Source>,
    /// What it holds, unless the player has changed it. They are stored before a commit, so a file that is
    /// being replaced has two.
    pub shipments: Vec<Shipment>,
}

impl Mark {
    pub fn add(&mut self, shipment: Shipment) {
        if !self.shipments.contains(&shipment) {
            self.shipments.push(shipment);
        }
    }
}

/// All of an install's marks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks {
    pub files: BTreeMap<String, Mark>,
    /// A release whose mark keeps a changed file in place, and the releases that it does so under.
    pub in_force: Option<(Source, Vec<Name>)>,
}

type Notes = (BTreeMap<String, Vec<Shipment>>, Option<(Source, Vec<Name>)>);

impl Marks {
    pub fn exist(root: &Path) -> bool {
        root.join(STATE_FOLDER).join(ONCE).exists()
    }

    pub fn read(root: &Path) -> Result<Self, Error> {
        let own = root.join(STATE_FOLDER);
        let (shipments, in_force): Notes = read_or_default(&own.join(ONCE), FORMAT)?;
        let mut markers: BTreeMap<String, Source> = read_or_default(&own.join(MARKS), FORMAT)?;
        let mut files = BTreeMap::new();
        for (path, shipments) in shipments.into_iter().filter(|(path, _)| stays_inside(path)) {
            // Version 0.5.0 had one release for all marks.
            let by = markers.remove(&path).or_else(|| Some(in_force.as_ref()?.0.clone()));
            files.insert(path, Mark { by, shipments });
        }
        Ok(Self { files, in_force })
    }

    pub fn write(&self, root: &Path) -> Result<(), Error> {
        let own = root.join(STATE_FOLDER);
        let store = |name, bytes: Vec<u8>| {
            let path = own.join(name);
            if self.files.is_empty() {
                return if_present(fs::remove_file(&path)).map(drop).map_err(at(&path));
            }
            if fs::read(&path).is_ok_and(|stored| stored == bytes) {
                return Ok(());
            }
            replace_file(&path, &bytes)
        };
        let markers = self.files.iter().filter_map(|(path, mark)| Some((path, mark.by.as_ref()?)));
        store(MARKS, state_file::encode(FORMAT, &BTreeMap::from_iter(markers)))?;
        let shipments = self.files.iter().map(|(path, mark)| (path, &mark.shipments));
        store(ONCE, state_file::encode(FORMAT, &(BTreeMap::from_iter(shipments), &self.in_force)))
    }

    /// Whether an update has written a file at `path`, and not only found one.
    pub fn was_written(&self, path: &str) -> bool {
        let mut shipments = self.files.get(path).into_iter().flat_map(|mark| &mark.shipments);
        shipments.any(|shipment| shipment.owner == Owner::Install)
    }

    pub fn sources_mut(&mut self) -> impl Iterator<Item = &mut Source> {
        self.files.values_mut().flat_map(|Mark { by, shipments }| {
            shipments.iter_mut().map(|shipment| &mut shipment.source).chain(by)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Release 1 shipped two files once, each holding "1". Releases 2 and 3 followed, and marked them too.
    const OF_0_5_0: &[u8] = include_bytes!("../../../../../tests/fixtures/install-once-0.5.0");

    #[test]
    fn the_notes_of_version_0_5_0_give_marks_and_keep_their_format() {
        let root = tempfile::tempdir().unwrap();
        let own = root.path().join(STATE_FOLDER);
        fs::create_dir(&own).unwrap();
        fs::write(own.join(ONCE), OF_0_5_0).unwrap();
        let marks = Marks::read(root.path()).unwrap();
        assert_eq!(Vec::from_iter(marks.files.keys()), ["keys", "settings"]);
        for Mark { by, shipments } in marks.files.values() {
            assert_eq!(by.as_ref().unwrap().release.as_str(), "/studio/3");
            let [Shipment { source, digest, owner: Owner::Install, .. }] = &shipments[..] else {
                panic!("{shipments:?}");
            };
            assert_eq!((source.release.as_str(), *digest), ("/studio/1", Hash::of(b"1")));
        }
        marks.write(root.path()).unwrap();
        assert!(fs::read(own.join(ONCE)).unwrap() == OF_0_5_0);
        assert_eq!(Marks::read(root.path()).unwrap(), marks);
    }
}
