//! Gives a channel's next release to a growing share of its installs.
//!
//! Each step is one change of the channel's [state](ridgeline_release::rollout), and can be run again.

use std::num::NonZeroUsize;

use ridgeline_proof::catalogue::ChannelMove;
use ridgeline_proof::{Kind, Name, NameError};
use ridgeline_registry_client::{
    ChannelStart, Error as RegistryError, Event, Fact, Log, NameState, Refusal, RegistryClient,
    Span, StateSighting, Topic,
};
pub use ridgeline_release::rollout::Share;
use ridgeline_release::rollout::{ChannelState, Channels, Staged};

use crate::channel::{MoveError, check_parts};
use crate::limits::MOVE_TRIES_MAX;

/// After the name of a rollout's row, this names a log. An entry there says that the rollout which was then open
/// had been ended by a thief, and is no new attempt.
const PUT_BACK_LOG_ENDING: &str = "/.ridgeline/put-back";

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
        "{channel} has had {ended} rollout(s) of {release}, so this may be a repeated job. If it means \
         the next, give --attempt {}",
        ended + 1
    )]
    Ended { channel: Name, release: Name, ended: usize },
    #[error(
        "{channel} has had other rollouts, so this may be a repeated job. If it means the present \
         one, add {release} after the channel"
    )]
    Unnamed { channel: Name, release: Name },
    #[error("the rollout of {channel} is of {release}, and not of {meant}")]
    Another { channel: Name, release: Name, meant: Name },
    #[error("the channel's name is too long for a rollout: {0}")]
    Name(#[from] NameError),
    #[error(transparent)]
    Move(#[from] MoveError),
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
    pub from: Name,
    /// The release that is being rolled out.
    pub release: Name,
    /// `None` while it is halted.
    pub share: Option<Share>,
}

impl State {
    fn of(seen: &StateSighting) -> Option<Self> {
        let ChannelState { target, rollout } = seen.state()?;
        rollout.map(|Staged { release, share }| Self { from: target, release, share })
    }

    fn of_channel(&self) -> ChannelState {
        let staged = Staged { release: self.release.clone(), share: self.share };
        ChannelState { target: self.from.clone(), rollout: Some(staged) }
    }
}

/// A step of a rollout that has been started.
#[derive(Clone, Copy)]
enum Step {
    Set(Share),
    Halt,
    Abort,
    Finish,
}

impl Step {
    /// Whether it gives the release to more installs.
    fn widens(self, state: &State) -> bool {
        match self {
            Self::Set(share) => Some(share) > state.share,
            // Browsers get the release only now, whatever the share.
            Self::Finish => true,
            Self::Halt | Self::Abort => false,
        }
    }

    /// What the step reports, and the channel's state after it.
    fn apply(self, mut state: State) -> (State, ChannelState) {
        match self {
            Self::Set(share) => state.share = Some(share),
            Self::Halt => state.share = None,
            Self::Abort | Self::Finish => {}
        }
        let next = match self {
            Self::Set(_) | Self::Halt => state.of_channel(),
            Self::Abort => ChannelState { target: state.from.clone(), rollout: None },
            Self::Finish => ChannelState { target: state.release.clone(), rollout: None },
        };
        (state, next)
    }
}

/// A rollout that is over.
struct Past {
    release: Name,
    /// The entry that began it, or zero if a restore has lost that.
    opened: u64,
}

impl Past {
    /// Those that the `moves` of a rollout's row have ended. `notes` are the entries that say that one was put back.
    fn all(moves: Vec<(u64, ChannelMove)>, notes: &[u64]) -> Vec<Self> {
        let reversed_by = |note: &u64| {
            let before = &moves[..moves.partition_point(|(entry, _)| entry < note)];
            let open = before.last()?.1.to.as_ref()?;
            let (left, _) = before.iter().rfind(|(_, moved)| moved.from.as_ref() == Some(open))?;
            Some(*left)
        };
        let reversed = Vec::from_iter(notes.iter().filter_map(reversed_by));
        let mut past = Vec::new();
        let mut opened = 0;
        for (entry, moved) in moves {
            match (moved.from, moved.to) {
                (Some(_), None) if reversed.contains(&entry) => {}
                (Some(release), None) => past.push(Self { release, opened }),
                _ => opened = entry,
            }
        }
        past
    }
}

/// The rollout of one channel, whether or not there is one.
pub struct Rollout {
    client: RegistryClient,
    rows: Channels,
    meant: Option<Name>,
    attempt: NonZeroUsize,
}

impl Rollout {
    /// Asks nothing yet.
    pub fn of(client: &RegistryClient, channel: &Name) -> Result<Self, RolloutError> {
        Ok(Self {
            client: client.clone(),
            rows: Channels::of(channel)?,
            meant: None,
            attempt: NonZeroUsize::MIN,
        })
    }

    /// Has its steps act only on a rollout of this release. Once a channel has had several, a step that
    /// gives the release to more installs needs this, since it could be a repeat of an earlier one's.
    pub fn with_release(self, release: Option<Name>) -> Self {
        Self { meant: release, ..self }
    }

    /// Says which rollout of its release on this channel is meant, by default the first. A step of an
    /// earlier one neither starts a later one, nor gives its release to more installs.
    pub fn with_attempt(self, attempt: NonZeroUsize) -> Self {
        Self { attempt, ..self }
    }

    /// Fails if there is no rollout.
    pub async fn state(&self) -> Result<State, RolloutError> {
        State::of(&self.look().await?).ok_or_else(|| RolloutError::NoRollout(self.channel()))
    }

    /// Begins to give `release` to a share of the installs.
    pub async fn start(
        &self,
        release: &Name,
        share: Share,
        allow_kind_change: bool,
    ) -> Result<State, RolloutError> {
        for _ in 0..MOVE_TRIES_MAX {
            let seen = self.look().await?;
            let present = seen.state().ok_or_else(|| RolloutError::NoChannel(self.channel()))?;
            let state =
                State { from: present.target, release: release.clone(), share: Some(share) };
            match State::of(&seen) {
                Some(open) if open == state => return Ok(state),
                Some(open) if open.release == *release => {
                    self.check_has_had_no_share().await?;
                }
                Some(State { release, .. }) => {
                    let open = Refusal::RolloutOpen { channel: self.channel(), release };
                    return Err(RegistryError::from(open).into());
                }
                None => self.check_start(&state).await?,
            }
            if !allow_kind_change {
                check_parts(&self.client, &self.rows.channel, &state.from, release).await?;
            }
            match self.client.set_channel_state(&seen, state.of_channel(), allow_kind_change).await
            {
                Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => {}
                written => return Ok(written.map(|()| state)?),
            }
        }
        Err(RolloutError::Overtaken(self.channel()))
    }

    /// A start of version 0.4 could die before it gave the share. A halt or a later share stands.
    async fn check_has_had_no_share(&self) -> Result<(), RolloutError> {
        let (opened, share) = tokio::try_join!(
            self.client.see_channel(&self.rows.release),
            self.client.see_channel(&self.rows.share)
        )?;
        if share.last_entry > opened.last_entry {
            return Err(RolloutError::Begun(self.channel()));
        }
        Ok(())
    }

    async fn check_start(&self, state: &State) -> Result<(), RolloutError> {
        let release = state.release.clone();
        if state.from == release {
            return Err(RolloutError::AlreadyThere { channel: self.channel(), release });
        }
        let (mut found, past) =
            tokio::try_join!(self.client.look_up(std::slice::from_ref(&release)), self.past())?;
        match found.pop() {
            Some(NameState::Bound(binding)) if binding.kind == Kind::Release => {}
            Some(NameState::Bound(_)) => return Err(RolloutError::NotARelease(release)),
            _ => return Err(RegistryError::from(Refusal::UnknownName(release)).into()),
        }
        self.check_attempt(&past, release)
    }

    fn check_attempt(&self, past: &[Past], release: Name) -> Result<(), RolloutError> {
        let ended = past.iter().filter(|past| past.release == release).count();
        if ended >= self.attempt.get() {
            return Err(RolloutError::Ended { channel: self.channel(), release, ended });
        }
        Ok(())
    }

    /// Changes the share, or ends a halt. Installs that have the release keep it, also under a smaller share.
    pub async fn set(&self, share: Share) -> Result<State, RolloutError> {
        self.take(Step::Set(share)).await
    }

    /// Gives the release to no further install. Those that have it keep it.
    pub async fn halt(&self) -> Result<State, RolloutError> {
        self.take(Step::Halt).await
    }

    /// Ends the rollout, so that the next update takes every install back. Gives how it stood.
    pub async fn abort(&self) -> Result<State, RolloutError> {
        self.take(Step::Abort).await
    }

    /// Moves the channel to the release, and ends the rollout. Gives how it stood.
    pub async fn finish(&self) -> Result<State, RolloutError> {
        self.take(Step::Finish).await
    }

    /// A step that another overtakes keeps to the release that it saw first, and widens nothing.
    async fn take(&self, step: Step) -> Result<State, RolloutError> {
        let mut meant = self.meant.clone();
        for tries in 0..MOVE_TRIES_MAX {
            let seen = self.look().await?;
            let is_meant = |state: &State| meant.as_ref().is_none_or(|it| *it == state.release);
            let Some(state) = State::of(&seen).filter(is_meant) else {
                return self.repeat(step, &seen, meant).await;
            };
            if step.widens(&state) {
                self.check_is_meant(&state.release).await?;
            }
            if tries > 0 && step.widens(&state) {
                break;
            }
            meant = Some(state.release.clone());
            let (state, next) = step.apply(state);
            // The kind was checked at the start.
            match self.client.set_channel_state(&seen, next, true).await {
                Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => {}
                written => return Ok(written.map(|()| state)?),
            }
        }
        Err(RolloutError::Overtaken(self.channel()))
    }

    async fn check_is_meant(&self, release: &Name) -> Result<(), RolloutError> {
        let past = self.past().await?;
        let release = release.clone();
        if self.meant.is_none() && past.iter().any(|past| past.release != release) {
            return Err(RolloutError::Unnamed { channel: self.channel(), release });
        }
        self.check_attempt(&past, release)
    }

    /// Answers a step whose rollout is not open. It succeeds if it is what ended that one, and the channel
    /// has not moved since. The share is no longer known.
    async fn repeat(
        &self,
        step: Step,
        seen: &StateSighting,
        meant: Option<Name>,
    ) -> Result<State, RolloutError> {
        // Version 0.4 could leave the rows of a rollout that it had finished.
        if matches!(seen.rows, [_, Some(_), _]) {
            self.confirm_no_rollout(seen).await?;
        }
        let (mut past, channel) =
            tokio::try_join!(self.past(), self.client.see_channel(&self.rows.channel))?;
        past.retain(|past| meant.as_ref().is_none_or(|meant| *meant == past.release));
        if let Some((Past { release, opened }, target)) = past.pop().zip(channel.release) {
            let moved = channel.last_move.filter(|(entry, _)| *entry > opened);
            match (step, moved.map(|(_, moved)| moved.from)) {
                (Step::Finish, Some(Some(from))) if target == release => {
                    return Ok(State { from, release, share: None });
                }
                (_, Some(_)) if target == release => return Err(RolloutError::Finished(release)),
                (Step::Abort, None) if target != release => {
                    self.confirm_no_rollout(seen).await?;
                    return Ok(State { from: target, release, share: None });
                }
                _ => {}
            }
        }
        Err(match State::of(seen).zip(meant) {
            Some((State { release, .. }, meant)) => {
                RolloutError::Another { channel: self.channel(), release, meant }
            }
            None => RolloutError::NoRollout(self.channel()),
        })
    }

    /// Has the registry log that this key too wants none, in case a thief's key has ended the last.
    async fn confirm_no_rollout(&self, seen: &StateSighting) -> Result<(), RegistryError> {
        let Some(state) = seen.state().filter(|state| state.rollout.is_none()) else {
            return Ok(());
        };
        match self.client.set_channel_state(seen, state, true).await {
            Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => Ok(()),
            confirmed => confirmed,
        }
    }

    /// Notes that the open rollout has been put back after a theft, so that its steps go on as the same attempt.
    /// With a full history it notes nothing, and they need the next attempt's number.
    pub async fn note_put_back(&self) -> Result<(), RegistryError> {
        let Some(log) = self.put_back_log() else { return Ok(()) };
        match self.client.keep_channel(log).await {
            Err(RegistryError::Refused(Refusal::HistoryFull { .. })) => Ok(()),
            noted => noted,
        }
    }

    /// Notes the rollouts that the restore which began `era` has lost, so that they still count as attempts. `ended`
    /// has the release of each. Those whose end has been logged from the entry at `branch` on count already.
    /// It takes the root key, and can be run again.
    pub async fn note_lost(
        &self,
        mut ended: Vec<Name>,
        era: u64,
        branch: u64,
    ) -> Result<(), RegistryError> {
        let mut counted = Vec::new();
        let note = |entry, moved: ChannelMove| {
            if entry >= branch && moved.to.is_none() {
                counted.extend(moved.from);
            }
        };
        self.client.channel_log(Span::One(self.rows.release.clone()), note).await?;
        let noted = self.lost().await?.into_iter().filter(|(noted_in, _)| *noted_in == era);
        for release in counted.into_iter().chain(noted.map(|(_, release)| release)) {
            if let Some(place) = ended.iter().position(|it| *it == release) {
                ended.remove(place);
            }
        }
        for release in ended {
            let start = ChannelStart {
                channel: self.channel(),
                target: Some(release),
                last_move: Some(era),
            };
            self.client.begin(&self.rows.release, start).await?;
        }
        Ok(())
    }

    /// The era and the release of each lost rollout. No move to a missing release can be logged, so each is
    /// recorded as a start under the name of the rollout's row.
    async fn lost(&self) -> Result<Vec<(u64, Name)>, RegistryError> {
        let mut lost = Vec::new();
        let note = |_, Fact { by, event, .. }| {
            if let Event::Begun(_, start) = event
                && by.key.is_none()
            {
                lost.extend(start.last_move.zip(start.target));
            }
        };
        self.client.facts(Topic::Starts, Span::One(self.rows.release.clone()), note).await?;
        Ok(lost)
    }

    fn put_back_log(&self) -> Option<Name> {
        format!("{}{PUT_BACK_LOG_ENDING}", self.rows.release).parse().ok()
    }

    /// The channel's earlier rollouts: those that restores have lost, and then the others, oldest first.
    async fn past(&self) -> Result<Vec<Past>, RegistryError> {
        let mut moves = Vec::new();
        let mut notes = Vec::new();
        let row = Span::One(self.rows.release.clone());
        let read_moves = self.client.channel_log(row, |entry, moved| moves.push((entry, moved)));
        let read_notes = async {
            let Some(log) = self.put_back_log() else { return Ok(()) };
            self.client.log(Log::Channels, Span::One(log), 0, |entry, _| notes.push(entry)).await
        };
        let ((), (), lost) = tokio::try_join!(read_moves, read_notes, self.lost())?;
        let lost = lost.into_iter().map(|(_, release)| Past { release, opened: 0 });
        Ok(lost.chain(Past::all(moves, &notes)).collect())
    }

    async fn look(&self) -> Result<StateSighting, RegistryError> {
        self.client.see_channel_state(&self.rows.channel).await
    }

    fn channel(&self) -> Name {
        self.rows.channel.clone()
    }
}
