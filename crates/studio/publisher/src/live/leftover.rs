//! Tells this stream's playlist from one that an earlier stream has left in the folder.
//!
//! An encoder leaves the old playlist in place until it has finished its own first piece. Published then,
//! the last match would have the new one's names for good. So only a write shows a playlist to be new.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};
use std::time::Instant;

use ridgeline_registry_client::NameState;
use ridgeline_release::Stamp;
use tokio::time::sleep;
use walkdir::WalkDir;

use super::{LiveError, Stream, Version, beside};
use crate::Error;
use crate::limits::{LEFTOVER_DEPTH_MAX, PLAYLIST_PAUSE};

/// The playlists that were in a stream's folder when it was first followed.
pub(super) struct Leftovers {
    folder: PathBuf,
    /// `None` if the folder could not be searched.
    stamps: Option<HashMap<PathBuf, Stamp>>,
}

impl Leftovers {
    /// Searches the folder of the `top` playlist. Blocks.
    pub(super) fn beside(top: &Path) -> Self {
        let folder = top.parent().unwrap_or(top).to_owned();
        let stamps = search(&folder);
        Self { folder, stamps }
    }

    /// How a playlist looked, if the search would have found it. An absent one has the default stamp.
    pub(super) fn stamp_of(&self, playlist: &Path) -> Option<Stamp> {
        let path = playlist.strip_prefix(&self.folder).ok()?;
        let is_plain = path.components().all(|part| matches!(part, Component::Normal(_)));
        if !is_plain || !is_playlist(path) || path.components().count() > LEFTOVER_DEPTH_MAX {
            return None;
        }
        Some(self.stamps.as_ref()?.get(&fold(path)).copied().unwrap_or_default())
    }
}

fn search(folder: &Path) -> Option<HashMap<PathBuf, Stamp>> {
    let folder = Path::new(".").join(folder);
    let mut stamps = HashMap::new();
    for found in WalkDir::new(&folder).max_depth(LEFTOVER_DEPTH_MAX) {
        let found = found.ok()?;
        if is_playlist(found.path()) {
            let stamp = Stamp::of(&found.path().metadata().ok()?);
            // Two that differ only in case cannot be told apart.
            if stamps.insert(fold(found.path().strip_prefix(&folder).ok()?), stamp).is_some() {
                return None;
            }
        }
    }
    Some(stamps)
}

fn is_playlist(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("m3u8"))
}

/// A disk may open a file by a name in another case.
fn fold(path: &Path) -> PathBuf {
    path.to_string_lossy().to_lowercase().into()
}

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
