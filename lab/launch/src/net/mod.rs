//! The internet of a launch, in a kernel that need not have netem.
//!
//! ```text
//! a host's namespace             this process                      another's namespace
//! uplink (tbf) -> TUN device ->  a lane: distance, player's line -> TUN device
//!                                  | the trunk: UDP, to the lanes of other machines
//! ```
//!
//! The kernel caps an uplink, so that a sender feels it as it would feel its card. All else passes
//! through the lanes, which therefore count it alike for any server, and know when they are late.

mod lane;
mod trunk;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_traffic::rig::Namespace;
use tun_rs::{DeviceBuilder, SyncDevice};

use self::lane::{Books, Lane, Route, Switch};
pub use self::trunk::Trunk;
use crate::cast::{Cast, Host, Kind, MIRROR_ADDRESS};
use crate::child::at_once;
use crate::record::{ByPath, Carrying, Path, Traffic};
use crate::roofline::FRAME_BYTES;

const DEVICE: &str = "eth0";
const MTU: u16 = 1500;

/// Sends that a device holds until a lane reads them.
const DEVICE_QUEUE: u32 = 4096;

/// A machine has a lane for so many of its processors.
const PROCESSORS_PER_LANE: usize = 6;

/// What the operator's guide sets for distant players. nginx gets the same.
const SERVER_SETTINGS: [(&str, &str); 4] = [
    ("ipv4/tcp_rmem", "4096 131072 33554432"),
    ("ipv4/tcp_wmem", "4096 16384 33554432"),
    ("ipv4/tcp_slow_start_after_idle", "0"),
    ("ipv4/tcp_mtu_probing", "1"),
];

/// This machine's hosts, joined to each other and to those of other machines until it is dropped.
pub struct Net {
    namespaces: BTreeMap<usize, Namespace>,
    switch: Arc<Switch>,
    lanes: Vec<JoinHandle<()>>,
}

impl Net {
    /// `places` has each host's machine, and this one is `me`.
    pub fn open(cast: &Cast, places: &[usize], me: usize, trunk: Option<Trunk>) -> Result<Self> {
        let lanes = thread::available_parallelism()?.get().div_ceil(PROCESSORS_PER_LANE);
        let route = |host: &Host| Route {
            machine: places[host.index],
            lane: host.index % lanes,
            region: host.region,
            kind: host.kind,
            mirror: cast.mirror_of(host).map(|mirror| mirror.index),
        };
        let switch = Arc::new(Switch {
            me,
            routes: cast.hosts.iter().map(route).collect(),
            trunk,
            inboxes: (0..lanes).map(|_| Mutex::default()).collect(),
            books: (0..lanes).map(|_| Mutex::default()).collect(),
            stop: AtomicBool::new(false),
        });
        let mut net = Self { namespaces: BTreeMap::new(), switch, lanes: Vec::new() };
        let mut lanes: Vec<_> = (0..lanes).map(Lane::new).collect::<Result<_>>()?;
        let own: Vec<_> = cast.hosts.iter().filter(|host| places[host.index] == me).collect();
        for (host, (namespace, device)) in own.iter().zip(at_once(&own, |host| wire(host))?) {
            net.namespaces.insert(host.index, namespace);
            lanes[net.switch.routes[host.index].lane].plug(host, device)?;
        }
        for lane in lanes {
            let switch = net.switch.clone();
            net.lanes
                .push(thread::Builder::new().name("lane".into()).spawn(move || lane.run(&switch))?);
        }
        Ok(net)
    }

    /// Does `work` as one of this machine's hosts, along with all that it starts.
    pub fn at<T>(&self, host: &Host, work: impl FnOnce() -> T) -> Result<T> {
        Ok(self.namespaces[&host.index].inside(work)?)
    }

    /// There is one if there are other machines.
    pub fn trunk(&self) -> Option<&Trunk> {
        self.switch.trunk.as_ref()
    }

    /// Counts what happens from then on.
    pub fn count_from(&self, start: Time) {
        for books in &self.switch.books {
            *books.lock() = Books::since(start);
        }
    }

    /// Ends the counting.
    pub fn take_counts(&self) -> Result<(BTreeMap<usize, Traffic>, ByPath<Carrying>)> {
        let (mut traffic, mut all) = (BTreeMap::new(), ByPath::<Carrying>::default());
        for books in &self.switch.books {
            let books = std::mem::take(&mut *books.lock());
            traffic.extend(books.traffic);
            all.players.absorb(books.carrying.players);
            all.backbone.absorb(books.carrying.backbone);
        }
        for (&host, namespace) in &self.namespaces {
            let kind = self.switch.routes[host].kind;
            let faces_players = kind == Kind::Player || kind.serves_players();
            let path = if faces_players { Path::Players } else { Path::Backbone };
            all.on(path).lost += namespace.sent_by(|name| name == DEVICE)?.dropped;
        }
        Ok((traffic, all))
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        self.switch.stop.store(true, Ordering::Relaxed);
        for lane in self.lanes.drain(..) {
            let _ = lane.join();
        }
    }
}

fn wire(host: &Host) -> Result<(Namespace, SyncDevice)> {
    let namespace = Namespace::new()?;
    let builder = DeviceBuilder::new().name(DEVICE).ipv4(host.address(), 8, None).mtu(MTU);
    let builder = builder.offload(true).tx_queue_len(DEVICE_QUEUE);
    let device = namespace.inside(|| builder.build_sync())?.context("cannot make a TUN device")?;
    device.set_nonblocking(true)?;
    if host.kind == Kind::Mirror {
        namespace.run(&format!("ip address add {MIRROR_ADDRESS}/32 dev {DEVICE}"))?;
    }
    if host.kind != Kind::Player {
        // The device has no Ethernet header to count.
        let bits = (host.mbit * 1e6 * f64::from(MTU) / FRAME_BYTES) as u64;
        // The largest send, or four milliseconds' worth.
        let burst = (bits / 2000).max(70 << 10);
        namespace.run(&format!(
            "tc qdisc replace dev {DEVICE} root tbf rate {bits}bit burst {burst} latency 100ms"
        ))?;
        for (setting, value) in SERVER_SETTINGS {
            namespace.configure(setting, value)?;
        }
    }
    Ok((namespace, device))
}
