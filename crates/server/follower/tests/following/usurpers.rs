//! A node that was away when a replica was replaced, and meets whoever has that replica's folder.

use std::path::Path;

use ridgeline_proof::testing::{member, secret};
use ridgeline_proof::{KeyRow, Member, Revocation, Role, Standing, Time};
use ridgeline_wire::Refusal;
use tempfile::TempDir;

use crate::memory::{after_a_crash, era_of};
use crate::scene::{Child, Parent, Registry, edge, key, scratch, two_cores, within};

/// The node prefers the parent that speaks for the stolen replica.
struct Theft {
    registry: Registry,
    stolen: Registry,
    former: Member,
    thief: Parent,
    honest: Parent,
    folder: TempDir,
}

impl Theft {
    /// The thief has recovered the replica, which the operator has yet to replace.
    async fn new(has_old_disk: bool) -> Self {
        let (registry, stolen) = (Registry::new(), Registry::new());
        let former = member("registry-1", Role::Registry, ([127, 0, 0, 1], 1).into());
        registry.list(&former);
        registry.list(&edge());
        let ([thief, honest], folder) = (two_cores(&registry).await, scratch());
        let it = Self { registry, stolen, former, thief, honest, folder };
        if has_old_disk {
            let child = it.start(it.folder.path());
            assert!(within(20, || child.caught_up()).await);
        }
        it.stolen.change().signer = it.former.clone();
        it.stolen.restore(it.registry.change().tables.clone());
        it.stolen.publish(10..15);
        it.thief.follow(&it.stolen);
        it
    }

    /// The operator replaces the replica's record, and revokes a key.
    fn answer(&self, replace: fn(Member) -> Member) {
        self.registry.change_replica(&Member { serial: 2, ..replace(self.former.clone()) });
        self.registry.publish(0..3);
        let tables = &mut self.registry.change().tables;
        tables.keys = tables.keys.with(key().revoked_row()).unwrap();
    }

    fn start(&self, folder: &Path) -> Child {
        Child::start(&edge(), folder, [&self.thief.member, &self.honest.member])
    }

    /// A node that has followed the thief, since its other parent was away.
    async fn misled(&self) -> Child {
        self.honest.conduct().refuses_rounds = true;
        let child = self.start(self.folder.path());
        assert!(within(20, || follows(&child, &self.stolen)).await);
        child
    }

    /// The node has followed a thief that lists the honest replica as expelled, and the thief is gone.
    async fn with_a_false_record() -> Self {
        let theft = Theft::new(true).await;
        theft.answer(expel);
        let honest = theft.registry.change().signer.clone();
        theft.stolen.list(&Member { serial: honest.serial + 1, ..expel(honest) });
        theft.misled().await.leave_folder();

        theft.thief.conduct().refuses_rounds = true;
        theft.honest.conduct().refuses_rounds = false;
        theft
    }

    async fn assert_that_it_returns(&self, child: &Child) {
        self.honest.conduct().refuses_rounds = false;
        assert!(within(30, || follows(child, &self.registry)).await, "it stays with the thief");
        assert_eq!(child.may_use(Time::now(), key().row.id), Err(Refusal::Revoked));
    }
}

fn follows(child: &Child, registry: &Registry) -> bool {
    let state = registry.change();
    era_of(child) == Some(state.era)
        && child.catalogue().current().head() == state.catalogue.head()
        && child.caught_up()
}

fn expel(record: Member) -> Member {
    Member { standing: Standing::Expelled, ..record }
}

#[tokio::test]
async fn a_node_that_missed_an_expulsion_asks_the_others_before_it_follows_a_recovery() {
    for has_old_disk in [true, false] {
        let theft = Theft::new(has_old_disk).await;
        theft.answer(expel);
        let child = theft.start(theft.folder.path());
        assert_eq!(child.first_view().await.bulletin.era, 1);
    }
}

#[tokio::test]
async fn a_node_that_could_ask_only_an_expelled_replica_returns_to_the_true_registry() {
    let theft = Theft::new(true).await;
    theft.answer(expel);
    let child = theft.misled().await;
    // A second recovery does not hide the way back.
    let tables = theft.stolen.change().tables.clone();
    theft.stolen.restore(tables);
    assert!(within(20, || follows(&child, &theft.stolen)).await);
    theft.assert_that_it_returns(&child).await;

    theft.honest.conduct().refuses_rounds = true;
    assert!(!within(2, || era_of(&child) != Some(1)).await);
}

#[tokio::test]
async fn a_node_that_followed_a_replicas_old_key_returns_after_a_crash_with_the_thief_gone() {
    let theft = Theft::new(false).await;
    theft.answer(|it| Member { key: secret("new").public(), ..it });
    let child = theft.misled().await;
    child.leave_folder();
    let left = after_a_crash(theft.folder.path());
    drop(child);
    theft.thief.conduct().refuses_rounds = true;
    theft.assert_that_it_returns(&theft.start(left.path())).await;
}

#[tokio::test]
async fn a_node_leaves_an_expelled_replica_for_the_operators_later_recovery() {
    let theft = Theft::new(true).await;
    let child = theft.misled().await;
    theft.answer(expel);
    theft.registry.change().era = theft.stolen.change().era + 1;
    theft.assert_that_it_returns(&child).await;
}

#[tokio::test]
async fn an_empty_node_leaves_a_registry_that_an_expelled_replica_has_founded() {
    let theft = Theft::new(false).await;
    theft.answer(expel);
    theft.stolen.change().era = 2;
    theft.stolen.change().tables = Default::default();
    theft.stolen.list(&theft.former);
    theft.assert_that_it_returns(&theft.misled().await).await;
}

#[tokio::test]
async fn no_node_leaves_an_era_that_a_replica_in_good_standing_has_signed() {
    let theft = Theft::new(false).await;
    let good = member("registry-2", Role::Registry, ([127, 0, 0, 1], 2).into());
    theft.stolen.change().signer = good;
    let child = theft.misled().await;
    let (era, sequence) = {
        let mut state = theft.stolen.change();
        state.signer = theft.former.clone();
        (state.era, state.sequence)
    };
    assert!(within(20, || child.view().unwrap().bulletin.sequence >= sequence).await);

    // The registry that the restore has replaced is still running.
    theft.answer(expel);
    theft.honest.conduct().refuses_rounds = false;
    theft.thief.conduct().refuses_rounds = true;
    assert!(!within(5, || era_of(&child) != Some(era)).await);
}

#[tokio::test]
async fn a_thiefs_false_revocation_is_forgotten_with_the_thief() {
    let theft = Theft::new(true).await;
    theft.registry.list(&Member { serial: 2, ..expel(theft.former.clone()) });
    let revocation = Some(secret("registry-1").sign(&Revocation { key: key().row.id }));
    let keys = theft.stolen.change().tables.keys.with(KeyRow { revocation, ..key().row });
    theft.stolen.change().tables.keys = keys.unwrap();
    let child = theft.misled().await;
    assert!(child.may_use(Time::now(), key().row.id).is_err());

    theft.honest.conduct().refuses_rounds = false;
    assert!(within(30, || follows(&child, &theft.registry)).await);
    assert!(within(10, || child.may_use(Time::now(), key().row.id).is_ok()).await);
}

/// The mirror image of [`a_thiefs_false_record_of_an_honest_replica_does_not_lock_it_out`].
#[tokio::test]
async fn an_expelled_replica_gains_nothing_by_listing_the_honest_one_as_expelled() {
    let theft = Theft::new(false).await;
    theft.answer(expel);
    theft.thief.conduct().refuses_rounds = true;
    let child = theft.start(theft.folder.path());
    assert!(within(20, || follows(&child, &theft.registry)).await);
    child.leave_folder();
    drop(child);

    let honest = theft.registry.change().signer.clone();
    let lie = Member { serial: honest.serial + 1, ..expel(honest) };
    theft.stolen.list(&lie);
    theft.stolen.change().signed.push(secret("registry-1").sign(&lie));
    theft.honest.conduct().refuses_rounds = true;
    theft.thief.conduct().refuses_rounds = false;
    let child = theft.start(theft.folder.path());
    assert!(!within(5, || era_of(&child).is_some()).await);
}

#[tokio::test]
#[should_panic(expected = "known issue: a node that can ask only an expelled replica follows it")]
async fn a_node_that_missed_an_expulsion_and_can_ask_only_that_replica_waits() {
    let theft = Theft::new(true).await;
    theft.answer(expel);
    theft.honest.conduct().refuses_rounds = true;
    let child = theft.start(theft.folder.path());
    let is_misled = within(20, || child.caught_up()).await;
    assert!(!is_misled, "known issue: a node that can ask only an expelled replica follows it");
}

#[tokio::test]
async fn a_thiefs_false_record_of_an_honest_replica_does_not_lock_it_out() {
    let theft = Theft::with_a_false_record().await;
    let child = theft.start(theft.folder.path());
    assert!(within(10, || follows(&child, &theft.registry)).await);
    assert_eq!(child.may_use(Time::now(), key().row.id), Err(Refusal::Revoked));
}

/// A thief that stays in the true era, and goes on answering.
async fn a_node_returns_from_a_thief(
    replace: fn(Member) -> Member,
    lie: fn(&Theft),
    crashes: bool,
) {
    let theft = Theft::new(true).await;
    theft.stolen.change().era = 1;
    lie(&theft);
    let mut child = theft.misled().await;
    theft.answer(replace);
    theft.registry.publish(3..8);
    if crashes {
        child.leave_folder();
        drop(child);
        child = theft.start(theft.folder.path());
    }
    theft.honest.conduct().refuses_rounds = false;
    // The node may ask the thief for the operator's word first.
    assert!(within(90, || follows(&child, &theft.registry)).await, "it stays with the thief");
    assert_eq!(child.may_use(Time::now(), key().row.id), Err(Refusal::Revoked));

    drop(child);
    let child = theft.start(theft.folder.path());
    assert!(within(20, || follows(&child, &theft.registry)).await, "it has kept a lie");
}

fn list_as_expelled(theft: &Theft) {
    let honest = theft.registry.change().signer.clone();
    theft.registry.list(&honest);
    theft.stolen.list(&Member { serial: u64::MAX, ..expel(honest) });
}

fn run_far_ahead(theft: &Theft) {
    list_as_expelled(theft);
    theft.stolen.publish(15..100);
    theft.stolen.change().sequence += 1 << 60;
}

#[tokio::test]
async fn a_node_returns_from_a_running_thief_that_has_set_its_mark() {
    a_node_returns_from_a_thief(expel, run_far_ahead, false).await;
}

#[tokio::test]
async fn a_restarted_node_returns_from_a_replicas_old_key_that_has_set_its_mark() {
    let rotate = |it| Member { key: secret("new").public(), ..it };
    a_node_returns_from_a_thief(rotate, run_far_ahead, true).await;
}

#[tokio::test]
async fn a_node_drops_a_thiefs_entries_though_the_registry_has_more() {
    let lie = |theft: &Theft| {
        list_as_expelled(theft);
        theft.stolen.change().sequence = theft.registry.change().sequence;
    };
    a_node_returns_from_a_thief(expel, lie, false).await;
}

/// The node has followed one replica, which the operator expels from a registry that lacks its entries.
/// Either that replica made them up, or the registry has lost them.
/// It also lacks a third replica's rotation, whose signature never reached the node.
async fn after_an_expulsion_from_a_registry_that_lacks_entries() -> Theft {
    let theft = Theft::new(true).await;
    let third = member("registry-2", Role::Registry, ([127, 0, 0, 1], 2).into());
    let signer = theft.registry.change().signer.clone();
    for record in [&signer, &third] {
        theft.registry.list(record);
    }
    theft.stolen.list(&signer);
    theft.stolen.list(&Member { key: secret("new").public(), serial: 2, ..third });
    let sequence = theft.registry.change().sequence;
    theft.stolen.change().era = 1;
    theft.stolen.change().sequence = sequence + 10;
    drop(theft.misled().await);
    theft.answer(expel);
    theft.thief.conduct().refuses_rounds = true;
    theft.honest.conduct().refuses_rounds = false;
    theft
}

#[tokio::test]
async fn an_ordinary_expulsion_makes_no_node_follow_a_registry_that_has_lost_state() {
    let theft = after_an_expulsion_from_a_registry_that_lacks_entries().await;
    let child = theft.start(theft.folder.path());
    assert!(!within(6, || child.view().is_some()).await);
    theft.registry.publish(3..23);
    theft.registry.change().sequence += 20;
    assert!(!within(14, || child.caught_up()).await, "it follows one that has outgrown its own");

    let tables = theft.registry.change().tables.clone();
    theft.registry.restore(tables);
    assert!(within(20, || follows(&child, &theft.registry)).await);
}

#[tokio::test]
async fn a_node_that_a_false_mark_has_locked_out_returns_without_its_file() {
    let theft = after_an_expulsion_from_a_registry_that_lacks_entries().await;
    std::fs::remove_file(theft.folder.path().join("follower")).unwrap();
    theft.assert_that_it_returns(&theft.start(theft.folder.path())).await;
}

/// The mirror image of [`an_ordinary_expulsion_makes_no_node_follow_a_registry_that_has_lost_state`].
#[tokio::test]
#[should_panic(expected = "known issue: a thief's false progress lasts until a recovery")]
async fn a_node_returns_from_a_thief_that_made_up_only_entries() {
    let theft = after_an_expulsion_from_a_registry_that_lacks_entries().await;
    let child = theft.start(theft.folder.path());
    let is_back = within(10, || follows(&child, &theft.registry)).await;
    assert!(is_back, "known issue: a thief's false progress lasts until a recovery");
}

#[tokio::test]
async fn the_operators_word_reaches_an_edge_through_a_core() {
    let (registry, stolen) = (Registry::new(), Registry::new());
    let replica = Parent::start("registry-0", Role::Registry, &registry).await;
    let former = member("registry-1", Role::Registry, ([127, 0, 0, 1], 1).into());
    let (_core, core) = Child::core(&registry, &replica).await;
    let edge = Child::empty(&edge(), [&core]);
    assert!(within(20, || follows(&edge, &registry)).await);

    stolen.change().signer = former.clone();
    stolen.restore(registry.change().tables.clone());
    stolen.list(&Member { serial: 2, ..expel(replica.member.clone()) });
    replica.follow(&stolen);
    assert!(within(30, || follows(&edge, &stolen)).await);
    registry.change_replica(&Member { serial: 2, ..expel(former) });
    replica.follow(&registry);
    assert!(within(60, || follows(&edge, &registry)).await);
}

/// Both were expelled, the first by a version that kept no signature. Its thief has the second's.
#[tokio::test]
async fn a_retired_replicas_word_still_keeps_out_a_thief() {
    let theft = Theft::new(false).await;
    theft.registry.list(&Member { serial: 2, ..expel(theft.former.clone()) });
    theft.thief.conduct().refuses_rounds = true;
    let child = theft.start(theft.folder.path());
    assert!(within(20, || follows(&child, &theft.registry)).await);
    let next = member("registry-2", Role::Registry, ([127, 0, 0, 1], 2).into());
    let retired = std::mem::replace(&mut theft.registry.change().signer, next);
    let retired = Member { serial: 2, ..expel(retired) };
    theft.registry.change_replica(&retired);
    let sequence = theft.registry.change().sequence;
    assert!(within(20, || child.view().unwrap().bulletin.sequence >= sequence).await);
    drop(child);

    theft.stolen.change_replica(&retired);
    theft.honest.conduct().refuses_rounds = true;
    theft.thief.conduct().refuses_rounds = false;
    let child = theft.start(theft.folder.path());
    assert!(!within(8, || era_of(&child).is_some()).await);
}
