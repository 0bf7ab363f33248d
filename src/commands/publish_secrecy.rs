//! Catches a forgotten `--secret`: a publisher who has a secret build must confirm a public one.
//!
//! It asks only the registry, since an edge may be out of reach and a revoked release unreadable.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow, ensure};
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Kind, Name};
use ridgeline_registry_client::{
    Error, Known, Life, Log, NameState, Refusal, RegistryClient, Span, unmarked_log,
};
use ridgeline_release::{STATE_FOLDER, block_name, delta_name, secret_mark_name};

use crate::output::excerpt;
use crate::{listing, registry};

/// A folder of more names than this is searched for secrets with no mark only once.
const SEARCHED_NAMES_MAX: usize = 256;

/// Fails unless the release `name` may be public without `--public`.
pub async fn check(registry: &RegistryClient, name: &Name, channel: Option<&Name>) -> Result<()> {
    let follows = match channel {
        Some(channel) => newest_in_place(registry, channel).await?,
        None => None,
    };
    // Publishing a release again discloses nothing new, whatever its channel holds by now.
    let earlier = Vec::from_iter([Some(name), follows.as_ref()].into_iter().flatten().cloned());
    let states = registry.look_up(&earlier).await.map_err(registry::failed)?;
    let release = states.into_iter().find_map(|state| match state {
        NameState::Bound(binding) if binding.kind == Kind::Release => Some(binding.name),
        _ => None,
    });
    if let Some(release) = release {
        return check_public(registry, &release).await;
    }
    let (all, mut releases) = (format!("/{}/", name.publisher()), Releases::default());
    // The marks are quick to find. Only a publisher who has none needs all of its names read.
    for marked in marked(registry, all.clone()).await? {
        check_public(registry, &marked).await?;
    }
    registry.survey(Span::Prefix(all), |it| releases.see(&it)).await.map_err(registry::failed)?;
    releases.secret().next().map_or(Ok(()), |secret| Err(would_disclose(secret)))
}

/// Fails if the single file `name` follows a secret release, in its folder or on its channel.
pub async fn check_file(
    registry: &RegistryClient,
    name: &Name,
    channel: Option<&Name>,
    is_dry_run: bool,
) -> Result<()> {
    let beside = async {
        let marked = marked(registry, folder_of(name).to_owned()).await?;
        let marked =
            Vec::from_iter(marked.into_iter().filter(|it| folder_of(it) == folder_of(name)));
        if marked.is_empty() { unmarked(registry, name, is_dry_run).await } else { Ok(marked) }
    };
    let (beside, before) = tokio::try_join!(beside, releases_before(registry, channel))?;
    let earlier = [beside, before].concat();
    if earlier.is_empty() {
        return Ok(());
    }
    let state = registry.look_up(std::slice::from_ref(name)).await.map_err(registry::failed)?;
    for release in earlier.iter().filter(|_| !matches!(state[..], [NameState::Bound(_)])) {
        check_public(registry, release).await?;
    }
    Ok(())
}

/// Fails if files are live in the clear under the name of a new secret release, as a publish without
/// `--secret` that was cut short leaves them. They may have been renamed since, so any may be one. With
/// `allow_others`, only those at the paths of its `files` count. The registry hears of no path.
pub async fn check_not_served(
    registry: &RegistryClient,
    release: &Name,
    files: &[(Name, u64)],
    allow_others: bool,
) -> Result<()> {
    let paths = HashSet::<_>::from_iter(files.iter().map(|(name, _)| name));
    let (mut served, mut others, mut is_published) = (Vec::new(), Vec::new(), false);
    let (mut inner, mut parts) = (HashSet::new(), Vec::new());
    listing::visit(registry, release.as_str(), u64::MAX, |Known { binding, life, .. }| {
        let name = binding.name;
        is_published |= name == *release;
        let is_inner_part =
            name.folders().any(|it| inner.contains(&it) && listing::is_internal(&it, &name));
        match (binding.kind, life) {
            (Kind::Release, _) => _ = inner.insert(name),
            (_, Life::Live) if listing::is_internal(release, &name) => parts.push(name),
            (_, Life::Live) if paths.contains(&name) => served.push(name),
            (_, Life::Live) if !is_inner_part && !allow_others => others.push(name),
            _ => {}
        }
    })
    .await?;
    // A secret run binds one of these first. A public run's first block stops this one by its content.
    let firsts = [block_name(release, 0)?, secret_mark_name(release)?];
    if !firsts.iter().any(|it| parts.contains(it)) {
        served.extend(parts);
    }
    let text = [
        excerpt("anyone can read these files of the secret build; retire them first:", &served),
        excerpt(
            "anyone can read these, which may be left from a publish without --secret; `retire \
             --recursive` takes all, or if they are meant to be public, give --allow-public-files:",
            &others,
        ),
    ]
    .concat();
    ensure!(is_published || text.is_empty(), "{}", text.trim_end());
    Ok(())
}

/// With its last slash.
fn folder_of(name: &Name) -> &str {
    name.as_str().trim_end_matches(|it| it != '/')
}

/// The secret releases of version 0.2.0 that are in the same folder as `name`. Finding them means
/// reading all of it, so a large one that has none gets an entry that says so, in the log of a channel
/// that never exists. The leader logs in another that such a release has come.
async fn unmarked(registry: &RegistryClient, name: &Name, is_dry_run: bool) -> Result<Vec<Name>> {
    let folder = folder_of(name);
    let log = format!("{folder}{STATE_FOLDER}/searched").parse::<Name>().ok();
    let (is_searched, has_come) = tokio::try_join!(
        has_entry(registry, log.clone()),
        has_entry(registry, unmarked_log(name))
    )?;
    if is_searched && !has_come {
        return Ok(Vec::new());
    }
    let (mut releases, mut count) = (Releases::default(), 0);
    let note = |known| {
        releases.see(&known);
        count += 1;
    };
    registry.survey(Span::Prefix(folder.to_owned()), note).await.map_err(registry::failed)?;
    let found = Vec::from_iter(releases.secret().filter(|it| folder_of(it) == folder).cloned());
    let is_worth_an_entry = found.is_empty() && count > SEARCHED_NAMES_MAX && !is_searched;
    if let Some(log) = log.filter(|_| is_worth_an_entry && !is_dry_run) {
        // Without the entry, the next publish only searches again.
        let _ = registry.keep_channel(log).await;
    }
    Ok(found)
}

async fn has_entry(registry: &RegistryClient, log: Option<Name>) -> Result<bool> {
    let Some(log) = log else { return Ok(false) };
    let mut has_entry = false;
    let read = registry.log(Log::Channels, Span::One(log), 0, |_, _| has_entry = true);
    read.await.map_err(registry::failed)?;
    Ok(has_entry)
}

/// The release that a channel points to, and the one that it was rolled back from.
async fn releases_before(registry: &RegistryClient, channel: Option<&Name>) -> Result<Vec<Name>> {
    let Some(channel) = channel else { return Ok(Vec::new()) };
    let seen = registry.see_channel(channel).await.map_err(registry::failed)?;
    let left = seen.last_move.and_then(|(_, moved)| moved.from);
    let (mut releases, mut newest) = (Vec::new(), 0);
    for name in seen.release.iter().chain(&left) {
        if let Some(known) = registry.known(name).await.map_err(registry::failed)?
            && known.first >= newest
        {
            newest = known.first;
            releases.extend((known.binding.kind == Kind::Release).then(|| name.clone()));
        }
    }
    Ok(releases)
}

/// Fails if `release` is a secret one, in any state.
async fn check_public(registry: &RegistryClient, release: &Name) -> Result<()> {
    let mut releases = Releases::default();
    listing::visit(registry, release.as_str(), 0, |known| releases.see(&known)).await?;
    ensure!(releases.secret().all(|it| it != release), would_disclose(release));
    Ok(())
}

/// The releases that were ever bound with a secret's mark, and whose names start with `prefix`.
async fn marked(registry: &RegistryClient, prefix: String) -> Result<Vec<Name>> {
    let mut releases = Vec::new();
    let note = |_, entry: Entry| {
        let Some(mark) = entry.name() else { return };
        releases.extend(mark.folders().find(|it| secret_mark_name(it).is_ok_and(|it| it == *mark)));
    };
    match registry.log(Log::Secrets, Span::Prefix(prefix), 0, note).await {
        Ok(()) | Err(Error::Refused(Refusal::NotUpgraded)) => Ok(releases),
        Err(error) => Err(registry::failed(error)),
    }
}

/// Where a channel points, unless it was rolled back: to what it had held before, or from something
/// that was published later. What it left may have been secret, and the next build would be so too.
async fn newest_in_place(registry: &RegistryClient, channel: &Name) -> Result<Option<Name>> {
    let (mut held, mut current) = (HashMap::new(), None);
    let visit = |entry, ChannelMove { from, to, .. }| {
        current = to.clone().filter(|to| !held.contains_key(to));
        held.extend(from.into_iter().chain(to).map(|name| (name, entry)));
    };
    registry.channel_log(Span::One(channel.clone()), visit).await.map_err(registry::failed)?;
    let first = async |name| {
        Ok::<_, anyhow::Error>(
            registry.known(name).await.map_err(registry::failed)?.map(|it| it.first),
        )
    };
    let Some(name) = &current else { return Ok(None) };
    let published = first(name).await?;
    for (other, _) in held.iter().filter(|(_, entry)| Some(**entry) > published) {
        if first(other).await? > published {
            return Ok(None);
        }
    }
    Ok(current.clone())
}

/// The refusal, on account of the release `secret`.
fn would_disclose(secret: &Name) -> anyhow::Error {
    anyhow!(
        "{secret} is a secret release, and anyone could read this one; add --secret, or --public \
         if you mean it to be public"
    )
}

/// What the names of releases show, retired ones included.
#[derive(Default)]
struct Releases(HashMap<Name, Signs>);

#[derive(Default)]
struct Signs {
    /// The catalogue position of its manifest.
    position: u64,
    has_mark: bool,
    has_delta_from_nothing: bool,
    has_own_file: bool,
}

impl Releases {
    /// Names must come in byte order, which puts a release before all that is under it.
    fn see(&mut self, Known { binding, first, .. }: &Known) {
        let name = &binding.name;
        for release in name.folders() {
            let Some(signs) = self.0.get_mut(&release) else { continue };
            if release.join(STATE_FOLDER).is_ok_and(|parts| name.is_under(&parts)) {
                signs.has_mark |= secret_mark_name(&release).is_ok_and(|it| it == *name);
                signs.has_delta_from_nothing |=
                    delta_name(&release, None).is_ok_and(|it| it == *name);
            } else {
                // A release's own files are bound before its manifest.
                signs.has_own_file |= *first < signs.position;
            }
        }
        if binding.kind == Kind::Release {
            self.0.insert(name.clone(), Signs { position: *first, ..Signs::default() });
        }
    }

    /// Version 0.2.0 left no mark, but its secret releases have a delta from nothing and no files.
    fn secret(&self) -> impl Iterator<Item = &Name> {
        let is_secret = |it: &Signs| it.has_mark || (it.has_delta_from_nothing && !it.has_own_file);
        self.0.iter().filter(move |(_, signs)| is_secret(signs)).map(|(name, _)| name)
    }
}
