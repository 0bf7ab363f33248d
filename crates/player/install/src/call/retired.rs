//! Verifies a release that is no longer served, by the manifest that the install has kept.

use std::sync::Arc;

use futures_util::future::join;

use crate::base::error::Error;
use crate::base::progress::Watcher;
use crate::base::threads::{Ask, blocking};
use crate::call::context::Call;
use crate::commit::prepare::Prepared;
use crate::record::rows::Record;
use crate::record::site::Site;
use crate::stage::{Gaps, Stage};
use crate::survey::kinship::Kinship;
use crate::survey::outcome::Outcome;
use crate::survey::work::Work;

impl Call {
    /// A retired release can be checked, and repaired from what is on the disk.
    pub async fn verify_retired(self, watcher: Watcher) -> Result<Outcome, Error> {
        let site = self.open_site(&watcher).await?;
        self.check_signer(&site).await?;
        let kept = Arc::new(blocking(&site, |site| Site::read_kept(&site.root)).await?);
        let (work, mut findings) = self.look(site, None, &kept, Kinship::SAME, watcher).await?;
        let outcome = work.outcome(&findings.changes, &findings.parts);
        let Some((stage, gaps)) = findings.gaps.take() else { return Ok(outcome) };
        let prepare = move |work: &Work| prepare_with_no_download(work, &stage, &gaps);
        let prepared = blocking(&work, prepare).await?;
        self.check_signer(&work.site).await?;
        (self.options.before_commit)();
        let call = self.clone();
        let (confirm, answer) = Ask::new(self.check_signer(&work.site));
        let commit =
            move |work: &Work| call.commit(work, findings, prepared, confirm, None, [].into_iter());
        Ok(outcome.after(join(blocking(&work, commit), answer).await.0?))
    }

    /// A thief's release is retired too, once the studio has undone the theft.
    async fn check_signer(&self, site: &Arc<Site>) -> Result<(), Error> {
        for key in blocking(site, |site| Record::read(&site.root)).await?.signers {
            if self.options.client.is_revoked(key).await? {
                return Err(ridgeline_client::Error::Revoked(self.release.clone()).into());
            }
        }
        Ok(())
    }
}

/// A retired release can be repaired only from what is on the disk.
fn prepare_with_no_download(work: &Work, stage: &Stage, gaps: &Gaps) -> Result<Prepared, Error> {
    let retired =
        |entry| Error::Retired { release: work.release.clone(), path: work.file(entry).0.into() };
    if let Some(entry) = gaps.first {
        return Err(retired(entry));
    }
    stage.copy(work, stage.begin_copying(work))?;
    let (sound, wrong) = stage.check(work)?;
    match wrong.first() {
        Some(entry) => Err(retired(*entry)),
        None => Prepared::new(work, sound, stage),
    }
}
