//! The kernel's XDP program against the same rules in this process, on random frames.

use std::collections::HashSet;
use std::io::Write;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsRawFd;

use fastrand::Rng;
use ridgeline_wire::datagram::Kind;
use socket2::{Domain, Type};

use super::frames::{
    ETHERNET_BYTES, Segment, WITH_TIMESTAMPS, as_fragment, datagram, message, too_big,
    with_ip_options, with_vlan_tag,
};
use super::model::{
    DATA_PORT, HTTP_PORT, Model, NODE, OTHER_PORT, OUTGOING_PORT, describe_node, node, peer,
};
use super::network::{Namespace, run};
use crate::programs::{Mapped, Programs};
use crate::rules::limits::{HELLOS, SECOND};
use crate::rules::packet::{ACK, SYN};
use crate::rules::{Socket, State, Verdict};
use crate::tenant::words;
use crate::{PREFIXES_V4, PREFIXES_V6, Settings, bpf};

const DROP: u32 = 1;
const PASS: u32 = 2;
const SEND_BACK: u32 = 3;

/// Where each connection's numbers start, in both directions: just before they wrap around.
const FIRST: u32 = u32::MAX - 999;
const WRITTEN: usize = 2000;

#[test]
fn the_kernel_and_the_rules_agree_on_random_frames() {
    compare_on_random_frames(|frame, _| frame.len());
}

/// An older kernel's test run splits only what is longer than a page, and so leaves the headers in place.
#[test]
fn they_agree_wherever_a_card_splits_the_frames() {
    let can_split = {
        let _namespace = Namespace::enter_new();
        bpf::test_run(Programs::load(0).unwrap().judge, &[0; 60], ETHERNET_BYTES, 1).is_ok()
    };
    compare_on_random_frames(|frame, number| {
        if can_split {
            frame.len().min(ETHERNET_BYTES + number % 90)
        } else {
            frame.resize(5000, 0);
            frame.len()
        }
    });
}

/// `lay_out` gets each frame and its number, and says how much of it is in the first buffer.
fn compare_on_random_frames(lay_out: impl Fn(&mut Vec<u8>, usize) -> usize) {
    let _namespace = Namespace::enter_new();
    run(&format!("ip address add {} dev lo; ip address add {} dev lo nodad", NODE[0], NODE[1]));
    run("ip route add 10.66.0.0/16 dev lo; ip route add fd66::/16 dev lo");
    let _listeners =
        [DATA_PORT, HTTP_PORT, OTHER_PORT].map(|port| TcpListener::bind(("::", port)).unwrap());
    let other = UdpSocket::bind(("::", OTHER_PORT)).unwrap();
    let ends =
        [false, true].map(|is_v6| [DATA_PORT, OUTGOING_PORT].map(|port| (peer(is_v6, 0), port)));
    let mut connections: Vec<_> =
        ends.as_flattened().iter().map(|&(peer, port)| restore(peer, port)).collect();

    let mut seen = HashSet::new();
    for seed in 0..5 {
        let settings = Settings { whole_address: seed % 2 == 1, ..Settings::default() };
        let mut model = Model::new(&settings);
        let written = FIRST.wrapping_add(WRITTEN as u32);
        let open = Socket {
            state: State::Open,
            unacknowledged: FIRST,
            sent: written,
            written,
            expected: FIRST,
            awaited: 0,
        };
        model
            .connections
            .extend(ends.as_flattened().iter().map(|&(peer, port)| (peer, port, open)));
        model.now += seed * 35 * SECOND;

        let programs = Programs::load((model.now / SECOND) as u32).unwrap();
        let tables = Mapped::new(&programs.tables).unwrap();
        describe_node(&tables, &settings);
        for slot in 0..2 {
            bpf::insert_socket(&programs.nodes, slot, &other).unwrap();
            for tables in [&*tables, &*model.tables] {
                let (debtor, until) = (words(peer(slot == 1, 1).ip()), model.now + SECOND);
                let bits = [PREFIXES_V4, PREFIXES_V6][slot as usize][0];
                tables.rations.set(&tables.slots[slot as usize], debtor, bits, 1, until);
                let datagrams = &tables.slots[slot as usize].datagrams;
                datagrams.source_interval.set(SECOND / 100);
                datagrams.lost_percent.set(seed * 20);
                crate::tokens::limit_welcomes(datagrams, (seed == 3).then_some(1e5));
                while seed > 0 && datagrams.hellos.take(HELLOS, model.now) {}
                // The real listeners' queues stay empty, so a flood has to be declared.
                tables.slots[slot as usize].flood_until.set(if seed > 0 { until } else { 0 });
            }
        }

        if seed >= 2 {
            model.take_census(&tables);
            model.take_census(&model.tables);
        }

        let (mut rng, mut proof) = (Rng::with_seed(seed), None);
        for number in 0..25_000 {
            if (seed, number) == (4, 12_500) {
                // Closing would not do: a command that another test starts has a copy of each.
                connections
                    .drain(..)
                    .for_each(|socket| rustix::net::connect_unspec(socket).unwrap());
                model.connections.clear();
            }
            let segment = proof.take().unwrap_or_else(|| random_segment(&mut rng));
            let mut frame = random_frame(segment, model.token(segment.from), &mut rng);
            let first_bytes = lay_out(&mut frame, number);
            let (action, after, _) =
                bpf::test_run(&programs.judge, &frame, first_bytes, 1).unwrap();
            let (verdict, expected) = model.judge(frame.clone());
            let expected_action = match verdict {
                Some(Verdict::Cookie | Verdict::Welcome) => SEND_BACK,
                Some(verdict) if !verdict.passes() => DROP,
                _ => PASS,
            };
            assert_eq!(
                (action, &after),
                (expected_action, &expected),
                "{verdict:?} for {frame:02x?}"
            );
            proof = (verdict == Some(Verdict::Cookie))
                .then(|| Segment { payload: rng.usize(..2), ..segment.after(&after) });
            seen.extend(verdict);
        }
        for (slot, &verdict) in seen.iter().flat_map(|verdict| [(0, verdict), (1, verdict)]) {
            assert_eq!(
                tables.counted(slot, verdict),
                model.tables.counted(slot, verdict),
                "{verdict:?}"
            );
        }
    }
    // No helper is set here.
    seen.insert(Verdict::HandedOver);
    assert_eq!(seen.len(), Verdict::Rationed as usize + 1, "only {seen:?} came up");
}

/// The verifier gives up after a million. Linux 6 counts ten or more times as many as Linux 7.3.
#[test]
fn the_programs_are_far_below_the_verifiers_limit() {
    let _namespace = Namespace::enter_new();
    let Programs { judge, split, admit, .. } = Programs::load(0).unwrap();
    let counts = [judge, split, admit].map(bpf::verified_instructions);
    println!("verified instructions: {counts:?}");
    let is_linux_6 =
        std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap().starts_with("6.");
    let most = if is_linux_6 { 120_000 } else { 100_000 };
    assert!(counts.iter().all(|&count| count < most), "{counts:?}");
}

fn random_segment(rng: &mut Rng) -> Segment {
    let from = peer(rng.bool(), rng.u16(..4));
    let from = SocketAddr::new(from.ip(), if rng.bool() { from.port() } else { rng.u16(..) });
    let port = rng.choice([DATA_PORT, DATA_PORT, HTTP_PORT, OUTGOING_PORT, OTHER_PORT, 9]).unwrap();
    let any_flags = rng.u8(..);
    let flags = rng.choice([SYN, ACK, ACK, any_flags]).unwrap();
    // At any distance, large or small, from the connections' own numbers.
    let [seq, ack] = [(); 2].map(|()| FIRST.wrapping_add_signed(rng.i32(..) >> rng.u32(..32)));
    let payload = if rng.bool() { 0 } else { rng.usize(..1400) };
    Segment { from, to: node(from, port), flags, seq, ack, payload }
}

fn random_frame(segment: Segment, token: u64, rng: &mut Rng) -> Vec<u8> {
    let Segment { from, to, .. } = segment;
    let mut frame = match rng.u8(..19) {
        0 => datagram(from, to),
        16 => message(from, to, (Kind::Hello, 0), rng.usize(20..60)),
        17 | 18 => {
            let mut frame = message(from, to, (Kind::Requests, token ^ rng.u64(..3)), 80);
            let challenge_at = frame.len() - 80 + 4;
            frame[challenge_at] = rng.u8(..2);
            frame
        }
        1 => too_big(from.ip(), to.ip(), &datagram(to, from)),
        2 => too_big(from.ip(), to.ip(), &Segment { from: to, to: from, ..segment }.frame()),
        3 | 4 => segment.frame_with(&WITH_TIMESTAMPS[..rng.usize(..=WITH_TIMESTAMPS.len())]),
        _ => segment.frame(),
    };
    while rng.u8(..4) == 0 && frame[ETHERNET_BYTES] & 0xf < 0xf {
        frame = if rng.bool() { with_ip_options(frame) } else { as_fragment(frame, rng.u16(..2)) };
    }
    while rng.u8(..4) == 0 {
        frame = with_vlan_tag(frame);
    }
    while rng.u8(..4) == 0 {
        let at = rng.usize(..frame.len().min(100));
        frame[at] = rng.u8(..);
    }
    if rng.u8(..16) == 0 {
        frame.truncate(rng.usize(ETHERNET_BYTES..100));
    }
    frame
}

/// A connection with chosen numbers and no peer, made as a checkpointed one is restored.
#[expect(unsafe_code, reason = "no socket library wraps TCP_REPAIR")]
fn restore(peer: SocketAddr, port: u16) -> socket2::Socket {
    const RECEIVE_QUEUE: u32 = 1;
    const SEND_QUEUE: u32 = 2;
    let mut socket = socket2::Socket::new(Domain::for_address(peer), Type::STREAM, None).unwrap();
    for (option, value) in [
        (libc::TCP_REPAIR, 1),
        (libc::TCP_REPAIR_QUEUE, RECEIVE_QUEUE),
        (libc::TCP_QUEUE_SEQ, FIRST),
        (libc::TCP_REPAIR_QUEUE, SEND_QUEUE),
        (libc::TCP_QUEUE_SEQ, FIRST),
    ] {
        let value = (&raw const value).cast();
        // SAFETY: each of these options takes four bytes.
        let status =
            unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_TCP, option, value, 4) };
        assert_eq!(status, 0);
    }
    socket.bind(&node(peer, port).into()).unwrap();
    socket.connect(&peer.into()).unwrap();
    socket.write_all(&[0; WRITTEN]).unwrap();
    socket
}
