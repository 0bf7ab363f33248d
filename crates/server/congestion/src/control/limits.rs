//! The control's numbers. Gains are percentages, times microseconds, and windows packets.

/// The pace and the window while the path's rate is still being found: enough to double each epoch.
pub const STARTING_GAIN: u32 = 289;

/// Epochs in a row in which the rate grows by under a quarter, after which it counts as found.
pub const FLAT_EPOCHS: u8 = 3;

/// The epochs of a cycle: one that probes for more, two that may drain what that queued, and the rest.
pub const CYCLE_EPOCHS: u8 = 8;

/// The pace while probing.
pub const PROBING_GAIN: u32 = 125;

/// The pace while draining.
pub const DRAINING_GAIN: u32 = 75;

/// The window, against what the path holds. It rides out late acknowledgements, and bounds the queue.
pub const WINDOW_GAIN: u32 = 200;

/// The same beside rivals, who would otherwise push it out of a queue of one round trip.
pub const RIVALLED_WINDOW_GAIN: u32 = 240;

/// The part of a longer queue that the window follows. Under 100, so that flows of this kind cannot
/// keep such a queue up among themselves.
pub const FOLLOWING_GAIN: u32 = 90;

/// A window is made for at least this round trip. On a shorter path the hosts add most of the delay.
pub const ROUND_TRIP_MIN: u32 = 4_000;

/// The shortest round trip is trusted for this long. Then the queue is emptied to measure it again.
pub const ROUND_TRIP_LIFE: u32 = 10_000_000;

/// A burst is what the path carries in this time, so it adds half of that to the average queue.
pub const BURST_TIME: u32 = 16_000;

/// The same for a frugal host. It fits a queue of 50 ms.
pub const FRUGAL_BURST_TIME: u32 = 32_000;

/// The least that such a host sends at once, unless the queue overflows. It fits a queue of 16 packets.
pub const FRUGAL_BURST_MIN: u32 = 10;

/// What it leaves in the queue before each burst, so that a busy host may be this late with the next.
pub const FRUGAL_SLACK: u32 = 12_000;

/// The least that is sent at once.
pub const BURST_MIN: u32 = 2;

/// The same for a line so slow that [`BURST_TIME`] is less, unless its queue overflows. That is 3 Mbit/s.
pub const BURST_SLOW: u32 = 4;

/// The same where such a line has no rivals.
pub const BURST_VERY_SLOW: u32 = 6;

/// The packets that are left in its queue when the next burst leaves: they outlast a delayed
/// acknowledgement.
pub const QUEUE_VERY_SLOW: u32 = 4;

/// The most: full packets in the 64 KiB that a card cuts up at once.
pub const BURST_MAX: u32 = 45;

/// An epoch that loses more than one packet in this many may have had bursts too long for the queue.
pub const SHALLOW_LOSS: u32 = 32;

/// The first window (RFC 6928).
pub const WINDOW_FIRST: u32 = 10;

/// The smallest window, which keeps acknowledgements coming without delay.
pub const WINDOW_MIN: u32 = 4;

/// What a child relay is sent each round trip, whatever is lost.
pub const CHILD_WINDOW_MIN: u32 = 256;

/// The most by which the pace and the window are raised, to make up for loss on an empty queue.
pub const BOOST_MAX: u32 = 104;

/// The same for a child.
pub const CHILD_BOOST_MAX: u32 = 400;

/// The epochs that a queue of its own making can outlast draining.
pub const OWN_QUEUE_EPOCHS: u8 = 5;

/// What is left in flight after giving way to a rival, as CUBIC leaves (RFC 9438).
pub const YIELD_GAIN: u32 = 70;

/// The epochs that it takes for giving way to show in the losses.
pub const YIELD_EPOCHS: u8 = 3;

/// Times in a row that it gives way while losses go on. Then they are taken to have another cause.
pub const YIELDS_MAX: u8 = 1;

/// The epochs for which it then ignores them.
pub const DEAF_EPOCHS: u8 = 64;
