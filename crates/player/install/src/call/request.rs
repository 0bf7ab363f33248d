//! What comes before and after a call's steps: the lock, and which release is meant.
//!
//! The lock comes first. A call that read the channel or the record before it could be overtaken by
//! another, and would then take that one's release back.

use std::sync::Arc;
use std::time::Instant;

use ridgeline_client::Activity;
use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use ridgeline_release::STATE_FOLDER;
use tokio_util::sync::CancellationToken;

use crate::base::error::Error;
use crate::base::limits::MOVES_FOLLOWED_MAX;
use crate::base::ownership;
use crate::base::progress::Watcher;
use crate::call::context::Call;
use crate::call::notice;
use crate::call::options::{Mode, Options, Trust};
use crate::call::rollout::{Assigned, release_for};
use crate::record::locking::{lock, read_record};
use crate::record::site::Site;
use crate::survey::outcome::Outcome;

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
    /// If a channel's release is withdrawn during the call and the channel has moved, follows it.
    pub async fn run(self) -> Result<Outcome, Error> {
        use ridgeline_client::Error::{NotFound, Revoked, Unavailable};

        if self.options.folder.as_os_str().is_empty() {
            return Err(Error::EmptyPath);
        }
        let folder = self.options.folder.clone();
        blocking(move || ownership::check_own(&folder.join(STATE_FOLDER))).await?;
        let _timer = self.options.client.time(Activity::Storing);
        let began = Instant::now();
        for _ in 0..MOVES_FOLLOWED_MAX {
            let mut release = None;
            let mut outcome = self.attempt(self.mode.trust(), &mut release).await;
            if let Err(Error::Changed { .. }) = outcome.as_ref().map_err(Error::cause) {
                outcome = self.attempt(Trust::Nothing, &mut release).await;
            }
            if let (Err(Error::Download(NotFound(_) | Revoked(_))), Some(release)) =
                (outcome.as_ref().map_err(Error::cause), release)
                && let Target::Channel(channel) = &self.target
            {
                match release_for(&self.options, channel).await {
                    Ok(now) if now.release != release => continue,
                    Err(error @ Error::Download(Unavailable { .. })) => {
                        return Err(self.say_if_mixed(error).await);
                    }
                    _ => {}
                }
            }
            return outcome;
        }
        let cause = "the channel keeps moving away from releases that are withdrawn".to_owned();
        Err(self.say_if_mixed(Unavailable { waited: began.elapsed(), cause }.into()).await)
    }

    /// Notes in `release` which one it went for.
    async fn attempt(&self, trust: Trust, release: &mut Option<Name>) -> Result<Outcome, Error> {
        let folder = &self.options.folder;
        let listener = self.options.listener.clone();
        let watcher = Watcher { listener, cancelled: CancellationToken::new() };
        let _cancel_when_dropped = watcher.cancelled.clone().drop_guard();
        let root = folder.clone();
        let site = if self.mode == Mode::DryRun {
            Some(Arc::new(Site::view(folder)))
        } else if blocking(move || Site::exists(&root)).await {
            Some(lock(folder, &watcher).await?)
        } else {
            None
        };
        let carry_out = async {
            // The channel's bulletin then serves to open the release too.
            let options =
                Options { client: self.options.client.begun_now(), ..self.options.clone() };
            let (Assigned { release: found, draw }, channel) = self.find_release().await?;
            *release = Some(found.clone());
            if self.mode.commits() {
                notice::send_earlier(&self.options.client, folder).await;
            }
            let call = Call {
                options,
                site: site.clone(),
                release: found,
                channel,
                draw,
                mode: self.mode,
                trust,
            };
            call.run(watcher).await
        };
        match carry_out.await {
            Err(error) if site.is_some() => Err(self.say_if_mixed(error).await),
            outcome => outcome,
        }
    }

    /// The release, and the channel that led to it.
    async fn find_release(&self) -> Result<(Assigned, Option<Name>), Error> {
        let folder = &self.options.folder;
        let named = |release| Assigned { release, draw: None };
        Ok(match &self.target {
            Target::Channel(channel) => {
                (release_for(&self.options, channel).await?, Some(channel.clone()))
            }
            Target::Release(release) => (named(release.clone()), None),
            Target::Installed => {
                let release = read_record(folder).await?.release;
                (named(release.ok_or_else(|| Error::NotInstalled(folder.clone()))?), None)
            }
        })
    }

    /// Any other error means that the old release is whole, which after a kill it may not be.
    async fn say_if_mixed(&self, error: Error) -> Error {
        if !self.mode.commits() || matches!(error, Error::Unfinished(_)) {
            return error;
        }
        match read_record(&self.options.folder).await {
            Ok(record) if record.is_unfinished => Error::Unfinished(Box::new(error)),
            _ => error,
        }
    }
}
