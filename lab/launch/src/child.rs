//! Programs and threads that cannot outlive the launch.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::poll::{PollFd, PollFlags, ppoll};
use ridgeline_proof::Time;
use ridgeline_traffic::cores;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use serde_json::Value;

use crate::limits::JOBS_AT_ONCE;

/// How often the threads of a process that is awaited are looked at.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A command whose process is killed when the thread that starts it ends.
pub fn command(program: &Path) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program).stdin(Stdio::null());
    for (name, _) in std::env::vars_os() {
        let lower = name.to_string_lossy().to_lowercase();
        if lower.ends_with("_proxy") || matches!(&*lower, "ridgeline_config" | "ridgeline_ticket") {
            command.env_remove(name);
        }
    }
    command
}

/// A process whose output goes to one file. Dropping it kills it.
pub struct Process(Child);

/// How one has ended.
pub struct Exit {
    /// `None` if its time ran out.
    pub status: Option<ExitStatus>,
    pub at: Time,
    pub processor_time: Duration,
    pub queued: Queued,
}

/// How long each thread of a process has been ready to run and had no processor, in nanoseconds.
#[derive(Default)]
pub struct Queued(BTreeMap<OsString, u64>);

impl Queued {
    /// The second field of `schedstat`, by the kernel's Documentation/scheduler/sched-stats.rst.
    pub fn of(pid: u32) -> Self {
        let one = |thread: fs::DirEntry| {
            let text = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            Some((thread.file_name(), text.split(' ').nth(1)?.parse().ok()?))
        };
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        Self(threads.filter_map(one).collect())
    }

    pub fn seconds(&self) -> f64 {
        self.0.values().sum::<u64>() as f64 / 1e9
    }
}

impl Process {
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let log = File::create(log).with_context(|| format!("cannot write {}", log.display()))?;
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        Ok(Self(child.context("cannot run setpriv")?))
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// It is reaped only when it is dropped or finished, so the signal cannot reach a stranger.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Whether it has ended by then. It waits no longer than it must.
    pub fn ends_by(&self, deadline: Time) -> Result<bool> {
        let handle = pidfd_open(Pid::from_child(&self.0), PidfdFlags::empty())?;
        let ended = &mut [PollFd::new(handle.as_fd(), PollFlags::POLLIN)];
        Ok(ppoll(ended, Some((deadline - Time::now()).into()), None)? > 0)
    }

    pub fn finish(mut self, deadline: Time) -> Result<Exit> {
        let mut queued = Queued::default();
        let has_ended = loop {
            let has_ended = self.ends_by(deadline.min(Time::now() + LOOK_EVERY))?;
            // The kernel forgets a thread that has ended.
            queued.0.append(&mut Queued::of(self.id()).0);
            if has_ended || Time::now() >= deadline {
                break has_ended;
            }
        };
        let at = Time::now();
        let processor_time = cores::time_used(self.id())?;
        let status = if has_ended { Some(self.0.wait()?) } else { None };
        Ok(Exit { status, at, processor_time, queued })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both do nothing if it has been reaped.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Exit {
    /// The object that `ridgeline --json` printed, or else the cause of its failure.
    pub fn outcome(&self, log: &Path) -> Result<Value, String> {
        let text = fs::read_to_string(log).unwrap_or_default();
        let objects = text.lines().rev().filter(|line| line.starts_with('{'));
        let json: Value = objects.flat_map(serde_json::from_str).next().unwrap_or_default();
        match self.status {
            Some(status) if status.success() => Ok(json),
            Some(status) => {
                let cause = json["error"].as_str().map_or_else(|| last_words(log), String::from);
                Err(format!("{status}: {cause}"))
            }
            None => Err("it had not finished when its time ran out".to_owned()),
        }
    }
}

pub fn last_words(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    text.lines().last().unwrap_or("no message").chars().take(300).collect()
}

/// Does `work` for each item, some at a time, and keeps their order.
pub fn at_once<I: Sync, T: Send>(
    items: &[I],
    work: impl Fn(&I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let shares: Vec<_> = items.chunks(items.len().div_ceil(JOBS_AT_ONCE).max(1)).collect();
    let done = all_at_once(&shares, |share| share.iter().map(&work).collect::<Result<Vec<_>>>())?;
    Ok(done.into_iter().flatten().collect())
}

/// The same, with a thread for each item.
pub fn all_at_once<'a, I: Sync, T: Send>(
    items: &'a [I],
    work: impl Fn(&'a I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).collect()
    })
}

pub fn sleep_until(moment: Time) {
    thread::sleep(moment - Time::now());
}
