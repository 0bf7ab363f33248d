//! What an edge tells a player of its load, from level 3 on.

use std::time::Duration;

/// It can only send players away, so a lying edge attracts none. Nothing proves it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    wait_millis: u16,
    /// The edge's uplink or worker has lately been the limit, and not the player's line.
    pub is_full: bool,
}

impl Advice {
    /// The length of the encoding.
    pub(crate) const BYTES: usize = 3;

    /// `wait` counts in whole milliseconds, up to 65 s.
    pub fn new(wait: Duration, is_full: bool) -> Self {
        Self { wait_millis: wait.as_millis().try_into().unwrap_or(u16::MAX), is_full }
    }

    /// How long to stay away after the [`Busy`](crate::Refusal::Busy) that comes next. Zero if none does.
    pub fn wait(self) -> Duration {
        Duration::from_millis(self.wait_millis.into())
    }

    /// `flags (1) | milliseconds (2)`
    pub(crate) fn encode(self) -> [u8; Self::BYTES] {
        let [high, low] = self.wait_millis.to_be_bytes();
        [self.is_full.into(), high, low]
    }

    /// Unknown flags are ignored.
    pub(crate) fn decode([flags, high, low]: [u8; Self::BYTES]) -> Self {
        Self { wait_millis: u16::from_be_bytes([high, low]), is_full: flags & 1 == 1 }
    }
}
