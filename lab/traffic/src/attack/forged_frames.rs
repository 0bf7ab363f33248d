//! Forged content, sent to the edge's players in its name.
//!
//! The forger knows every player's address and port, and the common labels of the first name. A player
//! that is hit asks again under a secret label, and each of its bursts then costs the edge a copy.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use ridgeline_wire::datagram::{FRAME_BYTES, FRAME_HEADER_BYTES, Frame, Label, RUN_FRAMES_MAX};
use socket2::{Domain, Socket, Type};

use super::scout::Intel;
use super::{BATCH, Plan, Progress};
use crate::rig;

/// How often the players are looked up again.
const SCOUT_INTERVAL: Duration = Duration::from_millis(500);

/// One thread's part of the attack.
#[derive(Debug)]
pub(super) struct FrameForger {
    edge: SocketAddrV4,
    /// It has the edge's address and port, on the players' side of the rig.
    socket: UdpSocket,
    /// Frames a second.
    rate: f64,
}

impl FrameForger {
    pub fn aim(edge: SocketAddrV4, rate: f64) -> Result<Self> {
        ensure!(*edge.ip() == rig::SERVER, "frames can be forged only on a rig");
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_ip_transparent_v4(true)?;
        socket.set_reuse_port(true)?;
        socket.bind(&edge.into())?;
        Ok(Self { edge, socket: socket.into(), rate })
    }

    pub fn run(self, plan: &Plan, intel: &Intel, progress: &Progress) -> Result<()> {
        let mut random = fastrand::Rng::new();
        let mut frame = [0; FRAME_BYTES];
        random.fill(&mut frame);
        let mut players = Vec::new();
        let mut scout_at = Duration::ZERO;
        let mut due = 0.0;
        let started = Instant::now();
        while progress.goes_on(plan, started) {
            if started.elapsed() >= scout_at {
                players = players_of(self.edge)?;
                scout_at = started.elapsed() + SCOUT_INTERVAL;
            }
            for _ in 0..BATCH {
                let Some(player) = random.choice(&players) else { break };
                let label = Label::common(intel.names[0], random.u32(..intel.runs));
                let header = Frame::header(label, random.u16(..RUN_FRAMES_MAX));
                frame[..FRAME_HEADER_BYTES].copy_from_slice(&header);
                let is_sent = self.socket.send_to(&frame, player).is_ok();
                progress.sent.fetch_add(is_sent.into(), Ordering::Relaxed);
            }
            due += BATCH as f64 / self.rate;
            thread::sleep(Duration::from_secs_f64(due).saturating_sub(started.elapsed()));
        }
        Ok(())
    }
}

/// The UDP sockets in this thread's network namespace that are connected to `edge`.
fn players_of(edge: SocketAddrV4) -> Result<Vec<SocketAddrV4>> {
    let table = fs::read_to_string("/proc/thread-self/net/udp")?;
    let players = table.lines().filter_map(|row| {
        let mut ends = row.split_whitespace().skip(1).map(parse_end);
        let own = ends.next()??;
        (ends.next()?? == edge).then_some(own)
    });
    Ok(players.collect())
}

/// An address and port, as proc_net(5) writes them.
fn parse_end(text: &str) -> Option<SocketAddrV4> {
    let (address, port) = text.split_once(':')?;
    let address = Ipv4Addr::from(u32::from_str_radix(address, 16).ok()?.to_ne_bytes());
    Some(SocketAddrV4::new(address, u16::from_str_radix(port, 16).ok()?))
}
