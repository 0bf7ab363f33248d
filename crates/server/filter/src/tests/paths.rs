//! Hosts whose paths are not the simplest: replies that get lost, interfaces that go, narrow hops.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use socket2::SockRef;

use super::link::{
    PATIENCE, PEER, Veth, address, counted, eventually, exchange, has_program, start,
};
use super::model::{DATA_PORT, NODE};
use super::network::{Namespace, run};
use crate::give_up_privileges;
use crate::rules::Verdict;
use crate::rules::limits::LOST_COOKIES_MAX;

#[test]
fn on_a_default_veth_newcomers_get_in_during_a_flood() {
    let (link, data) = (Veth::new(), address(NODE[0], DATA_PORT));
    link.lose_replies();
    let (listener, filter) = (TcpListener::bind(data).unwrap(), start(data));
    let answers = || [Verdict::FloodSyn, Verdict::Cookie].map(|verdict| counted(&filter, verdict));
    let mut on_trust = [0; 2];
    for newcomer in 0..LOST_COOKIES_MAX + 5 {
        if newcomer == LOST_COOKIES_MAX {
            on_trust = answers();
        }
        link.flood(&filter, data);
        let mut peer = link.outside(|| TcpStream::connect_timeout(&data, PATIENCE).unwrap());
        peer.write_all(b"request").unwrap();
        SockRef::from(&listener).set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(listener.accept().unwrap().1, peer.local_addr().unwrap());
    }
    let [by_kernel, by_cookie] = answers();
    assert!(by_kernel - on_trust[0] > by_cookie - on_trust[1]);
}

/// As at a core that has just started: it resets a child that it does not know yet, the child calls
/// again, and then nobody calls for hours.
#[test]
fn a_node_that_refused_its_first_caller_still_answers_a_flood_with_cookies() {
    for host in NODE {
        let (link, data) = (Veth::new(), address(host, DATA_PORT));
        let (listener, filter) = (TcpListener::bind(data).unwrap(), start(data));
        let [_peer, refused] = link.connect(&listener);
        filter.note_refused(DATA_PORT, refused.peer_addr().unwrap());
        SockRef::from(&refused).set_linger(Some(Duration::ZERO)).unwrap();
        drop(refused);
        exchange(&link.connect(&listener));
        link.flood(&filter, data);
        assert_eq!(counted(&filter, Verdict::FloodSyn), 0);
    }
}

#[test]
fn a_syn_with_only_a_segment_size_is_answered_on_a_veth() {
    let (link, data) = (Veth::new(), address(NODE[0], DATA_PORT));
    let (listener, filter) = (TcpListener::bind(data).unwrap(), start(data));
    exchange(&link.connect(&listener));
    link.flood(&filter, data);
    let plain =
        "for it in timestamps sack window_scaling; do echo 0 > /proc/sys/net/ipv4/tcp_$it; done";
    link.outside(|| run(plain));
    exchange(&link.connect(&listener));
    assert_eq!(counted(&filter, Verdict::Malformed), 0);
}

#[test]
fn nodes_notice_that_their_interface_has_gone_and_filter_its_successor() {
    let (link, ports) = (Veth::new(), [1, 2].map(|port| address(NODE[0], port)));
    // Each filter's own thread gives up its privileges too.
    let filters = std::thread::scope(|scope| {
        scope.spawn(|| (ports.map(start), give_up_privileges()).0).join().unwrap()
    });
    run("ip link delete nic");
    eventually(|| filters.iter().all(|filter| !filter.0.uses_xdp()));
    link.lay();
    eventually(|| filters.iter().all(|filter| filter.0.uses_xdp()));
    assert!(has_program());
    ports.into_iter().for_each(|to| link.send_datagram(to));
    eventually(|| filters.iter().all(|filter| counted(filter, Verdict::Datagram) == 1));
}

#[test]
fn behind_a_usual_firewall_the_packaged_rules_let_a_narrow_hop_be_found() {
    for (host, far) in NODE.into_iter().zip(["192.0.2.", "2001:db8::"]) {
        let player = Namespace::enter_new();
        let (link, data) = (Veth::new(), address(host, 7403));
        let router = PEER[usize::from(data.is_ipv6())];
        link.outside(|| {
            run(&format!(
                "ip link add narrow mtu 1400 type veth peer home mtu 1500 netns {}
                ip address add {far}1/24 dev narrow nodad; ip link set narrow up
                echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding",
                player.path()
            ))
        });
        let rules = include_str!("../../../../../packaging/ridgeline.nft");
        run(&format!(
            "ip route add default via {router}; ethtool -K nic tso off gso off
            echo 0 > /proc/sys/net/ipv4/tcp_mtu_probing
            nft -f - <<'END'\n{rules}END
            nft 'table inet usual {{ chain input {{ type filter hook input priority 0; policy drop
                ct state invalid drop; ct state established,related accept; tcp dport 7403 accept
                meta l4proto {{ icmp, icmpv6 }} ct state untracked accept; }}; }}'"
        ));
        let (listener, _filter) = (TcpListener::bind(data).unwrap(), start(data));
        player.enter();
        run(&format!(
            "ip address add {far}2/24 dev home nodad; ip link set home up
            ip route add default via {far}1 mtu 1400 advmss 1440"
        ));
        let peer = TcpStream::connect_timeout(&data, PATIENCE).unwrap();
        exchange(&[peer, listener.accept().unwrap().0]);
    }
}

#[test]
fn the_packaged_rules_leave_what_a_host_forwards_to_its_nat() {
    let container = Namespace::enter_new();
    let link = Veth::new();
    let rules = include_str!("../../../../../packaging/ridgeline.nft");
    run(&format!(
        "ip link add bridge0 up type veth peer name inner netns {}
        ip address add 172.17.0.1/24 dev bridge0; echo 1 > /proc/sys/net/ipv4/ip_forward
        nft -f - <<'END'\n{rules}END
        nft 'table ip nat {{ chain out {{ type nat hook postrouting priority srcnat
            ip saddr 172.17.0.0/24 masquerade; }}; }}'",
        container.path()
    ));
    let other_edge = address(PEER[0], 7403);
    let listener = link.outside(|| TcpListener::bind(other_edge).unwrap());
    container.enter();
    run("ip address add 172.17.0.2/24 dev inner; ip link set inner up
        ip route add default via 172.17.0.1");
    let player = TcpStream::connect_timeout(&other_edge, PATIENCE).unwrap();
    let (served, from) = listener.accept().unwrap();
    assert_eq!(from.ip(), address(NODE[0], 0).ip());
    exchange(&[player, served]);
}
