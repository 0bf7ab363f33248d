//! The witnesses bear any minority of all origins, and the operator's commands know what they bear.

use std::thread;
use std::time::Duration;

use ridgeline_proof::limits::REVOCATION_WINDOW;
use serde_json::json;

use crate::common::failures::{reboot, wait_for_spare};
use crate::common::outages::{ORIGINS, REPLICAS};
use crate::common::{Overlay, eventually};

const WITNESSING: [&str; 4] = ["origin-0", "origin-1", "origin-2", "origin-3"];

fn start(origins: usize) -> Overlay {
    let overlay = Overlay::start_with(|plan| {
        plan.origins = origins;
        plan.cores = 1;
        plan.edges = 1;
    });
    wait_for_spare(&overlay, 3);
    overlay.publish("/studio/a", b"a");
    overlay
}

#[test]
fn delivery_outlasts_the_crash_of_the_four_witnessing_origins_of_nine() {
    let mut overlay = start(9);
    WITNESSING.iter().for_each(|id| overlay.kill(id).unwrap());
    // Every earlier lease ends meanwhile.
    thread::sleep(REVOCATION_WINDOW + Duration::from_secs(1));
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");

    overlay.line("overlay expel origin-0 --force").succeeds();
    thread::sleep(REVOCATION_WINDOW + Duration::from_secs(1));
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
}

#[test]
fn a_revocation_is_acknowledged_only_once_it_outlasts_the_disks_of_any_minority() {
    let mut overlay = start(9);
    let revoke = format!("key revoke {}", overlay.key);
    REPLICAS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    let refusal = overlay.line(&revoke).fails_with(5);
    assert!(refusal.contains("only 5 of the witnesses"), "{refusal}");
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 410);

    overlay.revive("registry-1");
    overlay.line(&revoke).succeeds();
    for id in ["registry-1", "core-0", "edge-0"] {
        overlay.kill(id).unwrap();
    }
    let lost = [&WITNESSING[..], &["registry-0", "core-0", "edge-0"]].concat();
    lost.iter().for_each(|id| overlay.wipe(id));
    REPLICAS[1..].iter().for_each(|id| reboot(&mut overlay, id));
    lost.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay.wait_until_healthy("edge-0").unwrap();
    assert_eq!(overlay.get("/studio/a", &[]), Err(4));
}

#[test]
fn changes_go_on_while_the_first_of_two_groups_is_down() {
    let mut overlay = start(3);
    for number in 3..6 {
        overlay
            .add_node(&format!("origin-{number}"), "--role origin --region region-0 --group west");
    }
    wait_for_spare(&overlay, 3);
    overlay.line("overlay sync").succeeds();
    overlay.line("channel set /studio/before /studio/a").succeeds();
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("channel delete /studio/before").succeeds();
    overlay.line(&format!("key revoke {}", overlay.key)).succeeds();
}

#[test]
fn no_command_calls_a_replica_spare_that_the_witnesses_need() {
    let mut overlay = start(3);
    ORIGINS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    wait_for_spare(&overlay, 1);
    assert_eq!(overlay.line("status").succeeds()["replicas_safe_to_reboot"], json!([]));
    let refusal = overlay.line("overlay rotate registry-0").fails_with(1);
    assert!(refusal.contains("too few witnesses"), "{refusal}");
}

#[test]
fn nor_one_whose_stand_in_has_no_vote_yet() {
    let mut overlay = start(3);
    // A new replica votes only once every origin has heard of it.
    overlay.kill("origin-2").unwrap();
    overlay.add_node("registry-3", "--role registry --region region-0");
    overlay.line("overlay expel registry-0 --force").succeeds();
    let spare = || overlay.line("status").succeeds()["replicas_safe_to_reboot"].take();
    eventually("only the newcomer can reboot", || spare() == json!(["registry-3"]));
    let refusal = overlay.line("overlay rotate registry-1").fails_with(1);
    assert!(refusal.contains("only 1 of 3 replicas"), "{refusal}");
}

#[test]
fn a_seating_that_a_command_of_0_4_has_signed_does_not_spoil_the_folder() {
    use ridgeline_proof::{Seating, SignedSeating};

    let overlay = start(3);
    let in_force = overlay.config().seating().unwrap().unwrap();
    let members = overlay.operator().members().unwrap();
    let old = Seating::of(None, in_force.number + 1, &members).with_witnesses(&members, None);
    let old = SignedSeating::sign(&overlay.config().root_key().unwrap(), old);
    ridgeline_config::write_seating(&overlay.path("cluster/seats-latest.toml"), &old).unwrap();
    overlay.line("overlay sync").succeeds();
    assert!(overlay.operator().seating().unwrap().unwrap().is_upgraded());
}

#[test]
#[should_panic(expected = "known issue: the witnesses take only four")]
fn five_keys_can_revoke_themselves_while_the_registry_is_down() {
    let mut overlay = start(3);
    let keys = [(); 5].map(|()| overlay.line("key add studio").succeeds()["key_id"].take());
    let exported =
        overlay.line("overlay export publisher studio studio").succeeds()["config"].take();
    REPLICAS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    for (number, key) in keys.iter().enumerate() {
        let outcome = overlay.ridgeline(&[
            "--config",
            exported.as_str().unwrap(),
            "key",
            "revoke",
            key.as_str().unwrap(),
        ]);
        assert!(number < 4 || outcome.code == 0, "known issue: the witnesses take only four");
        outcome.succeeds();
    }
}

#[test]
fn status_shows_held_content_that_every_origin_has_lost() {
    let mut overlay = start(3);
    overlay.line("retire /studio/a").succeeds();
    ORIGINS.iter().for_each(|id| overlay.wipe(id));
    ORIGINS.iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("the check names the loss", || {
        let outcome = overlay.line("status --check");
        outcome.code == 5 && outcome.fails_with(5).contains("held content is lost")
    });
}

#[test]
fn the_check_fails_while_every_edge_is_drained() {
    let overlay = start(3);
    overlay.line("overlay drain edge-0 --force").succeeds();
    let refusal = overlay.line("status --check").fails_with(5);
    assert!(refusal.contains("not being served"), "{refusal}");
}

#[test]
fn status_says_that_witnesses_which_cannot_store_acknowledge_nothing() {
    let overlay = start(3);
    for id in ORIGINS {
        let file = overlay.node(id).unwrap().data_dir.join("witness/revocations");
        std::fs::create_dir(file).unwrap();
    }
    overlay.line(&format!("key revoke {}", overlay.key)).fails_with(5);
    let status = overlay.line("status").succeeds();
    assert_eq!(status["witnesses"]["can_acknowledge"], false);
    assert_eq!(status["replicas_safe_to_reboot"], json!([]));
}

#[cfg(feature = "program-tests")]
#[test]
fn channels_move_while_the_disks_of_the_only_group_are_full() {
    use std::io::Write;

    use ridgeline_overlay::local::Tweak;

    let mut overlay = start(3);
    let mut disks = ORIGINS.map(|id| {
        overlay.wipe(id);
        let folder = overlay.node(id).unwrap().data_dir.clone();
        let disk = crate::common::Mount::tmpfs(folder.clone(), 32);
        overlay.tweak(&Tweak::settings(id, "origin.reserve_mib = 1")).unwrap();
        overlay.revive(id);
        (std::fs::File::create(folder.join("filler")).unwrap(), disk)
    });
    overlay.line("channel set /studio/before /studio/a").succeeds();
    // A write that was under way may leave a little room.
    let do_all_move = (0..5).all(|number| {
        for (filler, _) in &mut disks {
            while filler.write_all(&[1; 4096]).is_ok() {}
        }
        overlay.line(&format!("channel set /studio/after-{number} /studio/a")).code == 0
    });
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    assert!(do_all_move, "full origins stop every change");
}

/// It has the seating of version 0.4.
fn half_upgraded() -> Overlay {
    use ridgeline_control::Identity;
    use ridgeline_proof::{Seating, SignedSeating};
    use ridgeline_registry_client::RegistryClient;

    let overlay = Overlay::start_with(|plan| plan.seats = false);
    let root = overlay.config().root_key().unwrap();
    let members = overlay.operator().members().unwrap();
    let seating =
        SignedSeating::sign(&root, Seating::of(None, 3, &members).with_witnesses(&members, None));
    let client = RegistryClient::new(Identity::operator(root), overlay.config().registries.clone());
    tokio::runtime::Runtime::new().unwrap().block_on(client.offer_seating(seating)).unwrap();
    overlay
}

#[test]
fn no_account_is_left_readable_after_an_upgrade_with_the_root_key_offline() {
    let overlay = half_upgraded();
    eventually("the folder has the seating", || {
        overlay.line("overlay sync");
        overlay.config().seating().unwrap().is_some()
    });
    overlay.take_the_root_key_offline();
    let set = "publisher set studio --quota-bytes 1000000000 --quota-names 1000";
    overlay.line(set).succeeds();
    overlay.line("overlay seat").succeeds();
    assert!(overlay.line(set).fails_with(1).contains("overlay seat --in-force"));
    overlay.line("overlay seat --in-force").succeeds();
    overlay.line(set).succeeds();
}

#[test]
fn the_upgrade_of_a_seating_waits_for_every_replica() {
    let mut overlay = half_upgraded();
    overlay.kill("registry-2").unwrap();
    let refusal = overlay.line("overlay seat").fails_with(1);
    assert!(refusal.contains("do not answer: registry-2."), "{refusal}");
    overlay.revive("registry-2");
    overlay.line("overlay seat").succeeds();
    assert!(overlay.config().seating().unwrap().unwrap().is_upgraded());
    overlay.publish("/studio/a", b"a");
    overlay.line("retire /studio/a").succeeds();
}

#[test]
fn a_ninth_origin_is_not_added_while_a_replica_is_down() {
    let mut overlay = start(8);
    overlay.kill("registry-2").unwrap();
    let place =
        format!("--region region-0 --host 127.0.0.1 --port {}", overlay.claim_ports().unwrap());
    let refusal =
        overlay.line(&format!("overlay add origin-8 --role origin {place}")).fails_with(1);
    assert!(refusal.contains("first: registry-2"), "{refusal}");
    overlay.line("channel set /studio/stable /studio/a").succeeds();
}

#[test]
#[should_panic(expected = "known issue: changes wait for the replica")]
fn changes_go_on_if_a_ninth_origin_is_added_offline_while_a_replica_is_down() {
    let mut overlay = start(8);
    overlay.kill("registry-2").unwrap();
    let online = std::fs::read(overlay.config().path()).unwrap();
    overlay.take_the_root_key_offline();
    let place =
        format!("--region region-0 --host 127.0.0.1 --port {}", overlay.claim_ports().unwrap());
    overlay.line(&format!("overlay add origin-8 --role origin {place}")).succeeds();
    overlay.line("overlay submit cluster/outbox/000001.toml --as cluster/nodes/core-0/node.toml");
    std::fs::write(overlay.config().path(), online).unwrap();
    // The seating takes over a moment after it is logged.
    for number in 0..30 {
        let code = overlay.line(&format!("channel set /studio/channel-{number} /studio/a")).code;
        assert!(code != 5, "known issue: changes wait for the replica");
        thread::sleep(Duration::from_secs(1));
    }
}
