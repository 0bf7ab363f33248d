//! Tells an edge of each finished download, for its publisher's `usage`, however the call ends.
//!
//! A commit that brings another release first leaves a note. Whichever call then finds that release
//! in place deletes the note and reports it. An edge cannot tell a repeat, so a report is sent once.

use std::fs;
use std::path::{Path, PathBuf};

use ridgeline_client::Client;
use ridgeline_durable::{blocking, folder_of, state_file};
use ridgeline_proof::Name;
use ridgeline_release::STATE_FOLDER;

use crate::base::error::Error;
use crate::base::files::replace_file;
use crate::base::limits::NOTICE_PROBE_WAIT_MAX;
use crate::record::rows::Record;

const FORMAT: u8 = 1;

fn path_in(root: &Path) -> PathBuf {
    root.join(STATE_FOLDER).join("uncounted")
}

/// The release that the note names.
pub(crate) fn read(root: &Path) -> Option<Name> {
    state_file::read(&path_in(root), FORMAT).ok()?
}

/// Notes that `release` is to be reported once it is in place.
pub(crate) fn owe(root: &Path, release: &Name) -> Result<(), Error> {
    replace_file(&path_in(root), &state_file::encode(FORMAT, release))
}

/// Reports the release that an earlier call has put in place, if that call did not.
pub(crate) async fn send_earlier(client: &Client, root: &Path) {
    let folder = root.to_owned();
    let installed = blocking(move || {
        read(&folder)?;
        Record::read(&folder).ok().filter(|record| !record.is_unfinished)?.release
    });
    if let Some(installed) = installed.await {
        send(client, root, &installed).await;
    }
}

/// Reports the release that is `installed`, if the note names it.
pub(crate) async fn send(client: &Client, root: &Path, installed: &Name) {
    let folder = root.to_owned();
    if blocking(move || read(&folder)).await.as_ref() != Some(installed) {
        return;
    }
    // The line may have gone during the commit. The note then waits for the next call.
    let probe = tokio::time::timeout(NOTICE_PROBE_WAIT_MAX, client.reaches_an_edge());
    if !matches!(probe.await, Ok(true)) {
        return;
    }
    // Not on another thread, where it would go on after a cancel that stops the report.
    let path = path_in(root);
    if fs::remove_file(&path).is_ok() {
        // After a `get`, the note was all that was left there.
        let _ = fs::remove_dir(folder_of(&path));
        client.count_download(installed).await;
    }
}
