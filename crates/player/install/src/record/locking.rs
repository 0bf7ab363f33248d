//! Locks an install for a call.

use std::path::Path;
use std::sync::Arc;

use ridgeline_client::Turn;
use ridgeline_durable::blocking;

use crate::base::error::Error;
use crate::base::progress::Watcher;
use crate::record::rows::Record;
use crate::record::site::Site;

/// Locks an install, and does `work` on it on another thread.
pub(crate) async fn on_install<T: Send + 'static>(
    folder: &Path,
    work: impl FnOnce(&Site) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let root = folder.to_owned();
    if !blocking(move || Site::exists(&root)).await {
        return Err(Error::NotInstalled(folder.to_owned()));
    }
    let watcher = Watcher::default();
    let _cancel_when_dropped = watcher.cancelled.clone().drop_guard();
    let site = lock(folder, &watcher).await?;
    blocking(move || work(&site)).await
}

/// Makes and locks a folder that was no install when the call began.
pub(crate) async fn lock_new(folder: &Path, watcher: &Watcher) -> Result<Arc<Site>, Error> {
    let site = lock(folder, watcher).await?;
    match read_record(folder).await?.release {
        // Another call has installed something meanwhile, which may be later than what ours has read.
        Some(_) => Err(Error::Busy(folder.to_owned())),
        None => Ok(site),
    }
}

pub(crate) async fn lock(folder: &Path, watcher: &Watcher) -> Result<Arc<Site>, Error> {
    let (turn, folder) = (Turn::wait(folder, &watcher.cancelled).await, folder.to_owned());
    blocking(move || Site::open(&folder, turn).map(Arc::new)).await
}

pub(crate) async fn read_record(folder: &Path) -> Result<Record, Error> {
    let folder = folder.to_owned();
    blocking(move || Record::read(&folder)).await
}
