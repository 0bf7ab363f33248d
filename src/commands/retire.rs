//! `ridgeline retire`.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, anyhow};
use indicatif::DecimalBytes;
use ridgeline_config::Config;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Binding, Kind, Name, Tables};
use ridgeline_publisher::Publisher;
use ridgeline_registry_client::limits::PATIENCE;
use ridgeline_registry_client::{Known, Life, Log, Refusal, RegistryClient, Span, dates_log};
use ridgeline_release::STATE_FOLDER;
use serde_json::json;

use super::publish;
use crate::context::Context;
use crate::exit::Exit;
use crate::output::{Report, excerpt};
use crate::registry::{self, failed};
use crate::{listing, retiring};

#[derive(clap::Args)]
pub struct Args {
    /// A file, or a release with its files. It can never be bound to other content
    name: Name,
    /// Everything under NAME/ too, such as old replays or the files of a release that was cut short
    #[arg(long)]
    recursive: bool,
    /// Only what was published longer ago than this, such as 30d, and that nothing live needs
    #[arg(long, value_name = "SPAN", requires = "recursive", conflicts_with = "undo")]
    #[arg(value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    /// Bring back what was retired, while origins still hold it. Uploads nothing
    #[arg(long, conflicts_with = "now")]
    undo: bool,
    /// Have origins delete it at once, so that it cannot be brought back. Needs the root key
    #[arg(long)]
    now: bool,
    /// Also let the names be bound to other content. Only for names that a revoked key published
    #[arg(long, requires = "now")]
    free: bool,
    /// Count the names, but change nothing
    #[arg(long)]
    dry_run: bool,
}

impl Args {
    /// Whether a name in this state has anything left to do.
    fn concerns(&self, life: Life) -> bool {
        match life {
            Life::Live => !self.undo,
            Life::Held { .. } => self.undo || self.now,
            Life::Gone => self.free,
        }
    }
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    if args.now {
        registry::as_operator_for(config, "--now")?;
    }
    context.block_on(async {
        let (client, tables) = registry::connect_for(config, &args.name).await?;
        let (mut chosen, others) = choose(config, &client, &tables, &args).await?;
        if let Some(age) = args.older_than {
            keep_older(&client, &args.name, age, &mut chosen).await?;
        }
        let mut spared = Vec::new();
        match args.undo {
            true => undo(config, &client, &tables, &args, &mut chosen).await?,
            false => spared = withdraw(config, &client, &tables, &args, &mut chosen).await?,
        }
        Ok(report(&args, &chosen, others, &spared))
    })
}

/// Drops the names that are younger than `age`, but for the later deltas of an older release.
async fn keep_older(
    client: &RegistryClient,
    path: &Name,
    age: Duration,
    chosen: &mut Vec<Known>,
) -> Result<()> {
    let moment = SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(age).as_secs();
    // Names that have no date come before the first, and are at least as old as it is.
    let (mut has_older, mut first_younger) = (false, u64::MAX);
    let note = |position, entry| match entry {
        Entry::Channel(date) if date.by.unix_seconds < moment => {
            has_older |= position < first_younger
        }
        _ => first_younger = first_younger.min(position),
    };
    let dates = Span::One(dates_log(&path.publisher()));
    client.log(Log::Channels, dates, 0, note).await.map_err(failed)?;
    let is_older = |it: &Known| has_older && it.first < first_younger;
    let releases = chosen.iter().filter(|it| it.binding.kind == Kind::Release && is_older(it));
    let own_folders: HashSet<_> =
        releases.filter_map(|it| it.binding.name.join(STATE_FOLDER).ok()).collect();
    chosen
        .retain(|it| is_older(it) || it.binding.name.folders().any(|it| own_folders.contains(&it)));
    Ok(())
}

/// Returns why some of the names stay.
async fn withdraw(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
    chosen: &mut Vec<Known>,
) -> Result<Vec<Refusal>> {
    let spared = retiring::spare_needed(config, client, tables, chosen).await?;
    // A release can go without the files that it shares, unless the point is to delete them.
    let may_share = !args.now && chosen.iter().any(|it| it.binding.kind == Kind::Release);
    let is_fatal = |it: &&Refusal| !may_share || matches!(it, Refusal::InUse { .. });
    if let Some(why) = spared.iter().find(is_fatal).filter(|_| args.older_than.is_none()) {
        return Err(failed(why.clone()));
    }
    let names = retiring::withdrawal_order(chosen);
    match args {
        Args { dry_run: true, free: true, .. } => retiring::check_revoked(tables, chosen)?,
        Args { dry_run: true, .. } => {}
        Args { free: true, .. } => retiring::free(client, tables, chosen).await?,
        Args { now: true, .. } => client.purge(&names).await.map_err(failed)?,
        _ => client.retire(&names).await.map_err(failed)?,
    }
    Ok(spared)
}

/// A name under a revoked key is also signed again, but only if this machine signed it before.
async fn undo(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
    chosen: &mut Vec<Known>,
) -> Result<()> {
    let is_revoked = |it: &&Known| tables.is_revoked(it.binding.key);
    let mut signer = None;
    if let Some(first) = chosen.iter().find(is_revoked) {
        let publisher = Publisher::connect_for(config, &first.binding.name, PATIENCE).await;
        let publisher = publisher.map_err(publish::failed)?;
        signer = Some((publisher.vouched().await.map_err(publish::failed)?, publisher));
    }
    let can_return = |it: &Binding| {
        !tables.is_revoked(it.key) || signer.as_ref().is_some_and(|(record, _)| record.contains(it))
    };
    let unknown = chosen.extract_if(.., |it| !can_return(&it.binding));
    let unknown: Vec<_> = unknown.map(|it| it.binding.name).collect();
    let broken = retiring::make_whole(client, chosen, can_return).await?;
    if !args.dry_run {
        retiring::restore(client, chosen).await?;
        if let Some((_, publisher)) = &signer {
            let unsigned = "the names are back but not served yet; `key resign` finishes the job";
            let signed =
                publisher.take_over(retiring::signing_order(chosen.iter().filter(is_revoked)));
            signed.await.map_err(publish::failed).context(unsigned)?;
        }
    }
    if unknown.is_empty() && broken.is_empty() {
        return Ok(());
    }
    let text = [
        format!(
            "{} names {} back.\n",
            chosen.len(),
            if args.dry_run { "would come" } else { "came" }
        ),
        excerpt("These releases stay retired; publish them again from their sources:", &broken),
        excerpt(
            "These stay retired, since their key is revoked and this machine has no record of \
             signing them. Undo this where they were published, or publish them again from their \
             sources, which uploads nothing:",
            &unknown,
        ),
    ];
    let exit = if unknown.is_empty() { Exit::NotFound } else { Exit::Revoked };
    Err(exit.because(anyhow!(text.concat().trim_end().to_owned())))
}

/// What the command is about, and how many other names under NAME `--recursive` would add.
async fn choose(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
) -> Result<(Vec<Known>, usize)> {
    let (mut top, mut under, mut releases) = (None, Vec::new(), HashSet::new());
    let mut latest_other = None;
    listing::visit(client, args.name.as_str(), 0, |known| {
        if known.binding.name == args.name {
            top = Some(known);
            return;
        }
        // A live release takes along the files that a retired one under it had to leave.
        let is_top_live = top.as_ref().is_some_and(|top: &Known| top.life == Life::Live);
        if known.binding.kind == Kind::Release && (known.life == Life::Live || !is_top_live) {
            releases.insert(known.binding.name.clone());
        }
        match args.concerns(known.life) {
            true => under.push(known),
            false => latest_other = Some(known),
        }
    })
    .await?;
    let all = under.len();
    if !args.recursive {
        under.retain(|it| {
            let name = &it.binding.name;
            it.binding.kind == Kind::File && !name.folders().any(|it| releases.contains(&it))
        });
        match top.as_ref().filter(|top| top.binding.kind == Kind::Release) {
            Some(release) => keep_parts(config, tables, release, &mut under).await?,
            None => under.clear(),
        }
    }
    let others = all - under.len();
    let nothing_to_do = under.is_empty() && top.as_ref().is_none_or(|it| !args.concerns(it.life));
    match top.as_ref().or(latest_other.as_ref().filter(|_| args.recursive)) {
        None if nothing_to_do => return Err(failed(Refusal::UnknownName(args.name.clone()))),
        Some(Known { life: Life::Gone, .. }) if nothing_to_do && args.undo => {
            return Err(failed(Refusal::NotHeld(args.name.clone())));
        }
        _ => {}
    }
    let chosen = top.filter(|top| args.concerns(top.life)).into_iter().chain(under);
    Ok((chosen.collect(), others))
}

/// Drops from `files` those that were published under the release's name, but not with it.
async fn keep_parts(
    config: &Config,
    tables: &Tables,
    release: &Known,
    files: &mut Vec<Known>,
) -> Result<()> {
    let own_folder = format!("{}/{STATE_FOLDER}", release.binding.name);
    let is_own = |it: &Known| it.binding.name.is_within(&own_folder);
    // A release is bound after its files, and retired before them.
    files.retain(|file| match (release.life, file.life) {
        (Life::Held { position: retired, .. }, Life::Held { position, .. }) => position > retired,
        (Life::Held { .. } | Life::Gone, Life::Live) => is_own(file),
        _ => is_own(file) || file.first < release.first,
    });
    if release.life != Life::Live || files.iter().all(is_own) {
        return Ok(());
    }
    if tables.is_revoked(release.binding.key) {
        // No edge serves its manifest, and no edge serves these either.
        files.retain(|file| tables.is_revoked(file.binding.key));
        return Ok(());
    }
    let listed = retiring::listed_files(config, &release.binding.name).await.context(
        "cannot read from an edge which files the release has; --recursive takes all under its name",
    )?;
    files.retain(|file| is_own(file) || listed.contains(&file.binding.name));
    Ok(())
}

fn report(args: &Args, chosen: &[Known], others: usize, spared: &[Refusal]) -> Report {
    let (name, count) = (&args.name, chosen.len());
    let bytes = chosen.iter().fold(0_u64, |sum, it| sum.saturating_add(it.binding.length));
    let ([done, would], note) = match args {
        Args { undo: true, .. } => (["brought back", "would bring back"], ""),
        Args { free: true, .. } => (["freed", "would free"], ""),
        Args { now: true, .. } => (["deleted", "would delete"], ""),
        _ => (["retired", "would retire"], ". While origins hold it, --undo brings it back"),
    };
    let mut text = match (count, args.dry_run) {
        (0, _) if args.undo => format!("{name} is not retired"),
        (0, _) if args.older_than.is_some() => format!("nothing under {name} is due"),
        (0, _) => format!("{name} is already retired"),
        (_, true) => format!("{would} {name}: {count} names, {}", DecimalBytes(bytes)),
        (_, false) => format!("{done} {name}: {count} names, {}{note}", DecimalBytes(bytes)),
    };
    if others > 0 {
        text +=
            &format!("\n{others} other names under {name}/ are left; --recursive takes them too");
    }
    if let Some(why) = spared.first() {
        text += &format!("\n{} names stay, since they are in use. For one: {why}", spared.len());
    }
    let json = json!({
        "name": name, "names": count, "bytes": bytes, "other_names": others,
        "shared_names": spared.len(), "dry_run": args.dry_run,
    });
    Report::new(text, json)
}
