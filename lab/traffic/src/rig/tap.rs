//! Brings a thread of the lines its datagrams in one copy, with no new page and no system call.
//!
//! A TUN device first copies a send that the server made without a copy into new pages, on a wire core. In
//! a flood those cores then spend most of their time waiting for the lock of the kernel's free pages, and so
//! do the server's. See journal/fast-players-in-a-flood.md.

use anyhow::{Context, Result};
use aya::maps::{MapData, RingBuf};
use aya::programs::{SchedClassifier, TcAttachType};
use aya::{Ebpf, EbpfLoader};

use super::WORLD_INTERFACE;

/// Made by `crates/server/filter/ebpf/build`.
const PROGRAM: &[u8] = aya::include_bytes_aligned!("tap.bpf.o");

/// It holds 20 ms of what a thread can carry. What finds it full goes by the thread's device.
const RING_BYTES: u32 = 16 << 20;

/// It is attached until it is dropped.
pub(super) struct Tap {
    ring: RingBuf<MapData>,
    _program: Ebpf,
}

impl Tap {
    /// For one `thread` of so many. The calling thread must be in the rig's world.
    pub fn attach(thread: usize, threads: usize) -> Result<Self> {
        let mut loaded = EbpfLoader::new()
            .btf(None)
            .map_max_entries("SENDS", RING_BYTES)
            .override_global("THREAD", &[thread as u32, threads as u32], true)
            .load(PROGRAM)?;
        let ring = loaded.take_map("SENDS").context("no such map")?.try_into()?;
        let program = loaded.program_mut("tap").context("no such program")?;
        let program: &mut SchedClassifier = program.try_into()?;
        program.load()?;
        program.attach(WORLD_INTERFACE, TcAttachType::Ingress)?;
        Ok(Self { ring, _program: loaded })
    }

    /// Gives `take` the next send, if there is one, as a TUN device would have it.
    pub fn next<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let record = self.ring.next()?;
        let (length, room) = record.split_first_chunk().expect("a record begins with its length");
        Some(take(&room[..u32::from_ne_bytes(*length) as usize]))
    }
}
