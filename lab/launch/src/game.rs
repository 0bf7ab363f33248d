//! The game's releases. They follow from the seed, so every machine can make and check them.
//!
//! Version 0 is the first release, and patch `n` makes version `n`. No patch touches what another
//! wrote, and no byte can be compressed. So the least that a player needs is known exactly.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use ridgeline_check::content::Content;
use walkdir::WalkDir;

use crate::shape::Shape;

/// A folder's files, by their paths in it.
pub type Files = BTreeMap<String, Vec<u8>>;

#[derive(Debug)]
pub struct Game {
    files: BTreeMap<String, Vec<Stretch>>,
    newest: usize,
}

/// A part of a file.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    /// The version that brought it.
    since: usize,
    content: Content,
    /// What earlier versions have in its place.
    before: Option<Content>,
}

impl Game {
    pub fn new(shape: &Shape) -> Self {
        let mut random = fastrand::Rng::with_seed(shape.seed);
        let mut content = |length| Content { seed: random.u64(..), length };
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for number in 0..4 {
            let whole = Stretch { since: 0, content: content(shape.base_bytes / 4), before: None };
            files.insert(format!("base-{number}.pak"), vec![whole]);
        }
        let newest = shape.earlier_patches + 1;
        for since in 1..=newest {
            let is_earlier = since < newest;
            let bytes = if is_earlier { shape.patch_bytes / 5 } else { shape.patch_bytes };
            for (number, length) in uneven(bytes, shape.patch_files).enumerate() {
                let new = Stretch { since, content: content(length), before: None };
                if number % 2 == 0 {
                    files.insert(format!("added/{since}/{number}.pak"), vec![new]);
                } else {
                    let kept = Stretch { since: 0, content: content(length / 2), before: None };
                    let edit = Stretch { before: Some(content(length)), ..new };
                    files.entry(format!("edited/{number}.pak")).or_default().extend([kept, edit]);
                }
            }
        }
        Self { files, newest }
    }

    /// The version that is launched.
    pub fn newest(&self) -> usize {
        self.newest
    }

    pub fn release(&self, version: usize) -> Files {
        let bytes = |stretch: &Stretch| {
            let content =
                if stretch.since <= version { Some(stretch.content) } else { stretch.before };
            content.map(|content| content.bytes())
        };
        let file = |(path, stretches): (&String, &Vec<Stretch>)| {
            let parts: Option<Vec<_>> = stretches.iter().map(bytes).collect();
            Some((path.clone(), parts?.concat()))
        };
        self.files.iter().filter_map(file).collect()
    }

    /// The bytes of the newest version that a player lacks who `holds` that one, or none.
    pub fn need(&self, holds: Option<usize>) -> u64 {
        let lacked = self.stretches().filter(|stretch| Some(stretch.since) > holds);
        lacked.map(|stretch| stretch.content.length).sum()
    }

    /// Those bytes as the best patch files that a web server could hold: one for each version.
    pub fn patches(&self, holds: Option<usize>) -> Files {
        let mut patches = Files::new();
        for stretch in self.stretches().filter(|stretch| Some(stretch.since) > holds) {
            let patch = patches.entry(patch_name(stretch.since)).or_default();
            patch.extend(stretch.content.bytes());
        }
        patches
    }

    fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.files.values().flatten()
    }
}

/// The file that brings a version, on a web server.
pub fn patch_name(version: usize) -> String {
    format!("{version}.patch")
}

/// Sizes that add up to `bytes`, of which the nth is an nth of the first.
fn uneven(bytes: u64, count: usize) -> impl Iterator<Item = u64> {
    let whole: f64 = (1..=count).map(|n| 1.0 / n as f64).sum();
    let rest: Vec<_> = (2..=count).map(|n| (bytes as f64 / whole / n as f64) as u64).collect();
    [bytes - rest.iter().sum::<u64>()].into_iter().chain(rest)
}

pub fn write(folder: &Path, files: &Files) -> Result<()> {
    for (path, bytes) in files {
        let path = folder.join(path);
        let written = fs::create_dir_all(path.parent().unwrap_or(folder))
            .and_then(|()| fs::write(&path, bytes));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// All that a folder holds, but for a launcher's own state.
pub fn read(folder: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in WalkDir::new(folder).into_iter().filter_entry(|it| it.file_name() != ".ridgeline")
    {
        let entry = entry?;
        if !entry.file_type().is_dir() {
            let path = entry.path().strip_prefix(folder)?.to_string_lossy().into_owned();
            files.insert(path, fs::read(entry.path())?);
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(files: &Files) -> u64 {
        files.values().map(|bytes| bytes.len() as u64).sum()
    }

    #[test]
    fn a_players_need_is_what_differs_and_what_its_patches_hold() {
        let game = Game::new(&Shape::parse("--shape real-patch --megabytes 2"));
        let newest = game.release(game.newest());
        assert_eq!(game.need(None), size(&newest));
        assert_eq!(game.need(Some(3)), 2_000_000);
        assert_eq!(game.need(Some(0)), 2_000_000 + 3 * 400_000);
        for version in 0..game.newest() {
            let old = game.release(version);
            let differing = |(path, new): (&String, &Vec<u8>)| match old.get(path) {
                Some(old) => old.iter().zip(new).filter(|(old, new)| old != new).count(),
                None => new.len(),
            };
            let differing = newest.iter().map(differing).sum::<usize>() as u64;
            let need = game.need(Some(version));
            // One random byte in 256 stays as it was.
            assert!((need * 99 / 100..=need).contains(&differing), "{differing} of {need}");
            assert_eq!(size(&game.patches(Some(version))), need);
        }
    }

    #[test]
    fn reading_an_install_shows_a_changed_byte_and_a_stray_file() {
        let release = Game::new(&Shape::parse("--megabytes 1")).release(1);
        let folder = tempfile::tempdir().unwrap();
        let add = |path: &str, bytes| write(folder.path(), &[(path.into(), bytes)].into()).unwrap();
        write(folder.path(), &release).unwrap();
        add(".ridgeline/state", vec![1]);
        assert!(read(folder.path()).unwrap() == release);
        let mut changed = release["base-0.pak"].clone();
        changed[9] ^= 1;
        add("base-0.pak", changed);
        assert!(read(folder.path()).unwrap() != release);
        write(folder.path(), &release).unwrap();
        add("added/stray", vec![]);
        assert!(read(folder.path()).unwrap() != release);
    }
}
