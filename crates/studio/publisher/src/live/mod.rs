//! Publishes a live HLS stream while an encoder writes it.
//!
//! A piece is published once a playlist lists it, since it is then whole. Each version of a playlist gets
//! a name of its own, and the playlist's name is a channel. That moves only when the version and all of
//! its pieces are acknowledged, or in the same commit. That takes a third of the round trips, so every version but the
//! first goes that way if it can.

mod leftover;
mod location;
mod next_version;
mod playlist;
mod revival;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use futures_util::future::try_join_all;
use ridgeline_durable::blocking;
use ridgeline_proof::{Hash, Name};
use ridgeline_registry_client::{ChannelStart, Form, Sighting, Statement};
use ridgeline_release::Stamp;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::leftover::Leftovers;
use self::location::Location;
pub(crate) use self::next_version::NextVersion;
use self::playlist::Playlist;
pub use self::playlist::Unfit;
pub use self::revival::restore_channels;
use crate::channel::{MoveError, move_channel_seen, start_of};
use crate::item::unreadable;
use crate::limits::{
    ONE_COMMIT_RETRY_PAUSE, OPEN_PIECES_MAX, PLAYLIST_BYTES_MAX, PLAYLIST_PAUSE, RETRY_PAUSE,
};
use crate::{Error, Item, KeySearch, Publisher};

/// Why a stream is no longer followed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum LiveError {
    #[error("the registry has been restored, and may have lost some of the stream")]
    Restored,
    #[error("cannot follow {path}: {why}")]
    Playlist { path: PathBuf, why: Unfit },
    #[error("{0} is not there, or its last line is not whole; is the encoder running?")]
    Absent(PathBuf),
    #[error(
        "{0} has not changed, so it may be left from an earlier stream; is the encoder running?"
    )]
    Leftover(PathBuf),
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
    ///
    /// A playlist that is there already begins a new stream only once it has changed.
    pub async fn follow(&self, path: &Path, folder: &Name) -> Result<Followed, LiveError> {
        let top = path.to_owned();
        let leftovers = blocking(move || Leftovers::beside(&top)).await;
        self.follow_from(Some(Arc::new(leftovers)), path, folder).await
    }

    /// Like [`follow`](Self::follow), for a playlist that is known to be this stream's, such as a recording.
    pub async fn follow_as_found(&self, path: &Path, folder: &Name) -> Result<Followed, LiveError> {
        self.follow_from(None, path, folder).await
    }

    async fn follow_from(
        &self,
        leftovers: Option<Arc<Leftovers>>,
        path: &Path,
        folder: &Name,
    ) -> Result<Followed, LiveError> {
        let mut pass = Pass { era: self.era(), leftovers, pieces: Arc::default() };
        loop {
            match self.follow_in(&pass, path, folder).await {
                Err(LiveError::Restored) => {
                    tracing::warn!(
                        "the registry has been restored, so {folder} is published again"
                    );
                    pass = Pass { era: self.era(), leftovers: None, ..pass };
                }
                followed => return followed,
            }
        }
    }

    async fn follow_in(
        &self,
        pass: &Pass,
        path: &Path,
        folder: &Name,
    ) -> Result<Followed, LiveError> {
        let at = |variant| Location { top: path.to_owned(), variant };
        let mut top =
            Stream::open(self, pass, at(None), join(folder, &at(None).in_folder())?).await?;
        let mut followed = BTreeSet::new();
        let mut running = JoinSet::<Result<(), LiveError>>::new();
        while !(running.is_empty() && top.has_no_more().await?) {
            top.look_ahead().await;
            let version = tokio::select! {
                version = top.next_version() => version?,
                Some(ended) = running.join_next() => {
                    ended.expect("following a playlist does not panic")?;
                    continue;
                }
            };
            let mut added = Vec::new();
            let listed = BTreeSet::from_iter(version.playlist.variants.iter().cloned());
            let new = &listed - &followed;
            for variant in &new {
                let channel = join(folder, variant)?;
                added.push(Stream::open(self, pass, at(Some(variant.clone())), channel).await?);
            }
            // Viewers who find the top playlist must find the others. A leftover may list some that never come.
            tokio::select! {
                biased;
                begun = try_join_all(added.iter_mut().map(Stream::advance)) => begun?,
                dropped = top.until_it_drops_any(&new) => {
                    dropped?;
                    continue;
                }
            };
            followed.extend(new);
            for variant in added {
                running.spawn(variant.finish());
            }
            top.try_version(version).await?;
        }
        Ok(Followed { channel: top.channel, pieces: pass.pieces.load(Ordering::Relaxed) })
    }
}

/// Following a stream within one era of the registry. What an earlier pass has published may be lost.
#[derive(Clone)]
struct Pass {
    era: Option<u64>,
    /// `None` if every playlist is known to be this stream's.
    leftovers: Option<Arc<Leftovers>>,
    /// How many all passes have published.
    pieces: Arc<AtomicUsize>,
}

/// How pieces looked just before they were published.
type Stamps = BTreeMap<String, Stamp>;

/// A playlist as it was at one moment.
struct Version {
    bytes: Vec<u8>,
    playlist: Playlist,
    stamp: Stamp,
}

/// One playlist.
struct Stream {
    publisher: Publisher,
    location: Location,
    channel: Name,
    /// How the file looked at the start.
    found: Option<Stamp>,
    /// The channel as it was before the playlist was read. It is moved only from there, since another
    /// follower may have published a later version.
    seen: Option<Sighting>,
    /// Where this follower has left the channel, if the next version is to go in one commit.
    left_at: Option<Name>,
    /// When the registry last refused such a commit.
    refused_at: Option<Instant>,
    /// The version that the channel points to.
    last: Option<(Vec<u8>, Playlist)>,
    /// Those of that version's pieces.
    stamps: Stamps,
    pass: Pass,
}

impl Stream {
    async fn open(
        publisher: &Publisher,
        pass: &Pass,
        location: Location,
        channel: Name,
    ) -> Result<Self, LiveError> {
        let mut stream = Self {
            publisher: publisher.clone(),
            location,
            channel,
            found: None,
            seen: None,
            left_at: None,
            refused_at: None,
            last: None,
            stamps: Stamps::new(),
            pass: pass.clone(),
        };
        if let Some(leftovers) = &pass.leftovers {
            stream.found = match leftovers.stamp_of(&stream.location.path()) {
                Some(stamp) => Some(stamp),
                None => Some(stream.read().await?.1),
            };
        }
        Ok(stream)
    }

    async fn finish(mut self) -> Result<(), LiveError> {
        while !self.last.as_ref().is_some_and(|(_, playlist)| playlist.is_ended) {
            self.look_ahead().await;
            self.advance().await?;
        }
        Ok(())
    }

    /// Looks at the channel while the encoder works on the next piece.
    async fn look_ahead(&mut self) {
        let has_pieces =
            self.last.as_ref().is_some_and(|(_, playlist)| playlist.variants.is_empty());
        if has_pieces && self.left_at.is_none() {
            self.seen = self.publisher.registry().see_channel(&self.channel).await.ok();
        }
    }

    /// Whether the last version is the final one. A list of playlists never says so, and ends with them.
    async fn has_no_more(&self) -> Result<bool, LiveError> {
        Ok(match &self.last {
            None => false,
            Some((_, playlist)) if playlist.variants.is_empty() => playlist.is_ended,
            Some((last, _)) => last.starts_with(&self.read().await?.0),
        })
    }

    async fn until_it_drops_any(&self, variants: &BTreeSet<String>) -> Result<(), LiveError> {
        let mut earlier = Vec::new();
        loop {
            sleep(PLAYLIST_PAUSE).await;
            let (bytes, _) = self.read().await?;
            if bytes == earlier
                && let Some(playlist) = self.parse(&bytes)?
                && variants.iter().any(|variant| !playlist.variants.contains(variant))
            {
                return Ok(());
            }
            earlier = bytes;
        }
    }

    /// Publishes the next version. After an outage that is the latest one.
    async fn advance(&mut self) -> Result<(), LiveError> {
        loop {
            let version = self.next_version().await?;
            if self.try_version(version).await? {
                return Ok(());
            }
        }
    }

    /// Says whether it is published. If not, the playlist should be read again.
    async fn try_version(&mut self, version: Version) -> Result<bool, LiveError> {
        self.publisher = self.publisher.renewed().await;
        let attempt = async {
            if self.last.is_none() && !self.may_begin_with(&version).await? {
                return Ok(false);
            }
            self.found = None;
            self.publish(&version.bytes, &version.playlist).await
        };
        let error = match attempt.await {
            Ok(true) => {
                self.last = Some((version.bytes, version.playlist));
                return Ok(true);
            }
            Ok(false) => return Ok(false),
            Err(LiveError::Publish(error)) => error,
            Err(error) => return Err(error),
        };
        // The encoder deletes the pieces that it no longer lists.
        let is_outdated =
            matches!(error, Error::Read { .. }) && self.read().await?.0 != version.bytes;
        let has_new_key = self.publisher.renewed().await.key() != self.publisher.key();
        if !error.is_temporary() && !is_outdated && !has_new_key {
            return Err(error.into());
        }
        tracing::warn!("{} is behind: {error}", self.channel);
        sleep(RETRY_PAUSE).await;
        Ok(false)
    }

    /// Waits until the file has a whole playlist other than the last one.
    async fn next_version(&self) -> Result<Version, LiveError> {
        let began = Instant::now();
        let (mut earlier, _) = self.read().await?;
        loop {
            sleep(PLAYLIST_PAUSE).await;
            let (bytes, stamp) = self.read().await?;
            if bytes == earlier
                && self.last.as_ref().is_none_or(|(last, _)| !last.starts_with(&bytes))
                && let Some(playlist) = self.parse(&bytes)?
            {
                if self.location.variant.is_some() && !playlist.variants.is_empty() {
                    return Err(self.unfit(Unfit::Nested));
                }
                return Ok(Version { bytes, playlist, stamp });
            }
            if self.last.is_none() && began.elapsed() >= self.publisher.patience {
                return Err(LiveError::Absent(self.location.path()));
            }
            earlier = bytes;
        }
    }

    /// A file that is not there yet reads as an empty one.
    async fn read(&self) -> Result<(Vec<u8>, Stamp), LiveError> {
        let location = self.location.clone();
        let read = blocking(move || {
            let file = location.open()?;
            let mut bytes = Vec::new();
            let mut reader = file.read_from(0).take(PLAYLIST_BYTES_MAX + 1);
            reader.read_to_end(&mut bytes).map_err(unreadable(file.path()))?;
            Ok::<_, Error>((bytes, file.stamp()))
        });
        let (bytes, stamp) = match read.await {
            Err(error) if error.is_for_absent_file() => Default::default(),
            read => read?,
        };
        if bytes.len() as u64 > PLAYLIST_BYTES_MAX {
            self.parse(&bytes)?;
            return Err(self.unfit(Unfit::TooLong));
        }
        Ok((bytes, stamp))
    }

    fn parse(&self, bytes: &[u8]) -> Result<Option<Playlist>, LiveError> {
        Playlist::parse(bytes, folder_of(&self.channel)).map_err(|why| self.unfit(why))
    }

    /// Refuses a playlist that gives its own files only addresses at which they would not be served.
    async fn check_addresses(&self, playlist: &Playlist) -> Result<(), LiveError> {
        if !playlist.video.is_empty() || !playlist.variants.is_empty() {
            return Ok(());
        }
        let location = self.location.clone();
        let mut elsewhere = playlist.elsewhere.clone().into_iter();
        let is_here = move |(_, path): &(String, String)| {
            path.match_indices('/').any(|(at, _)| location.open_piece(&path[at + 1..]).is_ok())
        };
        match blocking(move || elsewhere.find(is_here)).await {
            Some((address, _)) => {
                let folder = folder_of(&self.channel).to_owned();
                Err(self.unfit(Unfit::Misdirected { address, folder }))
            }
            None => Ok(()),
        }
    }

    fn unfit(&self, why: Unfit) -> LiveError {
        LiveError::Playlist { path: self.location.path(), why }
    }

    /// Says whether the channel now points to it. If not, it may be outdated.
    async fn publish(&mut self, bytes: &[u8], playlist: &Playlist) -> Result<bool, LiveError> {
        let prefix = format!("{}-", self.channel.as_str().trim_end_matches(".m3u8"));
        let version = parse(&format!("{prefix}{}.m3u8", hex::encode(&Hash::of(bytes).0[..8])))?;
        if let Some(from) = self.left_at.take()
            && self.publish_at_once(from, &version, bytes, playlist).await?
        {
            self.left_at = Some(version);
            return Ok(true);
        }
        let registry = self.publisher.registry();
        let seen = match self.seen.take() {
            Some(seen) => seen,
            None => {
                let seen = registry.see_channel(&self.channel).await.map_err(Error::from)?;
                if self.read().await?.0 != bytes {
                    self.seen = Some(seen);
                    return Ok(false);
                }
                seen
            }
        };
        if seen.release.as_ref().is_some_and(|other| !other.as_str().starts_with(&prefix)) {
            return Err(MoveError::Diverted(seen.into()).into());
        }

        let statement = self.statement(&version, start_of(&seen));
        if self.last.is_none() {
            self.check_addresses(playlist).await?;
            registry.check_secrecy(&(&statement).into(), false).await.map_err(Error::from)?;
        }
        let for_pieces = self.publisher.clone().stating(None);
        let (pieces, stamps) = loop {
            let (mut pieces, stamps) = self.new_pieces(playlist).await?;
            let is_all = pieces.len() < OPEN_PIECES_MAX;
            // After a restart, the playlist may list pieces that have expired.
            if self.last.is_none()
                && let Some(failure) = for_pieces.drop_retired(&mut pieces).await?.failures.pop()
            {
                return Err(failure.into());
            }
            if is_all {
                break (pieces, stamps);
            }
            self.count(&for_pieces.publish(pieces).await?);
            self.stamps = stamps;
        };
        let for_version = self.publisher.clone().with_statement(statement);
        let item = Item::bytes(version.clone(), bytes.to_vec());
        let (published, _) =
            tokio::try_join!(for_pieces.publish(pieces), for_version.publish(vec![item]))?;
        self.count(&published);
        self.check_era()?;
        let may_move = |now: &Sighting| match now.release {
            Some(_) if now.release != seen.release => Err(MoveError::Diverted(now.clone().into())),
            _ => Ok(()),
        };
        if let Err(error) = move_channel_seen(registry, &seen, &version, false, may_move).await {
            if matches!(error, MoveError::Diverted(_)) {
                return Ok(false);
            }
            let is_refused =
                matches!(error, MoveError::Registry(ridgeline_registry_client::Error::Refused(_)));
            // The restore may have come just before the move.
            if is_refused && self.publisher.own_tables().await.is_ok() {
                self.check_era()?;
            }
            return Err(error.into());
        }
        self.stamps = stamps;
        if self.refused_at.is_none_or(|at| at.elapsed() >= ONE_COMMIT_RETRY_PAUSE) {
            self.left_at = Some(version);
        }
        Ok(true)
    }

    /// Says whether one commit has done it all. If not, the single steps will, or will tell why they cannot.
    async fn publish_at_once(
        &mut self,
        from: Name,
        version: &Name,
        bytes: &[u8],
        playlist: &Playlist,
    ) -> Result<bool, LiveError> {
        let (mut items, stamps) = self.new_pieces(playlist).await?;
        if items.len() >= OPEN_PIECES_MAX {
            return Ok(false);
        }
        items.push(Item::bytes(version.clone(), bytes.to_vec()));
        let start =
            ChannelStart { channel: self.channel.clone(), target: Some(from), last_move: None };
        let pieces =
            match self.publisher.publish_version(self.statement(version, start), items).await {
                Ok(Some(pieces)) => pieces,
                Ok(None) => return Ok(false),
                Err(error) if error.refusal().is_some() => {
                    tracing::debug!(%error, "{} goes on in single steps", self.channel);
                    self.refused_at = Some(Instant::now());
                    return Ok(false);
                }
                Err(error) => return Err(error.into()),
            };
        self.pass.pieces.fetch_add(pieces, Ordering::Relaxed);
        self.check_era()?;
        self.stamps = stamps;
        Ok(true)
    }

    fn statement(&self, version: &Name, start: ChannelStart) -> Statement {
        let given = self.publisher.terms.statement.as_ref();
        Statement {
            channel: Some(start),
            is_live: true,
            is_confirmed_public: given.is_some_and(|given| given.is_confirmed_public),
            ..Statement::new(version.clone(), Form::File)
        }
    }

    fn check_era(&self) -> Result<(), LiveError> {
        if self.publisher.era() == self.pass.era { Ok(()) } else { Err(LiveError::Restored) }
    }

    fn count(&self, pieces: &crate::Published) {
        self.pass.pieces.fetch_add(pieces.new_names, Ordering::Relaxed);
    }

    /// Those that the last version did not list, and those that have been written since. The registry
    /// refuses the latter if their bytes differ. Gives at most [`OPEN_PIECES_MAX`], and the stamps of those
    /// and of the published ones.
    async fn new_pieces(&self, playlist: &Playlist) -> Result<(Vec<Item>, Stamps), LiveError> {
        let known = self.stamps.clone();
        let listed = BTreeSet::from_iter(playlist.video.iter().chain(&playlist.extras).cloned());
        let channel = self.channel.clone();
        let location = self.location.clone();
        let publisher = self.publisher.clone();
        let find = move || {
            let mut items = Vec::new();
            let mut stamps = Stamps::new();
            for piece in listed {
                let now = location.path().with_file_name(&piece).metadata();
                let is_current =
                    |then: &&Stamp| now.iter().all(|now| then.is_like(&Stamp::of(now)));
                if let Some(then) = known.get(&piece).filter(is_current) {
                    stamps.insert(piece, *then);
                } else if items.len() < OPEN_PIECES_MAX {
                    let file = location.open_piece(&piece)?;
                    let name = beside(&channel, &piece)?;
                    stamps.insert(piece, file.stamp());
                    items.push(publisher.check(name, file, &KeySearch::default())?);
                }
            }
            Ok((items, stamps))
        };
        blocking(find).await
    }
}

/// With no last slash.
fn folder_of(name: &Name) -> &str {
    name.as_str().rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// The name of a file that the playlist `channel` lists.
fn beside(channel: &Name, path: &str) -> Result<Name, LiveError> {
    parse(&format!("{}/{path}", folder_of(channel)))
}

fn join(folder: &Name, path: &str) -> Result<Name, LiveError> {
    parse(&format!("{folder}/{path}"))
}

fn parse(text: &str) -> Result<Name, LiveError> {
    text.parse::<Name>()
        .map_err(|why| LiveError::Name { path: text.to_owned(), why: why.to_string() })
}
