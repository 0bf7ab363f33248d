//! Who had made the lost changes that a replay has left undone.
//!
//! The root key's acts count as decisions: `key undo` would leave a thief's change alone, and the next redo
//! would not finish one that is half made. So these too go under their first authors and dates.

use std::collections::HashMap;

use ridgeline_proof::catalogue::lost::LostChanges;
use ridgeline_proof::catalogue::{Act, Entry};
use ridgeline_proof::{Label, Name};
use ridgeline_registry_client::{Error as RegistryError, Refusal, RegistryClient};
use ridgeline_release::rollout::channel_of;

use super::replay::acts_of;
use crate::Error;
use crate::inventory::Recorded;

/// The last lost act on each name and channel, if it led to the state that they had in the end.
#[derive(Default)]
pub(super) struct Authors {
    pub retires: HashMap<Name, Act>,
    pub undos: HashMap<Name, Act>,
    /// A channel's includes those on its rollout.
    pub moves: HashMap<Name, Act>,
}

impl Authors {
    pub fn of(publisher: &Label, lost: &LostChanges) -> Self {
        let mut authors = Self::default();
        for entry in acts_of(publisher, lost) {
            match entry {
                Entry::Hold { name, by } => {
                    authors.undos.remove(name);
                    authors.retires.insert(name.clone(), *by);
                }
                Entry::Revive { name, by } => {
                    authors.retires.remove(name);
                    authors.undos.insert(name.clone(), *by);
                }
                Entry::Channel(moved) if lost.channels.get(&moved.channel) == Some(&moved.to) => {
                    authors.moves.insert(channel_of(&moved.channel), moved.by);
                }
                Entry::Channel(moved) => _ = authors.moves.remove(&channel_of(&moved.channel)),
                _ => {}
            }
        }
        authors
    }
}

/// Which of a release and its files must change first.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum First {
    Releases,
    Files,
}

/// Splits a change of these names into one for each of their `acts`.
pub(super) fn by_act(
    items: &[Recorded],
    acts: &HashMap<Name, Act>,
    first: First,
) -> Vec<(Option<Act>, Vec<Recorded>)> {
    let act_of = |item: &Recorded| acts.get(item.name()).copied();
    let (releases, mut files): (Vec<_>, Vec<_>) =
        items.iter().cloned().partition(Recorded::is_release);
    files.sort_by_key(|file| act_of(file).map(|act| (act.unix_seconds, act.key)));
    let ordered =
        if first == First::Releases { [releases, files] } else { [files, releases] }.concat();
    let runs = ordered.chunk_by(|one, next| act_of(one) == act_of(next));
    runs.map(|run| (act_of(&run[0]), run.to_vec())).collect()
}

/// Makes a `change` as that act, or as the `operator` if there is none or the registry is too old for that.
pub(super) async fn make_as(
    operator: &RegistryClient,
    act: Option<Act>,
    change: impl AsyncFn(&RegistryClient) -> Result<(), Error>,
) -> Result<(), Error> {
    if let Some(act) = act {
        match change(&operator.clone().redoing(act)).await {
            Err(Error::Registry(RegistryError::Refused(
                Refusal::BadSignature | Refusal::Forbidden | Refusal::NotUpgraded,
            ))) => {}
            outcome => return outcome,
        }
    }
    change(operator).await
}
