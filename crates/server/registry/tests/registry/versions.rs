//! One commit for a live playlist's pieces, its version and the move of its channel.

use ridgeline_proof::testing::{TestKey, name, operator};
use ridgeline_proof::{Binding, Kind};
use ridgeline_registry_client::{
    AddOnlyGrant, ChannelStart, Error, Form, NameState, Refusal, Statement, Terms,
};

use crate::group::{Group, UPLOAD, file, refusal};

const CHANNEL: &str = "/studio/live/now";

async fn start() -> Group {
    let group = Group::start(1).await;
    let first = group.publish("/studio/live/now-0").await;
    group.operator().move_channel(name(CHANNEL), first.name).await.unwrap();
    group
}

fn version(key: &TestKey, number: usize) -> [Binding; 2] {
    [format!("/studio/live/{number}.ts"), format!("{CHANNEL}-{number}")]
        .map(|it| file(key, &it, it.as_bytes()))
}

async fn publish(
    group: &Group,
    key: &TestKey,
    from: &str,
    bindings: &[Binding; 2],
) -> Result<(), Error> {
    let start = ChannelStart { channel: name(CHANNEL), target: Some(name(from)), last_move: None };
    let statement = Statement {
        channel: Some(start),
        is_live: true,
        ..Statement::new(bindings[1].name.clone(), Form::File)
    };
    let terms = Terms { statement: Some(statement), ..Terms::default() };
    group.publisher(key).publish_version(group.receipted(UPLOAD, bindings).await, terms).await
}

#[tokio::test]
async fn it_leaves_the_records_of_two_commits_and_a_move() {
    let group = start().await;
    let next = version(&group.key, 1);
    publish(&group, &group.key, "/studio/live/now-0", &next).await.unwrap();
    let seen = group.operator().see_channel(&name(CHANNEL)).await.unwrap();
    assert_eq!(seen.release.as_ref(), Some(&next[1].name));
    assert_eq!(seen.last_move.unwrap().1.by.key, Some(group.key.row.id));
    let records = group.operator().records(&next.map(|binding| binding.name)).await.unwrap();
    let [Some(piece), Some(version)] = &records[..] else { panic!("{records:?}") };
    assert!(piece.statement.is_none() && piece.unix_seconds.is_some());
    assert!(version.statement.as_ref().is_some_and(|statement| statement.is_live));
}

#[tokio::test]
async fn it_binds_nothing_if_a_plain_move_would_be_refused() {
    let group = start().await;
    let server = TestKey::limited("/studio/live", 1);
    group
        .operator()
        .grant_add_only(operator().sign(&AddOnlyGrant(server.row.grant.clone())))
        .await
        .unwrap();
    let outsider = TestKey::limited("/studio/other", 2);
    group.operator().grant(outsider.row.grant.clone()).await.unwrap();
    let from = "/studio/live/now-0";
    let next = version(&group.key, 1);
    let moved = Refusal::ChannelMoved(name(CHANNEL));
    assert_eq!(refusal(publish(&group, &group.key, "/studio/live/now-9", &next).await), moved);
    assert_eq!(
        refusal(publish(&group, &server, from, &version(&server, 1)).await),
        Refusal::AddOnly(server.row.id)
    );
    let outside = ["/studio/other/1.ts", "/studio/other/now-1"].map(|it| file(&outsider, it, b"x"));
    assert!(matches!(
        refusal(publish(&group, &outsider, from, &outside).await),
        Refusal::OutsideFolder(_)
    ));

    let release = Binding { kind: Kind::Release, ..file(&group.key, "/studio/game", b"manifest") };
    group.commit(&group.key, std::slice::from_ref(&release)).await.unwrap();
    group.operator().repurpose_channel(name(CHANNEL), release.name).await.unwrap();
    let outcome = publish(&group, &group.key, "/studio/game", &next).await;
    assert!(matches!(refusal(outcome), Refusal::KindChange { .. }));

    let states = group.operator().look_up(&next.map(|binding| binding.name)).await.unwrap();
    assert_eq!(states, [NameState::Unknown, NameState::Unknown]);
}
