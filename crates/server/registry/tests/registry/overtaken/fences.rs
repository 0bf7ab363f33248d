//! An order whose author has given up, and that arrives after a later command.

use ridgeline_control::{Purpose, dial};
use ridgeline_proof::testing::{TestKey, name, operator};
use ridgeline_proof::{UploadId, random_bytes};
use ridgeline_registry_client::{
    AddOnlyGrant, Change, ChangeId, Commit, Fenced, NameState, Refusal, Reply, Request, SignedOrder,
};

use crate::group::{Group, file, key_identity, receipt, refusal};

async fn sign(group: &Group, change: Change) -> Request {
    group.publisher(&group.key).request(ChangeId(random_bytes()), change).await.unwrap()
}

async fn is_void(group: &Group, late: &Request) -> bool {
    let leader = group.replica_record(group.leader().await).addresses.publish.unwrap();
    let mut link = dial(&key_identity(&group.key), leader, Purpose::Registry).await.unwrap();
    link.send(late).await.unwrap();
    match Reply::receive(&mut link).await.unwrap() {
        Reply::Refused(Refusal::Overtaken) => true,
        Reply::Answered(_) => false,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_fence_voids_the_earlier_orders_about_its_names_and_no_others() {
    let group = &Group::start(1).await;
    let client = group.publisher(&group.key);
    let kept = group.publish("/studio/replays/kept").await.name;
    let ended = group.publish("/studio/replays/ended").await.name;
    let beside = group.publish("/studio/replays-2/a").await.name;
    client.retire(std::slice::from_ref(&ended)).await.unwrap();
    let commit = async || {
        let bindings = vec![file(&group.key, "/studio/replays/new", b"new")];
        let challenge = client.challenge().await.unwrap();
        let receipts = ["origin-0", "origin-1"].map(|id| receipt(id, challenge, &bindings)).into();
        Change::Commit(Commit { upload: UploadId([1; 16]), bindings, receipts })
    };
    let mut cancelled = Vec::new();
    for change in [
        Change::Retire(vec![kept]),
        Change::Restore(vec![ended]),
        Change::SetExpiry(name("/studio/replays"), Some(1)),
        commit().await,
    ] {
        cancelled.push(sign(group, change).await);
    }
    let unrelated = sign(group, Change::Retire(vec![beside])).await;

    group.operator().fence(&name("/studio/replays")).await.unwrap();
    let first_commit = cancelled.pop().unwrap();
    assert!(is_void(group, &first_commit).await, "the commit has landed");
    // Many later fences widen it, but never push it out.
    let operator = group.operator();
    for number in 0..300 {
        if number == 100 {
            assert!(!is_void(group, &unrelated).await);
        }
        operator.fence(&name(&format!("/studio/other-{number}"))).await.unwrap();
    }
    // Its receipts may be stale by now, so it gets new ones. A fence goes by the order's moment, which stays.
    let Request::Change(_, Change::Ordered(order)) = first_commit else { panic!("it is unsigned") };
    let author = key_identity(&group.key);
    let (_, order) = order.open(author.anchor()).unwrap();
    let id = ChangeId(random_bytes());
    let renewed = SignedOrder::sign(&author, id, order.from, commit().await);
    cancelled.push(Request::Change(id, Change::Ordered(renewed)));
    for (at, late) in cancelled.iter().enumerate() {
        assert!(is_void(group, late).await, "order {at} has landed");
    }
}

#[tokio::test]
async fn a_cancelled_deletion_of_a_channel_undoes_no_later_move() {
    let group = &Group::start(3).await;
    let channel = name("/studio/stable");
    let release = group.publish("/studio/a").await.name;
    let cancelled = sign(group, Change::DeleteChannels(vec![channel.clone()])).await;
    group.publisher(&group.key).move_channel(channel, release).await.unwrap();
    assert!(is_void(group, &cancelled).await);
}

#[tokio::test]
async fn an_author_that_still_waits_signs_its_order_again() {
    let group = Group::start(3).await;
    let client = group.publisher(&group.key);
    let names = [group.publish("/studio/a/1").await.name, group.publish("/studio/a/2").await.name];
    // The second order is signed from the same moment as the first.
    client.retire(&names[..1]).await.unwrap();
    group.operator().fence(&name("/studio/a")).await.unwrap();
    client.retire(&names[1..]).await.unwrap();
    assert!(matches!(client.look_up(&names).await.unwrap()[1], NameState::Retired(_)));
    assert_eq!(refusal(client.fence(&name("/rival/a")).await), Refusal::Forbidden);
}

#[tokio::test]
async fn a_channels_fence_voids_its_moves_and_a_folders_does_not() {
    let group = &Group::start(1).await;
    let release = group.publish("/studio/a").await.name;
    let moved = |channel| Change::MoveChannel { channel: name(channel), release: release.clone() };
    let cancelled = sign(group, moved("/studio/live/one")).await;
    let unrelated = sign(group, moved("/studio/live/other")).await;
    group.operator().fence(&name("/studio/live")).await.unwrap();
    group.operator().fence_channel(&name("/studio/live/one")).await.unwrap();
    assert!(is_void(group, &cancelled).await);
    assert!(!is_void(group, &unrelated).await);
}

#[tokio::test]
async fn the_fence_of_an_expiry_or_a_rerun_voids_no_upload() {
    let group = &Group::start(1).await;
    let bindings = vec![file(&group.key, "/studio/replays/new", b"new")];
    let challenge = group.publisher(&group.key).challenge().await.unwrap();
    let receipts = ["origin-0", "origin-1"].map(|id| receipt(id, challenge, &bindings)).into();
    let commit = Commit { upload: UploadId([1; 16]), bindings, receipts };
    let upload = sign(group, Change::Commit(commit)).await;
    for orders in [Fenced::Retention, Fenced::Withdrawals] {
        group.operator().fence_off(orders, &name("/studio/replays")).await.unwrap();
    }
    assert!(!is_void(group, &upload).await);
}

#[tokio::test]
async fn an_add_only_key_voids_a_cancelled_retire_but_leaves_time_to_sign_it_again() {
    let group = &Group::start(1).await;
    let key = TestKey::new("studio", 1);
    let grant = operator().sign(&AddOnlyGrant(key.row.grant.clone()));
    group.operator().grant_add_only(grant).await.unwrap();
    let server = group.publisher(&key);
    let kept = group.publish("/studio/kept").await.name;
    let cancelled = sign(group, Change::Retire(vec![kept.clone()])).await;
    server.fence_off(Fenced::Withdrawals, &kept).await.unwrap();

    let before_refusal = std::time::Instant::now();
    assert!(is_void(group, &cancelled).await);
    server.fence_off(Fenced::Withdrawals, &kept).await.unwrap();
    assert!(before_refusal.elapsed() >= ridgeline_registry::limits::RIGHT_OF_WAY_TIME);
}
