//! What a folder holds, found without reading any file, but for the first bytes on Windows.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ridgeline_proof::{Hash, Name, NameError};
use walkdir::WalkDir;

use crate::{
    Content, Entry, LOCAL_FOLDER, Manifest, ManifestError, Node, Parts, STATE_FOLDER, Stamp,
    file_digest, is_executable, portable,
};

/// Why a folder cannot be a release.
#[derive(Debug, thiserror::Error)]
pub enum DraftError {
    /// A file cannot be read, or is not a file, folder or link with a UTF-8 name.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, io::Error),
    /// A block or a delta cannot be written.
    #[error("cannot write a temporary file (set TMPDIR to a disk with room): {0}")]
    Temporary(io::Error),
    /// A path makes no valid name.
    #[error("a release cannot hold {0:?}: {1}")]
    Name(String, NameError),
    /// A public release was to have a delta from a secret one.
    #[error("{0} is secret, and a delta from it to a public release would show parts of it")]
    SecretBase(Name),
    /// A path or link breaks a manifest's rules.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
}

/// The paths of a folder that is to be a release. They keep a [`Manifest`]'s rules.
#[derive(Clone, Debug)]
pub struct Listing {
    folder: PathBuf,
    outline: Manifest,
    /// One for each entry. Folders and links have the default.
    stamps: Vec<Stamp>,
    reclaimed: Vec<u32>,
}

impl Listing {
    /// Lists `folder`, apart from an install's own state. `leave_out` is given each relative path
    /// and whether it is a folder; a folder that is left out is not entered.
    pub fn read(
        folder: &Path,
        mut leave_out: impl FnMut(&Path, bool) -> bool,
    ) -> Result<Self, DraftError> {
        let walk = WalkDir::new(folder).min_depth(1).into_iter().filter_entry(|found| {
            let path = found.path().strip_prefix(folder).expect("the walk began there");
            path != Path::new(STATE_FOLDER)
                && !path.ends_with(LOCAL_FOLDER)
                && !leave_out(path, found.file_type().is_dir())
        });
        let mut entries = Vec::new();
        for found in walk {
            let path = found
                .map_err(|error| {
                    DraftError::Read(error.path().unwrap_or(folder).into(), error.into())
                })?
                .into_path();
            entries.push(describe(folder, &path).map_err(|cause| DraftError::Read(path, cause))?);
        }
        entries.sort_unstable_by(|(a, _), (b, _)| a.path.cmp(&b.path));
        let (entries, stamps) = entries.into_iter().unzip();
        let outline = Manifest::new(entries)?;
        Ok(Self { folder: folder.to_owned(), outline, stamps, reclaimed: Vec::new() })
    }

    /// Lists one file, as if it were alone in its folder.
    pub fn of_file(path: &Path) -> Result<Self, DraftError> {
        let unreadable = |cause| DraftError::Read(path.into(), cause);
        let path = fs::canonicalize(path).map_err(unreadable)?;
        let folder = path.parent().unwrap_or(&path).to_owned();
        let (entry, stamp) = describe(&folder, &path).map_err(unreadable)?;
        let outline = Manifest::new(vec![entry])?;
        Ok(Self { folder, outline, stamps: vec![stamp], reclaimed: Vec::new() })
    }

    /// Divides the release. The entries are those of the outline.
    pub fn with_parts(self, parts: Parts) -> Result<Self, DraftError> {
        Ok(Self { outline: self.outline.with_parts(Some(parts))?, ..self })
    }

    /// Says which entries of the outline the release [reclaims](crate::reclaimed).
    pub fn with_reclaimed(self, reclaimed: Vec<u32>) -> Self {
        Self { reclaimed, ..self }
    }

    /// Those entries.
    pub fn reclaimed(&self) -> &[u32] {
        &self.reclaimed
    }

    /// The folder that was listed.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The release's manifest, with every file's content still empty.
    pub fn outline(&self) -> &Manifest {
        &self.outline
    }

    /// The length of each entry of the outline.
    pub fn lengths(&self) -> impl Iterator<Item = u64> {
        self.stamps.iter().map(|stamp| stamp.length)
    }

    /// The path and length of each regular file.
    pub fn files(&self) -> impl Iterator<Item = (&str, u64)> {
        let entries = self.outline.entries().iter().zip(self.lengths());
        let files = entries.filter(|(entry, _)| matches!(entry.node, Node::File { .. }));
        files.map(|(entry, length)| (entry.path.as_str(), length))
    }

    /// The first path that was added, removed or changed between this listing and a `later` one.
    pub fn first_change<'a>(&'a self, later: &'a Self) -> Option<&'a str> {
        let [mut then, mut now] =
            [self, later].map(|it| it.outline.entries().iter().zip(&it.stamps));
        let pairs = std::iter::repeat_with(|| [then.next(), now.next()]);
        let differing =
            pairs.take_while(|pair| pair.iter().any(Option::is_some)).find(|[a, b]| {
                !a.zip(*b).is_some_and(|(then, now)| then.0 == now.0 && then.1.is_like(now.1))
            })?;
        differing.into_iter().flatten().map(|(entry, _)| entry.path.as_str()).min()
    }

    /// Reads each file again, and gives the first path that no longer has the content that `made`
    /// lists for it. Blocks.
    pub fn first_rewritten<'a>(&self, made: &'a Manifest) -> Result<Option<&'a str>, DraftError> {
        let check = |(path, content): (&'a str, &Content)| {
            let file = self.folder.join(path);
            match file_digest(&file, content.length()) {
                Ok(digest) if digest == content.digest => None,
                Ok(_) => Some(Ok(path)),
                Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => Some(Ok(path)),
                Err(cause) => Some(Err(DraftError::Read(file, cause))),
            }
        };
        Vec::from_iter(made.files()).into_par_iter().find_map_first(check).transpose()
    }
}

fn describe(folder: &Path, path: &Path) -> io::Result<(Entry, Stamp)> {
    let text = |path: &Path| portable(path).ok_or(io::Error::other("its name is not UTF-8"));
    let metadata = fs::symlink_metadata(path)?;
    let (node, stamp) = if metadata.is_dir() {
        (Node::Folder, Stamp::default())
    } else if metadata.is_symlink() {
        (Node::Link(text(&fs::read_link(path)?)?), Stamp::default())
    } else if metadata.is_file() {
        let content = Content { digest: Hash::ZERO, chunks: Vec::new() };
        let executable = is_executable(&metadata).unwrap_or_else(|| is_a_unix_program(path));
        (Node::File { executable, content }, Stamp::of(&metadata))
    } else {
        return Err(io::Error::other("it is not a file, a folder or a link"));
    };
    let path = text(path.strip_prefix(folder).expect("the walk began there"))?;
    Ok((Entry { path, node }, stamp))
}

/// For a system that has no executable bit: whether the file begins as a script, or as a program of Linux or macOS.
fn is_a_unix_program(path: &Path) -> bool {
    // A universal Mach-O file begins like a Java class, whose version is never this low.
    const STARTS: [&[u8]; 5] =
        [b"#!/", b"#! /", b"\x7fELF", b"\xcf\xfa\xed\xfe", b"\xca\xfe\xba\xbe\0\0\0\x02"];
    let mut start = Vec::new();
    // A file that cannot be read is reported when it is published.
    let _ = fs::File::open(path).and_then(|file| file.take(8).read_to_end(&mut start));
    STARTS.iter().any(|known| start.starts_with(known))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_linux_games_programs_are_marked_where_no_bit_says_so() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("game");
        for (bytes, is_program) in [
            (&b"\x7fELF\x02\x01\x01\0\0"[..], true),
            (b"#!/bin/sh\n", true),
            (b"MZ", false),
            (b"\xca\xfe\xba\xbe\0\0\0\x34", false),
            (b"", false),
        ] {
            fs::write(&path, bytes).unwrap();
            assert_eq!(is_a_unix_program(&path), is_program);
            let node = describe(folder.path(), &path).unwrap().0.node;
            let is_marked = matches!(node, Node::File { executable: true, .. });
            assert_eq!(is_marked, is_program && cfg!(windows));
        }
    }
}
