//! The size of requests and replies, and how long a client waits.

use std::time::Duration;

use postcard::ser_flavors::Size;
use ridgeline_control::limits::REQUEST_FRAME_BYTES_MAX;
use ridgeline_proof::limits::{ENTRY_BYTES_MAX, NAME_BYTES_MAX};
use ridgeline_proof::{Binding, Name};

/// The most names in one commit, retire, look-up or page of a listing. The registry refuses a
/// larger request; at this size a revocation waits a few milliseconds behind a commit.
pub const NAMES_MAX: usize = 4096;

/// The folders of one mirror.
pub const MIRROR_FOLDERS_MAX: usize = 64;

/// The longest encoding of what the registry remembers of mirrors: over a thousand that were removed.
pub const MIRROR_BOOK_BYTES_MAX: usize = 256 << 10;

/// The names of a full retire may each be under this many folders, on average. The registry looks
/// up every one, so it refuses a request with more in all; at this size that takes under a second.
pub const FOLDERS_PER_NAME: usize = 16;

/// The most bytes of bindings in one commit or reply, unless it holds only one binding.
pub const BINDINGS_BYTES_MAX: usize = 1 << 20;

/// The most receipts in one commit: more than any origin group has replicas.
pub const RECEIPTS_MAX: usize = 16;

/// The most releases that one publish can have deltas from.
pub const DELTA_BASES_MAX: usize = 256;

/// The most channels of one publisher, so that it cannot fill the table.
pub const CHANNELS_PER_PUBLISHER_MAX: usize = 1024;

/// Catalogue bytes allowed for each name of a quota. A typical binding takes 300.
pub(crate) const HISTORY_BYTES_PER_NAME: u64 = 1024;

/// One more catalogue byte is allowed for this many bytes of a quota, for the roots of large files.
pub(crate) const HISTORY_SHARE_OF_BYTES: u64 = 1000;

/// Catalogue bytes that even the smallest quota allows.
pub(crate) const HISTORY_BYTES_MIN: u64 = 1 << 20;

/// A key that is limited to a folder adds nothing once one part in this many of a quota is used. A
/// quota that holds a game's present release and its next then always has room for the next.
pub const FOLDER_KEY_SHARE: u64 = 2;

/// The same for history. Retiring is never refused, and can triple what the key's names took.
pub(crate) const FOLDER_KEY_HISTORY_SHARE: u64 = 4;

/// Such a key rolls no channel back once this many eighths of the history are used. With its retires
/// that leaves the last eighth to the other keys.
pub const FOLDER_KEY_ROLLBACK_EIGHTHS: u64 = 3;

/// Folders of one publisher that have an expiry.
pub const EXPIRIES_PER_PUBLISHER_MAX: usize = 32;

/// `publish` warns of a quota that is this full, as packaging/alerts.yml does.
pub const QUOTA_WARNING_PERCENT: u64 = 80;

/// How often nodes work out how full the quotas are.
pub const QUOTA_GAUGE_PAUSE: Duration = Duration::from_secs(2);

/// The most names in an answer about what has been served.
pub const TOTALS_MAX: usize = 1000;

/// How long one replica may take over that answer.
pub const TOTALS_PATIENCE: Duration = Duration::from_secs(6);

/// How long after its challenge a receipt may begin to arrive.
pub const RECEIPT_AGE_MAX: Duration = Duration::from_secs(30);

/// How long a client keeps trying by default: several elections.
pub const PATIENCE: Duration = Duration::from_secs(15);

/// How long a replica may take to open a link before the next one is tried, beside the round trips
/// once a link has shown them. It doubles each time that it runs out.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a replica may take to reply the first time, beside the round trips. It doubles with each request that runs
/// out, so that a paused leader is left soon and a slow one is still heard.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// The seats are asked about this many bytes of names at a time. The leader must pass them on, perhaps
/// over a far and lossy link, while the client waits for its reply.
pub(crate) const QUESTION_BYTES: usize = 32 << 10;

/// Such questions that a client asks at once: as many as the leader works on.
pub const QUESTIONS_MAX: usize = 4;

/// How often a client looks whether a long request or reply is moving. Time in which it is does not
/// count against [`PATIENCE`].
pub(crate) const PROGRESS_PAUSE: Duration = Duration::from_secs(1);

/// For how long a client signs its orders from the same moment. Even a registry that logs 2,000
/// changes a second takes an order for 16 s.
pub(crate) const MOMENT_AGE_MAX: Duration = Duration::from_secs(3);

/// The most names in one purge, so that its order fits in a fact.
pub(crate) const PURGED_NAMES_MAX: usize = ENTRY_BYTES_MAX / NAME_BYTES_MAX / 2;

/// If the first replica has not opened its link in this time, the others are called too.
pub(crate) const DIAL_HEAD_START: Duration = Duration::from_millis(50);

/// The most changes that the seats confirm with one signature each.
pub const CONFIRMED_CHANGES_MAX: usize = 64;

/// The checks that one request may carry.
pub(crate) const CHECKS_MAX: usize = 4;

/// The longest pause between attempts.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(3);

/// The first pause between attempts, short beside an election.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(40);

/// Links kept open between calls. Any more are closed.
pub(crate) const IDLE_LINKS_MAX: usize = 16;

const _: () = assert!(NAMES_MAX * (NAME_BYTES_MAX + 8) < REQUEST_FRAME_BYTES_MAX);

/// The pause before another attempt: from `least` to twice that at first, and later up to a third of the
/// time that attempts have been failing. It is random, so that those who were turned away together do
/// not come back together.
pub fn back_off(least: Duration, failing_for: Duration) -> Duration {
    let pause = (failing_for / 6).min(RETRY_PAUSE_MAX / 2).max(least);
    // A simulation seeds this generator.
    pause + pause * fastrand::u32(..256) / 256
}

/// Counts bindings into one commit or reply.
#[derive(Debug, Default)]
pub struct Room {
    names: usize,
    bytes: usize,
}

impl Room {
    /// Counts `binding`, and says whether it still fits. The first one always does.
    pub fn take(&mut self, binding: &Binding) -> bool {
        self.names += 1;
        self.bytes += postcard::serialize_with_flavor(binding, Size::default()).unwrap_or(0);
        self.names == 1 || (self.names <= NAMES_MAX && self.bytes <= BINDINGS_BYTES_MAX)
    }
}

/// Cuts `bindings` into the longest runs that each fit one commit.
pub fn commit_batches(mut bindings: &[Binding]) -> impl Iterator<Item = &[Binding]> {
    std::iter::from_fn(move || {
        let mut room = Room::default();
        let fitting = bindings.iter().take_while(|binding| room.take(binding)).count();
        bindings.split_off(..fitting).filter(|batch| !batch.is_empty())
    })
}

/// How many folders a name is under.
pub fn folders(name: &Name) -> usize {
    name.as_str().bytes().filter(|byte| *byte == b'/').count() - 2
}

/// Cuts `names` into the longest runs that each fit one retire, or one change like it.
pub fn name_batches(mut names: &[Name]) -> impl Iterator<Item = &[Name]> {
    std::iter::from_fn(move || {
        let mut in_all = 0;
        let fits = |name: &&Name| {
            in_all += folders(name);
            in_all <= NAMES_MAX * FOLDERS_PER_NAME
        };
        let fitting = names.iter().take(NAMES_MAX).take_while(fits).count();
        names.split_off(..fitting).filter(|batch| !batch.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use ridgeline_proof::testing::TestKey;

    use super::*;

    #[test]
    fn batches_are_cut_by_count_and_by_size() {
        let small = Binding::clone(&TestKey::new("studio", 0).sign_file("/studio/a", b"a").file);
        let huge = Binding { trees: vec![small.trees[0]; 16_000], ..small.clone() };
        let mut bindings = vec![small.clone(); NAMES_MAX + 1];
        bindings.extend([huge, small]);
        let lengths: Vec<_> = commit_batches(&bindings).map(<[_]>::len).collect();
        assert_eq!(lengths, [NAMES_MAX, 1, 1, 1]);
        assert_eq!(commit_batches(&[]).count(), 0);
    }
}
