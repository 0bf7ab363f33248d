//! An emulated link between two network namespaces, which carries every IP packet alike.

use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::{Child, Command};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sched::{CloneFlags, setns, unshare};
use parking_lot::Mutex;
use ridgeline_proof::Time;
use ridgeline_traffic::line::Tally;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::wire::{Shape, Wire};

/// The caller's end. The range is reserved for benchmarks (RFC 2544).
pub const NEAR: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const FAR: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);

/// How long a direction's thread may take to notice that the tunnel is gone.
pub(super) const STOP_WITHIN: Duration = Duration::from_millis(50);

type Direction = Mutex<Wire<Vec<u8>>>;

/// Joins the caller's network namespace to a new, empty one. Both ends go when it is dropped.
#[derive(Debug)]
pub struct Tunnel {
    far: File,
    /// Towards the far end.
    down: Arc<Direction>,
    _up: Arc<Direction>,
}

impl Tunnel {
    /// Needs `/dev/net/tun` and the right to administer the caller's network namespace, which any
    /// user has under `unshare --map-root-user --net`.
    pub fn open(shape: Shape) -> io::Result<Self> {
        let near = Arc::new(device(NEAR, shape)?);
        let (far_end, far) = on_own_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)?;
            Ok((Arc::new(device(FAR, shape)?), File::open("/proc/thread-self/ns/net")?))
        })?;
        let start = |from: &Arc<SyncDevice>, to: &Arc<SyncDevice>| {
            let wire = Arc::new(Mutex::new(Wire::new(shape, fastrand::u64(..))));
            let (from, to, weak) = (from.clone(), to.clone(), Arc::downgrade(&wire));
            let thread = thread::Builder::new().name("tunnel".into());
            thread.spawn(move || carry(&from, &to, &weak)).map(|_| wire)
        };
        Ok(Self { far, down: start(&near, &far_end)?, _up: start(&far_end, &near)? })
    }

    /// Starts a program at the far end, from where it can reach only [`NEAR`].
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        self.within(|| command.spawn())
    }

    /// Does `work` there.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        on_own_thread(|| {
            setns(&self.far, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// What happened to packets for the far end since the last call.
    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.down.lock().tally)
    }
}

/// Brings up the loopback interface, which starts out down in a new namespace.
pub fn raise_loopback() -> io::Result<()> {
    let status = Command::new("ip").args(["link", "set", "lo", "up"]).status()?;
    status.success().then_some(()).ok_or_else(|| io::Error::other("`ip link set lo up` failed"))
}

/// A network namespace belongs to a thread, so changing it must not touch the caller's.
fn on_own_thread<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    thread::scope(|scope| scope.spawn(work).join().expect("the work does not panic"))
}

fn device(address: Ipv4Addr, shape: Shape) -> io::Result<SyncDevice> {
    let device = DeviceBuilder::new().ipv4(address, 30, None).mtu(shape.mtu as u16).build_sync()?;
    device.set_nonblocking(true)?;
    Ok(device)
}

fn carry(from: &SyncDevice, to: &SyncDevice, wire: &Weak<Direction>) {
    let mut packet = vec![0; 1 << 16];
    while let Some(wire) = wire.upgrade() {
        let mut wire = wire.lock();
        while let Ok(length) = from.recv(&mut packet) {
            wire.push(Time::now(), length, packet[..length].to_vec());
        }
        while let Some(arrived) = wire.pop(Time::now()) {
            // A packet that the kernel will not take is one more loss.
            let _ = to.send(&arrived);
        }
        let wait = wire.next_arrival().map_or(STOP_WITHIN, |due| due - Time::now());
        drop(wire);
        let readable = &mut [PollFd::new(from.as_fd(), PollFlags::POLLIN)];
        // Only a signal makes this fail, and then the loop goes round again.
        let _ = ppoll(readable, Some(wait.min(STOP_WITHIN).into()), None);
    }
}
