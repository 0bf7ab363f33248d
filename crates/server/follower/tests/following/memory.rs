//! What a node has learned of revocations outlives crashes and eras.

use std::path::Path;

use ridgeline_proof::{Role, Time};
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
