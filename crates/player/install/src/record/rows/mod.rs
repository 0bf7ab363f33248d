//! The record of an install: which release and game it is, and one row for each of its paths.

mod adoption;
mod first_format;

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::{ErrorKind, Read};
use std::path::{Component, Path};
use std::time::UNIX_EPOCH;

use ridgeline_durable::state_file;
use ridgeline_proof::limits::NAME_BYTES_MAX;
use ridgeline_proof::{Hash, KeyId, Label, Name};
use ridgeline_release::{Manifest, Node, STATE_FOLDER};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::first_format::FILES as FIRST_FORMAT_FILES;
#[cfg(feature = "testing")]
pub(crate) use self::first_format::has_details;
use crate::base::error::{Error, at};
use crate::base::files::replace_file;
use crate::base::inode;
use crate::base::names::{MANIFEST, RECORD};
use crate::record::game::Game;
use crate::record::parts::Selection;

pub(crate) const FORMAT: u8 = 2;

/// A file with the stamp that it had when it was last checked is not read again, if it is to stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub length: u64,
    modified_nanos: u128,
    /// See [`inode::changed`].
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

    /// Whether `now` shows no write since this stamp. A rename leaves that much of it.
    pub fn shows_no_write_until(&self, now: &Self) -> bool {
        self.length == now.length && self.modified_nanos == now.modified_nanos
    }

    /// Makes it vouch for no file.
    pub fn distrust(&mut self) {
        self.changed = None;
    }

    /// The stamp once we have moved the file to `path`, or changed its mode there.
    pub fn renewed(self, path: &Path) -> Self {
        Self { changed: time_of_change(path), ..self }
    }
}

/// What a release has at a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shipped {
    Folder,
    /// A link with this target.
    Link(String),
    /// A file with this digest, and its stamp when it was last seen to have it.
    File(Hash, Option<Stamp>),
}

impl Shipped {
    pub fn of(node: &Node, stamp: Option<Stamp>) -> Self {
        match node {
            Node::Folder => Self::Folder,
            Node::Link(target) => Self::Link(target.clone()),
            Node::File { content, .. } => Self::File(content.digest, stamp),
        }
    }
}

/// Who put a release's bytes at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Owner {
    /// An update did. Nothing else is ever deleted without a copy.
    Install,
    /// They were there before a release had them, as when a mod is bundled.
    Player,
    /// Version 0.3.0 and earlier did not record it, or the record was damaged. So it may be the player's.
    Unknown,
    /// An update did, but for what may be another game than the next release's. Only an unfinished record has this.
    EarlierGame,
}

/// What is at a path, unless it has been changed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placed {
    pub owner: Owner,
    pub shipped: Shipped,
}

/// All that is known of one path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub placed: Option<Placed>,
    /// What an unfinished commit meant to put there.
    pub incoming: Option<Box<Shipped>>,
    /// Always `None`. The format has room for a part here, but a path can be in several.
    pub part: Option<Label>,
}

impl Row {
    pub fn placed(owner: Owner, shipped: Shipped) -> Self {
        Self { placed: Some(Placed { owner, shipped }), ..Self::default() }
    }

    pub fn shipped(&self) -> Option<&Shipped> {
        self.placed.as_ref().map(|placed| &placed.shipped)
    }

    pub fn stamp_mut(&mut self) -> Option<&mut Stamp> {
        match &mut self.placed.as_mut()?.shipped {
            Shipped::File(_, stamp) => stamp.as_mut(),
            _ => None,
        }
    }
}

/// A path that has no row is the player's.
pub(crate) type Rows = BTreeMap<String, Row>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record<R = Rows> {
    /// The release of the latest commit that began.
    pub release: Option<Name>,
    /// The key that had signed it then. Version 0.2.0 recorded none, and 0.3 may have left two.
    pub signers: Vec<KeyId>,
    pub game: Game,
    /// That commit has not ended, so the files may be of two releases.
    pub is_unfinished: bool,
    /// That commit was a download's, which deletes the record when it ends.
    pub is_passing: bool,
    /// A list of pairs has the same encoding as a map, and is quicker to decode.
    pub rows: R,
    /// Last, since a record that knows of no parts ends before it.
    #[serde(skip_serializing_if = "Selection::is_blank", deserialize_with = "Selection::or_blank")]
    pub parts: Selection,
}

impl Record {
    /// Whether none was ever written here. A damaged one reads as empty too.
    pub fn is_absent(root: &Path) -> bool {
        let own = root.join(STATE_FOLDER);
        !first_format::exists(&own) && matches!(own.join(RECORD).try_exists(), Ok(false))
    }

    /// The record of the install at `root`. If that is damaged, it has no release, and the paths of
    /// the last manifest.
    pub fn read(root: &Path) -> Result<Self, Error> {
        let own = root.join(STATE_FOLDER);
        // Writing deletes those files, so any that exist are the later ones.
        let mut record = if first_format::exists(&own) {
            // A launcher that writes those knows nothing of parts, and leaves our record as it was.
            let ours: Record<Vec<(String, Row)>> =
                read_or_default(&own.join(RECORD), FORMAT).unwrap_or_default();
            Self { parts: ours.parts.undivided(), ..first_format::read(root)? }
        } else {
            let listed: Record<Vec<_>> = read_or_default(&own.join(RECORD), FORMAT)?;
            let Record { release, signers, game, is_unfinished, is_passing, rows, parts } = listed;
            let rows = Rows::from_iter(rows);
            let mut record =
                Self { release, signers, game, is_unfinished, is_passing, rows, parts };
            forget_times_of(&own.join(RECORD), record.rows.values_mut());
            record
        };
        // Root may be reading a record that the install's owner has written.
        record.rows.retain(|path, _| stays_inside(path));
        if record.release.is_none() {
            let manifest = read_manifest(&own.join(MANIFEST));
            for entry in manifest.into_entries() {
                let row = Row::placed(Owner::Unknown, Shipped::of(&entry.node, None));
                record.rows.insert(entry.path, row);
            }
        }
        Ok(record)
    }

    /// The release that [`Record::read`] will probably give, from the record's first bytes alone. Nothing is checked.
    pub fn guess_release(root: &Path) -> Option<Name> {
        let header = state_file::encode(FORMAT, &()).len();
        let file = fs::File::open(root.join(STATE_FOLDER).join(RECORD)).ok()?;
        let mut start = Vec::new();
        file.take((header + 2 * NAME_BYTES_MAX) as u64).read_to_end(&mut start).ok()?;
        postcard::from_bytes(start.get(header..)?).ok()?
    }

    pub fn write(&self, root: &Path) -> Result<(), Error> {
        let own = root.join(STATE_FOLDER);
        replace_file(&own.join(RECORD), &state_file::encode(FORMAT, self))?;
        first_format::remove(&own)
    }

    /// Writes it, unless it is the `stored` one and that is in today's format.
    pub fn write_unless(&self, stored: &Self, root: &Path) -> Result<(), Error> {
        if self == stored && !first_format::exists(&root.join(STATE_FOLDER)) {
            return Ok(());
        }
        self.write(root)
    }

    /// Gives up the right to delete the files that `next` changes or drops, so that they are kept.
    /// Says whether there are any.
    pub fn disown_files_changed_by(&mut self, next: &Manifest) -> bool {
        let mut has_any = false;
        for (path, row) in &mut self.rows {
            if let Some(Placed { owner: owner @ Owner::Install, shipped: Shipped::File(digest, _) }) =
                &mut row.placed
                && !matches!(next.get(path), Some(Node::File { content, .. }) if content.digest == *digest)
            {
                *owner = Owner::EarlierGame;
                has_any = true;
            }
        }
        has_any
    }

    /// Whether the folder at `root` has a record, though perhaps a damaged one.
    pub fn exists(root: &Path) -> bool {
        let own = root.join(STATE_FOLDER);
        own.join(RECORD).exists() || first_format::exists(&own)
    }
}

/// A disk's clock ticks coarsely, so a file that changed in the tick in which its stamp was written
/// to `path` could change again and keep its time. Such times are left out.
pub(crate) fn forget_times_of<'a>(path: &Path, rows: impl Iterator<Item = &'a mut Row>) {
    let written = time_of_change(path);
    for stamp in rows.filter_map(Row::stamp_mut) {
        stamp.changed.take_if(|changed| Some(*changed) == written);
    }
}

pub(crate) fn stays_inside(path: &str) -> bool {
    Path::new(path).components().all(|part| matches!(part, Component::Normal(_)))
}

fn time_of_change(path: &Path) -> Option<i128> {
    inode::changed(path, &path.symlink_metadata().ok()?)
}

/// A manifest that the install has kept. One that is missing or damaged counts as empty.
pub(crate) fn read_manifest(path: &Path) -> Manifest {
    Manifest::decode(&fs::read(path).unwrap_or_default()).unwrap_or_default()
}

/// Reads one of an install's state files. A damaged one counts as none.
pub(crate) fn read_or_default<T>(path: &Path, format: u8) -> Result<T, Error>
where
    T: DeserializeOwned + Default,
{
    match state_file::read(path, format) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(T::default()),
        value => Ok(value.map_err(at(path))?.unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_release_is_guessed_from_the_start_of_a_long_record() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(STATE_FOLDER)).unwrap();
        let release: Option<Name> = "/studio/1".parse().ok();
        let rows = (0..10_000).map(|number| (number.to_string(), Row::default())).collect();
        Record { release: release.clone(), rows, ..Record::default() }.write(root.path()).unwrap();
        assert_eq!(Record::guess_release(root.path()), release);
    }

    #[test]
    fn a_forged_record_gives_no_path_outside_the_install() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(STATE_FOLDER)).unwrap();
        let paths = ["..", "../other", "/etc", "data", "data/..", "data/../..", "data/..a"];
        let rows = paths.map(|path| (path.into(), Row::placed(Owner::Install, Shipped::Folder)));
        Record { rows: rows.into(), ..Record::default() }.write(root.path()).unwrap();
        let read = Record::read(root.path()).unwrap();
        assert_eq!(Vec::from_iter(read.rows.keys()), ["data", "data/..a"]);
    }
}
