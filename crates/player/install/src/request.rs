//! What comes before and after a call's steps: the lock, and which release is meant.
//!
//! The lock comes first. A call that read the channel or the record before it could be overtaken by
//! another, and would then take that one's release back.

use std::path::Path;
use std::sync::Arc;

use ridgeline_client::Turn;
use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use tokio_util::sync::CancellationToken;

use crate::call::{Call, Mode, Options};
use crate::error::Error;
use crate::outcome::Outcome;
use crate::progress::Watcher;
use crate::record::Record;
use crate::site::Site;

/// The release that a call is about.
pub(crate) enum Target {
    Channel(Name),
    Release(Name),
    Installed,
}

/// What a launcher has asked for.
pub(crate) struct Request {
    pub options: Options,
    pub target: Target,
    pub mode: Mode,
}

impl Request {
    pub async fn run(self) -> Result<Outcome, Error> {
        let (folder, mode) = (self.options.folder.clone(), self.mode);
        if folder.as_os_str().is_empty() {
            return Err(Error::EmptyPath);
        }
        let listener = self.options.listener.clone();
        let watcher = Watcher { listener, cancelled: CancellationToken::new() };
        let _cancel_when_dropped = watcher.cancelled.clone().drop_guard();
        let root = folder.clone();
        let site = if mode == Mode::DryRun {
            Some(Arc::new(Site::view(&folder)))
        } else if blocking(move || Site::exists(&root)).await {
            Some(lock(&folder, &watcher).await?)
        } else {
            None
        };
        match self.carry_out(site.clone(), watcher).await {
            Err(error) if mode.commits() && site.is_some() => {
                Err(say_if_mixed(&folder, error).await)
            }
            outcome => outcome,
        }
    }

    async fn carry_out(self, site: Option<Arc<Site>>, watcher: Watcher) -> Result<Outcome, Error> {
        let Self { options, target, mode } = self;
        let (release, channel) = match target {
            Target::Channel(channel) => (options.client.channel(&channel).await?, Some(channel)),
            Target::Release(release) => (release, None),
            Target::Installed => {
                let release = read_record(&options.folder).await?.release;
                (release.ok_or_else(|| Error::NotInstalled(options.folder.clone()))?, None)
            }
        };
        let client = options.client.clone();
        let is_download = matches!(mode, Mode::Update | Mode::Download)
            && !is_installed(&options.folder, &release).await;
        let outcome = Call { options, site, release, channel, mode }.run(watcher).await?;
        if is_download && outcome.changed.len() + outcome.removed.len() > 0 {
            client.count_download(&outcome.release).await;
        }
        Ok(outcome)
    }
}

/// Makes and locks a folder that was no install when the call began.
pub(crate) async fn lock_new(folder: &Path, watcher: &Watcher) -> Result<Arc<Site>, Error> {
    let site = lock(folder, watcher).await?;
    match read_record(folder).await?.release {
        // Another call has installed something meanwhile, which may be later than what ours has read.
        Some(_) => Err(Error::Busy(folder.to_owned())),
        None => Ok(site),
    }
}

async fn lock(folder: &Path, watcher: &Watcher) -> Result<Arc<Site>, Error> {
    let (turn, folder) = (Turn::wait(folder, &watcher.cancelled).await, folder.to_owned());
    blocking(move || Site::open(&folder, turn).map(Arc::new)).await
}

/// Any other error means that the old release is whole, which after a kill it may not be.
async fn say_if_mixed(folder: &Path, error: Error) -> Error {
    match (error, read_record(folder).await) {
        (error @ Error::Unfinished(_), _) => error,
        (error, Ok(record)) if record.is_unfinished() => Error::Unfinished(Box::new(error)),
        (error, _) => error,
    }
}

async fn is_installed(folder: &Path, release: &Name) -> bool {
    let record = read_record(folder).await;
    record.is_ok_and(|record| !record.is_unfinished() && record.release.as_ref() == Some(release))
}

async fn read_record(folder: &Path) -> Result<Record, Error> {
    let folder = folder.to_owned();
    blocking(move || Record::read(&folder)).await
}
