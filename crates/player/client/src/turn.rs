//! Lets a call wait for a cancelled one of this process, whose threads still hold a path's lock.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use futures_util::future::join_all;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::limits::CANCELLED_CALL_WAIT_MAX;

/// The calls that hold a path's lock, or are about to try for it.
static HOLDERS: Mutex<Vec<Holder>> = Mutex::new(Vec::new());

struct Holder {
    path: PathBuf,
    cancelled: CancellationToken,
    gone: CancellationToken,
}

/// A call's turn at a file or folder. It is to be dropped after the lock.
#[derive(Debug)]
pub struct Turn {
    _tell_when_gone: DropGuard,
}

impl Turn {
    /// Waits for cancelled calls to let go of `path`. `cancelled` is the call's own token.
    pub async fn wait(path: &Path, cancelled: &CancellationToken) -> Self {
        let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
        let gone = CancellationToken::new();
        let turn = Self { _tell_when_gone: gone.clone().drop_guard() };
        let ending: Vec<_> = {
            let mut holders = HOLDERS.lock().unwrap_or_else(PoisonError::into_inner);
            holders.retain(|it| !it.gone.is_cancelled());
            holders.push(Holder { path: path.clone(), cancelled: cancelled.clone(), gone });
            let ending = holders.iter().filter(|it| it.path == path && it.cancelled.is_cancelled());
            ending.map(|it| it.gone.clone().cancelled_owned()).collect()
        };
        // After that the lock itself says that it is busy.
        let _ = tokio::time::timeout(CANCELLED_CALL_WAIT_MAX, join_all(ending)).await;
        turn
    }
}
