//! An edge that gets no pages still learns which names are withdrawn, and only from the registry.

use std::time::Duration;

use ridgeline_proof::limits::LEASE;
use ridgeline_proof::testing::{member, name};
use ridgeline_proof::{Member, Role, Standing, Time};

use crate::scene::{Child, Parent, Registry, edge, two_cores, within};

const FOR_EVER: Duration = Duration::from_secs(3600);

fn will_withdraw(edge: &Child, number: u64) -> bool {
    edge.will_withdraw(name(&format!("/fern/{number}")).id())
}

#[tokio::test]
async fn withdrawals_pass_a_core_that_is_behind_too_however_many_they_are() {
    let registry = Registry::new();
    let replica = Parent::start("registry-0", Role::Registry, &registry).await;
    let (_core, core) = Child::core(&registry, &replica).await;
    registry.publish(0..10);
    let edge = Child::empty(&edge(), [&core]);
    assert!(within(20, || edge.caught_up()).await);

    replica.conduct().page_delay = FOR_EVER;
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
