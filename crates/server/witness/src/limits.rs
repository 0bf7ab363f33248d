//! Bounds and timings of witnesses.

use std::time::Duration;

use ridgeline_proof::limits::UNLOGGED_REVOCATIONS_MAX;

/// How often a witness asks each of the others what it holds.
pub const GOSSIP_INTERVAL: Duration = Duration::from_millis(500);

/// The same while it lacks something that they may have, or does not count.
pub const GOSSIP_INTERVAL_URGENT: Duration = Duration::from_millis(25);

/// It goes back to the usual pace once that has not helped for so long.
pub const URGENCY_MAX: Duration = Duration::from_secs(3);

/// How long another's answer shows that it is up, for the gauges.
pub const REPORT_AGE_MAX: Duration = Duration::from_secs(3);

/// How long a witness holds back its answer while it copies and stores what the asker wants held.
pub const HOLD_WAIT_MAX: Duration = Duration::from_secs(1);

/// How long a link may be silent over a call, beside the round trips. Then it is replaced.
pub const CALL_STALL_MAX: Duration = HOLD_WAIT_MAX.saturating_mul(2);

/// How long a round waits for words. A link to the farthest witness can open and answer in it.
pub const WORDS_WAIT_MAX: Duration = Duration::from_secs(3);

/// Calls under way on one link. Further ones fail at once, or wait unread.
pub const CALLS_MAX: usize = 64;

/// A link that has carried no call for so long is closed.
pub const LINK_IDLE_MAX: Duration = Duration::from_secs(30);

/// After a link has failed, calls fail at once for so long.
pub const REDIAL_PAUSE: Duration = Duration::from_millis(100);

/// The states that wait for their entries to be copied. Past it, the latest replaces the one before.
pub const WAITING_STATES_MAX: usize = 16;

/// The pause after the disk refused a write.
pub const DISK_RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A witness takes a revocation that the root key has signed only while the registry lacks fewer.
pub const UNLOGGED_BY_OPERATOR_MAX: usize = 40;

/// The same for one that a key has signed for itself. Ten witnesses may each take so many at once.
pub const UNLOGGED_BY_KEY_MAX: usize = 4;

const _: () =
    assert!(UNLOGGED_BY_OPERATOR_MAX + 10 * UNLOGGED_BY_KEY_MAX <= UNLOGGED_REVOCATIONS_MAX);

/// The room that a witness sets aside on its disk: enough for a head and over a thousand revocations.
pub const SPARE_BYTES: u64 = 512 << 10;
