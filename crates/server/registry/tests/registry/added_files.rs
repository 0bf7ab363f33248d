//! A key that can only add names gives no release another file.

use ridgeline_proof::testing::{TestKey, operator};
use ridgeline_proof::{Binding, Kind};
use ridgeline_registry_client::{AddOnlyGrant, Refusal};

use crate::group::{Group, file, refusal};

#[tokio::test]
async fn a_key_that_can_only_add_puts_no_file_under_a_release_whichever_comes_first() {
    let group = Group::start(1).await;
    let key = TestKey::limited("/studio/builds", 1);
    let grant = operator().sign(&AddOnlyGrant(key.row.grant.clone()));
    group.operator().grant_add_only(grant).await.unwrap();
    let release = async |key, name| {
        let manifest = file(key, &format!("/studio/builds/{name}"), b"manifest");
        group.commit(key, &[Binding { kind: Kind::Release, ..manifest }]).await
    };
    let add = async |name| {
        group.commit(&key, &[file(&key, &format!("/studio/builds/{name}/setup.exe"), b"x")]).await
    };

    release(&group.key, "anothers").await.unwrap();
    assert!(matches!(refusal(add("anothers").await), Refusal::AnothersRelease { .. }));
    release(&key, "own").await.unwrap();
    assert!(matches!(refusal(add("own").await), Refusal::Conflict(_)));
    add("next").await.unwrap();
    assert!(matches!(refusal(release(&group.key, "next").await), Refusal::ForeignPart { .. }));
    // Its own releases have their files, and can be published again.
    release(&key, "next").await.unwrap();
    add("next").await.unwrap();
}
