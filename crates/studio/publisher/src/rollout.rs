//! Gives a channel's next release to a growing share of its installs.
//!
//! Each step can be run again after a failure. [`ridgeline_release::rollout`] says how it is stored.

use ridgeline_proof::{Kind, Name, NameError};
use ridgeline_registry_client::{
    Error as RegistryError, NameState, Refusal, RegistryClient, Sighting,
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
        Ok(self.look().await?.1)
    }

    /// The channel is read first, so that a move from that sighting fails if an abort has come since.
    async fn look(&self) -> Result<(Sighting, State), RolloutError> {
        let seen = self.client.see_channel(&self.channel).await?;
        let (release, share) = tokio::try_join!(
            self.client.see_channel(&self.sides.release),
            self.client.see_channel(&self.sides.share)
        )?;
        let state = State {
            from: seen.release.clone(),
            release: release
                .release
                .ok_or_else(|| RolloutError::NoRollout(self.channel.clone()))?,
            share: share.release.as_ref().and_then(Share::of_marker),
        };
        Ok((seen, state))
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
        // It is read first, so that the share of a start that overtakes this one is not taken for it.
        let has_old_share = client.see_channel(&sides.share).await?.release.is_some();
        let is_at_present = |seen: &Sighting| match seen.release.as_ref() == Some(from) {
            true => Ok(()),
            false => Err(RegistryError::from(self.refusal_for(seen)).into()),
        };
        let is_free =
            |seen: &Sighting| if seen.release.is_none() { Ok(()) } else { is_at_present(seen) };
        move_channel(client, &sides.release, from, false, is_free).await?;
        if has_old_share {
            client.delete_channels(std::slice::from_ref(&sides.share)).await?;
        }
        let moved =
            move_channel(client, &sides.release, release, allow_kind_change, is_at_present).await;
        if let Err(MoveError::Registry(RegistryError::Refused(why))) = &moved
            && !matches!(why, Refusal::RolloutOpen { .. } | Refusal::ChannelMoved(_))
        {
            self.close().await?;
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
        // This entry stops a start or a set that has yet to write its share.
        if self.state().await?.share.is_none()
            && let Err(error) = self.client.keep_channel(self.sides.share.clone()).await
        {
            tracing::debug!("a start that is under way is not stopped: {error}");
        }
        self.client.delete_channels(std::slice::from_ref(&self.sides.share)).await?;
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
        let side = self.client.see_channel(&self.sides.release).await?;
        let state = self.state().await?;
        self.close().await?;
        // This entry stops a finish that has looked already.
        if let Err(error) = self.client.keep_channel(self.channel.clone()).await {
            tracing::debug!("a finish that is under way is not stopped: {error}");
        }
        if self.client.see_channel(&self.channel).await?.release.as_ref() == Some(&state.release) {
            return Err(self.not_under_way(&side, state.release));
        }
        Ok(state)
    }

    /// Moves the channel to the release, and ends the rollout. Gives how it stood.
    pub async fn finish(&self) -> Result<State, RolloutError> {
        let (seen, state) = self.look().await?;
        // The kind was checked at the start.
        self.client.move_channel_from(&seen, &state.release, true).await?;
        self.close().await?;
        Ok(state)
    }

    async fn close(&self) -> Result<(), RegistryError> {
        self.client.delete_channels(&[self.sides.release.clone(), self.sides.share.clone()]).await
    }

    async fn publish_marker(&self, publisher: &Publisher, share: Share) -> Result<Name, Error> {
        let marker = self.sides.marker(share);
        // It may have expired since an earlier rollout.
        let publisher = publisher.clone().with_revival();
        publisher.publish(vec![Item::bytes(marker.clone(), Vec::new())]).await?;
        Ok(marker)
    }
}
