//! `cargo run --release -- OLD_FOLDER NEW_FOLDER`. Sizes are payload MB, without proofs.

use std::collections::{BTreeSet, HashSet};
use std::time::Instant;

use fastcdc::v2020::FastCDC;
use rayon::prelude::*;

const SEGMENT: usize = 16 * 1024;

fn files(folder: &str) -> Vec<Vec<u8>> {
    let entries = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(|entry| std::fs::read(entry.path()).expect("a readable file")).collect()
}

fn chunks(file: &[u8], average: usize) -> impl Iterator<Item = (usize, &[u8])> {
    let cuts = FastCDC::new(file, average / 4, average, average * 4);
    cuts.map(|chunk| (chunk.offset, &file[chunk.offset..][..chunk.length]))
}

fn squeezed(bytes: &[u8], level: i32) -> usize {
    zstd::bulk::compress(bytes, level).expect("memory").len().min(bytes.len())
}

fn megabytes(bytes: usize) -> String {
    format!("{:.1}", bytes as f64 / 1e6)
}

/// An update that fetches whole segments of the plain files, or one that fetches whole segments of
/// a pack of compressed chunks.
fn update(old: &[Vec<u8>], new: &[Vec<u8>], average: usize) {
    let hashes = |file| chunks(file, average).map(|(_, bytes)| blake3::hash(bytes));
    let have: HashSet<_> = old.par_iter().flat_map_iter(|file| hashes(file)).collect();
    let describe = |(at, bytes): (usize, &[u8])| {
        (at, bytes.len(), squeezed(bytes, 3), have.contains(&blake3::hash(bytes)))
    };
    let cut: Vec<Vec<_>> =
        new.par_iter().map(|file| chunks(file, average).map(describe).collect()).collect();
    let (mut list, mut missing, mut plain, mut pack, mut pack_end) = (0, 0, 0, BTreeSet::new(), 0);
    for (file, cut) in new.iter().zip(cut) {
        let mut segments = BTreeSet::new();
        for (at, length, packed, present) in cut {
            if !present {
                missing += length;
                segments.extend(at / SEGMENT..(at + length).div_ceil(SEGMENT));
                pack.extend(pack_end / SEGMENT..(pack_end + packed).div_ceil(SEGMENT));
            }
            (list, pack_end) = (list + 12, pack_end + packed);
        }
        plain += segments.iter().map(|at| SEGMENT.min(file.len() - at * SEGMENT)).sum::<usize>();
    }
    let [list, missing, plain, pack, whole] =
        [list, missing, plain, pack.len() * SEGMENT, pack_end].map(megabytes);
    println!(
        "{:>2} KiB chunks: list {list}, missing {missing}; update plain {plain}, packed {pack}; \
         install packed {whole}",
        average / 1024
    );
}

fn main() {
    let folders: Vec<_> = std::env::args().skip(1).map(|folder| files(&folder)).collect();
    let [old, new] = &folders[..] else { panic!("name the old folder and the new one") };
    println!("{} files, {} MB", new.len(), megabytes(new.iter().map(Vec::len).sum()));
    for average in [4, 8, 16, 32, 64] {
        update(old, new, average * 1024);
    }

    let segments: Vec<_> = new.iter().flat_map(|file| file.chunks(SEGMENT)).collect();
    for level in [1, 3, 9] {
        let total = segments.par_iter().map(|segment| squeezed(segment, level)).sum();
        println!("each segment at level {level}: {}", megabytes(total));
    }
    let sample =
        segments.iter().filter(|s| s.len() == SEGMENT && squeezed(s, 3) < SEGMENT * 9 / 10);
    let sample: Vec<_> = sample.take(5000).map(|s| zstd::bulk::compress(s, 3).unwrap()).collect();
    let (mut context, mut out) = (zstd::bulk::Decompressor::new().unwrap(), [0; SEGMENT]);
    let began = Instant::now();
    for frame in &sample {
        context.decompress_to_buffer(frame, &mut out[..]).unwrap();
    }
    println!("decompressing a segment: {:?}", began.elapsed() / sample.len() as u32);
}
