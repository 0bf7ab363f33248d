use std::task::Waker;

use ridgeline_proof::Invalid;
use ridgeline_proof::limits::SEGMENT_BYTES;

use ridgeline_proof::testing::TestKey;
use ridgeline_wire::datagram::{FRAME_BYTES, Label, RUN_FRAMES_MAX, RunLayout, encode_frames};

use super::*;
use crate::testing::{MIB, Sample};

fn cache(mebibytes: usize) -> Cache {
    Cache::new((mebibytes * MIB) as u64, Gauge::default()).unwrap()
}

/// Reads a file's first run as a player does, and says whether it was there.
fn read(cache: &Cache, sample: &Sample) -> bool {
    let (indexes, hit) = (sample.file.run_indexes(0), cache.get(&sample.file, 0).is_some());
    let run = sample.fill(cache, indexes.clone());
    run.note_read(&indexes);
    assert!(*run.bytes(&indexes) == *sample.signed.payloads(indexes));
    hit
}

fn samples(numbers: std::ops::Range<u64>, length: usize) -> Vec<Sample> {
    numbers.map(|number| Sample::new(0, number, length)).collect()
}

#[test]
fn only_segments_that_verify_can_be_read_and_the_rest_can_be_claimed_again() {
    let (cache, sample) = (cache(16), Sample::new(0, 0, 4 * SEGMENT_BYTES));
    let run = cache.get_or_add(Time::ZERO, &sample.file, 0..4).unwrap();
    let mut claim = run.claim(&(0..4)).unwrap();
    assert!(run.claim(&(1..3)).is_none());
    claim.room().copy_from_slice(&sample.signed.bytes);
    claim.room()[2 * SEGMENT_BYTES] ^= 1;
    assert_eq!(claim.commit(Time::ZERO, SEGMENT_BYTES), Err(Invalid::Malformed));
    claim.prove(&sample.signed.roots(0), sample.signed.proofs[0].clone()).unwrap();
    assert_eq!(claim.commit(Time::ZERO, SEGMENT_BYTES + 9), Ok(SEGMENT_BYTES));
    assert_eq!(claim.commit(Time::ZERO, usize::MAX), Err(Invalid::BadPayload));
    assert_eq!(run.verified(&(0..4)), 0..1);
    assert!(run.take(&mut (1..4), MIB, Speed::Fast).is_none());

    claim.fail(Refusal::Unavailable);
    assert!(matches!(run.wait(&(1..4), Waker::noop()), Wait::Failed(Refusal::Unavailable)));
    assert_eq!(run.claim(&(0..4)).unwrap().rest(), 1..4);
}

/// Five readings of 2,000 small files, with 2,500 cold ones between each and the next.
#[test]
fn a_sweep_does_not_stop_the_cache_from_learning() {
    let (cache, honest) = (cache(32), samples(0..2000, 4000));
    let mut cold = (2000..).map(|number| Sample::new(0, number, 4000));
    cold.by_ref().take(8000).for_each(|sample| _ = read(&cache, &sample));
    let mut pass = |_| {
        cold.by_ref().take(2500).for_each(|sample| _ = read(&cache, &sample));
        honest.iter().filter(|sample| read(&cache, sample)).count()
    };
    assert_eq!([0; 5].map(&mut pass), [0, 2000, 2000, 2000, 2000]);
    // Once they are known to be popular, a sweep of any length leaves them.
    cold.take(10_000).for_each(|sample| _ = read(&cache, &sample));
    assert!(honest.iter().all(|sample| read(&cache, sample)));
}

#[test]
fn a_long_sweep_does_not_make_the_cache_forget_what_players_have_read() {
    let (cache, honest) = (cache(16), samples(0..6, MIB));
    let mut cold = (6..).map(|number| Sample::new(0, number, MIB));
    let mut hits_after_sweeping = |mebibytes| {
        for sample in cold.by_ref().take(mebibytes) {
            read(&cache, &sample);
        }
        honest.iter().filter(|sample| read(&cache, sample)).count()
    };
    let [first, second, third] =
        [0, 16 * (crate::limits::AGE_TURNOVERS + 1), 32].map(&mut hits_after_sweeping);
    // A cold piece may by chance take the slot in which one is remembered.
    assert!(first + second == 0 && third >= 3, "{first}, {second} and {third} hits");
}

/// A cache of 64 MiB that is full of these popular files.
fn cache_of_favourites() -> (Cache, Vec<Sample>) {
    let (cache, popular) = (cache(64), samples(0..60, MIB));
    for _ in 0..3 {
        popular.iter().for_each(|sample| _ = read(&cache, sample));
    }
    (cache, popular)
}

#[test]
fn what_is_read_ahead_stays_until_it_is_taken() {
    let (cache, _) = cache_of_favourites();
    // Each is taken when 24 more have been read ahead, which is four times the least probation.
    let (files, lead) = (samples(100..200, MIB), 24);
    for (at, sample) in files.iter().enumerate() {
        sample.fill(&cache, 0..64).note_owed();
        if let Some(due) = at.checked_sub(lead) {
            cache.get(&files[due].file, 0).expect("it has left unread").note_taken(&(0..64));
        }
    }
}

/// Pieces that the cache remembers go straight to the main queue, and their readers are just as slow.
#[test]
fn what_is_read_ahead_again_stays_until_it_is_taken() {
    let ((cache, _), files, lead) = (cache_of_favourites(), samples(100..200, MIB), 24);
    for pass in 0..6 {
        for (at, sample) in files.iter().enumerate() {
            if cache.get(&sample.file, 0).is_none() {
                sample.fill(&cache, 0..64).note_owed();
            }
            let due = at.checked_sub(lead).and_then(|due| cache.get(&files[due].file, 0));
            due.inspect(|it| _ = (it.note_read(&(0..64)), it.note_taken(&(0..64))));
        }
        for due in files[files.len() - lead..].iter().flat_map(|it| cache.get(&it.file, 0)) {
            due.note_read(&(0..64));
            due.note_taken(&(0..64));
        }
        assert_eq!(cache.take_unsent_bytes(), 0, "in pass {pass}");
    }
}

/// Every block has a piece whose reader is late, and the whole cache turns over twice meanwhile.
#[test]
fn a_few_late_readers_lose_nothing_and_keep_no_blocks() {
    let ((cache, popular), files) = (cache_of_favourites(), samples(100..220, MIB));
    for sample in &files {
        for first in (0..64).step_by(4) {
            let piece = sample.fill(&cache, first..first + 4);
            piece.note_owed();
            if first > 0 {
                piece.note_taken(&piece.room());
            }
        }
    }
    assert!(files.iter().all(|sample| cache.get(&sample.file, 0).is_some()));
    let kept = popular.iter().filter(|sample| cache.get(&sample.file, 0).is_some()).count();
    assert!(kept >= 36, "{kept} MiB");
}

/// A piece of a few bytes takes more room than its length, and could be moved from block to block for ever.
#[test]
fn a_search_for_room_ends_whatever_is_owed() {
    for length in [0, 1, 15, 5000, LARGE_BYTES_MIN + 1] {
        let cache = cache(16);
        Sample::new(0, 100, length)
            .fill(&cache, 0..length.div_ceil(SEGMENT_BYTES).max(1) as u32)
            .note_owed();
        // With all else in use, only its block can go.
        let files = samples(0..20, MIB);
        let add = |sample: &Sample| cache.get_or_add(Time::ZERO, &sample.file, 0..64).ok();
        assert!(files.iter().map_while(add).collect::<Vec<_>>().len() >= 8);
    }
}

#[test]
fn readers_who_never_take_what_was_read_ahead_leave_a_third_to_others_and_nothing_for_long() {
    let (cache, popular) = cache_of_favourites();
    samples(100..300, MIB).iter().for_each(|sample| sample.fill(&cache, 0..64).note_owed());
    let kept = || popular.iter().filter(|sample| cache.get(&sample.file, 0).is_some()).count();
    assert!(kept() >= 18, "{} MiB", kept());

    let later = Time::ZERO + crate::limits::OWED_FOR;
    for sample in popular.iter().cycle().take(4 * popular.len()) {
        let run = cache.get_or_add(later, &sample.file, 0..64).unwrap();
        sample.complete(&run, 0..64);
        run.note_read(&(0..64));
    }
    assert!(kept() >= 48, "{} MiB", kept());
}

#[test]
fn readers_who_never_take_pieces_that_come_back_leave_a_third_to_others_too() {
    let (cache, popular) = cache_of_favourites();
    for _ in 0..READS_MAX {
        popular.iter().for_each(|sample| _ = read(&cache, sample));
    }
    for sample in samples(100..200, MIB) {
        cache.history.remember(cache.history.key(&RunId::of(&sample.file, 0), 0), READS_MAX - 1);
        if let Ok(run) = cache.get_or_add(Time::ZERO, &sample.file, 0..64) {
            sample.complete(&run, 0..64);
            run.note_owed();
        }
    }
    let kept = popular.iter().filter(|sample| cache.get(&sample.file, 0).is_some()).count();
    assert!(kept >= 18, "{kept} MiB");
}

#[test]
fn a_cache_that_gives_way_keeps_what_is_popular_and_grows_back() {
    let (cache, popular, cold) = (cache(96), samples(0..8, MIB), samples(8..70, MIB));
    let hits = |files: &[Sample]| files.iter().filter(|sample| read(&cache, sample)).count();
    assert_eq!([&popular, &popular, &popular, &cold].map(|files| hits(files)), [0, 8, 8, 0]);
    cache.fit(Time::ZERO, 0);
    assert!(cache.runs().len() <= 24, "{} MiB", cache.runs().len());
    assert_eq!(hits(&popular), 8);
    cache.fit(Time::ZERO, usize::MAX);
    hits(&cold);
    assert_eq!(hits(&cold), cold.len());
}

#[test]
fn a_cache_that_gives_way_under_readers_who_stall_still_has_room_for_others() {
    let fit: fn(&Cache) = |cache| cache.fit(Time::ZERO, 0);
    for give_way in [fit, Cache::shrink] {
        let (cache, files) = (cache(96), samples(0..60, MIB));
        let take =
            |it: &Sample| it.fill(&cache, 0..64).take(&mut (0..64), MIB, Speed::Fast).unwrap();
        let _stalled = Vec::from_iter(files.iter().map(take));
        give_way(&cache);
        let later = Time::ZERO + Duration::from_secs(1);
        for sample in samples(100..140, MIB) {
            sample.complete(&cache.get_or_add(later, &sample.file, 0..64).unwrap(), 0..64);
        }
        // They pin 30 blocks, and the others get a quarter of the 10 that it should have.
        assert!(cache.pool.in_use() <= 34, "{}", cache.pool.in_use());
    }
}

#[test]
fn what_was_popular_makes_way_for_what_is() {
    let (cache, old, new) = (cache(32), samples(0..24, MIB), samples(24..48, MIB));
    let hits = |files: &[Sample]| files.iter().filter(|sample| read(&cache, sample)).count();
    assert_eq!([&old; 6].map(|files| hits(files)), [0, 24, 24, 24, 24, 24]);
    // The new stay once they have been read more often. A few may share a slot of the history.
    let passes = [&new; 10].map(|files| hits(files));
    assert!(passes[7] >= 20 && passes[9] == 24, "{passes:?}");
}

#[test]
fn the_size_holds_whatever_the_sizes_of_the_files() {
    let cache = cache(16);
    for (start, count, length) in
        [(0, 40, MIB), (100, 12_000, 1), (20_000, 60, 700_000), (30_000, 900, 30_000)]
    {
        for sample in samples(start..start + count, length) {
            read(&cache, &sample);
            read(&cache, &sample);
        }
        let tables = cache.runs().len() * crate::limits::RUN_OVERHEAD_BYTES;
        assert!(cache.pool.in_use() * BLOCK_BYTES + tables <= 16 * MIB, "files of {length}");
    }
}

#[test]
fn memory_that_is_in_use_is_not_taken_and_not_all_is_lent() {
    let (cache, files) = (cache(16), samples(0..20, MIB));
    let held: Vec<_> = files
        .iter()
        .map_while(|sample| cache.get_or_add(Time::ZERO, &sample.file, 0..64).ok())
        .collect();
    assert!((8..16).contains(&held.len()));
    let take =
        |sample: &Sample| sample.fill(&cache, 0..64).take(&mut (0..64), MIB, Speed::Fast).unwrap();
    let payloads: Vec<_> = files[..held.len()].iter().map(take).collect();
    assert_eq!(payloads.iter().filter(|payload| payload.expose()).count(), 8);

    drop(held);
    let later = Time::ZERO + std::time::Duration::from_secs(1);
    assert!(files.iter().all(|sample| cache.get_or_add(later, &sample.file, 0..64).is_ok()));
    assert!(
        payloads
            .iter()
            .zip(&files)
            .all(|(payload, sample)| sample.signed.bytes.starts_with(payload))
    );
}

#[test]
fn slow_readers_of_popular_content_pin_an_eighth_of_a_cache_that_is_full() {
    let (cache, files) = (cache(68), samples(0..40, MIB));
    let take = |sample: &Sample, speed| {
        (0..3).for_each(|_| _ = read(&cache, sample));
        sample.fill(&cache, 0..64).take(&mut (0..64), MIB, speed).unwrap()
    };
    let take_all = || Vec::from_iter(files.iter().map(|it| take(it, Speed::Slow)));
    assert!(take_all().iter().all(|payload| !payload.is_copy()));

    samples(40..70, MIB).iter().for_each(|sample| _ = read(&cache, sample));
    let payloads = take_all();
    // Two runs fill a block, and the first loan from the fourth block of 32 reaches the limit.
    assert_eq!(payloads.iter().filter(|payload| !payload.is_copy()).count(), 7);
    assert!(!take(&files[39], Speed::Fast).is_copy());
    drop(payloads);
    assert!(!take(&files[39], Speed::Slow).is_copy());
}

#[test]
fn slow_readers_who_pin_all_they_can_before_the_cache_is_full_keep_nothing_else_out() {
    let (cache, files) = (cache(68), samples(0..56, MIB));
    let take = |sample: &Sample| {
        (0..3).for_each(|_| _ = read(&cache, sample));
        sample.fill(&cache, 0..64).take(&mut (0..64), MIB, Speed::Slow).unwrap()
    };
    let payloads = Vec::from_iter(files.iter().map(take));
    // Two runs fill a block, and 24 blocks of 32 may be lent.
    assert_eq!(payloads.iter().filter(|payload| !payload.is_copy()).count(), 48);

    // Reading fails if there is no room at once.
    samples(100..300, MIB).iter().for_each(|sample| _ = read(&cache, sample));
    let launch = samples(300..308, MIB);
    let pass = |_| launch.iter().filter(|sample| read(&cache, sample)).count();
    assert_eq!([0; 6].map(pass)[5], 8);
}

#[test]
fn a_slow_readers_miss_passes_by_a_full_cache_until_it_is_read_again() {
    let (cache, sample) = (cache(16), Sample::new(0, 100, MIB));
    let miss = |indexes| {
        cache.get_or_pass(Time::ZERO, (&sample.file, indexes), Standing::Good, None).unwrap()
    };
    assert!(!miss(0..8).is_passing());

    samples(0..20, MIB).iter().for_each(|sample| _ = read(&cache, sample));
    let before = cache.runs().len();
    let (first, second) = (miss(8..16), miss(8..16));
    assert!(first.is_passing() && Arc::ptr_eq(&first, &second) && cache.runs().len() == before);
    sample.complete(&first, 8..16);
    let payload = first.take(&mut (9..16), MIB, Speed::Slow).unwrap();
    drop((first, second));
    sample.complete(&miss(16..24), 16..24);
    assert!(*payload == *sample.signed.payloads(9..16) && !payload.expose());
    assert!(!miss(8..16).is_passing());
}

#[test]
fn a_slow_readers_miss_never_waits_for_memory_and_is_given_up_with_its_reader() {
    let (cache, files) = (cache(16), samples(0..20, MIB));
    let add = |sample: &Sample| cache.get_or_add(Time::ZERO, &sample.file, 0..64).ok();
    let _held = Vec::from_iter(files.iter().map_while(add).map(|run| run.claim(&(0..64))));
    for _ in 0..3 {
        let run =
            cache.get_or_pass(Time::ZERO, (&files[19].file, 0..8), Standing::Good, None).unwrap();
        let claim = run.claim(&(0..8)).unwrap();
        assert!(claim.is_wanted());
        drop(run);
        assert!(!claim.is_wanted());
    }
}

/// Between each two runs that others read, a debtor asks for a piece that never comes.
#[test]
fn fetches_for_debtors_keep_only_a_sixteenth_of_the_blocks_waiting() {
    let (cache, cold) = (cache(68), samples(0..300, 2 * LARGE_BYTES_MIN));
    let sweep = |sample: &Sample| {
        cache
            .get_or_add_for(Time::ZERO, (&sample.file, 0..8), Standing::Rationed, Form::Plain)
            .ok()?
            .claim(&(0..8))
    };
    let mut waiting = Vec::new();
    for (sample, other) in cold.iter().zip(samples(300..400, MIB)) {
        waiting.extend(sweep(sample));
        // Reading fails if there is no room at once.
        read(&cache, &other);
    }
    // Sixteen pieces fill a block, and the cache has 32 blocks.
    assert_eq!(waiting.len(), 2 * 16);
    waiting.clear();
    assert_eq!(cold[100..].iter().map_while(sweep).collect::<Vec<_>>().len(), 2 * 16);
}

#[test]
fn a_revocation_empties_one_key_for_good() {
    let (cache, files) = (cache(16), [Sample::new(0, 0, MIB), Sample::new(1, 1, 100)]);
    files.iter().for_each(|sample| _ = read(&cache, sample));
    cache.revoke(&[files[0].file.key].into());
    assert_eq!(cache.get_or_add(Time::ZERO, &files[0].file, 0..64).err(), Some(Refusal::Revoked));
    assert!(read(&cache, &files[1]));
    assert_eq!((cache.pool.cached.get(), cache.pool.in_use()), (100, 1));
}

#[test]
fn a_piece_takes_only_its_own_room_and_shares_its_neighbours_proof() {
    let (cache, sample) = (cache(16), Sample::new(0, 0, 3 * MIB));
    sample.fill(&cache, 70..71);
    let room = |indexes| cache.get_or_add(Time::ZERO, &sample.file, indexes).unwrap();
    assert_eq!([64..128, 70..128, 71..128].map(|it| room(it).room()), [64..70, 70..71, 71..128]);
    assert!(room(64..65).proof().is_some() && room(0..1).proof().is_none());

    let files = samples(1..400, LARGE_BYTES_MIN);
    files.iter().for_each(|sample| _ = sample.fill(&cache, 1..2));
    assert!(files.iter().all(|sample| cache.get(&sample.file, 1).is_some()));
}

/// The 20 most popular of 200 files get 61% of the readings, and 21 or so fit the main queue.
#[test]
fn the_cache_keeps_nearly_the_best_choice_of_ten_times_its_size() {
    let (cache, files) = (cache(26), samples(0..200, MIB));
    let total: f64 = (1..=200).map(|rank| 1.0 / f64::from(rank)).sum();
    let mut pick = |step: u32| {
        let hash = crate::id::tag(&[&step.to_le_bytes()]);
        let (point, mut sum) = (total * hash as f64 / u64::MAX as f64, 0.0);
        (0..200).find(|rank| {
            sum += 1.0 / (rank + 1) as f64;
            sum >= point
        })
    };
    let hits = (0..3000).map(&mut pick).map(|rank| read(&cache, &files[rank.unwrap_or(199)]));
    let hits = hits.enumerate().filter(|(step, hit)| *step >= 1000 && *hit).count();
    assert!(hits > 2000 * 56 / 100, "{hits}");
}

#[test]
fn only_popular_runs_are_framed_and_their_frames_go_with_the_key_the_name_or_the_readers() {
    let later = |seconds| Time::ZERO + Duration::from_secs(seconds);
    let sample = Sample::new(0, 0, MIB);
    let endings: [&dyn Fn(&Cache); 4] = [
        &|cache| cache.revoke(&[sample.file.key].into()),
        &|cache| cache.retire(&[sample.file.name_id()].into()),
        &|cache| cache.clear(),
        &|cache| assert!(cache.review_framed(later(100)) > 0),
    ];
    for ending in endings {
        let cache = cache(64);
        read(&cache, &sample);
        assert!(!cache.want_framed(&sample.file, 0));
        read(&cache, &sample);
        assert!(cache.want_framed(&sample.file, 0));
        let framed = Arc::downgrade(&cache.frame(Time::ZERO, &sample.file, 0).unwrap());
        ending(&cache);
        assert_eq!(framed.strong_count() > 0, !cache.runs().is_empty());
        assert_eq!(cache.review_framed(later(200)), 0);
        assert_eq!(framed.strong_count(), 0);
    }
}

#[test]
fn framed_runs_take_their_memory_from_the_cache_and_at_most_half_of_it() {
    let cache = cache(64);
    for sample in samples(0..80, MIB) {
        read(&cache, &sample);
        read(&cache, &sample);
        cache.frame(Time::ZERO, &sample.file, 0);
        let framed = cache.review_framed(Time::ZERO);
        assert!(cache.pool.in_use() * BLOCK_BYTES + framed <= 64 * MIB);
    }
    assert_eq!(cache.review_framed(Time::ZERO), 32 * MIB);
}

/// What a sender makes of these segments by copying.
fn copied_frames(sample: &Sample, indexes: Range<u32>) -> Vec<u8> {
    let number = indexes.start / RUN_SEGMENTS;
    let layout = RunLayout::new(sample.file.length, number).unwrap();
    let (label, mut frames) = (Label::common(sample.file.name_id(), number), Vec::new());
    for segment in indexes.map(|index| index..index + 1) {
        let part = (layout.frames_of(segment.clone()).start, &*sample.signed.payloads(segment));
        encode_frames(label, part, &(0..RUN_FRAMES_MAX), (&mut frames, 0));
    }
    frames
}

/// Each step brings all that is left, as a read does, and then checks only some of it.
#[test]
fn a_framed_piece_has_the_frames_that_a_copy_would_make_however_it_is_filled() {
    let whole = 3 * MIB;
    let shapes = [(whole, 0..64), (whole, 69..120), (whole, 127..128), (whole - 1, 128..192)];
    let ends = [1, 1366, 1367, SEGMENT_BYTES].map(|last| (MIB + 4 * SEGMENT_BYTES + last, 66..69));
    for (length, indexes) in shapes.into_iter().chain(ends) {
        let sample = Sample::new(0, 0, length);
        let number = indexes.start / RUN_SEGMENTS;
        for step in [1, 7, 64] {
            let cache = cache(16);
            let piece = sample.add_framed(&cache, indexes.clone());
            let neighbour = Sample::new(0, 1, MIB / 8);
            let behind = neighbour.fill(&cache, 0..8);
            // Whichever segment is wanted, the claim is of all that the piece lacks.
            while let Some(mut claim) = piece.claim(&(indexes.end - 1..indexes.end)) {
                let proof = sample.signed.proofs[number as usize].clone();
                claim.prove(&sample.signed.roots(number), proof).unwrap();
                let (rest, before) = (sample.signed.payloads(claim.rest()), claim.rest());
                claim.room().copy_from_slice(&rest);
                claim.room()[0] ^= 1;
                assert!(claim.commit(Time::ZERO, usize::MAX).is_err() && claim.rest() == before);
                claim.room()[0] ^= 1;
                claim.commit(Time::ZERO, step * SEGMENT_BYTES).unwrap();
                let (left, verified) = (claim.rest(), indexes.start..claim.rest().start);
                assert!(*claim.room() == *sample.signed.payloads(left));
                assert!(*piece.bytes(&verified) == *sample.signed.payloads(verified.clone()));

                let (frames, copied) =
                    (piece.frames(&(0..RUN_FRAMES_MAX)), copied_frames(&sample, verified));
                let (own, padding) = frames.split_at(copied.len());
                assert!(
                    own == copied && padding.len() <= 8 && padding.iter().all(|byte| *byte == 0)
                );
                assert_eq!(frames.len().div_ceil(FRAME_BYTES), copied.len().div_ceil(FRAME_BYTES));
            }
            assert_eq!(piece.verified(&indexes), indexes);
            assert!(*behind.bytes(&(0..8)) == *neighbour.signed.bytes);
        }
    }
}

#[test]
fn framed_pieces_fill_their_blocks_and_outlast_them_if_they_are_popular() {
    let (cache, files) = (cache(32), samples(0..80, MIB));
    let fill = |sample: &Sample| {
        let mut rest = 0..64;
        while !rest.is_empty() {
            let piece = sample.add_framed(&cache, rest.clone());
            sample.complete(&piece, piece.room());
            rest.start = piece.room().end;
        }
    };
    files[..20].iter().for_each(fill);
    assert_eq!(cache.pool.in_use(), 11);
    cache.get(&files[0].file, 0).unwrap().reads.store(READS_MAX, Relaxed);
    files[20..].iter().for_each(fill);
    let moved = cache.get(&files[0].file, 0).unwrap();
    assert!(cache.get(&files[1].file, 0).is_none());
    assert!(moved.frames(&(0..RUN_FRAMES_MAX)).starts_with(&copied_frames(&files[0], 0..64)));
}

#[test]
fn a_stream_gets_a_copy_of_a_framed_piece_until_that_is_popular_and_another_name_never_shares_it() {
    let (cache, sample) = (cache(16), Sample::new(0, 0, MIB));
    sample.complete(&sample.add_framed(&cache, 0..64), 0..64);
    let twin = TestKey::new("game", 0).sign_file("/game/twin", &sample.signed.bytes);
    assert!(!Sample::from(twin).add_framed(&cache, 0..64).claim(&(0..64)).unwrap().is_shared());
    let are_copies = [(); 3].map(|()| {
        let piece = cache.get(&sample.file, 0).unwrap();
        piece.note_read(&(0..64));
        let payload = piece.take(&mut (3..7), MIB, Speed::Fast).unwrap();
        assert!(*payload == *sample.signed.payloads(3..7));
        cache.note_streamed(Time::ZERO, &piece);
        payload.is_copy()
    });
    assert_eq!(are_copies, [true, true, false]);
    assert_eq!(cache.pool.cached.get(), MIB as i64);
}
