//! The control and publish ports of cores and origins: each link goes to the component it is for.

use std::io;
use std::sync::Arc;
use std::thread::available_parallelism;

use prometheus_client::registry::Registry;
use ridgeline_control::{Link, Listener, Purpose};
use ridgeline_filter::Filter;
use ridgeline_follower::{Follower, Mark};
use ridgeline_origin::Origin;
use ridgeline_proof::Addresses;
use ridgeline_registry::copies::{Followed, Heard, Hearsay, Keeper};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::limits::{FOLDER_RELEASE_TIME_MAX, UPLOAD_THREADS_MAX};

/// The threads behind the ports.
pub struct Ports(Vec<Runtime>);

/// The components that links are for.
pub struct Switchboard {
    pub follower: Follower,
    pub origin: Option<Origin>,
    pub keeper: Option<Arc<Keeper>>,
    pub filter: Filter,
}

impl Switchboard {
    /// Listens. Children's rounds have a thread that no upload or repair can hold up.
    pub fn listen(self, addresses: &Addresses, metrics: &mut Registry) -> io::Result<Ports> {
        let identity = self.follower.identity().clone();
        let mut bind = |runtime: &Runtime, address, admission| {
            runtime.block_on(Listener::bind(address, identity.clone(), admission, metrics))
        };
        let control = runtime("control", 1)?;
        let (filter, port) = (self.filter.clone(), addresses.control.port());
        let admission =
            self.follower.admission().on_refusal(move |peer| filter.note_refused(port, peer));
        let members = bind(&control, addresses.control, admission)?;
        let (board, mut runtimes) = (Arc::new(self), Vec::new());
        let mut bulk = control.handle().clone();
        if let Some((origin, address)) = board.origin.clone().zip(addresses.publish) {
            let threads = available_parallelism()?.get().clamp(2, UPLOAD_THREADS_MAX);
            let uploads = runtime("origin", threads)?;
            let publishers = bind(&uploads, address, board.follower.admission().and_strangers())?;
            uploads.spawn(origin.clone().run());
            control.spawn(board.clone().keep_copy());
            uploads.spawn(board.clone().take_publishers(publishers, origin));
            bulk = uploads.handle().clone();
            runtimes.push(uploads);
        }
        control.spawn(board.take_members(members, bulk));
        runtimes.push(control);
        Ok(Ports(runtimes))
    }

    async fn take_members(self: Arc<Self>, mut listener: Listener, bulk: Handle) {
        loop {
            self.connect(listener.accept().await, &bulk);
        }
    }

    /// A link for anything that this node does not offer is closed.
    fn connect(&self, link: Link, bulk: &Handle) {
        match (link.purpose(), &self.origin) {
            (Purpose::Repair, Some(origin)) => drop(bulk.spawn(origin.clone().serve(link))),
            (Purpose::Raft, Some(_)) => self.connect_to_copy(link),
            (Purpose::Raft, None) => drop(tokio::spawn(tell_hearsay(self.follower.clone(), link))),
            (Purpose::Revocation, _) => {}
            _ => {
                let follower = self.follower.clone();
                tokio::spawn(async move { follower.serve(link).await });
            }
        }
    }

    async fn take_publishers(self: Arc<Self>, mut listener: Listener, origin: Origin) {
        loop {
            let link = listener.accept().await;
            match link.purpose() {
                Purpose::Upload => drop(tokio::spawn(origin.clone().serve(link))),
                // A replica that recovers the registry may be on a host that the control port does not know.
                Purpose::Raft => self.connect_to_copy(link),
                Purpose::Revocation => {
                    let follower = self.follower.clone();
                    tokio::spawn(async move { follower.serve(link).await });
                }
                _ => {}
            }
        }
    }

    async fn keep_copy(self: Arc<Self>) {
        if let Some((keeper, witness)) = self.keeper.as_ref().zip(self.follower.witness()) {
            keeper.run(witness).await;
        }
    }

    fn connect_to_copy(&self, link: Link) {
        let Some(keeper) = self.keeper.clone() else { return };
        let follower = self.follower.clone();
        tokio::spawn(async move {
            if let Some(witness) = follower.witness() {
                let followed = || Followed {
                    heard: heard_by(&follower),
                    catalogue: follower.catalogue().current(),
                    tables: witness.latest().map(|state| state.tables),
                };
                keeper.serve(witness, followed, link).await;
            }
        });
    }
}

/// A core's part in a recovery of the registry.
async fn tell_hearsay(follower: Follower, mut link: Link) {
    let (revoked, revocations) = follower.revocations().await;
    let heard = heard_by(&follower).filter(|_| follower.is_mark_whole());
    let hearsay = Hearsay { heard, seating: follower.latest_seating(), revoked, revocations };
    match hearsay.tell(&mut link).await {
        Ok(replica) => follower.vouch_for_era(&replica).await,
        Err(error) => tracing::debug!(%error, "a replica's question to this core has ended"),
    }
}

fn heard_by(follower: &Follower) -> Option<Heard> {
    let Mark { era, sequence, catalogue_size, .. } = follower.mark()?;
    Some(Heard { era, sequence, catalogue_size })
}

impl Drop for Ports {
    /// Nothing is acknowledged before it is on disk. The wait is for the tasks to let go of the store.
    fn drop(&mut self) {
        self.0.drain(..).for_each(|runtime| runtime.shutdown_timeout(FOLDER_RELEASE_TIME_MAX));
    }
}

fn runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
}
