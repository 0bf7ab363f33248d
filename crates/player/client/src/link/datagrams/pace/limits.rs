//! The pace's numbers. journal/receiver-driven.md has the measurements behind them.

use std::time::Duration;

/// A burst is what the line carries in this time, so it adds half of that to the average queue.
pub const BURST_TIME: Duration = Duration::from_millis(24);

/// The same in a queue that keeps overflowing. Linux sends twice as much at once by TCP.
pub const BURST_TIME_MIN: Duration = Duration::from_micros(500);

/// The frames of a burst on a slower line, unless its queue overflows. An edge's cost is by the burst.
pub const BURST_SLOW: u32 = 15;

/// The same in a queue that keeps overflowing.
pub const BURST_MIN: u32 = 2;

/// The most: the frames in the 64 KiB that an edge's card cuts up at once.
pub const BURST_MAX: u32 = 47;

/// On a steady line a request is for the bursts of about this time. The edge spaces them.
pub const REQUEST_TIME: Duration = Duration::from_millis(340);

/// Requests that each cover more than this bring too few round trips to wait for several.
pub const RARE_REQUEST_TIME: Duration = Duration::from_millis(125);

/// The least bursts in a request while the edge has a line. Each request costs it as much as two bursts.
pub const CROWDED_REQUEST_BURSTS: u32 = 5;

/// By how much an edge may shorten the pause between two bursts, after it was late.
pub const EDGE_CLOCK_STEP: Duration = Duration::from_millis(3);

/// The most frames in one request.
pub const REQUEST_FRAMES_MAX: u32 = 112;

/// The frames over which the rate of random loss is averaged.
pub const CHANCE_FRAMES: f64 = 512.0;

/// Losses at the ends of bursts show a full queue if random loss explains them less often than this.
pub const BY_CHANCE_MAX: f64 = 1e-5;

/// The calm epochs after which a queue that has overflowed is taken to hold one frame more.
pub const ROOM_REGROWS_EVERY: u32 = 16;

/// The window, against what the path holds. It rides out late frames, and bounds the queue.
pub const WINDOW_GAIN: f64 = 2.0;

/// The same while the line's rate is still being found: enough to double each epoch.
pub const STARTING_GAIN: f64 = 2.89;

/// Epochs in a row in which the rate grows by under a quarter, after which it counts as found.
pub const FLAT_EPOCHS: u32 = 3;

/// It also does once it is this share of the rate at which the frames of one burst come.
pub const FULL_SHARE: f64 = 0.85;

/// The epochs from one probe for a higher rate to the next.
pub const CYCLE_EPOCHS: u32 = 8;

/// By how much a probe raises the pace, if the queue has room for that, and at least.
pub const PROBE_MAX: f64 = 0.25;

/// See [`PROBE_MAX`].
pub const PROBE_MIN: f64 = 0.03;

/// The most after a cycle that has overflowed by itself. A policer drops all that a probe adds.
pub const POLICED_PROBE_MAX: f64 = 0.16;

/// The most by which the pace is raised to make up for random loss.
pub const BOOST_MAX: f64 = 0.1;

/// The frames that may still be in the queue when a burst joins it. They keep the line busy.
pub const QUEUE_FRAMES: f64 = 1.5;

/// The same as a time, which is added. It covers the steps of a fine timer.
pub const QUEUE_TIME: Duration = Duration::from_micros(500);

/// A window is made for at least this round trip. On a shorter path the hosts add most of the delay.
pub const ROUND_TRIP_MIN: Duration = Duration::from_millis(4);

/// The shortest round trip is trusted for this long. Then the queue is emptied to measure it again.
pub const ROUND_TRIP_LIFE: Duration = Duration::from_secs(10);

/// The epochs that a queue of the player's own making can outlast draining.
pub const OWN_QUEUE_EPOCHS: u32 = 5;

/// Beside rivals, the share of the line from which the player stops pressing for more.
pub const SHARE_WANTED: f64 = 0.45;

/// The share above which it drains their queue as if it were its own.
pub const SHARE_KEPT: f64 = 0.58;

/// The most that it takes while rivals overflow the queue.
pub const SHARE_MAX: f64 = 0.5;

/// For how long after their queue has gone it still leaves them the rest. They empty it when they back off.
pub const RIVALS_AWAITED_FOR: Duration = Duration::from_millis(1500);

/// The least window beside them, against what the path holds. Less would be pushed out of a queue of
/// one round trip.
pub const RIVALLED_WINDOW_GAIN: f64 = 2.4;

/// The same while the player has more than its share of a queue that does not overflow.
pub const MODEST_WINDOW_GAIN: f64 = 1.6;

/// What is left of a larger window after a loss, as CUBIC leaves (RFC 9438).
pub const YIELD_GAIN: f64 = 0.7;

/// The epochs that it takes for that to show in the losses.
pub const YIELD_EPOCHS: u32 = 3;

/// The share by which such a window grows in an epoch without loss, or shrinks once it has its share.
pub const HOLDING_STEP: f64 = 0.06;

/// The most time that is made up for when a timer is late. Those of Windows have steps of 15.6 ms.
pub const TIMER_LATENESS_MAX: Duration = Duration::from_millis(20);

/// The frames that may gather before they are read. The smallest usual receive buffer holds twice as many.
/// A fast line brings more within a timer's step, and is used only if the buffer holds ten steps.
pub const DOZE_FRAMES: f64 = 48.0;

/// The longest that they wait for that. The link wakes as often anyway.
pub const DOZE_MAX: Duration = crate::limits::TICK;

/// The longest pause after a request of which nothing is on the line any more.
pub const IDLE_PAUSE_MAX: Duration = Duration::from_millis(200);

/// How long a link's turn is kept for it.
pub const TURN_KEPT_FOR: Duration = Duration::from_millis(3);

/// What is known of the line is forgotten once it has carried nothing for this long.
pub const LINE_KNOWN_FOR: Duration = Duration::from_secs(10);
