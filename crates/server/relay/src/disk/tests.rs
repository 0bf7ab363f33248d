use std::collections::HashSet;

use ridgeline_proof::testing::{TestKey, content};
use ridgeline_proof::{NameId, Time};
use tempfile::tempdir;

use super::*;
use crate::testing::{MIB, Sample};

fn file(key: u32, number: u64, length: usize) -> Sample {
    Sample::new(key, number, length)
}

struct Withdrawn<'a>(&'a [NameId]);

const ALL_LIVE: Withdrawn = Withdrawn(&[]);

impl Names for Withdrawn<'_> {
    fn withdrawn(&self, _: &dyn Fn() -> HashSet<NameId>) -> Option<Vec<NameId>> {
        Some(self.0.into())
    }
}

fn open(folder: &Path, quota: usize) -> Arc<Disk> {
    Disk::open(folder, quota as u64, 128 << 20, Metrics::default()).unwrap().unwrap()
}

fn offer(disk: &Disk, file: &Sample, indexes: Range<u32>) {
    let memory = crate::Cache::new(64 << 20, Default::default()).unwrap();
    for indexes in Span::cover(indexes).map(Span::indexes) {
        disk.offer(&file.fill(&memory, indexes.clone()), indexes);
    }
}

/// Runs a cache from start to stop, with these files offered to it.
fn fill(folder: &Path, quota: usize, files: &[Sample]) -> Arc<Disk> {
    let disk = open(folder, quota);
    let writer = Writer::load(&disk);
    files.iter().for_each(|file| offer(&disk, file, 0..file.file.segments()));
    disk.close();
    writer.run(Scratch::new().unwrap(), &ALL_LIVE);
    disk
}

fn has(disk: &Disk, file: &Sample, index: u32) -> bool {
    disk.has(&file.file, Span::starting(index..index + 1))
}

fn holds(disk: &Disk, Sample { file, signed }: &Sample) -> bool {
    (0..file.runs()).all(|number| {
        let expected = signed.payloads(file.run_indexes(number));
        let mut read = vec![0; expected.len()];
        disk.proof(file, number, true)
            .is_ok_and(|proof| proof.as_ref() == Some(&signed.proofs[number as usize]))
            && disk.payloads(file, file.run_indexes(number), &mut read, true).unwrap()
            && read == expected
    })
}

fn bytes_in(folder: &Path) -> usize {
    fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().metadata().unwrap().len() as usize)
        .sum()
}

#[test]
fn files_of_every_shape_survive_a_restart() {
    let folder = tempdir().unwrap();
    let lengths = [0, 1, SEGMENT_BYTES, SEGMENT_BYTES + 1, MIB, 2 * MIB + 40_000];
    let files: Vec<_> =
        (0..).zip(lengths).map(|(n, length)| file(n as u32 % 2, n, length)).collect();
    for disk in [fill(folder.path(), 64 * MIB, &files), fill(folder.path(), 64 * MIB, &[])] {
        assert!(files.iter().all(|file| holds(&disk, file)));
    }
}

#[test]
fn a_run_may_be_written_in_parts() {
    let (folder, file) = (tempdir().unwrap(), file(0, 0, MIB));
    for parity in [0, 1] {
        let disk = open(folder.path(), 64 * MIB);
        (parity..8).step_by(2).for_each(|part| offer(&disk, &file, part * 8..part * 8 + 8));
        disk.close();
        disk.run(&ALL_LIVE);
        assert_eq!((has(&disk, &file, 50), holds(&disk, &file)), (true, parity == 1));
    }
}

#[test]
fn pieces_can_be_read_while_they_wait_to_be_written() {
    let folder = tempdir().unwrap();
    let sample = file(0, 0, MIB);
    let disk = open(folder.path(), 64 * MIB);
    offer(&disk, &sample, 0..8);
    offer(&disk, &sample, 8..60);
    assert_eq!(disk.held(&sample.file, 4..64), 56);
    let mut read = vec![0; 8 * SEGMENT_BYTES];
    assert!(disk.payloads(&sample.file, 4..12, &mut read, false).unwrap());
    assert!(read == sample.signed.payloads(4..12));
    disk.shed();
    assert_eq!(disk.held(&sample.file, 4..64), 0);
}

#[test]
fn the_quota_holds_and_the_oldest_goes_first() {
    let folder = tempdir().unwrap();
    let files: Vec<_> = (0..20).map(|number| file(0, number, MIB)).collect();
    let disk = fill(folder.path(), 8 * MIB, &files);
    assert!(bytes_in(folder.path()) <= 8 * MIB);
    assert!(files[13..].iter().all(|file| holds(&disk, file)));
    assert!(!has(&disk, &files[0], 0));

    let smaller = fill(folder.path(), 3 * MIB, &[]);
    assert!(bytes_in(folder.path()) <= 3 * MIB && holds(&smaller, &files[19]));
    assert!(Disk::open(folder.path(), 0, 0, Metrics::default()).unwrap().is_none());
    assert_eq!(bytes_in(folder.path()), 0);
}

#[test]
fn a_purge_unlinks_one_key_even_before_the_folder_is_read() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, MIB), file(1, 1, 100)]);
    fill(folder.path(), 64 * MIB, &files);
    let disk = open(folder.path(), 64 * MIB);
    disk.purge(HashSet::from([files[0].file.key]));
    offer(&disk, &files[0], 0..1);
    disk.close();
    disk.run(&ALL_LIVE);
    assert!(!has(&disk, &files[0], 0) && holds(&disk, &files[1]));
    assert!(bytes_in(folder.path()) <= 4096);
}

#[test]
fn a_torn_file_keeps_its_whole_records_and_a_foreign_one_is_deleted() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, 5000), file(0, 1, 5000)]);
    let disk = fill(folder.path(), 64 * MIB, &files);
    let path = disk.path(disk.list().unwrap()[0]);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let disk = fill(folder.path(), 64 * MIB, &[]);
    assert!(holds(&disk, &files[0]) && !has(&disk, &files[1], 0));

    fs::write(&path, [b"RLCACHE9", &bytes[8..]].concat()).unwrap();
    assert!(!has(&fill(folder.path(), 64 * MIB, &[]), &files[0], 0));
    assert!(!path.exists());
}

#[test]
fn what_is_damaged_or_gone_is_forgotten() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, 5000), file(1, 1, 5000)]);
    let disk = fill(folder.path(), 64 * MIB, &files);
    disk.damaged(&files[0].file, 0);
    folder.close().unwrap();
    assert!(!has(&disk, &files[0], 0) && !holds(&disk, &files[1]));
}

#[test]
fn a_writer_that_hangs_or_fails_costs_bounded_memory_and_is_counted() {
    let (folder, file) = (tempdir().unwrap(), file(0, 0, 40 * MIB));
    let (disk, segments) = (open(folder.path(), 64 * MIB), file.file.segments());
    offer(&disk, &file, 0..segments);
    assert!(disk.metrics.disk_writes_skipped.get() >= 7 * 64);
    disk.shed();
    assert_eq!(disk.metrics.disk_writes_skipped.get(), u64::from(segments));
    offer(&disk, &file, 0..64);

    folder.close().unwrap();
    disk.close();
    disk.run(&ALL_LIVE);
    assert_eq!(disk.metrics.disk_writes_skipped.get(), u64::from(segments) + 64);
    assert_eq!(disk.metrics.disk_cache_bytes.get(), 0);
}

#[test]
fn what_stays_in_use_outlives_a_sweep() {
    let (folder, popular) = (tempdir().unwrap(), file(0, 0, MIB / 4));
    fill(folder.path(), 8 * MIB, std::slice::from_ref(&popular));
    for number in 1..80 {
        let disk = open(folder.path(), 8 * MIB);
        let writer = Writer::load(&disk);
        assert!(holds(&disk, &popular));
        for file in [&popular, &file(0, number, MIB / 4)] {
            offer(&disk, file, 0..16);
        }
        disk.close();
        writer.run(Scratch::new().unwrap(), &ALL_LIVE);
    }
}

#[test]
fn the_same_bytes_under_another_name_add_only_a_proof() {
    let (folder, bytes) = (tempdir().unwrap(), content(1, 2 * MIB));
    let named = |name| [Sample::from(TestKey::new("game", 0).sign_file(name, &bytes))];
    fill(folder.path(), 64 * MIB, &named("/game/1/pack"));
    let disk = fill(folder.path(), 64 * MIB, &named("/game/2/pack"));
    assert!(holds(&disk, &named("/game/2/pack")[0]) && bytes_in(folder.path()) < 2 * MIB + 30_000);
}

fn has_bytes(folder: &Path, bytes: &[u8]) -> bool {
    let mut files = fs::read_dir(folder).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    files.any(|stored| stored.windows(32).any(|window| window == &bytes[bytes.len() - 32..]))
}

#[test]
fn a_retired_name_is_erased_from_a_file_that_it_shares() {
    let lengths = [100, 5000, 100, MIB + 9, 0, MIB];
    let files: Vec<_> = (0..).zip(lengths).map(|(n, length)| file(0, n, length)).collect();
    let retired = [1, 3, 4].map(|at| files[at].file.name_id());
    for was_down in [false, true] {
        let folder = tempdir().unwrap();
        fill(folder.path(), 640 * MIB, &files);
        let disk = open(folder.path(), 640 * MIB);
        disk.retire(Time::now(), if was_down { &[] } else { &retired });
        disk.close();
        disk.run(&Withdrawn(if was_down { &retired } else { &[] }));
        for file in &files {
            let stays = !retired.contains(&file.file.name_id());
            assert_eq!((holds(&disk, file), has(&disk, file, 0)), (stays, stays));
            let bytes = &file.signed.bytes;
            assert!(bytes.is_empty() || has_bytes(folder.path(), bytes) == stays);
        }
        assert!(holds(&fill(folder.path(), 640 * MIB, &[]), &files[5]));
    }
}

#[test]
fn a_writer_that_has_hung_for_long_writes_no_name_that_was_retired_meanwhile() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, 5000), file(0, 1, 5000)]);
    let disk = open(folder.path(), 64 * MIB);
    let mut writer = Writer::load(&disk);
    files.iter().for_each(|file| offer(&disk, file, 0..1));
    disk.retire(Time::now(), &[files[0].file.name_id()]);
    writer.erase_retired(Time::now() + crate::limits::RETIRED_WATCHED_FOR, &ALL_LIVE);
    disk.close();
    writer.run(Scratch::new().unwrap(), &ALL_LIVE);
    assert!(!has_bytes(folder.path(), &files[0].signed.bytes) && holds(&disk, &files[1]));
    assert_eq!(disk.queue.lock().bytes, 0);
}

#[test]
fn shared_bytes_go_with_the_last_of_their_names() {
    let (folder, bytes) = (tempdir().unwrap(), content(1, MIB));
    let named = |name| [Sample::from(TestKey::new("game", 0).sign_file(name, &bytes))];
    let (old, new) = (named("/game/1/pack"), named("/game/2/pack"));
    fill(folder.path(), 64 * MIB, &old);
    fill(folder.path(), 64 * MIB, &new);
    let disk = open(folder.path(), 64 * MIB);
    let mut writer = Writer::load(&disk);
    for (retired, stays) in [(&old[0], true), (&new[0], false)] {
        disk.retire(Time::now(), &[retired.file.name_id()]);
        writer.keep_up(&ALL_LIVE);
        assert_eq!((holds(&disk, &new[0]), has_bytes(folder.path(), &bytes)), (stays, stays));
    }
}

#[test]
fn a_purge_that_fails_is_reported_and_does_not_end_until_it_works() {
    let (folder, file) = (tempdir().unwrap(), file(0, 0, 100));
    let disk = open(folder.path(), 64 * MIB);
    // Not even root can unlink a folder.
    let stuck = disk.path(LogId { number: 0, key: file.file.key });
    fs::create_dir(&stuck).unwrap();
    std::thread::scope(|scope| {
        let purging = scope.spawn(|| disk.purge([file.file.key].into()));
        while disk.fault(Time::now()).is_none() {
            std::thread::yield_now();
        }
        assert!(!purging.is_finished());
        fs::remove_dir(&stuck).unwrap();
    });
}

#[test]
fn bytes_that_stayed_for_another_name_go_with_it_though_its_record_was_evicted() {
    let (folder, bytes) = (tempdir().unwrap(), content(1, MIB));
    let files = ["/game/1/pack", "/game/2/pack"]
        .map(|name| Sample::from(TestKey::new("game", 0).sign_file(name, &bytes)));
    files.chunks(1).for_each(|file| drop(fill(folder.path(), 64 * MIB, file)));
    let disk = open(folder.path(), 64 * MIB);
    let (mut writer, now) = (Writer::load(&disk), Time::now());
    disk.retire(now, &[files[0].file.name_id()]);
    writer.erase_retired(now + crate::limits::RETIRED_WATCHED_FOR, &ALL_LIVE);
    assert!(has_bytes(folder.path(), &bytes));

    writer.delete(disk.list().unwrap().into_iter().max_by_key(|log| log.number).unwrap());
    disk.retire(now, &[files[1].file.name_id()]);
    writer.erase_retired(now, &ALL_LIVE);
    assert!(!has_bytes(folder.path(), &bytes));
}
