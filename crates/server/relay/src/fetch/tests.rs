use std::io::Read;
use std::sync::Weak;
use std::task::Waker;
use std::time::Duration;

use bytes::BytesMut;
use ridgeline_proof::limits::PROOF_HEADER_BYTES;
use ridgeline_proof::testing::{TestKey, content, label, member};
use ridgeline_proof::{Publisher, Role};
use ridgeline_wire::frame::{HEADER_BYTES, Header, Kind};

use super::*;
use crate::limits::{AVOID_FIRST, IDLE_AFTER, LATE_AFTER, LEAVE_REGION_AFTER, TICK, silent_after};
use crate::testing::{MIB, Sample};
use crate::{Cache, Run, Wait};

const FAR: ParentId = ParentId(2);

/// An edge with two cores in its region and one in another.
struct Edge {
    fetcher: Fetcher,
    cache: Cache,
    sample: Sample,
    now: Time,
    readers: Vec<Weak<Run>>,
}

fn frames(sample: &Sample, id: u32, span: Span) -> Vec<u8> {
    let frame = |kind, body: &[u8], last| {
        [&Header { id, kind, length: body.len(), last }.encode(), body].concat()
    };
    let (proof, payloads) =
        (&sample.signed.proofs[span.run() as usize], sample.signed.payloads(span.indexes()));
    let data = (!payloads.is_empty()).then(|| frame(Kind::Data, &payloads, true));
    [frame(Kind::Proof, proof, data.is_none()), data.unwrap_or_default()].concat()
}

impl Edge {
    fn new() -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let mut tables = Tables::default();
        for (id, region) in [("core-0", "main"), ("core-1", "main"), ("core-2", "far")] {
            let mut row = Member { region: label(region), ..member(id, Role::Core, address) };
            row.addresses.udp = Some(address);
            tables.members = tables.members.with(row).unwrap();
        }
        let mut fetcher = Fetcher::new(member("edge", Role::Edge, address), Metrics::default());
        fetcher.set_tables(Time::ZERO, &tables);
        let (cache, sample) =
            (Cache::new(64 << 20, Default::default()).unwrap(), Sample::new(0, 0, 16 * MIB));
        Self { fetcher, cache, sample, now: Time::ZERO, readers: Vec::new() }
    }

    /// Starts a fetch, and gives the run and who is asked.
    fn want(&mut self, number: u32) -> (Arc<Run>, ParentId, u32, Span) {
        let run = self
            .cache
            .get_or_add(self.now, &self.sample.file, self.sample.file.run_indexes(number))
            .unwrap();
        self.readers.push(Arc::downgrade(&run));
        let claim = run.claim(&self.sample.file.run_indexes(number)).unwrap();
        self.fetcher.fetch(self.now, claim, self.sample.signed.roots(number).into());
        let (parent, id, span) = self.asks().pop().unwrap();
        (run, parent, id, span)
    }

    /// The asks written since the last call, with probes first.
    fn asks(&mut self) -> Vec<(ParentId, u32, Span)> {
        let mut asks = Vec::new();
        for parent in (0..self.fetcher.parents.all.len()).map(ParentId) {
            let mut bytes = BytesMut::from(&std::mem::take(self.fetcher.output(parent))[..]);
            while let Some(request) = Request::decode(&mut bytes).unwrap() {
                if let Request::Ask(id, ask) = request
                    && let Some((_, span, _)) = ask.as_run()
                {
                    asks.push((parent, id, span));
                }
            }
        }
        asks.sort_by_key(|(.., span)| span.indexes().len());
        asks
    }

    fn frames(&self, id: u32, span: Span) -> Vec<u8> {
        frames(&self.sample, id, span)
    }

    /// Says whether the connection stays.
    fn hear(&mut self, from: ParentId, mut bytes: &[u8]) -> bool {
        while !bytes.is_empty() {
            if self.fetcher.receive(self.now, from, |into| bytes.read_vectored(into)).is_err() {
                self.fetcher.handle_closed(self.now, from);
                return false;
            }
        }
        true
    }

    /// Every parent says that it has level 2.
    fn greeted(mut self) -> Self {
        (0..3)
            .for_each(|parent| assert!(self.hear(ParentId(parent), &Header::greeting().encode())));
        self
    }

    fn answer(&mut self, (parent, id, span): (ParentId, u32, Span)) {
        assert!(self.hear(parent, &self.frames(id, span)));
    }

    /// Lets time pass, while `alive` parents say so.
    fn wait(&mut self, time: Duration, alive: &[ParentId]) {
        for _ in 0..=time.as_millis() / TICK.as_millis() {
            self.now += TICK;
            alive.iter().for_each(|parent| _ = self.hear(*parent, &Header::ALIVE.encode()));
            self.fetcher.handle_timeout(self.now);
        }
    }

    fn is_whole(&self, run: &Run) -> bool {
        let indexes = self.sample.file.run_indexes(run.number());
        run.verified(&indexes) == indexes
            && *run.bytes(&indexes) == *self.sample.signed.payloads(indexes)
    }
}

#[test]
fn runs_spread_over_the_regions_cores_alike_at_every_edge() {
    let parents = || {
        let mut edge = Edge::new();
        (0..16).map(|number| edge.want(number).1).collect::<Vec<_>>()
    };
    assert_eq!(parents(), parents());
    assert!(
        parents().contains(&ParentId(0))
            && parents().contains(&ParentId(1))
            && !parents().contains(&FAR)
    );
}

/// A core with origins of these regions and groups. The publisher has the group `main`, and those `added`.
fn core_below(origins: &[(&str, &str)], added: &[&str]) -> Edge {
    let address = ([127, 0, 0, 1], 1).into();
    let mut tables = Tables::default();
    for (number, (region, group)) in origins.iter().enumerate() {
        let id = format!("origin-{number}");
        let mut row = Member { region: label(region), ..member(&id, Role::Origin, address) };
        (row.addresses.udp, row.group) = (Some(address), Some(label(group)));
        tables.members = tables.members.with(row).unwrap();
    }
    let mut game = Publisher {
        name: label("game"),
        group: label("main"),
        quota_bytes: 0,
        quota_names: 0,
        serial: 0,
        paywall: None,
        spread: Vec::new(),
        pool: Default::default(),
        salt: None,
    };
    game.pool.added = added.iter().map(|group| label(group)).collect();
    tables.publishers = tables.publishers.with(game).unwrap();
    let fetcher = Fetcher::new(member("core", Role::Core, address), Metrics::default());
    let mut core = Edge { fetcher, ..Edge::new() };
    core.fetcher.set_tables(core.now, &tables);
    core
}

#[test]
fn a_core_finds_a_files_group_before_its_edge_gives_up_whichever_other_is_frozen() {
    let groups = ["main", "east", "west"];
    let origins = groups.map(|group| [("main", group); 3]);
    for (holder, frozen) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut core = core_below(origins.as_flattened(), &groups[1..]);
        let alive = Vec::from_iter((0..9).filter(|at| at / 3 != frozen).map(ParentId));
        let (run, parent, id, span) = core.want(0);
        let mut asks = vec![(parent, id, span)];
        while !core.is_whole(&run) {
            assert!(core.now - Time::ZERO < IDLE_AFTER, "{} is frozen", groups[frozen]);
            match asks.pop() {
                Some(ask) if ask.0.0 / 3 == holder => core.answer(ask),
                Some((parent, id, _)) if alive.contains(&parent) => {
                    core.hear(parent, &Header::refused(id, Refusal::Unavailable).encode());
                }
                Some(_) => {}
                None => core.wait(Duration::ZERO, &alive),
            }
            asks.extend(core.asks());
        }
    }
}

#[test]
fn a_core_asks_its_regions_origin_and_a_far_one_when_that_is_lost() {
    let mut core = core_below(&[("far", "main"), ("main", "main"), ("far", "main")], &[]);
    let wanted: Vec<_> = (0..15).map(|number| core.want(number)).collect();
    let near = wanted[0].1;
    assert_eq!(core.fetcher.member(near).unwrap().id, label("origin-1"));
    assert!(wanted.iter().all(|(_, parent, ..)| *parent == near));
    core.fetcher.handle_closed(core.now, near);
    core.asks().into_iter().for_each(|ask| core.answer(ask));
    assert!(wanted.iter().all(|(run, ..)| core.is_whole(run)));
}

#[test]
fn a_parent_that_withholds_a_run_loses_it_to_one_that_had_refused() {
    let mut edge = Edge::new();
    let (run, mut asked, mut id, _) = edge.want(0);
    let refuser = asked;
    while asked != FAR {
        assert!(edge.hear(asked, &Header::refused(id, Refusal::Unavailable).encode()));
        (asked, id, _) = edge.asks()[0];
    }
    edge.wait(IDLE_AFTER + TICK * 2, &[FAR]);
    let [probe] = edge.asks()[..] else { panic!("nobody races the last parent") };
    assert_eq!(probe.0, refuser);
    edge.answer(probe);
    edge.asks().into_iter().for_each(|ask| edge.answer(ask));
    assert!(edge.is_whole(&run));
}

#[test]
fn a_forgery_in_mid_run_keeps_what_verified_and_gets_the_rest_elsewhere() {
    let mut edge = Edge::new();
    let (run, forger, id, span) = edge.want(0);
    let mut frames = edge.frames(id, span);
    *frames.last_mut().unwrap() ^= 1;
    assert!(!edge.hear(forger, &frames));
    let [(other, id, rest)] = edge.asks()[..] else { panic!("one ask moves") };
    assert!(
        other != forger
            && rest.indexes().start > 0
            && run.verified(&(0..64)).end == rest.indexes().start
    );
    edge.answer((other, id, rest));
    assert!(edge.is_whole(&run));
    assert!((1..16).all(|number| edge.want(number).1 == other));
}

#[test]
fn slow_parents_are_waited_for_however_long_and_cost_one_probe() {
    let mut edge = Edge::new();
    let (run, parent, id, span) = edge.want(0);
    edge.wait(LEAVE_REGION_AFTER - 2 * TICK, &[ParentId(0), ParentId(1)]);
    assert!(
        matches!(edge.asks()[..], [(other, _, span)] if other != FAR && span.indexes().is_empty())
    );
    edge.wait(Duration::from_secs(60), &[ParentId(0), ParentId(1), FAR]);
    assert!(matches!(edge.asks()[..], [(FAR, _, span)] if span.indexes().is_empty()));
    edge.answer((parent, id, span));
    assert!(edge.is_whole(&run) && edge.fetcher.metrics.failovers.get() == 0);
}

#[test]
fn a_parent_that_is_outrun_loses_its_asks_and_gets_none_until_it_answers_a_probe() {
    let mut edge = Edge::new();
    let (run, stalled, ..) = edge.want(0);
    edge.wait(IDLE_AFTER, &[stalled]);
    let probe = edge.asks()[0];
    edge.answer(probe);
    let moved = edge.asks()[0];
    edge.answer(moved);
    assert!(moved.0 != stalled && edge.is_whole(&run));

    edge.wait(AVOID_FIRST, &[]);
    let (_, asked, ..) = edge.want(1);
    assert_ne!(asked, stalled);
    let probe = *edge.fetcher.parents.all[stalled.0].asked.keys().next().unwrap();
    edge.answer((stalled, probe, Span::starting(64..64)));
    assert!((2..16).any(|number| edge.want(number).1 == stalled));
}

#[test]
fn one_ask_that_is_withheld_among_others_moves() {
    let mut edge = Edge::new();
    let (run, withholder, ..) = edge.want(0);
    let others: Vec<_> = (1..16).map(|number| edge.want(number)).collect();
    let (own, rest): (Vec<_>, Vec<_>) =
        others.iter().map(|it| (it.1, it.2, it.3)).partition(|it| it.0 == withholder);
    rest.into_iter().for_each(|ask| edge.answer(ask));
    let frames = edge.frames(own[0].1, own[0].2);
    let mut drips = frames.chunks(20_000);
    while edge.now < Time::ZERO + LATE_AFTER + TICK {
        edge.hear(withholder, drips.next().unwrap());
        edge.wait(TICK * 4, &[]);
    }
    let probe = edge.asks()[0];
    edge.hear(withholder, drips.next().unwrap());
    edge.answer(probe);
    let [moved] = edge.asks()[..] else { panic!("only the withheld ask moves") };
    edge.answer(moved);
    assert!(edge.is_whole(&run));
}

#[test]
fn with_its_own_cores_gone_an_edge_uses_another_regions_and_then_fails_at_once() {
    let mut edge = Edge::new();
    let (run, mut parent, ..) = edge.want(0);
    for _ in 0..2 {
        edge.fetcher.handle_closed(edge.now, parent);
        parent = edge.asks()[0].0;
    }
    assert_eq!(parent, FAR);
    edge.fetcher.handle_closed(edge.now, FAR);
    assert!(matches!(run.wait(&(0..64), Waker::noop()), Wait::Failed(Refusal::Unavailable)));
}

#[test]
fn a_refusal_is_not_passed_on_and_a_fetch_that_nobody_waits_for_is_cancelled() {
    let mut edge = Edge::new();
    let (run, denier, id, _) = edge.want(0);
    edge.hear(denier, &Header::refused(id, Refusal::NotFound).encode());
    let (other, id, span) = edge.asks()[0];
    assert_ne!(other, denier);

    edge.readers.clear();
    edge.wait(TICK, &[]);
    assert!(!edge.fetcher.is_busy());
    edge.answer((other, id, span));
    assert!(run.verified(&(0..64)).is_empty());
}

#[test]
fn a_long_queue_is_overload_and_a_short_one_is_not() {
    for (bytes_a_tick, is_overloaded) in [(20_000, true), (400_000, false)] {
        let mut edge = Edge::new();
        let asks: Vec<_> = (0..16).map(|number| edge.want(number)).collect();
        let own = asks.iter().filter(|ask| ask.1 == ParentId(0));
        let frames: Vec<u8> = own.flat_map(|ask| edge.frames(ask.2, ask.3)).collect();
        for piece in frames.chunks(bytes_a_tick).take(20) {
            edge.hear(ParentId(0), piece);
            edge.wait(Duration::ZERO, &[]);
        }
        assert_eq!(edge.fetcher.is_overloaded(), is_overloaded);
    }
}

#[test]
fn a_data_frame_for_an_ask_that_is_yet_to_be_made_fills_nothing() {
    let mut edge = Edge::new();
    let early = Header { id: 1, kind: Kind::Data, length: MIB, last: true }.encode();
    let open = [ParentId(0), ParentId(1)].map(|parent| edge.hear(parent, &early));
    let run = edge.cache.get_or_add(edge.now, &edge.sample.file, 0..64).unwrap();
    let claim = run.claim(&(0..1)).unwrap();
    edge.fetcher.fetch(edge.now, claim, edge.sample.signed.roots(0).into());
    let (parent, id, _) = edge.asks()[0];
    assert_eq!(id, 1);
    if open[parent.0] {
        edge.hear(parent, &[0]);
    }
    assert!(run.verified(&(0..1)).is_empty());
}

#[test]
fn a_whole_answer_that_is_not_marked_last_gets_no_other_parent_shunned() {
    let mut edge = Edge::new();
    let (run, liar, id, span) = edge.want(0);
    let mut frames = edge.frames(id, span);
    let kind = frames.len() - MIB - 4;
    frames[kind] &= 0x7f;
    edge.hear(liar, &frames);
    while let Some((honest, id, span)) = edge.asks().pop() {
        edge.hear(honest, &edge.frames(id, span));
    }
    assert!(edge.is_whole(&run));
    assert_eq!(edge.fetcher.shunned(edge.now), 1);
}

#[test]
fn parents_that_timed_out_are_not_waited_for_again_until_one_answers() {
    let mut edge = Edge::new();
    let (_first, mut parent, ..) = edge.want(0);
    for _ in 0..3 {
        edge.now += crate::limits::SILENCE_MAX;
        edge.fetcher.handle_closed(edge.now, parent);
        parent = edge.asks().pop().map_or(FAR, |ask| ask.0);
    }
    let run = edge.cache.get_or_add(edge.now, &edge.sample.file, 64..128).unwrap();
    edge.fetcher.fetch(
        edge.now,
        run.claim(&(64..128)).unwrap(),
        edge.sample.signed.roots(1).into(),
    );
    assert!(matches!(run.wait(&(64..128), Waker::noop()), Wait::Failed(Refusal::Unavailable)));

    edge.hear(ParentId(1), &Header::ALIVE.encode());
    assert_eq!(edge.want(2).1, ParentId(1));
}

#[test]
fn a_silent_parent_is_left_quickly_unless_it_speaks_before_the_probe_is_back() {
    for speaks in [false, true] {
        let mut edge = Edge::new();
        let (_run, parent, ..) = edge.want(0);
        edge.wait(silent_after(Role::Edge), &[]);
        let [probe] = edge.asks()[..] else { panic!("one probe") };
        if speaks {
            edge.hear(parent, &Header::ALIVE.encode());
        }
        edge.answer(probe);
        assert!(probe.0 != FAR && edge.asks().is_empty() == speaks);
    }
}

#[test]
fn an_ask_moves_to_the_parent_that_won_the_race_though_both_have_just_stalled() {
    let mut edge = Edge::new();
    edge.fetcher.handle_closed(edge.now, FAR);
    let (_run, mut parent, ..) = edge.want(0);
    for _ in 0..4 {
        edge.wait(silent_after(Role::Edge), &[]);
        let [probe] = edge.asks()[..] else { panic!("one probe") };
        assert_ne!(probe.0, parent);
        edge.answer(probe);
        parent = edge.asks().pop().unwrap().0;
        assert_eq!(parent, probe.0);
    }
}

#[test]
fn a_distant_parent_may_lose_a_packet_and_grow_its_window_and_still_is_left_if_it_stops() {
    let (mut edge, round_trip) = (Edge::new(), Duration::from_millis(400));
    (0..3).for_each(|parent| edge.fetcher.handle_opened(ParentId(parent), round_trip));
    let (run, parent, id, span) = edge.want(0);
    edge.wait(2 * round_trip, &[]);
    let frames = edge.frames(id, span);
    let (mut rest, mut window) = (&frames[..], 14_000);
    while !rest.is_empty() {
        edge.wait(round_trip, &[]);
        assert!(edge.asks().is_empty() && !edge.fetcher.is_overloaded());
        edge.hear(parent, rest.split_off(..window.min(rest.len())).unwrap());
        window *= 2;
    }
    assert!(edge.is_whole(&run));

    (0..3).for_each(|parent| edge.fetcher.handle_opened(ParentId(parent), Duration::MAX));
    let _run = edge.want(1);
    edge.wait(Duration::from_millis(3500), &[]);
    assert_eq!(edge.asks().len(), 1);
}

#[test]
fn a_parent_that_trickles_proofs_loses_all_of_its_asks_within_seconds() {
    let mut edge = Edge::new();
    edge.sample = Sample::new(0, 0, 60 * MIB);
    let wanted: Vec<_> = (0..60).map(|number| edge.want(number)).collect();
    let (trickler, mut proofs) = (wanted[0].1, Vec::new());
    for &(_, parent, id, span) in &wanted {
        let proof = &edge.sample.signed.proofs[span.run() as usize];
        let header = Header { id, kind: Kind::Proof, length: proof.len(), last: false };
        match parent == trickler {
            true => proofs.push([&header.encode(), &proof[..]].concat()),
            false => edge.answer((parent, id, span)),
        }
    }
    assert!(proofs.len() > 20);
    while edge.now < Time::ZERO + 2 * LATE_AFTER {
        assert!(edge.hear(trickler, &proofs.pop().unwrap()));
        for _ in 0..12 {
            edge.wait(TICK, &[trickler]);
            // The probe's answer brings the asks that move.
            (0..2).for_each(|_| edge.asks().into_iter().for_each(|ask| edge.answer(ask)));
        }
    }
    assert_eq!(wanted.iter().filter(|(run, ..)| !edge.is_whole(run)).count(), 0);
}

/// The name was purged, or lost in a restore, and published again. Either the parents or this edge have yet to hear.
#[test]
fn parents_that_have_another_binding_are_not_shunned() {
    let mut edge = Edge::new();
    let (run, mut parent, mut id, _) = edge.want(0);
    for _ in 0..3 {
        assert!(edge.hear(parent, &Header::refused(id, Refusal::Stale).encode()));
        edge.asks().into_iter().for_each(|ask| (parent, id, _) = ask);
    }
    assert_eq!(edge.fetcher.shunned(edge.now), 0);
    assert!(matches!(run.wait(&(0..64), Waker::noop()), Wait::Failed(Refusal::Stale)));
}

/// The proof does not name that tree's root, and ends in that tree's path.
#[test]
fn a_run_across_two_trees_of_which_the_second_differs_is_a_forgery() {
    for edge in [Edge::new(), Edge::new().greeted()] {
        let signed = TestKey::new("game", 0).sign_file_at("/game/0", &content(0, 2 * MIB), 1000);
        let mut edge = Edge { sample: signed.into(), ..edge };
        let (_run, parent, id, span) = edge.want(0);
        let mut frames = edge.frames(id, span);
        frames[HEADER_BYTES + edge.sample.signed.proofs[0].len() - 1] ^= 1;
        edge.hear(parent, &frames);
        assert_eq!(edge.fetcher.shunned(edge.now), 1);
    }
}

#[test]
fn a_parent_that_invents_a_root_or_a_key_is_shunned_and_another_is_asked() {
    for altered in [HEADER_BYTES, HEADER_BYTES + 32] {
        // Leaving out its greeting gains it nothing.
        for mut edge in [Edge::new(), Edge::new().greeted()] {
            let (run, forger, id, span) = edge.want(0);
            let mut frames = edge.frames(id, span);
            frames[altered] ^= 1;
            assert!(!edge.hear(forger, &frames));
            assert_eq!(edge.fetcher.shunned(edge.now), 1);
            let ask = edge.asks().pop().unwrap();
            assert_ne!(ask.0, forger);
            edge.answer(ask);
            assert!(edge.is_whole(&run));
            assert_eq!(edge.fetcher.shunned(edge.now), 1);
            assert_eq!(edge.fetcher.shunned(edge.now + crate::limits::SHUN_FIRST), 0);
        }
    }
}

/// It was told which binding is meant, so an honest one would have refused.
#[test]
fn a_parent_that_proves_another_binding_of_the_name_is_shunned() {
    for (length, first_leaf) in [(16 * MIB, 7), (100, 0)] {
        let mut edge = Edge::new();
        let (run, forger, id, _) = edge.want(0);
        let other =
            TestKey::new("game", 0).sign_file_at("/game/0", &content(0, length), first_leaf);
        let other = Sample::from(other);
        let span = Span::starting(other.file.run_indexes(0));
        assert!(!edge.hear(forger, &frames(&other, id, span)), "{length}");
        assert_eq!(edge.fetcher.shunned(edge.now), 1);
        let ask = edge.asks().pop().unwrap();
        assert_ne!(ask.0, forger);
        edge.answer(ask);
        assert!(edge.is_whole(&run));
    }
}

#[test]
fn an_idle_parent_is_lost_once_it_misses_its_greeting_or_its_heartbeats() {
    let parent = ParentId(0);
    let late = Time::ZERO + crate::limits::SILENCE_MAX + TICK;
    for said in [None, Some(Header::greeting()), Some(Header::ALIVE)] {
        let mut edge = Edge::new();
        if let Some(header) = said {
            edge.hear(parent, &header.encode());
        }
        assert!(!edge.fetcher.is_overdue(Time::ZERO + TICK, parent, Time::ZERO));
        assert!(edge.fetcher.is_overdue(late, parent, Time::ZERO), "{said:?}");
        edge.fetcher.handle_closed(late, parent);
        assert!(!edge.fetcher.is_reachable(parent), "{said:?}");
    }
}

#[test]
fn a_parent_that_alters_a_proof_is_shunned() {
    let mut edge = Edge::new();
    let (_run, forger, id, span) = edge.want(0);
    let mut frames = edge.frames(id, span);
    frames[HEADER_BYTES + PROOF_HEADER_BYTES] ^= 1;
    assert!(!edge.hear(forger, &frames));
    assert_eq!(edge.fetcher.shunned(edge.now), 1);
}
