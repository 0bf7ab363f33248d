//! Which acknowledgements of a download reach the kernel.

use etherparse::TcpOptionElement::{Noop, SelectiveAcknowledgement};

use super::frames::Segment;
use super::model::{DATA_PORT, Model, OUTGOING_PORT, in_both_families, node};
use crate::Settings;
use crate::rules::Verdict::{Fits, HandedOver, OutOfWindow, Thinned};
use crate::rules::limits::HELPER_SHIFT;
use crate::rules::note::AWAITS_ANY;
use crate::rules::packet::{ACK, FIN};
use crate::rules::tables::Duty;
use crate::rules::{Socket, State};

const TWO_PACKETS: usize = 2896;

/// Runs `test` with the first acknowledgement on a connection that has `sent` bytes in flight.
fn downloading(sent: u32, test: impl Fn(&mut Model, Segment)) {
    in_both_families(&Settings::default(), |model, from| {
        let written = sent + 100_000;
        let socket = Socket {
            state: State::Open,
            unacknowledged: 0,
            sent,
            written,
            expected: 5,
            awaited: 0,
        };
        model.connections.push((from, DATA_PORT, socket));
        let to = node(from, DATA_PORT);
        test(model, Segment { from, to, flags: ACK, seq: 5, ack: 0, payload: 0 });
    });
}

#[test]
fn most_are_dropped_but_no_long_run_and_not_the_last() {
    downloading(1_000_000, |model, first| {
        let all = Vec::from_iter((0..=1_000_000).step_by(TWO_PACKETS).chain([1_000_000]));
        let passes = |&ack: &u32| model.verdict(Segment { ack, ..first }) == Fits;
        let passed = Vec::from_iter(all.iter().copied().filter(passes));
        assert!(passed.len() < all.len() / 5 && passed.last() == all.last(), "{passed:?}");
        assert!(passed.windows(2).all(|pair| pair[1] - pair[0] < 36_000), "{passed:?}");
    });
}

#[test]
fn a_small_window_keeps_them_all() {
    downloading(20_000, |model, first| {
        for ack in (0..20_000).step_by(TWO_PACKETS) {
            assert_eq!(model.verdict(Segment { ack, ..first }), Fits);
        }
    });
}

#[test]
fn one_that_says_more_than_the_next_will_is_kept() {
    downloading(1_000_000, |model, first| {
        let verdict = |ack, flags, payload| model.verdict(Segment { ack, flags, payload, ..first });
        let selective = |ack, block, earlier| {
            let options = [Noop, Noop, SelectiveAcknowledgement(block, [earlier, None, None])];
            model.judge(Segment { ack, ..first }.frame_with(&options)).0.unwrap()
        };
        assert_eq!([0, 0, 10].map(|ack| verdict(ack, ACK, 0)), [Fits, Fits, Thinned]);
        assert_eq!(verdict(10, ACK, 0), Fits, "a repeat opens a window or reports a loss");
        assert_eq!([verdict(20, ACK, 9), verdict(30, ACK | FIN, 0)], [Fits; 2]);
        assert_eq!(selective(30, (40, 50), None), Thinned);
        assert_eq!(selective(30, (60, 70), Some((40, 50))), Fits, "a second hole");
        assert_eq!(selective(70, (30, 40), None), Fits, "bytes that came twice");
    });
}

#[test]
fn only_the_awaited_one_passes_and_then_the_last() {
    downloading(30_000, |model, first| {
        model.connections[0].2.awaited = 15_000;
        let passed = |model: &Model, acks: &mut dyn Iterator<Item = u32>| {
            Vec::from_iter(acks.filter(|&ack| model.verdict(Segment { ack, ..first }) == Fits))
        };
        // The one for 15,000 was lost on its way here.
        let mut early = (3000..=21_000).step_by(3000).filter(|&ack| ack != 15_000);
        assert_eq!(passed(model, &mut early), [18_000]);

        let socket = &mut model.connections[0].2;
        socket.unacknowledged = 18_000;
        socket.sent = 48_000;
        // This time the kernel never gets to the one that passes.
        assert_eq!(passed(model, &mut (24_000..=48_000).step_by(3000)), [33_000, 48_000]);
    });
}

#[test]
fn a_frugal_download_costs_one_look_at_its_socket_for_each_burst() {
    const BURST: u32 = 15_000;
    downloading(2 * BURST, |model, first| {
        model.connections[0].2.awaited = BURST;
        for ack in (3000..=100 * BURST).step_by(3000) {
            let is_awaited = ack % BURST == 0;
            assert_eq!(model.verdict(Segment { ack, ..first }) == Fits, is_awaited, "{ack}");
            if is_awaited {
                let socket = &mut model.connections[0].2;
                socket.unacknowledged = ack;
                socket.sent += BURST;
                socket.written += BURST;
            }
        }
        assert_eq!(model.lookups.get(), 100);
    });
}

#[test]
fn a_frugal_sender_that_has_run_dry_hears_only_the_last_unless_much_is_in_flight() {
    for (sent, heard) in [(30_000, &[30_000][..]), (90_000, &[75_000, 90_000])] {
        downloading(sent, |model, first| {
            model.connections[0].2.awaited = 15_000;
            model.connections[0].2.written = sent;
            let passes = |&ack: &u32| model.verdict(Segment { ack, ..first }) == Fits;
            assert_eq!(Vec::from_iter((3000..=sent).step_by(3000).filter(passes)), heard);
        });
    }
}

#[test]
fn helpers_take_acknowledgements_in_shifts() {
    downloading(10_000, |model, first| {
        for duties in model.tables.slots.iter().flat_map(|slot| &slot.helpers) {
            duties[Duty::LateShift as usize].set(1);
        }
        model.connections[0].2.awaited = AWAITS_ANY;
        model.now = model.now.next_multiple_of(2 * HELPER_SHIFT);
        for verdict in [Fits, Fits, HandedOver, HandedOver, Fits] {
            assert_eq!(model.verdict(first), verdict);
            model.now += HELPER_SHIFT / 2;
        }
    });
}

#[test]
fn a_frugal_sender_still_hears_requests_and_windows_that_open() {
    downloading(30_000, |model, first| {
        model.connections[0].2.awaited = 15_000;
        let request = Segment { ack: 3000, payload: 9, ..first };
        assert_eq!([first, first, request].map(|segment| model.verdict(segment)), [Fits; 3]);
        assert_eq!(model.verdict(Segment { ack: 1 << 31, ..first }), OutOfWindow);
    });
}

#[test]
fn a_helper_gets_only_the_bare_acknowledgements_of_distant_players() {
    downloading(10_000, |model, first| {
        model
            .tables
            .slots
            .iter()
            .flat_map(|slot| slot.helpers.as_flattened())
            .for_each(|helper| helper.set(1));
        assert_eq!(model.verdict(first), Fits, "a near player's socket has no note");
        model.connections[0].2.awaited = AWAITS_ANY;
        model.now += crate::rules::limits::POSITION_PERIOD;
        let segments =
            [first, Segment { payload: 9, ..first }, Segment { flags: ACK | FIN, ..first }];
        assert_eq!(segments.map(|segment| model.verdict(segment)), [HandedOver, Fits, Fits]);
    });
}

#[test]
fn what_a_parent_sends_goes_to_the_helper_of_the_worker_that_reads_it() {
    in_both_families(&Settings::default(), |model, from| {
        let socket = Socket { expected: 5, ..Socket::new(State::Open, 0) };
        model.connections.push((from, OUTGOING_PORT, socket));
        let to = node(from, OUTGOING_PORT);
        let content = Segment { from, to, flags: ACK, seq: 5, ack: 0, payload: 1000 };
        model.tables.slots.iter().for_each(|slot| slot.helpers[3][Duty::Parents as usize].set(1));
        for (worker, verdict) in [(2, Fits), (3, HandedOver), (4, Fits)] {
            model.tables.readers[usize::from(OUTGOING_PORT)].set(worker);
            assert_eq!(model.verdict(content), verdict);
        }
    });
}
