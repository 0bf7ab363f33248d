//! Commits, retires and channels.

use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial};
use ridgeline_proof::testing::{TestKey, label, name, operator, secret};
use ridgeline_proof::{Binding, Challenge, Kind, Member, Receipt, Standing, UploadId};
use ridgeline_registry_client::{
    Answer, Change, ChangeId, NameState, Refusal, Reply, Usage, commit_batches,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::group::{Group, UPLOAD, account, file, files, key_identity, receipt, refusal};

async fn state(group: &Group, text: &str) -> NameState {
    group.operator().look_up(&[name(text)]).await.unwrap().remove(0)
}

async fn entries(group: &Group) -> u64 {
    group.next_round().await.1.catalogue.size
}

#[tokio::test]
async fn of_rival_publishes_exactly_one_wins_and_it_can_be_repeated() {
    let group = Group::start(3).await;
    let rivals: Vec<_> = (0..8).map(|at| [file(&group.key, "/studio/a", &[at])]).collect();
    let outcomes = join_all(rivals.iter().map(|rival| group.commit(&group.key, rival))).await;
    let winner = &rivals[outcomes.iter().position(Result::is_ok).unwrap()];
    let losers: Vec<_> = outcomes.into_iter().filter(Result::is_err).map(refusal).collect();
    assert_eq!(losers, vec![Refusal::Conflict(name("/studio/a")); 7]);

    group.commit(&group.key, winner).await.unwrap();
    assert_eq!(state(&group, "/studio/a").await, NameState::Bound(winner[0].clone()));
    assert_eq!(entries(&group).await, 1, "one binding");
}

#[tokio::test]
async fn a_refused_commit_binds_none_of_its_names() {
    let group = Group::start(1).await;
    group.publish("/studio/taken").await;
    let batch = ["/studio/new", "/studio/taken"].map(|name| file(&group.key, name, b"other"));
    assert_eq!(
        refusal(group.commit(&group.key, &batch).await),
        Refusal::Conflict(name("/studio/taken"))
    );
    assert_eq!(state(&group, "/studio/new").await, NameState::Unknown);
    assert_eq!(
        group.operator().usage(label("studio")).await.unwrap(),
        Usage { names: 1, bytes: 13 }
    );
}

#[tokio::test]
async fn only_fresh_receipts_of_the_group_for_these_bindings_count() {
    let group = Group::start(1).await;
    let (client, batch) = (group.publisher(&group.key), [file(&group.key, "/studio/a", b"a")]);
    let challenge = client.challenge().await.unwrap();
    let good = receipt("origin-0", challenge, &batch);
    let commit =
        async |second| client.commit(UPLOAD, batch.to_vec(), vec![good.clone(), second]).await;

    let second = receipt("origin-1", challenge, &batch).peek_unverified().unwrap();
    for worthless in [
        good.clone(),
        receipt("core-0", challenge, &batch),
        receipt("origin-1", challenge, &[file(&group.key, "/studio/a", b"b")]),
        secret("origin-0").sign(&second),
        secret("origin-1").sign(&Receipt { upload: UploadId([2; 16]), ..second.clone() }),
    ] {
        assert_eq!(
            refusal(commit(worthless).await),
            Refusal::TooFewReceipts { valid: 1, needed: 2 }
        );
    }
    let other_clock = Challenge { clock: !challenge.clock, ..challenge };
    assert_eq!(
        refusal(commit(receipt("origin-1", other_clock, &batch)).await),
        Refusal::StaleReceipts
    );

    let expelled = Member { standing: Standing::Expelled, serial: 2, ..group.member("origin-1") };
    group.operator().set_member(operator().sign(&expelled)).await.unwrap();
    let outcome = commit(secret("origin-1").sign(&second)).await;
    assert_eq!(refusal(outcome), Refusal::TooFewReceipts { valid: 1, needed: 2 });
    commit(receipt("origin-2", challenge, &batch)).await.unwrap();
}

#[tokio::test]
async fn bindings_must_be_well_formed_and_signed_by_the_links_key() {
    let group = Group::start(1).await;
    let good = file(&group.key, "/studio/a", b"a");
    let foreign = file(&TestKey::new("studio", 1), "/studio/a", b"a");
    for (batch, expected) in [
        (vec![], Refusal::Malformed),
        (vec![good.clone(), good.clone()], Refusal::Malformed),
        (files(&group.key, "/studio/many", 4097), Refusal::Malformed),
        (vec![Binding { length: 1 << 30, ..good.clone() }], Refusal::Malformed),
        (vec![Binding { name: name("/rival/a"), ..good.clone() }], Refusal::Forbidden),
        (vec![foreign.clone()], Refusal::Forbidden),
        (vec![Binding { trees: foreign.trees, ..good }], Refusal::BadSignature),
    ] {
        assert_eq!(refusal(group.commit(&group.key, &batch).await), expected);
    }
    assert_eq!(entries(&group).await, 0);
}

#[tokio::test]
async fn a_new_key_signs_the_same_bytes_again_and_no_others() {
    let group = Group::start(1).await;
    group.publish("/studio/a").await;
    group.revoke(&group.key).await;
    let late = [file(&group.key, "/studio/b", b"b")];
    assert_eq!(
        refusal(group.commit(&group.key, &late).await),
        Refusal::KeyRevoked(group.key.row.id)
    );

    let key = group.grant("studio", 1).await;
    let outcome = group.commit(&key, &[file(&key, "/studio/a", b"other")]).await;
    assert_eq!(refusal(outcome), Refusal::Conflict(name("/studio/a")));
    let again = file(&key, "/studio/a", b"/studio/a");
    group.commit(&key, std::slice::from_ref(&again)).await.unwrap();
    assert_eq!(state(&group, "/studio/a").await, NameState::Bound(again));
    assert_eq!(group.operator().usage(label("studio")).await.unwrap().names, 1);
}

#[tokio::test]
async fn an_abort_bars_later_commits_and_keeps_earlier_ones() {
    let group = Group::start(1).await;
    let kept = group.publish("/studio/a").await;
    for _ in 0..2 {
        group.operator().abort(UPLOAD).await.unwrap();
    }
    let late = [file(&group.key, "/studio/b", b"b")];
    assert_eq!(refusal(group.commit(&group.key, &late).await), Refusal::Aborted);
    assert_eq!(state(&group, "/studio/a").await, NameState::Bound(kept));
    assert_eq!(entries(&group).await, 2, "a binding and an abort");
}

#[tokio::test]
async fn retiring_frees_quota_but_never_the_name() {
    let group = Group::start(1).await;
    let mut small = account("studio", 2, u64::MAX).peek_unverified().unwrap();
    small.quota_names = 1;
    group.operator().set_publisher(operator().sign(&small)).await.unwrap();
    let (first, second) =
        (group.publish("/studio/a").await, [file(&group.key, "/studio/b", b"bb")]);
    let over = refusal(group.commit(&group.key, &second).await);
    assert!(
        matches!(over, Refusal::OverQuota { wanted: Usage { names: 2, bytes: 11 }, .. }),
        "{over}"
    );

    let client = group.publisher(&group.key);
    client.retire(&[first.name.clone(), first.name.clone()]).await.unwrap();
    assert_eq!(state(&group, "/studio/a").await, NameState::Retired(first.clone()));
    let outcome = group.commit(&group.key, &[file(&group.key, "/studio/a", b"x")]).await;
    assert_eq!(refusal(outcome), Refusal::Conflict(first.name.clone()));
    group.commit(&group.key, &second).await.unwrap();
    client.retire(&[name("/studio/b")]).await.unwrap();
    group.revive(&group.key, &[first]).await;
}

#[tokio::test]
async fn a_channel_rolls_back_and_keeps_its_release_whole() {
    let group = Group::start(1).await;
    let (client, channel) = (group.publisher(&group.key), name("/studio/stable"));
    let (one, two, part) = (name("/studio/1"), name("/studio/2"), name("/studio/1/data/pack"));
    group.publish(part.as_str()).await;
    for release in [&one, &two] {
        let manifest = Binding { kind: Kind::Release, ..file(&group.key, release.as_str(), b"m") };
        group.commit(&group.key, &[manifest]).await.unwrap();
    }
    for release in [&one, &two, &one] {
        client.move_channel(channel.clone(), release.clone()).await.unwrap();
        assert_eq!(
            group.next_round().await.2.channels.get(&channel.id()).unwrap().release,
            *release
        );
    }
    let whole = [one.clone(), part.clone()];
    let in_use = Refusal::InUse { name: one.clone(), channel: channel.clone() };
    assert_eq!(refusal(client.retire(&whole).await), in_use);
    let part_of = Refusal::PartOfRelease { name: part, release: one.clone() };
    assert_eq!(refusal(client.retire(&whole[1..]).await), part_of);

    client.move_channel(channel.clone(), two.clone()).await.unwrap();
    client.retire(&whole).await.unwrap();
    assert_eq!(
        refusal(client.move_channel(channel.clone(), one.clone()).await),
        Refusal::UnknownName(one.clone())
    );
    assert_eq!(refusal(client.move_channel(one.clone(), two).await), Refusal::ChannelClash(one));
    let clash = [file(&group.key, channel.as_str(), b"c")];
    assert_eq!(refusal(group.commit(&group.key, &clash).await), Refusal::ChannelClash(channel));
}

#[tokio::test]
async fn a_late_copy_of_a_channel_move_does_not_undo_a_later_one() {
    let group = Group::start(1).await;
    let (one, two) = (group.publish("/studio/1").await.name, group.publish("/studio/2").await.name);
    let (channel, address) = (name("/studio/stable"), group.replica_record(0).addresses.publish);
    let mut link =
        dial(&key_identity(&group.key), address.unwrap(), Purpose::Registry).await.unwrap();
    for (id, release) in [(1, &one), (2, &two), (1, &one)] {
        let change = Change::MoveChannel { channel: channel.clone(), release: release.clone() };
        let request = group.publisher(&group.key).request(ChangeId([id; 16]), change).await;
        link.send(&request.unwrap()).await.unwrap();
        let reply = Reply::receive(&mut link).await.unwrap();
        assert!(matches!(reply, Reply::Answered(Answer::Done)));
    }
    assert_eq!(group.next_round().await.2.channels.get(&channel.id()).unwrap().release, two);
}

#[tokio::test]
async fn a_hundred_thousand_names_are_committed_and_listed_in_order() {
    let group = Group::start(3).await;
    let (client, mut live) = (group.publisher(&group.key), files(&group.key, "/studio/r", 100_000));
    for batch in commit_batches(&live) {
        group.commit(&group.key, batch).await.unwrap();
    }
    group.publish("/studio/r2").await;
    let retired: Vec<_> = live.drain(4000..9000).map(|binding| binding.name).collect();
    client.retire(&retired).await.unwrap();

    let (mut listed, mut after) = (Vec::new(), None);
    loop {
        let page = client.list("/studio/r/", after).await.unwrap();
        listed.extend(page.bindings);
        let Some(next) = page.next else { break };
        after = Some(next);
    }
    assert!(listed == live, "listed {} of {}", listed.len(), live.len());
}

#[tokio::test]
async fn receipts_stay_fresh_while_their_commit_crosses_a_slow_detour() {
    // It carries the detour to itself, so no change of leader can void the receipts.
    let group = Group::start(1).await;
    let carrier = group.replica_record(0).addresses.publish.unwrap();
    let path = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = path.local_addr().unwrap();
    tokio::spawn(async move {
        let mut near = path.accept().await.unwrap().0.into_split();
        let mut far = TcpStream::connect(carrier).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut far.0, &mut near.1).await });
        let mut tenth = [0; 2000];
        while let Ok(length @ 1..) = near.0.read(&mut tenth).await {
            far.1.write_all(&tenth[..length]).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    let mut link = dial(&key_identity(&group.key), address, Purpose::Detour).await.unwrap();
    let bindings = files(&group.key, &format!("/studio/{}", "x".repeat(900)), 620);
    let (began, challenge) = (std::time::Instant::now(), group.operator().challenge().await);
    let receipts =
        ["origin-0", "origin-1"].map(|it| receipt(it, *challenge.as_ref().unwrap(), &bindings));
    let commit =
        ridgeline_registry_client::Commit { upload: UPLOAD, bindings, receipts: receipts.into() };
    let request =
        group.publisher(&group.key).request(ChangeId([1; 16]), Change::Commit(commit)).await;
    // Squeezed, it would cross in time.
    link.send_bytes(&ridgeline_proof::codec::encode(&request.unwrap())).await.unwrap();
    let reply = Reply::receive(&mut link).await.unwrap();
    assert!(began.elapsed() > ridgeline_registry_client::limits::RECEIPT_AGE_MAX);
    assert!(matches!(reply, Reply::Answered(Answer::Done)), "{reply:?}");
}
