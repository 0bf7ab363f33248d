//! For the lab, not for nodes: the part of a network card that chooses a frame's receive queue.
//!
//! A veth puts a frame in the queue that has the number of the sending core. So `steer` passes each
//! frame to a core that stands for one queue, and `deliver` sends it on from there.

#![no_std]
#![no_main]

use aya_ebpf::bindings::xdp_action::XDP_DROP;
use aya_ebpf::helpers::generated::{bpf_redirect, bpf_xdp_load_bytes};
use aya_ebpf::macros::{map, xdp};
use aya_ebpf::maps::{Array, CpuMap};
use aya_ebpf::programs::XdpContext;

/// The most tests in the rule.
const TESTS_MAX: u32 = 8;

/// A ring on each core that stands for a queue. The loader sets the size.
#[map]
static RINGS: CpuMap = CpuMap::with_max_entries(1, 0);

/// The core of each queue: first those that frames are hashed over, then as many for the rule.
#[map]
static QUEUES: Array<u32> = Array::with_max_entries(128, 0);

/// The rule's tests: an offset in the frame, a mask, and the value of those two bytes under it.
/// A mask of 0 ends them.
#[map]
static TESTS: Array<[u32; 3]> = Array::with_max_entries(TESTS_MAX, 0);

/// The queues of each kind, and the index of the link to the server.
#[unsafe(no_mangle)]
static SETTINGS: [u32; 2] = [0; 2];

#[inline(always)]
fn settings() -> [u32; 2] {
    // SAFETY: the loader sets the constant.
    unsafe { (&raw const SETTINGS).read_volatile() }
}

/// The bytes at an offset, or zeros if the frame is too short.
#[inline(always)]
fn bytes<const N: usize>(context: &XdpContext, offset: u32) -> [u8; N] {
    let mut bytes = [0; N];
    // SAFETY: the buffer has that length, and the helper checks the frame's.
    unsafe { bpf_xdp_load_bytes(context.ctx, offset, bytes.as_mut_ptr().cast(), N as u32) };
    bytes
}

#[inline(always)]
fn matches_rule(context: &XdpContext) -> bool {
    for index in 0..TESTS_MAX {
        let Some(&[offset, mask, value]) = TESTS.get(index) else { return false };
        if mask == 0 {
            return index > 0;
        }
        if u32::from(u16::from_be_bytes(bytes(context, offset))) & mask != value {
            return false;
        }
    }
    true
}

#[xdp]
fn steer(context: XdpContext) -> u32 {
    const SOURCE: u32 = 26;
    const PORTS: u32 = 34;
    let [queues, _] = settings();
    let source = u32::from_be_bytes(bytes(&context, SOURCE));
    let ports = u32::from_be_bytes(bytes(&context, PORTS));
    let hash = (u64::from(source) << 32 | u64::from(ports)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let among = (((hash >> 32) * u64::from(queues)) >> 32) as u32;
    let first = if matches_rule(&context) { queues } else { 0 };
    let Some(&core) = QUEUES.get(first + among) else { return XDP_DROP };
    RINGS.redirect(core, 0).unwrap_or(XDP_DROP)
}

#[xdp(map = "cpumap")]
fn deliver(_: XdpContext) -> u32 {
    let [_, link] = settings();
    // SAFETY: the helper takes only numbers.
    unsafe { bpf_redirect(link, 0) as u32 }
}

/// The verifier refuses a program that could get here.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
