//! Bounds on a node's own threads and timers.

use std::time::Duration;

/// Threads that decrypt and verify an origin's uploads, on a host with that many cores. Further
/// uploads share them.
pub const UPLOAD_THREADS_MAX: usize = 8;

/// Up to this many connections, an edge's cache gives way by default: 10,000 players, and some who only
/// greet it. More are taken only where they fit beside the whole cache, so that bots gain no more.
pub const CONNECTIONS_WANTED: usize = 12_288;

/// The connections that an edge takes by default, however little memory it has.
pub const CONNECTIONS_MIN: usize = 512;

/// How soon the process ends after a component has failed for good.
pub const FAILURE_POLL: Duration = Duration::from_secs(1);

/// How long a relay must have been cut off from its parents before its health says so. A parent's
/// restart is shorter.
pub const CUT_OFF_AFTER: Duration = Duration::from_secs(2);

/// How long a failed fetch counts against a relay's health when nothing is delivered after it.
pub const FAILED_FETCH_KEPT: Duration = Duration::from_secs(15);

/// How often a relay reads its certificate and ticket keys again without being told to.
pub const RELOAD_EVERY: Duration = Duration::from_secs(60);

/// How often it looks at its cards, memory and cores again.
pub const HOST_WATCHED_EVERY: Duration = Duration::from_secs(5);

/// How long a successor waits for its lease and its catalogue before it accepts connections anyway.
pub const READY_TIME_MAX: Duration = Duration::from_secs(20);

/// How long each of a node's two processes waits for the other's next step in a take-over.
pub const TAKE_OVER_TIME_MAX: Duration = Duration::from_secs(60);

/// A successor that has used less processor time than this in that time hangs, and is killed.
pub const START_WORK_MIN: Duration = Duration::from_secs(1);

/// So is one that has read, written and newly touched less memory than this, since it only spins.
pub const START_BYTES_MIN: u64 = 1 << 20;

/// How long a process that has let go of the data folder, or has died, may still have parts of it open.
pub const FOLDER_RELEASE_TIME_MAX: Duration = Duration::from_secs(5);

/// How long a successor may take to say what it is.
pub const SUCCESSOR_GREETING_TIME_MAX: Duration = Duration::from_secs(2);

/// How often a successor looks whether it is ready, or whether the data folder is free.
pub const TAKE_OVER_POLL: Duration = Duration::from_millis(10);

/// How often the data folder's file system is looked at.
pub const DISK_WATCHED_EVERY: Duration = Duration::from_secs(1);

/// With less free space than this, a file system of this size is full. A relay's cache leaves four
/// times as much.
pub fn free_bytes_min(total: u64) -> u64 {
    ridgeline_relay::limits::disk_reserve(total) / 4
}

/// The cores that it takes to receive the promised flood of 3 million packets a second. One loses over
/// half of all packets, players' and parents' included.
pub const RECEIVE_CORES_MIN: usize = 2;

/// Two still lose a quarter, which a crowd's stock TCP does not always outlast. Three lose a twentieth.
pub const RECEIVE_CORES_WANTED: usize = 3;

/// Over this many queues, that flood takes too little of any one core to hinder a worker there.
pub const RECEIVE_QUEUES_SPREAD: usize = 12;
