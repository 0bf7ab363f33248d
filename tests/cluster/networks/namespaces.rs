//! One overlay across IPv4, IPv6 and NAT, in network namespaces. It needs root, `ip` and `nft`.

use std::fs::{self, File};
use std::io::Read;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use super::certificates::issue;
use crate::common::{BINARY, Outcome, eventually, noise};

const LAYOUT: &str = r#"nodes = [
{ id = "registry", role = "registry", region = "eu", host = "192.0.2.10" },
{ id = "origin", role = "origin", region = "eu", host = "192.0.2.10", port = 7410 },
{ id = "core", role = "core", region = "eu", host = "192.0.2.20" },
{ id = "edge", role = "edge", region = "eu", host = ["192.0.2.30", "2001:db8::30"], ports = { http = 80, https = 443 } },
{ id = "edge-calls-4", role = "edge", region = "eu", host = "2001:db8::31", outgoing = ["192.0.2.31"] },
{ id = "core-both", role = "core", region = "six", host = ["192.0.2.10", "2001:db8::10"], port = 7420 },
{ id = "edge-only-6", role = "edge", region = "six", host = "2001:db8::32" },
]"#;

/// One-to-one NAT inwards. Outwards it uses another address, as a cloud's NAT gateway does.
const NAT: &str = "nft 'table ip nat {
    chain inward { type nat hook prerouting priority -100; ip daddr 192.0.2.20 dnat to 10.0.0.2; }
    chain outward { type nat hook postrouting priority 100; ip saddr 10.0.0.2 snat to 192.0.2.21; }
}'";

/// A network namespace, and the nodes that run in it.
struct Host {
    folder: PathBuf,
    /// The first holds the namespace. Each ends when its stdin closes.
    processes: Vec<Child>,
}

impl Host {
    fn new(folder: PathBuf) -> Self {
        let mut holder = Command::new("unshare");
        holder.args(["--net", "sh", "-c", "ip link set lo up && echo && exec cat"]);
        let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        holder.stdout.as_mut().unwrap().read_exact(&mut [0]).expect("this test needs root");
        Self { folder, processes: vec![holder] }
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", &self.processes[0].id().to_string(), program]);
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.current_dir(&self.folder).env("XDG_CACHE_HOME", &self.folder);
        command
    }

    #[track_caller]
    fn shell(&self, script: &str) {
        let output = self.command("sh").args(["-ec", script]).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
    }

    /// A new host with these addresses, on a cable whose end here is `port`.
    fn cable(&self, port: &str, addresses: &[&str]) -> Self {
        let other = Self::new(self.folder.clone());
        let pid = other.processes[0].id();
        self.shell(&format!("ip link add {port} up type veth peer name eth0 netns {pid}"));
        other.shell("ip link set eth0 up");
        other.give("eth0", addresses);
        other
    }

    fn give(&self, interface: &str, addresses: &[&str]) {
        for address in addresses {
            let length = if address.contains(':') { "64 nodad" } else { "24" };
            self.shell(&format!("ip address add {address}/{length} dev {interface}"));
        }
    }

    fn start(&mut self, id: &str, settings: &str) {
        let path = self.folder.join(format!("net/nodes/{id}/node.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap() + settings).unwrap();
        let log = File::create(self.folder.join(format!("{id}.log"))).unwrap();
        let mut node = self.command(BINARY);
        node.args(["node", "--until-stdin-closes"]).arg(path).stdin(Stdio::piped()).stderr(log);
        self.processes.push(node.spawn().unwrap());
    }

    fn ridgeline(&self, words: &str) -> Outcome {
        Outcome::of(self.command(BINARY).args(words.split(' ')))
    }

    fn curl(&self, url: &str) -> Option<Vec<u8>> {
        let words = ["-sfg", "-m", "20", "--cacert", "cert.pem", url];
        let output = self.command("curl").args(words).output().unwrap();
        output.status.success().then_some(output.stdout)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = (process.kill(), process.wait());
        }
    }
}

#[test]
fn players_with_one_ip_version_are_served_on_ports_80_and_443_through_a_core_behind_nat() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let mut hub = Host::new(path(""));
    hub.shell("ip link add switch up type bridge");
    hub.give("switch", &["192.0.2.10", "2001:db8::10"]);
    let plug = |port: &str, addresses: &[&str]| {
        let host = hub.cable(port, addresses);
        hub.shell(&format!("ip link set {port} master switch"));
        host
    };
    let gateway = plug("gateway", &["192.0.2.20", "192.0.2.21"]);
    let mut edge = plug("edge", &["192.0.2.30", "2001:db8::30"]);
    let mut calls_4 = plug("calls4", &["192.0.2.31", "2001:db8::31"]);
    let mut only_6 = plug("only6", &["2001:db8::32"]);
    let (player_4, player_6) = (plug("p4", &["192.0.2.40"]), plug("p6", &["2001:db8::40"]));
    let mut core = gateway.cable("lan", &["10.0.0.2"]);
    gateway.give("lan", &["10.0.0.1"]);
    gateway.shell(&format!("echo 1 > /proc/sys/net/ipv4/ip_forward; {NAT}"));
    core.shell("ip route add default via 10.0.0.1");

    fs::write(path("layout.toml"), LAYOUT).unwrap();
    let warnings = hub.ridgeline("overlay create layout.toml net --data state").fails_with(0);
    assert!(!warnings.contains("IP version"), "{warnings}");
    let operate =
        |hub: &Host, words| hub.ridgeline(&format!("{words} --config net/ridgeline.toml"));
    issue(folder.path(), &["192.0.2.30", "2001:db8::30"], 2090);
    let (certificate, key) = (path("cert.pem"), path("key.pem"));
    ["registry", "origin", "core-both"].into_iter().for_each(|id| hub.start(id, ""));
    core.start("core", "bind = '10.0.0.2'");
    edge.start("edge", &format!("[http]\ncertificate = {certificate:?}\nprivate_key = {key:?}"));
    calls_4.start("edge-calls-4", "metrics_readers = ['2001:db8::40']");
    only_6.start("edge-only-6", "");

    let logs = |id: &str, words: &str| {
        let log = || fs::read_to_string(path(&format!("{id}.log"))).unwrap();
        eventually(&format!("{id} logs {words:?}"), || log().contains(words));
    };
    logs("registry", "refused 192.0.2.21 on the control port");
    logs("core", "an address that its record does not list");
    eventually("the origin is ready", || hub.curl("http://192.0.2.10:7415/healthz").is_some());
    gateway.shell("curl -s --interface 192.0.2.21 http://192.0.2.10:7412/ || true");
    logs("origin", "refused 192.0.2.21 on the data port");
    operate(&hub, "overlay readdress core --outgoing 192.0.2.21").succeeds();
    for (host, admin) in [
        (&core, "127.0.0.1"),
        (&edge, "192.0.2.30"),
        (&calls_4, "[2001:db8::31]"),
        (&only_6, "[2001:db8::32]"),
    ] {
        let url = format!("http://{admin}:7405/healthz");
        eventually(&format!("{url} is ok"), || host.curl(&url).is_some());
    }
    assert_eq!(player_4.curl("http://192.0.2.20:7405/metrics"), None);
    assert_eq!(player_4.curl("http://192.0.2.30:7405/metrics"), None);
    assert_eq!(player_4.curl("http://192.0.2.30:7405/healthz").unwrap(), b"ok\n");
    assert!(player_6.curl("http://[2001:db8::31]:7405/metrics").is_some());
    assert_eq!(hub.curl("http://[2001:db8::31]:7405/metrics"), None);
    let status = operate(&hub, "status").succeeds().to_string();
    assert!(status.contains("add 192.0.2.10 to node.metrics_readers"), "{status}");

    let bytes = noise(1, 3_000_000);
    fs::write(path("patch"), &bytes).unwrap();
    operate(&hub, "publisher add studio").succeeds();
    operate(&hub, "publish patch /studio/patch").succeeds();
    operate(&hub, "overlay export launcher launcher").succeeds();
    let get = |player: &Host, options: &str| {
        let get = "get /studio/patch -o got --config launcher/ridgeline.toml";
        player.ridgeline(&format!("{get} {options}")).succeeds();
        assert!(fs::read(path("got")).unwrap() == bytes);
        fs::remove_file(path("got")).unwrap();
    };
    for (player, host) in [(&player_4, "192.0.2.30"), (&player_6, "[2001:db8::30]")] {
        for options in ["--timeout 20", "--edge edge --via direct", "--edge edge --via http"] {
            get(player, options);
        }
        for scheme in ["http", "https"] {
            assert!(player.curl(&format!("{scheme}://{host}/studio/patch")) == Some(bytes.clone()));
        }
    }
    get(&player_6, "--edge edge-calls-4");
    get(&player_6, "--edge edge-only-6");
    let metrics = String::from_utf8(core.curl("http://127.0.0.1:7405/metrics").unwrap()).unwrap();
    let sent = metrics.lines().find_map(|it| it.strip_prefix("ridgeline_data_sent_bytes_total "));
    assert!(sent.unwrap().parse::<usize>().unwrap() > bytes.len(), "it did not pass the NAT");
}

/// Runs an overlay at 10.0.0.1, publishes a patch, and puts a launcher's settings in `cafe`.
fn serve_patch(server: &mut Host, length: usize) -> Vec<u8> {
    let folder = server.folder.clone();
    let path = |name: &str| folder.join(name);
    let node = |(id, port)| {
        format!(
            "{{ id = '{id}', role = '{id}', region = 'eu', host = '10.0.0.1', port = {port} }},"
        )
    };
    let nodes = [("registry", 7400), ("origin", 7410), ("core", 7420), ("edge", 7430)];
    fs::write(path("layout.toml"), format!("nodes = [{}]", nodes.map(node).concat())).unwrap();
    server.ridgeline("overlay create layout.toml net --data state").succeeds();
    for (id, _) in nodes {
        server.start(id, "\n[filter]\nxdp = false\n");
    }
    let operator = |words: &str| server.ridgeline(&format!("--config net/ridgeline.toml {words}"));
    eventually("the overlay is up", || operator("status --check").code == 0);
    let patch = noise(1, length);
    fs::write(path("patch"), &patch).unwrap();
    for words in
        ["publisher add studio", "publish patch /studio/patch", "overlay export launcher cafe"]
    {
        operator(words).succeeds();
    }
    patch
}

/// The exit code of a download from a near edge, to a player whose path drops these `packets`.
/// A burst of up to `joined` packets crosses the cable as one.
fn get_without(packets: &str, joined: u32, length: usize) -> i32 {
    let scratch = tempfile::tempdir().unwrap();
    let mut server = Host::new(scratch.path().to_owned());
    let seat = server.cable("lan", &["10.0.0.2"]);
    server.give("lan", &["10.0.0.1"]);
    server.shell("echo 0 > /proc/sys/net/ipv4/tcp_mtu_probing");
    server.shell(&format!("ip link set lan gso_max_segs {joined}"));
    serve_patch(&mut server, length);
    let get = |options: &str| {
        seat.ridgeline(&format!("get /studio/patch --config cafe/ridgeline.toml {options}"))
    };
    get("-o first").succeeds();
    seat.shell(&format!(
        "nft 'table ip path {{ chain inward {{ type filter hook input priority 0; {packets} drop; }}; }}'"
    ));
    get("-o second").code
}

#[test]
fn a_path_that_drops_large_packets_fails_no_download_from_a_near_edge() {
    let code = get_without("meta length > 1280", 1, 6_000_000);
    assert_eq!(code, 0);
}

#[test]
fn a_path_that_drops_bursts_of_datagrams_is_left_for_tcp() {
    let code = get_without("meta l4proto udp meta length > 1500", 65_535, 300_000);
    assert_eq!(code, 0);
}

/// The only test that sends a broadcast. Its hosts have no interface but the cable between them.
#[test]
fn a_launcher_finds_the_cache_on_its_network_which_serves_only_private_addresses() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name);
    let mut server = Host::new(scratch.path().to_owned());
    let seat = server.cable("lan", &["10.0.0.2", "192.0.2.2"]);
    server.give("lan", &["10.0.0.1", "192.0.2.1"]);
    seat.shell("ip route add default via 10.0.0.1");
    let patch = serve_patch(&mut server, 500_000);
    let mut cache = server.command(BINARY);
    cache.args("cache --config cafe/ridgeline.toml --listen 0.0.0.0:7500 --dir kept".split(' '));
    cache.args(["--admin", "127.0.0.1:7501"]).stdout(Stdio::piped());
    server.processes.push(cache.spawn().unwrap());
    server.processes.last_mut().unwrap().stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    let asks = || {
        let page =
            String::from_utf8(server.curl("http://127.0.0.1:7501/metrics").unwrap()).unwrap();
        ridgeline_watch::Metrics::parse(&page).get("serve_asks").unwrap()
    };
    let settings = fs::read_to_string(path("cafe/ridgeline.toml")).unwrap();
    let get_with = |line: &str, via: &str| {
        fs::write(path("cafe/seat.toml"), format!("{line}\n{settings}")).unwrap();
        seat.ridgeline(&format!("get /studio/patch -o got --config cafe/seat.toml{via}"))
            .succeeds();
        assert!(fs::read(path("got")).unwrap() == patch);
        fs::remove_file(path("got")).unwrap();
    };
    fs::write(path("cert.pem"), "").unwrap();
    get_with("", "");
    get_with("caches = ['192.0.2.1:7500']", "");
    get_with("find_caches = true", " --via tcp");
    assert_eq!(asks(), 0.0);
    eventually("the cache is found", || {
        get_with("find_caches = true", "");
        asks() > 0.0
    });
}
