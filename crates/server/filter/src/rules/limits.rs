//! The bounds of the kernel's programs. Times are in nanoseconds, and a rate is for one address of
//! one node.

use super::tables::Rate;

/// One second.
pub const SECOND: u64 = 1_000_000_000;

/// Addresses of nodes on one interface. A node that finds no slot does without XDP.
pub const SLOTS: usize = 32;

/// Claims on one port number. Past it, a listening node does without XDP, and an outgoing
/// connection goes unguarded.
pub const CLAIMS_PER_PORT: usize = 8;

/// Processors with counters of their own. Later ones share, and may lose counts.
pub const PROCESSORS: usize = 256;

/// The groups into which connections are hashed, each of which may have a processor as its helper.
pub const HELPED_GROUPS: usize = 32;

/// Half of the helpers take all acknowledgements for 4 ms, and then the other half. So each is woken
/// once in a shift, and not for every few packets. See journal/receiving.md.
pub const HELPER_SHIFT: u64 = 1 << 22;

/// Places for networks that are in debt.
pub const DEBTS: usize = 1 << 18;

/// The lengths of the IPv4 prefixes that can be rationed. The last stands for all of IPv4.
pub const PREFIXES_V4: [u8; 4] = [32, 24, 16, 0];

/// The same for IPv6.
pub const PREFIXES_V6: [u8; 4] = [64, 48, 32, 0];

/// Places for the paths of one slot that are proved.
pub const PATHS: usize = 1024;

/// The time from a trial to the next. It outlasts the first repeats of a SYN.
pub const TRIAL_GAP_FIRST: u64 = 4 * SECOND;

/// How often that doubles while trials prove nothing: to 17 minutes.
pub const TRIAL_GAP_DOUBLINGS: u64 = 8;

/// The time from a proof to the next trial, which notices if the path has changed.
pub const TRIAL_GAP_PROVED: u64 = 60 * SECOND;

/// After this many lost cookies, they are taken not to arrive. One may be lost by chance.
pub const LOST_COOKIES_MAX: u64 = 2;

/// In a flood on a path that is not proved, one SYN in this many gets a cookie.
pub const SAMPLED_SYNS: u64 = 16;

/// Words of 32 marks for the SYNs that have had a cookie on trust. A SYN that finds its mark set goes to the
/// kernel: a tenth of a flood of 400,000 a second.
pub const SEEN_SYN_WORDS: usize = 1 << 19;

/// The marks are cleared this often. A SYN that is repeated just then gets a second cookie.
pub const SEEN_SYN_PERIOD: u64 = 1 << 33;

/// How long a sample is of the same SYNs. A SYN that is repeated within 8 s is in another sample.
pub const SAMPLE_PERIOD: u64 = 1 << 29;

/// The longest round trip, in milliseconds, that a connection from a cookie starts with.
pub const ROUND_TRIP_CLAIMED_MAX: u32 = 400;

/// Handshakes that are remembered, for the segments right behind them. One that is displaced costs its peer a retransmission.
pub const HANDSHAKES: usize = 4096;

/// How long one is remembered: far longer than the kernel takes to make its connection.
pub const HANDSHAKE_TIME: u64 = SECOND / 10;

/// Places in which a slot's connections are marked as existing. The more are marked, the more of a flood is
/// looked up: 4% of it with 10,000 connections.
pub const SIGHTINGS: usize = 1 << 18;

/// A mark lasts through one census fewer than this, so one that misses a connection does no harm.
pub const SIGHTING_TABLES: usize = 4;

/// After a node has marked all its connections, the lack of a mark proves something for this long.
pub const CENSUS_LIFE: u64 = 150 * SECOND;

/// Connections whose sequence numbers are remembered. A segment of any other is looked up. Of
/// 10,000 connections, 7% share a place with another.
pub const POSITIONS: usize = 1 << 17;

/// A position is forgotten within about half a second, so a wrong one delays a connection no longer.
pub const POSITION_PERIOD: u64 = 1 << 29;

/// An acknowledgement further than this from the position is a wild guess. It is twice the send
/// buffer that `packaging/ridgeline.sysctl` allows.
pub const POSITION_BYTES: u32 = 1 << 26;

/// SYNs that nobody follows up. Past it there is a flood, as there is when a listener's queue is
/// nearly full. The kernel takes about a hundredth of a core to answer this many.
pub const UNANSWERED_SYNS: Rate = Rate::new(2000, 4096);

/// How long a flood lasts after that, so that a peer's repeated SYN gets the same answer.
pub const COOKIES_GO_ON_FOR: u64 = 5 * SECOND;

/// Cookies change every 34 s. It is a power of two, so that finding the period needs no division.
pub const COOKIE_PERIOD: u64 = 1 << 35;

/// A cookie is good in its own period and the next.
pub const COOKIE_LIFE: u64 = 2 * COOKIE_PERIOD;

/// Tokens change every 17 s, and are good in their own period and the next.
pub const TOKEN_PERIOD: u64 = 1 << 34;

/// Hellos that the edge gets to answer. XDP answers the rest.
pub const HELLOS: Rate = Rate::new(5000, 5000);

/// On an uplink of known rate, welcomes may use the share of so much time at once.
pub const WELCOMES_BURST: u64 = SECOND / 4;

/// Requests with a false token that the edge gets to answer with a true one. The rest are dropped.
pub const FALSE_TOKENS: Rate = Rate::new(200, 200);

/// Requests under a welcome's token, from all sources together. The rest are dropped, so that strangers
/// cannot crowd out open sessions. A player who finds none left turns to TCP.
pub const OPENINGS: Rate = Rate::new(20_000, 20_000);

/// Datagrams that are remembered, so that their copies can be dropped. The edge drops any that pass.
pub const PASSED_DATAGRAMS: usize = 512;

/// Each is forgotten within 8 ms, so one that a player sends again after a time-out passes.
pub const COPY_PERIOD: u64 = 1 << 23;

/// Places for tokens that are muted.
pub const MUTED_TOKENS: usize = 1 << 17;

/// Places for the rates of the sources of datagrams.
pub const SOURCES: usize = 1 << 17;

/// SYNs with the addresses and ports of a socket that exists, which nobody follows up. The rest are dropped.
pub const REPEATED_SYNS: Rate = Rate::new(2000, 2000);

/// Segments of no connection that the kernel gets to reset. The rest are dropped.
pub const STRAYS: Rate = Rate::new(200, 200);

/// Segments that do not quite fit their connection. Past it, none of them passes.
pub const DOUBTFUL: Rate = Rate::new(500, 500);

/// The largest window that TCP has (RFC 7323, section 2.3).
pub const WINDOW_BYTES_MAX: u32 = 1 << 30;

/// How far behind the acknowledgement in an overtaken segment may be.
pub const LATE_BYTES_MAX: u32 = 1 << 22;

/// VLAN tags that are looked behind. A frame with more is left to the kernel.
pub const VLAN_TAGS_MAX: usize = 2;

/// IPv6 extension headers that are looked behind. A packet with more is left to the kernel.
pub const EXTENSION_HEADERS_MAX: usize = 4;

/// TCP options, padding included, that are read from a SYN. Common systems send up to nine.
pub const SYN_OPTIONS_MAX: usize = 12;

/// The acknowledgements that pass for each window, at least. Fewer would slow a download's start.
pub const STEPS_IN_FLIGHT_MIN: u32 = 6;

/// The shortest step between them. A shorter one would save nothing.
pub const STEP_BYTES_MIN: u32 = 4 << 10;

/// The longest: half of the largest send, so that they can still time the sends.
pub const STEP_BYTES_MAX: u32 = 32 << 10;
