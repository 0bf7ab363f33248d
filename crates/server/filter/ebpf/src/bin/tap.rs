//! For the lab, not for nodes: copies the datagrams for one thread's lines into a ring, in the form in which
//! a TUN device gives them.

#![no_std]
#![no_main]

use aya_ebpf::bindings::BPF_RB_NO_WAKEUP;
use aya_ebpf::bindings::tcx_action_base::{TCX_DROP, TCX_NEXT};
use aya_ebpf::helpers::generated::bpf_skb_load_bytes;
use aya_ebpf::macros::{classifier, map};
use aya_ebpf::maps::RingBuf;
use aya_ebpf::programs::TcContext;

/// The loader sets the size.
#[map]
static SENDS: RingBuf = RingBuf::with_byte_size(4096, 0);

/// This thread's number, and how many there are. The last byte of a player's address picks one.
#[unsafe(no_mangle)]
static THREAD: [u32; 2] = [0, 1];

const ETHERNET_BYTES: u32 = 14;

/// A record with room for `N` bytes. The verifier must know each record's size.
#[repr(C)]
struct Record<const N: usize> {
    /// That of the next two fields.
    length: u32,
    /// `struct virtio_net_hdr`.
    header: [u16; 5],
    packet: [u8; N],
}

#[classifier]
fn tap(context: TcContext) -> i32 {
    // Whatever is left goes on to the TUN device, as it would with no tap.
    if is_own(&context) && copy(&context).is_some() { TCX_DROP } else { TCX_NEXT }
}

#[inline(always)]
fn is_own(context: &TcContext) -> bool {
    const IPV4: u16 = 0x0800;
    const UDP: u8 = 17;
    let Ok(ip) = context.load::<[u8; 20]>(ETHERNET_BYTES as usize) else { return false };
    // SAFETY: the loader sets the constant.
    let [thread, threads] = unsafe { (&raw const THREAD).read_volatile() };
    let is_for_a_player = ip[16] == 10 && ip[17] & 0xf0 == 80;
    context.skb.protocol() == u32::from(IPV4.to_be())
        && ip[9] == UDP
        && is_for_a_player
        && u32::from(ip[19]).checked_rem(threads) == Some(thread)
}

#[inline(always)]
fn copy(context: &TcContext) -> Option<()> {
    let bytes = context.len().checked_sub(ETHERNET_BYTES)?;
    match bytes {
        ..=1500 => copy_into::<1500>(context, bytes),
        1501..=18_000 => copy_into::<18_000>(context, bytes),
        18_001..=36_000 => copy_into::<36_000>(context, bytes),
        _ => copy_into::<65_536>(context, bytes),
    }
}

/// Inlined, since a function's symbol differs with the folder that it is built in.
#[inline(always)]
fn copy_into<const N: usize>(context: &TcContext, bytes: u32) -> Option<()> {
    const NEEDS_CHECKSUM: u8 = 1;
    const UDP_SEGMENTS: u8 = 5;
    if bytes == 0 || bytes > N as u32 {
        return None;
    }
    let mut entry = SENDS.reserve::<Record<N>>(0)?;
    let record = entry.as_mut_ptr();
    // SAFETY: the context is the program's own, and the record has room for that many bytes.
    let status = unsafe {
        let segment_bytes = (*context.skb.skb).gso_size as u16;
        let kind = if segment_bytes == 0 { 0 } else { UDP_SEGMENTS };
        (*record).length = size_of::<[u16; 5]>() as u32 + bytes;
        // After the segments' size come where the checksum starts, and where in that it is.
        (*record).header = [u16::from_ne_bytes([NEEDS_CHECKSUM, kind]), 28, segment_bytes, 20, 6];
        let into = (&raw mut (*record).packet).cast();
        bpf_skb_load_bytes(context.skb.skb.cast(), ETHERNET_BYTES, into, bytes)
    };
    if status != 0 {
        entry.discard(BPF_RB_NO_WAKEUP.into());
        return None;
    }
    entry.submit(BPF_RB_NO_WAKEUP.into());
    Some(())
}

/// The verifier refuses a program that could get here.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
