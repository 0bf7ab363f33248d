//! Holds, freed names, rotation, and what counts against a quota.

use ridgeline_proof::testing::{TestKey, label, name, operator, secret};
use ridgeline_proof::{Binding, Kind, Name, Publisher, Receipt, UploadId};
use ridgeline_registry_client::{Balance, Life, NameState, Refusal, RegistryClient, Span, Usage};

use crate::group::{Group, UPLOAD, account, file, files, identity, receipt, refusal};

async fn known(group: &Group, name: &Name) -> Option<(Binding, Life)> {
    let mut found = None;
    let visit = |it: ridgeline_registry_client::Known| found = Some((it.binding, it.life));
    group.operator().survey(Span::One(name.clone()), visit).await.unwrap();
    found
}

async fn hold_of(group: &Group, name: &Name) -> u64 {
    match known(group, name).await {
        Some((_, Life::Held { position, .. })) => position,
        other => panic!("{name} is not held: {other:?}"),
    }
}

async fn balance(group: &Group) -> Balance {
    group.operator().balance(label("studio")).await.unwrap()
}

fn origin(group: &Group) -> RegistryClient {
    group.client(identity(&group.member("origin-0")))
}

#[tokio::test]
async fn a_retire_can_be_undone_until_its_own_hold_ends() {
    let group = Group::start(1).await;
    let (client, binding) = (group.publisher(&group.key), group.publish("/studio/a").await);
    let (names, usage) = ([binding.name.clone()], Usage::of(&binding));
    client.retire(&names).await.unwrap();
    let (first_hold, counted) = (hold_of(&group, &names[0]).await, balance(&group).await);
    assert_eq!((counted.live, counted.held), (Usage::default(), usage));
    client.restore(&[names[0].clone(), names[0].clone()]).await.unwrap();
    assert_eq!(known(&group, &names[0]).await, Some((binding.clone(), Life::Live)));
    assert_eq!((balance(&group).await.live, balance(&group).await.held), (usage, Usage::default()));

    client.retire(&names).await.unwrap();
    origin(&group).end_holds(&[0, first_hold, u64::MAX]).await.unwrap();
    let second_hold = hold_of(&group, &names[0]).await;
    assert_eq!(refusal(client.end_holds(&[second_hold]).await), Refusal::Forbidden);
    origin(&group).end_holds(&[second_hold, second_hold]).await.unwrap();
    assert_eq!(known(&group, &names[0]).await, Some((binding, Life::Gone)));
    assert_eq!(refusal(client.restore(&names).await), Refusal::NotHeld(names[0].clone()));
    assert_eq!(balance(&group).await.held, Usage::default());
}

#[tokio::test]
async fn only_the_root_key_skips_a_hold_and_only_a_revoked_keys_name_is_freed() {
    let group = Group::start(1).await;
    let (client, stolen) = (group.publisher(&group.key), group.publish("/studio/a").await);
    let (names, operator) = ([stolen.name.clone()], group.operator());
    assert_eq!(refusal(client.purge(&names).await), Refusal::OperatorOnly);
    assert_eq!(refusal(client.free(&names).await), Refusal::OperatorOnly);

    // A later key that signs the name again and is then revoked does not make it a thief's.
    let second = group.grant("studio", 1).await;
    group.commit(&second, &[file(&second, "/studio/a", b"/studio/a")]).await.unwrap();
    group.revoke(&second).await;
    let still_signed = Refusal::StillSigned { name: stolen.name.clone(), key: stolen.key };
    assert_eq!(refusal(operator.free(&names).await), still_signed);

    group.revoke(&group.key).await;
    let owner = group.grant("studio", 2).await;
    let ours = [file(&owner, "/studio/a", b"the real thing")];
    operator.purge(&names).await.unwrap();
    assert_eq!(refusal(group.commit(&owner, &ours).await), Refusal::Conflict(stolen.name));
    operator.free(&names).await.unwrap();
    assert_eq!(operator.look_up(&names).await.unwrap(), [NameState::Unknown]);
    group.commit(&owner, &ours).await.unwrap();
    operator.retire(&names).await.unwrap();
    assert_eq!(operator.look_up(&names).await.unwrap(), [NameState::Retired(ours[0].clone())]);
}

#[tokio::test]
async fn a_former_key_cannot_take_a_name_back() {
    let group = Group::start(1).await;
    let (old, new) = (group.publish("/studio/a").await, group.grant("studio", 1).await);
    let (names, former) = ([old.name.clone()], group.publisher(&group.key));
    let rotated = file(&new, "/studio/a", b"/studio/a");
    group.commit(&new, std::slice::from_ref(&rotated)).await.unwrap();

    let receipts = async || {
        let challenge = former.challenge().await.unwrap();
        ["origin-0", "origin-1"].map(|it| receipt(it, challenge, std::slice::from_ref(&old))).into()
    };
    former.sign_again(UPLOAD, vec![old.clone()], receipts().await).await.unwrap();
    assert_eq!(known(&group, &old.name).await, Some((rotated.clone(), Life::Live)));
    former.retire(&names).await.unwrap();
    group.revive(&group.key, std::slice::from_ref(&old)).await;
    assert_eq!(known(&group, &old.name).await, Some((rotated, Life::Live)));
}

#[tokio::test]
async fn a_file_published_under_a_release_later_is_not_part_of_it() {
    let group = Group::start(1).await;
    let client = group.publisher(&group.key);
    let manifest = Binding { kind: Kind::Release, ..file(&group.key, "/studio/1", b"m") };
    group.commit(&group.key, std::slice::from_ref(&manifest)).await.unwrap();
    let notes = group.publish("/studio/1/notes").await.name;
    let part = group.publish("/studio/1/.ridgeline/delta").await.name;
    client.retire(&[notes]).await.unwrap();
    let refused = refusal(client.retire(std::slice::from_ref(&part)).await);
    assert_eq!(refused, Refusal::PartOfRelease { name: part, release: manifest.name });
}

#[tokio::test]
async fn publishing_and_retiring_in_a_loop_runs_into_the_quota_and_can_be_undone() {
    let group = Group::start(1).await;
    let (name, group_name) = (label("studio"), label("main"));
    let small = Publisher {
        name,
        group: group_name,
        quota_bytes: 2_000_000,
        quota_names: 10_000_000,
        serial: 2,
        paywall: None,
        spread: Vec::new(),
        pool: Default::default(),
        salt: None,
    };
    group.operator().set_publisher(operator().sign(&small)).await.unwrap();
    let (thief, ours) = (group.publisher(&group.key), [group.publish("/studio/ours").await.name]);
    thief.retire(&ours).await.unwrap();
    let mut round = 0;
    let refused = loop {
        let junk = files(&group.key, &format!("/studio/junk-{round}"), 1000);
        if let refused @ Err(_) = group.commit(&group.key, &junk).await {
            break refusal(refused);
        }
        thief.retire(&Vec::from_iter(junk.into_iter().map(|it| it.name))).await.unwrap();
        round += 1;
        assert!(round < 20, "{:?}", balance(&group).await);
    };
    let full = Refusal::HistoryFull { publisher: label("studio"), allowance: 2_000_000 };
    assert_eq!(refused, full);
    let entries = group.folder(0).join("catalogue/entries").metadata().unwrap().len();
    assert_eq!(entries, balance(&group).await.history_bytes);
    assert_eq!(refusal(thief.restore(&ours).await), full);
    assert_eq!(refusal(thief.abort(UploadId([9; 16])).await), full);

    group.revoke(&group.key).await;
    group.publisher(&group.grant("studio", 1).await).restore(&ours).await.unwrap();

    let before = balance(&group).await.history_bytes;
    let junk = (0..round).flat_map(|it| files(&group.key, &format!("/studio/junk-{it}"), 1000));
    group.operator().purge(&Vec::from_iter(junk.map(|it| it.name))).await.unwrap();
    let left = balance(&group).await.history_bytes;
    assert!(before > 2_000_000 && left < 500, "names that are gone still take {left}");
}

#[tokio::test]
async fn an_undo_cannot_exceed_the_quota_of_names() {
    let group = Group::start(1).await;
    let client = group.publisher(&group.key);
    let mut small = account("studio", 2, u64::MAX).peek_unverified().unwrap();
    small.quota_names = 1;
    group.operator().set_publisher(operator().sign(&small)).await.unwrap();
    let first = [group.publish("/studio/a").await.name];
    client.retire(&first).await.unwrap();
    group.publish("/studio/b").await;
    assert!(matches!(refusal(client.restore(&first).await), Refusal::OverQuota { .. }));
}

#[tokio::test]
async fn an_origins_restart_voids_its_receipts() {
    let group = Group::start(1).await;
    let (client, batch) = (group.publisher(&group.key), [file(&group.key, "/studio/a", b"a")]);
    let challenge = client.challenge().await.unwrap();
    let [before, other] = ["origin-0", "origin-1"].map(|it| receipt(it, challenge, &batch));
    let commit = async |it| client.commit(UPLOAD, batch.to_vec(), vec![it, other.clone()]).await;
    assert_eq!(refusal(client.incarnate().await), Refusal::Forbidden);
    let incarnation = origin(&group).incarnate().await.unwrap();
    assert_eq!(refusal(commit(before.clone()).await), Refusal::StaleReceipts);
    let after = Receipt { incarnation, ..before.peek_unverified().unwrap() };
    commit(secret("origin-0").sign(&after)).await.unwrap();
}

#[tokio::test]
async fn a_key_that_is_limited_to_a_folder_changes_nothing_outside_it() {
    let group = Group::start(1).await;
    let (key, game) = (TestKey::limited("/studio/replays", 1), group.publish("/studio/game").await);
    group.operator().grant(key.row.grant.clone()).await.unwrap();
    let (client, stable) = (group.publisher(&key), name("/studio/stable"));
    group.operator().move_channel(stable.clone(), game.name.clone()).await.unwrap();
    let replay = file(&key, "/studio/replays/1", b"replay");
    group.commit(&key, std::slice::from_ref(&replay)).await.unwrap();
    let latest = name("/studio/replays/latest");
    client.move_channel(latest.clone(), replay.name.clone()).await.unwrap();

    let games = std::slice::from_ref(&game.name);
    for outcome in [
        group.commit(&key, &[file(&key, "/studio/replays", b"x")]).await,
        group.commit(&key, &[file(&key, "/studio/replays-2/1", b"x")]).await,
        group.commit(&key, &[file(&key, "/studio/game", b"/studio/game")]).await,
        client.move_channel(stable.clone(), replay.name).await,
        client.move_channel(latest, game.name.clone()).await,
        client.delete_channels(&[stable]).await,
        client.retire(games).await,
        client.restore(games).await,
        client.claim(UPLOAD, std::slice::from_ref(&game)).await,
    ] {
        assert_eq!(refusal(outcome), Refusal::OutsideFolder(name("/studio/replays")));
    }
}

#[tokio::test]
async fn a_later_key_cannot_swap_the_trees_of_a_valid_name() {
    let group = Group::start(1).await;
    let (ours, thief) = (group.publish("/studio/a").await, group.grant("studio", 1).await);
    let other_bytes = file(&thief, "/studio/a", b"other");
    let swapped = [Binding { key: other_bytes.key, trees: other_bytes.trees, ..ours.clone() }];
    for _live_and_then_held in 0..2 {
        group.revive(&thief, &swapped).await;
        assert_eq!(known(&group, &ours.name).await, Some((ours.clone(), Life::Live)));
        group.publisher(&thief).retire(std::slice::from_ref(&ours.name)).await.unwrap();
    }
}
