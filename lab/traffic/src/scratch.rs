//! A temporary folder that goes even if this process is killed outright.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use tempfile::TempDir;

/// Dropping it deletes the folder.
#[derive(Debug)]
pub struct Scratch {
    folder: TempDir,
    _janitor: Janitor,
}

impl Scratch {
    /// A new folder in `parent`.
    pub fn new_in(parent: &Path) -> io::Result<Self> {
        let folder = TempDir::with_prefix_in("ridgeline-", parent)?;
        Ok(Self { _janitor: Janitor::hire("rm -rf", folder.path())?, folder })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}

/// Whether a folder is on something other than tmpfs.
pub fn is_on_disk(folder: &Path) -> anyhow::Result<bool> {
    /// From statfs(2).
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    let found = rustix::fs::statfs(folder);
    Ok(found.with_context(|| format!("cannot use {}", folder.display()))?.f_type != TMPFS_MAGIC)
}

/// A process that cleans up if this one dies without dropping it.
#[derive(Debug)]
pub struct Janitor(Child);

impl Janitor {
    /// It will run `command` on `path` for ten seconds, since servers that are still shutting down
    /// can undo its work.
    pub fn hire(command: &str, path: &Path) -> io::Result<Self> {
        let script = format!(r#"read -r _; for _ in $(seq 10); do {command} "$0"; sleep 1; done"#);
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).arg(path).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
