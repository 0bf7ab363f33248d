//! `ridgeline get`, and what other commands that download share with it.

use std::fs::File;
use std::io::{self, Write};
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use indicatif::DecimalBytes;
use ridgeline_client::limits::{TIMEOUT, WRITE_AFTER, WRITE_BYTES};
use ridgeline_client::{Client, Config, Error, Reader, Via};
use ridgeline_durable::Destination;
use ridgeline_install::{Address, Finder, Found, Install, Secret, SecretFile};
use ridgeline_proof::{Kind, Label, Name};
use serde_json::{Value, json};

use super::progress::ProgressArgs;
use super::update::{self, carry_out};
use crate::context::Context;
use crate::exit::{self, Exit};
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    /// Such as /studio/patch-1.4
    name: Name,
    /// Only this file of the release NAME. No edge hears of it if the release is secret
    #[arg(long, value_name = "PATH")]
    path: Option<String>,
    /// Where to put it, or - for stdout
    #[arg(short, long, value_name = "PATH")]
    output: PathBuf,
    /// Only these bytes, counted from 0; without LAST, to the end
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_range)]
    range: Option<(u64, u64)>,
    #[command(flatten)]
    progress: ProgressArgs,
    #[command(flatten)]
    player: PlayerArgs,
}

/// How to reach edges.
#[derive(clap::Args)]
pub struct PlayerArgs {
    /// Use this edge only
    #[arg(long, value_name = "ID")]
    edge: Option<Label>,
    /// Use this transport only [default: direct, and http where that is blocked]
    #[arg(long, value_name = "direct|tcp|http", value_parser = parse_via)]
    via: Option<Via>,
    /// Give up after this long without progress [default: 20]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    /// A ticket from the game's login service, which opens paid folders and gives priority under a flood
    #[arg(long, env = "RIDGELINE_TICKET", hide_env_values = true)]
    ticket: Option<String>,
    /// Take the ticket from this file instead, and read that again when edges refuse it
    #[arg(long, value_name = "FILE")]
    ticket_file: Option<PathBuf>,
    /// Open secret releases with the secret in this file. May be repeated
    #[arg(long, value_name = "FILE")]
    secret: Vec<PathBuf>,
}

impl PlayerArgs {
    /// The secrets that were given.
    pub fn secrets(&self) -> Result<Vec<Secret>> {
        self.secret.iter().map(|file| Ok(Secret::load(file)?)).collect()
    }

    /// A client with these options, for the overlay in the config file.
    pub fn client(&self, context: &Context) -> Result<Client> {
        Client::new(self.config(context)?).map_err(failed)
    }

    /// That client's settings.
    pub fn config(&self, context: &Context) -> Result<Config> {
        let mut config = Config::of(context.config()?)?;
        (config.via, config.timeout) = (self.via, self.timeout.unwrap_or(TIMEOUT));
        if let Some(id) = &self.edge {
            config.learn_edges = false;
            config.find_caches = false;
            config.use_mirrors = false;
            config.caches.clear();
            config.edges.retain(|edge| edge.id == *id);
            if config.edges.is_empty() {
                let file = context.config_path().display();
                return Err(Exit::Usage.because(anyhow!("{file} lists no edge {id}")));
            }
        }
        config.ticket = self.ticket.clone().unwrap_or_default().into();
        config.ticket_file = self.ticket_file.clone();
        Ok(config)
    }
}

/// Gives a client's error its exit code.
pub fn failed(error: Error) -> anyhow::Error {
    Exit::from(error.status()).because(error)
}

pub fn run(mut args: Args, context: &Context) -> Result<Report> {
    if ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"].map(Path::new).contains(&&*args.output) {
        args.output = "-".into();
    }
    let to_stdout = args.output == Path::new("-");
    if to_stdout && context.output().is_json() {
        return Err(Exit::Usage.because(anyhow!("--json and `-o -` both need stdout")));
    }
    let (client, began) = (args.player.client(context)?, Instant::now());
    let secrets = args.player.secrets()?;
    let download = async {
        let finder = Finder::new(client.clone(), None).with_secrets(secrets.clone());
        let address = address(&finder, &args).await?;
        let found = finder.find(&address).await;
        let is_about_name = matches!(found, Err(ridgeline_install::Error::Download(_)));
        let found = found.map_err(update::failed);
        // A path is never asked about, since it may be secret.
        let found =
            if is_about_name { unless_channel(found, &client, &address.name).await } else { found };
        // On stdout or by range, a release is its manifest.
        let is_to_folder = !to_stdout && args.range.is_none();
        let (name, may_be_secret) = match found? {
            Found::File(file) => {
                let (content, bytes) = (file.content(), get_secret(&file, &args).await?);
                let about = json!({
                    "length": content.length(), "digest": content.digest, "key_id": file.key(),
                });
                return Ok(Step::Done(report(&args, &client, (bytes, began), about)));
            }
            Found::Release { name, manifest } if is_to_folder => {
                return Ok(Step::Release(name, manifest));
            }
            Found::Release { name, .. } => (name, false),
            Found::Name(name) => (name, true),
        };
        let reader = unless_channel(start(&client, &name, &args).await, &client, &name).await?;
        let (binding, bytes) = (reader.file().binding().clone(), reader.remaining());
        if binding.kind == Kind::Release && is_to_folder {
            return Ok(Step::Release(name, short_manifest(reader).await?));
        }
        if may_be_secret {
            SecretFile::refuse(&client, reader.file()).await.map_err(update::failed)?;
        }
        let show = args.progress.of_file(&args.name, bytes);
        if to_stdout {
            pour(pieces(reader), io::stdout(), &show, exit::stdout_failed).await?;
            return Ok(Step::Done(Report::silent()));
        }
        store(reader, &args.output, &show).await?;
        let about =
            json!({"length": binding.length, "digest": binding.digest, "key_id": binding.key});
        Ok(Step::Done(report(&args, &client, (bytes, began), about)))
    };
    let (name, manifest) = match on_one_thread(download)? {
        Step::Done(report) => return Ok(report),
        Step::Release(name, manifest) => (name, manifest),
    };
    let download = async |install: Install| {
        let install = args.progress.apply(install).with_secrets(secrets).with_manifest(manifest);
        install.download(&name).await.map_err(update::failed)
    };
    Ok(context.block_on(carry_out(&client, &args.output, download))?.report("written"))
}

/// How far a download has got.
enum Step {
    Done(Report),
    /// The name is a release's, which is to be installed. Its manifest may have come already.
    Release(Name, Vec<u8>),
}

/// Runs links and their reader on one thread, since waking another for each burst costs as much as all
/// the rest. `download` must not block. If a release is to follow, its links go on in the background.
fn on_one_thread(download: impl Future<Output = Result<Step>>) -> Result<Step> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let step = runtime.block_on(download);
    if let Ok(Step::Release(..)) = step {
        std::thread::Builder::new()
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    } else {
        runtime.shutdown_background();
    }
    step
}

/// What the arguments ask for.
async fn address(finder: &Finder, args: &Args) -> Result<Address> {
    match &args.path {
        Some(path) => Ok(Address::new(args.name.clone(), path)),
        None => finder.address_of_typed(&args.name).await.map_err(update::failed),
    }
}

/// Says so if a name that was not `found` is a channel's.
async fn unless_channel<T>(found: Result<T>, client: &Client, name: &Name) -> Result<T> {
    match found {
        Err(error) if Exit::of(&error) == Exit::NotFound => {
            Err(update::instead_of_channel(client, name).await.unwrap_or(error))
        }
        found => found,
    }
}

/// The start of a manifest is on its way already. A long one is left, since it also comes compressed.
async fn short_manifest(reader: Reader) -> Result<Vec<u8>> {
    const BYTES_MAX: u64 = 2 << 20;
    let (is_short, mut manifest) = (reader.remaining() <= BYTES_MAX, Vec::new());
    let mut next = pieces(reader);
    while is_short && let Some(bytes) = next().await? {
        manifest.extend_from_slice(&bytes);
    }
    Ok(manifest)
}

/// `json` describes the whole file.
fn report(args: &Args, client: &Client, (bytes, began): (u64, Instant), mut json: Value) -> Report {
    if args.output == Path::new("-") {
        return Report::silent();
    }
    let (seconds, path) = (began.elapsed().as_secs_f64(), args.output.to_string_lossy());
    (json["name"], json["path"], json["bytes"]) = (json!(args.name), json!(path), json!(bytes));
    (json["seconds"], json["bytes_downloaded"]) =
        (json!(seconds), json!(client.bytes_downloaded()));
    json["report"] = travel_report(client);
    Report::new(format!("{path}: {} verified in {seconds:.2} s", DecimalBytes(bytes)), json)
}

/// The `report` in the JSON of a command that downloads.
pub fn travel_report(client: &Client) -> Value {
    let report = client.report();
    let edges = report
        .edges
        .iter()
        .map(|edge| json!({"id": edge.id, "transport": edge.transport, "bytes": edge.bytes}));
    json!({
        "wire_bytes": report.wire_bytes,
        "first_byte_ms": report.first_byte.map(milliseconds),
        "stalls": report.stalls,
        "stalled_ms": milliseconds(report.stalled),
        "network_ms": milliseconds(report.network_time),
        "disk_ms": milliseconds(report.disk_time),
        "edges": Vec::from_iter(edges),
    })
}

/// A time as JSON gives it.
pub fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

async fn start(client: &Client, name: &Name, args: &Args) -> Result<Reader> {
    if args.range.is_none() {
        return client.get_to_save(name, &args.output).await.map_err(failed);
    }
    let file = client.open(name).await.map_err(failed)?;
    file.read(range_within(args, file.len())?).map_err(failed)
}

/// The bytes that were asked for, of a file of this length.
fn range_within(args: &Args, length: u64) -> Result<Range<u64>> {
    match args.range {
        None => Ok(0..length),
        Some((first, last)) if first < length => Ok(first..last.min(length - 1) + 1),
        Some((first, _)) => {
            let cause = anyhow!("{} has {length} bytes, so there is no byte {first}", args.name);
            Err(Exit::Usage.because(cause))
        }
    }
}

/// Returns the number of bytes written.
async fn get_secret(file: &SecretFile, args: &Args) -> Result<u64> {
    let (range, path) = (range_within(args, file.content().length())?, &args.output);
    let bytes = range.end - range.start;
    let show = args.progress.of_file(&args.name, bytes);
    let mut reader = file.read(range.clone()).map_err(update::failed)?;
    let next = async || reader.next().await.map_err(update::failed);
    if path == Path::new("-") {
        pour(next, io::stdout(), &show, exit::stdout_failed).await?;
    } else if let Some(device) = device(path)? {
        pour(next, device, &show, cannot_write(path)).await?;
    } else {
        file.save(range, path, |done, _| show(done)).await.map_err(update::failed)?;
    }
    Ok(bytes)
}

async fn store(reader: Reader, path: &Path, show: &dyn Fn(u64)) -> Result<()> {
    match device(path)? {
        Some(device) => pour(pieces(reader), device, show, cannot_write(path)).await,
        None => reader.save(path, |done, _| show(done)).await.map_err(failed),
    }
}

/// Opens `path` if it is a device or a pipe, which cannot be replaced by a rename.
fn device(path: &Path) -> Result<Option<File>> {
    let is_device = path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir());
    is_device.then(|| Destination::open_device(path)).transpose().map_err(cannot_write(path))
}

fn cannot_write(path: &Path) -> impl Fn(io::Error) -> anyhow::Error {
    move |cause| anyhow!("cannot write {}: {cause}", path.display())
}

fn pieces(mut reader: Reader) -> impl AsyncFnMut() -> Result<Option<Bytes>> {
    async move || Ok(reader.next().await.map_err(failed)?.map(|chunk| chunk.bytes))
}

/// Writes on another thread, so that a slow reader of `to` does not stall the links.
async fn pour<B: AsRef<[u8]>>(
    mut next: impl AsyncFnMut() -> Result<Option<B>>,
    to: impl Write + Send + 'static,
    show: &dyn Fn(u64),
    cannot: impl Fn(io::Error) -> anyhow::Error,
) -> Result<()> {
    let mut writing = tokio::spawn(async { Ok((to, Vec::new())) });
    let mut batch = Vec::new();
    let mut done = 0;
    loop {
        let outcome = gather(&mut next, &mut batch).await;
        done += batch.len() as u64;
        show(done);
        let (mut to, spare) = writing.await?.map_err(&cannot)?;
        let mut full = std::mem::replace(&mut batch, spare);
        writing = tokio::task::spawn_blocking(move || {
            to.write_all(&full).and_then(|()| to.flush())?;
            full.clear();
            Ok((to, full))
        });
        if !matches!(outcome, Ok(ControlFlow::Continue(()))) {
            writing.await?.map_err(cannot)?;
            return outcome.map(drop);
        }
    }
}

/// Fills `batch` for one write, and breaks at the end. Fast lines make larger ones, to wake the writer less.
async fn gather<B: AsRef<[u8]>>(
    next: &mut impl AsyncFnMut() -> Result<Option<B>>,
    batch: &mut Vec<u8>,
) -> Result<ControlFlow<()>> {
    let began = Instant::now();
    while let Some(bytes) = next().await? {
        batch.extend_from_slice(bytes.as_ref());
        let is_slow = began.elapsed() >= WRITE_AFTER / 10;
        if batch.len() >= if is_slow { WRITE_BYTES / 16 } else { WRITE_BYTES / 2 } {
            return Ok(ControlFlow::Continue(()));
        }
    }
    Ok(ControlFlow::Break(()))
}

fn parse_range(text: &str) -> Result<(u64, u64), &'static str> {
    let numbers = text.split_once('-').and_then(|(first, last)| {
        Some((first.parse().ok()?, if last.is_empty() { u64::MAX } else { last.parse().ok()? }))
    });
    match numbers {
        Some((first, last)) if first <= last => Ok((first, last)),
        Some(_) => Err("FIRST is past LAST"),
        None => Err("a range looks like 0-1023 or 1024-"),
    }
}

fn parse_via(text: &str) -> Result<Via, &'static str> {
    match text {
        "direct" | "udp" => Ok(Via::Direct),
        "tcp" => Ok(Via::Tcp),
        "http" => Ok(Via::Http),
        _ => Err("the transports are direct (also called udp), tcp and http"),
    }
}

fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let span = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    span.filter(|span| !span.is_zero()).ok_or("expected a number of seconds above 0")
}
