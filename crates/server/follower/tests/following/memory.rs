//! What a node has learned of replicas and revocations outlives crashes and eras.

use std::path::Path;

use ridgeline_proof::testing::{member, secret};
use ridgeline_proof::{Member, Role, Standing, Time};
use ridgeline_wire::Refusal;
use tempfile::TempDir;

use crate::scene::{Child, Parent, Registry, edge, key, scratch, within};

/// What a crash at this moment would leave of a node's folder, but for its catalogue.
pub fn after_a_crash(folder: &Path) -> TempDir {
    let copy = scratch();
    for file in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        // Folders and files that are being replaced are left out.
        let _ = std::fs::copy(file.path(), copy.path().join(file.file_name()));
    }
    copy
}

pub fn era_of(child: &Child) -> Option<u64> {
    child.view().map(|view| view.bulletin.era)
}

/// The operator replaces a replica's record. Whoever has its old folder then recovers it.
async fn a_former_replica_takes_over_no_node(replace: fn(Member) -> Member) {
    let (registry, stolen) = (Registry::new(), Registry::new());
    let former = member("registry-1", Role::Registry, ([127, 0, 0, 1], 1).into());
    registry.list(&former);
    let core = Parent::start("core-0", Role::Core, &registry).await;
    let folder = scratch();
    let child = Child::start(&edge(), folder.path(), [&core.member]);
    assert!(within(20, || child.caught_up()).await);
    stolen.change().signer = former.clone();
    stolen.restore(registry.change().tables.clone());
    let record = Member { serial: 2, ..replace(former.clone()) };
    registry.list(&record);
    let knows =
        || child.view().is_some_and(|it| it.tables.members.get(&record.id) == Some(&record));
    assert!(within(20, knows).await);
    core.follow(&stolen);
    assert!(!within(2, || era_of(&child) != Some(1)).await);

    let left = after_a_crash(folder.path());
    drop(child);
    let child = Child::start(&edge(), left.path(), [&core.member]);
    assert!(!within(2, || era_of(&child).is_some()).await);

    // The operator restores a backup from before the change, on a replica in good standing.
    stolen.change().signer = registry.change().signer.clone();
    assert!(within(20, || child.caught_up()).await);
    let (restored, backup) = (era_of(&child), stolen.change().tables.clone());
    stolen.change().signer = former;
    stolen.restore(backup);
    assert!(!within(2, || era_of(&child) != restored).await);
}

#[tokio::test]
async fn an_expelled_replica_is_followed_in_no_era() {
    a_former_replica_takes_over_no_node(|it| Member { standing: Standing::Expelled, ..it }).await;
}

#[tokio::test]
async fn a_replicas_old_key_is_followed_in_no_era() {
    a_former_replica_takes_over_no_node(|it| Member { key: secret("new").public(), ..it }).await;
}

#[tokio::test]
async fn a_revocation_is_on_disk_by_the_time_that_it_extends_the_lease() {
    let registry = Registry::new();
    let core = Parent::start("core-0", Role::Core, &registry).await;
    let folder = scratch();
    let child = Child::start(&edge(), folder.path(), [&core.member]);
    assert!(within(20, || child.caught_up()).await);
    let before = registry.change().tables.clone();
    registry.change().tables.keys = before.keys.with(key().revoked_row()).unwrap();
    let is_refused =
        |child: &Child| child.may_use(Time::now(), key().row.id) == Err(Refusal::Revoked);
    assert!(within(20, || is_refused(&child)).await);
    let drawn = child.view().unwrap().drawn;
    assert!(within(20, || child.leased(lapse(drawn))).await);
    let left = after_a_crash(folder.path());
    drop(child);

    registry.restore(before);
    let child = Child::start(&edge(), left.path(), [&core.member]);
    assert!(within(20, || child.caught_up()).await);
    assert!(is_refused(&child));
}

/// The reading of [`Time::now`] at which a lease from `drawn` ends.
fn lapse(drawn: Time) -> Time {
    let now = Time::now();
    now + (drawn + ridgeline_proof::limits::LEASE - now.counting_pauses())
}
