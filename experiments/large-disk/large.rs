//! A disk cache of 10 TB, as sparse files that have only their lists.
//!
//! Copy this to `crates/server/relay/src/disk/large.rs`, add `#[cfg(test)] mod large;` to `mod.rs`, and run
//! `RECORD_KIB=1024 cargo test --release -p ridgeline-relay large:: -- --nocapture`.

use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use ridgeline_proof::{Hash, NameId};

use super::*;

const FILES: u32 = 10_000;

fn name(number: u64) -> NameId {
    NameId(Hash::of(&number.to_le_bytes()).0)
}

fn resident_mb() -> u64 {
    let pages = fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}

/// Each name has 30 MiB, as a replay does.
fn make(folder: &Path, record_kib: u32) {
    let count = u64::from(1_000_000 / record_kib);
    for number in 0..FILES {
        let header = |at: u64| Header {
            name: name(at * u64::from(record_kib) / (30 << 10)),
            run: at,
            content: at,
            first: 0,
            count: (record_kib / 16) as u8,
            proof_bytes: 2400,
            payloads_at: 4096,
            record_bytes: 4096 + record_kib * 1024,
        };
        let headers = Vec::from_iter((0..count).map(|at| header(u64::from(number) * count + at)));
        let log = LogId { number, key: KeyId([1; 16]) };
        let file = fs::File::create(folder.join(log.file_name())).unwrap();
        file.write_all_at(&record::MAGIC, 0).unwrap();
        list::write(&file, &headers).unwrap();
    }
    rustix::fs::syncfs(fs::File::open(folder).unwrap()).unwrap();
    for entry in fs::read_dir(folder).unwrap() {
        ridgeline_durable::forget_cached(&fs::File::open(entry.unwrap().path()).unwrap());
    }
}

#[test]
fn ten_terabytes() {
    let folder = tempfile::tempdir().unwrap();
    make(folder.path(), std::env::var("RECORD_KIB").unwrap().parse().unwrap());
    let limits = Limits { quota: 11 << 40, memory: 16 << 30, writes_per_day: None };
    let (began, before) = (Instant::now(), resident_mb());
    let disk = Disk::open(folder.path(), limits, Metrics::default()).unwrap().unwrap();
    let logs = disk.open_logs();
    println!("writes after {:?}", began.elapsed());
    disk.load(logs.clone());
    println!("{} records, {:?}, read after {:?}", disk.index.entries(), disk.index.usage(), began.elapsed());
    println!("{} MB more are resident", resident_mb() - before);

    let (mut writer, is_done) = (Writer::new(&disk, &logs), AtomicBool::new(false));
    writer.keep_up(Time::now());
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let (mut longest, mut content) = (Duration::ZERO, 0);
            while !is_done.load(Relaxed) {
                let began = Instant::now();
                disk.index.payloads(content, &(0..1));
                (longest, content) = (longest.max(began.elapsed()), content + 1);
            }
            longest
        });
        for names in [1000..1001, 2000..2012, 10_000..20_000] {
            let began = Instant::now();
            disk.retire(Time::now(), &Vec::from_iter(names.clone().map(name)));
            writer.keep_up(Time::now());
            println!("{} names are erased in {:?}", names.count(), began.elapsed());
        }
        is_done.store(true, Relaxed);
        println!("the longest look-up meanwhile took {:?}", reader.join().unwrap());
    });
    let began = Instant::now();
    disk.purge([KeyId([1; 16])].into());
    println!("the key is purged in {:?}", began.elapsed());
}

/// Processor seconds a GB: by the hash alone, on a first read, and by the MAC.
#[test]
fn checks() {
    let sample = crate::testing::Sample::new(0, 0, 1 << 20);
    let (roots, encoded) = (sample.signed.roots(0), sample.signed.proofs[0].clone());
    let proof = ridgeline_proof::ProvenRun::check(&sample.file, 0, &roots, encoded).unwrap();
    let clock = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        Duration::try_from(time).unwrap().as_secs_f64()
    };
    let cost = |check: &dyn Fn(u32, &[u8])| {
        let began = clock();
        for _ in 0..954 {
            (0..).zip(sample.signed.bytes.chunks(16 << 10)).for_each(|(at, it)| check(at, it));
        }
        clock() - began
    };
    let [forgetful, roomy] = [0, 1 << 20].map(|bytes| crate::Macs::new(bytes).unwrap());
    for _ in 0..3 {
        let hash = cost(&|at, bytes| _ = proof.admit(at, bytes).unwrap());
        let [first, mac] = [&forgetful, &roomy]
            .map(|macs| cost(&|at, bytes| _ = macs.check(&proof, (1 << 20, at), bytes).unwrap()));
        println!("hash {hash:.3}, first read {first:.3}, MAC {mac:.3}");
    }
}
