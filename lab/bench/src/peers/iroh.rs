//! iroh-blobs, through the small program in this crate's `iroh-peer` folder.

use std::collections::HashMap;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ridgeline_proof::Name;
use ridgeline_traffic::limits::STALL_MAX;
use ridgeline_traffic::load::{Check, Player, Players};
use ridgeline_traffic::stage::Stage;
use ridgeline_traffic::trial::Trial;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio::time::timeout;

use super::daemon::{self, Daemon, Place};

/// Starts a server that holds the trial's files.
pub(super) fn start(stage: &Stage, trial: &Trial) -> Result<(Daemon, Players<Fetcher>)> {
    let (program, library) = (daemon::find("iroh-peer")?, &trial.library);
    let mut command = Command::new(&program);
    let place = Place::measured(stage)?;
    let players_host = Place::upstream(stage, &[])?.address.ip().to_string();
    command
        .args([&place.address.ip().to_string(), "serve"])
        .args((0..library.files()).map(|file| library.path(&stage.files(), file)));
    let mut server = Daemon::start(daemon::folder_in(stage.scratch())?, &place, &command)?;
    let (hashes, address) = server.wait_for(|log| {
        let (hashes, address) = log.strip_suffix('\n')?.split_once("serving ")?;
        Some((hashes.to_owned(), address.to_owned()))
    })?;
    let lines = hashes.split_inclusive('\n').map(str::to_owned);
    let hashes: Arc<HashMap<_, _>> = Arc::new(library.names().iter().cloned().zip(lines).collect());
    let players = move |_| {
        let mut command = tokio::process::Command::new(&program);
        command.args([&players_host, "fetch"]).args(address.split(' ')).kill_on_drop(true);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        Ok(Fetcher { child, hashes: hashes.clone() })
    };
    Ok((server, Arc::new(players)))
}

/// A process with one connection to the server.
pub(super) struct Fetcher {
    child: Child,
    hashes: Arc<HashMap<Name, String>>,
}

impl Player for Fetcher {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let pipes = self.child.stdin.as_mut().zip(self.child.stdout.as_mut());
        let (requests, bytes) = pipes.context("both were piped")?;
        requests.write_all(self.hashes[check.name()].as_bytes()).await?;
        let mut chunk = vec![0; 64 * 1024];
        while !check.is_complete() {
            let count =
                timeout(STALL_MAX, bytes.read(&mut chunk)).await.context("it stalled")??;
            ensure!(count > 0, "iroh-peer has ended");
            check.take(&chunk[..count])?;
        }
        Ok(())
    }
}
