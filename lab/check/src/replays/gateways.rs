//! Two processes of `ridgeline ingest`, which are killed now and then, and their client.

use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use fastrand::Rng;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{FOLDER, insist};
use crate::clients::command;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{RETRY, WRITE_PATIENCE};
use crate::scene::{Scene, Title};

type Address = Mutex<Option<SocketAddr>>;

pub struct Gateways<'a> {
    scene: &'a Scene,
    public_key: String,
    token: String,
    /// `None` while that one is down.
    addresses: [Address; 2],
}

impl<'a> Gateways<'a> {
    pub async fn prepare(scene: &'a Scene) -> Result<Self> {
        let file = format!("{}/matchmaker.pem", scene.dir.display());
        let key = insist(scene, &["ticket", "key", &file]).await?;
        let minted =
            insist(scene, &["ticket", "mint", "--key", &file, "--names", FOLDER, "--upload"])
                .await?;
        Ok(Self {
            scene,
            public_key: key["public_key"].as_str().context("no key was made")?.into(),
            token: minted["ticket"].as_str().context("no token was made")?.into(),
            addresses: Default::default(),
        })
    }

    pub async fn run(&self, stop: &CancellationToken, mut random: Rng) -> Result<()> {
        let each = try_join_all(
            self.addresses.iter().map(|address| self.keep_killing(address, random.fork())),
        );
        stop.run_until_cancelled(each).await.transpose().map(drop)
    }

    async fn keep_killing(&self, address: &Address, mut random: Rng) -> Result<()> {
        loop {
            let (mut process, listening) = self.start().await?;
            *address.lock() = Some(listening);
            sleep(Duration::from_millis(random.u64(500..8000))).await;
            *address.lock() = None;
            let is_running = process.try_wait()?.is_none();
            self.scene.require(Promise::Progress, "a gateway runs until it is killed", is_running);
            self.scene
                .recorder
                .note(What::Fault { kind: "kill-gateway".into(), node: "gateway".parse()? });
            process.kill().await?;
        }
    }

    async fn start(&self) -> Result<(Child, SocketAddr)> {
        let log =
            std::fs::File::options().create(true).append(true).open(command::log(self.scene))?;
        let mut command = Command::new(&self.scene.binary);
        command.args(["ingest", "--json", "--listen", "127.0.0.1:0", "--folder", FOLDER]);
        command.args(["--public-key", &self.public_key, "--config"]).arg(self.scene.config.path());
        command.env("RIDGELINE_LAB", &self.scene.planted).env("TMPDIR", &self.scene.dir);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        let mut process = command.kill_on_drop(true).spawn()?;
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().expect("it is piped")).read_line(&mut line).await?;
        let ready: serde_json::Value = serde_json::from_str(&line).unwrap_or_default();
        let url = ready["url"].as_str().with_context(|| format!("the gateway says {line:?}"))?;
        Ok((process, url.trim_start_matches("http://").parse()?))
    }

    /// Repeats the upload, through any gateway, until one acknowledges it.
    pub async fn send(&self, title: &Title, random: &mut Rng) -> Result<()> {
        let repeat = async {
            loop {
                match self.put(title, title.content.length, random).await {
                    Some(200 | 201) => return Ok(()),
                    None | Some(503) => sleep(RETRY).await,
                    Some(status) => bail!("the upload of {} got the status {status}", title.name),
                }
            }
        };
        timeout(WRITE_PATIENCE, repeat)
            .await
            .with_context(|| format!("{} was never taken", title.name))?
    }

    /// Ends the connection in the middle of the body.
    pub async fn send_half(&self, title: &Title, random: &mut Rng) {
        let status = self.put(title, title.content.length / 2, random).await;
        let is_refused = !matches!(status, Some(200..300));
        self.scene.require(Promise::P1, "half a body is not acknowledged", is_refused);
    }

    /// Sends so many of the bytes. Gives the status, if there was one.
    async fn put(
        &self,
        Title { name, content }: &Title,
        bytes: u64,
        random: &mut Rng,
    ) -> Option<u16> {
        let address = (*random.choice(&self.addresses)?.lock())?;
        let mut stream = TcpStream::connect(address).await.ok()?;
        let head = format!(
            "PUT {name} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
            self.token, content.length
        );
        stream.write_all(&[head.into_bytes(), content.range(0, bytes)].concat()).await.ok()?;
        stream.shutdown().await.ok()?;
        let mut status = String::new();
        BufReader::new(stream).read_line(&mut status).await.ok()?;
        status.split(' ').nth(1)?.parse().ok()
    }
}
