//! Finds the names that a thief published again after they had been deleted. The log has the same entry
//! for that as for the undo of a retire.

use std::collections::HashSet;

use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{KeyId, Name};
use ridgeline_registry_client::{Known, Life, RegistryClient, Span};

use crate::{Error, Evidence};

/// An [`Entry::Revive`].
struct Comeback<'a> {
    position: u64,
    name: &'a Name,
    key: Option<KeyId>,
}

/// Within one change, only a name's binding and its placement lie between two of those.
const STEP_MAX: u64 = 3;

/// See [`Evidence::undeleted`]. The theft began with the entry at `start`.
pub(crate) async fn find(
    client: &RegistryClient,
    evidence: &Evidence,
    stolen: &[KeyId],
    start: u64,
) -> Result<HashSet<Name>, Error> {
    let mut comebacks = Vec::new();
    for (position, entry) in &evidence.log {
        if let Entry::Revive { name, by } = entry
            && *position >= start
        {
            comebacks.push(Comeback { position: *position, name, key: by.key });
        }
    }
    let mut undeleted = HashSet::new();
    for run in comebacks.chunk_by(|a, b| a.key == b.key && b.position - a.position <= STEP_MAX) {
        match run[0].key.filter(|key| evidence.tables.is_revoked(*key)) {
            Some(key) if stolen.contains(&key) => undeleted.extend(gone_before(client, run).await?),
            Some(_) => {}
            None => run.iter().for_each(|comeback| _ = undeleted.remove(comeback.name)),
        }
    }
    Ok(undeleted)
}

/// Those of a run's names that were gone just before it.
async fn gone_before(
    client: &RegistryClient,
    run: &[Comeback<'_>],
) -> Result<HashSet<Name>, Error> {
    let Comeback { position, name: first, .. } = run[0];
    let mut gone = HashSet::from_iter(run.iter().map(|comeback| comeback.name.clone()));
    let has_all = |folder: &Name| gone.iter().all(|name: &Name| name.is_under(folder));
    let span = match first.folders().find(has_all) {
        _ if gone.len() == 1 => Span::One(first.clone()),
        Some(folder) => Span::Prefix(format!("{folder}/")),
        None => Span::Prefix(format!("/{}/", first.publisher())),
    };
    let note = |then: Known| {
        if then.life != Life::Gone {
            gone.remove(&then.binding.name);
        }
    };
    client.survey_between(position..position, span, note).await?;
    Ok(gone)
}
