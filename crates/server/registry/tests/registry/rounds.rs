//! Bulletins and catalogue pages.

use ridgeline_control::Purpose;
use ridgeline_proof::Tables;
use ridgeline_proof::catalogue::leaf;
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::testing::operator;
use ridgeline_registry_client::commit_batches;
use ridgeline_wire::follow::{CatalogueRequest, RoundReply, SparseReply, SparseRequest};

use crate::group::{Group, eventually, files, is_revoked, round_request};

#[tokio::test]
async fn the_next_bulletin_holds_each_acknowledged_change() {
    let group = Group::start(3).await;
    for number in 1..10 {
        let key = group.grant("studio", number).await;
        group.revoke(&key).await;
        assert!(is_revoked(&group.next_round().await.2, &key));
        let bound = group.publish(&format!("/studio/{number}")).await;
        let size = group.next_round().await.1.catalogue.size;
        assert_eq!(size, group.operator().known(&bound.name).await.unwrap().unwrap().first + 1);
    }
}

#[tokio::test]
async fn pipelined_nonces_share_bulletins_and_come_back_in_order() {
    let group = Group::start(1).await;
    let (before, mut link) =
        (group.metric(0, "bulletins_total"), group.follow(0, Purpose::Rounds).await);
    let requests: Vec<_> = (0..30).map(|_| round_request()).collect();
    for (_, request) in &requests {
        link.send(request).await.unwrap();
    }
    for (nonce, _) in &requests {
        let round = link.recv::<RoundReply>().await.unwrap().unwrap();
        let confirmed = round.attestation.check(&operator().public(), nonce).unwrap();
        Tables::default().apply(round.changes, &confirmed.bulletin().tables).unwrap();
    }
    assert!(group.metric(0, "bulletins_total") - before < 30);
}

#[tokio::test]
async fn every_replica_signs_bulletins_that_hold_the_latest_change() {
    let group = Group::start(3).await;
    for number in 1..30 {
        let key = group.grant("studio", number).await;
        group.revoke(&key).await;
        let (_, tables) = eventually(async || group.round(number as usize % 3).await).await;
        assert!(is_revoked(&tables, &key));
    }
}

#[tokio::test]
async fn a_leader_that_has_lost_its_majority_signs_nothing() {
    let mut group = Group::start(3).await;
    let leader = group.leader().await;
    group.crash((0..3).filter(|&at| at != leader));
    group.assert_no_bulletins().await;
    assert_eq!(
        group.replica(leader).health().unwrap_err(),
        "out of touch with a majority of the registry"
    );
    assert_eq!(group.metric(leader, "leader"), 0);
}

#[tokio::test]
async fn every_replica_serves_pages_that_match_an_earlier_bulletin() {
    let group = Group::start(3).await;
    for batch in commit_batches(&files(&group.key, "/studio/r", 10_000)) {
        group.commit(&group.key, batch).await.unwrap();
    }
    let head = group.next_round().await.1.catalogue;
    group.publish("/studio/later").await;
    let past_the_end = group.next_round().await.1.catalogue.size + 1;
    for at in 0..3 {
        let (mut link, mut frontier) =
            (group.follow(at, Purpose::Catalogue).await, Frontier::default());
        while frontier.size() < head.size {
            let request = page_request(frontier.size(), head.size);
            let page =
                eventually(async || link.call::<_, SparseReply>(&request).await.unwrap().ok())
                    .await
                    .page;
            page.check(&frontier, &head).unwrap();
            page.entries.iter().for_each(|entry| frontier.push(leaf(entry), |_, _| {}));
        }
        for (from, size) in [(0, past_the_end), (5, 5), (u64::MAX, u64::MAX)] {
            assert!(link.call::<_, SparseReply>(&page_request(from, size)).await.unwrap().is_err());
        }
    }
}

fn page_request(from: u64, size: u64) -> CatalogueRequest {
    CatalogueRequest::Page(SparseRequest { positions: from..size, gaps: Vec::new(), size })
}
