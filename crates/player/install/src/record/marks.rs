//! `.ridgeline/marks`: for each file that was shipped [once](crate::survey::once), which release marked it, and
//! which releases' bytes it may still have.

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

/// By path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks(pub BTreeMap<String, Mark>);

/// `.ridgeline/once`: each path's shipments, and one release for all marks, with its ancestors.
type FirstFormat = (BTreeMap<String, Vec<Shipment>>, Option<(Source, Vec<Name>)>);

impl Marks {
    pub fn exist(root: &Path) -> bool {
        [MARKS, ONCE].iter().any(|name| root.join(STATE_FOLDER).join(name).exists())
    }

    pub fn read(root: &Path) -> Result<Self, Error> {
        let own = root.join(STATE_FOLDER);
        let mut marks: Self = read_or_default(&own.join(MARKS), FORMAT)?;
        // Writing deletes that file, so one that exists is the later.
        let (files, marker): FirstFormat = read_or_default(&own.join(ONCE), 1)?;
        let by = marker.map(|(source, _)| source);
        for (path, shipments) in files {
            let mark = marks.0.entry(path).or_default();
            mark.by = by.clone().or(mark.by.take());
            shipments.into_iter().for_each(|shipment| mark.add(shipment));
        }
        marks.0.retain(|path, _| stays_inside(path));
        Ok(marks)
    }

    pub fn write(&self, root: &Path) -> Result<(), Error> {
        let own = root.join(STATE_FOLDER);
        let remove = |name| if_present(fs::remove_file(own.join(name))).map(drop).map_err(at(&own));
        if self.0.is_empty() {
            remove(MARKS)?;
        } else if read_or_default::<Self>(&own.join(MARKS), FORMAT)? != *self {
            replace_file(&own.join(MARKS), &state_file::encode(FORMAT, self))?;
        }
        remove(ONCE)
    }

    /// Whether an update has written a file at `path`, and not only found one.
    pub fn was_written(&self, path: &str) -> bool {
        let mut shipments = self.0.get(path).into_iter().flat_map(|mark| &mark.shipments);
        shipments.any(|shipment| shipment.owner == Owner::Install)
    }

    pub fn sources_mut(&mut self) -> impl Iterator<Item = &mut Source> {
        self.0.values_mut().flat_map(|Mark { by, shipments }| {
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
    fn the_notes_of_version_0_5_0_become_marks() {
        let root = tempfile::tempdir().unwrap();
        let own = root.path().join(STATE_FOLDER);
        fs::create_dir(&own).unwrap();
        fs::write(own.join(ONCE), OF_0_5_0).unwrap();
        let marks = Marks::read(root.path()).unwrap();
        assert_eq!(Vec::from_iter(marks.0.keys()), ["keys", "settings"]);
        for Mark { by, shipments } in marks.0.values() {
            assert_eq!(by.as_ref().unwrap().release.as_str(), "/studio/3");
            let [Shipment { source, digest, owner: Owner::Install, .. }] = &shipments[..] else {
                panic!("{shipments:?}");
            };
            assert_eq!((source.release.as_str(), *digest), ("/studio/1", Hash::of(b"1")));
        }
        marks.write(root.path()).unwrap();
        assert!(!own.join(ONCE).exists());
        assert_eq!(Marks::read(root.path()).unwrap(), marks);
    }
}
