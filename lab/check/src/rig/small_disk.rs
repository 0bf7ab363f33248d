//! A file system of one node's own, which can be made full. It needs root.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};

/// Room for a run, and for an origin's reserve.
const ROOMY_BYTES: u64 = 1 << 30;

/// Unmounted when it is dropped.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn mount(at: PathBuf) -> Result<Self> {
        std::fs::create_dir_all(&at)?;
        let size = format!("size={ROOMY_BYTES}");
        run(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "none"]).arg(&at))?;
        Ok(Self(at))
    }

    /// Takes away all the room that is free now. It fails if more has been used meanwhile.
    pub fn fill(&self) -> Result<()> {
        let space = rustix::fs::statvfs(&self.0)?;
        // A size of 0 would mean no limit.
        self.resize(((space.f_blocks - space.f_bfree) * space.f_frsize).max(1))
    }

    pub fn make_room(&self) -> Result<()> {
        self.resize(ROOMY_BYTES)
    }

    fn resize(&self, bytes: u64) -> Result<()> {
        run(Command::new("mount").args(["-o", &format!("remount,size={bytes}")]).arg(&self.0))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        _ = run(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
