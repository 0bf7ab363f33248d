//! Publishes a live HLS stream while an encoder writes it.
//!
//! A piece is published once a playlist lists it, since it is then whole. Each version of a playlist gets
//! a name of its own, and the playlist's name is a channel. That moves only when the version and all of
//! its pieces are acknowledged.

mod playlist;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Instant;

use futures_util::future::try_join_all;
use ridgeline_durable::{blocking, if_present};
use ridgeline_proof::{Hash, Name};
use ridgeline_registry_client::{Form, Sighting, Statement};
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
        let (_, playlist) = top.next_version().await?;
        let mut variants = Vec::new();
        for variant in BTreeSet::from_iter(&playlist.variants) {
            let stream = Stream::new(self, path.with_file_name(variant), join(folder, variant)?);
            variants.push(Stream { is_variant: true, ..stream });
        }
        // Viewers who find the top playlist must find the others.
        try_join_all(variants.iter_mut().map(Stream::advance)).await?;
        top.advance().await?;
        let channel = top.channel.clone();
        if variants.is_empty() {
            variants.push(top);
        }
        let pieces = try_join_all(variants.into_iter().map(Stream::finish)).await?;
        Ok(Followed { channel, pieces: pieces.into_iter().sum() })
    }
}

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
    pieces: usize,
}

impl Stream {
    fn new(publisher: &Publisher, path: PathBuf, channel: Name) -> Self {
        let publisher = publisher.clone();
        Self { publisher, path, channel, is_variant: false, seen: None, last: None, pieces: 0 }
    }

    /// Gives the number of pieces.
    async fn finish(mut self) -> Result<usize, LiveError> {
        while !self.last.as_ref().is_some_and(|(_, playlist)| playlist.is_ended) {
            // The look is taken while the encoder works on the next piece.
            self.seen = self.publisher.registry().see_channel(&self.channel).await.ok();
            self.advance().await?;
        }
        Ok(self.pieces)
    }

    /// Publishes the next version. After an outage that is the latest one.
    async fn advance(&mut self) -> Result<(), LiveError> {
        loop {
            let (bytes, playlist) = self.next_version().await?;
            let error = match self.publish(&bytes, &playlist).await {
                Ok(()) => {
                    self.last = Some((bytes, playlist));
                    return Ok(());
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
        }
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
        let mut pieces = self.new_pieces(playlist).await?;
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
        Ok(move_channel_seen(registry, &seen, &version, false, may_move).await?)
    }

    /// Those that the last version did not list.
    async fn new_pieces(&self, playlist: &Playlist) -> Result<Vec<Item>, LiveError> {
        let known = BTreeSet::from_iter(self.last.iter().flat_map(|(_, last)| &last.pieces));
        let folder = self.channel.as_str().rsplit_once('/').map_or("", |(folder, _)| folder);
        let mut items = Vec::new();
        let mut paths = Vec::new();
        for piece in BTreeSet::from_iter(&playlist.pieces).difference(&known) {
            let path = self.path.with_file_name(piece);
            items.push(Item::path(parse(&format!("{folder}/{piece}"))?, &path));
            paths.push(path);
        }
        let publisher = self.publisher.clone();
        let check = move || {
            let with_length = |path: PathBuf| {
                let length = path.metadata().map_err(unreadable(&path))?.len();
                Ok((path, length))
            };
            let files: Vec<_> = paths.into_iter().map(with_length).collect::<Result<_, Error>>()?;
            publisher.check_no_keys(files, &[])
        };
        blocking(check).await?;
        Ok(items)
    }
}

fn join(folder: &Name, path: &str) -> Result<Name, LiveError> {
    parse(&format!("{folder}/{path}"))
}

fn parse(text: &str) -> Result<Name, LiveError> {
    text.parse::<Name>()
        .map_err(|why| LiveError::Name { path: text.to_owned(), why: why.to_string() })
}
