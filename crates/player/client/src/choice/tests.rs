//! One player, beside edges whose rates and words are given. Crowds are in `tests/crowd`.

use std::collections::{BTreeMap, BTreeSet};

use ridgeline_wire::Advice;

use super::*;
use crate::limits::{HAND_EDGES, REVIEW_EVERY};

const HOT: Want = Want::Content(Stripe::Hot, RUN_BYTES as u64);
const EDGES: usize = 20;

/// The edges from [`EDGES`] on are abroad.
fn player(salt: u64, capacity: Capacity) -> Choice {
    let edge = |it: usize| Candidate::new(&format!("edge-{it}"), 1, FIRST_REGION + it / EDGES);
    let mut choice = Choice::new(salt, capacity);
    choice.set_edges(&Vec::from_iter((0..2 * EDGES).map(edge)));
    let round_trips = [(FIRST_REGION, 20), (FIRST_REGION + 1, 100)];
    let round_trips = round_trips.map(|(region, millis)| (region, Duration::from_millis(millis)));
    choice.recall(None, &round_trips, Time::ZERO);
    choice
}

/// The edges that send in each step of a download. `edge` gives each one's bytes a second and whether
/// it says that it is full. The line carries `line` bytes a second.
fn senders(
    choice: &mut Choice,
    (line, seconds): (f64, u32),
    edge: impl Fn(usize) -> (f64, bool),
) -> Vec<Vec<usize>> {
    senders_beside_liars(choice, (line, seconds), edge, |_, rate| rate)
}

/// The same, where an edge with a rate states the share that `word` gives.
fn senders_beside_liars(
    choice: &mut Choice,
    (line, seconds): (f64, u32),
    edge: impl Fn(usize) -> (f64, bool),
    word: impl Fn(usize, f64) -> f64,
) -> Vec<Vec<usize>> {
    let mut links = BTreeMap::<usize, Traffic>::new();
    let step = |step: u32| {
        let now = Time::ZERO + Duration::from_secs(100) + REVIEW_EVERY * step;
        let mut sending = choice.candidates(now, Stripe::Hot, &[]);
        sending.truncate(choice.sharing.width);
        for &it in &sending {
            choice.engage(now, HOT, it);
        }
        for it in sending.iter().copied().chain(std::iter::from_fn(|| choice.scout(now))) {
            links.entry(it).or_default();
        }
        let offered: f64 = sending.iter().map(|&it| edge(it).0).sum();
        for (it, link) in &mut links {
            let (rate, is_full) = edge(*it);
            link.is_greeted = true;
            link.advice = Advice::new(Duration::ZERO, is_full).with_share(word(*it, rate));
            link.asks = usize::from(sending.contains(it));
            link.queued = (link.asks * RUN_BYTES) as u64;
            let rate = link.asks as f64 * rate * (line / offered).min(1.0);
            link.received += (rate * REVIEW_EVERY.as_secs_f64()) as u64;
            link.arrived = link.received;
        }
        let surplus = choice.observe(now, &Vec::from_iter(links.clone()));
        links.retain(|it, _| !surplus.contains(it));
        sending
    };
    (0..seconds * 25).map(step).collect()
}

fn widths(senders: &[Vec<usize>]) -> Vec<usize> {
    let mut widths = Vec::from_iter(senders.iter().map(Vec::len));
    widths.dedup();
    widths
}

/// The share of the steps in which an edge that is `counted` was sending.
fn share(senders: &[Vec<usize>], counted: impl Fn(usize) -> bool) -> f64 {
    let steps = senders.iter().filter(|edges| edges.iter().any(|&edge| counted(edge)));
    steps.count() as f64 / senders.len() as f64
}

#[test]
fn a_new_process_dials_at_once() {
    assert_eq!(player(0, Capacity::Unknown).redial_pause(Time::ZERO, 0), Duration::ZERO);
}

#[test]
fn players_agree_on_two_edges_for_cold_content_and_on_none_for_hot() {
    let players = Vec::from_iter((0..500).map(|salt| player(salt, Capacity::Unknown)));
    let tried = |stripe, place: usize| {
        let edges = players.iter().map(|it| it.candidates(Time::ZERO, stripe, &[])[place]);
        BTreeSet::from_iter(edges).len()
    };
    assert_eq!([0, 1, 2].map(|place| tried(Stripe::Cold(7), place)), [1, 1, EDGES - 2]);
    assert_eq!(tried(Stripe::Hot, 0), EDGES);
}

#[test]
fn a_further_edge_that_makes_nothing_faster_gets_one_trial() {
    let senders = senders(&mut player(1, Capacity::Unknown), (8e5, 30), |_| (1e7, false));
    assert_eq!(widths(&senders), [1, 2, 1]);
    assert!(senders.iter().filter(|edges| edges.len() > 1).count() < 30);
}

#[test]
fn a_further_edge_that_adds_to_the_rate_is_kept() {
    let senders = senders(&mut player(1, Capacity::Unknown), (16e5, 6), |_| (8e5, false));
    assert!(senders[60..].iter().all(|edges| edges.len() >= 2), "{:?}", widths(&senders));
}

#[test]
fn among_full_edges_a_player_ends_on_the_fastest_of_its_hand_and_stays_at_home() {
    for salt in 0..20 {
        let mut choice = player(salt, Capacity::Seen(1e7));
        let hand = choice.candidates(Time::ZERO, Stripe::Hot, &[]);
        let rate = |edge| if edge == hand[HAND_EDGES - 1] { 2e6 } else { 1e6 };
        let senders = senders(&mut choice, (1e7, 60), |edge| (rate(edge), true));
        let width = choice.width_in_a_crowd(Time::ZERO);
        assert!(senders.iter().all(|edges| edges.len() <= width + 1));
        assert_eq!(share(&senders, |edge| !hand.contains(&edge)), 0.0);
        assert_eq!(share(&senders[45 * 25..], |edge| edge == hand[HAND_EDGES - 1]), 1.0);
    }
}

#[test]
fn among_even_shares_no_edge_is_tried_and_slow_lines_and_some_others_go_first() {
    let going_first = |line| {
        let widths = (0..1000).map(|salt| {
            let senders =
                senders(&mut player(salt, Capacity::Seen(line)), (line, 20), |_| (1e6, true));
            assert!(BTreeSet::from_iter(senders.iter().flatten()).len() <= 2);
            widths(&senders)
        });
        widths.filter(|widths| widths == &[1, 2]).count()
    };
    assert_eq!([going_first(1e6), going_first(3e6)], [0, 1000]);
    let by_lot = going_first(1e7);
    assert!((250..350).contains(&by_lot), "{by_lot}");
}

#[test]
fn an_edge_that_offers_more_than_it_brings_is_soon_left_whatever_it_says() {
    for (salt, says_full) in (0..20).zip([true, false].into_iter().cycle()) {
        let mut choice = player(salt, Capacity::Seen(1e7));
        let liar = choice.candidates(Time::ZERO, Stripe::Hot, &[])[salt as usize % 3];
        let edge = |edge| if edge == liar { (5e5, says_full) } else { (1e6, true) };
        let word = |edge, rate| if edge == liar { 1e9 } else { rate };
        let senders = senders_beside_liars(&mut choice, (1e7, 120), edge, word);
        let share = share(&senders, |edge| edge == liar);
        assert!(share < 0.06, "{share} with salt {salt}");
    }
}

#[test]
fn an_edge_that_states_the_usual_share_and_brings_less_is_left_too() {
    for (salt, part) in (0..20).zip([0.3, 0.5].into_iter().cycle()) {
        let mut choice = player(salt, Capacity::Seen(5e6));
        let liar = choice.candidates(Time::ZERO, Stripe::Hot, &[])[0];
        let edge = |edge| (if edge == liar { part * 5e5 } else { 5e5 }, true);
        let senders = senders_beside_liars(&mut choice, (5e6, 60), edge, |_, _| 5e5);
        let share = share(&senders, |edge| edge == liar);
        assert!(share < 0.12, "{share} with salt {salt}");
    }
}

#[test]
fn an_edge_abroad_that_has_room_helps_and_one_that_only_says_so_does_not() {
    for (abroad, helps) in [(1e7, true), (5e5, false)] {
        let edge = |edge| if edge < EDGES { (1e6, true) } else { (abroad, false) };
        let senders = senders(&mut player(1, Capacity::Seen(1e7)), (1e7, 60), edge);
        let share = share(&senders, |edge| edge >= EDGES);
        assert!(if helps { share > 0.8 } else { share < 0.05 }, "{share}");
        assert!(senders.iter().all(|it| it.iter().filter(|&&edge| edge >= EDGES).count() <= 1));
    }
}

#[test]
fn a_player_comes_home_once_an_edge_there_fills_its_line() {
    let mut choice = player(1, Capacity::Seen(1e7));
    let began = std::cell::Cell::new(0);
    let edge = |edge| {
        began.set(began.get() + usize::from(edge >= EDGES));
        if edge < EDGES && began.get() < 500 { (1e6, true) } else { (1e7, false) }
    };
    let senders = senders(&mut choice, (1e7, 60), edge);
    assert!(share(&senders, |edge| edge >= EDGES) > 0.1);
    assert_eq!(share(&senders[50 * 25..], |edge| edge >= EDGES), 0.0);
}

#[test]
fn on_a_line_that_takes_seconds_for_a_segment_an_edge_may_be_slow_but_not_silent() {
    let wait = Duration::from_secs(3);
    let stalled = Traffic { is_greeted: true, stalled: wait, ..Traffic::default() };
    let condition = |line, link| player(1, Capacity::Seen(line)).condition(Time::ZERO, 0, &link);
    assert_eq!(
        [condition(8e3, stalled), condition(1e6, stalled)],
        [Condition::Fine, Condition::Stalled]
    );
    assert_eq!(condition(8e3, Traffic { silent: wait, ..stalled }), Condition::Silent);
}

#[test]
fn busy_edges_are_waited_for_as_long_as_they_ask_and_left_in_the_end() {
    let mut choice = player(1, Capacity::Unknown);
    let wait = Duration::from_secs(3);
    let (mut now, mut asked) = (Time::ZERO, BTreeSet::new());
    let mut refuse_until = |seconds| {
        while now < Time::ZERO + Duration::from_secs(seconds) {
            let edge = choice.pick(now, HOT, &[]);
            choice.blame(now, edge, Setback::Busy(wait));
            choice.forget_link(edge);
            assert!(choice.redial_pause(now, edge) >= wait);
            asked.extend(Some(edge).filter(|&edge| edge < EDGES));
            now += Duration::from_millis(250);
        }
        asked.len()
    };
    assert_eq!(refuse_until(8), HAND_EDGES);
    assert!(refuse_until(60) > HAND_EDGES);
}

#[test]
fn a_search_among_edges_that_do_not_greet_never_returns_to_one() {
    let mut choice = player(1, Capacity::Unknown);
    let late = Traffic { asks: 1, silent: Duration::from_millis(200), ..Traffic::default() };
    let mut links = Vec::new();
    for _ in 0..EDGES {
        let edge = choice.pick(Time::ZERO, Want::Record(None), &[]);
        assert!(edge < EDGES && links.iter().all(|&(tried, _)| tried != edge));
        links.push((edge, late));
        choice.observe(Time::ZERO, &links);
    }
}

#[test]
fn edges_that_fail_are_replaced_only_once_few_are_left() {
    let (mut choice, now) = (player(1, Capacity::Unknown), Time::ZERO);
    let hand = choice.candidates(now, Stripe::Hot, &[]);
    for (failed, &edge) in (1..).zip(&hand) {
        choice.blame(now, edge, Setback::Unhelpful);
        let left = choice.candidates(now, Stripe::Hot, &[]);
        assert_eq!(left.len(), (HAND_EDGES - failed).max(HAND_EDGES_MIN));
        assert!(left.starts_with(&hand[failed..]) && left.iter().all(|&edge| edge < EDGES));
    }
}
