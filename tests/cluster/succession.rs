//! A node's next process takes over from the running one.

use std::io;
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgeline_proof::limits::REVOCATION_WINDOW;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::common::{BINARY, Overlay, eventually, noise};

/// `ridgeline node --supervise`. Its nodes end with it.
struct Supervisor(Child);

impl Supervisor {
    fn of(overlay: &mut Overlay, id: &str) -> Self {
        overlay.kill(id).unwrap();
        let log = std::fs::File::create(overlay.path(&format!("cluster/logs/{id}.log"))).unwrap();
        let mut command = node(overlay, id, &["--supervise"]);
        let supervisor = Self(command.stdin(Stdio::null()).stderr(log).spawn().unwrap());
        let admin = format!("http://{}/healthz", overlay.node(id).unwrap().admin);
        let health = || Command::new("curl").args(["-fs", &admin]).output().unwrap();
        eventually("it is healthy", || health().status.success());
        supervisor
    }

    /// Restarts the node, and waits until `count` of its processes have started in all.
    fn restart(&self, overlay: &Overlay, id: &str, count: usize) {
        kill_process(Pid::from_child(&self.0), Signal::USR2).unwrap();
        eventually("the next process runs", || logged(overlay, id, "has started") == count);
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn logged(overlay: &Overlay, id: &str, words: &str) -> usize {
    let log = std::fs::read_to_string(overlay.path(&format!("cluster/logs/{id}.log")));
    log.unwrap().matches(words).count()
}

fn lone_edge(bytes: &[u8]) -> (Overlay, Supervisor, SocketAddr) {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    overlay.publish("/studio/small", b"small");
    overlay.publish("/studio/large", bytes);
    let supervisor = Supervisor::of(&mut overlay, "edge-0");
    eventually("it serves", || overlay.curl("edge-0", "/studio/large", &[]).0 == 200);
    let address = overlay.node("edge-0").unwrap().http.unwrap();
    (overlay, supervisor, address)
}

/// Gets a file at 40 kB/s for as long as `is_slow` holds. Tells `begun` of the first bytes.
pub async fn download(
    edge: SocketAddr,
    name: &str,
    is_slow: watch::Receiver<bool>,
    begun: impl FnOnce(),
) -> io::Result<Vec<u8>> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(32 << 10)?;
    let mut stream = socket.connect(edge).await?;
    let request = format!("GET {name} HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let (mut response, mut begun) = (Vec::new(), Some(begun));
    while (&mut stream).take(8000).read_to_end(&mut response).await? > 0 {
        begun.take().into_iter().for_each(|begun| begun());
        if *is_slow.borrow() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    let head = response.windows(4).position(|it| it == b"\r\n\r\n");
    let head = head.filter(|_| response.starts_with(b"HTTP/1.1 200"));
    let refusal = || io::Error::other(String::from_utf8_lossy(&response).into_owned());
    Ok(response[head.ok_or_else(refusal)? + 4..].to_vec())
}

#[test]
fn restarting_a_lone_edge_fails_no_slow_download_and_refuses_no_connection() {
    let players = std::env::var("SLOW_PLAYERS").map_or(100, |count| count.parse().unwrap());
    let bytes = Arc::new(noise(1, 3_000_000));
    let ((overlay, supervisor, edge), runtime) = (lone_edge(&bytes), Runtime::new().unwrap());
    let ((slow, is_slow), (begun, beginnings)) = (watch::channel(true), std::sync::mpsc::channel());
    let play = |_| {
        let (bytes, is_slow, begun) = (bytes.clone(), is_slow.clone(), begun.clone());
        let got = download(edge, "/studio/large", is_slow, move || _ = begun.send(()));
        runtime.spawn(async move { got.await.map(|got| (got.len(), bytes.starts_with(&got))) })
    };
    let downloads: Vec<_> = (0..players).map(play).collect();
    (0..players).for_each(|_| beginnings.recv_timeout(Duration::from_secs(60)).unwrap());
    let newcomers = runtime.spawn(async move {
        while *is_slow.borrow() {
            let got = download(edge, "/studio/small", watch::channel(false).1, || {}).await;
            assert_eq!(got.unwrap(), b"small");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });

    for count in [2, 3] {
        supervisor.restart(&overlay, "edge-0", count);
        let name = format!("/studio/{count}");
        overlay.publish(&name, b"new");
        assert_eq!(overlay.get(&name, &[]).unwrap(), b"new");
    }
    eventually("the second process has ended", || logged(&overlay, "edge-0", "has stopped") == 1);
    assert!(downloads.iter().all(|download| !download.is_finished()));
    slow.send_replace(false);
    runtime.block_on(newcomers).unwrap();
    let outcomes = downloads.into_iter().map(|download| runtime.block_on(download).unwrap());
    let failed: Vec<_> =
        outcomes.filter(|it| it.as_ref().ok() != Some(&(bytes.len(), true))).collect();
    assert!(failed.is_empty(), "{} failed: {:?}", failed.len(), &failed[..failed.len().min(20)]);
    eventually("the first has too", || logged(&overlay, "edge-0", "has stopped") == 2);
}

#[test]
fn a_revocation_ends_the_downloads_of_a_process_that_has_handed_over() {
    assert_ends_a_download_after_a_hand_over(Overlay::revoke_key);
}

#[test]
fn a_retire_ends_the_downloads_of_a_process_that_has_handed_over() {
    assert_ends_a_download_after_a_hand_over(|it| _ = it.line("retire /studio/large").succeeds());
}

fn assert_ends_a_download_after_a_hand_over(withdraw: impl FnOnce(&Overlay)) {
    let ((overlay, supervisor, edge), runtime) =
        (lone_edge(&noise(1, 3_000_000)), Runtime::new().unwrap());
    let ((_slow, is_slow), (begun, beginning)) = (watch::channel(true), std::sync::mpsc::channel());
    let download =
        runtime.spawn(download(edge, "/studio/large", is_slow, move || _ = begun.send(())));
    beginning.recv().unwrap();
    supervisor.restart(&overlay, "edge-0", 2);
    assert!(!download.is_finished());
    withdraw(&overlay);
    let revoked = Instant::now();
    assert!(runtime.block_on(download).unwrap().is_err());
    assert!(revoked.elapsed() < REVOCATION_WINDOW);
}

#[test]
fn a_process_that_has_left_its_folder_answers_for_new_names_and_outlasts_them() {
    let bytes = noise(1, 3_000_000);
    let ((overlay, supervisor, edge), runtime) = (lone_edge(&bytes), Runtime::new().unwrap());
    let ((slow, is_slow), (begun, beginning)) = (watch::channel(true), std::sync::mpsc::channel());
    let download =
        runtime.spawn(download(edge, "/studio/large", is_slow, move || _ = begun.send(())));
    beginning.recv().unwrap();
    // It is accepted by the first process, and says nothing until that one has handed over.
    let mut early = std::net::TcpStream::connect(edge).unwrap();
    supervisor.restart(&overlay, "edge-0", 2);
    overlay.publish("/studio/new", b"new");
    io::Write::write_all(&mut early, b"GET /studio/new HTTP/1.0\r\n\r\n").unwrap();
    let response = io::read_to_string(early).unwrap();
    assert!(response.starts_with("HTTP/1.0 200") && response.ends_with("new"), "{response}");

    std::thread::sleep(REVOCATION_WINDOW);
    slow.send_replace(false);
    assert!(runtime.block_on(download).unwrap().unwrap() == bytes);
}

#[test]
fn a_process_that_has_left_its_folder_outlasts_a_large_publish() {
    let bytes = noise(1, 24_000_000);
    let ((overlay, supervisor, edge), runtime) = (lone_edge(&bytes), Runtime::new().unwrap());
    // Long names make over 32 MiB of entries out of few files.
    let folder = overlay.path("build").join(vec!["x".repeat(240); 3].join("/"));
    std::fs::create_dir_all(&folder).unwrap();
    for number in 0..32_000 {
        std::fs::write(folder.join(format!("{number:x>240}")), "").unwrap();
    }
    let ((slow, is_slow), (begun, beginning)) = (watch::channel(true), std::sync::mpsc::channel());
    let download =
        runtime.spawn(download(edge, "/studio/large", is_slow, move || _ = begun.send(())));
    beginning.recv().unwrap();
    supervisor.restart(&overlay, "edge-0", 2);
    overlay.line("publish build /studio/game").succeeds();
    eventually("the edge has it", || overlay.curl("edge-0", "/studio/game", &["-r0-0"]).0 == 206);
    std::thread::sleep(REVOCATION_WINDOW);
    slow.send_replace(false);
    let finished = runtime.block_on(async { timeout(REVOCATION_WINDOW, download).await });
    let is_whole = matches!(finished, Ok(Ok(Ok(got))) if got == bytes);
    assert!(is_whole, "a large publish ended the responses of a hand-over");
}

#[test]
fn a_restart_that_is_asked_for_during_another_waits_for_it() {
    let (mut overlay, mut supervisor, _) = lone_edge(b"large");
    // The next process then waits for a lease.
    overlay.kill("core-0").unwrap();
    let restart = || kill_process(Pid::from_child(&supervisor.0), Signal::USR2).unwrap();
    restart();
    eventually("it has the folder", || logged(&overlay, "edge-0", "serve.workers=") == 2);
    restart();
    std::thread::sleep(Duration::from_secs(1));
    overlay.restart("core-0").unwrap();
    eventually("both restarts are made", || {
        assert_eq!(supervisor.0.try_wait().unwrap(), None, "the node has ended");
        logged(&overlay, "edge-0", "has started") == 3
    });
    eventually("it serves", || overlay.curl("edge-0", "/studio/small", &[]).0 == 200);
}

#[test]
fn a_next_process_that_hangs_is_ended_and_the_node_serves_on() {
    let (mut overlay, supervisor, _) = lone_edge(b"large");
    let children = || {
        let listing = format!("/proc/{0}/task/{0}/children", supervisor.0.id());
        let listing = std::fs::read_to_string(listing).unwrap();
        Vec::from_iter(listing.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)))
    };
    let first = children();
    // The next process then waits for a lease.
    overlay.kill("core-0").unwrap();
    kill_process(Pid::from_child(&supervisor.0), Signal::USR2).unwrap();
    eventually("it has the folder", || logged(&overlay, "edge-0", "serve.workers=") == 2);
    let next = children().into_iter().find(|child| !first.contains(child)).unwrap();
    kill_process(next, Signal::STOP).unwrap();
    overlay.restart("core-0").unwrap();

    std::thread::sleep(Duration::from_secs(30));
    eventually("one of the two has ended", || children().len() == 1);
    let left = children();
    if left != first {
        kill_process(next, Signal::KILL).unwrap();
    }
    assert_eq!(left, first, "the process that works is the one that has ended");
    eventually("it has started again", || logged(&overlay, "edge-0", "has started") == 2);
    overlay.publish("/studio/new", b"new");
    assert_eq!(overlay.get("/studio/new", &[]).unwrap(), b"new");
}

#[test]
fn a_next_process_that_spins_is_ended() {
    const SPIN: &str = r#"use Socket; socket(S, AF_UNIX, SOCK_STREAM, 0);
        connect(S, pack_sockaddr_un("\0$ARGV[0]")) or die; syswrite(S, "\0" x 8);
        while (1) { $until = (times)[0] + 0.1; 1 while (times)[0] < $until; sleep 1 }"#;
    let (overlay, _supervisor, _) = lone_edge(b"large");
    let door = std::fs::read_to_string(overlay.node("edge-0").unwrap().data_dir.join("door"));
    let mut next =
        Supervisor(Command::new("perl").args(["-e", SPIN, &door.unwrap()]).spawn().unwrap());
    std::thread::sleep(ridgeline_node::TAKE_OVER_TIME_MAX + Duration::from_secs(10));
    let has_ended = next.0.try_wait().unwrap().is_some();
    assert!(has_ended, "a successor that spins is waited for");
}

#[test]
fn a_core_stops_before_its_next_process_starts_and_a_bad_file_restarts_nothing() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    let mut supervisor = Supervisor::of(&mut overlay, "core-0");
    supervisor.restart(&overlay, "core-0", 2);
    assert_eq!(logged(&overlay, "core-0", "no longer serving"), 1);
    // It stays until it hears that the next has started.
    eventually("the first has ended", || logged(&overlay, "core-0", "has stopped") == 1);

    std::fs::write(overlay.path("cluster/nodes/core-0/node.toml"), "nonsense").unwrap();
    supervisor.restart(&overlay, "core-0", 2);
    eventually("it declines", || logged(&overlay, "core-0", "not restarting") == 1);
    overlay.publish("/studio/new", b"new");
    assert_eq!(overlay.get("/studio/new", &[]).unwrap(), b"new");

    kill_process(Pid::from_child(&supervisor.0), Signal::TERM).unwrap();
    assert!(supervisor.0.wait().unwrap().success());
}

fn node(overlay: &Overlay, id: &str, options: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("node").arg(overlay.operator().node_file(&id.parse().unwrap())).args(options);
    command
}

#[test]
fn a_node_of_any_role_outlives_a_next_process_that_fails_with_the_folder() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    for id in ["registry-0", "origin-0", "core-0", "edge-0"] {
        let mut supervisor = Supervisor::of(&mut overlay, id);
        let path = overlay.operator().node_file(&id.parse().unwrap());
        let good = std::fs::read_to_string(&path).unwrap();
        // `--check` cannot know that the admin port is in use there.
        let port = overlay.node(id).unwrap().admin.port();
        let _taken = std::net::TcpListener::bind(("127.0.0.2", port)).unwrap();
        std::fs::write(&path, good.replace("[node]", "[node]\nadmin_bind = '127.0.0.2'")).unwrap();
        supervisor.restart(&overlay, id, 2);
        assert_eq!(logged(&overlay, id, "cannot listen on 127.0.0.2"), 1);
        let name = format!("/studio/{id}");
        overlay.publish(&name, b"new");
        assert_eq!(overlay.get(&name, &[]).unwrap(), b"new");

        std::fs::write(&path, good).unwrap();
        supervisor.restart(&overlay, id, 3);
        assert_eq!(logged(&overlay, id, "starts again"), 1);
        assert_eq!(supervisor.0.try_wait().unwrap(), None);
        drop(supervisor);
        eventually("its processes have ended", || logged(&overlay, id, "has stopped") == 2);
        overlay.restart(id).unwrap();
    }
}

#[test]
fn settings_that_cannot_work_on_this_host_leave_the_running_process_alone() {
    let mut overlay = Overlay::start_with(|plan| plan.registries = 1);
    for id in ["registry-0", "origin-0", "core-0", "edge-0"] {
        let path = overlay.path(&format!("cluster/nodes/{id}/node.toml"));
        let mut settings: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        // No host has this address.
        settings["node"].as_table_mut().unwrap().insert("admin_bind".into(), "192.0.2.77".into());
        std::fs::write(path, settings.to_string()).unwrap();
        let next = node(&overlay, id, &["--take-over", "--until-stdin-closes"]).output().unwrap();
        let said = String::from_utf8_lossy(&next.stderr);
        assert!(!next.status.success() && said.contains("192.0.2.77"), "{said}");
        assert_eq!(logged(&overlay, id, "has started"), 1);
        assert!(said.contains("the running process stays as it is"), "{said}");
    }
    overlay.publish("/studio/a", b"a");
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
    assert!(overlay.reap().is_empty());
}

#[test]
fn take_overs_that_begin_at_once_are_made_in_turn() {
    let (overlay, _supervisor, _) = lone_edge(b"large");
    let start = |_| {
        let mut command = node(&overlay, "edge-0", &["--take-over", "--until-stdin-closes"]);
        Supervisor(command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
    };
    let mut processes: Vec<_> = (0..4).map(start).collect();
    eventually("one is left", || {
        let ended: Vec<_> =
            processes.iter_mut().filter_map(|it| it.0.try_wait().unwrap()).collect();
        assert!(ended.iter().all(|status| status.success()), "{ended:?}");
        ended.len() == 3
    });
    assert_eq!(overlay.curl("edge-0", "/studio/small", &[]).0, 200);
}

#[test]
fn a_stranger_who_binds_the_last_door_keeps_no_node_from_starting() {
    let (mut overlay, supervisor, _) = lone_edge(b"large");
    let name = std::fs::read(overlay.node("edge-0").unwrap().data_dir.join("door")).unwrap();
    drop(supervisor);
    eventually("it has ended", || overlay.metrics("edge-0").is_err());
    let _stranger =
        UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    let supervisor = Supervisor::of(&mut overlay, "edge-0");
    supervisor.restart(&overlay, "edge-0", 2);
}
