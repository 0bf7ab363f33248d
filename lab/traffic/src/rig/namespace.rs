//! Network namespaces that have no name, so that they end with the last process that uses them.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// A handle that keeps a network namespace alive.
#[derive(Debug)]
pub struct Namespace(File);

/// Running totals of what interfaces were given to send.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    /// Those that went.
    pub packets: u64,
    /// Those that found a queue full.
    pub dropped: u64,
}

impl Namespace {
    /// The one that this thread is in.
    pub fn current() -> io::Result<Self> {
        File::open("/proc/thread-self/ns/net").map(Self)
    }

    /// A new one, in which only loopback is up.
    pub fn new() -> Result<Self> {
        let before = Self::current()?;
        unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace takes root")?;
        let made = Self::current();
        before.enter()?;
        let made = made?;
        made.run("ip link set lo up")?;
        // A closed connection keeps its namespace alive, by default for minutes if nobody answers.
        made.configure("ipv4/tcp_orphan_retries", 3)?;
        made.configure("ipv4/tcp_fin_timeout", 5)?;
        Ok(made)
    }

    /// Tells it apart from every other that exists now.
    pub fn id(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.ino())
    }

    /// The file by which other programs can name it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Moves this thread into it. Threads, processes and sockets belong to the namespace that
    /// they were made in.
    pub fn enter(&self) -> io::Result<()> {
        Ok(setns(&self.0, CloneFlags::CLONE_NEWNET)?)
    }

    /// Does `work` in it, and comes back.
    pub fn inside<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let before = Self::current()?;
        self.enter()?;
        let result = work();
        before.enter().map(|()| result)
    }

    /// Runs each line in it as a command. Spaces separate the words, and there is no shell.
    pub fn run(&self, lines: &str) -> Result<()> {
        for line in lines.lines().map(str::trim) {
            let mut words = line.split_whitespace();
            let Some(program) = words.next() else { continue };
            let output = self.inside(|| Command::new(program).args(words).output())?;
            let output = output.with_context(|| format!("cannot run {program}"))?;
            let complaint = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "`{line}` failed: {}", complaint.trim());
        }
        Ok(())
    }

    /// Runs each line in it as the arguments of `tc`, all in one process.
    pub fn tc(&self, lines: &str) -> Result<()> {
        let mut batch = tempfile::NamedTempFile::new()?;
        batch.write_all(lines.as_bytes())?;
        self.run(&format!("tc -batch {}", batch.path().display()))
    }

    /// The totals of its interfaces that have such a name.
    pub fn sent_by(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Sent> {
        let table = self.inside(|| std::fs::read_to_string("/proc/thread-self/net/dev"))??;
        let rows = table.lines().filter_map(|line| line.trim_start().split_once(':'));
        let mut sent = Sent::default();
        for (_, row) in rows.filter(|(name, _)| is_wanted(name)) {
            // Eight columns for what was received come first.
            let column = |at| row.split_whitespace().nth(at).unwrap_or_default().parse::<u64>();
            sent.packets += column(9)?;
            sent.dropped += column(11)?;
        }
        Ok(sent)
    }

    /// Writes one of its own settings under `/proc/sys/net`.
    pub fn configure(&self, setting: &str, value: impl ToString) -> io::Result<()> {
        self.inside(|| std::fs::write(format!("/proc/sys/net/{setting}"), value.to_string()))?
    }

    /// Writes one of an interface's files under `/sys/class/net`.
    pub fn set(&self, interface: &str, file: &str, value: impl ToString) -> Result<()> {
        let (path, sysfs) = (format!("class/net/{interface}/{file}"), self.inside(sysfs)??);
        let opened = openat(sysfs, &path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
        let write = |file| File::from(file).write_all(value.to_string().as_bytes());
        opened.map_err(io::Error::from).and_then(write).context(format!("cannot set {path}"))
    }
}

/// A sysfs shows the interfaces of the namespace that it was made in. This one is mounted nowhere.
fn sysfs() -> io::Result<OwnedFd> {
    let context = fsopen("sysfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// Cores as sysfs writes them: hexadecimal words of 32 bits, the highest first.
pub(super) fn core_mask(cores: &[usize]) -> String {
    let word = |index: usize| -> u32 {
        cores.iter().filter(|&core| core / 32 == index).map(|core| 1 << (core % 32)).sum()
    };
    let last = cores.iter().max().map_or(0, |core| core / 32);
    let words: Vec<_> = (0..=last).rev().map(|index| format!("{:x}", word(index))).collect();
    words.join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mask_has_a_word_for_each_32_cores() {
        assert_eq!(core_mask(&[]), "0");
        assert_eq!(core_mask(&[0, 31]), "80000001");
        assert_eq!(core_mask(&[4, 65]), "2,0,10");
    }
}
