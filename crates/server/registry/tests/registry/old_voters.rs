//! Disks from a time when the registry had other voters.

use ridgeline_control::{Credential, Identity};
use ridgeline_proof::testing::{operator, secret};
use ridgeline_proof::{Era, EraPermit, EraRequest, Member, Seating, SignedSeating, Standing, era};
use ridgeline_registry::recovery::{found, inspect, recover, restore};

use crate::group::{Group, copy_folder, eventually, identity, is_revoked};
use crate::recovery::rewind;

impl Group {
    /// Signs a replica's next record.
    async fn set_standing(&self, at: usize, standing: Standing, serial: u64) {
        let record = Member { standing, serial, ..self.replica_record(at) };
        self.set_replica(&record).await;
    }

    /// Adds a replica, and returns once there are so many voters.
    async fn grow(&mut self, at: usize, voters: u64) {
        self.set_standing(at, Standing::Active, 1).await;
        self.start_each([at]);
        self.wait_for_voters(voters).await;
        self.wait_until_healthy().await;
    }

    /// Returns once there are so many voters, and the leader has had time to remove it from the log.
    async fn expel(&self, at: usize, voters: u64) {
        self.set_standing(at, Standing::Expelled, 2).await;
        self.wait_for_voters(voters).await;
        for number in 0..10 {
            self.publish(&format!("/studio/{number}")).await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }

    fn save_disk(&mut self, at: usize) {
        self.crash([at]);
        copy_folder(&self.folder(at), &self.path(&format!("old-{at}")));
        self.start_each([at]);
    }

    fn roll_back(&mut self, at: usize) {
        self.wipe(at);
        copy_folder(&self.path(&format!("old-{at}")), &self.folder(at));
    }

    async fn revoke_and_crash(&mut self) {
        self.revoke(&self.key).await;
        self.crash(self.up());
    }

    /// The replicas that are up must do nothing alone, and have the revocation once `later` start.
    async fn assert_waits_for(&mut self, later: &[usize]) {
        for _ in 0..2 {
            self.assert_no_bulletins().await;
        }
        self.start_each(later.iter().copied());
        self.wait_until_healthy().await;
        assert!(is_revoked(&self.next_round().await.2, &self.key));
    }
}

#[tokio::test]
async fn a_disk_from_when_a_replica_was_alone_waits_for_the_others_even_with_old_seeds() {
    let mut group = Group::start(1).await;
    group.save_disk(0);
    group.grow(1, 2).await;
    group.grow(2, 3).await;
    group.revoke_and_crash().await;
    group.roll_back(0);
    group.start_each([0]);
    group.assert_waits_for(&[1, 2]).await;
}

#[tokio::test]
async fn a_disk_from_before_two_learners_got_their_votes_overwrites_no_majority() {
    let mut group = Group::start(1).await;
    for at in [1, 2] {
        group.set_standing(at, Standing::Active, 1).await;
    }
    group.publish("/studio/a").await;
    group.save_disk(0);
    group.start_each([1, 2]);
    group.wait_for_voters(3).await;
    group.revoke_and_crash().await;
    group.roll_back(0);
    group.start_each([0]);
    group.assert_waits_for(&[1, 2]).await;
}

#[tokio::test]
async fn new_replicas_with_old_seeds_find_each_other_though_their_records_come_late() {
    let mut group = Group::start(1).await;
    let records = [1, 2].map(|at| group.replica_record(at));
    group.sign_record(&records[0]);
    group.operator().offer_seating(group.sign_record(&records[1])).await.unwrap();
    group.operator().set_member(operator().sign(&records[0])).await.unwrap();
    group.start_each([1]);
    let waits = |why: &String| why.contains("registry-2. The operator has seated");
    eventually(async || group.replica(1).health().err().filter(waits)).await;

    group.operator().set_member(operator().sign(&records[1])).await.unwrap();
    let listener = tokio::net::TcpListener::bind(records[1].addresses.control).await.unwrap();
    let caller = records[0].addresses.control.ip();
    let is_called = async { while listener.accept().await.unwrap().1.ip() != caller {} };
    tokio::time::timeout(std::time::Duration::from_secs(30), is_called).await.unwrap();
    drop(listener);
    group.start_each([2]);
    group.wait_for_voters(3).await;
}

#[tokio::test]
async fn two_empty_disks_of_five_and_a_replica_that_missed_the_growth_lose_nothing() {
    let mut group = Group::start(3).await;
    group.crash([2]);
    group.grow(3, 4).await;
    group.grow(4, 5).await;
    group.revoke_and_crash().await;
    group.seed([3, 4]);
    (0..2).for_each(|at| group.wipe(at));
    group.start_each(0..3);
    group.assert_waits_for(&[3, 4]).await;
}

async fn two_of_five_with_disks_and_seeds_from_when_they_were_alone() -> Group {
    let mut group = Group::start(2).await;
    (0..2).for_each(|at| group.save_disk(at));
    for at in 2..5 {
        group.grow(at, at as u64 + 1).await;
    }
    group.revoke_and_crash().await;
    (0..2).for_each(|at| group.roll_back(at));
    group
}

#[tokio::test]
async fn two_empty_disks_with_old_seeds_do_not_follow_a_replica_that_missed_the_growth() {
    let mut group = Group::start(3).await;
    group.crash([2]);
    group.grow(3, 4).await;
    group.grow(4, 5).await;
    group.revoke_and_crash().await;
    (0..2).for_each(|at| group.wipe(at));
    group.start_each(0..3);
    group.assert_waits_for(&[3, 4]).await;
}

#[tokio::test]
async fn replicas_that_a_restore_lost_block_no_later_start_once_they_are_expelled() {
    let (mut group, mut backup) = (Group::start(3).await, Vec::new());
    group.operator().backup(&mut backup).await.unwrap();
    group.grow(3, 4).await;
    group.grow(4, 5).await;
    (0..5).for_each(|at| group.wipe(at));
    restore(
        &identity(&group.replica_record(0)),
        &group.folder(0),
        &backup[..],
        &rewind(),
        group.permit(),
    )
    .unwrap();
    group.resume_once_started(0);
    group.start_each(0..3);
    for at in 3..5 {
        group.set_standing(at, Standing::Expelled, 2).await;
    }
    group.wait_for_voters(3).await;
    group.revoke(&group.key).await;
    for at in 0..3 {
        eventually(async || group.round(at).await).await;
    }
    group.crash(0..3);
    group.reboot(0..3);
    group.start_each(0..3);
    assert!(is_revoked(&group.next_round().await.2, &group.key));
}

#[tokio::test]
async fn two_hosts_that_went_back_whole_hear_of_the_replicas_that_run() {
    let mut group = Group::start(2).await;
    (0..2).for_each(|at| group.save_disk(at));
    for at in 2..5 {
        group.grow(at, at as u64 + 1).await;
    }
    group.revoke(&group.key).await;
    (0..2).for_each(|at| group.roll_back(at));
    group.start_each(0..2);
    for at in 0..2 {
        let (_, tables) = eventually(async || group.round(at).await).await;
        assert!(is_revoked(&tables, &group.key));
    }
}

/// Only the origins can tell them that this is not what a power cut at that earlier time has left.
#[tokio::test]
async fn two_hosts_that_went_back_whole_sign_nothing_that_lacks_a_revocation() {
    let mut group = two_of_five_with_disks_and_seeds_from_when_they_were_alone().await;
    group.stop_origins();
    group.start_each(0..2);
    let asks_for_origins = |why: &String| why.contains("most origins");
    eventually(async || group.replica(0).health().err().filter(asks_for_origins)).await;
    group.assert_no_bulletins().await;
    group.start_origins();
    group.assert_waits_for(&[2, 3, 4]).await;
}

#[tokio::test]
async fn a_new_replica_gets_no_vote_before_the_origins_have_its_seat() {
    let mut group = Group::start(2).await;
    group.stop_origins();
    group.set_standing(2, Standing::Active, 1).await;
    group.start_each([2]);
    group.wait_until_healthy().await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(group.metric(group.leader().await, "voters"), 2);
    group.start_origins();
    group.wait_for_voters(3).await;
}

/// Beyond the fault model: most origins have gone back too.
#[tokio::test]
async fn a_replica_stops_sooner_than_give_up_what_it_knows_was_committed() {
    let mut group = two_of_five_with_disks_and_seeds_from_when_they_were_alone().await;
    group.stop_origins();
    group.origins_seating = Default::default();
    group.start_origins();
    group.start_each(0..2);
    let other = group.grant("studio", 1).await;
    group.revoke(&other).await;
    // As `overlay sync` would. Until then they admit none of the others' addresses.
    for at in 2..5 {
        group.set_standing(at, Standing::Active, 1).await;
    }
    (0..2).for_each(|at| group.replica(at).stop());
    group.crash(0..2);

    group.start_each(2..5);
    group.wait_until_healthy().await;
    group.start_each(0..2);
    let stopped = async || group.up().into_iter().find_map(|at| group.replica(at).failure());
    let failure = eventually(stopped).await;
    assert!(failure.contains("knows were committed"), "{failure}");
    group.crash(0..5);
    let revoked = |at| inspect(&identity(&group.replica_record(at)), &group.folder(at)).unwrap();
    assert!((0..2).any(|at| revoked(at).revoked == [other.row.id]));
    assert!((2..5).any(|at| revoked(at).revoked == [group.key.row.id]));
}

#[tokio::test]
async fn after_a_reboot_the_only_replica_waits_for_the_operators_word() {
    let mut group = Group::start(1).await;
    group.revoke(&group.key).await;
    group.reboot([0]);
    group.start_each([0]);
    for _ in 0..2 {
        group.assert_no_bulletins().await;
    }
    let waiting = group.replica(0).health().unwrap_err();
    assert!(waiting.contains("registry recover --force"), "{waiting}");

    group.crash([0]);
    recover(&identity(&group.replica_record(0)), &group.folder(0), &rewind(), group.permit())
        .unwrap();
    group.resume_once_started(0);
    group.start_each([0]);
    assert!(is_revoked(&group.next_round().await.2, &group.key));
}

#[tokio::test]
async fn a_recovered_replica_that_has_lost_its_seal_starts_with_the_others() {
    let mut group = Group::start(3).await;
    let survivor = group.leader().await;
    group.revoke_and_crash().await;
    (0..3).filter(|&at| at != survivor).for_each(|at| group.wipe(at));
    recover(
        &identity(&group.replica_record(survivor)),
        &group.folder(survivor),
        &rewind(),
        group.permit(),
    )
    .unwrap();
    group.resume_once_started(survivor);
    group.reboot([survivor]);
    group.start_each(0..3);
    group.wait_for_voters(3).await;
    assert!(is_revoked(&group.next_round().await.2, &group.key));
}

/// With the second case, the disks are just what a replica that was never installed leaves.
#[tokio::test]
async fn old_disks_on_an_active_and_a_drained_replica_wait_for_the_one_that_took_its_place() {
    for disks_name_it in [false, true] {
        let mut group = Group::start(3).await;
        if disks_name_it {
            group.set_standing(3, Standing::Active, 1).await;
            group.publish("/studio/a").await;
        }
        for at in [1, 2] {
            group.save_disk(at);
            group.wait_until_healthy().await;
        }
        group.crash([0]);
        group.grow(3, 4).await;
        group.set_standing(2, Standing::Draining, 2).await;
        group.wait_for_voters(3).await;
        group.revoke_and_crash().await;
        (1..3).for_each(|at| group.roll_back(at));
        group.seed([3]);
        group.start_each(0..3);
        group.assert_waits_for(&[3]).await;
    }
}

#[tokio::test]
async fn a_replica_that_was_never_installed_is_named_and_can_be_started_or_expelled() {
    for (is_submitted, is_expelled) in [(true, true), (false, true), (false, false)] {
        let mut group = Group::start(3).await;
        if is_submitted {
            group.set_standing(3, Standing::Active, 1).await;
        }
        group.seed([3]);
        group.revoke(&group.key).await;
        group.reboot(0..3);
        group.start_each(0..3);
        let says_how = |why: &String| {
            why.contains("waiting to hear from: registry-3.") && why.contains("overlay expel")
        };
        eventually(async || group.replica(0).health().err().filter(says_how)).await;
        if is_expelled {
            group.crash(0..3);
            group.seed_expulsion(3);
            group.start_each(0..3);
        } else {
            group.start_each([3]);
        }
        assert!(is_revoked(&group.next_round().await.2, &group.key));
    }
}

/// What a changed program can make of a stolen replica: a sole voter in an era of its choice, with a
/// seating that the root key has not signed.
fn recover_without_the_root_key(group: &Group, at: usize) -> u64 {
    let record = group.replica_record(at);
    let thief = secret("thief");
    let credential = Credential::Node(thief.sign(&record));
    let me = Identity::new(thief.public(), secret(record.id.as_str()), credential).unwrap();
    let permit = |request: &EraRequest| {
        let era = Era {
            number: era::after(request.branch.era, request.draw),
            branch: request.branch,
            replica: request.replica.key,
        };
        let seating = SignedSeating::sign(&thief, Seating::of(Some(era), 99, [&record]));
        Ok(EraPermit { seating, replicas: Vec::new() })
    };
    recover(&me, &group.folder(at), &rewind(), permit).unwrap().era
}

/// Replica 3 is expelled, and its thief recovers and starts it. `absent` hear nothing of that.
async fn assert_a_thief_stops_nobody(absent: &[usize]) {
    let mut group = Group::start(4).await;
    let voters = if absent.is_empty() { 3 } else { 4 };
    if !absent.is_empty() {
        group.grow(4, 5).await;
    }
    let honest: Vec<_> = group.up().into_iter().filter(|&at| at != 3).collect();
    group.crash(absent.iter().copied().chain([3]));
    group.expel(3, voters).await;
    group.crash(group.up());
    recover_without_the_root_key(&group, 3);
    group.start_each([3]);
    group.wait_until_healthy().await;

    group.start_each(honest.iter().copied().filter(|at| !absent.contains(at)));
    group.start_each(absent.iter().copied());
    for at in honest {
        eventually(async || {
            assert_eq!(group.replica(at).failure(), None);
            group.replica(at).health().ok()
        })
        .await;
    }
}

#[tokio::test]
async fn an_expelled_replica_stops_no_other_after_a_crash() {
    assert_a_thief_stops_nobody(&[]).await;
}

#[tokio::test]
async fn an_expelled_replica_stops_none_that_missed_its_expulsion() {
    assert_a_thief_stops_nobody(&[2]).await;
}

#[tokio::test]
async fn a_stolen_replica_that_is_not_expelled_yet_begins_no_era_for_the_others() {
    let mut group = Group::start(3).await;
    group.revoke_and_crash().await;
    let thiefs = recover_without_the_root_key(&group, 2);
    group.start_each(0..3);
    let (bulletin, tables) = eventually(async || group.round(0).await).await;
    assert!(bulletin.era != thiefs && is_revoked(&tables, &group.key));
}

/// Replica 0 is wiped, and its seeds name replica 3, whose thief runs it in the era returned.
async fn an_empty_replica_and_a_thief() -> (Group, u64) {
    let mut group = Group::start(4).await;
    group.crash([3]);
    group.set_standing(3, Standing::Expelled, 2).await;
    group.wait_for_voters(3).await;
    group.revoke(&group.key).await;
    let thiefs = recover_without_the_root_key(&group, 3);
    eventually(async || (group.metric(0, "voters") == 3).then_some(())).await;
    eventually(async || group.round(0).await).await;
    group.wipe(0);
    group.start_each([3]);
    group.wait_until_healthy().await;
    (group, thiefs)
}

#[tokio::test]
async fn an_empty_replica_with_old_seeds_that_reaches_only_an_expelled_one_waits() {
    let (mut group, thiefs) = an_empty_replica_and_a_thief().await;
    group.crash([1, 2]);
    group.start_each([0]);
    let waits = |why: &String| why.ends_with("waiting to hear from: registry-1, registry-2");
    eventually(async || {
        assert_ne!(group.metric(0, "era"), thiefs);
        group.replica(0).health().err().filter(waits)
    })
    .await;
    group.assert_no_bulletins_from([0]).await;
    group.start_each([1, 2]);
    let (bulletin, tables) = eventually(async || group.round(0).await).await;
    assert!(bulletin.era != thiefs && is_revoked(&tables, &group.key));
}

#[tokio::test]
async fn an_empty_replica_joins_a_recovered_one_once_the_lost_ones_are_expelled() {
    let mut group = Group::start(3).await;
    group.revoke(&group.key).await;
    eventually(async || group.round(0).await).await;
    group.crash(0..3);
    group.wipe(1);
    recover(&identity(&group.replica_record(0)), &group.folder(0), &rewind(), group.permit())
        .unwrap();
    group.resume_once_started(0);
    group.start_each(0..2);
    let says_how = |why: &String| why.contains("registry-2.") && why.contains("overlay expel");
    eventually(async || group.replica(1).health().err().filter(says_how)).await;
    group.set_standing(2, Standing::Expelled, 2).await;
    let (_, tables) = eventually(async || group.round(1).await).await;
    assert!(is_revoked(&tables, &group.key));
}

#[tokio::test]
async fn an_expelled_replica_stops_none_that_never_heard_of_it() {
    let mut group = Group::start(3).await;
    group.crash([2]);
    group.grow(3, 4).await;
    group.save_disk(3);
    group.expel(3, 3).await;
    group.revoke_and_crash().await;
    group.roll_back(3);
    recover_without_the_root_key(&group, 3);
    group.start_each([3, 2]);
    group.assert_no_bulletins_from([2]).await;
    group.start_each(0..2);
    let (_, tables) = eventually(async || {
        assert_eq!(group.replica(2).failure(), None);
        group.round(2).await
    })
    .await;
    assert!(is_revoked(&tables, &group.key));
}

#[tokio::test]
async fn a_reinstalled_replica_whose_seeds_name_only_an_expelled_one_waits() {
    let mut group = Group::start(2).await;
    group.grow(2, 3).await;
    group.crash([1]);
    group.set_standing(1, Standing::Expelled, 2).await;
    group.wait_for_voters(2).await;
    group.revoke_and_crash().await;
    recover_without_the_root_key(&group, 1);
    group.wipe(0);
    group.start_each(0..2);
    for _ in 0..2 {
        group.assert_no_bulletins_from([0]).await;
    }
    assert_eq!(group.metric(0, "era"), 0);
    // Of the two seats that are left, only this one has any state, and that takes the root key's word.
    group.start_each([2]);
    group.assert_no_bulletins_from([0]).await;
    group.crash([0, 2]);
    recover(&identity(&group.replica_record(2)), &group.folder(2), &rewind(), group.permit())
        .unwrap();
    group.wipe(0);
    group.resume_once_started(2);
    group.start_each([0, 2]);
    let (_, tables) = eventually(async || group.round(0).await).await;
    assert!(is_revoked(&tables, &group.key));
}

#[tokio::test]
async fn an_empty_replica_with_old_seeds_does_not_follow_an_expelled_one() {
    let (mut group, _) = an_empty_replica_and_a_thief().await;
    group.start_each([0]);
    let (_, tables) = eventually(async || group.round(0).await).await;
    assert!(is_revoked(&tables, &group.key));
}

#[tokio::test]
async fn a_replica_that_is_founded_again_gives_way_to_the_registry() {
    let mut group = Group::start(3).await;
    group.revoke(&group.key).await;
    group.wipe(0);
    let seeds: Vec<_> = (0..3).map(|at| operator().sign(&group.replica_record(at))).collect();
    found(
        &identity(&group.replica_record(0)),
        &group.folder(0),
        &seeds,
        Some(group.seating_of_seeds()),
    )
    .unwrap();
    group.start_each([0]);
    group.wait_until_healthy().await;
    let (_, tables) = eventually(async || group.round(0).await).await;
    assert!(is_revoked(&tables, &group.key));
}
