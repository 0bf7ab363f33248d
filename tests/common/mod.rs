//! A cluster of real processes for one test, and ways to drive the `ridgeline` command at it.

#![allow(dead_code, reason = "each test program uses its own part of this")]

#[cfg(unix)]
pub mod cache;
#[cfg(unix)]
pub mod failures;
pub mod middlebox;
mod mount;
pub mod outages;

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use ridgeline_control::{Identity, Purpose, dial};
use ridgeline_overlay::local::{Cluster, Plan};
use ridgeline_proof::KeyId;
use ridgeline_registry_client::{Change, ChangeId, Reply, Request};
use serde_json::Value;
use tempfile::TempDir;

#[allow(unused_imports, reason = "each test program uses its own part of this")]
pub use self::mount::{Mount, run};

pub const BINARY: &str = env!("CARGO_BIN_EXE_ridgeline");

/// A running [`Cluster`] with the publisher `studio`, and a scratch folder.
pub struct Overlay {
    cluster: Cluster,
    scratch: TempDir,
    /// The first key of `studio`.
    pub key: KeyId,
}

impl Overlay {
    /// The leader's reply to a change of the operator's that is no signed order.
    pub fn send_unsigned(&self, change: Change) -> Reply {
        let root = Identity::operator(self.config().root_key().unwrap());
        let request = Request::Change(ChangeId(ridgeline_proof::random_bytes()), change);
        let mut replica = self.config().registries[0];
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            loop {
                let mut link = dial(&root, replica, Purpose::Registry).await.unwrap();
                link.send(&request).await.unwrap();
                match Reply::receive(&mut link).await.unwrap() {
                    Reply::Elsewhere(Some(leader)) => replica = leader,
                    reply => return reply,
                }
            }
        })
    }

    /// The default cluster.
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    /// The default cluster, as changed by `shape`.
    pub fn start_with(shape: impl FnOnce(&mut Plan)) -> Self {
        // Each cluster holds a socket for each node, and many run at once.
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let scratch = tempfile::tempdir().unwrap();
        let mut plan = Plan::new(BINARY, scratch.path().join("cluster"));
        shape(&mut plan);
        let cluster = Cluster::start(plan).unwrap();
        let key = cluster.add_publisher("studio").unwrap();
        Self { cluster, scratch, key }
    }

    /// A path in the scratch folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Runs the command in the scratch folder, with `--json`.
    pub fn ridgeline(&self, arguments: &[&str]) -> Outcome {
        Outcome::of(self.command().current_dir(self.scratch.path()).args(arguments))
    }

    /// Like [`Overlay::ridgeline`], for arguments that are separated by spaces.
    pub fn line(&self, words: &str) -> Outcome {
        self.ridgeline(&words.split(' ').collect::<Vec<_>>())
    }

    /// Revokes the first key of `studio`.
    #[track_caller]
    pub fn revoke_key(&self) {
        self.ridgeline(&["key", "revoke", &self.key.to_string()]).succeeds();
    }

    /// Starts a node again, killing it first if it runs, and waits until it is healthy.
    pub fn revive(&mut self, id: &str) {
        self.restart(id).unwrap();
        self.wait_until_healthy(id).unwrap();
    }

    /// Kills a node and deletes its state.
    pub fn wipe(&mut self, id: &str) {
        self.kill(id).unwrap();
        std::fs::remove_dir_all(&self.node(id).unwrap().data_dir).unwrap();
    }

    /// Waits until exactly one of these registry replicas says that it leads.
    pub fn leader(&self, replicas: &[&'static str]) -> &'static str {
        let mut leaders = Vec::new();
        eventually("one replica leads", || {
            leaders.clear();
            for id in replicas {
                // One that has just started may be slow to answer.
                let Ok(page) = self.metrics(id) else { return false };
                if page.sum("registry_leader") == 1.0 {
                    leaders.push(*id);
                }
            }
            leaders.len() == 1
        });
        leaders[0]
    }

    /// Waits until these origins' copies of the log end where the leader's does.
    pub fn wait_for_copies(&self, replicas: &[&'static str], origins: &[&str]) {
        let metric = |id, name| self.metrics(id).unwrap().sum(name);
        eventually("the copies have the whole log", || {
            let last = metric(self.leader(replicas), "registry_sequence");
            origins.iter().all(|id| metric(id, "log_copy_last_entry") == last)
        });
    }

    /// Issues a node with these options of `overlay add`, starts it and waits until it is healthy.
    pub fn add_node(&mut self, id: &str, options: &str) {
        self.add_node_at(id, "127.0.0.1", options);
    }

    /// The same, on another loopback address.
    pub fn add_node_at(&mut self, id: &str, host: &str, options: &str) {
        let place = format!("--host {host} --port {}", self.claim_ports().unwrap());
        let mut issued = self.line(&format!("overlay add {id} {options} {place}")).succeeds();
        self.adopt(&serde_json::from_value(issued["member"].take()).unwrap()).unwrap();
        self.wait_until_healthy(id).unwrap();
    }

    /// Publishes these bytes as a file.
    pub fn publish(&self, name: &str, bytes: &[u8]) {
        self.publish_with(name, bytes, &[]);
    }

    /// The same for a name that `retire --now` has deleted.
    pub fn publish_purged(&self, name: &str, bytes: &[u8]) {
        self.publish_with(name, bytes, &["--revive"]);
    }

    fn publish_with(&self, name: &str, bytes: &[u8], options: &[&str]) {
        let file = tempfile::NamedTempFile::new_in(self.scratch.path()).unwrap();
        std::fs::write(&file, bytes).unwrap();
        self.ridgeline(&[&["publish", text(file.path()), name], options].concat()).succeeds();
    }

    /// Downloads a file with these further options. A failure gives the exit code.
    pub fn get(&self, name: &str, options: &[&str]) -> Result<Vec<u8>, i32> {
        let folder = tempfile::tempdir_in(self.scratch.path()).unwrap();
        let file = folder.path().join("download");
        let outcome = self.ridgeline(&[&["get", name, "-o", text(&file)], options].concat());
        if outcome.code != 0 {
            eprintln!("get {name}: {}", outcome.stderr);
            assert!(!file.exists(), "a failed get left a file that looks complete");
            return Err(outcome.code);
        }
        Ok(std::fs::read(file).unwrap())
    }

    /// Fetches a percent-encoded path from an edge with curl: the status and the body.
    pub fn curl(&self, edge: &str, path: &str, options: &[&str]) -> (u16, Vec<u8>) {
        let url = format!("http://{}{path}", self.node(edge).unwrap().http.unwrap());
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--noproxy", "*", "-m", "60", "-w", "%{http_code}", &url]).args(options);
        let output = curl.output().expect("curl is installed");
        assert!(output.status.success(), "curl {url}: {}", String::from_utf8_lossy(&output.stderr));
        let mut body = output.stdout;
        let status = body.split_off(body.len() - 3);
        (str::from_utf8(&status).unwrap().parse().unwrap(), body)
    }
}

impl Deref for Overlay {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Overlay {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for Overlay {
    /// A failed test shows the end of each node's log, since the folder is about to go.
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| std::thread::panicking()) {
            let log = self.path(&format!("cluster/logs/{}.log", node.id));
            let log = std::fs::read_to_string(log).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {}\n{}", node.id, lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}

/// How a command ended.
#[derive(Debug)]
pub struct Outcome {
    pub code: i32,
    pub json: Value,
    pub stderr: String,
}

impl Outcome {
    /// Runs a command with `--json`, and checks that stdout holds exactly one object.
    pub fn of(command: &mut Command) -> Self {
        let output = command.arg("--json").output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        assert!(json.is_object(), "{command:?} printed no single object: {output:?}");
        Self {
            code: output
                .status
                .code()
                .unwrap_or_else(|| panic!("{command:?} was killed: {}", output.status)),
            json,
            stderr,
        }
    }

    #[track_caller]
    pub fn succeeds(self) -> Value {
        assert_eq!(self.code, 0, "{}", self.stderr);
        self.json
    }

    /// Gives the error's text.
    #[track_caller]
    pub fn fails_with(self, code: i32) -> String {
        assert_eq!(self.code, code, "{}", self.stderr);
        self.stderr
    }
}

/// Bytes that do not compress, the same for the same seed.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

/// Waits up to a minute for a condition.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A path as an argument.
pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}
