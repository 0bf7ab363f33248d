//! A core's word on an era whose delivery waits for it, since it was silent during the recovery.

use std::path::Path;
use std::{fs, io};

use ridgeline_durable::{if_present, sync_folder};
use ridgeline_proof::{Era, Member, Role, era};
use ridgeline_registry_client::{Error, RegistryClient};

use crate::Mark;
use crate::follower::Shared;
use crate::revocations::{give_back_to, stored};

/// An empty file, there while a core is stopped that had saved all it had heard.
const STOPPED: &str = "stopped";

/// Whether the last run ended with [`note_stop`]. A crash loses the last seconds of the mark.
pub(crate) fn take_stop(data_dir: &Path) -> io::Result<bool> {
    let was_stopped = if_present(fs::remove_file(data_dir.join(STOPPED)))?.is_some();
    if was_stopped {
        sync_folder(data_dir)?;
    }
    Ok(was_stopped)
}

/// Call it after the last save. If it fails, the next run only takes this one for a crash.
pub(crate) fn note_stop(shared: &Shared) {
    let folder = &shared.folder;
    if shared.me.role == Role::Core && is_mark_whole(shared) && folder.unsaved.lock().is_none() {
        folder.write(|| fs::write(folder.path.join(STOPPED), []).is_ok());
    }
}

/// Whether its mark covers all that it has ever passed on.
pub(crate) fn is_mark_whole(shared: &Shared) -> bool {
    shared.was_stopped || shared.published.view().is_some()
}

/// Gives back what revocations it has, and ends the wait for it unless it may know of more that is lost.
pub(crate) async fn vouch(shared: &Shared, replica: &Member) -> Result<(), Error> {
    let client =
        RegistryClient::new(shared.identity.clone(), Vec::from_iter(replica.addresses.publish));
    let seating = client.seats().await?.in_force;
    let seating = seating.filter(|seating| seating.check(shared.identity.anchor()).is_ok());
    let era = seating.and_then(|seating| seating.era).ok_or(Error::Unexpected)?;
    give_back_to(&client, &stored(shared).await, &client.tables().await?).await;

    let keys = client.tables().await?.keys;
    let knows_of_more = {
        let lease = &shared.rounds.lock().lease;
        let is_lost = |key| keys.get(key).is_some_and(|row| !row.is_revoked());
        lease.revoked().iter().any(is_lost) || lease.mark().is_some_and(|it| is_beyond(it, &era))
    };
    if knows_of_more || !is_mark_whole(shared) {
        let doubt = if knows_of_more { "it has" } else { "before its crash, it may have" };
        ridgeline_control::OUTGOING.warn(format_args!(
            "{doubt} heard of changes that the recovered registry lacks, so delivery waits for \
             `ridgeline registry resume`"
        ));
        return Ok(());
    }
    client.settle_era(era.number).await
}

fn is_beyond(mark: Mark, Era { number, branch, .. }: &Era) -> bool {
    if mark.era == branch.era {
        return mark.sequence > branch.sequence || mark.catalogue_size > branch.catalogue.size;
    }
    mark.era != *number && !era::replaces(branch.era, mark.era)
}
