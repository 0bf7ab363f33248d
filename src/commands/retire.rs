//! `ridgeline retire`.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use indicatif::DecimalBytes;
use ridgeline_config::Config;
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{Binding, Kind, Name, Tables};
use ridgeline_publisher::{Evidence, Origins, Publisher};
use ridgeline_registry_client::limits::PATIENCE;
use ridgeline_registry_client::{
    Error, Known, Life, Log, Refusal, RegistryClient, Span, dates_log,
};
use ridgeline_release::{STATE_FOLDER, is_short_cut};
use serde_json::json;

use super::publish;
use crate::context::Context;
use crate::exit::Exit;
use crate::listing;
use crate::output::{Report, excerpt};
use crate::registry::{self, failed};
use crate::remains::Remains;
use crate::retiring::{self, Broken, Part, Parts, Unstored};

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
    // This and `free` give back the room, or the name, at once, and have no gain to measure. Off,
    // because they end the hold that lets a retire be undone. Turn them on for a leak, or for a
    // name that a thief took. See journal/undoing.md.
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
    /// Whether a name has anything left to do. An undo that was cut short may not have signed it.
    fn concerns(&self, known: &Known, tables: &Tables) -> bool {
        match known.life {
            Life::Live => !self.undo || tables.is_revoked(known.binding.key),
            Life::Held { .. } => self.undo || self.now,
            Life::Gone => self.free,
        }
    }

    /// Whether to look for what is left of a name in this state, although it has nothing left to do.
    fn looks_back_on(&self, life: Life) -> bool {
        life == Life::Gone && self.now && !self.free && self.older_than.is_none()
    }

    fn evidence(&self) -> Evidence {
        if self.now { Evidence::Proof } else { Evidence::Pattern }
    }
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    if args.now {
        registry::as_operator_for(config, "--now")?;
    }
    context.block_on(async {
        let (client, tables) = registry::connect_for(config, &args.name).await?;
        let mut choice = choose(config, &client, &tables, &args).await?;
        if let Some(age) = args.older_than {
            keep_older(&client, &args, age, &mut choice).await?;
        }
        let (mut spared, mut keepers) = (Vec::new(), Vec::new());
        match args.undo {
            true => {
                let all = choice.names.len() + choice.others;
                undo(config, &client, &tables, &args, &mut choice).await?;
                choice.others = all.saturating_sub(choice.names.len());
            }
            false => {
                (spared, keepers) = withdraw(config, &client, &tables, &args, &mut choice).await?
            }
        }
        let mut remains = Remains::default();
        if args.now {
            remains = Remains::of(&client, &tables, &choice.deleted()).await?;
            remains.names.extend(keepers);
        }
        report(&args, &choice, &spared, &remains)
    })
}

/// What the command is about.
struct Choice {
    names: Vec<Known>,
    /// The releases at and under NAME, in any state.
    releases: HashSet<Name>,
    /// How many other names under NAME `--recursive` would add.
    others: usize,
    /// Those of them that may be files of the release.
    unsure: Vec<Name>,
    /// What it would be about too, had that not been deleted earlier. The bytes may still be there.
    gone: Vec<Known>,
    /// The names above NAME that are as old as `--older-than` asks.
    older_above: HashSet<Name>,
}

impl Choice {
    fn deleted(&self) -> Vec<Known> {
        [&self.names[..], &self.gone].concat()
    }
}

/// Drops the names that are younger than `age`, but for the later deltas of an older release.
async fn keep_older(
    client: &RegistryClient,
    args: &Args,
    age: Duration,
    choice: &mut Choice,
) -> Result<()> {
    let dates = dates_in(client, dates_log(&args.name.publisher())).await?;
    let mut now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    // This machine's date may be ahead. The last of the registry's own is not, and is often enough.
    let (age, latest) = (age.as_secs(), dates.last().map_or(0, |(_, date)| *date));
    let doubtful = latest.saturating_sub(age)..now.saturating_sub(age);
    let surely_older =
        dates.iter().take_while(|(_, date)| *date < doubtful.start.min(doubtful.end));
    let revivals = revivals(client, &args.name, surely_older.last().map_or(0, |it| it.0)).await?;
    let mut all_dates = dates.iter().map(|(_, date)| date).chain(revivals.values());
    if !args.dry_run && all_dates.any(|date| doubtful.contains(date)) {
        now = now.min(registrys_time(client, &args.name).await?.unwrap_or(latest));
    }
    // Names that have no date come before the first, and are at least as old as it is.
    let (mut has_older, mut first_younger) = (false, u64::MAX);
    for (position, date) in dates {
        match date < now.saturating_sub(age) {
            true => has_older |= position < first_younger,
            false => first_younger = first_younger.min(position),
        }
    }
    let is_older = |it: &Known| {
        let revived = revivals.get(&it.binding.name);
        has_older
            && it.first < first_younger
            && revived.is_none_or(|date| *date < now.saturating_sub(age))
    };
    for folder in args.name.folders().filter(|_| args.now) {
        if client.known(&folder).await.map_err(failed)?.is_some_and(|it| is_older(&it)) {
            choice.older_above.insert(folder);
        }
    }
    let chosen = &mut choice.names;
    let releases = chosen.iter().filter(|it| it.binding.kind == Kind::Release && is_older(it));
    let own_folders: HashSet<_> =
        releases.filter_map(|it| it.binding.name.join(STATE_FOLDER).ok()).collect();
    chosen
        .retain(|it| is_older(it) || it.binding.name.folders().any(|it| own_folders.contains(&it)));
    Ok(())
}

/// When `folder` and each name under or above it was last brought back or published again, if that was
/// at the entry `since` or later.
async fn revivals(
    client: &RegistryClient,
    folder: &Name,
    since: u64,
) -> Result<HashMap<Name, u64>> {
    let mut dates = HashMap::new();
    let above = folder.folders().map(Span::One);
    for span in above.chain([Span::One(folder.clone()), Span::Prefix(format!("{folder}/"))]) {
        let note = |_, entry| {
            if let Entry::Revive { name, by } = entry {
                dates.insert(name, by.unix_seconds);
            }
        };
        client.log(Log::Retires, span, since, note).await.map_err(failed)?;
    }
    Ok(dates)
}

/// The position and the time of each entry of a channel's log.
async fn dates_in(client: &RegistryClient, channel: Name) -> Result<Vec<(u64, u64)>> {
    let mut dates = Vec::new();
    let note = |position, entry| {
        if let Entry::Channel(moved) = entry {
            dates.push((position, moved.by.unix_seconds));
        }
    };
    client.log(Log::Channels, Span::One(channel), 0, note).await.map_err(failed)?;
    Ok(dates)
}

/// Has the registry date an entry that moves nothing. A full history refuses that.
async fn registrys_time(client: &RegistryClient, folder: &Name) -> Result<Option<u64>> {
    let clock = folder.join(&format!("{STATE_FOLDER}/clock"))?;
    match client.keep_channel(clock.clone()).await {
        Ok(()) => Ok(dates_in(client, clock).await?.pop().map(|(_, date)| date)),
        Err(Error::Refused(why)) => {
            tracing::warn!("counting ages up to the last publish, for want of a date: {why}");
            Ok(None)
        }
        Err(error) => Err(failed(error)),
    }
}

/// Returns why some of the names stay, and the names that may keep copies of what `--now` took.
async fn withdraw(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
    choice: &mut Choice,
) -> Result<(Vec<Refusal>, Vec<Name>)> {
    let chosen = &mut choice.names;
    let spared = retiring::spare_needed(config, client, tables, chosen).await?;
    // A release can go without the files that it shares, unless the point is to delete them.
    let is_release = choice.releases.contains(&args.name);
    let has_release = is_release || chosen.iter().any(|it| it.binding.kind == Kind::Release);
    let may_share = !args.now && has_release;
    let is_fatal = |it: &&Refusal| !may_share || matches!(it, Refusal::InUse { .. });
    if let Some(why) = spared.iter().find(is_fatal).filter(|_| args.older_than.is_none()) {
        return Err(failed(why.clone()));
    }
    let (mut copies, mut keepers) = (Vec::new(), Vec::new());
    if args.free {
        retiring::check_revoked(tables, chosen)?;
    }
    if args.now {
        if is_release || args.older_than.is_some() {
            spare_held(client, args, &choice.older_above, chosen).await?;
        }
        let doomed = [&chosen[..], &choice.gone].concat();
        (copies, keepers) = retiring::copies(client, tables, &doomed).await?;
        choice.gone.extend(copies.extract_if(.., |it| it.life == Life::Gone));
        let found = retiring::withdrawal_order(&copies);
        retiring::spare_needed(config, client, tables, &mut copies).await?;
        let taken: HashSet<_> = copies.iter().map(|it| &it.binding.name).collect();
        keepers.extend(found.into_iter().filter(|name| !taken.contains(name)));
    }
    // They go first, since a rerun may find no manifest once the names are gone. But only the
    // registry knows whether it will refuse a free.
    let (before, after) = if args.free { (&[][..], &copies[..]) } else { (&copies[..], &[][..]) };
    let purge = async |names: &[Known]| match args.dry_run || names.is_empty() {
        true => Ok(()),
        false => retiring::purge(client, names).await,
    };
    purge(before).await?;
    take(client, tables, args, chosen).await?;
    purge(after).await?;
    chosen.extend(copies);
    if !args.dry_run && !args.free {
        let mut late = retiring::late_parts(client, chosen).await?;
        retiring::spare_needed(config, client, tables, &mut late).await?;
        take(client, tables, args, &late).await?;
        chosen.extend(late);
    }
    Ok((spared, keepers))
}

/// `--now` ends the hold of no release that it was not asked to delete, unless it names a part of one
/// that is old enough.
async fn spare_held(
    client: &RegistryClient,
    args: &Args,
    older_above: &HashSet<Name>,
    chosen: &mut Vec<Known>,
) -> Result<()> {
    let mut needed = retiring::needed_by_held(client, chosen).await?;
    needed.retain(|it| !older_above.contains(&it.release));
    if args.older_than.is_some() {
        let files = HashSet::<_>::from_iter(needed.into_iter().map(|it| it.file));
        chosen.retain(|it| !files.contains(&it.binding.name));
    } else if let Some(Broken { release, file }) =
        needed.iter().find(|it| it.release.is_under(&args.name))
    {
        bail!(
            "{file} may also be a file of the retired release {release}, which could then not be \
             brought back; --recursive deletes both releases"
        );
    }
    Ok(())
}

async fn take(
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
    names: &[Known],
) -> Result<()> {
    match args {
        Args { dry_run: true, .. } => Ok(()),
        Args { free: true, .. } => retiring::free(client, tables, names).await,
        Args { now: true, .. } => retiring::purge(client, names).await,
        _ => client.retire(&retiring::withdrawal_order(names)).await.map_err(failed),
    }
}

/// A name under a revoked key is also signed again, but only if this machine signed it before.
async fn undo(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
    Choice { names: chosen, releases, .. }: &mut Choice,
) -> Result<()> {
    let is_revoked = |it: &&Known| tables.is_revoked(it.binding.key);
    let mut signer = None;
    if let Some(first) = chosen.iter().find(is_revoked) {
        let are_live = chosen.iter().filter(is_revoked).all(|it| it.life == Life::Live);
        match Publisher::connect_for(config, &first.binding.name, PATIENCE).await {
            Ok(it) => signer = Some((it.vouched().await.map_err(publish::failed)?, it)),
            // The held names need no new signature.
            Err(error) if are_live && !error.is_temporary() => {
                tracing::warn!("cannot sign: {error}")
            }
            Err(error) => return Err(publish::failed(error)),
        }
    }
    let can_return = |it: &Binding| {
        !tables.is_revoked(it.key) || signer.as_ref().is_some_and(|(record, _)| record.contains(it))
    };
    let unknown = chosen.extract_if(.., |it| !can_return(&it.binding));
    let mut unknown: Vec<_> = unknown.map(|it| it.binding.name).collect();
    unknown
        .retain(|name| !name.folders().any(|it| releases.contains(&it) && is_short_cut(&it, name)));
    let broken = retiring::make_whole(client, chosen, can_return).await?;
    if let Some((_, publisher)) = &signer {
        // That looks only at held files, and a live one may stay offline too.
        let mut bindings = Vec::from_iter(chosen.iter().map(|it| it.binding.clone()));
        let left = publisher.drop_broken(&mut bindings, &unknown).await.map_err(publish::failed)?;
        chosen.retain(|it| !left.contains(&it.binding.name));
    }
    // The registry lets a name back under a channel that a revoked key has moved, for `key undo`.
    let names = Vec::from_iter(chosen.iter().map(|it| it.binding.name.clone()));
    client.check_names(&names).await.map_err(failed)?;
    let mut unstored = Unstored::default();
    if !args.dry_run {
        if let Some(first) = chosen.first() {
            let origins = witnesses(config, client, tables, &first.binding.name).await;
            let checked = retiring::drop_unstored(&origins.map_err(publish::failed)?, chosen).await;
            let unknown = "cannot learn from the origins whether they still have the content";
            unstored = checked.map_err(publish::failed).context(unknown)?;
        }
        // A live release was chosen without its files, so if it is retired meanwhile it must stay so.
        let held = Vec::from_iter(chosen.iter().filter(|it| it.life != Life::Live).cloned());
        retiring::restore(client, &held).await?;
        if let Some((_, publisher)) = &signer {
            let unsigned = "the names are back but not served yet; run this again";
            let signed =
                publisher.take_over(retiring::signing_order(chosen.iter().filter(is_revoked)));
            signed.await.map_err(publish::failed).context(unsigned)?;
        }
    }
    if unknown.is_empty() && broken.is_empty() && unstored.names.is_empty() {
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
            "These stay retired, since too few origins have their bytes; publish them again from \
             their sources:",
            &unstored.names,
        ),
        excerpt(
            "These stay offline, with any release that needs them, since their key is revoked and \
             this machine has no record of signing them. Undo this where they were published, or publish them again from their \
             sources, which uploads nothing:",
            &unknown,
        ),
    ];
    let exit = match unknown.is_empty() {
        true if broken.is_empty() && !unstored.is_lost => Exit::Unavailable,
        true => Exit::NotFound,
        false => Exit::Revoked,
    };
    Err(exit.because(anyhow!(text.concat().trim_end().to_owned())))
}

/// The origins of `name`. They read the bytes back only for a publisher's key, so that comes first.
async fn witnesses(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    name: &Name,
) -> Result<Origins, ridgeline_publisher::Error> {
    match Publisher::connect_for(config, name, PATIENCE).await {
        Err(error) if !error.is_temporary() => {
            Origins::new(client.identity(), tables, &name.publisher())
        }
        connected => connected?.origins().await,
    }
}

async fn choose(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
) -> Result<Choice> {
    let (mut top, mut under, mut gone, mut inner) = (None, Vec::new(), Vec::new(), HashSet::new());
    let mut latest_other = None;
    listing::visit(client, args.name.as_str(), 0, |known| {
        if known.binding.name == args.name {
            top = Some(known);
            return;
        }
        inner.extend((known.binding.kind == Kind::Release).then(|| known.binding.name.clone()));
        gone.extend(args.looks_back_on(known.life).then(|| known.clone()));
        match args.concerns(&known, tables) {
            true => under.push(known),
            false => latest_other = Some(known),
        }
    })
    .await?;
    // What is held under a deleted release may be its neighbours.
    if args.undo && !args.recursive && top.as_ref().is_some_and(|it| it.life == Life::Gone) {
        return Err(failed(Refusal::NotHeld(args.name.clone())));
    }
    let (all, mut unsure) = (under.len(), Vec::new());
    let release = top.as_ref().filter(|top| top.binding.kind == Kind::Release);
    let is_release = release.is_some();
    match release {
        _ if args.recursive => {}
        Some(release) => {
            let is_inside = |it: &Known| it.binding.name.folders().any(|it| inner.contains(&it));
            // An undo adds those that it needs of them later.
            under.retain(|it| !(args.undo && is_inside(it) && it.life != Life::Live));
            let parts = narrow(config, client, tables, args, release, &mut under).await?;
            let judge = |it: &Known| match &parts {
                // The files of a release inside are in no doubt, unless this one may list them too.
                Some(parts) if is_inside(it) && !parts.may_list(&it.binding.name) => Part::No,
                Some(parts) => parts.judge(it),
                None => Part::Yes,
            };
            let others = under.extract_if(.., |it| judge(it) != Part::Yes);
            unsure.extend(others.filter(|it| judge(it) == Part::Unsure).map(|it| it.binding.name));
            gone.retain(|it| may_be_file_of(release, it) && judge(it) != Part::No);
        }
        None => (under, gone) = (Vec::new(), Vec::new()),
    }
    let others = all - under.len();
    let nothing_to_do =
        under.is_empty() && top.as_ref().is_none_or(|it| !args.concerns(it, tables));
    match top.as_ref().or(latest_other.as_ref().filter(|_| args.recursive)) {
        None if nothing_to_do => return Err(failed(Refusal::UnknownName(args.name.clone()))),
        Some(Known { life: Life::Gone, .. }) if nothing_to_do && args.undo => {
            return Err(failed(Refusal::NotHeld(args.name.clone())));
        }
        _ => {}
    }
    gone.extend(top.clone().filter(|top| args.looks_back_on(top.life)));
    let mut releases = inner;
    releases.extend(is_release.then(|| args.name.clone()));
    let chosen = top.filter(|top| args.concerns(top, tables)).into_iter().chain(under);
    Ok(Choice {
        names: chosen.collect(),
        releases,
        others,
        unsure,
        gone,
        older_above: HashSet::new(),
    })
}

/// A release is bound after its files, but may gain parts of its own later.
fn may_be_file_of(release: &Known, file: &Known) -> bool {
    let is_own = listing::is_internal(&release.binding.name, &file.binding.name);
    file.binding.kind == Kind::File && (is_own || file.first < release.first)
}

/// Drops from `files` those that cannot be the release's. Returns what judges the rest, unless all
/// of them count.
async fn narrow(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    args: &Args,
    release: &Known,
    files: &mut Vec<Known>,
) -> Result<Option<Parts>> {
    let is_own = |it: &Known| listing::is_internal(&release.binding.name, &it.binding.name);
    retiring::backdate(client, release, files).await?;
    files.retain(|file| may_be_file_of(release, file));
    let is_unsigned = args.undo && tables.is_revoked(release.binding.key);
    // A release is retired before its files.
    files.retain(|file| match (release.life, file.life) {
        // It comes back after them, so what is held under one that only lacks its signature is not its own.
        (Life::Live, Life::Held { .. }) if is_unsigned => is_own(file),
        (Life::Held { position: retired, .. }, Life::Held { position, .. })
            if position < retired =>
        {
            !args.undo && is_own(file)
        }
        _ => true,
    });
    if is_unsigned || (args.undo && release.life != Life::Live) {
        retiring::keep_needed(client, release, files).await?;
        return Ok(None);
    } else if files.iter().all(is_own) {
        return Ok(None);
    }
    let parts = match release.life == Life::Live && !tables.is_revoked(release.binding.key) {
        true => Parts::by_manifest(config, release).await.context(
            "cannot read from an edge which files the release has; --recursive takes all under its \
             name",
        )?,
        false => Parts::by_origins(client, release, args.evidence()).await?,
    };
    Ok(Some(parts))
}

/// Fails if `--now` may have left some of the content.
fn report(args: &Args, choice: &Choice, spared: &[Refusal], remains: &Remains) -> Result<Report> {
    let Choice { names: chosen, others, unsure, .. } = choice;
    let (name, count) = (&args.name, chosen.len());
    let bytes = chosen.iter().fold(0_u64, |sum, it| sum.saturating_add(it.binding.length));
    let ([done, would], note) = match args {
        Args { undo: true, .. } => (["brought back", "would bring back"], ""),
        Args { free: true, .. } => (["freed", "would free"], ""),
        _ if !remains.is_empty() => (["withdrew", "would withdraw"], ""),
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
    if *others > 0 {
        text +=
            &format!("\n{others} other names under {name}/ are left; --recursive takes them too");
    }
    if let Some(why) = spared.first() {
        text += &format!("\n{} names stay, since they are in use. For one: {why}", spared.len());
    }
    text += &format!("\n{}", remains.describe());
    let doubt = excerpt(
        "These are left. They are older than the release, whose manifest is unreadable or under a \
         revoked key. Retire each that is one of its files, or give --recursive if all are:",
        unsure,
    );
    ensure!(!args.now || doubt.is_empty(), "{text}{}", doubt.trim_end());
    text += &doubt;
    let json = json!({
        "name": name, "names": count, "bytes": bytes, "other_names": others,
        "shared_names": spared.len(), "bytes_kept_by": remains.names,
        "bytes_may_be_on": remains.origins(), "dry_run": args.dry_run,
    });
    Ok(Report::new(text, json))
}
