//! What keeps names from being retired, and what a purge takes from a live release.

use std::time::Duration;

use ridgeline_proof::testing::{TestKey, label, name, operator};
use ridgeline_proof::{Binding, Kind};
use ridgeline_registry_client::{AddOnlyGrant, Event, Fact, Refusal, Span, Topic};
use ridgeline_release::delta_name;

use crate::group::{Group, UPLOAD, eventually, file, files, refusal};

const DAY: Duration = Duration::from_hours(24);

async fn release(group: &Group, name: &str) -> Binding {
    let manifest = Binding { kind: Kind::Release, ..file(&group.key, name, b"manifest") };
    group.commit(&group.key, std::slice::from_ref(&manifest)).await.unwrap();
    manifest
}

#[tokio::test]
async fn a_key_for_one_folder_shortens_no_other_keys_expiry() {
    let group = Group::start(1).await;
    let key = TestKey::limited("/studio/replays", 1);
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    group.operator().set_expiry(name("/studio/replays"), Some(365 * DAY)).await.unwrap();
    let server = group.publisher(&key);
    for (folder, days, is_allowed) in [
        ("replays", Some(1), false),
        ("replays", None, false),
        // It would then be the key's own.
        ("replays", Some(400), false),
        ("replays/finals", Some(1), false),
        ("replays/finals", Some(400), true),
        ("replays/finals/a", Some(364), false),
        ("replays/finals", Some(365), true),
        ("replays/finals", Some(1), false),
    ] {
        let set =
            server.set_expiry(name(&format!("/studio/{folder}")), days.map(|days| days * DAY));
        assert_eq!(set.await.is_ok(), is_allowed, "{folder} {days:?}");
    }
}

#[tokio::test]
async fn each_change_of_an_expiry_is_logged_with_what_it_was_but_no_takeover() {
    let group = Group::start(1).await;
    let folder = name("/studio/replays");
    let studio = group.publisher(&group.key);
    studio.set_expiry(folder.clone(), Some(DAY)).await.unwrap();
    group.operator().set_expiry(folder.clone(), Some(DAY)).await.unwrap();
    studio.set_expiry(folder.clone(), None).await.unwrap();
    let mut log = Vec::new();
    let note = |_, Fact { by, event, .. }| {
        let Event::ExpiryChanged { was, .. } = event else { panic!("{event:?}") };
        log.push((by.key, was.map(|was| (was.seconds, was.key))));
    };
    studio.facts(Topic::Expiries, Span::One(folder), note).await.unwrap();
    let key = Some(group.key.row.id);
    assert_eq!(log, [(key, None), (key, Some((DAY.as_secs(), None)))]);
}

#[tokio::test]
async fn a_key_that_can_only_add_changes_nothing_that_is_there() {
    let mut group = Group::start(1).await;
    let older = group.publish("/studio/replays/older").await;
    let retired = group.publish("/studio/replays/retired").await;
    group.operator().retire(std::slice::from_ref(&retired.name)).await.unwrap();
    let key = TestKey::limited("/studio/replays", 1);
    let grant = operator().sign(&AddOnlyGrant(key.row.grant.clone()));
    group.operator().grant_add_only(grant).await.unwrap();
    // Its plain grant is no secret.
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    group.crash([0]);
    group.start_each([0]);

    let new = [file(&key, "/studio/replays/new", b"new")];
    for _ in 0..2 {
        group.commit(&key, &new).await.unwrap();
    }
    let server = group.publisher(&key);
    // As a publish of several commits does.
    let many = [file(&key, "/studio/replays/many", b"many")];
    server.claim_within(UPLOAD, &many, Some(u64::MAX)).await.unwrap();
    let again = |old: &Binding| [file(&key, old.name.as_str(), old.name.as_str().as_bytes())];
    for outcome in [
        server.retire(&[new[0].name.clone()]).await,
        server.restore(std::slice::from_ref(&retired.name)).await,
        server.set_expiry(name("/studio/replays"), Some(DAY)).await,
        server.move_channel(name("/studio/replays/latest"), older.name.clone()).await,
        group.commit(&key, &again(&older)).await,
        group.commit(&key, &again(&retired)).await,
    ] {
        assert_eq!(refusal(outcome), Refusal::AddOnly(key.row.id));
    }
    let restrictions = server.restrictions(&label("studio")).await.unwrap();
    assert_eq!(restrictions.add_only_keys, [key.row.id]);
}

#[tokio::test]
async fn a_key_that_can_only_add_adds_parts_to_its_own_releases_alone() {
    let group = Group::start(1).await;
    let key = TestKey::limited("/studio/replays", 1);
    let grant = operator().sign(&AddOnlyGrant(key.row.grant.clone()));
    group.operator().grant_add_only(grant).await.unwrap();
    release(&group, "/studio/replays/other").await;
    let part = [file(&key, "/studio/replays/other/.ridgeline/game", b"part")];
    assert!(matches!(refusal(group.commit(&key, &part).await), Refusal::AnothersRelease { .. }));

    let own = Binding { kind: Kind::Release, ..file(&key, "/studio/replays/own", b"manifest") };
    group.commit(&key, &[own]).await.unwrap();
    group
        .commit(&key, &[file(&key, "/studio/replays/own/.ridgeline/game", b"part")])
        .await
        .unwrap();
}

#[tokio::test]
async fn a_delta_can_be_purged_from_a_live_release_and_none_is_bound_from_a_purged_base() {
    let group = Group::start(1).await;
    let studio = group.publisher(&group.key);
    let operator = group.operator();
    let base = release(&group, "/studio/1").await;
    let next = release(&group, "/studio/2").await.name;
    let delta = delta_name(&next, Some(&base.name)).unwrap();
    let parts = [file(&group.key, delta.as_str(), b"delta")];
    group.commit(&group.key, &parts).await.unwrap();
    let block = group.publish("/studio/2/.ridgeline/block-0").await.name;

    let is_needed = |why| matches!(why, Refusal::PartOfRelease { .. });
    assert!(is_needed(refusal(studio.retire(std::slice::from_ref(&delta)).await)));
    assert!(is_needed(refusal(operator.purge(&[block]).await)));
    operator.purge(&[base.name.clone(), delta]).await.unwrap();
    let refused = refusal(group.commit(&group.key, &parts).await);
    assert_eq!(refused, Refusal::UnknownName(base.name.clone()));
    group.revive(&group.key, &[base]).await;
    group.revive(&group.key, &parts).await;
}

#[tokio::test]
async fn an_entry_gets_old_by_running_time_alone() {
    let group = Group::start(1).await;
    let name = group.publish("/studio/a").await.name;
    let client = group.publisher(&group.key);
    let first = client.known(&name).await.unwrap().unwrap().first;
    let is_older = async |age| client.older_than(age).await.unwrap().position > first;
    eventually(async || is_older(Duration::from_secs(1)).await.then_some(())).await;
    assert!(!is_older(DAY).await);
}

#[tokio::test]
async fn no_delta_is_bound_from_a_held_release_of_which_a_file_is_purged() {
    let group = Group::start(1).await;
    let operator = group.operator();
    let token = group.publish("/studio/1/token").await.name;
    let base = release(&group, "/studio/1").await.name;
    let neighbour = group.publish("/studio/1/notes").await.name;
    operator.retire(&[base.clone(), token.clone()]).await.unwrap();
    let bind_delta = async |next: &str| {
        let delta = delta_name(&release(&group, next).await.name, Some(&base)).unwrap();
        group.commit(&group.key, &[file(&group.key, delta.as_str(), b"delta")]).await
    };
    operator.purge(&[neighbour]).await.unwrap();
    bind_delta("/studio/2").await.unwrap();
    operator.purge(&[token]).await.unwrap();
    assert_eq!(refusal(bind_delta("/studio/3").await), Refusal::UnknownName(base));
}

#[tokio::test]
async fn a_commit_with_no_statement_brings_back_only_the_files_of_a_new_release() {
    let group = Group::start(1).await;
    let loose = group.publish("/studio/replay").await;
    let old = [group.publish("/studio/1/game").await, release(&group, "/studio/1").await];
    let expired = group.publish("/studio/2/game").await;
    let names = [&loose, &old[1], &old[0], &expired].map(|binding| binding.name.clone());
    group.operator().retire(&names).await.unwrap();
    for again in [&[loose.clone()][..], &old[..1], &old] {
        assert!(matches!(refusal(group.commit(&group.key, again).await), Refusal::Retired(_)));
    }
    let manifest = Binding { kind: Kind::Release, ..file(&group.key, "/studio/2", b"manifest") };
    group.commit(&group.key, &[expired, manifest]).await.unwrap();
    group.revive(&group.key, &[loose]).await;
}

#[tokio::test]
async fn a_small_folders_expiry_does_not_read_a_large_catalogue() {
    let group = Group::start(1).await;
    for commit in files(&group.key, "/studio/other", 36_000).chunks(4000) {
        group.commit(&group.key, commit).await.unwrap();
    }
    let only = [group.publish("/studio/tiny/a").await.name];
    let operator = group.operator();
    eventually(async || {
        (operator.older_than(Duration::from_secs(1)).await.unwrap().position > 36_000).then_some(())
    })
    .await;
    operator.set_expiry(name("/studio/tiny"), Some(Duration::from_secs(1))).await.unwrap();
    let is_retired = async || {
        matches!(
            operator.look_up(&only).await.unwrap()[0],
            ridgeline_registry_client::NameState::Retired(_)
        )
    };
    eventually(async || {
        (is_retired().await && group.metric(0, "expiry_reads_total") > 0).then_some(())
    })
    .await;
    assert!(group.metric(0, "expiry_reads_total") < 100);
}

#[tokio::test]
async fn an_expiry_reads_what_comes_of_age_once_and_still_takes_what_it_had_to_leave() {
    const KEPT: usize = 3000;
    let group = Group::start(1).await;
    let operator = group.operator();
    let is_live = async |text: &str| {
        matches!(
            operator.look_up(&[name(text)]).await.unwrap()[0],
            ridgeline_registry_client::NameState::Bound(_)
        )
    };
    group.commit(&group.key, &files(&group.key, "/studio/replays/finals", KEPT)).await.unwrap();
    let target = group.publish("/studio/replays/target").await;
    operator.move_channel(name("/studio/latest"), target.name.clone()).await.unwrap();
    operator.set_expiry(name("/studio/replays/finals"), Some(DAY)).await.unwrap();
    operator.set_expiry(name("/studio/replays"), Some(Duration::from_secs(1))).await.unwrap();
    let mut reads = Vec::new();
    for text in ["/studio/replays/a", "/studio/replays/b", "/studio/replays/c"] {
        group.publish(text).await;
        eventually(async || (!is_live(text).await).then_some(())).await;
        reads.push(group.metric(0, "expiry_reads_total"));
    }
    assert!(reads[2] - reads[1] < 50, "{reads:?}");
    assert!(is_live(target.name.as_str()).await);

    operator.delete_channels(&[name("/studio/latest")]).await.unwrap();
    eventually(async || (!is_live(target.name.as_str()).await).then_some(())).await;
    operator.set_expiry(name("/studio/replays/finals"), None).await.unwrap();
    eventually(async || (!is_live("/studio/replays/finals/002999").await).then_some(())).await;
}
