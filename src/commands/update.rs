//! `ridgeline update`, and what `verify` and `get` of a release share with it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, anyhow};
use indicatif::DecimalBytes;
use ridgeline_client::Client;
use ridgeline_install::{Error, Install, Outcome, Progress};
use ridgeline_proof::{Label, Name};
use ridgeline_release::ManifestError;
use serde_json::{Value, json};

use super::get::PlayerArgs;
use super::progress::ProgressArgs;
use crate::context::Context;
use crate::exit::Exit;
use crate::identity;
use crate::output::{Report, progress_bar};

#[derive(clap::Args)]
pub struct Args {
    /// Such as /studio/stable
    channel: Name,
    /// The install's folder
    dir: PathBuf,
    /// Allow another game to take the installed one's place, which deletes it
    // It reuses a folder for another game, and has no gain to measure. Off, because a mistyped
    // channel would delete the installed one. Turn it on once the player has agreed. See
    // journal/safe-updates.md.
    #[arg(long)]
    replace: bool,
    /// If DIR is no install yet, take the files in it that match the release as shipped, and not as the
    /// player's. Use it for a game that your earlier launcher installed
    // Off by default, since a mod that a release has bundled would later be deleted with no copy. See
    // journal/recorded-relations.md.
    #[arg(long)]
    adopt: bool,
    /// A file or folder in DIR that may be updated while it runs, such as the launcher that calls
    /// this command. May be repeated
    #[arg(long, value_name = "PATH")]
    launcher: Vec<PathBuf>,
    /// Also install these optional parts, such as fr,hd. The choice is remembered
    #[arg(long, value_name = "PARTS", value_delimiter = ',')]
    with: Vec<Label>,
    /// Leave out or remove these parts. The choice is remembered
    #[arg(long, value_name = "PARTS", value_delimiter = ',')]
    without: Vec<Label>,
    /// Add no part that the game can start without
    #[arg(long)]
    first_parts: bool,
    /// Add the chosen parts to the installed release, wherever the channel has moved. The game may run
    #[arg(long, conflicts_with_all = ["first_parts", "dry_run", "download_only", "replace"])]
    complete: bool,
    /// Take this install's place in rollouts from this text, and not from the machine and the folder
    #[arg(long, value_name = "TEXT")]
    rollout_id: Option<String>,
    /// Say what would change and how much would be downloaded, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Download the update and keep it for the next `update`. A secret release needs no secret
    #[arg(long, conflicts_with = "dry_run")]
    download_only: bool,
    /// Download at most this many bytes a second, such as 5MB
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| parse_size::parse_size(text))]
    limit_rate: Option<u64>,
    /// Give way to a running game's traffic, as --complete does
    // A game's reads then wait little longer than on an idle line. Off, because it is slower from a far
    // or cold edge. Turn it on while a game runs. See journal/parts.md.
    #[arg(long)]
    background: bool,
    #[command(flatten)]
    progress: ProgressArgs,
    #[command(flatten)]
    player: PlayerArgs,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    if let Some(part) = args.with.iter().find(|part| args.without.contains(part)) {
        return Err(Exit::Usage.because(anyhow!("{part} is in both --with and --without")));
    }
    let (client, secrets) = (args.player.client(context)?, args.player.secrets()?);
    let update = async |install: Install| {
        let install =
            args.progress.apply(install).replacing(args.replace).with_launcher(args.launcher);
        let install = install.with_secrets(secrets).with_rate_limit(args.limit_rate.unwrap_or(0));
        let install = install.with_rollout_id(args.rollout_id).in_background(args.background);
        let mut install = install.adopting(args.adopt).first_parts_only(args.first_parts);
        for part in args.with.iter().chain(&args.without) {
            install = install.with_part(part.clone(), args.with.contains(part));
        }
        let outcome = match (args.dry_run, args.download_only) {
            _ if args.complete => install.complete().await,
            (true, _) => install.dry_run(&args.channel).await,
            (_, true) => install.preload(&args.channel).await,
            _ => install.update(&args.channel).await,
        };
        match outcome {
            // It may well be published: a release's name is easily given in place of its channel.
            Err(Error::Download(ridgeline_client::Error::NotFound(name)))
                if name == args.channel =>
            {
                Err(Exit::NotFound.because(anyhow!("there is no channel {name}")))
            }
            outcome => outcome.map_err(failed),
        }
    };
    let done = context.block_on(carry_out(&client, &args.dir, update))?;
    let Outcome { release, changed, removed, bytes_to_download, bytes_of_room, .. } = &done.outcome;
    let text = if args.dry_run {
        let (changed, removed, bytes) =
            (changed.len(), removed.len(), DecimalBytes(*bytes_to_download));
        format!(
            "{release}: {changed} paths would change, {removed} be removed; about {bytes} to \
             download, and {} of free space needed",
            DecimalBytes(*bytes_of_room)
        )
    } else if args.download_only {
        let bytes = DecimalBytes(done.bytes_downloaded);
        format!(
            "{release}: {bytes} downloaded in {:.2} s; the next update applies it",
            done.seconds
        )
    } else {
        return Ok(done.announce("changed", context));
    };
    Ok(Report::new(text, done.json()))
}

/// An [`Outcome`], and what it cost.
pub struct Done {
    pub outcome: Outcome,
    bytes_downloaded: u64,
    seconds: f64,
    travel: Value,
}

/// Makes one call on the install in `folder`, with a progress bar. Root does so as the install's owner,
/// so it must have read its config and secrets by now.
pub async fn carry_out(
    client: &Client,
    folder: &Path,
    call: impl AsyncFnOnce(Install) -> Result<Outcome>,
) -> Result<Done> {
    identity::become_owner_of(folder)?;
    let began = Instant::now();
    let bar = progress_bar("");
    let show = move |Progress { step, done, total }| {
        let label = format!("{step:?}");
        let is_new_step = bar.message() != label;
        bar.update(|state| {
            state.set_len(total);
            state.set_pos(done);
        });
        if is_new_step {
            bar.set_message(label);
            bar.reset_eta();
        }
    };
    let outcome = call(Install::new(client.clone(), folder).with_progress(show)).await?;
    outcome.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    Ok(Done {
        outcome,
        bytes_downloaded: client.bytes_downloaded(),
        seconds: began.elapsed().as_secs_f64(),
        travel: super::get::travel_report(client),
    })
}

/// Gives an install's error its exit code.
pub fn failed(error: Error) -> anyhow::Error {
    let exit = Exit::from(error.status());
    match error {
        Error::OtherGame { .. } => {
            exit.because(anyhow!("{error}; choose another folder, or use `update --replace`"))
        }
        Error::Manifest(ManifestError::NoSecret) => {
            exit.because(anyhow!("{error}; give it with --secret"))
        }
        Error::Disk { ref cause, .. } if cause.kind() == ErrorKind::PermissionDenied => {
            match identity::advice() {
                Some(advice) => exit.because(anyhow!("{error}; {advice}")),
                None => exit.because(error),
            }
        }
        error => exit.because(error),
    }
}

/// The error for a channel that was given where a published name belongs. `None` if it is none.
pub async fn instead_of_channel(client: &Client, name: &Name) -> Option<anyhow::Error> {
    let target = client.channel(name).await.ok()?;
    Some(Exit::NotFound.because(anyhow!(
        "{name} is a channel, which points to {target}: get that name, or for a release run \
         `ridgeline update {name} DIR`"
    )))
}

impl Done {
    /// Prints the report of a call that has changed the folder. The exit code must say that it has,
    /// so a stdout that cannot be written is only a warning.
    pub fn announce(&self, verb: &str, context: &Context) -> Report {
        if let Err(error) = context.output().report(&self.report(verb)) {
            tracing::warn!("{} is installed, but: {error:#}", self.outcome.release);
        }
        Report::silent()
    }

    /// `verb` says what happened to the paths that were missing or wrong.
    pub fn report(&self, verb: &str) -> Report {
        let Self { outcome, bytes_downloaded, seconds, .. } = self;
        let Outcome { release, files, bytes, changed, removed, displaced, .. } = outcome;
        let displaced: Vec<_> = displaced.iter().map(|path| path.to_string_lossy()).collect();
        let mut text = format!(
            "{release}: {files} files, {}; {} paths {verb}, {} removed; {} downloaded in {seconds:.2} s",
            DecimalBytes(*bytes),
            changed.len(),
            removed.len(),
            DecimalBytes(*bytes_downloaded),
        );
        text.extend(
            displaced
                .iter()
                .map(|to| format!("\na file that was yours, or had been changed, is kept as {to}")),
        );
        if !outcome.restorable.is_empty() {
            text += &format!(
                "\n{} replaced files are kept as differences: \
                 `ridgeline restore` can bring them back",
                outcome.restorable.len()
            );
        }
        Report::new(text, self.json())
    }

    fn json(&self) -> Value {
        let Outcome { release, files, bytes, changed, removed, displaced, .. } = &self.outcome;
        let Outcome { bytes_to_download, bytes_of_room, warnings, .. } = &self.outcome;
        let displaced: Vec<_> = displaced.iter().map(|path| path.to_string_lossy()).collect();
        json!({
            "release": release, "files": files, "bytes": bytes, "changed": changed,
            "removed": removed, "displaced": displaced, "bytes_to_download": bytes_to_download,
            "bytes_downloaded": self.bytes_downloaded, "seconds": self.seconds,
            "bytes_of_room": bytes_of_room, "warnings": warnings,
            "restorable": self.outcome.restorable, "report": self.travel,
            "parts": self.outcome.parts,
        })
    }
}
