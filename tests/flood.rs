//! Every kind of attack on the data port against real processes, at rates that suit a small machine. These
//! check what a flood may never do; `ridgeline lab bench` measures what it costs.

mod common;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use common::{Overlay, eventually, noise, text};
use ridgeline_overlay::local::Tweak;
use ridgeline_proof::Name;
use ridgeline_traffic::attack::{Flood, Kind, Plan, Stream};
use ridgeline_wire::Ask;
use ridgeline_wire::frame::{self, Request};
use tokio::net::TcpSocket;

const PATCH: &str = "/studio/patch";
const NEXT: &str = "/studio/next";
const EDGE: [&str; 4] = ["--edge", "edge-0", "--via", "direct"];

fn start() -> (Overlay, Vec<u8>) {
    let overlay =
        Overlay::start_with(|plan| (plan.registries, plan.origins, plan.cores) = (1, 1, 1));
    let patch = noise(1, 2 << 20);
    overlay.publish(PATCH, &patch);
    assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
    (overlay, patch)
}

fn plan(overlay: &Overlay, target: &str, kinds: &[Kind]) -> Plan {
    Plan {
        config: overlay.config_path().into(),
        target: target.into(),
        streams: kinds.iter().map(|&kind| Stream { kind, rate: 6000 }).collect(),
        names: vec![PATCH.parse().unwrap()],
        unserved: vec![NEXT.parse().unwrap()],
        threads: 1,
        duration: Duration::from_secs(120),
    }
}

fn flood(overlay: &Overlay, target: &str, kinds: &[Kind]) -> Flood {
    let flood = Flood::start(&plan(overlay, target, kinds)).unwrap();
    eventually("the flood is under way", || flood.sent() > 3000);
    flood
}

#[test]
fn fakes_and_false_names_cause_no_signature_check_and_no_fetch() {
    let (overlay, patch) = start();
    let work = || {
        let metrics = overlay.metrics("edge-0").unwrap();
        ["signature_checks", "pending_created", "upstream_asks", "upstream_segments"]
            .map(|name| metrics.get(&format!("relay_{name}_total")).unwrap())
    };
    let before = work();
    let kinds = [Kind::FakeRoots, Kind::Replays, Kind::MissingNames, Kind::Hellos, Kind::Bots];
    let _flood = flood(&overlay, "edge-0", &kinds);
    eventually("false names are refused, forgers are cut off, and junk dies in the kernel", || {
        let metrics = overlay.metrics("edge-0").unwrap();
        metrics.sum_where("relay_refusals", "reason", "not_found") > 1000.0
            && metrics.sum_where("data_cuts", "reason", "malformed") > 0.0
            && metrics.sum_where("filter_drops", "reason", "datagram") > 1000.0
    });
    assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
    assert_eq!(work(), before);

    // The bots have been asking for this name all along.
    overlay.publish(NEXT, b"new");
    assert_eq!(overlay.get(NEXT, &EDGE).unwrap(), b"new");

    overlay.revoke_key();
    // A response that is under way when the edge hears of it would be reset.
    let revoked = || overlay.metrics("edge-0").unwrap().sum("follower_keys_revoked");
    eventually("the edge has heard", || revoked() == 1.0);
    assert_eq!(overlay.curl("edge-0", PATCH, &[]).0, 410);
    assert_eq!(overlay.get(PATCH, &EDGE), Err(4));
}

#[test]
fn a_player_who_arrives_among_bots_with_real_connections_gets_the_file() {
    let (overlay, patch) = start();
    let readers = [Kind::Refetch, Kind::Drops, Kind::TinyRanges, Kind::SmallFiles];
    let kinds = [Kind::Turncoats, Kind::Nonces, Kind::Unread, Kind::Sweep, Kind::Mimics];
    for kinds in kinds.chunks(1).chain([&readers[..]]) {
        let _flood = flood(&overlay, "edge-0", &[kinds, &[Kind::Hellos]].concat());
        assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch, "{kinds:?}");
    }
}

#[test]
fn forged_datagrams_open_no_session_and_bots_with_true_tokens_keep_no_player_out() {
    let (overlay, patch) = start();
    let metrics = || overlay.metrics("edge-0").unwrap();
    let work = || ["relay_signature_checks", "serve_content_bytes"].map(|name| metrics().sum(name));
    eventually("the first download's session has ended", || metrics().sum("udp_sessions") == 0.0);
    let before = work();
    let _forged = flood(&overlay, "edge-0", &[Kind::FalseTokens, Kind::UdpHellos]);
    eventually("false tokens are dropped", || {
        metrics().sum_where("filter_drops", "reason", "datagram") > 3000.0
    });
    assert_eq!((work(), metrics().sum("udp_sessions")), (before, 0.0));

    use Kind::{TokenChatter, TokenCrumbs, TokenGreed, TokenJunk, TokenStrays, TokenUnread};
    for kind in [TokenJunk, TokenUnread, TokenGreed, TokenCrumbs, TokenChatter, TokenStrays] {
        let _bots = flood(&overlay, "edge-0", &[kind]);
        if kind == Kind::TokenJunk {
            eventually("the bots are in debt", || metrics().sum("serve_debtors") > 100.0);
        }
        assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch, "{kind:?}");
    }
}

#[test]
fn an_address_that_sends_junk_is_never_shut_out() {
    let (overlay, patch) = start();
    for _ in 0..100 {
        let mut bot = TcpStream::connect(overlay.node("edge-0").unwrap().udp.unwrap()).unwrap();
        // It ends in a reset, before or after this is written.
        let _ = bot.write_all(b"GET / HTTP/1.1\r\n\r\n").and_then(|()| bot.read(&mut [0]));
    }
    assert_eq!(overlay.curl("edge-0", PATCH, &[]), (200, patch.clone()));
    assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
}

#[test]
fn every_forger_is_in_debt_and_nobody_else_is() {
    const FORGERS: u8 = 20;
    let (overlay, _) = start();
    let edge = overlay.node("edge-0").unwrap().udp.unwrap();
    let metric = |name| overlay.metrics("edge-0").unwrap().sum(name);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let dial = |network, host| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 67, network, host], 0).into()).unwrap();
        let stream = runtime.block_on(async { socket.connect(edge).await?.into_std() }).unwrap();
        stream.set_nonblocking(false).map(|()| stream).unwrap()
    };
    let mut forgery = Vec::new();
    frame::encode_hello(&[], &mut forgery);
    forgery.extend([0; Request::ENCODED_BYTES_MAX]);
    for network in (0..FORGERS).cycle().take(50 * usize::from(FORGERS)) {
        let mut forger = dial(network, 1);
        let _ = forger.write_all(&forgery).and_then(|()| forger.read_to_end(&mut Vec::new()));
    }
    eventually("the forgers have gone", || metric("data_connections") == 0.0);
    let (silent, count) = (metric("data_silent"), f64::from(FORGERS));
    let _neighbours = Vec::from_iter((0..FORGERS).map(|network| dial(network, 2)));
    eventually("their neighbours are in", || metric("data_connections") == count);
    // By then each has been charged for saying nothing.
    eventually("they are counted as silent", || metric("data_silent") == silent + count);
    assert_eq!(metric("serve_debtors"), 0.0);
    let _forgers = Vec::from_iter((0..FORGERS).map(|network| dial(network, 1)));
    eventually("each forger is in debt", || metric("serve_debtors") == count);

    eventually("all are counted as silent", || metric("data_silent") == silent + 2.0 * count);
    assert_eq!(metric("data_connections"), 2.0 * count);
}

#[test]
fn a_bot_that_looks_up_a_true_name_on_each_connection_goes_into_debt() {
    let (overlay, _) = start();
    let edge = overlay.node("edge-0").unwrap().udp.unwrap();
    let metric = |name| overlay.metrics("edge-0").unwrap().sum(name);
    let name = PATCH.parse::<Name>().unwrap().id();
    let mut look_up = Vec::new();
    frame::encode_hello(&[], &mut look_up);
    Request::Ask(1, Ask::Entry { name, catalogue_size: 1, page: 0 }).encode(&mut look_up);
    let visit = || {
        let mut bot = TcpStream::connect(edge)?;
        bot.write_all(&look_up)?;
        // Only a proof is this long.
        bot.read_exact(&mut [0; 100])
    };
    // As many come from the launchers beside a cache.
    for _ in 0..400 {
        visit().unwrap();
    }
    assert_eq!(metric("serve_excess_asks"), 0.0);
    eventually("its asks are a debtor's", || {
        // A debtor's connection may be refused.
        let _ = (0..100).try_for_each(|_| visit());
        metric("serve_excess_asks") > 10.0
    });
}

#[test]
fn a_flood_of_nonces_is_counted() {
    let (overlay, _) = start();
    let _flood = flood(&overlay, "edge-0", &[Kind::Nonces]);
    let counts = || {
        let metrics = overlay.metrics("edge-0").unwrap();
        (metrics.sum("serve_excess_asks"), metrics.sum("serve_asks"))
    };
    eventually(
        "nearly all of them are",
        || matches!(counts(), (excess, all) if excess > 0.8 * all),
    );
}

#[test]
fn a_core_goes_on_serving_one_child_while_the_other_floods_it() {
    let (overlay, _) = start();
    let _flood = flood(&overlay, "core-0", &[Kind::DishonestChild, Kind::FakeRoots]);
    eventually("the child is admitted, and its false names are refused", || {
        overlay.metrics("core-0").unwrap().sum("relay_refusals") > 100.0
    });
    let uncached = noise(2, 2 << 20);
    overlay.publish("/studio/uncached", &uncached);
    assert_eq!(overlay.get("/studio/uncached", &EDGE).unwrap(), uncached);
}

#[test]
fn an_edge_accepts_the_tickets_that_the_command_mints() {
    let (mut overlay, patch) = start();
    let [login, other] = ["login.pem", "other.pem"].map(|file| overlay.path(file));
    let [public, _] = [&login, &other].map(|file| {
        overlay.ridgeline(&["ticket", "key", text(file)]).succeeds()["public_key"].clone()
    });
    assert_eq!(
        overlay.ridgeline(&["ticket", "key", text(&login)]).succeeds()["public_key"],
        public
    );
    overlay.tweak(&Tweak::settings("edge-0", &format!("serve.ticket_keys = [{public}]"))).unwrap();
    overlay.kill("edge-0").unwrap();
    overlay.revive("edge-0");

    for (key, valid) in [(&login, true), (&other, false)] {
        let minted = overlay.ridgeline(&["ticket", "mint", "ann", "--key", text(key)]).succeeds();
        let ticket = minted["ticket"].as_str().unwrap();
        let check = ["ticket", "check", ticket, "--public-key", public.as_str().unwrap()];
        assert_eq!(overlay.ridgeline(&check).code == 0, valid);
        assert_eq!(
            overlay.get(PATCH, &[&EDGE[..], &["--ticket", ticket]].concat()).unwrap(),
            patch
        );
        let metrics = overlay.metrics("edge-0").unwrap();
        assert_eq!(metrics.sum_where("serve_tickets", "result", "bad") == 0.0, valid);
    }
}

/// A relay behind the rig's stand-in for a network card, flooded with forged frames. It needs root.
#[cfg(feature = "program-tests")]
mod behind_a_card {
    use std::io::{BufRead, BufReader, ErrorKind};
    use std::process::Command;

    use ridgeline_traffic::attack::Sources;
    use ridgeline_traffic::cores::{Layout, Needs};
    use ridgeline_traffic::loss::Loss;
    use ridgeline_traffic::rig::{self, Options, Rig};
    use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
    use tokio::io::AsyncReadExt;
    use tokio::runtime::Runtime;

    use super::*;

    const BLIND: [Kind; 4] = [Kind::FakeRoots, Kind::Replays, Kind::MissingNames, Kind::Hellos];
    const WORKERS: usize = 2;

    fn start(workers: usize, wrapper: &[&str]) -> (Rig, Overlay, Vec<u8>) {
        start_behind("edge-0", (1, workers), wrapper)
    }

    /// The card has this many receive queues, and the node behind it is run with `wrapper` before its
    /// command. Drop the overlay before the rig.
    fn start_behind(
        id: &str,
        (queues, workers): (usize, usize),
        wrapper: &[&str],
    ) -> (Rig, Overlay, Vec<u8>) {
        let needs = Needs { server: 1, attackers: 1, cached: true };
        let layout = Options::nic().layout(needs).unwrap();
        // A wire core would poll without pause, and hold up other tests' packets.
        let layout = Layout { wire: Vec::new(), receive: layout.server.repeat(queues), ..layout };
        let rig = Rig::enter(&layout, &Options::nic()).unwrap();
        let overlay = Overlay::start_with(|plan| {
            (plan.registries, plan.origins, plan.cores, plan.edges) = (1, 1, 1, 1);
            (plan.host, plan.threads) = (rig::WORLD.into(), workers);
            let wrapper = rig.wrapper().into_iter().chain(wrapper.iter().map(|&word| word.into()));
            let (host, wrapper) = (Some(rig::SERVER.into()), wrapper.collect());
            plan.tweaks.push(Tweak { target: id.into(), host, wrapper, ..Tweak::default() });
        });
        let patch = noise(1, 2 << 20);
        overlay.publish(PATCH, &patch);
        assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
        (rig, overlay, patch)
    }

    fn has_program(rig: &Rig) -> bool {
        let show = || Command::new("ip").args(["link", "show", rig.server_interface()]).output();
        String::from_utf8(rig.inside(show).unwrap().unwrap().stdout).unwrap().contains("xdp")
    }

    /// What `counted` rises by, as a share of the forged frames that the link delivered. They follow
    /// an `earlier` flood without a pause.
    fn share_counted(
        (rig, overlay): (&Rig, &Overlay),
        (earlier, kind): (Option<Flood>, Kind),
        counted: impl Fn() -> f64,
    ) -> f64 {
        let next = Flood::aim(&plan(overlay, "edge-0", &[kind]), Sources::Botnet).unwrap();
        earlier.map(Flood::stop).transpose().unwrap();
        let (before, lost_before) = (counted(), rig.arrivals().unwrap().dropped);
        let flood = next.start().unwrap();
        eventually("enough has been sent", || flood.sent() > 8000);
        let sent = flood.stop().unwrap();
        (counted() - before) / (sent - (rig.arrivals().unwrap().dropped - lost_before)) as f64
    }

    #[test]
    fn xdp_counts_each_blind_flood_and_lets_newcomers_and_parents_through() {
        for workers in [1, WORKERS] {
            let (rig, overlay, _) = start(workers, &[]);
            let metric = |name| overlay.metrics("edge-0").unwrap().sum(name);
            for kind in BLIND {
                // The kernel gets the first few thousand SYNs, which might be a crowd's.
                let cookies = || {
                    overlay.metrics("edge-0").unwrap().sum_where("filter_drops", "reason", "syn")
                };
                let (before, earlier) =
                    (cookies(), Some(flood(&overlay, "edge-0", &[Kind::Hellos])));
                eventually("the filter answers SYNs", || cookies() > before + 1000.0);
                let share =
                    share_counted((&rig, &overlay), (earlier, kind), || metric("filter_drops"));
                assert!((0.9..1.1).contains(&share), "{kind:?}: {share}");
            }
            let _flood = flood(&overlay, "edge-0", &BLIND);
            let uncached = noise(2, 8 << 20);
            overlay.publish("/studio/uncached", &uncached);
            assert_eq!(overlay.get("/studio/uncached", &EDGE).unwrap(), uncached);
            assert_eq!(overlay.curl("edge-0", "/studio/uncached", &[]), (200, uncached));
            assert_eq!(["relay_shuns", "relay_failovers", "relay_drops"].map(metric), [0.0; 3]);
        }
    }

    #[test]
    fn the_program_needs_only_what_the_unit_grants_and_ends_with_a_killed_node() {
        for workers in [1, WORKERS] {
            let granted = "--bounding-set=-all,+bpf,+net_admin,+perfmon";
            let (rig, mut overlay, _) = start(workers, &["setpriv", granted]);
            let nodes = overlay.line("status").succeeds()["nodes"].as_array().unwrap().clone();
            let with_xdp = nodes.iter().filter(|node| node["figures"]["xdp"] == true);
            assert_eq!(with_xdp.map(|node| &node["id"]).collect::<Vec<_>>(), ["edge-0"]);
            assert!(has_program(&rig));

            let threads = format!("/proc/{}/task", overlay.node("edge-0").unwrap().pid);
            for thread in std::fs::read_dir(threads).unwrap() {
                let Ok(status) = std::fs::read_to_string(thread.unwrap().path().join("status"))
                else {
                    continue;
                };
                assert!(status.contains("CapPrm:\t0000000000000000"), "{status}");
            }
            overlay.kill("edge-0").unwrap();
            eventually("the program is gone", || !has_program(&rig));
        }
    }

    #[test]
    fn without_capabilities_an_edge_says_why_and_the_kernel_s_counters_show_the_flood() {
        for workers in [1, WORKERS] {
            let (rig, overlay, patch) = start(workers, &["setpriv", "--bounding-set=-all"]);
            let log = std::fs::read_to_string(overlay.path("cluster/logs/edge-0.log")).unwrap();
            assert!(log.contains("the node lacks CAP_BPF") && !has_program(&rig), "{log}");
            let lacks = overlay.metrics("edge-0").unwrap();
            assert_eq!(
                lacks.sum_where("host_lacks", "what", "Ridgeline's congestion control"),
                1.0
            );
            let counted = || {
                let metrics = overlay.metrics("edge-0").unwrap();
                metrics.sum("filter_drops")
                    + metrics.sum_where("filter_host_tcp", "event", "segment")
            };
            for kind in BLIND {
                let share = share_counted((&rig, &overlay), (None, kind), counted);
                assert!((0.9..1.1).contains(&share), "{kind:?}: {share}");
            }
            let _flood = flood(&overlay, "edge-0", &BLIND);
            assert_eq!(overlay.get(PATCH, &EDGE).unwrap(), patch);
        }
    }

    /// Cookies are used in a flood only once one has opened a connection that went on. A trial that
    /// proved nothing is followed by a pause of 4 s, and then of twice as long each time.
    #[test]
    fn a_core_tries_a_cookie_again_as_soon_as_it_has_refused_the_caller_who_had_one() {
        let (_rig, mut overlay, _) = start_behind("core-0", (1, WORKERS), &[]);
        overlay.kill("edge-0").unwrap();
        overlay.kill("core-0").unwrap();
        overlay.revive("core-0");
        let (core, runtime) = (overlay.node("core-0").unwrap(), Runtime::new().unwrap());
        let cookies =
            || overlay.metrics("core-0").unwrap().sum_where("filter_drops", "reason", "syn");
        for (stranger, port) in [core.udp.unwrap(), core.control].repeat(4).into_iter().enumerate()
        {
            let (before, socket) = (cookies(), TcpSocket::new_v4().unwrap());
            socket.bind((rig::player_address(port.ip(), stranger), 0).into()).unwrap();
            let call = async { socket.connect(port).await?.read_u8().await };
            assert_eq!(runtime.block_on(call).unwrap_err().kind(), ErrorKind::ConnectionReset);
            assert!(cookies() > before, "call {stranger}, to {port}, got no cookie");
        }
    }

    #[test]
    fn an_edge_whose_packets_are_lost_nudges_its_core_under_a_control_that_loss_does_not_slow() {
        let (rig, overlay, _) = start_behind("core-0", (1, WORKERS), &[]);
        overlay.publish(NEXT, &noise(2, 100_000));
        let (core, mut nudge) = (overlay.node("core-0").unwrap(), Vec::new());
        Request::Cancel(frame::CONNECTION).encode(&mut nudge);
        let links = || {
            let to = core.udp.unwrap().to_string();
            let shown =
                Command::new("ss").args(["-tniHO", "state", "established", "dst", &to]).output();
            String::from_utf8(shown.unwrap().stdout).unwrap()
        };
        let shown = links();
        assert!(shown.contains(" ridgelink_"), "{shown}");

        // Nothing is acknowledged from now on, so all that the edge writes stays in its socket.
        let asks = || overlay.metrics("edge-0").unwrap().sum("relay_upstream_asks") as usize;
        let unacknowledged = |link: &str| link.split_whitespace().nth(1)?.parse::<usize>().ok();
        let before = asks();
        let _loss = rig.inside(|| Loss::start(std::slice::from_ref(core), 100.0)).unwrap().unwrap();
        let mut players = Vec::new();
        eventually("it has written far more than its asks", || {
            // The edge gives up on a request, and on the connection, after some seconds.
            let mut player =
                TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
            write!(player, "GET {NEXT} HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
            players.push(player);
            let written = links().lines().filter_map(unacknowledged).max().unwrap_or(0);
            written > (asks() - before) * Request::ENCODED_BYTES_MAX + 10 * nudge.len()
        });
    }

    /// Only a card is judged, so the node is shown the kernel's own list of the link's queues beside a
    /// made-up device.
    #[test]
    fn an_edge_says_that_it_lacks_room_to_receive_on_a_card_with_one_queue() {
        let as_card = r#"mount -t sysfs sysfs /sys; mount -t tmpfs cards /sys/class/net
            for link in /sys/devices/virtual/net/*; do
                mkdir -p /sys/class/net/${link##*/}/device; ln -s $link/* /sys/class/net/${link##*/}
            done
            exec "$@""#;
        let cores = std::fs::read_to_string("/proc/stat").unwrap().matches("\ncpu").count();
        for queues in [1, 2] {
            let wrapper = ["unshare", "--mount", "sh", "-ec", as_card, "sh"];
            let (_rig, overlay, _) = start_behind("edge-0", (queues, WORKERS), &wrapper);
            let metrics = overlay.metrics("edge-0").unwrap();
            let lacks = metrics.sum_where("host_lacks", "what", "room to receive a flood") == 1.0;
            assert_eq!(lacks, queues == 1 || cores < 2 + WORKERS, "{queues} queues");
        }
    }

    /// What the kernel holds is sent by the core that receives acknowledgements, which a flood overruns.
    #[test]
    fn only_in_a_flood_is_little_left_in_the_kernel_for_a_near_http_player() {
        const LEAST: u32 = 16 << 10;
        let (_rig, overlay, patch) = start(WORKERS, &[]);
        let edge = overlay.node("edge-0").unwrap();
        let process = pidfd_open(Pid::from_raw(edge.pid as i32).unwrap(), PidfdFlags::empty());
        let process = process.unwrap();
        let left_after_download = |player: &TcpStream| {
            let mut reader = BufReader::new(player);
            write!(reader.get_mut(), "GET {PATCH} HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
            reader.by_ref().lines().take_while(|line| line.as_ref().unwrap() != "").count();
            reader.read_exact(&mut vec![0; patch.len()]).unwrap();
            let copy = |number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok();
            let own = Some(player.local_addr().unwrap().into());
            let mut sockets = (0..1024).filter_map(copy).map(socket2::Socket::from);
            sockets.find(|it| it.peer_addr().ok() == own).unwrap().tcp_notsent_lowat().unwrap()
        };
        // On a busy machine some players seem far or slow.
        let (flood, mut player) = (flood(&overlay, "edge-0", &[Kind::Hellos]), None);
        eventually("little is left", || {
            left_after_download(player.insert(TcpStream::connect(edge.http.unwrap()).unwrap()))
                == LEAST
        });
        flood.stop().unwrap();
        eventually("more is left in peace", || {
            left_after_download(player.as_ref().unwrap()) > LEAST
        });
    }
}
