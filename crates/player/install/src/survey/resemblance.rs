//! Judges by its content whether a release that the studio has said too little of may be the installed game.
//!
//! Two games on one engine can pass, so this alone never allows a file to be deleted.

use std::collections::HashSet;

use ridgeline_release::{Chunk, Content, Manifest, Node};

use crate::record::rows::Rows;
use crate::survey::found::Disk;
use crate::survey::method::is_exe;

/// Whether `new` keeps the paths of most installed programs, or half of the installed bytes. In an
/// install with no program, every file counts as one.
pub(crate) fn resembles(rows: &Rows, disk: &Disk, [new, old]: [&Manifest; 2]) -> bool {
    let installed: Vec<(&str, &Content)> = rows
        .keys()
        .filter_map(|path| Some((path.as_str(), disk.found.get(path)?.content()?)))
        .collect();
    let is_kept = |path: &str| new.get(path).is_some();
    let is_program = |path: &&str| {
        is_exe(path) || matches!(old.get(path), Some(Node::File { executable: true, .. }))
    };
    let paths = || installed.iter().map(|(path, _)| *path);
    let mut programs = Vec::from_iter(paths().filter(is_program));
    if programs.is_empty() {
        programs = paths().collect();
    }
    if 2 * programs.iter().filter(|path| is_kept(path)).count() > programs.len() {
        return true;
    }
    let chunks: HashSet<_> =
        new.files().flat_map(|(_, file)| &file.chunks).map(Chunk::id).collect();
    let bytes_kept = |(path, content): &(&str, &Content)| -> u64 {
        if is_kept(path) {
            return content.length();
        }
        let kept = content.chunks.iter().filter(|chunk| chunks.contains(&chunk.id()));
        kept.map(|chunk| u64::from(chunk.length)).sum()
    };
    let bytes: u64 = installed.iter().map(|(_, content)| content.length()).sum();
    2 * installed.iter().map(bytes_kept).sum::<u64>() >= bytes
}
