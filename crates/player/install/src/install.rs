//! The calls that a launcher makes.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_client::Client;
use ridgeline_proof::Name;
use ridgeline_release::Secret;

use crate::call::{Mode, Options};
use crate::error::Error;
use crate::outcome::Outcome;
use crate::progress::Progress;
use crate::rate::RateLimit;
use crate::request::{Request, Target};

/// One folder that holds a release, or is to.
#[derive(Clone)]
pub struct Install {
    options: Options,
}

impl Install {
    /// Touches nothing yet. The folder is made when it is first needed.
    pub fn new(client: Client, folder: impl Into<PathBuf>) -> Self {
        let options = Options {
            client,
            folder: folder.into(),
            listener: Arc::new(|_| {}),
            replacing: false,
            launcher: Vec::new(),
            secret: None,
            rate: RateLimit::default(),
            manifest: None,
            before_commit: Arc::new(|| {}),
        };
        Self { options }
    }

    /// Allows a release of another game to take the installed one's place, and so to delete it.
    pub fn replacing(self, replacing: bool) -> Self {
        Self { options: Options { replacing, ..self.options } }
    }

    /// Names files or folders of the install that may be updated while they run, such as a launcher
    /// that has started this process. This process's own program and libraries always may.
    pub fn with_launcher(self, paths: Vec<PathBuf>) -> Self {
        Self { options: Options { launcher: paths, ..self.options } }
    }

    /// Opens secret releases with `secret`. Other releases ignore it.
    pub fn with_secret(self, secret: Option<Secret>) -> Self {
        Self { options: Options { secret, ..self.options } }
    }

    /// Saves downloading a manifest that the caller has already. Any other bytes are ignored.
    pub fn with_manifest(self, published: Vec<u8>) -> Self {
        Self { options: Options { manifest: Some(published.into()), ..self.options } }
    }

    /// Lets each call download at most this many bytes a second, or with 0 any number.
    pub fn with_rate_limit(self, bytes_per_second: u64) -> Self {
        let rate = RateLimit::default();
        rate.set(bytes_per_second);
        self.with_changing_rate_limit(rate)
    }

    /// The same for a limit that may change while a call runs.
    pub fn with_changing_rate_limit(self, rate: RateLimit) -> Self {
        Self { options: Options { rate, ..self.options } }
    }

    /// Reports progress to `listener`, often and from several threads.
    pub fn with_progress(self, listener: impl Fn(Progress) + Send + Sync + 'static) -> Self {
        Self { options: Options { listener: Arc::new(listener), ..self.options } }
    }

    /// Has the call's own task run `listener` just before the installed files begin to change. If the
    /// call is dropped after that, it still puts the new release in place, so wait for its result.
    pub fn before_commit(self, listener: impl Fn() + Send + Sync + 'static) -> Self {
        Self { options: Options { before_commit: Arc::new(listener), ..self.options } }
    }

    /// Brings the folder to the release that `channel` points to. A file that is to stay is not read
    /// if its length and times are as the last call left them, unless it is on FAT or exFAT.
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
        self.run(Target::Release(release.clone()), Mode::Download).await
    }

    /// Reads every file of the installed release, and fetches what is damaged or missing.
    pub async fn repair(&self) -> Result<Outcome, Error> {
        self.run(Target::Installed, Mode::Repair).await
    }

    /// Like [`Install::repair`], but only reports.
    pub async fn inspect(&self) -> Result<Outcome, Error> {
        self.run(Target::Installed, Mode::Inspect).await
    }

    async fn follow(&self, channel: &Name, mode: Mode) -> Result<Outcome, Error> {
        self.run(Target::Channel(channel.clone()), mode).await
    }

    async fn run(&self, target: Target, mode: Mode) -> Result<Outcome, Error> {
        Request { options: self.options.clone(), target, mode }.run().await
    }
}
