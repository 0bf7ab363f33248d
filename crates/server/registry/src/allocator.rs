//! Gives freed memory back to the system.
//!
//! A large publish leaves holes between long-lived blocks, and glibc by itself gives back only the
//! end of a heap. So a replica that keeps no more than before would still grow.

use std::convert::Infallible;

use ridgeline_durable::blocking;

use crate::limits::TRIM_PAUSE;

pub(crate) async fn trim_now_and_then() -> Infallible {
    loop {
        tokio::time::sleep(TRIM_PAUSE).await;
        blocking(trim).await;
    }
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no library wraps malloc_trim(3)")]
fn trim() {
    // SAFETY: it takes no pointer, and any thread may call it at any time.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
fn trim() {}
