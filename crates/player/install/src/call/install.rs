//! The calls that a launcher makes.

use std::path::PathBuf;
use std::sync::Arc;

use ridgeline_client::Client;
use ridgeline_durable::blocking;
use ridgeline_proof::{Label, Name};
use ridgeline_release::Secret;

use crate::base::error::Error;
use crate::base::progress::Progress;
use crate::call::options::{Mode, Options};
use crate::call::request::{Request, Target};
use crate::fetch::rate::RateLimit;
use crate::fetch::release::Release;
use crate::record::kept::Kept;
use crate::record::parts::{PartList, Wish};
use crate::record::site::Site;
use crate::survey::outcome::Outcome;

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
            adopting: false,
            launcher: Vec::new(),
            secrets: Vec::new(),
            is_background: false,
            rate: RateLimit::default(),
            manifest: None,
            parts: Wish::default(),
            rollout_id: None,
            before_commit: Arc::new(|| {}),
        };
        Self { options }
    }

    /// Allows a release of another game to take the installed one's place, and so to delete it.
    pub fn replacing(self, replacing: bool) -> Self {
        Self { options: Options { replacing, ..self.options } }
    }

    /// Says that a folder which is no install yet holds the game as another launcher has installed it. The files that
    /// match the release then count as shipped, and not as the player's, so later patches keep no copies of them.
    pub fn adopting(self, adopting: bool) -> Self {
        Self { options: Options { adopting, ..self.options } }
    }

    /// Names files or folders of the install that may be updated while they run, such as a launcher
    /// that has started this process. This process's own program and libraries always may.
    pub fn with_launcher(self, paths: Vec<PathBuf>) -> Self {
        Self { options: Options { launcher: paths, ..self.options } }
    }

    /// Opens secret releases with `secret`. Other releases ignore it.
    pub fn with_secret(self, secret: Option<Secret>) -> Self {
        self.with_secrets(secret)
    }

    /// Opens each secret release with whichever of these is its own.
    pub fn with_secrets(mut self, secrets: impl IntoIterator<Item = Secret>) -> Self {
        self.options.secrets = Vec::from_iter(secrets);
        self
    }

    /// Makes its downloads [give way](ridgeline_client::Reader::in_background) to a running game.
    /// [`Install::complete`] always does.
    pub fn in_background(mut self, is_background: bool) -> Self {
        self.options.is_background = is_background;
        self
    }

    /// Asks for one of the release's optional parts, or against it. An update that succeeds remembers the choice.
    pub fn with_part(mut self, part: Label, is_wanted: bool) -> Self {
        self.options.parts.choices.insert(part, is_wanted);
        self
    }

    /// Adds no part that the game can start without. [`Install::complete`] adds those.
    pub fn first_parts_only(mut self, is_first_only: bool) -> Self {
        self.options.parts.is_first_only = is_first_only;
        self
    }

    /// Gives the install its place in rollouts by this text, such as a player's account. By default it goes by
    /// the machine and the folder.
    pub fn with_rollout_id(mut self, id: Option<String>) -> Self {
        self.options.rollout_id = id;
        self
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

    /// The release that [`Install::update`] would bring. In a rollout it may not be the channel's own.
    pub async fn release_for(&self, channel: &Name) -> Result<Name, Error> {
        Ok(crate::call::rollout::release_for(&self.options, channel).await?.release)
    }

    /// Gives the installed release the parts that are chosen, wherever its channel has moved. Unless a part
    /// is dropped or a file is damaged, it only adds files, so the game may be running.
    pub async fn complete(&self) -> Result<Outcome, Error> {
        self.clone()
            .first_parts_only(false)
            .in_background(true)
            .run(Target::Installed, Mode::Update)
            .await
    }

    /// Lists the optional parts of the release that an update would bring. It downloads only the manifest,
    /// and writes nothing. With an empty path as the folder, the answer is for a new install.
    pub async fn parts(&self, channel: &Name) -> Result<PartList, Error> {
        let Options { client, folder, secrets, parts, .. } =
            self.clone().first_parts_only(false).options;
        let name = self.release_for(channel).await?;
        let release = Release::open_with_any(&client, &name, &secrets).await?;
        let root = folder.clone();
        let read = move || if root.is_dir() { Site::read_kept(&root) } else { Ok(Kept::default()) };
        let kept = blocking(read).await?;
        let choices = kept.choices_under(&release.fetcher, &name, Some(channel)).await?;
        blocking(move || {
            let next = kept.next_parts(&folder, &name, release.manifest(), &parts, choices)?;
            Ok(kept.record.parts.describe(name, release.manifest(), &next))
        })
        .await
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
