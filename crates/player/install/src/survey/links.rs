//! Decides which of the player's links stand for folders of the install. Any other is in the way.
//!
//! A player may move a folder to another disk and link it. But a hostile release must not reach their
//! documents by naming a link to those, and two of the install's paths must never be one.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::path::{Component, Path, PathBuf};

use ridgeline_release::{LOCAL_FOLDER, Manifest, ManifestError, Node, STATE_FOLDER, portable};
use walkdir::{DirEntry, WalkDir};

use crate::base::error::{Error, at};
use crate::base::files::digest;
use crate::base::inode::mount_of;
use crate::base::inode::{Identity, identity};
use crate::record::marks::Marks;
use crate::record::rows::{Row, Rows, Shipped};
use crate::record::site::check_link;

/// The links that are where the install has a folder, or is to have one.
#[derive(Debug, Default)]
pub(crate) struct Links {
    pub followed: BTreeSet<String>,
    others: BTreeSet<String>,
}

/// A path of the install, and the real folder that it leads to.
type Top<'a> = (&'a str, PathBuf);

impl Links {
    /// Fails if a mount has made two of the folders one.
    pub fn find(root: &Path, rows: &Rows, wanted: &Manifest, once: &Marks) -> Result<Self, Error> {
        let is_folder = |row: &Row| row.shipped() == Some(&Shipped::Folder);
        // A killed update may have made such a folder, or may have yet to displace a link there.
        let may_be_folder =
            |row: &Row| is_folder(row) || row.incoming.as_deref() == Some(&Shipped::Folder);
        let recorded = rows.iter().filter(|(_, row)| may_be_folder(row)).map(|(path, _)| path);
        let listed = wanted.entries().iter().filter(|entry| entry.node == Node::Folder);
        let is_ours = |path: &str| {
            ["", STATE_FOLDER].contains(&path)
                || rows.contains_key(path)
                || wanted.get(path).is_some()
        };
        let mut links = Self::default();
        let mut folders = Folders::default();
        let mut tops = Vec::from_iter(root.canonicalize().map(|real| ("", real)));
        for path in BTreeSet::from_iter(recorded.chain(listed.map(|entry| &entry.path))) {
            let full = root.join(path);
            let found = full.symlink_metadata().ok().filter(|_| !links.hide(path));
            let Some(found) = found else { continue };
            if !found.is_symlink() {
                if found.is_dir() {
                    folders.add(path, full)?;
                }
                continue;
            }
            let is_moved = leaves_the_install(&full, path)?
                && (rows.get(path).is_some_and(is_folder)
                    || is_spare(&full, path, rows, wanted, once));
            if is_moved {
                check_link(&full)?;
                let top = (path.as_str(), full.canonicalize().unwrap_or(full));
                let is_doubled =
                    |other: &Top| holds(other, &top, is_ours) || holds(&top, other, is_ours);
                if !tops.iter().any(is_doubled) {
                    folders.add(path, top.1.clone())?;
                    tops.push(top);
                    links.followed.insert(path.clone());
                    continue;
                }
            }
            links.others.insert(path.clone());
        }
        Ok(links)
    }

    /// Whether `path` is behind a link that is not followed.
    pub fn hide(&self, path: &str) -> bool {
        path.match_indices('/').any(|(at, _)| self.others.contains(&path[..at]))
    }
}

/// The install's folders, each by its path there and its full one.
#[derive(Default)]
struct Folders<'a>(HashMap<Identity, (&'a str, PathBuf)>);

impl<'a> Folders<'a> {
    /// Two spellings of a folder also have one identity, but they are on one mount.
    fn add(&mut self, path: &'a str, full: PathBuf) -> Result<(), ManifestError> {
        match identity(&full).and_then(|identity| self.0.insert(identity, (path, full.clone()))) {
            Some((other, its_full)) if mount_of(&its_full) != mount_of(&full) => {
                Err(ManifestError::Collision(other.into(), path.into()))
            }
            _ => Ok(()),
        }
    }
}

/// Whether the `link` at `path` is one that no release can have made.
fn leaves_the_install(link: &Path, path: &str) -> Result<bool, Error> {
    let target = link.read_link().map_err(at(link))?;
    let parts = target.components().filter(|part| *part != Component::CurDir);
    let up = parts.take_while(|part| *part == Component::ParentDir).count();
    Ok(target.has_root() || up > path.matches('/').count())
}

/// Whether the `link` at `path` leads to a folder that holds nothing but the game's.
fn is_spare(link: &Path, path: &str, rows: &Rows, wanted: &Manifest, once: &Marks) -> bool {
    let is_the_games = |found: DirEntry| {
        let Some(inside) = found.path().strip_prefix(link).ok().and_then(portable) else {
            return false;
        };
        let path = format!("{path}/{inside}");
        let is_found = |shipped: &Shipped| match shipped {
            Shipped::File(expected, _) => {
                found.file_type().is_file()
                    && File::open(found.path()).and_then(digest).is_ok_and(|it| it == *expected)
            }
            Shipped::Folder => found.file_type().is_dir(),
            Shipped::Link(_) => found.file_type().is_symlink(),
        };
        once.was_written(&path)
            || wanted.get(&path).is_some_and(|node| is_found(&Shipped::of(node, None)))
            || rows.get(&path).and_then(|row| row.incoming.as_deref()).is_some_and(is_found)
    };
    let counts = |found: &DirEntry| {
        found.depth() > 1 || ![LOCAL_FOLDER, "lost+found"].iter().any(|it| found.file_name() == *it)
    };
    let mut all = WalkDir::new(link).min_depth(1).into_iter().filter_entry(counts);
    link.is_dir() && all.all(|found| found.is_ok_and(is_the_games))
}

/// Whether `inner` is also reached through `outer`, by a path that `is_ours`.
fn holds((path, outer): &Top, (_, inner): &Top, is_ours: impl Fn(&str) -> bool) -> bool {
    let Ok(inside) = inner.strip_prefix(outer) else { return false };
    let names = inside.iter().map(|name| name.to_string_lossy());
    let alias = names.fold(path.to_string(), |alias, name| format!("{alias}/{name}"));
    is_ours(alias.trim_start_matches('/'))
}
