//! What bounds a publisher's memory and its waiting.

use std::time::Duration;

use ridgeline_proof::limits::TREE_LEAVES_MAX;
use ridgeline_registry_client::limits::RECEIPT_AGE_MAX;

/// How long an origin or the registry may make no progress, by default, before it counts as down.
pub const PATIENCE: Duration = Duration::from_secs(20);

/// The first pause before an origin is tried again.
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The pause before origins are asked again whether they have repaired a tree.
pub const CENSUS_PAUSE: Duration = Duration::from_millis(500);

/// The most segments of a file that shares a tree with others. A larger one has trees of its own,
/// so shared trees are at least three quarters full and retiring it frees its space at once.
pub const SHARED_SEGMENTS_MAX: u32 = TREE_LEAVES_MAX / 4;

/// The trees of a large file that are hashed side by side. Their payload hashes, 2 MiB, are the
/// most that stay in memory; those of a longer file wait in a temporary file.
pub const HASH_WINDOW_TREES: u32 = 64;

/// Frames read ahead for each origin. The reader then waits for the network.
pub const FRAMES_AHEAD_MAX: usize = 16;

/// Times that one commit, or one upload, starts over because its receipts went stale or origins
/// took it for abandoned. Then the publish fails.
pub const ATTEMPTS_MAX: usize = 8;

/// How long an upload that fits the quota waits for rivals that have claimed the room. One that has died
/// loses its claim after a minute. Then the publish fails.
pub const ROOM_PATIENCE: Duration = Duration::from_secs(90);

/// After the commit, slower origins get this fraction of the upload's time to finish. What they
/// then lack, they copy from their peers.
pub const LINGER_SHARE: f64 = 0.1;

/// Added to that time, so that a small upload reaches every healthy origin.
pub const LINGER_MIN: Duration = Duration::from_millis(50);

/// Added to the patience for each tree of a seal, whose hashes the origin may read from disk.
pub const SEAL_TIME_PER_TREE: Duration = Duration::from_millis(20);

/// A file up to this long is searched for private keys. A key file has under 1 KiB.
pub const KEY_FILE_BYTES_MAX: u64 = 64 << 10;

/// Large publishes that one publisher runs at once. Further calls wait their turn.
pub const UPLOADS_MAX: usize = 8;

/// Batches of small publishes that run at once, beside those. Further calls join the next batch.
pub const BATCH_LANES: usize = 1;

/// The names of one batch: few enough for one commit, whatever their length.
pub const BATCH_NAMES_MAX: u64 = 512;

/// The bytes of one batch.
pub const BATCH_BYTES_MAX: u64 = 16 << 20;

/// A publish is small if a batch holds this many of its size.
pub const SMALL_SHARE_OF_BATCH: u64 = 8;

/// Links kept open to each origin between uploads: enough for a live stream in eight qualities. Any
/// more are closed.
pub const IDLE_LINKS_MAX: usize = 16;

/// How long such a link may show no life at its next request, beside the round trips. A new one is then opened.
pub const SPARE_SILENCE_MAX: Duration = Duration::from_secs(2);

/// A link is kept although the origin still owes it this many replies, as the slowest one often does.
pub const REPLIES_OWED_MAX: usize = 2;

/// The bytes that are cut into chunks and then sent in one step, so that the second read finds them
/// in the page cache.
pub const SEND_WINDOW_BYTES: u64 = 1 << 30;

/// Such a step also ends at about this many trees, most of which origins make. They are idle for seconds at its end.
pub const SEND_WINDOW_TREES: usize = 1024;

/// How long an origin may take to say what a publisher stores.
pub const QUESTION_TIME_MAX: Duration = Duration::from_secs(5);

/// Tries to move a channel. Each further one follows someone else's entry in the channel's log.
pub(crate) const MOVE_TRIES_MAX: usize = 8;

/// How long a challenge is used for. The rest of its life is left to the origins and the commit.
pub const CHALLENGE_AGE_MAX: Duration = Duration::from_secs(RECEIPT_AGE_MAX.as_secs() / 3);

/// An upload up to this long is cut into chunks and weighed whether or not that is needed, which takes
/// less time than the two round trips that it saves. Unless it is a release, it also goes to each origin as it is:
/// replays and live pieces do not shrink, and passing them on would add to their lag.
pub const EAGER_BYTES_MAX: u64 = 64 << 20;

/// How often a live playlist is read. It is published once two readings agree.
pub const PLAYLIST_PAUSE: Duration = Duration::from_millis(15);

/// How long a playlist goes on in single steps once the registry has refused one commit for them all, as during an upgrade.
pub const ONE_COMMIT_RETRY_PAUSE: Duration = Duration::from_secs(60);

/// How deep a stream's folder is searched for playlists at the start. A deeper one must change after it is first listed.
pub const LEFTOVER_DEPTH_MAX: usize = 3;

/// The pieces of one playlist that are open at once. Eight qualities then fit the usual 1,024 descriptors.
pub const OPEN_PIECES_MAX: usize = 64;

/// A longer playlist is refused. A day of 2 s pieces takes under half of this.
pub const PLAYLIST_BYTES_MAX: u64 = 8 << 20;

/// How long an origin group that was full or down is tried only after the others.
pub const GROUP_PASSED_OVER: Duration = Duration::from_secs(60);

/// A tree for which fewer bytes must be sent goes to each origin, which is quicker than passing it on.
pub const SHARED_BYTES_MIN: u32 = 16 << 10;

/// About what each of a tree's files adds to those bytes.
pub const SENT_BYTES_PER_NAME: u32 = 64;

/// If a recipe must make this much of such a tree, only one origin in each region follows it.
pub const SHARED_MADE_BYTES_MIN: u32 = 1 << 20;

/// The recipes that an origin is given ahead. Replies come in order, so more would delay the word that
/// another tree can be fetched.
pub const BUILDS_AHEAD_MAX: usize = 8;

/// The same for fetches. Among three origins, each fetches two trees for one that it makes.
pub const PULLS_AHEAD_MAX: usize = 2 * BUILDS_AHEAD_MAX;

/// An origin that has failed so often to fetch a tree is sent it.
pub const PULLS_MAX: usize = 2;

/// An origin's work for each byte that need not be sent. At this much, a millisecond saves 100 bytes.
pub const WORK_PER_SAVED_BYTE_MAX: u64 = 10_000;

/// A tree is offered again as chunks only if one of its needed bytes in so many would be sent. Each offer takes
/// 0.06% of the tree, and cutting it a pass over its files.
pub const CUT_SHARE: u64 = 8;

/// How often links say what they have carried.
pub const BOARD_PAUSE: Duration = Duration::from_millis(100);

/// Links that carry less between two looks at their pace have stopped.
pub const PACE_BYTES_MIN: u64 = 8 << 10;

/// If they are so many times slower than they have been, the line is not what holds them up.
pub const SLOWDOWN_FACTOR: f64 = 4.0;

/// Links that carry less between two looks are not busy. The origin's word that it is at work is shorter.
pub const BUSY_BYTES_MIN: u64 = 256;

/// They have had a break once none has been busy for this long.
pub const BREAK_MIN: Duration = Duration::from_millis(400);

/// An origin that only waits has its link probed when others have been busy for this long, and again at four times that.
pub const PROBE_AFTER: Duration = Duration::from_secs(1);

/// The length of a probe: an eighth of what they have carried, within these.
pub const PROBE_BYTES: std::ops::RangeInclusive<u64> = 32 << 10..=1 << 20;

/// Whether bytes shrink is judged by so many of their stretches.
pub const SAMPLES: u32 = 16;

/// The length of each.
pub const SAMPLE_BYTES: u32 = 8 << 10;
