//! Has origins erase every copy of purged content, and waits until they have.

use std::time::Instant;

use futures_util::future::join_all;
use ridgeline_control::LinkError;
use ridgeline_proof::{Label, Member};
use ridgeline_upload::limits::PURGED_MAX;
use ridgeline_upload::{ERASING_LEVEL, Kept, Purged, Refused, Request, Success};
use tokio::time::{sleep, timeout};

use crate::limits::{CENSUS_PAUSE, QUESTION_TIME_MAX};
use crate::{Fault, Origins};

/// Why one origin may still have purged content. The message follows the origin's id.
#[derive(Debug, thiserror::Error)]
pub enum Left {
    /// It has said so.
    #[error(transparent)]
    Kept(#[from] Kept),
    /// It has not said.
    #[error(transparent)]
    Unknown(#[from] Fault),
}

impl Origins {
    /// Has every origin erase each copy of `purged` that no live or held name is bound to: in shared
    /// trees and in unfinished uploads, which are aborted. Waits until the bytes are off the disks,
    /// and lists the origins of which that is not known. Only the operator may ask, once the registry
    /// has ended the names.
    pub async fn purge(&self, publisher: &Label, purged: &Purged) -> Vec<(Label, Left)> {
        let batches = batches(purged);
        let began = Instant::now();
        loop {
            // Each round asks them all, since repair can copy the bytes back to one that was done.
            let ask = async |origin: &Member| {
                let left = self.purge_once(origin, publisher, &batches).await.err()?;
                Some((origin.id.clone(), left))
            };
            let answers = join_all(self.members.iter().map(ask)).await;
            let left = Vec::from_iter(answers.into_iter().flatten());
            let is_worth_waiting = |(_, left): &(Label, Left)| match left {
                Left::Kept(Kept::Erasing) => began.elapsed() < self.patience,
                // An origin that has just started has yet to call its peers and the registry.
                Left::Kept(Kept::OldPeer) | Left::Unknown(Fault::Refused(Refused::Unavailable)) => {
                    began.elapsed() < QUESTION_TIME_MAX
                }
                _ => false,
            };
            if !left.iter().any(is_worth_waiting) {
                return left;
            }
            sleep(CENSUS_PAUSE).await;
        }
    }

    async fn purge_once(
        &self,
        origin: &Member,
        publisher: &Label,
        batches: &[Purged],
    ) -> Result<(), Left> {
        let opened = timeout(QUESTION_TIME_MAX, self.lines.open(&self.identity, origin)).await;
        let mut line = opened.or(Err(Fault::Stalled(QUESTION_TIME_MAX)))??;
        if line.level() < ERASING_LEVEL {
            return Err(Fault::Outdated.into());
        }
        let mut reasons = Vec::new();
        for purged in batches {
            let mut after = None;
            loop {
                let request =
                    Request::Purge { publisher: publisher.clone(), purged: purged.clone(), after };
                let Success::Kept { why, next } = line.call(&request, QUESTION_TIME_MAX).await?
                else {
                    return Err(Fault::Link(LinkError::Malformed).into());
                };
                reasons.extend(why);
                after = next;
                if after.is_none() {
                    break;
                }
            }
        }
        reasons.into_iter().max().map_or(Ok(()), |why| Err(why.into()))
    }
}

/// At least one batch, each of which fits a request.
fn batches(purged: &Purged) -> Vec<Purged> {
    let mut files = purged.files.chunks(PURGED_MAX);
    let mut folders = purged.folders.chunks(PURGED_MAX);
    let mut file_names = purged.file_names.chunks(PURGED_MAX);
    let count = files.len().max(folders.len()).max(file_names.len()).max(1);
    let batch = |_| Purged {
        files: files.next().unwrap_or_default().to_vec(),
        folders: folders.next().unwrap_or_default().to_vec(),
        file_names: file_names.next().unwrap_or_default().to_vec(),
    };
    (0..count).map(batch).collect()
}
