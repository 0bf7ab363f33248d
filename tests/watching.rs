//! `status` and the alert rules name metrics as text, so only running nodes can show that they exist.

mod common;

use std::process::Command;

use common::{Overlay, eventually, noise};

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

    let urls = overlay.nodes().iter().map(|node| format!("http://{}/metrics", node.admin));
    let pages = Command::new("curl").args(["-sS", "--noproxy", "*"]).args(urls).output().unwrap();
    let pages = String::from_utf8(pages.stdout).unwrap();
    let words =
        include_str!("../packaging/alerts.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("ridgeline_")).collect();
    assert!(!names.is_empty());
    for name in names {
        let declared = match name.strip_suffix("_total") {
            Some(counter) => format!("# TYPE {counter} counter"),
            None => format!("# TYPE {name} gauge"),
        };
        assert!(pages.contains(&declared), "no node has {name}");
    }
}
