//! What the rules decide, on a clock that the tests move.

use std::net::SocketAddr;

use super::frames::{Segment, as_fragment, datagram, too_big, with_ip_options, with_vlan_tag};
use super::model::{
    DATA_PORT, HTTP_PORT, Model, OTHER_PORT, OUTGOING_PORT, in_both_families, node, peer,
};
use crate::Settings;
use crate::rules::Verdict::*;
use crate::rules::limits::{CENSUS_LIFE, COOKIES_GO_ON_FOR, POSITION_PERIOD, SECOND};
use crate::rules::packet::{ACK, RST};
use crate::rules::{Socket, State};

/// A connection whose numbers wrap around in the middle of what is unacknowledged.
const OPEN: Socket = Socket {
    awaited: 0,
    state: State::Open,
    unacknowledged: u32::MAX - 999,
    sent: 1000,
    written: 1000,
    expected: 5,
};

#[test]
fn datagrams_are_dropped_only_at_the_listening_ports_of_a_running_node() {
    in_both_families(&Settings::default(), |model, peer| {
        let junk = datagram(peer, node(peer, DATA_PORT));
        let wrapped = with_vlan_tag(with_vlan_tag(with_ip_options(junk.clone())));
        for (frame, verdict) in [
            (junk.clone(), Some(Datagram)),
            (wrapped, Some(Datagram)),
            (as_fragment(junk.clone(), 0), Some(Fragment)),
            (as_fragment(junk.clone(), 9), None),
            (datagram(peer, node(peer, HTTP_PORT)), Some(Datagram)),
            (datagram(peer, node(peer, OUTGOING_PORT)), None),
            (datagram(peer, SocketAddr::new(peer.ip(), DATA_PORT)), None),
            (Segment::syn(peer, node(peer, 9)).frame(), None),
        ] {
            assert_eq!(model.judge(frame.clone()), (verdict, frame));
        }
        model.is_alive = false;
        assert_eq!(model.judge(junk).0, None);
    });
}

#[test]
fn on_a_whole_address_only_what_no_program_wants_is_dropped() {
    in_both_families(&Settings { whole_address: true, ..Settings::default() }, |model, peer| {
        let reset = Segment { flags: RST, ..Segment::syn(peer, node(peer, 9)) };
        for (frame, verdict) in [
            (datagram(peer, node(peer, HTTP_PORT)), Some(Datagram)),
            (as_fragment(datagram(peer, node(peer, 9)), 9), Some(Fragment)),
            (reset.frame(), Some(NoConnection)),
            (datagram(peer, node(peer, OTHER_PORT)), None),
            (Segment::syn(peer, node(peer, OTHER_PORT)).frame(), None),
        ] {
            assert_eq!(model.judge(frame).0, verdict);
        }
    });
}

#[test]
fn guesses_at_a_connection_shut_out_what_is_doubtful_and_never_what_is_fresh() {
    in_both_families(&Settings::default(), |model, peer| {
        model.connections.push((peer, OUTGOING_PORT, OPEN));
        let fresh = Segment {
            from: peer,
            to: node(peer, OUTGOING_PORT),
            flags: ACK,
            seq: 5,
            ack: 0,
            payload: 9,
        };
        let overtaken = Segment { ack: u32::MAX - 5000, ..fresh };
        let doubtful = [overtaken, Segment { flags: RST, ..fresh }];
        assert_eq!(doubtful.map(|segment| model.verdict(segment)), [Fits; 2]);

        for guess in [Segment { ack: 1001, ..fresh }, Segment { seq: 1 << 31, ..fresh }].repeat(250)
        {
            assert_eq!(model.verdict(guess), OutOfWindow);
        }
        assert_eq!(doubtful.map(|segment| model.verdict(segment)), [OutOfWindow; 2]);
        let slot = &model.tables.slots[usize::from(peer.is_ipv6())];
        assert!(slot.is_flooded(model.now) && !slot.is_flooded(model.now + SECOND));
        for real in [
            Segment { ack: u32::MAX - 999, ..fresh },
            Segment { ack: 1000, seq: u32::MAX - 9_000_000, ..fresh },
            Segment { flags: RST | ACK, payload: 0, ..fresh },
            Segment { payload: 0, ..overtaken },
        ] {
            assert_eq!(model.verdict(real), Fits, "{real:?}");
        }
        assert_eq!(model.judge(as_fragment(fresh.frame(), 0)).0, Some(Fits));
        model.now += SECOND;
        assert_eq!(model.verdict(overtaken), Fits);
    });
}

#[test]
fn a_remembered_position_holds_up_a_new_connection_on_the_same_ports_for_under_a_second() {
    in_both_families(&Settings::default(), |model, peer| {
        let to = node(peer, OUTGOING_PORT);
        let new = Segment { from: peer, to, flags: ACK, seq: 5, ack: 1 << 31, payload: 9 };
        let flood = |model: &Model, ack| {
            assert!((0..600).all(|_| model.verdict(Segment { ack, ..new }) == OutOfWindow));
        };
        model.connections = vec![(peer, OUTGOING_PORT, OPEN)];
        flood(model, 1 << 30);
        let reopened = Socket::new(State::Open, new.ack);
        model.connections = vec![(peer, OUTGOING_PORT, reopened)];
        assert_eq!(model.verdict(new), OutOfWindow);
        model.now += POSITION_PERIOD;
        flood(model, 1 << 30);
        assert_eq!(model.verdict(new), Fits);
    });
}

#[test]
fn a_flood_is_judged_without_sockets_and_an_idle_connection_outlasts_it() {
    // Each SYN that passes leaves a mark, and forgeries that share a mark are looked up.
    assert_few_lookups(800, |model, peer| _ = model.flood(peer.is_ipv6()));
    assert_few_lookups(600, |model, first| {
        let syn = |number| Segment::syn(peer(first.is_ipv6(), number), node(first, HTTP_PORT));
        (1..=256).for_each(|number| _ = model.verdict(syn(number)));
        let slot = &model.tables.slots[usize::from(first.is_ipv6())];
        slot.flood_until.set(model.now + COOKIES_GO_ON_FOR);
    });
}

fn assert_few_lookups(most: u32, begin_flood: impl Fn(&Model, SocketAddr)) {
    in_both_families(&Settings::default(), |model, idle| {
        model.prove_path(idle);
        model.connections.push((idle, DATA_PORT, OPEN));
        let to = node(idle, DATA_PORT);
        let real = Segment { from: idle, to, flags: ACK, seq: 5, ack: 0, payload: 9 };
        for has_census in [true, true, true, false] {
            model.now += 3600 * SECOND;
            if has_census {
                model.take_census(&model.tables);
            }
            model.now += CENSUS_LIFE - 1;
            begin_flood(model, idle);
            model.lookups.set(0);
            for from in (1000..6000).map(|number| peer(idle.is_ipv6(), number)) {
                assert_eq!(model.verdict(Segment::syn(from, to)), Cookie);
                assert_eq!(model.verdict(Segment { from, ..real }), NoConnection);
                assert_eq!(model.verdict(Segment { ack: 1 << 31, ..real }), OutOfWindow);
                assert_eq!(model.verdict(real), Fits);
            }
            assert_eq!(model.lookups.get() < most, has_census);
        }
    });
}

#[test]
fn an_icmp_error_passes_only_if_it_quotes_a_segment_in_flight() {
    in_both_families(&Settings::default(), |model, peer| {
        model.connections.push((peer, DATA_PORT, OPEN));
        let own = node(peer, DATA_PORT);
        let sent =
            |seq| Segment { from: own, to: peer, flags: ACK, seq, ack: 5, payload: 0 }.frame();
        let quotes = [sent(500), sent(2000), datagram(own, peer)];
        let verdicts =
            quotes.map(|quoted| model.judge(too_big(peer.ip(), own.ip(), &quoted)).0.unwrap());
        assert_eq!(verdicts, [Fits, ForgedIcmp, ForgedIcmp]);
    });
}

#[test]
fn what_is_left_of_a_cancelled_download_is_not_taken_for_a_forgery() {
    in_both_families(&Settings::default(), |model, peer| {
        model.connections.push((peer, DATA_PORT, OPEN));
        let to = node(peer, DATA_PORT);
        let ack = Segment { from: peer, to, flags: ACK, seq: 5, ack: 0, payload: 0 };
        assert_eq!(model.verdict(ack), Fits);
        model.connections.clear();
        model.now += POSITION_PERIOD;
        for late in [Segment { flags: RST, ..ack }, Segment { ack: 9000, ..ack }].repeat(1000) {
            assert!(matches!(model.verdict(late), Fits | Closed));
        }
        model.now += SECOND;
        assert_eq!(model.verdict(ack), Stray);
    });
}

#[test]
fn a_connection_outlasts_a_census_that_misses_it_and_is_then_forgotten() {
    in_both_families(&Settings::default(), |model, idle| {
        model.connections.push((idle, DATA_PORT, OPEN));
        model.take_census(&model.tables);
        model.connections.clear();
        let to = node(idle, DATA_PORT);
        let late = Segment { from: idle, to, flags: ACK, seq: 5, ack: 0, payload: 9 };
        for is_looked_up in [true, true, false] {
            model.take_census(&model.tables);
            model.flood(idle.is_ipv6());
            model.lookups.set(0);
            assert_eq!(model.verdict(late), NoConnection);
            assert_eq!(model.lookups.get() > 0, is_looked_up);
        }
    });
}
