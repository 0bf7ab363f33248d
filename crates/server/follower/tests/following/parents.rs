//! Which parents a node goes on asking.

use ridgeline_proof::Role;

use crate::scene::{Child, Parent, Registry, within};

#[tokio::test]
async fn an_edge_keeps_its_cores_through_a_restore_that_predates_them() {
    let registry = Registry::new();
    let first = Parent::start("core-0", Role::Core, &registry).await;
    let backup = registry.change().tables.clone();
    let edge = Child::edge([&first]);
    let later = [
        Parent::start("core-1", Role::Core, &registry).await,
        Parent::start("core-2", Role::Core, &registry).await,
    ];
    let members = || edge.view().map_or(0, |view| view.tables.members.rows().count());
    assert!(within(20, || members() == 3).await);
    first.conduct().refuses_rounds = true;
    later[1].conduct().refuses_rounds = true;
    edge.fresh().await.unwrap();

    registry.restore(backup);
    assert!(within(20, || members() == 1).await);
    // Not only the one that brought the news.
    later[0].conduct().refuses_rounds = true;
    later[1].conduct().refuses_rounds = false;
    let size = registry.publish(0..1);
    assert!(within(10, || edge.applied() == size).await);
}
