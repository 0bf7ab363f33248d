//! Runs disk work off the caller's thread.

use std::sync::{Arc, mpsc};

use tokio::sync::oneshot;

use crate::error::Error;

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
