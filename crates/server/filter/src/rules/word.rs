//! A number that the kernel's programs and the nodes may all use at once.

use core::sync::atomic::AtomicU64;

/// Reads and writes are whole, and in no particular order.
#[repr(transparent)]
pub struct Word(pub AtomicU64);

impl Word {
    /// Reads it.
    #[inline(always)]
    pub fn get(&self) -> u64 {
        #[cfg(not(target_arch = "bpf"))]
        return self.0.load(core::sync::atomic::Ordering::Relaxed);
        // SAFETY: the compiler has no atomic load for BPF, where an aligned one is atomic.
        #[cfg(target_arch = "bpf")]
        return unsafe { self.0.as_ptr().read_volatile() };
    }

    /// Writes it.
    #[inline(always)]
    pub fn set(&self, value: u64) {
        #[cfg(not(target_arch = "bpf"))]
        self.0.store(value, core::sync::atomic::Ordering::Relaxed);
        // SAFETY: as for a load.
        #[cfg(target_arch = "bpf")]
        unsafe {
            self.0.as_ptr().write_volatile(value)
        };
    }

    /// Writes it only if it differs, since a write takes it from other processors' caches.
    #[inline(always)]
    pub fn set_if_changed(&self, value: u64) {
        if self.get() != value {
            self.set(value);
        }
    }

    /// Sets these bits, and loses none that another processor sets meanwhile.
    #[inline(always)]
    pub fn set_bits(&self, bits: u64) {
        #[cfg(not(target_arch = "bpf"))]
        self.0.fetch_or(bits, core::sync::atomic::Ordering::Relaxed);
        // SAFETY: it is an atomic operation on an aligned word, which `core` lacks for BPF.
        #[cfg(target_arch = "bpf")]
        unsafe {
            core::arch::asm!("lock *(u64 *)({0} + 0) |= {1}", in(reg) self.0.as_ptr(), in(reg) bits);
        }
    }
}

/// The bits of `number` that are in `mask`, by a way that hides its value from the verifier.
///
/// The verifier follows every path on which it knows something different about an offset, so the
/// paths through successive loops multiply. After this it knows only `mask`, and they are one again.
#[inline(always)]
pub(super) fn blurred(number: usize, mask: usize) -> usize {
    /// It is writable, so the verifier cannot know that it stays zero. A mangled name would
    /// depend on the folder that it is built in, and so would the committed object file.
    #[cfg_attr(target_arch = "bpf", unsafe(export_name = "ZERO"))]
    static ZERO: Word = Word(AtomicU64::new(0));
    (number ^ ZERO.get() as usize) & mask
}

/// One step of a quick hash. Its high bits are the best.
#[inline(always)]
pub(super) fn mix(hash: u64, word: u64) -> u64 {
    let mixed = hash ^ word;
    (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
