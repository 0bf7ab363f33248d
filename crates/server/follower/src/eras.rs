//! A core's word on an era whose delivery waits for it, since it was silent during the recovery.

use ridgeline_proof::{Era, Member, era};
use ridgeline_registry_client::{Error, RegistryClient};

use crate::Mark;
use crate::follower::Shared;
use crate::revocations::{give_back_to, stored};

/// Gives back what revocations it has, and ends the wait for it unless it knows of more that is lost.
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
    if knows_of_more {
        ridgeline_control::OUTGOING.warn(format_args!(
            "it has heard of changes that the recovered registry lacks, so delivery waits for \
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
