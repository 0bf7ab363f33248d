//! A frame's bytes, reached in the way that the verifier can follow.

use core::mem::MaybeUninit;

use aya_ebpf::helpers::generated::{
    bpf_skb_load_bytes, bpf_xdp_adjust_tail, bpf_xdp_get_buff_len, bpf_xdp_load_bytes,
    bpf_xdp_store_bytes,
};
use aya_ebpf::programs::{TcContext, XdpContext};

use crate::rules::packet::Frame;

/// Lets the compiler move whole words. Headers are not really aligned, which BPF allows in a frame on
/// processors that have unaligned access. On others the verifier refuses the program.
#[repr(align(8))]
struct Aligned<const N: usize>([u8; N]);

/// The address of `N` bytes, if they are all in the frame's first buffer.
#[inline(always)]
fn locate<const N: usize>(context: &XdpContext, at: usize) -> Option<*mut Aligned<N>> {
    let mut start = context.data() + at;
    // The verifier knows a bound only for the very register that was compared. This keeps the
    // compiler from working the address out again.
    // SAFETY: it holds no instruction.
    unsafe { core::arch::asm!("/* {0} */", inout(reg) start, options(nomem, nostack)) };
    (start + N <= context.data_end()).then_some(start as *mut Aligned<N>)
}

/// This serves only for a frame that is all in its first buffer.
impl Frame for XdpContext {
    #[inline(always)]
    fn length(&self) -> usize {
        // SAFETY: the context is the program's own.
        unsafe { bpf_xdp_get_buff_len(self.ctx) as usize }
    }

    #[inline(always)]
    fn get<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        // SAFETY: the bytes are in the frame.
        locate(self, at).map(|bytes| unsafe { (*bytes).0 })
    }

    #[inline(always)]
    fn put<const N: usize>(&mut self, at: usize, bytes: [u8; N]) -> Option<()> {
        // SAFETY: the bytes are in the frame.
        locate(self, at).map(|place| unsafe { (*place).0 = bytes })
    }

    #[inline(always)]
    fn resize(&mut self, length: usize) -> Option<()> {
        // SAFETY: the context is the program's own, and no address in the frame outlives the call.
        let status = unsafe { bpf_xdp_adjust_tail(self.ctx, length as i32 - self.length() as i32) };
        (status == 0).then_some(())
    }
}

/// A frame in several buffers. Cards split it anywhere, and mlx5 leaves the first buffer empty for
/// jumbo frames. So helpers copy its bytes, which is slower.
pub struct Scattered(pub XdpContext);

/// Whether the frame goes on past its first buffer.
#[inline(always)]
pub fn is_scattered(context: &XdpContext) -> bool {
    let length = context.length();
    context.data_end() - context.data() < length
}

impl Frame for Scattered {
    #[inline(always)]
    fn length(&self) -> usize {
        self.0.length()
    }

    #[inline(always)]
    fn get<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        let mut bytes = MaybeUninit::<Aligned<N>>::uninit();
        let into = bytes.as_mut_ptr().cast();
        // SAFETY: the helper writes all `N` bytes, or fails.
        unsafe {
            let status = bpf_xdp_load_bytes(self.0.ctx, at as u32, into, N as u32);
            (status == 0).then(|| bytes.assume_init().0)
        }
    }

    #[inline(always)]
    fn put<const N: usize>(&mut self, at: usize, bytes: [u8; N]) -> Option<()> {
        let mut bytes = Aligned(bytes);
        let from = bytes.0.as_mut_ptr().cast();
        // SAFETY: the helper reads `N` bytes, and checks the frame's length.
        let status = unsafe { bpf_xdp_store_bytes(self.0.ctx, at as u32, from, N as u32) };
        (status == 0).then_some(())
    }

    #[inline(always)]
    fn resize(&mut self, length: usize) -> Option<()> {
        self.0.resize(length)
    }
}

/// Here too the headers may be in any buffer, so a helper copies them. The frame is never changed.
impl Frame for TcContext {
    fn length(&self) -> usize {
        self.len() as usize
    }

    #[inline(always)]
    fn get<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        let mut bytes = MaybeUninit::<Aligned<N>>::uninit();
        let (skb, into) = (self.skb.skb.cast(), bytes.as_mut_ptr().cast());
        // SAFETY: the helper writes all `N` bytes.
        unsafe {
            (bpf_skb_load_bytes(skb, at as u32, into, N as u32) == 0).then(|| bytes.assume_init().0)
        }
    }

    fn put<const N: usize>(&mut self, _: usize, _: [u8; N]) -> Option<()> {
        None
    }

    fn resize(&mut self, _: usize) -> Option<()> {
        None
    }
}
