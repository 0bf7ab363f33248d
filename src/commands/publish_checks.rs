//! What `ridgeline publish` refuses before it reads the build, and the flags that allow it.

use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use ridgeline_durable::blocking;
use ridgeline_proof::{Hash, Kind, Name};
use ridgeline_publisher::{
    Build, BuildError, Error, Intent, Item, KeySearch, LooseFiles, Opened, Publisher, Rules,
    Searched,
};
use ridgeline_registry_client::{Form, NameState, Outlook, Refusal, RegistryClient};
use ridgeline_release::Manifest;

use super::paid_folders::check_channel;
use super::publish::failed;
use super::publish_release::ReleaseArgs;
use crate::exit::Exit;
use crate::registry;

// Each `allow` lets through a build that a check refuses, and has no gain to measure. They are off
// because such a build is usually a mistake, which reaches every player. Turn one on after reading
// the refusal, if the build is meant so. See journal/release-review.md.
#[derive(clap::Args)]
pub struct CheckArgs {
    /// Leave out paths of a folder that match this .gitignore pattern. May be repeated
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// Divide the release into the optional parts that this TOML file lists
    #[arg(long, value_name = "FILE")]
    parts: Option<PathBuf>,
    /// Allow a folder with no files, which empties every install that updates to it
    #[arg(long)]
    allow_empty: bool,
    /// Allow names that Windows cannot hold in a folder that has an .exe
    #[arg(long)]
    allow_non_windows_names: bool,
    /// Allow files that hold only 64 hex digits, as a secret's file may
    #[arg(long)]
    allow_hex_files: bool,
    /// Allow the channel to go from a release to a single file or the other way, from public to secret, or from parts to none
    #[arg(long)]
    pub allow_kind_change: bool,
}

/// What has passed the checks.
pub struct Checked {
    /// Unless it is a single file.
    pub build: Option<Arc<Build>>,
    pub outlook: Outlook,
    path: PathBuf,
    searched: Searched,
}

impl Checked {
    /// Checks the release `name` once it is `made`, and before the registry hears of its files. `digest` is
    /// that of its published manifest.
    pub fn check_made(&self, name: &Name, made: &Manifest, digest: Hash) -> Result<(), Error> {
        let source_of = |file: &str| {
            if self.build.is_some() { self.path.join(file) } else { self.path.clone() }
        };
        if let Some(file) = self.searched.first_swapped(made, source_of) {
            return Err(Error::Changed(name.join(file).unwrap_or_else(|_| name.clone())));
        }
        match self.outlook.states.first() {
            Some(NameState::Bound(old) | NameState::Retired(old)) if old.digest != digest => {
                Err(Refusal::Conflict(name.clone()).into())
            }
            _ => Ok(()),
        }
    }
}

impl CheckArgs {
    /// Checks all that a listing can tell.
    pub async fn check(
        &self,
        publisher: &Publisher,
        path: &Path,
        name: &Name,
        channel: Option<&Name>,
        release: &ReleaseArgs,
    ) -> Result<Checked> {
        let found = look_at(path)?;
        let (mut files, mut sources) = (Vec::new(), Vec::new());
        let (kind, build) = if found.is_dir() {
            let build = self.list(path).await?;
            check_no_expiry(publisher.registry(), name).await?;
            for (file, length) in build.listing().files() {
                let cannot = || format!("a release cannot hold {file:?}");
                files.push((name.join(file).with_context(cannot)?, length));
                sources.push((path.join(file), length));
            }
            (Kind::Release, Some(Arc::new(build)))
        } else {
            ensure!(found.is_file(), "cannot read {}: it is not a regular file", path.display());
            if !self.exclude.is_empty() {
                return Err(Exit::Usage.because(anyhow!("--exclude needs a folder to publish")));
            }
            if self.parts.is_some() {
                return Err(Exit::Usage.because(anyhow!("--parts needs a folder to publish")));
            }
            files.push((name.clone(), found.len()));
            sources.push((path.to_owned(), found.len()));
            (Kind::File, None)
        };
        // A secret release's files get no names, and the registry must not hear of their paths.
        let is_secret = release.secret.is_some();
        let form = if build.is_some() { Form::Release } else { Form::File };
        let statement = release.statement(name, form);
        let (kind, files) = if is_secret { (Kind::Release, Vec::new()) } else { (kind, files) };
        let (name, channel) = (name.clone(), channel.cloned());
        let intent =
            Intent { name, kind, files, channel, allow_kind_change: self.allow_kind_change };
        let outlook =
            publisher.clone().with_statement(statement).foresee(&intent).await.map_err(failed)?;
        if let Some(channel) = &intent.channel {
            check_channel(&outlook.tables, channel, &intent.name, publisher.registry()).await?;
        }
        let searched = self.check_no_keys(publisher, path, sources, release).await?;
        Ok(Checked { build, outlook, path: path.to_owned(), searched })
    }

    /// What files are searched for.
    pub fn key_search(&self, release: &ReleaseArgs) -> Result<KeySearch> {
        Ok(KeySearch { secrets: release.secrets()?, allow_hex_files: self.allow_hex_files })
    }

    /// Opens a single file, and searches the very bytes that are to be published.
    pub async fn item(
        &self,
        publisher: &Publisher,
        path: &Path,
        name: &Name,
        release: &ReleaseArgs,
    ) -> Result<Item> {
        let search = self.key_search(release)?;
        let (publisher, path, name) = (publisher.clone(), path.to_owned(), name.clone());
        blocking(move || publisher.check(name, Opened::at(&path)?, &search)).await.map_err(failed)
    }

    /// `sources` are the files at or under `path`, with their lengths.
    async fn check_no_keys(
        &self,
        publisher: &Publisher,
        path: &Path,
        sources: Vec<(PathBuf, u64)>,
        release: &ReleaseArgs,
    ) -> Result<Searched> {
        let (checker, secrets) = (publisher.clone(), release.secrets()?);
        let searched = match blocking(move || checker.search_files(sources, &secrets)).await {
            Err(error @ Error::PrivateKey(_)) if path.is_dir() => bail!(with_advice(&error)),
            checked => checked.map_err(failed)?,
        };
        match searched.hex_files.first().cloned() {
            Some(path) if !self.allow_hex_files => bail!(with_advice(&Error::HexDigits(path))),
            _ => Ok(searched),
        }
    }

    /// Lists a folder of loose files, which nobody installs as a whole.
    pub async fn list_loose(&self, folder: &Path) -> Result<LooseFiles> {
        if !look_at(folder)?.is_dir() {
            return Err(Exit::Usage.because(anyhow!("--each needs a folder to publish")));
        }
        let folder = folder.to_owned();
        let exclude = self.exclude.clone();
        blocking(move || LooseFiles::list(&folder, &exclude)).await.map_err(explain)
    }

    async fn list(&self, folder: &Path) -> Result<Build> {
        let Self { allow_empty, allow_non_windows_names, .. } = *self;
        let rules = Rules { exclude: self.exclude.clone(), allow_empty, allow_non_windows_names };
        let folder = folder.to_owned();
        let build = blocking(move || Build::list(&folder, &rules)).await.map_err(explain)?;
        build.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
        let Some(file) = &self.parts else { return Ok(build) };
        let text = std::fs::read_to_string(file)
            .with_context(|| format!("cannot read {}", file.display()))?;
        let divided = blocking(move || build.with_parts(&text)).await;
        divided.map_err(|error| anyhow!("{}: {error}", file.display()))
    }
}

/// A release at an expiry's own name never expires, and keeps all of its files.
async fn check_no_expiry(client: &RegistryClient, release: &Name) -> Result<()> {
    let expiries = client.expiries(release.as_str()).await.map_err(registry::failed)?;
    if expiries.iter().any(|(folder, _)| folder == release)
        && client.record(release).await.map_err(registry::failed)?.is_none()
    {
        return Err(Exit::Usage.because(anyhow!(
            "the names under {release} expire, and a release of that name would keep them for \
             good; give --each, or a name under it. To keep a release, set its expiry afterwards"
        )));
    }
    Ok(())
}

/// Why a file of a folder is not published, and what to do about it.
pub fn with_advice(error: &Error) -> String {
    let advice = match error {
        Error::PrivateKey(_) => "; move it away, or leave it out with --exclude",
        Error::HexDigits(_) => "; move it away, or if it is no secret, give --allow-hex-files",
        _ => "",
    };
    format!("{error}{advice}")
}

fn look_at(path: &Path) -> Result<Metadata> {
    let unreadable = || format!("cannot read {}", path.display());
    match path.metadata() {
        Err(_) if path.to_string_lossy().contains("://") => {
            bail!("{}: `publish` takes a local file or folder, not a URL", unreadable())
        }
        found => found.with_context(unreadable),
    }
}

fn explain(error: BuildError) -> anyhow::Error {
    match error {
        BuildError::Pattern(_) => Exit::Usage.because(anyhow!("--exclude: {error}")),
        BuildError::Empty => anyhow!("{error}; --allow-empty allows it"),
        BuildError::NotForWindows(_) => anyhow!("{error}; --allow-non-windows-names allows it"),
        BuildError::Listing(error) => error.into(),
    }
}
