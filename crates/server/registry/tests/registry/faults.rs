//! Crashes, lost and old disks, and changes of replicas.

use std::time::Duration;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ridgeline_proof::testing::name;
use ridgeline_proof::{Binding, Member, Standing};
use ridgeline_registry::limits::{ENTRIES_KEPT, HEARTBEAT};
use ridgeline_registry_client::{NameState, Refusal, commit_batches};
use tokio::task::JoinSet;

use crate::group::{Group, UPLOAD, copy_folder, eventually, file, files, is_revoked, refusal};

async fn assert_bound(group: &Group, bindings: &[Binding]) {
    let names: Vec<_> = bindings.iter().map(|binding| binding.name.clone()).collect();
    let states = group.operator().look_up(&names).await.unwrap();
    assert!(states.into_iter().eq(bindings.iter().cloned().map(NameState::Bound)));
}

/// Passes the lead around until this replica has it, so that answers come from its own state.
async fn make_leader(group: &mut Group, wanted: usize) {
    while let Some(leader) = Some(group.leader().await).filter(|&leader| leader != wanted) {
        group.wait_until_healthy().await;
        group.crash([leader]);
        group.leader().await;
        group.start_each([leader]);
    }
}

#[tokio::test]
async fn nothing_is_lost_when_leader_after_leader_crashes_or_stops() {
    let (mut group, mut published) = (Group::start(3).await, Vec::new());
    for turn in 0..4 {
        published.push(group.publish(&format!("/studio/{turn}")).await);
        let leader = group.leader().await;
        if turn % 2 == 0 {
            group.replica(leader).stop();
        }
        group.crash([leader]);
        assert_bound(&group, &published).await;
        group.start_each([leader]);
        group.wait_until_healthy().await;
    }
}

/// Keeping a channel adds an entry each time that it is applied.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_that_is_sent_again_to_the_next_leader_takes_effect_once() {
    let mut group = Group::start(3).await;
    let target = group.publish("/studio/a").await.name;
    let before = group.next_round().await.1.catalogue.size;
    let (is_over, mut senders) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for number in 0..8 {
        let (client, is_over) = (group.publisher(&group.key), is_over.clone());
        let channel = name(&format!("/studio/channel-{number}"));
        client.move_channel(channel.clone(), target.clone()).await.unwrap();
        senders.spawn(async move {
            let mut entries = 1;
            while !is_over.load(Ordering::Relaxed) {
                client.keep_channel(channel.clone()).await.unwrap();
                entries += 1;
            }
            entries
        });
    }
    for turn in 0..5 {
        let leader = group.leader().await;
        if turn % 3 == 0 {
            group.replica(leader).stop();
        }
        group.crash([leader]);
        group.leader().await;
        group.start_each([leader]);
        group.wait_until_healthy().await;
    }
    is_over.store(true, Ordering::Relaxed);
    let acknowledged: u64 = senders.join_all().await.into_iter().sum();
    assert_eq!(group.next_round().await.1.catalogue.size, before + acknowledged);
}

#[tokio::test]
async fn the_whole_group_restarts_from_its_saved_state_and_its_log() {
    let mut group = Group::start(3).await;
    let (saved, retired) =
        (group.publish("/studio/saved").await, group.publish("/studio/old").await);
    group.operator().retire(std::slice::from_ref(&retired.name)).await.unwrap();
    (0..3).for_each(|at| group.replica(at).stop());
    group.crash(0..3);
    // The index holds nothing that the catalogue does not.
    std::fs::remove_file(group.folder(0).join("names.redb")).unwrap();
    std::fs::write(group.folder(1).join("names.redb"), [7; 9000]).unwrap();
    group.start_each(0..3);

    let logged = group.publish("/studio/logged").await;
    group.operator().abort(UPLOAD).await.unwrap();
    let before = group.next_round().await.1;
    group.crash(0..3);
    group.start_each(0..3);
    make_leader(&mut group, 1).await;

    let after = group.next_round().await.1;
    assert_eq!(
        (after.era, after.tables, after.catalogue),
        (before.era, before.tables, before.catalogue)
    );
    assert_eq!(group.operator().list("/", None).await.unwrap().bindings, [logged, saved]);
    let state = group.operator().look_up(std::slice::from_ref(&retired.name)).await.unwrap();
    assert_eq!(state, [NameState::Retired(retired)]);
    let late = [file(&group.key, "/studio/late", b"late")];
    assert_eq!(refusal(group.commit(&group.key, &late).await), Refusal::Aborted);
}

#[tokio::test]
async fn the_founder_rejoins_with_an_empty_disk_and_founds_nothing() {
    let mut group = Group::start(3).await;
    let published = files(&group.key, "/studio/r", 3000);
    group.commit(&group.key, &published).await.unwrap();
    group.wipe(0);
    group.start_each([0]);
    make_leader(&mut group, 0).await;
    assert_bound(&group, &published).await;
}

#[tokio::test]
async fn a_replica_that_missed_a_cut_of_the_log_gets_a_snapshot() {
    let mut group = Group::start(3).await;
    let mut published = vec![group.publish("/studio/early").await];
    group.wait_until_healthy().await;
    group.replica(2).stop();
    group.crash([2]);
    for turn in 0..ENTRIES_KEPT {
        published.push(group.publish(&format!("/studio/{turn}")).await);
    }
    // Long names reach the bound on unsaved bytes soon.
    let bulk = files(&group.key, &format!("/studio/{}", "n".repeat(1000)), 20_000);
    for batch in commit_batches(&bulk) {
        group.commit(&group.key, batch).await.unwrap();
    }
    published.extend(bulk);
    eventually(async || {
        (group.metric(group.leader().await, "log_entries") <= ENTRIES_KEPT + 16).then_some(())
    })
    .await;

    group.start_each([2]);
    group.wait_until_healthy().await;
    assert!(group.metric(2, "snapshots_received_total") > 0);
    make_leader(&mut group, 2).await;
    assert_bound(&group, &published).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: nobody vouches for the snapshot")]
async fn a_replica_that_is_behind_the_archive_catches_up_while_another_is_down() {
    let mut group = Group::start(3).await;
    group.replica(2).stop();
    group.crash([2]);
    let bulk = files(&group.key, &format!("/studio/{}", "n".repeat(1000)), 56_000);
    for (turn, batch) in commit_batches(&bulk).enumerate() {
        group.commit(&group.key, batch).await.unwrap();
        group.publish(&format!("/studio/{turn}")).await;
    }
    eventually(async || {
        (group.metric(group.leader().await, "log_entries") <= ENTRIES_KEPT + 32).then_some(())
    })
    .await;

    let follower = 1 - group.leader().await;
    group.crash([follower]);
    group.start_each([2]);
    let change = group.operator().set_publisher(crate::group::account("studio", 2, u64::MAX)).await;
    change.expect("known issue: nobody vouches for the snapshot");
    group.wait_until_healthy().await;
    assert_bound(&group, &bulk[bulk.len() - 10..]).await;
    assert!(group.metric(2, "catalogue_entries") > bulk.len() as u64);
}

/// Plain Raft would let replicas 2, 3 and 4 elect a leader that has never heard of the revocation.
#[tokio::test]
async fn an_old_disk_cannot_vote_a_revocation_away() {
    let mut group = Group::start(5).await;
    group.crash([2]);
    copy_folder(&group.folder(2), &group.path("old"));
    group.start_each([2]);
    group.wait_until_healthy().await;
    group.crash([3, 4]);
    group.revoke(&group.key).await;

    group.crash([0, 1]);
    group.wipe(2);
    copy_folder(&group.path("old"), &group.folder(2));
    group.start_each([2, 3, 4]);
    group.assert_no_bulletins().await;
    let waiting = group.replica(2).health().unwrap_err();
    assert_eq!(waiting, "starting, and waiting to hear from: registry-0, registry-1");

    group.start_each([1]);
    assert!(is_revoked(&group.next_round().await.2, &group.key));
}

#[tokio::test]
async fn two_of_three_resume_after_a_restart_but_not_from_an_old_disk() {
    let mut group = Group::start(3).await;
    group.crash([0]);
    copy_folder(&group.folder(0), &group.path("old"));
    group.start_each([0]);
    group.wait_until_healthy().await;
    group.crash([2]);
    let mut published = Vec::new();
    for restarted in [vec![0], vec![1], vec![0, 1]] {
        published.push(group.publish(&format!("/studio/{}", published.len())).await);
        group.crash(restarted.clone());
        group.start_each(restarted);
        assert_bound(&group, &published).await;
    }

    group.crash([1]);
    group.wipe(0);
    copy_folder(&group.path("old"), &group.folder(0));
    group.start_each([0, 2]);
    group.assert_no_bulletins().await;
    group.start_each([1]);
    assert_bound(&group, &published).await;
}

#[tokio::test]
async fn a_dead_replica_is_replaced_and_the_newcomer_votes() {
    let mut group = Group::start(3).await;
    let published = [group.publish("/studio/a").await];
    group.wipe(0);
    group.set_replica(&group.replica_record(3)).await;
    group.start_each([3]);
    group.wait_for_voters(4).await;
    let expelled = Member { standing: Standing::Expelled, serial: 2, ..group.replica_record(0) };
    group.set_replica(&expelled).await;
    group.wait_for_voters(3).await;

    group.publish("/studio/b").await;
    group.crash([1]);
    assert_bound(&group, &published).await;
}

#[tokio::test]
async fn a_leader_that_is_drained_hands_over() {
    let group = Group::start(3).await;
    let leader = group.leader().await;
    let drained =
        Member { standing: Standing::Draining, serial: 2, ..group.replica_record(leader) };
    group.set_replica(&drained).await;
    eventually(async || (group.leader().await != leader).then_some(())).await;
    group.wait_for_voters(2).await;
    group.publish("/studio/a").await;
}

#[tokio::test]
async fn a_replica_that_is_drained_just_after_anothers_crash_keeps_its_vote() {
    let mut group = Group::start(3).await;
    let leader = group.leader().await;
    let [crashed, drained] = [(leader + 1) % 3, (leader + 2) % 3];
    group.crash([crashed]);
    let record =
        Member { standing: Standing::Draining, serial: 2, ..group.replica_record(drained) };
    group.set_replica(&record).await;
    tokio::time::sleep(10 * HEARTBEAT).await;
    group.revoke(&group.key).await;

    group.start_each([crashed]);
    group.wait_for_voters(2).await;
}

#[tokio::test]
async fn a_drained_replica_keeps_its_vote_while_an_active_one_waits_for_its_own() {
    let group = Group::start(3).await;
    let set = async |at, standing, serial| {
        let record = Member { standing, serial, ..group.replica_record(at) };
        group.set_replica(&record).await;
    };
    let leader = group.leader().await;
    // The newcomer never starts, so it stands for one of the two that are drained.
    set(3, Standing::Active, 1).await;
    for at in (0..3).filter(|&at| at != leader) {
        set(at, Standing::Draining, 2).await;
    }
    group.wait_for_voters(2).await;
    for number in 0..20 {
        group.publish(&format!("/studio/{number}")).await;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        assert_eq!(group.metric(leader, "voters"), 2);
    }
    set(3, Standing::Expelled, 2).await;
    group.wait_for_voters(1).await;
}

#[tokio::test]
async fn a_folder_that_is_in_use_or_damaged_is_refused_with_the_cause() {
    let mut group = Group::start(1).await;
    let error = group.try_start(0).unwrap_err().to_string();
    assert!(error.ends_with("a running replica is using it"), "{error}");
    group.crash([0]);
    for damaged in ["ledger", "log.redb"] {
        let path = group.folder(0).join(damaged);
        let good = std::fs::read(&path).unwrap();
        // Both files hold the founder's name, wherever redb has put it.
        let mut bad = good.clone();
        (0..good.len())
            .filter(|&at| good[at..].starts_with(b"registry-0"))
            .for_each(|at| bad[at] = b'R');
        std::fs::write(&path, bad).unwrap();
        let error = group.try_start(0).unwrap_err().to_string();
        assert!(error.contains("will copy the state from the others"), "{error}");
        std::fs::write(&path, good).unwrap();
    }
}

async fn write_until_the_log_is_cut(group: &Group) {
    let client = group.operator();
    for serial in 2..ridgeline_registry::limits::UNSAVED_ENTRIES_MAX + 100 {
        client.set_publisher(crate::group::account("studio", serial, u64::MAX)).await.unwrap();
    }
}

/// No second seat can vouch for a snapshot, so it needs the entries that the leader has archived.
#[tokio::test]
async fn a_replica_that_is_far_behind_catches_up_while_another_is_down() {
    let mut group = Group::start(3).await;
    group.crash([2]);
    write_until_the_log_is_cut(&group).await;
    group.crash([0, 1]);
    group.start_each([0, 2]);
    group.publish("/studio/a").await;
    assert_eq!(group.metric(2, "snapshots_received_total"), 0);
}

/// Never more than two of the five are out.
#[tokio::test]
async fn replicas_that_joined_by_a_snapshot_bring_up_one_that_is_behind_it() {
    let mut group = Group::start(5).await;
    group.crash([4]);
    write_until_the_log_is_cut(&group).await;
    for at in [2, 3] {
        group.wipe(at);
        group.start_each([at]);
        group.wait_until_healthy().await;
        assert!(group.metric(at, "snapshots_received_total") > 0);
    }
    group.publish("/studio/a").await;
    group.crash([0, 1]);
    group.start_each([4]);
    group.wait_until_healthy().await;
    group.publish("/studio/b").await;
}

#[tokio::test]
async fn the_entries_that_follow_a_snapshot_still_arrive_if_its_sender_restarts() {
    let mut group = Group::start(5).await;
    group.crash([4]);
    // These make the transfer take a while.
    let key = group.grant("studio", 1).await;
    for number in 0..12 {
        group.commit(&key, &files(&key, &format!("/studio/{number}"), 2000)).await.unwrap();
    }
    write_until_the_log_is_cut(&group).await;
    for at in [2, 3] {
        group.wipe(at);
        let leader = group.leader().await;
        group.start_each([at]);
        while group.metric(at, "snapshots_received_total") == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        group.crash([leader]);
        group.start_each([leader]);
        group.wait_until_healthy().await;
    }
    tokio::time::sleep(2 * ridgeline_registry::limits::ARCHIVE_CHECK_PAUSE).await;
    group.crash([0, 1]);
    group.start_each([4]);
    group.wait_until_healthy().await;
    group.publish("/studio/b").await;
}
