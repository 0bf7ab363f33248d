//! What earlier versions stored must open, whole. `fixtures/make-cluster.sh` says what each archive
//! holds. This is the only test in its program, because a stored cluster has fixed ports.

mod common;

use std::fs;
use std::path::Path;
use std::process::Command;

use common::{BINARY, Outcome, text};
use ridgeline_overlay::local::{Cluster, Plan};
use serde_json::json;

#[test]
fn every_stored_cluster_opens_with_all_that_it_held() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let files = fs::read_dir(fixtures).unwrap().map(|file| file.unwrap().path());
    let archives: Vec<_> = files.filter(|path| text(path).ends_with(".tar.gz")).collect();
    assert!(!archives.is_empty());
    archives.iter().for_each(|archive| reopen(archive));
}

fn reopen(archive: &Path) {
    let folder = tempfile::tempdir().unwrap();
    let unpacked =
        Command::new("tar").args(["-xzf", text(archive), "-C", text(folder.path())]).status();
    assert!(unpacked.unwrap().success());
    let plan = Plan { cores: 1, edges: 1, ..Plan::new(BINARY, folder.path().join("cluster")) };
    let mut cluster = Cluster::start(plan).unwrap();
    let run = |cluster: &Cluster, arguments: &[&str]| {
        Outcome::of(cluster.command().current_dir(folder.path()).args(arguments))
    };
    let numbers: String = (1..=10_000).map(|n| format!("{n}\n")).collect();
    let assert_serves = |cluster: &Cluster, name| {
        run(cluster, &["get", name, "-o", "got"]).succeeds();
        assert!(fs::read_to_string(folder.path().join("got")).unwrap() == numbers);
    };

    // The edge's disk cache had this one, in a format that is dropped and fetched again.
    assert_serves(&cluster, "/studio/numbers");
    assert_serves(&cluster, "/studio/2/data/numbers");
    run(&cluster, &["get", "/studio/retired", "-o", "got"]).fails_with(3);
    run(&cluster, &["get", "/robbed/numbers", "-o", "got"]).fails_with(4);
    // 0.1.0 freed what was retired. Later versions hold it.
    if !archive.ends_with("cluster-0.1.0.tar.gz") {
        run(&cluster, &["retire", "/studio/retired", "--undo"]).succeeds();
        assert_serves(&cluster, "/studio/retired");
    }

    let listed = run(&cluster, &["ls", "/studio/2"]).succeeds();
    let release = &listed["names"][0];
    assert_eq!((&release["files"], &release["files_in_doubt"]), (&json!(2), &json!(0)), "{listed}");

    run(&cluster, &["verify", "game", "--dry-run"]).succeeds();
    let update = run(&cluster, &["update", "/studio/stable", "game"]).succeeds();
    assert_eq!((&update["changed"], &update["removed"]), (&json!(["moved"]), &json!(["dropped"])));

    // Stored bytes can be shared with.
    for origin in ["origin-0", "origin-1", "origin-2"] {
        let waiting = || cluster.metrics(origin).unwrap().sum("origin_trees_to_upgrade");
        common::eventually("its store is upgraded", || waiting() == 0.0);
    }
    fs::write(folder.path().join("longer"), numbers.clone() + "more\n").unwrap();
    let longer = run(&cluster, &["publish", "longer", "/studio/longer"]).succeeds();
    assert!(longer["bytes_to_send"].as_u64().unwrap() < numbers.len() as u64 * 3 / 4, "{longer}");

    // A stored release can be installed afresh, and can be the base of a delta.
    run(&cluster, &["get", "/studio/2", "-o", "3"]).succeeds();
    let edited = numbers.replace("00\n", "01\n");
    fs::write(folder.path().join("3/data/numbers"), &edited).unwrap();
    run(&cluster, &["publish", "3", "/studio/3", "--channel", "/studio/stable"]).succeeds();
    let update = run(&cluster, &["update", "/studio/stable", "game"]).succeeds();
    assert!(update["bytes_downloaded"].as_u64().unwrap() < 5000, "{update}");
    assert!(fs::read_to_string(folder.path().join("game/data/numbers")).unwrap() == edited);

    // The publisher's keys and its record of what it signed still work, and names stay bound.
    run(&cluster, &["publish", "game/moved", "/studio/numbers"]).fails_with(1);
    run(&cluster, &["key", "add", "robbed"]).succeeds();
    run(&cluster, &["key", "resign", "robbed"]).succeeds();
    assert_serves(&cluster, "/robbed/numbers");

    for replica in ["registry-0", "registry-1", "registry-2"] {
        cluster.kill(replica).unwrap();
    }
    fs::remove_dir_all(&cluster.node("registry-0").unwrap().data_dir).unwrap();
    let node = "cluster/nodes/registry-0/node.toml";
    run(&cluster, &["registry", "restore", "backup", node, "--rewind"]).succeeds();
}
