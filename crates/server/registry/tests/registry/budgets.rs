//! What one stolen credential can take from a replica, over all of its links.

use std::time::Instant;

use futures_util::future::join_all;
use ridgeline_control::limits::{LINKS_PER_KEY_MAX, REQUEST_FRAME_BYTES_MAX};
use ridgeline_control::{Identity, Link, Purpose, dial};
use ridgeline_proof::limits::PUBLISHERS_MAX;
use ridgeline_proof::testing::{label, operator};
use ridgeline_proof::{Member, Revocation, Standing};
use ridgeline_registry::limits::SERVED_PAUSE;
use ridgeline_registry_client::{Query, Reply, Request};
use ridgeline_wire::served::{Amount, Item, ROWS_MAX, Served, Stretch};

use crate::group::{Group, eventually, identity, is_revoked, key_identity};

async fn open(group: &Group, at: usize, who: &Identity, purpose: Purpose) -> Link {
    let address = group.replica_record(at).addresses.publish.unwrap();
    eventually(async || dial(who, address, purpose).await.ok()).await
}

/// The first report of a new run of a core.
fn report(rows: usize, bytes: i64) -> (Vec<Served>, Stretch) {
    let run = u64::from_le_bytes(ridgeline_proof::random_bytes());
    let rows = vec![(label("studio"), Item::Other, Amount { bytes, downloads: 0 }); rows];
    (rows, Stretch { run, counted: 0, until: 1, age_ms: 0 })
}

#[tokio::test]
async fn a_core_gains_no_reports_by_opening_links_or_by_making_them_long() {
    let (group, longest) = (Group::start(1).await, ROWS_MAX + PUBLISHERS_MAX);
    let send =
        async |rows| group.follow(0, Purpose::Served).await.call::<_, u64>(&report(rows, 1)).await;
    let began = Instant::now();
    assert!(join_all([1; 9].map(&send)).await.iter().all(Result::is_ok));
    assert!(began.elapsed() >= 8 * SERVED_PAUSE);
    send(longest).await.unwrap();
    assert!(send(longest + 1).await.is_err());
}

#[tokio::test]
async fn a_long_frame_is_left_unread_if_its_sender_is_expelled_or_is_a_relay() {
    let group = Group::start(1).await;
    let origin = group.member("origin-0");
    let expelled = Member { standing: Standing::Expelled, serial: 9, ..origin.clone() };
    group.operator().set_member(operator().sign(&expelled)).await.unwrap();
    for thief in [origin, group.member("edge-0")] {
        for purpose in [Purpose::Registry, Purpose::Detour] {
            let mut link = open(&group, 0, &identity(&thief), purpose).await;
            let _ = link.send_bytes(&vec![0xff; REQUEST_FRAME_BYTES_MAX]).await;
            assert!(link.recv_bytes().await.is_err());
            let taken = link.meter().bytes().unwrap() as usize;
            assert!(taken < REQUEST_FRAME_BYTES_MAX / 2, "{} {purpose:?}: {taken}", thief.id);
        }
    }
}

#[tokio::test]
async fn a_key_revokes_itself_beside_a_thiefs_idle_links_and_unfinished_frames() {
    let group = Group::start(1).await;
    let (thief, mut links) = (key_identity(&group.key), Vec::new());
    for _ in 0..LINKS_PER_KEY_MAX {
        links.push(open(&group, 0, &thief, Purpose::Registry).await);
    }
    let frame = vec![0; REQUEST_FRAME_BYTES_MAX];
    for link in links.iter_mut().rev().take(20) {
        // The kernel takes only a part of it at once.
        let _ = futures_util::poll!(std::pin::pin!(link.send_bytes(&frame)));
    }
    let revocation = group.key.secret.sign(&Revocation { key: group.key.row.id });
    group.publisher(&group.key).revoke(revocation).await.unwrap();
    assert!(is_revoked(&group.operator().tables().await.unwrap(), &group.key));
}

#[tokio::test]
async fn a_thiefs_detours_count_against_its_own_key() {
    // It carries the detours to itself, so no change of leader can strand the earlier one.
    let group = Group::start(1).await;
    let reaches_leader = async |link: &mut Link| {
        matches!(link.call(&Request::Query(Query::Challenge)).await, Ok(Reply::Answered(_)))
    };
    let detour = async |who: &Identity| {
        eventually(async || {
            let mut link = open(&group, 0, who, Purpose::Detour).await;
            reaches_leader(&mut link).await.then_some(link)
        })
        .await
    };
    let (root, thief) = (Identity::operator(operator()), key_identity(&group.key));
    let (mut earlier, mut idle) = (detour(&root).await, Vec::new());
    for _ in 0..LINKS_PER_KEY_MAX {
        idle.push(detour(&thief).await);
    }
    detour(&root).await;
    eventually(async || reaches_leader(&mut earlier).await.then_some(())).await;
}

#[tokio::test]
async fn a_negative_report_takes_nothing_from_what_was_served() {
    let group = Group::start(1).await;
    let mut link = group.follow(0, Purpose::Served).await;
    for bytes in [100, i64::MIN, 20] {
        link.call::<_, u64>(&report(1, bytes)).await.unwrap();
    }
    assert_eq!(group.operator().served(None, 0).await.unwrap()[0].bytes, 120);
}
