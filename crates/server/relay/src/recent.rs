//! A count of bytes that fades, which is how the relay measures a rate.

use ridgeline_proof::Time;

/// About the bytes of the last second. At a steady rate it is that rate.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Recent {
    bytes: f64,
    at: Time,
}

impl Recent {
    pub fn get(self, now: Time) -> f64 {
        self.bytes * (-(now - self.at).as_secs_f64()).exp()
    }

    /// With `bytes` more, or fewer if that is negative.
    #[must_use]
    pub fn plus(self, now: Time, bytes: f64) -> Self {
        Self { bytes: (self.get(now) + bytes).max(0.0), at: now.max(self.at) }
    }
}
