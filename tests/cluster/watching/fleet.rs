//! `overlay apply`, and watchers that follow what it changes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use ridgeline_proof::Member;
use serde_json::Value;

use super::{Running, small_overlay};
use crate::common::{Overlay, eventually};

impl Overlay {
    fn members(&self) -> Vec<Member> {
        self.config().members().unwrap()
    }

    /// The overlay as lines of a layout file.
    pub(crate) fn layout(&self) -> Vec<String> {
        let line = |Member { id, role, region, group, addresses, .. }: Member| {
            let group = group.map(|group| format!(", group = '{group}'")).unwrap_or_default();
            let (host, port) = (addresses.control.ip(), addresses.control.port());
            format!(
                "id = '{id}', role = '{role}', region = '{region}', host = '{host}', port = {port}{group}"
            )
        };
        self.members().into_iter().filter(|member| !member.is_expelled()).map(line).collect()
    }

    pub(crate) fn new_line(&mut self, id: &str, role: &str) -> String {
        let port = self.claim_ports().unwrap();
        format!(
            "id = '{id}', role = '{role}', region = 'region-0', host = '127.0.0.1', port = {port}"
        )
    }

    pub(crate) fn apply(&self, layout: &[String], options: &[&str]) -> crate::common::Outcome {
        let nodes: String = layout.iter().map(|line| format!("{{ {line} }},\n")).collect();
        fs::write(self.path("layout.toml"), format!("nodes = [\n{nodes}]")).unwrap();
        self.ridgeline(&[&["overlay", "apply", "layout.toml"], options].concat())
    }

    pub(crate) fn start_issued(&mut self, id: &str) {
        let member = self.members().into_iter().find(|member| member.id.as_str() == id).unwrap();
        self.adopt(&member).unwrap();
        self.wait_until_healthy(id).unwrap();
    }

    /// Runs `watch` on an exported folder, and gives its URL.
    pub(super) fn start_watcher(&self) -> (Running, String) {
        self.line("overlay export watcher watcher").succeeds();
        start_watch(
            self.command().args(["watch", "--config"]).arg(self.path("watcher/ridgeline.toml")),
        )
    }
}

fn start_watch(watch: &mut Command) -> (Running, String) {
    watch.args(["--json", "--listen", "127.0.0.1:0"]).stdout(Stdio::piped());
    let (mut process, mut line) = (watch.spawn().map(Running).unwrap(), String::new());
    BufReader::new(process.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    let report: Value = serde_json::from_str(&line).unwrap();
    (process, report["url"].as_str().unwrap().to_owned())
}

fn fetch(url: &str) -> (String, String) {
    let output =
        Command::new("curl").args(["-s", "--noproxy", "*", "-w", "%{http_code}", url]).output();
    let mut body = String::from_utf8(output.unwrap().stdout).unwrap();
    (body.split_off(body.len() - 3), body)
}

fn count(report: &Value, list: &str) -> usize {
    report[list].as_array().unwrap().len()
}

#[test]
fn the_origins_of_a_removed_group_are_not_missed_and_apply_expels_them() {
    const EAST: [&str; 2] = ["origin-a", "origin-b"];
    let mut overlay = Overlay::start_with(|plan| (plan.cores, plan.edges) = (1, 1));
    let layout = overlay.layout();
    EAST.iter().for_each(|id| overlay.add_node(id, "--role origin --region region-0 --group east"));
    let steps = |overlay: &Overlay| count(&overlay.apply(&layout, &[]).succeeds(), "steps");
    assert_eq!(steps(&overlay), 0, "a restore may have lost its publishers");
    overlay.line("publisher add indie --group east").succeeds();
    overlay.publish("/indie/game", b"game");
    assert_eq!(steps(&overlay), 0, "it is in use");
    overlay.line("publisher set indie --drain-group east=main").succeeds();
    assert_eq!(steps(&overlay), 0, "it is being emptied");
    eventually("it is removed", || {
        overlay.line("publisher set indie --remove-group east").code == 0
    });

    EAST.iter().for_each(|id| overlay.kill(id).unwrap());
    eventually("the core has lost them", || {
        overlay.metrics("core-0").unwrap().sum("relay_lost_parents") >= 2.0
            && overlay.metrics("core-0").unwrap().sum("relay_lost_groups") == 0.0
    });
    eventually("players lack nothing", || {
        overlay.line("status").succeeds()["delivery"]["state"] == "served"
    });

    let settings = fs::read(overlay.config_path()).unwrap();
    overlay.take_the_root_key_offline();
    assert_eq!(steps(&overlay), 0, "nothing shows that it is removed");
    fs::write(overlay.config_path(), settings).unwrap();
    eventually("both are expelled", || {
        overlay.apply(&layout, &["--yes"]).succeeds();
        overlay.layout() == layout
    });
    assert_eq!(overlay.get("/indie/game", &[]).unwrap(), b"game");
}

#[test]
fn apply_shows_its_plan_and_replaces_origins_one_at_a_time() {
    let mut overlay = small_overlay();
    let mut layout = overlay.layout();
    assert_eq!(count(&overlay.apply(&layout, &["--yes"]).succeeds(), "steps"), 0);
    layout.retain(|line| !line.contains("origin-0"));
    layout.extend(["origin-a", "origin-b"].map(|id| overlay.new_line(id, "origin")));

    let before = overlay.members();
    assert!(
        overlay.apply(&layout, &[]).succeeds()["steps"][0].to_string().contains("add origin-a")
    );
    assert_eq!(overlay.members(), before, "a plan changes nothing");
    for id in ["origin-a", "origin-b"] {
        eventually("it is issued", || {
            overlay.apply(&layout, &["--yes"]).succeeds();
            overlay.members().iter().any(|member| member.id.as_str() == id)
        });
        let again = overlay.apply(&layout, &["--yes"]).succeeds();
        assert_eq!(count(&again, "steps"), 0, "{id} has no data yet: {again}");
        assert!(overlay.layout().concat().contains("origin-0"));
        overlay.start_issued(id);
    }
    eventually("nothing is left", || {
        count(&overlay.apply(&layout, &["--yes"]).succeeds(), "later") == 0
    });
    assert_eq!(overlay.layout().len(), layout.len());
    overlay.kill("origin-0").unwrap();
    assert_eq!(overlay.curl("edge-0", "/studio/cold", &[]).0, 200);

    layout[0] = layout[0].replace("region-0", "elsewhere");
    assert!(overlay.apply(&layout, &["--yes"]).fails_with(1).contains("the region of"));
}

#[test]
fn watchers_learn_of_a_new_edge_and_drop_a_drained_one() {
    let mut overlay = small_overlay();
    let (_watcher, url) = overlay.start_watcher();
    let listed = |page: &str, id: &str| fetch(&format!("{url}{page}")).1.contains(id);
    let mut layout = overlay.layout();
    layout.push(overlay.new_line("edge-new", "edge"));
    overlay.apply(&layout, &["--yes"]).succeeds();
    overlay.start_issued("edge-new");
    eventually("it is listed", || {
        listed("targets.json", "edge-new") && listed("edges.json", "edge-new")
    });
    let status = "status --check --config watcher/ridgeline.toml";
    eventually("status knows it", || overlay.line(status).json.to_string().contains("edge-new"));

    overlay.line("overlay drain edge-0").succeeds();
    let healthz = format!("http://{}/healthz", overlay.node("edge-0").unwrap().admin);
    eventually("it fails its health check", || fetch(&healthz).0 == "503");
    eventually("it is out of service", || !listed("edges.json", "edge-0"));
    assert!(listed("targets.json", "edge-0"));
    overlay.line(status).succeeds();
    overlay.kill("edge-0").unwrap();
    overlay.line(status).succeeds();

    layout.retain(|line| !line.contains("edge-0"));
    overlay.apply(&layout, &["--yes"]).succeeds();
    eventually("it is forgotten", || !listed("targets.json", "edge-0"));
}

#[test]
fn a_watcher_that_reaches_no_edge_takes_an_expulsion_from_its_folder() {
    let mut overlay = small_overlay();
    let (_watcher, url) = overlay.start_watcher();
    let listed = |id: &str| fetch(&format!("{url}targets.json")).1.contains(id);
    overlay.add_node("core-new", "--role core --region region-0");
    eventually("it has heard from the edge", || listed("core-new"));
    overlay.kill("edge-0").unwrap();
    overlay.line("overlay expel edge-0 --force").succeeds();
    overlay.line("overlay export watcher watcher").succeeds();
    eventually("it is forgotten", || !listed("edge-0"));
}

#[test]
fn a_watcher_learns_of_the_expulsion_of_the_edge_that_it_asks() {
    let mut overlay = small_overlay();
    let (_watcher, url) = overlay.start_watcher();
    let listed = |id: &str| fetch(&format!("{url}targets.json")).1.contains(id);
    overlay.add_node("edge-new", "--role edge --region region-0");
    eventually("it has heard from the edge", || listed("edge-new"));
    overlay.line("overlay expel edge-0 --force").succeeds();
    eventually("it is forgotten", || !listed("edge-0"));
}
