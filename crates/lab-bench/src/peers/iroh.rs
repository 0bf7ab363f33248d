//! iroh-blobs, through its command line, `sendme`.
//!
//! A ticket covers all that one sender shares, so each file has a sender, and they share the
//! server's core. `sendme` cannot turn its address look-up off, so senders and receivers run in a
//! network namespace that has only loopback.

use std::collections::HashMap;
use std::io::Read;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ridgeline_core::Name;
use ridgeline_traffic::load::{Check, Player, Players};
use ridgeline_traffic::stage::Stage;
use ridgeline_traffic::trial::Trial;

use super::daemon::{self, Daemon};

/// Starts the senders.
pub(super) fn start(stage: &Stage, trial: &Trial) -> Result<(Vec<Daemon>, Players<Receiver>)> {
    let start = |command: &Command| {
        Daemon::start(daemon::folder_in(stage.scratch())?, &trial.layout.server, command)
    };
    let mut unshare = Command::new(daemon::find("unshare")?);
    unshare.args(["--map-root-user", "--net", "sh", "-c"]);
    unshare.arg("\"$0\" link set lo up && echo up && exec sleep infinity").arg(daemon::find("ip")?);
    let mut namespace = start(&unshare)?;
    namespace.wait_for(|log| log.starts_with("up").then_some(()))?;

    let (holder, scratch) = (namespace.pid(), stage.scratch().to_owned());
    let (mut daemons, mut tickets) = (vec![namespace], HashMap::new());
    for (file, name) in trial.library.names().iter().enumerate() {
        let mut sender =
            start(sendme(holder, "send")?.arg(trial.library.path(&stage.files(), file)))?;
        let ticket =
            |log: &str| Some(log.split_once("sendme receive ")?.1.split_once('\n')?.0.into());
        tickets.insert(name.clone(), sender.wait_for(ticket)?);
        daemons.push(sender);
    }
    let receiver = Receiver { holder, scratch, tickets: Arc::new(tickets) };
    Ok((daemons, Arc::new(move |_| Ok(receiver.clone()))))
}

fn sendme(holder: u32, verb: &str) -> Result<Command> {
    let mut command = Command::new(daemon::find("nsenter")?);
    command.args(["--user", "--net", "--preserve-credentials", "--target", &holder.to_string()]);
    command.arg(daemon::find("sendme")?).args([verb, "--no-progress", "--relay", "disabled"]);
    command.args(["--magic-ipv4-addr", "127.0.0.1:0", "--magic-ipv6-addr", "[::1]:0"]);
    Ok(command)
}

/// Runs `sendme receive` for each download, and checks the file that it leaves.
#[derive(Clone)]
pub(super) struct Receiver {
    holder: u32,
    scratch: PathBuf,
    tickets: Arc<HashMap<Name, String>>,
}

impl Player for Receiver {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let folder = daemon::folder_in(&self.scratch)?;
        let mut command = tokio::process::Command::from(sendme(self.holder, "receive")?);
        command.arg(&self.tickets[check.name()]).current_dir(folder.path());
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        let leaf = check.name().as_str().rsplit('/').next().unwrap_or_default();
        let (mut file, mut chunk) =
            (std::fs::File::open(folder.path().join(leaf))?, vec![0; 1 << 18]);
        loop {
            match file.read(&mut chunk)? {
                0 => return Ok(()),
                count => check.take(&chunk[..count])?,
            }
        }
    }
}
