//! An origin and its follower as a host's program. It has no relay engine: reads go to its store.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ridgeline_control::{Identity, Link, Listener};
use ridgeline_follower::{Follower, Observer};
use ridgeline_metrics::Registry;
use ridgeline_origin::{Origin, Settings};
use ridgeline_proof::catalogue::Entry;
use ridgeline_proof::{KeyId, Member, Role};
use tokio::sync::mpsc::Sender;

use super::Program;

/// Longer than the collector takes, so that a tree which is deleted during its hold is missed.
pub const HOLD: Duration = Duration::from_secs(6);

const ABANDON_AFTER: Duration = Duration::from_secs(4);

pub struct SimulatedOrigin {
    pub origin: Origin,
    port: Sender<Link>,
}

impl Program for SimulatedOrigin {
    fn start(identity: Identity, disk: &Path, members: Vec<Member>) -> io::Result<Self> {
        let replicas = members.iter().filter(|member| member.role == Role::Registry);
        let seeds = replicas.map(|replica| replica.addresses.control).collect();
        let address = identity.member().expect("it is a node").addresses.control;
        let settings = Settings {
            reserve_mib: 0,
            hold_seconds: HOLD.as_secs(),
            abandon_after_seconds: ABANDON_AFTER.as_secs(),
            ..Settings::default()
        };
        std::fs::create_dir_all(disk)?;
        let metrics = &mut Registry::default();
        let follower = Follower::open(identity, disk, seeds, metrics)?;
        let origin = Origin::open(follower.clone(), disk, settings, metrics)?;
        follower.start(Arc::new(NoCache))?;
        tokio::spawn(origin.clone().run());
        let ((port, mut listener), server) = (Listener::simulated(address), origin.clone());
        tokio::spawn(async move {
            loop {
                tokio::spawn(server.clone().serve(listener.accept().await));
            }
        });
        Ok(Self { origin, port })
    }

    fn ports(&self) -> [Sender<Link>; 2] {
        [self.port.clone(), self.port.clone()]
    }

    fn health(&self) -> Result<(), String> {
        self.origin.health()
    }
}

pub struct NoCache;

impl Observer for NoCache {
    fn revoked(&self, _: &[KeyId]) {}

    fn appended(&self, _: &[Entry]) {}

    fn rewound(&self) {}
}
