//! A cluster whose nodes are far apart, on one machine. Every packet between two hosts leaves through
//! a TUN device, waits on a wire of that pair's own, and comes back in. It needs root and `ip`.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::Command;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sched::{CloneFlags, unshare};
use ridgeline_overlay::local::Plan;
use ridgeline_overlay::{NodeSpec, Operator};
use ridgeline_proof::{Role, Time};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::tunnel::STOP_WITHIN;
use super::wire::{Shape, Wire};

/// What comes in through the device is delivered. What a program sends to a host goes out through it.
/// The device's queue outlasts a pause of the thread that reads it, so that only the wires lose packets.
const ROUTES: &str = "ip link set lo up
    ip link set world txqueuelen 30000
    ip route add local 198.18.0.0/16 dev lo
    ip rule add pref 1 iif world lookup local
    ip rule add pref 2 to 198.18.0.0/16 lookup 100
    ip rule add pref 3 lookup local
    ip rule del pref 0
    echo 1 > /proc/sys/net/ipv4/conf/all/accept_local
    echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter";

/// The last byte of the address that a region's players and publishers call from.
const USERS: u8 = 254;

/// One end of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The number of its region.
    pub region: usize,
    /// Whether it is a player or a publisher, and not a node.
    pub is_user: bool,
    /// A node's number among all nodes, from 0: replicas first, and then origins, cores and edges.
    pub node: usize,
}

/// Carries packets until it is dropped.
pub struct World {
    _device: Arc<SyncDevice>,
}

impl World {
    /// Moves this thread, and all that it starts from now on, into a new network.
    pub fn enter(
        loss_percent: f64,
        round_trip: impl Fn(Place, Place) -> Duration + Send + 'static,
    ) -> Result<Self> {
        Self::enter_with(move |from, to| (round_trip(from, to), loss_percent))
    }

    /// The same, with each path's own round trip and percentage of loss.
    pub fn enter_with(
        path: impl Fn(Place, Place) -> (Duration, f64) + Send + 'static,
    ) -> Result<Self> {
        unshare(CloneFlags::CLONE_NEWNET)?;
        let device = Arc::new(DeviceBuilder::new().name("world").mtu(1500).build_sync()?);
        device.set_nonblocking(true)?;
        shell(ROUTES)?;
        let place = |[.., region, host]: [u8; 4]| Place {
            region: region.into(),
            is_user: host == USERS,
            node: host.saturating_sub(1).into(),
        };
        let shape = move |from, to| {
            let (round_trip, loss_percent) = path(place(from), place(to));
            Shape {
                megabits: 1000.0,
                round_trip,
                jitter: Duration::ZERO,
                loss_percent,
                reorder_percent: 0.0,
                queue: Duration::from_millis(50),
                policer_bytes: 0,
                mtu: 1500,
            }
        };
        let weak = Arc::downgrade(&device);
        thread::Builder::new().name("world".into()).spawn(move || carry(&weak, shape))?;
        let world = Self { _device: device };
        world.call_from(0)?;
        Ok(world)
    }

    /// Puts players and publishers in this region, for the connections that they open from now on.
    /// The route gives every connection CUBIC, as most hosts do, whatever this host's default is.
    pub fn call_from(&self, region: usize) -> Result<()> {
        let users = Self::users_of(region);
        shell(&format!(
            "ip address replace {users}/32 dev lo
             ip route replace 198.18.0.0/16 dev world src {users} table 100 congctl cubic"
        ))
    }

    /// The address that a region's players and publishers call from.
    pub fn users_of(region: usize) -> Ipv4Addr {
        Ipv4Addr::new(198, 18, region as u8, USERS)
    }

    /// Issues the nodes of `plan` in its folder, each role dealt out over the regions. Their admin
    /// endpoints are on loopback, at no distance.
    pub fn lay(&self, plan: &Plan) -> Result<()> {
        let spec = |((role, number), host): ((Role, usize), u8)| {
            let region = number % plan.regions;
            Ok(NodeSpec {
                id: format!("{role}-{number}").parse()?,
                role,
                region: format!("region-{region}").parse()?,
                host: std::net::IpAddr::from([198, 18, region as u8, host]).into(),
                outgoing: Vec::new(),
                ports: Default::default(),
                port: 7000 + 10 * u16::from(host),
                group: None,
                https: false,
                admin_host: Some(Ipv4Addr::LOCALHOST.into()),
            })
        };
        let roles = [Role::Registry, Role::Origin, Role::Core, Role::Edge];
        let counts = roles.into_iter().zip([plan.registries, plan.origins, plan.cores, plan.edges]);
        let nodes = counts.flat_map(|(role, count)| (0..count).map(move |number| (role, number)));
        let specs = nodes.zip(1..USERS).map(spec).collect::<Result<Vec<_>>>()?;
        Operator::create(&plan.dir, &specs, &plan.dir.join("data")).map(drop)
    }
}

fn shell(script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output()?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn carry(device: &Weak<SyncDevice>, shape: impl Fn([u8; 4], [u8; 4]) -> Shape) {
    let (mut wires, mut packet) = (HashMap::new(), vec![0; 1 << 16]);
    while let Some(device) = device.upgrade() {
        while let Ok(length) = device.recv(&mut packet) {
            let address = |at: usize| [0, 1, 2, 3].map(|byte| packet[at + byte]);
            let (is_ipv4, from, to) = (packet[0] >> 4 == 4, address(12), address(16));
            if is_ipv4 {
                let new = || Wire::new(shape(from, to), fastrand::u64(..));
                let wire = wires.entry((from, to)).or_insert_with(new);
                wire.push(Time::now(), length, packet[..length].to_vec());
            }
        }
        for wire in wires.values_mut() {
            while let Some(arrived) = wire.pop(Time::now()) {
                // A packet that the kernel will not take is one more loss.
                let _ = device.send(&arrived);
            }
        }
        let next = wires.values().filter_map(Wire::next_arrival).min();
        let wait = next.map_or(STOP_WITHIN, |due| due - Time::now()).min(STOP_WITHIN);
        // Only a signal makes this fail, and then the loop goes round again.
        let _ =
            ppoll(&mut [PollFd::new(device.as_fd(), PollFlags::POLLIN)], Some(wait.into()), None);
    }
}
