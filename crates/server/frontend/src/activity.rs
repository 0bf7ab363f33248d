//! Whether a connection's download is moving, judged from what was sent and acknowledged.

use std::cell::Cell;
use std::time::Duration;

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;

use crate::scheduler::Progress;
use crate::sender::Sender;

/// What a connection has been handed so far.
#[derive(Clone, Copy)]
pub(crate) struct Handed<'a> {
    pub content: u64,
    pub sender: &'a Sender,
    /// Whether its peer has shown that it reads.
    pub is_established: bool,
}

#[derive(Default)]
pub(crate) struct Activity {
    /// It has asked for content, and waits for a turn or for the relay to get it.
    pub kept_waiting: Cell<bool>,
    /// An HTTP response has more of its file to take.
    pub is_responding: Cell<bool>,
    /// The content that the peer is known to have taken.
    taken: Cell<u64>,
    /// The bytes that it had acknowledged at the last sweep, until it is established.
    acknowledged: Cell<u64>,
    /// When it last took a segment's worth of content, or waited for some.
    downloading_at: Cell<Option<Time>>,
    /// The content that it had been handed by then.
    downloaded: Cell<u64>,
    seemed_idle: Cell<bool>,
}

impl Activity {
    /// What has become of its content since the last call.
    pub fn progress(&self, now: Time, handed: Handed) -> Progress {
        let progress = if handed.content > self.taken.get() {
            self.delivery(handed)
        } else if self.kept_waiting.get() {
            Progress::UnderWay
        } else {
            Progress::Stalled
        };
        if progress == Progress::UnderWay
            || (progress != Progress::Stalled && self.has_more(handed))
        {
            self.downloading_at.set(Some(now));
            self.downloaded.set(handed.content);
        }
        progress
    }

    /// Whether it has taken a segment's worth of content, or been kept waiting for some, within `time`.
    pub fn has_downloaded_within(&self, now: Time, time: Duration) -> bool {
        self.downloading_at.get().is_some_and(|at| now - at <= time)
    }

    /// Whether it has been handed a segment's worth since. A byte now and then is no download.
    pub fn has_more(&self, handed: Handed) -> bool {
        handed.content >= self.downloaded.get() + SEGMENT_BYTES as u64
    }

    /// Whether it has been handed content that it is not known to have taken.
    pub fn has_unread(&self, handed: Handed) -> bool {
        handed.content > self.taken.get()
    }

    /// Whether it has been handed content, and is not known to have taken any.
    pub fn has_read_nothing(&self, handed: Handed) -> bool {
        self.has_unread(handed) && self.taken.get() == 0
    }

    /// Whether nothing that it has asked for is still on its way.
    pub fn is_answered(&self, sender: &Sender) -> bool {
        !self.kept_waiting.get() && !self.is_responding.get() && sender.delivered()
    }

    /// Whether it has been so for `time`.
    /// It must seem so at two calls in a row, since its task may be about to write the last bytes.
    pub fn is_idle_for(&self, now: Time, time: Duration, sender: &Sender) -> bool {
        let is_idle = now - sender.last_write() > time && self.is_answered(sender);
        self.seemed_idle.replace(is_idle) && is_idle
    }

    /// The kernel takes the first bytes whether or not the peer reads, so until it is established
    /// only acknowledgements count. Content that could not even be written has had none.
    fn delivery(&self, Handed { content, sender, is_established }: Handed) -> Progress {
        let acknowledged = if is_established { sender.written() } else { sender.acknowledged() };
        let before = self.acknowledged.replace(acknowledged);
        if acknowledged == sender.written() && (is_established || acknowledged >= content) {
            self.taken.set(content);
            Progress::Taken
        } else if acknowledged > before {
            Progress::Moving
        } else {
            Progress::Stalled
        }
    }
}
