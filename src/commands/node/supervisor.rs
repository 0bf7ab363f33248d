//! `ridgeline node --supervise`: one lasting process, for systemd or a container, above a node's
//! successive ones. It opens no socket, so it may keep the privileges that each of them gives up.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::OptionFuture;
use ridgeline_node::TAKE_OVER_TIME_MAX;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep_until};

/// Returns when the latest process has ended, and after a stop, all of them.
pub async fn run(file: &Path) -> Result<()> {
    // By the name that it was started with, since an upgrade replaces the file.
    let program = std::env::args_os().next().context("the program has no name")?;
    let node = |options: &[&str]| {
        let mut command = Command::new(&program);
        command.arg("node").arg(file).args(options).stdin(Stdio::piped());
        command
    };
    let start = || {
        let mut command = node(&["--take-over", "--until-stdin-closes", "--say-started"]);
        let child = command.stdout(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot run {}", program.display()))?;
        let output = child.stdout.take().expect("it is piped");
        anyhow::Ok((child, pipe::Receiver::from_owned_fd(output.into())?))
    };
    let (mut ended, mut restart) =
        (signal(SignalKind::child())?, signal(SignalKind::user_defined2())?);
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut hangup = signal(SignalKind::hangup())?;

    // `next` is taking over from `current`, which goes on if that fails.
    let (mut current, mut first_output) = start()?;
    let (mut next, mut has_started) = (None::<(Child, pipe::Receiver)>, false);
    let (mut draining, mut is_stopping) = (Vec::<Child>::new(), false);
    // When `next` is given up, if `current` has ended before it has started.
    let mut deadline = None;
    loop {
        // A restart that is asked for during a start waits for it.
        let may_restart = has_started && next.is_none() && !is_stopping;
        let passed_on = tokio::select! {
            _ = terminate.recv() => Some(Signal::TERM),
            _ = interrupt.recv() => Some(Signal::INT),
            _ = hangup.recv() => Some(Signal::HUP),
            _ = ended.recv() => None,
            Some(()) = OptionFuture::from(deadline.map(sleep_until)) => {
                next.iter_mut().try_for_each(|(child, _)| child.kill())?;
                bail!("the node's last process has ended, and the next does not start");
            }
            _ = first_output.read_u8(), if !has_started => {
                has_started = true;
                None
            }
            Some(said) = async { Some(next.as_mut()?.1.read_u8().await) } => {
                let (mut child, _) = next.take().expect("it has just been read from");
                if said.is_ok() {
                    std::mem::swap(&mut current, &mut child);
                }
                draining.push(child);
                None
            }
            _ = restart.recv(), if may_restart => {
                let check = node(&["--check"]).stdout(Stdio::null()).status();
                next = check.is_ok_and(|it| it.success()).then(start).and_then(Result::ok);
                if next.is_none() {
                    tracing::error!("not restarting: the new process would not start");
                }
                None
            }
        };
        is_stopping |= passed_on.is_some_and(|signal| signal != Signal::HUP);
        draining.retain_mut(|child| child.try_wait().is_ok_and(|status| status.is_none()));
        let status = current.try_wait()?;
        deadline = (status.is_some() && next.is_some())
            .then(|| deadline.unwrap_or_else(|| Instant::now() + TAKE_OVER_TIME_MAX));
        let must_wait = next.is_some() || (is_stopping && !draining.is_empty());
        if let Some(status) = status.filter(|_| !must_wait) {
            // The others end with their stdin.
            ensure!(status.success(), "the node ended with {status}");
            return Ok(());
        }
        // A child that has not been reaped keeps its id, so the signal cannot reach a stranger.
        let newest = status.is_none().then_some(&current).into_iter();
        for child in newest.chain(next.iter().map(|(child, _)| child)).chain(&draining) {
            passed_on.map(|signal| kill_process(Pid::from_child(child), signal)).transpose()?;
        }
    }
}
