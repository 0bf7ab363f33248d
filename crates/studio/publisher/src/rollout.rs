//! Gives a channel's next release to a growing share of its installs.
//!
//! Each step can be run again after a failure. [`ridgeline_release::rollout`] says how it is stored.

use ridgeline_proof::{Kind, Name, NameError};
use ridgeline_registry_client::{
    Error as RegistryError, NameState, Refusal, RegistryClient, Sighting, Span,
};
use ridgeline_release::rollout::Channels;
pub use ridgeline_release::rollout::Share;

use crate::channel::{MoveError, move_channel};
use crate::{Error, Item, Publisher};

/// Why a step was not taken.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum RolloutError {
    #[error("there is no channel {0}")]
    NoChannel(Name),
    #[error("{0} has no rollout")]
    NoRollout(Name),
    #[error("{channel} points to {release} already")]
    AlreadyThere { channel: Name, release: Name },
    #[error("{0} is a single file, and only a release can be rolled out")]
    NotARelease(Name),
    #[error(
        "the rollout had been finished, so every player gets {0}; roll back with `channel set`"
    )]
    Finished(Name),
    #[error(
        "{0} has this rollout already, halted or with another share; change that with `rollout set`"
    )]
    Begun(Name),
    #[error(
        "another step has changed the rollout of {0} meanwhile, so this one did nothing; see `rollout show`"
    )]
    Overtaken(Name),
    #[error(
        "installs go back, but a `rollout finish` that is under way could still move the channel, \
         so run this again: {0}"
    )]
    FinishNotStopped(RegistryError),
    #[error("the channel's name is too long for a rollout: {0}")]
    Name(#[from] NameError),
    #[error(transparent)]
    Move(#[from] MoveError),
    #[error(transparent)]
    Publish(#[from] Error),
}

impl From<RegistryError> for RolloutError {
    fn from(error: RegistryError) -> Self {
        Self::Move(error.into())
    }
}

/// Where a rollout stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    /// What the channel points to, and every other install gets.
    pub from: Option<Name>,
    /// The release that is being rolled out.
    pub release: Name,
    /// `None` while it is halted.
    pub share: Option<Share>,
}

/// What a step has read. Each of its writes holds only while one of these sightings does.
struct Look {
    channel: Sighting,
    /// Of the channel that points to the new release.
    side: Sighting,
    state: State,
}

/// How a rollout ended, and how it stood then. Its share is left out.
enum Ending {
    Finished(State),
    Aborted(State),
}

/// The rollout of one channel, whether or not there is one.
pub struct Rollout {
    client: RegistryClient,
    channel: Name,
    sides: Channels,
}

impl Rollout {
    /// Asks nothing yet.
    pub fn of(client: &RegistryClient, channel: &Name) -> Result<Self, RolloutError> {
        Ok(Self { client: client.clone(), channel: channel.clone(), sides: Channels::of(channel)? })
    }

    /// Fails if there is no rollout.
    pub async fn state(&self) -> Result<State, RolloutError> {
        Ok(self.look().await?.state)
    }

    /// The channel is read first, so that a move from that sighting fails if an abort has come since.
    async fn look(&self) -> Result<Look, RolloutError> {
        let seen = self.client.see_channel(&self.channel).await?;
        let (side, share) = tokio::try_join!(
            self.client.see_channel(&self.sides.release),
            self.client.see_channel(&self.sides.share)
        )?;
        let state = State {
            from: seen.release.clone(),
            release: side
                .release
                .clone()
                .ok_or_else(|| RolloutError::NoRollout(self.channel.clone()))?,
            share: share.release.as_ref().and_then(Share::of_marker),
        };
        Ok(Look { channel: seen, side, state })
    }

    /// Begins to give `release` to a share of the installs.
    pub async fn start(
        &self,
        publisher: &Publisher,
        release: &Name,
        share: Share,
        allow_kind_change: bool,
    ) -> Result<State, RolloutError> {
        let client = &self.client;
        let channel = self.channel.clone();
        let Some(from) = client.see_channel(&channel).await?.release else {
            return Err(RolloutError::NoChannel(channel));
        };
        if from == *release {
            return Err(RolloutError::AlreadyThere { channel, release: release.clone() });
        }
        match client.look_up(std::slice::from_ref(release)).await?.pop() {
            Some(NameState::Bound(binding)) if binding.kind == Kind::Release => {}
            Some(NameState::Bound(_)) => return Err(RolloutError::NotARelease(release.clone())),
            _ => return Err(RegistryError::from(Refusal::UnknownName(release.clone())).into()),
        }
        let marker = self.publish_marker(publisher, share).await?;
        if client.see_channel(&self.sides.release).await?.release.as_ref() != Some(release) {
            self.open(&from, release, allow_kind_change).await?;
        }
        let seen = client.see_channel(&self.sides.share).await?;
        let opened = client.see_channel(&self.sides.release).await?;
        if opened.release.as_ref() != Some(release) {
            return Err(RegistryError::from(self.refusal_for(&opened)).into());
        }
        // A halt or a share from after the opening stands, also if this start is run again.
        if seen.last_entry > opened.last_entry && seen.release.as_ref() != Some(&marker) {
            return Err(RolloutError::Begun(channel));
        }
        client.move_channel_from(&seen, &marker, true).await?;
        self.state().await
    }

    /// Points the side channel to `release`, with no share. It goes by way of the channel's present
    /// release, so that the registry checks that players can use the new one.
    async fn open(
        &self,
        from: &Name,
        release: &Name,
        allow_kind_change: bool,
    ) -> Result<(), MoveError> {
        let Self { client, sides, .. } = self;
        let is_at_present = |seen: &Sighting| match seen.release.as_ref() == Some(from) {
            true => Ok(()),
            false => Err(MoveError::from(RegistryError::from(self.refusal_for(seen)))),
        };
        let is_free =
            |seen: &Sighting| if seen.release.is_none() { Ok(()) } else { is_at_present(seen) };
        // A finish that was cut short leaves its share.
        let seen = client.see_channel(&sides.release).await?;
        is_free(&seen)?;
        client.delete_channels_if(&seen, std::slice::from_ref(&sides.share)).await?;
        move_channel(client, &sides.release, from, false, is_free).await?;
        let seen = client.see_channel(&sides.release).await?;
        let moved =
            move_channel(client, &sides.release, release, allow_kind_change, is_at_present).await;
        let is_unfit = match &moved {
            Err(MoveError::Registry(RegistryError::Refused(why))) => {
                !matches!(why, Refusal::RolloutOpen { .. } | Refusal::ChannelMoved(_))
            }
            moved => matches!(moved, Err(MoveError::LosesParts { .. })),
        };
        if is_unfit && is_at_present(&seen).is_ok() {
            self.close(&seen).await?;
        }
        moved.map(drop)
    }

    /// Why a start cannot go on, when another step has left the side channel as it is `seen`.
    fn refusal_for(&self, seen: &Sighting) -> Refusal {
        match seen.release.clone() {
            Some(release) => Refusal::RolloutOpen { channel: self.channel.clone(), release },
            None => Refusal::ChannelMoved(seen.channel.clone()),
        }
    }

    /// Changes the share, or ends a halt. Installs that have the release keep it, also under a smaller share.
    pub async fn set(&self, publisher: &Publisher, share: Share) -> Result<State, RolloutError> {
        // A halt that comes after this makes the move fail.
        let seen = self.client.see_channel(&self.sides.share).await?;
        self.state().await?;
        let marker = self.publish_marker(publisher, share).await?;
        self.client.move_channel_from(&seen, &marker, true).await?;
        self.unfinished_state().await
    }

    /// Gives the release to no further install. Those that have it keep it.
    pub async fn halt(&self) -> Result<State, RolloutError> {
        let Look { side, .. } = self.look().await?;
        // It is logged also if there is no share, which stops a start or a set that has yet to write one.
        if !self.delete(&side, std::slice::from_ref(&self.sides.share)).await? {
            return Err(RolloutError::Overtaken(self.channel.clone()));
        }
        self.unfinished_state().await
    }

    /// Fails if the channel itself has the release, since no share then holds anyone back.
    async fn unfinished_state(&self) -> Result<State, RolloutError> {
        let side = self.client.see_channel(&self.sides.release).await?;
        let state = self.state().await?;
        match state.from.as_ref() == Some(&state.release) {
            true => Err(self.not_under_way(&side, state.release)),
            false => Ok(state),
        }
    }

    /// The error when the `side` channel has the channel's own release. That is so after the first write
    /// of a finish, and after that of a start.
    fn not_under_way(&self, side: &Sighting, release: Name) -> RolloutError {
        match &side.last_move {
            Some((_, moved)) if moved.from.is_none() => {
                RolloutError::NoRollout(self.channel.clone())
            }
            _ => RolloutError::Finished(release),
        }
    }

    /// Ends the rollout, so that the next update takes every install back. Gives how it stood.
    pub async fn abort(&self) -> Result<State, RolloutError> {
        let Look { side, state, .. } = match self.look().await {
            Err(none @ RolloutError::NoRollout(_)) => {
                let mut ending = self.ending().await?;
                // The earlier run may have died between its two writes.
                if matches!(ending, Some(Ending::Aborted(_))) {
                    self.stop_finishes().await?;
                    ending = self.ending().await?;
                }
                return match ending {
                    Some(Ending::Aborted(state)) => Ok(state),
                    Some(Ending::Finished(state)) => Err(RolloutError::Finished(state.release)),
                    None => Err(none),
                };
            }
            look => look?,
        };
        let has_closed = self.close(&side).await?;
        let stopped = match has_closed {
            true => self.stop_finishes().await,
            false => Err(RolloutError::Overtaken(self.channel.clone())),
        };
        if self.client.see_channel(&self.channel).await?.release.as_ref() == Some(&state.release) {
            return Err(self.not_under_way(&side, state.release));
        }
        stopped.map(|()| state)
    }

    /// Logs an entry that stops every finish that has looked already.
    async fn stop_finishes(&self) -> Result<(), RolloutError> {
        self.client.keep_channel(self.channel.clone()).await.map_err(RolloutError::FinishNotStopped)
    }

    /// Moves the channel to the release, and ends the rollout. Gives how it stood.
    pub async fn finish(&self) -> Result<State, RolloutError> {
        let Look { channel, side, state } = match self.look().await {
            Err(none @ RolloutError::NoRollout(_)) => {
                return match self.ending().await? {
                    Some(Ending::Finished(state)) => Ok(state),
                    _ => Err(none),
                };
            }
            look => look?,
        };
        // The kind was checked at the start.
        match self.client.move_channel_from(&channel, &state.release, true).await {
            // Another finish may have made the same move.
            Err(moved @ RegistryError::Refused(Refusal::ChannelMoved(_))) => {
                let now = self.client.see_channel(&self.channel).await?;
                if now.release.as_ref() != Some(&state.release) {
                    return Err(moved.into());
                }
            }
            moved => moved?,
        }
        self.close(&side).await?;
        Ok(state)
    }

    /// How the last rollout ended, if the channel is still as that left it. This only reads, so a step
    /// that is run again and finds no rollout cannot touch one that begins meanwhile.
    async fn ending(&self) -> Result<Option<Ending>, RegistryError> {
        let mut last_two = [None, None];
        let log = self.client.channel_log(Span::One(self.sides.release.clone()), |entry, moved| {
            last_two = [last_two[1].take(), Some((entry, moved.to))];
        });
        log.await?;
        let [Some((opened, Some(release))), Some((_, None))] = last_two else { return Ok(None) };
        let seen = self.client.see_channel(&self.channel).await?;
        let has_release = seen.release.as_ref() == Some(&release);
        let state = |from| State { from, release, share: None };
        Ok(match seen.last_move.filter(|(entry, _)| *entry > opened) {
            Some((_, moved)) if has_release => Some(Ending::Finished(state(moved.from))),
            None if !has_release => Some(Ending::Aborted(state(seen.release))),
            // The channel has gone elsewhere since, or a start was refused halfway.
            _ => None,
        })
    }

    async fn close(&self, side: &Sighting) -> Result<bool, RegistryError> {
        self.delete(side, &[self.sides.release.clone(), self.sides.share.clone()]).await
    }

    /// Deletes channels if the rollout is still the one that `side` shows, and says whether it was.
    async fn delete(&self, side: &Sighting, channels: &[Name]) -> Result<bool, RegistryError> {
        let mut seen = side.clone();
        while !seen.has_moved_since(side) {
            match self.client.delete_channels_if(&seen, channels).await {
                Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => {}
                deleted => return deleted.map(|()| true),
            }
            seen = self.client.see_channel(&side.channel).await?;
        }
        Ok(false)
    }

    async fn publish_marker(&self, publisher: &Publisher, share: Share) -> Result<Name, Error> {
        let marker = self.sides.marker(share);
        // It may have expired since an earlier rollout.
        let publisher = publisher.clone().with_revival();
        publisher.publish(vec![Item::bytes(marker.clone(), Vec::new())]).await?;
        Ok(marker)
    }
}
