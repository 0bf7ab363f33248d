//! Sends without a copy, on a link between two network namespaces. Nothing is changed outside those.

use std::fs::File;
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use ridgeline_proof::limits::{RUN_BYTES, RUN_SEGMENTS};
use ridgeline_proof::testing::{TestKey, content};
use ridgeline_relay::Cache;
use ridgeline_relay::limits::MEMORY_BYTES_MIN;

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

fn run(script: &str) {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

/// A link whose packets wait in the kernel, since nobody answers for the player's hardware address.
struct Link {
    player: UdpSocket,
    _players_namespace: File,
}

impl Link {
    const PLAYER: &str = "10.20.0.1:7";
    const HARDWARE: &str = "02:00:00:00:00:01";

    /// It leaves this thread in the edge's namespace.
    fn lay() -> Self {
        unshare(CloneFlags::CLONE_NEWNET).expect("this test needs root");
        let namespace = File::open("/proc/thread-self/ns/net").unwrap();
        let player = UdpSocket::bind("0.0.0.0:7").unwrap();
        player.set_read_timeout(Some(PATIENCE)).unwrap();
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        let path = format!("/proc/{}/fd/{}", std::process::id(), namespace.as_raw_fd());
        run(&format!(
            "ip link add nic type veth peer wan address {} netns {path}
            nsenter --net={path} sh -ec 'ip address add 10.20.0.1/24 dev wan; ip link set wan arp off up'
            ip address add 10.20.0.2/24 dev nic
            ip ntable change name arp_cache dev nic mcast_probes 1000
            ip link set nic up
            until ip link show nic | grep -q 'state UP'; do sleep 0.01; done",
            Self::HARDWARE
        ));
        Self { player, _players_namespace: namespace }
    }

    fn let_through(&self) {
        run(&format!("ip neighbour replace 10.20.0.1 lladdr {} dev nic", Self::HARDWARE));
    }
}

fn fill(cache: &Cache, number: u64) -> Arc<Run> {
    let name = format!("/game/{number}");
    let signed = TestKey::new("game", 0).sign_file(&name, &content(number, RUN_BYTES));
    let piece = cache.get_or_add(Time::ZERO, &Arc::new(signed.file.clone()), 0..RUN_SEGMENTS);
    let mut claim = piece.unwrap().claim(&(0..RUN_SEGMENTS)).unwrap();
    claim.prove(&signed.roots(0), signed.proofs[0].clone()).unwrap();
    claim.room().copy_from_slice(&signed.bytes);
    claim.commit(Time::ZERO, RUN_BYTES).unwrap();
    claim.run().clone()
}

/// The whole cache turns over while a burst waits in the kernel: before the sender's patience ends, or after.
#[test]
fn what_waits_in_the_kernel_keeps_its_bytes_while_the_cache_turns_over() {
    for is_given_up in [false, true] {
        let link = Link::lay();
        let cache = Cache::new(0, Default::default()).unwrap();
        let mut socket = SendingSocket::new(UdpSocket::bind("10.20.0.2:0").unwrap().into());
        let peers = [Some(Link::PLAYER.parse::<SocketAddr>().unwrap().into())];
        let mut send = |piece: &Arc<Run>| {
            let bytes = piece.bytes(&(0..1));
            let burst = Parts { pieces: [Some(piece), None], ..Parts::one(&bytes) };
            let manner = Manner { own_address: None, is_zero_copy: true };
            assert_eq!(socket.send_all(&[burst], &peers, manner).zero_copy, 1);
            bytes.to_vec()
        };
        let sent = send(&fill(&cache, 0));
        let release_all = |socket: &mut SendingSocket| {
            let began = Instant::now();
            while !socket.in_flight.is_empty() {
                assert!(began.elapsed() < PATIENCE);
                std::thread::sleep(REPORTS_EVERY);
                socket.release_finished();
            }
        };
        match is_given_up {
            true => release_all(&mut socket),
            false => assert!(!socket.read_reports()),
        }
        for number in 1..=3 * MEMORY_BYTES_MIN / RUN_BYTES {
            fill(&cache, number as u64);
        }

        link.let_through();
        let (mut received, mut frame) = (Vec::<u8>::new(), [0; FRAME_BYTES]);
        while received.len() < sent.len() {
            let length = link.player.recv(&mut frame).unwrap();
            received.extend(&frame[..length]);
        }
        assert!(received == sent, "given up: {is_given_up}");
        let began = Instant::now();
        while !socket.read_reports() {
            assert!(began.elapsed() < PATIENCE, "the kernel never reported the send");
        }
        assert!(socket.in_flight.is_empty());
    }
}
