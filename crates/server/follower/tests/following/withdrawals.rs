//! An edge that gets no pages still learns which names are withdrawn, and only from the registry.

use std::sync::atomic::Ordering;
use std::time::Duration;

use ridgeline_proof::limits::LEASE;
use ridgeline_proof::testing::{member, name, seating};
use ridgeline_proof::{Member, Role, Standing, Time};

use crate::scene::{Child, Parent, Registry, edge, two_cores, within};

const FOR_EVER: Duration = Duration::from_secs(3600);

fn will_withdraw(edge: &Child, number: u64) -> bool {
    edge.will_withdraw(name(&format!("/fern/{number}")).id())
}

/// A replica that sends no more pages, and a core and an edge that have the names before that.
async fn stalled_after_ten_names() -> (Registry, Parent, Child, Child) {
    let registry = Registry::new();
    let replica = Parent::start("registry-0", Role::Registry, &registry).await;
    let (core, record) = Child::core(&registry, &replica).await;
    registry.publish(0..10);
    let edge = Child::empty(&edge(), [&record]);
    assert!(within(20, || edge.caught_up()).await);
    replica.conduct().page_delay = FOR_EVER;
    (registry, replica, core, edge)
}

#[tokio::test]
async fn withdrawals_pass_a_core_that_is_behind_too_however_many_they_are() {
    let (registry, replica, _core, edge) = stalled_after_ten_names().await;
    registry.publish(10..20_000);
    registry.retire(1..10_000);
    let too_late = Time::now() + LEASE;
    assert!(within(20, || edge.knows_withdrawals(too_late)).await);
    assert!(!edge.is_current(too_late));
    assert!((0..20_000).all(|it| will_withdraw(&edge, it) == (1..10_000).contains(&it)));

    replica.conduct().page_delay = Duration::ZERO;
    assert!(within(30, || edge.caught_up()).await);
    assert!(!will_withdraw(&edge, 1));
}

#[tokio::test]
async fn those_of_another_catalogue_or_of_a_former_replica_are_not_believed() {
    let (registry, other, stolen) = (Registry::new(), Registry::new(), Registry::new());
    let former = member("registry-1", Role::Registry, ([127, 0, 0, 1], 1).into());
    registry.list(&Member { standing: Standing::Expelled, serial: 2, ..former.clone() });
    stolen.change().signer = former;
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    assert!(within(20, || edge.caught_up()).await);

    for (core, teller) in cores.iter().zip([&other, &stolen]) {
        core.conduct().page_delay = FOR_EVER;
        core.take_withdrawals_from(teller);
    }
    other.publish(0..1);
    stolen.retire(0..1);
    registry.retire(0..1);
    let too_late = Time::now() + LEASE;
    assert!(!within(3, || edge.knows_withdrawals(too_late)).await);

    cores[1].take_withdrawals_from(&registry);
    assert!(within(20, || edge.knows_withdrawals(too_late)).await);
    assert!(will_withdraw(&edge, 0));
}

#[tokio::test]
async fn one_seat_cannot_say_which_names_are_withdrawn() {
    let (registry, _replica, _core, edge) = stalled_after_ten_names().await;
    registry.change().seats = Some((seating(1, 2, &[0, 1, 2]), vec![1]));
    registry.retire(0..1);
    let too_late = Time::now() + LEASE;
    assert!(within(20, || !edge.caught_up()).await);
    assert!(!within(4, || edge.knows_withdrawals(too_late) || will_withdraw(&edge, 0)).await);

    registry.change().cosigners = vec![2];
    assert!(within(20, || edge.knows_withdrawals(too_late) && will_withdraw(&edge, 0)).await);
}

#[tokio::test]
async fn bindings_pass_a_core_that_is_behind_too_but_none_of_a_withdrawn_name_is_given() {
    let (registry, replica, _core, edge) = stalled_after_ten_names().await;
    registry.retire(1..2);
    registry.publish(0..2);
    assert!(within(20, || borrow(&edge, 0, 13) == Some(11)).await);
    assert!(!within(1, || borrow(&edge, 1, 13).is_some()).await);

    replica.conduct().page_delay = Duration::ZERO;
    assert!(within(30, || edge.caught_up()).await);
    assert_eq!(borrow(&edge, 0, 13), None);
}

#[tokio::test]
async fn a_core_that_lends_bindings_of_another_catalogue_is_passed_over() {
    let (registry, other) = (Registry::new(), Registry::new());
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    assert!(within(20, || edge.caught_up()).await);

    for core in &cores {
        core.conduct().page_delay = FOR_EVER;
        core.take_withdrawals_from(&other);
    }
    registry.publish(0..2);
    other.publish(0..1);
    other.publish(2..3);
    assert!(within(20, || !edge.caught_up()).await);
    let is_lent = || {
        edge.borrow(name("/fern/0").id(), 0, None);
        edge.borrowed(name("/fern/0").id(), None).is_some()
    };
    assert!(!within(3, is_lent).await);

    cores[1].take_withdrawals_from(&registry);
    assert!(within(20, is_lent).await);
}

/// Asks for the name's binding, and gives its position if that has come.
fn borrow(edge: &Child, number: u64, size: u64) -> Option<u64> {
    let name = name(&format!("/fern/{number}")).id();
    edge.borrow(name, number, Some(size));
    edge.borrowed(name, Some(size)).map(|it| it.position)
}

#[tokio::test]
async fn asking_for_a_withdrawn_name_sends_no_question_to_another_core() {
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    registry.publish(0..10);
    let edge = Child::edge(&cores);
    assert!(within(20, || edge.caught_up()).await);

    cores.iter().for_each(|core| core.conduct().page_delay = FOR_EVER);
    registry.retire(0..1);
    assert!(within(20, || will_withdraw(&edge, 0)).await);
    assert!(!within(2, || borrow(&edge, 0, 11).is_some()).await);
    assert!(within(20, || borrow(&edge, 1, 11) == Some(1)).await);
    assert_eq!(cores[1].bindings_asked.load(Ordering::Relaxed), 0);
}

/// As when it must first fetch the answer over a slow line.
#[tokio::test]
async fn withdrawals_come_through_a_core_that_is_long_silent_over_each_question() {
    let registry = Registry::new();
    let core = Parent::start("core-0", Role::Core, &registry).await;
    registry.publish(0..10);
    let edge = Child::edge([&core]);
    assert!(within(20, || edge.caught_up()).await);

    core.conduct().page_delay = FOR_EVER;
    core.conduct().withdrawals_delay = Duration::from_secs(3);
    registry.retire(0..1);
    assert!(within(30, || will_withdraw(&edge, 0)).await);
}
