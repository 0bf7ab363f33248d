//! The cache's bounds and time-outs.

use std::time::Duration;

use ridgeline_client::limits::RENEW_AFTER;
use ridgeline_proof::limits::{LEASE, REVOCATION_WINDOW};

/// How often leases are looked at. Edges are asked only when one is due.
pub const TICK: Duration = Duration::from_millis(500);

/// How long an edge's word that a name is live holds, once the catalogue has changed.
pub const NAME_LEASE: Duration = LEASE;

/// A name that is asked for is confirmed again after this long, so that no asker waits for that.
pub const CONFIRM_AFTER: Duration = Duration::from_secs(4);

/// How often an edge is asked which names have been withdrawn.
pub const WITHDRAWALS_EVERY: Duration = Duration::from_secs(5);

/// The retired and revoked names whose refusal is remembered, each for [`CONFIRM_AFTER`].
pub const ENDED_NAMES_MAX: usize = 65_536;

/// How often the stored names that nobody asks for are confirmed, in case a retire was not heard of.
pub const SWEEP_EVERY: Duration = Duration::from_secs(600);

/// The first such sweep waits this long for the disk to be read.
pub const FIRST_SWEEP_AFTER: Duration = Duration::from_secs(5);

/// The pause between two names of a sweep.
pub const SWEEP_PAUSE: Duration = Duration::from_millis(100);

/// The memory for bindings. One that has been dropped is asked for again.
pub const BINDINGS_BYTES: u64 = 256 << 20;

/// They take no more than one part in this many of the host's memory.
pub const BINDINGS_PARTS: u64 = 8;

/// The part of them that has one lock. The largest binding must fit in it.
pub const BINDINGS_SHARD_BYTES: u64 = 16 << 20;

/// The memory for content, unless its owner says otherwise or that is over half of the host's.
pub const MEMORY_MIB: u64 = 1024;

/// The quarters of the host's memory that content may take, whatever its owner says.
pub const MEMORY_QUARTERS_MAX: u64 = 3;

/// What a small file's binding takes of that.
pub const BINDING_BYTES_MIN: usize = 512;

/// The asks that may wait for a name's binding. More are refused as busy.
pub const WAITING_MAX: usize = 16_384;

/// The unknown names that one address may have open or have been wrong about lately.
pub const NAMES_PER_ASKER: usize = 16;

/// The same for all addresses together.
pub const NAMES_IN_ALL: usize = 128;

/// How long a false name counts. With [`NAMES_IN_ALL`], edges are asked for one a second at most.
pub const FALSE_NAME_COUNTS_FOR: Duration = Duration::from_secs(128);

/// How long an ask waits for its turn in those rations.
pub const TURN_WAIT_MAX: Duration = Duration::from_secs(2);

/// The addresses whose rations are remembered.
pub const ASKERS_MAX: usize = 65_536;

/// The paid folders that can be fetched at one time. Launchers get any others from edges.
pub const LOANS_MAX: usize = 256;

/// A loan is replaced by a later one when it has this long left.
pub const LOAN_RENEWAL_SECONDS: u64 = 60;

/// Threads that serve launchers, on a host with that many cores.
pub const WORKERS_MAX: usize = 4;

const _: () =
    assert!(RENEW_AFTER.as_millis() + 2 * TICK.as_millis() < REVOCATION_WINDOW.as_millis() / 2);
