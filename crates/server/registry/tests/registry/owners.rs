//! A folder has one owner, whichever of two rivals comes first and whatever becomes of their keys.

use ridgeline_proof::testing::{TestKey, name};
use ridgeline_proof::{Binding, Kind};

use crate::group::{Group, file, refusal};

fn manifest(key: &TestKey, release: &str) -> Binding {
    Binding { kind: Kind::Release, ..file(key, release, b"manifest") }
}

async fn folder_key(group: &Group, folder: &str, number: u32) -> TestKey {
    let key = TestKey::limited(folder, number);
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    key
}

#[tokio::test]
async fn a_channel_keeps_its_folder_while_the_key_of_its_release_is_revoked() {
    let group = Group::start(1).await;
    let new = group.grant("studio", 1).await;
    group.commit(&group.key, &[manifest(&group.key, "/studio/1")]).await.unwrap();
    group.commit(&new, &[manifest(&new, "/studio/2")]).await.unwrap();
    for channel in ["/studio/stable", "/studio/beta/maps"] {
        group.publisher(&group.key).move_channel(name(channel), name("/studio/1")).await.unwrap();
    }
    group.revoke(&group.key).await;

    let client = group.publisher(&new);
    for channel in ["/studio/stable/maps", "/studio/beta"] {
        let why = refusal(client.move_channel(name(channel), name("/studio/2")).await);
        assert!(why.to_string().contains("would hide a file"), "{why}");
    }
    client.move_channel(name("/studio/stable"), name("/studio/2")).await.unwrap();
    client.delete_channels(&[name("/studio/beta/maps")]).await.unwrap();
    client.move_channel(name("/studio/beta"), name("/studio/2")).await.unwrap();
}

#[tokio::test]
async fn a_folder_key_adds_no_part_to_another_keys_release() {
    let group = Group::start(1).await;
    let server = folder_key(&group, "/studio/maps", 7).await;
    group.commit(&group.key, &[manifest(&group.key, "/studio/maps/1")]).await.unwrap();
    let part = [file(&server, "/studio/maps/1/.ridgeline/game", b"other")];
    let is_foreign = |outcome| refusal(outcome).to_string().contains("another key's release");
    assert!(is_foreign(group.commit(&server, &part).await));
    group.operator().retire(&[name("/studio/maps/1")]).await.unwrap();
    let with_another = [part[0].clone(), file(&server, "/studio/maps/notes", b"notes")];
    assert!(is_foreign(group.commit(&server, &with_another).await));

    // Its own release takes parts from it, and from a key for the whole publisher.
    group.commit(&server, &[file(&server, "/studio/maps/2/.ridgeline/a", b"a")]).await.unwrap();
    group.commit(&server, &[manifest(&server, "/studio/maps/2")]).await.unwrap();
    group.commit(&server, &[file(&server, "/studio/maps/2/.ridgeline/b", b"b")]).await.unwrap();
    group.publish("/studio/maps/2/.ridgeline/c").await;
}

#[tokio::test]
async fn a_release_adopts_no_part_that_a_folder_key_has_left_for_it() {
    let group = Group::start(1).await;
    let server = folder_key(&group, "/studio/maps", 7).await;
    let planted = file(&server, "/studio/maps/1/.ridgeline/game", b"other");
    let part = [planted.name.clone()];
    group.commit(&server, &[planted]).await.unwrap();
    let release = [manifest(&group.key, "/studio/maps/1")];
    let why = refusal(group.commit(&group.key, &release).await).to_string();
    assert!(why.contains("retire /studio/maps/1/.ridgeline/game"), "{why}");

    group.publisher(&group.key).retire(&part).await.unwrap();
    group.commit(&group.key, &release).await.unwrap();
    let why = refusal(group.publisher(&server).restore(&part).await);
    assert!(why.to_string().contains("another key's release"), "{why}");

    // A publish that has the same part itself, as a rerun under another key does, may use it.
    let block = |key| file(key, "/studio/maps/2/.ridgeline/block-0", b"block");
    group.commit(&server, &[block(&server)]).await.unwrap();
    let whole = [block(&group.key), manifest(&group.key, "/studio/maps/2")];
    group.commit(&group.key, &whole).await.unwrap();
}

#[tokio::test]
async fn of_a_release_and_a_foreign_part_that_come_at_once_only_one_is_taken() {
    let group = Group::start(3).await;
    let server = folder_key(&group, "/studio/maps", 7).await;
    for round in 0..20 {
        let release = [manifest(&group.key, &format!("/studio/maps/{round}"))];
        let part = [file(&server, &format!("/studio/maps/{round}/.ridgeline/game"), b"other")];
        let outcomes =
            tokio::join!(group.commit(&group.key, &release), group.commit(&server, &part));
        assert_ne!(outcomes.0.is_ok(), outcomes.1.is_ok(), "round {round}: {outcomes:?}");
    }
}

/// A command of 0.3.1 states nothing about its publish.
#[tokio::test]
async fn a_secret_release_with_no_statement_is_alone_in_its_folder_too() {
    let group = Group::start(1).await;
    let client = group.publisher(&group.key);
    let loose = [group.publish("/studio/game/balance.cfg").await.name];
    let mark = file(&group.key, "/studio/game/.ridgeline/secret", b"");
    let release = [manifest(&group.key, "/studio/game"), mark];
    let is_refused = |outcome| refusal(outcome).to_string().contains("the secret release");
    assert!(is_refused(group.commit(&group.key, &release).await));

    client.retire(&loose).await.unwrap();
    group.commit(&group.key, &release).await.unwrap();
    assert!(is_refused(client.restore(&loose).await));
    let release = release.map(|binding| binding.name);
    client.retire(&release).await.unwrap();
    client.restore(&loose).await.unwrap();
    assert!(is_refused(client.restore(&release).await));
}
