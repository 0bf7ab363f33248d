//! Tells another version of the installed game from another game, which would delete it.
//!
//! It goes by what the studio has said: where a channel points, and which game a release names. That one
//! release has a delta from another says nothing. Where a doubt is left, nothing is deleted without a copy.

use futures_util::future::{try_join_all, try_join3};
use ridgeline_proof::{Hash, Name};
use ridgeline_release::{game_name, given_game_name};

use crate::base::error::Error;
use crate::fetch::fetcher::{Absence, Fetcher, optional};
use crate::record::game::Game;
use crate::record::kept::Kept;
use crate::record::parts::Choices;
use crate::record::rows::Record;

/// How a release stands to an install.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kinship {
    /// The release's own [`Game::id`].
    pub id: Option<Hash>,
    pub relation: Relation,
    /// Whether the player's choice of parts was made for this game.
    pub choices: Choices,
}

/// What the studio has said of a release and an install.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    SameGame,
    OtherGame,
    /// It must be let in, but may be another game. So it is when a channel that the install follows has gone to
    /// another label, since it may be coming back from one after a theft, and when an equal label was only assumed.
    Admitted,
    /// The studio has not said that they are one game, so [`crate::survey::resemblance`] decides whether it is let in.
    Unstated,
}

impl Kinship {
    pub const SAME: Self = Self { id: None, relation: Relation::SameGame, choices: Choices::Stay };
}

impl Kept {
    /// Just [`Kinship::choices`], for a call that deletes nothing. It asks only if they could lapse.
    pub async fn choices_under(
        &self,
        fetcher: &Fetcher,
        release: &Name,
        channel: Option<&Name>,
    ) -> Result<Choices, Error> {
        let Record { game, release: installed, .. } = &*self.record;
        if game.id.is_none() || channel.is_some_and(|it| game.channels.contains(it)) {
            return Ok(Choices::Stay);
        }
        Ok(game.kinship(fetcher, installed.as_ref(), release, channel).await?.choices)
    }
}

impl Game {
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
        let is_followed = channel.is_some_and(|channel| self.channels.contains(channel));
        // A release with no label gets in more easily, and on a followed channel it deletes with no copy.
        let is_guarded = installed.is_some() && (self.id.is_some() || !is_followed);
        let absence = if is_guarded { Absence::Decisive } else { Absence::Harmless };
        let id = id_of(fetcher, release, absence).await?;
        let relation = match installed {
            None => Relation::SameGame,
            Some(installed) if is_followed => self.on_own_channel(fetcher, installed, id).await?,
            // Anyone can name another publisher's game.
            Some(installed) if installed.publisher() != release.publisher() => Relation::OtherGame,
            Some(installed) => self.by_labels(fetcher, [installed, release], id).await?,
        };
        // A game that moves to another publisher is another's too, so only the labels tell.
        let is_named_apart = self.id.zip(id).is_some_and(|(ours, theirs)| ours != theirs);
        let is_other = relation == Relation::OtherGame && is_named_apart;
        Ok(Kinship { id, relation, choices: if is_other { Choices::Lapse } else { Choices::Stay } })
    }

    /// A channel that the install follows may change everything.
    async fn on_own_channel(
        &self,
        fetcher: &Fetcher,
        installed: &Name,
        theirs: Option<Hash>,
    ) -> Result<Relation, Error> {
        let Some(theirs) = theirs else { return Ok(Relation::SameGame) };
        let ours = match self.id {
            None => id_of(fetcher, installed, Absence::Decisive).await?,
            recorded => recorded,
        };
        let is_same = ours.is_none_or(|ours| ours == theirs);
        Ok(if is_same { Relation::SameGame } else { Relation::Admitted })
    }

    async fn by_labels(
        &self,
        fetcher: &Fetcher,
        [installed, release]: [&Name; 2],
        theirs: Option<Hash>,
    ) -> Result<Relation, Error> {
        let Some(theirs) = theirs else { return Ok(Relation::Unstated) };
        let (served, ours_is_given, theirs_is_given) = try_join3(
            id_of(fetcher, installed, Absence::Decisive),
            is_given(fetcher, installed),
            is_given(fetcher, release),
        )
        .await?;
        if served.or(self.id).is_none() {
            // The studio may use those channels for another game by now, so their labels prove no kinship.
            let followed = self.ids_of_channels(fetcher).await?;
            let is_other = !followed.is_empty() && !followed.contains(&theirs);
            return Ok(if is_other { Relation::OtherGame } else { Relation::Unstated });
        }
        if ![served, self.id].contains(&Some(theirs)) {
            return Ok(Relation::OtherGame);
        }
        let is_stated = served == Some(theirs) && ours_is_given && theirs_is_given;
        Ok(if is_stated { Relation::SameGame } else { Relation::Admitted })
    }

    /// The ids of what the followed channels point to now.
    async fn ids_of_channels(&self, fetcher: &Fetcher) -> Result<Vec<Hash>, Error> {
        let of_channel = async |channel| match optional(
            fetcher.client().channel(channel).await.map_err(Error::from),
        )? {
            Some(release) => id_of(fetcher, &release, Absence::Decisive).await,
            None => Ok(None),
        };
        let ids = try_join_all(self.channels.iter().map(of_channel)).await?;
        Ok(ids.into_iter().flatten().collect())
    }
}

/// Whether the studio gave `release` its label. A false denial only costs the player copies.
async fn is_given(fetcher: &Fetcher, release: &Name) -> Result<bool, Error> {
    let Ok(name) = given_game_name(release) else { return Ok(false) };
    Ok(fetcher.open_shortcut(&name).await?.is_some())
}

/// The binding has the digest, so none of the file is downloaded.
async fn id_of(fetcher: &Fetcher, release: &Name, absence: Absence) -> Result<Option<Hash>, Error> {
    let Ok(name) = game_name(release) else { return Ok(None) };
    Ok(fetcher.open_part(&name, absence).await?.map(|file| file.binding().digest))
}
