//! Loads the kernel's programs, and maps the memory that they share with the nodes.

use std::hash::Hasher;
use std::os::fd::{AsFd, OwnedFd};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use aya::maps::{CpuMap, Map, ProgramArray};
use aya::programs::{ProgramError, SchedClassifier, Xdp};
use aya::{Ebpf, EbpfLoader, Pod, VerifierLogLevel};
use ridgeline_kernel::btf::Btf;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use siphasher::sip::SipHasher13;

use crate::limits::HELPER_QUEUE_PACKETS;
use crate::rules::kernel::{Constants, OPEN_CONNECTION};
use crate::rules::tables::Tables;
use crate::{host, receiving};

/// Made by `ebpf/build`.
const OBJECT: &[u8] = include_bytes!("programs.bpf.o");

const TYPES: &str = ridgeline_kernel::btf::PATH;

/// `CAP_PERFMON` is what lets a program read the fields of a socket.
const NEEDED: CapabilitySet =
    CapabilitySet::BPF.union(CapabilitySet::NET_ADMIN).union(CapabilitySet::PERFMON);

/// Takes from this thread, and those that it starts, the capabilities that
/// [`Filter::start`](crate::Filter::start) needed. They would let an intruder read the kernel's memory.
pub fn give_up_privileges() -> io::Result<()> {
    let mut held = capabilities(None)?;
    for set in [&mut held.effective, &mut held.permitted, &mut held.inheritable] {
        set.remove(NEEDED);
    }
    Ok(set_capabilities(None, held)?)
}

/// Tells this build's programs from those of a build with other tables or rules.
pub fn version() -> u64 {
    let mut hasher = SipHasher13::new();
    hasher.write(OBJECT);
    hasher.finish()
}

/// The programs and their maps, in the kernel but not attached.
#[derive(Debug)]
pub(crate) struct Programs {
    pub judge: OwnedFd,
    pub admit: OwnedFd,
    pub tables: OwnedFd,
    pub nodes: OwnedFd,
    /// What `judge` passes frames in several buffers to, and the map by which it does. The kernel
    /// empties that map once no process has it open.
    pub split: OwnedFd,
    pub sequels: OwnedFd,
}

// SAFETY: it is made of `u32` alone.
#[expect(unsafe_code, reason = "aya copies it as bytes")]
unsafe impl Pod for Constants {}

impl Programs {
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self {
            judge: self.judge.try_clone()?,
            admit: self.admit.try_clone()?,
            tables: self.tables.try_clone()?,
            nodes: self.nodes.try_clone()?,
            split: self.split.try_clone()?,
            sequels: self.sequels.try_clone()?,
        })
    }

    /// See [`Constants::stopped_clock`].
    pub fn load(stopped_clock: u32) -> Result<Self> {
        ensure!(
            capabilities(None)?.effective.contains(NEEDED),
            "the node lacks CAP_BPF, CAP_NET_ADMIN or CAP_PERFMON"
        );
        // The kernel would refuse the connections that cookies promise.
        for setting in ["tcp_syncookies", "tcp_sack", "tcp_window_scaling"] {
            ensure!(host::is_on(setting), "net.ipv4.{setting} is off");
        }
        let types = fs::read(TYPES).with_context(|| format!("cannot read {TYPES}"))?;
        let types = Btf::parse(&types).with_context(|| format!("{TYPES} is malformed"))?;
        let open =
            types.function("bpf_sk_assign_tcp_reqsk").context("it needs Linux 6.9 or later")?;
        let offset = |structure, field| {
            types
                .offset(structure, field)
                .with_context(|| format!("this kernel has no {structure}.{field}"))
        };
        let constants = Constants {
            expected: offset("tcp_sock", "rcv_nxt")?,
            unacknowledged: offset("tcp_sock", "snd_una")?,
            sent: offset("tcp_sock", "snd_nxt")?,
            written: offset("tcp_sock", "write_seq")?,
            awaited: offset("inet_connection_sock", "icsk_ca_priv")?,
            seal: offset("inet_connection_sock", "icsk_ca_priv")? + 4,
            first_sent: offset("tcp_request_sock", "snt_isn")?,
            written_when_closed: offset("sock_common", "skc_tw_snd_nxt")?,
            handshakes: offset("inet_connection_sock", "icsk_accept_queue")?
                + offset("request_sock_queue", "qlen")?,
            handshakes_max: offset("sock", "sk_max_ack_backlog")?,
            stopped_clock,
        };
        let object = with_kernel_call(open);
        let processors = aya::util::nr_cpus().map_err(|(_, error)| error)?;
        // After a refusal aya asks again for the verifier's log, until its buffer holds it all. At
        // this level the log has only the reason, which fits the first time.
        let mut loaded = EbpfLoader::new()
            .verifier_log_level(VerifierLogLevel::STATS)
            .override_global("CONSTANTS", &constants, true)
            .map_max_entries("HELPERS", processors as u32)
            .load(&object)?;
        add_helper_queues(&mut loaded)?;

        let mut load_xdp = |name| {
            let program: &mut Xdp =
                loaded.program_mut(name).context("no XDP program")?.try_into()?;
            program.load().map_err(in_one_line)?;
            anyhow::Ok(program.fd()?.try_clone()?)
        };
        let judge = load_xdp("ridgeline_judge")?.as_fd().try_clone_to_owned()?;
        let split = load_xdp("ridgeline_split")?;
        let sequels = loaded.map_mut("SEQUELS").context("no map SEQUELS")?;
        ProgramArray::try_from(sequels)?.set(0, &split, 0)?;
        let split = split.as_fd().try_clone_to_owned()?;
        let admit: &mut SchedClassifier =
            loaded.program_mut("ridgeline_admit").context("no ingress program")?.try_into()?;
        admit.load().map_err(in_one_line)?;
        let admit = admit.fd()?.as_fd().try_clone_to_owned()?;
        let map = |name| match loaded.map(name) {
            Some(Map::Array(map) | Map::SockMap(map) | Map::ProgramArray(map)) => {
                Ok(map.fd().as_fd().try_clone_to_owned()?)
            }
            _ => bail!("no map {name}"),
        };
        Ok(Self {
            judge,
            admit,
            tables: map("TABLES")?,
            nodes: map("NODES")?,
            split,
            sequels: map("SEQUELS")?,
        })
    }
}

/// Each queue has a thread of the kernel's, which sleeps until packets are handed to it.
fn add_helper_queues(loaded: &mut Ebpf) -> Result<()> {
    let mut queues = CpuMap::try_from(loaded.map_mut("HELPERS").context("no map HELPERS")?)?;
    for processor in receiving::own_cores() {
        let added = queues.set(processor as u32, HELPER_QUEUE_PACKETS, None, 0);
        added.with_context(|| format!("cannot make a queue on processor {processor}"))?;
    }
    Ok(())
}

/// Keeps only the first line of the verifier's log.
fn in_one_line(error: ProgramError) -> anyhow::Error {
    let ProgramError::LoadError { io_error, verifier_log } = error else { return error.into() };
    let log = verifier_log.to_string();
    let reason = log.lines().next().map_or_else(|| io_error.to_string(), str::to_owned);
    anyhow!("the kernel refused the program: {reason}")
}

/// The object, with calls of the kernel function that has this id in place of [`OPEN_CONNECTION`].
fn with_kernel_call(function: u32) -> Vec<u8> {
    const CALL_HELPER: u64 = 0x0085;
    const CALL_KERNEL_FUNCTION: u64 = 0x2085;
    let call = |kind: u64, number: u32| (u64::from(number) << 32 | kind).to_le_bytes();
    let mut object = OBJECT.to_vec();
    for instruction in object.as_chunks_mut().0 {
        if *instruction == call(CALL_HELPER, OPEN_CONNECTION) {
            *instruction = call(CALL_KERNEL_FUNCTION, function);
        }
    }
    object
}

/// The programs' tables, in this process's memory.
pub(crate) type Mapped = ridgeline_kernel::mapped::Mapped<Tables>;

// SAFETY: `Tables` is made of atomics alone.
#[expect(unsafe_code, reason = "memory that is shared with the kernel")]
unsafe impl ridgeline_kernel::mapped::Atomics for Tables {}
