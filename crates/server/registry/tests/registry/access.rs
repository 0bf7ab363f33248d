//! Who may do what, and the operator's records.

use ridgeline_control::{Purpose, dial};
use ridgeline_proof::testing::{TestKey, label, name, operator, secret};
use ridgeline_proof::{Grant, Member, Publisher, Revocation, Role, Standing};
use ridgeline_registry_client::{FullGrant, Query, Refusal, Reply, Request};
use ridgeline_wire::follow::RoundReply;

use crate::group::{
    Group, UPLOAD, account, identity, is_revoked, key_identity, refusal, round_request,
};

#[tokio::test]
async fn a_publisher_reaches_only_its_own_names() {
    let group = Group::start(1).await;
    let theirs = [group.publish("/studio/a").await.name];
    group.operator().set_publisher(account("stud", 1, 100)).await.unwrap();
    let rival = group.publisher(&group.grant("stud", 0).await);
    let relay = group.client(identity(&group.member("core-0")));
    for client in [&rival, &relay] {
        let refusals = [
            refusal(client.look_up(&theirs).await),
            refusal(client.list("/stud", None).await),
            refusal(client.usage(label("studio")).await),
            refusal(client.retire(&theirs).await),
            refusal(client.move_channel(name("/studio/c"), theirs[0].clone()).await),
            refusal(client.backup(&mut Vec::new()).await),
        ];
        assert_eq!(refusals.to_vec(), vec![Refusal::Forbidden; 6]);
    }
    assert_eq!(refusal(relay.abort(UPLOAD).await), Refusal::Forbidden);
    let borrowed = refusal(rival.move_channel(name("/stud/c"), theirs[0].clone()).await);
    assert!(matches!(borrowed, Refusal::ForeignRelease { .. }));
    assert_eq!(group.metric(0, r#"refusals_total{reason="forbidden"}"#), 13);
}

#[tokio::test]
async fn records_need_the_operators_signature_whoever_brings_them() {
    let group = Group::start(1).await;
    let (client, thief, new) =
        (group.publisher(&group.key), &group.key.secret, TestKey::new("studio", 1));
    let raised = Publisher { serial: 9, ..account("studio", 1, 1).peek_unverified().unwrap() };
    let refusals = [
        refusal(client.set_publisher(thief.sign(&raised)).await),
        refusal(client.set_member(thief.sign(&group.member("origin-7"))).await),
        refusal(client.grant(thief.sign(&new.row.grant.peek_unverified().unwrap())).await),
    ];
    assert_eq!(refusals.to_vec(), vec![Refusal::BadSignature; 3]);
    let full = |grant| operator().sign(&FullGrant(grant));
    let false_full = thief.sign(&FullGrant(new.row.grant.clone()));
    assert_eq!(refusal(client.grant_full(false_full).await), Refusal::BadSignature);
    assert_eq!(refusal(client.grant(new.row.grant.clone()).await), Refusal::Unsigned);
    client.grant_full(full(new.row.grant)).await.unwrap();

    let orphan = TestKey::new("nobody", 0);
    assert_eq!(
        refusal(client.grant_full(full(orphan.row.grant)).await),
        Refusal::UnknownPublisher(label("nobody"))
    );
    assert_eq!(
        refusal(group.publisher(&TestKey::new("studio", 2)).tables().await),
        Refusal::UnknownKey(TestKey::new("studio", 2).row.id)
    );
    client.set_publisher(account("other", 1, 1)).await.unwrap();
    let moved =
        operator().sign(&Grant { key: thief.public(), publisher: label("other"), folder: None });
    assert_eq!(refusal(client.grant_full(full(moved)).await), Refusal::KeyTaken(group.key.row.id));
}

#[tokio::test]
async fn a_key_can_revoke_itself_only_and_for_ever() {
    let group = Group::start(1).await;
    let (key, other) = (&group.key, group.grant("studio", 1).await);
    let client = group.publisher(key);
    let spiteful = key.secret.sign(&Revocation { key: other.row.id });
    assert_eq!(refusal(client.revoke(spiteful).await), Refusal::BadSignature);
    let revoke = async || {
        client.revoke(key.secret.sign(&Revocation { key: key.row.id })).await.unwrap();
        group.next_round().await.1.sequence
    };
    assert_eq!(revoke().await, revoke().await, "a repeat succeeds and adds nothing to the log");
    let revoked = Refusal::KeyRevoked(key.row.id);
    assert_eq!(refusal(client.tables().await), revoked);
    assert_eq!(refusal(group.operator().grant(key.row.grant.clone()).await), revoked);
    let tables = group.next_round().await.2;
    assert!(is_revoked(&tables, key) && !is_revoked(&tables, &other));
}

#[tokio::test]
async fn a_revoked_key_cannot_make_a_replica_read_a_long_request() {
    let group = Group::start(1).await;
    let (identity, address) = (key_identity(&group.key), group.replica_record(0).addresses.publish);
    let long = Request::Query(Query::LookUp(vec![name("/studio/a"); 1000]));
    let ask = async || {
        let mut link = dial(&identity, address.unwrap(), Purpose::Registry).await.unwrap();
        link.call::<_, Reply>(&long).await
    };
    assert!(ask().await.is_ok());
    group.revoke(&group.key).await;
    assert!(ask().await.is_err());
    let retired = group.publisher(&group.key).retire(&vec![name("/studio/a"); 1000]).await;
    assert_eq!(refusal(retired), Refusal::KeyRevoked(group.key.row.id));
}

#[tokio::test]
async fn old_or_impossible_records_are_refused() {
    let group = Group::start(1).await;
    let client = group.operator();
    let set = async |member: Member| client.set_member(operator().sign(&member)).await;
    let core = group.member("core-0");
    set(Member { standing: Standing::Draining, serial: 2, ..core.clone() }).await.unwrap();
    assert_eq!(
        refusal(set(core.clone()).await),
        Refusal::OldSerial { id: core.id.clone(), serial: 2 }
    );
    let promoted = Member { role: Role::Registry, serial: 3, ..core.clone() };
    assert_eq!(refusal(set(promoted).await), Refusal::RoleFixed(core.id));
    let last = Member { standing: Standing::Expelled, serial: 2, ..group.replica_record(0) };
    assert_eq!(refusal(set(last).await), Refusal::LastReplica(label("registry-0")));

    group.publish("/studio/a").await;
    let moved =
        Publisher { group: label("far"), ..account("studio", 2, 99).peek_unverified().unwrap() };
    assert_eq!(
        refusal(client.set_publisher(operator().sign(&moved)).await),
        Refusal::GroupInUse(label("studio"))
    );
    assert!(matches!(
        refusal(client.set_publisher(account("studio", 1, 5)).await),
        Refusal::OldSerial { .. }
    ));
}

#[tokio::test]
async fn an_open_link_ends_when_its_key_is_replaced() {
    let group = Group::start(1).await;
    let mut link = group.follow(0, Purpose::Rounds).await;
    assert!(link.call::<_, RoundReply>(&round_request().1).await.unwrap().is_ok());
    let rotated = Member { key: secret("new").public(), serial: 2, ..group.member("core-0") };
    group.operator().set_member(operator().sign(&rotated)).await.unwrap();
    assert!(link.call::<_, RoundReply>(&round_request().1).await.is_err());
    assert_eq!(
        refusal(group.client(identity(&group.member("core-0"))).tables().await),
        Refusal::Forbidden
    );
}

#[tokio::test]
async fn the_control_port_is_for_replicas_origins_and_cores() {
    for replicas in [1, 3] {
        let group = Group::start(replicas).await;
        let address = group.replica_record(0).addresses.control;
        let mut edge = group.member("edge-0");
        assert!(dial(&identity(&edge), address, Purpose::Rounds).await.is_err());

        edge.addresses = group.member("core-0").addresses;
        let mut link = dial(&identity(&edge), address, Purpose::Rounds).await.unwrap();
        assert!(link.call::<_, RoundReply>(&round_request().1).await.is_err());
        assert!(group.follow(0, Purpose::Raft).await.recv_bytes().await.is_err());
    }
}
