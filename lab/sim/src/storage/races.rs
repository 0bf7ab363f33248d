//! The races: a lender gives its bytes up, and a borrower that has the same bytes is published
//! before, while or after the origins delete them.

use ridgeline_proof::testing::{TestKey, content};
use ridgeline_registry_client::Error;
use tokio::time::sleep;

use super::studio::Studio;
use super::title::Title;
use crate::hosts::{HOLD, millis};

/// An origin deletes a tree about this many milliseconds after it is given up, at most.
const COLLECTION_MS: u64 = 7000;

/// How the lender goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Race {
    HoldEnds,
    Undo,
    RetireNow,
    Abort,
    Abandon,
    Revoke,
}

impl Race {
    pub fn draw() -> Self {
        use Race::{Abandon, Abort, HoldEnds, RetireNow, Revoke, Undo};
        fastrand::choice([HoldEnds, Undo, RetireNow, Abort, Abandon, Revoke]).expect("not empty")
    }

    pub async fn run(self, studio: Studio, number: u32) -> Result<(), Error> {
        let key = match self {
            Self::Revoke => TestKey::new("studio", number + 1),
            _ => studio.key.clone(),
        };
        studio.grant(&key).await?;
        let bytes = content(number.into(), fastrand::usize(70_000..110_000));
        let lender = Title::new(&key, &format!("/studio/lender-{number}"), &bytes);
        // The very same tree, an unchanged file under another name, or one with an insertion.
        let (form, at) = (fastrand::u8(..3), fastrand::usize(..bytes.len()));
        let name = format!("/studio/{}-{number}", if form == 0 { "lender" } else { "borrower" });
        let inserted: &[u8] = if form == 2 { b"inserted" } else { b"" };
        let bytes = [&bytes[..at], inserted, &bytes[at..]].concat();
        let borrower = Title::new(&studio.key, &name, &bytes);

        let mut upload = Some(studio.upload(&lender).await?);
        let stays_unfinished = match self {
            Self::Abort | Self::Abandon => true,
            Self::Revoke => fastrand::bool(),
            _ => false,
        };
        if let Some(upload) = upload.take_if(|_| !stays_unfinished)
            && !studio.commit(upload).await?
        {
            return Ok(());
        }
        match (self, &upload) {
            (Self::HoldEnds | Self::Undo, _) => studio.retire(&lender).await?,
            (Self::Abort, Some(upload)) => studio.abort(upload.id).await?,
            (Self::Abandon, _) if fastrand::u8(..3) == 0 => studio.abort_all().await,
            (Self::Revoke, _) => studio.revoke(&key).await?,
            _ => {}
        }
        if matches!((self, &upload), (Self::RetireNow | Self::Revoke, None)) {
            studio.retire_now(&lender).await?;
        }

        let hold_ms =
            if matches!(self, Self::HoldEnds | Self::Undo) { HOLD.as_millis() } else { 0 };
        let pause = || sleep(millis(0..COLLECTION_MS + hold_ms as u64));
        let second_thoughts = async {
            pause().await;
            match upload {
                Some(upload) => studio.commit(upload).await.map(drop),
                None if self == Self::Undo => studio.undo_retire(&lender).await,
                None => Ok(()),
            }
        };
        let borrow = async {
            pause().await;
            let upload = studio.upload(&borrower).await?;
            // A receipt must outlast whatever the collector had already decided.
            sleep(millis(0..1000)).await;
            studio.commit(upload).await
        };
        tokio::try_join!(biased; second_thoughts, borrow).map(drop)
    }
}
