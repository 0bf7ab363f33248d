//! Drops floods aimed at a node before they cost it much, and counts them.
//!
//! Where it can, it runs an XDP program in the network driver, whose decisions are in [`rules`].
//! Otherwise a socket filter drops datagrams, and TCP is left to the kernel. Either way it only saves
//! work: whatever it passes, the node checks again.

mod bpf;
pub mod census;
pub mod descriptors;
mod host;
mod limits;
mod metrics;
mod placement;
mod programs;
mod receiving;
pub mod rules;
mod settings;
mod sharing;
mod sink;
mod tenant;
#[cfg(test)]
mod tests;
mod tokens;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;

use crate::limits::{CENSUS_EVERY, UPKEEP_EVERY};
use crate::placement::{Interface, Place};
pub use crate::programs::{give_up_privileges, version};
pub use crate::rules::limits::{PREFIXES_V4, PREFIXES_V6};
use crate::rules::tables::Role;
pub use crate::settings::Settings;
use crate::sharing::Attached;
pub use crate::sink::DropCount;
use crate::sink::Sink;
use crate::tenant::Tenant;
pub use crate::tokens::{TokenKey, Tokens};

/// A node's filter. Clones share it, and it is removed when the last one is dropped.
///
/// The default one watches no port.
#[derive(Clone, Debug, Default)]
pub struct Filter(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    settings: Settings,
    listeners: Vec<(SocketAddr, Role)>,
    sink: Option<Sink>,
    token_key: Option<TokenKey>,
    /// Datagrams that an edge or its sockets have dropped.
    dropped_by_edge: AtomicU64,
    tenants: RwLock<Vec<Arc<Tenant>>>,
    /// Why XDP is not in use everywhere that it is wanted.
    obstacle: Mutex<Option<String>>,
    /// Held while it looks after its interfaces.
    has_left: Mutex<bool>,
    is_receiving_short: AtomicBool,
    lost_percent: AtomicU8,
    has_parents_queue: AtomicBool,
    workers: Mutex<Vec<rustix::process::Pid>>,
}

/// Keeps forged segments away from one outgoing connection, until it is dropped.
#[derive(Debug)]
#[must_use = "the connection is guarded only while this is kept"]
pub struct Guard {
    port: u16,
    tenants: Vec<Weak<Tenant>>,
}

impl Filter {
    /// Starts filtering for a node that listens for TCP on `others`, and on its `data` port if it has
    /// one. It binds that port for UDP, and fails only if it cannot. It logs whether XDP is in use,
    /// and if not, why.
    pub fn start(
        settings: &Settings,
        data: impl Into<Option<SocketAddr>>,
        others: &[SocketAddr],
        registry: &mut Registry,
    ) -> io::Result<Self> {
        let data = data.into();
        let sink = data.map(Sink::bind).transpose()?;
        let listeners = placement::listeners(data.as_slice(), others);
        let settings = settings.clone();
        Self::start_with(Shared { settings, listeners, sink, ..Shared::default() }, registry)
    }

    /// Like [`Filter::start`], for an edge. That binds its `data` ports for UDP itself, and is passed
    /// hellos and the datagrams that have a true token.
    pub fn start_for_edge(
        settings: &Settings,
        (data, token_key): (&[SocketAddr], TokenKey),
        others: &[SocketAddr],
        registry: &mut Registry,
    ) -> io::Result<Self> {
        let listeners = placement::listeners(data, others);
        let settings = settings.clone();
        let token_key = Some(token_key);
        Self::start_with(Shared { settings, listeners, token_key, ..Shared::default() }, registry)
    }

    fn start_with(shared: Shared, registry: &mut Registry) -> io::Result<Self> {
        let shared = Arc::new(shared);
        if !shared.listeners.is_empty() {
            host::check_settings();
        }
        if shared.wants_xdp() {
            shared.look_after(Attached::join_or_attach);
        }
        metrics::register(&shared, registry);
        let weak = Arc::downgrade(&shared);
        thread::Builder::new().name("filter".into()).spawn(move || keep_up(&weak))?;
        if shared.wants_xdp() {
            let weak = Arc::downgrade(&shared);
            thread::Builder::new()
                .name("receiving".into())
                .spawn(move || receiving::keep_balance(&weak))?;
        }
        Ok(Self(shared))
    }

    /// Says that the card gives parents' packets a queue of their own. They are then best received there.
    pub fn note_parents_queue(&self) {
        self.0.has_parents_queue.store(true, Relaxed);
    }

    /// Says that the calling thread is one of the node's workers. They are kept off the cores that
    /// receive, if that leaves one for each.
    pub fn note_worker_thread(&self) {
        self.0.workers.lock().push(rustix::thread::gettid());
    }

    /// Whether the cores that receive its packets are short of time, or would be unless it sent
    /// frugally. It can tell only with XDP.
    pub fn is_receiving_short(&self) -> bool {
        self.0.is_receiving_short.load(Relaxed)
    }

    /// The share of all packets that its interfaces have lately had no room to receive. It can tell
    /// only with XDP.
    pub fn lost_percent(&self) -> u8 {
        self.0.lost_percent.load(Relaxed)
    }

    /// Has XDP drop the hellos whose welcomes would take over so many bytes a second. Its addresses share that evenly.
    /// It holds for the interfaces that are filtered now.
    pub fn limit_welcomes(&self, bytes_per_second: Option<f64>) {
        let tenants = self.0.tenants.read();
        let share = bytes_per_second.map(|rate| rate / tenants.len() as f64);
        for tenant in tenants.iter() {
            tokens::limit_welcomes(&tenant.slot().datagrams, share);
        }
    }

    /// Whether XDP sees a flood of forged TCP now, which may be overrunning the receive queue.
    pub fn is_flooded(&self) -> bool {
        self.0.tenants.read().iter().any(|tenant| tenant.is_flooded())
    }

    /// The secret of the tokens, if the node takes datagrams.
    pub fn token_key(&self) -> Option<TokenKey> {
        self.0.token_key
    }

    /// Counts forged datagrams that an edge or its sockets have dropped.
    pub fn count_dropped(&self, datagrams: u64) {
        self.0.dropped_by_edge.fetch_add(datagrams, Relaxed);
    }

    /// Has XDP drop the datagrams with this token for `time`.
    pub fn mute(&self, token: u64, time: Duration) {
        for tenant in self.0.tenants.read().iter() {
            tenant.mute(token, time);
        }
    }

    /// Says that more datagrams with true tokens come than the edge can read. Each call halves the rate
    /// that XDP allows a source, which then recovers by itself.
    pub fn note_overrun(&self) {
        for tenant in self.0.tenants.read().iter() {
            tokens::tighten(&tenant.slot().datagrams);
        }
    }

    /// The names of the interfaces on which it has XDP.
    pub fn interfaces(&self) -> Vec<String> {
        self.0.tenants.read().iter().map(|tenant| tenant.interface().to_owned()).collect()
    }

    /// Guards an outgoing connection, given its local address. Connections that the node accepts
    /// are guarded without this.
    pub fn guard(&self, local: SocketAddr) -> Guard {
        let mut tenants = self.0.tenants.read().clone();
        let me = rustix::thread::gettid();
        let worker = self.0.workers.lock().iter().position(|worker| *worker == me).unwrap_or(0);
        tenants.retain(|tenant| tenant.claim_outgoing(local.ip(), local.port(), worker));
        Guard { port: local.port(), tenants: tenants.iter().map(Arc::downgrade).collect() }
    }

    /// Call it on resetting a connection to `port` as soon as it is accepted. A node with few
    /// newcomers might otherwise never learn that its cookies arrive.
    pub fn note_refused(&self, port: u16, peer: SocketAddr) {
        self.0.tenants.read().iter().for_each(|tenant| tenant.note_refused(port, peer));
    }

    /// Leaves XDP to the node's next process. The program goes too, unless another process has it.
    pub fn leave(&self) {
        *self.0.has_left.lock() = true;
        let tenants = std::mem::take(&mut *self.0.tenants.write());
        tenants.iter().for_each(|tenant| tenant.move_out());
    }

    /// For `time`, lets the network of `bits` that `address` is in open only `per_second` connections
    /// to each port, and each only once its first request has come. `bits` is one of [`PREFIXES_V4`]
    /// or [`PREFIXES_V6`]. A later call replaces this one. Without XDP it does nothing.
    pub fn ration(&self, address: IpAddr, bits: u8, per_second: u32, time: Duration) {
        for tenant in self.0.tenants.read().iter() {
            tenant.ration(address, bits, per_second, time);
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.tenants
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|tenant| tenant.release_outgoing(self.port));
    }
}

impl Shared {
    fn wants_xdp(&self) -> bool {
        self.settings.xdp && !self.listeners.is_empty()
    }

    /// Puts XDP wherever it is missing, and reports what stands in the way.
    fn look_after(&self, attach: impl Fn(&Interface) -> Result<Attached>) {
        let has_left = self.has_left.lock();
        if *has_left {
            return;
        }
        let had_xdp = self.uses_xdp();
        let outcome = self.settle(attach);
        let mut obstacle = self.obstacle.lock();
        match outcome {
            Ok(interfaces) => {
                if !had_xdp {
                    tracing::info!("filtering with XDP on {interfaces}");
                }
                *obstacle = None;
            }
            // The first reason is the best, since only the first try had privileges.
            Err(why) => _ = obstacle.get_or_insert(format!("{why:#}")),
        }
        host::report_xdp(obstacle.as_deref());
        host::report_cookies(self.tenants.read().iter().any(|it| it.slot().trials.are_failing()));
    }

    /// Returns the names of the interfaces.
    fn settle(&self, attach: impl Fn(&Interface) -> Result<Attached>) -> Result<String> {
        let (mut names, mut outcome) = (BTreeSet::new(), Ok(()));
        for place in placement::places(&self.settings, &self.listeners)? {
            let tenant = self.tenants.read().iter().find(|tenant| tenant.is_at(&place)).cloned();
            let settled = match tenant {
                Some(tenant) => tenant.follow(&place.interface),
                None => attach(&place.interface).and_then(|it| self.move_in(&place, it)),
            };
            outcome = outcome.and(settled.with_context(|| format!("on {}", place.interface.name)));
            names.insert(place.interface.name);
        }
        outcome.map(|()| Vec::from_iter(names).join(", "))
    }

    fn move_in(&self, place: &Place, attached: Attached) -> Result<()> {
        let sign_of_life = match &self.sink {
            Some(sink) => sink.socket.try_clone()?,
            None => Sink::bind((place.address, 0).into())?.socket,
        };
        let place = Place { token_key: self.token_key, ..place.clone() };
        let tenant = Tenant::move_in(&place, attached, sign_of_life)?;
        self.tenants.write().push(Arc::new(tenant));
        self.take_census();
        Ok(())
    }

    /// If it fails, the last census runs out, and the programs look up every packet.
    fn take_census(&self) {
        let tenants = self.tenants.read().clone();
        if !tenants.is_empty()
            && let Ok(connections) = census::connections("thread-self")
        {
            tenants.iter().for_each(|tenant| tenant.take_census(&connections));
        }
    }

    fn uses_xdp(&self) -> bool {
        !self.tenants.read().is_empty() && self.obstacle.lock().is_none()
    }
}

fn keep_up(shared: &Weak<Shared>) {
    let _ = give_up_privileges();
    let mut counted = Instant::now();
    loop {
        thread::sleep(UPKEEP_EVERY);
        let Some(shared) = shared.upgrade() else { return };
        shared.sink.as_ref().map(Sink::dropped);
        for tenant in shared.tenants.read().iter() {
            tokens::relax(&tenant.slot().datagrams);
        }
        if shared.wants_xdp() {
            // While a host's nodes are upgraded one by one, the old build's program keeps the
            // interface. The last node to restart attaches the new one, and the others join it.
            shared.look_after(|it| Attached::join(it).context("restart the node to filter there"));
        }
        if counted.elapsed() >= CENSUS_EVERY {
            counted = Instant::now();
            shared.take_census();
        }
    }
}
