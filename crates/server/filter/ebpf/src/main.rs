//! The programs that run in the kernel. They only connect [`rules`] to its helpers.

#![no_std]
#![no_main]
#![feature(asm_experimental_arch)]

mod frame;
#[path = "../../src/rules/mod.rs"]
#[expect(dead_code, reason = "some of it is for the loader")]
mod rules;
mod sockets;

use aya_ebpf::bindings::xdp_action::{XDP_DROP, XDP_PASS, XDP_REDIRECT, XDP_TX};
use aya_ebpf::bindings::{BPF_F_MMAPABLE, tcx_action_base};
use aya_ebpf::helpers::generated::bpf_get_smp_processor_id;
use aya_ebpf::macros::{classifier, map, xdp};
use aya_ebpf::maps::{Array, ProgramArray};
use aya_ebpf::programs::{TcContext, XdpContext};

use crate::frame::Scattered;
use crate::rules::newcomers::{Admission, admit};
use crate::rules::packet::{Frame, Packet};
use crate::rules::tables::Tables;
use crate::rules::{Host, Verdict};
use crate::sockets::Kernel;

#[map]
static TABLES: Array<Tables> = Array::with_max_entries(1, BPF_F_MMAPABLE);

/// Holds the program for scattered frames. It is a program apart, so that it is verified apart.
#[map]
static SEQUELS: ProgramArray = ProgramArray::with_max_entries(1, 0);

/// Runs in the driver, on every frame.
#[xdp(frags)]
#[inline(always)]
fn ridgeline_judge(context: XdpContext) -> u32 {
    if frame::is_scattered(&context) {
        // SAFETY: nothing is held that would have to be released.
        unsafe { SEQUELS.tail_call(&context, 0) };
    }
    judge(&Kernel(context.ctx.cast()), context, Verdict::HandedOver)
}

/// Takes its place for a frame in several buffers. That is never handed to a helper, since only its
/// driver can make a socket buffer of it if the first buffer lacks the headers.
#[xdp(frags)]
#[inline(always)]
fn ridgeline_split(context: XdpContext) -> u32 {
    judge(&Kernel(context.ctx.cast()), Scattered(context), Verdict::Fits)
}

/// `for_helper` is what becomes of a segment that the rules would hand to one.
#[inline(always)]
fn judge(kernel: &Kernel, mut frame: impl Frame, for_helper: Verdict) -> u32 {
    let Some(tables) = TABLES.get(0) else { return XDP_PASS };
    let Some((slot, verdict)) = rules::judge(&mut frame, tables, kernel) else { return XDP_PASS };
    let verdict = if verdict == Verdict::HandedOver { for_helper } else { verdict };
    // SAFETY: the helper takes no arguments.
    tables.count(unsafe { bpf_get_smp_processor_id() }, slot, verdict);
    match verdict {
        Verdict::Cookie | Verdict::Welcome => XDP_TX,
        Verdict::HandedOver => XDP_REDIRECT,
        _ if verdict.passes() => XDP_PASS,
        _ => XDP_DROP,
    }
}

/// Runs at traffic control's ingress, on what was passed, and opens connections for cookies.
#[classifier]
fn ridgeline_admit(context: TcContext) -> i32 {
    let kernel = Kernel(context.skb.skb.cast());
    let goes_on = (|| {
        let tables = TABLES.get(0).filter(|tables| kernel.now() < tables.admitting_until.get())?;
        let packet = Packet::parse(&context)?;
        let admission = admit(&context, &packet, tables, &kernel)?;
        kernel.with_listener(&packet, |listener| match admission {
            Admission::Open(opening) => kernel.open_connection(listener, &packet, opening),
            Admission::Drop => false,
        })
    })();
    if goes_on == Some(false) { tcx_action_base::TCX_DROP } else { tcx_action_base::TCX_NEXT }
}

/// The kernel lends its TCP helpers only to programs whose licence is compatible with its own.
#[unsafe(link_section = "license")]
#[unsafe(no_mangle)]
static LICENSE: [u8; 13] = *b"Dual MIT/GPL\0";

/// The verifier refuses a program that could get here.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
