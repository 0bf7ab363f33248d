//! The race in a shared tree: one file ends, and may be published again before, while or after the
//! origins erase its leaves. Its neighbours stay.

use ridgeline_proof::testing::content;
use ridgeline_registry_client::Error;
use tokio::time::sleep;

use super::studio::Studio;
use super::title::Title;
use crate::hosts::millis;

/// An origin erases an ended leaf about this many milliseconds later, at most.
const ERASURE_MS: u64 = 7000;

pub async fn race(studio: Studio, number: u32) -> Result<(), Error> {
    let file = |place: u64| {
        let bytes = content(place << 32 | u64::from(number), fastrand::usize(100..40_000));
        (format!("/studio/shared-{number}/{place}"), bytes)
    };
    let [left, middle, right] = Title::sharing_a_tree(&studio.key, [1, 2, 3].map(file));
    // A file that is packed and never bound is a second copy, which only the operator's word ends.
    let is_bound = fastrand::u8(..4) > 0;
    for title in [&left, &right].into_iter().chain(is_bound.then_some(&middle)) {
        if !studio.commit(studio.upload(title).await?).await? {
            return Ok(());
        }
    }
    let returns = fastrand::bool();
    // Its receipts are older than the end, and its commit may be later than the erasure.
    let early =
        if returns && fastrand::bool() { Some(studio.upload(&middle).await?) } else { None };
    match (is_bound, fastrand::u8(..3)) {
        (false, _) => studio.erase_copies(&middle).await,
        (true, 0) if !returns => studio.retire(&middle).await?,
        (true, 1) => {
            studio.retire_now(&middle).await?;
            studio.erase_copies(&middle).await;
        }
        (true, _) => studio.retire_now(&middle).await?,
    }
    if !returns {
        studio.expect_erased(&middle);
        return Ok(());
    }
    sleep(millis(0..ERASURE_MS)).await;
    let upload = match early {
        Some(upload) => upload,
        None => studio.upload(&middle).await?,
    };
    sleep(millis(0..1000)).await;
    if studio.commit(upload).await? {
        studio.count("bound again in a shared tree");
    }
    Ok(())
}
