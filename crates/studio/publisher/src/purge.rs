//! Has origins erase every copy of purged content, and waits until they have.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use ridgeline_control::LinkError;
use ridgeline_proof::{Label, Member};
use ridgeline_upload::limits::PURGED_MAX;
use ridgeline_upload::{Kept, Purged, Refused, Request, Success};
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
        let ask = async |origin: &Member| {
            let left = self.purge_once(origin, publisher, &batches).await.err()?;
            Some((origin.id.clone(), left))
        };
        let round = async || {
            Vec::from_iter(join_all(self.members.iter().map(&ask)).await.into_iter().flatten())
        };
        repeat_until_erased(self.patience, round).await
    }

    async fn purge_once(
        &self,
        origin: &Member,
        publisher: &Label,
        batches: &[Purged],
    ) -> Result<(), Left> {
        let opened = timeout(QUESTION_TIME_MAX, self.lines.open(&self.identity, origin)).await;
        let mut line = opened.or(Err(Fault::Stalled(QUESTION_TIME_MAX)))??;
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

/// Repeats a round that asks every origin, and gives the last one's answers.
///
/// Repair can copy the bytes to an origin that has just answered, from a peer that erases them before
/// it answers in turn. So nothing is known to be left only once two rounds in a row have said so.
async fn repeat_until_erased(
    patience: Duration,
    mut round: impl AsyncFnMut() -> Vec<(Label, Left)>,
) -> Vec<(Label, Left)> {
    let began = Instant::now();
    let is_worth_waiting = |(_, left): &(Label, Left)| match left {
        Left::Kept(Kept::Erasing) => began.elapsed() < patience,
        // An origin that has just started has yet to call its peers and the registry.
        Left::Kept(Kept::OldPeer) | Left::Unknown(Fault::Refused(Refused::Unavailable)) => {
            began.elapsed() < QUESTION_TIME_MAX
        }
        _ => false,
    };
    loop {
        let mut left = round().await;
        if left.is_empty() {
            left = round().await;
        }
        if !left.iter().any(is_worth_waiting) {
            return left;
        }
        sleep(CENSUS_PAUSE).await;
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

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::label;

    use super::*;

    #[tokio::test]
    async fn a_copy_that_repair_brings_back_during_a_round_is_found() {
        let erasing = Some(Kept::Erasing);
        // What each round finds. All must be asked, and the last is the outcome.
        let cases = [
            vec![None, None],
            vec![erasing, None, erasing, None, None],
            vec![None, Some(Kept::Disk)],
            vec![Some(Kept::Spared)],
        ];
        for case in cases {
            let mut answers = case.iter();
            let round = async || {
                let why = answers.next().expect("a round too many");
                Vec::from_iter(why.map(|why| (label("origin-0"), why.into())))
            };
            let left = repeat_until_erased(Duration::MAX, round).await;
            assert_eq!(answers.len(), 0, "{case:?}");
            assert_eq!(left.is_empty(), case.last() == Some(&None), "{case:?}");
        }
    }
}
