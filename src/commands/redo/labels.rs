//! Finds the lost labels of the releases that channels go back to.
//!
//! Such a release is published again without its channel, so it inherits no label, and hands none on.

use std::collections::{BTreeMap, HashSet};

use futures_util::future::join_all;
use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Hash, Label, Name, Tables};
use ridgeline_publisher::Origins;
use ridgeline_registry_client::{Error, NameState, RegistryClient};
use ridgeline_release::game_name;
use ridgeline_retiring::Redo;

/// Says what to do about each label that origins still hold, and that the registry lacks.
pub(super) async fn missing(
    operator: &RegistryClient,
    tables: &Tables,
    era: u64,
    lost: &LostChanges,
    redo: &Redo,
) -> Result<Vec<String>, Error> {
    let ask = async |(publisher, releases): (Label, BTreeMap<Name, Name>)| {
        let origins = Origins::new(operator.identity(), tables, &publisher).ok()?;
        let unbound = origins.unbound(&publisher, era, |file| releases.contains_key(file)).await;
        Some((releases, unbound))
    };
    let answers = join_all(unlabelled(operator, lost, redo).await?.into_iter().map(&ask)).await;
    let mut advice = Vec::new();
    for (releases, unbound) in answers.into_iter().flatten() {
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

/// The releases that have been published again with no label, and that the redo gives to a channel or has
/// given to one. They come by the name of the label's file.
async fn unlabelled(
    operator: &RegistryClient,
    lost: &LostChanges,
    redo: &Redo,
) -> Result<BTreeMap<Label, BTreeMap<Name, Name>>, Error> {
    let tables = operator.tables().await?;
    let mut releases = HashSet::new();
    for ChannelMove { channel, to, .. } in moves(lost) {
        let present = tables.channels.get(&channel.id()).map(|row| &row.release);
        let target = redo.channels.get(channel).map_or(present, Option::as_ref);
        releases.extend(to.as_ref().filter(|to| Some(*to) == target));
    }
    let mut unlabelled = BTreeMap::<_, BTreeMap<_, _>>::new();
    for release in releases {
        if let Ok(file) = game_name(release)
            && operator.known(release).await?.is_some_and(|known| known.first >= lost.branch)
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
