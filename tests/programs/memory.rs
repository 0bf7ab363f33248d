//! An edge with default settings stays within its host's memory.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use socket2::{Domain, Socket, Type};

use crate::common::{BINARY, Overlay, eventually, noise};
use crate::overlay;

const HOST_MIB: u64 = 320;
const FILE_MIB: usize = 200;

/// A process of `edge-0` that is shown a host of [`HOST_MIB`].
struct Edge(Child);

impl Edge {
    fn start(overlay: &Overlay) -> Self {
        let file = overlay.operator().node_file(&"edge-0".parse().unwrap());
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", r#"mount --bind "$0" /proc/meminfo && exec "$@""#]);
        command.arg(overlay.path("meminfo")).args([BINARY, "node"]).arg(file);
        command.args(["--take-over", "--until-stdin-closes", "--say-started"]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.take().unwrap().read_exact(&mut [0]).expect("this test needs root");
        Self(child)
    }

    /// The memory that cannot be reclaimed from it.
    fn mib(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with("RssAnon")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    }
}

impl Drop for Edge {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// An overlay whose edge has a full cache.
fn start() -> (Overlay, Edge) {
    let mut overlay = overlay();
    overlay.publish("/studio/big", &noise(1, FILE_MIB << 20));
    overlay.kill("edge-0").unwrap();
    let file = overlay.operator().node_file(&"edge-0".parse().unwrap());
    let settings = std::fs::read_to_string(&file).unwrap();
    let others = settings.split_inclusive('\n').filter(|line| !line.starts_with("memory_mib"));
    std::fs::write(file, String::from_iter(others)).unwrap();
    std::fs::write(overlay.path("meminfo"), format!("MemTotal: {} kB\n", HOST_MIB << 10)).unwrap();
    let edge = Edge::start(&overlay);
    fill_cache(&overlay, &edge);
    (overlay, edge)
}

fn fill_cache(overlay: &Overlay, edge: &Edge) {
    eventually("the cache is full", || {
        overlay.curl("edge-0", "/studio/big", &["-o", "/dev/null"]);
        edge.mib() > HOST_MIB * 2 / 5
    });
}

/// Begins a download and stops reading. `None` if it is turned away.
fn stall(overlay: &Overlay, number: usize) -> Option<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.set_read_timeout(Some(std::time::Duration::from_secs(2))).unwrap();
    socket.connect(&overlay.node("edge-0").unwrap().http.unwrap().into()).ok()?;
    let first = ((number * 7919 % (FILE_MIB - 20)) << 20) + ((number % 8) << 17);
    let request = format!("GET /studio/big HTTP/1.1\r\nHost: x\r\nRange: bytes={first}-\r\n\r\n");
    let mut stream = TcpStream::from(socket);
    stream.write_all(request.as_bytes()).ok()?;
    stream.read_exact(&mut vec![0; 300_000]).ok().map(|()| stream)
}

#[test]
fn downloads_that_stall_take_no_edge_past_its_host_s_memory() {
    let (overlay, edge) = start();
    let stalled = Vec::from_iter((0..4000).filter_map(|number| stall(&overlay, number)));
    assert!(stalled.len() > 200);
    assert!(edge.mib() < HOST_MIB, "{} MiB with {} downloads", edge.mib(), stalled.len());
    assert_eq!(
        overlay.curl("edge-0", "/studio/big", &["-r0-9", "--interface", "127.9.0.1"]).0,
        206
    );
}

#[test]
fn both_processes_of_a_hand_over_fit_the_host() {
    let (overlay, first) = start();
    let _download = stall(&overlay, 0).unwrap();
    let second = Edge::start(&overlay);
    fill_cache(&overlay, &second);
    // Sockets and page tables need some too.
    assert!(first.mib() + second.mib() < HOST_MIB * 7 / 8, "{} and {}", first.mib(), second.mib());
}

#[test]
fn a_crowd_that_does_not_fit_beside_the_cache_gets_its_memory() {
    let (overlay, edge) = start();
    let address = overlay.node("edge-0").unwrap().http.unwrap();
    let connect = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream
            .write_all(b"GET /studio/big HTTP/1.1\r\nHost: x\r\nRange: bytes=0-0\r\n\r\n")
            .unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let crowd = Vec::from_iter((0..900).map(connect));
    assert_eq!(overlay.metrics("edge-0").unwrap().sum("http_cuts"), 0.0);
    eventually("the cache has given way", || edge.mib() < HOST_MIB / 3);
    drop(crowd);
    fill_cache(&overlay, &edge);
}
