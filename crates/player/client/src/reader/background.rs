//! Readers that give way to a running game.
//!
//! No order among asks can pass bytes that are already queued on the player's line, and the game may be
//! another process. So these readers together keep so little asked for that no long queue forms.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ridgeline_proof::Time;
use ridgeline_proof::limits::SEGMENT_BYTES;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::Reader;
use crate::choice::ReadAhead;
use crate::limits::{
    BACKGROUND_AHEAD_MIN, BACKGROUND_QUEUE, READ_AHEAD_ROUND_TRIPS, READ_AHEAD_TIME, STALL,
};

/// The budget is cut into so many asks, so that the line stays busy while one is replaced.
const ASKS: usize = 4;

/// What a client's readers in the background share. Both counts are of segments.
#[derive(Debug, Default)]
pub(crate) struct Background {
    asked: AtomicUsize,
    budget: AtomicUsize,
    /// Those that have nothing asked for wait here in turn.
    line: Mutex<()>,
}

impl Background {
    fn ask_size(&self) -> usize {
        self.budget.load(Relaxed).div_ceil(ASKS).max(1)
    }

    fn has_room(&self) -> bool {
        self.asked.load(Relaxed) < self.budget.load(Relaxed)
    }
}

/// The bytes that arrive in a round trip and [`BACKGROUND_QUEUE`]. While the line has room, that is more
/// than is on its way, so the rate grows.
fn budget(ReadAhead { bytes, round_trip, .. }: ReadAhead) -> usize {
    let period = READ_AHEAD_TIME + READ_AHEAD_ROUND_TRIPS * round_trip;
    let share = (round_trip + BACKGROUND_QUEUE).div_duration_f64(period);
    ((bytes as f64 * share) as usize).max(BACKGROUND_AHEAD_MIN)
}

impl Reader {
    /// Makes it give way to other reads, also those of other programs. It may then not fill a long line,
    /// or one to an edge that has yet to cache the file.
    pub fn in_background(mut self) -> Self {
        if self.in_budget.is_none() {
            self.in_budget = Some(0);
            self.file.shared.readers.fetch_sub(1, Relaxed);
        }
        self
    }

    /// Call it whenever `ahead` has changed.
    pub(super) fn update_budget(&mut self) {
        if let Some(counted) = &mut self.in_budget {
            let change = self.ahead.wrapping_sub(std::mem::replace(counted, self.ahead));
            self.file.shared.background.asked.fetch_add(change, Relaxed);
        }
    }

    pub(super) fn budget_allows_more(&self) -> bool {
        self.in_budget.is_none() || self.ahead == 0 || self.file.shared.background.has_room()
    }

    /// The most segments in its next ask, if it would like `wanted`.
    pub(super) fn ask_size(&self, wanted: u32) -> u32 {
        match self.in_budget {
            Some(_) => wanted.min(self.file.shared.background.ask_size() as u32),
            None => wanted,
        }
    }

    /// Waits until it may ask, if it has nothing on its way. A caller may have put another reader aside
    /// with the whole budget, so the wait has an end.
    pub(super) async fn wait_for_budget(&mut self) {
        self.update_budget();
        let shared = self.file.shared.clone();
        let bytes = budget(shared.edges.read_ahead(Time::now()));
        shared.background.budget.store(bytes / SEGMENT_BYTES, Relaxed);
        if self.ahead == 0 {
            let _first_in_line = shared.background.line.lock().await;
            let room = async {
                while !shared.background.has_room() {
                    sleep(BACKGROUND_QUEUE / 10).await;
                }
            };
            let _ = timeout(STALL, room).await;
        }
    }
}
