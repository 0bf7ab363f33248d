//! Which game a release is a build of. Launchers will not update an install to another game.

use std::collections::HashSet;

use ridgeline_proof::catalogue::ChannelMove;
use ridgeline_proof::{Binding, Label, Name};
use ridgeline_registry_client::{NameState, Span, Statement};
use ridgeline_release::{game_name, given_game_name};

use crate::{Error, Publisher};

impl Publisher {
    /// Whether the label that `release` [inherits](Self::inherited_game) is only assumed. It is unless it was given
    /// to an earlier run, or comes down the channel from a release that was given it. The channel was at `previous`.
    pub async fn is_game_assumed(
        &self,
        release: &Name,
        previous: Option<&Name>,
    ) -> Result<bool, Error> {
        for source in [release].into_iter().chain(previous) {
            let (Ok(label), Ok(mark)) = (game_name(source), given_game_name(source)) else {
                continue;
            };
            match self.registry().look_up(&[label, mark]).await?[..] {
                [NameState::Unknown, _] => {}
                [_, NameState::Unknown] => return Ok(true),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// The game of `release` if its publisher names none: that of an earlier run, or for a new
    /// release that of the first of `bases` that has one which cannot be a thief's.
    pub async fn inherited_game(
        &self,
        release: &Name,
        bases: &[Name],
    ) -> Result<Option<Label>, Error> {
        let own = game_name(release).ok();
        let wanted = Vec::from_iter([release.clone()].into_iter().chain(own));
        let records = self.registry().records(&wanted).await?;
        if let Some(latest) = records.into_iter().flatten().last() {
            return Ok(latest.statement.and_then(|statement| statement.game));
        }
        let own_bases = bases.iter().filter(|base| base.publisher() == *self.label());
        let files = Vec::from_iter(own_bases.filter_map(|base| game_name(base).ok()));
        for state in self.registry().look_up(&files).await? {
            if let NameState::Bound(file) | NameState::Retired(file) = state
                && !self.may_be_a_thiefs(&file).await?
                && let Some(record) = self.registry().record(&file.name).await?
            {
                return Ok(record.statement.and_then(|statement| statement.game));
            }
        }
        Ok(None)
    }

    /// The release to inherit from on a channel that points to `target`. If that may be a thief's, it is
    /// the last one that the channel had before the thief's.
    pub async fn last_own_release(
        &self,
        channel: &Name,
        target: &Name,
    ) -> Result<Option<Name>, Error> {
        if self.is_own_name(target).await? {
            return Ok(Some(target.clone()));
        }
        let mut earlier = Vec::new();
        let log = Span::One(channel.clone());
        self.registry().channel_log(log, |_, moved| earlier.extend(moved.from)).await?;
        let mut seen = HashSet::new();
        for release in earlier.into_iter().rev().filter(|it| seen.insert(it.clone())) {
            if self.is_own_name(&release).await? {
                return Ok(Some(release));
            }
        }
        Ok(None)
    }

    /// Fails if a new `release` would inherit a `game` that only revoked keys have moved its channel to.
    /// Nothing shows whether such a move was the owner's or a thief's.
    pub async fn check_game(
        &self,
        release: &Name,
        channel: &Name,
        game: Option<&Label>,
    ) -> Result<(), Error> {
        let tables = self.tables().await?;
        let is_revoked = |moved: &ChannelMove| moved.by.key.is_some_and(|it| tables.is_revoked(it));
        let seen = self.registry().see_channel(channel).await?;
        if !seen.last_move.is_some_and(|(_, moved)| is_revoked(&moved))
            || self.registry().known(release).await?.is_some()
        {
            return Ok(());
        }
        let mut moves = Vec::new();
        self.registry().channel_log(Span::One(channel.clone()), |_, it| moves.push(it)).await?;
        // What the channel has pointed to since a valid key last moved it, the latest first.
        let doubted = moves.into_iter().rev().take_while(is_revoked);
        let targets = doubted.flat_map(|moved| [moved.to, moved.from]).flatten();
        let mut files = Vec::from_iter(targets.filter_map(|target| game_name(&target).ok()));
        files.dedup();
        let records = self.registry().records(&files).await?;
        for (file, record) in files.iter().zip(records) {
            let Some(Statement { game: Some(label), channel: start, .. }) =
                record.and_then(|record| record.statement)
            else {
                continue;
            };
            let is_other = Some(&label) != game;
            let was_meant_for_it = start.is_some_and(|start| start.channel == *channel);
            if (is_other || was_meant_for_it) && self.is_own_name(file).await? {
                if is_other {
                    return Err(Error::GameInDoubt { channel: channel.clone(), earlier: label });
                }
                break;
            }
        }
        Ok(())
    }

    async fn is_own_name(&self, name: &Name) -> Result<bool, Error> {
        match self.registry().look_up(std::slice::from_ref(name)).await?.first() {
            Some(NameState::Bound(it) | NameState::Retired(it)) => {
                Ok(!self.may_be_a_thiefs(it).await?)
            }
            _ => Ok(false),
        }
    }

    /// Whether its key is revoked, and this machine has no record of signing it.
    async fn may_be_a_thiefs(&self, binding: &Binding) -> Result<bool, Error> {
        Ok(binding.key != self.key()
            && self.tables().await?.is_revoked(binding.key)
            && !self.vouched().await.is_ok_and(|record| record.contains(binding)))
    }
}
