//! Reads what versions 0.1.0 to 0.3.1 recorded of an install, which was spread over several files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use ridgeline_durable::{if_present, sync_folder_if_able};
use ridgeline_proof::{Hash, KeyId, Name};
use ridgeline_release::{Manifest, Node, STATE_FOLDER};
use serde::Deserialize;

use super::{Owner, Record, Row, Shipped, Stamp, adoption, read_manifest, read_or_default};
use crate::base::error::{Error, at};
use crate::base::names::{MANIFEST, NEW_MANIFEST};
use crate::record::game::Game;

const FORMAT: u8 = 1;
const PATHS: &str = "install";
const DETAILS: &str = "install.details";
const CHANNELS: &str = "channels";
const SIGNER: &str = "signer";
const PREVIOUS_SIGNER: &str = "signer.previous";
const PASSING: &str = "passing";

/// In the order to delete them. Without the first, the others are not read.
pub(crate) const FILES: [&str; 6] = [PATHS, DETAILS, CHANNELS, SIGNER, PREVIOUS_SIGNER, PASSING];

#[derive(Default, Deserialize)]
struct Paths {
    release: Option<Name>,
    placed: BTreeMap<String, Claim>,
    /// Every path that an unfinished commit meant to change.
    incoming: BTreeMap<String, Claim>,
}

#[derive(Deserialize)]
enum Claim {
    Folder,
    Link,
    /// The digest, with the length and the time of the last write. A digest of zeros claims nothing.
    File(Hash, Option<(u64, u128)>),
}

/// Only version 0.3.1 wrote these.
#[derive(Default, PartialEq, Deserialize)]
struct Details {
    changed: BTreeMap<String, i128>,
    adopted: BTreeSet<String>,
    written: BTreeSet<String>,
}

pub(super) fn exists(own: &Path) -> bool {
    own.join(PATHS).exists()
}

pub(super) fn read(root: &Path) -> Result<Record, Error> {
    let own = root.join(STATE_FOLDER);
    let paths: Paths = read_or_default(&own.join(PATHS), FORMAT)?;
    let details: Details = read_or_default(&own.join(DETAILS), FORMAT)?;
    let channels: Vec<Name> = read_or_default(&own.join(CHANNELS), FORMAT)?;
    let mut record = Record {
        parts: Default::default(),
        signers: signers(&own, paths.release.as_ref())?,
        release: paths.release,
        is_unfinished: !paths.incoming.is_empty(),
        // An update by 0.3.0 left the mark of a killed download, but noted its channel.
        is_passing: own.join(PASSING).exists() && channels.is_empty(),
        game: Game { id: None, channels },
        rows: BTreeMap::new(),
    };
    // Only a manifest has the targets of links.
    let installed = read_manifest(&own.join(MANIFEST));
    for (path, claim) in paths.placed {
        let shipped = claim.shipped(&path, &installed, &details);
        let row = Row::placed(details.owner(&path), shipped);
        record.rows.insert(path, row);
    }
    if record.is_unfinished {
        let is_renamed = !own.join(NEW_MANIFEST).exists();
        let next = if is_renamed { installed } else { read_manifest(&own.join(NEW_MANIFEST)) };
        for (path, claim) in paths.incoming {
            let incoming = claim.shipped(&path, &next, &details);
            record.rows.entry(path).or_default().incoming = Some(Box::new(incoming));
        }
    }
    super::forget_times_of(&own.join(DETAILS), record.rows.values_mut());
    if details == Details::default() {
        adoption::mark_by_times(root, &mut record.rows);
    }
    Ok(record)
}

#[cfg(feature = "testing")]
pub(crate) fn has_details(root: &Path) -> bool {
    let details = read_or_default::<Details>(&root.join(STATE_FOLDER).join(DETAILS), FORMAT);
    details.is_ok_and(|details| details != Details::default())
}

/// Deletes the files, for good.
pub(super) fn remove(own: &Path) -> Result<(), Error> {
    if !exists(own) {
        return Ok(());
    }
    for name in FILES {
        if_present(fs::remove_file(own.join(name))).map_err(at(&own.join(name)))?;
    }
    sync_folder_if_able(own).map_err(at(own))
}

fn signers(own: &Path, release: Option<&Name>) -> Result<Vec<KeyId>, Error> {
    let mut keys = Vec::new();
    for file in [PREVIOUS_SIGNER, SIGNER] {
        let signer: Option<(Name, KeyId)> = read_or_default(&own.join(file), FORMAT)?;
        keys.extend(signer.filter(|(name, _)| Some(name) == release).map(|(_, key)| key));
    }
    Ok(keys)
}

impl Claim {
    fn shipped(self, path: &str, manifest: &Manifest, details: &Details) -> Shipped {
        match self {
            Self::Folder => Shipped::Folder,
            Self::Link => match manifest.get(path) {
                Some(Node::Link(target)) => Shipped::Link(target.clone()),
                // No link has an empty target, so whichever is there counts as the player's.
                _ => Shipped::Link(String::new()),
            },
            Self::File(digest, stamp) => {
                let changed = details.changed.get(path).copied();
                let stamp =
                    stamp.map(|(length, modified_nanos)| Stamp { length, modified_nanos, changed });
                Shipped::File(digest, stamp)
            }
        }
    }
}

impl Details {
    fn owner(&self, path: &str) -> Owner {
        if self.adopted.contains(path) {
            Owner::Player
        } else if self.written.contains(path) {
            Owner::Install
        } else {
            Owner::Unknown
        }
    }
}

#[cfg(test)]
mod tests {
    use ridgeline_durable::state_file;

    use super::*;

    #[test]
    fn the_signers_and_the_mark_of_a_download_are_read_and_their_files_then_deleted() {
        let root = tempfile::tempdir().unwrap();
        let own = root.path().join(STATE_FOLDER);
        fs::create_dir(&own).unwrap();
        state_file::write(&own.join("install"), 1, &(Some("/s/1"), 0_u8, 0_u8)).unwrap();
        let keys = [KeyId([1; 16]), KeyId([2; 16])];
        for (file, key) in ["signer.previous", "signer"].into_iter().zip(keys) {
            let body = [&b"\x01\x01\x04/s/1\x10"[..], &key.0].concat();
            fs::write(own.join(file), [&Hash::of(&body).0[..], &body].concat()).unwrap();
        }
        fs::write(own.join("passing"), "").unwrap();

        let record = Record::read(root.path()).unwrap();
        assert!(record.signers == keys && record.is_passing);
        record.write(root.path()).unwrap();
        assert_eq!(Record::read(root.path()).unwrap(), record);
        assert_eq!(fs::read_dir(own).unwrap().count(), 1);
    }
}
