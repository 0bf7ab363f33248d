//! Runs disk work off the caller's thread.

use std::sync::Arc;

/// Runs `work` on another thread. That holds `with`, and so the folder's lock, until it ends.
pub(crate) fn blocking<W: Send + Sync + 'static, T: Send + 'static, F>(
    with: &Arc<W>,
    work: F,
) -> impl Future<Output = T> + use<W, T, F>
where
    F: FnOnce(&W) -> T + Send + 'static,
{
    let with = with.clone();
    ridgeline_durable::blocking(move || work(&with))
}
