//! An origin's part in a restore or a recovery of the registry.
//!
//! Relays get no lease of the new era until each origin has said that it knows of nothing withdrawn
//! that would come back, or until the operator has settled what they do know of.

use std::convert::Infallible;
use std::io;

use ridgeline_durable::state_file;
use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_upload::{Refused, Reply, Success};
use tokio::time::sleep;

use crate::Replica;
use crate::limits::INDEX_PAUSE;
use crate::session::disk;

pub async fn run(replica: &Replica) -> Infallible {
    let mut judged_era = None;
    loop {
        let restored = replica.follower.view().filter(|view| view.branch().is_some());
        if restored.is_some_and(|view| judged_era != Some(view.bulletin.era)) {
            match judge(replica).await {
                Ok(era) => judged_era = Some(era),
                Err(error) => tracing::debug!(%error, "cannot yet say what the restore has lost"),
            }
        }
        sleep(INDEX_PAUSE).await;
    }
}

/// Tells the registry if nothing was lost that must be made again. Returns the era that it judged.
async fn judge(replica: &Replica) -> io::Result<u64> {
    let view = replica.follower.fresh().await.map_err(io::Error::other)?;
    let era = view.bulletin.era;
    let path = replica.follower.lost_changes_file().ok_or(io::ErrorKind::WouldBlock)?;
    let registry = replica.registry()?;
    if registry.awaited_origins().await.map_err(io::Error::other)?.is_empty() {
        return Ok(era);
    }
    let read = move |_: &Replica| state_file::read::<LostChanges>(&path, LostChanges::FORMAT);
    if replica.blocking(read).await?.is_some_and(|lost| lost.withdraws_from(&view.tables)) {
        tracing::warn!(
            "the restored registry lacks retires or moves of channels, so delivery waits for \
             `ridgeline registry redo`"
        );
    } else {
        registry.settle_era(era).await.map_err(io::Error::other)?;
    }
    Ok(era)
}

/// Empties the file of lost changes, so that no later restore brings them up again.
pub async fn discard(replica: &Replica) -> Reply {
    replica.catch_up().await?;
    let path = replica.follower.lost_changes_file().ok_or(Refused::Unavailable)?;
    let empty = move |_: &Replica| {
        let Some(LostChanges { reached, branch, .. }) =
            state_file::read(&path, LostChanges::FORMAT)?
        else {
            return Ok(());
        };
        let nothing = LostChanges { reached, branch, ..LostChanges::default() };
        state_file::write(&path, LostChanges::FORMAT, &nothing)
    };
    replica.blocking(empty).await.map_err(disk)?;
    Ok(Success::Bytes(Vec::new()))
}
