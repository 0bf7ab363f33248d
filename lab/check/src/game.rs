//! The folders that the checker ships as releases.

use std::path::Path;
use std::{fs, io};

use fastrand::Rng;
use ridgeline_proof::{Hash, Name};
use walkdir::WalkDir;

use crate::content::Content;

/// The player's own file, in a folder that releases use too. It holds its own path.
pub const SAVE: &str = "data/save";

/// Holds the release's name, so that whoever reads it through a channel knows where that pointed.
pub const VERSION: &str = "version";

/// The names of its folders, which a secret build must not show.
pub const FOLDERS: [&str; 2] = ["data", "scripts"];

/// More than all else that changes from one build to the next.
pub const PROGRAM_BYTES: u64 = 256 << 10;

/// A game that changes a little from each build to the next.
pub struct Game {
    /// Each build edits every chunk of it, so only a patch makes its update small.
    program: Vec<u8>,
    archive: [Content; 4],
    scripts: [Content; 6],
    random: Rng,
}

impl Game {
    pub fn new(mut random: Rng) -> Self {
        let archive = [(); 4].map(|()| draw(120_000, &mut random));
        let scripts = [(); 6].map(|()| draw(20_000, &mut random));
        let program = Content { seed: random.u64(..), length: PROGRAM_BYTES }.bytes();
        Self { program, archive, scripts, random }
    }

    /// Writes the next build, with `tiles` more tiny files. Returns content that no other build has.
    pub fn build(&mut self, release: &Name, tiles: usize, folder: &Path) -> io::Result<Content> {
        let Self { program, archive, scripts, random } = self;
        program.iter_mut().skip(1000).step_by(1024).for_each(|byte| *byte = random.u8(..));
        archive[random.usize(..4)] = draw(120_000, random);
        scripts[random.usize(..6)] = draw(20_000, random);
        // So that an update has to turn a file into a folder, and back.
        let (own, own_path) = (draw(60_000, random), if random.bool() { "own" } else { "own/own" });

        let mut files = vec![
            (VERSION.to_owned(), release.as_str().into()),
            (own_path.to_owned(), own.bytes()),
            ("program".to_owned(), program.clone()),
            ("data/archive".to_owned(), archive.iter().flat_map(Content::bytes).collect()),
            ("data/text".to_owned(), release.as_str().repeat(2000).into()),
            ("data/empty".to_owned(), Vec::new()),
        ];
        files.extend(scripts.iter().map(|it| (format!("scripts/{:x}", it.seed), it.bytes())));
        files.extend((0..tiles).map(|tile| (format!("tiles/{tile}"), tile.to_string().into())));
        for (path, bytes) in files {
            let path = folder.join(path);
            fs::create_dir_all(path.parent().expect("it is in the folder"))?;
            fs::write(path, bytes)?;
        }
        Ok(own)
    }
}

fn draw(length_max: u64, random: &mut Rng) -> Content {
    Content { seed: random.u64(..), length: random.u64(length_max / 4..length_max) }
}

/// A hash of every path and byte in `folder`, but for the install's state and the player's file.
pub fn fingerprint(folder: &Path) -> Hash {
    let left_out = [".ridgeline", SAVE].map(|path| folder.join(path));
    let walk = WalkDir::new(folder).min_depth(1).sort_by_file_name().into_iter();
    let mut listing = String::new();
    for entry in walk.filter_entry(|it| !left_out.iter().any(|path| path == it.path())).flatten() {
        let path = entry.path().strip_prefix(folder).expect("it is in the folder");
        let digest = fs::read(entry.path()).ok().map(|bytes| blake3::hash(&bytes));
        listing += &format!("{path:?} {digest:?}\n");
    }
    Hash::of(listing.as_bytes())
}
