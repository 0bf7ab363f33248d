//! A call that downloads an update, and keeps it for later.

use std::sync::Arc;

use ridgeline_client::File;
use ridgeline_release::{Header, Manifest, ManifestError, Secret};

use crate::base::error::Error;
use crate::base::limits::{PRELOAD_KEPT_ONE_IN, PRELOADS_MAX};
use crate::base::progress::Watcher;
use crate::base::threads::blocking;
use crate::call::context::{Call, State};
use crate::call::look::Fetched;
use crate::fetch::fetcher::{Fetcher, optional};
use crate::fetch::release::Release;
use crate::plan::cheapest::Plan;
use crate::plan::preloading::{self, Need, Preloading};
use crate::record::kept::Kept;
use crate::record::marks::Source;
use crate::record::preload::{Log, Preload};
use crate::record::rows::read_manifest;
use crate::survey::kinship::Kinship;
use crate::survey::outcome::Outcome;

impl Call {
    /// Downloads what [`Call::bring`] would, and keeps it.
    pub async fn preload(
        mut self,
        mut fetcher: Fetcher,
        file: File,
        watcher: Watcher,
    ) -> Result<Outcome, Error> {
        match self.check_secret(&fetcher, &file).await {
            // A launcher gives the secret of the installed release to every call.
            Err(Error::Manifest(ManifestError::WrongSecret))
                if self.has_a_secret_release().await =>
            {
                self.options.secrets.clear();
            }
            checked => checked?,
        }
        let site = self.open_site(&watcher).await?;
        let mut state = self.read_state(&file).await?;
        if state.preload.others.len() >= PRELOADS_MAX {
            preloading::remove_others(&state.preload).await?;
            state = self.read_state(&file).await?;
        }
        let State { kept, preload, mut lenders } = state;
        (fetcher.preload, fetcher.preloading) = (Some(preload.clone()), true);
        let preloading = Preloading {
            fetcher: &fetcher,
            preload: &preload,
            site: &site,
            watcher: &watcher,
            release: &file,
            channel: self.channel.as_ref().expect("only a channel is preloaded"),
        };
        let Some(remote) = self.read_unless_secret(&fetcher, &file, &preload, &kept).await? else {
            let wish = self.options.parts.clone();
            let need = blocking(&kept, move |kept| match kept.manifest_with_parts() {
                Some(manifest) if kept.record.parts.lacks_a_part_for(manifest, &wish) => Need::All,
                _ => Need::Changes,
            });
            let need = need.await;
            if optional(preloading.blind(&kept, need).await)?.is_none() {
                // Its delta may have been deleted meanwhile.
                preloading.blind(&kept, need).await?;
            }
            let bytes_to_download = fetcher.spent();
            return Ok(Outcome { bytes_to_download, ..Outcome::empty(self.release.clone()) });
        };
        let fetched = Fetched {
            manifest: remote.manifest().clone(),
            encoded: remote.bound.encoded().clone(),
            source: Source::of(file.binding()),
        };
        let choices =
            kept.choices_under(&fetcher.direct(), &self.release, self.channel.as_ref()).await?;
        // A preload deletes no game, so it is refused for none.
        let kinship = Kinship { choices, ..Kinship::SAME };
        let (work, findings) =
            self.look(site.clone(), Some(fetched), &kept, kinship, watcher.clone()).await?;
        let (_, gaps) = findings.gaps.expect("only an inspection has none");
        if gaps.first.is_none() && kept.is_installed(remote.encoded()) {
            preloading.remove_earlier().await?;
            return Ok(Outcome {
                bytes_to_download: fetcher.spent(),
                ..work.outcome(&findings.changes, &findings.parts)
            });
        }
        if !lenders.lend_one_in(PRELOAD_KEPT_ONE_IN, &gaps.wanted) {
            preloading::remove_others(&preload).await?;
            lenders.forget_others();
        }
        let (scratch, secret) = (site.chain_folder(), remote.secret().map(Secret::id));
        let attempt = async |remote: Release| {
            let plan = Plan::make(&remote, &kept, &lenders.legs, &gaps, &scratch).await?;
            let bytes_to_download = fetcher.spent() + plan.cost;
            let bytes_of_room = gaps.least_room + plan.kept_bytes();
            preloading.follow(plan, remote.bound.encoded().clone(), secret).await?;
            Ok(Outcome {
                bytes_to_download,
                bytes_of_room,
                ..work.outcome(&findings.changes, &findings.parts)
            })
        };
        // What has gone may be a delta, which a new plan does without.
        match optional(attempt(remote.clone()).await)? {
            Some(outcome) => Ok(outcome),
            None => attempt(remote.planned()).await,
        }
    }

    /// `None` if the release is secret, and no secret was given.
    async fn read_unless_secret(
        &self,
        fetcher: &Fetcher,
        file: &File,
        preload: &Preload,
        kept: &Arc<Kept>,
    ) -> Result<Option<Release>, Error> {
        // After one secret preload another is likely, and its header is the shortest way to tell.
        let mut subjects = preload.others.iter().chain([&preload.own]).filter_map(Log::subject);
        if self.secret().is_none()
            && subjects.any(|it| it.secret.is_some())
            && matches!(preloading::secret_of(fetcher, file).await, Ok(Some(_)))
        {
            return Ok(None);
        }
        match Release::fetch(fetcher.clone(), file.clone(), self.secret(), kept).await {
            Err(Error::Manifest(ManifestError::NoSecret)) => Ok(None),
            fetched => fetched.map(Some),
        }
    }

    /// Fails if a secret was given, and `release` has another.
    async fn check_secret(&self, fetcher: &Fetcher, release: &File) -> Result<(), Error> {
        if let Some(secret) = self.secret() {
            Manifest::check_length(release.len())?;
            let start = fetcher.read_header(release, release.len()).await?;
            Header::decode(&start)?.admit(Some(secret))?;
        }
        Ok(())
    }

    async fn has_a_secret_release(&self) -> bool {
        let Some(site) = &self.site else { return false };
        blocking(site, |site| read_manifest(&site.old_manifest()).layout().secret).await
    }
}
