//! Channels' logs, kinds and deletion, and claims on folders.

use ridgeline_proof::testing::{TestKey, label, name, operator};
use ridgeline_proof::{Binding, Kind, Name, UploadId};
use ridgeline_registry_client::limits::CHANNELS_PER_PUBLISHER_MAX;
use ridgeline_registry_client::{Refusal, Span, commit_batches};

use crate::group::{Group, UPLOAD, account, file, files, refusal};

async fn release(group: &Group, name: &str) -> Name {
    let manifest = Binding { kind: Kind::Release, ..file(&group.key, name, b"manifest") };
    group.commit(&group.key, std::slice::from_ref(&manifest)).await.unwrap();
    manifest.name
}

#[tokio::test]
async fn deleting_frees_a_channels_place_and_keeps_its_log() {
    let group = Group::start(1).await;
    let (client, target) = (group.publisher(&group.key), release(&group, "/studio/1").await);
    let junk: Vec<_> =
        (0..CHANNELS_PER_PUBLISHER_MAX).map(|n| name(&format!("/studio/{n:04}"))).collect();
    for channel in &junk {
        client.move_channel(channel.clone(), target.clone()).await.unwrap();
    }
    let one_more = async || client.move_channel(name("/studio/stable"), target.clone()).await;
    assert!(matches!(refusal(one_more().await), Refusal::TooManyChannels { .. }));
    group.operator().delete_channels(&junk).await.unwrap();
    one_more().await.unwrap();
    assert_eq!(
        refusal(client.check_names(&junk[7..8]).await),
        Refusal::ChannelClash(junk[7].clone())
    );
    assert_eq!(group.next_round().await.2.channels.rows().count(), 1);

    let mut log = Vec::new();
    client
        .channel_log(Span::One(junk[7].clone()), |_, it| log.push((it.from, it.to, it.by.key)))
        .await
        .unwrap();
    let target = Some(target);
    assert_eq!(log, [(None, target.clone(), Some(group.key.row.id)), (target, None, None)]);
    let mut moves = 0;
    client.channel_log(Span::Prefix("/studio/".into()), |_, _| moves += 1).await.unwrap();
    assert_eq!(moves, 2 * junk.len() + 1);
}

#[tokio::test]
async fn a_channel_keeps_its_kind_unless_it_is_repurposed() {
    let group = Group::start(1).await;
    let (client, channel) = (group.publisher(&group.key), name("/studio/stable"));
    let (from, to) = (release(&group, "/studio/1").await, group.publish("/studio/file").await.name);
    client.move_channel(channel.clone(), from.clone()).await.unwrap();
    let refused = Refusal::KindChange { channel: channel.clone(), from, to: to.clone() };
    let foreseen = client.check_channel(channel.clone(), to.clone(), Kind::File, false).await;
    assert_eq!(refusal(foreseen), refused);
    assert_eq!(refusal(client.move_channel(channel.clone(), to.clone()).await), refused);
    client.repurpose_channel(channel, to).await.unwrap();
}

#[tokio::test]
async fn no_name_hides_a_file_of_a_channel_whichever_comes_first() {
    let group = Group::start(1).await;
    let (client, channel) = (group.publisher(&group.key), name("/studio/stable"));
    let target = release(&group, "/studio/game/1").await;
    client.move_channel(channel.clone(), target.clone()).await.unwrap();
    let under = file(&group.key, "/studio/stable/data/a", b"a");
    let refused = Refusal::ShadowsChannel { name: under.name.clone(), channel };
    assert_eq!(refusal(client.check_names(std::slice::from_ref(&under.name)).await), refused);
    assert_eq!(refusal(group.commit(&group.key, &[under]).await), refused);

    let (under, channel) = (group.publish("/studio/beta/a").await.name, name("/studio/beta"));
    let refused = refusal(client.move_channel(channel.clone(), target.clone()).await);
    assert_eq!(refused, Refusal::ShadowsChannel { name: under.clone(), channel: channel.clone() });

    // A channel of one file has no files under it, and one above its releases is meant to have.
    client.move_channel(channel, under).await.unwrap();
    group.publish("/studio/beta/b").await;
    client.move_channel(name("/studio/game"), target).await.unwrap();
    release(&group, "/studio/game/2").await;
}

#[tokio::test]
async fn a_claimed_publish_is_refused_whole_or_not_at_all() {
    let group = Group::start(1).await;
    let mut small = account("studio", 2, u64::MAX).peek_unverified().unwrap();
    small.quota_names = 5002;
    group.operator().set_publisher(operator().sign(&small)).await.unwrap();
    let (client, rival) = (group.publisher(&group.key), UploadId([7; 16]));
    let target = release(&group, "/studio/0").await;
    let taken = group.publish("/studio/old/004999").await.name;
    let refused = refusal(client.claim(rival, &files(&group.key, "/studio/old", 5000)).await);
    assert_eq!(refused, Refusal::Conflict(taken));
    let refused = refusal(client.claim(rival, &files(&group.key, "/studio/big", 5001)).await);
    assert!(matches!(refused, Refusal::OverQuota { .. }), "{refused}");

    // The group's commits are of `UPLOAD`, so they are the rival's for as long as that has no claim.
    let ours = files(&group.key, "/studio/new", 5000);
    client.claim(rival, &ours).await.unwrap();
    let claimed = Refusal::Claimed("/studio/new".to_owned());
    let other = [file(&group.key, "/studio/new/004999", b"other")];
    assert_eq!(refusal(group.commit(&group.key, &other).await), claimed);
    assert_eq!(
        refusal(client.claim(UPLOAD, &files(&group.key, "/studio/new/a", 2)).await),
        claimed
    );
    assert_eq!(refusal(client.move_channel(name("/studio/new"), target).await), claimed);
    let elsewhere = refusal(group.commit(&group.key, &[file(&group.key, "/studio/x", b"x")]).await);
    assert!(matches!(elsewhere, Refusal::OverQuota { .. }), "{elsewhere}");

    // A rerun of the same publish does not wait for its dead first run, and clears its claim.
    client.claim(UPLOAD, &ours).await.unwrap();
    for batch in commit_batches(&ours) {
        group.commit(&group.key, batch).await.unwrap();
    }
    assert_eq!(client.usage(label("studio")).await.unwrap().names, 5002);
    client.retire(&[ours[0].name.clone()]).await.unwrap();
    group.publish("/studio/new/later").await;
}

#[tokio::test]
async fn a_move_from_a_stale_sighting_is_refused() {
    let group = Group::start(1).await;
    let (client, stable) = (group.publisher(&group.key), name("/studio/stable"));
    let [one, two] = [release(&group, "/studio/1").await, release(&group, "/studio/2").await];
    let unmade = client.see_channel(&stable).await.unwrap();
    client.move_channel_from(&unmade, &one, false).await.unwrap();
    let at_one = client.see_channel(&stable).await.unwrap();
    for release in [&two, &one] {
        client.move_channel(stable.clone(), release.clone()).await.unwrap();
    }
    for stale in [unmade, at_one] {
        let refused = refusal(client.move_channel_from(&stale, &two, false).await);
        assert_eq!(refused, Refusal::ChannelMoved(stable.clone()));
    }
}

#[tokio::test]
async fn a_full_history_slows_rollbacks_but_does_not_stop_them() {
    let group = Group::start(1).await;
    let (client, stable) = (group.publisher(&group.key), name("/studio/stable"));
    let mut releases = Vec::new();
    for number in 0..3 {
        releases.push(release(&group, &format!("/studio/{number}")).await);
    }
    let set = async |release: &Name| {
        client.move_channel_from(&client.see_channel(&stable).await?, release, false).await
    };
    set(&releases[0]).await.unwrap();
    set(&releases[1]).await.unwrap();
    for folder in ["/studio/junk", "/studio/more"] {
        group.commit(&group.key, &files(&group.key, folder, 4000)).await.unwrap();
    }
    group.operator().set_publisher(account("studio", 2, 1)).await.unwrap();

    assert!(matches!(refusal(set(&releases[2]).await), Refusal::HistoryFull { .. }));
    let mut rollbacks = 0;
    let slowed = loop {
        match set(&releases[rollbacks % 2]).await {
            Ok(()) if rollbacks < 100 => rollbacks += 1,
            outcome => break refusal(outcome),
        }
    };
    assert!(rollbacks >= 8 && slowed == Refusal::MovedTooOften(stable), "{rollbacks} {slowed}");
}

#[tokio::test]
async fn a_folder_key_leaves_channels_claims_and_history_to_the_others() {
    let group = Group::start(1).await;
    let mut small = account("studio", 2, 1 << 20).peek_unverified().unwrap();
    small.quota_names = 1_000_000;
    group.operator().set_publisher(operator().sign(&small)).await.unwrap();
    let key = TestKey::limited("/studio/replays", 7);
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    let (server, replay) = (group.publisher(&key), [file(&key, "/studio/replays/a", b"a")]);
    group.commit(&key, &replay).await.unwrap();
    // Far more than the whole account has room for, and each is refused in the end.
    let mut refusals = [0; 3];
    for number in 0..1100 {
        let channel = name(&format!("/studio/replays/live-{number}"));
        refusals[0] += server.move_channel(channel, replay[0].name.clone()).await.is_err() as u32;
    }
    for number in 0..20 {
        let claimed = files(&key, &format!("/studio/replays/claimed-{number}"), 2);
        refusals[1] += server.claim(UploadId([number + 2; 16]), &claimed).await.is_err() as u32;
        let junk = files(&key, &format!("/studio/replays/{number}/{}", "x".repeat(900)), 100);
        match group.commit(&key, &junk).await {
            Ok(()) => {
                server.retire(&Vec::from_iter(junk.into_iter().map(|it| it.name))).await.unwrap()
            }
            Err(_) => refusals[2] += 1,
        }
    }
    assert!(refusals.iter().all(|count| *count > 0), "{refusals:?}");

    let (studio, game) = (group.publisher(&group.key), files(&group.key, "/studio/game", 500));
    studio.claim(UPLOAD, &game).await.unwrap();
    group.commit(&group.key, &game).await.unwrap();
    studio.move_channel(name("/studio/stable"), game[0].name.clone()).await.unwrap();
}
