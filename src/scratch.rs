//! Temporary files that an interrupt removes too. A release's blocks and deltas can be gigabytes.

use anyhow::{Context as _, Result, anyhow};
use tempfile::TempDir;

use crate::commands::publish::until;
use crate::context::Context;

/// Puts this process's temporary files in one folder, which goes when the result is dropped.
pub fn gather() -> Result<TempDir> {
    let folder = TempDir::with_prefix("ridgeline-").context("cannot make a temporary folder")?;
    let _ = tempfile::env::override_temp_dir(folder.path());
    Ok(folder)
}

/// Does `work`, and leaves none of its temporary files.
pub async fn tidily<T>(context: &Context, work: impl Future<Output = Result<T>>) -> Result<T> {
    let interrupted = context.catch_interrupts()?;
    let _folder = gather()?;
    tokio::select! {
        done = work => done,
        () = until(interrupted) => Err(anyhow!("interrupted")),
    }
}
