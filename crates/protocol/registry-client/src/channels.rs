//! The client's methods for channels and their logs.

use ridgeline_proof::catalogue::{ChannelMove, Entry};
use ridgeline_proof::{Kind, Name};
use serde::{Deserialize, Serialize};

use crate::limits::name_batches;
use crate::{
    Answer, Change, Deletion, Error, Log, Move, Query, Refusal, RegistryClient, Span, actor, date,
};

/// The log of a channel's name with this ending has the times at which a key has chosen its present target.
pub const CHOICE_LOG_ENDING: &str = "/.ridgeline/chosen";

/// The channel whose present target was chosen, if `log` is where that is noted.
pub fn chosen_channel(log: &Name) -> Option<Name> {
    log.as_str().strip_suffix(CHOICE_LOG_ENDING)?.parse().ok()
}

/// A channel as its mover saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// The channel.
    pub channel: Name,
    /// What it pointed to, if it existed.
    pub release: Option<Name>,
    /// The last entry of its log. That may be one that left it where it was.
    pub last_entry: Option<u64>,
    /// The last entry that moved it.
    pub last_move: Option<(u64, ChannelMove)>,
}

impl Sighting {
    /// Says who moved the channel last, when, and where to.
    pub fn describe(&self) -> String {
        let Some((entry, moved)) = &self.last_move else {
            return match &self.release {
                Some(release) => format!("it is at {release}"),
                None => "it does not exist".to_owned(),
            };
        };
        let what = moved.to.as_ref().map_or("deleted it".into(), |to| format!("moved it to {to}"));
        format!("{} {what} at {} (entry {entry})", actor(moved.by), date(moved.by))
    }

    /// Whether the channel has moved between `earlier` and this, even if only away and back.
    pub fn has_moved_since(&self, earlier: &Self) -> bool {
        let entry = |seen: &Self| seen.last_move.as_ref().map(|(entry, _)| *entry);
        (entry(self), &self.release) != (entry(earlier), &earlier.release)
    }
}

impl RegistryClient {
    /// Reads where a channel is, and how it got there.
    pub async fn see_channel(&self, channel: &Name) -> Result<Sighting, Error> {
        match self.query(Query::Channel(channel.clone())).await? {
            Answer::Channel(Some(seen)) => Ok(seen),
            _ => self.see_channel_in_log(channel).await,
        }
    }

    async fn see_channel_in_log(&self, channel: &Name) -> Result<Sighting, Error> {
        let tables = self.tables().await?;
        let release = tables.channels.get(&channel.id()).map(|row| row.release.clone());
        let mut seen =
            Sighting { channel: channel.clone(), release, last_entry: None, last_move: None };
        let note = |entry, moved: ChannelMove| {
            seen.last_entry = Some(entry);
            if moved.from != moved.to {
                seen.release = moved.to.clone();
                seen.last_move = Some((entry, moved));
            }
        };
        let target = tables.channels.get(&channel.id()).map(|row| &row.release);
        self.log_since_binding(channel, target, note).await?;
        Ok(seen)
    }

    /// Points a channel at `release`, or fails with [`Refusal::ChannelMoved`] if its log has grown
    /// since it was `seen`. No quota stops a move to where the channel has been before.
    pub async fn move_channel_from(
        &self,
        seen: &Sighting,
        release: &Name,
        allow_kind_change: bool,
    ) -> Result<(), Error> {
        let mut wanted = Move {
            channel: seen.channel.clone(),
            release: release.clone(),
            allow_kind_change,
            last_entry: seen.last_entry,
            precedent: None,
        };
        match self.change(Change::MoveChannelFrom(wanted.clone())).await {
            Err(Error::Refused(Refusal::HistoryFull { .. })) => {}
            moved => return moved,
        }
        let note = |entry, moved: ChannelMove| {
            if [moved.from, moved.to].iter().flatten().any(|it| it == release) {
                wanted.precedent = Some(entry);
            }
        };
        self.log_since_binding(&seen.channel, Some(release), note).await?;
        self.change(Change::MoveChannelFrom(wanted)).await
    }

    /// Adds to a channel's log that it stays where it is.
    pub async fn keep_channel(&self, channel: Name) -> Result<(), Error> {
        self.change(Change::KeepChannel(channel)).await
    }

    /// Logs that this key too wants the channel where it was `seen`, if another key had moved it there. That
    /// one may turn out to be stolen. The channel's own log would not do, since an abort adds to it too.
    pub async fn choose_present_target(&self, seen: &Sighting) -> Result<(), Error> {
        let mover = seen.last_move.as_ref().and_then(|(_, moved)| moved.by.key);
        let is_anothers = mover.is_some_and(|key| key != self.identity().secret().public().id());
        match format!("{}{CHOICE_LOG_ENDING}", seen.channel).parse() {
            Ok(log) if is_anothers => match self.keep_channel(log).await {
                Err(Error::Refused(Refusal::HistoryFull { .. })) => Ok(()),
                outcome => outcome,
            },
            _ => Ok(()),
        }
    }

    /// Like [`RegistryClient::move_channel`], but also from a release to a file or the other way.
    pub async fn repurpose_channel(&self, channel: Name, release: Name) -> Result<(), Error> {
        self.change(Change::RepurposeChannel { channel, release }).await
    }

    /// Deletes those of these channels that exist. Their logs stay.
    pub async fn delete_channels(&self, channels: &[Name]) -> Result<(), Error> {
        self.in_batches(name_batches(channels), Change::DeleteChannels).await
    }

    /// Deletes channels in one change, or fails with [`Refusal::ChannelMoved`] if the log of the
    /// one that was `seen` has grown since.
    pub async fn delete_channels_if(
        &self,
        seen: &Sighting,
        channels: &[Name],
    ) -> Result<(), Error> {
        let deletion = Deletion {
            channels: channels.to_vec(),
            guard: seen.channel.clone(),
            last_entry: seen.last_entry,
        };
        self.change(Change::DeleteChannelsIf(deletion)).await
    }

    /// Fails as a move of `channel` would, once `release` is published as a `kind`.
    pub async fn check_channel(
        &self,
        channel: Name,
        release: Name,
        kind: Kind,
        allow_kind_change: bool,
    ) -> Result<(), Error> {
        self.query(Query::CheckChannel { channel, release, kind, allow_kind_change })
            .await
            .map(drop)
    }

    /// Visits the moves of the channels of `span` with their catalogue positions: by channel, and
    /// then oldest first.
    pub async fn channel_log(
        &self,
        span: Span,
        mut visit: impl FnMut(u64, ChannelMove),
    ) -> Result<(), Error> {
        self.log(Log::Channels, span, 0, |position, entry| match entry {
            Entry::Channel(moved) if moved.from != moved.to => visit(position, moved),
            _ => {}
        })
        .await
    }

    /// Visits as much of a channel's log as can mention `release`. A live stream's log is long.
    async fn log_since_binding(
        &self,
        channel: &Name,
        release: Option<&Name>,
        mut visit: impl FnMut(u64, ChannelMove),
    ) -> Result<(), Error> {
        let known = match release {
            Some(release) => self.known(release).await?,
            None => None,
        };
        let after = known.map(|known| (channel.clone(), known.first));
        self.log_after(Log::Channels, Span::One(channel.clone()), 0, after, |position, entry| {
            if let Entry::Channel(moved) = entry {
                visit(position, moved);
            }
        })
        .await
    }
}
