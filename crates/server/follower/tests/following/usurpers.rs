//! A node that meets whoever has stolen a replica, and runs a changed program with its key.

use std::path::Path;

use ridgeline_proof::testing::{replica, seating, secret};
use ridgeline_proof::{KeyRow, Member, Revocation, SignedSeating, Standing, Time, era};
use ridgeline_wire::Refusal;
use tempfile::TempDir;

use crate::memory::{after_a_crash, era_of};
use crate::scene::{Child, Parent, Registry, edge, key, scratch, two_cores, within};

const STOLEN: usize = 1;

fn first_seats() -> SignedSeating {
    seating(1, 1, &[0, 1, 2])
}

/// The node prefers the parent that speaks for the stolen replica.
struct Theft {
    registry: Registry,
    stolen: Registry,
    thief: Parent,
    honest: Parent,
    folder: TempDir,
}

impl Theft {
    /// The node has followed the true registry and is stopped. The thief has made up entries since.
    async fn new() -> Self {
        let registry = Registry::new();
        registry.change().seats = Some((first_seats(), vec![2]));
        (0..3).for_each(|at| registry.list(&replica(at)));
        registry.list(&edge());
        let [thief, honest] = two_cores(&registry).await;
        let theft = Self { registry, stolen: Registry::new(), thief, honest, folder: scratch() };
        let child = theft.start(theft.folder.path());
        assert!(within(20, || child.caught_up()).await);
        child.leave_folder();
        drop(child);

        let tables = theft.registry.change().tables.clone();
        theft.stolen.publish(10..100);
        let mut lie = theft.stolen.change();
        lie.signer = replica(STOLEN);
        lie.seats = Some((first_seats(), Vec::new()));
        lie.tables = tables;
        lie.sequence = 1 << 60;
        drop(lie);
        theft.thief.follow(&theft.stolen);
        theft.honest.conduct().refuses_rounds = true;
        theft
    }

    /// The operator expels the replica, and revokes a key.
    fn answer(&self) {
        self.registry.list(&Member { serial: 2, standing: Standing::Expelled, ..replica(STOLEN) });
        self.registry.publish(0..3);
        let mut state = self.registry.change();
        state.seats = Some((seating(1, 2, &[0, 2]), vec![2]));
        state.tables.keys = state.tables.keys.with(key().revoked_row()).unwrap();
    }

    fn start(&self, folder: &Path) -> Child {
        Child::start(&edge(), folder, [&self.thief.member, &self.honest.member])
    }

    /// The node takes nothing while it can ask only the thief, and then follows the registry.
    async fn assert_that_it_waits(&self, child: &Child) {
        assert!(!within(3, || child.view().is_some()).await, "it follows the thief");
        self.honest.conduct().refuses_rounds = false;
        assert!(within(30, || follows(child, &self.registry)).await);
        assert_eq!(child.may_use(Time::now(), key().row.id), Err(Refusal::Revoked));
    }
}

fn follows(child: &Child, registry: &Registry) -> bool {
    let state = registry.change();
    era_of(child) == Some(state.era)
        && child.catalogue().current().head() == state.catalogue.head()
        && child.caught_up()
}

#[tokio::test]
async fn a_node_that_missed_an_expulsion_and_can_ask_only_that_replica_waits() {
    let lies: [fn(&Registry); 4] = [
        |stolen| stolen.change().is_certified = false,
        |stolen| stolen.change().seats = Some((first_seats(), vec![STOLEN])),
        |stolen| stolen.change().era = era::after(1, 0),
        |stolen| {
            let mut lie = stolen.change();
            lie.era = era::after(1, 0);
            lie.is_certified = false;
        },
    ];
    for lie in lies {
        let theft = Theft::new().await;
        theft.answer();
        lie(&theft.stolen);
        theft.assert_that_it_waits(&theft.start(theft.folder.path())).await;
    }
}

#[tokio::test]
async fn a_node_returns_from_a_thief_that_made_up_only_entries() {
    let theft = Theft::new().await;
    let child = theft.start(theft.folder.path());
    assert!(!within(2, || child.view().is_some()).await);
    theft.answer();
    theft.assert_that_it_waits(&child).await;
}

#[tokio::test]
async fn a_node_with_an_empty_disk_goes_by_the_seats_in_its_folder() {
    let theft = Theft::new().await;
    theft.answer();
    theft.stolen.change().is_certified = false;
    theft.thief.conduct().refuses_rounds = true;
    let empty = scratch();
    let child = theft.start(empty.path());
    child.require(&first_seats());
    theft.thief.conduct().refuses_rounds = false;
    theft.assert_that_it_waits(&child).await;
}

#[tokio::test]
async fn a_quorum_of_former_seats_is_refused_also_after_a_crash() {
    let theft = Theft::new().await;
    theft.answer();
    theft.honest.conduct().refuses_rounds = false;
    let child = theft.start(theft.folder.path());
    assert!(within(20, || follows(&child, &theft.registry)).await);
    let left = after_a_crash(theft.folder.path());
    drop(child);

    theft.stolen.change().seats = Some((first_seats(), vec![2]));
    theft.honest.conduct().refuses_rounds = true;
    theft.assert_that_it_waits(&theft.start(left.path())).await;
}

#[tokio::test]
async fn without_seats_no_replicas_word_begins_an_era_or_outlasts_its_expulsion() {
    let registry = Registry::new();
    registry.change().is_certified = false;
    let [core, _] = two_cores(&registry).await;
    let expelled = Member { serial: 2, standing: Standing::Expelled, ..replica(STOLEN) };
    registry.list(&expelled);
    let child = Child::empty(&edge(), [&core.member]);
    assert!(within(20, || follows(&child, &registry)).await);

    let lie = {
        let mut state = registry.change();
        state.signer = replica(STOLEN);
        state.sequence
    };
    assert!(!within(2, || child.view().unwrap().bulletin.sequence >= lie).await);
    let tables = registry.change().tables.clone();
    registry.restore(tables);
    registry.change().signer = replica(0);
    assert!(!within(2, || era_of(&child) != Some(1)).await);
    registry.change().is_certified = true;
    assert!(within(20, || follows(&child, &registry)).await);
}

#[tokio::test]
async fn no_node_follows_a_registry_that_has_lost_state_before_it_is_restored() {
    let theft = Theft::new().await;
    theft.stolen.change().seats = Some((first_seats(), vec![2]));
    theft.stolen.change().sequence = theft.registry.change().sequence + 10;
    let child = theft.start(theft.folder.path());
    assert!(within(20, || follows(&child, &theft.stolen)).await);
    drop(child);

    theft.answer();
    theft.thief.conduct().refuses_rounds = true;
    theft.honest.conduct().refuses_rounds = false;
    let child = theft.start(theft.folder.path());
    assert!(!within(4, || child.view().is_some()).await);
    theft.registry.publish(3..123);
    theft.registry.change().sequence += 200;
    assert!(!within(14, || child.caught_up()).await, "it follows one that has outgrown its own");

    let tables = theft.registry.change().tables.clone();
    theft.registry.change().seats = Some((seating(era::after(1, 0), 3, &[0, 2]), vec![2]));
    theft.registry.restore(tables);
    assert!(within(20, || follows(&child, &theft.registry)).await);
}

#[tokio::test]
async fn a_revocation_that_no_key_signed_is_not_kept() {
    let registry = Registry::new();
    let [core, _] = two_cores(&registry).await;
    let before = registry.change().tables.clone();
    let revocation = Some(secret("registry-0").sign(&Revocation { key: key().row.id }));
    registry.change().tables.keys = before.keys.with(KeyRow { revocation, ..key().row }).unwrap();
    let child = Child::empty(&edge(), [&core.member]);
    assert!(within(20, || follows(&child, &registry)).await);
    assert!(child.may_use(Time::now(), key().row.id).is_err());
    registry.restore(before);
    assert!(within(20, || child.may_use(Time::now(), key().row.id).is_ok()).await);
}

#[tokio::test]
async fn without_seats_a_restarted_node_follows_no_expelled_replica_and_no_old_key() {
    let expelled = Member { serial: 2, standing: Standing::Expelled, ..replica(STOLEN) };
    let rotated = Member { serial: 2, key: secret("new").public(), ..replica(STOLEN) };
    for ended in [expelled, rotated] {
        let registry = Registry::new();
        registry.change().is_certified = false;
        [replica(0), ended, edge()].iter().for_each(|member| registry.list(member));
        let [parent, _other] = two_cores(&registry).await;
        let folder = scratch();
        let child = Child::start(&edge(), folder.path(), [&parent.member]);
        assert!(within(20, || child.caught_up()).await);
        assert!(child.view().unwrap().seating.is_none());
        assert!(within(20, || folder.path().join("replicas").exists()).await);
        child.leave_folder();
        drop(child);

        registry.change().signer = replica(STOLEN);
        let child = Child::start(&edge(), folder.path(), [&parent.member]);
        assert!(!within(3, || child.view().is_some()).await, "it follows the thief");
        registry.change().signer = replica(0);
        assert!(within(30, || child.caught_up()).await);
    }
}
