//! Lets a call wait for a cancelled one of this process, whose threads still hold the folder's lock.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use futures_util::future::join_all;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::limits::CANCELLED_CALL_WAIT_MAX;

/// The calls that hold a folder's lock, or are about to try for it.
static HOLDERS: Mutex<Vec<Holder>> = Mutex::new(Vec::new());

struct Holder {
    folder: PathBuf,
    cancelled: CancellationToken,
    gone: CancellationToken,
}

/// A call's turn at a folder. It is to be dropped after the lock.
#[derive(Debug)]
pub(crate) struct Turn {
    _tell_when_gone: DropGuard,
}

impl Turn {
    /// `cancelled` is the call's own token.
    pub async fn wait(folder: &Path, cancelled: &CancellationToken) -> Self {
        let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.to_owned());
        let gone = CancellationToken::new();
        let turn = Self { _tell_when_gone: gone.clone().drop_guard() };
        let ending: Vec<_> = {
            let mut holders = HOLDERS.lock().unwrap_or_else(PoisonError::into_inner);
            holders.retain(|it| !it.gone.is_cancelled());
            holders.push(Holder { folder: folder.clone(), cancelled: cancelled.clone(), gone });
            let ending =
                holders.iter().filter(|it| it.folder == folder && it.cancelled.is_cancelled());
            ending.map(|it| it.gone.clone().cancelled_owned()).collect()
        };
        // After that the lock itself says that the folder is busy.
        let _ = tokio::time::timeout(CANCELLED_CALL_WAIT_MAX, join_all(ending)).await;
        turn
    }
}
