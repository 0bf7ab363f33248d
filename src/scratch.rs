//! Temporary files that an interrupt removes too. A release's blocks and deltas can be gigabytes.

use std::fs;

use anyhow::{Context as _, Result, anyhow};
use tempfile::TempDir;

use crate::commands::publish::until;
use crate::context::Context;

/// How often the removal is tried, since a file that had been begun may appear during it.
const REMOVALS_MAX: u32 = 100;

/// The folder of this process's temporary files, until it is dropped.
pub struct Scratch(TempDir);

impl Drop for Scratch {
    /// Threads of an interrupted command go on making files. Once it is renamed, they can begin no more.
    fn drop(&mut self) {
        let renamed = self.0.path().with_added_extension("ended");
        if fs::rename(self.0.path(), &renamed).is_ok() {
            (0..REMOVALS_MAX).any(|_| fs::remove_dir_all(&renamed).is_ok());
        }
    }
}

/// Puts this process's temporary files in one folder, which goes when the result is dropped.
pub fn gather() -> Result<Scratch> {
    let folder = TempDir::with_prefix("ridgeline-").context("cannot make a temporary folder")?;
    let _ = tempfile::env::override_temp_dir(folder.path());
    Ok(Scratch(folder))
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

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn the_folder_goes_though_a_thread_keeps_making_files() {
        for _ in 0..20 {
            let parent = tempfile::tempdir().unwrap();
            let scratch = Scratch(TempDir::new_in(&parent).unwrap());
            let folder = scratch.0.path().to_owned();
            let make = |number: u32| fs::write(folder.join(number.to_string()), "").is_ok();
            assert!((0..100).all(make));
            std::thread::scope(|scope| {
                scope.spawn(|| (100..5000).all(make));
                drop(scratch);
            });
            assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
        }
    }
}
