//! What must outlast a restore of the registry, or the replacement of its replicas.

use std::time::Duration;
use std::{fs, thread};

use crate::common::{Overlay, eventually, run, text};

fn one_replica() -> Overlay {
    Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1))
}

/// Loses the only replica's disk, and goes back to `backup`. Returns the new era.
fn restore(overlay: &mut Overlay, options: &[&str]) -> u64 {
    overlay.wipe("registry-0");
    let file = overlay.operator().node_file(&"registry-0".parse().unwrap());
    let arguments = [&["registry", "restore", "backup", text(&file), "--rewind"], options].concat();
    let era = overlay.ridgeline(&arguments).succeeds()["state"]["era"].as_u64().unwrap();
    overlay.revive("registry-0");
    overlay.line("registry resume").succeeds();
    era
}

#[test]
fn a_surviving_disk_is_recovered_by_a_replica_on_a_new_host() {
    let mut overlay = one_replica();
    overlay.publish("/studio/a", b"a");
    overlay.kill("registry-0").unwrap();
    overlay.take_the_root_key_offline();
    let place =
        format!("--region region-0 --host 127.0.0.2 --port {}", overlay.claim_ports().unwrap());
    let added = overlay.line(&format!("overlay add registry-1 --role registry {place}")).succeeds();
    overlay.line("overlay expel registry-0 --force").succeeds();
    overlay.line("overlay stopped registry-0").succeeds();
    let disk = overlay.node("registry-0").unwrap().data_dir.with_file_name("registry-1");
    fs::rename(&overlay.node("registry-0").unwrap().data_dir, &disk).unwrap();
    let recover = "registry recover cluster/nodes/registry-1/node.toml --force";

    let owner = fs::read(disk.join("owner")).unwrap();
    fs::write(disk.join("owner"), "registry-0 of the overlay another\n").unwrap();
    assert!(overlay.line(recover).fails_with(1).contains("of the overlay another"));
    fs::write(disk.join("owner"), owner).unwrap();

    overlay.line(recover).succeeds();
    overlay.adopt(&serde_json::from_value(added["member"].clone()).unwrap()).unwrap();
    overlay.wait_until_healthy("registry-1").unwrap();
    eventually("it has the name", || {
        overlay.metrics("registry-1").unwrap().sum("registry_catalogue_entries") > 0.0
    });
}

#[test]
fn a_revocation_that_a_restore_lost_comes_back_from_the_nodes_that_saw_it() {
    let mut overlay = one_replica();
    overlay.publish("/studio/a", b"a");
    overlay.line("registry backup backup").succeeds();
    overlay.revoke_key();
    eventually("the edge has heard", || overlay.curl("edge-0", "/studio/a", &[]).0 == 410);
    // Only the core's disk is left to remember it.
    overlay.stop("core-0").unwrap();
    overlay.wipe("origin-0");

    restore(&mut overlay, &[]);
    let is_revoked = |it: &Overlay| it.line("key list").succeeds()["keys"][0]["revoked"] == true;
    assert!(!is_revoked(&overlay));
    overlay.restart("core-0").unwrap();
    eventually("the key is revoked again", || is_revoked(&overlay));
}

#[test]
fn delivery_resumes_after_a_restore_only_with_every_revocation_that_an_origin_saw() {
    let mut overlay = one_replica();
    let add_key = |_| overlay.line("key add studio").succeeds()["key_id"].take();
    let keys = Vec::from_iter((0..60).map(add_key));
    overlay.line("registry backup backup").succeeds();
    for key in &keys {
        overlay.line(&format!("key revoke {}", key.as_str().unwrap())).succeeds();
    }
    let rounds = || overlay.metrics("origin-0").unwrap().sum("follower_rounds_total");
    let before = rounds();
    eventually("the origin has heard", || rounds() > before + 2.0);

    restore(&mut overlay, &[]);
    let listed = overlay.line("key list").succeeds()["keys"].take();
    let revoked = listed.as_array().unwrap().iter().filter(|key| key["revoked"] == true);
    assert_eq!(revoked.count(), keys.len());
}

#[test]
fn relays_with_entries_that_a_restore_lost_come_back_to_a_longer_catalogue() {
    let mut overlay = one_replica();
    overlay.line("registry backup backup").succeeds();
    overlay.publish("/studio/lost", b"lost");
    assert_eq!(overlay.get("/studio/lost", &[]).unwrap(), b"lost");
    overlay.kill("core-0").unwrap();

    restore(&mut overlay, &[]);
    (0..5).for_each(|number| overlay.publish(&format!("/studio/true-{number}"), b"true"));
    overlay.revive("core-0");
    eventually("the edge has heard", || overlay.curl("edge-0", "/studio/lost", &[]).0 == 404);
    assert_eq!(overlay.get("/studio/true-0", &[]).unwrap(), b"true");
}

#[test]
fn each_restore_of_one_backup_is_followed_whatever_era_came_before() {
    const FAR_AHEAD: u64 = 7 << 50;
    let mut overlay = one_replica();
    overlay.line("registry backup backup").succeeds();
    let mut era = 0;
    for options in [&[][..], &["--above-era", &FAR_AHEAD.to_string()], &[]] {
        let next = restore(&mut overlay, options);
        assert!(next > era);
        era = next;
        let name = format!("/studio/{era}");
        overlay.publish(&name, b"later");
        assert_eq!(overlay.get(&name, &[]).unwrap(), b"later");
    }
}

#[test]
fn a_folder_that_has_missed_a_restore_is_told_the_era_to_go_above() {
    let mut overlay = one_replica();
    overlay.line("registry backup backup").succeeds();
    let latest = overlay.path("cluster/seats-latest.toml");
    let before = fs::read(&latest).unwrap();
    let ahead = restore(&mut overlay, &["--above-era", &(7_u64 << 50).to_string()]);
    overlay.publish("/studio/lost", b"lost");
    eventually("delivery has resumed", || overlay.get("/studio/lost", &[]).is_ok());

    fs::write(&latest, before).unwrap();
    overlay.wipe("registry-0");
    let file = "cluster/nodes/registry-0/node.toml";
    // They would tell the command of that era.
    overlay.pause("origin-0").unwrap();
    overlay
        .line(&format!("registry restore backup {file} --without origin-0 --without core-0"))
        .succeeds();
    overlay.resume("origin-0").unwrap();
    overlay.restart("registry-0").unwrap();
    let log = overlay.path("cluster/logs/registry-0.log");
    let cure = format!("--above-era {ahead}");
    eventually("it names the cure", || fs::read_to_string(&log).unwrap().contains(&cure));

    restore(&mut overlay, &["--above-era", &ahead.to_string()]);
    overlay.publish("/studio/later", b"later");
    assert_eq!(overlay.get("/studio/later", &[]).unwrap(), b"later");
}

#[test]
fn a_folder_that_has_missed_a_restore_learns_the_era_from_an_origin() {
    let mut overlay = one_replica();
    overlay.line("registry backup backup").succeeds();
    let files = ["cluster/seats-latest.toml", "cluster/seats.toml"].map(|it| overlay.path(it));
    let before = files.each_ref().map(|file| fs::read(file).unwrap());
    let stored = overlay.node("origin-0").unwrap().data_dir.join("seats");
    eventually("the origin has stored its first seats", || stored.exists());
    let earlier = fs::read(&stored).ok();
    let ahead = restore(&mut overlay, &["--above-era", &(7_u64 << 50).to_string()]);
    overlay.publish("/studio/lost", b"lost");
    eventually("the origin has heard of that era", || fs::read(&stored).ok() != earlier);

    files.iter().zip(before).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    assert!(restore(&mut overlay, &[]) > ahead);
}

#[test]
fn a_restore_waits_for_the_word_of_a_root_key_that_is_elsewhere() {
    let mut overlay = one_replica();
    overlay.publish("/studio/kept", b"kept");
    overlay.line("registry backup backup").succeeds();
    overlay.wipe("registry-0");
    let restore = "--config none registry restore backup cluster/nodes/registry-0/node.toml";
    let refusal = overlay.line(restore).fails_with(1);
    assert!(refusal.contains("registry begin-era"), "{refusal}");

    overlay.line("registry begin-era cluster/data/registry-0/era-request.toml -o era").succeeds();
    overlay.line(&format!("{restore} --era era")).succeeds();
    overlay.revive("registry-0");
    overlay.publish("/studio/later", b"later");
    assert_eq!(overlay.get("/studio/kept", &[]).unwrap(), b"kept");
}

#[test]
fn a_rehearsed_restore_stops_no_replica() {
    let mut overlay = one_replica();
    overlay.line("registry backup backup").succeeds();
    let file = overlay.path("cluster/nodes/registry-0/node.toml");
    let settings = fs::read_to_string(&file).unwrap().replace("data/registry-0", "data/rehearsal");
    fs::write(file.with_file_name("rehearsal.toml"), settings).unwrap();
    overlay.line("registry restore backup cluster/nodes/registry-0/rehearsal.toml").succeeds();
    let refusal = overlay.line("overlay sync").fails_with(1);
    assert!(refusal.contains("seats-latest.toml"), "{refusal}");
    overlay.revive("registry-0");

    fs::remove_file(overlay.path("cluster/seats-latest.toml")).unwrap();
    overlay.line("overlay sync").succeeds();
    overlay.publish("/studio/later", b"later");
}

#[test]
fn usage_outlasts_every_replica_that_counted_it() {
    let mut overlay = one_replica();
    overlay.publish("/studio/a", &[7; 1000]);
    assert_eq!(overlay.curl("edge-0", "/studio/a", &[]).0, 200);
    let bytes = |it: &Overlay| it.line("usage").succeeds()["publishers"][0]["bytes"].clone();
    eventually("the figure has come", || bytes(&overlay) == 1000);

    overlay.add_node("registry-1", "--role registry --region region-0");
    let voters = |it: &Overlay| it.metrics("registry-1").unwrap().sum("registry_voters");
    eventually("it votes", || voters(&overlay) == 2.0);
    let shown = || overlay.metrics("registry-1").unwrap().sum("registry_served_bytes");
    eventually("the new replica has the figure", || shown() > 0.0);
    overlay.line("overlay expel registry-0").succeeds();
    eventually("it votes alone", || voters(&overlay) == 1.0);
    overlay.kill("registry-0").unwrap();
    overlay.revive("registry-1");
    assert_eq!(bytes(&overlay), 1000);
}

#[test]
fn a_replica_that_was_cut_off_finds_a_leader_that_was_added_meanwhile() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.pause("registry-2").unwrap();
    // What waits in its sockets must not be news of the new replicas.
    overlay.publish("/studio/a", b"a");
    for (id, host) in [("registry-3", "127.0.0.3"), ("registry-4", "127.0.0.4")] {
        overlay.add_node_at(id, host, "--role registry --region region-0");
    }
    let metric = |id, name| overlay.metrics(id).unwrap().sum(name);
    eventually("five vote", || metric("registry-3", "registry_voters") == 5.0);
    for id in ["registry-0", "registry-1"] {
        overlay.line(&format!("overlay drain {id}")).succeeds();
    }
    eventually("three vote", || metric("registry-3", "registry_voters") == 3.0);
    overlay.leader(&["registry-3", "registry-4"]);
    overlay.publish("/studio/b", b"b");

    overlay.resume("registry-2").unwrap();
    let entries = |id| metric(id, "registry_catalogue_entries");
    eventually("it catches up", || entries("registry-2") == entries("registry-3"));
}

#[test]
fn a_replica_with_an_empty_disk_and_old_seeds_knows_the_replicas_that_were_added_since() {
    let mut overlay = one_replica();
    let seeds = overlay.path("cluster/nodes/registry-0/seeds.toml");
    let first_seeds = fs::read(&seeds).unwrap();
    let seats = seeds.with_file_name("seats.toml");
    let first_seats = fs::read(&seats).unwrap();
    overlay.add_node("registry-1", "--role registry --region region-0");
    let voters = || overlay.metrics("registry-1").unwrap().sum("registry_voters");
    eventually("it votes", || voters() == 2.0);
    overlay.kill("registry-1").unwrap();
    overlay.wipe("registry-0");
    fs::write(&seats, first_seats).unwrap();
    fs::write(&seeds, first_seeds).unwrap();
    overlay.restart("registry-0").unwrap();
    let log = overlay.path("cluster/logs/registry-0.log");
    let waits = || fs::read_to_string(&log).unwrap().contains("waiting to hear from: registry-1");
    eventually("it waits for the other", waits);
}

/// One replica's gauges. Each byte shows twice: under its name, and under its publisher.
fn shown(overlay: &Overlay, replica: &str) -> f64 {
    overlay.metrics(replica).unwrap().sum("registry_served_bytes")
}

fn usage(overlay: &Overlay) -> f64 {
    overlay.line("usage").succeeds()["publishers"][0]["bytes"].as_f64().unwrap()
}

/// Gets `/studio/a` once, and waits until these replicas show at least `sum`.
fn download(overlay: &Overlay, counted_by: &[&str], sum: f64) {
    eventually("the edge serves", || overlay.curl("edge-0", "/studio/a", &[]).0 == 200);
    eventually("it is counted", || counted_by.iter().all(|id| shown(overlay, id) >= sum));
}

fn await_copy(overlay: &Overlay, replica: &str) {
    let partial = overlay.node(replica).unwrap().data_dir.join("served.partial");
    eventually("it has its copy", || shown(overlay, replica) > 0.0 && !partial.exists());
}

#[test]
fn what_a_core_kept_for_a_replica_with_a_new_disk_is_counted_once() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    overlay.wipe("registry-2");
    download(&overlay, &["registry-0", "registry-1"], 2000.0);
    overlay.pause("core-0").unwrap();
    overlay.revive("registry-2");
    await_copy(&overlay, "registry-2");
    overlay.stop("registry-2").unwrap();
    overlay.revive("registry-2");
    overlay.resume("core-0").unwrap();

    let mut downloads = 1.0;
    eventually("the core reports to it again", || {
        downloads += 1.0;
        download(&overlay, &["registry-0"], 2000.0 * downloads);
        shown(&overlay, "registry-2") > 2000.0
    });
    assert_eq!(usage(&overlay), 1000.0 * downloads);
}

#[test]
fn a_new_disk_gets_usage_from_the_replica_that_missed_none() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    download(&overlay, &["registry-0", "registry-1", "registry-2"], 2000.0);
    overlay.stop("registry-0").unwrap();
    download(&overlay, &["registry-1", "registry-2"], 4000.0);
    // The core forgets what it had kept for the first replica.
    overlay.kill("core-0").unwrap();
    overlay.revive("registry-0");
    overlay.wipe("registry-1");
    overlay.revive("registry-1");
    eventually("it has both downloads", || shown(&overlay, "registry-1") >= 4000.0);
}

#[test]
fn new_disks_in_quick_turn_lose_no_usage() {
    const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    download(&overlay, &REPLICAS, 2000.0);
    let mut served = 1000.0;
    let mut serve_for_a_second = |overlay: &Overlay| {
        for _ in 0..10 {
            download(overlay, &[], 0.0);
            served += 1000.0;
            thread::sleep(Duration::from_millis(100));
        }
    };
    for id in [REPLICAS; 2].concat() {
        overlay.wipe(id);
        serve_for_a_second(&overlay);
        overlay.revive(id);
        serve_for_a_second(&overlay);
        await_copy(&overlay, id);
    }
    let all_show = || REPLICAS.iter().all(|id| shown(&overlay, id) >= 2.0 * served);
    eventually("every replica has every byte", all_show);
    assert_eq!(usage(&overlay), served);
}

#[test]
fn old_disks_in_turn_lose_no_usage() {
    const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    download(&overlay, &REPLICAS, 2000.0);
    let data = |it: &Overlay, id| it.node(id).unwrap().data_dir.clone();
    for id in REPLICAS {
        await_copy(&overlay, id);
        overlay.stop(id).unwrap();
        run("cp", &["-a", text(&data(&overlay, id)), text(&overlay.path(id))]);
        overlay.revive(id);
    }
    download(&overlay, &REPLICAS, 4000.0);
    // The core forgets its reports, as it does after ten minutes.
    overlay.kill("core-0").unwrap();
    for id in REPLICAS {
        overlay.wipe(id);
        run("cp", &["-aT", text(&overlay.path(id)), text(&data(&overlay, id))]);
        overlay.revive(id);
        eventually("it has both downloads", || shown(&overlay, id) == 4000.0);
    }
    assert_eq!(usage(&overlay), 2000.0);
}

#[test]
fn a_replica_that_was_down_while_a_core_restarted_gets_what_it_missed() {
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    download(&overlay, &["registry-0", "registry-1", "registry-2"], 2000.0);
    await_copy(&overlay, "registry-0");
    overlay.stop("registry-0").unwrap();
    download(&overlay, &["registry-1", "registry-2"], 4000.0);
    overlay.kill("core-0").unwrap();
    overlay.revive("registry-0");
    eventually("it has both downloads", || shown(&overlay, "registry-0") == 4000.0);
}

#[test]
fn a_restore_brings_back_usage_and_counts_nothing_twice() {
    const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    download(&overlay, &REPLICAS, 2000.0);
    // Only the backup will have the first download, and only the core the third. Both have the second.
    overlay.revive("core-0");
    download(&overlay, &REPLICAS, 4000.0);
    overlay.line("registry backup backup").succeeds();
    download(&overlay, &REPLICAS, 6000.0);

    REPLICAS.iter().for_each(|id| overlay.wipe(id));
    let restored = overlay.line("registry restore backup cluster/nodes/registry-0/node.toml");
    let restored = restored.succeeds();
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    let all_show = || REPLICAS.iter().all(|id| shown(&overlay, id) >= 6000.0);
    eventually("every replica has every byte", all_show);
    assert_eq!(usage(&overlay), 3000.0);
    assert_eq!(restored["state"]["lacks_usage"], false);
}

#[test]
fn a_leader_with_a_new_disk_backs_up_anothers_usage() {
    const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
    let mut overlay = Overlay::start_with(|it| (it.origins, it.cores, it.edges) = (1, 1, 1));
    overlay.publish("/studio/a", &[7; 1000]);
    download(&overlay, &REPLICAS, 2000.0);
    REPLICAS.iter().for_each(|id| await_copy(&overlay, id));
    overlay.kill("edge-0").unwrap();
    overlay.kill("core-0").unwrap();
    for id in &REPLICAS[..2] {
        overlay.stop(id).unwrap();
        let data = overlay.node(id).unwrap().data_dir.clone();
        std::fs::remove_file(data.join("served.redb")).unwrap();
        // It can never begin its copy.
        std::fs::create_dir(data.join("served.copy")).unwrap();
        overlay.revive(id);
    }
    overlay.stop("registry-2").unwrap();
    overlay.leader(&REPLICAS[..2]);
    overlay.line("registry backup partial").succeeds();
    overlay.revive("registry-2");
    overlay.line("registry backup whole").succeeds();

    let restore = |overlay: &mut Overlay, backup| {
        overlay.wipe("registry-0");
        let line = format!("registry restore {backup} cluster/nodes/registry-0/node.toml");
        overlay.line(&line).succeeds()["state"]["lacks_usage"].take()
    };
    REPLICAS[1..].iter().for_each(|id| overlay.wipe(id));
    assert_eq!(restore(&mut overlay, "partial"), true);
    assert_eq!(restore(&mut overlay, "whole"), false);
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    assert_eq!(usage(&overlay), 1000.0);
}

#[test]
fn names_go_on_ageing_though_the_only_replica_is_recovered_again_and_again() {
    let mut overlay = one_replica();
    overlay.publish("/studio/replays/a", b"a");
    overlay.line("expire /studio/replays --after 20s").succeeds();
    let file = overlay.operator().node_file(&"registry-0".parse().unwrap());
    let is_listed = |it: &Overlay| it.line("ls /studio").succeeds()["names"][0].is_object();
    // Each run is long enough to save the ages once, and too short for the expiry.
    for _ in 0..6 {
        thread::sleep(Duration::from_secs(13));
        if !is_listed(&overlay) {
            return;
        }
        overlay.kill("registry-0").unwrap();
        overlay.ridgeline(&["registry", "recover", text(&file), "--force"]).succeeds();
        overlay.revive("registry-0");
        overlay.line("expire /studio/replays --after 20s").succeeds();
    }
    panic!("the name has not expired");
}

#[test]
fn names_come_back_after_a_restore_from_before_their_key_was_replaced() {
    let mut overlay = one_replica();
    overlay.publish("/studio/a", b"a");
    for step in ["registry backup backup", "key add studio", "key resign --all"] {
        overlay.line(step).succeeds();
    }
    overlay.revoke_key();
    restore(&mut overlay, &[]);
    overlay.revoke_key();
    eventually("it is offline", || overlay.curl("edge-0", "/studio/a", &[]).0 == 410);
    overlay.line("key add studio").succeeds();
    overlay.line("key resign").succeeds();
    eventually("it is served", || overlay.get("/studio/a", &[]).is_ok());
}
