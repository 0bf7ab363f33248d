//! Runs one `ridgeline` command, as a script would.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Result, bail};
use serde_json::Value;
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::time::sleep;

use crate::limits::{RETRY, WRITE_PATIENCE};
use crate::scene::Scene;

/// How a command ended.
pub enum Exit {
    /// With 0, and this JSON.
    Done(Value),
    /// With another code, or by a signal of its own making, and this message.
    Failed(Option<i32>, String),
    /// The checker killed it.
    Killed,
}

impl Exit {
    /// For a command, with these `arguments`, that must have succeeded.
    pub fn into_json(self, arguments: &[&str]) -> Result<Value> {
        match self {
            Self::Done(json) => Ok(json),
            Self::Failed(code, why) => bail!("{arguments:?} exits {code:?}: {why}"),
            Self::Killed => bail!("{arguments:?} never ends"),
        }
    }
}

/// Repeats a command for as long as it times out.
pub async fn settle<F: Future<Output = Exit>>(mut attempt: impl FnMut() -> F) -> Exit {
    let deadline = Instant::now() + WRITE_PATIENCE;
    loop {
        match attempt().await {
            Exit::Killed | Exit::Failed(Some(5), _) if Instant::now() < deadline => {}
            exit => return exit,
        }
        sleep(RETRY).await;
    }
}

/// Where every command's stderr goes.
pub fn log(scene: &Scene) -> PathBuf {
    scene.dir.join("commands.log")
}

/// Kills the command if `doom` comes first. Either way it has ended when this returns.
pub async fn run(scene: &Scene, config: &Path, arguments: &[&str], doom: impl Future) -> Exit {
    let attempt = async {
        let log = File::options().create(true).append(true).open(log(scene))?;
        let is_launcher = matches!(arguments, ["update" | "get", ..]);
        let mut command = Command::new(if is_launcher { &scene.launcher } else { &scene.binary });
        command.arg("--json").arg("--config").arg(config).args(arguments);
        command.env("RIDGELINE_LAB", &scene.planted).kill_on_drop(true);
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?;
        let (mut stdout, mut output) = (child.stdout.take().expect("it is piped"), Vec::new());
        tokio::select! {
            read = stdout.read_to_end(&mut output) => read?,
            _ = doom => return child.kill().await.map(|()| Exit::Killed),
        };
        let (status, json) = (child.wait().await?, serde_json::from_slice::<Value>(&output));
        Ok(match json {
            Ok(json) if status.success() => Exit::Done(json),
            Ok(json) => Exit::Failed(status.code(), json["error"].as_str().unwrap_or("").into()),
            Err(_) => Exit::Failed(None, format!("no JSON, and {status}")),
        })
    };
    attempt.await.unwrap_or_else(|error| Exit::Failed(None, error.to_string()))
}
