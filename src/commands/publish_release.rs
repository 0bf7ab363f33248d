//! What `ridgeline publish` does for a release: its blocks, its deltas and its secret.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, bail};
use indicatif::DecimalBytes;
use ridgeline_config::Config;
use ridgeline_draft::{Access, Bytes, Draft, Options, Part, Stage};
use ridgeline_durable::blocking;
use ridgeline_install::{DiskCost, Error, Release};
use ridgeline_proof::catalogue::ChannelMove;
use ridgeline_proof::{Hash, Kind, Name};
use ridgeline_publisher::channel::has_parts;
use ridgeline_publisher::{DeltaPremise, Item, Publisher};
use ridgeline_registry_client::{Form, NameState, Refusal, Secrecy, Span, Statement};
use ridgeline_release::ancestors::{self, Mark};
use ridgeline_release::{
    DraftError, Listing, Manifest, ManifestError, Secret, ancestors_name, delta_name, is_short_cut,
    reclaimed_name,
};
use serde::Serialize;

use super::published::Releases;
use super::{lineage, paywall, secret, update};
use crate::exit::Exit;
use crate::registry;

#[derive(clap::Args)]
pub struct ReleaseArgs {
    /// Also publish a delta from this release, besides the channel's. May be repeated
    #[arg(long, value_name = "RELEASE")]
    pub delta_from: Vec<Name>,
    /// Publish no delta from the channel's release, and do not read that release
    #[arg(long)]
    no_delta: bool,
    /// Encrypt content and file names with the secret in this file (see `secret new`)
    // It keeps a build from whoever lacks the secret, and costs at most 0.5% more bytes, or the
    // whole manifest for a short range. Off, because browsers and players without the secret can
    // then read nothing. Turn it on for paid builds, and for preloads before a launch. See
    // journal/deltas-and-secrets.md.
    #[arg(long, value_name = "FILE")]
    pub secret: Option<PathBuf>,
    /// Confirm a public release or file that follows a secret one
    // It has no gain to measure. Off, because a forgotten `--secret` would publish the build for
    // good. Turn it on when a secret game is meant to become public. See
    // journal/bugs/forgotten-secret-published-in-the-clear.md.
    #[arg(long, conflicts_with = "secret")]
    public: bool,
    /// The secret of a release to make a delta from, if it has another. May be repeated
    #[arg(long, value_name = "FILE")]
    previous_secret: Vec<PathBuf>,
    /// The previous release's build, or an install of it. What is there is not downloaded to make the delta
    #[arg(long, value_name = "FOLDER")]
    previous_folder: Option<PathBuf>,
}

/// What is being published, and where to.
pub struct Job<'a> {
    pub config: &'a Config,
    pub publisher: &'a Publisher,
    pub patience: Duration,
    pub name: &'a Name,
    pub channel: Option<&'a Name>,
    pub listing: Listing,
    pub single_file: bool,
    pub allow_kind_change: bool,
    pub making: Making,
}

/// How much of a release to make from its sources.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Making {
    /// What is not published yet, under this name or another.
    WhatIsNew,
    /// All that its first publish made, so that lost trees can be sent again.
    Everything,
    /// The same with blocks of its own, for an origin group that has nothing to copy them from.
    Afresh,
}

/// A release's items. They last as long as the draft.
pub struct Prepared {
    pub parts: Vec<Item>,
    pub manifest: Item,
    pub manifest_digest: Hash,
    pub summary: Summary,
    pub premises: Vec<DeltaPremise>,
    /// Those to note in the signing record, since they have to do with files that are shipped once.
    pub own_releases: Vec<Mark>,
    pub draft: Draft,
}

/// What a release holds, and about what its players will download.
#[derive(Serialize)]
pub struct Summary {
    #[serde(skip)]
    pub files: usize,
    #[serde(skip)]
    pub bytes: u64,
    install_bytes: u64,
    updates: Vec<Update>,
}

#[derive(Serialize)]
struct Update {
    from: Name,
    bytes: u64,
    #[serde(flatten)]
    disk: DiskCost,
}

impl Summary {
    /// The releases that it has a delta from.
    pub fn delta_bases(&self) -> Vec<Name> {
        self.updates.iter().map(|update| update.from.clone()).collect()
    }

    /// One line for people.
    pub fn costs(&self) -> String {
        let update =
            |it: &Update| format!("{} to update from {}, ", DecimalBytes(it.bytes), it.from);
        let updates: String = self.updates.iter().map(update).collect();
        let disk = |Update { from, disk, .. }: &Update| {
            let written = DecimalBytes(disk.bytes_written);
            let room = DecimalBytes(disk.bytes_of_room);
            format!("; from {from} they will write {written} and need {room} free")
        };
        let disks: String = self.updates.iter().map(disk).collect();
        format!(
            "players will download about {updates}{} to install{disks}",
            DecimalBytes(self.install_bytes)
        )
    }
}

impl ReleaseArgs {
    /// A secret file is published as a release of one file. `None` for a file that is not secret.
    pub fn listing_of_file(&self, path: &Path) -> Result<Option<Listing>> {
        if self.secret.is_none() && !self.delta_from.is_empty() {
            return Err(Exit::Usage.because(anyhow!("--delta-from needs a folder to publish")));
        }
        Ok(self.secret.as_ref().map(|_| Listing::of_file(path)).transpose()?)
    }

    /// What these options say of a publish.
    pub fn statement(&self, name: &Name, form: Form) -> Statement {
        Statement {
            secrecy: if self.secret.is_some() { Secrecy::Secret } else { Secrecy::Public },
            is_confirmed_public: self.public,
            ..Statement::new(name.clone(), form)
        }
    }

    /// Every secret that was given, the release's own first.
    pub fn secrets(&self) -> Result<Vec<Secret>> {
        let files = self.secret.iter().chain(&self.previous_secret);
        Ok(files.map(|file| Secret::load(file)).collect::<Result<_, _>>()?)
    }

    /// Makes all that the release consists of. `show` hears of progress.
    pub async fn prepare(
        &self,
        job: Job<'_>,
        show: impl Fn(&'static str, u64, u64) + Send + Sync + 'static,
    ) -> Result<Prepared> {
        let secret = secret::load(self.secret.as_deref())?;
        if let Some(folder) = self.previous_folder.as_ref().filter(|folder| !folder.is_dir()) {
            return Err(Exit::Usage
                .because(anyhow!("--previous-folder: {} is no folder", folder.display())));
        }
        job.check_reclaimed().await?;
        let mut bases = Bases { job: &job, secrets: self.secrets()?, releases: None };
        let mut previous =
            if self.no_delta { None } else { bases.of_channel(secret.as_ref()).await? };
        previous.iter().try_for_each(|it| job.check_kind(it))?;
        match &previous {
            Some(previous) => job.check_parts(previous)?,
            None => job.check_marked_parts().await?,
        }
        let mut premises = Vec::new();
        if let Some(base) = &previous {
            match paywall::check_delta(job.publisher, base.name(), job.name).await? {
                Ok(premise) => premises.push(premise),
                Err(why) => {
                    tracing::warn!("there will be no delta: {why:#}");
                    previous = None;
                }
            }
        }
        let mut others = Vec::<Release>::new();
        for name in &self.delta_from {
            if name == job.name || name.publisher() != job.name.publisher() {
                let cause = anyhow!("--delta-from takes another release of the same publisher");
                return Err(Exit::Usage.because(cause));
            }
            if previous.iter().chain(&others).all(|known| known.name() != name) {
                premises.push(paywall::check_delta(job.publisher, name, job.name).await??);
                let base = bases.open(name).await?.map_err(explain);
                others.push(base.with_context(|| format!("cannot make a delta from {name}"))?);
            }
        }
        if !others.is_empty() && job.channels_release().await?.is_none() {
            others.iter().try_for_each(|it| job.check_parts(it))?;
        }

        let progress = Arc::new(move |stage, done, total| match stage {
            Stage::Scanning => show("scanning", done, total),
            Stage::Compressing => show("compressing", done, total),
            Stage::Downloading => show("downloading", done, total),
            Stage::Comparing => show("comparing", done, total),
        });
        let paid = premises.iter().filter(|premise| paywall::access(premise) == Access::Paid);
        let paid_bases = paid.map(|premise| premise.base.clone()).collect();
        let previous_folder = self.previous_folder.clone();
        let options =
            Options { secret, single_file: job.single_file, paid_bases, previous_folder, progress };
        // Blocks are taken on trust, so not from a release that another key, perhaps a thief's, signed.
        let lender =
            previous.iter().chain(&others).find(|it| it.key() == job.publisher.key()).cloned();
        let lender = lender.filter(|_| job.making != Making::Afresh);
        let (mut bases, previous) = (Vec::new(), previous.filter(|it| it.name() != job.name));
        for base in previous.iter().chain(&others) {
            if job.is_due(delta_name(job.name, Some(base.name()))?).await? {
                bases.push(base.clone());
            }
        }
        let mut draft = job.draft(lender, &bases, options).await?;

        let manifest_digest = Hash::of(&draft.published_manifest);
        let ships_once = draft.manifest().shipped_once().next().is_some();
        let mut own_releases = Vec::from_iter(ships_once.then(|| ancestors::mark(manifest_digest)));
        if let Some(base) = previous.iter().chain(&others).next()
            && job.is_due(ancestors_name(job.name)?).await?
        {
            let earlier = base.ancestors().await.unwrap_or_default();
            let names = [vec![base.name().clone()], earlier].concat();
            let marks = job.marks(base, draft.manifest(), &names).await?;
            draft.add_ancestors_with_marks(&names, &marks)?;
            // A list that is made again may be another machine's.
            if job.making == Making::WhatIsNew {
                own_releases.extend(marks);
            }
        }
        previous.iter().chain(&others).take(1).for_each(|base| job.warn_of_dropped_marks(base));
        let taken = job.taken(&draft.parts).await?;
        draft.parts.retain(|it| !taken.contains(&it.name));
        let mut updates = Vec::new();
        for (base, bytes) in bases.iter().zip(std::mem::take(&mut draft.update_bytes)) {
            let from = base.name().clone();
            match bytes {
                Ok(_) if taken.contains(&delta_name(job.name, Some(&from))?) => tracing::warn!(
                    "there will be no delta from {from}, since its name is bound to one that was made \
                     otherwise; `retire --undo` or `key resign` may bring that one back"
                ),
                Ok(bytes) => {
                    let [old, new] = [base.manifest(), draft.manifest()].map(Arc::clone);
                    let disk = blocking(move || DiskCost::between(&old, &new)).await;
                    warn_of_shifts(&from, &disk.shifted);
                    updates.push(Update { from, bytes, disk });
                }
                Err(error) if !self.delta_from.contains(&from) => skip(&from, &error),
                Err(error) => return Err(update::failed(error)),
            }
        }
        let parts = job.items(std::mem::take(&mut draft.parts)).await?;
        let manifest = Item::bytes(job.name.clone(), std::mem::take(&mut draft.published_manifest));
        let summary = Summary {
            files: draft.manifest().files().count(),
            bytes: draft.manifest().files().map(|(_, content)| content.length()).sum(),
            install_bytes: draft.install_bytes,
            updates,
        };
        Ok(Prepared {
            parts,
            manifest: manifest.of_kind(Kind::Release),
            manifest_digest,
            summary,
            premises,
            own_releases,
            draft,
        })
    }
}

impl Job<'_> {
    /// A delta that is to be mended must come out as it did at first, though its base may have become
    /// free since. So one that differs is made again the other way.
    async fn draft(
        &self,
        lender: Option<Release>,
        bases: &[Release],
        mut options: Options,
    ) -> Result<Draft> {
        let make = |options| {
            Draft::make(
                self.listing.clone(),
                self.name.clone(),
                lender.clone(),
                bases.to_vec(),
                options,
            )
        };
        let draft = make(options.clone()).await.map_err(draft_failed)?;
        if self.making == Making::WhatIsNew {
            return Ok(draft);
        }
        let taken = self.taken(&draft.parts).await?;
        let mut differing = BTreeSet::new();
        for base in bases {
            let delta = delta_name(self.name, Some(base.name()))?;
            if taken.contains(&delta) && is_served(self.publisher, delta).await? {
                differing.insert(base.name().clone());
            }
        }
        if differing.is_empty() {
            return Ok(draft);
        }
        drop(draft);
        options.paid_bases = &options.paid_bases ^ &differing;
        make(options).await.map_err(draft_failed)
    }

    /// What the list of the ancestors `names` vouches for. One that was published with the release comes out
    /// the same again on any machine, since its tree may need mending. Any other may be a thief's.
    async fn marks(
        &self,
        base: &Release,
        manifest: &Manifest,
        names: &[Name],
    ) -> Result<Vec<Mark>> {
        let mut marks = lineage::marks_after(base, manifest).await.unwrap_or_default();
        if marks.is_empty() {
            return Ok(marks);
        }
        let own = lineage::count_own(&marks, base, self.publisher).await?;
        let mut published = None;
        if let [NameState::Bound(old) | NameState::Retired(old)] =
            &self.states(&[ancestors_name(self.name)?]).await?[..]
        {
            let digest =
                |count: usize| Hash::of(&ancestors::encode_with_marks(names, &marks[..count]));
            published = [0, 1, marks.len()].into_iter().find(|count| digest(*count) == old.digest);
        }
        let count = match published {
            Some(count) if count <= own || self.mends_own_list().await? => count,
            _ => own,
        };
        marks.truncate(count);
        Ok(marks)
    }

    /// Whether this makes everything again, and the list of ancestors came with the release itself.
    async fn mends_own_list(&self) -> Result<bool> {
        if self.making != Making::Everything {
            return Ok(false);
        }
        let names = [self.name.clone(), ancestors_name(self.name)?];
        let records = self.publisher.registry().records(&names).await.map_err(registry::failed)?;
        Ok(matches!(&records[..], [Some(release), Some(list)] if release.id == list.id))
    }

    /// Refuses a rerun that would add a list of reclaimed files, or leave one in force. Another list is refused as
    /// any other part is.
    async fn check_reclaimed(&self) -> Result<()> {
        // Only a file of parts makes one, and a release with other parts is refused anyway.
        let list =
            reclaimed_name(self.name).ok().filter(|_| self.listing.outline().parts().is_some());
        let Some(list) = list else { return Ok(()) };
        let states = self.states(&[self.name.clone(), list.clone()]).await?;
        let differs = match (&states[..], self.listing.reclaimed().is_empty()) {
            ([NameState::Bound(_) | NameState::Retired(_), NameState::Unknown], false) => true,
            ([_, NameState::Retired(_)], true) => true,
            ([_, NameState::Bound(_)], true) => is_served(self.publisher, list).await?,
            _ => false,
        };
        if differs {
            bail!(
                "{} was published with another `reclaim`, and a name never changes; use a new one",
                self.name
            );
        }
        Ok(())
    }

    /// Says so if `base` ships a file once that this ships as any other, and does not reclaim.
    fn warn_of_dropped_marks(&self, base: &Release) {
        let outline = self.listing.outline();
        let is_left_to_players = |path: &&str| {
            outline.position(path).is_some_and(|entry| {
                outline.ships_as_any_file(path)
                    && self.listing.reclaimed().binary_search(&(entry as u32)).is_err()
            })
        };
        if let Some(path) = base.manifest().shipped_once().find(is_left_to_players) {
            tracing::warn!(
                "{} shipped {path:?} once, so players who have changed it keep theirs; to replace \
                 those too, list it under `reclaim` in the file of --parts",
                base.name()
            );
        }
    }

    /// Refuses a release that has lost the parts of the one before it.
    fn check_parts(&self, before: &Release) -> Result<()> {
        if self.may_forget_parts() && before.manifest().parts().is_some() {
            return Err(forgotten_parts(before.name()));
        }
        Ok(())
    }

    /// The same for a channel whose release has not been read.
    async fn check_marked_parts(&self) -> Result<()> {
        let client = self.publisher.registry();
        if self.may_forget_parts()
            && let Some(before) = self.channels_release().await?
            && has_parts(client, &before).await.map_err(registry::failed)? == Some(true)
        {
            return Err(forgotten_parts(&before));
        }
        Ok(())
    }

    fn may_forget_parts(&self) -> bool {
        self.listing.outline().parts().is_none()
            && !self.allow_kind_change
            && self.making == Making::WhatIsNew
    }

    /// The registry cannot tell whether a secret from before version 0.4 is a file. Its manifest can.
    fn check_kind(&self, previous: &Release) -> Result<()> {
        let is_change = previous.manifest().layout().single_file != self.single_file;
        match self.channel.cloned().filter(|_| self.making == Making::WhatIsNew) {
            Some(channel) if is_change && !self.allow_kind_change => {
                let (from, to) = (previous.name().clone(), self.name.clone());
                Err(registry::failed(Refusal::KindChange { channel, from, to }))
            }
            _ => Ok(()),
        }
    }

    async fn states(&self, names: &[Name]) -> Result<Vec<NameState>> {
        self.publisher.registry().look_up_to_bind(names).await.map_err(registry::failed)
    }

    async fn channels_release(&self) -> Result<Option<Name>> {
        let Some(channel) = self.channel else { return Ok(None) };
        Ok(self.publisher.registry().see_channel(channel).await.map_err(registry::failed)?.release)
    }

    /// Where the channel was before it first pointed to this release, or else where it is.
    async fn first_base(&self) -> Result<Option<Name>> {
        let Some(channel) = self.channel else { return Ok(None) };
        let mut base = None;
        let note = |_, moved: ChannelMove| {
            if moved.to.as_ref() == Some(self.name) {
                base.get_or_insert(moved.from);
            }
        };
        let log = self.publisher.registry().channel_log(Span::One(channel.clone()), note);
        log.await.map_err(registry::failed)?;
        match base {
            Some(base) => Ok(base),
            None => self.channels_release().await,
        }
    }

    /// Whether to make the part that has this name.
    async fn is_due(&self, name: Name) -> Result<bool> {
        Ok(self.making != Making::WhatIsNew || !is_served(self.publisher, name).await?)
    }

    /// The short cuts whose names are bound to other bytes. A name never changes, and players do
    /// without them.
    async fn taken(&self, parts: &[Part]) -> Result<Vec<Name>> {
        let mut taken = Vec::new();
        for Part { name, bytes } in
            parts.iter().filter(|it| is_short_cut(self.name, &it.name)).cloned()
        {
            if let [NameState::Bound(old) | NameState::Retired(old)] =
                &self.states(std::slice::from_ref(&name)).await?[..]
                && blocking(move || bytes.digest()).await? != Some(old.digest)
            {
                taken.push(name);
            }
        }
        Ok(taken)
    }

    /// What is published already under another name is copied by the origins, and not read here.
    async fn items(&self, parts: Vec<Part>) -> Result<Vec<Item>> {
        let originals: Vec<_> =
            parts.iter().filter_map(|part| part.bytes.original()).cloned().collect();
        let mut states = self.states(&originals).await?.into_iter();
        let item = |Part { name, bytes }| {
            let state = bytes.original().and_then(|_| states.next());
            Ok(match (bytes, state) {
                (Bytes::Build { digest, .. }, Some(NameState::Bound(original)))
                    if original.digest == digest && self.making == Making::WhatIsNew =>
                {
                    Item::copy(name, original)
                }
                (Bytes::Published(_), Some(NameState::Bound(original))) => {
                    Item::copy(name, original)
                }
                (Bytes::Published(original), _) => {
                    bail!("{original} is gone; publish with --no-delta")
                }
                (Bytes::Build { path, digest, segments: Some(segments), .. }, _) => {
                    Item::path(name, path)
                        .expecting(digest)
                        .hashed_as(segments.length, segments.hashes)
                }
                (Bytes::Build { path, digest, .. }, _) => Item::path(name, path).expecting(digest),
                (Bytes::Temporary(path), _) => Item::path(name, path),
                (Bytes::Memory(bytes), _) => Item::bytes(name, bytes),
            })
        };
        parts.into_iter().map(item).collect()
    }
}

/// Whether a name is live under a valid key.
pub async fn is_served(publisher: &Publisher, name: Name) -> Result<bool> {
    let outlook = publisher.registry().outlook(Vec::new(), &[name]).await;
    let outlook = outlook.map_err(registry::failed)?;
    let [NameState::Bound(binding)] = &outlook.states[..] else { return Ok(false) };
    Ok(!outlook.tables.is_revoked(binding.key))
}

/// The releases to make deltas from. A publish that needs none needs no edge.
struct Bases<'a> {
    job: &'a Job<'a>,
    secrets: Vec<Secret>,
    releases: Option<Releases>,
}

impl Bases<'_> {
    /// The outer error says that the settings list no edge.
    async fn open(&mut self, name: &Name) -> Result<Result<Release, Error>> {
        let Job { config, patience, .. } = self.job;
        let releases = match &self.releases {
            Some(releases) => releases,
            None => {
                let key = config.find_key(self.job.publisher.key())?;
                self.releases.insert(Releases::new(config, key, *patience, self.secrets.clone())?)
            }
        };
        Ok(releases.open(name).await)
    }

    /// The release that the channel points to. One that cannot be downloaded, such as a thief's
    /// whose key is revoked, must not stop the publish that replaces it.
    async fn of_channel(&mut self, secret: Option<&Secret>) -> Result<Option<Release>> {
        let name = match self.job.making {
            Making::WhatIsNew => self.job.channels_release().await?,
            Making::Everything | Making::Afresh => self.job.first_base().await?,
        };
        let Some(mut name) = name else { return Ok(None) };
        let mut opened = self.open(&name).await;
        // A rerun gets the same blocks only from the release itself, or from its first base.
        if name == *self.job.name
            && matches!(&opened, Ok(Err(error)) if !matches!(error, Error::Manifest(_)))
            && let Some(base) = self.job.first_base().await?
        {
            opened = self.open(&base).await;
            name = base;
        }
        let is_secret = match &opened {
            Ok(Ok(base)) => base.secret().is_some(),
            Ok(Err(Error::Manifest(ManifestError::NoSecret | ManifestError::WrongSecret))) => true,
            _ => false,
        };
        match opened {
            _ if is_secret && secret.is_none() => {
                tracing::warn!("there will be no delta: {}", DraftError::SecretBase(name));
            }
            Ok(Ok(release)) => return Ok(Some(release)),
            Ok(Err(Error::NotARelease(_))) => {}
            Ok(Err(error @ Error::Manifest(ManifestError::WrongSecret))) => {
                let what = format!("cannot make a delta from {name} (--no-delta does without)");
                return Err(explain(error).context(what));
            }
            Ok(Err(error)) => skip(&name, &error),
            Err(error) => skip(&name, &error),
        }
        Ok(None)
    }
}

fn forgotten_parts(before: &Name) -> anyhow::Error {
    anyhow!(
        "{before} has parts, and every player would get all of this release; give --parts, or \
         --allow-kind-change if that is intended"
    )
}

fn warn_of_shifts(base: &Name, shifted: &[String]) {
    if let Some(first) = shifted.first() {
        tracing::warn!(
            "players of {base} must rewrite all of {first:?} ({} such in all) though little in it \
             is new, because its bytes have moved. If you pad a pack's assets so that they keep their \
             offsets, and add new ones at its end, it is patched in place",
            shifted.len()
        );
    }
}

fn skip(base: &Name, why: &dyn std::fmt::Display) {
    tracing::warn!(
        "there will be no delta from {base}; to add it, publish again with --delta-from: {why}"
    );
}

/// Gives a draft's error its exit code.
pub fn draft_failed(error: DraftError) -> anyhow::Error {
    match error {
        DraftError::SecretBase(_) => Exit::Usage.because(error),
        error => error.into(),
    }
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Manifest(ManifestError::NoSecret | ManifestError::WrongSecret) => {
            Exit::Usage.because(anyhow!("it has another secret; give that with --previous-secret"))
        }
        error => update::failed(error),
    }
}
