//! Sessions on simulated lines. Every byte that they deliver is checked.

mod cutting;
mod edge;
mod held;
mod holding;
mod hostile;
mod late;
mod line;
mod near;
mod policed;
mod rival;
mod turns;
mod world;

use self::line::Shape;
use self::rival::Control;
use self::world::{Outcome, Scene};

/// 50 Mbit/s, 40 ms away, with a queue of one round trip.
const HOME: Shape = Shape {
    megabits: 50.0,
    round_trip_ms: 40,
    queue_ms: 40,
    loss_percent: 0.0,
    jitter_ms: 0,
    reorder_percent: 0.0,
    policer_bytes: 0,
    request_loss_percent: 0.0,
    joined: 1,
    timer_micros: 1000,
};

fn alone(line: Shape) -> Scene {
    Scene {
        line,
        rival: None,
        edges_ms: &[0],
        fetch_ms: 0,
        stall_ms: 0,
        small_files: None,
        pages: 0,
        seconds: 10,
        warm_up: 3,
    }
}

/// A line of the benchmarks' real players.
fn usual(megabits: f64, round_trip_ms: u64) -> Shape {
    let queue_ms = 50.max((16.0 * 12.0 / megabits) as u64);
    Shape { megabits, round_trip_ms, queue_ms, loss_percent: 0.1, joined: 2, ..HOME }
}

/// Runs a scene with two seeds, and requires `holds` of each outcome.
#[track_caller]
fn check(scene: Scene, holds: impl Fn(&Outcome) -> bool) {
    for seed in 0..2 {
        let outcome = scene.run(seed);
        assert!(holds(&outcome), "seed {seed} of {scene:?} gave {outcome:?}");
    }
}

#[test]
fn a_download_fills_its_line_in_long_bursts_with_few_requests_and_a_short_queue() {
    for (megabits, round_trip_ms, frames) in
        [(1.0, 20, 10.0), (4.0, 80, 10.0), (20.0, 20, 36.0), (100.0, 50, 40.0)]
    {
        let burst_ms = frames * 11.2 / megabits;
        check(alone(usual(megabits, round_trip_ms)), |got| {
            let is_cheap = got.frames_per_burst > frames && got.datagrams_per_burst < 0.7;
            is_cheap && got.percent > 94.0 && got.median_queue_ms < burst_ms + 4.0
        });
    }
}

#[test]
fn three_edges_fill_the_line_and_send_bursts_as_long_as_one_does() {
    let scene = Scene { edges_ms: &[0, 0, 0], ..alone(usual(20.0, 50)) };
    check(scene, |got| {
        got.percent > 95.0 && got.frames_per_burst > 36.0 && got.overflow_percent < 0.2
    });
    check(Scene { edges_ms: &[0, 20, 100], ..alone(HOME) }, |got| got.percent > 93.0);
}

#[test]
fn a_coarse_timer_and_a_cold_edge_cost_nothing() {
    for megabits in [5.0, 100.0] {
        check(alone(Shape { timer_micros: 15_600, ..usual(megabits, 20) }), |got| {
            got.percent > 93.0
        });
    }
    check(Scene { fetch_ms: 100, ..alone(HOME) }, |got| got.percent > 95.0);
}

#[test]
fn requests_that_a_flood_displaces_are_not_taken_for_congestion() {
    for (megabits, frames) in [(2.5, 10.0), (20.0, 36.0)] {
        let line = Shape { request_loss_percent: 60.0, ..usual(megabits, 50) };
        check(alone(line), |got| got.percent > 90.0 && got.frames_per_burst > frames);
    }
}

#[test]
fn a_path_that_drops_frames_is_given_up_soon_whatever_else_it_passes_and_in_a_flood_too() {
    for (seed, request_loss_percent) in [(0, 0.0), (1, 60.0), (2, 70.0)] {
        let time = alone(Shape { request_loss_percent, ..HOME }).time_to_give_up(seed);
        assert!(time.as_millis() < 650, "{time:?} at {request_loss_percent}%");
    }
}

#[test]
#[should_panic(expected = "known issue: a blocked path is left late")]
fn a_path_that_begins_to_drop_frames_is_left_for_tcp_within_half_a_second() {
    let time = alone(HOME).time_to_give_up(0) + crate::limits::DATAGRAMS_FIRST_FOR;
    assert!(time.as_millis() <= 500, "known issue: a blocked path is left late: {time:?}");
}

#[test]
#[should_panic(expected = "known issue: a slow line's session is given up")]
fn a_session_lasts_on_a_line_of_64_kbit_with_a_long_queue() {
    let line = Shape { megabits: 0.064, queue_ms: 3750, joined: 15, ..HOME };
    let end = alone(line).end_within(30);
    assert!(end.is_none(), "known issue: a slow line's session is given up: {end:?}");
}

#[test]
fn an_edge_that_is_late_is_not_given_more_work() {
    for (megabits, frames) in [(2.5, 11.0), (20.0, 36.0)] {
        check(Scene { stall_ms: 60, ..alone(usual(megabits, 50)) }, |got| {
            got.percent > 80.0 && got.frames_per_burst > frames && got.datagrams_per_burst < 0.7
        });
    }
}

#[test]
fn random_loss_jitter_and_reordering_cost_little_more_than_what_is_lost() {
    let far = Shape { megabits: 15.0, round_trip_ms: 220, queue_ms: 220, ..HOME };
    for line in [
        Shape { loss_percent: 1.0, ..HOME },
        Shape { loss_percent: 3.0, ..far },
        Shape { loss_percent: 10.0, ..HOME },
        Shape { loss_percent: 1.0, jitter_ms: 10, reorder_percent: 2.0, ..HOME },
    ] {
        check(alone(line), |got| got.percent + line.loss_percent > 88.0);
    }
}

#[test]
fn a_shallow_queue_or_a_policer_is_filled_with_little_waste() {
    check(alone(Shape { queue_ms: 4, ..HOME }), |got| {
        got.percent > 94.0 && got.overflow_percent < 2.0
    });
    for policer_bytes in [30_000, 1_000_000] {
        check(alone(Shape { policer_bytes, ..HOME }), |got| {
            got.percent > 92.0 && got.overflow_percent < 6.0
        });
    }
}

#[test]
fn neither_a_tight_policer_nor_a_flood_stalls_a_slow_download_for_a_second() {
    let policed = Shape { megabits: 2.0, policer_bytes: 300_000, ..HOME };
    let flooded = |round_trip_ms| Shape { request_loss_percent: 45.0, ..usual(1.0, round_trip_ms) };
    for line in [policed, flooded(20), flooded(80)] {
        check(alone(line), |got| got.longest_stall_ms < 1000);
    }
}

/// Its own queue keeps such a player from being sure of any loss.
#[test]
fn a_light_flood_stalls_none_of_many_slow_downloads_for_a_second() {
    for seed in 0..200 {
        let line = usual(1.0 + (seed % 5) as f64, 20 + seed % 7 * 10);
        let line = Shape { request_loss_percent: 10.0, ..line };
        let stall = alone(line).run(seed).longest_stall_ms;
        assert!(stall < 1000, "seed {seed} stalls for {stall} ms");
    }
}

#[test]
fn a_tight_policer_near_the_edge_holds_no_repair_up_for_long() {
    let line = Shape { megabits: 2.0, policer_bytes: 42_000, round_trip_ms: 0, ..HOME };
    for seed in 0..30 {
        let stall = Scene { seconds: 2, ..alone(line) }.run(seed).longest_stall_ms;
        assert!(stall < 500, "seed {seed} stalls for {stall} ms");
    }
}

#[test]
#[should_panic(expected = "known issue: a short queue is not shared")]
fn beside_cubic_or_bbr_in_a_short_queue_each_keeps_a_third() {
    for control in [Control::Cubic, Control::Bbr] {
        for queue_ms in [4, 20] {
            let got = Scene { rival: Some(control), ..alone(Shape { queue_ms, ..HOME }) }.run(0);
            let is_shared = got.percent.min(got.rival_percent) > 33.3;
            assert!(is_shared, "known issue: a short queue is not shared: {got:?}");
        }
    }
}

#[test]
fn beside_cubic_or_bbr_each_keeps_a_third() {
    for control in [Control::Cubic, Control::Bbr] {
        for queue_ms in [40, 200] {
            let scene =
                Scene { rival: Some(control), seconds: 19, ..alone(Shape { queue_ms, ..HOME }) };
            check(scene, |got| got.percent.min(got.rival_percent) > 33.3);
        }
    }
}

#[test]
fn a_player_that_bbr_has_squeezed_still_sees_its_queue_and_is_not_starved() {
    let scene = Scene { rival: Some(Control::Bbr), ..alone(Shape { queue_ms: 10, ..HOME }) };
    for seed in 0..6 {
        let got = scene.run(seed);
        assert!(got.percent > 12.0, "seed {seed} gave {got:?}");
    }
}

#[test]
fn a_lost_packet_holds_up_only_its_own_small_file() {
    let line = Shape { megabits: 300.0, round_trip_ms: 80, loss_percent: 2.0, ..HOME };
    let without_loss = 64.0 / 0.080;
    let scene = Scene { small_files: Some(4096), seconds: 5, ..alone(line) };
    check(scene, |got| got.files_per_second > 0.85 * without_loss);
}

#[test]
fn datagrams_that_are_held_to_a_trickle_soon_make_way_for_a_connection() {
    let queued = Shape { megabits: 0.128, queue_ms: 200, ..HOME };
    assert!(alone(Shape { policer_bytes: 16_000, ..queued }).is_doubted_within(1, 20));
    assert!(alone(queued).is_doubted_within(1, 20));
}

#[test]
fn a_line_that_sags_behind_a_long_queue_is_not_taken_for_a_policer() {
    let fast = Shape { megabits: 30.0, queue_ms: 66, ..HOME };
    for (megabits, queue_ms) in [(0.5, 4000), (1.0, 3000)] {
        for seed in 0..4 {
            let sagged = Shape { megabits, queue_ms, ..fast };
            let is_doubted = alone(fast).is_doubted_after_change(sagged, seed, 30);
            assert!(!is_doubted, "seed {seed} at {megabits} Mbit/s");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a deep sag drives a download off datagrams")]
fn a_line_that_sags_from_100_mbit_behind_a_long_queue_keeps_to_datagrams() {
    let fast = Shape { megabits: 100.0, queue_ms: 66, ..HOME };
    let sagged = Shape { megabits: 0.5, queue_ms: 4000, ..fast };
    let is_doubted = alone(fast).is_doubted_after_change(sagged, 0, 30);
    assert!(!is_doubted, "known issue: a deep sag drives a download off datagrams");
}

#[test]
fn a_far_line_is_filled_as_soon_if_a_proxy_has_answered_the_handshake() {
    for round_trip_ms in [600, 900] {
        let line = Shape { megabits: 20.0, round_trip_ms, queue_ms: 300, ..HOME };
        let scene = Scene { warm_up: 0, seconds: 15, ..alone(line) };
        let direct = scene.run(0).percent;
        let proxied = scene.run_after_a_near_handshake(0).percent;
        assert!(proxied > 0.95 * direct, "{proxied}% against {direct}% at {round_trip_ms} ms");
    }
}

#[test]
fn a_long_table_of_members_does_not_slow_the_download_after_it() {
    for megabits in [10.0, 40.0] {
        let scene = Scene { pages: 38, seconds: 4, warm_up: 0, ..alone(usual(megabits, 20)) };
        check(scene, |outcome| outcome.percent > 85.0);
    }
}
