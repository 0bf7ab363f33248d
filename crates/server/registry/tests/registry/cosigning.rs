//! The seats' signatures on compactions and withdrawals.

use ridgeline_control::Purpose;
use ridgeline_proof::catalogue::compaction::Compaction;
use ridgeline_proof::testing::operator;
use ridgeline_registry_client::commit_batches;
use ridgeline_wire::follow::{CatalogueRequest, CompactionReply, PageRequest, WithdrawalsReply};

use crate::group::{Group, eventually, files};

/// Publishes so many names, and purges them.
async fn make_dead_entries(group: &Group, folder: &str, count: usize) {
    let bindings = files(&group.key, folder, count);
    for batch in commit_batches(&bindings) {
        group.commit(&group.key, batch).await.unwrap();
    }
    let names = Vec::from_iter(bindings.into_iter().map(|binding| binding.name));
    group.operator().purge(&names).await.unwrap();
}

/// Waits for the replica to give a compaction that drops at least so many entries.
async fn compaction(group: &Group, at: usize, dropped: u64) -> Compaction {
    let mut link = group.follow(at, Purpose::Catalogue).await;
    eventually(async || {
        let reply: CompactionReply =
            link.call(&CatalogueRequest::Compaction { after: 0 }).await.unwrap();
        Some(reply?.check(&operator().public()).unwrap()).filter(|it| it.dropped() >= dropped)
    })
    .await
}

#[tokio::test]
async fn every_replica_gives_compactions_that_a_quorum_has_signed_even_with_one_down() {
    let mut group = Group::start(3).await;
    let seating = group.seating_of_seeds();
    make_dead_entries(&group, "/studio/a", 600).await;
    for at in 0..3 {
        assert!(compaction(&group, at, 600).await.signers().suffice(Some(&seating)));
    }

    group.crash([(group.leader().await + 1) % 3]);
    make_dead_entries(&group, "/studio/b", 600).await;
    for at in group.up() {
        assert!(compaction(&group, at, 1800).await.signers().suffice(Some(&seating)));
    }
}

#[tokio::test]
async fn a_replica_gives_withdrawals_only_with_a_quorum() {
    let mut group = Group::start(3).await;
    make_dead_entries(&group, "/studio/a", 600).await;
    let head = group.next_round().await.1.catalogue;
    let request = CatalogueRequest::Withdrawals(PageRequest { from: 7, size: head.size });
    for at in 0..3 {
        let mut link = group.follow(at, Purpose::Catalogue).await;
        let signed =
            eventually(async || link.call::<_, WithdrawalsReply>(&request).await.unwrap()).await;
        let (withdrawals, signers) = signed.check(&operator().public(), 7, &head).unwrap();
        assert_eq!(withdrawals.names.len(), 600);
        assert!(signers.suffice(Some(&group.seating_of_seeds())));
    }

    group.crash([1, 2]);
    let mut link = group.follow(0, Purpose::Catalogue).await;
    assert!(link.call::<_, WithdrawalsReply>(&request).await.unwrap().is_none());
}
