//! `ridgeline diagnose`. It times a download as a launcher makes it, then each transport to the nearest
//! edges, then the mirrors, and then the disk.

mod findings;
mod probe;

use std::path::PathBuf;

use anyhow::{Context as _, Result, anyhow};
use futures_util::{StreamExt, stream};
use ridgeline_client::{Client, Config, Error, Via};
use ridgeline_install::{Release, Secret};
use ridgeline_proof::{Kind, Name};
use ridgeline_release::ManifestError;
use serde_json::json;

use self::findings::{Measured, bit_rate};
use self::probe::{Probe, Route};
use super::get::{PlayerArgs, failed};
use crate::context::Context;
use crate::exit::Exit;
use crate::mirror_check::MirrorCheck;
use crate::output::{Report, table};

/// Rates are measured one after another, so only for this many of the nearest edges.
const EDGES_TIMED_MAX: usize = 2;

/// The same for the mirrors that answer soonest.
const MIRRORS_TIMED_MAX: usize = 2;

/// The edges that are greeted at once.
const GREETINGS_MAX: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// A channel, release or file to time downloads of. Without one, only the edges' answers are timed
    name: Option<Name>,
    /// A folder on the disk that the game is on. A test file of up to 256 MiB is written there
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    #[command(flatten)]
    player: PlayerArgs,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = args.player.config(context)?;
    let client = args.player.client(context)?;
    let secrets = args.player.secrets()?;
    let cannot_write = || format!("cannot write to {}; choose another --dir", args.dir.display());
    let scratch = tempfile::tempfile_in(&args.dir).with_context(cannot_write)?;
    let (answers, mirrors, sample, downloads) = context.block_on(async {
        let answers = greet_edges(&config).await;
        if answers.iter().all(|answer| answer.error.is_some()) {
            return Ok((answers, Vec::new(), None, Vec::new()));
        }
        let mirrors = check_mirrors(&config).await;
        let Some(name) = &args.name else { return Ok((answers, mirrors, None, Vec::new())) };
        let sample = choose_sample(&client, name, &secrets).await?;
        let downloads = time_downloads(&config, &answers, &mirrors, &sample).await;
        Ok((answers, mirrors, Some(sample), downloads))
    })?;
    let disk_bytes_per_second = probe::disk(scratch).with_context(cannot_write)?;
    let measured = Measured { answers, mirrors, downloads, disk_bytes_per_second };
    let findings = measured.findings();
    let text = format!("{}\n{}", describe(&measured, sample.as_ref()), findings.join("\n"));
    if measured.answers.iter().all(|answer| answer.error.is_some()) {
        return Err(Exit::Unavailable.because(anyhow!("no edge answers\n{text}")));
    }
    let mut json = json!(measured);
    json["sample"] = json!(sample);
    json["findings"] = json!(findings);
    Ok(Report::new(text, json))
}

/// Nearest first, and those that do not answer last.
async fn greet_edges(config: &Config) -> Vec<Probe> {
    let mut routes =
        Vec::from_iter(config.edges.iter().map(|it| Route::Edge(it.id.clone(), config.via)));
    if routes.is_empty() {
        routes.push(Route::AsConfigured);
    }
    let greetings = stream::iter(routes).map(|route| Probe::greet(config, route));
    let mut answers: Vec<_> = greetings.buffered(GREETINGS_MAX).collect().await;
    let wait = |answer: &Probe| answer.wait_ms.unwrap_or(f64::INFINITY);
    answers.sort_by(|a, b| wait(a).total_cmp(&wait(b)));
    answers
}

/// Nearest first. There are none if this launcher uses no mirror, or no edge lists them.
async fn check_mirrors(config: &Config) -> Vec<MirrorCheck> {
    let client = Route::AsConfigured.client(config).ok().filter(|_| config.use_mirrors);
    let Some(client) = client else { return Vec::new() };
    let mirrors = client.mirrors().await.unwrap_or_default();
    let mut checks = MirrorCheck::all(&client, &mirrors).await;
    checks.sort_by_key(|check| check.wait_ms.unwrap_or(u64::MAX));
    checks
}

/// The longest file that `name` leads to. Those of a secret release have no names, so it is the manifest.
async fn choose_sample(client: &Client, name: &Name, secrets: &[Secret]) -> Result<Name> {
    let mut sample = match client.channel(name).await {
        Err(Error::NotFound(_)) => name.clone(),
        release => release.map_err(failed)?,
    };
    if client.open(&sample).await.map_err(failed)?.binding().kind == Kind::Release {
        match Release::open_with_any(client, &sample, secrets).await {
            Ok(release) if release.secret().is_none() => {
                let files = release.manifest().files();
                if let Some((path, _)) = files.max_by_key(|(_, content)| content.length()) {
                    sample = sample.join(path)?;
                }
            }
            Ok(_) | Err(ridgeline_install::Error::Manifest(ManifestError::NoSecret)) => {}
            Err(error) => return Err(super::update::failed(error)),
        }
    }
    // A missing ticket is better said once than for each route.
    client.get(&sample).await.map_err(failed)?.next().await.map_err(failed)?;
    Ok(sample)
}

async fn time_downloads(
    config: &Config,
    answers: &[Probe],
    mirrors: &[MirrorCheck],
    sample: &Name,
) -> Vec<Probe> {
    let mut routes = vec![Route::AsConfigured];
    let nearest = answers.iter().filter(|answer| answer.error.is_none()).take(EDGES_TIMED_MAX);
    for edge in nearest.filter_map(|answer| answer.edge.as_ref()) {
        let vias = config.via.map_or(vec![Via::Direct, Via::Tcp, Via::Http], |only| vec![only]);
        routes.extend(vias.into_iter().map(|via| Route::Edge(edge.clone(), Some(via))));
    }
    let carries = |it: &&MirrorCheck| {
        it.error.is_none() && it.folders.iter().any(|folder| sample.is_within(folder))
    };
    let carriers = mirrors.iter().filter(carries).take(MIRRORS_TIMED_MAX);
    routes.extend(carriers.map(|it| Route::Mirror(it.url.clone())));
    let mut downloads = Vec::new();
    for route in routes {
        downloads.extend(Probe::download(config, route, sample).await);
    }
    downloads
}

fn describe(measured: &Measured, sample: Option<&Name>) -> String {
    let wait = |probe: &Probe| probe.wait_ms.map_or("-".into(), |wait| format!("{wait:.0} ms"));
    let problem = |probe: &Probe| probe.error.clone().unwrap_or_default();
    let answers = measured.answers.iter().map(|it| [it.source(), wait(it), problem(it)]);
    let mut text = format!("{}\n", table(["EDGE", "ANSWER", "PROBLEM"], answers).trim_end());
    if !measured.mirrors.is_empty() {
        let mirrors = measured.mirrors.iter().map(|it| {
            let wait = it.wait_ms.map_or("-".into(), |wait| format!("{wait} ms"));
            [it.url.to_string(), wait, it.error.clone().unwrap_or_default()]
        });
        text += &format!("\n{}\n", table(["MIRROR", "ANSWER", "PROBLEM"], mirrors).trim_end());
    }
    if let Some(sample) = sample {
        let downloads = measured.downloads.iter().map(|it| {
            let rate = it.bytes_per_second.map_or("-".into(), bit_rate);
            [
                it.source(),
                it.via.into(),
                it.transport.unwrap_or("-").into(),
                wait(it),
                rate,
                problem(it),
            ]
        });
        let rows = table(["SOURCE", "VIA", "CAME BY", "FIRST BYTE", "RATE", "PROBLEM"], downloads);
        text += &format!("\nDownloads of {sample}:\n{}\n", rows.trim_end());
    }
    text + &format!("\nThe disk writes {}.\n", bit_rate(measured.disk_bytes_per_second))
}
