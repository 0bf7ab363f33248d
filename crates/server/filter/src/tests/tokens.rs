//! What the rules decide of datagrams at an edge's data port.

use std::net::SocketAddr;

use ridgeline_wire::datagram::{self, FRAME_BYTES, HEADER_BYTES, Kind, TOKEN_LIFE};

use super::frames::{as_fragment, message, with_vlan_tag};
use super::model::{DATA_PORT, Model, in_both_families, node, peer};
use crate::limits::SOURCE_RATE_MIN;
use crate::rules::Verdict::{self, *};
use crate::rules::limits::{SECOND, TOKEN_PERIOD};
use crate::tenant::words;
use crate::{Settings, tokens};

fn requests(from: SocketAddr, token: u64) -> Vec<u8> {
    message(from, node(from, DATA_PORT), (Kind::Requests, token), 80)
}

/// How many copies of `frame` get this verdict before one does not.
fn count(model: &Model, frame: &[u8], verdict: Verdict) -> usize {
    (0..100_000).take_while(|_| model.judge(frame.to_vec()).0 == Some(verdict)).count()
}

#[test]
fn in_a_flood_a_token_passes_only_from_its_own_address_and_port_and_only_while_it_lives() {
    assert_eq!(TOKEN_LIFE.as_nanos(), TOKEN_PERIOD.into());
    in_both_families(&Settings::default(), |model, player| {
        let token = model.token(player);
        assert_eq!(count(model, &requests(player, token ^ 2), Hello), 200);
        let other_port = SocketAddr::new(player.ip(), player.port() + 1);
        for (frame, verdict) in [
            (requests(player, token), Requests),
            (with_vlan_tag(requests(player, token)), Requests),
            (requests(player, token ^ 1), Datagram),
            (requests(other_port, token), Datagram),
            (requests(peer(player.is_ipv6(), 1), token), Datagram),
            (as_fragment(requests(player, token), 0), Fragment),
            (message(player, node(player, DATA_PORT), (Kind::Welcome, token), 80), Datagram),
        ] {
            assert_eq!(model.judge(frame.clone()), (Some(verdict), frame));
        }
        for is_good in [true, false, false] {
            model.now += TOKEN_PERIOD;
            assert_eq!(model.judge(requests(player, token)).0 == Some(Requests), is_good);
        }
    });
}

#[test]
fn copies_are_dropped_but_not_a_new_request_nor_a_later_repeat() {
    in_both_families(&Settings::default(), |model, player| {
        let mut first = requests(player, model.token(player));
        let header_at = first.len() - 80;
        first[header_at + 7] = 1;
        let mut next = first.clone();
        next[header_at + HEADER_BYTES + 6] = 1;
        let verdicts = [&first, &first, &next, &first].map(|frame| model.judge(frame.clone()).0);
        assert_eq!(verdicts, [Requests, Copy, Requests, Copy].map(Some));
        model.now += SECOND / 100;
        assert_eq!(model.judge(first).0, Some(Requests));
    });
}

#[test]
fn so_are_those_that_open_a_session_unless_a_credential_hides_their_numbers() {
    for (credential, copy) in [(&b""[..], Copy), (b"ticket", Requests)] {
        in_both_families(&Settings::default(), |model, player| {
            let [first, next] = [1, 2].map(|number| {
                let mut frame = requests(player, model.token(player));
                let body_at = frame.len() - 80 + HEADER_BYTES;
                let mut body = &mut frame[body_at..];
                datagram::Request::Credential(credential).encode(&mut body);
                datagram::Request::Cancel(number).encode(&mut body);
                frame
            });
            let verdicts = [&first, &first, &next].map(|frame| model.judge(frame.clone()).0);
            assert_eq!(verdicts, [Requests, copy, Requests].map(Some));
        });
    }
}

#[test]
fn a_muted_token_is_dropped_for_its_time_and_its_neighbour_is_not() {
    in_both_families(&Settings::default(), |model, bot| {
        let verdict = |model: &Model, sender| model.judge(requests(sender, model.token(sender))).0;
        let rules = &model.tables.slots[usize::from(bot.is_ipv6())].datagrams;
        model.tables.sources.mute(rules, model.token(bot), model.now + SECOND);
        assert_eq!(verdict(model, bot), Some(TooManyRequests));
        assert_eq!(verdict(model, SocketAddr::new(bot.ip(), 1)), Some(Requests));
        model.now += SECOND;
        assert_eq!(verdict(model, bot), Some(Requests));
    });
}

#[test]
fn requests_under_welcomes_are_rationed_as_new_connections_and_a_session_s_are_not() {
    in_both_families(&Settings::default(), |model, debtor| {
        let slot = &model.tables.slots[usize::from(debtor.is_ipv6())];
        let bits = if debtor.is_ipv6() { 64 } else { 32 };
        model.tables.rations.set(slot, words(debtor.ip()), bits, 5, model.now + SECOND);
        let stranger = peer(debtor.is_ipv6(), 1);
        for (sender, allowed) in [(debtor, 5), (stranger, 20_000 - 5)] {
            assert_eq!(count(model, &requests(sender, model.token(sender)), Requests), allowed);
            let of_session = requests(sender, model.session_token(sender));
            assert_eq!(model.judge(of_session).0, Some(Requests));
        }
    });
}

#[test]
fn a_flood_of_hellos_is_answered_in_place_unless_the_node_is_no_edge() {
    in_both_families(&Settings::default(), |model, player| {
        let edge = node(player, DATA_PORT);
        let hello = |length| message(player, edge, (Kind::Hello, 0), length);
        assert_eq!(count(model, &hello(HEADER_BYTES), Hello), 5000);
        for length in [HEADER_BYTES, FRAME_BYTES] {
            let (verdict, reply) = model.judge(hello(length));
            let mut welcome = message(edge, player, (Kind::Welcome, model.token(player)), length);
            welcome[..12].rotate_left(6);
            assert_eq!((verdict, reply), (Some(Welcome), welcome));
        }
        assert_eq!(model.judge(hello(HEADER_BYTES - 1)).0, Some(Datagram));
        for half in &model.tables.slots[usize::from(player.is_ipv6())].datagrams.key {
            half.set(0);
        }
        assert_eq!(model.judge(hello(HEADER_BYTES)).0, Some(Datagram));
    });
}

#[test]
fn a_welcome_from_xdp_says_what_is_lost() {
    in_both_families(&Settings::default(), |model, player| {
        model.tables.slots[usize::from(player.is_ipv6())].datagrams.lost_percent.set(37);
        let hello = message(player, node(player, DATA_PORT), (Kind::Hello, 0), HEADER_BYTES);
        count(model, &hello, Hello);
        let (_, reply) = model.judge(hello);
        let welcome = datagram::Datagram::decode(&reply[reply.len() - HEADER_BYTES..]);
        let Ok(datagram::Datagram::Message(welcome, _)) = welcome else { panic!("{welcome:?}") };
        assert_eq!(welcome.lost_percent(), 37);
    });
}

#[test]
fn welcomes_keep_to_their_part_of_the_uplink_and_short_hellos_do_not_starve_long_ones() {
    in_both_families(&Settings::default(), |model, player| {
        let rules = &model.tables.slots[usize::from(player.is_ipv6())].datagrams;
        tokens::limit_welcomes(rules, Some(2e6));
        let hellos = [HEADER_BYTES, FRAME_BYTES]
            .map(|length| message(player, node(player, DATA_PORT), (Kind::Hello, 0), length));
        let (mut rng, mut answered, mut bytes) = (fastrand::Rng::with_seed(0), [0; 2], 0);
        for _ in 0..400_000 {
            model.now += SECOND / 100_000;
            let kind = rng.usize(..2);
            if model.judge(hellos[kind].clone()).0 != Some(Datagram) {
                answered[kind] += 1;
                bytes += hellos[kind].len() + 24;
            }
        }
        assert!((8_000_000..8_600_000).contains(&bytes), "{bytes} bytes in 4 s");
        assert!(answered[1] > answered[0] * 9 / 10, "{answered:?}");
    });
}

#[test]
fn an_overrun_edge_limits_each_address_however_many_ports_it_has_and_then_recovers() {
    in_both_families(&Settings::default(), |model, bot| {
        let from = |model: &Model, sender| requests(sender, model.session_token(sender));
        let slot = usize::from(bot.is_ipv6());
        for _ in 0..10 {
            tokens::tighten(&model.tables.slots[slot].datagrams);
        }
        assert_eq!(count(model, &from(model, bot), Requests) as u64, SOURCE_RATE_MIN / 10);
        let other_port = SocketAddr::new(bot.ip(), 1);
        assert_eq!(model.judge(from(model, other_port)).0, Some(TooManyRequests));
        let player = if bot.is_ipv6() { "[fd66:0:1::1]:1" } else { "10.66.0.1:1" };
        assert_eq!(model.judge(from(model, player.parse().unwrap())).0, Some(Requests));

        model.now += SECOND;
        for _ in 0..17 {
            tokens::relax(&model.tables.slots[slot].datagrams);
        }
        assert_eq!(count(model, &from(model, bot), Requests), 100_000);
    });
}
