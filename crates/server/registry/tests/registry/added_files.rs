//! A key that is limited to a folder, or to adding names, gives no release another file.

use ridgeline_proof::testing::{TestKey, operator};
use ridgeline_proof::{Binding, Kind};
use ridgeline_registry_client::{AddOnlyGrant, Error, Refusal};

use crate::group::{Group, file, refusal};

async fn release(group: &Group, key: &TestKey, name: &str) -> Result<(), Error> {
    let manifest = file(key, &format!("/studio/builds/{name}"), b"manifest");
    group.commit(key, &[Binding { kind: Kind::Release, ..manifest }]).await
}

async fn add(group: &Group, key: &TestKey, release: &str) -> Result<(), Error> {
    group.commit(key, &[file(key, &format!("/studio/builds/{release}/setup.exe"), b"x")]).await
}

/// Whichever of the file and the release comes first.
async fn assert_adds_nothing_to_anothers_release(group: &Group, key: &TestKey) {
    release(group, &group.key, "anothers").await.unwrap();
    assert!(matches!(refusal(add(group, key, "anothers").await), Refusal::AnothersRelease { .. }));
    add(group, key, "next").await.unwrap();
    let adopted = release(group, &group.key, "next").await;
    assert!(matches!(refusal(adopted), Refusal::ForeignPart { .. }));
    // Its own releases have their files, and can be published again.
    release(group, key, "next").await.unwrap();
    add(group, key, "next").await.unwrap();
}

#[tokio::test]
async fn a_key_that_can_only_add_puts_no_file_under_any_release() {
    let group = Group::start(1).await;
    let key = TestKey::limited("/studio/builds", 1);
    let grant = operator().sign(&AddOnlyGrant(key.row.grant.clone()));
    group.operator().grant_add_only(grant).await.unwrap();
    assert_adds_nothing_to_anothers_release(&group, &key).await;
    release(&group, &key, "own").await.unwrap();
    assert!(matches!(refusal(add(&group, &key, "own").await), Refusal::Conflict(_)));
}

#[tokio::test]
async fn a_key_for_one_folder_puts_no_file_under_another_keys_release() {
    let group = Group::start(1).await;
    let key = TestKey::limited("/studio/builds", 1);
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    assert_adds_nothing_to_anothers_release(&group, &key).await;
}
