//! Runs disk work off the caller's thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use rayon::prelude::*;
use tokio::sync::oneshot;

use crate::base::error::Error;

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

/// Does `work` on each item, on up to so many threads, which take the items in order. Each thread has
/// a state of its own. All stop at the first error.
pub(crate) fn in_order<T: Sync, S: Default>(
    items: &[T],
    threads: usize,
    work: impl Fn(&mut S, &T) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    let next = AtomicUsize::new(0);
    (0..threads.min(items.len())).into_par_iter().try_for_each(|_| {
        let mut state = S::default();
        while let Some(item) = items.get(next.fetch_add(1, Ordering::Relaxed)) {
            work(&mut state, item).inspect_err(|_| next.store(items.len(), Ordering::Relaxed))?;
        }
        Ok(())
    })
}

/// Lets work on another thread have its call's task make one check, which may need the network.
pub(crate) struct Ask(oneshot::Sender<mpsc::Sender<Result<(), Error>>>);

impl Ask {
    /// Also gives the future that answers. It runs `check` only once asked, and ends if it never is.
    pub fn new(check: impl Future<Output = Result<(), Error>>) -> (Self, impl Future<Output = ()>) {
        let (ask, asked) = oneshot::channel();
        let ask = Self(ask);
        let answer = async {
            if let Ok(reply) = asked.await {
                let _ = reply.send(check.await);
            }
        };
        (ask, answer)
    }

    /// Waits for the check. A call that has been dropped raises no objection.
    pub fn ask(self) -> Result<(), Error> {
        let (reply, answer) = mpsc::channel();
        drop(self.0.send(reply));
        answer.recv().unwrap_or(Ok(()))
    }
}
