//! Puts forged frames into a rig's server as a network card would: in bare pages, with no socket
//! buffer.
//!
//! A frame that a socket sends straight into the rig's link has a socket buffer already, and XDP must
//! copy it out of that at the server's expense. So frames go through a link of their own first, whose
//! XDP program has the sender's core do the copy, and hands the page on.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use aya::maps::DevMap;
use aya::programs::{SchedClassifier, TcAttachType, Xdp, XdpMode};
use aya::{Ebpf, EbpfLoader};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{LinkAddr, MsgFlags, MultiHeaders, bind, sendmmsg};
use socket2::{Domain, Socket, Type};

use super::BATCH;
use crate::rig::{self, Namespace};

/// Made by `crates/server/filter/ebpf/build`.
const PROGRAMS: &[u8] = aya::include_bytes_aligned!("copies.bpf.o");

/// The second byte of a spoofed stranger's address. Nobody on a rig has these, so nobody answers.
pub(super) const NOBODY_BLOCK: u8 = 67;

/// How long frames gather before they are handed on, in nanoseconds. One by one, the threads would
/// spend their time on the lock of the server's queue.
const GATHERING_TIME: u32 = 30_000;

/// Hands every frame that arrives on an interface to the server, until it is dropped.
#[derive(Debug)]
pub struct Redirect {
    programs: Ebpf,
}

impl Redirect {
    /// The interface is in the world of the rig that this thread has entered. Frames must come
    /// with their checksums filled in.
    pub fn attach(from: &str) -> Result<Self> {
        Self::with_copies(from, 1)
    }

    /// If there are several copies, each gets sequence numbers of its own.
    fn with_copies(from: &str, copies: u32) -> Result<Self> {
        let rule = rig::entered_rule().context("frames are redirected only inside a rig")?;
        let mut programs = EbpfLoader::new()
            .btf(None)
            .map_max_entries("COPIES", copies)
            .map_max_entries("STEERED", copies)
            .override_global("RULE", &rule.tests, true)
            .override_global("NOBODY_BLOCK", &NOBODY_BLOCK, true)
            .load(PROGRAMS)?;
        let vary = load(&mut programs, "vary")?.fd()?.try_clone()?;
        let steered = if rule.is_empty() { rig::WORLD_INTERFACE } else { rig::STEERED_INTERFACE };
        for (name, to) in [("COPIES", rig::WORLD_INTERFACE), ("STEERED", steered)] {
            let mut map = DevMap::try_from(programs.map_mut(name).context("no such map")?)?;
            for copy in 0..copies {
                map.set(copy, if_nametoindex(to)?, (copies > 1).then_some(&vary), 0)?;
            }
        }
        load(&mut programs, "copy")?.attach(from, XdpMode::Driver)?;
        Ok(Self { programs })
    }

    /// Also discards what arrives on `interface` for spoofed addresses. The cores that receive
    /// there are the players', who must not pay for the server's answers to a flood.
    pub fn discard_answers(&mut self, interface: &str) -> Result<()> {
        let program = self.programs.program_mut("discard").context("no such program")?;
        let program: &mut SchedClassifier = program.try_into()?;
        program.load()?;
        program.attach(interface, TcAttachType::Ingress)?;
        Ok(())
    }
}

pub(crate) fn load<'a>(programs: &'a mut Ebpf, name: &str) -> Result<&'a mut Xdp> {
    let program: &mut Xdp = programs.program_mut(name).context("no such program")?.try_into()?;
    program.load()?;
    Ok(program)
}

/// One thread's way in.
#[derive(Debug)]
pub(super) struct Injector {
    name: String,
    copies: usize,
    socket: Socket,
    _redirect: Redirect,
}

impl Injector {
    /// The server gets `copies` frames for each that is sent.
    pub fn new(copies: usize) -> Result<Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        ensure!(rig::is_entered(), "frames are forged only inside a rig");
        let name = format!("flood{}", MADE.fetch_add(1, Ordering::Relaxed));
        let world = Namespace::current()?;
        world.run(&format!(
            "ip link add {name} type veth peer {name}x
            ip link set {name} addrgenmode none
            ip link set {name}x addrgenmode none
            ip link set {name} up
            ip link set {name}x up"
        ))?;
        world.set(&format!("{name}x"), "gro_flush_timeout", GATHERING_TIME)?;
        world.set(&format!("{name}x"), "napi_defer_hard_irqs", 2)?;
        let redirect = Redirect::with_copies(&format!("{name}x"), copies as u32)?;
        let mut entries = getifaddrs()?.filter(|entry| entry.interface_name == name);
        let link = entries.find_map(|entry| entry.address?.as_link_addr().copied());
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
        bind(socket.as_raw_fd(), &link.context("the link is gone")?)?;
        Ok(Self { name, copies, socket, _redirect: redirect })
    }

    pub fn copies(&self) -> usize {
        self.copies
    }

    /// Sends whole Ethernet frames, and says how many the server is given.
    pub fn send(
        &self,
        headers: &mut MultiHeaders<LinkAddr>,
        frames: &[Vec<u8>],
    ) -> io::Result<usize> {
        let slices: Vec<_> = frames.iter().map(|frame| [IoSlice::new(frame)]).collect();
        let socket = self.socket.as_raw_fd();
        match sendmmsg(socket, headers, &slices, [None; BATCH], [], MsgFlags::empty()) {
            Ok(sent) => Ok(sent.count() * self.copies),
            Err(nix::Error::ENOBUFS) => Ok(0),
            Err(error) => Err(error.into()),
        }
    }
}

impl Drop for Injector {
    fn drop(&mut self) {
        // If this fails, the link still ends with its namespace.
        let _ =
            Namespace::current().map(|world| world.run(&format!("ip link delete {}", self.name)));
    }
}
