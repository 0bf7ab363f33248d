//! The shipped alert rules, unchanged, in a real Prometheus.

use std::process::{Command, Stdio};

use serde_json::Value;

use super::{Running, kill_the_followers, small_overlay};
use crate::common::{Overlay, eventually};

pub(super) struct Prometheus {
    _processes: [Running; 2],
    port: u16,
}

impl Prometheus {
    /// Returns once it has read every node, and no alert is firing or pending.
    pub(super) fn start(overlay: &mut Overlay) -> Self {
        let (watcher, url) = overlay.start_watcher();
        let config = serde_json::json!({
            "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/packaging/alerts.yml")],
            "scrape_configs": [{
                "job_name": "ridgeline",
                "scrape_interval": "2s",
                "http_sd_configs": [{"url": url + "targets.json", "refresh_interval": "2s"}],
            }],
        });
        std::fs::write(overlay.path("prometheus.yml"), config.to_string()).unwrap();
        let port = overlay.claim_ports().unwrap();
        let process = Command::new("prometheus")
            .current_dir(overlay.path(""))
            .args([
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=series",
                "--log.level=error",
            ])
            .arg(format!("--web.listen-address=127.0.0.1:{port}"))
            .stdout(Stdio::null())
            .spawn()
            .expect("prometheus is installed");
        let prometheus = Self { _processes: [Running(process), watcher], port };
        let all_up = format!("sum(up) == {} unless on() ALERTS", overlay.nodes().len());
        eventually("every node is read, and nothing is wrong", || prometheus.finds(&all_up));
        prometheus
    }

    pub(super) fn finds(&self, query: &str) -> bool {
        self.value(query).is_some()
    }

    /// That of the first series which a query finds.
    pub(super) fn value(&self, query: &str) -> Option<f64> {
        let url = format!("http://127.0.0.1:{}/api/v1/query", self.port);
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", &url, "--data-urlencode", &format!("query={query}")]);
        let answer: Value =
            serde_json::from_slice(&curl.output().unwrap().stdout).unwrap_or_default();
        answer["data"]["result"][0]["value"][1].as_str()?.parse().ok()
    }

    fn fires(&self, alert: &str) -> bool {
        self.finds(&format!(r#"ALERTS{{alertname="Ridgeline{alert}", alertstate="firing"}}"#))
    }
}

#[test]
fn a_lost_majority_pages_until_it_is_back() {
    let mut overlay = small_overlay();
    let prometheus = Prometheus::start(&mut overlay);
    let dead = kill_the_followers(&mut overlay);
    let alerts = ["NoLeader", "FewWitnesses", "NoEdgeServes"];
    alerts[..2].iter().for_each(|alert| eventually(alert, || prometheus.fires(alert)));
    assert!(!prometheus.fires("OnlyCachedFiles") && !prometheus.fires("NoEdgeServes"));
    overlay.kill("origin-0").unwrap();
    eventually("delivery stops", || prometheus.fires("NoEdgeServes"));
    dead.iter().for_each(|replica| overlay.restart(replica).unwrap());
    overlay.restart("origin-0").unwrap();
    eventually("the alerts end", || !alerts.iter().any(|alert| prometheus.fires(alert)));
}

#[test]
fn dead_origins_page_for_the_cause_and_for_the_failed_requests() {
    let mut overlay = small_overlay();
    let prometheus = Prometheus::start(&mut overlay);
    overlay.kill("origin-0").unwrap();
    eventually("both alerts fire", || {
        assert_eq!(overlay.curl("edge-0", "/studio/cold", &[]).0, 503);
        prometheus.fires("OnlyCachedFiles") && prometheus.fires("RequestsFailing")
    });
    assert!(!prometheus.fires("NoLeader") && !prometheus.fires("NoEdgeServes"));
}

#[test]
fn a_drained_edge_does_not_hide_that_no_other_serves() {
    let mut overlay = small_overlay();
    overlay.add_node("edge-1", "--role edge --region region-0");
    let prometheus = Prometheus::start(&mut overlay);
    overlay.line("overlay drain edge-0").succeeds();
    overlay.kill("edge-1").unwrap();
    eventually("it pages", || prometheus.fires("NoEdgeServes"));
    overlay.line("overlay resume edge-0").succeeds();
    eventually("the alert ends", || !prometheus.fires("NoEdgeServes"));
}

#[test]
fn every_query_of_the_dashboard_finds_a_number_while_players_download() {
    let mut overlay = Overlay::start_with(|it| (it.registries, it.origins, it.cores) = (1, 1, 1));
    // Long enough to give a rate, and too short for a client on loopback to turn to TCP.
    overlay.publish("/studio/patch", &crate::common::noise(1, 1_900_000));
    let prometheus = Prometheus::start(&mut overlay);
    let dashboard = include_str!("../../../packaging/ridgeline-grafana.json");
    let dashboard = dashboard.replace("$region", ".*").replace("$__rate_interval", "1m");
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let mut queries =
        Vec::from_iter(targets.map(|it| format!("({}) >= 0", it["expr"].as_str().unwrap())));
    for histogram in ["first_byte_seconds", "rate_bytes_per_second"] {
        let counts = format!("ridgeline_serve_{histogram}_count");
        queries.push(format!("count(sum by (transport) ({counts}) > 0) == 3"));
        queries.push(format!("sum({counts}{{role!=\"edge\"}}) == 0"));
    }
    for query in queries {
        eventually(&query, || {
            overlay.curl("edge-0", "/studio/patch", &[]);
            for via in ["direct", "tcp"] {
                overlay.get("/studio/patch", &["--via", via, "--edge", "edge-0"]).unwrap();
            }
            prometheus.finds(&query)
        });
    }
}
