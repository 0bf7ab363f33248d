//! Changing an overlay while it runs, as the operator's guide describes.

use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::common::{BINARY, Outcome, Overlay, eventually, noise};
use ridgeline_config::{Config, file};
use ridgeline_watch::probe::{self, Health};
use serde_json::Value;

/// Runs `ridgeline overlay` with these words.
fn operate(overlay: &Overlay, words: &str) -> Outcome {
    overlay.line(&format!("overlay {words}"))
}

fn launcher_edges(overlay: &Overlay) -> Vec<String> {
    operate(overlay, "export launcher launcher").succeeds();
    let edges = Config::load(&overlay.path("launcher/ridgeline.toml")).unwrap().known_edges();
    edges.unwrap().current.iter().map(|edge| edge.id.to_string()).collect()
}

fn has_lease(overlay: &Overlay, id: &str) -> bool {
    overlay.metrics(id).unwrap().sum("follower_leased") == 1.0
}

#[test]
fn a_new_region_serves_a_launcher_and_drained_edges_leave_the_list() {
    let (mut overlay, bytes) = (Overlay::start(), noise(1, 300_000));
    overlay.publish("/studio/patch", &bytes);
    overlay.add_node("core-far", "--role core --region far");
    overlay.add_node("edge-far", "--role edge --region far");
    assert!(overlay.path("cluster/data/edge-far").is_dir(), "its state is not with the others'");
    operate(&overlay, "drain edge-0").succeeds();
    operate(&overlay, "remove edge-1").succeeds();
    assert_eq!(launcher_edges(&overlay), ["edge-far"]);
    assert!(overlay.get("/studio/patch", &["--config", "launcher/ridgeline.toml"]) == Ok(bytes));
    assert!(overlay.metrics("core-far").unwrap().sum("relay_upstream_segments") > 0.0);

    operate(&overlay, "resume edge-0").succeeds();
    assert_eq!(launcher_edges(&overlay), ["edge-0", "edge-far"]);
    assert!(operate(&overlay, "resume edge-1").fails_with(1).contains("is expelled"));
    operate(&overlay, "drain edge-9").fails_with(3);
    operate(&overlay, "sync").succeeds();
}

#[test]
fn a_refused_change_leaves_the_operators_records_alone() {
    let overlay = Overlay::start();
    let record = overlay.path("cluster/members/edge-0.toml");
    let stale = fs::read(&record).unwrap();
    operate(&overlay, "drain edge-0").succeeds();
    fs::write(&record, &stale).unwrap();
    for change in ["drain edge-0", "rotate edge-0", "readdress edge-0 --outgoing 127.0.0.9"] {
        assert!(operate(&overlay, change).fails_with(1).contains("higher serial"));
        assert_eq!(fs::read(&record).unwrap(), stale);
    }
}

#[test]
fn an_expelled_or_replaced_credential_loses_its_lease() {
    let mut overlay = Overlay::start();
    operate(&overlay, "expel core-0").succeeds();
    operate(&overlay, "rotate edge-0").succeeds();
    eventually("both leases lapse", || {
        !has_lease(&overlay, "core-0") && !has_lease(&overlay, "edge-0")
    });

    overlay.revive("edge-0");
    overlay.publish("/studio/patch", b"after");
    assert_eq!(overlay.get("/studio/patch", &["--edge", "edge-0"]).unwrap(), b"after");
    assert!(!has_lease(&overlay, "core-0"));
}

#[test]
fn a_publisher_is_set_up_in_a_new_origin_group_with_the_root_key_offline() {
    let mut overlay = Overlay::start();
    overlay.add_node("origin-b", "--role origin --region region-0 --group second");
    let mut offline: Config = file::read_toml(overlay.config_path()).unwrap();
    offline.outbox = Some("outbox".into());
    offline.save(overlay.config_path(), "Offline.").unwrap();
    overlay.ridgeline(&["publisher", "add", "indie", "--group", "second"]).succeeds();
    operate(&overlay, "export publisher indie indie").succeeds();
    let keys = Config::load(&overlay.path("indie/ridgeline.toml")).unwrap().key_folder().unwrap();
    assert_eq!(keys.publishers().unwrap(), ["indie".parse().unwrap()]);

    fs::write(overlay.path("game"), b"a game").unwrap();
    let publish = ["publish", "game", "/indie/game", "--config", "indie/ridgeline.toml"];
    assert_ne!(overlay.ridgeline(&publish).code, 0, "the key is in force before it was delivered");
    overlay.ridgeline(&["key", "add", "mistyped"]).succeeds();
    let behind_a_refusal = "submit cluster/outbox/000002.toml cluster/outbox/000001.toml \
                            --as cluster/nodes/edge-0/node.toml";
    let error = operate(&overlay, behind_a_refusal).fails_with(3);
    assert!(error.contains("000002.toml: there is no publisher mistyped"), "{error}");
    overlay.ridgeline(&publish).succeeds();
    let submit = "submit cluster/outbox/000001.toml --as cluster/nodes/edge-0/node.toml";
    operate(&overlay, submit).succeeds();
    assert_eq!(overlay.get("/indie/game", &[]).unwrap(), b"a game");
    assert_eq!(overlay.metrics("origin-0").unwrap().sum("origin_trees"), 0.0);
}

#[test]
fn a_rolling_restart_of_every_node_fails_no_download() {
    let mut overlay = Overlay::start_with(|plan| {
        // Caches smaller than the file keep every tier at work.
        let small = "relay = { memory_mib = 4, disk_mib = 0 }";
        plan.tweaks.push(ridgeline_overlay::local::Tweak::settings("", small));
    });
    let bytes = noise(2, 20_000_000);
    overlay.publish("/studio/patch", &bytes);
    let (mut get, done) = (overlay.command(), AtomicBool::new(false));
    get.args(["get", "/studio/patch", "-o", "-"]);
    let ids: Vec<_> = overlay.nodes().iter().map(|node| node.id.to_string()).collect();
    let rolled = thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                let output = get.output().unwrap();
                assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
                assert!(output.stdout == bytes);
            }
        });
        let rolled = ids.iter().try_for_each(|id| {
            anyhow::ensure!(overlay.stop(id)?.success(), "{id} did not stop cleanly");
            overlay.restart(id)?;
            overlay.wait_until_healthy(id)
        });
        done.store(true, Ordering::Relaxed);
        rolled
    });
    rolled.unwrap();
}

#[test]
fn a_stopping_edge_finishes_its_http_responses() {
    let (mut overlay, bytes) = (Overlay::start(), noise(3, 30_000_000));
    overlay.publish("/studio/patch", &bytes);
    let edge = overlay.node("edge-0").unwrap().clone();
    let url = format!("http://{}/studio/patch", edge.http.unwrap());
    let mut curl = Command::new("curl");
    let mut curl =
        curl.args(["-sS", "--noproxy", "*", &url]).stdout(Stdio::piped()).spawn().unwrap();
    let (mut body, mut received) = (curl.stdout.take().unwrap(), vec![0]);
    body.read_exact(&mut received).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| assert!(overlay.stop("edge-0").unwrap().success()));
        let stopping = Health::Unhealthy("shutting down".into());
        eventually("the edge begins to stop", || probe::health(edge.admin) == stopping);
        body.read_to_end(&mut received).unwrap();
    });
    assert!(curl.wait().unwrap().success() && received == bytes);
}

#[test]
fn the_sample_layout_gives_nodes_whose_mistakes_name_their_line() {
    let folder = tempfile::tempdir().unwrap();
    let run =
        |arguments: &[&str]| Outcome::of(Command::new(BINARY).current_dir(&folder).args(arguments));
    let create =
        ["overlay", "create", concat!(env!("CARGO_MANIFEST_DIR"), "/packaging/layout.toml"), "net"];
    assert_eq!(run(&create).succeeds()["nodes"], 15);
    assert!(run(&create).fails_with(1).contains("already holds an overlay"));
    let check = ["node", "net/nodes/edge-0/node.toml", "--check"];
    assert_eq!(run(&check).succeeds()["addresses"]["http"], Value::from("192.0.2.30:7403"));

    let path = folder.path().join(check[1]);
    let issued = fs::read_to_string(&path).unwrap();
    let line = issued.lines().count() + 2;
    for (addition, cause) in [
        ("[relay]\nmemory_mb = 1", "unknown field `memory_mb`"),
        ("[relay]\nmemory_mib = \"1G\"", "invalid type"),
        ("[serve]\nworkers = 0", "from 1 to"),
        ("[udp]\nthreads = 2", "is now `serve.workers`"),
    ] {
        fs::write(&path, format!("{issued}{addition}")).unwrap();
        let error = run(&check).fails_with(1);
        assert!(
            error.contains(&format!("node.toml, line {line}: ")) && error.contains(cause),
            "{error}"
        );
    }
}

#[test]
fn a_check_fails_for_what_would_stop_a_start_and_makes_no_file() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    let file = overlay.path("cluster/nodes/edge-0/node.toml");
    let issued: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    let set = |section: &str, key: &str, value: toml::Value| {
        let mut changed = issued.clone();
        let section = changed.entry(section).or_insert(toml::Table::new().into());
        section.as_table_mut().unwrap().insert(key.into(), value);
        fs::write(&file, changed.to_string()).unwrap();
    };
    let check = format!("node {} --check", file.display());
    set("serve", "access_log", "access.log".into());
    overlay.line(&check).succeeds();
    assert!(!file.with_file_name("access.log").exists());

    overlay.kill("edge-0").unwrap();
    overlay.kill("core-0").unwrap();
    let anothers = overlay.node("core-0").unwrap().data_dir.to_str().unwrap().to_owned();
    for (section, key, value, cause) in [
        ("serve", "access_log", "logs/access.log".into(), "cannot write the access log"),
        ("serve", "access_log", ".".into(), "cannot write the access log"),
        ("node", "data_dir", "node.toml/data".into(), "cannot write in"),
        ("node", "data_dir", anothers.into(), "holds the state of core-0"),
        ("node", "admin_bind", "192.0.2.1".into(), "cannot listen on 192.0.2.1"),
        ("node", "bind", "192.0.2.1".into(), "cannot listen on 192.0.2.1"),
        ("relay", "memory_mib", (1_i64 << 40).into(), "cannot reserve"),
    ] {
        set(section, key, value);
        for line in [&check, &format!("node {}", file.display())] {
            let error = overlay.line(line).fails_with(1);
            assert!(error.contains(cause), "{line} with {key}: {error}");
        }
    }
}

#[test]
fn a_layout_that_cannot_lose_a_node_draws_a_warning() {
    let folder = tempfile::tempdir().unwrap();
    let warnings = |name: &str, roles: &[&str]| {
        let node = |(at, role)| {
            format!(r#"{{ id = "n{at}", role = "{role}", region = "eu", host = "192.0.2.{at}" }},"#)
        };
        let nodes: String = (1..).zip(roles.iter().chain(&["core", "edge"])).map(node).collect();
        fs::write(folder.path().join("layout.toml"), format!("nodes = [{nodes}]")).unwrap();
        let create = ["overlay", "create", "layout.toml", name];
        let outcome = Outcome::of(Command::new(BINARY).current_dir(&folder).args(create));
        outcome.fails_with(0)
    };
    let thin = warnings("thin", &["registry", "registry", "origin"]);
    assert!(thin.contains("has two replicas") && thin.contains("has one origin"), "{thin}");
    assert_eq!(warnings("sound", &[["registry"; 3], ["origin"; 3]].concat()), "");
}

#[test]
fn a_layout_that_one_region_can_stop_draws_warnings() {
    let folder = tempfile::tempdir().unwrap();
    let places = ["registry eu", "registry eu", "registry us", "origin eu", "core eu", "edge us"];
    let node = |(at, place): (u8, &str)| {
        let (role, region) = place.split_once(' ').unwrap();
        format!("{{ id = 'n{at}', role = '{role}', region = '{region}', host = '192.0.2.{at}' }},")
    };
    let nodes: String = (1..).zip(places).map(node).collect();
    fs::write(folder.path().join("layout.toml"), format!("nodes = [{nodes}]")).unwrap();
    let create = ["overlay", "create", "layout.toml", "net"];
    let warnings = Outcome::of(Command::new(BINARY).current_dir(&folder).args(create)).stderr;
    for risk in
        ["replicas elsewhere are no majority", "no other region has a core", "us has no core"]
    {
        assert!(warnings.contains(risk), "{warnings}");
    }
    assert!(!warnings.contains("losing the region us"), "{warnings}");
}
