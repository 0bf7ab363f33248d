//! Tells another version of the installed game from another game, which would delete it.
//!
//! A release does not say what game it is. A channel that the install has followed is taken at its
//! word, and any other release is judged by how much of the install it would keep.

use std::collections::HashSet;

use ridgeline_proof::Name;
use ridgeline_release::{Content, Manifest};

use crate::changes::is_program;
use crate::running::is_exe;
use crate::survey::Survey;

/// Whether `new` is a version of what is installed: it is the same publisher's, and keeps half of
/// the bytes, or the paths of most programs. In an install with no program, every file is one.
pub(crate) fn resembles(
    [new_name, old_name]: [&Name; 2],
    [new, old]: [&Manifest; 2],
    survey: &Survey,
) -> bool {
    let installed: Vec<_> = survey.our_files().collect();
    if new_name == old_name || installed.is_empty() {
        return true;
    }
    if new_name.publisher() != old_name.publisher() {
        return false;
    }
    let is_kept = |path: &str| new.get(path).is_some();
    let paths = || installed.iter().map(|(path, _)| *path);
    let mut telling: Vec<_> =
        paths().filter(|path| is_exe(path) || old.get(path).is_some_and(is_program)).collect();
    if telling.is_empty() {
        telling = paths().collect();
    }
    if 2 * telling.iter().filter(|path| is_kept(path)).count() > telling.len() {
        return true;
    }
    let chunks: HashSet<_> = new.files().flat_map(|(_, it)| &it.chunks).map(|it| it.hash).collect();
    let kept = |(path, content): &(&str, &Content)| -> u64 {
        let kept = content.chunks.iter().filter(|it| chunks.contains(&it.hash));
        if is_kept(path) { content.length() } else { kept.map(|it| u64::from(it.length)).sum() }
    };
    2 * installed.iter().map(kept).sum::<u64>() >= installed.iter().map(|it| it.1.length()).sum()
}
