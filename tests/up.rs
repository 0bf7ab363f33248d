//! `ridgeline up`, `node` and `status`, driven as a script would drive them.

mod common;

use std::path::Path;
use std::process::{Child, Command, Stdio};

use common::{BINARY, Outcome, eventually, noise, text};
use ridgeline_config::{ClusterFile, ClusterNode};
use ridgeline_watch::probe::{self, Health};
use rustix::process::{Pid, Signal, kill_process};

/// A process that ends with the test.
struct Running(Child);

impl Running {
    fn end_with(mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn ridgeline(folder: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(folder).env_remove("RIDGELINE_CONFIG").args(arguments);
    command
}

fn up(folder: &Path) -> (Running, ClusterFile) {
    let running = Running(ridgeline(folder, &["up"]).stdout(Stdio::null()).spawn().unwrap());
    let listed = || ClusterFile::load_beside(&folder.join(".ridgeline/ridgeline.toml"));
    eventually("cluster.json appears", || listed().is_ok());
    let cluster = listed().unwrap();
    assert_eq!(cluster.nodes.len(), 10);
    assert!(!cluster.nodes.iter().any(is_down), "it appeared before the cluster could serve");
    (running, cluster)
}

fn is_down(node: &ClusterNode) -> bool {
    matches!(probe::health(node.admin), Health::Down(_))
}

#[test]
fn a_second_run_reopens_the_data_and_no_node_outlives_either() {
    let folder = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| Outcome::of(&mut ridgeline(folder.path(), arguments));
    let (file, bytes) = (folder.path().join("patch"), noise(1, 100_000));
    std::fs::write(&file, &bytes).unwrap();

    let (first, cluster) = up(folder.path());
    run(&["publisher", "add", "studio"]).succeeds();
    run(&["publish", text(&file), "/studio/patch"]).succeeds();
    assert!(run(&["up"]).fails_with(1).contains("already running"));
    assert_eq!(first.end_with(Signal::TERM), Some(0));
    assert!(cluster.nodes.iter().all(is_down));
    assert!(run(&["up", "--edges", "5"]).fails_with(2).contains("has 2 edge nodes"));
    assert!(run(&["status"]).fails_with(5).contains("no node answers"));

    let (second, cluster) = up(folder.path());
    run(&["get", "/studio/patch", "-o", "copy"]).succeeds();
    assert_eq!(std::fs::read(folder.path().join("copy")).unwrap(), bytes);
    second.end_with(Signal::KILL);
    eventually("the orphans end", || cluster.nodes.iter().all(is_down));
}

#[test]
fn a_dead_node_shows_in_status_until_its_command_starts_it_again() {
    let folder = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| Outcome::of(&mut ridgeline(folder.path(), arguments));
    let (_up, cluster) = up(folder.path());
    let edge = cluster.node("edge-1").unwrap();
    assert!(run(&["node", &edge.command[2]]).fails_with(1).contains("another process is using"));

    kill_process(Pid::from_raw(edge.pid as i32).unwrap(), Signal::KILL).unwrap();
    eventually("the edge is down", || is_down(edge));
    let status = run(&["status"]).succeeds();
    assert_eq!((&status["healthy"], &status["total"]), (&9.into(), &10.into()));
    assert_eq!(status["nodes"][9]["health"], "down");
    run(&["status", "--check"]).fails_with(5);

    std::fs::remove_dir_all(&edge.data_dir).unwrap();
    let mut again = Command::new(&edge.command[0]);
    let again = Running(again.args(&edge.command[1..]).stdin(Stdio::null()).spawn().unwrap());
    eventually("every node is healthy", || run(&["status", "--check"]).code == 0);
    assert_eq!(again.end_with(Signal::TERM), Some(0));
}

/// A new path breaks a replica's seal, as a reboot does.
#[test]
fn a_cluster_with_one_replica_reopens_after_a_reboot() {
    let folder = tempfile::tempdir().unwrap();
    let up = |dir: &str| {
        let mut command = ridgeline(folder.path(), &["up", "--dir", dir]);
        command.args("--registries 1 --origins 1 --cores 1 --edges 1".split(' '));
        let running = Running(command.stdout(Stdio::null()).spawn().unwrap());
        let config = folder.path().join(dir).join("ridgeline.toml");
        eventually("cluster.json appears", || ClusterFile::load_beside(&config).is_ok());
        assert_eq!(running.end_with(Signal::TERM), Some(0));
    };
    up("before");
    std::fs::rename(folder.path().join("before"), folder.path().join("after")).unwrap();
    up("after");
}
