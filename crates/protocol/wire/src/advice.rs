//! What an edge tells a player of its load, from level 3 on.

use std::time::Duration;

/// The least share that can be stated, in bytes a second, and the steps to each doubling of it.
const SHARE_MIN: f64 = 8000.0;
const SHARE_STEPS: f64 = 8.0;

/// Nothing proves it. It can only lower what a player expects of an edge, and players check it against what
/// the edge brings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    wait_millis: u16,
    /// The edge's uplink or worker has lately been the limit, and not the player's line.
    pub is_full: bool,
    /// In steps from [`SHARE_MIN`], which is 1. Zero if it states none.
    share: u8,
}

impl Advice {
    /// The length of the encoding.
    pub(crate) const BYTES: usize = 3;

    /// `wait` counts in whole milliseconds, up to 65 s.
    pub fn new(wait: Duration, is_full: bool) -> Self {
        Self { wait_millis: wait.as_millis().try_into().unwrap_or(u16::MAX), is_full, share: 0 }
    }

    /// It counts in steps of 9%, from 8 kB/s to 440 MB/s.
    #[must_use]
    pub fn with_share(self, bytes_per_second: f64) -> Self {
        let steps = ((bytes_per_second / SHARE_MIN).log2() * SHARE_STEPS).round();
        Self { share: 1 + (steps as u8).min(126), ..self }
    }

    /// The bytes a second that a full edge has for each player, with this one among them.
    pub fn share(self) -> Option<f64> {
        let steps = self.share.checked_sub(1)?;
        Some(SHARE_MIN * (f64::from(steps) / SHARE_STEPS).exp2())
    }

    /// Whether it is worth a message to a player who was `told` that. One step may be rounding.
    pub fn is_news(self, told: Self) -> bool {
        self.is_full != told.is_full || self.share.abs_diff(told.share) > 1
    }

    /// How long to stay away after the [`Busy`](crate::Refusal::Busy) that comes next. Zero if none does.
    pub fn wait(self) -> Duration {
        Duration::from_millis(self.wait_millis.into())
    }

    /// `share (7 bits) | full (1 bit) | milliseconds (2)`
    pub(crate) fn encode(self) -> [u8; Self::BYTES] {
        let [high, low] = self.wait_millis.to_be_bytes();
        [self.share << 1 | u8::from(self.is_full), high, low]
    }

    pub(crate) fn decode([load, high, low]: [u8; Self::BYTES]) -> Self {
        let wait_millis = u16::from_be_bytes([high, low]);
        Self { wait_millis, is_full: load & 1 == 1, share: load >> 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_carried_to_within_half_a_step_and_held_to_its_range() {
        let carried = |rate| {
            let advice = Advice::new(Duration::ZERO, true).with_share(rate);
            assert_eq!(Advice::decode(advice.encode()), advice);
            advice.share().unwrap()
        };
        for rate in [8e3, 5.3e5, 3e6, 4e8] {
            assert!((carried(rate) / rate - 1.0).abs() < 0.045, "{rate}");
        }
        assert_eq!([carried(0.0), carried(f64::NAN)], [SHARE_MIN; 2]);
        assert_eq!(carried(f64::INFINITY), carried(1e9));
        assert_eq!(Advice::decode([1, 0, 0]).share(), None);
    }
}
