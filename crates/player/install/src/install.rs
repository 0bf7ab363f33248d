//! The calls that a launcher makes.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_client::Client;
use ridgeline_proof::Name;
use ridgeline_release::{Content, Entry, Manifest, ManifestError, Node, Secret};
use serde::Serialize;

use crate::call::{Call, Mode};
use crate::commit::Changes;
use crate::error::Error;
use crate::progress::{Progress, Watcher};
use crate::site::Site;
use crate::threads::blocking;

/// What a call changed, or for one that changes nothing, what the update or the repair would.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    /// The release.
    pub release: Name,
    /// Its number of files.
    pub files: usize,
    /// Their total length.
    pub bytes: u64,
    /// The paths that were missing or wrong.
    pub changed: Vec<String>,
    /// The paths that the release no longer has.
    pub removed: Vec<String>,
    /// Where files went that were kept out of the release's way: the player's own, and shipped
    /// ones that had been changed.
    pub displaced: Vec<PathBuf>,
    /// About how many bytes the update downloads, with its manifest and without what is preloaded.
    pub bytes_to_download: u64,
    /// What could not be recorded or cleared away once the release was in place.
    pub warnings: Vec<String>,
}

/// One folder that holds a release, or is to.
#[derive(Clone)]
pub struct Install {
    pub(crate) client: Client,
    pub(crate) folder: PathBuf,
    pub(crate) listener: Arc<dyn Fn(Progress) + Send + Sync>,
    pub(crate) replacing: bool,
    pub(crate) launcher: Vec<PathBuf>,
    pub(crate) secret: Option<Secret>,
    pub(crate) rate: Option<NonZeroU64>,
}

/// What every step of one call needs.
pub(crate) struct Work {
    pub site: Arc<Site>,
    pub release: Name,
    pub manifest: Arc<Manifest>,
    pub watcher: Watcher,
    /// Paths that may be in use while they are replaced.
    pub launcher: Vec<PathBuf>,
}

impl Install {
    /// Touches nothing yet. The folder is made when it is first needed.
    pub fn new(client: Client, folder: impl Into<PathBuf>) -> Self {
        Self {
            client,
            folder: folder.into(),
            listener: Arc::new(|_| {}),
            replacing: false,
            launcher: Vec::new(),
            secret: None,
            rate: None,
        }
    }

    /// Allows a release of another game to take the installed one's place, and so to delete it.
    pub fn replacing(self, replacing: bool) -> Self {
        Self { replacing, ..self }
    }

    /// Names files or folders of the install that may be updated while they run, such as a launcher
    /// that has started this process. This process's own program and libraries always may.
    pub fn with_launcher(self, paths: Vec<PathBuf>) -> Self {
        Self { launcher: paths, ..self }
    }

    /// Opens secret releases with `secret`. Other releases ignore it.
    pub fn with_secret(self, secret: Option<Secret>) -> Self {
        Self { secret, ..self }
    }

    /// Lets each call download at most this many bytes a second, or with 0 any number.
    pub fn with_rate_limit(self, bytes_per_second: u64) -> Self {
        Self { rate: NonZeroU64::new(bytes_per_second), ..self }
    }

    /// Reports progress to `listener`, often and from several threads.
    pub fn with_progress(self, listener: impl Fn(Progress) + Send + Sync + 'static) -> Self {
        Self { listener: Arc::new(listener), ..self }
    }

    /// Brings the folder to the release that `channel` points to. A file whose length and time are
    /// as the last call left them is taken to be intact.
    pub async fn update(&self, channel: &Name) -> Result<Outcome, Error> {
        self.follow(channel, Mode::Update).await
    }

    /// Says what [`Install::update`] would change and download. It downloads only the manifest, and
    /// writes nothing.
    pub async fn dry_run(&self, channel: &Name) -> Result<Outcome, Error> {
        self.follow(channel, Mode::DryRun).await
    }

    /// Downloads all that [`Install::update`] would, and keeps it for when that is called. The
    /// installed release stays as it is. A secret release needs no secret for this, and then the
    /// outcome has no files.
    pub async fn preload(&self, channel: &Name) -> Result<Outcome, Error> {
        self.follow(channel, Mode::Preload).await
    }

    /// Brings the folder to `release`. If it was no install before, no state is left in it.
    pub async fn download(&self, release: &Name) -> Result<Outcome, Error> {
        self.run(release.clone(), None, Mode::Download).await
    }

    /// Reads every file of the installed release, and fetches what is damaged or missing.
    pub async fn repair(&self) -> Result<Outcome, Error> {
        self.run(self.installed().await?, None, Mode::Repair).await
    }

    /// Like [`Install::repair`], but only reports.
    pub async fn inspect(&self) -> Result<Outcome, Error> {
        self.run(self.installed().await?, None, Mode::Inspect).await
    }

    async fn follow(&self, channel: &Name, mode: Mode) -> Result<Outcome, Error> {
        self.run(self.client.channel(channel).await?, Some(channel.clone()), mode).await
    }

    async fn installed(&self) -> Result<Name, Error> {
        let record =
            blocking(&Arc::new(self.folder.clone()), |root| Site::read_record(root)).await?;
        record.release.ok_or_else(|| Error::NotInstalled(self.folder.clone()))
    }

    async fn run(
        &self,
        release: Name,
        channel: Option<Name>,
        mode: Mode,
    ) -> Result<Outcome, Error> {
        Call { install: self.clone(), release, channel, mode }.run().await
    }
}

impl Outcome {
    pub(crate) fn empty(release: Name) -> Self {
        let (changed, removed, displaced, warnings) = Default::default();
        let (files, bytes, bytes_to_download) = (0, 0, 0);
        Self { release, files, bytes, changed, removed, displaced, bytes_to_download, warnings }
    }
}

impl Work {
    /// The path and content of an entry that is a file.
    pub fn file(&self, entry: usize) -> (&str, &Content) {
        match &self.manifest.entries()[entry] {
            Entry { path, node: Node::File { content, .. } } => (path, content),
            _ => unreachable!("only files are staged"),
        }
    }

    pub fn name_of(&self, path: &str) -> Result<Name, ManifestError> {
        self.release.join(path).or(Err(ManifestError::Path(path.into(), "its name is too long")))
    }

    pub fn outcome(&self, changes: &Changes) -> Outcome {
        let changed = changes.place.iter().chain(&changes.set_mode);
        Outcome {
            release: self.release.clone(),
            files: self.manifest.files().count(),
            bytes: self.manifest.files().map(|(_, content)| content.length()).sum(),
            changed: changed.map(|&at| self.manifest.entries()[at].path.clone()).collect(),
            removed: changes.remove.clone(),
            ..Outcome::empty(self.release.clone())
        }
    }
}
