use std::collections::HashSet;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ridgeline_proof::testing::{TestKey, content};
use ridgeline_proof::{NameId, Time};
use tempfile::tempdir;

use super::*;
use crate::limits::{INDEX_SHARDS, RECORDS_OF_CONTENT_MAX, RETIRED_WATCHED_FOR, SWEPT_SHARDS};
use crate::testing::{MIB, Sample};

fn file(key: u32, number: u64, length: usize) -> Sample {
    Sample::new(key, number, length)
}

struct Withdrawn<'a>(&'a [NameId]);

const ALL_LIVE: Withdrawn = Withdrawn(&[]);

impl Names for Withdrawn<'_> {
    fn withdrawn(&self, names: &[NameId]) -> Option<Vec<NameId>> {
        Some(names.iter().copied().filter(|name| self.0.contains(name)).collect())
    }
}

fn limits(quota: usize) -> Limits {
    Limits { quota: quota as u64, memory: 128 << 20, writes_per_day: None }
}

fn open(folder: &Path, quota: usize) -> Arc<Disk> {
    Disk::open(folder, limits(quota), Metrics::default()).unwrap().unwrap()
}

/// Reads the whole folder.
fn load(disk: &Disk) -> Writer<'_> {
    let logs = disk.open_logs();
    disk.load(logs.clone());
    Writer::new(disk, &logs)
}

/// Writes what has been offered, and stops.
fn finish(disk: &Disk, writer: Writer) {
    disk.close();
    writer.run(Scratch::new().unwrap(), &memory());
}

/// All that [`Disk::run`] does, in order.
fn run(disk: &Disk, names: &Withdrawn) {
    let writer = load(disk);
    disk.review_if_due(names);
    finish(disk, writer);
}

fn memory() -> crate::Cache {
    crate::Cache::new(64 << 20, Default::default()).unwrap()
}

fn offer(disk: &Disk, file: &Sample, indexes: Range<u32>) {
    let memory = memory();
    for indexes in Span::cover(indexes).map(Span::indexes) {
        disk.offer(Time::ZERO, &file.fill(&memory, indexes.clone()), indexes);
    }
}

/// Runs a cache from start to stop, with these files offered to it.
fn fill(folder: &Path, quota: usize, files: &[Sample]) -> Arc<Disk> {
    let disk = open(folder, quota);
    let writer = load(&disk);
    files.iter().for_each(|file| offer(&disk, file, 0..file.file.segments()));
    finish(&disk, writer);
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

/// Where a finished file's list begins.
fn records_end(path: &Path) -> u64 {
    list::end_of(&list::read(&fs::File::open(path).unwrap()).unwrap().expect("it has a list"))
}

fn paths(disk: &Disk) -> Vec<PathBuf> {
    disk.list().unwrap().into_iter().map(|log| disk.path(log)).collect()
}

fn writable(path: &Path) -> fs::File {
    fs::File::options().write(true).open(path).unwrap()
}

fn files_of_many_shapes() -> Vec<Sample> {
    let lengths = [0, 1, 5000, SEGMENT_BYTES + 1, 70_000, MIB, 2 * MIB + 40_000];
    (0..).zip(lengths).map(|(n, length)| file(n as u32 % 2, n, length)).collect()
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
        run(&disk, &ALL_LIVE);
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
    assert!(Disk::open(folder.path(), limits(0), Metrics::default()).unwrap().is_none());
    assert_eq!(bytes_in(folder.path()), 0);
}

#[test]
fn a_purge_unlinks_one_key_even_before_the_folder_is_read() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, MIB), file(1, 1, 100)]);
    fill(folder.path(), 64 * MIB, &files);
    let disk = open(folder.path(), 64 * MIB);
    disk.purge(HashSet::from([files[0].file.key]));
    offer(&disk, &files[0], 0..1);
    run(&disk, &ALL_LIVE);
    assert!(!has(&disk, &files[0], 0) && holds(&disk, &files[1]));
    // One page, and its list.
    assert!(bytes_in(folder.path()) <= 4096 + 132);
}

#[test]
fn a_torn_file_keeps_its_whole_records_and_a_foreign_one_is_deleted() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, 5000), file(0, 1, 5000)]);
    let disk = fill(folder.path(), 64 * MIB, &files);
    let path = disk.path(disk.list().unwrap()[0]);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..records_end(&path) as usize - 1]).unwrap();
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
    assert!(disk.queue.lock().bytes < 33 * MIB);
    disk.shed();
    disk.catch_up(Time::ZERO, &memory());
    assert_eq!(disk.metrics.disk_writes_skipped.get(), u64::from(segments));
    offer(&disk, &file, 0..64);

    folder.close().unwrap();
    run(&disk, &ALL_LIVE);
    assert_eq!(disk.metrics.disk_writes_skipped.get(), u64::from(segments) + 64);
    assert_eq!(disk.metrics.disk_cache_bytes.get(), 0);
}

#[test]
fn what_stays_in_use_outlives_a_sweep() {
    let (folder, popular) = (tempdir().unwrap(), file(0, 0, MIB / 4));
    fill(folder.path(), 8 * MIB, std::slice::from_ref(&popular));
    for number in 1..80 {
        let disk = open(folder.path(), 8 * MIB);
        let writer = load(&disk);
        assert!(holds(&disk, &popular));
        for file in [&popular, &file(0, number, MIB / 4)] {
            offer(&disk, file, 0..16);
        }
        finish(&disk, writer);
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
        run(&disk, &Withdrawn(if was_down { &retired } else { &[] }));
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
    let mut writer = load(&disk);
    files.iter().for_each(|file| offer(&disk, file, 0..1));
    disk.retire(Time::now(), &[files[0].file.name_id()]);
    writer.keep_up(Time::now() + RETIRED_WATCHED_FOR);
    finish(&disk, writer);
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
    let mut writer = load(&disk);
    for (retired, stays) in [(&old[0], true), (&new[0], false)] {
        disk.retire(Time::now(), &[retired.file.name_id()]);
        writer.keep_up(Time::now());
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
    let (mut writer, now) = (load(&disk), Time::now());
    disk.retire(now, &[files[0].file.name_id()]);
    writer.keep_up(now + RETIRED_WATCHED_FOR);
    assert!(has_bytes(folder.path(), &bytes));

    disk.discard(disk.list().unwrap().into_iter().max_by_key(|log| log.number).unwrap());
    disk.retire(now, &[files[1].file.name_id()]);
    writer.keep_up(now);
    assert!(!has_bytes(folder.path(), &bytes));
}

#[test]
fn a_cache_reads_writes_and_erases_at_once() {
    let folder = tempdir().unwrap();
    let files: Vec<_> = (0..60).map(|number| file(number as u32 % 3, number, 200_000)).collect();
    let (old, new) = files.split_at(40);
    fill(folder.path(), 32 * MIB, old);
    let [missed, heard] = [3, 30].map(|at| old[at].file.name_id());
    let disk = open(folder.path(), 32 * MIB);
    let is_settled = |file: &Sample| match [missed, heard].contains(&file.file.name_id()) {
        true => !has(&disk, file, 0),
        false => holds(&disk, file),
    };
    let began = std::time::Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| disk.run(&Withdrawn(&[missed, heard]), &memory()));
        disk.retire(Time::now(), &[heard]);
        new.iter().for_each(|file| offer(&disk, file, 0..file.file.segments()));
        while !files.iter().all(is_settled) && began.elapsed() < Duration::from_secs(60) {
            std::thread::sleep(Duration::from_millis(20));
        }
        disk.close();
    });
    assert!(files.iter().all(is_settled));
    assert!([3, 30].iter().all(|at| !has_bytes(folder.path(), &old[*at].signed.bytes)));
}

#[test]
fn a_start_reads_only_the_lists() {
    let (folder, files) = (tempdir().unwrap(), files_of_many_shapes());
    for path in paths(&fill(folder.path(), 64 * MIB, &files)) {
        // A scan would end at the first header.
        writable(&path).write_all_at(&[0; record::HEADER_BYTES], 8).unwrap();
    }
    let disk = fill(folder.path(), 64 * MIB, &[]);
    assert!(files.iter().all(|file| holds(&disk, file)));
}

/// Releases before 0.6.0 wrote the same records with no list, and cut a list off when they start.
#[test]
fn a_file_whose_list_is_missing_torn_or_damaged_loses_nothing_and_gets_a_new_one() {
    let (folder, files) = (tempdir().unwrap(), files_of_many_shapes());
    let paths = paths(&fill(folder.path(), 64 * MIB, &files));
    let stored = || Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    let sound = stored();
    let harms: [fn(&fs::File, u64, u64); 6] = [
        |file, start, _| file.set_len(start).unwrap(),
        |file, _, end| file.set_len(end - 1).unwrap(),
        |file, start, _| file.write_all_at(b"RLLIST99", start).unwrap(),
        |file, start, _| file.write_all_at(&[7; 4], start + 70).unwrap(),
        |file, _, end| file.write_all_at(&[0xff; 4], end - 4).unwrap(),
        |file, _, end| file.write_all_at(&[1; 5000], end).unwrap(),
    ];
    for harm in harms {
        for path in &paths {
            harm(&writable(path), records_end(path), path.metadata().unwrap().len());
        }
        let disk = fill(folder.path(), 64 * MIB, &[]);
        assert!(files.iter().all(|file| holds(&disk, file)));
        assert!(stored() == sound);
    }
    for path in &paths {
        let scanned = record::scan(&fs::File::open(path).unwrap()).unwrap();
        assert_eq!(list::end_of(&scanned), records_end(path));
    }
}

#[test]
fn files_that_have_yet_to_be_read_count_against_the_quota_and_hold_up_no_write() {
    let (folder, new) = (tempdir().unwrap(), file(0, 99, 3 * MIB));
    let old: Vec<_> = (0..7).map(|number| file(0, number, MIB)).collect();
    fill(folder.path(), 8 * MIB, &old);
    let disk = open(folder.path(), 8 * MIB);
    let writer = Writer::new(&disk, &disk.open_logs());
    offer(&disk, &new, 0..3 * 64);
    finish(&disk, writer);
    assert!(holds(&disk, &new) && bytes_in(folder.path()) <= 8 * MIB);
    assert!(disk.metrics.disk_unread_bytes.get() > 4 * MIB as i64);
    assert!(holds(&fill(folder.path(), 8 * MIB, &[]), &old[6]));
}

#[test]
fn the_index_keeps_to_its_memory_while_writing_and_at_a_start() {
    let folder = tempdir().unwrap();
    let files: Vec<_> = (0..600).map(|number| file(0, number, 100)).collect();
    let with_index_of = |bytes| {
        let mut disk = open(folder.path(), 640 * MIB);
        Arc::get_mut(&mut disk).unwrap().index_bytes_max = bytes;
        disk
    };
    for batch in files.chunks(20) {
        let disk = with_index_of(20_000);
        let writer = load(&disk);
        batch.iter().for_each(|file| offer(&disk, file, 0..1));
        finish(&disk, writer);
        assert!(disk.metrics.disk_index_bytes.get() <= 20_000);
    }
    for (bytes, least, most) in [(20_000, 200, 230), (5000, 40, 60)] {
        let disk = with_index_of(bytes);
        let mut writer = load(&disk);
        (0..2 * INDEX_SHARDS / SWEPT_SHARDS).for_each(|_| writer.keep_up(Time::now()));
        let held = files.iter().filter(|file| holds(&disk, file)).count();
        assert!((least..=most).contains(&held) && holds(&disk, &files[599]), "{held}");
        assert_eq!((disk.index.entries(), disk.names().len()), (held, held));
    }
}

#[test]
fn any_number_of_names_for_the_same_bytes_are_bounded_and_all_erased() {
    let (folder, bytes, key) = (tempdir().unwrap(), content(1, 5000), TestKey::new("game", 0));
    let named = |number| Sample::from(key.sign_file(&format!("/game/{number}/pack"), &bytes));
    let files = Vec::from_iter((0..RECORDS_OF_CONTENT_MAX + 50).map(named));
    fill(folder.path(), 640 * MIB, &files[..1]);
    let disk = fill(folder.path(), 640 * MIB, &files[1..]);
    assert_eq!(disk.index.entries(), RECORDS_OF_CONTENT_MAX);
    assert!(holds(&disk, &files[0]) && holds(&disk, &files[files.len() - 1]));

    let names = Vec::from_iter(files.iter().map(|file| file.file.name_id()));
    run(&open(folder.path(), 640 * MIB), &Withdrawn(&names));
    assert_eq!(bytes_in(folder.path()), 0);
}

#[test]
fn a_name_is_erased_from_a_file_that_is_still_appended_to_and_again_if_a_fetch_brings_it_back() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, 70_000), file(0, 1, 5000)]);
    let disk = open(folder.path(), 640 * MIB);
    let is_stored = |at: usize| has_bytes(folder.path(), &files[at].signed.bytes);
    let (mut writer, mut scratch) = (load(&disk), Scratch::new().unwrap());
    offer(&disk, &files[1], 0..1);
    disk.retire(Time::now(), &[files[0].file.name_id()]);
    for _ in 0..2 {
        writer.keep_up(Time::now());
        offer(&disk, &files[0], 0..5);
        writer.write_queued(&mut scratch);
        assert!(is_stored(0));
        writer.keep_up(Time::now());
        assert!(!is_stored(0) && !has(&disk, &files[0], 0) && holds(&disk, &files[1]));
    }
}

#[test]
fn a_file_whose_records_can_no_longer_be_found_is_deleted_whole_for_a_retire() {
    let (folder, files) = (tempdir().unwrap(), [file(0, 0, 5000), file(0, 1, 5000)]);
    let path = paths(&fill(folder.path(), 640 * MIB, &files)).remove(0);
    let disk = open(folder.path(), 640 * MIB);
    let mut writer = load(&disk);
    for offset in [records_end(&path), 8] {
        writable(&path).write_all_at(&[0; 8], offset).unwrap();
    }
    disk.retire(Time::now(), &[files[1].file.name_id()]);
    writer.keep_up(Time::now());
    assert!(!path.exists());
}

#[test]
fn past_the_budget_of_writes_only_a_second_fetch_is_written() {
    let folder = tempdir().unwrap();
    let limits = Limits { writes_per_day: Some(3 * MIB as u64), ..limits(640 * MIB) };
    let disk = Disk::open(folder.path(), limits, Metrics::default()).unwrap().unwrap();
    let memory = crate::Cache::new(64 << 20, Default::default()).unwrap();
    let files: Vec<_> = (0..9).map(|number| file(0, number, MIB)).collect();
    let is_written = |hours: u64, number: usize, indexes: Range<u32>| {
        let (now, before) =
            (Time::ZERO + Duration::from_secs(3600 * hours), disk.queue.lock().bytes);
        disk.offer(now, &files[number].fill(&memory, 0..64), indexes);
        disk.queue.lock().bytes > before
    };
    assert_eq!([0, 1, 2, 3].map(|number| is_written(0, number, 0..64)), [true, true, false, false]);
    assert!(is_written(0, 2, 0..64));
    // The pieces of one download are not each other's second fetch.
    assert_eq!([0..8, 8..16, 4..12].map(|piece| is_written(0, 4, piece)), [false, false, true]);
    disk.expect(&files[5].file, Span::starting(0..64));
    assert!(is_written(0, 5, 0..64));
    assert_eq!([6, 7].map(|number| is_written(9, number, 0..64)), [true, false]);
    assert_eq!(disk.metrics.disk_writes_deferred.get(), 3 * 64 + 16);
}

#[test]
fn a_framed_piece_is_written_as_a_plain_one_is() {
    let (files, folder) = (files_of_many_shapes(), tempdir().unwrap());
    let (disk, memory) = (open(folder.path(), 64 * MIB), memory());
    let writer = load(&disk);
    for file in &files {
        let mut rest = 0..file.file.segments();
        while let Some(span) = Span::cover(rest.clone()).next() {
            let piece = file.add_framed(&memory, span.indexes());
            file.complete(&piece, piece.room());
            disk.offer(Time::ZERO, &piece, piece.room());
            rest.start = piece.room().end;
        }
    }
    finish(&disk, writer);
    assert!(files.iter().all(|file| holds(&disk, file)));
}

#[test]
fn what_came_faster_than_the_disk_writes_is_written_later_unless_it_has_left_memory() {
    let (folder, files) =
        (tempdir().unwrap(), [(0, 44), (1, 2)].map(|(n, mib)| file(0, n, mib * MIB)));
    let (disk, memory) = (open(folder.path(), 256 * MIB), memory());
    let (mut writer, mut scratch) = (load(&disk), Scratch::new().unwrap());
    for file in &files {
        for indexes in Span::cover(0..file.file.segments()).map(Span::indexes) {
            disk.offer(Time::ZERO, &file.fill(&memory, indexes.clone()), indexes);
        }
    }
    memory.retire(&[files[1].file.name_id()].into());
    while disk.queue.lock().bytes > 0 {
        writer.write_queued(&mut scratch);
        disk.catch_up(Time::ZERO, &memory);
    }
    assert!(holds(&disk, &files[0]) && !has(&disk, &files[1], 0));
    assert_eq!(disk.metrics.disk_writes_skipped.get(), 2 * 64);
}
