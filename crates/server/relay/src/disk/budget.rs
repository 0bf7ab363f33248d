//! The disk's budget of writes. Past it, content is written only when it is fetched a second time.
//!
//! An edge that is asked for far more than its disk holds would otherwise write all that it fetches,
//! which wears a drive out within months. Most of that is never read. While nearly everything fits,
//! waiting for a second fetch would double the fetches, so the budget comes first.

use std::ops::Range;

use ridgeline_proof::Time;
use ridgeline_proof::limits::RUN_SEGMENTS;

const SECONDS_PER_DAY: f64 = 86_400.0;

pub(super) struct WriteBudget {
    bytes_per_day: f64,
    /// At most a day's.
    left: f64,
    at: Option<Time>,
    /// Runs that were fetched and not written: half of the content's tag, and a bit for each two segments.
    /// A run overwrites whichever has its slot. Its memory is taken as it fills.
    passed: Vec<u64>,
}

fn bits(indexes: &Range<u32>) -> u64 {
    indexes.clone().fold(0, |bits, index| bits | 1 << (index % RUN_SEGMENTS / 2))
}

impl WriteBudget {
    /// It begins with a day's bytes, and remembers up to `runs` that it has passed over.
    pub fn new(bytes_per_day: u64, runs: usize) -> Self {
        let bytes_per_day = bytes_per_day as f64;
        Self { bytes_per_day, left: bytes_per_day, at: None, passed: vec![0; runs.max(1)] }
    }

    /// Whether these segments, which the disk lacks, are to be written in so many `bytes`.
    pub fn admits(&mut self, now: Time, content: u64, indexes: &Range<u32>, bytes: usize) -> bool {
        self.spend(now, 0);
        let is_known = self.slot(content).0 & bits(indexes) == bits(indexes);
        if self.left >= bytes as f64 || is_known {
            return true;
        }
        self.note_fetched(content, indexes);
        false
    }

    /// Has the next fetch of these segments count as their second.
    pub fn note_fetched(&mut self, content: u64, indexes: &Range<u32>) {
        let (known, at) = self.slot(content);
        self.passed[at] = content >> 32 << 32 | known | bits(indexes);
    }

    /// Counts a write. Second fetches use the budget up too, and leave no debt.
    pub fn spend(&mut self, now: Time, bytes: usize) {
        let seconds = self.at.replace(now).map_or(0.0, |at| (now - at).as_secs_f64());
        let earned = self.bytes_per_day * seconds / SECONDS_PER_DAY;
        self.left = ((self.left + earned).min(self.bytes_per_day) - bytes as f64).max(0.0);
    }

    /// The bits that are known of `content`, and its slot.
    fn slot(&self, content: u64) -> (u64, usize) {
        let at = content as u32 as usize % self.passed.len();
        let is_it = self.passed[at] >> 32 == content >> 32;
        (if is_it { self.passed[at] & u64::from(u32::MAX) } else { 0 }, at)
    }
}
