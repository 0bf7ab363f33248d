//! Withdrawing names and bringing them back, so that no live release ever lacks a file.
//!
//! The registry reads no manifests. It knows only that a release's files are under its name and are
//! bound before it, so a release *may need* every such name. Releases can be nested, and share files.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use ridgeline_client::Client;
use ridgeline_config::Config;
use ridgeline_proof::limits::REVOCATION_WINDOW;
use ridgeline_proof::{Binding, Kind, Name, Tables};
use ridgeline_publisher::{Error, Evidence, Origins, files_in, published_with};
use ridgeline_registry_client::limits::name_batches;
use ridgeline_registry_client::{
    Error as RegistryError, Known, Life, NameState, Refusal, RegistryClient, Span,
};
use ridgeline_release::{Manifest, STATE_FOLDER, is_short_cut};

use crate::exit::Exit;
use crate::listing::is_internal;
use crate::registry::failed;

/// Takes out of `chosen` what a channel points to, and the files that a release which stays live may
/// need. Returns the reason for each.
pub async fn spare_needed(
    config: &Config,
    client: &RegistryClient,
    tables: &Tables,
    chosen: &mut Vec<Known>,
) -> Result<Vec<Refusal>> {
    let targets: HashMap<_, _> = tables.channels.rows().map(|it| (&it.release, it)).collect();
    let mut spared = Vec::new();
    for known in chosen.extract_if(.., |it| targets.contains_key(&it.binding.name)) {
        let channel = targets[&known.binding.name].channel.clone();
        spared.push(Refusal::InUse { name: known.binding.name, channel });
    }
    for release in releases_over(client, chosen).await?.iter().filter(|it| it.life == Life::Live) {
        backdate(client, release, chosen).await?;
        let name = &release.binding.name;
        let is_live_file = |it: &Known| {
            (it.life, it.binding.kind) == (Life::Live, Kind::File) && it.binding.name.is_under(name)
        };
        // A thief may have put names there before the owner's release. Only the manifest can tell.
        let is_suspect = |it: &Known| {
            tables.is_revoked(it.binding.key) && !tables.is_revoked(release.binding.key)
        };
        let is_older = |it: &Known| it.first < release.first;
        let mut listed = None;
        if chosen.iter().any(|it| is_live_file(it) && is_suspect(it) && is_older(it)) {
            listed = listed_files(config, name).await.ok();
        }
        let is_needed = |it: &Known| {
            let is_own = is_internal(name, &it.binding.name);
            let is_listed = listed.as_ref().is_none_or(|all| all.contains(&it.binding.name));
            if is_suspect(it) {
                is_older(it) && (is_own || is_listed) && !is_short_cut(name, &it.binding.name)
            } else {
                is_older(it) || is_own
            }
        };
        for file in chosen.extract_if(.., |it| is_live_file(it) && is_needed(it)) {
            spared.push(Refusal::PartOfRelease { name: file.binding.name, release: name.clone() });
        }
    }
    Ok(spared)
}

/// The releases, in any state, that some of `chosen` are under, and that are not chosen themselves.
pub async fn releases_over(client: &RegistryClient, chosen: &[Known]) -> Result<Vec<Known>> {
    let mut folders: BTreeSet<_> = chosen.iter().flat_map(|it| it.binding.name.folders()).collect();
    for known in chosen {
        folders.remove(&known.binding.name);
    }
    let mut releases = Vec::new();
    for state in client.look_up(&Vec::from_iter(folders)).await.map_err(failed)? {
        if let NameState::Bound(it) | NameState::Retired(it) = state
            && let Binding { name, kind: Kind::Release, .. } = it
        {
            releases.extend(client.known(&name).await.map_err(failed)?);
        }
    }
    Ok(releases)
}

/// Gives those of `files` that were freed, and then bound to the same content again, the position that
/// they had when `release` was bound. They are no newer than it for that.
pub async fn backdate(client: &RegistryClient, release: &Known, files: &mut [Known]) -> Result<()> {
    let folder = &release.binding.name;
    let is_later = |it: &&mut Known| {
        let name = &it.binding.name;
        it.first > release.first && name.is_under(folder) && !is_internal(folder, name)
    };
    let mut later: HashMap<_, _> =
        files.iter_mut().filter(is_later).map(|it| (it.binding.name.clone(), it)).collect();
    if later.is_empty() {
        return Ok(());
    }
    let note = |then: Known| {
        if let Some(now) = later.get_mut(&then.binding.name)
            && now.binding.same_content(&then.binding)
        {
            now.first = then.first;
        }
    };
    let span = Span::Prefix(format!("{folder}/"));
    match client.survey_between(release.first..release.first, span, note).await {
        // A replica of version 0.2 knows no past.
        Ok(()) | Err(RegistryError::Refused(Refusal::NotUpgraded)) => Ok(()),
        Err(error) => Err(failed(error)),
    }
}

/// Those of the `doomed` files that a held release needs in order to come back, each with that release.
pub async fn needed_by_held(client: &RegistryClient, doomed: &[Known]) -> Result<Vec<Broken>> {
    let mut needed = Vec::new();
    for release in releases_over(client, doomed).await? {
        let Life::Held { .. } = release.life else { continue };
        let name = &release.binding.name;
        let may_need = |it: &&Known| {
            let is_part = it.first < release.first || is_internal(name, &it.binding.name);
            it.life != Life::Gone && it.binding.name.is_under(name) && is_part
        };
        let mut files = Vec::from_iter(doomed.iter().filter(may_need).cloned());
        keep_needed(client, &release, &mut files).await?;
        let broken = |it: Known| Broken { release: name.clone(), file: it.binding.name };
        needed.extend(files.into_iter().map(broken));
    }
    Ok(needed)
}

/// The blocks and deltas, in any state, of the retired releases that list one of the `doomed` files.
/// They have copies of its bytes, and without it their release cannot be brought back. Second come
/// those of the releases whose manifest cannot be read, which may have copies.
pub async fn copies(
    client: &RegistryClient,
    tables: &Tables,
    doomed: &[Known],
) -> Result<(Vec<Known>, Vec<Name>)> {
    let (mut copies, mut possible) = (Vec::new(), Vec::new());
    let own = HashSet::<_>::from_iter(withdrawal_order(doomed));
    for release in releases_over(client, doomed).await?.iter().filter(|it| it.life != Life::Live) {
        let (name, mut parts) = (&release.binding.name, Vec::new());
        let note = |it: Known| parts.extend((!own.contains(&it.binding.name)).then_some(it));
        let span = Span::Prefix(format!("{name}/{STATE_FOLDER}/"));
        client.survey(span, note).await.map_err(failed)?;
        if parts.is_empty() {
            continue;
        }
        match stored_files(client, tables, &release.binding).await {
            Ok(listed) if listed.is_disjoint(&own) => {}
            Ok(_) => copies.extend(parts),
            Err(error) => {
                parts.retain(|it| it.life != Life::Gone);
                if !parts.is_empty() {
                    tracing::warn!("cannot read the manifest of {name}: {error:#}");
                }
                possible.extend(parts.into_iter().map(|it| it.binding.name));
            }
        }
    }
    Ok((copies, possible))
}

/// Whether a name under a release is one of its files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Yes,
    No,
    /// Only the manifest could tell, and it cannot be read or trusted.
    Unsure,
}

/// What can be known of which names are a release's files.
pub struct Parts {
    release: Known,
    /// What the manifest lists, if it could be read.
    listed: Option<HashSet<Name>>,
    certain: HashSet<Name>,
    /// The names that the catalogue leaves in doubt, with their entries.
    pub unsure: HashMap<Name, u64>,
}

impl Parts {
    /// By the manifest, which must be served.
    pub async fn by_manifest(config: &Config, release: &Known) -> Result<Self> {
        Ok(Self::of(release, listed_files(config, &release.binding.name).await?))
    }

    /// By the manifest as origins have it. Under a revoked key it may list the owner's older names,
    /// so it only confirms those of which the catalogue has the `evidence` that they were bound with it.
    pub async fn by_origins(
        client: &RegistryClient,
        release: &Known,
        evidence: Evidence,
    ) -> Result<Self> {
        let (mut parts, mut under) = (Self::of(release, HashSet::new()), Vec::new());
        let Binding { name, kind: Kind::Release, key, .. } = &release.binding else {
            return Ok(parts);
        };
        let tables = client.tables().await.map_err(failed)?;
        match stored_files(client, &tables, &release.binding).await {
            Ok(listed) if !tables.is_revoked(*key) => return Ok(Self::of(release, listed)),
            Ok(listed) => parts = Self::of(release, listed),
            Err(error) => {
                tracing::warn!("cannot read the manifest of {name}: {error:#}");
                parts.listed = None;
            }
        }
        let span = Span::Prefix(format!("{name}/"));
        client.survey(span, |known| under.push(known)).await.map_err(failed)?;
        parts.certain = &parts.certain & &published_with(release, &under, evidence);
        backdate(client, release, &mut under).await?;
        // A release is bound after its files, so a later name is none of them.
        under.retain(|it| it.first < release.first && parts.judge(it) != Part::Yes);
        parts.unsure = under.into_iter().map(|it| (it.binding.name, it.first)).collect();
        Ok(parts)
    }

    fn of(release: &Known, listed: HashSet<Name>) -> Self {
        let (release, certain) = (release.clone(), listed.clone());
        Self { release, listed: Some(listed), certain, unsure: HashMap::new() }
    }

    /// Whether the manifest lists a name, or could not be read.
    pub fn may_list(&self, name: &Name) -> bool {
        self.listed.as_ref().is_none_or(|all| all.contains(name))
    }

    /// Judges any name. The release is a part of itself.
    pub fn judge(&self, known: &Known) -> Part {
        let (release, name) = (&self.release.binding.name, &known.binding.name);
        if name == release || is_internal(release, name) || self.certain.contains(name) {
            return Part::Yes;
        }
        if self.unsure.contains_key(name) { Part::Unsure } else { Part::No }
    }
}

/// The names of a release's files, by its manifest on an edge.
async fn listed_files(config: &Config, release: &Name) -> Result<HashSet<Name>> {
    let unread = |error: ridgeline_client::Error| Exit::from(error.status()).because(error);
    let player = Client::new(ridgeline_client::Config::of(config)?).map_err(unread)?;
    let mut reader = player.get(release).await.map_err(unread)?;
    let mut bytes = Vec::new();
    while let Some(chunk) = reader.next().await.map_err(unread)? {
        bytes.extend_from_slice(&chunk.bytes);
        Manifest::check_length(bytes.len() as u64)?;
    }
    Ok(files_in(release, &bytes))
}

/// The same, by its manifest on an origin.
async fn stored_files(
    client: &RegistryClient,
    tables: &Tables,
    release: &Binding,
) -> Result<HashSet<Name>> {
    let origins = Origins::new(client.identity(), tables, &release.name.publisher())?;
    Ok(origins.files_of(release).await?)
}

/// Drops from `files` the neighbours of a release. With no manifest to read, it may need them all.
pub async fn keep_needed(
    client: &RegistryClient,
    release: &Known,
    files: &mut Vec<Known>,
) -> Result<()> {
    let is_own = |it: &Known| is_internal(&release.binding.name, &it.binding.name);
    if !files.iter().all(is_own) {
        let tables = client.tables().await.map_err(failed)?;
        if let Ok(listed) = stored_files(client, &tables, &release.binding).await {
            files.retain(|it| is_own(it) || listed.contains(&it.binding.name));
        }
    }
    Ok(())
}

/// The names in the order in which to withdraw them: releases before files.
pub fn withdrawal_order(chosen: &[Known]) -> Vec<Name> {
    let of_kind = |kind| chosen.iter().filter(move |it| it.binding.kind == kind);
    of_kind(Kind::Release).chain(of_kind(Kind::File)).map(|it| it.binding.name.clone()).collect()
}

/// A held release that cannot come back, and a file that it would lack.
pub struct Broken {
    pub release: Name,
    pub file: Name,
}

impl std::fmt::Display for Broken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}, which would lack {}", self.release, self.file)
    }
}

/// Makes `chosen` fit to be restored. Each release gets the held files that it may need. One that
/// has lost a file, or needs one that `can_return` refuses, is taken out with what is under it.
pub async fn make_whole(
    client: &RegistryClient,
    chosen: &mut Vec<Known>,
    can_return: impl Fn(&Binding) -> bool,
) -> Result<Vec<Broken>> {
    let (mut broken, mut needed) = (Vec::new(), HashMap::new());
    for release in chosen.iter().filter(|it| it.binding.kind == Kind::Release) {
        let is_lost = |it: &Known| it.life == Life::Gone || !can_return(&it.binding);
        let mut absent = absent_files(client, release).await?;
        absent.retain(|it| !(is_lost(it) && is_short_cut(&release.binding.name, &it.binding.name)));
        match absent.iter().find(|it| is_lost(it)) {
            Some(Known { binding, .. }) => broken
                .push(Broken { release: release.binding.name.clone(), file: binding.name.clone() }),
            None => needed.extend(absent.into_iter().map(|it| (it.binding.name.clone(), it))),
        }
    }
    let left: HashSet<_> = broken.iter().map(|it| &it.release).collect();
    chosen.retain(|Known { binding: Binding { name, kind, .. }, .. }| {
        let is_left = match kind {
            Kind::Release => left.contains(name),
            Kind::File => name.folders().any(|folder| left.contains(&folder)),
        };
        !is_left && !needed.contains_key(name)
    });
    chosen.extend(needed.into_values());
    chosen.sort_by(|one, other| one.binding.name.cmp(&other.binding.name));
    Ok(broken)
}

/// The files that a held release may need, and that are not live now. A freed one counts as gone.
async fn absent_files(client: &RegistryClient, release: &Known) -> Result<Vec<Known>> {
    let Life::Held { position: retired, .. } = release.life else { return Ok(Vec::new()) };
    let (span, mut files) = (Span::Prefix(format!("{}/", release.binding.name)), HashMap::new());
    // An undo that a retire overtook has made it live, for a moment, without some of its files.
    let mut were_kept = HashSet::new();
    for end in [release.first, retired] {
        let note = |then: Known| {
            let name = &then.binding.name;
            if (then.life, then.binding.kind) == (Life::Live, Kind::File)
                && (then.first < release.first || files.contains_key(name))
            {
                were_kept.extend((end == retired).then(|| name.clone()));
                files.entry(name.clone()).or_insert(Known { life: Life::Gone, ..then });
            }
        };
        client.survey_between(0..end, span.clone(), note).await.map_err(failed)?;
    }
    let note = |now: Known| {
        let file = files.get_mut(&now.binding.name);
        if let Some(file) = file.filter(|it| it.binding.same_content(&now.binding)) {
            *file = now;
        }
    };
    client.survey(span, note).await.map_err(failed)?;
    let mut absent: Vec<_> = files.into_values().filter(|it| it.life != Life::Live).collect();
    // A release may have been published again without some of its first parts.
    absent.retain(|Known { binding: Binding { name, .. }, life, .. }| {
        let release = &release.binding.name;
        let is_spare =
            is_short_cut(release, name) || (*life == Life::Gone && is_internal(release, name));
        were_kept.contains(name) || !is_spare
    });
    keep_needed(client, release, &mut absent).await?;
    absent.sort_by_key(|it| it.first);
    Ok(absent)
}

/// Names that cannot come back, since too few origins have their bytes.
#[derive(Default)]
pub struct Unstored {
    pub names: Vec<Name>,
    /// Whether repair, or an origin that is down, cannot change that.
    pub is_lost: bool,
}

/// Takes such names out of `chosen`, with the releases over them. A restored registry may hold names
/// that origins have deleted.
pub async fn drop_unstored(origins: &Origins, chosen: &mut Vec<Known>) -> Result<Unstored, Error> {
    let bindings = Vec::from_iter(chosen.iter().map(|it| it.binding.clone()));
    let (names, is_lost) = match origins.check_stored(&bindings).await {
        Err(Error::Unstored { names, is_lost }) => (names, is_lost),
        checked => return checked.map(|()| Unstored::default()),
    };
    let hit: HashSet<_> = names.iter().flat_map(|it| it.folders().chain([it.clone()])).collect();
    let names = HashSet::<_>::from_iter(names);
    let is_hit = |Known { binding, .. }: &mut Known| match binding.kind {
        Kind::Release => hit.contains(&binding.name),
        Kind::File => names.contains(&binding.name),
    };
    Ok(Unstored {
        names: chosen.extract_if(.., is_hit).map(|it| it.binding.name).collect(),
        is_lost,
    })
}

/// Makes held names live again, under the keys that had signed them, and files before releases.
pub async fn restore(client: &RegistryClient, chosen: &[Known]) -> Result<()> {
    let mut names = withdrawal_order(chosen);
    names.reverse();
    client.restore(&names).await.map_err(failed)?;
    // A retire that ran meanwhile may have taken a file. From now on the registry refuses that.
    for release in chosen.iter().filter(|it| it.binding.kind == Kind::Release) {
        let absent = absent_files(client, release).await?;
        let (release, mut names) =
            (&release.binding.name, absent.iter().map(|it| &it.binding.name));
        if let Some(file) = names.rfind(|it| !is_short_cut(release, it)) {
            client.retire(std::slice::from_ref(release)).await.map_err(failed)?;
            anyhow::bail!("{release} stays retired, since {file} was retired meanwhile; try again");
        }
    }
    Ok(())
}

/// The bindings in the order in which to sign them again: files before releases.
pub fn signing_order<'a>(chosen: impl Iterator<Item = &'a Known>) -> Vec<Binding> {
    let mut bindings: Vec<_> = chosen.map(|it| it.binding.clone()).collect();
    bindings.sort_by_key(|it| it.kind == Kind::Release);
    bindings
}

/// Lets names that only revoked keys have signed be bound to other content.
pub async fn free(operator: &RegistryClient, tables: &Tables, chosen: &[Known]) -> Result<()> {
    check_revoked(tables, chosen)?;
    if !chosen.is_empty() {
        // The revocation may be only a moment old. A name must never have two meanings at once.
        tracing::warn!("waiting {REVOCATION_WINDOW:?}, until no relay can serve the old content");
        tokio::time::sleep(REVOCATION_WINDOW).await;
    }
    operator.free(&deletion_order(operator, chosen).await?).await.map_err(failed)
}

/// Withdraws names, and has origins delete them at once.
pub async fn purge(operator: &RegistryClient, chosen: &[Known]) -> Result<()> {
    operator.purge(&deletion_order(operator, chosen).await?).await.map_err(failed)
}

/// A rerun finds a release's files by its manifest. So if there will be several changes, this retires
/// the releases, and puts them last.
async fn deletion_order(operator: &RegistryClient, chosen: &[Known]) -> Result<Vec<Name>> {
    let mut names = withdrawal_order(chosen);
    if name_batches(&names).nth(1).is_some() {
        let releases = chosen.iter().filter(|it| it.binding.kind == Kind::Release).count();
        operator.retire(&names[..releases]).await.map_err(failed)?;
        names.rotate_left(releases);
    }
    Ok(names)
}

/// The deltas that the `withdrawn` releases gained after they were chosen. They can gain no more.
pub async fn late_parts(client: &RegistryClient, withdrawn: &[Known]) -> Result<Vec<Known>> {
    let mut late = Vec::new();
    let releases = withdrawn.iter().filter(|it| it.binding.kind == Kind::Release);
    for Known { binding, first, .. } in releases {
        let span = Span::Prefix(format!("{}/{STATE_FOLDER}/", binding.name));
        let note =
            |it: Known| late.extend((it.life == Life::Live && it.first > *first).then_some(it));
        client.survey_between(u64::MAX..u64::MAX, span, note).await.map_err(failed)?;
    }
    Ok(late)
}

/// Fails unless every name is under a revoked key.
pub fn check_revoked(tables: &Tables, chosen: &[Known]) -> Result<()> {
    match chosen.iter().map(|it| &it.binding).find(|binding| !tables.is_revoked(binding.key)) {
        Some(it) => Err(failed(Refusal::StillSigned { name: it.name.clone(), key: it.key })),
        None => Ok(()),
    }
}
