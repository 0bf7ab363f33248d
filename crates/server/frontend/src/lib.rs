//! A relay's listening side: the data port, where players and child relays ask for runs, and an
//! edge's HTTP and HTTPS ports, for browsers, curl and video players.
//!
//! It owns the listeners, the connections and the worker threads. It trusts the relay, which hands
//! it only verified payloads, and nothing that arrives on a socket.
//!
//! A connection goes from `door` (accepting) and `worker` (time-outs, eviction) through `conversation`
//! (TLS) to `asks` or `http`. Its `session` decides what it may have, whatever the transport. Its `asker` is charged for all that it causes, and the [`scheduler`],
//! which `turns` runs, decides who goes next. Every byte leaves through `sender`, which is where a revocation stops it.
//!
//! An edge's players may ask by UDP instead. `datagrams` serves them, through the same sessions.
//!
//! Imports run down this table.
//!
//! | Layer | Modules |
//! |---|---|
//! | Threads | `frontend`, `worker` |
//! | Protocols | `datagrams`, `conversation`, `http`, `asks`, `door`, `stream` |
//! | One TCP connection | `connection` with its `readings`, `activity`, `sender`, `undelivered` |
//! | One asker, by any transport | `session`, `asker` |
//! | What those share | `local` for a worker, `shared` for the node |
//! | Parts that know no asker | [`scheduler`], `turns`, `ticket_ration`, `eviction`, `demand`, `metrics` and the rest |

mod access_log;
mod activity;
mod asker;
mod asks;
mod card;
mod congestion;
mod connection;
mod conversation;
mod datagrams;
mod demand;
mod door;
mod eviction;
mod experience;
mod fills;
mod frontend;
mod http;
pub mod limits;
mod local;
mod metrics;
mod pace;
mod placement;
mod protocol;
mod readings;
pub mod scheduler;
mod seals;
mod sender;
mod served;
mod session;
mod settings;
mod shared;
mod shares;
mod socket;
mod splice;
mod start_error;
mod stream;
mod suspicion;
mod ticket_ration;
mod tls;
mod trickle;
mod turns;
mod undelivered;
mod usual_time;
mod waiters;
mod worker;

pub use congestion::{congestion_control_between_relays, load_congestion_control};
pub use frontend::{Frontend, Parts, Ports};
#[doc(hidden)]
pub use http::select_ranges;
pub use settings::{HttpSettings, ServeSettings};
pub use start_error::StartError;
pub use tls::Certificate;
