//! Whose compactions a node takes.

use ridgeline_proof::catalogue::compaction::{REPLY_GAPS_MAX, SignedCompaction, Statement};
use ridgeline_proof::testing::{member, operator, seating, secret};
use ridgeline_proof::{Member, Role, Standing, Time};

use crate::scene::{Child, Parent, Registry, edge, scratch, within};

/// Has the registry's replica swear that its first 600 entries are dead.
fn compact(registry: &Registry) {
    let mut state = registry.change();
    let (key, replica) = (secret(state.signer.id.as_str()), operator().sign(&state.signer));
    let (size, gaps) = (state.catalogue.size(), Vec::from_iter(std::iter::once(0..600)));
    let cosignatures = state.cosign(&Statement::new(state.era, size, &gaps));
    let signed = SignedCompaction::sign((&key, replica), state.era, size, gaps);
    state.compaction = Some(signed.with(cosignatures));
}

#[tokio::test]
async fn a_parent_whose_bulletins_are_refused_gives_no_compaction() {
    // One replica runs alone from a disk that predates the other.
    let (registry, stale) = (Registry::new(), Registry::new());
    for (port, id) in [(1, "registry-0"), (2, "registry-1")] {
        registry.list(&member(id, Role::Registry, ([127, 0, 0, 1], port).into()));
    }
    let core = Parent::start("core-0", Role::Core, &registry).await;
    stale.list(&member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into()));
    registry.publish(0..1000);
    stale.publish(0..700);
    compact(&stale);
    let edge = Child::edge([&core]);
    assert!(within(20, || edge.caught_up()).await);

    core.follow(&stale);
    assert!(!within(5, || edge.prove_gap(0).is_some()).await);
    core.follow(&registry);
    compact(&registry);
    assert!(within(20, || edge.prove_gap(0).is_some()).await);
}

#[tokio::test]
async fn an_empty_edge_starts_below_a_core_whose_compaction_has_become_void() {
    let registry = Registry::new();
    let replica = Parent::start("registry-1", Role::Registry, &registry).await;
    registry.publish(0..1000);
    compact(&registry);
    let (core, record) = Child::core(&registry, &replica).await;
    assert!(within(20, || core.caught_up() && !core.catalogue().keeps(0)).await);

    let signer = std::mem::replace(&mut registry.change().signer, replica.member.clone());
    registry.change().compaction = None;
    registry.list(&Member { standing: Standing::Expelled, serial: 2, ..signer });
    let edge = Child::empty(&edge(), [&record]);
    assert!(within(20, || edge.caught_up()).await);
    assert!(edge.catalogue().keeps(0));
}

/// Its edges get no pages meanwhile, and would take that as a reason to begin again from the compaction.
#[tokio::test]
async fn a_core_that_has_fallen_behind_passes_on_no_compaction_before_it_has_its_entries() {
    let registry = Registry::new();
    let replica = Parent::start("registry-0", Role::Registry, &registry).await;
    registry.publish(0..10);
    let (core, record) = Child::core(&registry, &replica).await;
    let edge = Child::empty(&edge(), [&record]);
    assert!(within(20, || edge.caught_up()).await);

    replica.conduct().rate = Some(50_000);
    registry.publish(0..20_000);
    compact(&registry);
    assert!(within(20, || core.prove_gap(0).is_some()).await);
    assert!(!within(5, || edge.prove_gap(0).is_some()).await);
    replica.conduct().rate = None;
    assert!(within(30, || edge.caught_up() && edge.prove_gap(0).is_some()).await);
}

/// An edge with 10 entries whose core gives none of the next 590, which a compaction covers.
async fn lacking_dead_entries(pages_from: u64) -> Child {
    let registry = Registry::new();
    let core = Parent::start("core-0", Role::Core, &registry).await;
    registry.publish(0..10);
    let edge = Child::edge([&core]);
    assert!(within(20, || edge.caught_up()).await);
    core.conduct().pages_from = pages_from;
    registry.publish(10..1000);
    compact(&registry);
    edge
}

#[tokio::test]
async fn an_edge_begins_again_from_a_compaction_if_its_core_has_dropped_the_entries() {
    let edge = lacking_dead_entries(600).await;
    assert!(within(40, || edge.caught_up() && !edge.catalogue().keeps(0)).await);
}

#[tokio::test]
async fn an_edge_keeps_its_catalogue_while_its_core_has_no_pages_at_all() {
    let edge = lacking_dead_entries(u64::MAX).await;
    assert!(within(20, || edge.prove_gap(0).is_some()).await);
    assert!(!within(14, || edge.catalogue().size() < 10).await);
}

#[tokio::test]
async fn a_restarted_edge_serves_from_its_catalogue_though_a_compaction_is_a_little_less_to_fetch()
{
    let (registry, folder) = (Registry::new(), scratch());
    let core = Parent::start("core-0", Role::Core, &registry).await;
    registry.publish(0..10);
    let child = Child::start(&edge(), folder.path(), [&core.member]);
    assert!(within(20, || child.caught_up()).await);
    drop(child);

    registry.publish(10..1000);
    compact(&registry);
    core.conduct().page_delay = std::time::Duration::from_secs(3600);
    let child = Child::start(&edge(), folder.path(), [&core.member]);
    assert!(within(20, || child.prove_gap(0).is_some()).await);
    assert!(!within(2, || child.catalogue().size() < 10).await);
    assert!(within(20, || child.knows_withdrawals(Time::now())).await);
}

#[tokio::test]
async fn one_seat_cannot_hide_a_live_name_in_a_gap() {
    let registry = Registry::new();
    registry.change().seats = Some((seating(1, 1, &[0, 1, 2]), vec![1]));
    let core = Parent::start("core-0", Role::Core, &registry).await;
    registry.publish(0..1000);
    compact(&registry);
    let edge = Child::edge([&core]);
    assert!(within(20, || edge.caught_up()).await);
    let is_hidden = within(20, || !edge.catalogue().keeps(0)).await;
    assert!(!is_hidden && edge.prove_gap(0).is_none());

    registry.change().cosigners = vec![2];
    compact(&registry);
    assert!(within(40, || !edge.catalogue().keeps(0)).await);
}

#[tokio::test]
async fn a_compaction_with_more_gaps_than_fit_a_reply_reaches_an_edge() {
    let registry = Registry::new();
    let replica = Parent::start("registry-0", Role::Registry, &registry).await;
    let count = REPLY_GAPS_MAX as u64 + 10;
    let size = registry.publish(0..2 * count);
    {
        let mut state = registry.change();
        let signer = (&secret(state.signer.id.as_str()), operator().sign(&state.signer));
        let gaps = (0..count).map(|gap| 2 * gap..2 * gap + 1).collect();
        state.compaction = Some(SignedCompaction::sign(signer, state.era, size, gaps));
    }
    let (core, record) = Child::core(&registry, &replica).await;
    assert!(
        within(300, || core.caught_up() && core.catalogue().current().kept(size) == count).await
    );
    let edge = Child::empty(&edge(), [&record]);
    assert!(
        within(300, || edge.caught_up() && edge.catalogue().current().kept(size) == count).await
    );
    assert!(edge.prove_gap(size - 2).is_some() && edge.prove_gap(size - 1).is_none());
}
