//! Publishes a live HLS stream while an encoder writes it.
//!
//! A piece is published once a playlist lists it, since it is then whole. Each version of a playlist gets
//! a name of its own, and the playlist's name is a channel. That moves only when the version and all of
//! its pieces are acknowledged.

mod playlist;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use futures_util::future::try_join_all;
use ridgeline_durable::{blocking, if_present};
use ridgeline_proof::{Hash, Name};
use ridgeline_registry_client::{Form, Sighting, Statement};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::playlist::Playlist;
pub use self::playlist::Unfit;
use crate::channel::{MoveError, move_channel_seen, start_of};
use crate::item::unreadable;
use crate::limits::{PLAYLIST_BYTES_MAX, PLAYLIST_PAUSE, RETRY_PAUSE};
use crate::{Error, Item, Publisher};

/// Why a stream is no longer followed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum LiveError {
    #[error("cannot follow {path}: {why}")]
    Playlist { path: PathBuf, why: Unfit },
    #[error("{0} is not there, or its last line is not whole; is the encoder running?")]
    Absent(PathBuf),
    #[error("{path:?} cannot be a name: {why}")]
    Name { path: String, why: String },
    #[error(transparent)]
    Publish(#[from] Error),
    #[error(transparent)]
    Move(MoveError),
}

impl From<MoveError> for LiveError {
    fn from(error: MoveError) -> Self {
        match error {
            MoveError::Registry(error) => Self::Publish(error.into()),
            other => Self::Move(other),
        }
    }
}

/// A stream that has ended.
#[derive(Debug)]
pub struct Followed {
    /// What viewers open.
    pub channel: Name,
    /// The number of pieces that were published.
    pub pieces: usize,
}

impl Publisher {
    /// Publishes the stream of the playlist at `path` under `folder`, until the playlist says that it
    /// has ended. It may list the playlists of several qualities. Outages are waited out.
    pub async fn follow(&self, path: &Path, folder: &Name) -> Result<Followed, LiveError> {
        let file = path.file_name().unwrap_or_default().to_string_lossy();
        let mut top = Stream::new(self, path.to_owned(), join(folder, &file)?);
        let mut followed = BTreeSet::new();
        let mut running = JoinSet::<Result<usize, LiveError>>::new();
        let mut pieces = 0;
        while !(running.is_empty() && top.has_no_more().await?) {
            top.look_ahead().await;
            let (bytes, playlist) = tokio::select! {
                version = top.next_version() => version?,
                Some(ended) = running.join_next() => {
                    pieces += ended.expect("following a playlist does not panic")?;
                    continue;
                }
            };
            let mut added = Vec::new();
            for variant in &playlist.variants {
                if followed.insert(variant.clone()) {
                    let stream =
                        Stream::new(self, path.with_file_name(variant), join(folder, variant)?);
                    added.push(Stream { is_variant: true, ..stream });
                }
            }
            // Viewers who find the top playlist must find the others.
            try_join_all(added.iter_mut().map(Stream::advance)).await?;
            for variant in added {
                running.spawn(variant.finish());
            }
            top.try_version(bytes, playlist).await?;
        }
        Ok(Followed { channel: top.channel, pieces: pieces + top.pieces })
    }
}

/// The length and the time of change that pieces had just before they were published.
type Stamps = BTreeMap<String, (u64, Option<SystemTime>)>;

/// One playlist.
struct Stream {
    publisher: Publisher,
    path: PathBuf,
    channel: Name,
    is_variant: bool,
    /// The channel as it was after the last move.
    seen: Option<Sighting>,
    /// The version that the channel points to.
    last: Option<(Vec<u8>, Playlist)>,
    /// Those of that version's pieces.
    stamps: Stamps,
    pieces: usize,
}

impl Stream {
    fn new(publisher: &Publisher, path: PathBuf, channel: Name) -> Self {
        let publisher = publisher.clone();
        Self {
            publisher,
            path,
            channel,
            is_variant: false,
            seen: None,
            last: None,
            stamps: Stamps::new(),
            pieces: 0,
        }
    }

    /// Gives the number of pieces.
    async fn finish(mut self) -> Result<usize, LiveError> {
        while !self.last.as_ref().is_some_and(|(_, playlist)| playlist.is_ended) {
            self.look_ahead().await;
            self.advance().await?;
        }
        Ok(self.pieces)
    }

    /// Looks at the channel while the encoder works on the next piece.
    async fn look_ahead(&mut self) {
        if self.last.as_ref().is_some_and(|(_, playlist)| playlist.variants.is_empty()) {
            self.seen = self.publisher.registry().see_channel(&self.channel).await.ok();
        }
    }

    /// Whether the last version is the final one. A list of playlists never says so, and ends with them.
    async fn has_no_more(&self) -> Result<bool, LiveError> {
        Ok(match &self.last {
            None => false,
            Some((_, playlist)) if playlist.variants.is_empty() => playlist.is_ended,
            Some((last, _)) => last.starts_with(&self.read().await?),
        })
    }

    /// Publishes the next version. After an outage that is the latest one.
    async fn advance(&mut self) -> Result<(), LiveError> {
        loop {
            let (bytes, playlist) = self.next_version().await?;
            if self.try_version(bytes, playlist).await? {
                return Ok(());
            }
        }
    }

    /// Says whether it is published. If not, the playlist should be read again.
    async fn try_version(&mut self, bytes: Vec<u8>, playlist: Playlist) -> Result<bool, LiveError> {
        let error = match self.publish(&bytes, &playlist).await {
            Ok(()) => {
                self.last = Some((bytes, playlist));
                return Ok(true);
            }
            Err(LiveError::Publish(error)) => error,
            Err(error) => return Err(error),
        };
        // The encoder deletes the pieces that it no longer lists.
        let is_outdated = matches!(error, Error::Read { .. }) && self.read().await? != bytes;
        if !error.is_temporary() && !is_outdated {
            return Err(error.into());
        }
        tracing::warn!("{} is behind: {error}", self.channel);
        sleep(RETRY_PAUSE).await;
        Ok(false)
    }

    /// Waits until the file has a whole playlist other than the last one.
    async fn next_version(&self) -> Result<(Vec<u8>, Playlist), LiveError> {
        let began = Instant::now();
        let mut earlier = self.read().await?;
        loop {
            sleep(PLAYLIST_PAUSE).await;
            let bytes = self.read().await?;
            if bytes == earlier
                && self.last.as_ref().is_none_or(|(last, _)| !last.starts_with(&bytes))
                && let Some(playlist) = Playlist::parse(&bytes).map_err(|why| self.unfit(why))?
            {
                if self.is_variant && !playlist.variants.is_empty() {
                    return Err(self.unfit(Unfit::Nested));
                }
                return Ok((bytes, playlist));
            }
            if self.last.is_none() && began.elapsed() >= self.publisher.patience {
                return Err(LiveError::Absent(self.path.clone()));
            }
            earlier = bytes;
        }
    }

    /// A file that is not there yet reads as an empty one.
    async fn read(&self) -> Result<Vec<u8>, LiveError> {
        let path = self.path.clone();
        let read = blocking(move || {
            let mut bytes = Vec::new();
            if let Some(file) = if_present(File::open(&path))? {
                file.take(PLAYLIST_BYTES_MAX + 1).read_to_end(&mut bytes)?;
            }
            Ok(bytes)
        });
        let bytes = read.await.map_err(unreadable(&self.path))?;
        if bytes.len() as u64 > PLAYLIST_BYTES_MAX {
            return Err(self.unfit(Playlist::parse(&bytes).err().unwrap_or(Unfit::TooLong)));
        }
        Ok(bytes)
    }

    fn unfit(&self, why: Unfit) -> LiveError {
        LiveError::Playlist { path: self.path.clone(), why }
    }

    async fn publish(&mut self, bytes: &[u8], playlist: &Playlist) -> Result<(), LiveError> {
        let registry = self.publisher.registry();
        let seen = match self.seen.take() {
            Some(seen) => seen,
            None => registry.see_channel(&self.channel).await.map_err(Error::from)?,
        };
        let prefix = format!("{}-", self.channel.as_str().trim_end_matches(".m3u8"));
        let version = parse(&format!("{prefix}{}.m3u8", hex::encode(&Hash::of(bytes).0[..8])))?;
        let may_move = |seen: &Sighting| match &seen.release {
            Some(other) if !other.as_str().starts_with(&prefix) => {
                Err(MoveError::Diverted(seen.clone().into()))
            }
            _ => Ok(()),
        };
        may_move(&seen)?;

        let given = self.publisher.terms.statement.as_ref();
        let statement = Statement {
            channel: Some(start_of(&seen)),
            is_live: true,
            is_confirmed_public: given.is_some_and(|given| given.is_confirmed_public),
            ..Statement::new(version.clone(), Form::File)
        };
        let (mut pieces, stamps) = self.new_pieces(playlist).await?;
        if self.last.is_none() {
            registry.check_secrecy(&(&statement).into(), false).await.map_err(Error::from)?;
            // After a restart, the playlist may list pieces that have expired.
            self.publisher.drop_retired(&mut pieces).await?;
        }
        let for_pieces = self.publisher.clone().stating(None);
        let for_version = self.publisher.clone().with_statement(statement);
        let item = Item::bytes(version.clone(), bytes.to_vec());
        let (published, _) =
            tokio::try_join!(for_pieces.publish(pieces), for_version.publish(vec![item]))?;
        self.pieces += published.new_names;
        move_channel_seen(registry, &seen, &version, false, may_move).await?;
        self.stamps = stamps;
        Ok(())
    }

    /// Those that the last version did not list, and those that have been written since. The registry
    /// refuses the latter if their bytes differ. Gives the stamps of all.
    async fn new_pieces(&self, playlist: &Playlist) -> Result<(Vec<Item>, Stamps), LiveError> {
        let known = self.stamps.clone();
        let listed = BTreeSet::from_iter(playlist.pieces.iter().cloned());
        let folder = self.channel.as_str().rsplit_once('/').map_or("", |(folder, _)| folder);
        let folder = folder.to_owned();
        let beside = self.path.clone();
        let publisher = self.publisher.clone();
        let find = move || {
            let mut items = Vec::new();
            let mut files = Vec::new();
            let mut stamps = Stamps::new();
            for piece in listed {
                let path = beside.with_file_name(&piece);
                let before = known.get(&piece).copied();
                let stamp = match path.metadata() {
                    Ok(found) => (found.len(), found.modified().ok()),
                    Err(error) => before.ok_or(error).map_err(unreadable(&path))?,
                };
                if before != Some(stamp) {
                    items.push(Item::path(parse(&format!("{folder}/{piece}"))?, &path));
                    files.push((path, stamp.0));
                }
                stamps.insert(piece, stamp);
            }
            publisher.check_no_keys(files, &[])?;
            Ok((items, stamps))
        };
        blocking(find).await
    }
}

fn join(folder: &Name, path: &str) -> Result<Name, LiveError> {
    parse(&format!("{folder}/{path}"))
}

fn parse(text: &str) -> Result<Name, LiveError> {
    text.parse::<Name>()
        .map_err(|why| LiveError::Name { path: text.to_owned(), why: why.to_string() })
}
