//! An origin's part in a restore or a recovery of the registry.
//!
//! Relays get no lease of the new era until each origin has said that it knows of nothing withdrawn
//! that would come back, nothing paid that would be free and no quota that would rise, or until
//! the operator has settled what they do know of.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use ridgeline_durable::state_file;
use ridgeline_follower::{View, read_lost_changes};
use ridgeline_proof::catalogue::lost::KnownAccounts;
use ridgeline_proof::{Binding, Name};
use ridgeline_upload::{Refused, Reply, Success};
use tokio::time::{sleep, timeout};

use crate::Replica;
use crate::limits::{INDEX_PAUSE, NEW_ERA_TIME_MAX, RETRY_PAUSE};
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
    let lost = replica.blocking(move |_| read_lost_changes(&path)).await?;
    // One that remembers nothing cannot say that nothing was lost.
    let is_harmless = lost.is_some_and(|lost| lost.is_harmless(&view.tables));
    if !is_harmless || has_lost_accounts(replica, &view).await? {
        tracing::warn!(
            "the restored registry may lack changes of names, channels or accounts, so delivery \
             waits for `ridgeline registry redo`"
        );
    } else {
        registry.settle_era(era).await.map_err(io::Error::other)?;
    }
    Ok(era)
}

async fn has_lost_accounts(replica: &Replica, view: &View) -> io::Result<bool> {
    let known = replica.blocking(known_accounts).await?;
    let Some((known, branch)) = known.zip(view.branch()) else { return Ok(false) };
    Ok(!known.to_redo(&view.tables, (branch.era, branch.sequence)).is_empty())
}

/// Refuses names in a folder whose spread a restore has lost. They would keep the redo from making it again.
pub async fn check_spread(replica: &Replica, bindings: &[Binding]) -> Result<(), Refused> {
    let Some(view) = replica.follower.view() else { return Ok(()) };
    if unspread_folder(replica, &view, bindings).await.is_none() || has_resumed(replica).await {
        return Ok(());
    }
    // The redo may just have spread it.
    let view = replica.follower.fresh().await.or(Err(Refused::Unavailable))?;
    match unspread_folder(replica, &view, bindings).await {
        None => Ok(()),
        Some(folder) => Err(Refused::Invalid(format!(
            "a restore has lost how {folder} is spread; run `ridgeline registry redo` first"
        ))),
    }
}

async fn unspread_folder(replica: &Replica, view: &View, bindings: &[Binding]) -> Option<Name> {
    let branch = view.branch()?;
    if replica.accounts_era.load(Ordering::Relaxed) == view.bulletin.era {
        return None;
    }
    // One that cannot read them leaves this to the other origins.
    let known = replica.blocking(known_accounts).await.ok()??;
    let folders = known.folders_to_spread(&view.tables, (branch.era, branch.sequence));
    folders.into_iter().find(|folder| bindings.iter().any(|it| it.name.is_under(folder)))
}

fn known_accounts(replica: &Replica) -> io::Result<Option<KnownAccounts>> {
    state_file::read(&replica.accounts_file, KnownAccounts::FORMAT)
}

/// Keeps the latest accounts on disk. Those of a restored registry count only once delivery has resumed.
pub async fn remember_accounts(replica: &Replica) -> Infallible {
    let mut saved = None;
    loop {
        sleep(INDEX_PAUSE).await;
        let Some(view) = replica.follower.view() else { continue };
        let latest = (view.bulletin.era, view.tables.publishers.head());
        if saved == Some(latest) {
            continue;
        }
        let is_new_era = saved.is_none_or(|(era, _)| era != view.bulletin.era);
        if is_new_era && view.branch().is_some() && !has_resumed(replica).await {
            sleep(RETRY_PAUSE).await;
            continue;
        }
        match replica.blocking(move |replica| save_accounts(replica, &view)).await {
            Ok(()) => {
                saved = Some(latest);
                replica.accounts_era.store(latest.0, Ordering::Relaxed);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot keep the accounts for a restore of the registry");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn has_resumed(replica: &Replica) -> bool {
    let Ok(registry) = replica.registry() else { return false };
    registry.awaited_origins().await.is_ok_and(|awaited| awaited.is_empty())
}

/// Blocks.
fn save_accounts(replica: &Replica, view: &View) -> io::Result<()> {
    let accounts = view.tables.publishers.rows();
    let as_of = (view.bulletin.era, view.bulletin.sequence);
    let latest = KnownAccounts { as_of, accounts: accounts.cloned().collect() };
    match known_accounts(replica) {
        Ok(Some(known)) if known.as_of >= as_of => Ok(()),
        Ok(None) if latest.accounts.is_empty() => Ok(()),
        _ => state_file::write(&replica.accounts_file, KnownAccounts::FORMAT, &latest),
    }
}

/// The file of what was lost when `era` began. Witnesses may keep an origin in the era before for some
/// seconds, and it has no such file until then.
pub async fn lost_changes_file(replica: &Replica, era: u64) -> Result<PathBuf, Refused> {
    let is_in_era = || replica.follower.view().is_some_and(|view| view.bulletin.era == era);
    let entered = async {
        loop {
            if is_in_era()
                && let Some(path) = replica.follower.lost_changes_file()
            {
                return path;
            }
            sleep(INDEX_PAUSE).await;
        }
    };
    timeout(NEW_ERA_TIME_MAX, entered).await.or(Err(Refused::Unavailable))
}

/// Empties the file of lost changes, so that no later restore brings them up again.
pub async fn discard(replica: &Replica, era: u64) -> Reply {
    lost_changes_file(replica, era).await?;
    let discard = move |replica: &Replica| replica.follower.discard_lost_changes(era);
    replica.blocking(discard).await.map_err(disk)?;
    Ok(Success::Bytes(Vec::new()))
}
