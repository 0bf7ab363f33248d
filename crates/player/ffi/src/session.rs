//! Blocking calls over the asynchronous library, with progress and cancelling by one callback.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_client::{Client, Config, Kind, Name};
use ridgeline_install::{
    Address, Finder, Found, Install, Progress, RateLimit, SecretFile, Step, replaced_files, restore,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;

use crate::Info;
use crate::status::{Failure, Status};

/// How often the caller hears of progress, and so how long a cancel may take.
const REPORT_EVERY: Duration = Duration::from_millis(50);

/// One receives while the other verifies for an update, and a game keeps the rest of the cores.
const THREADS: usize = 2;

/// Hears of progress, and says whether to go on.
pub(crate) trait Listener: Fn(Progress) -> bool {}

impl<F: Fn(Progress) -> bool> Listener for F {}

/// What to do about a channel's release.
pub(crate) enum Action {
    Update,
    DryRun,
    Preload,
}

/// `ridgeline_client`.
pub struct Session {
    pub(crate) client: Client,
    runtime: Runtime,
    /// For the calls that begin from now on.
    pub(crate) settings: Mutex<Settings>,
}

/// What a call asks for.
pub(crate) enum Target {
    Name(Name),
    Address(Address),
}

#[derive(Clone)]
pub(crate) struct Settings {
    /// It has the secrets, and the manifests that were opened with them.
    pub finder: Finder,
    /// Calls that are running share it too.
    pub rate_limit: RateLimit,
    pub replacing: bool,
    pub adopting: bool,
    pub is_background: bool,
    pub launcher: Vec<PathBuf>,
    pub rollout_id: Option<String>,
}

/// A call's latest progress. Any thread sets it, and the calling thread reports it.
#[derive(Clone)]
struct Gauge {
    progress: Arc<Mutex<Progress>>,
    /// An install's files have begun to change, so it is too late to cancel.
    is_committing: Arc<AtomicBool>,
}

impl Gauge {
    fn downloaded(&self, done: u64, total: u64) {
        *self.progress.lock() = Progress { step: Step::Downloading, done, total };
    }

    fn read(&self) -> Progress {
        *self.progress.lock()
    }
}

impl Session {
    pub(crate) fn open(
        path: &Path,
        ticket: &str,
        timeout: Option<Duration>,
    ) -> Result<Self, Failure> {
        let mut config = Config::load(path).map_err(|why| Failure::new(Status::Error, why))?;
        (config.ticket, config.timeout) = (ticket.into(), timeout.unwrap_or(config.timeout));
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(THREADS).thread_name("ridgeline").enable_all().build();
        let runtime = runtime.map_err(|why| Failure::new(Status::Error, why))?;
        let client = Client::new(config)?;
        let settings = Settings {
            finder: Finder::new(client.clone(), None),
            rate_limit: RateLimit::default(),
            replacing: false,
            adopting: false,
            is_background: false,
            launcher: Vec::new(),
            rollout_id: None,
        };
        Ok(Self { client, runtime, settings: Mutex::new(settings) })
    }

    pub(crate) fn stat(&self, target: &Target, listener: impl Listener) -> Result<Info, Failure> {
        self.run(listener, async |_| {
            let name = match self.find(target).await? {
                Found::File(file) => {
                    let content = file.content();
                    let length = content.length();
                    return Ok(Info { length, digest: content.digest.0, is_release: 0 });
                }
                Found::Release { name, .. } | Found::Name(name) => name,
            };
            let found = self.client.open(&name).await?.binding().clone();
            let is_release = (found.kind == Kind::Release).into();
            Ok(Info { length: found.length, digest: found.digest.0, is_release })
        })
    }

    pub(crate) fn channel(&self, name: &Name, listener: impl Listener) -> Result<Name, Failure> {
        self.run(listener, async |_| Ok(self.client.channel(name).await?))
    }

    /// `store` gets each piece with its place in the range.
    pub(crate) fn read(
        &self,
        target: &Target,
        range: Range<u64>,
        store: impl Fn(usize, &[u8]) + Sync,
        listener: impl Listener,
    ) -> Result<(), Failure> {
        self.run(listener, async |gauge| {
            let mut done = 0;
            let mut take = |bytes: &[u8]| {
                store(done, bytes);
                done += bytes.len();
                gauge.downloaded(done as u64, range.end - range.start);
            };
            let file = match self.find(target).await? {
                Found::File(file) => {
                    let mut reader = file.read(range.clone())?;
                    while let Some(bytes) = reader.next().await? {
                        take(&bytes);
                    }
                    return Ok(());
                }
                Found::Release { name, .. } => self.client.open(&name).await?,
                Found::Name(name) => {
                    let file = self.client.open(&name).await?;
                    SecretFile::refuse(&self.client, &file).await?;
                    file
                }
            };
            let mut reader = file.read(range.clone())?;
            while let Some(chunk) = reader.next().await? {
                take(&chunk.bytes);
            }
            Ok(())
        })
    }

    pub(crate) fn get(
        &self,
        target: &Target,
        path: &Path,
        listener: impl Listener,
    ) -> Result<(), Failure> {
        self.run(listener, async |gauge| {
            let name = match self.find(target).await? {
                Found::File(file) => {
                    let whole = 0..file.content().length();
                    let saved = file.save(whole, path, |done, total| gauge.downloaded(done, total));
                    return Ok(saved.await?);
                }
                Found::Release { name, manifest } => {
                    let install = self.install(path, gauge).with_manifest(manifest);
                    return Ok(install.download(&name).await.map(drop)?);
                }
                Found::Name(name) => name,
            };
            let reader = self.client.get_to_save(&name, path).await?;
            if reader.file().binding().kind == Kind::File {
                return Ok(reader.save(path, |done, total| gauge.downloaded(done, total)).await?);
            }
            drop(reader);
            Ok(self.install(path, gauge).download(&name).await.map(drop)?)
        })
    }

    /// Returns about how many bytes the update downloads.
    pub(crate) fn follow(
        &self,
        action: Action,
        channel: &Name,
        folder: &Path,
        listener: impl Listener,
    ) -> Result<u64, Failure> {
        self.run_from(Step::Scanning, listener, async |gauge| {
            let install = self.install(folder, gauge);
            let outcome = match action {
                Action::Update => install.update(channel).await,
                Action::DryRun => install.dry_run(channel).await,
                Action::Preload => install.preload(channel).await,
            };
            Ok(outcome?.bytes_to_download)
        })
    }

    /// Makes one call on the install in `folder`.
    pub(crate) fn on_install<T: Send>(
        &self,
        folder: &Path,
        listener: impl Listener,
        call: impl AsyncFnOnce(Install) -> Result<T, ridgeline_install::Error> + Send,
    ) -> Result<T, Failure> {
        self.run_from(Step::Scanning, listener, async |gauge| {
            Ok(call(self.install(folder, gauge)).await?)
        })
    }

    pub(crate) fn repair(&self, folder: &Path, listener: impl Listener) -> Result<(), Failure> {
        self.on_install(folder, listener, async |install| install.repair().await.map(drop))
    }

    pub(crate) fn restore(&self, folder: &Path, path: Option<&str>) -> Result<(), Failure> {
        let paths: BTreeSet<String> = match path {
            Some(path) => [path.to_owned()].into(),
            None => replaced_files(folder)?.into_iter().map(|file| file.path).collect(),
        };
        let mut first_error = None;
        for path in paths {
            first_error = first_error.or(self.runtime.block_on(restore(folder, &path)).err());
        }
        first_error.map_or(Ok(()), |error| Err(error.into()))
    }

    fn install(&self, folder: &Path, gauge: Gauge) -> Install {
        let Settings {
            finder,
            rate_limit,
            replacing,
            adopting,
            launcher,
            rollout_id,
            is_background,
        } = self.settings.lock().clone();
        let install = Install::new(self.client.clone(), folder)
            .with_secrets(finder.secrets().to_vec())
            .adopting(adopting)
            .in_background(is_background);
        let install =
            install.replacing(replacing).with_launcher(launcher).with_rollout_id(rollout_id);
        let Gauge { progress, is_committing } = gauge;
        let committing = is_committing.clone();
        let install = install.before_commit(move || committing.store(true, Ordering::Relaxed));
        let folder = folder.to_owned();
        install.with_changing_rate_limit(rate_limit).with_progress(move |now| {
            // The commit has failed, and the update starts again.
            if now.step == Step::Scanning && now.done == 0 && is_committing.load(Ordering::Relaxed)
            {
                let is_half_done =
                    ridgeline_install::installed(&folder).is_ok_and(|it| it.is_half_done);
                is_committing.store(is_half_done, Ordering::Relaxed);
            }
            *progress.lock() = now;
        })
    }

    async fn find(&self, target: &Target) -> Result<Found, Failure> {
        let finder = self.settings.lock().finder.clone();
        let address = match target {
            Target::Name(name) => finder.address_of(name).await?,
            Target::Address(address) => address.clone(),
        };
        Ok(finder.find(&address).await?)
    }

    /// [`Session::run_from`] for work that only downloads.
    fn run<T: Send>(
        &self,
        listener: impl Listener,
        work: impl AsyncFnOnce(Gauge) -> Result<T, Failure> + Send,
    ) -> Result<T, Failure> {
        self.run_from(Step::Downloading, listener, work)
    }

    /// The work has a thread of its own. Calls share bulletins and proofs, so one that stood still
    /// while its listener ran would hold up the others, and would run out of time itself.
    fn run_from<T: Send>(
        &self,
        step: Step,
        listener: impl Listener,
        work: impl AsyncFnOnce(Gauge) -> Result<T, Failure> + Send,
    ) -> Result<T, Failure> {
        let progress = Arc::new(Mutex::new(Progress { step, done: 0, total: 0 }));
        let (gauge, cancel) = (Gauge { progress, is_committing: Arc::default() }, Notify::new());
        let is_committing = || gauge.is_committing.load(Ordering::Relaxed);
        let listener = announcing_restarts(listener);
        let cancelled = || Failure::new(Status::Cancelled, "cancelled");
        if !listener(gauge.read()) {
            return Err(cancelled());
        }
        let (running, ended) = mpsc::channel::<()>();
        let work = || {
            let _running = running;
            let in_time = async {
                cancel.notified().await;
                while is_committing() {
                    cancel.notified().await;
                }
            };
            self.runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = in_time => Err(cancelled()),
                    outcome = work(gauge.clone()) => outcome,
                }
            })
        };
        let outcome = thread::scope(|scope| {
            let worker = thread::Builder::new().name("ridgeline".into()).spawn_scoped(scope, work);
            let worker = worker.map_err(|why| Failure::new(Status::Error, why))?;
            let mut goes_on = true;
            while ended.recv_timeout(REPORT_EVERY) == Err(RecvTimeoutError::Timeout) {
                if (goes_on || is_committing()) && !listener(gauge.read()) {
                    goes_on = false;
                }
                if !goes_on {
                    cancel.notify_one();
                }
            }
            worker.join().unwrap_or_else(|panic| resume_unwind(panic))
        });
        outcome.inspect(|_| _ = listener(gauge.read()))
    }
}

/// Progress is only sampled, so the scan with which an update starts again may pass unseen. This reports
/// one then, so that no step's count ever falls.
fn announcing_restarts(listener: impl Listener) -> impl Listener {
    let last = std::cell::Cell::new(None::<Progress>);
    move |now: Progress| {
        let before = last.replace(Some(now)).filter(|it| it.step == now.step && it.done > now.done);
        match before {
            None => listener(now),
            Some(before) if now.step == Step::Scanning => {
                last.set(Some(before));
                listener(before)
            }
            Some(_) => {
                listener(Progress { step: Step::Scanning, done: 0, total: 0 }) && listener(now)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_that_starts_again_is_heard_as_another_step() {
        let heard = Mutex::new(Vec::new());
        let listener = announcing_restarts(|now: Progress| {
            heard.lock().push((now.step, now.done));
            true
        });
        for done in [5, 1, 2] {
            listener(Progress { step: Step::Downloading, done, total: 9 });
        }
        let [first, second, third] = [5, 1, 2].map(|done| (Step::Downloading, done));
        assert_eq!(*heard.lock(), [first, (Step::Scanning, 0), second, third]);
    }
}
