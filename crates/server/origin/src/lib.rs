//! An origin: one replica of a group's durable store of immutable trees.
//!
//! It takes trees from publishers, checks and syncs them, and signs the receipts that a commit
//! needs. It learns from the catalogue which trees live and held names need, copies those that it
//! lacks from its peers, and erases the rest once no upload can commit them. Segments reach relays
//! through the relay engine, whose [`Store`](ridgeline_relay::Store) this is.
//!
//! It trusts the registry, as its follower has checked it. It trusts no publisher's or peer's bytes
//! and not its own disk: bytes are hashed whenever they are taken in or handed on.

mod before_seats;
mod building;
mod collector;
mod disk;
mod disputes;
mod handovers;
mod health;
mod holds;
mod indexer;
mod intake;
mod limits;
mod metrics;
mod piecing;
mod pins;
mod pulling;
mod purge;
mod questions;
mod quota;
mod reads;
mod remnants;
mod repair;
mod scrubber;
mod seal;
mod session;
mod settings;
mod spool;
mod store;
mod stripes;
mod supply;
mod transfer;
mod under_way;
mod upgrade;
mod uploader;

use std::collections::HashSet;
use std::convert::Infallible;
use std::io;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use ridgeline_control::{Link, LinkError, Peer, Purpose};
use ridgeline_durable::{SpareRoom, blocking};
use ridgeline_follower::Follower;
use ridgeline_metrics::Registry;
use ridgeline_proof::{Hash, Label, Member, Role, Time};
use ridgeline_registry_client::RegistryClient;

use crate::disk::Disk;
use crate::health::Standing;
use crate::intake::Intake;
use crate::limits::{DISK_HUNG_AFTER, PURGE_ROOM_BYTES_MAX};
use crate::metrics::Metrics;
use crate::quota::Unsynced;
use crate::scrubber::Suspects;
pub use crate::settings::Settings;
pub use crate::store::Outline;
use crate::store::Store;
#[cfg(feature = "testing")]
pub use crate::store::fuzzing;
use crate::under_way::UnderWay;

/// An origin. Clones share it.
#[derive(Clone)]
pub struct Origin(Replica);

/// What all of an origin's tasks share.
#[derive(Clone)]
struct Replica(Arc<Parts>);

struct Parts {
    follower: Follower,
    me: Member,
    group: Label,
    settings: Settings,
    store: Store,
    intake: Intake,
    unsynced: Unsynced,
    suspects: Suspects,
    /// The trees that repair is fetching.
    fetching: Mutex<HashSet<Hash>>,
    pull_links: pulling::Links,
    in_hand: purge::InHand,
    under_way: UnderWay,
    metrics: Metrics,
    standing: Mutex<Standing>,
    disk: Mutex<Disk>,
    purge_room: Mutex<SpareRoom>,
}

impl Origin {
    /// Opens or creates the store under `data_dir`, before `follower` is started. Blocks.
    pub fn open(
        follower: Follower,
        data_dir: &Path,
        settings: Settings,
        metrics: &mut Registry,
    ) -> io::Result<Self> {
        let me = follower.identity().member().and_then(|me| Some((me.clone(), me.group.clone()?)));
        let (me, group) = me.ok_or(io::Error::other("the credential names no origin group"))?;
        let folder = data_dir.join("store");
        let reserve_bytes = settings.reserve_mib.saturating_mul(1 << 20);
        let spare_bytes = PURGE_ROOM_BYTES_MAX.min(reserve_bytes / 2);
        let store = Store::open(&folder, reserve_bytes - spare_bytes);
        let store = store.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open {}: {error}", folder.display()))
        })?;
        follower.keep_entries_from(store.summary().cursor.size);
        let intake = Intake::new(settings.host_memory_bytes);
        let (unsynced, suspects, standing, disk) = Default::default();
        let metrics = Metrics::register(metrics);
        let parts = Parts {
            follower,
            me,
            group,
            settings,
            store,
            intake,
            unsynced,
            suspects,
            fetching: Mutex::default(),
            pull_links: Mutex::default(),
            in_hand: purge::InHand::default(),
            under_way: UnderWay::default(),
            metrics,
            standing,
            disk,
            purge_room: Mutex::new(SpareRoom::new(folder, spare_bytes)),
        };
        let replica = Replica(Arc::new(parts));
        replica.look_at_disk();
        replica.update_gauges();
        Ok(Self(replica))
    }

    /// Follows the catalogue, repairs, scrubs and collects, until it is dropped.
    pub async fn run(self) -> Infallible {
        let replica = &self.0;
        tokio::select! {
            biased;
            never = health::run(replica) => never,
            never = disk::run(replica) => never,
            never = indexer::run(replica) => never,
            never = repair::run(replica) => never,
            never = collector::run(replica) => never,
            never = handovers::run(replica) => never,
            never = holds::run(replica) => never,
            never = scrubber::run(replica) => never,
            never = scrubber::check_suspects(replica) => never,
            never = upgrade::run(replica) => never,
        }
    }

    /// Serves a publisher's upload link or a peer's repair link, and closes any other.
    pub async fn serve(self, link: Link) {
        let (replica, from) = (&self.0, link.remote());
        let served = match (link.purpose(), link.peer().clone()) {
            (Purpose::Upload, Peer::Publisher(key)) => session::serve(replica, link, key).await,
            (Purpose::Upload, Peer::Operator) => session::serve_operator(replica, link).await,
            (Purpose::Upload, Peer::Node(peer)) if peer.role == Role::Registry => {
                replica.follower.meet_replica(&peer);
                handovers::serve_leader(replica, link).await
            }
            (Purpose::Repair, Peer::Node(peer)) => supply::serve(replica, link, &peer).await,
            _ => Err(LinkError::Stranger),
        };
        let Err(error) = served else { return };
        tracing::debug!(%from, %error, "a link ended");
        match error {
            LinkError::Stranger => replica.metrics.refused("stranger"),
            LinkError::Malformed => replica.metrics.refused("malformed"),
            LinkError::TimedOut => replica.metrics.refused("stalled"),
            LinkError::Closed | LinkError::Io(_) => {}
        }
    }

    /// Whether the store works, and has been compared with a current catalogue. Trees that await
    /// repair are a metric, since the rest are served. Neither this nor the checks below wait for the disk.
    pub fn health(&self) -> Result<(), String> {
        self.0.health()
    }

    /// Whether it can take another tree. One that cannot still serves what it has.
    pub fn has_room(&self) -> Result<(), String> {
        match self.0.disk.lock().is_full {
            true => Err("its disk is full, so it takes no uploads or repairs".to_owned()),
            false => Ok(()),
        }
    }

    /// What is wrong with the store, if its disk has long been silent.
    pub fn disk_fault(&self, now: Time) -> Option<String> {
        let why = "the disk of its store hangs, so it takes no uploads or repairs";
        (now >= self.0.store.busy_since()? + DISK_HUNG_AFTER).then(|| why.to_owned())
    }

    /// Whether its peers can give it every tree that it lacks.
    pub fn can_be_whole(&self) -> Result<(), String> {
        if self.0.is_following_handover() {
            return Err("it reads the catalogue again, since names pass between groups".to_owned());
        }
        match self.0.metrics.origin_trees_unobtainable.get() {
            0 => Ok(()),
            count => Err(format!("it lacks {count} trees that no other origin gives it")),
        }
    }
}

impl Deref for Replica {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Replica {
    /// Starts disk work at once, off the runtime's threads.
    fn blocking<T, F>(&self, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> T + Send + 'static,
    {
        let replica = self.clone();
        blocking(move || work(&replica))
    }

    /// A client of the registry's replicas, as the latest view lists them.
    fn registry(&self) -> io::Result<RegistryClient> {
        let view = self.follower.view().ok_or(io::Error::other("the registry is not known yet"))?;
        let replicas = view.tables.serving_as(Role::Registry).flat_map(|it| it.addresses.publish);
        Ok(RegistryClient::new(self.follower.identity().clone(), replicas.collect()))
    }
}
