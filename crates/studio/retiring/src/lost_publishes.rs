//! Extends the purge of a folder to the names whose publish a restore has lost. Only origins know of those.

use ridgeline_proof::{Label, Name, Tables};
use ridgeline_publisher::{Error as PublishError, Left, Origins, Purged, Unbound};
use ridgeline_registry_client::{Error as RegistryError, NameState, Refusal, RegistryClient};

use crate::Error;

/// Has those at and under `folder` barred, so that they need `--revive` like any purged name, and their bytes
/// erased. Gives the origins that may still have some.
pub(crate) async fn purge(
    operator: &RegistryClient,
    tables: &Tables,
    folder: &Name,
) -> Result<Vec<(Label, Left)>, Error> {
    let seating = match operator.seats().await {
        Err(RegistryError::Refused(Refusal::NotUpgraded)) => None,
        seats => seats?.in_force,
    };
    let Some(era) = seating.and_then(|seating| seating.era) else { return Ok(Vec::new()) };
    let publisher = folder.publisher();
    let origins = match Origins::ever_of(operator.identity(), tables, &publisher) {
        Err(PublishError::NoOrigins(_)) => return Ok(Vec::new()),
        origins => origins?,
    };
    let is_meant = |name: &Name| name.is_within(folder.as_str());
    let Unbound { files, silent } = origins.unbound(&publisher, era.number, is_meant).await;
    let mut left = Vec::from_iter(silent.into_iter().map(|(origin, why)| (origin, why.into())));

    let mut names = Vec::from_iter(files.iter().map(|(name, _)| name.clone()));
    names.dedup();
    let mut states = operator.look_up(&names).await?.into_iter();
    names.retain(|_| matches!(states.next(), Some(NameState::Unknown)));
    let Some(first) = names.first() else { return Ok(left) };
    tracing::info!(
        "also deleting {} names whose publish was lost in a restore or never finished, such as {first}",
        names.len()
    );
    // Once the bytes are erased, nothing would tell a rerun of these names.
    let refusal = match operator.bar(&names).await {
        Err(RegistryError::Refused(why)) => Some(why),
        barred => barred.map(|()| None)?,
    };
    let purged = Purged {
        files: files.into_iter().filter(|(name, _)| name == folder).collect(),
        folders: vec![folder.clone()],
        file_names: Vec::new(),
    };
    left.extend(origins.purge(&publisher, &purged).await);
    match refusal {
        Some(why) => Err(Error::Unbarred { example: first.clone(), why }),
        None => Ok(left),
    }
}
