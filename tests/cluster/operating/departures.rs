//! Changes of members are judged by the overlay that they leave, and shown only once in force.

use std::fs;

use super::start;
use crate::common::{eventually, noise};

#[test]
fn the_last_copy_is_expelled_only_by_force() {
    let (mut overlay, bytes) = (start([1, 3, 1, 1]), noise(1, 100_000));
    overlay.kill("origin-2").unwrap();
    overlay.publish("/studio/replay", &bytes);
    overlay.kill("origin-1").unwrap();
    overlay.line("overlay expel origin-1").succeeds();
    // The only copy is out of reach, and the origin that answers is healthy but empty.
    overlay.kill("origin-0").unwrap();
    overlay.revive("origin-2");
    let refusal = overlay.line("overlay expel origin-0").fails_with(1);
    assert!(refusal.contains("every tree") && refusal.contains("--force"), "{refusal}");

    overlay.revive("origin-0");
    eventually("it is copied", || overlay.line("overlay expel origin-0").code == 0);
    overlay.kill("origin-0").unwrap();
    assert!(overlay.get("/studio/replay", &[]) == Ok(bytes));
    overlay.line("overlay expel origin-2").fails_with(1);
    overlay.line("overlay expel origin-2 --force").succeeds();
    assert!(overlay.line("status --check").fails_with(5).contains("has no origin"));
}

#[test]
fn a_replica_can_be_stopped_as_soon_as_it_is_expelled() {
    let mut overlay = crate::common::Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (2, 1, 1, 1);
        // Each step of taking a vote then lasts long enough to be missed.
        let slow = ridgeline_overlay::local::Tweak::env("registry", "RIDGELINE_LAB", "slow-sync");
        plan.tweaks.push(slow);
    });
    let (leader, other) = match overlay.leader(&["registry-0", "registry-1"]) {
        "registry-0" => ("registry-0", "registry-1"),
        _ => ("registry-1", "registry-0"),
    };
    overlay.line(&format!("overlay expel {leader}")).succeeds();
    overlay.kill(leader).unwrap();
    overlay.publish("/studio/a", b"a");
    eventually("it votes alone", || overlay.metrics(other).unwrap().sum("registry_voters") == 1.0);
}

#[test]
fn two_expulsions_at_once_do_not_count_on_each_others_copy() {
    let overlay = start([1, 2, 1, 1]);
    let mut codes = std::thread::scope(|scope| {
        let overlay = &overlay;
        let expel = |words| scope.spawn(move || overlay.line(words).code);
        let runs = ["overlay expel origin-0", "overlay expel origin-1"].map(expel);
        runs.map(|run| run.join().unwrap())
    });
    codes.sort_unstable();
    assert_eq!(codes, [0, 1]);
}

#[test]
fn status_says_when_a_group_in_use_has_no_origin_left() {
    let mut overlay = start([1, 1, 1, 1]);
    for group in ["spare", "second"] {
        let options = format!("--role origin --region region-0 --group {group}");
        overlay.add_node(&format!("origin-{group}"), &options);
    }
    overlay.line("overlay expel origin-spare").succeeds();
    eventually("an unused group is not missed", || overlay.line("status --check").code == 0);
    overlay.publish("/studio/a", b"a");
    overlay.line("overlay expel origin-0 --force").succeeds();
    eventually("status says so", || {
        overlay.line("status --check").stderr.contains("the group main has no origin")
    });
}

#[test]
fn a_watcher_says_when_a_group_in_use_has_no_origin_left() {
    let mut overlay = start([1, 1, 1, 1]);
    overlay.add_node("origin-b", "--role origin --region region-0 --group second");
    overlay.publish("/studio/a", b"a");
    overlay.line("overlay expel origin-0 --force").succeeds();
    overlay.kill("origin-0").unwrap();
    overlay.line("overlay export watcher watcher").succeeds();
    let mut status = serde_json::Value::Null;
    eventually("the other nodes are healthy", || {
        status = overlay.line("status --config watcher/ridgeline.toml").succeeds();
        status["healthy"] == 4 && status["total"] == 4
    });
    assert_eq!(status["delivery"]["state"], "impaired");
    let failed = overlay.line("status --check --config watcher/ridgeline.toml").fails_with(5);
    assert!(failed.contains("has no origin"), "{failed}");
}

#[test]
fn a_live_replica_is_not_expelled_before_a_dead_one() {
    let mut overlay = start([3, 1, 1, 1]);
    overlay.kill("registry-2").unwrap();
    let refusal = overlay.line("overlay expel registry-1").fails_with(1);
    assert!(refusal.contains("only 1 of 2 replicas"), "{refusal}");
    let mut layout = overlay.layout();
    layout.retain(|line| !line.contains("registry-1") && !line.contains("registry-2"));
    let steps = overlay.apply(&layout, &["--yes"]).succeeds()["steps"].take();
    assert_eq!(steps, serde_json::json!(["expel registry-2, for good"]));
}

#[test]
fn apply_replaces_the_replicas_that_a_recovery_lost() {
    let mut overlay = start([3, 1, 1, 1]);
    ["registry-0", "registry-1", "registry-2"].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("registry recover cluster/nodes/registry-0/node.toml --force").succeeds();
    overlay.revive("registry-0");
    let mut layout = overlay.layout();
    layout.retain(|line| !line.contains("registry-1") && !line.contains("registry-2"));
    let new = ["registry-3", "registry-4"];
    layout.extend(new.map(|id| overlay.new_line(id, "registry")));
    for id in new {
        overlay.apply(&layout, &["--yes"]).succeeds();
        overlay.start_issued(id);
    }
    let voters = || overlay.metrics("registry-0").unwrap().sum("registry_voters");
    eventually("three vote", || voters() == 3.0);
}

#[test]
fn a_second_node_is_not_rotated_before_the_first_has_its_key() {
    let mut overlay = start([3, 1, 2, 1]);
    for [first, second] in [["registry-1", "registry-2"], ["core-0", "core-1"]] {
        overlay.line(&format!("overlay rotate {first}")).succeeds();
        let refusal = overlay.line(&format!("overlay rotate {second}")).fails_with(1);
        assert!(refusal.contains("delivery would stop"), "{refusal}");
        overlay.revive(first);
        overlay.line(&format!("overlay rotate {second}")).succeeds();
        overlay.revive(second);
    }
}

#[test]
fn an_expulsion_that_timed_out_is_shown_until_it_is_delivered() {
    let mut overlay = start([3, 1, 1, 2]);
    let replicas = ["registry-0", "registry-1", "registry-2"];
    replicas.iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.line("overlay expel edge-1").fails_with(5);
    replicas.iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("status names it", || overlay.line("status --check").stderr.contains("edge-1"));
    let plan = overlay.apply(&overlay.layout(), &[]).succeeds();
    assert_eq!(plan["steps"][0], "tell the registry that edge-1 is expelled");

    overlay.line("overlay sync").succeeds();
    eventually("it is gone", || overlay.line("status --check").code == 0);
    assert!(!overlay.line("status").succeeds().to_string().contains("edge-1"));
}

#[test]
fn a_folder_from_a_backup_expels_nodes_that_have_changed_since() {
    let mut overlay = start([1, 1, 2, 1]);
    let record = overlay.path("cluster/members/core-0.toml");
    let backup = fs::read(&record).unwrap();
    overlay.line("overlay drain core-0").succeeds();
    overlay.line("overlay resume core-0").succeeds();
    overlay.add_node("edge-1", "--role edge --region region-0");
    fs::write(record, backup).unwrap();
    fs::remove_file(overlay.path("cluster/members/edge-1.toml")).unwrap();

    for id in ["core-0", "edge-1"] {
        overlay.line(&format!("overlay expel {id}")).succeeds();
    }
    for id in ["core-0", "edge-1"] {
        let is_leased = || overlay.metrics(id).unwrap().sum("follower_leased") > 0.0;
        eventually("its lease lapses", || !is_leased());
    }
    overlay.line("overlay sync").succeeds();
}

#[test]
fn status_says_when_no_origin_has_a_file() {
    let (mut overlay, origins) = (start([1, 3, 1, 1]), ["origin-0", "origin-1", "origin-2"]);
    overlay.publish("/studio/a", b"a");
    origins.iter().for_each(|id| overlay.wipe(id));
    origins.iter().for_each(|id| overlay.revive(id));
    eventually("status says so", || {
        let status = overlay.line("status").succeeds();
        status["delivery"]["sentence"].as_str().unwrap().starts_with("Some files cannot be served")
    });
    overlay.line("status --check").fails_with(5);
    overlay.line("retire /studio/a --now").succeeds();
    eventually("nothing is missed", || overlay.line("status --check").code == 0);
}

#[cfg(feature = "lab")]
#[test]
fn a_cut_off_replica_does_not_count_though_its_health_cannot_be_read() {
    use ridgeline_check::{Cut, Network};
    use ridgeline_overlay::local::Tweak;

    let mut network = None;
    let mut overlay = crate::common::Overlay::start_with(|plan| {
        (plan.registries, plan.origins, plan.cores, plan.edges) = (3, 1, 1, 1);
        network = Some(Network::lay(plan).unwrap());
    });
    let network = network.unwrap();
    // Its admin port moves to an address of this cluster that no record has.
    let admin = overlay.nodes()[0].admin.to_string();
    let elsewhere = format!("node.admin_bind = '{}.200'", admin.rsplit_once('.').unwrap().0);
    overlay.tweak(&Tweak::settings("registry-2", &elsewhere)).unwrap();
    overlay.kill("registry-2").unwrap();
    let parted = network.part("registry-2", &["registry-0", "registry-1"], Cut::All);
    overlay.restart("registry-2").unwrap();
    let refusal = overlay.line("overlay expel registry-0").fails_with(1);
    assert!(refusal.contains("only 1 of 2 replicas"), "{refusal}");
    drop(parted);
    eventually("it is back in touch", || overlay.line("overlay expel registry-0").code == 0);
}

#[test]
fn a_drain_that_is_killed_while_it_waits_can_be_repeated_and_undone() {
    let overlay = start([1, 1, 1, 2]);
    let record = || fs::read(overlay.path("cluster/members/edge-0.toml")).unwrap();
    let before = record();
    overlay.pause("registry-0").unwrap();
    let mut drain =
        overlay.command().args(["overlay", "drain", "edge-0", "--force"]).spawn().unwrap();
    // The registry may commit it at any moment from now on.
    eventually("the folder has the record", || record() != before);
    std::thread::sleep(std::time::Duration::from_millis(500));
    drain.kill().unwrap();
    assert_eq!(drain.wait().unwrap().code(), None, "it was recorded only after its time-out");
    overlay.resume("registry-0").unwrap();
    for words in ["drain edge-0 --force", "resume edge-0", "sync"] {
        overlay.line(&format!("overlay {words}")).succeeds();
    }
}

#[test]
fn a_check_fails_although_nobody_reads_its_report() {
    let (mut overlay, (reader, writer)) = (start([1, 1, 1, 1]), std::io::pipe().unwrap());
    drop(reader);
    overlay.kill("origin-0").unwrap();
    let checked = overlay.command().args(["status", "--check"]).stdout(writer).output().unwrap();
    assert_eq!(checked.status.code(), Some(5));
}

#[test]
fn an_expulsion_that_is_delivered_late_does_not_take_the_last_copy() {
    let (mut overlay, bytes) = (start([1, 1, 1, 1]), noise(1, 100_000));
    overlay.publish("/studio/replay", &bytes);
    // The folder is ahead of the registry, as it is after a restore.
    let settings = fs::read(overlay.config_path()).unwrap();
    overlay.take_the_root_key_offline();
    let place = format!("--host 127.0.0.1 --port {}", overlay.claim_ports().unwrap());
    let add = format!("overlay add origin-1 --role origin --region region-0 {place}");
    let successor = serde_json::from_value(overlay.line(&add).succeeds()["member"].take()).unwrap();
    overlay.line("overlay expel origin-0 --force").succeeds();
    fs::write(overlay.config_path(), settings).unwrap();

    let submit = "overlay submit --as cluster/nodes/core-0/node.toml cluster/outbox/000001.toml \
                  cluster/outbox/000002.toml";
    for words in ["overlay sync", "overlay expel origin-0", submit] {
        let refusal = overlay.line(words).fails_with(5);
        assert!(refusal.contains("origin-0") && refusal.contains("--force"), "{refusal}");
    }
    overlay.adopt(&successor).unwrap();
    eventually("it is copied", || overlay.line("overlay sync").code == 0);
    overlay.kill("origin-0").unwrap();
    assert!(overlay.get("/studio/replay", &[]) == Ok(bytes));
    overlay.line(submit).succeeds();
}

#[test]
fn a_rotated_origin_serves_while_its_expulsion_is_held_back() {
    let (mut overlay, bytes) = (start([1, 1, 1, 1]), noise(1, 100_000));
    overlay.publish("/studio/replay", &bytes);
    // The folder is ahead of the registry, as it is after a restore.
    let settings = fs::read(overlay.config_path()).unwrap();
    overlay.take_the_root_key_offline();
    overlay.line("overlay rotate origin-0 --force").succeeds();
    overlay.revive("origin-0");
    overlay.line("overlay expel origin-0 --force").succeeds();
    fs::write(overlay.config_path(), settings).unwrap();

    overlay.line("overlay sync").fails_with(5);
    overlay.wait_until_healthy("origin-0").unwrap();
    let is_served = overlay.get("/studio/replay", &[]) == Ok(bytes);
    assert!(is_served, "the registry still has its old key");
}

#[test]
fn a_stolen_origins_expulsion_is_submitted_by_force() {
    let overlay = start([1, 1, 1, 1]);
    overlay.take_the_root_key_offline();
    overlay.line("overlay expel origin-0 --force").succeeds();
    let submit = "overlay submit --as cluster/nodes/core-0/node.toml cluster/outbox/000001.toml";
    overlay.line(submit).fails_with(5);
    assert_eq!(overlay.line(&format!("{submit} --force")).succeeds()["changes"], 1);
}

#[test]
fn status_says_while_the_registry_still_admits_a_nodes_old_key() {
    let mut overlay = start([1, 1, 1, 2]);
    // The folder is ahead of the registry, as it is after a restore.
    let settings = fs::read(overlay.config_path()).unwrap();
    overlay.take_the_root_key_offline();
    overlay.line("overlay rotate edge-1").succeeds();
    fs::write(overlay.config_path(), settings).unwrap();
    eventually("status names it", || overlay.line("status --check").stderr.contains("edge-1"));
    overlay.line("overlay sync").succeeds();
    overlay.revive("edge-1");
    eventually("it is in force", || overlay.line("status --check").code == 0);
}
