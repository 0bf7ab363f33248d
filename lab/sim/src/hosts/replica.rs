//! A registry replica as a host's program.

use std::path::Path;
use std::{fs, io};

use ridgeline_control::{Identity, Link};
use ridgeline_proof::testing::operator;
use ridgeline_proof::{Member, Role, Seating, SignedSeating};
use ridgeline_registry::simulated::SimulatedReplica;
use tokio::sync::mpsc::Sender;

use super::Program;

impl Program for SimulatedReplica {
    fn start(identity: Identity, disk: &Path, mut members: Vec<Member>) -> io::Result<Self> {
        let seating = SignedSeating::sign(&operator(), Seating::of(None, 1, &members));
        // The permit lies beside the disk, and outlives it. The first replica gets it once, and
        // from then on has seeds that name no other replica.
        let (permit, is_first) =
            (disk.with_file_name("permit"), identity.member() == members.first());
        if is_first && disk.parent().is_some_and(Path::exists) {
            members.retain(|seed| seed.role != Role::Registry || Some(seed) == identity.member());
        } else if is_first {
            fs::create_dir_all(disk)?;
            fs::write(&permit, "")?;
        }
        Self::start(identity, disk, members, Some(seating), permit)
    }

    fn ports(&self) -> [Sender<Link>; 2] {
        [self.control.clone(), self.publish.clone()]
    }

    fn health(&self) -> Result<(), String> {
        self.health()
    }
}
