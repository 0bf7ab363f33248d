//! What the workers of a node share.

use std::net::{IpAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arc_swap::ArcSwap;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use ridgeline_filter::Filter;
use ridgeline_relay::Relay;
use ridgeline_ticket::Keys;
use tokio::sync::mpsc;

use crate::access_log::AccessLog;
use crate::demand::Demand;
use crate::fills::Fills;
use crate::limits::CONNECTIONS_MAX;
use crate::metrics::Metrics;
use crate::placement::Placement;
use crate::protocol::Protocol;
use crate::scheduler::Ledger;
use crate::seals::Seals;
use crate::turns::Uplink;
use crate::waiters::Waiters;

/// What all workers use.
pub(crate) struct Shared {
    pub relay: Arc<Relay>,
    pub admits: Box<dyn Fn(IpAddr) -> bool + Send + Sync>,
    pub filter: Filter,
    pub ticket_keys: ArcSwap<Keys>,
    pub seals: Mutex<Seals>,
    pub ledger: Mutex<Ledger>,
    pub demand: Mutex<Demand>,
    pub fills: Mutex<Fills>,
    pub uplink: Arc<Uplink>,
    pub inboxes: Vec<Inbox>,
    pub placement: Placement,
    /// The connections that one worker may have.
    pub capacity: usize,
    /// It may have this many more, where a newcomer would otherwise close a download.
    pub spare_places: usize,
    /// The sessions that one worker's UDP socket may have. They take no descriptors.
    pub sessions_max: usize,
    /// The memory that connections share with the relay's cache.
    pub shared_bytes: Mutex<Option<u64>>,
    pub round_waiters: Waiters,
    pub hasher: RandomState,
    /// Whether another process accepts on the same listeners.
    pub has_successor: AtomicBool,
    pub metrics: Metrics,
    pub access_log: Option<AccessLog>,
}

/// A connection that one worker has accepted for another.
pub(crate) type Handed = (TcpStream, IpAddr, Protocol);

/// How other workers reach this one.
pub(crate) struct Inbox {
    pub handed: mpsc::Sender<Handed>,
    /// Its connections, with those that are on their way to it.
    pub connections: AtomicUsize,
}

impl Inbox {
    pub fn new() -> (Self, mpsc::Receiver<Handed>) {
        let (handed, receiver) = mpsc::channel(CONNECTIONS_MAX);
        (Self { handed, connections: 0.into() }, receiver)
    }
}
