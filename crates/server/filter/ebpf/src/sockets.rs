//! What the programs ask of the kernel's socket tables.

use core::ffi::c_void;

use aya_ebpf::bindings::{
    BPF_F_CURRENT_NETNS, BPF_TCP_LISTEN, BPF_TCP_NEW_SYN_RECV, BPF_TCP_SYN_SENT, BPF_TCP_TIME_WAIT,
    bpf_sock, bpf_sock_tuple,
};
use aya_ebpf::helpers::generated::{
    bpf_ktime_get_coarse_ns, bpf_map_lookup_elem, bpf_sk_lookup_udp, bpf_sk_release,
    bpf_skc_lookup_tcp, bpf_skc_to_tcp_request_sock, bpf_skc_to_tcp_sock,
    bpf_skc_to_tcp_timewait_sock, bpf_tcp_check_syncookie,
};
use aya_ebpf::macros::map;
use aya_ebpf::maps::{CpuMap, SockMap};

use crate::rules::cookie::OWN_WINDOW_SCALE;
use crate::rules::kernel::{Constants, OPEN_CONNECTION};
use crate::rules::limits::{PROCESSORS, SECOND, SLOTS};
use crate::rules::newcomers::Opening;
use crate::rules::packet::{ACK, Packet, RST, SYN};
use crate::rules::{Host, Socket, State, note};

/// One socket of the node in each slot. The kernel takes it out when the node dies.
#[map]
static NODES: SockMap = SockMap::with_max_entries(SLOTS as u32, 0);

/// A queue on each processor that may help to receive.
#[map]
static HELPERS: CpuMap = CpuMap::with_max_entries(PROCESSORS as u32, 0);

#[unsafe(no_mangle)]
static CONSTANTS: Constants = Constants {
    expected: 0,
    unacknowledged: 0,
    sent: 0,
    written: 0,
    awaited: 0,
    seal: 0,
    first_sent: 0,
    written_when_closed: 0,
    handshakes: 0,
    handshakes_max: 0,
    stopped_clock: 0,
};

/// The kernel's `struct bpf_tcp_req_attrs`.
#[derive(Default)]
#[repr(C)]
struct ConnectionAttributes {
    timestamps: [u32; 2],
    segment_size: u16,
    own_scale: u8,
    peer_scale: u8,
    has_ecn: bool,
    has_scale: bool,
    has_sack: bool,
    has_timestamps: bool,
    unused: [u8; 4],
}

type Lookup = unsafe fn(*mut c_void, *mut bpf_sock_tuple, u32, u64, u64) -> *mut bpf_sock;

/// The running program's context.
pub struct Kernel(pub *mut c_void);

impl Kernel {
    /// Looks at the socket that a packet would go to, if there is one.
    #[inline(always)]
    fn with_socket<T>(
        &self,
        lookup: Lookup,
        packet: &Packet,
        look: impl FnOnce(*mut bpf_sock, u32) -> T,
    ) -> Option<T> {
        let ports =
            u32::from(packet.remote_port.to_be()) | u32::from(packet.local_port.to_be()) << 16;
        let (remote, local) = (packet.remote.0, packet.local.0);
        let find = |tuple: &mut [u64], bytes| {
            // SAFETY: the words are laid out as a `bpf_sock_tuple` of that length.
            unsafe {
                lookup(self.0, tuple.as_mut_ptr().cast(), bytes, BPF_F_CURRENT_NETNS as u64, 0)
            }
        };
        let socket = if packet.is_v6 {
            find(&mut [remote[0], remote[1], local[0], local[1], ports.into()], 36)
        } else {
            find(&mut [remote[1] >> 32 | local[1] >> 32 << 32, ports.into()], 12)
        };
        if socket.is_null() {
            return None;
        }
        // SAFETY: the socket is held until it is released, and not used after that.
        unsafe {
            let seen = look(socket, (*socket).state);
            bpf_sk_release(socket.cast());
            Some(seen)
        }
    }

    /// Acts on the socket that a segment would go to, if that is a listening one.
    #[inline(always)]
    pub fn with_listener(
        &self,
        segment: &Packet,
        act: impl FnOnce(*mut bpf_sock) -> bool,
    ) -> Option<bool> {
        self.with_socket(bpf_skc_lookup_tcp, segment, |socket, state| {
            (state == BPF_TCP_LISTEN).then(|| act(socket))
        })?
    }

    /// Has the kernel take the current segment as the end of a handshake.
    #[inline(always)]
    pub fn open_connection(
        &self,
        listener: *mut bpf_sock,
        segment: &Packet,
        Opening { options, has_timestamps, clocks }: Opening,
    ) -> bool {
        let scale = options.window_scale();
        let attributes = ConnectionAttributes {
            segment_size: options.segment_size(segment.is_v6),
            own_scale: scale.map_or(0, |_| OWN_WINDOW_SCALE),
            peer_scale: scale.unwrap_or(0),
            has_scale: scale.is_some(),
            has_sack: scale.is_some(),
            has_timestamps,
            timestamps: clocks,
            ..ConnectionAttributes::default()
        };
        type Open =
            unsafe extern "C" fn(*mut c_void, *mut c_void, &ConnectionAttributes, i32) -> i32;
        // SAFETY: the loader makes this a call of a kernel function with that signature.
        unsafe {
            let open = core::mem::transmute::<usize, Open>(OPEN_CONNECTION as usize);
            let listener = bpf_skc_to_tcp_sock(listener.cast());
            !listener.is_null()
                && open(self.0, listener.cast(), &attributes, size_of_val(&attributes) as i32) == 0
        }
    }
}

impl Host for Kernel {
    #[inline(always)]
    fn now(&self) -> u64 {
        match constant(&CONSTANTS.stopped_clock) {
            // SAFETY: the helper takes no arguments.
            0 => unsafe { bpf_ktime_get_coarse_ns() },
            second => u64::from(second) * SECOND,
        }
    }

    #[inline(always)]
    fn is_alive(&self, slot: u32) -> bool {
        // SAFETY: a `SockMap` is its map's definition, and a socket that is found is released.
        unsafe {
            let socket =
                bpf_map_lookup_elem((&raw const NODES).cast_mut().cast(), (&raw const slot).cast());
            if socket.is_null() {
                return false;
            }
            bpf_sk_release(socket);
        }
        true
    }

    #[inline(always)]
    fn socket(&self, packet: &Packet) -> Socket {
        let mut seen = Socket::new(State::Closed, 0);
        self.with_socket(bpf_skc_lookup_tcp, packet, |socket, state| {
            // SAFETY: the socket is held, and each cast gives null unless it is of that type.
            seen = unsafe { describe(socket.cast(), state, packet) }.unwrap_or(seen);
        });
        seen
    }

    #[inline(always)]
    fn wants_datagram(&self, packet: &Packet) -> bool {
        self.with_socket(bpf_sk_lookup_udp, packet, |_, _| ()).is_some()
    }

    #[inline(always)]
    fn hand_over(&self, processor: u32) -> bool {
        HELPERS.redirect(processor, 0).is_ok()
    }
}

#[inline(always)]
unsafe fn describe(socket: *mut c_void, state: u32, packet: &Packet) -> Option<Socket> {
    // SAFETY: the caller holds the socket.
    unsafe {
        Some(match state {
            BPF_TCP_LISTEN if has_kernel_cookie(socket, packet) => {
                Socket::new(State::GaveCookie, 0)
            }
            BPF_TCP_LISTEN => {
                let listener = bpf_skc_to_tcp_sock(socket);
                let most = field(listener, &CONSTANTS.handshakes_max)?;
                let is_crowded = field(listener, &CONSTANTS.handshakes)? > most - most / 8;
                Socket::new(if is_crowded { State::Crowded } else { State::Listening }, 0)
            }
            BPF_TCP_NEW_SYN_RECV => {
                let first = field(bpf_skc_to_tcp_request_sock(socket), &CONSTANTS.first_sent)?;
                Socket::new(State::Opening, first.wrapping_add(1))
            }
            BPF_TCP_TIME_WAIT => {
                let closed = bpf_skc_to_tcp_timewait_sock(socket);
                let written = field(closed, &CONSTANTS.written_when_closed)?;
                Socket::new(State::OneSided, written)
            }
            _ => {
                let open = bpf_skc_to_tcp_sock(socket);
                let awaited = field(open, &CONSTANTS.awaited)?;
                let has_note = field(open, &CONSTANTS.seal)? == note::seal(awaited);
                Socket {
                    awaited: if has_note { awaited } else { 0 },
                    state: if state == BPF_TCP_SYN_SENT { State::OneSided } else { State::Open },
                    unacknowledged: field(open, &CONSTANTS.unacknowledged)?,
                    sent: field(open, &CONSTANTS.sent)?,
                    written: field(open, &CONSTANTS.written)?,
                    expected: field(open, &CONSTANTS.expected)?,
                }
            }
        })
    }
}

/// The kernel gives out cookies of its own when a listener's queue is full.
#[inline(always)]
unsafe fn has_kernel_cookie(listener: *mut c_void, segment: &Packet) -> bool {
    if segment.flags & (SYN | RST | ACK) != ACK {
        return false;
    }
    // The helper reads only the IP version, the addresses, the ports, the numbers and the flags.
    let (remote, local) = (segment.remote.0, segment.local.0);
    let mut ip = match segment.is_v6 {
        true => [0x60, remote[0], remote[1], local[0], local[1]],
        false => [0x45, remote[1] >> 32 << 32, local[1] >> 32, 0, 0],
    };
    let mut tcp =
        [segment.ports() as u32, segment.seq, segment.ack, u32::from(ACK) << 16, 0].map(u32::to_be);
    // SAFETY: the caller holds the socket, and the lengths are those of the arrays.
    unsafe {
        bpf_tcp_check_syncookie(listener, ip.as_mut_ptr().cast(), 40, tcp.as_mut_ptr().cast(), 20)
            == 0
    }
}

/// Reads a 32-bit field of a kernel structure, unless that is null.
#[inline(always)]
unsafe fn field<T>(structure: *mut T, offset: &u32) -> Option<u32> {
    if structure.is_null() {
        return None;
    }
    // SAFETY: the offset comes from the kernel's own type information, and the verifier checks it.
    Some(unsafe { structure.byte_add(constant(offset) as usize).cast::<u32>().read_volatile() })
}

/// Reads one of [`CONSTANTS`] as the loader set it, and not as it was compiled.
#[inline(always)]
fn constant(value: &u32) -> u32 {
    // SAFETY: it is a reference.
    unsafe { core::ptr::read_volatile(value) }
}
