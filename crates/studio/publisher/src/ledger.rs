//! The publisher's own record of what it has signed, which tells its names from a thief's.
//!
//! The file is a row of 16-byte cells: a format tag, then one fingerprint for each binding. A
//! fingerprint also says on what grounds its binding was recorded. A cell after a release's tag is
//! that release's mark. Version 0.5 takes both for fingerprints, which match nothing.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use ridgeline_config::Config;
use ridgeline_durable::{folder_of, if_present};
use ridgeline_proof::{Binding, FileId, Hash, Label, codec};
use ridgeline_release::ancestors::Mark;

type Cell = [u8; 16];

const TAG: Cell = *b"RLsigned/1\0\0\0\0\0\n";
const RELEASE_TAG: Cell = *b"RLrelease/1\0\0\0\0\n";

/// Why a machine counts a binding as the owner's, from the weakest grounds to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grounds {
    /// Its key was trusted as a whole. A thief may have had that key already.
    Trust,
    /// Version 0.3 or an earlier one recorded it, and did not say which of the other two applies.
    Unstated,
    /// This machine had its source, or the owner named it.
    Own,
}

/// The file, beside the publisher's keys. A machine with no key folder keeps none.
#[derive(Clone, Default)]
pub(crate) struct Ledger {
    path: Option<PathBuf>,
    /// What it had when [`Ledger::lacking`] first read it.
    earlier: Arc<OnceLock<Vouched>>,
}

impl Ledger {
    pub(crate) fn of(config: &Config, publisher: &Label) -> Self {
        config
            .key_folder()
            .map_or(Self::default(), |keys| Self::in_folder(&keys.folder_of(publisher)))
    }

    fn in_folder(folder: &Path) -> Self {
        Self { path: Some(folder.join("signed")), ..Self::default() }
    }

    /// Whether this machine has nowhere to keep a record.
    pub(crate) fn is_absent(&self) -> bool {
        self.path.is_none()
    }

    /// For messages about a failure to read or write.
    pub(crate) fn path(&self) -> &Path {
        self.path.as_deref().unwrap_or(Path::new(""))
    }

    /// Adds bindings whose sources this machine has. Blocks.
    pub(crate) fn record(&self, bindings: &[Binding]) -> io::Result<()> {
        self.record_on(Grounds::Own, bindings)
    }

    /// Adds bindings durably. Any number of processes may do so at once. Blocks.
    pub(crate) fn record_on(&self, grounds: Grounds, bindings: &[Binding]) -> io::Result<()> {
        self.append(bindings.iter().map(|binding| fingerprint(binding, grounds)))
    }

    /// Adds those of these releases that it lacks. Blocks.
    pub(crate) fn record_releases(&self, mut marks: Vec<Mark>) -> io::Result<()> {
        if !marks.is_empty() {
            let known = self.read()?.releases;
            marks.retain(|mark| !known.contains(mark));
        }
        if marks.is_empty() {
            return Ok(());
        }
        self.append(marks.into_iter().flat_map(|mark| [RELEASE_TAG, mark]))
    }

    fn append(&self, cells: impl Iterator<Item = Cell>) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        // With the key in the environment, nothing else makes the folder.
        fs::create_dir_all(folder_of(path))?;
        let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
        file.lock()?;
        let length = file.metadata()?.len();
        // A crash may have left part of a cell, which is written over.
        let whole = length - length % size_of::<Cell>() as u64;
        file.seek(SeekFrom::Start(whole))?;
        let tag = (whole == 0).then_some(TAG);
        let cells: Vec<_> = tag.into_iter().chain(cells).collect();
        file.write_all(cells.as_flattened())?;
        file.unlock()?;
        file.sync_all()
    }

    /// Those that no earlier run has recorded as this machine's own. Blocks.
    pub(crate) fn lacking(&self, mut bindings: Vec<Binding>) -> Vec<Binding> {
        let earlier = || self.earlier.get_or_init(|| self.read().unwrap_or_default());
        bindings.retain(|binding| earlier().grounds(binding) != Some(Grounds::Own));
        bindings
    }

    /// Reads the whole record. Blocks.
    pub(crate) fn read(&self) -> io::Result<Vouched> {
        let bytes =
            self.path.as_ref().map_or(Ok(None), |it| if_present(fs::read(it)))?.unwrap_or_default();
        let mut cells = match bytes.as_chunks().0 {
            [] => Vec::new(),
            [TAG, cells @ ..] => cells.to_vec(),
            _ => return Err(io::Error::other("it is damaged, or from another version")),
        };
        let tagged = cells.windows(2).filter(|pair| pair[0] == RELEASE_TAG);
        let releases = tagged.map(|pair| pair[1]).collect();
        cells.sort_unstable();
        Ok(Vouched { cells, releases })
    }
}

/// Tells the places that keep records apart, so that an undo can show which names came from
/// which. It is a hash of the host's name and of where the keys are.
pub(crate) fn machine_mark(config: &Config) -> u64 {
    let place = config.keys.as_deref().unwrap_or(config.path());
    let place = std::path::absolute(place).unwrap_or_else(|_| place.to_owned());
    let host = gethostname::gethostname();
    let hash =
        Hash::of(&codec::encode(&(host.as_encoded_bytes(), place.as_os_str().as_encoded_bytes())));
    u64::from_le_bytes(std::array::from_fn(|at| hash.0[at]))
}

/// What a machine has a record of signing.
#[derive(Default)]
pub struct Vouched {
    cells: Vec<Cell>,
    releases: BTreeSet<Mark>,
}

impl Vouched {
    /// The releases that players may have files of that were shipped once.
    pub(crate) fn releases(&self) -> &BTreeSet<Mark> {
        &self.releases
    }

    /// Whether the owner bound this name to this content in these trees, under any key.
    pub fn contains(&self, binding: &Binding) -> bool {
        self.grounds(binding).is_some()
    }

    /// The strongest grounds on which it has such a binding.
    pub fn grounds(&self, binding: &Binding) -> Option<Grounds> {
        let has =
            |grounds: &Grounds| self.cells.binary_search(&fingerprint(binding, *grounds)).is_ok();
        [Grounds::Own, Grounds::Unstated, Grounds::Trust].into_iter().find(has)
    }
}

fn fingerprint(binding: &Binding, grounds: Grounds) -> Cell {
    let file = FileId::of(binding);
    let trees: Vec<_> = binding.trees.iter().map(|tree| (tree.root, tree.leaves)).collect();
    let mut bytes = codec::encode(&(file, binding.first_leaf, trees));
    bytes.extend_from_slice(match grounds {
        Grounds::Trust => b"trust",
        Grounds::Unstated => b"",
        Grounds::Own => b"own",
    });
    let hash = Hash::of(&bytes);
    std::array::from_fn(|at| hash.0[at])
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::TestKey;

    use super::*;

    fn binding(key: u32, name: &str, bytes: &[u8]) -> Binding {
        Binding::clone(&TestKey::new("studio", key).sign_file(name, bytes).file)
    }

    #[test]
    fn it_vouches_for_the_same_trees_under_any_key_and_for_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::in_folder(folder.path());
        let ours = binding(0, "/studio/a", b"ours");
        assert!(!ledger.read().unwrap().contains(&ours));
        ledger.record(std::slice::from_ref(&ours)).unwrap();
        let vouched = ledger.read().unwrap();
        assert!(vouched.contains(&binding(1, "/studio/a", b"ours")));
        let forged = binding(0, "/studio/a", b"evil");
        assert!(!vouched.contains(&forged));
        assert!(!vouched.contains(&Binding { trees: forged.trees, ..ours }));
    }

    #[test]
    fn it_keeps_the_strongest_grounds_of_each_binding() {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::in_folder(folder.path());
        let ours = [binding(0, "/studio/a", b"ours")];
        for grounds in [Grounds::Trust, Grounds::Unstated, Grounds::Own] {
            ledger.record_on(grounds, &ours).unwrap();
            ledger.record_on(Grounds::Trust, &ours).unwrap();
            assert_eq!(ledger.read().unwrap().grounds(&ours[0]), Some(grounds));
        }
    }

    #[test]
    fn a_release_is_recorded_once_among_the_bindings() {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::in_folder(folder.path());
        let ours = [binding(0, "/studio/a", b"a")];
        ledger.record_releases(vec![[1; 16]]).unwrap();
        ledger.record(&ours).unwrap();
        ledger.record_releases(vec![[1; 16], [2; 16]]).unwrap();
        let vouched = ledger.read().unwrap();
        assert_eq!(*vouched.releases(), [[1; 16], [2; 16]].into());
        assert!(vouched.contains(&ours[0]));
        assert_eq!(vouched.cells.len(), 5);
    }

    #[test]
    fn a_torn_end_spoils_no_other_record() {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::in_folder(folder.path());
        let bindings = [binding(0, "/studio/a", b"a"), binding(0, "/studio/b", b"b")];
        ledger.record(&bindings[..1]).unwrap();
        File::options().append(true).open(ledger.path()).unwrap().write_all(b"torn").unwrap();
        ledger.record(&bindings[1..]).unwrap();
        let vouched = ledger.read().unwrap();
        assert!(bindings.iter().all(|binding| vouched.contains(binding)));
    }
}
