//! How long a parent is waited for. Each time is one for a parent next door, and grows with the
//! round trip that was measured when its connection opened.

use std::time::Duration;

use ridgeline_proof::Role;

use crate::limits::{CONNECT_TIME_MAX, IDLE_AFTER, LATE_AFTER, SILENCE_MAX, silent_after};

/// A longer round trip counts as this, so that a parent cannot buy time by answering slowly.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// An answer takes one round trip, and the repair of its last packet two more.
const ROUND_TRIPS_TO_ANSWER: u32 = 3;

/// TCP takes about this many to grow its window to a few runs, with a loss on the way.
const ROUND_TRIPS_TO_FILL: u32 = 12;

/// The time-outs for one parent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    round_trip: Duration,
}

impl Patience {
    pub(super) fn new(round_trip: Duration) -> Self {
        Self { round_trip: round_trip.min(ROUND_TRIP_MAX) }
    }

    /// For a connection to open.
    pub fn to_connect(self) -> Duration {
        CONNECT_TIME_MAX + self.round_trip
    }

    /// For any byte, before the connection is closed.
    pub fn before_closing(self) -> Duration {
        SILENCE_MAX + self.round_trip * ROUND_TRIPS_TO_ANSWER
    }

    /// For any byte, before another parent is raced. `role` is that of the node that waits.
    pub(super) fn with_silence(self, role: Role) -> Duration {
        silent_after(role) + self.round_trip * ROUND_TRIPS_TO_ANSWER
    }

    /// For anything that verifies.
    pub(super) fn with_idleness(self) -> Duration {
        IDLE_AFTER + self.round_trip * ROUND_TRIPS_TO_ANSWER
    }

    /// For one ask, while others are answered.
    pub(super) fn with_one_ask(self) -> Duration {
        LATE_AFTER + self.round_trip * ROUND_TRIPS_TO_FILL
    }

    /// The part of an ask's wait that distance does not explain.
    pub(super) fn queueing(self, waited: Duration) -> Duration {
        waited.saturating_sub(self.round_trip * ROUND_TRIPS_TO_FILL)
    }
}
