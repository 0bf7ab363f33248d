//! The control on simulated lines, and its programs in the kernel.

mod line;

use self::line::{Line, Sender};
use crate::control::Peer;

const PLAYER: Sender = Sender::Own(Peer::Player);
const IN_CROWD: Sender = Sender::Own(Peer::PlayerInCrowd);

/// 50 Mbit/s, 40 ms away, with a queue of one round trip.
const HOME: Line = Line { megabits: 50.0, round_trip_ms: 40, queue_ms: 40, loss_percent: 0.0 };

#[test]
fn a_download_fills_its_line_in_large_sends_with_few_timers_and_a_short_queue() {
    for (megabits, round_trip_ms, burst) in [(5.0, 80, 5), (20.0, 20, 20), (100.0, 50, 40)] {
        let outcome = Line { megabits, round_trip_ms, queue_ms: 400, ..HOME }.run(&[PLAYER]);
        let flow = &outcome.flows[0];
        assert!(flow.percent > 95.0 && outcome.mean_queue_ms < 20.0, "{outcome:?}");
        assert!(flow.sent > burst * flow.sends && flow.timers < flow.sends / 3, "{outcome:?}");
    }
}

#[test]
fn a_very_slow_line_is_filled_with_a_few_packets_of_queue() {
    for (megabits, round_trip_ms) in
        [(0.5, 20), (0.7, 50), (0.75, 50), (1.0, 20), (1.0, 80), (2.0, 20), (2.0, 40)]
    {
        let packet_ms = 12.0 / megabits;
        let queue_ms = 16 * packet_ms as u32;
        let outcome = Line { megabits, round_trip_ms, queue_ms, ..HOME }.run(&[PLAYER]);
        let flow = &outcome.flows[0];
        assert!(flow.percent > 95.0 && flow.lost < flow.sent / 200, "{outcome:?}");
        assert!(outcome.mean_queue_ms < 8.0 * packet_ms, "{outcome:?}");
        assert!(flow.sent > 5 * flow.sends && flow.timers < flow.sends / 5, "{outcome:?}");
    }
}

#[test]
fn random_loss_costs_little_more_than_what_is_lost() {
    for (megabits, round_trip_ms, loss_percent) in [(300.0, 40, 1.0), (15.0, 220, 3.0)] {
        let line = Line { megabits, round_trip_ms, queue_ms: round_trip_ms, loss_percent };
        let outcome = line.run(&[PLAYER]);
        assert!(outcome.flows[0].percent > 90.0, "{outcome:?}");
    }
}

#[test]
fn bursts_shrink_to_fit_a_shallow_queue() {
    let outcome = Line { queue_ms: 3, ..HOME }.run(&[PLAYER]);
    let flow = &outcome.flows[0];
    assert!(flow.percent > 90.0 && flow.lost < flow.sent / 12, "{outcome:?}");
}

#[test]
fn beside_a_flow_that_backs_off_on_loss_each_keeps_a_third() {
    for queue_ms in [40, 80, 200] {
        let outcome = Line { queue_ms, ..HOME }.run(&[PLAYER, Sender::Rival]);
        assert!(outcome.flows.iter().all(|flow| flow.percent > 33.0), "{outcome:?}");
    }
}

#[test]
fn several_downloads_share_a_line_without_filling_its_queue() {
    let outcome = Line { queue_ms: 1000, ..HOME }.run(&[PLAYER; 4]);
    assert!(outcome.flows.iter().all(|flow| flow.percent > 10.0), "{outcome:?}");
    assert!(outcome.mean_queue_ms < 1.5 * 40.0, "{outcome:?}");
}

#[test]
fn a_child_that_loses_much_of_what_it_is_sent_gets_most_of_the_rest() {
    for round_trip_ms in [1, 20, 200] {
        let line = Line { megabits: 200.0, round_trip_ms, loss_percent: 40.0, ..HOME };
        let outcome = line.run(&[Sender::Own(Peer::Child)]);
        assert!(outcome.flows[0].percent > 0.8 * 60.0, "{outcome:?}");
    }
}

#[test]
fn a_frugal_sender_fills_a_line_with_no_timer_and_one_acknowledgement_for_each_burst() {
    for (megabits, round_trip_ms, queue_ms, burst) in [
        (0.5, 50, 384, 8),
        (1.0, 80, 192, 8),
        (3.0, 20, 64, 8),
        (5.0, 80, 50, 10),
        (20.0, 80, 50, 35),
        (100.0, 50, 50, 35),
    ] {
        let outcome =
            Line { megabits, round_trip_ms, queue_ms, loss_percent: 0.1 }.run(&[IN_CROWD]);
        let flow = &outcome.flows[0];
        assert!(flow.percent > 95.0 && flow.lost < flow.sent / 80, "{outcome:?}");
        assert!(flow.timers == 0 && flow.sent > burst * flow.heard.max(flow.sends), "{outcome:?}");
    }
}

#[test]
fn a_frugal_sender_copes_with_a_shallow_queue_and_with_random_loss() {
    let far = Line { megabits: 15.0, round_trip_ms: 220, queue_ms: 220, loss_percent: 3.0 };
    let fast = Line { megabits: 300.0, loss_percent: 1.0, ..HOME };
    for line in [Line { queue_ms: 3, ..HOME }, far, fast] {
        let outcome = line.run(&[IN_CROWD]);
        let flow = &outcome.flows[0];
        assert!(flow.percent > 90.0 && flow.lost < flow.sent / 12, "{outcome:?}");
    }
}

#[test]
fn a_frugal_sender_keeps_a_fifth_beside_a_rival_and_leaves_it_a_third() {
    for (megabits, queue_ms) in [(50.0, 40), (50.0, 80), (50.0, 200), (3.0, 100)] {
        let outcome = Line { megabits, queue_ms, ..HOME }.run(&[IN_CROWD, Sender::Rival]);
        assert!(outcome.flows[0].percent > 20.0 && outcome.flows[1].percent > 33.0, "{outcome:?}");
    }
}

#[cfg(feature = "root-tests")]
#[test]
fn both_controls_carry_bytes_and_go_when_dropped() {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use socket2::SockRef;

    let controls = crate::Controls::register().unwrap();
    let names = [&controls.player, &controls.child].map(|control| control.name().to_owned());
    let (listener, bytes) = (TcpListener::bind("127.0.0.1:0").unwrap(), vec![7; 8 << 20]);
    for (name, is_frugal) in [(&names[0], false), (&names[0], true), (&names[1], true)] {
        controls.set_frugal(is_frugal);
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        SockRef::from(&sender).set_tcp_congestion(name.as_bytes()).unwrap();
        let (bytes, mut received) = (&bytes, Vec::new());
        std::thread::scope(|scope| {
            scope.spawn(move || sender.write_all(bytes).unwrap());
            listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
        });
        assert!(received == *bytes);
    }
    drop(controls);
    for name in &names {
        assert!(SockRef::from(&listener).set_tcp_congestion(name.as_bytes()).is_err());
    }
}

#[cfg(feature = "root-tests")]
#[test]
fn only_a_frugal_sender_that_hears_nothing_can_be_pushed_on_after_a_time_out() {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use socket2::{SockFilter, SockRef};

    const RETURN: u16 = 6;
    let controls = crate::Controls::register().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    SockRef::from(&listener).set_tcp_mss(600).unwrap();
    for is_frugal in [false, true] {
        controls.set_frugal(is_frugal);
        let mut edge = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut player = listener.accept().unwrap().0;
        SockRef::from(&edge).set_tcp_congestion(controls.player.name().as_bytes()).unwrap();
        // The edge's socket drops all that it is sent.
        SockRef::from(&edge).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
        edge.write_all(&[7; 40_000]).unwrap();
        player.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
        player.read_to_end(&mut Vec::new()).unwrap_err();
        edge.set_nodelay(true).unwrap();
        assert_eq!(player.read_exact(&mut [0]).is_ok(), is_frugal);
    }
}

#[cfg(feature = "root-tests")]
#[test]
fn a_parent_that_hears_nothing_can_still_send_after_a_time_out() {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use socket2::{SockFilter, SockRef};

    const RETURN: u16 = 6;
    let controls = crate::Controls::register().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut parent = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut child = listener.accept().unwrap().0;
    SockRef::from(&parent).set_tcp_congestion(controls.child.name().as_bytes()).unwrap();
    parent.set_nodelay(true).unwrap();
    // The control learns whose it is from an acknowledgement.
    parent.write_all(b"1").unwrap();
    child.read_exact(&mut [0]).unwrap();
    child.write_all(b"1").unwrap();
    parent.read_exact(&mut [0]).unwrap();

    // The parent's socket now drops all that it is sent.
    SockRef::from(&parent).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
    parent.write_all(b"2").unwrap();
    let [own, peer] = [&parent, &child].map(|end| end.local_addr().unwrap().port());
    let ends = format!("0100007F:{own:04X} 0100007F:{peer:04X}");
    let has_timed_out = || {
        let table = std::fs::read_to_string("/proc/thread-self/net/tcp").unwrap();
        let row = table.lines().find(|row| row.contains(&ends));
        row.is_some_and(|row| row.split_whitespace().nth(6) != Some("00000000"))
    };
    while !has_timed_out() {
        std::thread::sleep(Duration::from_millis(20));
    }
    parent.write_all(b"3").unwrap();
    child.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    child.read_exact(&mut [0; 2]).unwrap();
}
