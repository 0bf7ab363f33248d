//! One thread's share of a flood, paced, from many loopback addresses.
//!
//! Packets go out one by one, without segmentation offload: with it, a receiver that has GRO would
//! take dozens in one read, which no real flood allows.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrIn, sendmmsg};

use super::{Plan, Progress, packets, source};

/// Packets in one system call. They share a source address.
const BATCH: usize = 32;

pub(super) fn run(plan: &Plan, target: SocketAddrV4, progress: &Progress) -> io::Result<()> {
    let mut sender = Sender::new(target)?;
    let (mut rng, mut batch) = (fastrand::Rng::new(), vec![Vec::new(); BATCH]);
    let (started, mut sent) = (Instant::now(), vec![0_u64; plan.streams.len()]);
    while started.elapsed() < plan.duration && !progress.stop.load(Ordering::Relaxed) {
        // A thread that cannot keep up still sends the kinds in proportion.
        let reached =
            |at: usize| (sent[at] * plan.threads as u64) as f64 / plan.streams[at].rate as f64;
        let live = (0..sent.len()).filter(|&at| plan.streams[at].rate > 0);
        let Some(at) = live.min_by(|&a, &b| reached(a).total_cmp(&reached(b))) else { break };
        let behind = started.elapsed().as_secs_f64() - reached(at);
        let due = (behind * plan.streams[at].rate as f64 / plan.threads as f64).ceil() as usize;
        if due < BATCH {
            std::thread::sleep(Duration::from_micros(100));
        }
        let batch = &mut batch[..due.min(BATCH)];
        batch.iter_mut().for_each(|packet| packets::forge(plan.streams[at].kind, &mut rng, packet));
        let count = sender.send(source(&mut rng), batch)? as u64;
        sent[at] += count;
        progress.sent.fetch_add(count, Ordering::Relaxed);
    }
    Ok(())
}

struct Sender {
    socket: UdpSocket,
    targets: [Option<SockaddrIn>; BATCH],
    headers: MultiHeaders<SockaddrIn>,
}

impl Sender {
    fn new(target: SocketAddrV4) -> io::Result<Self> {
        Ok(Self {
            socket: UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?,
            targets: [Some(target.into()); BATCH],
            headers: MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(in_pktinfo))),
        })
    }

    /// All of 127/8 is local, so `IP_PKTINFO` can choose any source in it without privilege.
    fn send(&mut self, source: Ipv4Addr, packets: &[Vec<u8>]) -> io::Result<usize> {
        if packets.is_empty() {
            return Ok(0);
        }
        let address = |address: Ipv4Addr| in_addr { s_addr: address.to_bits().to_be() };
        let from = in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: address(source),
            ipi_addr: address(Ipv4Addr::UNSPECIFIED),
        };
        let slices: Vec<_> = packets.iter().map(|packet| [IoSlice::new(packet)]).collect();
        let control = [ControlMessage::Ipv4PacketInfo(&from)];
        let (socket, flags) = (self.socket.as_raw_fd(), MsgFlags::empty());
        Ok(sendmmsg(socket, &mut self.headers, &slices, self.targets, control, flags)?.count())
    }
}
