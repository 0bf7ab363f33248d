//! The rules as properties, with one bot among many players and the other way round.

use std::net::{IpAddr, Ipv6Addr};

use proptest::prelude::*;
use ridgeline_proof::limits::RUN_BYTES;

use super::*;
use crate::limits::{
    CONNECTION_COST, LAP_TIME, REFUSALS_ALLOWED, SWEEP_EVERY, TURN_WITHIN, WASTE_ALLOWED,
};

/// 1 Gbit/s.
const UPLINK: f64 = 125e6;

fn at(network: u32, host: u8) -> Terms {
    let [_, _, high, low] = network.to_be_bytes();
    Terms { payer: Payer::at([10, high, low, host].into()), is_debtor: false, workers: 1 }
}

/// Players who each have a network, from number 1,000 on.
fn players(count: u32) -> impl Iterator<Item = Terms> {
    (0..count).map(|number| at(1000 + number, 1))
}

/// What each connection got from a full uplink, when all wanted as much as they could have.
struct Outcome {
    bytes: Vec<usize>,
    longest_wait: Vec<Duration>,
}

impl Outcome {
    fn of(connections: impl IntoIterator<Item = Terms>) -> Self {
        let (mut now, mut next_tick) = (Time::ZERO, Time::ZERO + SWEEP_EVERY);
        let mut scheduler = Scheduler::new(now, Some(UPLINK));
        let open = |(number, terms)| {
            let flow = scheduler.open(terms, number);
            scheduler.wait(now, flow, 2 * TURN_BYTES_MIN);
            (flow, now)
        };
        let mut flows: Vec<_> = connections.into_iter().enumerate().map(open).collect();
        let (mut bytes, mut longest_wait) =
            (vec![0; flows.len()], vec![Duration::ZERO; flows.len()]);
        let (settled, end) = (Time::ZERO + 5 * LAP_TIME, Time::ZERO + 35 * LAP_TIME);
        while now < end {
            let Some((&number, turn)) = scheduler.next_turn(now, Load::Idle) else {
                now += BURST;
                continue;
            };
            let (flow, since) = flows[number];
            if now >= settled {
                bytes[number] += turn;
                longest_wait[number] = longest_wait[number].max(now - since);
            }
            now += Duration::from_secs_f64(turn as f64 / UPLINK);
            scheduler.charge(now, flow, Cost { sent_bytes: turn as u64, ..Cost::default() });
            scheduler.wait(now, flow, RUN_BYTES);
            flows[number].1 = now;
            if now >= next_tick {
                scheduler.tick(now, false);
                next_tick = now + SWEEP_EVERY;
            }
        }
        for (longest, (_, since)) in longest_wait.iter_mut().zip(flows) {
            *longest = (now - since).max(*longest);
        }
        Self { bytes, longest_wait }
    }

    /// The share of the first `count` connections together.
    fn share(&self, count: usize) -> f64 {
        self.bytes[..count].iter().sum::<usize>() as f64 / self.bytes.iter().sum::<usize>() as f64
    }
}

fn crowds() -> impl Strategy<Value = u32> {
    prop_oneof![Just(1), 2..1000_u32, Just(1000)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn nobody_gains_by_misbehaving(bots in crowds(), others in crowds()) {
        let share = |is_debtor| {
            let all = (0..bots).map(|number| Terms { is_debtor, ..at(number, 1) });
            Outcome::of(all.chain(players(others))).share(bots as usize)
        };
        let in_debt = share(true);
        prop_assert!(in_debt > 0.0 && in_debt < share(false) / 2.0, "{in_debt}");
        prop_assert!(in_debt < 1.2 / f64::from(SMALL_PART), "{in_debt}");
    }

    #[test]
    fn more_connections_or_addresses_gain_only_what_keeps_them_alive(
        connections in crowds(),
        addresses in 1..=256_u32,
        others in crowds(),
    ) {
        let own = (0..connections).map(|number| at(0, (number % addresses) as u8));
        let share = Outcome::of(own.chain(players(others))).share(connections as usize);
        let alive = f64::from(connections) * SEGMENT_BYTES as f64 / wait_max(IN_LINE_FOR).as_secs_f64();
        let alive = (alive / UPLINK).min(1.0 / f64::from(SMALL_PART));
        prop_assert!(share < 1.1 * alive.max(1.0 / f64::from(others + 1)), "{share}");
    }

    #[test]
    fn a_bot_does_not_crowd_out_its_neighbour(connections in 1..100_u32, others in 0..20_u32) {
        let bot = (0..connections).map(|_| at(0, 2));
        let outcome = Outcome::of([at(0, 1)].into_iter().chain(bot).chain(players(others)));
        prop_assert!(outcome.share(1) > 0.05 / f64::from(others + 1), "{}", outcome.share(1));
        prop_assert!(outcome.longest_wait[0] < 2 * wait_max(IN_LINE_FOR));
    }

    #[test]
    fn players_behind_one_address_all_keep_moving(behind in crowds(), others in crowds()) {
        let outcome = Outcome::of((0..behind).map(|_| at(0, 1)).chain(players(others)));
        let longest = outcome.longest_wait.iter().max().unwrap();
        prop_assert!(*longest < Duration::from_secs(5), "{longest:?}");
    }
}

#[test]
fn mirrors_get_a_quarter_between_them_in_any_crowd() {
    let mirror = |number: u64| Terms { payer: Payer::Mirror(number % 3), ..at(0, 1) };
    let ticket = |number: u64| Terms { payer: Payer::Ticket(number), ..at(0, 1) };
    let crowds: [Vec<_>; 3] =
        [players(30).collect(), players(1000).collect(), (0..300).map(ticket).collect()];
    for crowd in crowds {
        for connections in [1, 200] {
            let all = (0..connections).map(mirror).chain(crowd.iter().copied());
            let share = Outcome::of(all).share(connections as usize);
            assert!((0.22..0.27).contains(&share), "{connections} beside {}: {share}", crowd.len());
        }
    }
}

#[test]
fn what_mirrors_fetch_again_has_one_networks_share() {
    let repeats = (0..20).map(|_| Terms { payer: Payer::Repeats, ..at(0, 1) });
    let share = Outcome::of(repeats.chain(players(99))).share(20);
    assert!((0.009..0.012).contains(&share), "{share}");
}

#[test]
fn players_who_share_the_debt_of_bots_at_their_address_all_keep_moving() {
    let behind = (0..126).map(|_| Terms { is_debtor: true, ..at(0, 1) });
    let outcome = Outcome::of(behind.chain(players(1000)));
    let longest = outcome.longest_wait.iter().max().unwrap();
    assert!(*longest < Duration::from_secs(5), "{longest:?}");
    assert!(outcome.share(126) < 1.0 / f64::from(SMALL_PART), "{}", outcome.share(126));
}

#[test]
fn an_ipv6_48_has_one_share() {
    let payer = |subnet| Payer::at(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 1, subnet, 0, 0, 0, 1)));
    let own = (0..200).map(|subnet| Terms { payer: payer(subnet), ..at(0, 0) });
    assert!((0.09..0.11).contains(&Outcome::of(own.chain(players(9))).share(200)));
}

#[test]
fn a_ticket_has_its_weight_however_few_have_one() {
    let ticket = Terms { payer: Payer::Ticket(1), ..at(0, 0) };
    let share = Outcome::of([ticket].into_iter().chain(players(192))).share(1);
    assert!((0.035..0.045).contains(&share), "{share}");
}

#[test]
fn a_network_on_four_workers_gets_a_quarter_share_from_each() {
    let share = Outcome::of([Terms { workers: 4, ..at(0, 1) }, at(1, 1)]).share(1);
    assert!((0.19..0.21).contains(&share), "{share}");
}

#[test]
fn a_newcomer_goes_ahead_of_those_who_have_been_served() {
    let mut scheduler = Scheduler::new(Time::ZERO, None);
    let flows: Vec<_> = players(100).map(|terms| scheduler.open(terms, "old")).collect();
    for _ in 0..2 {
        flows.iter().for_each(|&flow| scheduler.wait(Time::ZERO, flow, RUN_BYTES));
        while scheduler.next_turn(Time::ZERO, Load::Idle).is_some() {}
        let cost = Cost { time: BURST, ..Cost::default() };
        flows.iter().for_each(|&flow| scheduler.charge(Time::ZERO, flow, cost));
    }
    let new = scheduler.open(at(0, 1), "new");
    flows.iter().chain([&new]).for_each(|&flow| scheduler.wait(Time::ZERO, flow, RUN_BYTES));
    assert_eq!(scheduler.next_turn(Time::ZERO, Load::Idle), Some((&"new", RUN_BYTES)));
}

#[test]
fn what_is_read_ahead_stalls_no_download_and_is_charged_if_it_is_dropped() {
    let (now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, None));
    let _others: Vec<_> = players(99).map(|terms| scheduler.open(terms, ())).collect();
    let first = scheduler.open(at(0, 1), ());
    scheduler.charge(now, first, Cost { fetched_bytes: 16 << 20, ..Cost::default() });
    scheduler.wait(now, first, 0);
    assert!(scheduler.next_turn(now, Load::Busy).is_some());
    scheduler.close(first);
    let second = scheduler.open(at(0, 1), ());
    scheduler.wait(now, second, 0);
    assert!(scheduler.next_turn(now, Load::Busy).is_none());
}

#[test]
fn a_busy_worker_holds_back_a_greedy_network_though_no_other_is_in_line() {
    let (now, cost) = (Time::ZERO, Cost { time: CONNECTION_COST, ..Cost::default() });
    let mut scheduler = Scheduler::new(now, None);
    let others: Vec<_> = players(99).map(|terms| scheduler.open(terms, ())).collect();
    let (greedy, mut turns) = (scheduler.open(at(0, 1), ()), 0);
    for _ in 0..1000 {
        others.iter().for_each(|&flow| scheduler.charge(now, flow, cost));
        scheduler.wait(now, greedy, 0);
        while scheduler.next_turn(now, Load::Busy).is_some() {
            scheduler.charge(now, greedy, cost);
            scheduler.wait(now, greedy, 0);
            turns += 1;
        }
    }
    assert!((1000..1100).contains(&turns), "{turns}");
    assert!(scheduler.next_turn(now, Load::Idle).is_some());
}

#[test]
fn a_debtor_is_not_held_back_while_nothing_is_short() {
    let mut scheduler = Scheduler::new(Time::ZERO, None);
    let flow = scheduler.open(Terms { is_debtor: true, ..at(0, 1) }, ());
    let is_served = |scheduler: &mut Scheduler<()>| {
        scheduler.charge(Time::ZERO, flow, Cost { time: BURST, ..Cost::default() });
        scheduler.wait(Time::ZERO, flow, 0);
        scheduler.next_turn(Time::ZERO, Load::Idle).is_some()
    };
    assert!(is_served(&mut scheduler));
    scheduler.tick(Time::ZERO, true);
    assert!(!is_served(&mut scheduler));
    let due = scheduler.wake_at().unwrap();
    assert!(scheduler.next_turn(due, Load::Idle).is_some());
}

/// The allowance is written out, so that it cannot grow unnoticed.
#[test]
fn a_debtor_gains_no_turn_by_more_connections_that_ask_for_false_names() {
    let turns = |connections, false_names| {
        let (now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, None));
        scheduler.tick(now, true);
        let _crowd: Vec<_> = players(1000).map(|terms| scheduler.open(terms, ())).collect();
        for _ in 0..connections {
            let bot = scheduler.open(Terms { is_debtor: true, ..at(0, 1) }, ());
            (0..false_names).for_each(|_| scheduler.note_waste(bot));
            scheduler.wait(now, bot, 0);
        }
        let later = now + 2 * wait_max(IN_LINE_FOR);
        std::iter::from_fn(|| scheduler.next_turn(later, Load::Idle).map(drop)).count()
    };
    assert_eq!(turns(100, 9), turns(3, 9));
    for false_names in 1..9 {
        assert!(turns(100, false_names) <= turns(100, 0), "{false_names}");
    }
}

#[test]
fn neither_time_nor_refusals_renew_a_debtor_s_allowance_of_false_names() {
    let (mut now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, None));
    let _crowd: Vec<_> = players(1000).map(|terms| scheduler.open(terms, 0)).collect();
    let debtor = Terms { is_debtor: true, ..at(0, 1) };
    let bots = Vec::from_iter((0..100).map(|number| scheduler.open(debtor, number)));
    let (mut served, mut extra_turns) = (Vec::from_iter(0..100), [0; 100]);
    for _ in 0..100 {
        scheduler.tick(now, true);
        for &number in &served {
            scheduler.note_waste(bots[number]);
            scheduler.charge(now, bots[number], Cost { sent_bytes: 200, ..Cost::default() });
            scheduler.wait(now, bots[number], 0);
        }
        now += wait_max(IN_LINE_FOR);
        served.clear();
        while let Some((&number, bytes)) = scheduler.next_turn(now, Load::Idle) {
            served.push(number);
            // Those are shorter than any that their address has earned.
            extra_turns[number] += u32::from(bytes < TURN_BYTES_MIN);
        }
    }
    assert_eq!(extra_turns.into_iter().max(), Some(8));
}

/// An update looks for a delta that may not exist, and a browser for an icon.
#[test]
fn a_player_beside_bots_that_asks_for_a_few_absent_names_keeps_moving() {
    let (mut now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, None));
    let _crowd: Vec<_> = players(1000).map(|terms| scheduler.open(terms, false)).collect();
    let debtor = Terms { is_debtor: true, ..at(0, 1) };
    let bots = Vec::from_iter((0..100).map(|_| scheduler.open(debtor, false)));
    let player = scheduler.open(debtor, true);
    for bot in bots {
        (0..=REFUSALS_ALLOWED).for_each(|_| scheduler.note_waste(bot));
        scheduler.wait(now, bot, 0);
    }
    for _ in 0..5 {
        (0..3).for_each(|_| scheduler.note_waste(player));
        scheduler.wait(now, player, 0);
        now += wait_max(IN_LINE_FOR);
        scheduler.tick(now, true);
        let mut turns = std::iter::from_fn(|| scheduler.next_turn(now, Load::Idle).map(|it| *it.0));
        assert!(turns.any(|is_players| is_players));
        scheduler.charge(now, player, Cost { sent_bytes: SEGMENT_BYTES as u64, ..Cost::default() });
    }
}

/// A busy worker at which bots from `networks` open `per_second` connections, each of which takes `turns`
/// of 100 µs. From the fifth second on, a player in one of those networks tries to get in about twice a second.
/// Gives how long each that did took for its ten turns, the part of the worker that all turns had, and the tries.
fn players_among_bots(networks: u32, per_second: u32, turns: u32) -> (Vec<Duration>, f64, u32) {
    const TURN_COST: Duration = Duration::from_micros(100);
    const SECONDS: u32 = 25;
    let mut scheduler = Scheduler::new(Time::ZERO, None);
    let _crowd: Vec<_> = players(100).map(|terms| scheduler.open(terms, 0)).collect();
    let (mut open, mut times, mut given) = (Vec::new(), Vec::new(), 0);
    let mut random = fastrand::Rng::with_seed(1);
    let mut tries = 0;
    for step in 0..SECONDS * per_second {
        let now = Time::ZERO + Duration::from_secs(1) * step / per_second;
        if step % (per_second / 5) == 0 {
            scheduler.tick(now, true);
        }
        let is_player = step >= 5 * per_second && random.u32(..per_second / 2) == 0;
        tries += u32::from(is_player);
        let terms = Terms { is_debtor: true, ..at(random.u32(..networks), random.u8(..)) };
        if scheduler.has_room_for_debtor(terms.payer) {
            let flow = scheduler.open(terms, open.len());
            scheduler.charge(now, flow, Cost { time: CONNECTION_COST, ..Cost::default() });
            scheduler.wait(now, flow, 0);
            open.push((flow, if is_player { 10 } else { turns }, is_player.then_some(now)));
        }
        while let Some((&number, _)) = scheduler.next_turn(now, Load::Busy) {
            let (flow, turns_left, began) = &mut open[number];
            scheduler.charge(now, *flow, Cost { time: TURN_COST, ..Cost::default() });
            given += 1;
            *turns_left -= 1;
            if *turns_left > 0 {
                scheduler.wait(now, *flow, 0);
            } else {
                times.extend(began.map(|began| now - began));
            }
        }
    }
    let end = Time::ZERO + Duration::from_secs(SECONDS.into());
    let unfinished = open.iter().filter(|(_, left, _)| *left > 0).filter_map(|(.., began)| *began);
    times.extend(unfinished.map(|began| end - began));
    (times, (TURN_COST * given).as_secs_f64() / f64::from(SECONDS), tries)
}

#[test]
fn the_debtors_door_lets_in_about_as_many_of_the_players_as_its_line_has_turns_for() {
    // The line has 625 such turns a second.
    for (per_second, turns, percent_min) in [(400, 1, 100), (1250, 1, 35), (500, 5, 15)] {
        for networks in [1, 256] {
            let (times, _, tries) = players_among_bots(networks, per_second, turns);
            let percent = 100 * times.len() as u32 / tries;
            assert!(
                percent >= percent_min,
                "{networks} networks, {per_second} a second: {percent}%"
            );
        }
    }
}

#[test]
fn a_player_among_bots_that_is_let_in_has_its_turns_within_the_bound() {
    for (networks, per_second, turns) in
        [(1, 1400, 1), (256, 1400, 1), (256, 1400, 2), (256, 500, 10), (10_000, 2000, 1)]
    {
        let (times, part, _) = players_among_bots(networks, per_second, turns);
        let case = format!("{networks} networks, {per_second} a second, {turns} turns: {times:?}");
        assert!(times.len() >= 3, "{case}");
        assert!(times.iter().all(|time| *time < 3 * TURN_WITHIN), "{case}");
        assert!(part < 1.05 / f64::from(SMALL_PART), "{case}: {part}");
    }
}

#[test]
fn what_debtors_cost_while_they_wait_does_not_stop_their_line() {
    let (mut now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, None));
    let [bot, player] =
        [0, 1].map(|network| scheduler.open(Terms { is_debtor: true, ..at(network, 1) }, network));
    for _ in 0..100 {
        now += SWEEP_EVERY;
        scheduler.tick(now, true);
        scheduler.charge(now, bot, Cost { time: SWEEP_EVERY / 4, ..Cost::default() });
        scheduler.wait(now, player, 0);
        assert_eq!(scheduler.next_turn(now, Load::Busy).map(|(owner, _)| *owner), Some(1));
    }
}

#[test]
fn a_full_line_of_debtors_has_room_for_a_network_with_few_in_it() {
    let (now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, Some(UPLINK)));
    let bots = Terms { is_debtor: true, ..at(0, 1) };
    scheduler.tick(now, true);
    for _ in 0..100_000 {
        if scheduler.has_room_for_debtor(bots.payer) {
            let flow = scheduler.open(bots, ());
            scheduler.wait(now, flow, 0);
            scheduler.next_turn(now, Load::Busy);
        }
    }
    assert!(!scheduler.has_room_for_debtor(bots.payer));
    assert!(scheduler.has_room_for_debtor(at(1, 1).payer));
}

#[test]
fn a_crowd_that_arrives_does_not_lengthen_a_debtor_s_pause() {
    let (now, mut scheduler) = (Time::ZERO, Scheduler::new(Time::ZERO, None));
    let debtor = scheduler.open(Terms { is_debtor: true, ..at(0, 1) }, ());
    scheduler.tick(now, true);
    scheduler.charge(now, debtor, Cost { time: BURST, ..Cost::default() });
    scheduler.wait(now, debtor, 0);
    let _crowd: Vec<_> = players(4000).map(|terms| scheduler.open(terms, ())).collect();
    assert!(scheduler.next_turn(now + wait_max(IN_LINE_FOR), Load::Busy).is_some());
}

/// Posts `count` connections that did nothing.
fn waste(ledger: &mut Ledger, now: Time, terms: Terms, count: usize) {
    for _ in 0..count {
        ledger.post(now, terms.payer, Conduct::default().settle(now, Progress::Stalled));
    }
}

fn is_debtor(ledger: &mut Ledger, now: Time, terms: Terms) -> bool {
    ledger.terms(now, terms.payer, Standing::Unknown, 0).is_debtor
}

/// Posts a connection that looked up a true name among its `requests`, and took no content.
fn look_up(ledger: &mut Ledger, now: Time, terms: Terms, requests: usize) -> Conduct {
    let mut conduct = Conduct::default();
    for _ in 0..requests {
        conduct.note_request();
        conduct.note_cost(Duration::from_micros(2), 0);
    }
    conduct.note_look_up();
    let progress = conduct.with_look_ups(now, Progress::Stalled, terms.payer, || &mut *ledger);
    ledger.post(now, terms.payer, conduct.settle(now, progress));
    conduct
}

#[test]
fn true_look_ups_hide_no_flood_of_connections_or_of_asks() {
    for (networks, per_second, requests) in [(1, 500, 1), (256, 5000, 1), (1, 5, 10_000)] {
        let mut ledger = Ledger::default();
        let mut now = Time::ZERO;
        for number in 0..5 * per_second {
            now += Duration::from_secs(1) / per_second;
            look_up(&mut ledger, now, at(number % networks, 1), requests);
        }
        let debtors = (0..networks).filter(|&network| is_debtor(&mut ledger, now, at(network, 1)));
        assert!(debtors.count() as u32 > networks * 9 / 10, "{networks} networks, {requests} asks");
    }
}

#[test]
fn launchers_beside_a_cache_stay_out_of_debt_beside_a_bot_and_a_launch() {
    let mut ledger = Ledger::default();
    let now = Time::ZERO;
    for player in players(10_000) {
        look_up(&mut ledger, now, at(1, 1), 1);
        let mut conduct = look_up(&mut ledger, now, player, 3);
        conduct.with_look_ups(now, Progress::Taken, player.payer, || &mut ledger);
    }
    for _ in 0..200 {
        look_up(&mut ledger, now, at(0, 1), 200);
        waste(&mut ledger, now, at(0, 1), 2);
        assert!(!is_debtor(&mut ledger, now, at(0, 1)));
    }
}

#[test]
#[should_panic(expected = "known issue: bots use up the quota of look-ups")]
fn launchers_beside_a_cache_stay_out_of_debt_beside_bots_in_many_networks() {
    let mut ledger = Ledger::default();
    let mut now = Time::ZERO;
    // A café's 200 launchers come within ten seconds, and 50 other networks connect as often.
    for _ in 0..200 {
        now += Duration::from_millis(50);
        for network in (1..=50).chain([0]) {
            look_up(&mut ledger, now, at(network, 1), 1);
        }
        let is_in_debt = is_debtor(&mut ledger, now, at(0, 1));
        assert!(!is_in_debt, "known issue: bots use up the quota of look-ups");
    }
}

#[test]
fn players_get_in_again_after_their_edge_has_stood_still_for_three_seconds() {
    let mut ledger = Ledger::default();
    for player in players(5000) {
        ledger.post(
            Time::ZERO,
            player.payer,
            Conduct::default().settle(Time::ZERO, Progress::Taken),
        );
    }
    // It wakes to find the connections that they have given up on meanwhile.
    let now = Time::ZERO + Duration::from_secs(3);
    players(5000).for_each(|player| waste(&mut ledger, now, player, 2));
    let refused =
        players(5000).filter(|player| !ledger.admit(now, player.payer).is_admitted).count();
    assert!(refused == 0, "an edge that has stalled shuts its players out: {refused}");
}

/// Posts a second of a slow download.
fn download(ledger: &mut Ledger, now: Time, terms: Terms) {
    let mut conduct = Conduct::default();
    conduct.note_cost(2 * CONNECTION_COST, 0);
    ledger.post(now, terms.payer, conduct.settle(now, Progress::Taken));
}

#[test]
fn a_standstill_of_any_length_puts_no_shared_address_or_network_in_debt() {
    for (seconds, hosts) in [(3, 1), (3, 50), (15, 50), (60, 1)] {
        let crowd = || (0..5000).map(|number| at(number / 50, (number % hosts) as u8));
        let mut ledger = Ledger::default();
        crowd().for_each(|player| download(&mut ledger, Time::ZERO, player));
        let now = Time::ZERO + Duration::from_secs(seconds);
        download(&mut ledger, now, at(999, 1));
        crowd().for_each(|player| waste(&mut ledger, now, player, 5));
        for player in crowd() {
            assert!(!is_debtor(&mut ledger, now, player), "{seconds} s, {hosts} hosts");
        }
    }
}

#[test]
fn credit_fades_on_an_edge_that_serves_a_crowd_or_had_none() {
    for crowd in [0, 1000] {
        let (mut ledger, mut now) = (Ledger::default(), Time::ZERO);
        (0..100).for_each(|_| download(&mut ledger, now, at(0, 1)));
        while now < Time::ZERO + 10 * LAP_TIME {
            now += SWEEP_EVERY;
            players(crowd).for_each(|player| download(&mut ledger, now, player));
        }
        waste(&mut ledger, now, at(0, 1), 25);
        assert!(is_debtor(&mut ledger, now, at(0, 1)), "beside {crowd}");
    }
}

#[test]
fn players_who_were_cut_off_are_doubted_only_once_they_have_kept_wasting() {
    let (mut ledger, mut now) = (Ledger::default(), Time::ZERO);
    players(5000).for_each(|player| download(&mut ledger, now, player));
    // Another is served all the while, so the edge does not stand still.
    while now < Time::ZERO + 30 * LAP_TIME {
        now += SWEEP_EVERY;
        download(&mut ledger, now, at(0, 1));
    }
    let refused = [0, 15, 21].map(|seconds| {
        let now = now + Duration::from_secs(seconds);
        players(5000).for_each(|player| waste(&mut ledger, now, player, 2));
        players(5000).filter(|player| !ledger.admit(now, player.payer).is_admitted).count()
    });
    assert!(matches!(refused, [0, 0, 3500..=5000]), "{refused:?}");
}

#[test]
fn a_few_junk_connections_cost_nothing_and_debt_is_forgiven() {
    let (mut ledger, now) = (Ledger::default(), Time::ZERO);
    waste(&mut ledger, now, at(0, 1), 10);
    assert!(!is_debtor(&mut ledger, now, at(0, 1)));
    waste(&mut ledger, now, at(0, 1), 100_000);
    assert!(is_debtor(&mut ledger, now, at(0, 1)));
    assert!(!is_debtor(&mut ledger, now + DEBT_FORGIVEN_IN, at(0, 1)));
}

#[test]
fn one_bot_does_not_put_its_network_in_debt_and_many_do() {
    let (mut ledger, mut now) = (Ledger::default(), Time::ZERO);
    for _ in 0..1000 {
        now += SWEEP_EVERY;
        waste(&mut ledger, now, at(0, 1), 100);
        assert!(!is_debtor(&mut ledger, now, at(0, 2)));
    }
    (0..=255).for_each(|host| waste(&mut ledger, now, at(1, host), 1));
    assert!(is_debtor(&mut ledger, now, at(1, 7)) && !is_debtor(&mut ledger, now, at(2, 7)));
    assert!(!ledger.terms(now, at(1, 7).payer, Standing::Good, 0).is_debtor);
}

#[test]
fn a_bot_leaves_its_neighbour_all_that_an_address_may_waste() {
    let (mut ledger, mut now) = (Ledger::default(), Time::ZERO);
    let (bot, neighbour) = (at(0, 1), at(0, 2));
    for _ in 0..100 {
        for _ in 0..50 {
            now += DEBT_FORGIVEN_IN / 50;
            waste(&mut ledger, now, bot, 100);
        }
        waste(&mut ledger, now, neighbour, 19);
        assert!(is_debtor(&mut ledger, now, bot) && !is_debtor(&mut ledger, now, neighbour));
    }
    [3, 4].into_iter().for_each(|host| waste(&mut ledger, now, at(0, host), 100));
    assert!(is_debtor(&mut ledger, now, at(0, 5)), "two more bots put their network in debt");
}

#[test]
fn a_network_is_forgiven_no_faster_than_an_address() {
    let mut ledger = Ledger::default();
    // Four connections a second, each from another address.
    let time = |host: u8| Time::ZERO + u32::from(host) * Duration::from_millis(250);
    (0..100).for_each(|host| waste(&mut ledger, time(host), at(0, host), 1));
    assert!(is_debtor(&mut ledger, time(100), at(0, 200)));
}

#[test]
fn two_bots_that_keep_on_keep_their_network_in_debt() {
    let (mut ledger, mut now) = (Ledger::default(), Time::ZERO);
    for _ in 0..1000 {
        now += SWEEP_EVERY;
        [1, 2].into_iter().for_each(|host| waste(&mut ledger, now, at(0, host), 100));
        assert!(is_debtor(&mut ledger, now, at(0, 3)));
    }
}

#[test]
fn a_debtor_may_open_as_many_connections_as_its_players_pay_for() {
    let admitted_in_a_second = |income: Duration| {
        let (mut ledger, terms, mut admitted) = (Ledger::default(), at(0, 1), 0);
        for millis in 0..200_000 {
            let now = Time::ZERO + Duration::from_millis(millis);
            ledger.post(now, terms.payer, income.as_secs_f64() / 1000.0);
            waste(&mut ledger, now, terms, 1);
            for _ in 0..3 {
                admitted +=
                    u32::from(ledger.admit(now, terms.payer).is_admitted && millis >= 100_000);
            }
        }
        // A debtor that is alone also has the whole of the debtors' part.
        admitted / 100 - 1250
    };
    assert_eq!(admitted_in_a_second(Duration::ZERO), 3);
    assert!((295..320).contains(&admitted_in_a_second(100 * CONNECTION_COST)));
}

/// How many of a player's 20 tries get in, while bots at its address make this many every 10 ms.
fn admitted_beside_bots(tries: usize) -> u32 {
    let (mut ledger, carrier, mut admitted) = (Ledger::default(), at(0, 1), 0);
    for tick in 0..3000 {
        let now = Time::ZERO + tick * Duration::from_millis(10);
        for _ in 0..tries {
            if ledger.admit(now, carrier.payer).is_admitted {
                waste(&mut ledger, now, carrier, 1);
            }
        }
        // A player tries once a second, for the last 20 s.
        if tick >= 1000 && tick % 100 == 0 {
            admitted += u32::from(ledger.admit(now, carrier.payer).is_admitted);
        }
    }
    admitted
}

#[test]
fn a_player_gets_in_beside_bots_at_its_address_that_keep_connecting() {
    assert_eq!([1, 3].map(admitted_beside_bots), [20; 2]);
}

#[test]
fn a_player_gets_in_beside_bots_at_its_address_that_flood() {
    assert_eq!(admitted_beside_bots(10), 20);
}

#[test]
#[should_panic(expected = "known issue: bots use up the ration of a carrier's address")]
fn a_player_gets_in_beside_bots_at_its_address_that_outrun_the_debtors_part() {
    let admitted = admitted_beside_bots(100);
    assert!(admitted >= 10, "known issue: bots use up the ration of a carrier's address");
}

#[test]
fn players_who_keep_trying_do_not_keep_their_address_in_debt() {
    let (mut ledger, shared) = (Ledger::default(), at(0, 1));
    waste(&mut ledger, Time::ZERO, shared, 100);
    let mut now = Time::ZERO;
    while now < Time::ZERO + DEBT_FORGIVEN_IN {
        now += Duration::from_micros(250);
        ledger.admit(now, shared.payer);
    }
    assert!(!is_debtor(&mut ledger, now, shared));
}

#[test]
fn many_debtors_that_each_connect_slowly_share_a_small_part() {
    let (mut ledger, mut admitted) = (Ledger::default(), 0);
    // Each of 100 networks connects 100 times a second, for a minute.
    for number in 0..600_000 {
        let (now, bot) = (Time::ZERO + number * Duration::from_micros(100), at(number % 100, 1));
        waste(&mut ledger, now, bot, 1);
        admitted += u32::from(ledger.admit(now, bot.payer).is_admitted && number >= 400_000);
    }
    assert!(admitted / 20 <= 100 * 3 + 1250, "{admitted}");
}

#[test]
fn addresses_that_each_waste_a_little_share_a_small_part_and_keep_no_stranger_out() {
    let (mut ledger, mut admitted) = (Ledger::default(), 0);
    // Each of 20,000 networks connects once a second, for ten seconds.
    for number in 0..200_000 {
        let (now, bot) = (Time::ZERO + number * Duration::from_micros(50), at(number % 20_000, 1));
        if ledger.admit(now, bot.payer).is_admitted {
            waste(&mut ledger, now, bot, 1);
            admitted += u32::from(number >= 100_000);
        }
        assert!(!is_debtor(&mut ledger, now, bot));
        assert!(ledger.admit(now, at(number % 20_000, 2).payer).is_admitted);
    }
    let share = (admitted * CONNECTION_COST).as_secs_f64() / 5.0;
    assert!((0.99..1.01).contains(&(share * f64::from(SMALL_PART))), "{share}");
}

#[test]
fn bots_that_got_in_before_they_were_judged_get_a_small_part_for_their_handshakes() {
    let (mut ledger, now) = (Ledger::default(), Time::ZERO);
    players(10_000).for_each(|bot| assert!(ledger.admit(now, bot.payer).is_admitted));
    players(10_000).for_each(|bot| waste(&mut ledger, now, bot, 1));
    let handshakes =
        players(10_000).filter(|bot| ledger.admit_handshake(now, bot.payer).is_admitted);
    assert_eq!(handshakes.count(), 313);
    assert!(ledger.admit_handshake(now, at(20_000, 1).payer).is_admitted);
}

#[test]
fn what_is_fetched_and_dropped_is_waste_and_what_is_taken_late_is_not() {
    let fetched = || {
        let mut conduct = Conduct::default();
        conduct.note_cost(Duration::ZERO, 4 << 20);
        assert_eq!(conduct.settle(Time::ZERO, Progress::UnderWay).total(), 0.0);
        let doubted = conduct.settle(Time::ZERO, Progress::Stalled).total();
        (conduct, doubted)
    };
    let (mut conduct, doubted) = fetched();
    assert!(-doubted > WASTE_ALLOWED.as_secs_f64());
    assert_eq!(conduct.settle(Time::ZERO, Progress::UnderWay).total(), 0.0);
    assert_eq!(conduct.standing(Time::ZERO), Standing::Debtor);
    assert!(doubted + conduct.settle(Time::ZERO, Progress::Taken).total() > 0.0);
    assert_eq!(conduct.standing(Time::ZERO), Standing::Good);

    // A slow line seldom has everything acknowledged at once.
    let (mut conduct, _) = fetched();
    conduct.settle(Time::ZERO, Progress::Moving);
    assert_ne!(conduct.standing(Time::ZERO), Standing::Debtor);
    conduct.settle(Time::ZERO, Progress::Stalled);
    assert_eq!(conduct.standing(Time::ZERO), Standing::Debtor);
}

#[test]
fn a_refund_gives_back_what_was_counted_and_lifts_nobody_out_of_an_earlier_debt() {
    for (junk, seconds_ago, stays_in_debt) in [(0, 0, false), (100, 0, true), (100, 45, false)] {
        let mut ledger = Ledger::default();
        let now = Time::ZERO + Duration::from_secs(seconds_ago);
        let hosts = [1, 2, 3].map(|host| at(0, host));
        hosts.into_iter().for_each(|bot| waste(&mut ledger, Time::ZERO, bot, junk));
        let mut stalled = hosts.map(|terms| (terms, Conduct::default(), Refundable::default()));
        for progress in [Progress::Stalled, Progress::Moving] {
            for (terms, conduct, refundable) in &mut stalled {
                conduct.note_cost(Duration::ZERO, 16 << 20);
                ledger.post_refundable(now, terms.payer, conduct.settle(now, progress), refundable);
            }
        }
        for terms in [hosts[0], at(0, 9)] {
            assert_eq!(is_debtor(&mut ledger, now, terms), stays_in_debt, "{terms:?} after {junk}");
        }
        // Nor has it left credit to waste.
        waste(&mut ledger, now, hosts[0], 25);
        assert!(is_debtor(&mut ledger, now, hosts[0]));
    }
}

#[test]
fn a_fetch_that_the_node_fails_is_not_waste() {
    let mut conduct = Conduct::default();
    conduct.note_cost(BURST, 4 << 20);
    conduct.excuse();
    assert_eq!([(); 2].map(|()| conduct.settle(Time::ZERO, Progress::Stalled).total()), [0.0; 2]);
}

#[test]
fn a_little_content_does_not_pay_for_many_false_names() {
    let amount = |refusals| {
        let mut conduct = Conduct::default();
        (0..100).for_each(|_| conduct.note_request());
        (0..refusals).for_each(|_| conduct.note_refusal());
        conduct.settle(Time::ZERO, Progress::Taken).total()
    };
    assert!(amount(75) < 0.0 && amount(50) > 0.0);
}

#[test]
fn a_worker_that_is_still_sending_earlier_turns_does_not_seem_to_stand_still() {
    let mut scheduler = Scheduler::new(Time::ZERO, None);
    let flows = Vec::from_iter(players(1000).map(|terms| scheduler.open(terms, ())));
    for &flow in &flows[1..] {
        scheduler.wait(Time::ZERO, flow, TURN_BYTES_MIN);
    }
    scheduler.tick(Time::ZERO, false);
    assert!(scheduler.next_turn(Time::ZERO, Load::Busy).is_some());
    let now = Time::ZERO + SWEEP_EVERY;
    scheduler.charge(now, flows[0], Cost { sent_bytes: 100 << 20, ..Cost::default() });
    scheduler.tick(now, false);
    assert!((Duration::from_millis(1)..LAP_TIME).contains(&scheduler.expected_wait(flows[0])));
}
