//! Backups and forced recovery.

use ridgeline_control::{Purpose, dial};
use ridgeline_durable::state_file;
use ridgeline_proof::{EraPermit, EraRequest, Seating, SignedSeating};
use ridgeline_registry::recovery::{Terms, inspect, recover, restore};
use ridgeline_registry_client::RegistryClient;
use ridgeline_registry_client::{NameState, Refusal};

use crate::group::{Group, copy_folder, eventually, files, identity, is_revoked, refusal};

/// These groups' origins are only records, so they have nothing to replay.
pub fn rewind() -> Terms {
    Terms { rewind: true, ..Terms::default() }
}

impl Group {
    /// Has the operator resume delivery as soon as this restored or recovered replica answers.
    pub fn resume_once_started(&self, at: usize) {
        let replica = Vec::from_iter(self.replica_record(at).addresses.publish);
        let operator = RegistryClient::new(self.operator().identity().clone(), replica);
        tokio::spawn(async move {
            loop {
                if let Ok(seats) = operator.seats().await
                    && let Some(seating) = seats.in_force
                    && operator.settle_era(seating.era_number()).await.is_ok()
                {
                    return;
                }
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        });
    }
}

#[tokio::test]
async fn a_backup_whose_usage_is_damaged_is_restored_once_it_is_cut_as_the_error_says() {
    let (mut group, mut backup) = (Group::start(1).await, Vec::new());
    group.publish("/studio/a").await;
    group.operator().backup(&mut backup).await.unwrap();
    *backup.last_mut().unwrap() ^= 1;
    group.wipe(0);
    let (me, folder) = (identity(&group.replica_record(0)), group.folder(0));
    let error =
        restore(&me, &folder, &backup[..], &rewind(), group.permit()).unwrap_err().to_string();
    let length: usize = error.split_once("head -c ").unwrap().1.trim_matches('`').parse().unwrap();
    let summary = restore(&me, &folder, &backup[..length], &rewind(), group.permit()).unwrap();
    assert_eq!((summary.catalogue_entries, summary.lacks_usage), (1, true));
}

#[tokio::test]
async fn a_backup_brings_back_its_moment_in_a_new_era() {
    let mut group = Group::start(3).await;
    group.commit(&group.key, &files(&group.key, "/studio/r", 4000)).await.unwrap();
    let (mut backup, before) = (Vec::new(), group.next_round().await.1);
    group.operator().backup(&mut backup).await.unwrap();
    let lost = group.publish("/studio/lost").await;
    let (me, folder) = (identity(&group.replica_record(1)), group.folder(1));
    group.crash(0..3);
    let error = restore(&me, &folder, backup.as_slice(), &rewind(), group.permit())
        .unwrap_err()
        .to_string();
    assert!(error.ends_with("holds a replica's state; move it away first"), "{error}");
    (0..3).for_each(|at| group.wipe(at));

    for at in [3, 100, backup.len() / 2, backup.len() - 1] {
        let mut flipped = backup.clone();
        flipped[at] ^= 1;
        assert!(restore(&me, &folder, flipped.as_slice(), &rewind(), group.permit()).is_err());
        assert!(restore(&me, &folder, &backup[..at], &rewind(), group.permit()).is_err());
    }
    assert_eq!(
        restore(&me, &folder, backup.as_slice(), &rewind(), group.permit())
            .unwrap()
            .catalogue_entries,
        4000
    );
    group.resume_once_started(0);
    group.start_each(0..3);
    group.wait_for_voters(3).await;
    group.wait_until_healthy().await;
    group.crash([1]);

    let after = group.next_round().await.1;
    assert!(after.era > before.era);
    assert_eq!((after.tables, after.catalogue), (before.tables, before.catalogue));
    assert_eq!(group.operator().look_up(&[lost.name]).await.unwrap(), [NameState::Unknown]);
}

#[tokio::test]
async fn a_key_whose_grant_a_restore_lost_cannot_bring_it_back() {
    let (mut group, mut backup) = (Group::start(1).await, Vec::new());
    let names = [group.publish("/studio/a").await.name];
    group.operator().backup(&mut backup).await.unwrap();
    let stolen = group.grant("studio", 1).await;
    group.revoke(&stolen).await;
    group.wipe(0);
    restore(
        &identity(&group.replica_record(0)),
        &group.folder(0),
        backup.as_slice(),
        &rewind(),
        group.permit(),
    )
    .unwrap();
    group.start_each([0]);

    let (thief, unknown) = (group.publisher(&stolen), Refusal::UnknownKey(stolen.row.id));
    assert_eq!(refusal(thief.grant(stolen.row.grant.clone()).await), unknown);
    assert_eq!(refusal(thief.retire(&names).await), unknown);
}

#[tokio::test]
async fn one_survivor_is_recovered_and_the_old_era_cannot_come_back() {
    let mut group = Group::start(3).await;
    group.publish("/studio/a").await;
    group.revoke(&group.key).await;
    let survivor = group.leader().await;
    let [stale, lost] = [(survivor + 1) % 3, (survivor + 2) % 3];
    group.crash(0..3);
    group.wipe(lost);

    let (me, folder) = (identity(&group.replica_record(survivor)), group.folder(survivor));
    let seen = inspect(&me, &folder).unwrap();
    assert_eq!((seen.catalogue_entries, seen.revoked), (1, vec![group.key.row.id]));
    let era = recover(&me, &folder, &rewind(), group.permit()).unwrap().era;
    group.resume_once_started(survivor);
    group.start_each([survivor]);
    group.wait_until_healthy().await;
    group.assert_no_bulletins().await;

    group.start_each([stale, lost]);
    let failure = eventually(async || group.replica(stale).failure()).await;
    assert!(failure.contains("was restored or recovered"), "{failure}");
    group.wipe(stale);
    group.start_each([stale]);
    group.wait_for_voters(3).await;
    let (_, bulletin, tables) = group.next_round().await;
    assert_eq!((bulletin.era, bulletin.catalogue.size), (era, 1));
    assert!(era > seen.era && is_revoked(&tables, &group.key));
}

#[tokio::test]
async fn an_era_needs_the_root_key_and_serves_one_request() {
    let mut group = Group::start(1).await;
    let mut backup = Vec::new();
    group.operator().backup(&mut backup).await.unwrap();
    group.crash([0]);
    let me = identity(&group.replica_record(0));
    let folder = group.folder(0);
    let own_word = |request: &EraRequest| {
        let permit = group.permit()(request)?;
        let seating = SignedSeating::sign(me.secret(), Seating::clone(&permit.seating));
        Ok(EraPermit { seating, ..permit })
    };
    let error = recover(&me, &folder, &rewind(), own_word).unwrap_err().to_string();
    assert!(error.contains("not signed by this overlay's operator"), "{error}");

    // The root key is elsewhere, so the first attempt only asks.
    group.wipe(0);
    let mut answer = None;
    let ask = |request: &EraRequest| {
        answer = Some(group.permit()(request)?);
        Err(std::io::Error::other("not here"))
    };
    restore(&me, &folder, &backup[..], &rewind(), ask).unwrap_err();
    let answer = |_: &EraRequest| Ok(answer.clone().unwrap());
    restore(&me, &folder, &backup[..], &rewind(), answer).unwrap();
    group.wipe(0);
    let error = restore(&me, &folder, &backup[..], &rewind(), answer).unwrap_err().to_string();
    assert!(error.contains("another request"), "{error}");
}

#[tokio::test]
async fn a_flipped_bit_in_the_logs_header_drops_no_entry_in_silence() {
    let group = Group::start(1).await;
    group.revoke(&group.key).await;
    // redb's commits alternate between two slots. The copy of a running replica is as after a crash.
    for offset in [70, 168, 198, 296] {
        let copy = group.path(&format!("damaged-{offset}"));
        copy_folder(&group.folder(0), &copy);
        let mut log = std::fs::read(copy.join("log.redb")).unwrap();
        log[offset] ^= 1;
        std::fs::write(copy.join("log.redb"), log).unwrap();
        match inspect(&identity(&group.replica_record(0)), &copy) {
            Ok(seen) => assert_eq!(seen.revoked, [group.key.row.id]),
            Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::InvalidData),
        }
    }
}

#[tokio::test]
async fn a_flip_of_the_bit_that_names_the_logs_last_commit_drops_no_entry_in_silence() {
    let group = Group::start(1).await;
    group.revoke(&group.key).await;
    let copy = group.path("damaged");
    copy_folder(&group.folder(0), &copy);
    let mut log = std::fs::read(copy.join("log.redb")).unwrap();
    log[9] ^= 1;
    std::fs::write(copy.join("log.redb"), log).unwrap();
    let seen = inspect(&identity(&group.replica_record(0)), &copy);
    assert_eq!(seen.unwrap().revoked, [group.key.row.id]);
}

#[tokio::test]
async fn a_commit_of_which_a_crash_has_left_only_the_slot_is_passed_over() {
    let mut group = Group::start(1).await;
    group.revoke(&group.key).await;
    group.crash([0]);
    let path = group.folder(0).join("log.redb");
    let database = redb::Database::open(&path).unwrap();
    let [mut before, after] = ["one", "two"].map(|table| {
        let mut write = database.begin_write().unwrap();
        write.set_two_phase_commit(true);
        write
            .open_table(redb::TableDefinition::<u8, u8>::new(table))
            .unwrap()
            .insert(1, 1)
            .unwrap();
        write.commit().unwrap();
        std::fs::read(&path).unwrap()
    });
    drop(database);
    before[64..320].copy_from_slice(&after[64..320]);
    std::fs::write(&path, before).unwrap();
    let seen = inspect(&identity(&group.replica_record(0)), &group.folder(0));
    assert_eq!(seen.unwrap().revoked, [group.key.row.id]);
}

#[tokio::test]
async fn a_ledger_of_a_format_that_was_never_released_is_refused_as_such() {
    let mut group = Group::start(1).await;
    group.crash([0]);
    for (format, cause) in [(3, "never released"), (6, "a later version")] {
        state_file::write(&group.folder(0).join("ledger"), format, &()).unwrap();
        let error = group.try_start(0).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[tokio::test]
async fn a_lone_replica_that_has_started_resets_strangers_on_its_control_port() {
    let group = Group::start(1).await;
    let (stranger, control) = (group.member("core-7"), group.replica_record(0).addresses.control);
    assert!(dial(&identity(&stranger), control, Purpose::Rounds).await.is_err());
    group.follow(0, Purpose::Rounds).await;
}
