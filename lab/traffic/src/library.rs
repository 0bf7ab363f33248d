//! The files that players ask for: their bytes, and how popular each is.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use ridgeline_proof::{Label, Name};

/// Whose files these are.
pub const PUBLISHER: &str = "studio";

/// Every file repeats one random pattern, from a starting point of its own. The pattern fits in a
/// core's cache, so checking a byte costs no memory traffic. Its length is prime, so a piece from
/// another offset or file does not match, short of an exact multiple of it.
const PATTERN_BYTES: usize = 262_139;

/// A set of files, numbered from the most popular.
#[derive(Debug)]
pub struct Library {
    pattern: Vec<u8>,
    names: Vec<Name>,
    lengths: Vec<u64>,
    /// Running totals of the files' popularity.
    popularity: Vec<f64>,
    is_entered_anywhere: bool,
    /// For each player who keeps to the last file, where its own stretch of that begins.
    stretches: BTreeMap<usize, u64>,
}

impl Library {
    /// `files` files, named `/studio/LABEL/0` and on, that take `sizes` in turn. File `n` is asked
    /// for in proportion to `1 / (n + 1)^skew`: Zipf's law.
    pub fn new(label: &str, files: usize, sizes: &[u64], skew: f64) -> Self {
        let mut pattern = vec![0; PATTERN_BYTES];
        // Relays share equal bytes between names, so a new library is cold only if its bytes are new.
        let seed =
            label.bytes().fold(1, |seed: u64, byte| seed.wrapping_mul(257) ^ u64::from(byte));
        fastrand::Rng::with_seed(seed).fill(&mut pattern);
        let popularity = (1..=files).scan(0.0, |total, rank| {
            *total += (rank as f64).powf(-skew);
            Some(*total)
        });
        let lengths = sizes.iter().copied().cycle().take(files).collect();
        let name = |file| format!("/{PUBLISHER}/{label}/{file}").parse().expect("a plain label");
        let names = (0..files).map(name).collect();
        Self {
            pattern,
            names,
            lengths,
            popularity: popularity.collect(),
            is_entered_anywhere: false,
            stretches: BTreeMap::new(),
        }
    }

    /// Has players who pick a file start at a random offset of it, as if each had begun at its own time.
    pub fn entered_anywhere(self) -> Self {
        Self { is_entered_anywhere: true, ..self }
    }

    /// Draws where a player who has picked `file` starts.
    pub fn pick_offset(&self, file: usize, rng: &mut fastrand::Rng) -> u64 {
        if self.is_entered_anywhere { rng.u64(..self.length(file)) } else { 0 }
    }

    /// Adds a file that is never warmed or picked. Each of these players reads a stretch of it that
    /// has the given length and that nobody else has read, so all of its bytes are cold.
    pub fn with_cold_file(mut self, players: impl Iterator<Item = (usize, u64)>) -> Self {
        let mut length = 0;
        for (player, bytes) in players {
            self.stretches.insert(player, length);
            length += bytes;
        }
        if !self.stretches.is_empty() {
            self.names.push(format!("{}-cold", self.names[0]).parse().expect("a plain name"));
            self.lengths.push(length);
        }
        self
    }

    /// The cold file and the place in it, for a player of that file who has got `bytes` so far.
    pub fn cold_place(&self, player: usize, bytes: u64) -> Option<(usize, u64)> {
        let file = self.popular_files();
        self.stretches.get(&player).map(|start| (file, (start + bytes) % self.length(file)))
    }

    /// The number of files, without the cold one.
    pub fn popular_files(&self) -> usize {
        self.popularity.len()
    }

    /// Deals the files out over `publishers`, in turn.
    pub fn shared_by(mut self, publishers: &[Label]) -> Self {
        for (name, publisher) in self.names.iter_mut().zip(publishers.iter().cycle()) {
            let moved = name.as_str().replacen(PUBLISHER, publisher.as_str(), 1);
            *name = moved.parse().expect("a label is a valid first part");
        }
        self
    }

    /// The whole of one file.
    pub fn content(&self, file: usize) -> Vec<u8> {
        self.runs(file, 0, self.length(file)).collect::<Vec<_>>().concat()
    }

    /// The number of files.
    pub fn files(&self) -> usize {
        self.lengths.len()
    }

    /// The name of each file.
    pub fn names(&self) -> &[Name] {
        &self.names
    }

    /// The length of one file.
    pub fn length(&self, file: usize) -> u64 {
        self.lengths[file]
    }

    /// The length of all files together.
    pub fn bytes(&self) -> u64 {
        self.lengths.iter().sum()
    }

    /// Draws a file by popularity.
    pub fn pick(&self, rng: &mut fastrand::Rng) -> usize {
        let point = rng.f64() * self.popularity.last().copied().unwrap_or_default();
        self.popularity.partition_point(|&total| total < point)
    }

    /// Where [`Library::write_to`] puts a file.
    pub fn path(&self, root: &Path, file: usize) -> PathBuf {
        root.join(&self.names[file].as_str()[1..])
    }

    /// Writes each file under `root`, by its name.
    pub fn write_to(&self, root: &Path) -> io::Result<()> {
        fs::create_dir_all(self.path(root, 0).with_file_name(""))?;
        (0..self.files()).try_for_each(|file| {
            let mut out = File::create(self.path(root, file))?;
            self.runs(file, 0, self.length(file)).try_for_each(|run| out.write_all(run))
        })
    }

    /// Whether `bytes` are what `file` holds at `offset`.
    pub fn holds(&self, file: usize, offset: u64, mut bytes: &[u8]) -> bool {
        offset + bytes.len() as u64 <= self.length(file)
            && self
                .runs(file, offset, bytes.len() as u64)
                .all(|run| bytes.split_off(..run.len()) == Some(run))
    }

    /// The stretches of the pattern that make up `length` bytes of `file` from `offset`.
    fn runs(&self, file: usize, offset: u64, mut length: u64) -> impl Iterator<Item = &[u8]> {
        let mut at = ((file as u64 * 7919 + offset) % PATTERN_BYTES as u64) as usize;
        std::iter::from_fn(move || {
            let rest = &self.pattern[std::mem::take(&mut at)..];
            let run = &rest[..length.min(rest.len() as u64) as usize];
            length -= run.len() as u64;
            (!run.is_empty()).then_some(run)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_right_bytes_in_the_right_place_match() {
        let library = Library::new("a", 2, &[600_000], 1.0);
        let mut bytes = library.content(1);
        assert!(library.holds(1, 0, &bytes) && library.holds(1, 250_000, &bytes[250_000..]));
        assert!(!library.holds(0, 0, &bytes) && !library.holds(1, 16_384, &bytes[..16_384]));
        bytes[599_999] ^= 1;
        assert!(!library.holds(1, 0, &bytes));
    }

    #[test]
    fn popularity_is_skewed() {
        let (library, mut rng) = (Library::new("a", 100, &[1], 1.0), fastrand::Rng::with_seed(1));
        let mut counts = [0; 100];
        (0..100_000).for_each(|_| counts[library.pick(&mut rng)] += 1);
        assert!(counts[0] > 8 * counts[9] && counts[99] > 0);
    }
}
