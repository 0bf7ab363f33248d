//! Whole nodes with only their sockets, threads and time replaced.
//!
//! Every host has a runtime of its own with a paused clock, and they take turns on one thread.

mod host;
mod origin;
mod replica;
mod wires;

use std::path::Path;
use std::time::Duration;

use ridgeline_control::simulated::set_dialler;
use ridgeline_control::{Credential, Identity};
use ridgeline_durable::SINGLE_THREADED;
use ridgeline_durable::seal::SIMULATED_MEMORY;
use ridgeline_proof::testing::{TestKey, member, operator, secret};
use ridgeline_proof::{Member, Role, Time};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tracing::subscriber::{DefaultGuard, NoSubscriber, set_default};

pub use self::host::{Host, Program};
pub use self::origin::{HOLD, NoCache, SimulatedOrigin};
pub use self::wires::{Cut, Wires};

/// How far one host's clock runs before the next host's turn.
pub const TICK: Duration = Duration::from_millis(4);

/// Keeps all of one run on this thread, until it is dropped.
pub struct Isolation {
    disks: TempDir,
    /// The nodes' own logs would carry the real time, and mix with those of other seeds.
    _quiet: DefaultGuard,
}

impl Isolation {
    pub fn begin(seed: u64) -> Self {
        // Syncs cost nothing in memory.
        let disks = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
        let disks = disks.expect("there is a folder for temporary files");
        fastrand::seed(seed);
        SINGLE_THREADED.set(true);
        SIMULATED_MEMORY.set(Some(disks.path().to_owned()));
        Self { disks, _quiet: set_default(NoSubscriber::new()) }
    }

    pub fn disks(&self) -> &Path {
        self.disks.path()
    }
}

impl Drop for Isolation {
    fn drop(&mut self) {
        set_dialler(None);
        Time::simulate(None);
        SINGLE_THREADED.set(false);
        SIMULATED_MEMORY.set(None);
    }
}

pub fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().expect("it has no I/O")
}

/// Runs a runtime's tasks while its clock moves on by `span`.
pub fn run_for(runtime: &Runtime, span: Duration) {
    runtime.block_on(async { tokio::time::sleep(span).await });
}

/// A record for each of these roles and numbers, at an address of its own.
pub fn members(nodes: impl Iterator<Item = (Role, usize)>) -> Vec<Member> {
    let record = |((role, number), host): (_, u8)| {
        let mut member = member(&format!("{role}-{number}"), role, ([127, 0, 0, host], 1).into());
        member.addresses.publish = Some(([127, 0, 0, host], 2).into());
        member
    };
    nodes.zip(1..).map(record).collect()
}

pub fn identity(member: &Member) -> Identity {
    let credential = Credential::Node(operator().sign(member));
    Identity::new(operator().public(), secret(member.id.as_str()), credential).expect("just signed")
}

pub fn publisher_identity(key: &TestKey) -> Identity {
    let credential = Credential::Publisher(key.row.grant.clone());
    Identity::new(operator().public(), key.secret.clone(), credential).expect("it is granted")
}

/// A span drawn from the seed.
pub fn millis(range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(fastrand::u64(range))
}

#[cfg(test)]
mod tests {
    use std::{fs, thread};

    use ridgeline_durable::seal::Seal;

    use super::*;

    #[test]
    fn no_node_outside_a_run_breaks_the_seal_of_a_disk_that_is_being_put_back() {
        let isolation = Isolation::begin(0);
        let disk = isolation.disks().join("disk");
        let stamps = [[1; 16]; 2];
        fs::create_dir(&disk).unwrap();
        let (mut seal, _) = Seal::open(&disk, stamps).unwrap();
        seal.set(Some([1, 2]), stamps[1]).unwrap();

        fs::remove_dir(&disk).unwrap();
        let start_elsewhere = move || Seal::open(tempfile::tempdir()?.path(), stamps);
        thread::spawn(start_elsewhere).join().unwrap().unwrap();
        fs::create_dir(&disk).unwrap();
        assert_eq!(Seal::open(&disk, stamps).unwrap().1, Some([1, 2]));
    }
}
