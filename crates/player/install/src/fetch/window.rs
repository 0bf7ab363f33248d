//! Bounds the files that are downloaded side by side. A pause, a kill or an outage loses what has
//! come of each one's next jobs.

use std::time::Instant;

use tokio::sync::{Mutex, watch};

use crate::base::limits::{AWAITED_BYTES_MIN, AWAITED_TIME};

/// A download begins only when those before it are about to end.
pub(crate) struct Window {
    queue: Mutex<()>,
    state: watch::Sender<State>,
}

struct State {
    /// What the downloads that have begun still lack.
    awaited: u64,
    period_began: Instant,
    /// What came in the last period, and what has in this one.
    arrived: [u64; 2],
}

impl State {
    fn has_room(&self) -> bool {
        self.arrived.iter().chain([&AWAITED_BYTES_MIN]).any(|&bytes| self.awaited < bytes)
    }
}

/// One download's place in the window.
pub(crate) struct Place<'a> {
    state: &'a watch::Sender<State>,
    awaited: u64,
}

impl Window {
    pub fn new() -> Self {
        let state = State { awaited: 0, period_began: Instant::now(), arrived: [0; 2] };
        Self { queue: Mutex::default(), state: watch::Sender::new(state) }
    }

    /// Waits until a download of this many bytes may begin.
    pub async fn enter(&self, awaited: u64) -> Place<'_> {
        if awaited > 0 {
            let _first = self.queue.lock().await;
            _ = self.state.subscribe().wait_for(State::has_room).await;
            self.state.send_modify(|state| state.awaited += awaited);
        }
        Place { state: &self.state, awaited }
    }
}

impl Place<'_> {
    /// Takes note of bytes that have come.
    pub fn count(&mut self, bytes: u64) {
        let bytes = bytes.min(self.awaited);
        self.awaited -= bytes;
        self.state.send_if_modified(|state| {
            if state.period_began.elapsed() >= AWAITED_TIME {
                (state.period_began, state.arrived) = (Instant::now(), [state.arrived[1], 0]);
            }
            state.arrived[1] += bytes;
            state.awaited -= bytes;
            state.has_room()
        });
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.state.send_modify(|state| state.awaited -= self.awaited);
    }
}
