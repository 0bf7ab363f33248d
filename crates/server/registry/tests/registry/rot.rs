//! A replica whose index has rotted, or whose state differs from the others'.

use std::fs;
use std::path::Path;

use ridgeline_proof::testing::name;
use ridgeline_proof::{Hash, UploadId};
use ridgeline_registry_client::Refusal;

use crate::group::{Group, UPLOAD, eventually, file, files, refusal};

/// Flips a bit in every copy of `pattern`, and returns the file's new bytes.
fn flip(path: &Path, pattern: &[u8]) -> Vec<u8> {
    let mut bytes = fs::read(path).unwrap();
    let hits: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(pattern)).collect();
    assert!(!hits.is_empty(), "{} lacks the pattern", path.display());
    hits.into_iter().for_each(|at| bytes[at + pattern.len() - 1] ^= 1);
    bytes
}

fn rot_index(group: &mut Group, at: usize, pattern: &[u8]) {
    group.replica(at).stop();
    group.crash([at]);
    let index = group.folder(at).join("names.redb");
    fs::write(&index, flip(&index, pattern)).unwrap();
    group.start_each([at]);
}

/// Points the replica's channel at `/studio/one-1`, under a good checksum.
fn falsify(group: &mut Group, at: usize) {
    group.replica(at).stop();
    group.crash([at]);
    let ledger = group.folder(at).join("ledger");
    let body = flip(&ledger, b"/studio/one-0").split_off(32);
    fs::write(ledger, [&Hash::of(&body).0[..], &body].concat()).unwrap();
}

async fn rebuilt(group: &Group, at: usize, reason: &str) {
    let series = format!("rebuilds_total{{reason=\"{reason}\"}}");
    eventually(async || (group.metric(at, &series) == 1).then_some(())).await;
    group.wait_until_healthy().await;
}

async fn with_channel(replicas: usize) -> Group {
    let group = Group::start(replicas).await;
    let target = group.publish("/studio/one-0").await.name;
    group.operator().move_channel(name("/studio/stable"), target).await.unwrap();
    for at in 0..replicas {
        eventually(async || group.round(at).await).await;
    }
    group
}

#[tokio::test]
async fn a_flipped_bit_in_an_abort_forks_nothing() {
    let (mut group, upload) = (Group::start(3).await, UploadId(*b"an aborted one.."));
    group.operator().abort(upload).await.unwrap();
    eventually(async || group.round(1).await).await;
    rot_index(&mut group, 1, &upload.0);
    group.wait_until_healthy().await;
    group.operator().abort(upload).await.unwrap();
    group.publish("/studio/a").await;
    rebuilt(&group, 1, "index_damaged").await;
    let (_, expected, _) = group.next_round().await;
    assert_eq!(expected.catalogue.size, 2, "an abort and a binding");
    for at in 0..3 {
        assert_eq!(
            eventually(async || group.round(at).await).await.0.catalogue,
            expected.catalogue
        );
    }
}

#[tokio::test]
async fn a_flipped_bit_hides_no_name_and_frees_none() {
    let mut group = Group::start(1).await;
    let bindings = files(&group.key, "/studio/r", 2000);
    group.commit(&group.key, &bindings).await.unwrap();
    group.operator().retire(&[name("/studio/r/001500")]).await.unwrap();
    // The index has only the end of a name in which it differs from the one before, with its length.
    rot_index(&mut group, 0, b"\x03700");
    let listed = group.operator().list("/studio/", None).await.unwrap().bindings;
    assert!(listed[..1500] == bindings[..1500] && listed.len() == 1999);
    rebuilt(&group, 0, "index_damaged").await;

    rot_index(&mut group, 0, b"\x03500");
    let other = [file(&group.key, "/studio/r/001500", b"other")];
    assert!(matches!(refusal(group.commit(&group.key, &other).await), Refusal::Conflict(_)));
    group.operator().abort(UPLOAD).await.unwrap();
    rot_index(&mut group, 0, &UPLOAD.0);
    assert_eq!(refusal(group.commit(&group.key, &bindings[..1]).await), Refusal::Aborted);
}

#[tokio::test]
async fn another_catalogues_index_is_not_believed() {
    let (mut group, other) = (Group::start(1).await, Group::start(1).await);
    let ours = group.publish("/studio/ours").await;
    other.publish("/studio/theirs").await;
    [&group, &other].iter().for_each(|it| it.replica(0).stop());
    group.crash([0]);
    fs::copy(other.folder(0).join("names.redb"), group.folder(0).join("names.redb")).unwrap();
    group.start_each([0]);
    assert_eq!(group.operator().list("/studio/", None).await.unwrap().bindings, [ours]);
}

#[tokio::test]
async fn a_replica_that_differs_signs_nothing_and_copies_the_others_state() {
    let mut group = with_channel(3).await;
    let truth = group.next_round().await.1.tables;
    let odd = group.leader().await;
    falsify(&mut group, odd);
    group.start_each([odd]);
    let first = eventually(async || group.round(odd).await).await;
    assert_eq!(first.0.tables, truth);
    rebuilt(&group, odd, "state_differed").await;
    assert!(group.folder(odd).join("set-aside/ledger").exists());
    group.publish("/studio/after").await;
}

#[tokio::test]
async fn two_replicas_that_differ_both_wait_for_the_third() {
    let mut group = with_channel(3).await;
    let truth = group.next_round().await.1.tables;
    group.replica(2).stop();
    group.crash([2]);
    falsify(&mut group, 0);
    group.start_each([0]);
    for at in [0, 1] {
        let says_so = || group.replica(at).health().is_err_and(|why| why.contains("differs"));
        eventually(async || (says_so() && group.metric(at, "in_doubt") == 1).then_some(())).await;
    }
    for at in [0, 1] {
        // Their witnesses still hold what a quorum endorsed before.
        assert_eq!(eventually(async || group.round(at).await).await.0.tables, truth);
    }
    group.start_each([2]);
    rebuilt(&group, 0, "state_differed").await;
    assert_eq!(group.next_round().await.1.tables, truth);
    assert!(!group.folder(1).join("set-aside").exists());
}
