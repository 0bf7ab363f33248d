//! The filter on real connections.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use prometheus_client::registry::Registry;
use socket2::{Domain, SockAddr, Socket, Type};

use super::frames::{Segment, datagram, icmp_error, too_big};
use super::link::{
    PATIENCE, PEER, Veth, address, counted, eventually, eventually_some, exchange, has_program,
    pass_all, start,
};
use super::model::{DATA_PORT, NODE};
use super::network::run;
use crate::limits::SHARING_PATIENCE;
use crate::rules::Verdict;
use crate::rules::limits::SLOTS;
use crate::rules::packet::{ACK, RST};
use crate::{Filter, Settings, give_up_privileges};

#[test]
fn connections_from_before_the_filter_and_after_it_lose_no_packet() {
    for host in NODE {
        let (link, data) = (Veth::new(), address(host, DATA_PORT));
        let listener = TcpListener::bind(data).unwrap();
        let before = link.connect(&listener);
        let filter = start(data);
        assert!(filter.0.uses_xdp());
        [before, link.connect(&listener)].iter().for_each(exchange);
        assert!(counted(&filter, Verdict::Fits) > 5000);
        let others = [Verdict::Handshake, Verdict::OutOfWindow, Verdict::NoConnection];
        assert_eq!(others.map(|verdict| counted(&filter, verdict)), [1, 0, 0]);
    }
}

#[test]
fn a_stranger_who_binds_the_sharing_names_keeps_no_node_from_filtering() {
    let (link, data) = (Veth::new(), address(NODE[0], DATA_PORT));
    let first = start(data);
    let sockets = std::fs::read_to_string("/proc/thread-self/net/unix").unwrap();
    let name = sockets.split_whitespace().find_map(|word| word.strip_prefix("@ridgeline-filter/"));
    let (interface, _) = name.unwrap().rsplit_once('/').unwrap();
    drop(first);
    eventually(|| !has_program());
    // Each has a full queue, which it never empties.
    let take = |slot| {
        let name = SockAddr::unix(format!("\0ridgeline-filter/{interface}/{slot}")).unwrap();
        let [door, caller] =
            [(); 2].map(|()| Socket::new(Domain::UNIX, Type::STREAM, None).unwrap());
        eventually(|| door.bind(&name).is_ok());
        door.listen(0).and_then(|()| caller.connect(&name)).unwrap();
        [door, caller]
    };
    let _taken = Vec::from_iter((0..SLOTS).map(take));
    let (one, other) = (start(data), address(NODE[0], 2));
    let (began, two) = (Instant::now(), start(other));
    assert!(one.0.uses_xdp() && two.0.uses_xdp());
    assert!(began.elapsed() < SHARING_PATIENCE * SLOTS as u32, "it waited for each name");
    [data, other, other].into_iter().for_each(|to| link.send_datagram(to));
    eventually(|| [&one, &two].map(|filter| counted(filter, Verdict::Datagram)) == [1, 2]);
}

#[test]
fn a_node_that_leaves_frees_its_slot_while_it_still_runs() {
    let _link = Veth::new();
    let _staying = start(address(NODE[0], DATA_PORT));
    let leave = |port| {
        let filter = start(address(NODE[0], port));
        assert!(filter.0.uses_xdp(), "{port}");
        filter.leave();
        filter
    };
    let _draining = Vec::from_iter((1..=SLOTS as u16).map(leave));
}

#[test]
fn under_a_flood_of_syns_a_newcomer_gets_a_full_connection_from_a_cookie() {
    // Windows sends no timestamps.
    for (host, timestamps) in NODE.into_iter().flat_map(|host| [(host, 0), (host, 1)]) {
        let (link, data) = (Veth::new(), address(host, DATA_PORT));
        link.outside(|| run(&format!("echo {timestamps} > /proc/sys/net/ipv4/tcp_timestamps")));
        let (listener, filter) = (TcpListener::bind(data).unwrap(), start(data));
        exchange(&link.connect(&listener));
        link.flood(&filter, data);
        let passed = counted(&filter, Verdict::Syn);
        link.flood(&filter, data);
        assert!(counted(&filter, Verdict::Syn) <= passed + 200, "the flood reaches the kernel");

        let ends = link.connect(&listener);
        let state = run("ss --tcp --info --options state established");
        assert!(state.contains("sack") && state.contains(",10 "), "{state}");
        assert_eq!(state.contains(" ts "), timestamps == 1, "{state}");
        exchange(&ends);
        assert_eq!([Verdict::FloodSyn, Verdict::Handshake].map(|it| counted(&filter, it)), [0, 2]);
    }
}

#[test]
fn the_kernel_s_own_cookies_still_work() {
    for host in NODE {
        let (link, data) = (Veth::new(), address(host, DATA_PORT));
        run("echo 2 > /proc/sys/net/ipv4/tcp_syncookies");
        let (listener, filter) = (TcpListener::bind(data).unwrap(), start(data));
        // The first is the filter's trial.
        [(); 2].map(|()| link.connect(&listener)).iter().for_each(exchange);
        assert_eq!(
            [Verdict::Cookie, Verdict::Handshake].map(|verdict| counted(&filter, verdict)),
            [1, 2]
        );
    }
}

#[test]
fn a_parents_bytes_arrive_whole_by_way_of_a_helper() {
    for (host, peer) in NODE.into_iter().zip(PEER) {
        let link = Veth::new();
        let from = address(peer, DATA_PORT);
        let parent = link.outside(|| TcpListener::bind(from).unwrap());
        let filter = start(address(host, DATA_PORT));
        let tenant = filter.0.tenants.read()[0].clone();
        let helper = crate::receiving::own_cores().last().unwrap() as u64;
        // The node takes the helpers away again whenever it looks at its load.
        eventually(|| {
            let ends = [TcpStream::connect(from).unwrap(), parent.accept().unwrap().0];
            let _guard = filter.guard(ends[0].local_addr().unwrap());
            tenant.slot().helpers.iter().flatten().for_each(|duty| duty.set(helper + 1));
            exchange(&ends);
            counted(&filter, Verdict::HandedOver) > 100
        });
    }
}

#[test]
fn forgeries_with_a_parent_s_address_and_ports_do_not_reach_its_connection() {
    for (host, peer) in NODE.into_iter().zip(PEER) {
        let (link, from) = (Veth::new(), address(peer, DATA_PORT));
        let (parent, filter) =
            (link.outside(|| TcpListener::bind(from).unwrap()), start(address(host, DATA_PORT)));
        let ends = [TcpStream::connect(from).unwrap(), parent.accept().unwrap().0];
        let to = ends[0].local_addr().unwrap();
        let guard = filter.guard(to);
        // Evenly spread guesses. Few are near enough to be taken for late ones.
        let guess = |number: u32| {
            let flags = if number % 8 == 7 { RST | ACK } else { ACK };
            Segment { from, to, flags, seq: number << 22, ack: number.reverse_bits(), payload: 100 }
        };
        link.forge((0..1000).map(guess));
        eventually(|| counted(&filter, Verdict::OutOfWindow) >= 999);
        exchange(&ends);
        drop(guard);
    }
}

#[test]
fn forged_icmp_neither_ends_a_connection_nor_makes_its_packets_tiny() {
    for (xdp, family) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let link = Veth::new();
        let floor = include_str!("../../../../../packaging/ridgeline.sysctl")
            .lines()
            .find_map(|line| line.strip_prefix("net.ipv4.route.min_pmtu = "));
        run(&format!("echo {} > /proc/sys/net/ipv4/route/min_pmtu", floor.unwrap()));
        let [data, to] = [NODE, PEER].map(|hosts| address(hosts[family], DATA_PORT));
        let settings = Settings { xdp, ..Settings::default() };
        let filter = Filter::start(&settings, data, &[], &mut Registry::default()).unwrap();
        let parent = link.outside(|| TcpListener::bind(to).unwrap());
        let ends = [TcpStream::connect(to).unwrap(), parent.accept().unwrap().0];
        let from = ends[0].local_addr().unwrap();
        let _guard = filter.guard(from);

        let guess = Segment { from, to, flags: ACK, seq: 7, ack: 0, payload: 0 }.frame();
        let port_unreachable = [[3, 3], [1, 4]][family];
        for quoted in [guess, datagram(data, to)] {
            link.send_frame(from, &too_big(to.ip(), from.ip(), &quoted));
            link.send_frame(from, &icmp_error(to.ip(), from.ip(), port_unreachable, 0, &quoted));
        }
        exchange(&ends);
        assert_eq!(counted(&filter, Verdict::ForgedIcmp), if xdp { 4 } else { 0 });
        let route = run(&format!("ip route get {}", to.ip()));
        // The kernel believes any error that quotes a datagram, down to the floor that it is given.
        let mtu = route.split_once("mtu").map(|(_, mtu)| mtu.replace("lock", "").trim().to_owned());
        assert!(mtu.is_none_or(|mtu| !xdp && mtu.starts_with("1280")), "{route}");
    }
}

#[test]
fn a_debtor_s_connections_open_with_their_requests_and_all_get_in_at_last() {
    let (link, data) = (Veth::new(), address(NODE[0], DATA_PORT));
    let (listener, filter) = (TcpListener::bind(data).unwrap(), start(data));
    exchange(&link.connect(&listener));
    filter.ration(PEER[0].parse().unwrap(), 32, 2, Duration::MAX);
    let peers = [(); 4].map(|()| link.outside(|| TcpStream::connect(data).unwrap()));
    eventually(|| counted(&filter, Verdict::Deferred) == 4);
    assert_eq!(run("ss --no-header --tcp state established state syn-recv"), "");

    peers.iter().for_each(|mut peer| peer.write_all(b"request").unwrap());
    for _ in &peers {
        listener.accept().unwrap().0.read_exact(&mut [0; 7]).unwrap();
    }
    assert!(counted(&filter, Verdict::Rationed) > 0);
}

#[test]
fn nodes_share_an_interface_and_each_takes_its_filter_with_it() {
    let (link, [first, second]) = (Veth::new(), [1, 2].map(|port| address(NODE[0], port)));
    let [one, two] = thread::scope(|scope| {
        [first, second]
            .map(|data| scope.spawn(move || start(data)))
            .map(|node| node.join().unwrap())
    });
    [first, second, second].into_iter().for_each(|to| link.send_datagram(to));
    eventually(|| [&one, &two].map(|filter| counted(filter, Verdict::Datagram)) == [1, 2]);

    drop(one);
    // A command that another test is starting has a copy of every socket for a moment.
    let successor = eventually_some(|| UdpSocket::bind(first).ok());
    successor.set_read_timeout(Some(PATIENCE)).unwrap();
    [first, second].into_iter().for_each(|to| link.send_datagram(to));
    assert_eq!(successor.recv(&mut [0; 99]).unwrap(), 8);
    eventually(|| counted(&two, Verdict::Datagram) == 3);
    drop(two);
    eventually(|| !has_program());
}

#[test]
fn another_program_is_left_in_place_and_the_node_joins_a_later_one() {
    let (link, data) = (Veth::new(), address(NODE[0], DATA_PORT));
    let other = pass_all("nic");
    let (before, filter) = (run("ip link show nic | grep prog/xdp"), start(data));
    assert!(!filter.0.uses_xdp());
    assert_eq!(run("ip link show nic | grep prog/xdp"), before);
    link.send_datagram(data);
    eventually(|| filter.0.sink.as_ref().unwrap().dropped() == 1);

    drop(other);
    let registry = [address(NODE[0], 2)];
    let _later = Filter::start(&Settings::default(), None, &registry, &mut Registry::default());
    eventually(|| filter.0.uses_xdp());
}

#[test]
fn without_the_means_a_node_says_why() {
    let _link = Veth::new();
    let why_not = |host, interfaces: &[&str]| {
        let interfaces = interfaces.iter().map(|&name| name.into()).collect();
        let settings = Settings { interfaces, ..Settings::default() };
        let ports = [address(host, DATA_PORT)];
        let filter = Filter::start(&settings, None, &ports, &mut Registry::default()).unwrap();
        filter.0.obstacle.lock().clone().unwrap_or_default()
    };
    assert_eq!(why_not("127.0.0.1", &["nic"]), "");
    assert!(why_not("0.0.0.0", &[]).ends_with("name one in filter.interfaces"));
    assert_eq!(why_not("0.0.0.0", &["eth9"]), "there is no interface \"eth9\"");
    assert_eq!(why_not("0.0.0.0", &["lo"]), "lo is not an Ethernet interface");
    run("ip link add bridge0 type bridge");
    assert!(why_not("0.0.0.0", &["bridge0"]).starts_with("on bridge0: its driver does not take"));
    give_up_privileges().unwrap();
    assert_eq!(
        why_not(NODE[0], &[]),
        "on nic: the node lacks CAP_BPF, CAP_NET_ADMIN or CAP_PERFMON"
    );
    assert!(!has_program());
}
