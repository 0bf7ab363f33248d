//! What the leader keeps out of the log.

use std::time::Duration;

use ridgeline_control::{Purpose, dial};
use ridgeline_proof::limits::NAME_BYTES_MAX;
use ridgeline_proof::testing::{TestKey, label, name, operator};
use ridgeline_proof::{Binding, Kind, Member, Name};
use ridgeline_registry_client::limits::NAMES_MAX;
use ridgeline_registry_client::{Change, ChangeId, Life, Refusal, Reply, commit_batches};

use crate::group::{
    Group, UPLOAD, account, eventually, file, files, identity, key_identity, receipt, refusal,
};

async fn release(group: &Group, key: &TestKey, name: &str) -> Name {
    let manifest = Binding { kind: Kind::Release, ..file(key, name, b"manifest") };
    group.commit(key, std::slice::from_ref(&manifest)).await.unwrap();
    manifest.name
}

async fn publish_all(group: &Group, bindings: Vec<Binding>) -> Vec<Name> {
    for batch in commit_batches(&bindings) {
        group.commit(&group.key, batch).await.unwrap();
    }
    bindings.into_iter().map(|binding| binding.name).collect()
}

async fn life(group: &Group, name: &Name) -> Life {
    group.operator().known(name).await.unwrap().unwrap().life
}

/// Publishes a name that comes last in `folder`, and waits until an expiry has taken it.
async fn wait_for_expiry(group: &Group, key: &TestKey, folder: &str) {
    let last = [file(key, &format!("{folder}/zzz"), b"z")];
    group.commit(key, &last).await.unwrap();
    eventually(async || (life(group, &last[0].name).await != Life::Live).then_some(())).await;
}

#[tokio::test]
async fn very_deep_names_are_retired_a_few_at_a_time() {
    let group = Group::start(1).await;
    let folders = "a/".repeat(NAME_BYTES_MAX / 2 - 12);
    let deepen =
        |it: Binding| Binding { name: it.name.join(&format!("{folders}b")).unwrap(), ..it };
    let deep = files(&group.key, "/studio/d", 300).into_iter().map(deepen).collect();
    let names = publish_all(&group, deep).await;

    let address = group.replica_record(0).addresses.publish.unwrap();
    let mut link = dial(&key_identity(&group.key), address, Purpose::Registry).await.unwrap();
    let retire =
        group.publisher(&group.key).request(ChangeId([1; 16]), Change::Retire(names.clone())).await;
    link.send(&retire.unwrap()).await.unwrap();
    let reply = Reply::receive(&mut link).await.unwrap();
    assert!(matches!(reply, Reply::Refused(Refusal::Malformed)), "{reply:?}");

    group.publisher(&group.key).retire(&names).await.unwrap();
    assert_eq!(group.operator().usage(label("studio")).await.unwrap().names, 0);
}

#[tokio::test]
async fn a_live_name_bars_a_channel_behind_any_number_of_retired_ones() {
    let group = Group::start(1).await;
    let (client, game) =
        (group.publisher(&group.key), release(&group, &group.key, "/studio/1").await);
    let old = publish_all(&group, files(&group.key, "/studio/f/old", NAMES_MAX + 100)).await;
    client.retire(&old).await.unwrap();
    let (stray, channel) = (group.publish("/studio/f/stray").await.name, name("/studio/f"));

    let refused = Refusal::ShadowsChannel { name: stray.clone(), channel: channel.clone() };
    assert_eq!(refusal(client.move_channel(channel.clone(), game.clone()).await), refused);
    let foreseen = client.check_channel(channel.clone(), game.clone(), Kind::Release, false).await;
    assert_eq!(refusal(foreseen), refused);
    client.retire(&[stray]).await.unwrap();
    client.move_channel(channel, game).await.unwrap();
}

#[tokio::test]
async fn of_a_channel_and_a_name_under_it_that_come_at_once_only_one_is_taken() {
    let group = Group::start(1).await;
    let (client, game) =
        (group.publisher(&group.key), release(&group, &group.key, "/studio/1").await);
    for round in 0..30 {
        let channel = name(&format!("/studio/live-{round}"));
        let stray = [group.publish(&format!("{channel}/readme")).await.name];
        client.retire(&stray).await.unwrap();
        let (moved, restored) =
            tokio::join!(client.move_channel(channel, game.clone()), client.restore(&stray));
        assert!(moved.is_ok() != restored.is_ok(), "{moved:?} {restored:?}");
    }
}

#[tokio::test]
async fn no_name_hides_a_file_by_an_undo_or_by_a_channel_that_leaves_its_folder() {
    let group = Group::start(1).await;
    let (client, channel) = (group.publisher(&group.key), name("/studio/game"));
    let inside = release(&group, &group.key, "/studio/game/1").await;
    let outside = release(&group, &group.key, "/studio/other").await;
    client.move_channel(channel.clone(), inside.clone()).await.unwrap();
    let refused = Refusal::ShadowsChannel { name: inside.clone(), channel: channel.clone() };
    assert_eq!(refusal(client.move_channel(channel.clone(), outside.clone()).await), refused);

    let inside = [inside];
    client.delete_channels(std::slice::from_ref(&channel)).await.unwrap();
    client.retire(&inside).await.unwrap();
    let thief = group.grant("studio", 1).await;
    group.publisher(&thief).move_channel(channel.clone(), outside).await.unwrap();
    assert_eq!(refusal(client.restore(&inside).await), refused);

    // What a thief has done can still be undone.
    group.revoke(&thief).await;
    client.restore(&inside).await.unwrap();
    client.move_channel(channel, inside[0].clone()).await.unwrap();
}

#[tokio::test]
async fn no_name_hides_a_file_by_being_signed_again() {
    let group = Group::start(1).await;
    let stray = group.publish("/studio/live/a").await.name;
    let new = group.grant("studio", 1).await;
    let (game, client) = (release(&group, &new, "/studio/game").await, group.publisher(&new));
    group.revoke(&group.key).await;
    client.move_channel(name("/studio/live"), game).await.unwrap();

    let again = [file(&new, stray.as_str(), stray.as_str().as_bytes())];
    let challenge = client.challenge().await.unwrap();
    let receipts = ["origin-0", "origin-2"].map(|origin| receipt(origin, challenge, &again));
    let refused = Refusal::ShadowsChannel { name: stray.clone(), channel: name("/studio/live") };
    assert_eq!(refusal(client.sign_again(UPLOAD, again.to_vec(), receipts.into()).await), refused);
    assert_eq!(refusal(group.commit(&new, &again).await), refused);

    // That the key which moved the channel is replaced in its turn changes nothing.
    let newest = group.grant("studio", 2).await;
    group.revoke(&new).await;
    let again = [file(&newest, stray.as_str(), stray.as_str().as_bytes())];
    assert_eq!(refusal(group.commit(&newest, &again).await), refused);
    // But `key undo` signs what it has just brought back, before it moves the channel.
    group.operator().retire(std::slice::from_ref(&stray)).await.unwrap();
    group.operator().restore(&[stray]).await.unwrap();
    group.commit(&newest, &again).await.unwrap();
}

#[tokio::test]
async fn an_expiry_leaves_a_live_release_its_files_under_a_revoked_key() {
    let group = Group::start(1).await;
    let part = group.publish("/studio/game/1/a.pak").await.name;
    let new = group.grant("studio", 1).await;
    let (game, client) = (release(&group, &new, "/studio/game/1").await, group.publisher(&new));
    let channel = [name("/studio/stable")];
    client.move_channel(channel[0].clone(), game).await.unwrap();
    group.revoke(&group.key).await;
    client.set_expiry(name("/studio/game"), Some(Duration::from_secs(1))).await.unwrap();
    wait_for_expiry(&group, &new, "/studio/game").await;
    assert_eq!(life(&group, &part).await, Life::Live);

    client.delete_channels(&channel).await.unwrap();
    eventually(async || (life(&group, &part).await != Life::Live).then_some(())).await;
}

#[tokio::test]
async fn a_file_that_was_freed_alone_is_a_part_of_its_release_again() {
    let group = Group::start(1).await;
    let part = [group.publish("/studio/game/1/a.pak").await.name];
    let (game, root) = (release(&group, &group.key, "/studio/game/1").await, group.operator());
    group.revoke(&group.key).await;
    root.purge(std::slice::from_ref(&game)).await.unwrap();
    root.free(&part).await.unwrap();

    let new = group.grant("studio", 1).await;
    group.commit(&new, &[file(&new, part[0].as_str(), b"/studio/game/1/a.pak")]).await.unwrap();
    group
        .revive(&new, &[Binding { kind: Kind::Release, ..file(&new, game.as_str(), b"manifest") }])
        .await;
    let client = group.publisher(&new);
    client.move_channel(name("/studio/stable"), game).await.unwrap();
    assert!(matches!(refusal(root.purge(&part).await), Refusal::PartOfRelease { .. }));
    client.set_expiry(name("/studio/game"), Some(Duration::from_secs(1))).await.unwrap();
    wait_for_expiry(&group, &new, "/studio/game/1").await;
    assert_eq!(life(&group, &part[0]).await, Life::Live);
}

#[tokio::test]
async fn a_longer_expiry_holds_inside_a_shorter_one() {
    let group = Group::start(1).await;
    let (client, kept) = (group.publisher(&group.key), group.publish("/studio/r/finals/a").await);
    client.set_expiry(name("/studio/r/finals"), Some(Duration::from_hours(1))).await.unwrap();
    client.set_expiry(name("/studio/r"), Some(Duration::from_secs(1))).await.unwrap();
    wait_for_expiry(&group, &group.key, "/studio/r").await;
    assert_eq!(life(&group, &kept.name).await, Life::Live);
}

/// The leader looks before the change is logged, and the folder may get its expiry in between.
#[tokio::test]
async fn a_key_cannot_remove_an_expiry_inside_anothers_even_before_it_is_set() {
    let group = Group::start(1).await;
    let (client, span) = (group.publisher(&group.key), Some(Duration::from_hours(1)));
    group.operator().set_expiry(name("/studio/r"), span).await.unwrap();
    let removal = client.set_expiry(name("/studio/r/finals"), None).await;
    assert_eq!(refusal(removal), Refusal::Forbidden);

    client.set_expiry(name("/studio/own"), span).await.unwrap();
    client.set_expiry(name("/studio/own/finals"), None).await.unwrap();
}

/// A loaded machine delays commits, so the bound is put on the most prompt of a few names.
#[tokio::test]
async fn a_short_expiry_is_never_early_and_at_most_2_s_late() {
    let group = Group::start(1).await;
    let span = Duration::from_secs(1);
    group.publisher(&group.key).set_expiry(name("/studio/r"), Some(span)).await.unwrap();
    let mut shortest = Duration::MAX;
    for number in 0..4 {
        let begun = std::time::Instant::now();
        let clip = group.publish(&format!("/studio/r/{number}")).await.name;
        let acknowledged = std::time::Instant::now();
        eventually(async || (life(&group, &clip).await != Life::Live).then_some(())).await;
        assert!(begun.elapsed() >= span, "{clip} went early");
        shortest = shortest.min(acknowledged.elapsed());
    }
    assert!(shortest <= span + Duration::from_secs(2), "{shortest:?}");
}

#[tokio::test]
async fn an_origin_ends_no_hold_of_another_group() {
    let group = Group::start(1).await;
    let stranger = Member { group: Some(label("other")), ..group.member("origin-9") };
    group.operator().set_member(operator().sign(&stranger)).await.unwrap();
    let (client, names) = (group.publisher(&group.key), [group.publish("/studio/a").await.name]);
    client.retire(&names).await.unwrap();
    group.client(identity(&stranger)).end_holds(&Vec::from_iter(0..100)).await.unwrap();
    client.restore(&names).await.unwrap();
}

#[tokio::test]
async fn a_folder_keys_rollbacks_leave_room_for_the_next_release() {
    let group = Group::start(1).await;
    let mut small = account("studio", 2, 1 << 20).peek_unverified().unwrap();
    small.quota_names = 1000;
    group.operator().set_publisher(operator().sign(&small)).await.unwrap();
    let key = TestKey::limited("/studio/replays", 7);
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    let folder = format!("/studio/replays/{}", "x".repeat(900));
    let clips = ["a", "b"].map(|clip| file(&key, &format!("{folder}/{clip}"), b"clip"));
    group.commit(&key, &clips).await.unwrap();

    let server = group.publisher(&key);
    for clip in clips.iter().cycle().take(11) {
        for number in 0..45 {
            let seen = server.see_channel(&name(&format!("{folder}/{number}"))).await.unwrap();
            let _ = server.move_channel_from(&seen, &clip.name, false).await;
        }
    }
    let used = group.operator().balance(label("studio")).await.unwrap().history_bytes;
    assert!(used > (1 << 20) / 3, "rollbacks go on past the key's share, but only {used}");
    group.commit(&group.key, &files(&group.key, "/studio/game", 500)).await.unwrap();
}
