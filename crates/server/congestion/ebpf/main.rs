//! The kernel's `tcp_congestion_ops`. They only connect [`control`] to its sockets.
//!
//! Rust's compiler cannot mark a read of the kernel's structures for relocation. So each field has a
//! symbol named `structure.field`, whose address the loader replaces with the field's offset.

#![no_std]
#![no_main]

#[path = "../src/control/mod.rs"]
mod control;
#[path = "../../kernel/src/note.rs"]
mod note;

use crate::control::{Ack, Control, Order, Peer, Rate};

/// From `enum sk_pacing`.
const PACING_NONE: u32 = 0;
const PACING_BY_TIMER: u32 = 1;
const PACING_BY_QDISC: u32 = 2;

/// From `enum tcp_ca_state`.
const TIMED_OUT: u8 = 4;

/// What a socket keeps for its congestion control.
#[repr(C)]
struct State {
    note: [u32; 2],
    control: Control,
}

/// Every kernel with these programs' other needs has this much in `icsk_ca_priv`.
const _: () = assert!(size_of::<State>() <= 104);

/// Not zero while the host is short of time to receive. The loader puts it in a map.
#[unsafe(export_name = "is_frugal")]
static mut IS_FRUGAL: u32 = 0;

macro_rules! fields {
    ($($name:ident: $type:ty = $symbol:literal;)*) => {$(
        #[inline(always)]
        fn $name(structure: Pointer) -> *mut $type {
            #[unsafe(export_name = $symbol)]
            static mut OFFSET: u8 = 0;
            structure.wrapping_add((&raw const OFFSET).addr()).cast()
        }
    )*};
}

/// To a socket, or to the sample that comes with an acknowledgement.
type Pointer = *mut u8;

fields! {
    pacing_rate: u64 = "sock.sk_pacing_rate";
    pacing_status: u32 = "sock.sk_pacing_status";
    state: State = "inet_connection_sock.icsk_ca_priv";
    clock: u64 = "tcp_sock.tcp_mstamp";
    smoothed_eighths: u32 = "tcp_sock.srtt_us";
    packet_bytes: u32 = "tcp_sock.mss_cache";
    window: u32 = "tcp_sock.snd_cwnd";
    threshold: u32 = "tcp_sock.snd_ssthresh";
    outstanding: u32 = "tcp_sock.packets_out";
    sacked: u32 = "tcp_sock.sacked_out";
    missing: u32 = "tcp_sock.lost_out";
    resent: u32 = "tcp_sock.retrans_out";
    total_sent: u32 = "tcp_sock.data_segs_out";
    total_delivered: u32 = "tcp_sock.delivered";
    total_lost: u32 = "tcp_sock.lost";
    sample_acked: u32 = "rate_sample.acked_sacked";
    sample_packets: i32 = "rate_sample.delivered";
    sample_micros: i64 = "rate_sample.interval_us";
    sample_round_trip: i64 = "rate_sample.rtt_us";
    sample_start: u32 = "rate_sample.prior_delivered";
    sample_is_app_limited: u8 = "rate_sample.is_app_limited";
}

// SAFETY, for all that follows: the kernel calls each program with its socket locked, and its
// verifier checks every access against the types.

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/init")]
unsafe extern "C" fn init(&[socket]: &[Pointer; 1]) {
    unsafe {
        // After a SYN cookie none is known. The first acknowledgement brings a shorter one.
        let round_trip = match *smoothed_eighths(socket) / 8 {
            0 => 1_000_000,
            known => known,
        };
        let peer = player();
        let control = Control::new(&Ack { round_trip, ..totals(socket) }, peer);
        (*state(socket)).control = control;
        obey(socket, control.paced(0, peer));
    }
}

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/acknowledge_player")]
unsafe extern "C" fn acknowledge_player(arguments: &[Pointer; 4]) {
    let socket = arguments[0];
    unsafe {
        let awaited = u64::from(acknowledge(socket, arguments[3], player()).awaited);
        let bytes = (awaited * u64::from(*packet_bytes(socket))).min(note::AWAITS_ANY.into());
        leave_note(socket, bytes as u32);
    }
}

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/acknowledge_child")]
unsafe extern "C" fn acknowledge_child(arguments: &[Pointer; 4]) {
    unsafe { acknowledge(arguments[0], arguments[3], Peer::Child) };
}

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/set_state")]
unsafe extern "C" fn set_state(arguments: &[Pointer; 2]) {
    if arguments[1].addr() as u8 == TIMED_OUT {
        let socket = arguments[0];
        unsafe {
            *window(socket) += (*state(socket)).control.time_out();
            if (*state(socket)).note[0] != 0 {
                leave_note(socket, note::AWAITS_ANY);
            }
        }
    }
}

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/burst")]
unsafe extern "C" fn burst(&[socket]: &[Pointer; 1]) -> u32 {
    unsafe { (*state(socket)).control.send_packets() }
}

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/keep_threshold")]
unsafe extern "C" fn keep_threshold(&[socket]: &[Pointer; 1]) -> u32 {
    unsafe { *threshold(socket) }
}

#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/keep_window")]
unsafe extern "C" fn keep_window(&[socket]: &[Pointer; 1]) -> u32 {
    unsafe { *window(socket) }
}

/// Under loss the send buffer holds several round trips.
#[unsafe(no_mangle)]
#[unsafe(link_section = "struct_ops/buffered_windows")]
extern "C" fn buffered_windows() -> u32 {
    3
}

#[inline(always)]
unsafe fn player() -> Peer {
    match unsafe { (&raw const IS_FRUGAL).read_volatile() } {
        0 => Peer::Player,
        _ => Peer::PlayerInCrowd,
    }
}

#[inline(always)]
unsafe fn leave_note(socket: Pointer, awaited: u32) {
    unsafe { (*state(socket)).note = [awaited, note::seal(awaited)] }
}

#[inline(always)]
unsafe fn acknowledge(socket: Pointer, sample: Pointer, peer: Peer) -> Order {
    unsafe {
        let (packets, micros) = (*sample_packets(sample), *sample_micros(sample));
        let is_valid = packets > 0 && micros > 0;
        let ack = Ack {
            acked: *sample_acked(sample),
            round_trip: (*sample_round_trip(sample)).max(0) as u32,
            rate: if is_valid { Rate::of(packets as u32, micros as u32) } else { Rate(0) },
            is_app_limited: *sample_is_app_limited(sample) != 0,
            delivered_at_send: *sample_start(sample),
            ..totals(socket)
        };
        let order = (*state(socket)).control.acknowledge(&ack, peer);
        obey(socket, order);
        order
    }
}

#[inline(always)]
unsafe fn totals(socket: Pointer) -> Ack {
    unsafe {
        Ack {
            now: *clock(socket) as u32,
            in_flight: *outstanding(socket) - *sacked(socket) - *missing(socket) + *resent(socket),
            sent: *total_sent(socket),
            delivered: *total_delivered(socket),
            lost: *total_lost(socket),
            ..Ack::default()
        }
    }
}

#[inline(always)]
unsafe fn obey(socket: Pointer, order: Order) {
    unsafe {
        *window(socket) = order.window;
        // The `fq` queue paces whatever the status, and must not hold back a burst that is due.
        let pace = order.pace.bytes_per_second(*packet_bytes(socket));
        *pacing_rate(socket) = if order.needs_timer { pace } else { 2 * pace };
        if *pacing_status(socket) != PACING_BY_QDISC {
            *pacing_status(socket) = if order.needs_timer { PACING_BY_TIMER } else { PACING_NONE };
        }
    }
}

/// The verifier refuses a program that could get here.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
