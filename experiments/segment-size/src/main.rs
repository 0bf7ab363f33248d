//! `cargo run --release`. One core; the data is in the CPU's cache, as just after a receive.

use std::hint::black_box;
use std::time::Instant;

use ed25519_dalek::{Signer, SigningKey};

/// The median of five timings, in microseconds a call.
fn micros(mut work: impl FnMut()) -> f64 {
    let mut runs = [(); 5].map(|()| {
        let began = Instant::now();
        (0..5000).for_each(|_| work());
        began.elapsed().as_secs_f64() * 1e6 / 5000.0
    });
    runs.sort_by(f64::total_cmp);
    runs[2]
}

fn climb(payload: &[u8], depth: u32) -> [u8; 32] {
    let leaf = blake3::keyed_hash(&[1; 32], [*blake3::hash(payload).as_bytes(); 3].as_flattened());
    let up = |node: [u8; 32], _| *blake3::keyed_hash(&[2; 32], [node; 2].as_flattened()).as_bytes();
    (0..depth).fold(leaf.into(), up)
}

fn main() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let (public, signature) = (key.verifying_key(), key.sign(&[0; 32]));
    let sign = micros(|| _ = black_box(key.sign(black_box(&[0; 32]))));
    let verify = micros(|| public.verify_strict(black_box(&[0; 32]), &signature).unwrap());
    println!("sign {sign:.1} us, verify {verify:.1} us");

    for (kib, depth) in [(1, 10), (4, 10), (8, 10), (16, 4), (16, 10), (16, 16), (32, 10), (64, 10)]
    {
        let payload = vec![3; kib * 1024];
        let hashes = micros(|| _ = black_box(climb(black_box(&payload), depth)));
        let each = hashes + verify / f64::from(1 << depth);
        let proof = f64::from(49 + 32 * depth) / payload.len() as f64 * 100.0;
        let rate = payload.len() as f64 / each;
        println!(
            "{kib} KiB, {} leaves: {each:.2} us, {rate:.0} MB/s, proof {proof:.1}%",
            1 << depth
        );
    }

    let payload = vec![3; 16 * 1024];
    let hash = micros(|| _ = black_box(blake3::hash(black_box(&payload))));
    for (scheme, each) in
        [("publisher signs each", verify), ("each hop signs again", verify + sign)]
    {
        println!("{scheme}: {:.1} us, {:.0} MB/s", hash + each, 16384.0 / (hash + each));
    }
}
