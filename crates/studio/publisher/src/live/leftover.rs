//! Tells this stream's playlist from one that an earlier stream has left in the folder.
//!
//! An encoder leaves the old playlist in place until it has finished its own first piece. Published then,
//! the last match would have the new one's names for good.

use std::time::{Duration, Instant};

use ridgeline_durable::blocking;
use ridgeline_proof::Name;
use ridgeline_registry_client::NameState;
use tokio::time::sleep;

use super::{LiveError, Stream, Version, beside};
use crate::item::Source;
use crate::limits::{ENCODER_START_TIME, LEFTOVER_AGE, PLAYLIST_PAUSE};
use crate::{Error, Item};

impl Stream {
    /// Whether `version` may be the first that is published. If not, the encoder has written another.
    pub(super) async fn may_begin_with(&self, version: &Version) -> Result<bool, LiveError> {
        let is_as_found = self.found.is_some_and(|found| found.is_like(&version.stamp));
        if !is_as_found
            || !version.playlist.variants.is_empty()
            || self.goes_on_with(version).await?
        {
            return Ok(true);
        }
        let suspicion = self.suspicion(version).await?;
        let for_a_piece = ENCODER_START_TIME + 2 * version.playlist.piece_time;
        let patience = match suspicion {
            Some(_) => self.publisher.patience,
            None => self.publisher.patience.min(for_a_piece),
        };
        let began = Instant::now();
        while began.elapsed() < patience {
            sleep(PLAYLIST_PAUSE).await;
            if !version.stamp.is_like(&self.read().await?.1) {
                return Ok(false);
            }
        }
        suspicion
            .map_or(Ok(true), |why| Err(LiveError::Leftover { path: self.location.path(), why }))
    }

    /// Whether an earlier run has begun the stream. Other bytes under its names are then refused.
    async fn goes_on_with(&self, version: &Version) -> Result<bool, LiveError> {
        let seen = self.publisher.registry().see_channel(&self.channel).await;
        if seen.map_err(Error::from)?.release.is_some() {
            return Ok(true);
        }
        Ok(self.last_piece_beside(&self.channel, version).await?.is_some())
    }

    async fn suspicion(&self, version: &Version) -> Result<Option<String>, LiveError> {
        if version.playlist.video.is_empty() {
            return Ok(Some("it lists no video in this stream's folder".into()));
        }
        let path = self.location.path();
        let age = blocking(move || path.metadata().ok()?.modified().ok()?.elapsed().ok()).await;
        if let Some(age) = age.filter(|age| *age > LEFTOVER_AGE + 2 * version.playlist.piece_time) {
            return Ok(Some(format!(
                "it was written {:?} ago",
                Duration::from_secs(age.as_secs())
            )));
        }
        let other = self.other_stream_of(version).await?;
        Ok(other.map(|other| format!("its video is that of {other}")))
    }

    /// Another stream that has these pieces. Two may open alike, so its last one must be the same too.
    async fn other_stream_of(&self, version: &Version) -> Result<Option<Name>, LiveError> {
        let registry = self.publisher.registry();
        let ending = format!("/{}", self.location.in_folder());
        let first = &version.playlist.video[0];
        let mut others = Vec::new();
        let mut their_firsts = Vec::new();
        for row in registry.tables().await.map_err(Error::from)?.channels.rows() {
            if row.channel.publisher() == self.channel.publisher()
                && row.channel.as_str().ends_with(&ending)
                && let Ok(name) = beside(&row.channel, first)
            {
                others.push(row.channel.clone());
                their_firsts.push(name);
            }
        }
        let states = registry.look_up(&their_firsts).await.map_err(Error::from)?;
        for (other, state) in others.into_iter().zip(states) {
            if self.is_published_as(first, state).await?
                && let Some((last, state)) = self.last_piece_beside(&other, version).await?
                && self.is_published_as(last, state).await?
            {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// The last of the listed pieces whose name is used in the folder of `channel`.
    async fn last_piece_beside<'a>(
        &self,
        channel: &Name,
        version: &'a Version,
    ) -> Result<Option<(&'a String, NameState)>, LiveError> {
        let video = &version.playlist.video;
        let names =
            video.iter().map(|piece| beside(channel, piece)).collect::<Result<Vec<_>, _>>()?;
        let states = self.publisher.registry().look_up(&names).await.map_err(Error::from)?;
        Ok(video.iter().zip(states).rfind(|(_, state)| !matches!(state, NameState::Unknown)))
    }

    async fn is_published_as(&self, piece: &str, state: NameState) -> Result<bool, Error> {
        let (NameState::Bound(binding) | NameState::Retired(binding)) = state else {
            return Ok(false);
        };
        let location = self.location.clone();
        let piece = piece.to_owned();
        blocking(move || {
            let item = Item::open(binding.name.clone(), location.open_piece(&piece)?);
            Source::new(item)?.has_bytes_of(&binding)
        })
        .await
    }
}
