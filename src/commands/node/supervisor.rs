//! `ridgeline node --supervise`: one lasting process, for systemd or a container, above a node's
//! successive ones. It opens no socket, so it may keep the privileges that each of them gives up.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};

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

    let ((mut latest, mut output), mut draining) = (start()?, Vec::<Child>::new());
    let (mut is_starting, mut is_stopping) = (true, false);
    loop {
        let passed_on = tokio::select! {
            _ = terminate.recv() => Some(Signal::TERM),
            _ = interrupt.recv() => Some(Signal::INT),
            _ = hangup.recv() => Some(Signal::HUP),
            _ = ended.recv() => None,
            _ = output.read_u8(), if is_starting => {
                is_starting = false;
                None
            }
            // A process that is still starting cannot be taken over from, so the signal waits.
            _ = restart.recv(), if !is_starting && !is_stopping => {
                if node(&["--check"]).stdout(Stdio::null()).status().is_ok_and(|it| it.success()) {
                    draining.push(latest);
                    ((latest, output), is_starting) = (start()?, true);
                } else {
                    tracing::error!("not restarting: the new process would not start");
                }
                None
            }
        };
        is_stopping |= passed_on.is_some_and(|signal| signal != Signal::HUP);
        draining.retain_mut(|child| child.try_wait().is_ok_and(|status| status.is_none()));
        let status = latest.try_wait()?;
        if let Some(status) = status.filter(|_| draining.is_empty() || !is_stopping) {
            // The others end with their stdin.
            ensure!(status.success(), "the node ended with {status}");
            return Ok(());
        }
        // A child that has not been reaped keeps its id, so the signal cannot reach a stranger.
        for child in draining.iter().chain(status.is_none().then_some(&latest)) {
            passed_on.map(|signal| kill_process(Pid::from_child(child), signal)).transpose()?;
        }
    }
}
