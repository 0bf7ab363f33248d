//! Moving a channel only from where its mover saw it.
//!
//! ```no_run
//! # use ridgeline_publisher::channel::Announcement;
//! # use ridgeline_publisher::{Item, Publisher};
//! # async fn example(publisher: Publisher) -> Result<(), Box<dyn std::error::Error>> {
//! let channel = "/studio/live/now.m3u8".parse()?;
//! let name = "/studio/live/41.m3u8".parse()?;
//! let announcement = Announcement::begin(publisher.registry(), &channel, &name, None).await?;
//! announcement.record().await?;
//! publisher.publish(vec![Item::path(name, "playlist.m3u8")]).await?;
//! announcement.make(false).await?;
//! # Ok(())
//! # }
//! ```

mod rerun;

use ridgeline_proof::{Hash, KeyId, Kind, Name};
use ridgeline_registry_client::{
    ChannelStart, Error as RegistryError, Life, NameState, Refusal, RegistryClient, Sighting, Span,
};
use ridgeline_release::parts_mark_name;

use self::rerun::{Situation, Verdict, judge};
use crate::limits::MOVE_TRIES_MAX;

/// Why a channel did not move.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum MoveError {
    #[error("{} is not at {expected}: {}", .seen.channel, .seen.describe())]
    NotAt { seen: Box<Sighting>, expected: Name },
    #[error(
        "{release} is published, but {channel} stays where it is: since that publish began, {}. To \
         move it all the same, run `channel set {channel} {release}`",
        .seen.describe(),
        channel = .seen.channel
    )]
    Overtaken { seen: Box<Sighting>, release: Name },
    #[error(
        "{release} stays retired, and {} stays where it is: since that publish began, {}. To serve \
         it again, publish it with --revive and no channel",
        .seen.channel,
        .seen.describe()
    )]
    Retired { seen: Box<Sighting>, release: Name },
    #[error(
        "{channel} no longer follows the stream, since {how}. To go on, run `channel delete {channel}`",
        channel = .0.channel,
        how = .0.describe()
    )]
    Diverted(Box<Sighting>),
    #[error(
        "{from} has parts, and every player would get all of {to}; publish the build with --parts, \
         or give --allow-kind-change if that is intended"
    )]
    LosesParts { from: Name, to: Name },
    #[error(transparent)]
    Registry(#[from] RegistryError),
}

/// Points the channel at `release`, and returns where it was just before. Whenever it finds the
/// channel elsewhere, `may_move` decides.
pub async fn move_channel(
    client: &RegistryClient,
    channel: &Name,
    release: &Name,
    allow_kind_change: bool,
    may_move: impl Fn(&Sighting) -> Result<(), MoveError>,
) -> Result<Sighting, MoveError> {
    for _ in 0..MOVE_TRIES_MAX {
        let seen = client.see_channel(channel).await?;
        // A repeat of a move that was made succeeds.
        if seen.release.as_ref() != Some(release) {
            may_move(&seen)?;
            if let Some(from) = seen.release.as_ref().filter(|_| !allow_kind_change) {
                check_parts(client, channel, from, release).await?;
            }
        }
        match client.move_channel_from(&seen, release, allow_kind_change).await {
            Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => {}
            moved => return Ok(moved.map(|()| seen)?),
        }
    }
    Err(RegistryError::from(Refusal::ChannelMoved(channel.clone())).into())
}

/// Takes a channel that points to `release` back from its rollout, as a rollback to `release` must. With
/// `if_at`, that has to be one of the two releases. Returns the rollout's release, if it ended one.
pub async fn roll_back_rollout(
    client: &RegistryClient,
    channel: &Name,
    release: &Name,
    if_at: Option<&Name>,
) -> Result<Option<Name>, MoveError> {
    for _ in 0..MOVE_TRIES_MAX {
        let seen = client.see_channel_state(channel).await?;
        let Some(mut state) = seen.state().filter(|state| state.target == *release) else {
            return Ok(None);
        };
        let Some(staged) = state.rollout.take() else { return Ok(None) };
        if if_at.is_some_and(|at| at != release && *at != staged.release) {
            // A repeat of the move that brought the channel here succeeds, and changes nothing.
            let last_move = client.see_channel(channel).await?.last_move;
            if last_move.is_some_and(|(_, moved)| moved.from.as_ref() == if_at) {
                return Ok(None);
            }
            let open = Refusal::RolloutOpen { channel: channel.clone(), release: staged.release };
            return Err(RegistryError::from(open).into());
        }
        match client.set_channel_state(&seen, state, true).await {
            Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => {}
            ended => return Ok(ended.map(|()| Some(staged.release))?),
        }
    }
    Err(RegistryError::from(Refusal::ChannelMoved(channel.clone())).into())
}

/// Like [`move_channel`], but first tries from where the channel was `seen`, which saves a look.
pub(crate) async fn move_channel_seen(
    client: &RegistryClient,
    seen: &Sighting,
    release: &Name,
    allow_kind_change: bool,
    may_move: impl Fn(&Sighting) -> Result<(), MoveError>,
) -> Result<(), MoveError> {
    if may_move(seen).is_ok() {
        match client.move_channel_from(seen, release, allow_kind_change).await {
            Err(RegistryError::Refused(Refusal::ChannelMoved(_))) => {}
            moved => return Ok(moved?),
        }
    }
    move_channel(client, &seen.channel, release, allow_kind_change, may_move).await.map(drop)
}

/// Whether a release is marked as having optional parts. `None` if the name is not a live release.
pub async fn has_parts(
    client: &RegistryClient,
    release: &Name,
) -> Result<Option<bool>, RegistryError> {
    let names = Vec::from_iter([release.clone()].into_iter().chain(parts_mark_name(release).ok()));
    Ok(match &client.look_up(&names).await?[..] {
        [NameState::Bound(release), mark @ ..] if release.kind == Kind::Release => {
            let digest = Hash::of(&release.digest.0);
            Some(matches!(mark, [NameState::Bound(mark)] if mark.digest == digest))
        }
        _ => None,
    })
}

/// Refuses a move from a release with parts to one with none, unless it is a rollback.
pub(crate) async fn check_parts(
    client: &RegistryClient,
    channel: &Name,
    from: &Name,
    to: &Name,
) -> Result<(), MoveError> {
    if has_parts(client, from).await? == Some(true)
        && has_parts(client, to).await? == Some(false)
        && let Some(known) = client.known(to).await?
        && !has_pointed(client, channel, to, known.first).await?
    {
        return Err(MoveError::LosesParts { from: from.clone(), to: to.clone() });
    }
    Ok(())
}

/// Fails unless the channel points to `expected`, if that is given.
pub fn check_at(seen: &Sighting, expected: Option<&Name>) -> Result<(), MoveError> {
    match expected {
        Some(expected) if seen.release.as_ref() != Some(expected) => {
            Err(MoveError::NotAt { seen: seen.clone().into(), expected: expected.clone() })
        }
        _ => Ok(()),
    }
}

/// The move that ends a publish. It is made only if nobody has moved the channel since the publish
/// began, and a rerun began with the first run. So running a publish again overwrites no rollback.
#[derive(Clone)]
pub struct Announcement {
    client: RegistryClient,
    release: Name,
    at_start: Sighting,
    verdict: Verdict,
    /// Whether an earlier run has recorded all that this one would.
    is_recorded: bool,
}

impl Announcement {
    /// Looks at the channel. Call it before anything is read or sent. With `if_at`, the channel must
    /// point to that, and moves from before it came there do not count.
    pub async fn begin(
        client: &RegistryClient,
        channel: &Name,
        release: &Name,
        if_at: Option<&Name>,
    ) -> Result<Self, MoveError> {
        let seen = tokio::try_join!(client.see_channel(channel), client.earlier_runs(release))?;
        let (at_start, runs) = seen;
        let known = if runs.is_empty() { None } else { client.known(release).await? };
        let has_been_there = match &known {
            Some(known) if if_at.is_some() => {
                has_pointed(client, channel, release, known.first).await?
            }
            _ => false,
        };
        let start = start_of(&at_start);
        let verdict = judge(&Situation {
            release,
            channel: &start,
            last_entry: at_start.last_entry,
            has_been_there,
            if_at,
            earlier_runs: &runs,
        });
        if verdict == Verdict::NotAt {
            check_at(&at_start, if_at)?;
        }
        if verdict == Verdict::Overtaken && known.is_some_and(|known| known.life != Life::Live) {
            return Err(MoveError::Retired { seen: at_start.into(), release: release.clone() });
        }
        let is_recorded = verdict == Verdict::Overtaken
            || start.target.as_ref() == Some(release)
            || runs.iter().any(|run| run.start.as_ref() == Some(&start));
        Ok(Self {
            client: client.clone(),
            release: release.clone(),
            at_start,
            verdict,
            is_recorded,
        })
    }

    /// Has the move made by another key, as when the first has been revoked during the publish.
    pub fn by(self, client: &RegistryClient) -> Self {
        Self { client: client.clone(), ..self }
    }

    /// The channel as it was when this run began.
    pub fn start(&self) -> ChannelStart {
        start_of(&self.at_start)
    }

    /// The key that had moved the channel last by then. `None` also stands for the root key.
    pub fn last_mover(&self) -> Option<KeyId> {
        self.at_start.last_move.as_ref().and_then(|(_, moved)| moved.by.key)
    }

    /// Records that the publish has begun, for its rerun to find if it dies before its first commit.
    pub async fn record(&self) -> Result<(), MoveError> {
        if self.is_recorded {
            return Ok(());
        }
        match self.client.begin(&self.release, self.start()).await {
            Err(error @ RegistryError::Refused(Refusal::TooManyRuns(_))) => Err(error.into()),
            // A full history and the like are for the publish to report.
            Ok(()) | Err(RegistryError::Refused(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Fails as [`Announcement::make`] is already bound to.
    pub fn foresee(&self) -> Result<(), MoveError> {
        self.check(&self.at_start)
    }

    /// Moves the channel, once the release is published.
    pub async fn make(&self, allow_kind_change: bool) -> Result<(), MoveError> {
        // A move that changes nothing logs nothing, and so would not stop a cancelled one.
        if self.at_start.release.as_ref() == Some(&self.release) {
            self.client.fence_channel(&self.at_start.channel).await?;
        }
        let check = |now: &Sighting| self.check(now);
        move_channel_seen(&self.client, &self.at_start, &self.release, allow_kind_change, check)
            .await
    }

    fn check(&self, now: &Sighting) -> Result<(), MoveError> {
        if self.verdict == Verdict::Overtaken || now.has_moved_since(&self.at_start) {
            return Err(MoveError::Overtaken {
                seen: now.clone().into(),
                release: self.release.clone(),
            });
        }
        Ok(())
    }
}

pub(crate) fn start_of(seen: &Sighting) -> ChannelStart {
    let last_move = seen.last_move.as_ref().map(|(position, _)| *position);
    ChannelStart { channel: seen.channel.clone(), target: seen.release.clone(), last_move }
}

/// Whether the channel has been moved to `release` since the entry at `first` bound it.
pub async fn has_pointed(
    client: &RegistryClient,
    channel: &Name,
    release: &Name,
    first: u64,
) -> Result<bool, RegistryError> {
    let mut has_pointed = false;
    let log = client.channel_log(Span::One(channel.clone()), |position, moved| {
        has_pointed |= position > first && moved.to.as_ref() == Some(release);
    });
    log.await.map(|()| has_pointed)
}
