//! What the rules decide about new connections, on a clock that the tests move.

use std::net::{IpAddr, SocketAddr};

use etherparse::TcpOptionElement::{
    self, MaximumSegmentSize, Noop, SelectiveAcknowledgementPermitted, Timestamp, WindowScale,
};

use super::frames::{
    OPTIONS, Segment, WITH_TIMESTAMPS, checked_header, with_ip_options, with_vlan_tag,
};
use super::model::{DATA_PORT, HTTP_PORT, Model, in_both_families, node, peer};
use crate::rules::Verdict::{self, *};
use crate::rules::limits::{COOKIE_LIFE, COOKIE_PERIOD, SECOND};
use crate::rules::newcomers::{Admission, Opening, admit};
use crate::rules::packet::{ACK, Packet};
use crate::rules::{Socket, State};
use crate::tenant::words;
use crate::{PREFIXES_V4, PREFIXES_V6, Settings};

impl Model {
    /// The segment with which `from` would return its cookie.
    fn proof(&self, from: SocketAddr, port: u16) -> Segment {
        let syn = Segment::syn(from, node(from, port));
        syn.after(&self.judge(syn.frame()).1)
    }

    fn admission(&self, frame: Vec<u8>) -> Option<Admission> {
        admit(&frame, &Packet::parse(&frame)?, &self.tables, self)
    }

    /// The options in the reply to a SYN.
    fn offered(&self, syn: Vec<u8>) -> (Vec<TcpOptionElement>, Vec<u8>) {
        let (verdict, reply) = self.judge(syn.clone());
        assert!(verdict == Some(Cookie) && reply.len() <= syn.len());
        let header = checked_header(&reply);
        assert_eq!((header.syn, header.ack, header.acknowledgment_number), (true, true, 0));
        (header.options_iterator().flatten().filter(|option| *option != Noop).collect(), reply)
    }

    /// The verdict on the end of a handshake that the kernel has answered.
    fn complete_by_kernel(&mut self, syn: Segment, ack: u32) -> Verdict {
        self.connections.push((syn.from, syn.to.port(), Socket::new(State::Opening, ack)));
        let verdict = self.verdict(Segment { flags: ACK, ack, ..syn });
        self.connections.pop();
        verdict
    }

    /// Rations the `level`th of the networks that `from` is in, for ten seconds.
    fn ration(&self, from: SocketAddr, level: usize, per_second: u32) {
        let family = usize::from(from.is_ipv6());
        let (bits, until) = ([PREFIXES_V4, PREFIXES_V6][family][level], self.now + 10 * SECOND);
        let slot = &self.tables.slots[family];
        self.tables.rations.set(slot, words(from.ip()), bits, per_second, until);
    }

    /// How many of 100 connections from an address open, each with a request.
    fn opened(&self, from: SocketAddr, port: u16) -> usize {
        let request = |from_port| Segment {
            payload: 9,
            ..self.proof(SocketAddr::new(from.ip(), from_port), port)
        };
        let ports = std::iter::repeat_with(|| fastrand::u16(..));
        let ports: std::collections::BTreeSet<_> = ports.take(200).collect();
        ports.into_iter().take(100).filter(|&it| self.verdict(request(it)) == Handshake).count()
    }
}

fn when_flooded(test: impl Fn(&mut Model, SocketAddr)) {
    in_both_families(&Settings::default(), |model, peer| {
        model.prove_path(peer);
        model.flood(peer.is_ipv6());
        test(model, peer);
    });
}

#[test]
fn a_crowd_is_no_flood_even_if_most_of_its_syns_are_spare() {
    in_both_families(&Settings::default(), |model, first| {
        model.prove_path(first);
        let syn = |number| Segment::syn(peer(first.is_ipv6(), number), node(first, DATA_PORT));
        for crowd in 0..10 {
            assert!((0..2400).all(|number| model.verdict(syn(number)) == Syn));
            for number in 0..800 {
                let ack = u32::from(number) << 8 | crowd;
                assert_eq!(model.complete_by_kernel(syn(number), ack), Handshake);
            }
            model.now += SECOND;
        }
        assert_eq!(model.flood(first.is_ipv6()), 4096);
        model.now += 6 * SECOND;
        assert_eq!(model.verdict(syn(0)), Syn);
        model.listener = State::Crowded;
        assert_eq!(model.verdict(syn(0)), Cookie);
    });
}

#[test]
fn a_proxy_may_reuse_its_ports_as_fast_as_it_likes() {
    in_both_families(&Settings::default(), |model, proxy| {
        let syn = Segment::syn(proxy, node(proxy, HTTP_PORT));
        for ack in 0..20_000 {
            model.connections = vec![(proxy, HTTP_PORT, Socket::new(State::OneSided, 0))];
            assert_eq!(model.verdict(syn), Syn);
            model.connections.clear();
            assert_eq!(model.complete_by_kernel(syn, ack), Handshake);
        }
    });
}

#[test]
fn where_cookies_are_lost_trials_get_rare_and_no_syn_is_tried_twice() {
    in_both_families(&Settings::default(), |model, first| {
        let syn = |number| Segment::syn(peer(first.is_ipv6(), number), node(first, DATA_PORT));
        let mut trials = 0;
        for second in 0..3600 {
            if model.verdict(syn(second)) == Cookie {
                trials += 1;
                model.now += SECOND;
                assert_eq!(model.verdict(syn(second)), Syn);
            }
            model.complete_by_kernel(syn(second), second.into());
            model.now += SECOND;
        }
        assert!(trials <= 12);
        assert!(model.tables.slots[usize::from(first.is_ipv6())].trials.are_failing());

        model.flood(first.is_ipv6());
        let tried: Vec<_> = (0..1600).filter(|&it| model.verdict(syn(it)) == Cookie).collect();
        assert!((50..200).contains(&tried.len()));
        model.now += SECOND;
        assert!(tried.into_iter().all(|number| model.verdict(syn(number)) == FloodSyn));
    });
}

#[test]
fn a_node_that_is_flooded_before_its_first_player_leaves_only_repeated_syns_to_the_kernel() {
    in_both_families(&Settings::default(), |model, first| {
        model.flood(first.is_ipv6());
        let syn = |number| Segment::syn(peer(first.is_ipv6(), number), node(first, DATA_PORT));
        let tried: Vec<_> =
            (10_000..10_300).filter(|&number| model.verdict(syn(number)) == Cookie).collect();
        assert!(tried.len() > 295, "{}", tried.len());
        model.now += SECOND;
        assert!(tried.into_iter().all(|number| model.verdict(syn(number)) == FloodSyn));
    });
}

#[test]
fn a_proof_holds_only_for_its_own_neighbour_and_until_a_cookie_is_lost() {
    when_flooded(|model, first| {
        let syn = |number| Segment::syn(peer(first.is_ipv6(), number), node(first, DATA_PORT));
        let cookies = |model: &Model, neighbour| {
            let frames = (0..100).map(|number| {
                let mut frame = syn(number).frame();
                frame[11] = neighbour;
                frame
            });
            frames.filter(|frame| model.judge(frame.clone()).0 == Some(Cookie)).count()
        };
        assert!(cookies(model, 1) == 100 && cookies(model, 9) < 25);
        model.now += 61 * SECOND;
        assert_eq!([syn(1); 2].map(|syn| model.verdict(syn)), [Cookie, Syn]);
        model.complete_by_kernel(syn(1), 7);
        model.flood(first.is_ipv6());
        assert!(cookies(model, 1) < 25);
    });
}

#[test]
fn any_host_gets_a_cookie_and_no_group_does() {
    when_flooded(|model, first| {
        let (hosts, groups) = match first.is_ipv6() {
            true => (["64:ff9b::c000:201", "2001:db8::1"], ["ff02::1", "::", "::1"]),
            false => (["240.0.0.1", "255.1.2.3"], ["224.0.0.1", "255.255.255.255", "127.0.0.1"]),
        };
        let verdict = |from: &str| {
            let from = SocketAddr::new(from.parse::<IpAddr>().unwrap(), 1);
            model.verdict(Segment::syn(from, node(from, DATA_PORT)))
        };
        assert_eq!((hosts.map(verdict), groups.map(verdict)), ([Cookie; 2], [Malformed; 3]));
    });
}

#[test]
fn a_cookie_keeps_what_its_syn_offered_and_never_grows_the_frame() {
    when_flooded(|model, peer| {
        let (is_v6, syn) = (peer.is_ipv6(), Segment::syn(peer, node(peer, DATA_PORT)));
        let own_size = MaximumSegmentSize(if is_v6 { 1440 } else { 1460 });
        let modern = [own_size.clone(), WindowScale(10), SelectiveAcknowledgementPermitted];
        let kept = |frame| {
            let Some(Admission::Open(opening)) = model.admission(frame) else { panic!() };
            (opening.options.segment_size(is_v6), opening.options.window_scale())
        };
        let wrapped = with_vlan_tag(with_ip_options(Segment { payload: 900, ..syn }.frame()));
        let (offered, reply) = model.offered(wrapped);
        assert_eq!(offered, modern);
        assert_eq!(kept(syn.after(&reply).frame()), (if is_v6 { 1440 } else { 1400 }, Some(8)));

        let (offered, reply) = model.offered(syn.frame_with(&WITH_TIMESTAMPS[..1]));
        assert_eq!((offered, kept(syn.after(&reply).frame())), (vec![own_size], (1240, None)));
        assert_eq!(model.offered(syn.frame_with(&[])).0, []);
        model.offered(syn.frame_with(&OPTIONS[2..]));
    });
}

#[test]
fn a_cookie_s_timestamp_gives_the_round_trip_unless_the_peer_was_idle() {
    when_flooded(|model, peer| {
        let syn = Segment::syn(peer, node(peer, DATA_PORT));
        let (offered, reply) = model.offered(syn.frame_with(WITH_TIMESTAMPS));
        let Some(&Timestamp(sent, 77)) = offered.last() else { panic!("{offered:?}") };
        let answer = syn.after(&reply).frame_with(&[Noop, Noop, Timestamp(99, sent)]);
        for (wait, round_trip) in [(SECOND / 10, 100), (10 * SECOND, 400)] {
            model.now += wait;
            let Some(Admission::Open(Opening { has_timestamps: true, clocks, .. })) =
                model.admission(answer.clone())
            else {
                panic!("no timestamps");
            };
            assert_eq!(clocks, [99, sent.wrapping_add(round_trip)]);
        }
    });
}

#[test]
fn a_cookie_is_good_only_unchanged_from_its_own_peer_and_for_a_minute() {
    when_flooded(|model, from| {
        let proof = model.proof(from, DATA_PORT);
        let changed = (0..32).map(|bit| Segment { ack: proof.ack ^ 1 << bit, ..proof });
        let moved = [
            Segment { from: peer(from.is_ipv6(), 1), ..proof },
            Segment { from: SocketAddr::new(from.ip(), 1), ..proof },
            Segment { to: node(from, 9), ..proof },
            Segment { seq: proof.seq + 1, ..proof },
        ];
        for forged in changed.chain(moved) {
            let verdict = model.judge(forged.frame()).0;
            assert!(verdict.is_none_or(|verdict| verdict == NoConnection));
            assert_eq!(model.admission(forged.frame()), None);
        }
        assert_eq!(model.admission(Segment { to: node(from, HTTP_PORT), ..proof }.frame()), None);
        model.now += COOKIE_PERIOD;
        assert_eq!(model.verdict(proof), Handshake);
        // What comes right behind it may be judged before its connection is made.
        let next = Segment { seq: proof.seq + 1400, payload: 400, ..proof };
        let outcome = (model.verdict(next), model.admission(next.frame()));
        assert_eq!(outcome, (Fits, Some(Admission::Drop)));

        model.now += COOKIE_LIFE - COOKIE_PERIOD;
        model.flood(from.is_ipv6());
        assert_eq!(model.verdict(proof), NoConnection);
    });
}

#[test]
fn a_debtor_is_rationed_at_each_port_and_its_neighbours_are_not() {
    when_flooded(|model, debtor| {
        let neighbour = peer(debtor.is_ipv6(), 1);
        model.ration(debtor, 0, 10);
        assert_eq!([DATA_PORT, HTTP_PORT].map(|port| model.opened(debtor, port)), [10; 2]);
        assert_eq!(model.opened(neighbour, DATA_PORT), 100);

        // What the debtor is refused takes nothing from its network's ration.
        model.ration(debtor, 1, 30);
        model.now += SECOND;
        assert_eq!([debtor, neighbour].map(|from| model.opened(from, DATA_PORT)), [10, 20]);
        model.now += 10 * SECOND;
        model.flood(debtor.is_ipv6());
        assert_eq!(model.opened(debtor, DATA_PORT), 100);
        model.ration(debtor, 0, 0);
        assert_eq!(model.opened(debtor, HTTP_PORT), 0);
    });
}

#[test]
fn a_debtor_costs_no_socket_and_no_ration_until_its_request_comes() {
    for level in 0..PREFIXES_V4.len() {
        in_both_families(&Settings::default(), |model, debtor| {
            model.prove_path(debtor);
            model.ration(debtor, level, 1);
            let bare = model.proof(debtor, DATA_PORT);
            assert_eq!([bare; 9].map(|segment| model.verdict(segment)), [Deferred; 9]);
            let forged = Segment { ack: bare.ack ^ 1 << 20, payload: 9, ..bare };
            assert_eq!(model.verdict(forged), NoConnection);
            assert_eq!(model.verdict(Segment { payload: 9, ..bare }), Handshake);
        });
    }
}

#[test]
fn players_behind_a_translator_are_rationed_by_their_own_addresses() {
    let mut model = Model::new(&Settings::default());
    let [debtor, other] = ["[64:ff9b::c000:201]:1", "[64:ff9b::c000:202]:1"].map(|it| it.parse());
    let [debtor, other]: [SocketAddr; 2] = [debtor.unwrap(), other.unwrap()];
    model.prove_path(debtor);
    model.flood(true);
    let address = words([192, 0, 2, 1].into());
    model.tables.rations.set(&model.tables.slots[1], address, 32, 5, u64::MAX);
    assert_eq!([debtor, other].map(|from| model.opened(from, DATA_PORT)), [5, 100]);
}
