//! Finds the lost labels of the releases that channels go back to.
//!
//! Such a release is published again without its channel, so it inherits no label, and hands none on.

use std::collections::{BTreeMap, HashSet};

use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Hash, Label, Name, Tables};
use ridgeline_publisher::Origins;
use ridgeline_registry_client::{Error, NameState, RegistryClient};
use ridgeline_release::game_name;

/// Says what to do about each label that origins still hold, and that the registry lacks.
pub(super) async fn missing(
    operator: &RegistryClient,
    tables: &Tables,
    era: u64,
    lost: &LostChanges,
) -> Result<Vec<String>, Error> {
    let mut advice = Vec::new();
    for (publisher, releases) in unlabelled(operator, lost).await? {
        let Ok(origins) = Origins::new(operator.identity(), tables, &publisher) else { continue };
        let unbound = origins.unbound(&publisher, era, |file| releases.contains_key(file)).await;
        for (origin, why) in unbound.silent {
            tracing::debug!("cannot learn of lost labels: {origin} {why}");
        }
        for (file, digest) in unbound.files {
            let label = inherited_label(operator, lost, digest).await?;
            advice.push(format!(
                "{} had a label; publish it again with --game {}",
                releases[&file],
                label.map_or("and that label".to_owned(), |label| label.to_string())
            ));
        }
    }
    Ok(advice)
}

/// The lost releases that channels had in the end and that have no label now, by the name of that.
async fn unlabelled(
    operator: &RegistryClient,
    lost: &LostChanges,
) -> Result<BTreeMap<Label, BTreeMap<Name, Name>>, Error> {
    let last_targets: HashSet<_> = lost.channels.values().flatten().collect();
    let targets = moves(lost).filter_map(|moved| moved.to.as_ref());
    let mut unlabelled = BTreeMap::<_, BTreeMap<_, _>>::new();
    for release in targets.filter(|it| last_targets.contains(it)).collect::<HashSet<_>>() {
        if let Ok(file) = game_name(release)
            && operator.known(release).await?.is_none_or(|known| known.first >= lost.branch)
            && operator.known(&file).await?.is_none()
        {
            unlabelled.entry(release.publisher()).or_default().insert(file, release.clone());
        }
    }
    Ok(unlabelled)
}

/// The label with this digest, if a release that some channel has left has it too.
async fn inherited_label(
    operator: &RegistryClient,
    lost: &LostChanges,
    digest: Hash,
) -> Result<Option<Label>, Error> {
    let left = moves(lost).filter_map(|moved| moved.from.as_ref());
    let files = Vec::from_iter(left.filter_map(|release| game_name(release).ok()));
    for state in operator.look_up(&files).await? {
        if let NameState::Bound(file) | NameState::Retired(file) = state
            && file.digest == digest
            && let Some(record) = operator.record(&file.name).await?
        {
            return Ok(record.statement.and_then(|statement| statement.game));
        }
    }
    Ok(None)
}

fn moves(lost: &LostChanges) -> impl Iterator<Item = &ChannelMove> {
    lost.acts.iter().filter_map(|entry| match entry {
        Entry::Channel(moved) => Some(moved),
        _ => None,
    })
}
