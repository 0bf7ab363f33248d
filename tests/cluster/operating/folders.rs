//! What commands leave in the operator's folder, and in those that it exports. No node runs.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ridgeline_config::Config;
use tempfile::TempDir;

use crate::common::{BINARY, Outcome};

/// A folder with the operator's `net/`, whose root key is offline.
struct Desk(TempDir);

impl Desk {
    fn new() -> Self {
        let desk = Self(tempfile::tempdir().unwrap());
        desk.write_layout(&[]);
        desk.run("overlay create layout.toml net --data state").succeeds();
        desk.edit("net/ridgeline.toml", |settings| format!("outbox = 'outbox'\n{settings}"));
        desk
    }

    /// One node of each role, and these.
    fn write_layout(&self, more: &[&str]) {
        let line = |(at, id): (u8, &&str)| {
            let role = id.split('-').next().unwrap();
            format!("{{id='{id}', role='{role}', region='eu', host='127.0.0.{at}', port=1}},")
        };
        let ids = ["registry-0", "origin-0", "core-0", "edge-0"].iter().chain(more);
        let nodes: String = (1..).zip(ids).map(line).collect();
        fs::write(self.path("layout.toml"), format!("nodes = [{nodes}]")).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn run(&self, words: &str) -> Outcome {
        let mut command = Command::new(BINARY);
        command.current_dir(&self.0).env("RIDGELINE_CONFIG", "net/ridgeline.toml");
        Outcome::of(command.args(words.split(' ')))
    }

    fn edit(&self, name: &str, change: impl FnOnce(String) -> String) {
        fs::write(self.path(name), change(fs::read_to_string(self.path(name)).unwrap())).unwrap();
    }

    fn files(&self, folder: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        let entries = walkdir::WalkDir::new(self.path(folder)).into_iter();
        let paths = entries.map(|entry| entry.unwrap().into_path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap_or_default())).collect()
    }
}

#[test]
fn an_export_refuses_a_folder_with_a_key_that_is_not_for_its_user() {
    let desk = Desk::new();
    desk.run("publisher add studio").succeeds();
    desk.run("publisher add indie").succeeds();
    let narrow = desk.run("key add studio --folder /studio/replays").succeeds()["key_id"].take();
    let with_narrow = |to| format!("publisher studio {to} --key {}", narrow.as_str().unwrap());
    desk.run("overlay export publisher studio used").succeeds();
    let before = desk.files("used");
    let others = [
        "publisher studio used --no-keys",
        "publisher indie used",
        "launcher used",
        "watcher used",
    ];
    for export in others.into_iter().chain([with_narrow("used").as_str()]) {
        let refusal = desk.run(&format!("overlay export {export}")).fails_with(1);
        assert!(refusal.contains(".key is a private key"), "{refusal}");
        assert!(desk.files("used") == before, "{export} changed the folder");
    }
    for export in [&with_narrow("server"), &with_narrow("server"), "publisher studio server"] {
        desk.run(&format!("overlay export {export}")).succeeds();
    }
}

#[test]
fn exporting_again_keeps_the_settings_that_were_added() {
    let desk = Desk::new();
    desk.run("overlay export launcher out").succeeds();
    let added = "edge_hosts = ['edges.example.com']\n[edge_sizes]\nedge-0 = 4\n";
    desk.edit("out/ridgeline.toml", |settings| settings + added);
    desk.run("overlay export launcher out --region eu").succeeds();
    let kept = Config::load(&desk.path("out/ridgeline.toml")).unwrap();
    assert_eq!((kept.edge_hosts.len(), kept.edge_sizes.len()), (1, 1));
    desk.run("overlay export launcher out").succeeds();
    assert!(Config::load(&desk.path("out/ridgeline.toml")).unwrap().region.is_some());
}

#[test]
fn a_launcher_is_not_exported_for_a_region_with_no_edge() {
    let desk = Desk::new();
    desk.run("overlay export launcher old --region eu").succeeds();
    desk.run("overlay drain edge-0 --force").succeeds();
    for export in ["out --region eu", "old"] {
        let refusal = desk.run(&format!("overlay export launcher {export}")).fails_with(1);
        assert!(refusal.contains("has no edge"), "{refusal}");
    }
}

#[test]
fn a_new_node_keeps_its_state_with_those_of_an_earlier_format() {
    let desk = Desk::new();
    for id in ["registry-0", "origin-0", "core-0", "edge-0"] {
        desk.edit(&format!("net/nodes/{id}/node.toml"), |it| {
            it.replace("version = 2", "version = 1")
        });
    }
    desk.run("overlay add edge-1 --role edge --region eu --host 127.0.0.9").succeeds();
    let settings = fs::read_to_string(desk.path("net/nodes/edge-1/node.toml")).unwrap();
    assert!(settings.contains("\"state/edge-1\""), "{settings}");
}

#[test]
fn apply_writes_the_edge_list_that_a_killed_run_did_not() {
    let desk = Desk::new();
    let stale = fs::read_to_string(desk.path("net/edges.toml")).unwrap();
    desk.write_layout(&["edge-1"]);
    desk.run("overlay apply layout.toml --yes").succeeds();
    desk.edit("net/edges.toml", |_| stale);
    desk.run("overlay apply layout.toml --yes").succeeds();
    let edges = Config::load(&desk.path("net/ridgeline.toml")).unwrap().known_edges().unwrap();
    assert_eq!(edges.current.len(), 2);
}

#[test]
fn up_leaves_a_real_overlays_folder_alone() {
    let desk = Desk::new();
    let before = desk.files("net");
    let refusal = desk.run("up").fails_with(1);
    assert!(desk.files("net") == before, "the folder was changed");
    assert!(refusal.contains("is not a local cluster's"), "{refusal}");
}

#[test]
fn the_last_node_of_a_role_goes_only_by_force_with_the_root_key_offline_too() {
    let desk = Desk::new();
    for change in ["expel origin-0", "expel core-0", "rotate registry-0", "drain edge-0"] {
        let before = desk.files("net/members");
        let refusal = desk.run(&format!("overlay {change}")).fails_with(1);
        assert!(refusal.contains("--force") && desk.files("net/members") == before, "{refusal}");
        desk.run(&format!("overlay {change} --force")).succeeds();
    }
}

#[test]
fn with_the_root_key_offline_no_origin_is_expelled_on_trust() {
    let desk = Desk::new();
    desk.run("overlay add origin-1 --role origin --region eu --host 127.0.0.9").succeeds();
    let refusal = desk.run("overlay expel origin-0").fails_with(1);
    assert!(refusal.contains("the last copy") && refusal.contains("--force"), "{refusal}");
    desk.run("overlay expel origin-0 --force").succeeds();
}
