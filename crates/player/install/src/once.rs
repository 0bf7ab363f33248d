//! Files that are shipped once, and are then the player's.
//!
//! They have no row in the record. `.ridgeline/once` remembers where each came from, for two reasons. One
//! that the player has changed stays theirs in a rollback to a release that ships it as any other file. And a
//! thief's must go, though no later release knows of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use ridgeline_durable::{if_present, state_file};
use ridgeline_proof::Hash;
use ridgeline_release::{Content, Manifest, Node, STATE_FOLDER};
use serde::{Deserialize, Serialize};

use crate::call::Trust;
use crate::error::{Error, at};
use crate::links::Links;
use crate::provenance::{Marker, Provenance, Source};
use crate::record::{Owner, Record, Row, Shipped, read_or_default};
use crate::site::{ONCE, replace_file};
use crate::survey::digest;

const FORMAT: u8 = 1;

/// Bytes that a release has had at a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Origin {
    source: Source,
    digest: Hash,
    length: u64,
    owner: Owner,
}

impl Origin {
    fn new(source: &Source, content: &Content, owner: Owner) -> Self {
        Self { source: source.clone(), digest: content.digest, length: content.length(), owner }
    }
}

/// What each such file has, unless the player has changed it. They are stored before a commit, so a file
/// that is being replaced has two.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origins {
    files: BTreeMap<String, Vec<Origin>>,
    /// The latest release that marked them.
    pub marker: Option<Marker>,
}

impl Origins {
    pub fn path(root: &Path) -> PathBuf {
        root.join(STATE_FOLDER).join(ONCE)
    }

    pub fn read(root: &Path) -> Result<Self, Error> {
        let mut origins: Self = read_or_default(&Self::path(root), FORMAT)?;
        origins.files.retain(|path, _| crate::record::stays_inside(path));
        Ok(origins)
    }

    pub fn write(&self, root: &Path) -> Result<(), Error> {
        let path = Self::path(root);
        if self.files.is_empty() {
            return if_present(fs::remove_file(&path)).map(drop).map_err(at(&path));
        }
        if Self::read(root)? == *self {
            return Ok(());
        }
        replace_file(&path, &state_file::encode(FORMAT, self))
    }

    /// Whether an update has written a file at `path`, and not only found one.
    pub fn was_written(&self, path: &str) -> bool {
        self.files.get(path).into_iter().flatten().any(|origin| origin.owner == Owner::Install)
    }

    /// The paths that `wanted` ships as any file, and whose files may be those of any release before `old`.
    /// Version 0.4.0 did not note which had written them.
    pub fn untraced(
        &self,
        root: &Path,
        trust: Trust,
        old: Option<&Manifest>,
        wanted: &Manifest,
    ) -> BTreeSet<String> {
        let marked = self.files.keys().map(String::as_str);
        let mut paths =
            BTreeSet::from_iter(marked.chain(old.into_iter().flat_map(Manifest::shipped_once)));
        for path in wanted.shipped_once() {
            paths.remove(path);
        }
        let is_unknown = |path: &str| {
            let full = root.join(path);
            let digest = full.symlink_metadata().ok().and_then(|found| digest_of(&full, &found));
            let mut origins = self.files.get(path).into_iter().flatten();
            digest.is_some_and(|digest| origins.all(|origin| origin.digest != digest))
        };
        // Such a file that differs from its notes has nearly always been edited.
        paths.retain(|path| trust == Trust::Nothing || !self.was_written(path));
        paths.retain(|path| wanted.get(path).is_some() && is_unknown(path));
        paths.into_iter().map(String::from).collect()
    }

    pub fn sources_mut(&mut self) -> impl Iterator<Item = &mut Source> {
        let of_files = self.files.values_mut().flatten().map(|origin| &mut origin.source);
        of_files.chain(self.marker.as_mut().map(|marker| &mut marker.source))
    }
}

/// What one call does with such files.
#[derive(Debug, Default)]
pub(crate) struct Once {
    /// To be stored before the commit.
    pub origins: Origins,
    /// Those that are there, and are left alone.
    pub staying: BTreeSet<String>,
    /// Those that the commit writes, unless the game does so first.
    pub missing: BTreeSet<String>,
    /// Those that are replaced or removed as any other file is, by these rows.
    pub reclaimed: BTreeMap<String, Row>,
    /// Those that have no row once the commit has ended.
    pub shipped: BTreeSet<String>,
}

/// All that decides it.
pub(crate) struct Facts<'a> {
    pub root: &'a Path,
    pub links: &'a Links,
    pub record: &'a Record,
    /// The installed release's manifest, if it may ship anything once.
    pub old: Option<&'a Manifest>,
    /// The wanted release's manifest.
    pub whole: &'a Manifest,
    /// The chosen parts of that.
    pub wanted: &'a Manifest,
    pub provenance: &'a Provenance,
}

/// Which releases ship one path once.
struct Marks {
    /// The wanted one does.
    is_once: bool,
    /// A later one may.
    is_rollback: bool,
}

impl Facts<'_> {
    /// Blocks.
    pub fn decide(&self, Origins { files: mut known, marker }: Origins) -> Once {
        let was_once = BTreeSet::from_iter(self.old.into_iter().flat_map(Manifest::shipped_once));
        let mut once = Once::default();
        once.origins.marker = marker;
        once.shipped.extend(self.whole.shipped_once().map(String::from));
        for path in self.whole.shipped_once().chain(was_once.iter().copied()) {
            known.entry(path.into()).or_default();
        }
        for (path, mut origins) in known {
            let is_once = once.shipped.contains(&path);
            let was_once = was_once.contains(path.as_str());
            let row = self.row_of(&path, was_once, &origins);
            let content = self.wanted.get(&path).and_then(Node::content);
            let full = self.root.join(&path);
            let found = full.symlink_metadata().ok();
            if row.is_some() && !is_once {
                continue;
            }
            if found.is_none() {
                origins.clear();
            }
            let mut is_written = found.is_none();
            let is_no_file =
                |it: Option<&Shipped>| matches!(it, Some(Shipped::Folder | Shipped::Link(_)));
            let incoming = row.and_then(|row| row.incoming.as_deref());
            let has_come_in =
                is_no_file(incoming) && found.as_ref().is_some_and(|it| !it.is_file());
            let has_made_way = matches!(incoming, Some(Shipped::File(..)))
                && found.as_ref().is_some_and(fs::Metadata::is_file);
            if (is_no_file(row.and_then(Row::shipped)) && !has_made_way) || has_come_in {
                // What is there is the last release's, and makes way as for any file.
                is_written = true;
            } else if let Some(found) = found.filter(|_| !self.links.hide(&path)) {
                let digest = std::cell::LazyCell::new(|| digest_of(&full, &found));
                if let Some(row) = row {
                    self.add_origin_of_row(row, found.len(), || *digest, &mut origins);
                }
                if origins.is_empty() {
                    origins.extend(self.likely_origin(&path, was_once));
                }
                let is_rollback =
                    self.provenance.is_rollback && !(was_once && self.provenance.goes_forward);
                let marks = Marks { is_once, is_rollback };
                match self.reclaim(&origins, found.len(), || *digest, content, marks) {
                    Some(row) => _ = once.reclaimed.insert(path.clone(), row),
                    None => _ = once.staying.insert(path.clone()),
                }
                is_written = once.reclaimed.contains_key(&path);
            } else if is_once {
                once.missing.insert(path.clone());
            }
            if let Some(content) = content.filter(|_| is_once && is_written) {
                add(&mut origins, Origin::new(&self.provenance.wanted, content, Owner::Install));
            }
            if !origins.is_empty() {
                once.origins.files.insert(path, origins);
            }
        }
        once
    }

    /// The row, if it shows that the install has the path as any other.
    fn row_of(&self, path: &str, was_once: bool, origins: &[Origin]) -> Option<&Row> {
        let row = self.record.rows.get(path)?;
        // Version 0.4.0 left a row for such a file, and a damaged record has one for every path.
        let is_left_over = was_once && !self.record.is_unfinished;
        let is_a_guess = row.placed.as_ref().is_some_and(|placed| placed.owner == Owner::Unknown);
        if is_left_over || (is_a_guess && !origins.is_empty()) { None } else { Some(row) }
    }

    /// Notes where a file came from that was not shipped once so far.
    fn add_origin_of_row(
        &self,
        row: &Row,
        length: u64,
        digest: impl Fn() -> Option<Hash>,
        origins: &mut Vec<Origin>,
    ) {
        let Some(source) = self.provenance.installed.clone() else { return };
        if self.provenance.disowned.contains(&source) && !origins.is_empty() {
            // It has taken the place of one that was shipped once, and is the thief's even if the game has saved it since.
            if let Some(digest) = digest() {
                add(origins, Origin { source, digest, length, owner: Owner::Player });
            }
        } else if let Some(&Shipped::File(incoming, _)) = row.incoming.as_deref()
            && digest() == Some(incoming)
        {
            add(origins, Origin { source, digest: incoming, length, owner: Owner::Install });
        } else if let Some(placed) = &row.placed
            && let Shipped::File(digest, _) = placed.shipped
            // An unfinished record names the next release, but may have the last one's rows.
            && (origins.is_empty() || !self.record.is_unfinished)
        {
            add(origins, Origin { source, digest, length, owner: placed.owner });
        }
    }

    /// For a file that version 0.4.0 wrote, or that the player had first.
    fn likely_origin(&self, path: &str, was_once: bool) -> Option<Origin> {
        let (source, manifest) = match was_once {
            true => (self.provenance.installed.as_ref()?, self.old?),
            false => (&self.provenance.wanted, self.whole),
        };
        Some(Origin::new(source, manifest.get(path)?.content()?, Owner::Player))
    }

    /// The row for a file of this length and digest, unless it is the player's.
    fn reclaim(
        &self,
        origins: &[Origin],
        length: u64,
        digest: impl Fn() -> Option<Hash>,
        wanted: Option<&Content>,
        Marks { is_once, is_rollback }: Marks,
    ) -> Option<Row> {
        let is_disowned = |origin: &Origin| self.provenance.disowned.contains(&origin.source);
        let is_from = |origin: &&Origin| origin.length == length && digest() == Some(origin.digest);
        let is_wanted =
            || wanted.is_some_and(|it| it.length() == length && digest() == Some(it.digest));
        let row = |owner| {
            let row = digest().map(|digest| Row::placed(owner, Shipped::File(digest, None)));
            Some(row.unwrap_or_default())
        };
        if wanted.is_some() && !is_once {
            return match origins.iter().find(is_from) {
                Some(origin) => row(origin.owner),
                None if !is_rollback || is_wanted() => row(Owner::Player),
                None if digest().is_some_and(|it| self.provenance.defaults.contains(&it)) => {
                    row(Owner::Player)
                }
                None => None,
            };
        }
        let is_a_thiefs = origins.iter().any(|origin| is_disowned(origin) && is_from(&origin))
            && origins.iter().filter(is_from).all(is_disowned)
            && !is_wanted();
        if is_a_thiefs { row(Owner::Player) } else { None }
    }
}

fn add(origins: &mut Vec<Origin>, origin: Origin) {
    if !origins.contains(&origin) {
        origins.push(origin);
    }
}

fn digest_of(path: &Path, found: &fs::Metadata) -> Option<Hash> {
    if found.is_file() { File::open(path).and_then(digest).ok() } else { None }
}
