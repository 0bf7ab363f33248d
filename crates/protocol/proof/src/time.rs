//! The clock that leases run on.

use std::ops::{Add, AddAssign, Sub};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use crate::limits::{LEASE, REVOCATION_WINDOW};

/// The wall clock may move this far against the monotonic one before it counts as a step.
const STEP_MIN_NANOS: u64 = 100_000_000;

/// Once steps add up to this century, each counts for no more than ends every lease. A dozen steps
/// of decades would otherwise take the clock to the end of its range.
const STEPS_COUNTED_WHOLE: Duration = Duration::from_hours(100 * 365 * 24);

/// A moment on this process's monotonic clock. Protocol logic takes it as an argument.
///
/// Unlike [`std::time::Instant`] it counts time spent suspended, so a lease cannot sleep through a
/// revocation, and a test can make one from a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

#[cfg(feature = "testing")]
thread_local! {
    static SIMULATED: std::cell::Cell<Option<Time>> = const { std::cell::Cell::new(None) };
}

impl Time {
    /// Earlier than any reading of the clock.
    pub const ZERO: Self = Self(0);

    /// Reads the clock. Only drivers call this.
    pub fn now() -> Self {
        static START: LazyLock<boot_time::Instant> = LazyLock::new(boot_time::Instant::now);
        Self::simulated().unwrap_or_else(|| Self(1) + START.elapsed())
    }

    /// Sets this thread's clock, for a simulation. `None` gives it the real one again.
    #[cfg(feature = "testing")]
    pub fn simulate(now: Option<Self>) {
        SIMULATED.set(now);
    }

    /// Each reading is a nanosecond after the last, so that readings keep their order.
    fn simulated() -> Option<Self> {
        #[cfg(feature = "testing")]
        return SIMULATED.get().inspect(|now| SIMULATED.set(Some(Self(now.0 + 1))));
        #[cfg(not(feature = "testing"))]
        None
    }

    /// Turns a reading just taken into one of the clock for leases, which also counts every forward
    /// step of the wall clock. Compare the result only with others of its kind.
    ///
    /// While a virtual machine is paused its monotonic clock stands still, and the step of its wall
    /// clock is the only sign. A false step ends a lease early, and none can make one longer.
    pub fn counting_pauses(self) -> Self {
        static STEPS: Steps = Steps::new();
        if Self::simulated().is_some() {
            return self;
        }
        let wall = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        // The head start leaves room for times from before this process began.
        self + LEASE + STEPS.total(self, wall, Self::now)
    }

    /// The time `span` earlier, unless that is before [`Time::ZERO`].
    pub fn checked_sub(self, span: Duration) -> Option<Self> {
        self.0.checked_sub(span.as_nanos().try_into().ok()?).map(Self)
    }

    /// The inverse of [`Time::as_nanos`].
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since [`Time::ZERO`], for keeping a time in an atomic.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

/// Adds up the wall clock's forward steps.
struct Steps {
    /// The wall clock less the monotonic one, in nanoseconds, after the last step.
    offset: AtomicI64,
    total: AtomicU64,
    /// Whether `offset` has been measured. Held while it changes.
    measured: Mutex<bool>,
}

impl Steps {
    const fn new() -> Self {
        let (offset, total) = (AtomicI64::new(i64::MIN), AtomicU64::new(0));
        Self { offset, total, measured: Mutex::new(false) }
    }

    /// Without a step this reads one clock and takes no lock.
    fn total(&self, now: Time, wall: impl Fn() -> Duration, clock: impl Fn() -> Time) -> Duration {
        let offset = |wall: Duration, at: Time| (wall.as_nanos() as i64).wrapping_sub(at.0 as i64);
        let has_moved = |to: i64| to.abs_diff(self.offset.load(Ordering::Acquire)) > STEP_MIN_NANOS;
        if has_moved(offset(wall(), now)) {
            let mut measured = self.measured.lock().expect("nothing panics while it is held");
            // A thread that waited between two readings would see a step too, so measure again.
            let found = loop {
                let (before, wall, after) = (clock(), wall(), clock());
                if (after - before).as_nanos() < u128::from(STEP_MIN_NANOS / 4) {
                    break offset(wall, after);
                }
            };
            if has_moved(found) {
                let step = found.wrapping_sub(self.offset.load(Ordering::Relaxed));
                let total = Duration::from_nanos(self.total.load(Ordering::Relaxed));
                let room = STEPS_COUNTED_WHOLE.saturating_sub(total).max(REVOCATION_WINDOW);
                let step = step.clamp(0, room.as_nanos() as i64) as u64;
                let step = if std::mem::replace(&mut *measured, true) { step } else { 0 };
                self.total.fetch_add(step, Ordering::Relaxed);
                self.offset.store(found, Ordering::Release);
            }
        }
        Duration::from_nanos(self.total.load(Ordering::Relaxed))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Time {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_forward_steps_of_the_wall_clock_count() {
        let steps = Steps::new();
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let total = |read, now, wall| {
            steps.total(at(read), || Duration::from_secs(wall), || at(now)).as_secs()
        };
        assert_eq!(total(1, 1, 5001), 0);
        assert_eq!(total(2, 2, 5002), 0);
        // The caller's reading is old, and the clocks agree.
        assert_eq!(total(2, 9, 5009), 0);
        assert_eq!(total(10, 10, 5040), 30);
        assert_eq!(total(11, 11, 1000), 30);
        // A step back does not hide the next pause.
        assert_eq!(total(12, 12, 1021), 50);
    }

    #[test]
    fn the_clock_for_leases_goes_on_however_often_the_date_jumps_by_decades() {
        let (steps, mut before) = (Steps::new(), Time::ZERO);
        for second in 1..100_000 {
            let now = Time::ZERO + Duration::from_secs(second);
            let wall = Duration::from_secs(second % 2 * 1_800_000_000);
            let reading = now + steps.total(now, || wall, || now);
            let is_jump_ahead = second % 2 == 1 && second > 1;
            let least = if is_jump_ahead { LEASE } else { Duration::from_secs(1) };
            assert!(reading - before >= least, "after {second} jumps");
            before = reading;
        }
    }
}
