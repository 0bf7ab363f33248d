//! An edge that is installed as docs/guides/deploy.md says. `.ci/debian` runs this in a virtual machine.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::socket::{setsockopt, sockopt};

use super::frames::Segment;
use super::link::{Veth, address};
use super::model::NODE;
use super::network::{Namespace, run};

/// The release archive's files, which only that machine has.
const ARCHIVE: &str = "/archive";

/// For an emulated processor.
const PATIENCE: Duration = Duration::from_secs(120);

const COOKIES: &str = "drops_total{reason=\"syn\"}";
const LEFT_TO_KERNEL: &str = "passed_total{kind=\"flood_syn\"}";

const LAYOUT: &str = r#"nodes = [
  { id = "registry-0", role = "registry", region = "main", host = "10.20.0.1", port = 7500 },
  { id = "origin-0", role = "origin", region = "main", host = "10.20.0.1", port = 7600 },
  { id = "core-0", role = "core", region = "main", host = "10.20.0.1", port = 7700 },
  { id = "edge-0", role = "edge", region = "main", host = "10.20.0.2" },
]"#;

#[test]
#[ignore = "it installs a node on the host, so only .ci/debian runs it"]
fn an_installed_edge_serves_newcomers_during_a_flood_of_syns() {
    std::env::set_current_dir(ARCHIVE).expect("this is not the virtual machine");
    let link = Veth::to(Namespace::current());
    // Otherwise each player that wants timestamps has the kernel patch its receive path. Under qemu
    // 7.2, that can crash a processor that is receiving the flood.
    let stamped = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    setsockopt(&stamped, sockopt::ReceiveTimestamp, &true).unwrap();
    link.lose_replies();
    install(&link);
    println!("400 ms from its core, with 2% loss: {}", download_from_afar(&link));

    println!("a default veth: {}", download_in_a_flood(&link, LEFT_TO_KERNEL));

    link.take_replies();
    link.outside(|| run("ethtool -K wan tx off"));
    restart(&link);
    link.outside(download);
    println!("a veth that takes replies: {}", download_in_a_flood(&link, COOKIES));
    assert_eq!(count(LEFT_TO_KERNEL), 0);

    hand_over(&link);
    println!("after a hand-over: {}", download_in_a_flood(&link, COOKIES));

    let tag = |name: &str, host: &str| {
        run(&format!(
            "ip address flush dev {name}; ip link add link {name} name tagged type vlan id 7
            ip address add {host}/8 dev tagged; ip link set tagged up"
        ))
    };
    link.outside(|| tag("wan", "10.20.0.1"));
    tag("nic", NODE[0]);
    run("printf '[filter]\\ninterfaces = [\"nic\"]\\n' >> /etc/ridgeline/edge-0/node.toml");
    restart(&link);
    println!("a VLAN: {}", download_in_a_flood(&link, COOKIES));
}

/// The other nodes run beyond the link. The edge is installed by the guide's own commands.
fn install(link: &Veth) {
    fs::write("layout.toml", LAYOUT).unwrap();
    run("./ridgeline overlay create layout.toml net; cp -r net/nodes/edge-0 .");
    let guide = fs::read_to_string("docs/guides/deploy.md").unwrap();
    let mut blocks = guide.split("```sh\n").filter_map(|rest| rest.split("```").next());
    run(blocks.find(|block| block.contains("systemctl enable")).unwrap());
    link.outside(|| {
        run("for node in registry-0 origin-0 core-0; do
              printf '[filter]\\nxdp = false\\n' >> net/nodes/$node/node.toml
              ridgeline node net/nodes/$node/node.toml > $node.log 2>&1 &
            done");
    });
    wait_for_health(link);
    link.outside(|| {
        run("export RIDGELINE_CONFIG=net/ridgeline.toml; head -c 2M /dev/urandom > patch
            ridgeline publisher add studio; ridgeline publish patch /studio/patch")
    });
}

fn restart(link: &Veth) {
    run("systemctl restart ridgeline@edge-0");
    wait_for_health(link);
}

/// Reloads the node, and then has a new process take its place.
fn hand_over(link: &Veth) {
    let main = run("systemctl show --value --property MainPID ridgeline@edge-0");
    let (nodes, started) = (|| run(&format!("pgrep --parent {main}")), Instant::now());
    let old = nodes();
    run("systemctl reload ridgeline@edge-0");
    link.outside(download);
    run("systemctl kill --kill-whom=main -s USR2 ridgeline@edge-0");
    while nodes().contains(&old) {
        assert!(started.elapsed() < PATIENCE, "the old process stays");
        link.outside(download);
    }
    wait_for_health(link);
}

fn wait_for_health(link: &Veth) {
    let ask = "curl -sf --retry 120 --retry-delay 1 --retry-all-errors 10.20.0.2:7405/healthz";
    link.outside(|| run(ask));
}

fn download() -> String {
    run("curl -sSf --max-time 30 -o got -w '%{time_connect}' 10.20.0.2:7403/studio/patch
        cmp got patch
        RIDGELINE_CONFIG=net/ridgeline.toml ridgeline get /studio/patch -o - | cmp - patch")
}

fn metrics() -> String {
    run("curl -sSf 10.20.0.2:7405/metrics")
}

fn count(name: &str) -> u64 {
    let name = format!("ridgeline_filter_{name} ");
    metrics().lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

/// The edge fetches a new file and sends it back, over a long path that loses packets.
fn download_from_afar(link: &Veth) -> String {
    link.outside(|| run("tc qdisc add dev wan root netem delay 400ms loss 2%"));
    restart(link);
    let (took, sockets) = thread::scope(|scope| {
        let player = scope.spawn(|| {
            let curl =
                "curl -sSf -o got -w '%{time_total}' 10.20.0.2:7403/studio/patch; cmp got patch";
            link.outside(|| run(curl))
        });
        let mut sockets = String::new();
        while !player.is_finished() {
            sockets += &run("ss --tcp --info sport :7403; sleep 0.2");
        }
        (player.join().unwrap(), sockets)
    });
    assert!(sockets.contains("ridgeline_"), "not its own congestion control:\n{sockets}");
    let metrics = metrics();
    assert!(metrics.contains("ridgeline_relay_failovers_total 0"), "{metrics}");
    let mut lacks = metrics.lines().filter(|line| line.starts_with("ridgeline_host_lacks"));
    assert!(lacks.all(|line| line.contains("cookies")), "{metrics}");
    link.outside(|| run("tc qdisc delete dev wan root"));
    format!("2 MiB in {took} s")
}

/// `counter` must show the flood.
fn download_in_a_flood(link: &Veth, counter: &str) -> String {
    let (started, is_over) = (Instant::now(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let goes_on = |_: &u32| !is_over.load(Relaxed) && started.elapsed() < PATIENCE;
            link.forge((0..).take_while(goes_on).map(|number: u32| {
                let from = address(&format!("10.67.0.{}", number >> 16 & 0xff), number as u16);
                Segment::syn(from, address(NODE[0], 7402 + number as u16 % 2))
            }));
        });
        while count(counter) < 2000 {
            assert!(started.elapsed() < PATIENCE, "no flood was seen:\n{}", metrics());
        }
        let before = count(counter);
        let times: Vec<_> = (0..10).map(|_| link.outside(download)).collect();
        let (during, took) = (count(counter) - before, started.elapsed());
        is_over.store(true, Relaxed);
        assert!(during > 2000 && took < PATIENCE && count("xdp") == 1);
        let lacks = metrics()
            .lines()
            .filter(|it| it.starts_with("ridgeline_host_lacks"))
            .collect::<String>();
        format!("20 downloads among {during} false SYNs; curl connected in {times:?} s. {lacks}")
    })
}
