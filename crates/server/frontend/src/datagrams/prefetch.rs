//! Bringing memory into the processor's caches ahead of its use.
//!
//! A session is visited a few times a second, so none of it is there. Fetched as it is needed, each of its
//! 25 lines is a wait of its own. Fetched for a whole batch first, those waits overlap.

const LINE_BYTES: usize = 64;

/// Starts to load the value at `address`, which need not be valid.
pub(super) fn prefetch<T>(address: *const T) {
    for offset in (0..size_of::<T>() + LINE_BYTES - 1).step_by(LINE_BYTES) {
        prefetch_line(address.cast::<i8>().wrapping_add(offset.min(size_of::<T>() - 1)));
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "Rust has no stable prefetch")]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has SSE, and a prefetch never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
