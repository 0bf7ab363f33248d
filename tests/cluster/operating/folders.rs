//! What commands leave in the operator's folder, and in those that it exports. No node runs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ridgeline_config::Config;
use ridgeline_config::file::{self, Access};
use ridgeline_proof::Publisher;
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

/// Runs the commands at the same moment.
fn at_once(desk: &Desk, commands: impl Iterator<Item = String>) -> Vec<Outcome> {
    std::thread::scope(|scope| {
        let runs = Vec::from_iter(commands.map(|words| scope.spawn(move || desk.run(&words))));
        runs.into_iter().map(|run| run.join().unwrap()).collect()
    })
}

#[test]
fn no_parcel_takes_the_name_of_another_even_of_one_that_was_carried_away() {
    let desk = Desk::new();
    let key = desk.run("publisher add studio").succeeds()["key_id"].take();
    let revoke = format!("key revoke {}", key.as_str().unwrap());
    let parcel = |done: Outcome| done.succeeds()["parcel"].to_string();
    let all = at_once(&desk, std::iter::repeat_n(revoke.clone(), 16));
    let mut parcels = BTreeSet::from_iter(all.into_iter().map(parcel));
    assert_eq!(parcels.len(), 16);
    fs::rename(desk.path("net/outbox"), desk.path("stick")).unwrap();
    assert!((0..2).all(|_| parcels.insert(parcel(desk.run(&revoke)))));
}

#[test]
fn nodes_that_are_added_at_once_are_all_listed_and_none_is_issued_twice() {
    let desk = Desk::new();
    let add =
        |at| format!("overlay add edge-{0} --role edge --region eu --host 127.0.1.{0}", at / 2);
    let added = at_once(&desk, (2..18).map(add));
    assert_eq!(added.iter().filter(|it| it.code == 0).count(), 8);
    let edges = Config::load(&desk.path("net/ridgeline.toml")).unwrap().known_edges().unwrap();
    assert_eq!(edges.current.len(), 9);
}

#[test]
fn a_later_quota_has_a_higher_serial_whatever_the_date_was() {
    let desk = Desk::new();
    desk.run("publisher add studio").succeeds();
    let set = || desk.run("publisher set studio --quota-bytes 1GB --quota-names 9").succeeds();
    let mut ahead: Publisher = serde_json::from_value(set()["publisher"].take()).unwrap();
    let root = Config::load(&desk.path("net/ridgeline.toml")).unwrap().root_key().unwrap();
    ahead.serial += 3_600_000;
    let change = serde_json::json!({"set_publisher": root.sign(&ahead)});
    let parcel = serde_json::json!({"version": 1, "registries": [], "changes": [change]});
    file::write_toml(&desk.path("net/outbox/000002.toml"), "", &parcel, Access::Shared).unwrap();
    assert!(set()["publisher"]["serial"].as_u64().unwrap() > ahead.serial);
}

#[test]
fn exporting_an_older_key_leaves_the_newest_in_use() {
    let desk = Desk::new();
    desk.run("publisher add studio").succeeds();
    let newest = desk.run("key add studio").succeeds()["key_id"].take();
    let newest = newest.as_str().unwrap();
    desk.run(&format!("overlay export publisher studio out --key {newest}")).succeeds();
    desk.run("overlay export publisher studio out").succeeds();
    let keys = Config::load(&desk.path("out/ridgeline.toml")).unwrap().key_folder().unwrap();
    let keys = keys.keys(&"studio".parse().unwrap()).unwrap();
    assert_eq!((keys.len(), keys[0].id().to_string().as_str()), (2, newest));
}

#[test]
fn an_export_finds_a_key_however_it_was_saved() {
    let desk = Desk::new();
    let id = desk.run("publisher add studio").succeeds()["key_id"].take();
    let line = desk.run(&format!("key export {}", id.as_str().unwrap())).succeeds()["key"].take();
    let saved = format!("\u{feff}{}\r\n", line.as_str().unwrap());
    let utf16 = saved.encode_utf16().flat_map(u16::to_le_bytes).collect();
    fs::create_dir_all(desk.path("out/keys")).unwrap();
    for bytes in [saved.clone().into_bytes(), utf16] {
        fs::write(desk.path("out/keys/ci.txt"), bytes).unwrap();
        assert!(desk.run("overlay export launcher out").fails_with(1).contains("ci.txt"));
    }
}

#[test]
fn settings_that_a_windows_editor_has_saved_still_follow_a_change() {
    let desk = Desk::new();
    for name in ["net/ridgeline.toml", "layout.toml", "net/root.key"] {
        desk.edit(name, |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    }
    desk.run("overlay apply layout.toml --yes").succeeds();
    desk.run("overlay add registry-1 --role registry --region eu --host 127.0.0.9").succeeds();
    assert_eq!(Config::load(&desk.path("net/ridgeline.toml")).unwrap().registries.len(), 2);
}

#[test]
fn a_ticket_key_that_is_made_twice_at_once_is_one_key() {
    let desk = Desk::new();
    for round in 0..20 {
        let made = at_once(&desk, std::iter::repeat_n(format!("ticket key login/{round}.pem"), 8));
        let keys = BTreeSet::from_iter(made.into_iter().map(|it| it.succeeds().to_string()));
        assert_eq!(keys.len(), 1);
    }
}

#[test]
fn a_ticket_key_is_read_with_the_white_space_that_pasting_adds() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("login.pem");
    let public_key =
        || Outcome::of(Command::new(BINARY).args(["ticket", "key"]).arg(&path)).succeeds();
    let made = public_key();
    let pasted = fs::read_to_string(&path).unwrap().replace('\n', " \r\n  ");
    fs::write(&path, format!("\u{feff}{pasted}\r\n")).unwrap();
    assert_eq!(public_key(), made);
}

#[test]
fn a_copy_of_an_old_record_does_not_keep_an_expelled_node_in_use() {
    let desk = Desk::new();
    desk.run("overlay add edge-1 --role edge --region eu --host 127.0.0.9").succeeds();
    for copy in ["a copy", "edge-1 copy", "z copy"] {
        let copy = desk.path(&format!("net/members/{copy}.toml"));
        fs::copy(desk.path("net/members/edge-1.toml"), copy).unwrap();
    }
    desk.run("overlay expel edge-1 --force").succeeds();
    let mut members = Config::load(&desk.path("net/ridgeline.toml")).unwrap().members().unwrap();
    members.retain(|it| it.id.as_str() == "edge-1");
    assert!(matches!(&members[..], [only] if only.is_expelled()), "{members:?}");
}

#[test]
fn a_nodes_own_file_counts_before_another_record_with_its_serial() {
    let desk = Desk::new();
    desk.run("overlay add edge-1 --role edge --region eu --host 127.0.0.9").succeeds();
    let own = desk.path("net/members/edge-1.toml");
    let first = fs::read(&own).unwrap();
    desk.run("overlay drain edge-1 --force").succeeds();
    let config = Config::load(&desk.path("net/ridgeline.toml")).unwrap();
    let edge = || config.members().unwrap().into_iter().find(|it| it.id.as_str() == "edge-1");
    let (drained, copy) = (edge().unwrap(), fs::read(&own).unwrap());
    fs::write(&own, first).unwrap();
    desk.run("overlay rotate edge-1").succeeds();
    let rotated = edge().unwrap();
    assert!(rotated.serial == drained.serial && rotated != drained);
    fs::write(desk.path("net/members/edge-1 (conflicted copy).toml"), copy).unwrap();
    assert_eq!(edge(), Some(rotated));
}

#[test]
fn a_rerun_of_an_add_says_how_to_finish_it() {
    let (desk, add) = (Desk::new(), "overlay add edge-1 --role edge --region eu --host 127.0.0.9");
    desk.run(add).succeeds();
    assert!(desk.run(add).fails_with(1).contains("`overlay sync`"));
}

#[test]
fn exporting_again_keeps_another_folder_for_keys() {
    let desk = Desk::new();
    desk.run("publisher add studio").succeeds();
    desk.run("overlay export publisher studio theirs").succeeds();
    fs::rename(desk.path("theirs/keys"), desk.path("theirs/safe")).unwrap();
    desk.edit("theirs/ridgeline.toml", |it| it.replace(r#"keys = "keys""#, r#"keys = "safe""#));
    desk.run("key add studio").succeeds();
    desk.run("overlay export publisher studio theirs").succeeds();
    let theirs = Config::load(&desk.path("theirs/ridgeline.toml")).unwrap();
    assert_eq!(theirs.keys, Some(desk.path("theirs/safe")));
    assert_eq!(theirs.key_folder().unwrap().keys(&"studio".parse().unwrap()).unwrap().len(), 2);

    desk.edit("theirs/ridgeline.toml", |it| it.replace(r#""safe""#, r#""./../elsewhere""#));
    let before = desk.files("theirs");
    let refusal = desk.run("overlay export publisher studio theirs").fails_with(1);
    assert!(refusal.contains("outside its folder") && desk.files("theirs") == before, "{refusal}");
    desk.run("overlay export publisher studio theirs --no-keys").fails_with(1);
    fs::remove_dir_all(desk.path("theirs/safe")).unwrap();
    desk.run("overlay export publisher studio theirs --no-keys").succeeds();
    let settings = fs::read_to_string(desk.path("theirs/ridgeline.toml")).unwrap();
    assert!(settings.contains("../elsewhere") && !desk.path("elsewhere").exists());
}

#[test]
fn an_export_finds_any_key_in_its_folder_and_writes_none_through_a_link() {
    let desk = Desk::new();
    desk.run("publisher add studio").succeeds();
    desk.run("overlay export publisher studio nested/studio").succeeds();
    for folder in ["root", "linked", "outside"] {
        fs::create_dir(desk.path(folder)).unwrap();
    }
    fs::copy(desk.path("net/root.key"), desk.path("root/spare")).unwrap();
    std::os::unix::fs::symlink(desk.path("outside"), desk.path("linked/keys")).unwrap();
    let exports = ["launcher nested", "launcher root", "publisher studio linked"];
    assert_eq!(exports.map(|export| desk.run(&format!("overlay export {export}")).code), [1; 3]);
    assert_eq!(fs::read_dir(desk.path("outside")).unwrap().count(), 0);
}
