//! What a release holds, and the rules that keep it inside its folder.

use std::collections::HashMap;
use std::fs::Metadata;
use std::path::{Component, Path};

use ridgeline_proof::limits::NAME_BYTES_MAX;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::limits::{ENTRIES_MAX, MANIFEST_BYTES_MAX};
use crate::{Content, LOCAL_FOLDER, Layout, Parts, STATE_FOLDER};

/// Why a manifest cannot be made or installed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    /// The bytes do not parse.
    #[error("the manifest is malformed")]
    Malformed,
    /// It is from a later version of Ridgeline.
    #[error("the manifest has format {0}, which needs a newer version of this program")]
    Format(u8),
    /// It is over [`MANIFEST_BYTES_MAX`].
    #[error("the manifest has {0} bytes, and the limit is {MANIFEST_BYTES_MAX}")]
    TooLarge(u64),
    /// It has over [`ENTRIES_MAX`] entries.
    #[error("the manifest has {0} paths, and the limit is {ENTRIES_MAX}")]
    TooManyEntries(usize),
    /// It is encrypted, and no secret was given.
    #[error("the release is secret, and no secret was given")]
    NoSecret,
    /// It is encrypted with another secret.
    #[error("the secret is wrong: the release was published with another")]
    WrongSecret,
    /// A path breaks a rule.
    #[error("a release cannot hold {0:?}: {1}")]
    Path(String, &'static str),
    /// Two paths are one on the player's disk.
    #[error("{0:?} and {1:?} would be the same file on this disk")]
    Collision(String, String),
}

/// What is at a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    /// A folder.
    Folder,
    /// A regular file.
    File {
        /// Whether it may be run.
        executable: bool,
        /// Its bytes.
        content: Content,
    },
    /// A symbolic link, with its target.
    Link(String),
}

impl Node {
    /// Its bytes, if it is a file.
    pub fn content(&self) -> Option<&Content> {
        match self {
            Self::File { content, .. } => Some(content),
            _ => None,
        }
    }
}

/// Whether a file may be run. `None` where the system has no such bit.
#[cfg_attr(not(unix), expect(unused_variables))]
pub fn is_executable(file: &Metadata) -> Option<bool> {
    #[cfg(unix)]
    return Some(std::os::unix::fs::MetadataExt::mode(file) & 0o100 != 0);
    #[cfg(not(unix))]
    return None;
}

/// A path or link target as a manifest spells it. `None` unless it is UTF-8.
pub fn portable(path: &Path) -> Option<String> {
    Some(path.to_str()?.replace(std::path::MAIN_SEPARATOR, "/"))
}

/// One path of a release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Relative, with `/` between its parts.
    pub path: String,
    /// What is there.
    pub node: Node,
}

/// A release's entries, in byte order of their paths. Every path and link stays inside the release,
/// and every parent is a [`Node::Folder`], so nothing is ever reached through a link.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    entries: Vec<Entry>,
    layout: Layout,
    parts: Option<Parts>,
}

impl Manifest {
    /// Checks the entries, which must be sorted.
    pub fn new(entries: Vec<Entry>) -> Result<Self, ManifestError> {
        Self::check_count(entries.len())?;
        let mut manifest = Self { entries: Vec::with_capacity(entries.len()), ..Self::default() };
        entries.into_iter().try_for_each(|entry| manifest.push(entry))?;
        Ok(manifest)
    }

    pub(crate) fn check_count(entries: usize) -> Result<(), ManifestError> {
        (entries <= ENTRIES_MAX).then_some(()).ok_or(ManifestError::TooManyEntries(entries))
    }

    /// Checks an entry against those before it, and adds it.
    pub(crate) fn push(&mut self, entry: Entry) -> Result<(), ManifestError> {
        if self.entries.last().is_some_and(|last| last.path >= entry.path) {
            return Err(ManifestError::Malformed);
        }
        self.check(&entry).map_err(|why| ManifestError::Path(entry.path.clone(), why))?;
        self.entries.push(entry);
        Ok(())
    }

    /// Says how the release is published, and checks that against the entries.
    pub fn with_layout(self, layout: Layout) -> Result<Self, ManifestError> {
        let sound = layout.fits(self.files().flat_map(|(_, content)| &content.chunks))
            && (!layout.single_file || self.files().count() == 1);
        sound.then_some(Self { layout, ..self }).ok_or(ManifestError::Malformed)
    }

    /// Says how the release is divided, and checks that against the entries.
    pub fn with_parts(self, parts: Option<Parts>) -> Result<Self, ManifestError> {
        if parts.as_ref().is_some_and(|parts| !parts.fits(&self)) {
            return Err(ManifestError::Malformed);
        }
        Ok(Self { parts, ..self })
    }

    /// How the release is divided, unless every install has all of it.
    pub fn parts(&self) -> Option<&Parts> {
        self.parts.as_ref()
    }

    /// How the release is published.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Every entry. A folder comes before what it holds.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The entries, to change and check again.
    pub fn into_entries(self) -> Vec<Entry> {
        self.entries
    }

    /// The regular files.
    pub fn files(&self) -> impl Iterator<Item = (&str, &Content)> {
        self.entries.iter().filter_map(|entry| match &entry.node {
            Node::File { content, .. } => Some((entry.path.as_str(), content)),
            _ => None,
        })
    }

    /// What is at `path`.
    pub fn get(&self, path: &str) -> Option<&Node> {
        Some(&self.entries[self.position(path)?].node)
    }

    /// The number of the entry that has `path`.
    pub fn position(&self, path: &str) -> Option<usize> {
        self.entries.binary_search_by(|entry| entry.path.as_str().cmp(path)).ok()
    }

    /// Checks that no two paths differ only in case or in how their accents are composed.
    pub fn check_folded(&self) -> Result<(), ManifestError> {
        let mut seen = HashMap::new();
        for Entry { path, .. } in &self.entries {
            if let Some(first) = seen.insert(folded(path), path) {
                return Err(ManifestError::Collision(first.clone(), path.clone()));
            }
        }
        Ok(())
    }

    fn has_folder(&self, path: &str) -> bool {
        // Most entries are beside the one before.
        let last = self.entries.last().and_then(|last| last.path.rsplit_once('/'));
        last.is_some_and(|(folder, _)| folder == path) || self.get(path) == Some(&Node::Folder)
    }

    fn check(&self, Entry { path, node }: &Entry) -> Result<(), &'static str> {
        if path.len() > NAME_BYTES_MAX {
            return Err("the path is too long");
        }
        // The other parts are those of its parent, which is an entry too.
        if !path.rsplit('/').take(1).all(is_plain_part) {
            return Err("a part of the path is not a plain file name on this system");
        }
        match path.rsplit_once('/') {
            _ if is_reserved(path) => return Err("an install keeps its state there"),
            Some((parent, _)) if !self.has_folder(parent) => {
                return Err("its parent is not a folder");
            }
            _ => {}
        }
        match node {
            Node::Link(target) => check_link(path, target),
            Node::File { content, .. } => {
                let sound = content.chunks.iter().all(|it| it.length > 0 && it.packed <= it.length);
                sound.then_some(()).ok_or("its chunks are malformed")
            }
            Node::Folder => Ok(()),
        }
    }
}

/// A `..` after a name could follow another link upward, so they may only come first.
fn check_link(path: &str, target: &str) -> Result<(), &'static str> {
    let parts: Vec<_> = target.split('/').filter(|part| !matches!(*part, "" | ".")).collect();
    let up = parts.iter().take_while(|part| **part == "..").count();
    if target.starts_with('/') || up > path.matches('/').count() {
        return Err("it is a link that points outside the release");
    }
    let plain = (1..=NAME_BYTES_MAX).contains(&target.len())
        && parts[up..].iter().all(|part| is_plain_part(part));
    plain.then_some(()).ok_or("a link's target must be any number of \"..\" and then plain names")
}

/// Whether an install may need `path` for itself. It asks its disk about other spellings.
fn is_reserved(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    name.eq_ignore_ascii_case(LOCAL_FOLDER) || (name == path && is_state_folder(name))
}

/// Whether some disk takes `name` for [`STATE_FOLDER`]. NTFS and FAT give that a short name too:
/// `RIDGEL~1` and so on, or after four of those, two letters and four hex digits before the tilde.
fn is_state_folder(name: &str) -> bool {
    let name = folded(name);
    let is_hashed = |it: &str| it.len() == 4 && it.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_short_name = |(stem, number): (&str, &str)| {
        matches!(number.as_bytes(), [b'1'..=b'9'])
            && (stem == "ridgel" || stem.strip_prefix("ri").is_some_and(is_hashed))
    };
    name == STATE_FOLDER || name.split_once('~').is_some_and(is_short_name)
}

fn is_plain_part(part: &str) -> bool {
    // Windows drops a final dot or space, and takes a colon for a drive or a stream.
    let foreign = cfg!(windows) && (part.ends_with(['.', ' ']) || part.contains(':'));
    let alone = Path::new(part).components().eq([Component::Normal(part.as_ref())]);
    alone && !foreign && !part.contains(char::is_control)
}

/// A spelling that is the same for paths that a case-insensitive disk takes for one.
pub fn folded(path: &str) -> String {
    if path.is_ascii() {
        return path.to_ascii_lowercase();
    }
    path.to_uppercase().to_lowercase().nfd().collect()
}
