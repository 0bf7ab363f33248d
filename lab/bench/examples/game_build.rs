//! Writes one version of a made-up game, for `benches/update-costs.sh`. Equal options give equal bytes.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use clap::Parser;
use fastrand::Rng;

const PAGE_BYTES: usize = 4096;

#[derive(Parser)]
struct Args {
    shape: Shape,
    folder: PathBuf,
    /// Each version changes about 1% of the one before
    version: u64,
    /// How many packs or files
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The size of each pack
    #[arg(long, default_value_t = 1000)]
    megabytes: usize,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Shape {
    /// Packs whose assets follow one another, so that an edit shifts all after it
    Tight,
    /// The same, but each asset begins on a page
    Aligned,
    /// Packs in which an asset keeps its offset while it fits, and otherwise goes to the end
    Stable,
    /// Files of about 4 kB, half of them text
    Files,
}

/// Compressed on its own, and so like noise.
struct Asset {
    seed: u64,
    length: usize,
    /// What it was given in a stable pack.
    room: usize,
}

impl Asset {
    /// From 1 kB to 2 MB, with as many of each order of size.
    fn any(random: &mut Rng) -> Self {
        Self::of_length((1000.0 * 2000_f64.powf(random.f64())) as usize, random)
    }

    fn of_length(length: usize, random: &mut Rng) -> Self {
        Self { seed: random.u64(..), length, room: length.next_multiple_of(PAGE_BYTES) }
    }
}

fn main() -> io::Result<()> {
    let args = Args::parse();
    for number in 0..args.count {
        let folder = args.folder.join(format!("{:02}/{:02}", number / 10_000, number / 100 % 100));
        fs::create_dir_all(&folder)?;
        if args.shape == Shape::Files {
            fs::write(
                folder.join(format!("asset-{number:06}.dat")),
                small_file(number, args.version),
            )?;
        } else {
            write_pack(&folder.join(format!("{number}.pak")), &assets(number, &args), args.shape)?;
        }
    }
    Ok(())
}

/// A version rebuilds 0.7% of the assets, adds 0.3% and deletes 0.2%.
fn assets(pack: u64, args: &Args) -> Vec<Asset> {
    let random = &mut Rng::with_seed(pack);
    let mut assets = Vec::new();
    let mut bytes = 0;
    while bytes < args.megabytes * 1_000_000 {
        let asset = Asset::any(random);
        bytes += asset.length;
        assets.push(asset);
    }
    for edit in 0..args.version as usize * (assets.len() * 12).div_ceil(1000) {
        let at = random.usize(..assets.len());
        let new = match edit % 12 {
            0..7 => {
                let length = std::mem::take(&mut assets[at].length) * random.usize(90..110) / 100;
                let rebuilt = Asset::of_length(length, random);
                if args.shape != Shape::Stable || length <= assets[at].room {
                    assets[at] = Asset { room: assets[at].room, ..rebuilt };
                    continue;
                }
                rebuilt
            }
            7..10 => Asset::any(random),
            _ => {
                assets[at].length = 0;
                continue;
            }
        };
        assets.insert(if args.shape == Shape::Stable { assets.len() } else { at }, new);
    }
    assets
}

/// The assets, and then an index of their offsets.
fn write_pack(path: &Path, assets: &[Asset], shape: Shape) -> io::Result<()> {
    let mut pack = BufWriter::new(File::create(path)?);
    let mut index = Vec::new();
    let mut offset = 0;
    for asset in assets {
        let room = match shape {
            Shape::Stable => asset.room,
            Shape::Aligned => asset.length.next_multiple_of(PAGE_BYTES),
            _ => asset.length,
        };
        let mut bytes = vec![0; asset.length];
        Rng::with_seed(asset.seed).fill(&mut bytes);
        pack.write_all(&bytes)?;
        io::copy(&mut io::repeat(0).take((room - asset.length) as u64), &mut pack)?;
        writeln!(index, "content/asset-{:016x} {offset:012} {:08}", asset.seed, asset.length)?;
        offset += room;
    }
    pack.write_all(&index)?;
    pack.flush()
}

/// A version replaces 50 bytes by 100 in 1% of the files.
fn small_file(number: u64, version: u64) -> Vec<u8> {
    let mut random = Rng::with_seed(number);
    let mut bytes = vec![0; (200.0 * 100_f64.powf(random.f64())) as usize];
    if random.bool() {
        random.fill(&mut bytes);
    } else {
        for word in bytes.chunks_mut(8) {
            let mut spelling = Rng::with_seed(2000_f64.powf(random.f64()) as u64);
            word.fill_with(|| spelling.u8(b'a'..=b'z'));
        }
    }
    for _ in 0..version {
        if random.u8(..100) == 0 {
            let at = random.usize(..bytes.len() - 50);
            bytes.splice(at..at + 50, (0..100).map(|_| random.u8(..)));
        }
    }
    bytes
}
