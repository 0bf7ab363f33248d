//! The registry's commands, and its faults on real processes under load.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::common::{Outcome, Overlay, eventually, noise, text};
use ridgeline_control::{Credential, Identity, Purpose, dial};
use ridgeline_proof::{Hash, Member, Role, SecretKey, Tables};
use ridgeline_wire::follow::{RoundReply, RoundRequest};
use serde_json::json;

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];

fn small() -> Overlay {
    Overlay::start_with(|plan| (plan.origins, plan.cores, plan.edges) = (1, 1, 1))
}

fn leader(overlay: &mut Overlay) -> &'static str {
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    overlay.leader(&REPLICAS)
}

fn node_file(overlay: &Overlay, id: &str) -> String {
    text(&overlay.operator().node_file(&id.parse().unwrap())).to_owned()
}

#[test]
fn publishers_and_keys_are_managed_with_the_stated_exit_codes() {
    let overlay = small();
    let run = |line: &str| overlay.line(line);
    assert!(run("publisher add studio").fails_with(1).contains("exists already"));
    assert!(run("publisher add indie --group far").fails_with(2).contains("one of: main"));
    let first = run("publisher add indie --quota-bytes 1KB").succeeds()["key_id"].take();
    let second = run("key add indie").succeeds()["key_id"].take();
    run(&format!("key revoke {}", first.as_str().unwrap())).succeeds();
    let expected = json!([
        {"key_id": second, "publisher": "indie", "revoked": false},
        {"key_id": first, "publisher": "indie", "revoked": true},
    ]);
    assert_eq!(run("key list indie").succeeds()["keys"], expected);
    for unknown in ["key add nobody", "key list nobody", "publisher set nobody --quota-names 1"] {
        run(unknown).fails_with(3);
    }
    run(&format!("key revoke {}", "0".repeat(32))).fails_with(3);

    fs::write(overlay.path("big"), noise(1, 1001)).unwrap();
    assert!(run("publish big /indie/big").fails_with(1).contains("quota"));
    run("publisher set indie --quota-bytes 2KB").succeeds();
    run("publish big /indie/big").succeeds();
    let listed = &run("publisher list").succeeds()["publishers"][0];
    assert_eq!((&listed["bytes"], &listed["quota_bytes"]), (&json!(1001), &json!(2000)));
}

#[test]
fn a_publisher_moves_channels_and_revokes_its_key_without_the_root_key() {
    let overlay = small();
    overlay.publish("/studio/1", b"one");
    overlay.publish("/studio/2", b"two");
    overlay.ridgeline(&["overlay", "export", "publisher", "studio", "studio"]).succeeds();
    overlay.ridgeline(&["overlay", "export", "launcher", "launcher"]).succeeds();
    let run = |user: &str, line: &str| {
        let config = overlay.path(user).join("ridgeline.toml");
        Outcome::of(overlay.command().args(line.split(' ')).arg("--config").arg(config))
    };
    for user in ["studio", "launcher"] {
        run(user, "channel show /studio/stable").fails_with(3);
    }
    run("studio", "channel set /studio/stable /studio/3").fails_with(3);
    run("studio", "channel set /studio/stable /studio/2").succeeds();
    let rollback = run("studio", "channel set /studio/stable /studio/1").succeeds();
    assert_eq!(rollback["previous"], "/studio/2");
    for user in ["studio", "launcher"] {
        assert_eq!(run(user, "channel show /studio/stable").succeeds()["release"], "/studio/1");
    }
    assert!(run("studio", "retire /studio/1").fails_with(1).contains("/studio/stable"));
    run("studio", "retire /studio/2").succeeds();

    run("studio", "key add studio").fails_with(1);
    run("studio", &format!("key revoke {}", overlay.key)).succeeds();
    run("studio", "channel set /studio/stable /studio/1").fails_with(4);
}

#[test]
fn no_publish_or_download_fails_while_leaders_crash_pause_and_lose_their_disks() {
    let mut overlay = Overlay::start();
    let (done, (program, config)) =
        (AtomicBool::new(false), (crate::common::BINARY, overlay.config_path().to_owned()));
    let folder = overlay.path("");
    let load = |worker: u64| {
        let run = |arguments: &[&str]| {
            let mut command = std::process::Command::new(program);
            Outcome::of(command.current_dir(&folder).arg("--config").arg(&config).args(arguments))
                .succeeds()
        };
        let mut published = Vec::new();
        while !done.load(Ordering::Relaxed) {
            let (seed, file) = (worker << 32 | published.len() as u64, format!("file-{worker}"));
            let (name, bytes) = (format!("/studio/{seed}"), noise(seed, 40_000));
            fs::write(folder.join(&file), &bytes).unwrap();
            run(&["publish", &file, &name]);
            fs::remove_file(folder.join(&file)).unwrap();
            run(&["get", &name, "-o", &file]);
            assert!(fs::read(folder.join(&file)).unwrap() == bytes);
            published.push(name);
        }
        published
    };
    let published: Vec<String> = std::thread::scope(|scope| {
        let workers = [1, 2].map(|worker| scope.spawn(move || load(worker)));
        let faults = scope.spawn(|| {
            for fault in [crash, pause, Overlay::wipe, crash, pause, Overlay::wipe] {
                let id = leader(&mut overlay);
                fault(&mut overlay, id);
                overlay.ridgeline(&["key", "list"]).succeeds();
                overlay.restart(id).unwrap();
            }
            leader(&mut overlay);
        });
        let faults = faults.join();
        done.store(true, Ordering::Relaxed);
        faults.unwrap();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    let listed = overlay.ridgeline(&["publisher", "list"]).succeeds();
    assert!(!published.is_empty());
    assert_eq!(listed["publishers"][0]["names"], published.len());
}

#[test]
fn two_replicas_of_three_serve_on_when_one_of_them_restarts() {
    let mut overlay = small();
    let safe =
        |overlay: &Overlay| overlay.line("status").succeeds()["replicas_safe_to_reboot"].take();
    assert_eq!(safe(&overlay), json!(REPLICAS));
    overlay.kill("registry-2").unwrap();
    for id in ["registry-0", "registry-1"] {
        overlay.revive(id);
        overlay.publish(&format!("/studio/{id}"), b"new");
        assert_eq!(overlay.get(&format!("/studio/{id}"), &[]).unwrap(), b"new");
    }
    eventually("only the dead one is spare", || safe(&overlay) == json!(["registry-2"]));
}

fn crash(overlay: &mut Overlay, id: &str) {
    overlay.kill(id).unwrap();
}

fn pause(overlay: &mut Overlay, id: &str) {
    overlay.pause(id).unwrap();
}

/// The old leader wakes with a request waiting, and with nobody awake to tell it that it is deposed.
#[tokio::test]
async fn a_paused_leader_renews_no_lease_of_a_revoked_key_when_it_wakes() {
    let mut overlay = small();
    let old = leader(&mut overlay);
    let (root, secret) = (overlay.config().root_key().unwrap(), SecretKey::generate());
    let core = overlay.operator().members().unwrap().into_iter().find(|m| m.role == Role::Core);
    let core = Member { id: "core-9".parse().unwrap(), key: secret.public(), ..core.unwrap() };
    let core = Identity::new(root.public(), secret, Credential::Node(root.sign(&core))).unwrap();
    let mut link = dial(&core, overlay.node(old).unwrap().control, Purpose::Rounds).await.unwrap();
    let request =
        RoundRequest { nonce: Hash::of(b"nonce"), have: Tables::default().head(), urgent: true };
    assert!(link.call::<_, RoundReply>(&request).await.unwrap().is_ok());

    overlay.pause(old).unwrap();
    overlay.revoke_key();
    REPLICAS.iter().for_each(|id| overlay.pause(id).unwrap());
    link.send(&request).await.unwrap();
    overlay.resume(old).unwrap();
    // The origin's witness may tell it of the revocation.
    if let Ok(round) = link.recv::<RoundReply>().await.unwrap() {
        let certificate = round.attestation.certificate.unwrap();
        let is_logged = Tables::default().merge(round.changes).unwrap().is_revoked(overlay.key);
        assert!(is_logged || certificate.revoked_keys().any(|key| key == overlay.key));
    }
}

#[test]
fn relays_follow_a_restored_and_then_a_recovered_registry() {
    let mut overlay = small();
    overlay.publish("/studio/kept", b"kept");
    overlay.ridgeline(&["registry", "backup", "backup"]).succeeds();
    overlay.publish("/studio/lost", b"lost");
    assert_eq!(overlay.get("/studio/lost", &[]).unwrap(), b"lost");

    let file = node_file(&overlay, "registry-1");
    let restore = ["registry", "restore", "backup", &file, "--rewind"];
    assert!(overlay.ridgeline(&restore).fails_with(1).contains("a running replica is using it"));
    REPLICAS.iter().for_each(|id| overlay.wipe(id));
    assert_eq!(overlay.ridgeline(&restore).succeeds()["state"]["catalogue_entries"], 1);
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("delivery may resume", || overlay.line("registry resume").code == 0);
    eventually("the lost name is gone", || overlay.get("/studio/lost", &[]) == Err(3));
    overlay.publish("/studio/later", b"later");

    let survivor = leader(&mut overlay);
    overlay.kill(survivor).unwrap();
    REPLICAS.iter().filter(|id| **id != survivor).for_each(|id| overlay.wipe(id));
    let recover = ["registry", "recover", &node_file(&overlay, survivor), "--force"];
    assert_eq!(overlay.ridgeline(&recover[..3]).succeeds()["done"], false);
    assert_eq!(overlay.ridgeline(&recover).succeeds()["done"], true);
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    overlay.wait_until_healthy("origin-0").unwrap();
    overlay.publish("/studio/last", b"last");
    for name in ["kept", "later", "last"] {
        assert_eq!(overlay.get(&format!("/studio/{name}"), &[]).unwrap(), name.as_bytes());
    }
}

#[test]
fn a_backup_replaces_only_an_earlier_backup() {
    let overlay = one_replica();
    fs::write(overlay.path("empty"), "").unwrap();
    for path in ["backup", "backup", "empty"] {
        overlay.ridgeline(&["registry", "backup", path]).succeeds();
    }
    for path in ["cluster/root.key", "cluster/ridgeline.toml", "cluster/data/registry-0/ledger"] {
        let before = fs::read(overlay.path(path)).unwrap();
        let refusal = overlay.ridgeline(&["registry", "backup", path]).fails_with(1);
        assert!(refusal.contains("is not an earlier backup"), "{refusal}");
        assert_eq!(fs::read(overlay.path(path)).unwrap(), before);
    }
}

fn one_replica() -> Overlay {
    Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1))
}

/// Grows from one replica to three. The first is then stopped, and left with its first seeds, and with
/// no disk or the one that it had while it was alone.
fn lose_the_first_replicas_disk(has_old_disk: bool) -> Overlay {
    let mut overlay = one_replica();
    let seeds = overlay.path("cluster/nodes/registry-0/seeds.toml");
    let (first_seeds, old_disk) = (fs::read(&seeds).unwrap(), overlay.path("old-disk"));
    let seats = seeds.with_file_name("seats.toml");
    let first_seats = fs::read(&seats).unwrap();
    let disk = overlay.node("registry-0").unwrap().data_dir.clone();
    overlay.kill("registry-0").unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args([&disk, &old_disk]).status().unwrap().success());
    overlay.revive("registry-0");
    overlay.publish("/studio/kept", b"kept");
    REPLICAS[1..].iter().for_each(|id| overlay.add_node(id, "--role registry --region region-0"));
    eventually("all vote", || voters(&overlay, "registry-1") == 3.0);

    fs::write(&seeds, first_seeds).unwrap();
    overlay.wipe("registry-0");
    fs::write(&seats, first_seats).unwrap();
    if has_old_disk {
        fs::rename(old_disk, disk).unwrap();
    }
    overlay
}

fn voters(overlay: &Overlay, id: &str) -> f64 {
    overlay.metrics(id).map_or(0.0, |metrics| metrics.sum("registry_voters"))
}

fn assert_the_first_replica_rejoins(mut overlay: Overlay) {
    // It is the first that a command asks, and must not answer for a registry of its own.
    let listed = overlay.line("publisher list").succeeds()["publishers"].take();
    assert!(listed[0]["names"] == 1 && listed[1].is_null(), "{listed}");
    overlay.wait_until_healthy("registry-0").unwrap();
    overlay.line("overlay sync").succeeds();
    assert_eq!(overlay.get("/studio/kept", &[]).unwrap(), b"kept");
    overlay.revoke_key();
}

#[test]
fn a_wiped_replica_whose_seeds_name_only_itself_rejoins_and_founds_nothing() {
    let mut overlay = lose_the_first_replicas_disk(false);
    overlay.restart("registry-0").unwrap();
    assert_the_first_replica_rejoins(overlay);
}

#[test]
fn a_replica_whose_disk_and_seeds_are_from_when_it_was_alone_rejoins() {
    let mut overlay = lose_the_first_replicas_disk(true);
    overlay.restart("registry-0").unwrap();
    assert_the_first_replica_rejoins(overlay);
}

#[test]
fn such_a_replica_acknowledges_nothing_and_leases_no_relay_until_another_calls() {
    let mut overlay = lose_the_first_replicas_disk(true);
    (0..5).for_each(|number| overlay.publish(&format!("/studio/true-{number}"), b"true"));
    REPLICAS[1..].iter().for_each(|id| overlay.kill(id).unwrap());
    overlay.restart("registry-0").unwrap();
    // Relays that know no better would follow it.
    for id in ["core-0", "edge-0"] {
        overlay.wipe(id);
        overlay.restart(id).unwrap();
    }
    overlay.line("retire /studio/kept --now").fails_with(5);
    assert_eq!(overlay.metrics("core-0").unwrap().sum("follower_leased"), 0.0);

    REPLICAS[1..].iter().for_each(|id| overlay.restart(id).unwrap());
    eventually("it is one of three", || voters(&overlay, "registry-0") == 3.0);
    overlay.wait_until_healthy("edge-0").unwrap();
    overlay.revive("edge-0");
    overlay.publish("/studio/later", b"later");
    for (name, bytes) in [("kept", "kept"), ("true-4", "true"), ("later", "later")] {
        assert_eq!(overlay.get(&format!("/studio/{name}"), &[]).unwrap(), bytes.as_bytes());
    }
    overlay.revoke_key();
}

#[test]
fn no_node_follows_a_second_founding_even_after_its_own_restart() {
    found_again_and_restore(true);
}

#[test]
fn an_origin_that_has_no_copy_of_the_log_takes_none_from_a_second_founding() {
    found_again_and_restore(false);
}

fn found_again_and_restore(has_copy: bool) {
    let mut overlay = one_replica();
    overlay.publish("/studio/kept", b"kept");
    overlay.wait_for_copies(&["registry-0"], &["origin-0"]);
    overlay.line("registry backup backup").succeeds();
    let file = node_file(&overlay, "registry-0");
    overlay.wipe("registry-0");
    if !has_copy {
        overlay.kill("origin-0").unwrap();
        let disk = &overlay.node("origin-0").unwrap().data_dir;
        fs::remove_dir_all(disk.join("registry-log")).unwrap();
    }
    overlay.restart("registry-0").unwrap();
    let log = overlay.path("cluster/logs/registry-0.log");
    eventually("it says why it waits", || fs::read_to_string(&log).unwrap().contains("any state"));

    overlay.kill("registry-0").unwrap();
    overlay.ridgeline(&["registry", "found", &file]).succeeds();
    overlay.revive("registry-0");
    for id in ["origin-0", "core-0"] {
        overlay.restart(id).unwrap();
        let refusals = |metrics: ridgeline_watch::Metrics| {
            metrics.sum_where("follower_round_failures", "reason", "other_founding")
        };
        eventually("it refuses", || overlay.metrics(id).is_ok_and(|it| refusals(it) > 0.0));
        assert_eq!(overlay.metrics(id).unwrap().sum("follower_leased"), 0.0);
    }
    let log = overlay.path("cluster/logs/origin-0.log");
    eventually("it refuses the log", || {
        fs::read_to_string(&log).unwrap().contains("the log of a second founding")
    });

    overlay.wipe("registry-0");
    let restored = overlay.ridgeline(&["registry", "restore", "backup", &file]).succeeds();
    // It was killed, so it cannot say how far it had followed.
    assert_eq!(restored["state"]["silent_cores"], json!(["core-0"]));
    assert_eq!(restored["state"]["nodes_ahead"], json!([]));
    overlay.revive("registry-0");
    eventually("delivery may resume", || overlay.line("registry resume").code == 0);
    eventually("the name is back", || overlay.get("/studio/kept", &[]) == Ok(b"kept".to_vec()));
}

#[cfg(feature = "lab")]
#[test]
fn floods_on_the_leaders_ports_stop_no_round() {
    let mut overlay = small();
    let id = leader(&mut overlay);
    for kind in ["connections", "handshakes", "slow-readers"] {
        let name = format!("/studio/{kind}");
        std::thread::scope(|scope| {
            let attack =
                ["lab", "attack", kind, "--target", id, "--rate", "5000", "--seconds", "3"];
            let dropped = || overlay.metrics(id).unwrap().sum("publish_port_drops");
            let (before, overlay) = (dropped(), &overlay);
            let flood = scope.spawn(move || overlay.ridgeline(&attack).succeeds());
            eventually("the flood has begun", || dropped() > before);
            // A new name can be got only after a round that began later than its publish.
            overlay.publish(&name, b"fresh");
            assert_eq!(overlay.get(&name, &[]).unwrap(), b"fresh");
            assert!(flood.join().unwrap()["sent"].as_u64() > Some(0));
        });
    }
    assert!(
        overlay.metrics(id).unwrap().sum_where("control_port_drops", "reason", "not_member") > 0.0
    );
}

/// Each vote takes as long to sync as the longest wait between campaigns.
#[cfg(feature = "planted-bugs")]
#[test]
fn slow_disks_still_elect_a_leader() {
    use ridgeline_overlay::local::Tweak;
    let mut overlay = small();
    overlay.tweak(&Tweak::env("registry", "RIDGELINE_LAB", "slow-sync")).unwrap();
    REPLICAS.iter().for_each(|id| overlay.restart(id).unwrap());
    let first = leader(&mut overlay);
    overlay.kill(first).unwrap();
    overlay.revoke_key();
}
