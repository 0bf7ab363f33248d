//! `/healthz`, `status`, the live page and the alerts, against faults in real processes.

#[cfg(feature = "program-tests")]
mod alerts;
#[cfg(feature = "program-tests")]
mod browser;
mod fleet;
#[cfg(feature = "program-tests")]
mod floods;
#[cfg(feature = "program-tests")]
mod page;

use std::process::{Child, Command};

use crate::common::{Overlay, eventually, noise};
use futures_util::future::join_all;
use ridgeline_client::Client;
use ridgeline_install::Install;
use ridgeline_watch::probe::{self, Health};

/// Each update asks for deltas that are not there, and together they put their address in debt.
#[test]
fn a_crowd_of_launchers_at_one_address_is_no_flood() {
    let overlay = Overlay::start_with(|it| (it.registries, it.origins, it.cores) = (1, 1, 1));
    std::fs::create_dir(overlay.path("build")).unwrap();
    std::fs::write(overlay.path("build/game"), noise(1, 300_000)).unwrap();
    overlay.line("publish build /studio/1 --channel /studio/stable").succeeds();
    let config = ridgeline_config::Config::load(overlay.config_path()).unwrap();
    let update = async |player| {
        let client = Client::new(ridgeline_client::Config::of(&config).unwrap()).unwrap();
        let install = Install::new(client, overlay.path(&format!("game-{player}")));
        install.update(&"/studio/stable".parse().unwrap()).await.unwrap();
    };
    // Each has a few sockets and files open.
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(join_all((0..200).map(update)));
    let sum = |metric| {
        ["edge-0", "edge-1"].map(|id| overlay.metrics(id).unwrap().sum(metric)).iter().sum::<f64>()
    };
    assert!(sum("relay_refusals") >= 200.0);
    // A flood takes 100 in the half second that `status` looks.
    assert!(sum("serve_bot_asks") < 100.0, "{}", sum("serve_bot_asks"));
}

/// A process that ends with the test.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// One origin, core and edge. The edge has cached `/studio/warm`, and nobody `/studio/cold`.
fn small_overlay() -> Overlay {
    let overlay = Overlay::start_with(|plan| (plan.origins, plan.cores, plan.edges) = (1, 1, 1));
    overlay.publish("/studio/warm", &noise(1, 100_000));
    overlay.publish("/studio/cold", &noise(2, 100_000));
    assert_eq!(overlay.curl("edge-0", "/studio/warm", &[]).0, 200);
    overlay
}

/// Leaves only the leader, which Raft alone would go on calling one. Returns the dead.
fn kill_the_followers(overlay: &mut Overlay) -> Vec<&'static str> {
    let mut replicas = vec!["registry-0", "registry-1", "registry-2"];
    let leader = overlay.leader(&replicas);
    replicas.retain(|id| *id != leader);
    replicas.iter().for_each(|id| overlay.kill(id).unwrap());
    replicas
}

fn health(overlay: &Overlay, id: &str) -> Health {
    probe::health(overlay.node(id).unwrap().admin)
}

/// Waits until the first sentence of `status` begins and ends so, and returns all that it said.
#[track_caller]
fn status_says(overlay: &Overlay, start: &str, end: &str) -> serde_json::Value {
    let mut status = serde_json::Value::Null;
    eventually(&format!("status says: {start}...{end}"), || {
        status = overlay.line("status").succeeds();
        let sentence = status["delivery"]["sentence"].as_str().unwrap();
        eprintln!("{sentence}");
        sentence.starts_with(start) && sentence.ends_with(end)
    });
    status
}

#[test]
fn with_no_origin_relays_stay_in_service_say_what_works_and_recover_with_no_traffic() {
    let mut overlay = small_overlay();
    let is_degraded = |overlay: &Overlay, id| matches!(health(overlay, id), Health::Degraded(why) if why.ends_with("cached files are still served"));
    overlay.kill("origin-0").unwrap();
    eventually("the idle core notices", || is_degraded(&overlay, "core-0"));
    assert_eq!(overlay.curl("edge-0", "/studio/cold", &[]).0, 503);
    assert_eq!(overlay.curl("edge-0", "/studio/warm", &[]).0, 200);
    assert!(is_degraded(&overlay, "edge-0"));
    let cached_only = "Players get only files that are cached, since ";
    let status = status_says(&overlay, cached_only, " ago: no origin answers.");
    let edge = &status["nodes"].as_array().unwrap().last().unwrap()["figures"];
    assert_eq!((&edge["failed"], &edge["content_bytes"]), (&1.into(), &200_000.into()));

    overlay.revive("origin-0");
    eventually("every node is healthy", || overlay.line("status --check").code == 0);
    status_says(&overlay, "Players are being served", ".");
}

#[test]
fn an_edge_with_no_core_leaves_service_and_comes_back_with_no_traffic() {
    let mut overlay = small_overlay();
    overlay.kill("core-0").unwrap();
    status_says(
        &overlay,
        "Players get only files that are cached, since ",
        " ago: no core answers.",
    );
    assert!(matches!(health(&overlay, "edge-0"), Health::Unhealthy(_)));
    assert_eq!(overlay.curl("edge-0", "/studio/warm", &[]).0, 200);
    overlay.revive("core-0");
    eventually("the edge is healthy", || health(&overlay, "edge-0") == Health::Healthy);
    assert_eq!(overlay.curl("edge-0", "/studio/cold", &[]).0, 200);
}

#[test]
fn an_edge_that_starts_before_its_cores_is_not_healthy_until_it_can_fetch() {
    let mut overlay = small_overlay();
    overlay.pause("core-0").unwrap();
    overlay.restart("edge-0").unwrap();
    eventually("the edge has a lease, and lacks only a core", || {
        let health = health(&overlay, "edge-0");
        assert!(matches!(health, Health::Unhealthy(_) | Health::Down(_)), "{health:?}");
        matches!(health, Health::Unhealthy(why) if why.contains("no core"))
    });
    overlay.resume("core-0").unwrap();
    eventually("the edge is healthy", || health(&overlay, "edge-0") == Health::Healthy);
    assert_eq!(overlay.curl("edge-0", "/studio/cold", &[]).0, 200);
}

#[test]
fn with_two_of_three_replicas_and_the_origin_dead_no_leader_is_named() {
    let mut overlay = small_overlay();
    kill_the_followers(&mut overlay);
    overlay.kill("origin-0").unwrap();
    let cause = " ago: the registry has no leader, with 1 of 3 replicas answering, and only 1 of 4 witnesses count.";
    let status = status_says(&overlay, "Players are not being served, since ", cause);
    assert_eq!(overlay.curl("edge-0", "/studio/warm", &[]).0, 503);
    assert!(status["nodes"].as_array().unwrap().iter().all(|it| it["figures"]["leader"] != true));
    // An edge's lease is the first to lapse.
    eventually("no node is healthy", || overlay.line("status").succeeds()["healthy"] == 0);
}

#[test]
fn status_reports_traffic_the_leader_and_a_revocation() {
    let overlay = Overlay::start();
    overlay.publish("/studio/patch", &noise(1, 100_000));
    for _miss_then_hit in 0..2 {
        overlay.get("/studio/patch", &["--edge", "edge-1"]).unwrap();
    }
    assert_eq!(overlay.get("/studio/never", &["--edge", "edge-1"]), Err(3));
    overlay.revoke_key();
    let status = || overlay.ridgeline(&["status", "--check"]).succeeds();
    let everywhere = serde_json::json!({"revoked_keys": 1, "reached": 7, "of": 7});
    eventually("the revocation is everywhere", || status()["revocation"] == everywhere);

    let status = status();
    let figures: Vec<_> =
        status["nodes"].as_array().unwrap().iter().map(|node| &node["figures"]).collect();
    assert_eq!(figures.iter().filter(|node| node["leader"] == true).count(), 1);
    let edge = figures.last().unwrap();
    for name in ["sent_bytes", "hits", "misses", "rejected", "resident_bytes", "lease_age_seconds"]
    {
        assert!(edge[name].as_f64() > Some(0.0), "{name} in {edge}");
    }
}

#[test]
fn every_metric_in_the_alert_rules_is_exported() {
    let mut overlay = Overlay::start();
    // A metric by reason appears with its first count, so a fetch has to fail.
    overlay.publish("/studio/patch", b"out of reach");
    for origin in ["origin-0", "origin-1", "origin-2"] {
        overlay.kill(origin).unwrap();
    }
    assert_ne!(overlay.curl("edge-0", "/studio/patch", &[]).0, 200);
    overlay.revive("origin-0");

    let pages = || {
        let urls = overlay.nodes().iter().map(|node| format!("http://{}/metrics", node.admin));
        let pages = Command::new("curl").args(["-s", "--noproxy", "*"]).args(urls).output();
        String::from_utf8(pages.unwrap().stdout).unwrap()
    };
    let words = include_str!("../../../packaging/alerts.yml")
        .split(|c: char| !c.is_alphanumeric() && c != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("ridgeline_")).collect();
    assert!(!names.is_empty());
    for name in names {
        let declared = match name.strip_suffix("_total") {
            Some(counter) => format!("# TYPE {counter} counter"),
            None => format!("# TYPE {name} gauge"),
        };
        eventually(&format!("a node has {name}"), || pages().contains(&declared));
    }
}
