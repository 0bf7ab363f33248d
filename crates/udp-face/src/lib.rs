//! The server side of the datagram face: UDP in, a [`Service`]'s answers out.
//!
//! It owns the sockets, the worker threads and the passes that prove an asker's address. It trusts
//! no packet, and leaves what may be served to the service.

mod inbox;
mod limits;
mod metrics;
mod outbox;
mod pass;
mod settings;
mod socket;
mod worker;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use prometheus_client::registry::Registry;
use ridgeline_core::{Label, Time};
use ridgeline_wire::datagram::Pass;
use ridgeline_wire::{Asker, Priority, Service};

use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::pass::Mint;
pub use crate::settings::Settings;
use crate::worker::Worker;

/// A running datagram face. Dropping it stops its threads.
pub struct UdpFace {
    address: SocketAddr,
    mint: Arc<Mint>,
    workers: Vec<(Arc<Inbox>, JoinHandle<()>)>,
}

impl UdpFace {
    /// Binds `address` and starts answering.
    pub fn start(
        address: SocketAddr,
        settings: Settings,
        service: Arc<impl Service>,
        registry: &mut Registry,
    ) -> io::Result<Self> {
        settings.check()?;
        let sockets = socket::bind_group(address, settings.threads).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot bind UDP {address}: {error}"))
        })?;
        let (address, metrics) = (sockets[0].local_addr()?, Metrics::register(registry));
        let mut face = Self { address, mint: Arc::new(Mint::new()), workers: Vec::new() };
        for (number, socket) in sockets.into_iter().enumerate() {
            let (mint, service) = (face.mint.clone(), service.clone());
            let worker = Worker::new(socket, &settings, mint, service, metrics.clone())?;
            let inbox = worker.inbox();
            let thread = thread::Builder::new().name(format!("udp-{number}"));
            face.workers.push((inbox, thread.spawn(|| worker.run())?));
        }
        Ok(face)
    }

    /// The bound address.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// A first pass for a player whose address the caller has proven, as a TCP handshake does.
    pub fn pass_for_player(&self, address: IpAddr, _ticket: &[u8]) -> Pass {
        self.mint.first_pass(Time::now(), address)
    }

    /// A pass for a child relay that the caller has authenticated. It holds for any port of
    /// `address`, lasts ten minutes and is not renewed over UDP, so an expelled member's lapses.
    pub fn pass_for_member(&self, id: &Label, address: SocketAddr) -> Pass {
        let asker = Asker { id: self.mint.id_of(id), priority: Priority::Member };
        self.mint.issue(Time::now(), address.ip(), asker)
    }
}

impl Drop for UdpFace {
    fn drop(&mut self) {
        for (inbox, thread) in self.workers.drain(..) {
            inbox.close();
            // A worker that panicked has already said so.
            let _ = thread.join();
        }
    }
}
