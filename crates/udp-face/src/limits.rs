//! Every bound of the datagram face, with its reason and what happens at it.

use std::time::Duration;

/// Worker threads. More than this would outrun any network card.
pub const WORKERS_MAX: usize = 32;

/// Datagrams taken from a socket in one system call.
pub const READ_BATCH: usize = 32;

/// Datagrams in one offloaded send: the least that any kernel with UDP GSO allows.
pub const SEND_DATAGRAMS_MAX: usize = 64;

/// Bytes in one offloaded send: the largest UDP payload over IPv4.
pub const SEND_BYTES_MAX: usize = 65_507;

/// Tags in one held datagram, so that it fits any path.
pub const HELD_TAGS_MAX: usize = 128;

/// How long a send may wait for room in the socket before its datagrams are dropped. It also bounds
/// the time between checking a key and sending under it.
pub const SEND_WAIT_MAX: Duration = Duration::from_millis(10);

/// The buffers asked of the kernel for each socket. When one is full, the kernel drops.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Late answers waiting for one worker. Past it they are dropped, and asked for again.
pub const INBOX_ANSWERS_MAX: usize = 16_384;

/// Passes carry their time of issue in these units.
pub const EPOCH: Duration = Duration::from_secs(60);

/// A player's pass is replaced once it is this many epochs old.
pub const PASS_RENEWAL_EPOCHS: u16 = 5;

/// A pass older than this proves nothing: its address may have changed hands.
pub const PASS_LIFE_EPOCHS: u16 = 10;
