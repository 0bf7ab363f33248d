//! For the lab, not for nodes: makes several forged frames out of each that an attacker sends, since
//! a copy costs a fraction of a system call, and discards the answers to them. It is also the part
//! of `--rig card` that steers.

#![no_std]
#![no_main]

use core::mem::offset_of;

use aya_ebpf::bindings::BPF_F_BROADCAST;
use aya_ebpf::bindings::tcx_action_base::{TCX_DROP, TCX_NEXT};
use aya_ebpf::bindings::xdp_action::{XDP_DROP, XDP_PASS};
use aya_ebpf::helpers::generated::{bpf_get_prandom_u32, bpf_xdp_load_bytes};
use aya_ebpf::macros::{classifier, map, xdp};
use aya_ebpf::maps::DevMap;
use aya_ebpf::programs::{TcContext, XdpContext};

/// One entry for each copy. The loader sets the size.
#[map]
static COPIES: DevMap = DevMap::with_max_entries(1, 0);

/// The same for the frames that match the rule.
#[map]
static STEERED: DevMap = DevMap::with_max_entries(1, 0);

/// The rule's tests: an offset in the frame, a mask, and the value of those two bytes under it.
/// A mask of 0 ends them.
#[unsafe(no_mangle)]
static RULE: [[u32; 3]; 8] = [[0; 3]; 8];

/// The second byte of the address of a source that has no connection.
#[unsafe(no_mangle)]
static NOBODY_BLOCK: u8 = 0;

/// The start of a frame with TCP in IPv4. Numbers are as they are on the wire.
#[repr(C)]
struct Headers {
    before_protocol: [u8; 23],
    protocol: u8,
    ip_checksum: u16,
    source: [u8; 4],
    destination: [u8; 4],
    ports: [u16; 2],
    seq: [u16; 2],
    ack: [u16; 2],
}

#[xdp]
fn copy(context: XdpContext) -> u32 {
    let links = if matches_rule(&context) { &STEERED } else { &COPIES };
    links.redirect(0, BPF_F_BROADCAST.into()).unwrap_or(XDP_DROP)
}

#[inline(always)]
fn matches_rule(context: &XdpContext) -> bool {
    for (index, test) in RULE.iter().enumerate() {
        // SAFETY: the loader sets the constant.
        let [offset, mask, value] = unsafe { core::ptr::read_volatile(test) };
        if mask == 0 {
            return index > 0;
        }
        let mut word = [0; 2];
        // SAFETY: the buffer has that length, and the helper checks the frame's.
        unsafe { bpf_xdp_load_bytes(context.ctx, offset, word.as_mut_ptr().cast(), 2) };
        if u32::from(u16::from_be_bytes(word)) & mask != value {
            return false;
        }
    }
    true
}

/// Gives a copy sequence numbers of its own, and a port too unless it imitates a connection, so that
/// it finds nothing of the last one in the target's caches.
#[xdp(map = "devmap")]
fn vary(context: XdpContext) -> u32 {
    const TCP: u8 = 6;
    if context.data() + size_of::<Headers>() > context.data_end() {
        return XDP_PASS;
    }
    // SAFETY: the frame is that long, the helper takes no arguments, and the loader sets the constant.
    let (headers, random, nobody) = unsafe {
        let headers = &mut *(context.data() as *mut Headers);
        (headers, bpf_get_prandom_u32(), (&raw const NOBODY_BLOCK).read_volatile())
    };
    if headers.protocol == TCP {
        shift(&mut headers.seq[0], &mut headers.ack[0], random as u16);
        let low =
            if headers.source[1] == nobody { &mut headers.ports[0] } else { &mut headers.ack[1] };
        shift(&mut headers.seq[1], low, (random >> 16) as u16);
    }
    XDP_PASS
}

/// Drops an IPv4 packet for an address that nobody has. The kernel would too, at several times the cost.
#[classifier]
fn discard(context: TcContext) -> i32 {
    const IPV4: u16 = 0x0800;
    // SAFETY: the loader sets the constant.
    let nobody = unsafe { (&raw const NOBODY_BLOCK).read_volatile() };
    let is_for_nobody = context.skb.protocol() == u32::from(IPV4.to_be())
        && context.load::<u8>(offset_of!(Headers, destination) + 1) == Ok(nobody);
    if is_for_nobody { TCX_DROP } else { TCX_NEXT }
}

/// Moves an amount from one word to another, which leaves the checksum right.
fn shift(from: &mut u16, to: &mut u16, amount: u16) {
    let add = |a: u16, b: u16| {
        let sum = u32::from(a) + u32::from(b);
        (sum + (sum >> 16)) as u16
    };
    (*from, *to) = (add(*from, !amount), add(*to, amount));
}

/// The verifier refuses a program that could get here.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
