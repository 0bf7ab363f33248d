//! Tells another version of the installed game from another game, which would delete it.
//!
//! It goes by what the studio has said: where a channel points, which game a release names, and which
//! releases it follows. Where that leaves a doubt, [`crate::resemblance`] has a say too.

use std::collections::BTreeSet;

use futures_util::future::{try_join, try_join_all, try_join3};
use ridgeline_proof::{Hash, Name};
use ridgeline_release::game_name;
use serde::{Deserialize, Serialize};

use crate::deltas;
use crate::error::Error;
use crate::fetch::{Fetcher, optional};
use crate::limits::CHANNELS_REMEMBERED_MAX;

/// Which game an install is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Game {
    /// The digest of the label, from the latest of its releases that had one.
    pub id: Option<Hash>,
    /// The channels that it has followed, the latest first.
    pub channels: Vec<Name>,
}

/// How a release stands to an install.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kinship {
    /// The release's own [`Game::id`].
    pub id: Option<Hash>,
    pub relation: Relation,
}

/// What the studio has said of a release and an install.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    SameGame,
    OtherGame,
    /// A channel that the install follows has gone to another label, which its mover had to confirm. It may
    /// also be coming back from one, as after a theft.
    Relabelled,
    /// At most one names a game, and they share a predecessor. A sequel may have one too.
    CommonPredecessor,
    /// At most one names a game, and nothing links them. So it is with a beta from before version 0.4.
    Unstated,
}

impl Kinship {
    pub const SAME: Self = Self { id: None, relation: Relation::SameGame };
}

/// Releases that are known to be of one game, and the ids that those have.
#[derive(Debug, Default)]
struct Family {
    ids: BTreeSet<Hash>,
    releases: BTreeSet<Name>,
}

impl Game {
    /// What to record once a release with this `id` is installed, perhaps through a `channel`.
    pub fn after(self, id: Option<Hash>, channel: Option<&Name>) -> Self {
        let others = self.channels.iter().filter(|known| Some(*known) != channel);
        let channels = channel.into_iter().chain(others).take(CHANNELS_REMEMBERED_MAX);
        Self { id: id.or(self.id), channels: channels.cloned().collect() }
    }

    /// How `release`, which was reached through `channel`, stands to this install of `installed`.
    pub async fn kinship(
        &self,
        fetcher: &Fetcher,
        installed: Option<&Name>,
        release: &Name,
        channel: Option<&Name>,
    ) -> Result<Kinship, Error> {
        if installed == Some(release) {
            return Ok(Kinship::SAME);
        }
        let id = id_of(fetcher, release).await?;
        let is_followed = channel.is_some_and(|channel| self.channels.contains(channel));
        let relation = match installed {
            None => Relation::SameGame,
            Some(installed) if is_followed => {
                self.relation_by_label(fetcher, installed, id).await?
            }
            // Anyone can name another publisher's game or releases.
            Some(installed) if installed.publisher() != release.publisher() => Relation::OtherGame,
            Some(installed) => {
                let (mut own, followed, theirs) = try_join3(
                    Family::of(fetcher, installed),
                    self.followed(fetcher),
                    Family::of(fetcher, release),
                )
                .await?;
                own.ids.extend(self.id);
                own.relation_with(followed, &theirs)
            }
        };
        Ok(Kinship { id, relation })
    }

    /// A channel that the install follows may change everything.
    async fn relation_by_label(
        &self,
        fetcher: &Fetcher,
        installed: &Name,
        theirs: Option<Hash>,
    ) -> Result<Relation, Error> {
        let Some(theirs) = theirs else { return Ok(Relation::SameGame) };
        let ours = match self.id {
            None => id_of(fetcher, installed).await?,
            recorded => recorded,
        };
        let is_same = ours.is_none_or(|ours| ours == theirs);
        Ok(if is_same { Relation::SameGame } else { Relation::Relabelled })
    }

    /// The families of what the followed channels point to now.
    async fn followed(&self, fetcher: &Fetcher) -> Result<Family, Error> {
        let of_channel = async |channel| match optional(
            fetcher.client().channel(channel).await.map_err(Error::from),
        )? {
            Some(release) => Family::of(fetcher, &release).await,
            None => Ok(Family::default()),
        };
        let mut family = Family::default();
        for other in try_join_all(self.channels.iter().map(of_channel)).await? {
            family.ids.extend(other.ids);
            family.releases.extend(other.releases);
        }
        Ok(family)
    }
}

impl Family {
    async fn of(fetcher: &Fetcher, release: &Name) -> Result<Self, Error> {
        let (id, ancestors) =
            try_join(id_of(fetcher, release), deltas::ancestors(fetcher, release)).await?;
        let releases = ancestors.into_iter().chain([release.clone()]).collect();
        Ok(Self { ids: id.into_iter().collect(), releases })
    }

    /// The studio may use a `followed` channel for another game by now. So their labels count only if this
    /// has none, and then prove no kinship.
    fn relation_with(mut self, followed: Self, other: &Self) -> Relation {
        self.releases.extend(followed.releases);
        if !self.ids.is_empty() {
            return self.relation_to(other);
        }
        match (Self { ids: followed.ids, ..self }).relation_to(other) {
            Relation::SameGame => Relation::CommonPredecessor,
            relation => relation,
        }
    }

    /// Labels decide where both have one, since a sequel may be published as a delta from its game.
    fn relation_to(&self, other: &Self) -> Relation {
        if !self.ids.is_disjoint(&other.ids) {
            Relation::SameGame
        } else if !self.ids.is_empty() && !other.ids.is_empty() {
            Relation::OtherGame
        } else if self.releases.is_disjoint(&other.releases) {
            Relation::Unstated
        } else {
            Relation::CommonPredecessor
        }
    }
}

/// The binding has the digest, so none of the file is downloaded.
async fn id_of(fetcher: &Fetcher, release: &Name) -> Result<Option<Hash>, Error> {
    let Ok(name) = game_name(release) else { return Ok(None) };
    Ok(fetcher.open_shortcut(&name).await?.map(|file| file.binding().digest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn family(label: Option<&str>, versions: &[u8]) -> Family {
        Family {
            ids: label.iter().map(|label| Hash::of(label.as_bytes())).collect(),
            releases: versions.iter().map(|n| format!("/studio/{n}").parse().unwrap()).collect(),
        }
    }

    #[test]
    fn labels_decide_and_without_them_a_common_release_is_a_hint() {
        let cases = [
            (family(Some("fern"), &[1]), family(Some("fern"), &[2]), Relation::SameGame),
            (family(Some("fern"), &[1]), family(Some("moss"), &[2, 1]), Relation::OtherGame),
            (family(None, &[1]), family(Some("fern"), &[2, 1]), Relation::CommonPredecessor),
            (family(None, &[3, 1]), family(None, &[2, 1]), Relation::CommonPredecessor),
            (family(Some("fern"), &[1]), family(None, &[2]), Relation::Unstated),
            (family(None, &[1]), family(None, &[2]), Relation::Unstated),
        ];
        for (ours, theirs, expected) in cases {
            assert_eq!(ours.relation_to(&theirs), expected, "{ours:?} and {theirs:?}");
            assert_eq!(theirs.relation_to(&ours), expected, "{theirs:?} and {ours:?}");
        }
    }
}
