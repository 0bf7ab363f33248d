//! Commits that a retire has overtaken, and whose sender does nothing more.

mod fences;

use ridgeline_proof::testing::operator;
use ridgeline_proof::{Binding, Challenge, Kind, Paywall};
use ridgeline_registry_client::limits::NAMES_MAX;
use ridgeline_registry_client::{Refusal, commit_batches};
use ridgeline_release::delta_name;

use crate::group::{Group, UPLOAD, account, file, files, receipt, refusal};

fn manifest(group: &Group, name: &str) -> [Binding; 1] {
    [Binding { kind: Kind::Release, ..file(&group.key, name, b"manifest") }]
}

#[tokio::test]
async fn a_release_is_not_bound_if_a_name_under_it_went_after_its_receipts() {
    let group = Group::start(1).await;
    let (client, operator) = (group.publisher(&group.key), group.operator());
    let stale = Some(Refusal::StaleReceipts);
    for (release, taken, is_purged, expected) in [
        ("/studio/1", "/studio/1/game", false, stale.clone()),
        ("/studio/2", "/studio/2/game", true, stale),
        ("/studio/3", "/studio/30/game", false, None),
    ] {
        let (taken, manifest) = ([group.publish(taken).await.name], manifest(&group, release));
        let challenge = client.challenge().await.unwrap();
        let receipts = ["origin-0", "origin-1"].map(|it| receipt(it, challenge, &manifest));
        match is_purged {
            true => operator.purge(&taken).await.unwrap(),
            false => client.retire(&taken).await.unwrap(),
        }
        let outcome = client.commit(UPLOAD, manifest.to_vec(), receipts.into()).await;
        assert_eq!(outcome.is_err().then(|| refusal(outcome)), expected, "{release}");
        // With new receipts the publisher has looked again, and found that it is no file of its own.
        group.commit(&group.key, &manifest).await.unwrap();
    }
}

#[tokio::test]
async fn a_retired_release_gains_no_delta_unless_it_is_being_published_again() {
    let group = Group::start(1).await;
    let (client, manifest) = (group.publisher(&group.key), manifest(&group, "/studio/1"));
    let release = [manifest[0].name.clone()];
    let delta = [file(&group.key, "/studio/1/.ridgeline/delta", b"delta")];
    group.commit(&group.key, &manifest).await.unwrap();
    let refused = Refusal::UnknownName(release[0].clone());
    client.retire(&release).await.unwrap();
    assert_eq!(refusal(group.commit(&group.key, &delta).await), refused);
    group.operator().purge(&release).await.unwrap();
    assert_eq!(refusal(group.commit(&group.key, &delta).await), refused);

    client.claim(UPLOAD, &[delta.clone(), manifest.clone()].concat()).await.unwrap();
    group.commit(&group.key, &delta).await.unwrap();
    group.revive(&group.key, &manifest).await;
    group.publish("/studio/1/.ridgeline/later").await;
}

#[tokio::test]
async fn a_release_is_not_bound_however_many_entries_follow_the_retire() {
    let group = Group::start(1).await;
    let (client, operator) = (group.publisher(&group.key), group.operator());
    let others = files(&group.key, "/studio/other", NAMES_MAX);
    for batch in commit_batches(&others) {
        group.commit(&group.key, batch).await.unwrap();
    }
    let others = Vec::from_iter(others.into_iter().map(|it| it.name));
    let mut games = Vec::new();
    for release in 1..=3 {
        games.push([group.publish(&format!("/studio/{release}/game")).await.name]);
    }
    client.retire(&games[2]).await.unwrap();
    let challenge = client.challenge().await.unwrap();
    client.retire(&games[0]).await.unwrap();
    operator.purge(&games[1]).await.unwrap();
    client.retire(&others).await.unwrap();
    client.restore(&others).await.unwrap();
    client.retire(&others).await.unwrap();
    let stale = Some(Refusal::StaleReceipts);
    for (release, expected) in
        [("/studio/1", stale.clone()), ("/studio/2", stale), ("/studio/3", None)]
    {
        // However long that took, the receipts are not refused for their age.
        let challenge = Challenge { clock: challenge.clock, ..client.challenge().await.unwrap() };
        let manifest = manifest(&group, release);
        let receipts = ["origin-0", "origin-1"].map(|it| receipt(it, challenge, &manifest));
        let outcome = client.commit(UPLOAD, manifest.to_vec(), receipts.into()).await;
        assert_eq!(outcome.is_err().then(|| refusal(outcome)), expected, "{release}");
    }
}

/// Such a command can have read the base just before the sale, and never learns of that.
#[tokio::test]
async fn a_command_of_0_3_1_commits_no_delta_from_a_paid_release() {
    let group = Group::start(1).await;
    let [paid, free, demo] =
        ["dlc/1", "free", "demo"].map(|it| manifest(&group, &format!("/studio/{it}")));
    for release in [&paid, &free, &demo] {
        group.commit(&group.key, release).await.unwrap();
    }
    let mut sale = account("studio", 1000, 1 << 30).peek_unverified().unwrap();
    sale.paywall =
        Some(Paywall { folders: vec!["/studio/dlc".into()], ..Paywall::default() }.into());
    group.operator().set_publisher(operator().sign(&sale)).await.unwrap();

    let delta = |base: &[Binding]| {
        let name = delta_name(&demo[0].name, Some(&base[0].name)).unwrap();
        [file(&group.key, name.as_str(), b"delta")]
    };
    let refused = Refusal::DeltasShowPaid(vec![delta(&paid)[0].name.clone()]);
    assert_eq!(refusal(group.commit(&group.key, &delta(&paid)).await), refused);
    group.commit(&group.key, &delta(&free)).await.unwrap();
}
