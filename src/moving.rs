//! Moving a channel only from where its mover saw it.

use anyhow::{Result, bail};
use ridgeline_proof::Name;
use ridgeline_proof::catalogue::Entry;
use ridgeline_registry_client::{
    ChannelStart, Error, Log, Refusal, RegistryClient, Sighting, Span,
};
use ridgeline_release::STATE_FOLDER;

use crate::listing;
use crate::registry::failed;

/// Each further try follows someone else's entry in the channel's log.
const TRIES_MAX: usize = 8;

/// Points the channel at `release`, and returns where it was just before. Whenever it finds the
/// channel elsewhere, `may_move` decides.
pub async fn move_channel(
    client: &RegistryClient,
    channel: &Name,
    release: &Name,
    allow_kind_change: bool,
    may_move: impl Fn(&Sighting) -> Result<()>,
) -> Result<Sighting> {
    for _ in 0..TRIES_MAX {
        let seen = client.see_channel(channel).await.map_err(failed)?;
        // A repeat of a move that was made succeeds.
        if seen.release.as_ref() != Some(release) {
            may_move(&seen)?;
        }
        match client.move_channel_from(&seen, release, allow_kind_change).await {
            Err(Error::Refused(Refusal::ChannelMoved(_))) => {}
            moved => return moved.map(|()| seen).map_err(failed),
        }
    }
    Err(failed(Refusal::ChannelMoved(channel.clone())))
}

/// The check of `--if-at`.
pub fn check_at(seen: &Sighting, expected: Option<&Name>) -> Result<()> {
    match expected {
        Some(expected) if seen.release.as_ref() != Some(expected) => {
            bail!("{} is not at {expected}: {}", seen.channel, last_move(seen))
        }
        _ => Ok(()),
    }
}

/// Who moved the channel last, when, and where to.
fn last_move(seen: &Sighting) -> String {
    let Some((entry, moved)) = &seen.last_move else {
        return seen
            .release
            .as_ref()
            .map_or("it does not exist".into(), |it| format!("it is at {it}"));
    };
    let what = moved.to.as_ref().map_or("deleted it".into(), |to| format!("moved it to {to}"));
    format!("{} {what} at {} (entry {entry})", listing::actor(moved.by), listing::date(moved.by))
}

/// The move that ends a publish. It is made only if nobody has moved the channel since the publish
/// began, and a rerun began at the first trace that an earlier run left in the catalogue.
pub struct Announcement {
    release: Name,
    at_start: Sighting,
    /// Whether the channel had already moved on from an earlier run.
    is_stale: bool,
    /// Whether a rerun could not otherwise tell that the channel has moved since this run began.
    needs_trace: bool,
}

impl Announcement {
    /// Looks at the channel, before anything is read or sent. `has_file` says whether the build has
    /// a file at a relative path.
    pub async fn begin(
        client: &RegistryClient,
        channel: &Name,
        release: &Name,
        if_at: Option<&Name>,
        has_file: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let at_start = async { client.see_channel(channel).await.map_err(failed) };
        let (at_start, earlier_run) =
            tokio::try_join!(at_start, first_trace(client, channel, release, has_file))?;
        if at_start.release.as_ref() != Some(release) {
            check_at(&at_start, if_at)?;
        }
        let is_stale = if_at.is_none()
            && earlier_run.is_some_and(|run| at_start.last_entry > Some(run))
            && at_start.release.as_ref() != Some(release);
        let needs_trace = if_at.is_none() && earlier_run.is_none();
        Ok(Self { release: release.clone(), at_start, is_stale, needs_trace })
    }

    /// Logs that the publish has begun, for its rerun to find if it dies before its first commit.
    pub async fn leave_trace(&self, client: &RegistryClient) -> Result<()> {
        let Some(log) = starts_log(&self.release).filter(|_| self.needs_trace) else {
            return Ok(());
        };
        let logged = async {
            client.keep_channel(log).await?;
            // A move since our look at the channel is older than that entry, but this one is not.
            let channel = &self.at_start.channel;
            if client.see_channel(channel).await?.has_moved_since(&self.at_start) {
                client.keep_channel(channel.clone()).await?;
            }
            Ok(())
        };
        match logged.await {
            // Version 0.2 logs no such entry, and a full history is for the publish to report.
            Ok(()) | Err(Error::Refused(_)) => Ok(()),
            Err(error) => Err(failed(error)),
        }
    }

    /// The channel as it was when this run began.
    pub fn start(&self) -> ChannelStart {
        let last_move = self.at_start.last_move.as_ref().map(|(position, _)| *position);
        ChannelStart { channel: self.at_start.channel.clone(), last_move }
    }

    /// Fails as [`Announcement::make`] is already bound to.
    pub fn foresee(&self) -> Result<()> {
        self.check(&self.at_start)
    }

    /// Moves the channel.
    pub async fn make(&self, client: &RegistryClient, allow_kind_change: bool) -> Result<()> {
        let (channel, release) = (&self.at_start.channel, &self.release);
        let check = |now: &Sighting| self.check(now);
        let moved = move_channel(client, channel, release, allow_kind_change, check).await;
        if moved.as_ref().is_err_and(|error| error.is::<Overtaken>()) && !self.is_stale {
            // The other move may be older than the name. This entry is not, so it stops a rerun too.
            if let Err(error) = client.keep_channel(channel.clone()).await {
                tracing::warn!("running this again would move the channel: {error}");
            }
        }
        moved.map(drop).map_err(|error| match error.is::<Overtaken>() {
            true => error,
            false => {
                error.context(format!("{release} is published, but {channel} may not have moved"))
            }
        })
    }

    fn check(&self, now: &Sighting) -> Result<()> {
        if self.is_stale || now.has_moved_since(&self.at_start) {
            let (channel, release) = (now.channel.clone(), self.release.clone());
            bail!(Overtaken { channel, release, last_move: last_move(now) });
        }
        Ok(())
    }
}

/// The channel that never exists, in whose log a publish of `release` says that it has begun.
pub fn starts_log(release: &Name) -> Option<Name> {
    release.join(&format!("{STATE_FOLDER}/begun")).ok()
}

/// The first entry of an earlier run. It may have died before it bound the manifest, or any name.
async fn first_trace(
    client: &RegistryClient,
    channel: &Name,
    release: &Name,
    has_file: impl Fn(&str) -> bool,
) -> Result<Option<u64>> {
    let (folder, mut first) = (format!("{release}/"), None);
    listing::visit(client, release.as_str(), 0, |known| {
        let name = &known.binding.name;
        if first.is_none_or(|first| known.first < first)
            && (listing::is_internal(release, name)
                || name.as_str().strip_prefix(&folder).is_none_or(&has_file))
        {
            first = Some(known.first);
        }
    })
    .await?;
    let mut starts = Vec::new();
    if let Some(log) = starts_log(release) {
        let note = |position, entry| {
            if let Entry::Channel(start) = entry {
                starts.extend(start.by.key.map(|key| (position, key)));
            }
        };
        client.log(Log::Channels, Span::One(log), 0, note).await.map_err(failed)?;
    }
    if !starts.is_empty() {
        let tables = client.tables().await.map_err(failed)?;
        for (start, key) in starts {
            if !tables.is_revoked(key) || was_overtaken(client, channel, release, start).await? {
                return Ok(Some(first.map_or(start, |first| first.min(start))));
            }
        }
    }
    Ok(first)
}

/// Whether the channel moved before the run that began at `start` had bound `release`. If not, its
/// names date it, unless they were a thief's and have been freed.
async fn was_overtaken(
    client: &RegistryClient,
    channel: &Name,
    release: &Name,
    start: u64,
) -> Result<bool> {
    let (mut next_move, mut announced, mut is_bound) = (u64::MAX, u64::MAX, false);
    let note = |position, entry| match entry {
        Entry::Channel(it) if position > start && it.from != it.to => {
            if it.channel == *channel {
                next_move = next_move.min(position);
            }
            if it.to.as_ref() == Some(release) {
                announced = announced.min(position);
            }
        }
        _ => {}
    };
    let all = Span::Prefix(format!("/{}/", release.publisher()));
    client.log(Log::Channels, all, start, note).await.map_err(failed)?;
    // A freed name looks as if it had never been bound, but a move to it shows that it was.
    if next_move == u64::MAX || announced < next_move {
        return Ok(false);
    }
    let then = client.survey_between(0..next_move, Span::One(release.clone()), |_| is_bound = true);
    then.await.map_err(failed)?;
    Ok(!is_bound)
}

#[derive(Debug)]
struct Overtaken {
    channel: Name,
    release: Name,
    last_move: String,
}

impl std::fmt::Display for Overtaken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { channel, release, last_move } = self;
        write!(
            f,
            "{release} is published, but {channel} stays where it is: since that publish began, \
             {last_move}. To move it all the same, run `channel set {channel} {release}`"
        )
    }
}
