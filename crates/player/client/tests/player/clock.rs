//! A clock that leaves out the time that the machine takes.
//!
//! A test's client and edges share one thread, and talk over real sockets. Time passes a millisecond at a
//! go, and only while all of them wait. So a slow or crowded machine makes a test longer, but not different.

use std::cell::Cell;
use std::time::Duration;

use ridgeline_proof::Time;
use tokio::time::{Instant, advance, pause, sleep};

const STEP: Duration = Duration::from_millis(1);

/// The real time that a step takes at least, which the kernel has for its own part.
const REAL_STEP: Duration = Duration::from_micros(400);

thread_local! {
    /// When the clock was started.
    static START: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Gives the thread its real clock back when the test's runtime ends.
struct Running;

impl Drop for Running {
    fn drop(&mut self) {
        START.set(None);
        Time::simulate(None);
    }
}

/// Puts the calling test on this clock, unless it is already.
pub fn start() {
    if START.get().is_some() {
        return;
    }
    pause();
    // The player's lots are drawn on this thread too.
    fastrand::seed(1);
    START.set(Some(Instant::now()));
    follow(Instant::now());
    let running = Running;
    tokio::spawn(async move {
        let _running = running;
        loop {
            sleep(STEP).await;
            follow(Instant::now());
            std::thread::sleep(REAL_STEP);
        }
    });
}

/// Lets `time` pass at once, as it does for a process that is stopped.
pub async fn jump(time: Duration) {
    follow(Instant::now() + time);
    advance(time).await;
}

/// Sets the client's own clock. Leases need one that has a past.
fn follow(now: Instant) {
    let elapsed = now - START.get().expect("the clock runs");
    Time::simulate(Some(Time::ZERO + Duration::from_hours(1) + elapsed));
}
