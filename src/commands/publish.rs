//! `ridgeline publish`.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use indicatif::DecimalBytes;
use ridgeline_config::Config;
use ridgeline_proof::{Label, Name};
use ridgeline_publisher::channel::{Announcement, MoveError};
use ridgeline_publisher::{Error, Item, Progress, Published, Publisher, Stage, guard_file};
use ridgeline_registry_client::{
    ChannelStart, Error as RegistryError, Fenced, Form, NameState, Outlook, Refusal, Statement,
};
use ridgeline_release::{game_name, given_game_name, is_short_cut};
use serde_json::json;

use super::progress::ProgressArgs;
use super::publish_checks::{CheckArgs, Checked};
use super::publish_loose;
use super::publish_progress::Phases;
use super::publish_release::{Job, Making, Prepared, ReleaseArgs, Summary};
use crate::context::Context;
use crate::exit::Exit;
use crate::output::Report;
use crate::registry;

/// The options that mean nothing for loose files.
const LOOSE_CONFLICTS: [&str; 9] = [
    "parts",
    "channel",
    "game",
    "dry_run",
    "secret",
    "delta_from",
    "no_delta",
    "previous_folder",
    "progress",
];

/// How often `--revive` publishes a name that is retired meanwhile.
const REVIVALS_MAX: u32 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// A file, or a folder to publish as a release
    path: PathBuf,
    /// Such as /studio/game/1.4. A name is bound to its content for ever
    name: Name,
    /// Then point this channel at it, such as /studio/stable
    #[arg(long)]
    channel: Option<Name>,
    /// Move the channel only if it points to this
    #[arg(long, value_name = "RELEASE", requires = "channel")]
    if_at: Option<Name>,
    /// Publish each file of the folder by itself, under NAME, and make no release
    #[arg(long, conflicts_with_all = LOOSE_CONFLICTS)]
    each: bool,
    /// With --each, how long a file must have been unchanged. Give 0 if files get their names only when they are complete
    #[arg(long, value_name = "SECONDS", default_value_t = 600, requires = "each")]
    unchanged_for: u32,
    /// PATH is an HLS playlist that is being written. Publish its stream under NAME until it ends. With --each, go on publishing files as they appear
    #[arg(long, conflicts_with_all = LOOSE_CONFLICTS)]
    follow: bool,
    /// With --follow, take the playlist that is there for this stream's, even if it does not change
    // It saves the wait for the next piece. Off, because the playlist may be an earlier stream's.
    // Turn it on for a recording. See journal/signs-of-the-end.md.
    #[arg(long, requires = "follow", conflicts_with = "each")]
    as_found: bool,
    /// The file is a version of a live playlist, so an expiry deletes the channel with the last one
    #[arg(long, requires = "channel")]
    live: bool,
    /// The game that this release is a build of. By default, that of the channel's release
    #[arg(long, value_name = "LABEL")]
    game: Option<Label>,
    /// Publish it even if it is retired, or `retire --now` has deleted it
    // It has no gain to measure. Off, because a job that is run again would serve a deleted build.
    // Turn it on to take back a deletion. See journal/reruns.md.
    #[arg(long)]
    revive: bool,
    /// Read and check everything, but send and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Give up when the registry or most origins make no progress for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    #[command(flatten)]
    checks: CheckArgs,
    #[command(flatten)]
    release: ReleaseArgs,
    #[command(flatten)]
    progress: ProgressArgs,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let label = args.name.publisher();
    if args.channel.as_ref().is_some_and(|it| it.publisher() != label || *it == args.name) {
        return Err(
            Exit::Usage.because(anyhow!("the channel must be another name under /{label}/"))
        );
    }
    if args.game.is_some() && args.path.is_file() {
        return Err(Exit::Usage.because(anyhow!("--game needs a folder to publish")));
    }
    if args.live && args.path.is_dir() {
        return Err(Exit::Usage.because(anyhow!("--live needs a file to publish")));
    }
    let interrupted = context.catch_interrupts()?;
    let is_release = args.path.is_dir() || args.release.secret.is_some();
    let _scratch = is_release.then(crate::scratch::gather).transpose()?;
    context.block_on(async {
        tokio::select! {
            report = publish(&args, context.config()?) => report,
            () = until(interrupted) => Err(interruption(&args)),
        }
    })
}

fn interruption(args: &Args) -> anyhow::Error {
    let mut text = "interrupted; the same command resumes".to_owned();
    if args.path.is_dir() && !args.dry_run {
        text += &format!(". Some files may be served already, which `ls {}` shows", args.name);
    }
    anyhow!(text)
}

async fn publish(args: &Args, config: &Config) -> Result<Report> {
    let (patience, began) = (Duration::from_secs(args.timeout.into()), Instant::now());
    let sample = if args.each { args.name.join("a")? } else { args.name.clone() };
    let publisher = Publisher::connect_for(config, &sample, patience).await;
    let publisher = publisher.map_err(failed)?.with_succession(config, &sample);
    if !args.dry_run {
        publisher.registry().check_may_change().map_err(registry::failed)?;
    }
    if args.revive && !args.dry_run {
        let fence = publisher.registry().fence_off(Fenced::Retention, &args.name);
        fence.await.map_err(registry::failed)?;
    }
    let publisher = if args.revive { publisher.with_revival() } else { publisher };
    if args.each {
        let Args { path, name: folder, checks, release, .. } = args;
        let unchanged_for = Duration::from_secs(args.unchanged_for.into());
        let loose = publish_loose::Loose {
            publisher: &publisher,
            path,
            folder,
            checks,
            release,
            unchanged_for,
        };
        return if args.follow { loose.follow().await } else { loose.publish().await };
    }
    if args.follow {
        let Args { path, name, release, as_found, .. } = args;
        return publish_loose::follow(publisher, path, name, release, *as_found).await;
    }
    let mut publisher = publisher;
    let mut announcement = None;
    let mut revivals = 1;
    loop {
        match publish_with(args, config, &publisher, &mut announcement, began).await {
            Err(error) if error.is::<RetiredMeanwhile>() && revivals < REVIVALS_MAX => {
                revivals += 1
            }
            Err(error) if Exit::of(&error) == Exit::Revoked => {
                let next = publisher.renewed().await;
                if next.key() == publisher.key() {
                    return Err(error);
                }
                publisher = next;
                announcement = announcement.map(|it| it.by(publisher.registry()));
            }
            outcome => return outcome,
        }
    }
}

/// The `announcement` outlasts a change of key, so that a move of the channel meanwhile still counts.
async fn publish_with(
    args: &Args,
    config: &Config,
    publisher: &Publisher,
    announcement: &mut Option<Announcement>,
    began: Instant,
) -> Result<Report> {
    if let Some(channel) = args.channel.as_ref().filter(|_| announcement.is_none()) {
        let begun =
            Announcement::begin(publisher.registry(), channel, &args.name, args.if_at.as_ref());
        *announcement = Some(begun.await.map_err(registry::move_failed)?);
    }
    let Args { path, name, channel, release, dry_run, .. } = args;
    // The checks of a large build take seconds, in which this may be killed.
    let traced = async {
        match announcement.as_ref().filter(|_| !dry_run) {
            Some(announcement) => announcement.record().await.map_err(registry::move_failed),
            None => Ok(()),
        }
    };
    let checked = args.checks.check(publisher, path, name, channel.as_ref(), release);
    let (traced, checked) = tokio::join!(traced, checked);
    let checked @ Checked { build, outlook, .. } = &checked?;
    traced?;
    let start = announcement.as_ref().map(Announcement::start);
    let mut is_game_assumed = false;
    let game = match &args.game {
        None if build.is_some() => {
            let mut previous = None;
            if let Some(ChannelStart { channel, target: Some(target), .. }) = &start {
                previous = publisher.last_own_release(channel, target).await.map_err(failed)?;
            }
            let bases = Vec::from_iter(previous.iter().chain(&release.delta_from).cloned());
            let game = publisher.inherited_game(name, &bases).await.map_err(failed)?;
            let mover = announcement.as_ref().and_then(Announcement::last_mover);
            if let Some(channel) = channel
                && mover.is_some_and(|key| key != publisher.key())
            {
                publisher.check_game(name, channel, game.as_ref()).await.map_err(failed)?;
            }
            if let Some(game) = &game
                && publisher.is_game_assumed(name, previous.as_ref()).await.map_err(failed)?
            {
                is_game_assumed = true;
                tracing::warn!(
                    "{name} is assumed to be the game {game}, as an earlier release is; give --game to say \
                     which it is, or players who come from another channel keep copies of what it replaces"
                );
            }
            game
        }
        game => game.clone(),
    };
    let statement = Statement {
        game,
        channel: start,
        is_live: args.live,
        ..release.statement(name, if build.is_some() { Form::Release } else { Form::File })
    };
    let phases = Phases::new(args.progress.is_json(), began);
    let sending =
        send_or_mend((args, phases), config, checked, publisher, (&statement, is_game_assumed));
    let (published, summary) = beside(sending, warn_of_quotas(publisher, outlook)).await?;
    let was_bound = matches!(outlook.states.first(), Some(NameState::Bound(_)));
    if (was_bound || published.new_names == 0) && !args.dry_run {
        check_still_served(publisher, args).await?;
    }
    match announcement.as_ref() {
        Some(it) if args.dry_run => it.foresee()?,
        Some(announcement) => announce(args, announcement, publisher).await?,
        None => {}
    }
    let left_out = build.as_ref().map_or(&[][..], |it| &it.left_out);
    Ok(report(args, (&published, summary), left_out, began.elapsed()))
}

/// A rerun logs nothing that would stop a cancelled retire which is still on its way.
async fn check_still_served(publisher: &Publisher, args: &Args) -> Result<()> {
    let name = &args.name;
    let states = async {
        publisher.registry().fence_off(Fenced::Withdrawals, name).await?;
        publisher.registry().look_up(std::slice::from_ref(name)).await
    };
    match states.await.map_err(registry::failed)?[..] {
        [NameState::Bound(_)] => Ok(()),
        _ if args.revive => Err(RetiredMeanwhile(name.clone()).into()),
        _ => Err(registry::failed(RegistryError::from(Refusal::Retired(name.clone())))),
    }
}

/// A revival found its name served, and so changed nothing. A retire or an expiry has landed since.
#[derive(Debug)]
struct RetiredMeanwhile(Name);

impl std::error::Error for RetiredMeanwhile {}

impl fmt::Display for RetiredMeanwhile {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(
            to,
            "{} is retired again as fast as it is revived; see `expire` for its folder",
            self.0
        )
    }
}

async fn announce(args: &Args, announcement: &Announcement, publisher: &Publisher) -> Result<()> {
    let mut made = announcement.make(args.checks.allow_kind_change).await;
    if let Err(MoveError::Registry(RegistryError::Refused(Refusal::KeyRevoked(_)))) = made {
        let renewed = announcement.clone().by(publisher.renewed().await.registry());
        made = renewed.make(args.checks.allow_kind_change).await;
    }
    made.map_err(|error| match error {
        MoveError::Registry(error) => {
            let channel = announcement.start().channel;
            let outcome = match error {
                RegistryError::Refused(_) => "has not moved",
                _ => "may not have moved",
            };
            let context = format!("{} is published, but {channel} {outcome}", args.name);
            registry::failed(error).context(context)
        }
        error => error.into(),
    })
}

/// Does `extra` too. It may outlast `work`, but only by a moment.
async fn beside<T>(work: impl Future<Output = T>, extra: impl Future<Output = ()>) -> T {
    const EXTRA_WAIT_MAX: Duration = Duration::from_secs(1);
    let (mut work, mut extra) = (std::pin::pin!(work), std::pin::pin!(extra));
    tokio::select! {
        done = &mut work => {
            let _ = tokio::time::timeout(EXTRA_WAIT_MAX, extra).await;
            done
        }
        () = &mut extra => work.await,
    }
}

async fn warn_of_quotas(publisher: &Publisher, outlook: &Outlook) {
    for (quota, percent) in publisher.quotas_nearly_full(outlook).await.unwrap_or_default() {
        tracing::warn!("this key's quota of {quota} is {percent}% full; see `publisher list`");
    }
}

pub async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// A rerun makes no delta again, and copies what it can. If origins turn out to have lost some of the
/// release, it is made once more, as it was at first.
async fn send_or_mend(
    (args, phases): (&Args, Phases),
    config: &Config,
    checked: &Checked,
    publisher: &Publisher,
    (statement, is_game_assumed): (&Statement, bool),
) -> Result<(Published, Option<Summary>)> {
    let send = |making| {
        send(
            (args, &phases),
            config,
            checked,
            publisher.clone(),
            (statement.clone(), is_game_assumed),
            making,
        )
    };
    let mut sent = send(Making::WhatIsNew).await?;
    // A publish to another channel has just bound its own ancestors, and this one can do without.
    if let Some(Refusal::Conflict(name)) = sent.as_ref().err().and_then(Error::refusal)
        && is_short_cut(&args.name, name)
    {
        sent = send(Making::WhatIsNew).await?;
    }
    let is_release = checked.build.is_some() || args.release.secret.is_some();
    for making in [Making::Everything, Making::Afresh].into_iter().filter(|_| is_release) {
        let why = match (making, &sent) {
            (Making::Everything, Err(error)) if error.is_for_lack_of_bytes() => {
                "origins lack some stored bytes"
            }
            // Copies tie a release to the group that has their originals, and that may be full or down.
            (Making::Afresh, Err(Error::NoMajority { .. }))
                if publisher.has_choice_of_groups(&args.name) =>
            {
                "an origin group has failed"
            }
            _ => continue,
        };
        tracing::warn!("{why}, so all of the release is made again");
        match send(making).await? {
            // A part came out otherwise than the one that has its name.
            Err(error) if matches!(error.refusal(), Some(Refusal::Conflict(_))) => {}
            again => sent = again,
        }
    }
    sent.map_err(|error| match error {
        Error::Unstored { is_lost: true, .. } => anyhow!(
            "{error}, and this publish cannot make the same trees again. Give the --channel and \
             --delta-from with which {name} got its deltas, and mend their bases first. Or use \
             another name, or run `retire {name} --now` and publish it with --revive",
            name = args.name
        ),
        error => failed(error),
    })
}

/// The outer error is one of making the release.
async fn send(
    (args, phases): (&Args, &Phases),
    config: &Config,
    checked: &Checked,
    mut publisher: Publisher,
    (mut statement, is_game_assumed): (Statement, bool),
    making: Making,
) -> Result<Result<(Published, Option<Summary>), Error>> {
    let phases = phases.clone();
    let build = checked.build.as_ref();
    let listing = match build {
        Some(build) => Some(build.listing().clone()),
        None => args.release.listing_of_file(&args.path)?,
    };
    // The draft owns temporary files, so it must outlive the upload.
    let (items, summary, _draft) = match listing {
        Some(listing) => {
            let (patience, phases) = (Duration::from_secs(args.timeout.into()), phases.clone());
            let (name, channel, single_file) = (&args.name, args.channel.as_ref(), build.is_none());
            let job = Job {
                config,
                publisher: &publisher,
                patience,
                name,
                channel,
                listing: listing.clone(),
                single_file,
                allow_kind_change: args.checks.allow_kind_change,
                making,
            };
            let prepared = args
                .release
                .prepare(job, move |label, done, total| phases.show(label, done, total));
            let Prepared {
                mut parts,
                manifest,
                manifest_digest,
                summary,
                premises,
                own_releases,
                mut draft,
            } = prepared.await?;
            checked.check_made(name, draft.manifest(), manifest_digest).map_err(failed)?;
            if !args.dry_run {
                super::lineage::record(&publisher, own_releases).await;
            }
            publisher = publisher
                .with_premises(premises)
                .with_relations(std::mem::take(&mut draft.relations));
            if statement.game.is_some() && !is_game_assumed {
                parts.push(Item::bytes(given_game_name(name)?, Vec::new()));
            }
            if let Some(game) = &statement.game {
                parts.push(Item::bytes(game_name(name)?, game.to_string()));
            }
            // The manifest is the last item, so the release appears only once all of its files have.
            parts.push(match build {
                Some(build) => build.guard(manifest, draft.manifest().clone()),
                None => guard_file(listing, manifest, draft.manifest().clone()),
            });
            statement.delta_bases = summary.delta_bases();
            (parts, Some(summary), Some(draft))
        }
        None => {
            let item = args.checks.item(&publisher, &args.path, &args.name, &args.release).await?;
            (vec![item], None, None)
        }
    };
    let publisher = publisher.with_statement(statement).with_progress(
        move |Progress { stage, done, total }| {
            let name = match stage {
                Stage::Hashing => "hashing",
                Stage::Uploading => "uploading",
                Stage::Checking => "checking",
                Stage::Committing => "committing",
            };
            phases.show(name, done, total);
        },
    );
    let published = match args.dry_run {
        true => publisher.dry_run(items).await,
        false => publisher.publish(items).await,
    };
    Ok(published.map(|published| (published, summary)))
}

fn report(
    args: &Args,
    (published, summary): (&Published, Option<Summary>),
    left_out: &[String],
    took: Duration,
) -> Report {
    let Published { bindings, new_names, new_trees, new_bytes, bytes_to_send, bytes_sent } =
        published;
    let top = bindings.last().expect("the name itself is the last item");
    let (files, bytes) = summary.as_ref().map_or((1, top.length), |it| (it.files, it.bytes));
    let what = match files {
        1 => format!("{} ({})", args.name, DecimalBytes(bytes)),
        count => format!("{} ({count} files, {})", args.name, DecimalBytes(bytes)),
    };
    let mut text = match (args.dry_run, new_names) {
        (_, 0) => format!("{what} is already published"),
        (true, _) => format!("would publish {what}, sending {}", DecimalBytes(*bytes_to_send)),
        (false, _) => format!("published {what} in {took:.1?}"),
    };
    if let [first, rest @ ..] = left_out {
        let more =
            if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
        text += &format!("\nleft out {first:?}{more}");
    }
    if let Some(channel) = &args.channel {
        text +=
            &format!("\n{channel} {} to it", if args.dry_run { "would point" } else { "points" });
    }
    text.extend(summary.iter().map(|summary| format!("\n{}", summary.costs())));
    let json = json!({
        "name": args.name, "kind": top.kind, "digest": top.digest, "key_id": top.key,
        "files": files, "bytes": bytes, "channel": args.channel, "dry_run": args.dry_run,
        "new_names": new_names, "new_trees": new_trees, "new_bytes": new_bytes,
        "bytes_to_send": bytes_to_send,
        "bytes_sent": bytes_sent, "left_out": left_out, "downloads": summary,
        "seconds": took.as_secs_f64(),
    });
    Report::new(text, json)
}

/// Gives the publisher's error its exit code.
pub fn failed(error: Error) -> anyhow::Error {
    match error {
        Error::Revoked(_) | Error::Untrusted(_) => Exit::Revoked.because(error),
        error if error.is_temporary() => Exit::Unavailable.because(error),
        Error::Registry(error) => registry::failed(error),
        error => error.into(),
    }
}
