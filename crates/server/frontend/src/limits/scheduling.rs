//! The scheduler's prices and times.

use std::ops::Range;
use std::time::Duration;

use ridgeline_wire::frame::IN_LINE_FOR;

/// A lap of the line, in which everyone has a turn, takes about this long at most: half of what our own
/// client waits for one.
pub const LAP_TIME: Duration = IN_LINE_FOR.checked_div(2).unwrap();

/// The bounds on how long an overloaded edge asks to be left alone. Sooner, the filter may drop the
/// player's datagrams. Later, our client would have few tries before it gives up.
pub const BUSY_WAIT: Range<Duration> = super::MUTED_FOR..LAP_TIME.saturating_mul(4);

/// The longest turn, and the credit that is given out before the worker looks at its sockets again.
/// A socket that has waited is out of the processor's caches, so shorter turns cost more for each byte.
pub const TURN_BYTES_MAX: usize = 4 << 20;

/// What may be done at once, as time: sending on the uplink, serving debtors, or accepting. It must
/// outlast a timer's 1 ms.
pub const BURST: Duration = Duration::from_millis(3);

/// The most that an edge whose workers are held up keeps queued for its uplink. It is under the 100 ms that
/// usual queues hold, and 1 MiB is what they hold on a fast link.
pub const UPLINK_LEAD_MAX: Duration = Duration::from_millis(75);

/// See [`UPLINK_LEAD_MAX`].
pub const UPLINK_LEAD_BYTES_MAX: usize = 1 << 20;

/// It does so until they have run without such a hold-up for this long.
pub const HELD_UP_KEPT: Duration = Duration::from_secs(3);

/// The part of the uplink's rate that is filled with payload. It is what TCP, IPv4 and Ethernet leave
/// of a 1,500-byte packet's time on the wire.
pub const UPLINK_PAYLOAD_PERCENT: u8 = 94;

/// Players are told that the edge is full once this much of that is used between two sweeps. Those who
/// share a full uplink leave a little of it idle.
pub const FULL_UPLINK_PERCENT: u32 = 90;

/// What a worker sends at best. A turn is charged at this rate when it begins, and the rest as it
/// is measured.
pub const BYTES_PER_NANOSECOND: usize = 8;

/// The part of a turn that a request uses up: what could be sent in the half microsecond that the
/// cheapest takes.
pub const REQUEST_BYTES: usize = 512 * BYTES_PER_NANOSECOND;

/// What opening and closing a connection costs, with the kernel's work.
pub const CONNECTION_COST: Duration = Duration::from_micros(50);

/// A TLS handshake costs as much as so many of those.
pub const CONNECTIONS_PER_HANDSHAKE: u32 = 4;

/// What a byte from a parent or a disk costs, with the memory that it takes.
pub const FETCHED_BYTE_COST: Duration = Duration::from_nanos(1);

/// The waste that an address is allowed before it is in debt: twenty idle connections, or one run
/// fetched for nothing.
pub const WASTE_ALLOWED: Duration = CONNECTION_COST.saturating_mul(20);

/// The time in which that much debt is forgiven.
pub const DEBT_FORGIVEN_IN: Duration = Duration::from_secs(10);

/// How long waste keeps an address in doubt. One that has taken content must first have done nothing but
/// waste for as long.
pub const DOUBTED_FOR: Duration = DEBT_FORGIVEN_IN.saturating_mul(2);

/// An edge has a crowd if connections are found to have taken content this often in a lap.
pub const CROWD_EARNINGS: f64 = 256.0;

/// It stands still once none of them has for this long.
pub const STANDSTILL_AFTER: Duration = LAP_TIME.checked_div(2).unwrap();

/// A debtor's connection may ask for this many absent names between segments of content, as an update
/// does for deltas, and still get short turns. Past it, it waits for its address's.
pub const REFUSALS_ALLOWED: u32 = 8;

/// A debtor's new connection is let in only if it would have a turn this soon.
pub const TURN_WITHIN: Duration = IN_LINE_FOR.saturating_mul(3).checked_div(4).unwrap();

/// So many debtors may wait for one, however slowly their line moves.
pub const DEBTORS_PLACES_MIN: f64 = 16.0;

/// The turns after a debtor's first that go ahead of newcomers'. A player needs about six for its
/// records, and the rest to show that it takes content.
pub const PROMPT_TURNS: u32 = 16;

/// The most of the debtors' part that a connection uses up between two turns, beside its turn's bytes. It
/// covers a TLS handshake, or a run that is fetched. The rest counts only against its own network.
pub const DEBTORS_TURN_COST_MAX: Duration = WASTE_ALLOWED.saturating_mul(2);

/// Useful cost pays for this many times as much waste. Our client greets three edges to use one.
pub const WASTE_EARNED: f64 = 4.0;

/// Look-ups are of use without content only up to a quota, which is counted in requests. A connection
/// counts as the requests that cost as much.
pub const REQUESTS_PER_CONNECTION: u32 =
    (CONNECTION_COST.as_nanos() as usize * BYTES_PER_NANOSECOND / REQUEST_BYTES) as u32;

/// A network's quota: five connections for each of 200 launchers beside a cache. Past it, they are waste.
pub const NETWORK_LOOK_UPS: Quota =
    Quota { requests: 1000 * REQUESTS_PER_CONNECTION, renewed_in: Duration::from_secs(100) };

/// The quota of all networks together. With the waste that it pays for, it is a small part of a worker.
pub const EDGE_LOOK_UPS: Quota =
    Quota { requests: 2500 * REQUESTS_PER_CONNECTION, renewed_in: Duration::from_secs(10) };

/// The requests that may come at once, and the time in which as many are allowed again.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    pub(crate) requests: u32,
    pub(crate) renewed_in: Duration,
}

/// While the edge is short of something, debtors get one part in this many between them. Connections
/// that are overdue get as much out of turn, which is the most that a payer can gain by opening more. And as
/// many of all connections may wait for the registry to deny a name. Past that, a payer
/// who has as large a part of those places gets 503.
pub const SMALL_PART: u32 = 16;

/// However many debtors connect, each may use one part in this many of such a small part, while the
/// connections of all debtors and of all who are in doubt cost no more than the whole of it.
pub const UNRATIONED_PARTS: u32 = 4;

/// A ticket's share, against a network's.
pub const TICKET_WEIGHT: u32 = 8;

/// While a worker is full, all mirrors together get up to one part in this many, or a network's share if that
/// is more. What they fetch serves a crowd, so it must not come at the pace of one player in that crowd.
pub const MIRROR_PARTS: u32 = 4;

/// Accounts of addresses, networks and tickets: a few for each connection that may be open.
pub const ACCOUNTS_MAX: usize = 4 * super::CONNECTIONS_MAX;

/// Asks for what is not there, or made in debt, that a connection may make between pieces of content
/// before it is shown as a bot's. In a crowd of 200 at one address, an update made about ten.
pub const JUNK_ASKS_ALLOWED: u64 = 32;

/// How long it may leave its content unread before that.
pub const UNREAD_ALLOWED_FOR: Duration = LAP_TIME.saturating_mul(2);

/// The tickets of one address may take one part in this many of a busy worker: about a hundred a second. Past
/// that they give no priority, and paid names are refused as busy.
pub const ADDRESS_TICKET_PARTS: u32 = 32;

/// The same for a network, so that one bot leaves its neighbours as much.
pub const NETWORK_TICKET_PARTS: u32 = ADDRESS_TICKET_PARTS / 2;

/// The same for all together, first checks included. It leaves downloads the rest.
pub const CROWD_TICKET_PARTS: u32 = 2;

/// Past this part of all together, networks take turns, and a new one goes first.
pub const WORKER_TICKET_PARTS: u32 = 8;

/// Each may use the part of so much time at once, as in a launch.
pub const TICKET_BURST: Duration = Duration::from_secs(8);

/// The checks that a payer gets in a row while the worker's part is used up.
pub const TICKET_CHECKS_PER_TURN: u32 = 2 * CHECKS_PER_TICKET;

/// A launcher's ticket is read, challenged or unsealed, proved, and held to the account's keys.
pub const CHECKS_PER_TICKET: u32 = 4;
