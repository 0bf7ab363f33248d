//! Tells this stream's playlist from one that an earlier stream has left in the folder.
//!
//! An encoder leaves the old playlist in place until it has finished its own first piece. Published then,
//! the last match would have the new one's names for good. So only a write shows a playlist to be new.

use std::time::Instant;

use ridgeline_registry_client::NameState;
use ridgeline_release::Stamp;
use tokio::time::sleep;

use super::{LiveError, Stream, Version, beside};
use crate::Error;
use crate::limits::PLAYLIST_PAUSE;

impl Stream {
    /// Whether `version` may be the first that is published. If not, the encoder has written another.
    pub(super) async fn may_begin_with(&self, version: &Version) -> Result<bool, LiveError> {
        // A list of playlists is written once, and is published only after them.
        if self.is_written(version.stamp)
            || !version.playlist.variants.is_empty()
            || self.goes_on_with(version).await?
        {
            return Ok(true);
        }
        let patience = self.publisher.patience + version.playlist.piece_time;
        let began = Instant::now();
        while began.elapsed() < patience {
            sleep(PLAYLIST_PAUSE).await;
            if self.is_written(self.read().await?.1) {
                return Ok(false);
            }
        }
        Err(LiveError::Leftover(self.location.path()))
    }

    /// Whether the playlist has been written since it was found.
    fn is_written(&self, now: Stamp) -> bool {
        self.found.is_none_or(|found| found.is_written_by(&now))
    }

    /// Whether an earlier run has begun the stream. Other bytes under its names are then refused.
    async fn goes_on_with(&self, version: &Version) -> Result<bool, LiveError> {
        let registry = self.publisher.registry();
        if registry.see_channel(&self.channel).await.map_err(Error::from)?.release.is_some() {
            return Ok(true);
        }
        let names = version.playlist.video.iter().map(|piece| beside(&self.channel, piece));
        let names = names.collect::<Result<Vec<_>, _>>()?;
        let states = registry.look_up(&names).await.map_err(Error::from)?;
        Ok(states.iter().any(|state| !matches!(state, NameState::Unknown)))
    }
}
