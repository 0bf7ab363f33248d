//! The record of which paths of an install are ours, and how each looked when it was last checked.
//!
//! It is two files. Launchers of 0.3.0 know only the first, and may have changed it since the second
//! was written. Details that are missing or out of date cost a file's reading or a needless copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::path::Path;
use std::time::UNIX_EPOCH;

use ridgeline_durable::state_file;
use ridgeline_proof::{Hash, Name};
use ridgeline_release::{Entry, Manifest, Node, STATE_FOLDER};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{Error, at};
use crate::inode;
use crate::site::{DETAILS, FORMAT, MANIFEST, RECORD};

/// A file with the stamp that it had when it was last checked is not read again, if it is to stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub length: u64,
    modified_nanos: u128,
    /// See [`inode::changed`]. It is stored among the details.
    #[serde(skip)]
    changed: Option<i128>,
}

impl Stamp {
    pub fn of(path: &Path, file: &Metadata) -> Self {
        let since = file.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let modified_nanos = since.unwrap_or_default().as_nanos();
        Self { length: file.len(), modified_nanos, changed: inode::changed(path, file) }
    }

    /// Whether a file that has the stamp `now` cannot have changed since it had this one.
    pub fn vouches_for(&self, now: &Self) -> bool {
        self == now && self.changed.is_some()
    }

    /// The stamp once we have moved the file to `path`, or changed its mode there.
    pub fn renewed(self, path: &Path) -> Self {
        let changed = path.symlink_metadata().ok().and_then(|now| inode::changed(path, &now));
        Self { changed, ..self }
    }
}

/// What we put at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shipped {
    Folder,
    Link,
    File(Hash, Option<Stamp>),
}

impl Shipped {
    /// Stands in [`Record::incoming`] for a change that gives no claim to what is at its path.
    pub const NOTHING: Self = Self::File(Hash::ZERO, None);

    pub fn of(node: &Node, stamp: Option<Stamp>) -> Self {
        match node {
            Node::Folder => Self::Folder,
            Node::Link(_) => Self::Link,
            Node::File { content, .. } => Self::File(content.digest, stamp),
        }
    }

    /// An entry's path, with what it is but no stamp.
    pub fn unstamped(Entry { path, node }: &Entry) -> (String, Self) {
        (path.clone(), Self::of(node, None))
    }
}

/// Which paths are ours. All others are the player's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The release of the latest commit that began.
    pub release: Option<Name>,
    pub placed: BTreeMap<String, Shipped>,
    /// What an unfinished commit meant to change. A file here is ours only if it has that digest.
    pub incoming: BTreeMap<String, Shipped>,
    /// Those of `placed` that the player had before a release did. They are never deleted.
    #[serde(skip)]
    pub adopted: BTreeSet<String>,
    /// Those of `placed` that an update is known to have written. Version 0.3.0 noted neither.
    #[serde(skip)]
    pub written: BTreeSet<String>,
    /// No details were found, so `adopted` says nothing.
    #[serde(skip)]
    pub lacks_details: bool,
}

/// The fields that the first file leaves out.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Details {
    changed: BTreeMap<String, i128>,
    adopted: BTreeSet<String>,
    written: BTreeSet<String>,
}

impl Record {
    /// The record of the install at `root`. If that is damaged, it has no release, and the paths of
    /// the last manifest.
    pub fn read(root: &Path) -> Result<Self, Error> {
        let own = root.join(STATE_FOLDER);
        let mut record: Self = read_or_default(&own.join(RECORD))?;
        if record.release.is_none()
            && let Ok(encoded) = fs::read(own.join(MANIFEST))
            && let Ok(manifest) = Manifest::decode(&encoded)
        {
            record.placed = manifest.entries().iter().map(Shipped::unstamped).collect();
        }
        let details = match state_file::read(&own.join(DETAILS), FORMAT) {
            // Any of the files may have been the player's.
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                let files = record.placed.iter().filter(|(_, it)| **it != Shipped::Folder);
                Details {
                    adopted: files.map(|(path, _)| path.clone()).collect(),
                    ..Details::default()
                }
            }
            details => details.map_err(at(&own.join(DETAILS)))?.unwrap_or_default(),
        };
        let lacks_details = details == Details::default();
        let Details { changed, adopted, written } = details.settled(&own.join(DETAILS));
        for (path, shipped) in &mut record.placed {
            if let Shipped::File(_, Some(stamp)) = shipped {
                stamp.changed = changed.get(path).copied();
            }
        }
        Ok(Self { adopted, written, lacks_details, ..record })
    }

    /// The details go first, so that a file is known to be adopted before it is known to be ours.
    pub fn write(&self, root: &Path) -> Result<(), Error> {
        let changed = self.placed.iter().filter_map(|(path, shipped)| match shipped {
            Shipped::File(_, stamp) => Some((path.clone(), stamp.as_ref()?.changed?)),
            _ => None,
        });
        let (adopted, written) = (self.adopted.clone(), self.written.clone());
        let details = Details { changed: changed.collect(), adopted, written };
        let [first, second] = [RECORD, DETAILS].map(|name| root.join(STATE_FOLDER).join(name));
        if read_or_default::<Details>(&second)?.settled(&second) != details {
            state_file::write(&second, FORMAT, &details).map_err(at(&second))?;
        }
        state_file::write(&first, FORMAT, self).map_err(at(&first))
    }

    /// Whether a commit began and did not end, so that the files may be of two releases.
    pub fn is_unfinished(&self) -> bool {
        !self.incoming.is_empty()
    }
}

impl Details {
    /// A disk's clock ticks coarsely, so a file that changed in the tick in which these were written
    /// to `path` could change again and keep its time. Such times are left out.
    fn settled(mut self, path: &Path) -> Self {
        let written = path.symlink_metadata().ok().and_then(|it| inode::changed(path, &it));
        self.changed.retain(|_, changed| Some(*changed) != written);
        self
    }
}

/// Reads one of an install's state files. A damaged one counts as none.
pub(crate) fn read_or_default<T: DeserializeOwned + Default>(path: &Path) -> Result<T, Error> {
    match state_file::read(path, FORMAT) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(T::default()),
        value => Ok(value.map_err(at(path))?.unwrap_or_default()),
    }
}
